# Hedging on busy machines

## Problem

On two-core machines behind a tunnel, `ravel` sent 0.8-0.95 hedges for each read while 31% of its lookups were late ([run 3](../measurements/where-the-time-goes.md)). The guess was a spiral: lateness that hedges cannot cure raises their price, and their bytes cause more of it.

## The best policy without a CPU

Computed for `brief` and one read, over all schedules of one duplicate and one burst. The store and the client are each one round trip away, and 2 ms are spent in the node.

| Hedges for each read, to leave late | 0.8% | 0.5% | 0.3% | 0.1% |
|---|---|---|---|---|
| No round trip | 0.03 | 0.12 | 0.45 | 0.78 |
| Round trips of 1 to 5 ms | 0.20 | 0.50 | 0.70 | 0.91 |

With any network, a read that is known to be slow is too late for a duplicate. What remains is to send a share of the reads twice at once, which prevents that share of the 1%. So hedges cannot come "ever earlier": they stop at one for each read, and the planner was already near this bound (0.46-0.63 at 0.41-0.47%, simulated). A read whose body has begun was never hedged.

## With a CPU

Simulated (`hedging/simulation/machine.rs`): a lookup takes 1.8 ms of one of two cores, a hedge 0.5 ms more, and the hypervisor pauses both cores. "Busy" includes one hedge and the pauses. Cells are late percent, and hedges for each read. "Before" drew other pauses, so it has more noise.

| Lookups/s | Stolen; mean pause | Busy | None | Half | All | Before | Now |
|---|---|---|---|---|---|---|---|
| 500 | 5%; 2 ms | 62% | 1.13 | 0.58 | **0.09** | 0.37; 0.71 | 0.17; 1.00, with round trips of 3 ms |
| 500, and 0.4% blocked for 100 ms | 5%; 2 ms | 62% | 1.50 | 0.98 | **0.43** | 0.79; 0.68 | 0.48; 1.00 |
| 500 | 2%; 20 ms | 59% | 2.93 | 2.23 | **1.74** | 2.50; 1.01 | 1.80; 1.01 |
| 500 | 20%; 6 ms | 77% | **11.3** | 12.4 | 14.2 | 11.3; 0.85 | 11.3; 0.27 |
| 375 | 40%; 2 ms | 83% | **4.8** | 5.1 | 7.8 | 6.8; 0.87 | 4.3; 0.08 |
| 750 | 5%; 2 ms | 91% | **1.45** | 2.02 | 9.5 | 3.1; 0.94 | 1.60; 0.38 |
| 750 | 5%; 6 ms | 91% | **4.4** | 7.9 | 15.6 | 8.3; 0.88 | 5.0; 0.21 |
| 650 | 20%; 2 ms | 95% | **6.0** | 14.3 | 33.9 | 11.3; 0.75 | 5.8; 0.07 |

**The guess holds only above about 78% busy.** Below that, duplicating everything is best even beside lateness of another cause, because the faster of two reads also absorbs part of a pause. There the planner hedged too *little*.

| Change | Why | Gain by itself |
|---|---|---|
| A hedge's harm: the node's own lateness, times 0.4 for each unit of busy over idle time beyond 1.5. A schedule must prevent more than its share of that | A pause's backlog lasts in proportion to that ratio | The last five rows |
| Misses that no hedge prevents count up to 1%, not 0.3% | The planner gave up a p99 that it could hold | The second row |
| Up to 80% of `late_percent` is left to clients 1 to 3 ms away | Six real nodes counted 0.6% late and their clients 1.6%, while half of them hedged only 0.55 (measured) | 0.30 to 0.17% late for 0.15 hedges, at 3 ms |

On 15 real machines, nodes hedged 1.0 while 35% or more was idle, and 0.1-0.4 in their worst 10 s (measured). No run compares these changes alone. `main --tls` at 1,400/s on an idle machine had 3.45 and 3.46 GETs against 3.39 and 3.48 before, and a p99 of 57.0 and 57.7 ms against 56.7 and 57.2. In a third pair the hypervisor took a third of the time, and the p99 was 249 ms against refusals.

**What failed.** The first estimate took every miss that its model had not predicted for the node's own, and allowed 1% of idle time. On a full core, a first cut of the hedges then sustained itself, with 1% late (measured). It now counts duplicates against the real deadline, ignores 0.3%, and assumes a tenth of idle time.

## Losers

`30c4b6f9` reset a loser's connection once the winner had arrived, while the pool's reserve was full. A quarter of the losers still responded, as samples of the tail. Measured, one run each:

| | Drained | Reset |
|---|---|---|
| `long-history --tls`, 50 KiB row groups, 250/s, shared machine: kB; packets; CPU for a lookup | 136; 8.5; 889 us | 101; 15.8; 1,209 us |
| `ravel` on 15 nodes, late at the node | 1.8% | 3.0%, with 22% more packets and 10% more CPU |

A reset costs ten packets and a handshake, which is 0.7 to 0.9 MB of body (computed). A started body is already abandoned above 1 MiB, so the code was removed.

**Wrong guess:** that a kB costs 7 us. Runs with 98 and 182 kB for a lookup had the same kernel time. A fit gave 75 us for a packet and 1.2 us for a kB, with packets of up to 60 kB.

## The packets of a read

Measured on `ravel` with two row groups in a range, over loopback with that packet size, one run each.

| For each GET | Request | Data | Acknowledgements |
|---|---|---|---|
| Before | 1 | 1.32 | 0.45 |
| `SO_RCVBUF` of 1 MiB (no gain) | 1 | 1.32 | 0.47 |
| `TCP_QUICKACK` off after each request | 1 | 1.30 | 0.35 |

The node sets that only on a connection that was idle for 35 ms, when Linux has turned it on again. A third of the responses take two packets, and Linux acknowledges every second one. One row group in a range would avoid most of those: about 1.2 of a lookup's 11 packets, and 40 kB (computed), for twice the index. A lookup has one read, so it has no gaps, and `SO_RCVLOWAT` could save only the wake-up between those two packets.

## What stands in the way

With a zone lost, these machines have no time for hedges, and 1% of the lookups then meet a slow response. Holding 99% takes 0.2 hedges for each read *and* under 0.2% of other lateness. Only less CPU time for a lookup, or more machines, gives that. Hedging the short reads first would make hedges a quarter cheaper (computed), and is not built.
