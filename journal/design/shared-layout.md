# A layout that Spark writes and analysts can share

## Problem

60 ms needed `optimize --repartition`. That made queries on a period 5 to 15 times slower, and one
default Spark delete and compaction took a lookup from 4 GETs to 35, with no sign in the status.

## Decisions

**Row group size.** Iceberg's Java writer compares a size before compression with its limit, so the
limit alone does not set the stored size. A row count does, and comes from a trial encoding of
sampled rows. The byte limit is half the target and not a token 8 KiB, so that a writer which follows
only that property still makes usable files. 112 KiB is the default because a whole history of 24
months then reads under 3 MB.

**Recognizing Spark's runs.** The optimizer took each foreign file for a run, so it rewrote any sorted
partition of several files. File names and sort order ids do not say which files are disjoint, but
key bounds do. Runs are combined first-fit, oldest first. Ordering by lower bound gives the fewest
runs, but can mix an append's wide files with a compaction's, which misleads the limit on write
amplification (reasoned, not measured). Bounds overstate the overlap when a delete joins distant
files; the cost is an unnecessary merge.

**Watching.** The indexer samples 8 keys per batch and reads the row group count. Each version has
the ids of unclustered files by size class, because removals carry no sizes. Probing sampled keys on
the replicas would also show uncompacted appends, which this does not. It was not built.

**What went wrong.** DuckDB 1.5.5 refuses `INSERT` on a configured table, for the sort order, the
file size and the row group size in turn. Four session settings lift that. It does not name itself
in snapshots, so its manifest lists' names are the sign that requires `--force`. Spark counts
buffered, uncompressed bytes towards the file size: a target of 200 kB gave files of 60 kB.

## Spark alone for 20 minutes

Measured once with `tests/engines/measure_shared_layout.py lookups`, with a release build without LTO
that predates cost-based read planning. The run was pinned to 8 of 32 CPUs of a shared machine whose
load average was 45 to 105, and other processes were not fully kept off those CPUs. The table had 24
months, 20,000 listeners and 530 MB before, at 25.9 bytes per row both before and after. Every 15 s
Spark appended a day and deleted a listener. It sorted the current month after every 7 appends and at
its end. Files of 600 kB gave 55 to 91 files per month. Files per key are from 40 keys a minute.

| Minute | p99, ms | GETs per lookup | Files per key | At most |
|---|---|---|---|---|
| 1 | 57.2 | 13.6 | 22.7 | 25 |
| 2 | 59.3 | 14.5 | 23.6 | 27 |
| 3 | 59.8 | 14.9 | 23.1 | 27 |
| 4 | 233.1 | 15.3 | 23.9 | 32 |
| 5 | 70.5 | 15.2 | 22.5 | 27 |
| 6 | 60.0 | 15.3 | 23.6 | 31 |
| 7 | 68.9 | 15.0 | 23.7 | 28 |
| 8 | 67.7 | 14.9 | 24.2 | 30 |
| 9 | 60.1 | 15.2 | 24.4 | 29 |
| 10 | 56.3 | 15.5 | 24.1 | 29 |
| 11 | 58.9 | 15.1 | 23.0 | 27 |
| 12 | 56.1 | 15.9 | 24.5 | 31 |
| 13 | 56.5 | 15.7 | 24.7 | 28 |
| 14 | 57.7 | 14.8 | 25.6 | 30 |
| 15 | 62.2 | 15.5 | 23.6 | 28 |
| 16 | 68.6 | 14.5 | 24.5 | 30 |
| 17 | 64.9 | 15.8 | 23.2 | 31 |
| 18 | 55.5 | 15.4 | 25.7 | 32 |
| 19 | 60.5 | 16.2 | 25.5 | 32 |
| 20 | 59.6 | 16.1 | 25.5 | 30 |

None of 59,786 answers from 170 snapshots was wrong or refused. The p99 was 65.3 ms: 62.9 for windows
and 86.7 for whole histories. **The target of 60 ms was missed.** The p99 was 61.2 ms with up to 4
uncompacted appends and 75.0 with 5 to 7, but compactions run at 7, and the machine's load varied, so
the cause is not established. The layout lasted: files per key followed the number of months, and at
the end `optimize` would have rewritten only the 55 files of the open month.

The schedule of 7 appends is computed, not compared with others: 24 months and 7 appends are 31
reads, about the 30 at which hedging holds the p99. It rewrites a month about 3 times. Compacting
only at the month's end would reach 54 reads.

## Analysts

Measured with the `scans` mode on 10,000 listeners and the same 8 CPUs. Seconds for the month's
aggregate / top tracks / a full scan, as medians of up to three runs; slow queries ran once.

| Row groups | MB | Spark, `brief` | DuckDB, local | DuckDB, `brief` | Its GETs |
|---|---|---|---|---|---|
| Defaults | 254 | 0.56 / 4.3 / 6.1 | 0.05 / 0.44 / 0.57 | 0.31 / 1.4 / 2.2 | 6 / 50 / 98 |
| 450 KiB | 237 | 0.53 / 4.6 / 4.2 | 0.05 / 0.49 / 0.58 | 0.47 / 4.1 / 9.3 | 79 / 639 / 1,813 |
| 112 KiB | 263 | 0.52 / 4.2 / 6.0 | 0.07 / 0.35 / 0.57 | 1.34 / 14.1 / 12.1 | 221 / 2,589 / 2,589 |

The size, Spark, and DuckDB's whole-table queries on local files are within the limits of 1.2 and
1.3. DuckDB through an object store is not, at either size. These tables have one file per month. The
table of 2,197 small files was not timed; in a rehearsal with 60 kB files, Spark's scans on `brief`
took 6 to 9 times as long.

Trino 434 without latency, on 6,000 listeners, unpinned at a load of 70 to 100:

| Files | Split offsets | GETs of a full scan | Seconds |
|---|---|---|---|
| Defaults | 24 | 50 | 2.0 / 5.9 / 4.1 |
| 1 MiB, by Spark | 166 | 334 | 1.1 / 8.1 / 4.4 |
| 112 KiB, by Spark | 1,528 | 4,586 | 1.8 / 16.7 / 18.6 |
| 112 KiB, by `optimize` | 0 | 50 | 0.6 / 4.0 / 3.0 |

The last two rows have the same row group size, so the offsets are the cause: each is a split that
reads the footer again. `read.split.target-size` was 128 MiB and `open-file-cost` 0, to no effect, as
Trino's issue 14241 says. The cost per split grows with the footer, so files larger than these 7 MB
fare worse. Trino's pull request 29894 merges adjacent splits if the session sets `max_split_size`
(not tested).

## Pages

Decompression was 46% of a `monthly` lookup, and half of that was the dictionary of `track_id`: with one
page per column, a lookup decodes half of the row group on average, although it stops at its last row. A
partial decoder cannot skip ahead in a Huffman stream, so the layout had to change. Spark 3.5 with Iceberg
1.10 wrote one month of each generator in 112 KiB row groups. Sizes are relative to the unsorted default.
Times are for a window's columns, measured on a loaded machine.

| Pages per column | `monthly`'s rows: size, µs | The Spark test's rows: size, µs |
|---|---|---|
| 1, with default dictionaries | 1.02, 96 | 1.09, 138 |
| 2, with dictionaries of 8 KiB | 1.00, 72 | 1.09, 105 |
| **3** | 1.04, 58 | 1.12, 81 |
| 4 | 1.06, 48-69 | 1.14, 96 |
| 8, by PyArrow | 7% above 4 pages, 39 | |

Three pages leave room below the limit of 1.2, which other data comes nearer to. The node's CPU time fell
from about 2.9 to 2.1 ms a lookup, of which the smaller row groups below may explain a tenth. Other codecs and
negative zstd levels were not tried: they drop the entropy coding of random ids.

**The first attempt changed nothing.** Iceberg passes `row-group-check-min-record-count` to Parquet as the
interval of page checks, so a page never ended before its row group. The 16 pages of larger row groups had
therefore never been written either. The check now runs at the end of each page. It then sees compressed
sizes, so a wrong row count costs one page, where it used to double the row group.

**The benchmark's row groups were 128 kB, not 111 KiB.** They were calibrated on the first month, which
compresses better. That was 12% of `monthly`'s bytes, and its correction is no gain of the reader.

Reading only the span of a window's columns (`c297199`) was computed to save a tenth of `monthly`'s bytes.
**It saved none that could be measured:** 1.59 MB a lookup at 250/s, in one run of 45 s, against 1.60 before.
The segments had version 3, and the cause is not established. The shared locations of the same commit took the
index from 4.9% to 4.7% of the table, and from 5.7% to 4.9% with 32 KiB row groups. Hedges already ask only for
the missing end of a body.

## Spark alone for 20 minutes, again

The same run as above, with pages, and the node on one core. Spark shared its CPUs with builds. None of 60,250
answers from 168 snapshots was wrong or refused. The p99 was **47.9 ms**: 44.6 for windows and 68.4 for whole
histories, where hedging puts the allowed misses. It was 47.4 ms with up to 4 uncompacted appends, and 49.2
with more. Three minutes exceeded 60 ms (60.5, 61.6 and 67.3), one had 59.6, and the others 45 to 50. The
cause of those is not established: the node itself counted 0.35% late. Files per key rose from 22.0 to 26.2,
and were at most 33. The loaded months had 65 to 71 files, and the new ones 63, 49 and 30.

Those 1,775 files of 340 kB took Spark 6.3 / 72 / 66 s on `brief`, against 0.8 / 7.6 / 10.2 s before. That is
the cost of a request per tiny file. With one file per month, the `scans` mode gave:

| Files | MB | Spark, `brief` | DuckDB, local | DuckDB, `brief` |
|---|---|---|---|---|
| Defaults | 254 | 0.63 / 5.4 / 8.0 | 0.05 / 0.98 / 1.43 | 0.29 / 2.4 / 2.1 |
| 112 KiB, by Spark | 268 | 0.56 / 5.2 / 7.0 | 0.09 / 1.06 / 1.95 | 1.15 / 11.8 / 12.0 |
| 112 KiB, by `optimize` | 257 | 0.53 / 4.8 / 5.9 | 0.08 / 1.08 / 1.77 | 1.03 / 12.6 / 11.6 |

## Scans with the final settings

Wall time of a month's aggregate / top tracks / a full scan, relative to the unsorted table:

| Row groups | Size | Spark | DuckDB | Trino 434 |
|---|---|---|---|---|
| 450 KiB | 0.93 | 0.9 / 1.1 / 0.7 | 1.5 / 2.8 / 4.2 | |
| 112 KiB | 1.06 | 0.9 / 1.0 / 0.9 | 4.0 / 4.9 / 5.8 | 0.9 / 2.8 / 4.5 |
| 112 KiB, by `optimize` | 1.01 | 0.8 / 0.9 / 0.7 | 3.6 / 5.2 / 5.6 | 0.3 / 0.7 / 0.7 |

These are measured medians of up to three runs on an AMD EPYC machine; 0.7 to 1.3 is noise. Spark and DuckDB read 10 million rows from a store of 15-40 ms. Trino read 6 million, without latency. Its files and those of 450 KiB had one page per column.

```sh
PYTHONPATH=tests python -m engines.measure_shared_layout scans --listeners 10000 --engines spark duckdb trino
```

DuckDB sends GETs for each row group, so it gains from a larger `--row-group-size`. Trino plans a split for each one whose offset is in the manifest. lakeseek writes no offsets, so let `optimize` compact a table that Trino reads.

While Spark alone appended, deleted and compacted for 20 minutes, one core served 50 lookups/s at a p99 of 48 ms, and 67 ms in the worst minute. Months had about 68 files, and a key 22 to 26 in all. The `lookups` mode of the command above repeats this.
