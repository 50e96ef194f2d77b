# Benchmark results against the targets

All figures are measured unless labelled scaled. Two series ran on a 32-core machine that ran nothing else, five benchmarks at a time, with one node on one core. No answer was wrong.

- **Quiet series:** commit `1be8e3a`, runs of 60 s, no CPU time withheld by the host. `docs/operating/performance.md` has its rows.
- **Busy series:** commit `55c6ee8`, single runs of 40 s. The host withheld 0.2% to 6% of the CPU time.

The targets ask for three runs of 300 s on 1,000,000 listeners. These runs are shorter, and all but `main` use smaller tables, so **none formally meets a target.** Rates were chosen, not searched for, so a rate that held is a lower bound.

## Against the release

`main` on 200,000 listeners, with the same harness and `--server-binary`. Runs alternated, except the last pair of the quiet series, which overlapped.

| Series and rate | Commit | CPU µs | p99 ms | Refused | GETs | KB |
|---|---|---|---|---|---|---|
| Quiet, 1,600/s | `5ad1eed` | 374, 369, 358 | 55.3, 55.1, 56.4 | 0 | 3.17-3.19 | 54 |
| | `1be8e3a` | 379, 368, 362 | 58.6, 58.7, 58.6 | 0 | 2.36-2.45 | 41 |
| Quiet, 2,000/s, 40 s | `5ad1eed` | 328 | 58.4 | 0 | 3.18 | 54 |
| | `1be8e3a` | 346 | 58.7 | 0 | 2.35 | 41 |
| Busy, 2,000/s | `5ad1eed` | 359, 398, 406 | 55.7, refused, refused | 0, 1,621, 2,107 | 3.13-3.18 | 54 |
| | `55c6ee8` | 383, 472, 433 | 59.6, refused, 60.3 | 130, 4,369, 65 | 2.51-3.13 | 44-54 |

A lookup takes a quarter fewer GETs and bytes, and its p99 is 3 ms higher at 1,600/s. CPU time has not improved: it is equal at 1,600/s, and was 5% to 19% higher in each of the four pairs at 2,000/s.

## Targets

Target rates are for a core on which `5ad1eed` takes 300 µs. It took 328 µs at 2,000/s, so scaled rates are 1.09 times the real ones. Rows marked * are from the busy series.

| Scenario | Target | Measured (scaled) | Result |
|---|---|---|---|
| `main` | 3,200/s; 3.1 GETs; 52 KB; index 2% | 1,800/s (1,960) held three times, 2,000/s once; 2,400/s refused 0.3%; 2.4 GETs; 42 KB; 1.1% | Rate missed |
| `main --tls` | 2,500/s | 1,200/s (1,310) held in two runs of three; 2,500/s* was overloaded | Missed |
| `one-read` | 4,500/s; 1.2 GETs | 2,400/s (2,620) held; 3,000/s* had 91 ms; 0.87 GETs | Rate missed |
| `yearly` | 1,000/s | 600/s (650) held; 1,000/s* was overloaded | Missed |
| `fanout-30`* | 300/s; 58 GETs | 170/s (185) held; 300/s was overloaded; 59.3 GETs | Missed |
| `long-history` | 5,000/s; 1.15 GETs | 2,000/s (2,180) held, at 320 µs; 3,000/s* refused 7%; 1.04 GETs | Rate missed. The release held 4,200/s on another host; it was not run beside this |
| `monthly` | 400/s; 14 GETs; 1.5 MB | 200/s (220) held in two runs of three; 400/s* refused 9%; 13.9 GETs; 1.78 MB | Rate and bytes missed |
| `monthly`, 450 KiB* | 150/s; 16 GETs | 83 ms at 150/s, 77 ms at 75/s; 15.0 GETs | p99 missed |
| `stock` | 120 ms at 25/s; 10 MB | 136-191 ms at 10/s (11); 25/s* refused 6%; 18.4 MB | Missed |
| `stock-window` | 150/s | 50/s (55) held; 63 ms at 75/s*; 68 ms at 150/s | Missed |
| `unsorted` | 2,000/s; 3.3 GETs; segments 2%; freshness 15 s | 2,000/s (2,180) held; 0.93 GETs; 0.7%; 13 s. At 3,000/s*: 59.4 ms, but freshness 23 s | Within the target |
| `second-key`* | 16 bytes per row; 4 reads with included columns | 11.8 bytes; 1.0 reads | Within the target |
| `overload` | 80% within 60 ms; refusals in 60 ms; recovery in 2 s | 143-176% at 2x and 3x, 58% and 79% at 10x, of base rates below the sustainable ones; refusals up to 1 s; recovery under 1 s | Missed |
| `backfill` | Unsorted 200 MB/s per core | 226* without included columns, 71-82 with them; clustered 404-474 | Within it only without included columns |

After a run of `unsorted`, the index store held 119 bytes per row, against 140 in the table. That counts superseded objects that await deletion; the size of the live values was not recorded. `cold-index`, `hot-key`, `ingest`, the hour of `one-read`, and the peers were not run.

## Earlier results

All figures are measured, on one 32-core AMD EPYC virtual machine, over loopback, with the emulator's `brief` profile unless stated. Every answer of `lakeseek bench` was checked, and none was wrong. A refusal counts as 5 s. [Benchmarking](../../docs/operating/benchmarking.md) has the method, and [Many machines](many-machines.md) the results on a network.

Figures are from commit `88ce2be`, and from one run each, unless stated. Up to five benchmarks ran at once on separate cores. The machine's speed varies with their load and its host's: one build has taken between 214 and 340 µs of CPU per lookup.

### Scenarios

One node on one core, which also indexes and merges, for 300 s at a fixed rate:

```sh
lakeseek bench main --nodes 1 --rate 2500 --json
lakeseek bench yearly --nodes 1 --rate 800 --json
```

| Scenario and rate | Listeners | p99 ms, each run | Refused, % | CPU µs | GETs | KB read | $ per million |
|---|---|---|---|---|---|---|---|
| `main`, 2,500/s | 1,000,000 | **refused**, **60.6**, 57.2 | 1.1, 0.08, 0.001 | 322, 286, 302 | 3.12 | 51 | 1.26 |
| `long-history`, 2,500/s | 100 | 57.6 | 0.04 | 240 | 1.15 | 38 | 0.47 |
| `yearly`, 800/s | 1,000,000 | **60.1**, 58.4 | 0.003, 0 | 865, 852 | 15.1 | 170 | 6.06 |
| `fanout-30`, 220/s | 1,000,000 | **60.8**, **98.8** | 0, 0.02 | 2,617, 2,845 | 59.1 | 486 | 23.64 |
| `stock`, 15/s | 200,000 | 1,920 | 0 | 48,880 | 130 | 24,360 | 52.98 |

**These rates are at the edge of one such core, and the runs in bold missed 60 ms.** Their misses come in bursts: the first run of `main` had most of them in its first 70 s. [Sizing](../../docs/operating/sizing.md) plans for half of a core.

In `main`, commits were readable within 8.3 s at p99, a probe touched at most 5 segments, the index was 1.3% of the table, and the backfill ran at 416 to 461 MB/s per core.

`lakeseek bench hot-key --listeners 400000 --rate 30000` held 2,500 lookups/s on each of 12 cores for 25 s, at a p99 of 46.4 ms and 1.53 GETs. The busiest node had 1.06 times the mean load. Over 300 s, on a host that withheld 9% of the CPU time, nodes refused 1.3% of the lookups, so the p99 did not hold.

![Latency against load](latency-by-load.svg)

The chart and the next three sections use `--listeners 200000 --files-per-hour 8000 --nodes 1`. The chart is from `a82cb47`.

### Overload

`lakeseek bench overload --rate 2500 --duration 60s`. A saturated node [stops hedging](../../docs/operating/storage.md#hedging) small lookups, so it answers more of them than at the rate that holds the p99.

| Offered | Answered within 60 ms | GETs per answer | Peak RSS |
|---|---|---|---|
| 5,000/s | 3,874/s (155% of 2,500) | 2.21 | 442 MB |
| 7,500/s | 3,605/s (144%) | 2.00 | 442 MB |
| 2,500/s again | 2,478/s | 3.11 | 442 MB |

### Storage profiles

`main` at 2,000 lookups/s for 65 s, with `--profile`. A lookup needs about 2.0 GETs without hedging.

| Profile | p50 ms | p99 ms | GETs | Refused |
|---|---|---|---|---|
| `lognormal` | 26.6 | 56.5 | 2.38 | 0 |
| `correlated` | 33.2 | 56.2 | 3.23 | 0 |
| `throttled` (this rate stays below its limit) | 33.8 | 57.5 | 3.18 | 0 |
| `cold-s3` | 108 | 208 | 2.03 | 0 |

### Against earlier commits

`main` at 2,500 lookups/s, in three alternating runs of 30 s, on the same table, with `--server-binary`. All are ordinary release builds. Peak RSS includes the backfill.

| Commit | CPU µs per lookup | GETs per answer | Refused | Peak RSS, MB |
|---|---|---|---|---|
| `50a04c5`, the baseline | 483, 385, 356 | 3.93, 3.57, 3.47 | 27%, 6.1%, 2.9% | 214-216 |
| `e4f0494` | 359, 279, 310 | 3.27, 3.16, 3.19 | 4.8%, 0, 0.3% | 726-835 |
| `88ce2be` | 343, 303, 304 | 3.14, 3.18, 3.18 | 0.5%, 0, 0.1% | 422-539 |

### Ingest

Two one-hour runs on the full table, at the same time, on 7 cores each. Both held 60 ms over the hour, but **not in every minute.**

```sh
lakeseek bench ingest --nodes 1 --rate 1400
lakeseek bench ingest --nodes 1 --rate 1400 --optimize-interval 2m
```

| Run | p99 ms | Minutes within 60 ms | Worst minute, ms | Refused | GETs at the end | Freshness p99 | Segments per probe | CPU µs |
|---|---|---|---|---|---|---|---|---|
| Without `optimize` | 58.4 | 51 of 60 | 83 | 0.004% | 4.20 | 8.5 s | 6 | 412 |
| With `optimize` | 58.3 | 55 of 60 | 103 | 0.01% | 3.22 | 9.2 s | 6 | 409 |

The first run also missed in each minute in which the second did, while benchmarks and tests used the other cores. So the likely cause is the machine. No one-hour run on an idle machine has been made.

Unmerged appends add about 0.016 GETs per lookup for each minute of their age. With `--optimize-interval 10m`, a one-hour run at commit `df9fd0e` ended at 3.36.

### Other interfaces and tables

From `benchmarks.breadth`: 300 rows of five columns in one PyIceberg row group, four connections, no cache. At this low rate, a lookup costs more CPU than under load.

| Case | p50 ms | p99 ms | CPU µs |
|---|---|---|---|
| Arrow | 31.1 | 51.6 | 597 |
| JSON | 32.2 | 55.5 | 790 |
| TLS to the client | 32.0 | 51.8 | 813 |
| String keys; UUID keys | 31.2; 31.3 | 50.6; 58.8 | 617; 679 |
| Every second row deleted | 31.9 | 56.9 | 798 |
| A list of structs | 32.1 | 48.0 | 891 |
| 1 KB rows | 34.6 | 55.6 | 1,242 |
| Three pages, one after another | 94.3 | 131 | 1,948 |
| A batch of 20 keys | 43.6 | 60.2 | 2,674 |
| 100,000 rows | 72.5 | 184 | 12,074 |

## The builds behind docs/operating/performance.md

| Rows | Build |
|---|---|
| 160 nodes; one core for 300 s; one-core overload | `c3794ea` |
| 15 nodes | `c3794ea`, with the slow start of joining nodes in the client |
| The hour runs, `cold-index` and the peers | `13ecd77` merged with the decode schedule, before the purges of bounds and sums |
| 12 nodes, and their overload | `633ee4d` without LTO. The overload runs counted 2.5 client round trips |
| 115 nodes, `hot-key`, the restart and the sharded merge | `cfebc3c` or earlier |

All but the last two rows still postponed lookups of one turn (`../design/decode-scheduling.md`), which cost `main`
about 0.2 GETs and 5% of its CPU time.

The bad minutes of `ingest` were bursts of 4 to 45 s at irregular times, in runs whose generator also sent
0.7% and 1.9% of its requests late. Whether the host or the node stalled was not established. At 1,500/s,
`cold-index` kept its core 90% busy; at 700/s it took 983 µs a lookup, so about a third of the core goes to
merging the 6.9 GB index (computed from the two rates).

## The cost of the fixes in 0.3.0

One serving core on loopback, three alternating runs of each build on an otherwise idle machine. No answer was wrong.

| Scenario | `aa1eff8` | `df3adf7` |
|---|---|---|
| `main`, CPU µs per lookup | 347, 353, 357 | 362, 362, 353 |
| `yearly`, CPU µs per lookup | 876, 879, 893 | 931, 897, 886 |
| `long-history`, CPU µs per lookup | 308, 299, 313 | 315, 308, 311 |
| Overloaded, answers a second | 10,211, 10,297, 9,743 | 9,965, 10,340, 9,945 |

The medians differ by 1 to 2.5%. The first run of `df3adf7` had a p99 of 71 ms in `main` and 260 ms in `yearly`; its
other runs had about 57 ms. The cause was not established.

## The tables of 0.2.0, as docs/operating/performance.md had them

### Separate machines

Each row is one run on two-core nodes, with live changes. Faults affect about a tenth of the nodes, and a pause lasts 22 s. `main` and `one-read` have 8 KiB row groups, and `monthly` 32 KiB. No lookup was refused.

| Scenario | Nodes | Lookups/s | Seconds | Faults | p99 ms | p99.9 ms | Worst second's p99, ms | GETs per lookup |
|---|---|---|---|---|---|---|---|---|
| `main` | 160 | 120,000 | 300 | Kill with the leader, then pause | 53 | 82 | 133 | 3.8 |
| `one-read` | 115 | 120,000 | 300 | The same | 51 | 81 | 96 | 1.3 |
| `main` | 15 | 11,250 | 45 | Pause | 53 | 77 | 68 | 3.9 |
| `main` | 12 | 10,800 | 12 | | 49 | 76 | 52 | 3.8 |
| `main` | 12 | 13,200 | 12 | | **61** | 79 | 65 | 3.9 |
| `monthly` | 15 | 2,250 | 40 | Kill with the leader | 59 | 81 | 73 | 14 |

The first two rows have 1,000,000 listeners, and the others 200,000. The worst second of 160 nodes came as the paused ones returned; the next worst had 97 ms. A lookup of `main` took 0.5 ms of CPU time. Traffic passed through a tunnel on the nodes' own cores, which with the kernel took twice as much. Settings were the defaults, except `cache_size = "1MiB"`.

The 120,000 lookups/s needed 84 three-core emulator replicas, 2 indexers and 64 four-core generators. The project's [script](../../crates/lakeseek-bench/README.md#separate-machines) sets up the same run:

```sh
scripts/cluster_benchmark.py run hosts --resolver-file /etc/hosts \
  --workload 'main --row-group-size 8KiB' --rate 120000 --seconds 300 --kill-at 90 --pause-at 190
```

With `hot-key`, 12 nodes served 10,800 lookups/s for 300 s at a p99 of 47 ms. The busiest had 1.3 times the mean.

### One core

One node on one core serves, indexes and merges, over loopback. Each row has three runs of 300 s, each on another eight-core machine. Tables have 200,000 listeners and about 2 GB unless stated.

```sh
lakeseek bench main --nodes 1 --rate 2000 --warmup 15s
lakeseek bench monthly --nodes 1 --rate 250 --warmup 15s --listeners 200000 --files-per-hour 8000
```

| Scenario | Lookups/s | p99 ms, each run | CPU µs | GETs | KB read | Index, % of table |
|---|---|---|---|---|---|---|
| `main`, 1,000,000 listeners | 2,000 | 57, 57, 57 | 313-336 | 3.1 | 54 | 1.1 |
| | 2,400 | 57, 57, **63** | 299-367 | 3.2 | 55 | |
| `main --tls` | 1,400 | 58, **61, 121** | 398-604 | 3.3 | 56 | 1.1 |
| `one-read` | 3,200 | 42, 42, 42 | 202-223 | 1.0 | 26 | 1.3 |
| `long-history`, 100 listeners | 2,800 | 42, 42, 44 | 235-239 | 1.3 | 44 | 0.1 |
| `yearly` | 600 | 57, 58, 58 | 834-929 | 15 | 177 | 2.3 |
| `fanout-30` | 180 | 57, 57, **171** | 3,010-3,190 | 60 | 490 | 6.6 |
| `monthly` | 250 | 49, 54, 55 | 2,060-2,560 | 14 | 1,600 | 4.9 |
| | 320 | 51, 52, **83** | 1,840-2,070 | 14 | 1,580 | |
| `monthly --row-group-size 32KiB` | 350 | 56, 56, 57 | 1,430-1,480 | 14 | 465 | 5.7 |
| `stock-window` | 70 | 54, 55, 55 | 4,420-5,180 | 13 | 3,260 | 2.1 |
| | 100 | **68, 77, 114** | 4,940-5,600 | 13 | 3,320 | |
| With `--full-history-percent 1`, which the p99 includes | 70 | **72, 73, 75** | 4,950-5,590 | 14 | 3,420 | |
| `stock` | 10 | **223, 234, 269** | 43,000-45,000 | 138 | 19,700 | 2.1 |
| `unsorted`, 100,000 listeners, 4 GB | 2,000 | 47, 55, 56 | 224-335 | 1.2 | 14 | 0.4 |
| `main --profile lognormal` | 1,600 | 56, 56, 56 | 288-338 | 2.4 | 41 | |
| `main --profile correlated` | 1,600 | 57, 57, 57 | 318-385 | 3.2 | 55 | |
| `main --profile cold-s3` | 1,600 | **206, 207, 207** | 307-320 | 2.1 | 35 | |
| `cold-index`, one run | 700 | 57 | 983 | 3.7 | 63 | |
| | 1,500 | **69** | 602 | 3.5 | 60 | |

Runs in bold exceed 60 ms. Two refused lookups: 0.07% in `fanout-30`, and 0.01% in `cold-index`, which makes 0.9-1.0 disk reads per lookup. Most of those rows keep the core over 55% busy, so [plan](../../docs/operating/sizing.md) for half of a core. Commits were readable within about 10 s at p99. The included columns of `unsorted` are in the index store, which the last column omits.

These are single runs of an hour:

| Scenario | Lookups/s | p99 ms | Minutes within 60 ms | Refused | GETs; in the last minute |
|---|---|---|---|---|---|
| `ingest` | 1,400 | 58 | 59 | 0.06% | 3.8; 4.5 |
| `ingest --optimize-interval 2m` | 1,400 | **65** | 54 | 0.4% | 3.4; 3.6 |
| `one-read --optimize-interval 10m` | 2,000 | 47 | 59 | 0 | 1.2; 1.1 |
| `hourly`, 100,000 listeners | 100 | 49 | 58 | 0 | 20; 20 |

`optimize` merged a partition of 2.9 GB in 239 s with one process, and in 35 s with eight, each on a core and within 28 MB of disk: `python tests/measure_sharded_merge.py --max-group-size 20MB`.

### Overload

Cells give lookups per second and node. The two-core rows are single runs of 10 s on 12 separate machines. The one-core rows are three runs of `lakeseek bench --overload --duration 20s`, from 2,000/s for `main` and 250/s for `monthly`.

| Scenario | Offered | Within 60 ms | p99 of refusals, ms |
|---|---|---|---|
| `main`, two cores | 1,650 | 1,000 | 100 |
| | 3,300 | 1,300 | 48 |
| `main`, one core | 4,000 | 3,350-3,790 | 27, 27, 29 |
| | 6,000 | 3,630-4,250 | 26, 296, 484 |
| | 20,000 | 3,560-4,290 | 24, 24, 936 |
| `monthly`, one core | 750 | 570-610 | 29, 29, 30 |
| | 2,500 | 590-710 | 26, 26, 26 |

The one-core nodes recovered within a second. After all of six two-core nodes restarted under 1,100 lookups/s each, answers were timely again within 5 s, or 8 s with empty disks. Killing a third of them caused no refusal.

### Peers

Each engine had one core, the same 200,000 listeners, emulator and traffic, and no live changes. It ran once, for 60 s at about half of its capacity. Cells give lookups per CPU-second, and p99.

| Engine | `main` | `yearly` | `monthly` | `stock` |
|---|---|---|---|---|
| lakeseek | 2,416; 57 ms | 895; 57 ms | 441; 45 ms | 23; 201 ms |
| arrow-rs 58, footers and page indexes cached | 657; 680 ms | 266; 922 ms | 105; 920 ms | 5.5; 1,340 ms |
| The same, hedged | 721; 61 ms | 263; 90 ms | 115; 167 ms | 5.0; 1,590 ms |
| Lance 15, B-tree and packed struct | 112; 194 ms | 89; 238 ms | 39; 866 ms | 71; 264 ms |
| DuckDB 1.5, footers cached | 9.4; 463 ms | 6.2; 821 ms | 4.4; 1,300 ms | Timed out at 1 lookup/s |

Where peers win: without hedging they send fewer GETs (8.7 against 15.3 on `yearly`). Lance reads its own copy of the table, so it reads the fewest bytes, and on `stock` it is 3 times cheaper in CPU and has a lower median. Lance and DuckDB ran behind a small Python server, whose CPU time counts. The p99 of slow engines rests on few lookups.
