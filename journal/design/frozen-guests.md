# A witness for a guest whose clocks miss a freeze

## Problem

A node was frozen, a key was deleted, and the node resumed with all clocks where they were. It answered under its old lease, with the deleted rows, until its next poll. A test with libfaketime showed that within 20 attempts. The node's memory and clocks are the same with and without the freeze, so only a message that follows the request can reveal it.

The targets were a p99 of 60 ms, at most 0.1 index-store GETs per lookup at 500 lookups/s per node, and no more CPU time.

## What the model showed

`tests/model/freezing.rs` calls the production functions.

| Witness | Result |
|---|---|
| A peer's lease | Safe for one frozen node. Two guests of one host confirm each other's old lease. No set of nodes can be the witness if the cluster is to publish while that set is silent |
| A head read that ends after the request | It may have started before the freeze |
| A head read that starts after the request | **Unsafe too, with activation by read:** the head stays the same while the active version changes |
| The same, if the activation is written | Safe |
| A `Date` that does not contradict the lease | A freeze of under a second hides in it |
| A `Date` whose whole second fits within any lease | The lease may come from a peer that was frozen |
| A `Date` whose whole second fits within a lease from the node's own read | Safe |

I first dismissed `Date` on the evidence of the fifth row: rounded correctly, it proves nothing in the last second before an activation. But a read of the head can cover that second, and `Date` the rest.

Activation by read exists so that lookups continue while the store refuses writes. Three properties cannot all hold: that one, safety after a restore of a pending head, and safety of a frozen guest that reads only the head. So a read now activates a version only 1.2 s late, and after its node's own write has failed. A freeze that ends in just that state is an assumption. A delay alone was not enough, because a node of high rank would not have tried the write by then.

## Options

Simulated (`tests/simulation/cost.rs`), with 15-40 ms latency, 1% of requests at 200-1,000 ms, and a commit every 5 s. "Late" is the share of lookups whose confirmation alone takes over 60 ms.

| Design | Nodes, at 500 lookups/s each | Late | Index GETs per lookup |
|---|---|---|---|
| Every lookup waits for a head read, one each 18 ms | 1 | 0.42% | 0.117 |
| The same, one each 22 ms | 1; 3; 32 | 0.74%; 0.83%; 0.80% | 0.100; 0.099; 0.099 |
| The same, through relays | 96 | 0.01% | 0.065, and 0.45 calls |
| **`Date`, and else a head read each 10 ms; 20% cached** | 1; 3 | 0.01%; 0.04% | 0.053; 0.057 |
| | 96 | 0.01% | 0.033, and 0.21 calls |
| | 3, at 2,500 lookups/s | 0.00% | 0.014 |
| The same, with no `Date` or only cached answers | 1 | 0.39% | 0.203 |

Measured, with `bench main --tls --nodes 1 --listeners 30000 --files-per-hour 4000 --rate 500 --duration 60s`, three alternating runs each. The build was the optimized development one, and other work kept all cores busy, so the tails of all designs are noisy, and those of the second series say nothing. Every answer was right.

| Design | p50 ms | p99 ms | CPU µs | GETs | Of them, index store |
|---|---|---|---|---|---|
| Leases alone | 34.7, 34.1, 34.4 | 57, 59, 106 | 1,010, 1,051, 1,009 | 3.5, 3.8, 3.6 | |
| A head read for every lookup, each 22 ms | 42.1, 43.1, 42.9 | 66, 127, 70 | 1,101, 1,089, 1,086 | 4.3, 4.2, 4.3 | |
| Leases alone, second series | 34.5, 35.3, 34.6 | 210, 564, 834 | 932, 943, 991 | 3.7, 3.7, 3.7 | 0.011 |
| **`Date`** | 35.3, 35.7, 36.0 | 68, 187, 100 | 989, 975, 1,015 | 3.8, 3.9, 3.9 | 0.050, 0.059, 0.055 |

Confirming every lookup missed 60 ms in every run. Its late answers also made hedging buy half a GET more. That design is the commit "Confirm every lookup by a read of the head".

## Choice

A lookup runs first, and then checks for a witness, which its own reads have usually given. If the next `Date` is not expected to fit, it starts a head read at once, so that no lookup pays two round trips. A cached answer waits for another lookup's read while those start at least every 10 ms.

I had assumed that a cached reply shows itself by a `Date` before its request. After a freeze it does not, and a review got deleted rows through a caching proxy. A reply with `Age` now gives no `Date`.

The wait for a witness is not counted as decoding time, or hedging would reserve it.

## Cost

- **The CPU target is missed:** 2-6% more at 500 lookups/s (measured, above). The head reads around each publication are a fixed cost, so the share should fall with the rate.
- Cached and empty answers take a round trip. `clocks_count_pauses` restores the lease for machines that cannot be frozen.
- GCS, Azure and local files use the general client, which gives no `Date`: 0.2 GETs per lookup at 500 lookups/s.
- If the leader dies during a publication, lookups wait 350 ms, and 1.05 s if the store refuses the activation (simulated p99). Before, they did not wait.

## Leases through an outage of the index store

[A later model](index-store-outage.md) shows that a `Date` can witness an extended lease, and that restores and publications rule the extension out.
