# One commit to a restored Delta Lake log cancelled every veto

**Found by** an independent review of [the fix for Iceberg](later-commits-cancel-a-veto.md).

**Symptom.** A table's directory and the index store were restored together, with the disks kept. A writer committed before the nodes started. The erased rows were served, with `stale = false`. Without that commit, the index held.

**Cause.** A veto counted as passed if the table's history had its snapshot id. A restored log gives the versions of its lost commits to the next ones.

**Fix.** A commit passes a veto only if it also has its timestamp. That is compared before the replay, and afterwards if a node joins with a veto that is ahead of the ledger. A cursor whose commit has another time counts as detached, so a copy of the log, which changes all times, vetoes nothing that the ledger had passed.

**Cost.** If the log is copied after the erasure and the index store is restored from before it, the index holds once. A veto has no hash of its commit, so that looks like a replaced one.

**Open.** If the first nodes have no veto, and the restored ledger has been written more often than the lost one, a node that joins later drops its veto without announcing it. The erased rows then stay served. A starting node now announces its first veto for 2 minutes, whatever the ledger's revision. That holds an Iceberg table while its history spans the veto (`test_a_veto_holds_a_ledger_that_has_advanced_beyond_it`). Delta Lake also needs a hash in the veto, which tells a replaced commit from a copied one.

**Test.** `tests/delta_lake/test_restored_logs.py`, with the expected failure `test_a_node_that_joins_after_many_commits_holds_the_index`.
