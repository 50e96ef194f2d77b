# Runs: the index of long histories

## Problem

With 21 MB per key, a key has about 850 row groups, and each took an entry of 60 bytes. The index was 0.244% of the table (measured at 2 TB), so 22 TB at 9 PB. A page of the newest 300 rows decoded and hashed all 850 entries.

## Design

A key's consecutive row groups in one file are packed by column; `crates/lakeseek-index/README.md` has the layout.

| Question | Rejected | Chosen |
|---|---|---|
| Order bounds | One rounded fence between two ranges. A window in a pause would read a row group, and a fence would keep part of an erased neighbor's time | Each range's own bounds, rounded outwards to a grid. That costs one more bit |
| The grid | From the mean span: one pause of years makes it coarser than all other ranges | From the first octile of the distances |
| Ends of a history | Ranges with fields for partial row groups and for exact bounds | The first and last row group stay entries, so `summary` of a whole history still reads nothing |
| Pages | Rounded bounds overlap, so every page that ends in or next to a run would read one more row group | A run is rounded only if its ranges are strictly ordered, and the probe ends the page by that order. Ties give a run with exact bounds |
| Cursors | A hash of all entries needs all entries | A sum of `hash(end) - hash(start)` over row intervals, in which a run is one term. Cursors with the earlier hash stay valid |
| Forming runs in every merge | Rounding changes which entries overlap a window, which ends its cursor | Only when a file is indexed, and once when a segment of an earlier format is merged |
| Several row groups in a range | Storing each one's length | The decoder walks the page headers |
| Column boundaries | Keeping them: 26 of the 60 bytes, to save 7% of a window's bytes | Dropped in runs, up to 32 KiB a row group and 128 bytes a row |
| Converting | All shards at once: they queue for the merge permits ahead of flushes, and the other replicas repeat the work. Found by reading, not measured | Four shards of a node at a time. Later replicas wait for a purge interval |

## Size

Measured on the base segments of `bench ravel --table-size 30GB`, 1.19 million row groups. The floor is the entropy of each field's difference from the previous range, in the same entries.

| Bytes per row group | Entries | Runs | Floor |
|---|---:|---:|---:|
| Checksum | 4.0 | 4.00 | 4.00 |
| Offset and length | 7.4 | 1.42 | 1.38 at most |
| Rows | 8.9 | 0.62 | 0.43 |
| Order bounds | 12.1 | 0.44 | 0.25 |
| Column boundaries | 26.4 | | |
| Headers of entries, groups or runs | 2.1 | 0.39 | |
| First, last and newest row groups; keys, file records | 0.1 | 0.27 | |
| **Total** | **60.9** | **7.14** | **6.1** |

Coding row counts and spans as differences would save 5%, and was not built. The checksum is the rest of the way: only longer ranges shrink it.

| `row_groups_per_range` | Share of the table, measured | 9 PB, three replicas on 240 nodes, extrapolated | Bytes read per lookup, measured once |
|---|---:|---:|---:|
| Entries | 0.244% | 275 GB a node | 97 kB |
| 1 | 0.028% | 32 GB | 100 kB |
| 2 | 0.0165% | 18.6 GB | 141 kB |
| 3 | 0.0136%, with the dead entries of one rewrite | 15.3 GB | |

The bytes read include hedges and indexing. The first estimate for two row groups, 3.4 bytes, assumed one row count for each range. The decoder needs one for each row group, because it cannot tell from page headers where a column chunk ends.

## Time

`cargo run --release -p lakeseek-index --example measure_long_histories`: keys of 850 row groups, in the page cache. Medians of one run on a shared machine, without LTO. A probe includes its digest.

| | Entries | Runs | Runs of 2 |
|---|---:|---:|---:|
| A window of 300 rows | 10.8 us | 4.7 us | 4.2 us |
| Ranges that it returns | 1.357 | 1.369 | 1.191 |
| The newest 300 rows | 234 us | 3.6 us | 2.9 us |
| The whole history | 236 us | 162 us | 112 us |
| Merging one key | 93 us | 2.8 us | 2.0 us |

Half of a window's time is decoding all 128 ranges of its run. That is under 1% of a lookup, so it stays.

## Other layouts

Measured in one run of 10 s each, before and after, on small tables. Reads exclude hedges, and vary with the random traffic: `monthly` has the same index in both.

| Scenario | Index bytes | Reads per lookup |
|---|---|---|
| `main`, 50,000 listeners | 6,534,073; 6,531,512 | 2.06; 2.07 |
| `one-read`, 50,000 | 3,607,052; 3,599,518 | 0.88; 0.87 |
| `monthly`, 20,000 | 9,503,289; the same | 7.4; 8.2 |
| `stock-window`, 50,000 | 8,558,551; the same | 6.05; 6.08 |
| `unsorted`, 3,000 | 8,892,213; 8,892,225 | 0.92; 0.92 |
| `long-history`, 40 | 1,841,221; 229,944 | 1.00; 1.00 |
| `ravel`, 10 GB | 25,787,814; 3,226,049 | 0.95; 0.95 |

A `long-history` read has 3.6% more bytes, without its column boundaries. A key needs six row groups in one file for a run, so month partitions with 21 MB per key keep their entries.

The history checker ran for four minutes with row groups of two rows, `row_groups_per_range = 2` and the faults `processes` and `purging`. It found no violation in 14,489 answers.

## What else grows with the keys

| Structure | Size | For 5.25 million keys on a node |
|---|---|---|
| Block indexes in memory | Under 20 bytes per key, asserted by a test | 105 MB. Nodes of a 900 TB run peaked at 1.2 GB in all (measured) |
| File records | About 70 bytes per key, because a file of 21 keys is listed in 21 shards | 0.4 GB, or 2% of the disk. A probe of a cold key can wait for the disk a second time: probes took 0.7 ms in that run, and 63% waited at least once |

One file table for each node would remove that second read, and a fifth of the index of a table in month partitions (computed). It needs objects that belong to no shard, with their own purges and repairs, and was not built.

## The scan

A profile of the first indexing of `ravel` showed 8% in the minimum and maximum of the key and order columns, and 3% in comparing keys. A batch with one key is now reduced to that key first, and a sorted array gives its ends. With `bench ravel --table-size 10GB --nodes 1 --tls`, alternately on a busy machine, a CPU-second indexed 504, 481 and 562 MB before, and 564, 596 and 568 MB after (measured). The first run after had three row groups per range, and the two builds also differ by other commits.

What remains is flat: 22% for zstd in the decoded columns, 15% for receiving and decrypting, 6% for CRC-32 and 3% for the footer. At this rate, Ravel's 5 GB/s take 9 of 480 cores.
