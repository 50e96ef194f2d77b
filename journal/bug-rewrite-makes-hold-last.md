# A rewrite made the hold for a dropped delete last

**Found by** independent checks of the fixes for removed files, and with Spark.

**Symptom.** During a hold for a dropped delete file, a data file was rewritten. The hold then needed an acceptance, although the rows had been deleted again, before the rewrite or by it.

**Cause.** Every file that a rewrite added during the hold counted as one with restored rows. So did every appended file, because the commit that dropped the delete looked like the first half of an overwrite.

**Fix.** The deletes are compared again, in the last snapshot of each data file, which must be readable. If rows had returned there, the leader compares hashes of the rewritten rows with those of the served rows that they replace. A commit that keeps all data manifests no longer makes appends count, which also shortens the dry run's list.

**Cost.** The leader reads both sets of files once for each change of them during a hold, and does no other work for the index meanwhile. So it does that only for up to 8 million rows and 2 GiB, with about 64 MB of hashes. A larger copy-on-write delete needs an acceptance, whose dry run then lists no key. So does one whose replaced files have expired, since the served rows are then unknown.

**Tests.** `test_a_copy_on_write_delete_ends_the_hold_if_it_removes_the_rows`, `test_a_repeated_delete_ends_the_hold_after_a_compaction`. `test_a_copy_on_write_delete_ends_the_hold_after_an_expiry` is expected to fail.
