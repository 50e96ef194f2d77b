# A partitioned node served a restored backup

**Found by** an independent check that tried the manual's assumptions on real processes.

**Symptom.** A node that was cut off during an erasure and a restore returned the erased rows as fresh. Either the partition lasted 2.1 s, or the erasure's indexer started and stopped within it.

**Cause.** A running node repeated the start check after 3 s, but a publication takes 2.02 s. And the indexers' proof relied on a notice that a partition loses. The model hid both: its pauses lasted 6 s, and its notices always arrived. With short pauses and lost notices, it refuted the rule.

**Fix.** Any 2 s without a confirmed head start a hold. A cut-off node cannot tell an outage from a restore, so the two sides now share a bound. The indexers prove only a gap under 45 s. A new indexer publishes only when every current or recently expired member lists its address, has replied or has refused the connection, or after 46 s. The coordinator stores which indexers each node lists. Without that, as first written, a restart beside one paused node waited too, and outlasted the fault suite's snapshot retention. In a cluster of up to 32 nodes, an indexer also sends its notices when it joins. A follower no longer replaces the stored list after one corrupt read, which dropped that knowledge.

**Rejected.** Without the indexers' proof, every short outage would refuse an index whose catalog is down. The head's modification time survives a snapshot, and a restore that deletes newer object versions.

**A rejecting firewall** looked like a stopped node, so the indexer did not wait. From another machine the two cannot be told apart, and now both count as silent. On one machine they can: each node binds an abstract Unix socket that is named after its address. The indexer skips the wait only if that address is local, and it can bind the socket itself. A UDP socket on the RPC port was tried first, but other programs can hold that.

**A backup with a pending version,** restored within 2 s of the activation, looked like a slow activation. The first attempt let no read of a pending head confirm a lookup. Lookups then waited for the slowest writes, which raised the simulated p99 of confirmations from under 55 ms to 356 ms. It also needed an exception for a store that refuses writes, which would otherwise stop all lookups. Now such a read counts only if its modification time equals that of a read under the lease. The two writes are at least 2 s apart, so a resolution of 1 s suffices.

**Limits.** A restore within those 2 s that also keeps the modification time, such as deleting the newest object version, gives the node exactly the replies of a slow activation. An address that is forwarded from the indexer's own machine to another network namespace can be bound while its node runs.

**Tests.** `partitions.rs` in the cluster simulation, the model of the start check, and `test_a_node_behind_a_rejecting_firewall_does_not_serve_a_backup`.

**Cost.** After a store outage or pause of over 45 s, an index that is behind its table or has no catalog is held. A new indexer with a silent member delays commits by up to 46 s. If it replaces the only node and the table has changed, it also refuses lookups: for 53 s, against 6 s before (measured). A store with a latency above 1.5 s, formerly 2.5 s, causes repeated holds. `cluster/members` has two more optional fields. A member that crashed on another machine now counts as silent too. A node that first reads a pending version without a lease answers only after its activation.
