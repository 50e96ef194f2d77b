# An outage of 4 to 9 s held all nodes until the catalog or an operator ended the hold

**Found by** an independent check of coordination, on real processes, while the catalog was down or the index had a rollback hold.

**Cause.** The publisher's proof needs each standby's word that its grant is unused. Ordinary recovery destroyed that word:

| Event | Why the proof failed |
|---|---|
| The leader regains the store before it reaches a standby, and revokes all grants | Another standby replaced its only grant by a new one, and forgot the old |
| The reply to a request for a grant is lost | The publisher listed a grant that the standby did not know. This one was found by reading |
| The followers regain the store 6 s before the leader | A held standby used its grant, and had no proof of its own |
| A standby gets SIGTERM during the outage | The leader cannot revoke without the store, and a silent standby counts as used |

The model required only that a gap is *sometimes* proven.

**Fix.** A grant counts as unused until a takeover uses it.

- A standby uses one nonce for all grants, from before its first request until it uses one. So it needs no list. A bounded list was the first design: requests that are refused each second would have evicted the grant that a long hold waits for.
- A held standby uses no grant, and waits 8.1 s. That alone delayed an indexer that returns to a cluster without one, so a standby first waits up to 2.5 s for a peer to end its hold.
- A leaving standby discards its grants, and reports that by the new method 30.
- A publisher revokes nothing during its hold, when that only added a grant each second.

**Tests.** The succession model has a new instance with late replies, held standbys and departures, and requires that only the takeover of a standby that is not held voids a proof. Each of the four causes is a variant with a counterexample to that. Three further variants return a grant wrongly, and give an older answer. The 13 earlier variants keep their counterexamples. `every_hold_ends_in_whatever_order_the_links_return` restores each node's store and peers at random times within 8 s, without a catalog, for 200 seeds. `a_standby_that_leaves_during_an_outage_does_not_prolong_it` covers SIGTERM.

**Cost.** If the leader stops during an outage, the next version comes up to 10.6 s later. A standby of 0.4.0 still forgets its grants, and a leader of 0.4.0 rejects their return.

**Not fixed.** The proof is still lost if the publisher stops, or a standby crashes, during the outage. A crashed standby may have published before a restore, and nothing that survives shows that it has not. `store_outage_with_a_crashed_standby_needs_no_catalog` is the expected failure.
