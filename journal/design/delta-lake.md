# Delta Lake

## Problem

Importing a Delta Lake table's files into Iceberg serves deleted rows. A direct reader needs the same guarantees as the Iceberg one, from a log that has no manifests, no field ids, and versions that a restore reuses.

## Decisions

| Question | Decision | Rejected |
|---|---|---|
| Reading the log | delta-kernel-rs, with an engine on `lakeseek-storage`: the same credentials, path mappings and verified reads | Its default engine, which adds a second set of HTTP clients |
| Manifests | Files are sorted by their time in the log, and cut by path hash into groups of 256 on average. Every leader derives the same groups from any checkpoint | One manifest for each commit, which depends on where the replay began |
| Polling | A request for the next commit, and a conditional one for the last | A listing, which grows with the log on some stores. The first request alone misses a restored log |
| Reused versions | The ledger compares its files with those of the cursor's version | A hash of the commit in the cursor. It changes a stored format, and misses a change of an earlier commit |
| Field ids | A hash of the physical path, and of the mapping id if the table maps by id | Assigned ids, which are state that can be lost. The mapping id itself, which [writers reuse](../bugs/delta-lake-index-follows-a-reused-column-id.md) |
| Statistics | Unused, so an unreadable file refuses all keys | Bounds, which writers truncate and round |
| Spark's legacy calendar | A file with an affected value is unreadable | Rebasing, which needs Java's time zone tables |

Wrong guess: a cursor whose version was cleaned up passed at first, if the next commit remained. That commit may follow another log's version of the same number, so it is now a gap.

Three more came from a review, each with a test that failed:

- The kernel compares the paths of `add` and `remove` as text, while Spark qualifies an absolute path first. So rows that were removed as `file:/t/f` and added as `/t/f` stayed served. The engine now gives the kernel one spelling, in commits and checkpoints.
- The versions of a replaced table id looked empty, so a new ledger took the history for complete, and followed a `RESTORE` of that table. A binary search for the replacing commit [was not enough](../bugs/delta-lake-table-id-hides-files.md).
- `verify` reported `erased` while the log had the key under an earlier physical name, in a decimal that the JSON parser rounds, or in a predicate that escapes a quote.

The dependency adds 44 crates, among them a second version of Arrow.

## Measurements

Measured on a busy 32-core machine, in two pairs of concurrent runs. Both tables have the same data files and commits.

```sh
lakeseek bench main --listeners 40000 --nodes 1 --rate 400 --duration 60s \
    --files-per-hour 4000 --rewrite-percent-per-hour 100 --delta-lake
```

| | Iceberg | Delta Lake |
|---|---|---|
| Wrong or refused answers, of 52,000 | 0 | 0 |
| GETs per lookup | 3.84, 3.92 | 3.75, 3.88 |
| KB per lookup | 64.4, 65.6 | 62.9, 65.0 |
| CPU per lookup, µs | 740, 696 | 723, 732 |
| p99, ms | 54.0, 54.3 | 55.5, 54.5 |
| Slowest of 15 commits, s | 5.0, 5.1 | 4.8, 4.8 |

Measured `lakeseek format` on generated local logs, which reads the files and up to 1,000 earlier versions:

| Log | Time | Peak memory |
|---|---|---|
| 20,000 commits and files, with recent checkpoints | 2.5 s | 240 MB |
| The same, with only a final checkpoint (debug build) | 35 s | 220 MB |
| 1,000,000 files, in one commit and a checkpoint | 28 s | 970 MB |

The history checker ran twice for 12 minutes with `--format delta --overlap`, on all five groups of faults: 45 faults, 1,540 commits, 37,000 answers, and no violation.

## Limit

The leader holds every live file in memory, and a new leader replays a whole checkpoint. Extrapolated from the last row, 20 million files would take 19 GB and 9 minutes. Going further needs the groups to be stored in the index store.
