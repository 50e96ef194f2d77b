# A rewrite hid a file that was added again

**Found by** an independent check of the fixes for removed files.

**Symptom.** A file with deletes was added a second time, or to a recreated table, and was rewritten before the next poll. Its erased rows were served.

**Cause.** The search of the commits between two polls skipped every served path, and counted only in a descendant of the served snapshot.

**Fix.** It skips only the served addition of a path, and also counts in a table that was never served.

**What stays open.** If those commits expire too, only the rewritten file is left. It looks like one into which a writer has copied new rows, so a hold would have to follow every compaction and expiry between two polls.

**Cost.** None.

**Test.** `test_a_rewrite_does_not_hide_an_added_file`, whose case with an expiry is expected to fail.
