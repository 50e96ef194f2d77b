# `rollback_policy = "follow"` missed a replaced Delta Lake commit

**Found by** an independent check of the Delta Lake support. Not released.

**Symptom.** If the newest commit was replaced by another with the same modification time, which object stores report in seconds, answers kept the old rows until the next commit, and were not marked stale.

**Cause.** The leader compares a snapshot's id and time. Only the ledger compared its files, and this policy skips the ledger's checks.

**Fix.** With this policy, the leader compares the ids of the manifests with those of the file tracker.

**Tests.** `test_the_follow_policy_notices_a_replaced_commit_with_the_same_time`.

**Cost.** With this policy, one pass over the manifest ids in memory for each poll.
