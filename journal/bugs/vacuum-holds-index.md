# VACUUM, a log cleanup or a lost file held the index

**Found by** independent checks of Delta Lake and of the ledger, in release 0.4.0.

**Symptom.** The manual's own erasure steps held a Delta Lake index until `accept-rollback`. So did two deletes and a `VACUUM` during a restart, and a writer's automatic log cleanup. In Iceberg, a lost new file held the index even after its removal.

**Cause.** The check needed each added file's modification time, each replaced vector's positions, and the cursor's own commit.

**Fix.** It uses [what the commits record](../design/missing-files.md).

**Cost.** It trusts the writer's `modificationTime` and cardinalities for files that are gone. A check that waits for a later commit copies the ledger's maps once, and stores no progress meanwhile. Undoing commits reads the first checkpoint once more. An index that is already held for a log cleanup needs one acceptance, because a cleanup must not end a hold.

**Test.** `tests/delta_lake/test_maintenance.py`, `test_a_lost_file_passes_once_it_is_removed_without_a_rewrite`, and `a_vacuum_never_holds` of the model. Two tests asserted the hold after a cleanup of the cursor's commit, and now assert it for an unchecked commit.

A first version ended any hold whose cursor could be derived. `a_replaced_commit_holds_even_after_its_cleanup` rejected that.

**Open.** A lost Iceberg file holds while it stays in the table: `test_a_lost_file_that_stays_in_the_table_is_followed`.
