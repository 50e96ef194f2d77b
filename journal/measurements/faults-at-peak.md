# Faults at peak

All figures are measured with `tests/measure_faults.py`: `main --tls` with 200,000 listeners, on four one-core nodes at 3,200 lookups/s, which keeps them 50-55% busy. Four runs shared 32 virtual CPUs of an AMD EPYC. The build has no link-time optimization. No answer was wrong.

## The causes

One run each, with faults of 12-22 s, before the changes that the last column names. Percentages are within 60 ms, from 2 s after the fault began.

| Row | Result | Where the late or refused lookups were | Change |
|---|---|---|---|
| Rolling restart, round-robin | 98.8, 99.0%; worst second 91-93% | On the node that had just returned, waiting for store connections | [A reserve](../design/restarts.md#the-first-second-behind-a-load-balancer) |
| Packet loss, Python | 97.4% | 36 took over 130 ms, until 10 s into the fault | [The rule for room](../design/outliers.md#room-that-was-counted-twice) |
| Restart, slow CPU and cut, Python | 99.1% | In the restart, 42 of 45 took 60-65 ms | None |
| Slow CPU, round-robin | 98.3%; 99.6% after the removal at 2.8 s | 525 failures, mostly the client's timeouts. It opens a connection for each lookup that finds none free, and a tenth of a core cannot compute their handshakes (inferred) | None |
| Index store down for 7 s | 12.9% refused; 0.04% with a `timeout_ms` of 8,000 | Timeouts of the first lookups | [Their order](../design/index-store-outage.md#the-oldest-lookups-were-answered-last), which this run had in part |
| Compaction with expiry | 17.9% refused; none with 10,000 | Indexing and publishing the 2 GB took 7.7 s | The same, and [an early poll](../design/fair-shares.md#expired-files) |

## The harness's share of the Python figures

The earlier measurement timed its sends with the event loop, whose timer is up to a millisecond late, and shared a CPU with the load generator at equal priority. Nodes hedge so that lookups end just before 60 ms, so each millisecond counts. It now has a precise timer, and reports the time from the call too. The wait before the call costs 0.1-0.3 points.

**What failed:** a niceness of -20. The generator then stalled for up to 170 ms in seconds in which no Python lookup was late, probably because the kernel moved all its threads to the other CPU. The script now uses `SCHED_FIFO`, which has no weight in that balancing.

## The whole table

Three runs at `25ba25e3`. **They are far shorter than the 300 s of the target**: node faults last 10-16 s, restarts 23-30 s, and throttling and the other index's load 8 s. A short fault gives the seconds before an ejection more weight. Python sends 150 lookups/s beside the Rust client, so each of its cells has about 2,000 lookups, and an error of 0.2 points. Before the faults it had a median of 99.2%, and the others 99.7%. Bold misses the target. Nothing was refused unless a cell says so.

| Fault | Rust | Python | Round-robin |
|---|---|---|---|
| Store path 4 times slower | 99.5, 99.6, 99.3 | 99.3, 99.2, **98.9** | 99.7, 99.7, 99.7 |
| Data reads fail | 99.7, 99.6, 99.6 | **98.8**, 99.0, 99.2 | 99.7, 99.7, 99.7 |
| Slow disk | 99.5, 99.5, 99.5 | 99.3, 99.1, 99.2 | 99.5, 99.5, 99.4 |
| CPU 10 times slower | 99.6, 99.6, 99.7 | 99.4, 99.2, 99.2 | **98.96**, 99.5, 99.7 after its removal; **0.06-0.9% refused** |
| 5% packet loss | 99.5, 99.6, 99.4 | **97.2, 98.6**, 99.2 | **98.0**, 99.3, **98.2** |
| The leader is cut off one way | 99.7, 99.7, 99.6 | **98.5, 98.7, 98.7** | 99.6, 99.6, 99.7 |
| Rolling restart | 99.6, 99.6, 99.6 | 99.1, 99.1, 99.3 | 99.7, 99.7, 99.7 |

| Fault, with the Rust client | Result |
|---|---|
| `zone-outage`: six nodes, 4,200 lookups/s for 60 s | 99.2, 99.5, 99.4% in the worst minute |
| Another index's batches; its backfill | **88.4, 89.7**, 99.9%; 99.6, **96.8**, 99.7% |
| Throttling at 96% of the demand | 3.1, 4.0, 2.6% refused |
| The index store is down for 7 s | **21, 14, 17% refused** in 10 s; none with a `timeout_ms` of 8,000 |
| A compaction of 0.3 GB with immediate expiry | Late for 4-5 s; none refused |
| The same with 2 GB | Late for 7-8 s; none refused with a `timeout_ms` of 10,000, and **18%** in one run with the default |

No second of a rolling restart was below 98.8% for the Rust or the round-robin client. A slow CPU was removed after 2.8-2.9 s. In `zone-outage`, the nodes were 42-45% busy on average, and two zones about 60% (extrapolated from other runs at that rate for each node); its worst step had 97.1-97.8%, and its worst second 87-90%. The 0.3 GB are 30,000 listeners. The 2 GB with the default timeout are the run under "The causes". Of the outage's refusals, 14-22% are the generator's own limit on lookups in flight.

## Against `649acf40`

The builds alternated. Each row has one main change, but the new build has all of them.

| Row | Before | After |
|---|---|---|
| Rolling restart, round-robin | 98.9, 99.1, 99.5% | 99.7, 99.7, 99.7% |
| Its worst second | 88.6, 94.5, 96.4% | 99.1, 99.5, 99.5% |
| One-way cut, round-robin | 97.4, 98.5, 96.6% | 99.6, 99.6, 99.7% |
| Outage, refused with a `timeout_ms` of 8,000 | 1.0, 1.8, 2.7% | None |
| Expiry of 0.3 GB: until the new version; refusals | 4.9, 4.1, 4.8 s; 149, 0, 1 | 4.2, 3.9, 4.7 s; none |
| Packet loss, Python | 97.7, 98.2, 98.6% | 97.2, 98.6, 99.2% |

**The rule for room shows no gain** beyond the noise, so it was not the whole cause of Python's misses under packet loss. The early poll's gain is within the noise too. The outage's refusals with the default timeout did not fall: the same plan had 13% earlier on that machine.

## Not explained

- **Another index's batches** had 99.1-99.7% in [earlier runs](../design/fair-shares.md) of another configuration. The misses here are in one to three seconds of the eight. The generator, which also receives the batches on its two CPUs, may be the cause, and the old build was not run beside it. The backfill made 29-66% late in single seconds from 8 s after its start, mostly beyond the counted step.
- **Round-robin under packet loss** has 6-19% late in the second or two before the removal, where the first seconds have 3%. The ejected node forwards over the same lossy network, which probably makes that worse than answering itself.
- **Python beside a cut-off leader.** No cause was traced.
