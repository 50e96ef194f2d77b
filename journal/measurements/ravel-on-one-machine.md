# `ravel` on one machine: scanned tables, both variants, and an hour

The targets are 10 TB, all scanned, and 420 million short keys. **Neither size was run.** The one scan of 10 TB did not end in time, so the serving layout has only runs of 40 s at 250 GB, apart from [those of 0.3.2](ravel.md) at 2 TB. 420 million short keys need 42 GB for each of four copies of the index.

## Both variants, for 300 s

Measured with the `bench-dev` profile, on a virtual machine with 32 AMD EPYC cores. The real indexer scanned each table once, and three runs started from that index. Six one-core nodes in three zones got 3,000 lookups/s over TLS. The variants ran side by side, and the short keys' index was in a memory file system. None of 5.4 million answers was wrong.

```sh
RAVEL="lakeseek bench ravel --zones 3 --tls --set index.min_shard_count=128 OPTIONS"
$RAVEL --nodes 3 --save-index index
$RAVEL --nodes 6 --retention 60s --load-index index
```

| | Month partitions | Keys of 300 rows |
|---|---|---|
| `OPTIONS` | `--table-size 1TB --month-partitions` | `--table-size 800GB --rows-per-listener 300` |
| Size; keys | 975 GB; 48,384 | 837 GB; 90 million |
| Within 60 ms in the worst minute, % | **98.79, 98.13, 26.9** | 99.68, 99.67, **30.9** |
| Answered, % | 100, 100, **95.97** | 100, 100, **99.25** |
| p99, ms | 45, 55, 5,000 | 57, 57, 830 |
| GETs per lookup; for the index store | 1.7-1.9; 0.02-0.03 | 2.4-2.5; 0.03-0.05 |
| CPU us per lookup, indexing included | 896, 911, 1,069 | 761, 761, 943 |
| Median freshness, s | 27, **30.3, 38** | 10, 9, 19 |
| Maximum freshness, s | 39, 39, 62 | 15, 14, 62 |
| Index, % of the table | 0.124 | 1.12 |
| The largest node's memory, MB | 724-758 | 925-961 |
| Scan, MB per CPU-second | 459 | 255 |

**Neither variant has three runs that hold the gates.** In the third, the machine's CPUs waited 1,988 s for the host's, against 2 s in each of the others, and the generators sent a third of the lookups late. It was not repeated.

- **Months miss by single seconds.** One second of the first run and three of the second had about 1,200 late lookups each, whose time went to their reads. The other seconds had 0.4-0.5% late. All four were at a commit's tick. My guess is that the emulator waited for its disk, which the short keys' emulator had no need of. That is untested.
- **Months are less fresh.** Each erasure writes 97 delete files for each listener, and the indexer reads the footer of every data file that they name. Its share of the delay was not measured.
- Two runs reported a [false `source_conflict`](../bugs/late-poll-reports-conflict.md), which was fixed afterwards.

## The scan of 10 TB

Three nodes and the emulator shared the 32 cores for 25 minutes, the first 9 with the two scans above. Then the machine's time limit ended it. **My script kept no progress line, so I do not know how far it got, or why.** I had planned 13 minutes, from 600 MB per CPU-second at 250 GB and a third more for the emulator. At the months' 459 MB it needs 29,000 of the 40,000 CPU-seconds that were left to it (computed), so it either left cores idle or cost more at that size. I should have timed 1 TB on that machine first, and scanned the variants afterwards.

The scan's profile is flat, so I did not change it: 21% decompresses the order column, 16% is TLS and copies, 6% checksums, 6% page headers and footers, and 4% groups the rows (measured at 250 GB). Only trusting the writer's statistics would remove the first.

## Earlier runs of 40 s

Measured in three runs of 40 s each, on an idle machine with 32 AMD EPYC cores, with the `bench-dev` profile. Six nodes in three zones got 3,000 lookups/s over TLS. The two variants ran side by side. None of 1.2 million answers was wrong.

```sh
lakeseek bench ravel --nodes 6 --zones 3 --tls --duration 40s --retention 10s --set index.min_shard_count=128 OPTIONS
```

| | Serving layout | Month partitions | Keys of 300 rows |
|---|---|---|---|
| `OPTIONS` | `--table-size 250GB --cores-per-node 2` | `--table-size 110GB --month-partitions` | `--table-size 80GB --rows-per-listener 300` |
| Keys | 11,928 | 5,292 | 9,010,176 |
| Within 60 ms, % | 99.71, **97.69**, 99.72 | **97.81, 68.05, 84.18** | 99.74, 99.75, 99.75 |
| Answered, % | 100, **99.70**, 100 | 100, **97.53, 99.17** | 100, 100, 100 |
| p99, ms | 43, 831, 42 | 327, 6,010, 5,420 | 52, 53, 53 |
| GETs per lookup | 1.45-1.59 | 1.89-2.52 | 2.53-2.58 |
| CPU us per lookup, indexing included | 700-800 | 870-1,230 | 690-750 |
| Index, % of the table | 0.033 | 0.126 | 1.04 |
| Median freshness, s | 9-11 | 12-14 | 5 |
| Throttled GETs | 339, 4,137, 221 | 756, 832, 422 | 438, 616, 777 |

Short keys hold the gates that apply to them. The other two do not. In reproductions of both, [paced scans outlasted the retention of 10 s](../bugs/paced-scans-outlast-retention.md), and lookups waited for expired files. I had first suspected throttling, because the serving table has one directory at this size, and its bad run had twelve times the throttled GETs.

## An hour

One run of `b26caeb2`, with 10 TB and a synthesized index, 128 shards, and 300 lookups/s. Six nodes shared four cores of a machine that other work overloaded, so 19% of the lookups were sent late, and the latencies mean nothing.

| | |
|---|---|
| The largest node's memory after 1, 5, 15, 30 and 60 minutes | 715, 904, 1,020, 1,024 and 1,017 MB |
| Its growth from minutes 11-20 to the last ten | 0.8% |
| Ejections in the logs; holds | 0; 0 |
| Answers checked; wrong; refused | 1,081,633; 0; 41, for expired files, while the index lagged by more than the retention of 60 s |
| Commits; median and maximum freshness | 1,500; 11 and 83 s |
| Index; most segments in a probe | 0.029% of the table; 6 |
