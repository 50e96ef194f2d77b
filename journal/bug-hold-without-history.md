# An index holds although its table was never rolled back (open)

**Found by** an independent check of the documented exceptions.

**Symptom.** While no indexer runs, the table rewrites its files, expires its snapshots and deletes its earlier metadata files. The index then holds until `accept-rollback`.

**Why it is open.** No surviving file names the served snapshot. The same commits on top of a rollback leave the same kind of evidence, and that table has erased rows again. Following it would risk a wrong answer. Polling on serving nodes would narrow the window, but not close it.

**Test.** `test_a_table_that_was_never_rolled_back_is_followed_without_its_history`, which is expected to fail.
