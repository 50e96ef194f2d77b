# An added index does not always hold as the others of its table do

**Found by** an independent check of the rollback hold.

**Symptom.** An added index returns erased rows while another one holds:

- if the table was recreated from a removed file;
- if a delete file was dropped and has expired;
- if it has the name of a removed index;
- if a removed index with an earlier hold is still stored.

It can also hold alone: in the last two cases, for an accepted file after an expiry, and after a file that was added again is removed. Under frequent removals, its first build restarts several times

**Cause.** `inherit_record` needs a served snapshot of the same table UUID, ranks `was_held` above the sequence number, and copies no file tracker. A surviving `served` object makes an index count as old. The other index can merge its removals between their listing and their import.

**Fix.** None yet. The other index's file tracker would decide the cases of dropped deletes and accepted files.

**Tests.** `tests/test_added_indexes.py` has an expected failure for each case but the restarts, which depend on a race.

**Cost.** None.
