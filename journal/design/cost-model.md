# The cost of the reference customer

The arithmetic behind the totals in `docs/operating/sizing.md`. Everything here is extrapolated.

## Example: Ravel

420 million listeners, 9 PB in 20 million files, 450 TB rewritten a day, and 120,000 lookups a second
of a few hundred rows each. The table is clustered, and lookups cost what those of `main` do.

| Resource | Extrapolated |
|---|---|
| Entries | 9 PB ÷ 24 KiB = 366 billion, 870 per key |
| Index | 12.5 TB, 0.14% of the table, in 32,768 shards |
| Disk | 75 TB |
| Serving | 220 two-core machines, as in the [measured run](../measurements/earlier-measurements.md), with 340 GB of disk each |
| Indexing | 40 cores and 42 Gbit/s. The first backfill takes 10 days on those |
| GETs | 470,000 a second, over at least 86 prefixes |

The key-value copy holds all 9 PB three times on SSD, at the same compression and with no spare room,
on machines with 30 TB and 16 cores. It is arithmetic only, and omits the pipeline that fills it.

| Dollars an hour, at constant peak | Price | lakeseek | Key-value copy |
|---|---|---:|---:|
| GETs of lookups | $0.40 per million | 677 | 0 |
| Serving cores | $0.04 an hour | 18 | 576 |
| SSD | $0.08 per GB-month | 8 | 2,959 |
| Indexing cores and GETs, index store | $0.023 per GB-month | 4 | |
| Shard commits, if every shard changes every 2 minutes | $5 per million | 15 | |
| Total | | **722** | **3,535** |

GETs are 94% of the cost, so it follows the traffic, and the layout matters more than the machines.
At this rate, a key-value copy is cheaper for tables below about 1.8 PB. At 1,000 lookups a second,
that point is about 15 TB. A key-value store also answers faster.

### By layout

**Extrapolated.** Ravel appends 3.1 TB a day. Lookups cost what those of `monthly` (32 KiB row groups),
`main` and `one-read` did on two-core machines with 0.2.0, and [`optimize`](../../docs/using/optimize.md#keeping-up-with-appends) rewrites 7 MB/s per core.

| At 120,000 lookups a second | Shared | Serving | One read |
|---|---:|---:|---:|
| Serving machines | 900 | 160 | 115 |
| GETs per lookup | 14 | 3.7 | 1.3 |
| `optimize`: TB a day, cores | 26, 43 | 112, 185 | 450, 744 |
| SSD, TB | 56 | 75 | 520 |
| Dollars an hour: GETs of lookups | 2,419 | 639 | 225 |
| Serving cores | 72 | 13 | 9 |
| `optimize`, with its requests | 2 | 10 | 41 |
| SSD | 6 | 8 | 57 |
| Indexing, index store and shard commits | 19 | 19 | 21 |
| **Total** | **2,518** | **689** | **353** |

One read rewrites 5% of the table a day, in place of Ravel's own compaction, and covers 20 days of appends:
0.7% of the table, in 19 million further files. It pays above about 20,000 lookups a second.

## Included columns

Ravel's table left unsorted, with [three included columns](../../docs/using/table-layout.md#included-columns) at 24 bytes a row. Every
key has two runs, merges write 70% of the values a day at 30 MB/s per core, and indexers scan 540,000 rows
a second per core. The key-value copy holds only these columns.

| Dollars an hour, extrapolated | Wide rows, 132 bytes | Narrow rows, 27 bytes |
|---|---:|---:|
| Values | 1.6 PB, 18% of the table | 8 PB, 90% |
| GETs, at 3.1 a lookup, and serving cores | 538 | 538 |
| Index store | 55 | 277 |
| Merges and their PUTs | 45 | 227 |
| Indexing, of added and removed files | 12 | 58 |
| SSD for the newest rows | 33 | 165 |
| SSD for file records | 28 | 28 |
| **Included columns** | **711** | **1,293** |
| The clustered table above, for all columns | 722 | 722 |
| A key-value copy | 628 | 3,140 |

Each of the 32,768 shards lists each of the 20 million files, at about 130 bytes: 0.95% of the table in one
copy of the segments. That share grows with the shard count. Page directories, 5 KB a file, are stored once.

## From the runs of `ravel`, with 0.4.0

240 two-core nodes get 500 lookups a second and 37.5 TB of the table each.

That share was measured on 6 and 24 virtual machines, over TLS, with `row_groups_per_range = 2`. The base index was synthesized, and the real indexer scanned 0.1% of its files and all later commits. The totals are extrapolated.

| | One node, measured | 9 PB, extrapolated |
|---|---:|---:|
| CPU in the process, with indexing | 1.0-1.1 ms per lookup | 130 cores |
| CPU in the kernel and a user-space tunnel | 0.9-1.3 ms per lookup | 160 cores |
| Network | 160-180 kB per lookup | 22 GB/s |
| GETs | 1.9-2.0 per lookup | 240,000 a second |
| Index on disk, with three replicas | 18 GB | 4.4 TB; 7.6 TB with the default ranges |
| Memory | 0.8-1.2 GB | A leader of 20 million files took 2.5 GB |

At $0.40 per million GETs, $0.04 per core-hour and $0.08 per GB-month of SSD, an hour at peak costs $346 for GETs, $19 for cores and $1 for disks. So the layout matters more than the machines: whole histories in three time tiers take 3.7 GETs, and in the shared layout 14. A key-value copy would cost $3,535 an hour, and answer faster.

The copy costs $393 an hour for each petabyte, so at $366 the two are equal at 0.93 PB, or at 7.8 TB for each 1,000 lookups a second. The earlier 1.8 PB came from the 3.7 GETs of whole histories in three tiers, and still applies to that workload.
