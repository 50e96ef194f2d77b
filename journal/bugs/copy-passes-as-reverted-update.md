# A copied row passed as a reverted update

**Found by** an independent check of the search for [copied rows](../design/copied-rows.md).

**Symptom.** An upsert with an equality delete changed one column of a row. PyIceberg then deleted the row, and its earlier version was served.

**Cause.** A commit with a net loss of rows could revert an update if the two versions differed in one column. That delete has the same files, operation and counts as a merge that reverts the update and deletes another row.

**Fix.** Such a commit reverts no update. Exactness wins over that merge, which now holds in Iceberg. A Delta Lake merge passes by its stated counts, which are now also read if it inserts no row.

**Test.** `test_the_erasure_of_a_moved_row_restores_no_earlier_version` and `test_a_merge_may_revert_an_update_and_delete_a_row`. The case `set_back` of `test_an_updated_row_may_equal_its_deleted_version` was such a merge, and no longer deletes a key.

A commit without a net loss had the same fault, so the exemption [was then removed](guessed-row-identity.md).
