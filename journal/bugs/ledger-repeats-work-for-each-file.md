# The ledger repeated work for each file

**Found by** independent checks of growth and of the limits, in release 0.4.0.

## Dropped equality deletes

**Symptom.** A compaction of one file, which dropped its partition's 20,000 equality deletes, took 23 s of CPU time beside 200,000 files of another partition.

**Cause.** Each older data file was compared with each dropped delete. The search for copied rows did the same.

**Fix.** Both find a file's deletes by its partition, newest first. That commit then takes 2.2, 4.4 and 3.6 s of CPU time beside 2,000, 20,000 and 200,000 files in the test build, against 27.3 s beside 200,000 in a release build without the fix. Each was measured once, on a loaded host and without a memory cap.

**Test.** `the_scopes_have_exactly_the_deletes_that_apply` checks the selection. No test counts the comparisons.

**Open.** The check still reads every manifest that has an older file: `test_dropping_equality_deletes_reads_no_manifest_of_another_partition`. The ledger's partition hashes are seeded by the path, so that they confirm no guess of a value, and so they cannot select manifests. A manifest list's summaries are a writer's statistics, which never decide whether a delete applies. A coarse stored mask for each manifest would do, if it survives the promotion of a partition's type. That was not built.

## Local paths

**Symptom.** The first build of a million local files started 40 s late.

**Cause.** The ledger resolved every prefix of each path.

**Fix.** It resolves each directory once for each load of the table, and then only tests whether the file is a symbolic link. With 5,000 files and paths of 10 components, the node makes 0.1 `readlink` calls for each file instead of 55.1 (measured once).

**Test.** `test_a_local_directory_is_not_resolved_for_each_of_its_files`, and `a_file_has_the_same_location_with_its_directory_resolved_once`.
