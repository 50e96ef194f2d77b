# Hedging

## Problem

With 15-40 ms requests, 1% of them slow, a lookup with 30 reads misses 60 ms 26% of the time. By the
time a request is known to be slow (40 ms), a duplicate usually cannot finish in time. Duplicating
everything early works, but doubles the GET bill, which is the largest cost.

On 220 machines, lookups of 2.3 reads took 4.7 GETs while p99 was 52.9 ms, which looked like waste.

## Options

Simulated: p99 of the lookup, and requests per read. The production planner runs 60 s at 1,000
lookups/s from a cold start, with 0-2 ms of timer lateness, 0.1 ms of decoding per read and 1.1 ms of
other time. `Uniform` is the emulator's `brief` profile. "Fixed share" is the first learned planner,
which aimed each lookup at its own miss probability: 0.75% at 1 read, and 0.42% at 30.

`cargo test -p lakeseek-storage --lib hedging::simulation -- --nocapture`

| Store | Reads | No hedge | At p95 | At 17 ms | Fixed share | Priced |
|---|---|---|---|---|---|---|
| Uniform | 1 | 225 ms | 41 ms, 1.05x | 41 ms, 1.92x | 41 ms, 1.07x | 41 ms, 1.04x |
| Uniform | 2 | 613 ms | 68 ms, 1.05x | 46 ms, 1.92x | 55 ms, 1.55x | 59 ms, 1.13x |
| Uniform | 3 | 762 ms | 72 ms, 1.05x | 50 ms, 1.92x | 56 ms, 1.70x | 59 ms, 1.27x |
| Uniform | 8 | 907 ms | 78 ms, 1.05x | 56 ms, 1.92x | 58 ms, 1.86x | 59 ms, 1.70x |
| Uniform | 30 | 977 ms | 82 ms, 1.05x | 61 ms, 1.92x | 45 ms, 1.99x | 59.6 ms, 1.96x |
| Lognormal | 3 | 740 ms | 65 ms, 1.05x | 48 ms, 1.98x | 58 ms, 1.19x | 59 ms, 1.15x |
| Lognormal | 30 | 977 ms | 82 ms, 1.05x | 64 ms, 1.98x | 57 ms, 1.83x | 59 ms, 1.56x |
| Correlated | 1 | 361 ms | 71 ms, 1.05x | 48 ms, 1.92x | 57 ms, 1.60x | 59 ms, 1.32x |
| Correlated | 8 | 935 ms | 173 ms, 1.06x | 173 ms, 1.92x | 64 ms, 2.14x | 58 ms, 2.13x |
| Correlated | 30 | 984 ms | 265 ms, 1.06x | 277 ms, 1.92x | 181 ms, 2.25x | 180 ms, 2.18x |
| Cold | 30 | 270 ms | 252 ms, 1.05x | 189 ms, 2.00x | 259 ms, 1.02x | 255 ms, 1.04x |
| Fast | 30 | 4.5 ms | 4.5 ms, 1.12x | 4.5 ms, 1.00x | 4.5 ms, 1.00x | 4.5 ms, 1.00x |

`Correlated` at 30 reads is out of any policy's reach: 0.1% of objects are slow for every request.

## The least requests

With survival function S and deadline D, duplicates at times t leave a read late with probability
S(D) times the product of S(D - t). On `Uniform` only two kinds are efficient:

- **One early duplicate** costs 0.96 requests and prevents 0.01 misses: 96 requests per miss. So a mix
  with n reads per lookup needs about n + 0.96 (n - 0.9) requests, or 3.6 at n = 2.3.
- **A burst at 40 ms**, when 1% of reads are pending. Each duplicate costs 0.01, and succeeds 12% of the
  time if 18 ms remain. Two milliseconds of delay anywhere remove this option.

The bound below is the Lagrangian dual over all schedules of one duplicate and one burst of up to 8,
with the true distribution. The second bound has the planner's margins: 0.86% misses, and 1.5 ms for
the client in place of 1 ms. `Networked` adds an exponential delay with a mean of 2 ms. All are simulated
GETs per lookup, at 500 lookups/s.

| Store | Reads, drawn evenly | Fixed share | Priced | Bound | With margins |
|---|---|---|---|---|---|
| Uniform | 1 | 1.09 | 1.04 | 1.00 | 1.02 |
| Uniform | 1, 2, 3, 3 | 3.57 | 2.63 | 2.42 | 2.53 |
| Uniform | 3, 3, 3, 4, 24 | 13.91 | 12.87 | 12.10 | 12.66 |
| Uniform | 30 | 59.97 | 59.07 | 58.20 | 58.99 |
| Networked | 1 | 1.36 | 1.20 | 1.01 | 1.15 |
| Networked | 1, 2, 3, 3 | 3.92 | 3.70 | 3.51 | 3.65 |
| Networked | 3, 3, 3, 4, 24 | 14.38 | 14.17 | 13.75 | 13.91 |
| Networked | 30 | 59.98 | 60.16 | 59.20 | 59.36 |
| Lognormal | 1, 2, 3, 3 | 2.65 | 2.54 | 2.45 | 2.50 |
| Lognormal | 30 | 55.29 | 47.29 | 44.87 | 46.81 |

The planner is within 4.5% of the bound with margins in all 18 cases of the test. It is 2-9% above the
bound without them, and 19% for one read on `Networked`, where each 0.1% of margin costs 0.1 GETs.

### Why the machines duplicated nearly everything

The fixed-share planner, simulated on `Networked` with 2.25 reads, where a remote probe and the client's
round trip have already used some time:

| Time used | p99 | GETs | Aiming at 0.9% misses | Also with no reward for fewer |
|---|---|---|---|---|
| 0 ms | 55.7 ms | 3.92 | 3.80 | 3.79 |
| 2 ms | 52.8 ms | 4.12 | 4.00 | 3.97 |
| 4 ms | 45.7 ms | 4.31 | 4.21 | 4.13 |
| 6 ms | 44.2 ms | 4.38 | 4.33 | 4.27 |

- **The spare 7 ms were not spendable.** A lookup whose slow read was duplicated early ends by about
  45 ms, and any other after 60 ms. The priced planner has a p99 of 50 ms there while it is within 2% of
  the bound with margins. The share of late lookups shows waste; p99 does not.
- Once under 55 ms remain, a duplicate must go out before 15 ms, when every read is still pending. The
  fixed-share planner then had to duplicate **all** reads of a lookup or miss its own share. A price lets
  some lookups go unhedged.
- My guess was the old controller for correlated misses. Disabling it changed under 0.02 GETs.

So expect about 3.8 GETs on those machines (extrapolated), not 2.6. The rest needs fewer reads.

## Choice

- Every lookup minimizes requests plus a price times its miss probability, over the convex hull of the
  schedules. A duplicate also costs one request per MiB.
- The price rises by e for every 4 answers that were late beyond the allowed share, measured when the
  answer is ready. The share is 0.92%, less 6 misses per 20 s, and at least 0.5%. Delays between client
  and node beyond the 1.5 ms are invisible to it.
- A lookup that cannot meet the target aims its reads at 1.5 times the target. That costs under 5% more
  requests (simulated: 130 reads) and removes the 200-1,000 ms responses.
- Stragglers, past the target and the 96th percentile, are duplicated from a separate 6% budget.
- All requests of a read fill one buffer. Whichever is furthest appends, so a stalled winner is overtaken,
  and a later request asks only for the rest. Dropping the second response at its first byte would have
  lost that protection. A loser's bytes are freed with `MSG_TRUNC`. Its connection is closed only above
  512 KiB, or 1 MiB with TLS, since a new one was measured at 0.2 ms and about 1.2 ms of CPU.

## What failed (simulated, unless marked)

- **Exponential decay alone.** Four seconds after a 10 s stall, old samples still dominated the 1%
  tail: 1.62 requests per read against 1.18. They are discarded when a Kolmogorov-Smirnov distance shows
  a change.
- **That test, on samples in order of arrival.** When traffic stopped, the last samples were slow losers,
  so the store looked slow and the next lookups got no hedge. Samples now count by their start.
- **Breaking ties by miss probability only.** On a sub-millisecond store, a duplicate at 0.5 ms looked
  free, and timer jitter made it cost 1.25 requests per read.
- **One finish time for all lookups.** Small lookups inherited the deadline of large ones: 13.42 GETs for
  the mix with 24 reads, against 12.86 with one for each power of two of reads.
- **A weight of 5% on how late a miss is.** One read on `Networked` took 1.23 GETs, and 1.20 with 1%.
- **Making up for a pause at the highest price** (measured). One stall took `main` from 2.4 GETs to
  3.7-4.8 for the next 10 s, which saturated the CPU. Such misses now lower the allowed share by at most a
  third: 2.21 GETs before 400 late answers, and 2.54 from a second after them (simulated).

## Slack

Aiming at 0.92% left nothing for a pause or a slow client, and the p99.9 rose from 76 to 105 ms, because a
slow read was first duplicated at 60 ms. The aim is now 0.5%. A read is also duplicated twice once the
store's usual responses have ended, which costs about 0.02 requests. The tables above are for 0.92%.

| Simulated, `Uniform`; reads drawn evenly | GETs at 0.92% | At 0.5% | Bound with those margins |
|---|---|---|---|
| 1 | 1.04 | 1.09 | 1.08 |
| 1, 2, 3, 3 | 2.63 | 3.20 | 3.19 |
| 3, 3, 3, 4, 24 | 12.87 | 13.67 | 13.55 |
| 30 | 59.07 | 60.02 | 59.55 |

- With one late duplicate, separate machines had a measured p99.9 of 84 ms at 0.47% late. Two bring the
  computed value from 83 to 76 ms.
- Sending them although a planned duplicate was under 15 ms old cost `Lognormal` 6% for no gain.
- Answers do not count towards the price while the node is saturated, and saturation suspends early
  hedges by the store's slow share (`overload.md`).

[Hedging on busy machines](hedging-on-busy-machines.md) adds the hedges' own CPU time.

## The client's round trips

Schedules concentrate their duplicates' arrivals just before the deadline, so each millisecond that a node
does not see makes about 0.1% of the lookups late. On 12 two-core machines in a noisy period, nodes saw
0.39% late and clients 1.2%. In a quiet period, at 900/s a node (measured, one run of 12 s each):

| Build | Late at the client | p99 ms | GETs |
|---|---|---|---|
| `5ad1eed` | 0.40%, 0.37% | 52.9, 51.4 | 3.72, 3.74 |
| One handshake time counted | 0.39% | 49.0 | 3.82 |
| 2.5 times that | 0.33% | 49.6 | 3.78 |

The difference is within the noise, and so is its cost. Two round trips are counted, because an answer of
30 KB exceeds TCP's initial window on an ordinary network.
