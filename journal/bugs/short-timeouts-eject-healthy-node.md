# One caller's short timeouts ejected a healthy node

**Found by** an independent check of callers.

**Symptom.** With 20 lookups a second at `timeout_ms=10` on one of three nodes, that node ejected itself 11 to 13 times in 30 s.

**Cause.** Every 5xx counted as the node's miss, in the node and in the three clients.

**Fix.** A failure at a timeout below `latency_target` says nothing, unless the node is shedding. Ignoring it would hide a slow node from a fleet whose callers all use 50 ms. So the node runs a copy with a longer timeout, as it does with its peers' lookups, and that counts instead. Clients ignore a refusal that comes at the timeout, before the lookup is late. Ignoring all refusals of such lookups was wrong: a client with a long hedge delay then ejected no failing node. A join's `index_unavailable`, which a hold of the joined index causes on all nodes, is no miss of the node either; that part has no test.

**Tests.** `test_short_timeouts_eject_a_slow_node_but_no_healthy_one`, `test_refusals_at_a_short_timeout_eject_no_node`.

**Cost.** While such lookups fail, a node with peers runs up to 80 copies a second, with their GETs.
