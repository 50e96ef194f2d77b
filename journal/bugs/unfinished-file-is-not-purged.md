# A build kept the records of a file that it had not finished

**Found by** a test for another fix, which needed a [pinned poll](slow-batch-delays-build-purge.md#a-pinned-snapshot-040) and never got one. All earlier tests of slow files deleted by key.

**Symptom.** A rebuild kept an erased key in the index store beyond `purge_deadline`. And a first build with one slow file never ended while position deletes hit only that file.

**Cause.** A build was purged only after a step had removed rows of a completely indexed file. A delete in any other file needs no task, because that file will be read again with its deletes. But a batch stores deltas before it ends, and garbage collection keeps every object of a step until the next purge. A file that fails partway leaves records behind too. Batches also shrink, and a poll is pinned, only at a purge.

**Fix.** A step that leaves a new file interrupted or failed makes the build need a purge.

| Option | Verdict |
|---|---|
| Collect the deltas that a completed step does not list | It misses the records of a failed file, which share a delta with others, and the build would still not end |
| Purge only once a delete hits such a file | The diff plans nothing for that delete, so it would need a second search |
| **Purge after any unfinished file** | Chosen. One condition, and no stored format changes |

**Tests.** `the_deltas_of_an_interrupted_batch_are_purged`, `the_records_of_a_file_that_failed_partway_are_purged` and `a_first_build_ends_despite_continuous_deletes_in_its_slow_file`. Each fails without the fix.

**Cost.** A long build with an unreadable data file is purged up to four times per deadline even if the table has no deletes, and each purge repeats the running batches. Published generations are unaffected: a publication makes unlisted deltas garbage, and a failed file's id counts as removed.
