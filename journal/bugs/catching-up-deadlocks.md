# The check of missed commits deadlocked

**Found by** an independent review, in three of three runs of a load checker on real processes whose leader was a few commits behind.

**How it showed.** The index stopped for good, with `stale_reason` `lag`, no log line and no request of the ledger. After a restart it could also stay in its start hold. No other node took over, because the leader could still load the table.

**Cause.** The replay read later commits ahead in a buffered stream, which it did not poll during a check. A read that was suspended there held the cache's placeholder of a delete file. The search for copied rows opens later commits, and waited for that placeholder. That needs a catalog commit of several snapshots or, since the search first finds the end of the catalog commit, over 100 missed commits.

**Wrong guess.** The stall first looked like slow serial reads of data files. Those requests were the leader's check of its table access, every 3 s.

**Fix.** The replay opens 16 commits together, and completes all of those reads before it checks the first. So a suspended read holds no cache entry, permit or connection.

**Test.** `a_check_does_not_wait_forever_for_a_file_that_is_read_ahead`.

**Cost.** Each round of 16 commits waits for its slowest read. It has not been measured; the test of the rounds of reads for 100 commits passes unchanged.
