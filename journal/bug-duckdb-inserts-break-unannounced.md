# `optimize` broke DuckDB's inserts without notice

**Found by** an independent check that followed the manual.

**Symptom.** After `--repartition` of a table with `write.target-file-size-bytes`, DuckDB refused every `INSERT`. An `INSERT` that ran during any commit failed with 409, although the dry run said that appends do not conflict.

**Cause.** Only `--configure-table` looked for DuckDB's inserts. DuckDB 1.5.5 does not retry a commit.

**Fix.** `--repartition` needs `--force` in the first case, also for the row group size. The dry run, and every run on a table that DuckDB wrote, name the second.

**Open.** The concurrent `INSERT` still fails, with an error and no lost row. It requires that the branch has not moved, and any rewrite moves it.

**Tests.** `test_partitioning_needs_force_if_duckdb_would_refuse_its_inserts`. `test_an_insert_of_duckdb_succeeds_beside_a_rewrite` is expected to fail.

**Cost.** None.
