# Joins to a resident index

**Problem.** "What was I playing in spring 2019?" returned ids. Names took a second call, 41 to 253 GETs and 115 ms. Any join that reads after the history has arrived misses 60 ms, so the joined rows must be in memory, at a version that obeys the five promises.

## Where the rows come from

| Option | Outcome |
|---|---|
| Each node scans the table at the served snapshot | Not built. Every node would need the catalog, and a snapshot that may have expired. No checksum would show a changed file, and deletes would be resolved a second time by other code |
| Probe the index for each key | Not built. Exact by construction, but 10 million probes need all segments on the node |
| The leader stores a copy of the rows | Not built. A new stored format with its own purge, repair and collection |
| **Scan the index's segments for live rows, and read those ranges** | Chosen. It needs no catalog, no stored object and no code for either table format. An update reads the deltas that replicas read |

The price is that a first load reads the whole index as well as the data, and that included columns are refused, because their rows can lack entries. One trap: a delta is valid only for the shards that have not merged it. Reading it for all keys would bring back rows whose deletes a merge has dropped.

## The table

Readers must take no lock, because the writer has low priority and can be descheduled for seconds. The active and the pending version must both exist, and erased values must leave.

| Option | Outcome |
|---|---|
| One hash table under a lock, with versions on rows | Rejected on paper: priority inversion |
| Arrow chunks, bitmaps of deleted rows, and tiers of hash indexes | Rejected on paper: a probe for each tier, a cache miss for each column, and a purge for erased values |
| **Immutable buckets of about 64 encoded rows, copied on write** | Chosen. One probe, and an erased value is freed with its last version |

Rows use the encoding of included columns, so every type works, and an `int` matches a `long`. The sum of the rows' hashes identifies the content. Cached answers and cursors hold that sum, so they outlast a compaction.

## Which version a lookup uses

Confirming the joined version first would add a round trip. So the lookup runs with the likely version, and is confirmed afterwards, usually by its own reads. If the version changed meanwhile, a repetition would make the lookup late: with a commit every 3 s, about 1.7% of them (computed). So the lookup records the hashes of its keys, and stands if the new version has the same rows for them.

A rewrite of the table takes 20 s to load, and the pending phase is 2 s. A node therefore reports a version as unloaded until it has the rows, and the leader's existing wait covers it, without a new RPC.

A rollback hold serves stale rows to direct lookups, but refuses the join. It keeps deletes back, and a caller of the history may not watch the joined index.

## Measured

`tests/measure_join.py`: 10 million tracks, 303 uniformly chosen ones in each answer, one node, 200 lookups/s, no LTO, on a machine with a load of 60 to 100 on 32 cores.

| Run | p99 with names | p99 with ids |
|---|---|---|
| 1, alternating phases of 12 s | 60, 52, 49 ms | 55, 58, 72 ms |
| 2, the same, with a profiler in its first phase with names | 193, 120, 46 ms | 50, 44, 44 ms |
| 3, both kinds mixed in each phase, and no garbage collection in the generator | 53, 48, 50 ms | 51, 49, 52 ms |
| During upserts, runs 1 to 3 | 63, 80, 54 ms | 46 ms in run 3 |
| During a rewrite, runs 1 to 3 | 64, 82, 56 ms | 52 ms in run 3 |

Run 2 looked like a cost of the join. Run 3 gave both kinds the same noise and showed none, and at most 0.33% were late by the node's clock. No run had a refusal or a wrong name.

A release build of `2e44342d` then ran three times with `--seconds 8`, alone on a 32-core virtual machine whose host was busy in the second run. No lookup was refused, and no name was wrong.

| Release build, runs 1 to 3 | With names | With ids |
|---|---|---|
| p99 without commits, four phases each | 42-45, 42-54, 42-43 ms | 42-58, 42-55, 42-58 ms |
| p99 during upserts | 43, 45, 47 ms | 48, 45, 43 ms |
| p99 during a rewrite, run 1 | 58 ms | 49 ms |
| CPU time of a lookup | 825, 925, 819 µs | 474, 702, 636 µs |

In run 1, the first load and the rewrite took 10 s each, and an upsert 61 to 84 ms. **Runs 2 and 3 reached a timeout of 150 s in the rewrite phase**, and have no figure for it. Run 1 had about as long in total, so the timeout was probably too short. The costs below are of the build without LTO.

| Cost | Figure |
|---|---|
| Resident rows | 793 MiB: 83 bytes for 68 of text |
| Process, with `max_memory` of 3 GiB | 1.6 GiB, of which the allocator keeps free memory up to half the limit; 2.5 GiB at the peak of a rewrite |
| First load; rewrite | 15 to 17 s; 16 to 30 s |
| An upsert of 1,000 rows | 55 to 114 ms, once 438 ms. Two store round trips take about 55 ms of that (computed) |
| CPU time of a lookup | 610-930 µs with ids, 1,070-1,550 µs with names |

The probe is about a fifth of that profile, 0.7 µs a row. Its limit is five dependent cache misses: page, bucket, tags, offset and row. Each pass takes one for all keys, so that they overlap. Its gain was not measured alone. The rest of the difference is the larger answer. At that rate, a chunk of an aggregate would stall a serving thread for 3 ms, so joins of over 1,875 rows run in the background.

In a profile of the load's scan of the index, the largest part is inserting positions into bitmaps in hash order. It runs on one thread.

## Left open

- Any change to the joined rows ends a cursor. Keeping it would need the keys of all earlier pages.
- Memory is set aside by the limit, not by the size. Resizing the shares while indexing holds reservations could stall both.

## Timings of the release build

`tests/measure_join.py` looks up 303 plays among 10 million tracks, each with 68 bytes of text. One node with 3 GiB takes 200 lookups/s from the emulator's 15-40 ms profile, half of them with names. These are three runs of a release build with `--seconds 8`, on a 32-core virtual machine. Only the first completed the rewrite within a timeout of 150 s, and only it gives the times of updates and of the load.

| While the tracks have | p99 with names | Without | The node's update |
|---|---:|---:|---:|
| No commit | 42-54 ms | 42-58 ms | |
| Upserts of 1,000 rows | 43-47 ms | 43-48 ms | 61-84 ms |
| A rewrite of all rows | 58 ms | 49 ms | 10 s |

The rows take 793 MiB, and their first load 10 s. The process peaks at 2.5 GiB during the rewrite. A join adds no data read, and about 1 µs of CPU time for each row, including its encoding. On a node with little traffic, the joined version needs its own [read of the head](../../docs/internals/cluster.md#confirming-a-lookup), beside the data reads.
