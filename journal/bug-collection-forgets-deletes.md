# The collection of a table's last index forgets its deletes (open)

**Found by** an independent check of the fixes for added indexes.

**Symptom.** The last index is removed and collected. A delete file is then dropped and expires. An added index serves the deleted rows. Release 0.3.0 does too.

**Cause.** Only the file tracker and its copies list the served delete files, and the collection deletes them.

**Fix.** None was attempted, for lack of time.

**Tests.** `test_a_new_index_holds_for_a_delete_that_a_collected_index_served` is expected to fail.

**Cost.** None.
