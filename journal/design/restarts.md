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

## The first second behind a load balancer

The round-robin client still had 4-9% late in one second of each restart. The nodes' stage timings put all of it on the node that had just returned: a fifth of its lookups, with reads of 80-125 ms (measured, eight returns). It opened 260-420 store connections in that second, where 25 are usual. The 80 copies a second of the warm-up need about 50, and a load balancer has no slow start. A read that waits for a connection also looks slow, so the node sent more hedges than reads.

| Option | Outcome |
|---|---|
| Copy the peers' whole rate during the warm-up | Not built. It needs another RPC message, and the pool would shrink again before a slow load balancer adds the node |
| Scale the pool's own demand by the ratio of the rates | Not built. The demand of 80 lookups a second is too noisy |
| **Reserve 0.36 connections for each lookup a second of a peer, for 40 s** | Chosen. It covers three reads and their hedges for 60 ms. An ejected node does the same |

**Wrong guess:** that the drain or the clients' handshakes made those seconds. [faults-at-peak.md](../measurements/faults-at-peak.md) has the result.

## Draining

A load balancer takes 1-2 s to remove a node, and the listener closed after 0.5 s. The refused connections then all went to the next node in the rotation. Until then, `Connection: close` cost a TLS handshake for each lookup. A node now drains while lookups arrive, for up to 3 s more, and keeps a new connection for 0.4 s. Older ones still close, because that is what moves callers behind a layer 4 balancer.

**Wrong guess:** that this was most of the round-robin client's loss. At 3,600 lookups/s it had 99.05% on the old nodes, with 2% late in the second of each exit. It matters only nearer to saturation.

## Handshakes at a failover

[client-failover.md](client-failover.md) rejected both of these. Neither gain is measured, because one machine has too few clients.

| Change | The objection, and its answer |
|---|---|
| A health check every 30 s to each unused node | It costs a request for each node. They are now limited to 2% of the lookups, and also refresh the utilization of other zones. One connection is enough: 1,000 lookups/s over 160 nodes are 0.2 in flight on each (computed) |
| A node computes 4 handshakes in a round of its scheduler | A slow client could hold a permit. It is now taken after the `ClientHello`, and released without waiting for the client |
