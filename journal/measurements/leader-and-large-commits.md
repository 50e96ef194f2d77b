# The leader at 9 PB, and commits of 10 TB

Each figure is measured in one run, unless it is labelled. The builds had no link-time optimization, and the machine had a load average of 60 to 120.

## The leader

One node with two threads followed `lakeseek bench ravel --table-size 9PB --part write`, under the `brief` profile. That is 20.5 million files in real manifests, 80,000 file changes an hour and 40 erasures a minute. **A temporary change made the workers return at once**, so the figures have no scan, no delta and no loading by replicas, and only one node.

| Step | Time |
|---|---|
| Creating the ledger, once | About 80 s of CPU. Its checkpoint has 462 MB |
| A backfill step of 100,000 files and as many batches | Planning 1.4-2.5 s, dispatch 1.1-2.5 s |
| A checkpoint of the tracker | Up to 2.2 s. It had 247 MB at about half of the files |
| The first poll of a restarted leader, which loads the ledger and replays 100 s of commits | 12 s |
| A poll with the ledger's check: median, maximum | 38 ms, 1.4 s |
| Planning a version | 168 ms, 0.9 s |
| Copying deleted positions, and dispatch | 61 ms, 2.6 s |
| Storing the tracker's change | 39 ms, 48 ms |
| Publication | 2.2 s, 2.4 s |
| **From a commit to its active version**, of 18 | **4.3 s, 7.0 s** |

In the steady state the node used 5% of a core. Its peak RSS, the backfill included, was 2.35 GB, which `limits.max_memory` does not count. So the leader keeps up. The wrong guess was that an erasure reads every manifest that has its buckets: the tracker finds the files by the hashes of their paths.

A first profile, at 5.2 million files and the same write rate, showed 10% of a core, and two causes of about a third of that:

| Cause | Change |
|---|---|
| Each rewrite and erasure searched all tracked files for fingerprints, and tested a set for emptiness at each | A rewrite searches its own manifests, and an erasure filters by the low bits of the ids |
| The 700,000 deleted positions of a listener were inserted one by one | Consecutive positions are inserted as a range |

Neither is among the ten largest items of the later profile. They were not timed apart. Garbage collection of thousands of shards, and dispatch to 240 real nodes, were not measured.

## A large commit

10 TB on 240 nodes is 42 GB for each. So two nodes with two cores each got a commit of 84 GB in 193 files, under 500 lookups/s each, over HTTP with `trust_http_transport`. A temporary change made the compaction of `ravel` rewrite archive files, and expire nothing. No answer was wrong or refused. Both runs are void as benchmarks of lookups, because the table of 120 GB has so few keys that over 3% of uniform lookups were cached.

| Scans | Longest delay of any commit | Within 60 ms, during the commit | Typical p99 of a second: before; during |
|---|---:|---:|---|
| **At low thread priority** | 106 s | 98.41% | 42; 46 ms |
| Also paced by the share of late lookups | 102 s | 98.44% | 42; 45 ms |

Most late lookups were in a few seconds at the start and the end, with a p99 of 200-360 ms. Such seconds also precede the commit; we attribute them to publications, whose reads of the head exceeded the limit of two nodes in that build.

**Extrapolated to 240 nodes:** 106 s, plus 0.5 s of planning, up to 10 s for the ledger's HEAD request for each of 22,000 files, and some seconds to partition 3 GB of deltas. That is about 2 minutes. It needs the `index` role on all nodes, 3.2 Gbit/s for each, and 23,000 GETs/s beside the lookups. TLS costs more: three nodes without lookups scanned 450 MB/s each. Machines that take 7 µs of CPU for each kB of network traffic cannot reach it.

Pacing halved a node's rate after each second with more late lookups than it has without a scan, down to 25 MB/s per core. It gained nothing here, where the network is nearly free, so it was removed. It may help on machines like those above. The commit is `f5ee674d`.

Indexing files before their commit was not built. It would not shorten the scan, and the target holds without it.

## 240 nodes, and a change of leader

**With many nodes.** The indexer's simulation ran real nodes on simulated time, with a commit every 16 s of three small files for each four nodes. It has no cost for CPU time or bytes. One run of eight commits each (simulated):

| Nodes, shards | Commit to active version: median, maximum | Calls to the leader | Calls in all | Reads of the head | Writes of cluster objects |
|---|---|---:|---:|---:|---:|
| 24, 512 | 3.4, 4.4 s | 33/s | 57/s | 49/s | 1.3/s |
| 240, 4,096 | 3.8, 4.6 s | 64/s | 813/s | 67/s | 1.3/s |

So dispatch, publication and membership need no change. Choosing a worker visits all of them, which is 50,000 comparisons for a step (computed).

**With many files.** 12 processes followed the 9 PB table, with 20.5 million files and 8,192 shards. **A temporary change left the base segments nearly empty, and made workers sleep and return 100 kB of made-up entries for each file**, so every answer was wrong, and the 60 slots could not keep up. One run, at a load average of 90 (measured):

| After the leader was killed | |
|---|---|
| The next term began | After 4.4 s |
| It resumed the stored step | About 16 s later |
| Checkpoints that it read | 599 MB for the tracker, 462 MB for the ledger |
| CPU time of the load, in a separate start | 8.9 s. 63% was in the kernel, mostly for new pages |
| Its memory, beside that of other nodes | 2.6 GB; 0.6 GB |
| Its CPU time over the others', in the next two minutes with two collections | 13 s, the load included |

The load is the only part that matters. On a two-core machine that is 2.5 times slower and 85% busy, low-priority threads would need about 70 s for it (extrapolated). A commit that just missed the interrupted step would then wait 13 s for that step, 13 s for the takeover, 70 s for the load, up to 48 s for the resumed step and 64 s for its own: over 180 s. Two changes follow, neither of which was measured at this size:

- A checkpoint is decoded during its download. It used to pass through a temporary file, which took 1.1 GB of a nearly full disk and a third of the new pages, and evicted the index from the page cache.
- Scans end by 160 s of lag, and take at least 20 s. In the case above the commit is then served after about 170 s (computed).

That leaves little slack. A node with only the `index` role would load in about 25 s, but the election does not prefer one. A standby leader would need 2 GB on a second node.
