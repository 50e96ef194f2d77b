# A leader that alone got status 503 kept its term

**Found by** an independent review of [the transfer of a failing leader's term](partly-broken-leader-keeps-its-term.md), on real processes.

**How it showed.** Only the leader's writes of the ledger's root got status 503. After 185 s, two healthy indexers still served a deleted row. With status 500, the commit took 15 s.

**Cause.** Throttling was exempt from the leader's failures, because a store throttles all nodes. But a proxy or one server behind a load balancer also returns 503. The exemption also worked only for conditional writes: after `object_store` has retried a request, its error no longer shows the status. So throttled writes of segments already moved the term, against the manual.

**Fix.** The exemption is deleted.

**Test.** `test_a_leader_that_alone_gets_status_503_steps_down`.

**Cost.** Throttling of the ledger that all nodes share, and that stops all commits, moves the term like any shared fault: after 10 s, and then at intervals that double up to 5 minutes.
