# A merge-on-read update of restored rows ends their hold (open)

**Found by** an independent check of the fixes for dropped deletes. Release 0.3.0 has it too.

**Symptom.** A delete file is dropped. A later commit deletes all of its rows by position, and writes them to a new file. The hold ends, and the rows are served.

**Cause.** The positions count as deleted again, and the new file as one with new rows.

**Fix.** None was attempted, for lack of time. One would also compare the deletes in the parent of each commit that adds both deletes and data files.

**Test.** The case `merge_on_read` of `test_an_update_of_restored_rows_keeps_the_hold` is expected to fail.
