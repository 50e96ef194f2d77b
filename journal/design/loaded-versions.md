# Publish only versions that replicas have loaded

**Problem.** The leader waited 3 s plus a second for each 5 MiB of deltas, and then published. With a throttled index store, no replica had the version by then. Every lookup probed the store, the probes took the requests that the loading needed, and the cluster never recovered.

| Option | Outcome |
|---|---|
| A longer timeout | Any fixed time is too short for some overload, and too long for a dead range |
| Wait until every shard has a loaded replica | A range whose replicas are dead or stuck would block erasures for good |
| Wait while shards keep completing | A node reads one range for all of its shards, so they complete together at the end |
| Treat a replica's failed attempts as stuck | Throttling causes failures too, so that ends the wait in just the case that needs it |
| **Wait while a replica with the active version completes reads** | Chosen |

`PublicationWait` is the pure decision. A replica counts as stuck at once if it fails twice for a damaged object or its disk, and otherwise after 30 s without a successful read. A load that reads and fails in a loop is given up after 10 such periods. A stuck replica delays one version only, because it then lacks the active one.

Probes of the store have a limit that halves after each probe of over a second, from 256 to 4 for each node. A first draft lowered it after 500 ms and raised it linearly. On paper, cold probes of a healthy store with a 1% tail would have kept it at its minimum, so it now recovers by a factor.

## Measurements

40,000 files an hour with 630 kB of entries each, 50 lookups/s, and a limit for each prefix that is these nodes' share of 5,500 GETs/s among 160. Each figure is from one run of 150 s on a machine with a load average of 30 to 120, which slows the indexers' low-priority threads. Answers were counted, not compared.

| Nodes, shards | Limit | Build | Refused | Probes of the store | Freshness: median, maximum | p99 |
|---|---:|---|---:|---:|---|---:|
| 5, 1,024 | 171/s | Before | 6,573 of 6,573 | None answered | 123, 133 s | |
| 5, 1,024 | 171/s | This change alone | 0 of 6,972 | 0 | Lag of 205 s at the end | 57 ms |
| 20, 4,096 | 687/s | With ranges for each node | 0 of 6,884 | 0 | 60, 80 s | 66 ms |
| 20, 4,096 | 68/s | The same | 0 of 7,290 | 0 | 79, 82 s; lag of 137 s at the end | 1,560 ms |

By itself the change turns refusals into staleness, and makes nothing fresher. In the third row no request was throttled and deltas took 26 GETs/s, so the store does not explain its missed target of 30 s. We infer that the two starved indexers do; the run was not repeated on an idle machine. The p99 of the last row comes from the throttled reads of the head that confirm lookups. The limit on probes was not needed in these runs, and has only a unit test.
