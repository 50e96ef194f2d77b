# Client failover

## Problem

A killed node closes its connections, so a retry is immediate. A paused or partitioned node accepts
requests and never answers. An overloaded node also answers late, but must not get duplicates.

## Options (reasoned, not measured)

| Option | Paused node | Overloaded cluster |
|---|---|---|
| Retry after a timeout | Every lookup for it waits for the timeout | No extra load |
| Hedge every slow lookup | Recovers | Doubles the load |
| Hedge from a budget | The budget runs out: all of that node's lookups need a hedge at once | Bounded |
| Hedge freely if the node answered nothing during the delay, else from a 2% budget | Recovers | Bounded |

## Choice

The last. The delay is 3 times the mean latency, and at least 100 ms. A silent node that loses to a
hedge gets no lookups until it answers `/health`. Tests with scripted nodes cover a kill, a pause and
overload. Measured at 2,000 to 4,000 lookups/s on four nodes, a pause raised one second's p99 to
61-122 ms, and p99 was under 60 ms again within 2 s.

A key stays on one replica, so that one cache holds it, unless that replica has over 25% more requests
in flight than another. A key with share s of the traffic goes to 8 x s x N of the N nodes, so that it
adds about an eighth of the mean load to each.
