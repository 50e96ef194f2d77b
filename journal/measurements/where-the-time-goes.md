# Where the time goes on separate machines

The table for the full size is in [run 6](#run-6-9-pb-at-120000-lookupss).

## The question for run 1

On one machine with 32 cores, `ravel` at 500 lookups/s for each node leaves two-core nodes 22% busy ([ravel.md](ravel.md)). Loopback hides the cost of the network, which was 60% of the busy time of such machines for `main` ([many-machines.md](many-machines.md)), and at most 9 nodes fit. So one machine cannot answer this: with 24 nodes, TLS and three zones, is a node's time taken by the process, by the network or by waiting, and does the rest of the cluster have room for a lost zone's traffic? The smallest cluster for it is the tenth: 24 two-core nodes, and enough emulators and generators to stay out of the result.

## Run 1: 24 nodes and 1 TB, before the work on scale

All figures are measured, in one run each, unless labelled. The build is `44e6a10a` without link-time optimization. **This is a tenth of the nodes and of the load, but only 1 TB**: the real indexer had to scan the table, at 3.6 GB/s, so 9 PB would have taken a month. Machines x cores: 24 x 2 nodes, 1 x 4 and 10 x 3 emulators, 6 x 3 generators. Their network is a tunnel that runs on their own cores. It took 30 core-hours. None of 4.1 million answers was wrong.

The table is for the highest rate that did not collapse, 9,000 lookups/s for 40 s, with the store's rate limits removed.

| | Half | 90% | Last | Limit, and how it is counted |
|---|---:|---:|---:|---|
| Emulators started | 27 s | 29 s | 32 s | |
| Nodes ready, after the scan | 279 s | 279 s | 281 s | 160 s: 1 TB into 24 machines at the 260 MB/s that two cores of the tunnel carry (computed). All wait for one publication, so there is no tail |
| An empty zone's nodes ready | 7 s | 17 s | 17 s | 3 s: 300 MB each at 130 MB/s (computed) |
| A commit readable | 13 s | | 18 s | 6 s: 2 s of leases, and 4 s for one node to read 450 MB (computed) |
| A lookup | 33.9 ms | | 66.9 ms for the slowest 1% | 27 and 42 ms: the faster of two reads takes 22.3 ms at the median and 37.7 ms at p99, and two round trips take 4.5 ms (computed) |
| A node's lookups over 60 ms | 0.44% | 0.83% | 6.7% | |
| A node's time in the process | 26% | 29% | 31% | 1,410 us for each lookup, indexing included, against 135-225 us for a minimal program on a faster machine |
| In the kernel and the tunnel | 24% | 26% | 26% | 1,250 us, for 98 kB |
| Taken by the hypervisor | 3% | 22% | 39% | |
| Waiting for the disk | 0.01% | 0.03% | 0.04% | |
| Idle, waiting for the store and for requests | 43% | 52% | 55% | |

A lookup spends 30.8 ms in its node on average. The probe takes 0.5 ms. One in six waits 35 ms for a read of the head, mostly beside its data read, whose first byte takes 38 ms when the losers of hedges are included. The 98 kB are 62 kB of data reads, of which half are hedges, 21 kB of answer and 15 kB of indexing.

**Why the last were last: slower machines.** The two nodes with the most late lookups lost 39% and 31% of their time to the hypervisor. In another run, two that lost over half had 21% and 17% late, against a median of 0.3%.

### What broke under more load

| Offered | Store's limits | Within 60 ms | Answered |
|---:|---|---:|---:|
| 6,000/s | None | 97.2% | 100% |
| 9,000/s | None | 98.2% | 100% |
| 6,000/s | On | **93.0%** | 100% |
| 12,000/s | On | **0%** | **41%** |
| 18,000/s; 26,000/s | On | 0% | 25%; 21% |
| 12,000/s with `zone-outage` | On | 40% in the worst minute | 89% |

1. **Cold clients collapse and stay collapsed.** At 12,000/s the nodes counted 0.16 failed TLS handshakes for each lookup, the generators were 93% busy, and half of the probes were remote. The same cluster served that rate at 1-4% late once the state had ended by itself, 35 s into the fourth run and with a zone frozen. So capacity was not the cause. An attempt that is abandoned closes its connection, and the next one opens another.
2. **Each publication makes half of one second's lookups late.** In its last second, every node reads the head up to 100 times a second, and the head's prefix admits 550 for 24 nodes. The control without limits has no such second. The ratio is the same for 240 nodes and S3's 5,500. On one machine, with 6 nodes, it showed only as 484 throttled GETs that nobody explained.
3. **Bytes cost as much as the process.** Nearly every read is hedged, because the network leaves no time for a later hedge.

**Wrong guess:** that 22% utilization on one machine meant a threefold margin at 500 lookups/s. These machines need three times the CPU time for a lookup, half of it outside the process.

## The question for run 2

With runs, ranges and a synthesized index, one machine holds about 40 TB. The tenth's index is 120 GB, and its three replicas fit on no single machine. Do 24 nodes load 15 GB each, keep up with 0.5 GB/s of rewrites on 2 million files, and still answer in time from an index that exceeds their memory? The cluster is that of run 1, with two more emulators for the index store's bytes and two more generators.

## Run 2: 900 TB on 24 nodes

The build has runs, ranges, staged lookups and paced store handshakes, but still the head reads and the client connections of run 1. So the load stayed below the rate that collapsed. The table has 2.04 million files and 42.7 million keys. Its base index was **synthesized**, with two row groups in a range, and the real indexer produced the same entries for a random 2,038 files. All live commits were scanned. Machines x cores: 24 x 2 nodes, 1 x 8 and 12 x 3 emulators, 8 x 3 generators; 27 core-hours. None of 1.3 million answers was wrong or refused.

At 9,000 lookups/s for 60 s, with the store's limits:

| | Half | 90% | Last | Limit, and how it is counted |
|---|---:|---:|---:|---|
| 148 GB of index synthesized | 167 s | 187 s | 210 s | 81 s: 9,433 CPU-seconds on 116 cores. The last is the coordinator, with 48 s of planning and 67 s of publication on one machine |
| Nodes ready, with 17.7 GB each | 172 s | 246 s | 281 s | 110 s: 425 GB from 12 emulators at 320 MB/s (computed). The fastest node took 133 s |
| A commit readable | 17 s | | 27 s | 6 s |
| A lookup | 35.5 ms | | 234 ms for the slowest 1% | 27 and 42 ms |
| A node's time in the process | 22% | 24% | 28% | 1,100 us for each lookup; 2,450 us on the leader |
| In the kernel and the tunnel | 25% | 26% | 27% | 182 kB for each lookup: 104 of data, 56 of indexing, 21 of answer |
| Taken by the hypervisor | 6% | 14% | 39% | |
| Waiting for the disk | 0.2% | 0.3% | 0.4% | 64% of the probes read the disk |
| Idle | 47% | 50% | 50% | |

| Mean ms in the node | Probe | Data read | Confirmation, after the read | Waiting for a version | Decoding and encoding |
|---|---:|---:|---:|---:|---:|
| The 92.6% of lookups that were timely | 0.9 | 27.5 | 2.6 | 0.0 | 0.4 |
| The 7.4% that were late | 1.9 | 35.5 | **79.9** | **14.0** | 1.4 |

**Why the last were last: they waited for the throttled head.** The size itself cost little: a probe of an index that is twice the node's memory takes 0.9 ms, and a node uses 1.2 GB. The clients saw 11.1% late against the nodes' 7.4%; generators that lost up to 36% of their time to the hypervisor sent 4% of all lookups late.

## The question for run 3

Shared head reads and the clients' new connection handling remove both failures in simulations and on one machine, where neither had been seen before run 1. Does the tenth now hold 12,000 lookups/s, and through `zone-outage`? The cluster is that of run 2.

## Run 3: the tenth under its full load

The build is `c2069c98` without link-time optimization, and the table is that of run 2. The generators checked every row count and snapshot, and the values of a random tenth. None of 7.1 million answers was wrong. **The tenth misses its gates.**

| Offered | Seconds | Within 60 ms | Answered | p50, p99 | GETs; for the index store | Bytes across zones | Freshness: median, maximum |
|---|---:|---:|---:|---|---|---:|---|
| 12,000/s | 60 | **68.9%** | **99.79%** | 47, 300 ms | 1.92; 0.025 | **34%** | 18, 29 s |
| 20,000/s | 30 | 44.5% | 95.7% | 64 ms, refused | 1.31; 0.018 | 32% | 16, 22 s |
| 12,000/s with `zone-outage` | 480 | **36.9%** in the worst minute | **93.3%** | 63 ms, refused | 1.50; 0.029 | | 26, 50 s |

Both failures of run 1 are gone. Offered 20,000/s, the cluster answers 19,200, where it had answered 4,600 of 18,000. Late lookups wait 4 ms for their confirmation, not 80. At 12,000/s:

| | Half | 90% | Last |
|---|---:|---:|---:|
| Nodes ready | 178 s | 209 s | 227 s |
| A node's lookups each second | 560 | 740 | 865 |
| A node's lookups over 60 ms | 15% | 50% | 66% |
| A node's time in the process | 28% | 32% | 33% |
| In the kernel and the tunnel | 31% | 36% | 37% |
| Taken by the hypervisor: from nodes; emulators; generators | 7; 7; 4% | 36; 33; 57% | 61; 52; 57% |
| Idle | 30% | 39% | 42% |

A late lookup spends 47 ms before its admission, 47 in its read, 22 in forwarding and encoding, and 9 in its probe.

**Why the last were last: slower machines, and then more work.** Four nodes lost 23-61% of their time to the hypervisor. Their traffic fell to 86-160 lookups/s, as designed, so the others got up to 865. Those then ejected themselves too: the logs have 196 ejections. Forwarding added a second transfer to 7% of the answers, and 10% of the probes were remote. The generators sent 14% of the lookups over 2 ms late, so part of the miss is the harness.

**Lateness comes in waves,** from 6% to 50% and back within 10 to 20 s. That is about the period of the indexing steps, each of which scans 5 GB as fast as it can. The link is a guess. Paced scans exist as `f5ee674d`, and gained nothing on loopback. My two attempts to compare them here gave no figures: the `timeout` around my restart command also ended the nodes.

**The outage's figures are worse than the plan's.** The driver restarted three of the eight empty nodes while their old processes still held the port, so those stayed dead. That is fixed. The other five were ready after 255 s. Five minutes after the freeze they were given the ranges of the dead three, and **filled their disks**. A node now [checks its free space](../../docs/internals/cluster.md#placement) first.

## The question for run 4

The tenth has a tenth of the files, of the members and of the commits' bytes, and each client knows 24 nodes. Only the full size shows whether one leader publishes 5 GB/s of rewrites to 240 nodes within 3 minutes, whether the head and the member list stay within the store's limits, and whether clients that send each node 8 lookups a second find a frozen zone. No smaller cluster holds the index: 1.5 TB, and 4.2 TB of replicas.

## Run 4: 9 PB, which served no lookup

**The question is unanswered.** The synthesis of the base index failed three times, so no node started. The cluster had 381 machines with 908 cores for 22 minutes, which took 330 core-hours. The build was a release build of main at `c8c7abea`.

| Attempt | Emulators with segments | Hosts that synthesized | Ended after | Cause |
|---|---:|---|---:|---|
| 1 | 80 | All 381 | 270 s | The index left 6.5 GB of each emulator's 24 GB, and the temporary files of its own part did not fit |
| 2 | 80 | 301, without those emulators | 260 s | The emulator keeps an upload's parts until it has joined them, so concurrent uploads filled one disk |
| 3 | 100 | 281 | 300 s | One of 4,096 uploads failed, and its abort got `NoSuchUpload`. My guess is a completion that timed out on a slow emulator and was repeated |

What did work, in each attempt: the table of 20,548,216 files was created in about 25 s, and its 4,096 shards were planned after 86-89 s. In the first, 75 of the 80 emulators held their 17.4-18.6 GB about 3 minutes after that.

**Wrong guesses.** I took the emulators' disks as large enough because the finished index fits, and I took a synthesis that had succeeded twice on 45 machines as reliable on 381. One failed upload ends all parts, and nothing is resumed. After the second failure I should have released the machines and fixed that first: the third attempt cost 95 core-hours.

**Before the next attempt**
- A part must repeat a failed shard, and a new synthesis must keep the shards that are stored. Test both with the emulator's faults on one machine.
- Use at least 100 emulators with 24 GB each, or join an upload's parts without a copy.
- Starting 381 machines takes 4 minutes, and planning 1.5 more on one of them. That is 80 core-hours before the first shard.

## What seemed to stand in the way after run 4

The cost for each kB below was a [wrong guess](cost-on-separate-machines.md): most of it is for each packet.

The limit on these machines seemed to be bytes. At 500 lookups/s a node moves 160 kB for each: 96 of data reads, 42 of indexing and 21 of answer. At 7 us for each kB, the tunnel takes 28% of two cores, and the process as much again (run 3). With one zone lost that is 85% (computed), where the tail has long collapsed. In the order of their bytes:

| Change | Saves for each lookup | Cost |
|---|---|---|
| One row group in a range | 39 kB (computed): runs 1 and 2 read 62 and 104 kB for two GETs | 33 GB of disk on each node, or 22 with two replicas |
| No transfer of a hedge's loser, or a 65 ms target | Up to 40 kB | A handshake for each cancelled read; or 5 ms |
| Scans paced, or on other machines than the lookups | The waves, or 42 kB | Freshness; or fewer of the 240 machines serve |
| Compressed answers | Under 21 kB | CPU time |

Apart from bytes, a sixth of these machines lose a quarter to two thirds of their time to the hypervisor. The next run should replace such machines among the emulators and generators, which are not under test.

## The question for run 5

Paced scans, routing by the machines' CPU time and voters cut the nodes' own lateness on 15 nodes from 9.8% to 1.8% ([cost-on-separate-machines.md](cost-on-separate-machines.md)), but stalled generators hid what clients would see. With the fastest of the machines as emulators and generators, does the tenth hold its gates, and what happens in `zone-outage`, which no smaller cluster has zones large enough for?

## Run 5: the tenth again

Measured in one run each, with a release build of `5ddff7b4` on the nodes and generators. Of 64 two-core machines, a probe of 10 s made the fastest 28 emulators and generators, and the next 24 nodes. The slowest 12 were released. It took 43 core-hours. None of 7.9 million answers was wrong; the values of a tenth were checked. **The tenth still misses its gates.**

| Offered | Seconds | Within 60 ms, worst minute | Answered | p50, p99 | GETs; for the index store | Bytes across zones | Freshness: median, maximum |
|---|---:|---:|---:|---|---|---:|---|
| 6,000/s | 60 | **98.9%** | 100% | 33, 61 ms | 2.35; 0.067 | 2.5% | 24, 39 s |
| 12,000/s | 120 | **90.6%**; 68.9% in run 3 | 100% | 37, 108 ms | 1.96; 0.027 | 2.9% | 25, 38 s |
| 12,000/s with `zone-outage` | 480 | **65.3%**; 36.9% in run 3 | **99.988%** | 44, 220 ms | 1.57; 0.065 | | **54**, 111 s |

Within the outage, 70% were timely with the zone frozen, 76% while it loaded, 76% with the slow store path, and 90% in the rolling restart. The empty nodes were ready after 264 s at the median, and the last after 345 s. Of the 716 refusals, 713 came with the slow store path, while the zone was still loading.

At 12,000/s, four nodes lost 32-61% of their time to the hypervisor, and got almost no lookups. The median node therefore served 578 a second, 22% of the probes were remote, and hedges fell to 0.75 for each read for lack of CPU time.

**Wrong guess:** that a probe would find the slow machines. It saw at most 14% of steal, and 0-4% on those four. The steal came with the load, perhaps from the run's own machines on the same hosts.

## The question for run 6

The question of run 4 is still open, and synthesis now repeats failed shards. Only the full size shows whether one leader publishes 5 GB/s for 20 million files in time, how long its successor takes, and whether the head, the member list and the clients' connections hold with 240 nodes. The tenth still misses its gates, so this run is for those causes and for the table, not for the gates.

## Run 6: 9 PB at 120,000 lookups/s

Measured in **one run of 90 s without faults**, with the build of run 5, over TLS and in three zones. The table has 20.5 million files and 430 million keys. Its base index of 1.5 TB was **synthesized**, with two row groups in a range, and the real indexer produced the same entries for a random 20,555 files. The nodes scanned all live commits. Machines x cores: 240 x 2 nodes, 1 x 8 and 150 x 2 emulators, 90 x 2 generators, none of them selected. Their network is a tunnel on their own cores, and their speeds differ up to twofold.

None of 12.0 million answers was wrong. Every row count and snapshot was checked, and the values of a tenth. **The gates for latency, refusals and median freshness are missed.**

| Answers/s | Within 60 ms; in the worst minute | Answered | GETs; for the index store | Bytes across zones | Largest process |
|---:|---|---:|---|---:|---:|
| 119,873 | **82.1%; 80.6%** | **99.94%** | 1.69; 0.025 | 4.8% | 2.8 GB |

| | Half | 90% | Last | Limit, and how it is counted |
|---|---:|---:|---:|---|
| Emulators started | 36 s | 45 s | 52 s | |
| Index synthesized | | | 117 s | 109 s: 72,763 CPU-seconds on 668 cores. 16 slow tasks were repeated |
| Nodes ready, with about 18.6 GB each | 140 s | 163 s | 187 s | 115 s: 4.5 TB from 150 emulators at 260 MB/s (computed) |
| A commit readable | **37 s** | | 58 s | 6 s, with unpaced scans (computed) |
| A lookup | 42 ms | | **493 ms** for the slowest 1% | 27 and 42 ms, as in run 1 |
| A node's lookups each second | 535 | 701 | 918 | 500 |
| A node's lookups over 60 ms, by its own clock | 6.3% | 15% | 99.7% | |
| A node's time computing in the process | 27% | 29% | 32% | 1,025 us for each lookup at the median, against a floor of 190 us on a faster machine |
| Sending and receiving, in the kernel and the tunnel | 34% | 38% | 41% | 1,270 us for 11 packets. One GET and one answer need 4 |
| Taken by the hypervisor | 10% | 29% | 71% | |
| Waiting for the disk | 0.1% | 0.3% | 27% | 60% of the probes read the disk |
| Idle, waiting for the store and for requests | 28% | 31% | 35% | |

| Mean ms in the node | Admission | Probe | Data read | Confirmation | Decode queue | Decoding, encoding, forwarding |
|---|---:|---:|---:|---:|---:|---:|
| The 92.6% that were timely there | 0.0 | 2.6 | 30.5 | 2.0 | 0.1 | 0.4 |
| The 7.4% that were late there | 7.8 | 17.5 | **59.2** | 1.7 | 4.0 | 2.4 |

The clients saw 17.9% late. The rest is on the way to and from the nodes, and in the generators, which sent 7% of the lookups over 2 ms late. The 23 generators that sent 99% on time still saw 13.7% late.

**Why the last were last: slower machines, and then more work.** The four nodes with the most late lookups lost 47-71% of their time to the hypervisor, and got 7 to 101 lookups a second. The others took over, which made 22% of the probes remote. With 28% idle, they sent 0.5 hedges for each read where an idle node sends 1. The slowest 0.1% took 9 s: a few generators that lost 24-41% of their time fell up to 8 s behind. All refusals came in the first 21 s, and 92% of them from one such generator.

**What the full size added:** a slow start, in which 60% of the first second's lookups were late and two members expired. One leader kept up with the commits, no GET was throttled, and a lookup waited no longer for its confirmation than on 15 nodes. The time outside the process rose from 1,100 us at the tenth to 1,270, and the median steal from 6% to 10%.

**The leader's failover at this size is still unmeasured.** I had planned a second run with a frozen zone, with options that the driver refuses, and had not tried them beforehand. So the machines idled for 4.5 minutes. That was 73 of the run's 321 core-hours. Print every phase's plan before starting the machines.

## What stands in the way

The machines were busy, so each needs less to do. A lookup takes 2,300 us of a node, its share of indexing included. That is 57% of two cores at 500 lookups/s, and 86% with a zone lost, before 10% of steal (computed from run 6). Run 5 came near 99% with its median node 47% idle. So the gate needs about 1,200 us with a zone lost, which is less than the time outside the process alone.

| Change | Saves for each lookup, computed | Cost |
|---|---:|---|
| A network that does not run on the node's cores | Up to 1,270 us | Other machines |
| Scans on other machines than the lookups | About 400 us | Fewer of the 240 machines serve |
| No remote probes: move a slow node's ranges, not only its lookups | About 130 us | 18 GB to load for each slow node, and disk space that these machines lack |
| One row group in a range | 140 us | 32 GB of disk on each node |

The last three together give about 1,600 us. On these machines, 99% with a zone lost would therefore take about 460 nodes today, and 320 with those changes. That extrapolation is optimistic, because a lookup costs more at a lower rate.

## The question for run 7

In every run so far the serving nodes also scanned the commits. That takes about 400 us of each lookup's 2,300, and its pacing is why the median freshness misses 30 s. Three of the tenth's 24 machines could index alone, one in each zone, without pacing. The other 21 would then get 571 lookups/s each. Does that hold the gates, without faults and in `zone-outage`? On one machine a scan costs almost nothing, because loopback has no cost for each packet. A smaller cluster would need as many indexers, one for each zone, so it would not show their share of the machines.

## Run 7: three machines index, and 21 serve

Measured in one run of 90 s without faults, on `649acf40` without link-time optimization, with the table of run 2 and no selection of machines. It took 19 core-hours. None of 1.2 million answers was wrong or refused; the values of a tenth were checked. **Separate indexers gain nothing.**

| | Within 60 ms, worst minute | p50, p99 | GETs | Bytes across zones | Freshness: median, maximum |
|---|---:|---|---:|---:|---|
| Run 5: all 24 index and serve | 90.6% | 37, 108 ms | 1.96 | 2.9% | 25, 38 s |
| Run 7 | 90.1% | 39, 101 ms | 1.72 | 5.7% | 24, 38 s |

The median serving node needed 1,900 us for a lookup, 950 of them in the process, but it had more lookups and was 33% idle. The indexers each received 157 to 193 MB/s and were 60% busy. Two of them would be 90% busy (computed), so `zone-outage` could only be worse, and was not run.

**Wrong guess:** that pacing causes the 25 s of freshness. Three unpaced indexers are no faster than 24 paced ones.

The samples of the 21 nodes, one for each 10 s with over 500 lookups, show what the lateness follows:

| Time taken by the hypervisor | Samples | Lookups/s of the node | Idle | Late, by the node's clock |
|---|---:|---:|---:|---:|
| Under 3% | 43 | 795 | 35% | 1.3% |
| 3-6% | 34 | 772 | 33% | 3.2% |
| 6-10% | 27 | 706 | 31% | 5.1% |
| 10-20% | 48 | 498 | 32% | 4.9% |
| Over 20% | 20 | 228 | 30% | 7.0% |

Routing gives all nodes the same idle time, as designed. A node that keeps its cores serves 795 lookups/s with 1.3% late, although it reads from emulators and peers that do not. A lost zone would give each of 16 nodes 750. So machines without steal might come near the gate, tunnel included. That is an inference from these samples, and no run has tested it: a quarter of them had so little steal, and a probe does not predict which.

## Why 9 PB was not run with a lost zone

The full size is to be run once the tenth holds its gates, and the tenth does not: 90% without faults and 65% with them. Ten minutes of `zone-outage` on 240 nodes would take about 400 core-hours, and would show the same miss for the same cause. What only that run could add is known from smaller ones, each with its own gap:

| Question | Best evidence | Its gap |
|---|---|---|
| Does a new leader of 20 million files publish within 3 minutes? | [Its term began after 4.4 s, and it resumed the step 16 s later](leader-and-large-commits.md#240-nodes-and-a-change-of-leader) (measured) | One machine, and made-up entries. On a busy two-core node, about 170 s (computed) |
| Do 80 empty nodes load in 15 minutes? | 240 loaded in 187 s without traffic (run 6), and 8 in 345 s under it (run 5) | Not both at once |
| Do membership and publication hold with 240 nodes? | Run 6, and the simulation of 240 nodes | Faults only simulated |
