# Client routing and failover

## Problem

A killed node closes its connections, so a retry is immediate. A paused or partitioned node accepts
requests and never answers. An overloaded node also answers late, but must not get duplicates.

The first policy hedged freely if a node had answered nothing for 3 times the mean latency (at least
100 ms). Pausing a tenth of 198 nodes cost one second at a p99 of 141 ms (measured). The three clients
had also diverged: two hashes chose the replica, and hedge delays and health checks differed.

## Detecting a paused node

At that scale a client sends a node 10 lookups a second. The first lookup that each client sends to
each paused node is already 1% of the second, so sharing the detection between a client's requests
cannot be enough: the first one itself must finish within 100 ms.

Simulated p99 of the worst second, in ms. Arrivals are Poisson, lookups take 31 ms on average and
51 ms at p99, and the pause begins 100 ms into the second.

| Option | 198 nodes, 64 clients | 130 nodes | 0.9/s per client and node | 1 of 12 nodes | 1 of 3 | Steady-state cost |
|---|---|---|---|---|---|---|
| The first policy | 136 | 135 | 142 | 127 | 238 | 0.04% more lookups |
| The same at 50 ms | 83 | 79 | 92 | 54 | 129 | 1.2% more lookups, each of which takes a healthy node out of use |
| Check `/health` at 50 ms, leave at 65 ms (chosen) | 94 | 86 | 107 | 53 | 87 | 0.04% more lookups, and a health check for 1.2% |

The second row is faster, but cannot tell a slow lookup from a dead node, so it would duplicate every
large lookup of a client with little traffic. A health check can, and reads no object. Each request
runs its own timers, and sees at its first one what an earlier request has found out.

Measured on one machine, old and new client side by side, once. Each figure is the p99 in ms of the
second in which a pause of 1.5 s began.

| Cluster | First policy | Health checks |
|---|---|---|
| 3 of 30 nodes paused, 14 lookups/s per node, ten times | 69, and 125-140 | 65-99 |
| 1 of 3 nodes, 3,600/s, three times | 136-139 | 85-93 |
| 1 of 12 nodes, `hot-key` at 30,000/s, three times | Not run | 48-51 |

A slow lookup on a responsive node is hedged from a 2% budget. That budget runs out when a backend of
a load balancer is paused, so later hedges are free. They start at 9 times the mean latency, which at
most a ninth of the requests can exceed.

## Routing

Simulated utilization of the busiest node at a mean of 70%, with node speeds of 0.7-1.3:

| Rule | 130 nodes | 1,000 nodes | 12 nodes, half on one key | 130 nodes, half on one key |
|---|---|---|---|---|
| One replica per key | 147 | 831 | 282 | 2,072 |
| Two choices by utilization | 83 | 370 | 116 | 1,051 |
| Spread hot keys | 110 | 146 | 94 | 112 |
| Spread, and two choices | 77 | 84 | 75 | 77 |
| Spread, and three choices (chosen) | 76 | 81 | 74 | 75 |

So both rules stay. A hint from the server would replace 15 lines of counters per client with a table
of hinted keys of the same size, plus counters in the server; it was not built. Hot keys used to follow
a ring of node ids, and a shard without replicas had a rule of its own. One sequence of nodes per key
now serves both. It begins at the shard's first replica, so other nodes can join or leave.

I also removed the rule that leaves a replica with a quarter more requests in flight than another
(`cddbc25`), and restored it. On `hot-key` with six nodes it made no difference: p99 was 46.1 and
46.3 ms without it, and 46.0 and 45.2 with it. But in the three-node run above, which lacked it, 134
lookups were refused in the second after one pause, and the first policy had no refusal. It is the only
signal that shows a queue before admission control sheds. That it prevents those refusals is a guess:
at 1,500/s there were none either way. The measured pauses are all from the build without it.

## Retry-After

Nodes send `Retry-After: 1` with every 503. It delays only that request to that URL: avoiding the node
for a second after one shed lookup would move its whole load to the others. The price is that a 503
through a load balancer waits a second, although another backend might answer.

## Connections

A semaphore around the pool of `hyper_util` does not bound connections. A request that finds no idle
connection starts another, and that continues even when the request takes one that has become idle.
So the Rust client has a pool of its own per node. Python and TypeScript use their libraries' pools.

## A cold start that never ended

On 24 machines, clients that started at 12,000 lookups/s over TLS stayed at 0% timely and 41% answered for over a minute (measured). The nodes saw 0.16 failed handshakes for each lookup. Four rules fed each other:

| Rule | Now |
|---|---|
| Each request without an idle connection opened one | At most 4 handshakes to a node. A waiting request takes the first connection that is opened or freed |
| A cancelled attempt closed its connection, even in the handshake | Both finish in the background. A reply gets 1 s, unless it is large |
| A client that was short of CPU missed its own 15 ms health checks, and failed over to nodes without the shard | A timer that fires late postpones its stage by four times the lag |
| A health check that timed out closed all idle connections, and only a health check made a node available | Any answer makes it available, and keeps its connections |

To reproduce it, I stopped the load generator for 60 of every 120 ms during its first 8 s, on `main --tls --nodes 6 --rate 3000 --warmup 0s`, with the same nodes for both clients. Measured once each, on a busy machine, with all four changes together:

| Client | Connections opened in those 8 s, the nodes' included | Answered in 20 s | Timely again |
|---|---:|---:|---|
| Before | 10,210 | 52% | Not in the remaining 12 s |
| Now | 4,078 | 98% | After 4 s |

I rejected a limit on the handshakes of the whole client, because a frozen zone would hold all of it. A limit in the nodes lets slow clients block the others, and does not stop the abandoning. Warm connections to the other zones were not built: at 240 nodes, keeping 160 of them alive takes a request to each every 50 s, and one connection does not carry a burst.
