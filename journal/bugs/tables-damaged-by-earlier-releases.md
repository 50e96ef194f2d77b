# Tables that releases before 0.3.2 may have damaged

Bugs in `write`, `optimize` and the scripts of `advise` could change a table, and no upgrade undoes that. This entry collects the sign and the repair of each, for the check that [Upgrading](../../docs/upgrading.md#tables-that-earlier-releases-may-have-damaged) asks for.

With 0.3.1 or earlier:

| If you | Look for | Repair |
|---|---|---|
| Wrote files from below another table's directory, or from a Spark stream | Deleted and duplicate rows, and dropped or swapped columns | Delete those appends, and repeat them from an export |
| Wrote exports of pandas with a named integer index, or the output of PyArrow's `write_dataset` | Nulls in the index or partition column | Delete those rows, and append them again |
| Wrote durations, or inputs with the table below their directory | Wrong units; duplicates | The same |
| Ran `write --create` on INT96 columns | A `timestamp` with Spark's UTC values, or a `timestamptz` with the local times of PyArrow or pandas | Write the table again |

With 0.2.0 or earlier:

| If you | Look for | Repair |
|---|---|---|
| Wrote from `name=value` directories | Nulls in that column among the appended rows; with `--create`, no such column | Delete those rows, and append an export that has the column |
| Named inputs through links or two URL schemes | An `added-records` above the inputs' row count | Delete those rows, and append them once |
| Have registered copies or catalog branches, or paused a job during an orphan removal | A missing file in a full scan of each copy and branch | Restore it from the bucket's versions, or roll back to the last readable snapshot. Without the current `metadata.json`, register another one that lists the table's snapshot |
| Used `storage.path_mappings` | Missing files in other engines | Copy the new data and metadata files from `to` to `from` |
| Dropped a branch during a `write` | A branch whose first snapshot has no parent | Create it again from the right snapshot, and repeat its appends |
| Read `write`'s appends with a Spark stream | Rows that are missing downstream | Reload them with a batch read. A stream skips the old snapshots again |
| Upgraded to version 3 while `optimize` ran | Rows whose `_row_id` differs between a `replace` snapshot and its parent | Roll back, or reload the consumers of row ids |
| Erased keys with `--rewrite-all` | `in_table_files` from `lakeseek verify --key` | Repeat the rewrite, the expiry and the orphan removal |
| Saw "cannot parse" for a manifest | Unreferenced `lakeseek-*.parquet` files | Run your orphan removal |
| Wrote files of Spark 2, or of the rebase mode `LEGACY` | Dates before 1582-10-15 or times before 1900 | Delete those rows, and append an export with the mode `CORRECTED` |
| Set `write.parquet.stats-enabled` for a floating-point column | NaN rows that a filter of another engine misses | Run `optimize --rewrite-all` |
| Gave `--create` a relative path | A relative `location` in the metadata | Create the table again from its rows |
| Restored a column, changed the name mapping or rolled back while `optimize` ran | A `replace` snapshot whose rows differ from its parent's, read with the current schema | Roll back to the parent |
| Store times beyond year 245,000, or as far in the past, in a partition's source column | Such rows in a null `year` or `month` partition, or in any `hour` partition | Run `optimize --rewrite-all`, after replacing `hour` with `day` |
| Ran `optimize` on imported files with field ids (parquet-go, parquet-protobuf), equality deletes with inverted bounds, or a missing or corrupt delete file | A `replace` snapshot whose rows differ from its parent's in another engine | Roll back to the parent |
| Ran the PyIceberg script of `advise` | Empty lists or maps that were null, and deleted rows that returned | Roll back, and use `optimize` |
| Ran a Spark script of `advise` for a branch's index | A rewrite of `main` | Run `optimize` for the branch |
| Ran the tutorial's cleanup after `optimize --repartition` | Missing data files | Restore them, or load the table again |
| Had `currentSchema` in a PostgreSQL URI, or replaced a SQLite catalog in WAL mode during a `write` | Commits in the catalog `public`, or missing ones | Repeat them |
| Reused the name of a key column | Another column than you mean in `lakeseek status --json`, or in the table's bucket field | Add an index with a new name, or repeat `optimize --repartition` |
| Repartitioned with 0.1.0 | | Run `optimize`, with `--rewrite-all` if Trino, or Spark with Iceberg up to 1.9, must read the table |
