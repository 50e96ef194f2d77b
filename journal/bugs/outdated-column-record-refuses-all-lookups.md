# One node with an old disk made the whole cluster refuse an index

**Found by** an independent review of [the sharing of column records](delta-lake-lost-store-moves-key-column.md). Not released.

**Symptom.** While a node was stopped, `key_column` moved to another column, which then took the old name. When the node returned, every node refused every lookup as ambiguous, also after it had left again. No store had been lost.

**Cause.** A record that contradicted the active version always replaced the members' records, even those of nodes that had served the same column and had followed the index away from it.

**Fix.** A record keeps the columns that it has left without a conflict. A member with such a record replies with it, and the returning node passes that to all members, itself included.

**Not used.** The head's incarnation, as a proof that the index has not been lost. A restored backup has the same incarnation, and may give the name to the earlier column again.

**Limit.** If no running node has served both columns, the index is still refused until `field_ids` is set. Nodes that have served only the new column refuse between the two calls.

**Test.** `test_a_node_that_missed_a_change_of_the_key_takes_the_new_column`.
