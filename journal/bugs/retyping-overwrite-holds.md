# An overwrite that changed a column's type held the index

**Found by** an independent check of the search for [copied rows](../design/copied-rows.md). No release had it.

**Cause.** The search read the removed file with the new schema, and counted the failure as unreadable evidence.

**Fix.** It omits each column that one of the files has with another type, and compares the others. Passing every such overwrite would have been simpler, but would serve deleted rows that only had a column cast.

**Cost.** The search starts again after each file with further such columns.

**Test.** `test_an_overwrite_may_change_a_column_type`.
