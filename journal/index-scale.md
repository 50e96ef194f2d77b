# Scaling the index: placement, disk probes, live sets and backfills

The machine was shared with builds throughout (load average 35 to 430 on 32 cores), and most changes
were not timed in three alternating runs. CPU seconds are more reliable than wall times.
`docs/index-scale.md` has the final figures.

## What grows with the cluster

We ran 256 node processes and classified every request to the store (measured). The guess was that
polling or delta downloads would be quadratic. They are linear: 1.6 requests a second per node, of
which 0.4 poll shard manifests. The faults were elsewhere:

- Nodes held 4 to 24 shard replicas. Clients route by shard, so the fullest had twice the mean load.
- Every topology request computed the placement again, at shards times nodes. It now reuses the
  supervisor's result. Timings were too noisy to compare.

## Placement

Simulated at 230 nodes, mean of 6 sets of node ids. Movement is in multiples of the mean share.

| Option | Fullest node / mean | One node leaves | A tenth leave |
|---|---|---|---|
| Plain rendezvous hashing, 1,024 shards (before `a5da3a8`) | 1.86 | 1.14 | 1.02 |
| The same, 2,048 shards | 1.56 | 1.07 | 1.02 |
| Load limit 125% | 1.27 | 1.27 | 1.10 |
| **Load limit 110%** | 1.12 | 1.77 | 1.23 |
| Load limit 105% | 1.12 | 1.77 | 1.30 |

More shards help only by their square root, and each costs PUTs. Weighted routing over plain
placement would move the least, but needs every client changed and leaves disks uneven; it was not
built. Replicas are assigned rank by rank, so that the limit rarely moves all three of one shard: that
happened to 2 shards in 12 changes at 1,000 nodes, and costs store probes until they load.

Measured on 256 processes: the fullest node went from 24 to 14 replicas, and killing 25 nodes moved
11.7% of the replicas instead of 9.9%. There is no lower limit: the emptiest node had 2. In that run
the machine's load average was above 400, and 2 of about 3,000 lookups were refused before the kill.

## Page cache misses

A miss blocked the serving thread for about 0.25 ms, which would cap a one-core node at 4,000 probes
a second even with no other work. Sending every probe to another thread would add two context
switches to a 4 µs probe. So a probe reads with `RWF_NOWAIT`, and only a miss is repeated on a
blocking thread. The price is that the tail includes waking two threads: p99 was 1-2 ms on reserved
cores and 4-8 ms on overloaded ones. The blocking version was not measured at this size.

The benchmark evicts the segments instead of using a memory cgroup. That needs no privileges and
gives a higher miss rate than a 2 GiB limit would, but does not show how indexing behaves under one.

## Work that followed the table

Found by reading the code. Sizes are extrapolated for 20 million ids spread over 100 million by
rewrites, a 12 MB set. The `files` benchmark has dense ids, so it does not exercise this case.

| Before | After |
|---|---|
| Each version copied the live set, on the serving thread, and 8 were cached | Versions share the checkpoint; a membership test also consults the changes |
| A checkpoint per 16 KiB of changes, downloaded by every node | One per 1/128 of its own size |
| The leader downloaded the checkpoint every 5 s to detect damage | It checks existence, and downloads 256 KiB per round on average |
| A backfill's tails had filters (670 MB for 420 million keys), built for all shards at once | No filter above 16 MiB, and 4 shards at a time |

## Backfill

The clustered table was bound by latency: a batch had one large file in flight, and nodes were busy
36% of the time. Three files (`fec3440`) raised 174 MB/s per core to 217 and 224 on two nodes. It cost
memory (303 to 606 MiB) and CPU (482 to 356 MB per CPU second; the builds may also differ in
link-time optimization).

The unsorted table was bound by CPU. The first guess was the segment builder and merges, so they were
changed to copy entries without decoding them (`2834e45`). That change was not measured by itself. A
profile then showed 40% of the time in cache misses of the grouper's hash table. Sorting runs by key
hash (`2e852a2`) raised 30-31 MB per CPU second to 45-63.

200 MB/s is 170 ns a row, and we are at 550-750. The profile is now flat: 25% clearing fresh pages,
15% the two sorts, 12% reading, decompressing and checksumming, and the rest coding entries in the
builder and the replica's merge. Reaching the target needs a columnar path from Arrow arrays to key
blocks with one radix sort and reused buffers, which was not built.

## Twenty million files

Commits cost the same at every size, but RSS jumped from 1,389 to 4,153 MiB while the node loaded its
shards. Reading small local files had started 512 blocking threads, and each delta's file table was a
5 MB buffer that one of them allocated and another thread freed. 512 such buffers match the jump, so
we infer that each thread's heap retained one. With at most 48 threads (`3586b7e`), the jump at 2
million files fell from 549 to 273 MiB. We expected it to stay there, but at 4 million it was 408 MiB,
so either the retention levels off later or there is a second cause. The full run takes 35 minutes and
was not repeated; a backfill of this size within 2 GiB remains unshown.

## Other faults

- Blocking threads inherited nice 10 and added 10 more, so merges ran at nice 19.
- Batch cost counted only bytes. The narrow table's 3.8 GB became 6 batches of about 100 s each, past
  the stall timeout, and progress stayed at 0 until half was done. Rows now count (`2248188`); its
  effect on throughput was not measured.
- Progress was saved only when another batch completed, so one stalled batch could keep completed
  ones unsaved.
