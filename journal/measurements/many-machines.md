# Running on many machines

The current results are in `docs/operating/performance.md`. All figures here are measured, once, unless labelled.

## One store on many emulators

120,000 lookups/s are 460,000 GETs/s, and appended files are read too.

| Option | Verdict |
|---|---|
| Forward everything but base files | After 300 s, 8% of listeners have an appended file: over 10,000 GETs/s on one machine (extrapolated). Deleting a base file needs coordination anyway |
| Partition keys over emulators | Every pair needs connections, and listings fan out. Not built |
| Copy only the first version of a path, and revoke it under leases | Chosen. A copy is right wherever it came from, so replicas copy in a tree |

Failures: a replica without a local bucket silently forwarded everything, which the tests found. At
840 nodes, loading 12,288 shard replicas opened 24,000 connections to the primary, which ran out of
file descriptors. With 48 forwards per replica, the cluster was ready 72 s after its start. Nodes
still do not bound that burst themselves.

## Wrong guesses

- **700 lookups/s per machine.** It is 120-150 at a p99 near 60 ms. The process takes 0.6-1.0 ms per
  lookup, and the tunnel and hypervisor about twice that.
- **An 8-core emulator does 8 times the work.** One tunnel thread limits it to about 320 MB/s. Replicas
  got 4 cores, mainly so that the full table fits in memory.
- **The p99 spike every 2 s is ours.** A spin loop on an idle machine among 168 lost about 100 ms every
  2 s. Among 42 machines the spike is absent. It appears to grow with the tunnel's peers; unconfirmed.

## Changes

None was timed alternately with its absence, so the gains are indications.

| Change | Evidence |
|---|---|
| Clients prefer replicas that report lower utilization. In-flight counts say nothing at 3 lookups/s per client and node | At 71% mean CPU, machines ranged over 44-85% before (16 nodes) and 60-79% after (128). Bounded-load placement arrived between the two runs. The Python and TypeScript clients lack it |
| Cache remote probes for a second | Remote probes are 0.7% of lookups at 840 nodes, where about 6% of lookups reach a non-replica |
| Spread a hot key over a quarter as many nodes | Remote probes fell from 2,287/s to 851, their hedges from 2,704 to 112, store probes from 470 to 0.5, and lookups over 60 ms in the node from 2.2% to 1.3%. The second run also had warmer connections. Rust client only |
| `latency_target = "54ms"` | At 60 ms, 0.5% of lookups were late in the node and 0.8% at the client, and 89% of reads were already hedged. At 54 ms there are 1.0 hedges per read |
| Smaller row groups | On 30,000 listeners, 24, 12, 8 and 6 KiB read 76, 54, 47 and 46 KB per lookup, from tables of 274, 295, 313 and 332 MB. The large runs use 8 KiB |

Response compression was not built: the estimate was a gain of 2% of a machine's time per lookup.

## What limits 240,000/s

At 180,000/s there were 1,282 remote probes a second and 270 hedges; at 240,000/s, 7,268 and 13,660,
and CPU rose from 50% to 79%. The likely cycle: clients give up on a busy replica and pick any node,
which probes all three replicas over new connections. A budget for probe hedges is the next thing to try.

## Lost records

The load machines' files for the last four runs exceeded a download limit, and the machines were
released before that was noticed. The kill at 120,000/s therefore has node logs only, and was
repeated on 30 nodes. Check that results have arrived before releasing machines.

## Results of that first attempt

840 nodes at `afbe802`, with `latency_target = "54ms"`, answered 120,005/s for 25 s at a p99 of 120 ms.
With `66b0223`, the share of lookups over 60 ms inside the nodes was 1.3% at 120,000/s, 1.5% at
180,000/s and 21% at 240,000/s. The leader took 23-29% of a core. At 120/s per node, 8, 32 and 128
nodes had 60.5, 61.2 and 63.0 ms.

## Second attempt

Sorting the first attempt's nodes by lateness showed a cause other than CPU. Nodes had no lease for
2.8% of the time, and a node's late confirmations were about two thirds as many as its late lookups.
The leader told 840 nodes of each change one by one, and meanwhile they all asked 32 one-core relays.

| Change | Its own effect |
|---|---|
| The proposer's lease lasts until its activation, changes pass through relays, and calls to relays have a rate limit (`06af4a2`) | Simulated: lookups that need a confirmation fell from 1.6% to 0.7% at 3 nodes, and from 1.3% to 0.8% at 1,000. Measured: 0.9% of the time without a lease at 128 nodes |
| The client's round trip counts against the target, and a miss is worth 40 requests (`3d2afda`) | Together with the row above, 8 nodes at 285/s each, alternating, default settings: p99 59.3, 59.5, 59.9 to 51.4, 56.9, 54.0 ms, for 3.96 to 4.17 GETs. A worth of 60 exceeded a simulated request bound |
| Hot keys follow node ids, remote probes are shared, new replicas are advertised after 5 s, and one slow answer is not silence | Not measured apart. They replace the planned budget for probe hedges |
| One substitute for a shard without replicas | Not measured apart. In a kill on 128 nodes before it, nearly every node probed the store, and two seconds had 132 and 151 ms. On 854 nodes after it, the kill's second had 70 ms |
| A hot key fails over within its spread, not to its replicas (`2618474`) | **Not measured.** At 240,000/s, about a dozen machines stopped answering hundreds of peers, which fits overloaded replicas of the hottest keys |

The longer lease needs no new format. Released nodes wait for the period that the head stores, and cap
their own leases at 2 s, so storing 2.2 s makes old and new nodes safe together.

The kill on 128 nodes also logged one probe that timed out after 5 s. After a confirmation, the
speculation for the other version was no longer polled, but still held a cache entry for which the
confirmed one waited. A test now reproduces that.

### What did not help

| Attempt | Result, 8 nodes |
|---|---|
| zstd for responses (`06e962c`). I guessed that large responses made the tail | At 320/s each, p99 was 48.2 and 49.9 ms without it, 48.3 and 50.9 above 60 KB, and 51.2 and 53.8 above 4 KB. Responses above 120 KB were 7% of the late ones |
| Raising the node's priority above the tunnel's, to batch sends | At 350/s each: 55.5 and 53.7 ms without, 55.8 and 63.0 with; the same CPU |
| A profile on such a machine | Flat. A lookup takes 770 µs there against 300 on loopback |

### The void run

The 300 s run used 2 MiB per node, which the method allows, but 854 such caches hold enough answers
for 4.1% of uniform keys to hit. The first attempt had used 1 MiB, and I missed why. A repeat with
1 MiB produced nothing: its generators started while the nodes were restarting, and exited. There was
no machine time for another, or for collecting the serving nodes' metrics.

Next: 1 MiB caches, more load machines (a generator's p99 correlated with its late sends at 0.95), and
a minute of warm-up before each rate.

### 1,000 processes on one machine

On 14 cores, idle work alone saturated the CPUs. Members expired, each change made every node compute
the placement again, and nearly all lookups timed out. Admission control caused 100 of an idle node's
130 wake-ups a second, so it now samples less often when idle. With that change and 22 cores, the
membership held, but the cores were still 92% busy. The change was not measured by itself.

That run had one emulator, which ran out of file descriptors and so stopped the writer. With four
replicas, the same cluster code held 1,000 members through commits, lookups and the loss of 100
nodes, while the machine's 32 cores were 42% busy. The next section has the figures.

## Results of the second attempt

The `main` benchmark on separate virtual machines, with one core per serving node. The table has
1,000,000 listeners (10.5 GB, in 8 KiB row groups) and its full live changes. Each figure is measured,
in one run. Every recorded answer was checked, and none was wrong. [Index scale](../../docs/operating/index-scale.md)
covers keys and files.

| Target | Result |
|---|---|
| 120,000 lookups/s at a p99 of 60 ms, with 10% of the nodes and the leader killed | 119,964/s for 300 s at 59.6 ms, with no refusal. **The run is void by the benchmark's rule,** because 4.1% of uniform keys hit a cache, and the limit is 3%. With that small margin, the target is not proven |
| 240,000/s within 1,000 machines | **Missed.** 150,000/s had a p99 of 73 ms, and 240,000/s overloaded the cluster |
| 85% of linear scaling | 8, 32 and 128 nodes all held 170/s per node, and all just missed at 200/s |
| 1,000 nodes: leader under 25% of a core, failover within 15 s, freshness p99 within 30 s | [1,000 processes](#1000-processes-measured) on one machine: 3.4%, 9.9 s until the next commit was served, and 10.1 s. 859 machines: 6%, 8.2 s and 9.0 s |

### Setup

The machines have AMD EPYC processors whose speeds differ by up to a factor of 2, and 4 GiB per core.
The least round trip is 2 to 3 ms. Their traffic passes through a tunnel on their own cores, so a
serving machine spends about two thirds of its busy time outside lakeseek. Expect more per core on an
ordinary network.

| Machines × cores | Scaling curve | 1,000 machines |
|---|---|---|
| Serving | 8, 32 or 128 × 1 | 854 × 1 |
| Indexing | 2 × 2 | 5 × 4 |
| Emulator replicas; primary | 16 × 3; 1 × 6 | 90 × 3; 1 × 8 |
| Load | 1, 4 or 10 × 4 | 50 × 4 |
| Commit | `97f604c`, without link-time optimization | `fe1292a` |

Nodes have default settings, except `cache_size = "2MiB"`. Each resolves the store's name to 4
emulator replicas, which use the `brief` profile.

### Scaling curve

Client p99, and lookups answered within 60 ms per second and node, in runs of 24 or 30 s. None was refused.

| Offered per node | 8 nodes | 32 nodes | 128 nodes |
|---|---|---|---|
| 170/s | 59.8 ms, 168 | 56.1 ms, 169 | 56.7 ms, 169 |
| 200/s | 60.3 ms, 197 | 60.1 ms, 197 | 60.2 ms, 198 |
| 280/s | 72.2 ms, 272 | 69.6 ms, 275 | 74.4 ms, 271 |
| 340/s | 90.7 ms, 316 | 83.3 ms, 322 | 98.0 ms, 304 |

All points ran among the same 157 machines, where the tunnel takes a core for about 20 ms every 2 s.
Among 12 machines, with 300,000 listeners, 8 nodes held 350/s each at 54 to 56 ms.

With 13 of the 128 nodes and the leader killed, 45 s at 170/s per node had a p99 of 61.9 ms, a worst
second of 151 ms and no refusal.

### 1,000 machines

| Offered | Seconds | p50 ms | p99 ms | Within 60 ms | Refused or timed out | Uniform keys that hit a cache |
|---|---|---|---|---|---|---|
| 120,000/s | 300 | 33.9 | 59.6 | 99.04% | 0 | 4.1%: void |
| 150,000/s | 20 | 34.8 | 73.4 | 98.0% | 0 | 4.3%: void |
| 160,000/s | 12 | 36.2 | 167 | 93.3% | 0 | 2.1% |
| 240,000/s | 12 | 44.8 | 633 | 70% | 1,401 | 1.8% |

Each of the short runs began within 50 s of the return of 86 killed nodes, and the last two within
2 minutes of a restart of every serving node with a 1 MiB cache. Their p99 was still falling: the last
four seconds at 160,000/s had 67 to 88 ms. At 240,000/s, two of the 50 generators had not reported
when the run was ended, so that row covers the other 48.

At 120,000/s, 37 million answers were checked, and a lookup cost 3.66 GETs and 30 KB. In second 150,
85 serving processes and the leader got SIGKILL. A new leader started after 4.5 s, and removed the
dead members after 8.7 s. The p99 by second, in ms:

```text
130-149  56 60 55 67 57 64 53 62 55 57 60 62 60 57 55 62 55 60 54 58
150-169  70 59 55 60 56 62 54 66 60 58 58 66 55 59 57 60 55 58 57 58
170-189  55 63 59 59 55 61 55 61 55 59 56 65 57 59 54 56 53 59 55 56
```

By minute it was 62.5, 58.9, 59.0, 57.2 and 60.0 ms. 97 seconds exceeded 60 ms, and the worst had
140 ms. Slow load machines explain much of that: 42 generators saw 51 to 59 ms, and the 8 that saw
62 to 86 ms sent 3% to 14% of their lookups over 2 ms late.

### 1,000 processes, measured

997 serving processes shared 24 cores of one machine, and each of 3 indexers had its own. The run used
`lakeseek bench main --part` with 4 emulator replicas, default row groups, `--listeners 100000` and
`--rate 200 --duration 120s`. The cluster code was that of `e4f0494`.

| | |
|---|---|
| All nodes ready, with 4,096 shards, after growing from 6 | 71 s |
| Leader, during a minute of commits and lookups | 3.4% of a core; 245 MiB |
| After SIGKILL to the leader and 99 others: new leader; dead members removed; next commit served | 4.4 s; 8.6 s; 9.9 s |
| Freshness p99, the failure included | 10.1 s |
| Refused or wrong, of 25,869 lookups | 0 |
| Lookup p99, with about 40 nodes on each core | 143 ms |

Each node keeps 32 connections to the store, so one emulator would need over 32,000 file descriptors.

## Two-core machines at `5ad1eed`

Release 0.1.0 served 120,000/s of `main` on 220 two-core machines, with 1 MiB caches, at a p99 of
52.9 ms. That replaces the void run; `earlier-measurements.md` has its figures. One-core nodes held only 170/s
in large clusters, and two-core nodes lost nothing there. Among 41 machines, 12 two-core nodes held
900/s each at 59 ms.

## A rehearsal on 32 two-core machines

The targets are 120,000/s of `main` on 130 nodes, or 923/s each, with no refusal and no second above
100 ms through a kill and a pause; and 100/s per node of `monthly`, with 3 of 32 killed. **Both were
missed.** No answer of 5.7 million was wrong, and at most 0.06% of uniform keys hit a cache.

The build was `f139899`, in release mode **without link-time optimization**. So it precedes the change
to admission in `4652ff4`. Machines × cores: 32 × 2 serving, 2 × 4 indexing, 1 × 8 primary, 18 × 3
replicas and 14 × 4 load, with the tunnel and the uneven processors described above. Both tables had
1,000,000 listeners: 12.0 GB for `main`, and 10.2 GB for `monthly`. Generation took 46-54 s on 8 cores
and 137-204 s on 3, and the nodes were ready 48 s after the indexers' start. All runs took 64 core-hours.

Each host ran the output of `plan`, phase by phase, and `report` merged the records. The driver needed
no change. Runs 2, 3, 5 and 6 repeated `measure` and `finish` on the 29 nodes that survived the kill.

```sh
scripts/cluster_benchmark.py plan hosts --resolver-file /etc/hosts --phase PHASE --host HOST OPTIONS
# OPTIONS of runs 1 to 6:
--workload 'main --row-group-size 8KiB' --rate 29536 --seconds 120 --kill-at 40 --pause-at 80
--workload 'main --row-group-size 8KiB' --rate 21750 --seconds 30
--workload 'main --row-group-size 8KiB' --rate 17574 --seconds 30 --pause-at 10 --pause-seconds 15
--workload monthly --rate 3200 --seconds 90 --kill-at 45
--workload monthly --rate 1450 --seconds 30
--workload monthly --rate 725 --seconds 30
```

The driver does not report the nodes' CPU time or hedges. Those come from `/proc` and `/metrics`,
sampled on each serving machine every 5 s during the runs. A machine's CPU includes the tunnel and
steal time.

| Run | Per node | p50, p99, worst second, ms | Refused | GETs | Reads + hedges | CPU per lookup: process, machine, ms | Machines busy |
|---|---|---|---|---|---|---|---|
| 1, `main`, kill and pause | 923/s | 42.7, 139, 5,000 | 3,680 of 3.5 million | 4.07 | 2.02 + 2.03 | 0.56, 1.56 | 78% |
| 2, `main` | 750/s | 34.8, 59.5, 68 | 0 | 3.50 | 2.03 + 1.48 | 0.65, 1.63 | 61% |
| 3, `main`, pause | 606/s | 35.4, 64.3, 87.5 | 0 | 3.44 | 2.04 + 1.40 | 0.72, 1.84 | 56% |
| 4, `monthly`, kill | 100/s | 70.4, 713, 5,000 | 263 of 288,000 | 10.96 | 7.16 + 3.72 | 4.0, 13.3 | 71% |
| 5, `monthly` | 50/s | 44.3, 108, 153 | 0 | 13.52 | 6.85 + 6.61 | 4.6, 16.7 | 42% |
| 6, `monthly` | 25/s | 42.8, 78.8, 126 | 0 | 13.82 | 6.84 + 6.80 | 5.5, 20.8 | 25% |

Every refusal was `overloaded`, and a second with over 1% of them has a p99 of 5,000 ms. The answer
cache served 12% of the lookups of `main`, and 3-4% of `monthly`. Freshness p99 was 8.8 s in run 1 and
14.6 s in run 4, which include the leader's loss, and 3.7-6.8 s otherwise.

### `main`

| Seconds of run 1 | Nodes | Per node | p99 by second, ms | Late or refused | Machines busy |
|---|---|---|---|---|---|
| 0-39 | 32 | 923/s | 68-96 | 5.9% | 73-76% |
| 40-79, after the kill | 29 | 1,018/s | 81-222 | 22% | 78-85% |
| 80-101, during the pause | 26 | 1,136/s | 106-236, and four of 5,000 | 39% | 84-86% |
| 102-119 | 29 | 1,018/s | 74-183 | 25% | 77-85% |

- **The rate misses before any fault.** The process takes only 36% of its machine's busy time. At
  750/s per surviving node, 120,000/s needs 160 nodes, or 178 before a 10% kill (extrapolated).
- **Hedging did not stay high after a stall.** It was at one hedge per read from the first second of
  run 1, with `lakeseek_storage_miss_price_requests` near its cap of 1,200. When the rate fell in run 2,
  the median price was about 100 within 15 s, and the pause of run 3 did not raise it. But a node whose
  lateness comes from its CPU keeps sending 4.1 GETs per lookup. Fewer hedges there were not tried.
- **Run 3 missed 60 ms at a rate that `5ad1eed` held.** Its seconds had 56-63 ms before the pause and
  59-67 ms after it. The release had 52.9 ms at 545-606/s, on other machines, for 4.7 GETs. Nodes now aim
  for 0.9% late answers, which leaves almost nothing for the generator, and 1.2% of sends were late. One
  emulator replica was also 67% busy, against about 40%. These causes were not separated.
- **The refusals came in seconds 80, 90, 94 and 100.** In those 5 s samples, the nodes opened 8,000 to
  14,000 connections to the store, against 1,200 to 2,400 between them. The cause of the 10 s period is
  unknown. The sampling of `/metrics` falls on three of these seconds, and was not ruled out.
- **A cold start at full rate overloads the nodes.** About 43% of the 10 s warm-up of run 1 got no
  answer, computed from the count of checked answers. All 32 nodes logged refusals, which ended 3 s before
  the measured period.

### `monthly`

A lookup read 1.4 MB in run 4 and 1.7 MB in the others, hedges included, for an answer of 9 KB. Run 4
therefore drew 247 MB/s from each emulator replica, whose tunnel limit is about 320, and 139 MB/s into
each serving machine. **The store may have limited that run;** repeat it with twice the replicas. The
surviving nodes counted 8,589 failed requests (timeouts, on the node inspected) and opened 381,000
connections, 1.4 per lookup. Runs 5 and 6 had no failed request.

Run 6 missed 60 ms on machines that were 25% busy, with every read duplicated. A full history is 24
reads of about 127 KB, and these machines spend about 9 ms of CPU per MB outside the process. So transfer
time is the likely limit (estimated). Smaller row groups were not tried.

## 120,000 lookups a second on 160 and 115 nodes

`docs/operating/performance.md` has the figures, which are of `cfebc3c`. The hosts were driven by a variant of
`scripts/cluster_benchmark.py` with the same roles and commands.

- With `main`, 0.79% of 36 million lookups were late, and 0.58% with `one-read`. The nodes saw 0.47% and
  0.46%. The rest is the way to the client, and 0.4-0.7% of the sends were late.
- The kill cost one second of 66 ms in both runs. During the pause, `main` had 937 lookups/s per node, and
  seconds of 56-71 ms after a first one of 95.
- Both worst seconds came as the paused nodes returned. The guess is that they get their whole share at
  once, while their connections to the store have expired. A gradual return is not built.
- Before the faults, 15 s of `main` at 750/s per node had 0.65% late and a p99.9 of 84 ms.

On six such nodes, `main` held 60 ms at 900/s (0.49% late), and had 60-74 ms at 1,100/s. `one-read` held
at 1,200/s (0.56%), and had 82 ms at 1,500/s. `monthly` with 32 KiB row groups had 62, 76 and 108 ms at
100, 150 and 200/s. A node misses at about 75% utilization, of which its process has a third.
