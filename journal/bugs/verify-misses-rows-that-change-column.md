# `verify --key` says `erased` if rows move to the key column during its search

**Found by** an independent review of this round's fixes.

**Symptom.** The key column had been replaced by a new one of its name. A backfill copied the values and an expiry deleted the old file, after the search of the new column and before that of the former. The live key was `erased`.

**Cause.** Each column had its own passes. The former column's search noticed the deleted file, but searched its successor only for that column.

**Fix.** Each pass covers all columns. An orphan in which a former column cannot be identified is searched again if the table lists it at the end.

**Test.** `test_rows_are_found_after_they_move_from_a_former_key_column`.

**Cost.** The sets of searched paths of all columns are in memory together.
