# Load balancing on unequal machines

## Problem

On 24 machines at 500 lookups/s each, a sixth lost 23-61% of their CPU to steal. Their keys' other replicas got up to 865 lookups/s and ejected themselves too: 196 ejections, 7% of the answers forwarded, 34% of the bytes across zones, 31% late ([run 3](../measurements/where-the-time-goes.md)). In its samples, nodes with 50% idle time had 240 lookups/s while others had 900.

## The simulation

`lakeseek-client`'s `simulation` runs the real clients and the nodes' real ejection rule in virtual time. A node is two cores with 1.95 ms of work for each lookup, and stalls of 12 ms. Scans are a constant tenth of a core. Connections are not modelled. At `d3e51e48`, with the old rules, it shows the cascade: 8.6% forwarded and 9.8% remote probes, where the machines had 7% and 10%.

All figures are simulated: percent late, over 20 s, for seeds 1 to 3 (one seed and 4 s for 240 nodes). The old runs charge 0.15 ms for a remote probe, the new ones 0.2.

| Scenario | Old | New |
|---|---|---|
| 24 equal nodes, 500/s | 0.3 | 0.3 |
| The same at 800/s | 42 | 13 |
| The same with a frozen zone | 36-42 | 1.7-1.9 |
| A sixth slow, 400/s | 0.6-0.8 | 0.7 |
| A sixth slow, 500/s; bytes across zones | 0.8-7.9; 11-17 | 0.8-0.9; 1-2 |
| The same with 240 clients | 0.9-17 | 0.8-1.4 |
| The same without zones | 4.6-8.3 | 0.6-0.7 |
| A sixth slow, 650/s | 29-32 | 2-9 |
| A sixth slow, 400/s, a frozen zone | 24-40 | 1.5-3.7 |
| 240 nodes: equal; a sixth slow; a frozen zone | 17; 25; 40 | 1.1; 3.5; 21 |

The old rules are bistable: at 500/s on unequal machines they cascade or not, depending on where the slow nodes are.

## What each change gained

Seed 1, cumulative. The columns are unequal machines at 500/s and at 650/s, and equal ones with a frozen zone.

| Change | 500/s | 650/s | Frozen |
|---|---:|---:|---:|
| None | 7.9 | 29.4 | 36.3 |
| Machine utilization; substitutes; no ejection without room; an ejected node gets `/health`, not lookups | 9.1 | 40.6 | 11.7 |
| Shares by the ratio of spare capacity; no ejection of a node that only has more lookups; a linear slow start of 2 s | 1.8 | 26.9 | 2.0 |
| No hedge to a node above 75% | 1.4 | 10.1 | 1.3 |
| Wider tolerance, and one substitute; timer delay added to the utilization | 1.2-1.7 | 12-14 | 2.0 |
| Stolen time added instead | 0.9 | 8.8 | 1.7 |

**Wrong guess: that spreading alone would do.** With fixed gaps of 6 and 15 points, a zone with three slow nodes piled its load on the other five, at 85-90%, beside a zone at 57%. Those five compared themselves with other zones, found room there, and ejected themselves in turn. The gap must shrink near saturation, and a node must ask whether a peer would do better *with its number of lookups*.

**The largest single cause at high load was the client's hedge.** A queue of 15 ms fails the health check, which duplicates up to 10% of the lookups just when the nodes are full.

| Tried | Result |
|---|---|
| A gain of 3 in place of 1.5 | Better on unequal machines (1.2 against 1.8), worse with a frozen zone (5.8 against 2.0): clients with old reports move together |
| Timer delay weighted 300 | 30% late at 650/s. It also rises with a queue, so it amplifies noise |
| No substitute above 85% | Worse or equal everywhere |
| Two substitutes | Within the noise |
| Hot keys over 4 times as many nodes | Within the noise, with more remote probes |
| "Peers are healthy" by their pooled misses | Two slow nodes of six protected each other. It is now a majority of the peers |

## How evenly load falls

Without balancing, the busiest of 24 equal nodes has 1.23 times the mean, from the hottest key; balancing makes it 1.17, and 1.05 at 800/s. Of 240 nodes it had 1.68, because ranges differ by 8% and several hot keys overlap, and that alone started a cascade. It now has 1.30. A frozen zone's traffic gives the busiest 1.62 and 1.67, where 1.5 is even.

## What stands in the way

- **Remote probes.** Moving a sixth of the load costs 12-15% remote probes, each a round trip and about 4 packets. At 240 nodes the hot keys alone cause 11%, because `ravel`'s windows differ and miss the probe cache. Moving whole ranges instead would take minutes, and steal changes in seconds.
- **Capacity.** With a frozen zone, these nodes are 81% busy before any remote probe, and the model's tail grows steeply from 80%. No routing holds 1% there; a lookup must cost less, or the fleet needs about a fifth more nodes (computed).
