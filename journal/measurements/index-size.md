# The size of an index, for `advise`

`advise` priced lookups and the table's storage, but not the index, which decides the nodes' disks. It now applies one formula to each layout, with constants fitted by hand to measured indexes.

An index has 26 bytes for each key, 21 for each file of a key, and for each row group 60, or 110 if it is read by page, or 7.1 in a [run](../design/run-encoding.md).

| Scenario | Files of a key | Measured, % of the table | Formula |
|---|---:|---:|---:|
| `ravel` | 2.5 | 0.028 | 0.029 |
| `ravel --month-partitions` | 97.5 | 0.124 | 0.122 |
| `ravel --rows-per-listener 300` | 2.5 | 1.07 | 1.06 |
| `main` | 3 | 1.1 | 1.1 |
| `yearly` | 8 | 2.3 | 2.2 |
| `fanout-30` | 30 | 6.6 | 7.0 |

These are the data of the fit, so they do not validate it. The paged constant comes from one table. An unsorted table with one row of a key in each file takes about 10 bytes for it, so the formula is twice too high there. Long histories in a writer's default row groups were not measured.

**Wrong guess:** one constant of 22 bytes for every entry. It fitted the short histories, and was four times too low for month partitions, whose row groups carry their pages' offsets and checksums.
