# Every replica repeated a slow merge

**Found by** an independent check of the limits.

**Symptom.** When merges queued for longer than the flush interval, three nodes uploaded 774 MiB for an index of 295 MiB.

**Cause.** A later replica starts its merge after a delay, and then waited for its turn without looking at announcements. It merged and uploaded before its conditional write failed.

**Fix.** An announced commit ends the wait for a turn, and prevents each further upload. The replica then adopts the manifest.

**Not chosen.** Reading the manifest after the wait also covers a lost announcement, but holds one of the two merge permits during a read that can queue for seconds. Delaying the later replicas while the first reports progress would use up the slack in `purge_deadline` that covers a stuck replica. So two replicas can still work on one shard at the same time, until one of them commits.

**Test.** `a_queued_merge_ends_when_another_replica_commits`.
