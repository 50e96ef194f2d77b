# Paced scans outlasted the table's retention

## Symptom

In [short runs of `ravel`](../measurements/ravel-on-one-machine.md), up to a third of the lookups were late, with a p99 of 5-6 s. They were neither answered nor shed. No answer was wrong.

## Causes

The nodes' stage counters, sampled each second, showed two kinds of late lookups. The report now has their means as `late_lookup_stage_ms`.

1. **0.3-2.6 s in the stage `version`, on average: the lookup's file had expired.** Those runs had `--retention 10s`, only to shorten the wait for the steady state. A scan of 450 MB needs a second, but [pacing](../design/background-transfers.md) spread it over 11, so the lag reached 15-25 s. Such a lookup waits for the next version by design. It ends the pacing, but only on its own node and after the deletion.
2. **60-90 ms in `confirm`, for half of the lookups of a node's first 5 s.** That is the remainder of [an earlier bug](retried-head-reads.md): a `Date` proved nothing until the store's clock had three windows of replies.

**Wrong guesses:** throttled data reads (the reproduction had 4), the throttling limiter, the lane of long lookups, and the 5 s without shedding after a stall. Month partitions were not the cause either: the serving layout does the same.

## Fixes

1. A step's scans end 20 s before the served snapshot may expire. The retention is the table's setting, or the period of its history if a job has expired snapshots sooner. That needs no state, and pacing returns by itself after a single expiry. For Delta Lake, only the setting counts. Leaving the pacing off for some time after each missing file was rejected on paper: it repeats the harm whenever that time ends.
2. Until the third window exists, an earlier one calibrates the clock. The rule is unchanged: a reading proves only leases that began after its calibration. The model of freezes now also starts without a calibration. Samples are dropped after 20 s without replies, because their margin for drift made an idle node as slow as a new one.

The tests are `scans_end_before_the_served_snapshot_expires`, `retention_is_the_period_of_the_history_once_snapshots_have_expired` and `first_second_of_replies_after_a_start_or_an_idle_period_proves_later_leases`. None tests that the leader passes the retention to the schedule; only the runs below show that.

## Results

Measured in three alternating pairs on a busy machine, with the `bench-dev` profile.

```sh
lakeseek bench ravel --tls --table-size 640MB --rows-per-listener 2000 --nodes 1 --rate 300 --retention 10s --warmup 1s --duration 35s
```

| | `649acf40` | Both fixes |
|---|---|---|
| p99, ms | 4,330, 5,010, 4,070 | 66, 71, 64 |
| Within 60 ms; answered, % | 82.0, 80.1; 99.94, 97.33 | 98.6, 98.1, 98.7; 100 |
| Median freshness, s | 14, 11 | 6.9, 7.6, 7.5 |
| Fix 1: ms in `version`, for each late lookup | 1,546, 1,761 | 0, 0, 0 |
| Fix 2: late lookups in the first 7 s | 619, 466, 521 | 121, 174, 187 |

In the third run before the fixes, a file expired before it was scanned, and I stopped the run before its full report.

## What remains

Even without pacing, a commit takes 4 to 8 s, so a retention of 2 s still makes lookups wait. The first second or two of a node's traffic still need reads of the head. A table with a retention under about 40 s gets unpaced scans, which make more lookups late on a costly network.
