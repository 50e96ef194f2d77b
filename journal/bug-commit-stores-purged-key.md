# A later commit stored a purged key again

**Found by** an independent check of clients' histories and purges.

**Symptom.** A key that a delete file had erased was purged. A compaction of its data file, or an equality delete on another column, then wrote it into a new delta, where it stayed until the next purge.

**Cause.** With included columns, the scan of a removed file recorded the key of every row, also behind deletes. A new delete was recorded for every row that it matches, also for deleted ones.

**Fix.** Removed files with deletes are not scanned. Skipping only their deleted rows would lose the sign that unpurged values need a rewrite. A new delete omits the rows of the earlier ones.

**Open.** Only 64 earlier equality delete files are compared for each data file, since all of an upsert table's would take quadratic time. None are if one has become unreadable, or if the task is repeated after a failure or a change of leader. Asking the index instead needs a probe from the workers.

**Tests.** `test_a_later_commit_does_not_store_an_erased_key`; its last case is expected to fail.

**Cost.** After the removal of a file with deletes, the next purge rewrites every value object. A delete that matches rows reads the earlier delete files again.
