# `ravel` on one machine: scanned tables, both variants, and an hour

The targets are 10 TB, all scanned, and 420 million short keys. **Neither size was run.** 10 TB take about 7 core-hours to scan (computed from 0.4 GB per CPU-second), and 420 million short keys need 39 GB for each of four copies of the index.

## Scanned tables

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

Short keys hold the gates that apply to them. The other two do not, and **the causes are not established.**

- The serving table has one bucket at this size, so its one directory gets about 4,500 GETs/s of a limit of 5,500. The bad run had twelve times the throttled GETs. That suggests throttling, which 44 buckets would avoid.
- The month runs were not throttled more than the others, but lookups waited for seconds, up to the client's timeout. Their nodes have one core, which the bad runs kept over half busy. The generator kept up: under 0.3% of the lookups were sent over 2 ms late.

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
