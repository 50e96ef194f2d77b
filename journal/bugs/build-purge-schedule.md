# A build's purges came too late, or never ended

**Found by** independent checks of the documented exceptions and of the index's lifecycle.

| Symptom | Cause | Fix |
|---|---|---|
| A rebuild that hung or lagged kept erased values beyond `purge_deadline` | A purge needed a completed batch, and its interval doubled without a limit | Either condition only doubles the interval, to half the deadline |
| A backfill never ended under `overwrite` commits that removed nothing | Only a purge restarted the interval, so every commit ended the step and dropped its running batches | A diff that removes nothing restarts it too |
| A rebuild stopped the served index for over 3 minutes | The pause for the switch doubled without a limit | It is at most 40 s |

**Cost.** Slow batches [then kept a build from ending](slow-batch-delays-build-purge.md). A rebuild is published only after a step that takes under 40 s, or during which nothing was committed.

**Tests.** `a_hanging_build_is_purged_after_each_delete`, `a_resumed_build_ends_although_commits_arrive_faster_than_its_batches`, `the_switchover_pause_stops_doubling`.
