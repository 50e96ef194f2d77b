# A leader published a copy's commit after the voter on the original had stopped

**Problem.** One address can lead to a copy of the catalog on the leader, and to the original on another indexer. The leader asks the other indexers about its first new snapshots. [A rejection by a voter that was only behind](vote-forgets-rejection.md) was dropped if the voter stopped within 5 s, and the leader then served the copy as fresh. An expected-failure test showed it on real processes.

**What the leader can see.** These two histories give it the same replies:

1. The voter reads a replica of the leader's catalog, which lags by one commit. It rejects that commit, and crashes.
2. The voter reads the original, which has had no commit since the copy was made. It rejects the copy's commit, and crashes.

In both, the voter's metadata file and snapshot are in the leader's history. So no rule is right in both, and the question is only which one pays.

| Rule | History 1 | History 2 |
|---|---|---|
| Publish (0.3.1, 0.3.2) | Right | Rows that the original deletes are served as fresh |
| Keep the rejection | Stale answers with the reason `source_conflict`, until an indexer starts or the leader restarts | Right |

**Decision.** Keep every rejection. The earlier choice weighed a stall against a misconfiguration, but a stale answer that names its cause breaks no promise, and the other outcome breaks two. History 1 needs a cluster of two indexers, a lagging replica, and a crash during the first vote of a leader's term.

The vote is one boolean again, and `is_behind` with its two flags is gone. Two tests shared one history and expected opposite results. `test_a_rejected_snapshot_is_not_published_after_the_voter_has_stopped` replaces both.

**Not merged.** The other protocol asks whether any node has a *newer* state, and finds a leader on an idle copy. The vote asks whether indexers *lack* the leader's state, and finds a leader on a copy that gets commits. Neither implies the other.

**What stays undetectable.** A copy that no running node can compare with the original:

1. The address names one catalog, whose table is idle, or gets commits a, b and c.
2. The address names a copy with exactly that state on every running node, while the original, which no node reads, commits a delete.

Every byte that any node reads is equal in both. The same holds if the only node on the original has stopped before it was asked. `docs/using/guarantees.md` states this as an assumption. The ledger still keeps a copy from undoing a delete that was indexed, because the copy lacks that commit (`test_copy_at_the_same_address_never_undoes_an_indexed_delete`).
