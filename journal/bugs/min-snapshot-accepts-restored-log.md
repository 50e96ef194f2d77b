# `min_snapshot_id` accepted a version of a restored Delta Lake log

**Found by** an independent check, on a real process.

**Symptom.** The index served version 2. The log was restored to version 0, and a new version 1 deleted a key. `min_snapshot_id=1` returned that key's 285 rows, marked stale, for as long as the index was held.

**Cause.** The [earlier fix](min-snapshot-accepts-replaced-table.md) compared the table's id, which a restore keeps.

**Options.** Refusing during a hold would miss the time before the leader's next poll, and `rollback_policy = "follow"`. Requiring a log that is at least as long as the served version would miss one that has grown past it. Comparing files would need every node to replay the log.

**Fix.** The loaded log must have the served version with its commit time. That adds no request. An index that is behind all loaded commits therefore satisfies no `min_snapshot_id` until it has caught up.

**Wrong guess.** The first fix also accepted a log with only later commits. A review found that a restored log looks the same once it has grown, or has been cleaned up.

**Test.** `test_a_delta_version_is_not_taken_for_that_of_a_restored_log`.

**Limit.** A replaced commit with the same time, which an object store reports in seconds, is noticed only by the leader.
