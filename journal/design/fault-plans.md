# Fault plans

## Problem

`--fault` could kill, pause and restart nodes, which the cluster handles well. The faults that it handles badly, nodes that stay alive but slow, existed only as scripts that needed root, network namespaces, `nft` and eight CPUs. They could not run on `ravel`, or compare two builds. The report had a p99 for each aligned minute, which halves a fault that spans a boundary.

## Options

| Need | Rejected | Chosen |
|---|---|---|
| One node's store path | A gateway emulator for that node: one more process and hop, also while it is healthy | Each node signs with its own access key, and a fault rule selects by it |
| A slow CPU | A cgroup quota, which needs root | SIGSTOP for nine times as long as the process just ran |
| A slow disk | A loop device and a mount; limits on writes, which a shared journal would pass on to other nodes | A cgroup limit on reads, with evictions. It needs root |
| Two clients | Both in one run, as in the scripts: each changes the other's load and the caches | `--client`, one for each run |
| A zone's recovery | `/ready` alone, which says nothing about where clients send lookups | Ready, all placed shards loaded, and 80% of its share among 300 answers |
| The plan's length | Fixed times, which cut a slow recovery short | The load continues until the plan ends |
| The worst minute | Aligned minutes | Every 60 consecutive seconds |

There is one Rust client for each zone, and each lookup comes from a random one. That is where a client will be told its zone.

## Measured

0.3.2 on `main` with 20,000 listeners, at 400 lookups/s for 24 s, on four one-core nodes. These are single runs, three at a time on a busy machine, to check that each plan injects its fault. The scripts' figures are from 4,800 lookups/s.

| Plan | Client | Timely, % | Refused, % | The scripts: timely; refused |
|---|---|---:|---:|---|
| `slow-store-path` | Rust | 87.9 | 0 | 89 |
| `failing-data-reads` | Round-robin | 78.8 | 21 | 77; 23 |
| `slow-cpu` | Round-robin | 77.6 | 11 | 75; 15 |
| `slow-disk` | Rust | 95.6 | 0 | 90 |
| `rolling-restart` | Rust | 99.9 | 0 | 91-98 |
| `other-index-batches` | Rust | 94.1 | 0 | 95 |
| `other-index-backfill` | Rust | 99.0 | 0 | 93 |
| `store-throttling` | Rust | 42.5 | 38 | 65; 21 |
| `index-store-outage` | Rust | 41.8 | 121 lookups | 54-63% refused, in 10 s |
| `compaction-with-expiry` | Rust | 28.2 | 72 | 90% refused |

The faults of one node's store path and CPU agree with the scripts. Restarts and backfills hurt less at this low rate and size. Throttling hurts more; here all directories share one limit, where the scripts had one for each, but that cause is not verified.

## Wrong guesses and costs

- At first every figure of a step omitted its first 2 s. The 7 s outage then showed no refusals, although 121 lookups were refused: those are the early ones, which time out. Only the timely share omits them now.
- A node that is frozen while it holds a lock of the SQLite catalog would block the table's writer. The freeze is repeated until it holds none.
- Packet loss and the one-way cut came later, once the machine had `nft`. A TCP proxy cannot stand in for them: it acknowledges what it drops, and cannot tell which node connects. The run enters one network namespace, and each node gets its own group id, by which the rules select its sockets. A namespace for each node would need addresses, routes and certificates for them.
- A JWT for each listener needs the round-robin client, because a Rust client has one token.
- The Python client cannot send the load.
- Plans run only with the nodes on the benchmark's machine.
