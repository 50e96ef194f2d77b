# The dry run keeps every compared row in memory

**Found by** an independent check of growth with size and age.

**Symptom.** `accept-rollback --dry-run` exceeded 2 GiB for 50 million rewritten rows.

**Cause.** It cancelled moved rows in a map with an entry for each row.

**Fix.** Above 1.5 million rows, a first pass sums the rows' digests in 2 million buckets for each side. Later passes count only the rows of the buckets whose sums differ, at most 1.5 million at a time. The suggested passes over ranges of keys would read the files once for each range, even if nothing differs.

**Measured** with a release build on a busy machine, for a rollback over a rewrite of all rows:

| Rows | Peak | Time |
|---|---|---|
| 500,000 | 124 MiB | 0.4 s |
| 5,000,000 | 232 MiB | 6.3 s |
| 50,000,000 | 236 MiB (before: over 2 GiB) | 37 s |

The finder's own history, a compaction during a hold, takes 28 MiB and 3 s. Its rows are not compared, because that commit restores none.

**Tests.** `test_a_dry_run_compares_more_rows_than_it_counts_at_a_time` checks the result of the passes, but not their memory.

**Cost.** A large comparison reads its files at least twice, on one core. The listed keys are still all in memory.
