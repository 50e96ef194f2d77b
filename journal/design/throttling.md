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

## The control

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

## Result

Measured with `bench main --nodes 3 --rate 2400 --fault-plan store-throttling`, for 20 s, on a shared machine, one run each.

| Build | Refused | Timely | Throttled GETs | p99 of refusals |
|---|---|---|---|---|
| Before | 30.9% | 46% | 127,000 | 2,240 ms |
| A control for each directory | 7.3% | 77% | 21,900 | 316 ms |
| Only for outliers | 7.2% | 85% | 8,000 | 303 ms |
| Without the clients' windows | 12.2% | 82% | 10,700 | 225 ms |
| Final, two runs | 7.2%, 6.5% | 87%, 87% | 11,100, 7,600 | 273, 197 ms |

In the second and third, clients dropped a third of those lookups themselves, because they narrowed their window for the whole node. That also hit other prefixes, so they no longer do. The fourth run then showed a cycle of 5 s: refusals overshot, the store saved up rate, the silence looked like the end of the limit, and hedges used the savings. The last step of the control is against that. Indexing reads use the same limit, and are not controlled.

**The targets of 6%, and of 60 ms for every refusal, are missed.** Refusals still come in waves of about 5 s, of up to 20%, with seconds of none between them. Over 1% of the refusals are slow, probably those of lookups that use up their retries at the start of a wave. The simulation has neither slow responses nor indexing reads, and shows 4%.
