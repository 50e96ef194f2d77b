# The manual's figures, measured again for 0.4.0

**Problem.** The manual mixed figures of 0.1.0, 0.2.0 and development builds, and some scenarios had not run since. All figures here are measured, and no checked answer was wrong.

## Scenarios last run with 0.2.0

A release build of `5866119b` ran each three times for 50 s, without TLS, side by side on 32 AMD EPYC cores, with 100,000 listeners. [0.2.0](benchmark-results.md#one-core) had runs of 300 s, a machine for each, and mostly 200,000 listeners, so the two did not alternate.

| Scenario | Lookups/s | p99 ms | CPU µs | 0.2.0 | GETs | KB read |
|---|--:|---|---|---|--:|--:|
| `main` | 2,000 | 57, 57, 57 | 310-357 | 313-336 | 2.9-3.2 | 50-55 |
| `main --profile cold-s3` | 1,600 | 205, 206, 208 | 327-375 | 307-320 | 2.1 | 35 |
| `yearly` | 600 | 57, 57, 58 | 747-892 | 834-929 | 15 | 176 |
| `fanout-30` | 180 | 57, 56, 58 | 2,380-2,680 | 3,010-3,190 | 60 | 495 |
| `monthly` | 250 | 47, 46, 46 | 1,670-1,970 | 2,060-2,560 | 14 | 1,580 |
| `stock` | 10 | 223, 167, 231 | 37,200-40,100 | 43,000-45,000 | 140 | 19,700 |
| `unsorted` | 2,000 | 58, 57, 45 | 381-394 | 224-335 | 1.1-1.3 | 21 |

`unsorted` is slower, and reads 21 KB where it read 14. Its runs are a sixth as long, so the merges that follow the backfill weigh more; that was not separated. `cold-index`, `hot-key`, `--overload` and the runs of `main` on 115 and 160 machines were not repeated, and have left the manual. A run of all one-core scenarios over TLS on the last commit was planned, and not made. So the manual's rows over TLS, its features and its peers are of earlier development builds.

## Large indexes

| | [0.1.0](index-scale.md#figures-after-the-third-round) | `5866119b` |
|---|---|---|
| `unsorted --files 96`, MB/s on a core | 117-136 | 130, 156, 167 |
| `backfill`, one node, s | 17-22, for 9.2 GB | 27.2, 27.6, 25.9, for 10.2 GB |
| Four nodes, s | 8.4-8.6 | 15.4, 14.5, 14.8 |
| `keys`: first version, s | 230 | 234 |
| Merging its 32 shards, s | 53 | **331** |
| Peak RSS plus page cache, MiB | 1,374 | 1,919 |
| Probe p99, ms | 0.5 | Not measured: the run's 600 s ended first |

**The backfill is slower than in 0.1.0, but not than in 0.3.2.** Two alternating pairs on a busy machine, with 3 GB and four nodes, took 13.9 and 10.3 s with 0.3.2, and 11.3 and 15.6 s now.

**The first merge takes several times the CPU of 0.3.2:** 19 s against 5 for 40 million keys, side by side. A profile shows three passes where there was one: the merge, a trial of the split into [parts](../design/purge-cost.md), and the split. A fifth of the time records which rows refer to a shared range, although this table has none. A check for such ranges before the merge was written and dropped unmeasured: it reads every block of a file table, which a delta's slice may have to fetch. The work has low priority, and happens once for each full merge, which selective purges have made rare.

**`files` no longer ran.** Its index store was inside the table, which nodes refuse, and its replaced files were symbolic links, which the ledger holds as files that are added again. No test runs these scenarios, because they need a release build.

Repaired, it ran once on `e036ab8e`, without link-time optimization and at a load average of 10 to 220:

| 20 million files | 0.1.0 | Now |
|---|---|---|
| Backfill; its CPU | 224 s; 700 s | **1,514 s; 2,073 s** |
| CPU per commit; readable within | 50 ms; 3.1 s | **425 ms**; 3.3 s |
| Peak RSS; after a restart | 1,253; 705 MiB | **2,563; 2,083 MiB** |
| Index; mean probe for 92 days | 1,390 MB; 0.49 ms | 1,406 MB; 0.51 ms |

One thread worked for 700 s before the first batch. We infer that it created the ledger, which resolves the symbolic links of each local path: for as many files in an object store, that [took 80 s](leader-and-large-commits.md). The rest was not profiled.

## The reproductions of earlier bugs

Of 234 scripts, 186 passed unchanged. Most others never formatted their index store, because their harness drops the environment, or appended one file twice. A copy with those set-ups corrected found one regression, in the [watched configuration](../design/watched-configuration.md), and no wrong answer. What still fails is a known issue (DuckDB's insert beside a commit), a hold by design (a gap without metadata files), or expects a replaced mechanism. Two scripts need a rolling upgrade from before 0.3.2, and did not run.

## Figures that the manual had

### One core

One node on one core serves, indexes and merges, over TLS and loopback. Release builds of 0.3.2 and 0.4.0-dev alternated three times for 20 s, while other scenarios used all of the machine's 32 cores. Tables have 100,000 listeners, or 40 in `long-history`.

```sh
scripts/measure_one_core.py --seconds 20    # --server-binary selects another build
```

| Scenario | Lookups/s | p99 ms, each run | Late, % | 0.3.2 | CPU µs | 0.3.2 | GETs |
|---|--:|---|---|---|---|---|---|
| `main` | 1,400 | 58, **115**, 57 | 0.3-2.1 | 1.9-4.1 | 497-536 | 521-553 | 3.5-3.8 |
| | 2,000 | **242, 103, 143** | 2.4-3.4 | 10-15 | 434-467 | 458-464 | 3.0-3.3 |
| `long-history` | 2,000 | 42, 43, 58 | 0.4-0.6 | 2.8-4.7 | 388-417 | 427-436 | 1.3-1.4 |
| | 2,600 | **5,000, 423, 173** | 1.5-7.4 | 5.2-17 | 343-365 | 352-384 | 1.1-1.4 |
| `one-read` | 2,500 | **82, 196, 530** | 1.7-5.8 | 1.1-9.8 | 327-340 | 321-350 | 1.1-1.2 |
| `monthly`, 32 KiB row groups | 250 | 51, 54, **73** | 0.3-1.5 | 0.6-3.9 | 2,105-2,242 | 1,957-2,154 | 14-15 |
| | 350 | 59, 56, **97** | 0.6-1.6 | 4.4-7.5 | 1,896-2,034 | 1,753-1,863 | 15 |
| `stock-window`, Iceberg | 70 | **71, 151, 187** | 3.9-5.2 | 6.7-8.7 | 6,780-7,050 | 6,950-7,390 | 13-14 |
| `stock-window`, Delta Lake | 70 | **130, 78, 80** | 2.3-4.6 | | 6,170-7,390 | | 14 |

Runs in bold exceed 60 ms. All rows keep the core over 40% busy, and most over 70%, so [plan](../../docs/operating/sizing.md) for half of a core. Offered 6,000 lookups/s of `main`, the core answers 2,440-2,520 and refuses the rest. A lookup of `ravel` takes 430-445 µs at 700/s, against 570-600 in 0.3.2, but on a single node its p99 was **0.3-3 s**, against 63-69 ms. The [journal](lookup-cpu.md) has the profile.

### Features and interfaces

Median milliseconds of one lookup at a time, with one serving core, no cache, and a store without latency. A row has eight columns. Each cell is the worst of three runs on a busy machine, without link-time optimization.

```sh
LAKESEEK_BINARY=$PWD/target/release/lakeseek PYTHONPATH=tests:clients/python/src .venv/bin/python -m benchmarks.features
```

| Lookup | A key of 300 rows: Arrow | JSON | Of 100,000 rows: Arrow | JSON |
|---|--:|--:|--:|--:|
| All rows | 0.7 | 0.7 | 22 | 56 |
| The newest 10 | 0.6 | 0.6 | 0.7 | 0.8 |
| The first 10 that pass a filter | 0.7 | 0.8 | 2.1 | 2.0 |
| All pages of 1,000 | 0.7 | 0.8 | 155 | 167 |
| The newest 10 of 200 keys; of 10 long ones | 23 | 23 | 7.2 | 5.6 |
| The top 5 tracks | 0.8 | 0.7 | 28 | 28 |
| A joined column | 1.0 | 1.1 | 53 | 79 |
| A key of two columns | 0.8 | 0.8 | 18 | 46 |
| All rows, from one unsorted file of 1.9 million | 71 | 77 | 270 | 329 |
| Python client: a table; dictionaries | 1.4 | 2.8 | 18 | 350 |
| TypeScript client | 1.6 | 1.7 | 45 | 310 |
| MCP, 300 rows | | 8.5 | | 7.4 |

With a new JWT for each lookup, the newest 10 take 0.5-0.8 ms. On those 1.9 million rows, `write` and `optimize` take 6-7 s on a core, and `verify` 3-4 s, or 10 s for the unsorted file. `benchmarks.breadth` times other key and column types.

### Other designs

The table rests on stored copies of each project's documentation, blog posts or source, which may be out of date. Rows marked * rest on excerpts only. No system was run for it. Round trips are the dependent storage reads for a cold key, inferred from each design, with top-level metadata cached.

| System | Serves from | Round trips | Changes and deletes | Prefer it when |
|---|---|---|---|---|
| lakeseek | The table's files, through an external index | 1 | Exact for a stated snapshot | |
| [Needle](https://github.com/giuliosmall/needle) | Parquet files, through a local index | Unknown | `forget` hides a key | One process is enough |
| [icetray](https://github.com/ZipRecruiter/icetray) | Bucketed, sorted Iceberg files | 1 | Refuses equality deletes, unsorted files and renamed columns | You control the writer and want no separate index |
| [Hudi indexes](https://hudi.apache.org/blog/2023/11/01/record-level-index) | A scan of the matching file group | 3 or more | Part of the commit | An engine reads a Hudi table |
| [Paimon global index](https://github.com/apache/paimon/blob/5dacde516b/docs/docs/multimodal-table/global-index.mdx) | Row ids from a B-tree | 2 or more | Omits unindexed rows by default | The table is Paimon |
| [Rottnest](https://github.com/marsupialtail/rottnest) | Parquet, through index files | Several | Refuses delete files | You need search without a server |
| [DataFusion external index](https://github.com/apache/datafusion-site/blob/HEAD/content/blog/2025-08-15-external-parquet-indexes.md) | Row selections that you supply | 1 | Left to you | You build your own engine |
| [StarTree Pinot](https://startree.ai/?p=16579)* | Parquet pages, through Pinot indexes | Unknown | Unknown | You need sub-second analytics |
| [Snowflake search optimization](https://docs.snowflake.com/en/user-guide/search-optimization-service.html)* | Pruned micro-partitions | Unknown | Current | The data is in Snowflake |
| [Lakebase](https://docs.databricks.com/aws/en/oltp/projects/sync-tables), [Fluss](https://github.com/apache/fluss/blob/545c55390/website/docs/intro.mdx) | A copy in PostgreSQL or RocksDB | 0 | Synchronized into the copy | Their claimed 10 ms is worth a second copy |
| [Lance](https://github.com/lancedb/lance/blob/d2039d750/docs/src/format/table/index/scalar/btree.md) | Its own format, with a B-tree | 2 to 3 | Compaction remaps the index | The data need not be Parquet |

Needle implements Spotify's post "Indexing the Data Lake for Online Point Queries". This page knows that post only through [Needle's notes](https://github.com/giuliosmall/needle/blob/HEAD/NOTES.md) and other summaries.
