# An overwrite by PyIceberg or Daft restored an erased key

**Found by** an independent check with released writers.

**Symptom.** DuckDB erased a key with a position delete that PyIceberg and Daft do not apply. `table.overwrite(table.scan().to_arrow())` brought the rows back without a hold.

**Cause.** Their catalog commit has one snapshot that removes the files, and one that appends the rows. Each was checked alone.

**Fix.** `catalog_commits.rs` checks the net change at the first removal, so nothing of the commit is published. The dry run lists the keys of the same change. [The design](../design/copied-rows.md) has the options.

**Test.** `test_an_overwrite_of_several_snapshots_is_one_commit`, `test_an_append_may_insert_deleted_rows_again`, and the two overwrites of the ledger's model. The model refuted the first version in both directions, with a live and a deleted copy of one row in two files.

**Cost.** Such an overwrite holds if its source still has a deleted row, as one of a single snapshot does. A replay in which appends follow a removal of deleted rows reads the metadata files since that removal. If those are deleted, or number over 100, it searches the removal again, and up to four times in a run of removals. That was not measured.
