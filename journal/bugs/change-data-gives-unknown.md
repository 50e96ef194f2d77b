# Change data gives `unknown` after a log cleanup

**Found by** an independent review of `verify`.

**Symptom.** On a Delta Lake table with change data, whose key has a partition column, no key was `erased` after a log cleanup.

**Cause.** Only its commit records the partition values of a change data file, and no checkpoint repeats them.

**Fix.** Without such a record, the values are those of the directories below `_change_data`. A value with `%` after one decoding, with `+`, or of a binary column is not used, because writers escape differently. Such a file still gives `unknown`, as does one below a random prefix.

**Test.** `test_a_change_data_file_is_searched_after_a_log_cleanup`.

**Cost.** It trusts that nobody has moved the file to another partition's directory.
