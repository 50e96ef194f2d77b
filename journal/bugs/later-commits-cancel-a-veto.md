# Commits to a restored catalog cancelled the evidence of lost ones

**Found by** an independent check of the operator's tools.

**Symptom.** The catalog and the index store were restored by the manual's procedure, with the disks kept. Writers committed before the nodes started, and then snapshots expired or an append was rolled back. The erased rows returned. On new disks, one unreadable manifest list had the same effect.

**Cause.** A veto was compared with the ledger only after a complete replay. The cursor was then later than the veto, in the other history. That looks like a veto that the ledger has passed long ago, and whose snapshot has expired.

**Fix.** Before the replay, a veto that is later than the cursor is certainly not passed yet. It holds the ledger unless the replay will go through it. The comparison after the replay remains for a node that joins later.

The same check found three gaps in the evidence:

| Case | Cause | Fix |
|---|---|---|
| The index got another name | A disk keeps its veto by index name | An index without a veto takes those of the disk's other indexes with its ledger |
| A copy of the bucket reset the files' times | The lost files looked like losers of a race, and were not read | They are read last. A successor proves a commit, whatever the times |
| The lost commits were an erasure, its rollback, and 40 appends | The newest 32 files had only appends as ancestors | A logged snapshot that is no ancestor counts as a rollback |

**Not fixed, on new disks only.** Lost commits that went to another `write.metadata.path` leave nothing in any directory that the restored table names. A lost recreation leaves the files of a newer table with another UUID in the same directory. So does the ordinary rename of a table in a SQL catalog, followed by a new table with its former name.

**Cost.** After a restore of only the index store, a served append that has expired unchecked holds as `veto`, because nothing shows that it is of this history. A cold start reads up to 32 leftover metadata files of failed commits.

**Test.** `tests/rollbacks/test_forked_histories.py`.
