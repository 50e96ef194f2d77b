# Connections to the store after a stall

## Problem

After a pause of 50 ms, the backlog needs about twice the usual connections. The pool opened 64 at a time, at 155-300 µs each, just when the CPU was scarcest. `main --tls` at 2,000/s had 302 late lookups for each pause, against 117 without TLS (measured earlier). About 100 are unavoidable: those in flight, and most that arrive meanwhile. A failed zone raises the load by half, with the same effect.

## Options

| Option | Verdict |
|---|---|
| At most 4 concurrent handshakes | An earlier prototype measured 138. Not built: with handshakes of 30 ms, a pool grows by 130 a second, too slowly for a batch on an idle node or for a store that slows down |
| A token bucket | The same problem. The limit must depend on whether the CPU is busy |
| The load controller's signal | It takes tens of milliseconds, and the burst is over by then |
| **One handshake for each thread and four turns of the event loop** | Chosen. A turn takes microseconds on an idle thread and over a millisecond on a saturated one, so it needs no clock and no threshold |
| A fixed reserve of 400-600 | The prototype measured 157. It is too much for an idle node, and too little for a large one |
| **A reserve for 60 ms of requests** | Chosen. It is between half and twice the requests in flight, and is opened one connection after the other |

A connection that the store closes is replaced outside the pacing. Those are at most 1% of the requests, and pacing them would shrink the pool under saturation. Each server keeps 128 session tickets in place of rustls's 8.

## Result

Measured, on a shared machine, side by side, one run with seven pauses each. The three changes were not measured apart.

| `main --tls`, one core | Late in the second of a pause: median; range | p99 ms | GETs |
|---|---|---|---|
| Before, 1,400/s, 74% busy | 432; 290-524 | 244 | 3.90 |
| After | 186; 167-375 | 121 | 3.64 |
| Before, 2,000/s, 85% busy | 847; 558-1,053 | 5,000, refusals | 3.12 |
| After | 803; 300-981 | 617 | 3.02 |

**The target of 130 at 2,000/s is not shown.** These machines take 430-530 µs for a lookup, where the 302 were measured at 320-390, so 2,000/s saturates them without any pause. An idle machine with that speed was 96% busy, and had 410-1,111. At such a load, the backlog's own work decides.

## Addresses

On 24 nodes, each resolved the store to four machines, of which some lost 30-50% of their time. A quarter of the hedges then went to the stalled address of their own read. A request now takes the newest of 8 idle connections whose address its read has not used.

An address whose share of slow responses exceeds 4% plus three times the median gets no new connection for 30 s. Its open ones end after 100 requests or are replaced at the usual bounded rate, so there is no burst of handshakes. My first draft sampled each address by itself. One stall of the node then fell into the samples of only some addresses, so all share one period. Only unit tests cover both rules; their gain is not measured.
