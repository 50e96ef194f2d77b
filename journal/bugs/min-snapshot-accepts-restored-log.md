# `min_snapshot_id` accepted a version of a restored Delta Lake log

**Found by** an independent check, on a real process.

**Symptom.** The index served version 2. The log was restored to version 0, and a new version 1 deleted a key. `min_snapshot_id=1` returned that key's 285 rows, marked stale, for as long as the index was held.

**Cause.** The [earlier fix](min-snapshot-accepts-replaced-table.md) compared the table's id, which a restore keeps.

**Options.** Refusing during a hold would miss the time before the leader's next poll, and `rollback_policy = "follow"`. Requiring a log that is at least as long as the served version would miss one that has grown past it. Comparing files would need every node to replay the log.

**Fix.** The loaded log must have the served version with its commit time, or have only later ones. That adds no request.

**Test.** `test_a_delta_version_is_not_taken_for_that_of_a_restored_log`.

**Limit.** A replaced commit with the same time, which an object store reports in seconds, is noticed only by the leader.
