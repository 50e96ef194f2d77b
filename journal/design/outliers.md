# Outliers

## Problem

A node that stayed alive but was slow kept its traffic, and `/ready` stayed 200. With one such node in four, 11-25% of lookups missed 60 ms (measured on 0.3.2). Clients ranked nodes by CPU utilization, so a node that waited for its store looked idle and attracted more. On 24 machines, two that lost 30-58% of their CPU to steal made two thirds of the late lookups.

The budget is small: 1% of a minute, of which a healthy cluster uses 0.3-0.5%.

## The rule

The signal is the share of *misses*, late or failed lookups, against the peers'. It covers the store path, the CPU and the disk without knowing the cause. Only the chosen rule was built; the others were rejected by calculation.

| Option | Why not |
|---|---|
| Requests in flight | A client that sends a node 2 lookups a second has 0 or 1 in flight |
| Late means over the hedge delay | That follows the mean latency. A client that stays in its zone may have only the slow node, and then nothing is late |
| A binomial test on decayed counts | Misses are correlated: one 50 ms pause makes 130-300, which any such test calls significant |
| The median of the peers' shares | It caps ejections by itself, but needs enough lookups for each peer, which a client of 240 nodes lacks |
| A cumulative sum against the pooled peers, with each 200 ms limited to ±1 (chosen) | |

The limit makes a pause worth 1 of the 4 points, and a lasting fault takes 0.8 s. With one lookup in an interval, the sum counts lookups instead, and needs five. Simulated for an hour each, with 1 to 100 lookups an interval and 0.5-90% misses on all nodes, it ejects none. The unit tests repeat that.

## Clients and nodes

A node sees 500 lookups a second, and one client perhaps 2. So the node decides first, and tells clients in `lakeseek-node-state`. They treat that header as the start of a slow start, which needed no new state. Their own detector is for what a node cannot see: the network, and time for which it does not run.

Heartbeats could carry the peers' counts, but they are a second old. If the store slows down for all, each node would see five bad intervals beside healthy peers, and all would eject themselves. So a node with many misses asks 8 peers directly. A healthy cluster sends nothing.

A node that fails `/ready` gets no lookups, and so no evidence of recovery.

| Option | Cost |
|---|---|
| Return after a time | With a lasting fault, a load balancer's two seconds of traffic on each return |
| Replay its own last lookups | It holds their keys for as long as the fault lasts, beyond any erasure |
| Run copies of the peers' timely lookups (chosen) | Up to 80 lookups a second, and their GETs |

Forwarding goes to any of the 8 peers, not to the key's replica: that costs a remote probe, but needs no loaded version, which a starting node lacks. A lookup that fails locally is forwarded too. Without that, the 0.8 s before an ejection would be refusals.

The first version kept an ejection for its full time. On an overloaded machine, that removed a quarter of the capacity while the others were shedding. It now ends at once if the peers miss over 10% and the node is no worse.

## Zones

With a zone, a client sends 0.0% of the answer bytes across zones, from 67% (measured, 6 nodes). The rule that leaves a node with a backlog cannot apply across zones, because the other zones always have none. So only utilization moves lookups out: above 65%, and 15 points above the other replica. That keeps clients that are all in one zone from overloading it.

Finding 80 frozen nodes one by one costs each client 80 late lookups, which is 2.7% of a minute at 50 lookups a second (computed). I first planned to require three silent nodes. One is enough, because a false alarm is nearly free: the next lookup goes elsewhere and starts a health check, whose reply ends the alarm.

## A leader that is cut off

It renewed its term in the store, and expired everyone. Letting it resign when most members are silent is simplest, but it cannot tell that from their death, and if no node reaches another, the term would pass around forever. So a member takes over once most members report that their ping to the leader fails: after 2.5-3.7 s (simulated). The first version asked whether their heartbeats had failed. That would also have been true just after an outage of the store.

## The wait for a pending version

The largest cost of a frozen zone was not in the clients. If the leader had a version pending, every lookup in the cluster waited until another node activated it: 0.2 s that the protocol needs, 0.2 s more, and 0.2 s for each rank of the first live node. One run lost 0.65 s of all traffic that way, which is 1.1% of a minute. The second delay is gone, and a rank costs 30 ms. A leader that shuts down first activates its version; before, that cost 0.2 s.
