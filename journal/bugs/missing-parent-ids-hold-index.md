# Commits of ClickHouse, Paimon and Sail were held as gaps

**Found by** independent checks with real writers. Release 0.3.2 followed ClickHouse and Paimon.

**Symptom.** The index held, and said that commits had expired although none had. After ClickHouse's `OPTIMIZE`, which deletes the old files at once, every lookup was refused.

**Cause.** The planner knew a commit's base only from a parent id that the history lists.

| Writer | Its metadata |
|---|---|
| ClickHouse | The first snapshot has the parent -1. Each metadata file is in its own log, so the search for earlier files never left it |
| Paimon, and Sail's `CREATE OR REPLACE TABLE` | No parent ids. Paimon has no snapshot log either |
| ClickHouse's `OPTIMIZE` | A new UUID, and the old appends under their ids, timestamps and parent ids, with new files. The deletes are omitted, so parent ids dangle |

**Fix.** The parser reads -1 as a root, and omits a file from its own log. If a commit's parent is unknown and no unseen commit can precede it, the parent's files are derived from the commit's manifests, and checked like the target of a rollback. Without a log, each commit without a parent is replayed in the order of sequence numbers. The watermark of a replaced table starts after all commits of its first metadata file, where the log proves which those are: `OPTIMIZE` writes the data files of all its commits before the first manifest list.

**What failed.**

- The finder suggested comparing such a commit only with the cursor. PyIceberg clears the id of an expired parent, so a rollback, a compaction and an expiry then restore erased rows. The model's variant `NoDerivedParent` has that counterexample.
- Records of removed files are optional, so a derived parent can lack the file that had the erased rows. A commit that removes a file without such a record now holds, unless its summary states no removal.
- A dangling parent id led the search to the replaced table's manifest list in the same directory. A list whose sequence number is taken is now ignored.
- I did not exempt commits from that watermark by their timestamps alone, or by an empty metadata log. Writers' clocks differ, and some catalogs keep no log.

**Reused snapshot ids.** The UUID is part of every comparison of states, so the index is built again, also if the new head has the served id and timestamp. A client can see an earlier id again, because the table has returned to it, but no earlier rows. `min_snapshot_id` with an omitted id gets 400.

**Test.** `tests/rollbacks/test_missing_parents.py`, and the model's `no_missing_parent_id_restores_a_row` and `commits_without_parent_ids_never_hold`. Twelve histories of ClickHouse 26 and two of Sail 0.7 were followed, and the former's rows compared. Paimon itself was not run.

**Cost.** Such a commit reads its new manifests twice, and a compaction among them gets the full search for copied rows. The empty state between Sail's replacement and its first insert still holds, until that insert.

**Follow-up.** An independent check hid a rollback behind a rewrite with no parent id, no counts and no record of its removal. Such a commit now passes only if it calls itself an append (`test_a_rewrite_without_counts_or_records_hides_no_rollback`).
