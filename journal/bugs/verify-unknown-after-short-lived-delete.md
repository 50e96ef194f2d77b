# `verify --key` says `unknown` if an upsert's delete file is compacted during its search

**Found by** an independent review of this round's fixes.

**Symptom.** An equality delete on other columns was committed and removed again during the search.

**Cause.** It was first seen as an orphan without a key column, and only the current snapshot could give it its role.

**Fix.** An orphan that cannot be searched gets one more pass, which finds it in any snapshot, or deleted. Its error is kept until it is searched again: dropping it and relying on the next listing would lose an orphan in a directory that only searched metadata names.

**Test.** `test_a_delete_file_that_is_committed_during_the_search_is_no_orphan`.

**Cost.** A table with such an orphan is listed twice before the result `unknown`, and up to 20 times if every pass meets a new one.
