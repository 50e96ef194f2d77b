# Predicting a table's lookup cost from a sample

## Problem

Reads per lookup depend on how many files hold a key. No metadata records that, and one file does
not show it.

## Options

1. **Footers only**, assuming that each key is in every partition. Not built: on the test table a
   key is in 14 of 24 monthly files, so this is 66% too high, and worse for daily partitions.
2. **Scan the same keys in many files (chosen).** The sampled keys are those with the lowest hashes,
   so files agree on them without coordination. A bucketed table is narrowed to a few buckets first,
   which usually makes histories complete. Otherwise files are sampled at random, and the Chao2
   estimator gives the share of keys that no scanned file holds.

Ranges come from the lookup path's decoder and range merging, row group boundaries from the writer's
planner, and hedges from the node's planner, so a change to any of them changes the prediction.

## Accuracy

Measured by `tests/test_advise.py`: 3,000 keys with lognormal history lengths in 24 unsorted monthly
partitions, against the means of 200 lookups on a node.

| Layout | Sample | Reads, predicted / measured | KB read | Table MB |
|---|---|---|---|---|
| Current | All files | 14.03 / 14.45 | 1,845 / 1,900 | |
| Current | 8 of 24 files | 14.13 / 14.45 | 1,859 / 1,900 | |
| Current, 4 buckets | One bucket | 14.31 / 14.45 | 490 / 486 | |
| PyIceberg recipe | All files | 1.00 / 1.00 | 17.5 / 17.7 | 3.26 / 3.30 |
| `optimize` | One bucket | 2.82 / 2.52 | 22.5 / 21.5 | 2.75 / 2.75 |

The last row is 12% high. The model gives the newest tier a sixteenth of every key's rows, whereas
rows fall into tiers at random and tiers are made of whole files. Predicted p99 and CPU time have not
been compared with a node's.

The aggregate's cost is modelled as rows plus 4,000 times row groups. That is fitted to
`table-layout.md`, where DuckDB spends 16 ns per row and 54 to 67 µs per row group of 8 to 64 KiB.
It is too low by half when the aggregated columns are compressed, as ordinary writers leave them.
