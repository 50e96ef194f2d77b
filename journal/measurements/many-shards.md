# Thousands of shards, added nodes and splits

All figures are measured unless they are marked, with the `bench-dev` profile. Release 0.3.2 is a release build. [The design](../design/range-placement.md) is separate.

## Added nodes and splits

On an otherwise idle machine with 32 AMD EPYC cores, three runs of each commit, alternately. `d90e2ec4` is the commit before the range placement, and `57578250` has it and the shared reads. The index has 0.74 GB, and each request for a segment gets 1 MB/s. No answer was wrong or refused.

```sh
lakeseek bench main --listeners 20000 --padding-keys 30000000 --files-per-hour 8000 --rate 600 --duration 50s --warmup 12s \
  --nodes 12 --fault-plan add-nodes --set index.min_shard_count=512     # or: --nodes 9 --fault-plan split-shards
```

| | Before | After |
|---|---|---|
| 6 nodes become 12: p99 of the run, ms | 87.9, 135, 96.9 | 55.6, 52.6, 53.8 |
| Within 60 ms while they load, % | 95.6, 94.6, 95.3 | 99.70, 99.84, 99.89 |
| A ninth node splits 32 shards: p99 of the run, ms | 85.5, 154, 80.6 | 54.3, 51.9, 53.9 |
| Within 60 ms meanwhile, % | 92.5, 94.6, 95.4 | 99.71, 99.85, 99.81 |

The runs are 50 s long, not 300. The slow segments keep downloads below their paced rate, so these runs do not test the pacing.

## Requests under 40,000 large files an hour

`python tests/measure_many_shards.py --warmup-seconds 40 --seconds 100`: 20 nodes on 6 or 8 CPUs of a busy machine, with 458 reads a second for each of 16 prefixes. Counts are reliable there, and times are upper bounds.

| For each node | 0.3.2, 4,096 shards | Now, three runs | 16,384 shards | The same, with separate slots for deltas |
|---|---:|---:|---:|---:|
| Refused | 100% | 0 | 0 | 0 |
| Freshness: median, maximum, s | No commit appeared | 6.6-8.2, 12.9-17.0 | 50, 93 | 37, 65 |
| Delta GETs a second | 356, nearly all throttled | 4.4-4.6 | 2.0 | 6.6 |
| Delta MB a second; 1.05 are its own | | 1.07-1.17 | 1.43 | 4.29 |
| All requests a second | 366 | 35-38 | 94 | 101 |
| Shard commits a second | | 2.05 | 8.4 | 8.5 |
| Share of a core | | 15-16% | 24% | 27% |
| Until all nodes were ready, s | 102 | 25-33 | 40 | 40 |

The last two columns are one run each, with `max_memory = "2GiB"`, and other changes lie between their builds. The third run of the second column also has the separate slots, which made no difference there. All runs spread deltas over 16 prefixes, so what that gains by itself is not measured. At 240 nodes, 8 unmerged deltas and 7 runs per node make 15,000 reads of one version at once (computed), which one prefix would throttle. The 0.3.2 column also lacks the wait for replicas before a publication.

## An idle cluster

`--idle --nodes 16 --warmup-seconds 70 --seconds 150`, one run each. Requests a second for each node, of which about 2.3 read the head:

| Shards | 0.3.2 | Now |
|---|---:|---:|
| 64 | 2.9 | 3.6 |
| 4,096 | 40.0 | 3.8 |

The random poll delays had not reached their steady state. That adds about 0.7 at 4,096 shards (computed).

One listing for each node would also show which manifests changed. It was not built: shard names do not sort by range, so each node would list every shard, which grows with nodes times shards. Instead a merger tells the other replicas of its commit, and polls only cover a lost message or object. They keep a fixed rate for each node, unless `purge_deadline` needs more.

A shard whose tail is empty commits every 10 minutes, not every 100 s (computed: a fifth of the commits; not measured). It cannot skip commits altogether without a new stored record, because its floor is what lets deltas be deleted.

## The next limit

At 2,458 replicas for each node, which is 48 times the share at 9 PB, freshness misses 30 s.

- **Commits are still per shard.** Each costs the cluster about 11 requests, and they are nearly all of the requests above. At 9 PB that is 2 a second for each node (computed).
- **The cache of delta parts is too small there.** It has a sixtieth of `max_memory`, 34 MB, and a version of 30 s has as much for one node. Shards load in no order, which is the likely reason that four times the needed bytes are read. Loading in the order of positions should remove that.

The guess that the deltas merely waited behind manifest reads was half right: separate slots gave 50 to 37 s, and exposed the cache.

96 nodes formed one table and started, but the run gave no figures before the machine was needed.

## A zone that loses three of eight nodes

On separate machines with 17.7 GB for each node, re-replication filled the 24 GB disks of the other five, and their own shards then failed too. A first load now needs free space of six times its download if another node has the shard. The table still assigns it, so it keeps two replicas and `lakeseek_lagging_shards` shows it. Assigning by free space would need each node's capacity in its report.

The same run logged missing segments while an empty zone loaded. A shard read its manifest, and then waited minutes for its turn, in which merges replaced the segments. It now reads the manifest again after such a wait.
