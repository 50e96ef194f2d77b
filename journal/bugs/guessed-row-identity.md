# A guessed row identity restored similar rows, and held correct updates

**Found by** an independent check with released writers, in a run and by reading the code.

**Symptom.** A Delta Lake `UPDATE` that set a flag back held the index if a row existed twice, or if only three columns identified a row. Release 0.4.0 followed it. In a table of two columns, a faulty delete restored an erased row that shared one value with the deleted row.

**Cause.** The exemption for reverted updates paired two rows if they agreed in nearly unique columns, or in all but one. It was the third version of that guess.

**Fix.** The exemption is removed. An `UPDATE` states a growth of zero, and passes if it has it.

**Test.** `test_an_update_may_revert_equal_rows` and `test_the_erasure_of_an_upserted_key_restores_no_similar_row`.

**Cost.** A commit that states no growth now holds if it reverts a merge-on-read update and rewrites the old file. [The design](../design/copied-rows.md) has the faulty history with the same commit. The case `set_back` of `test_an_updated_row_may_equal_its_deleted_version` became the expected failure `test_an_overwrite_may_revert_an_update`. Merge-on-read updates and PyIceberg's upserts are not affected.
