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

The first version kept an ejection for its full time. On an overloaded machine, that removed a quarter of the capacity while the others were shedding. It now ends early if [most peers keep missing over 10%](../bugs/ejections-flap.md) and the node is no worse.

## Zones

With a zone, a client sends 0.0% of the answer bytes across zones, from 67% (measured, 6 nodes). The rule that leaves a node with a backlog cannot apply across zones, because the other zones always have none. So only utilization moves lookups out: above 65%, and 15 points above the other replica. That keeps clients that are all in one zone from overloading it.

Finding 80 frozen nodes one by one costs each client 80 late lookups, which is 2.7% of a minute at 50 lookups a second (computed). I first planned to require three silent nodes. One is enough, because a false alarm is nearly free: the next lookup goes elsewhere and starts a health check, whose reply ends the alarm.

## A leader that is cut off

It renewed its term in the store, and expired everyone. Letting it resign when most members are silent is simplest, but it cannot tell that from their death, and if no node reaches another, the term would pass around forever. So a member takes over once most members report that their ping to the leader fails: after 2.5-3.7 s (simulated). The first version asked whether their heartbeats had failed. That would also have been true just after an outage of the store. The second did not ask whether they reach the candidate, so indexers whose ports were all blocked replaced each other every 2 s and published nothing.

## The wait for a pending version

The largest cost of a frozen zone was not in the clients. If the leader had a version pending, every lookup in the cluster waited until another node activated it: 0.2 s that the protocol needs, 0.2 s more, and 0.2 s for each rank of the first live node. One run lost 0.65 s of all traffic that way, which is 1.1% of a minute. The second delay is gone, and a rank costs 30 ms. A leader that shuts down first activates its version; before, that cost 0.2 s. [Voters](voters.md) later removed the wait.

## Measured

Three runs on an idle 32-core machine, at the commit "End an ejection early when the peers are overloaded". Four one-core nodes served 4,800 lookups/s to three clients at once, with the fault on one node. Cells are the range of the percentage within 60 ms from 2 s after the fault began; without a fault it was 99.6-99.7. No answer was wrong. The figures for 0.3.2 are from an earlier machine, and include the first 2 s. The changes were not measured one by one.

| Fault | Rust | Python | Round-robin | 0.3.2: Rust, round-robin | Ejections by nodes |
|---|---|---|---|---|---|
| Store path 4 times slower | 99.7 | 99.0-99.6 | 99.6 | 89, 77 | 1 |
| Data reads fail; none refused | 99.7 | 99.3-99.4 | 99.5-99.6 | 84, 77 | 1 |
| Slow disk | 99.6 | 99.0-99.4 | 99.6 | 90, 84 | 0: the hedge suffices |
| CPU 10 times slower | 97.8-99.6 | 97.5-99.3 | 91.3-93.3 | 98, 75 | 3 |
| 5% packet loss | 99.6-99.7 | 96.8-97.1 | 97.7-97.8 | 99, 97 | 0 |
| The leader is cut off one way | 99.7 | 99.2-99.4 | 97.3-97.6 | 98, 95 | 0 |
| Rolling restart; up to 2.5% refused | 79-91 | 78-91 | 84-93 | 91-98, 94 | 1-4 |
| The store is twice as slow for all | 35-38 | 30-34 | 31-33 | | 0 |

`main --tls --nodes 6 --zones 3 --fault-plan zone-outage` at 4,400 lookups/s, with two zones 64% busy, had 97.96, 98.32 and 98.47% in its worst minute, and no refusal.

## Rolling restarts got worse first

A node restarts in 2 s, and the next follows at once. Clients saw its return up to 3 s later, and then gave it a slow start of 6 s, so they used one or two nodes of four. Those ejected themselves for the load, and forwarded it to each other. One run each with a debug build at 3,000 lookups/s on a shared machine, first 2 s included:

| Change, cumulative | Rust | Round-robin | Refused, Rust |
|---|---|---|---|
| None | 82.7 | 88.4 | 3.4% |
| A slow start of 1 s for keys with at most one other node | 78.9 | 85.1 | 6.1% |
| Topology every 0.3 s after a departure; no ejection of a node with over a third of the compared lookups, for 6 s after a change of members | 94.2 | 93.8 | 0 |

I expected the first change to be the fix. Alone it gained nothing, because the returning node was not in the client's topology yet. Noise is large here: a run without any change had 99.2% at 2,600 lookups/s.

[restarts.md](restarts.md) has the cause and the fix. [load-balancing.md](load-balancing.md) replaced the rules for utilization and for changes of members.

## Faults that copies of lookups do not show

**Slow CPU.** The node answered 80 copies a second in time, and returned after 4 and 8 s. Busy time for each lookup does not show it, because a stopped process is not busy. The lateness of its timers does, even when it is idle, and that also holds a machine with much steal. It returns only within 1.8 ms of its peers'.

**Packet loss.** The node cannot see that a request or an answer was lost.

| Evidence | Why not |
|---|---|
| Retransmissions to clients | One client with a bad network could eject its node, and an ejected node has no clients |
| Late pings | On a shared connection, the next packet repairs a loss in milliseconds |
| The host's TCP counters | They do not say which peer is at fault |
| Retransmissions to other nodes, without the worst one (chosen) | It needs calls. A node that has every shard and no late lookups makes almost none |

Four nodes at 60% then had "no room" for an ejection, because I took a third more lookups to need a third more CPU. A further lookup costs about two thirds of the mean: 370 us when saturated, against 550 us at 900/s (measured on different days).

The Python client tolerated 15% misses, because it added one miss to its peers' 20 lookups. It now uses their last 4 s too, if that gives a lower share.

**A cut-off leader.** It now checks its isolation when it loses its term, 0.6-1.1 s after the takeover (simulated), in place of 2.2 s (measured once). The takeover itself takes 3 s. Failing `/ready` as soon as all peers are silent would be faster, but the last live node would do the same.

**Remote probes.** On 15 machines, late lookups spent 15 ms in their probe. A substitute asked the replica in its zone first, which is the node that the client had just avoided. It now ranks replicas by their recent latency. The gain is not measured.

## Room that was counted twice

Under packet loss, the Python client had 97.4% beside a Rust client that had left the node within a second (measured, one run). The Rust client's lookups had raised the peers from 52% to about 68%. By the rule for room, a further node's load did not fit, so neither the Python client nor the node ejected it, and balancing even preferred the idle node. The rule now adds the node's own utilization, if that is lower than the peers'.

In nine simulated runs near saturation, eight are unchanged. The ninth, unequal machines at 650/s, has one ejection more and 4.2% late in place of 3.1%.

## Probes of a node that is cut off

The late lookups of a cut-off leader spent 180-230 ms in their probe (measured), of which 200 ms were the wait for replicas before each probe of the store. Once no replica has answered any probe for that long, the wait is now 5 ms, until one does. That makes lookups timely only if the store probe finds its blocks cached, as with the small index of `main`; a large index gains the 200 ms. A faster takeover would remove the node about a second earlier (computed), and was not built.

## Handshakes on a slow node

Behind a load balancer, a node with a tenth of its CPU gets a new connection for each lookup, because none is free. It queued 1,900 handshakes in the 3 s until its removal (measured), so callers timed out although it forwarded every request that it read. An ejected node now closes a connection whose handshake has waited 250 ms. No request has been sent then, so any load balancer tries another node. A healthy node does not, because after a failover that would only move the handshakes.

| Timeouts and closed connections, alternating runs on a loaded machine | Before | After |
|---|---|---|
| 2,200 lookups/s | 46, 271, 74 | 0, 0, 0 |
| 2,800 lookups/s, which overloaded that machine at times | 195, 986 | 1,153, 353, 0 |

The node still sheds up to 180 lookups in the second before its ejection.

## Measured again

Three runs of `tests/measure_faults.py` at `c9781554`, over TLS, with faults of 14-20 s. Cells are the percentage within 60 ms from 2 s after the fault began. No answer was wrong.

**The rate was too high for the machine.** With four runs side by side on 32 virtual CPUs, 4,400 lookups/s kept the nodes 68% busy, where the first table had 55%. Three nodes are then near saturation, and even seconds before the fault had up to 77% late, for a cause that was not isolated.

| Fault, at 4,400/s | Rust | Python | Round-robin |
|---|---|---|---|
| Store path 4 times slower | 92.7-99.4 | 90.7-98.8 | 93.1-99.4 |
| Data reads fail | 91.2-99.4 | 89.5-98.6 | Not run |
| Slow disk | 93.8-99.5 | 92.5-98.9 | Not run |
| CPU 10 times slower | 97.9-99.5 | 96.5-98.8 | 86.8-97.1, with 2% refused; removed after 2.9 s |
| Rolling restart; none refused | 94.7-98.8 | 92.3-97.2 | 93.9-97.9 |

| At 3,200/s, about 52% busy | Rust | Python | Round-robin |
|---|---|---|---|
| CPU 10 times slower | 99.49, 99.60, 99.64 | 97.8, 98.6, 99.0 | 96.7, 97.1, 94.3, with 0.8-2.4% refused, counted from before its removal at 2.9 s |
| Rolling restart; none refused | 96.99, 99.63, 99.65 | 94.6, 98.1, 98.6 | 98.86, 99.43, 99.50 |
| Its worst second | 61, 99.4, 99.3 | | 83, 94.9, 95.5 |

In the first of those runs, the virtual CPUs waited 20 s for their host, against 1 s in the others. The Python client shares a CPU with the load generator and reads whole histories of uniform keys; its rate without a fault was not measured.

`main --tls --nodes 6 --zones 3 --fault-plan zone-outage` at 4,600/s for 60 s had **99.31, 99.43 and 99.48%** in its worst minute, with no refusal. The nodes were 49-52% busy on average. The freeze made 2-4% of one second late, and the slow store path 10-12% of one.

That machine has no `nft`. These are single runs at 3,600/s on a shared one, whose stalls make the totals useless, so they give the late share of each second:

| Fault, round-robin | Until `/ready` has removed the node | Afterwards |
|---|---|---|
| 5% packet loss | 2.5%, for 4.9 s. With the nodes 70% busy, it is not ejected, and that lasts | 0.4% |
| The leader is cut off one way | 24% for 2 s, and 6% until 5.9 s | 0.4% |

