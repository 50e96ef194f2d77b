# A rebuilt ledger held every commit for an hour

**Found by** an independent check of the ledger, in release 0.4.0.

**Cause.** After a lost object, the watermark covers the files of replaced tables: the leader's time of the replacement, plus an hour for clock skew. That can be in the future, so every new file counted as old. The conversion of a 0.3.2 store that had just evicted paths did the same.

**Fix.** The margin ends at the store's time of the cursor's commit. The head's metadata file would have been too late for the commits during the restart. A table can be swapped for an older one, so the watermark is never below the leader's time, or that of the replaced table's last checked commit.

**Cost.** A file of a replaced table can pass if the ledger's objects are lost, its successor has had no commit since that file was written, and the clocks of both the leader and the writer are behind the store's.

**Test.** `test_commits_are_followed_after_the_ledger_of_a_recreated_table_is_rebuilt`.
