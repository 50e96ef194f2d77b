# Retries multiplied the throttled reads of the head

## Symptom

`lakeseek bench ravel --tls --table-size 2GB --retention 2s --nodes 1 --rate 700` had a p99 of 355, 278 and 3,120 ms with `5ddff7b4`, and of 63-69 ms with 0.3.2. No answer was wrong.

All figures below are measured, in runs of 30 s on a shared machine, unless they say otherwise. The counts are from the emulator's request log and the node's metrics, sampled each second.

## Causes

1. **For the first 5 s of lookups, a `Date` proves nothing**, because the store's clock is not calibrated yet. Each lookup then needs a read of the head, and the node starts up to 100 a second. `ravel` admits 23 for each node. S3 admits 5,500, so at that limit a small cluster is not throttled. 0.3.2 answers from its lease, which is [wrong after a freeze](../design/frozen-guests.md).
2. **The storage client retried each 503 five times.** That made 250-440 requests a second, of which about 27 succeeded. A retry confirms only the lookups that preceded its first attempt, so it took the admission from a newer read. The tracker saw an error only after the last retry, so `FAILED_READ_DELAY` came late. The burst outlasted the default warm-up of 5 s by 1-2 s.
3. **A retention of 2 s is shorter than the time to index a rewrite**, which was up to 4.9-7.7 s. Lookups whose file has expired wait for the next version. Two of five runs with a warm-up of 5 s or more had 86 and 147 reads with status 404, and a p99.9 of 1.3 s. 0.3.2 had 2 such reads in each of two runs. The p99 of 3,120 ms was not reproduced, but only this cause gave waits of over a second. Two runs without pacing had no 404, which is too few to blame the pacing.

**Wrong guess:** that one node has no voters, and is throttled in every publication. It is its own voter, and reads the head 4-7 times a second once it is calibrated. That guess is right for two nodes.

| `5ddff7b4` | p99, ms | p99.9, ms | Throttled GETs |
|---|--:|--:|--:|
| 1 node, four runs, one of them of 10 s | 43-53 | 62-1,350 | 71-138 |
| 1 node, 0.3.2, two runs | 53, 54 | 81, 84 | 0 |
| 1 node, `--warmup 20s` | 44 | 69 | 0 |
| 1 node, default retention | 48 | 70 | 66 |
| 2 nodes | 279 | 357 | 4,625 |
| 3 nodes | 46 | 70 | 303 |

So one node's p99 depends on how much of the burst is in the measured period. A warm-up of 1 s reproduces the symptom.

## Fix

The reads for waiting lookups have no retries in the storage client, because the tracker's next read is their retry. Polls keep theirs, so that an idle node keeps its lease through single errors. What a successful read proves is unchanged.

The fixed build had no link-time optimization. Each pair ran at the same time, and the single nodes of a pair shared one core.

| | Before | After |
|---|---|---|
| 1 node, `--warmup 1s`, three pairs: p99, ms | 337, 382, 341 | 92, 102, 115 |
| Throttled GETs | 720, 967, 846 | 107, 132, 123 |
| 2 nodes, one pair: p99, ms; throttled GETs | 276; 4,261 | 152; 402 |
| Simulated, one node at 23 reads a second: requests a second; p99 of a confirmation, ms | 259; 451 | 51-55; 154-172 |

The last row is `throttled_confirmation_reads_are_not_multiplied_by_retries`, which fails without the fix. The simulated store had neither throttling nor the client's retries before, so no test could see the cause.

## What remains

At 23 reads a second, 6-8% of the lookups of those runs are still late: in one node's first 5 s, and in the publications of two nodes. The known issues list both. Calibrating the clock from the polls would remove the first only if the index store and the table have one endpoint. It changes the witness, and was not built. [A later fix](paced-scans-outlast-retention.md) shortened the 5 s to one or two.
