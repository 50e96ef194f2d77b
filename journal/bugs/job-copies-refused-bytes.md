# A job copies a file that its index refuses as overwritten

**Found by** an independent review of this round's fixes.

**Symptom.** The index by `id` refused an overwritten file, and the index by `tag` inherited that. After the first was removed from the configuration, `optimize` copied the wrong rows, and restoring the file no longer helped.

**Cause.** For a refused file, the job only compared the bounds of the configured indexes' sort columns again. Those of `tag` were right.

**Fix.** The job first compares the file with the checksums of its refused bytes.

**Test.** `test_a_job_refuses_bytes_that_a_removed_index_has_refused`.

**Cost.** One more read of each input that was once refused.
