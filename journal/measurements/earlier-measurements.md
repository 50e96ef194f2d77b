# Measurements of 0.1.0

These stood in the manual until 0.2.0. They were measured on builds of 0.1.0, often on a shared machine, and have not been repeated.

## Availability

Measured on an earlier build, with 4 one-core nodes and 100,000 listeners, in 90 s runs on 8-core AMD EPYC virtual machines whose speed varied by a factor of 2:

```sh
lakeseek bench main --listeners 100000 --files-per-hour 4000 --nodes 4 --rate 4000 --duration 90s \
    --fault pause:leader@5s+12s --fault restart:leader@25s+12s --fault drain:0@45s+3s \
    --fault drain:1@53s+3s --fault drain:2@61s+3s --fault replace:3@69s+10s
```

| Faults | Lookups/s | Failed lookups | p99 of the run | p99 of the worst second |
|---|---|---|---|---|
| Two pauses and two kills | 2,000; 3,000; 4,000 | 0 | 53.8; 56.2; 57.6 ms | 63; 82; 122 ms |
| Rolling restart, then a node removed and an empty one added | 2,000; 3,000; 4,000 | 0 | 54.2; 55.4; 56.2 ms | under 60; 67; 70 ms |
| The command above, twice | 4,000 | 0 | 56.4; 60.0 ms | 92; 112 ms |
| The same, at more than three nodes can serve | 8,000 | 6.1%, all `overloaded` | over 5 s | over 5 s |

Up to 4,000 lookups/s, p99 was back under 60 ms within 2 s of each fault. At that rate, up to 16 of the 90 seconds exceeded 60 ms, also between faults. Size a cluster so that it carries its peak with one node down.

| Leader | Time until the new leader had published (three faults each, development build, busy machine) |
|---|---|
| Killed | 6.9-8.3 s |
| Paused | 8.7-10.3 s |

## Cluster simulations and the cost of a call

Simulated on the production code, with store latency of 15-40 ms (200-1,000 ms for 1% of requests), a 2 ms network round trip and a commit every 5 s:

```sh
cargo test -p lakeseek-cluster --test simulation -- --nocapture cost new_leader
```

| Cluster | Lookups/s | Need a confirmation | Their confirmation p99 | Coordination GET/s |
|---|---|---|---|---|
| 3 nodes | 7,500 | 0.6% | 32 ms | 12 |
| 1,000 nodes (6 seeds) | 120,000 | 0.6-0.9% | 37-42 ms | 86-99 |
| The 20 s after the leader and 100 others are killed | 108,000 | 0.5-3% | 35-50 ms | 520-649 |

The leader of 1,000 nodes receives 55-146 calls/s. Its successor removes the killed nodes within 10 s. After a store outage, all nodes answer again within 160-280 ms.

| Leader failure | Time to the next publication, without indexing work (20 seeds) |
|---|---|
| Killed | 6.4-8.0 s |
| Paused | 7.4-8.3 s |
| Cut off from the store | 8.7-10.3 s |

Measured with `cargo run --release -p lakeseek-cluster --example rpc_cost` on one thread of a busy 32-core x86-64 machine: a call with a 1 KiB reply takes 23 µs for both ends together, and 5 µs with 8 in flight.

## Segment size and probe time

Measured before commit `42a040a`, with `cargo run --release -p lakeseek-index --example measure_segments` on one core of a busy, shared AMD EPYC virtual machine: synthetic entries, 8-byte keys, microsecond timestamps, one segment in the page cache.

| Layout | Bytes per entry | Median probe, all rows | Median probe, 92 days |
|---|---|---|---|
| Clustered, 3 entries per key | 38.2 | 3.6 µs | 3.2 µs |
| Clustered, 30 entries per key | 34.7 | 9.1 µs | 5.3 µs |
| Clustered, 3,000 entries per key | 33.6 | 900 µs | 38 µs |
| Unsorted daily files, 300 one-row entries per key | 11.0 | 80 µs | 6.3 µs |

## Included columns

One serving core of an AMD EPYC virtual machine, the `brief` storage profile, live changes, and three runs of each:

```console
lakeseek bench unsorted --listeners 60000 --nodes 1 --rate 3000 --duration 70s
lakeseek bench second-key --listeners 50000 --nodes 1 --rate 500 --duration 70s --set index.max_included_percent=200 --set 'index.included_columns=["listener_id","ms_played"]'
```

| Scenario | p99 | CPU per lookup | GETs per lookup | Segments on a node |
|---|---|---|---|---|
| `unsorted`, 3,000 a second | 56-63 ms | 0.27 ms | 1.3 | 1.2% of the table |
| `second-key`, 500 a second | 55-56 ms | 0.77 ms | 2.1 | 9 bytes per row |

Runs of 300 s at 2,000 a second took 1.9 GETs. They had a p99 of 77-101 ms on a contended host, where `main` also missed. A key costs about 3.1 GETs once it has rows in both runs. The values of `unsorted` take 23.6 bytes a row. On a narrow Spark table of 464 unsorted files, four columns took 42% of the table, and a history of 300 rows took one read of 7 kB, or two after a delete had rewritten some files.

## The optimizer

In `python tests/measure_repartition.py`, PyIceberg writes 2,920 day partitions (624 MB), and then appends every 5 s. One node serves whole histories from the emulator's `brief` profile while `optimize --repartition --interval 1m` runs. Two runs on a shared 32-core AMD EPYC machine, with no wrong answer and no refusal:

| Phase | Lookups/s | p99, ms | GETs per lookup |
|---|---|---|---|
| Before | 1 | 426, 270 | 298, 291 |
| During, 39 and 24 s | 1 | 595, 322 | |
| After | 150 | 57.8, 56.2 | 5.7, 5.7 |

Two other runs, on busy CPUs, had a p99 of 64 and 1,511 ms afterwards. The rewrite took about 100 CPU seconds and 640 MiB, without the comparison of rows, which adds up to 20%.

`python tests/measure_optimizer_scale.py` uses a table of 20 million files in 2,000 local manifests. One run each, on four shared CPUs:

| Work | Seconds | Peak RSS, MiB |
|---|---|---|
| Merge 7,000 appended files, beside a commit every 5 s | 53 | 157 |
| The same, if every manifest must be rewritten | 1,359 | 903 |
| `--repartition --dry-run` | 1,529 | 497 |

## Client overhead

Measured on a busy 32-core virtual machine: the median time of a lookup of 303 rows and 12 columns, from the result cache over loopback, after a warm-up. Each cell is the range of three rounds.

| Interface | Arrow, ms | JSON or dicts, ms |
|---|---|---|
| HTTP, not decoded | 0.09-0.12 | 0.10-0.14 |
| Rust | 0.16-0.19 | 0.95-1.68 |
| Python `AsyncClient` | 0.41-0.56 | |
| Python `Client` | 0.42-0.68 | 1.07-2.08 |
| TypeScript | 0.38-0.61 | 0.90-1.01 |

`lakeseek mcp` takes 9-11 ms, and `lakeseek get` 11-14 ms with its start. Python's `Client` adds about 0.6 ms while another call is in progress, or inside a running event loop.

```sh
cargo build --release --bins --example time_lookups && scripts/install-test-dependencies
PYTHONPATH=clients/python/src .venv/bin/python scripts/time_clients.py DEMO_URL
```

## Spark alone on the shared layout

Spark 3.5 alone wrote a table of 20 million rows for 20 minutes: 80 daily appends, 80 deletes and a sort compaction of the month after every 7 appends, with 55 to 91 files in each month. One node served 50 lookups a second from the emulator's `brief` profile; 80% were windows of 92 days. Measured once, on 8 CPUs of an overloaded AMD EPYC machine:

| Lookups | Wrong or refused | Files per key | GETs per lookup | p50 | p99 | p99 by minute |
|---|---|---|---|---|---|---|
| 59,786 | 0 | 23 to 26, at most 32 | 14 to 16 | 40 ms | 65 ms | 11 within 60 ms, 8 within 71 ms, one of 233 ms |

That misses 60 ms. Compact more often if whole histories need more than about 30 reads.

```console
PYTHONPATH=tests python -m engines.measure_shared_layout lookups
```

## The serving layout

Whole histories from 4.8 million rows of the benchmark table, on one thread of a shared AMD EPYC machine (measured; times varied by 30%):

| Layout | Size | Bytes read | Decoding |
|---|---|---|---|
| **Serving** | **1.29** | **49 kB** | **140 µs** |
| With `--delta-encoding` | 1.19 | 48 kB | 123 µs |
| With `--row-group-size 64KiB` | 1.15 | 197 kB | 709 µs |

Sizes are relative to sorted files with Iceberg's defaults. A two-column aggregate took about 2 times as long in Spark, 5 times in Trino and 11 times in DuckDB.

```console
cargo run --release -p lakeseek-bench --example layout_study -- layouts TIER_FILE... -- stock default allow-delta kib=64,fixed
python crates/lakeseek-bench/examples/layout_study.py layouts
```

## The covering budget

Size the budget for the appends between two compactions: 40,000 files an hour with `optimize` every 10 minutes peak at 1.4% of the 9.3 GB benchmark table (measured):

```console
lakeseek bench main --rate 200 --duration 1380s --nodes 1 --optimize-interval 10m --set index.covering_rows_percent=2
```

## Index size of unsorted tables

Measured on 365 daily files of 40,000 rows, with uniform `long` keys and microsecond times:

| Rows per key | 300 | 30 | 10 | 3 | 1 |
|---|---|---|---|---|---|
| Index bytes per row | 9.8 | 10.7 | 12.0 | 15.8 | 20.7 |

## One core, on `ddbfdf7`

All figures are measured over loopback on a 32-core AMD EPYC virtual machine, with five benchmarks at a time on separate cores. One node on one core serves, indexes and merges. The emulated store answers in 15-40 ms, and 1% of its requests take 200-1,000 ms. Every answer was checked, and none was wrong. A refusal counts as 5 s. [Benchmarking](../../docs/operating/benchmarking.md) describes the scenarios.

### Scenarios

Runs last 60 s, so they show little of merges and of the GETs that appended files add over time. Tables have 200,000 listeners and about 2 GB unless stated, with `--files-per-hour` in proportion.

```sh
lakeseek bench main --nodes 1 --rate 1800 --duration 60s --json
lakeseek bench monthly --nodes 1 --rate 200 --duration 60s --listeners 200000 --files-per-hour 8000
```

| Scenario | Lookups/s | p99 ms, each run | CPU µs | GETs | KB read | Index on the node, % of table |
|---|---|---|---|---|---|---|
| `main`, 1,000,000 listeners, 10 GB | 1,800 | 58.7, 58.7, 58.7 | 372-382 | 2.4 | 42 | 1.1 |
| `main --tls` | 1,200 | 58.7, **572**, 58.7 | 475-510 | 2.5-2.8 | 43-48 | 1.1 |
| `one-read` | 2,400 | 43.9, 41.9, 42.0 | 249-254 | 0.87 | 22 | 0.6 |
| `long-history`, 100 listeners | 2,000 | 57.0, 42.8, 57.0 | 314-330 | 1.04 | 34 | 0.1 |
| `yearly` | 600 | 58.7, 58.6 | 941-989 | 13.9 | 163 | 2.3 |
| `unsorted`, 100,000 listeners, 4 GB | 2,000 | 47.1, 49.1, 46.6 | 333-338 | 0.93 | 24 | 0.7 |
| `monthly` | 200 | **74.6**, 50.0, 44.5 | 2,310-2,450 | 13.9 | 1,780 | 4.9 |
| `stock-window` | 50 | 57.6, 57.0, 58.0 | 4,340-4,600 | 11.8 | 3,360 | 2.1 |
| `stock` | 10 | **191**, **151**, **136** | 35,900-40,100 | 128 | 18,400 | 2.1 |

Runs in bold missed 60 ms. Only the slow `--tls` run refused lookups, 0.3% of them. Commits were readable within 8 s at p99, and within 14 s in `unsorted`. The 10 GB table was indexed at 404 to 474 MB/s per core, and `unsorted` at 71 to 82. The included columns of `unsorted` are in the index store, which the last column omits.

In single runs of 40 s at higher rates, `main` held 58.7 ms at 2,000/s and refused 0.3% at 2,400/s. `monthly` had 73 ms at 260/s, and `stock-window` 68 ms at 150/s.

**Leave spare CPU.** On a busy host, which withheld up to 6% of the machine's CPU time, `main` refused 0.1% to 5% of 2,000 lookups/s. [Sizing](../../docs/operating/sizing.md) plans for half of a core. These single runs of 40 s are from that host:

| Scenario | Lookups/s | p99 ms | CPU µs | GETs | KB read |
|---|---|---|---|---|---|
| `fanout-30` | 170 | 58.2 | 3,700 | 59.3 | 490 |
| `monthly --row-group-size 450KiB` | 150 | **83.4** | 3,030 | 15.0 | 6,110 |
| `second-key` | 10 | **230** | 31,000 | 300 | 14,500 |
| `second-key` with included columns | 500 | 54.0 | 1,920 | 1.18 | 82 |
| `main --profile lognormal` | 1,600 | 58.4 | 416 | 2.29 | 40 |
| `main --profile correlated` | 1,600 | 58.6 | 428 | 2.53 | 44 |
| `main --profile throttled`, below its limit | 1,600 | 58.8 | 429 | 2.51 | 44 |
| `main --profile cold-s3` | 1,600 | **207** | 437 | 2.08 | 36 |

### Overload

With `--overload --duration 10s`, one run each. Cells give the lookups answered within 60 ms, as a percentage of the base rate.

| Scenario and base rate | At 2x | At 3x | At 10x |
|---|---|---|---|
| `main`, 1,600/s | 176 | 161 | 58 |
| `monthly`, 200/s | 143 | 154 | 79 |
| `main`, 2,000/s, busy host | 130 | 101 | 4 |
| `monthly`, 250/s, busy host | 36 | 34 | 26 |

Refusals took up to 1 s at p99, and recovery less than a second. On the busy host, they took up to 2 s and 10 s.

## Many machines

These are [benchmarks](../../docs/operating/benchmarking.md) on separate virtual machines, with two cores per serving node,
1,000,000 listeners and live changes. Each row is measured, in one run. Every answer was checked, and
none was wrong. [Index scale](../../docs/operating/index-scale.md) covers keys and files.

The machines have AMD EPYC processors whose speeds differ by up to a factor of 2, and 4 GiB per core.
Their traffic passes through a tunnel on their own cores, so a serving machine spends about two thirds
of its busy time outside lakeseek. Nodes have default settings, except `cache_size = "1MiB"`, and at
most 0.5% of uniform keys hit a cache. The store is the emulator's `brief` profile. `main` has 8 KiB
row groups.

### 220 nodes

Measured on **release 0.1.0**, with `main`. No lookup was refused. A lookup took about 4.7 GETs and
0.6-0.8 ms of CPU in the process.

| Lookups/s | Seconds | Nodes | p99 ms | Worst second, ms |
|---|---|---|---|---|
| 120,000 | 300 | 220; 22 and the leader killed | 52.9 | 80 |
| 120,000 | 55 | 198; 22 paused for 22 s | 53.7 | 141 |
| 160,000 | 20 | 198 | 53.5 | 54 |
| 200,000 | 15 | 198 | 61.0 | 66 |
| 240,000 | 15 | 198 | 83.5 | 90 |

Freshness p99 was 11.2 s with the leader's loss, and 5-7 s otherwise.

### 32 nodes

Measured on a build of this release without link-time optimization. A refusal counts as 5 s.

| Scenario | Lookups/s per node | Seconds | Nodes | p99 ms | Worst second, ms | Refused | GETs per lookup | CPU per lookup, ms |
|---|---|---|---|---|---|---|---|---|
| `main` | 606 | 30 | 29; 3 paused for 15 s | 64.3 | 88 | 0 | 3.4 | 0.72 |
| `main` | 750 | 30 | 29 | 59.5 | 68 | 0 | 3.5 | 0.65 |
| `main` | 923 | 120 | 32; 3 and the leader killed, then 3 paused for 22 s | 139 | 5,000 | 0.10% | 4.1 | 0.56 |
| `monthly` | 25 | 30 | 29 | 78.8 | 126 | 0 | 13.8 | 5.5 |
| `monthly` | 50 | 30 | 29 | 108 | 153 | 0 | 13.5 | 4.6 |
| `monthly` | 100 | 90 | 32; 3 and the leader killed | 713 | 5,000 | 0.09% | 11.0 | 4.0 |

- With `main`, a node holds about 60 ms up to 750/s. At 923/s, seconds had 68-96 ms before any fault,
  and new nodes refused lookups in the first 7 s of the warm-up.
- `monthly` held 60 ms at none of these rates. A lookup transfers 1.4-1.7 MB, and at 100/s the emulators
  were near their network limit.
