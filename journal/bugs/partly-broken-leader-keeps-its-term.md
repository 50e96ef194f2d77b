# One partly broken node blocked all commits

**Found by** two independent checks of coordination, on real processes.

| Fault of one node | Effect | Cause |
|---|---|---|
| The leader's reads fail or are corrupt, or its large packets are dropped | No commit was served beside two healthy indexers | A term depended on one small write. Failed sessions were only reported |
| A candidate's writes take effect, but their replies take over 3 s | No leader | It found itself in `cluster/leader` and wrote again at once, so the object was never unchanged for 4 s |
| The only replica of a shard loses the store | Every commit took 34 s | It took its own old version for the active one, and reported its shards as loading |

The simulations missed all three, because they removed every fault before they required progress.

**Fix.** A node that fails as the leader becomes the last candidate.

- `leader/term_failures.rs` counts the errors of the real work, and passes the term on after 10 s without progress. A hang gives no error for minutes, so `Storage` also lists the requests that are overdue.
- A node that has passed its term on, or finds its own unconfirmed election write, waits for the turns of all others.
- A replica that could not read one requested version reports no loading shards for later ones.

**Rejected.**

- A probe of the store, compared between two nodes: it misses a denied prefix, or larger objects.
- A limit on the lag alone: it cannot tell a hang from a large step, which would then never end.
- Taking the new manifest's parent for the active version: a replica is then not awaited if that parent was never published.
- Adopting the stored record after a late reply: that elects the faulty node.
- An exponential backoff on each node: with 100 indexers, a shared fault would move the term every 10 s for 17 minutes. The timeout is the index's lag instead, which doubles with each term and needs no state.
- A penalty for every failed election write: it would delay the recovery from each outage. Only a write that took effect disturbs the others.

**Tests.** `commits_are_served_while_the_first_leader_stays_partly_broken` leaves one of 39 faults in place: by operation, path or size, as errors, lost requests or late replies. Also `a_fault_of_all_nodes_moves_leadership_at_growing_intervals`, `a_fault_of_the_table_moves_no_leadership`, `candidates_with_late_write_replies_let_a_healthy_one_lead`, `the_only_replica_delays_one_commit_after_it_has_lost_the_store`, and `test_a_leader_that_cannot_write_segments_steps_down`.

Simulated, the slowest commit takes 10 to 30 s, and 61 to 71 s if every write of the head hangs: each error then follows eight timeouts. The replica's test first passed without its fix, because the tests' short `purge_deadline` made the replica discard its shards.

**Cost.** A fault that all nodes share, and that spares `cluster/leader`, moves the term after 10 s and then at intervals that double up to 5 minutes. Each new leader loads its list of files again. During a long first build, a faulty leader stays for up to 5 minutes. An election write whose reply is lost delays that election by about 4 s. No format or message changed.
