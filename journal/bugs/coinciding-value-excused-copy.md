# A coinciding value excused a copied row, and correct updates held

**Found by** an independent review of the check for copied rows.

**Symptom.** An erased row returned if it shared a timestamp, or a null, with a row that the faulty commit deleted. A correct Delta Lake update that reverted an earlier one held the index if no single column was unique. So did a merge that inserted a deleted row again.

**Cause.** The exemption for updates accepted any one nearly unique column, and nothing else.

**Fix and cost.** See [the design](../design/copied-rows.md). The narrower exemption [was removed later](guessed-row-identity.md). An overwrite that loads deleted rows again still holds, and the manual no longer says to delete them.

**Test.** `test_a_value_shared_with_a_removed_row_excuses_no_copy`, and `tests/delta_lake/test_rewritten_vectors.py`.
