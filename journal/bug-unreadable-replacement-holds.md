# An unreadable delete file that replaced another caused a hold

**Found by** an independent check with Spark.

**Symptom.** Spark's `DELETE` in format version 2 replaces a position delete file. While the new file was unreadable, the index held, and served the newly deleted rows as stale.

**Cause.** The check for dropped deletes had to decide at the commit, and could not compare the two files.

**Fix.** The comparison is deferred. The file tracker keeps the replaced deletes as a manifest that no snapshot lists, so every diff finds them dropped again. A version may defer them only for a data file whose lookups it refuses. No row of that file is therefore served before the comparison has passed. A rebuild inherits the deferred deletes. An earlier release takes that manifest for one that the table has removed.

**Cost.** While a comparison is deferred, each step reads the manifests of its data files, and tries their deletes. The index still holds until the file is readable if its store is lost meanwhile, or if only the leader cannot read it.

**Tests.** `test_an_unreadable_replacement_is_compared_after_its_repair`, `test_a_rebuild_keeps_a_deferred_comparison`.
