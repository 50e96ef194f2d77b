# `optimize` drops a delete file that another partition needs

**Found by** an independent review of this round's fixes.

**Symptom.** One equality delete file had a manifest entry in each of two partitions, and was committed while `optimize` committed a rewrite of one. The retry removed the file, so the erased rows of the other partition were live again, and a new index served them. Release 0.4.0 is not affected.

**Cause.** The [incremental retry](optimize-never-commits-beside-deletes.md) does not compare a new delete with the files of unchanged manifests. It judged the path by the entry that applied to an input, but a commit removes every entry of a path.

**Fix.** A path is obsolete only if each of its entries is: one that was compared with all files, a position delete that names only replaced inputs, or an equality delete whose partition is known to have no older file.

**Test.** `test_optimize_keeps_a_delete_file_that_another_partition_lists`.

**Cost.** Each attempt holds a set of all delete entries, not only those of the inputs.
