# A store that throttles

## Problem

At 96% of the unhedged demand, 31% of the lookups were refused, with a p99 of 2.2 s for the refusals (measured). Nodes retried, and clients repeated the lookup on other nodes. A trace of throttled responses also suspended all hedges for 5 s.

## What is controlled

| Question | Options | Choice |
|---|---|---|
| A rate or a share? | 240 nodes share one limit, and a node may read a directory once a minute. A rate needs an estimate of its part | A share. All nodes see the same share of throttled responses |
| Which prefix? | S3 does not say. A new bucket has one limit for 40,000 directories, and KMS one for the account | One control for each bucket, and one for each of up to 64 directories that are throttled more than the others |
| Which lookups? | A draw for each read would starve lookups with many | One draw, against the strictest prefix of the lookup |

I first gave a control to every directory with eight throttled responses. The benchmark has a few dozen directories under one limit, so each control saw too few responses to react. Comparing a directory with the others cut the throttled GETs of a run from 21,900 to 8,000 (measured).

## The first control

Simulated (`throttling/simulation.rs`): 4 nodes, 4,800 lookups/s of two reads, 30 s at 96%. The ideal is 4%, less the second of rate that the store has saved up.

| Step | Refused |
|---|---|
| An integral control, and a recovery that accelerates at once | 13.1% |
| Recovery only after some seconds, because the store saves up unused rate | 7.5-13.8%, by gain |
| A proportional term. Retries integrate the shortfall too, and two integrators oscillate | 4.4-6.1% |
| A dead band before hedges resume | 4.9% |
| Larger steps for nodes with little traffic (failed) | 4.1%, but 9.0% on 48 nodes, from 5.4% |
| Final: refusals fall with the square of the time without throttling, and hedges wait for 3 s | 3.5% |

An integral control has a worse failure. If another job causes the throttling, refusals do not lower it, and the first version refused 97% at a constant 50%. But a real shortfall cannot stay small: retries keep it pending, so 4% throttles 25% of the requests within 0.4 s (computed). So refusals start only above 30%, and never exceed the throttled share that was seen. Refused lookups give their retry tokens to the admitted ones.

| Simulated | Refused before any read | After its retries |
|---|---|---|
| 145%, 110% of the unhedged demand | 0, 0.2% | 0 |
| 96%, 80%, 50%, 10% | 3.5, 19.3, 49.1, 88.7% | 0, 0.09, 0.7, 1.5% |
| 96% and 10%, on 48 nodes with 40,000 directories | 3.7, 81% | 0, 12% |
| One of 32 directories at 50%, with half of the lookups | 24.4%, none elsewhere | 0.3% |
| 0.2%, 10%, 20% of requests at any rate | 0 | 0, 0, 0.01% |
| 50% at any rate | 56% | 1.6% |

At 0.2%, all hedges remain. A limit on one key range of many sparse directories is not found, unless it throttles 30% of the bucket's requests. Its lookups then fail after their retries.

## Its result

Measured with `bench main --nodes 3 --rate 2400 --fault-plan store-throttling`, for 20 s, on a shared machine, one run each.

| Build | Refused | Timely | Throttled GETs | p99 of refusals |
|---|---|---|---|---|
| Before | 30.9% | 46% | 127,000 | 2,240 ms |
| A control for each directory | 7.3% | 77% | 21,900 | 316 ms |
| Only for outliers | 7.2% | 85% | 8,000 | 303 ms |
| Without the clients' windows | 12.2% | 82% | 10,700 | 225 ms |
| Final, two runs | 7.2%, 6.5% | 87%, 87% | 11,100, 7,600 | 273, 197 ms |

In the second and third, clients dropped a third of those lookups themselves, because they narrowed their window for the whole node. That also hit other prefixes, so they no longer do. The fourth run then showed a cycle of 5 s: refusals overshot, the store saved up rate, the silence looked like the end of the limit, and hedges used the savings. The last step of the control is against that. Indexing reads use the same limit, and are not controlled.

**It missed the targets of 6%, and of 60 ms for every refusal.** Refusals still came in waves of about 5 s, of up to 20%, with seconds of none between them. Over 1% of the refusals are slow, probably those of lookups that use up their retries at the start of a wave. The simulation has neither slow responses nor indexing reads, and shows 4%.

## One refusal for each retry

A trace showed the waves' cause. Refusals began at 30% throttled, wound up to 25%, and took 2 s to fall. The store saved up that rate and went silent, so the control fell below zero and started over.

The control is now a conservation rule: **each throttled response refuses one new read**, so the node sends exactly its demand, and refuses exactly the shortfall. Every 500 ms it also admits only 2% more than the store accepted, which saves most retries. A throttled request is not retried while its duplicate is pending.

| Simulated, 30 s | Refused | In the worst second | After their retries |
|---|---|---|---|
| 96%, on 4 and on 48 nodes | 4.6; 4.1% | 8.8; 11.2% | 0 |
| 10%, on 48 nodes | 89.4% | 95.5% | 0.6%, from 12% |
| 110% | 0.4%, from 0.2% | 2.9% | 0 |
| 50% at any rate | 59%, from 56% | 88% | 1.2% |
| 1-20% at any rate, after a second of 100% | Until 11-14 s | | 1.0% |

The test has its original bounds again, or tighter ones, and ten throttled responses in a row suspend hedges at once, as in 0.3.2.

| What failed | Fix |
|---|---|
| Owing reads from the first response. At 110%, the hedges in flight had 0.9% refused | None is owed for 100 ms |
| Admitting everything after periods without effect. At 10%, noise looked like that, and 10-25% failed late | The share rises by what it fell, and a *higher* throttled share counts as an effect too |
| Rising only while nothing is throttled. A background of 1% kept 58% refused after an outage | The rise grows with the cube of the time for which the throttled share is flat |

That alone still refused 5.4, 7.3 and 6.8% on an idle machine, against 7.2, 8.4 and 6.6% before, with a p99 of 131-144 ms for the refusals (measured, 16 s of throttling). I looked for exhausted retries, but the nodes' counters showed that every refusal preceded its reads. **The clients were the cause.** Without the nodes' hedges, 2% of lookups are slow. The clients repeated those on another node after 110 ms, which added 2% to the demand, and a refusal of the copy ended the lookup. They now wait 18 delays while the store throttles.

| Measured, shared machine, `main --nodes 3 --rate 2400` | Refused | p99 of refusals | Timely |
|---|---|---|---|
| 40 s of throttling, three runs | 5.5, 4.9, 5.4% | 23, 28, 25 ms | 89, 90, 88% |
| 16 s, two runs | 6.0, 3.7% | 46, 37 ms | 83, 91% |

Both targets are met, the second at the 99th percentile. The rest above 4% is probably indexing, whose reads take 0.8% of the limit, and the error of the limit itself, which comes from a sample of the demand. The price is that those slow lookups take 200-1,000 ms.
