# `optimize` never commits on a large table whose inputs get deletes

**Found by** an independent check of growth with size and age.

**Symptom.** With 3 million manifest entries and a position delete every 0.5 s, a merge of 8 files was not committed in 150 s.

**Cause.** Each attempt read all manifests, and any delete of an input during that read is a conflict.

**Fix.** The attempts share one loader, which reads only new manifests and those with an input. What it knows of the other files only grows, so it errs towards keeping a delete file. A position delete that is newer than the first attempt was not compared with those files, so it is removed only if it names nothing but replaced inputs. That rule [first missed](optimize-drops-shared-delete-file.md) the other entries of its path.

**Measured.** That run now ends in 35 s, under a load average of about 100.

**Test.** `test_a_retry_of_optimize_reads_no_unchanged_manifest_of_another_partition`.

**Cost.** A delete file can stay although its other data files left the table between two attempts. The table writer still reads all delete manifests in each attempt.
