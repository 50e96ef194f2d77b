# Restarts and failover without late lookups

## Problem

A rolling restart without pauses made 6-21% of the lookups late, more than in 0.3.2 ([outliers.md](outliers.md)). The attempts there changed the clients.

## The cause is in the nodes

`main --tls --nodes 4 --rate 3600 --fault-plan rolling-restart`, measured once each on a shared machine, whose own stalls add noise. Percent within 60 ms:

| Rust client | Old nodes | New nodes |
|---|---:|---:|
| Old, with a slow start of 6 s | 89.5 | 99.6 |
| New, with 2 s | 85.7 | See [the table](outliers.md#measured-again) |

An old node was ready after 2 s, when it had no store connections and no client used it. The next then left, so two nodes had the load of four. No client can repair that: a faster ramp sends lookups to a cold node, and a slower one overloads the others. So `/ready` now says that the node *carries its share*:

1. It loads its shards.
2. It runs copies of its peers' lookups for 1 s, by the mechanism of an ejected node. That opens its store connections and fills its hedge statistics.
3. It drops `lakeseek-node-state`, which clients poll 4 times a second, and waits 2.2 s for their slow start.

A restart of one node takes 6 s instead of 2. If the peers are idle, steps 2 and 3 are skipped. Their gains were not measured one by one. Waiting for the node's own rate to reach its peers' was rejected: behind a load balancer, that rate is 0 until `/ready` succeeds.

## Draining

A load balancer takes 1-2 s to remove a node, and the listener closed after 0.5 s. The refused connections then all went to the next node in the rotation. Until then, `Connection: close` cost a TLS handshake for each lookup. A node now drains while lookups arrive, for up to 3 s more, and keeps a new connection for 0.4 s. Older ones still close, because that is what moves callers behind a layer 4 balancer.

**Wrong guess:** that this was most of the round-robin client's loss. At 3,600 lookups/s it had 99.05% on the old nodes, with 2% late in the second of each exit. It matters only nearer to saturation.

## Handshakes at a failover

[client-failover.md](client-failover.md) rejected both of these. Neither gain is measured, because one machine has too few clients.

| Change | The objection, and its answer |
|---|---|
| A health check every 30 s to each unused node | It costs a request for each node. They are now limited to 2% of the lookups, and also refresh the utilization of other zones. One connection is enough: 1,000 lookups/s over 160 nodes are 0.2 in flight on each (computed) |
| A node computes 4 handshakes in a round of its scheduler | A slow client could hold a permit. It is now taken after the `ClientHello`, and released without waiting for the client |
