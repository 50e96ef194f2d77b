# Overload

All figures are measured, in one run of 10-25 s each, unless labelled. The cluster has 6 two-core serving
machines whose speeds differ by a factor of 4, 6 emulator replicas, 6 generators, and 200,000 listeners
in 8 KiB row groups. Rates are per node. "Timely" is within 60 ms at the client. No answer was wrong.

## The collapse

| `ddbfdf7`, offered | Answered | Timely | Connections accepted; opened to the store | Mean first byte | Machine CPU per answer |
|---|---|---|---|---|---|
| 900/s | 897 | 834 | 100; 881 | 39 ms | 1.6 ms |
| 1,400/s | 1,314 | 584 | 1,044; 6,388 | 52 ms | 1.4 ms |
| 2,000/s | 677 | 184 | 48,930; 5,169 | 138 ms | 2.7 ms |
| 3,300/s | 794 | 144 | 18,774; 3,778 | 152 ms | 2.4 ms |

I had guessed one cause: early refusals that clients retry. There were five, and they fed each other.

1. **The queue was outside the process.** A first byte took 140 ms from a store that needs 37, because the
   machine's network was saturated. Admission watched only its own event loop.
2. **Clients sent everything,** and a refusal costs the network nearly as much as an answer. Their moves
   away from a "silent" node and their late hedges had no budget, and each loser closed a connection.
3. **Those moves reached nodes without the shard,** which hedged their probes to every replica: 76,000
   hedges for 22,000 remote probes.
4. **The pool replaced every connection whose last two responses were slow,** which under load is all of
   them, and opened one for every request that found none.
5. **Hedging did not stop.** It was suspended only for lookups that were unlikely to be late, and the
   node's own queue made every lookup likely to be late.

A sixth showed in the log: one task that had waited 7 s for a low-priority thread made the node refuse
short lookups for that expected wait.

## The node

| Step, at 3,300/s offered | Answered | Timely | GETs | p99 of refusals |
|---|---|---|---|---|
| `ddbfdf7` | 794 | 144 | 2.7 | 3,250 ms |
| A limit by Little's law, newest first, the network probe, bounded churn; old clients | 1,489 | 691 | 4.2 | 109 ms |
| With the clients' window | 1,683 | 1,239 | 4.2 | 52 ms |
| Hedging stops by the store's slow share (cause 5) | 1,915 | 1,225 | 2.4 | 384 ms |
| The same without the network probe | 2,242 | 1,080 | 2.5 | 515 ms |
| The same with the probe, tolerating 7 ms in place of 12 | 2,000 | 1,633 | 2.4 | 69 ms |
| Median delay, faster growth, 12 ms (failed) | 2,214 | 819 | 2.6 | 497 ms |
| Final: the network counts fourfold, growth is cubic; one machine replaced by a slower one | 1,482 | 1,068 | 2.8 | 64 ms |

- **The signal.** A store's latency cannot tell a slow store, which needs more concurrency, from a
  saturated link, which needs less. The kernel's RTT of a store connection includes the store's time,
  because its ACK is delayed. A TCP handshake is answered by the far kernel, so it measures the network
  alone. It is taken only while lookups are late, 3 times a second, or 30 while there is a queue.
- **The mean delay was the wrong statistic on one core.** A pause, or the 4 ms slice of a background
  thread, cut the limit below what the store's latency needs, and the idle node then refused 1-3%. A cut
  now needs a median and a minimum above their bounds.
- **Cuts outran their effect.** A trace after a stall of the emulator showed limits of 44, 22, 14, 7 and
  5 ms while 46, 37, 28 and 17 ms were still in progress. No cut follows until the last has acted.
- **Newest first** keeps a backlog from making every lookup late. Alone, it starved the oldest lookup for
  a second at 98% load, which started the shedding. One that has waited 500 ms now goes first.
- **That rule let a backlog stand.** Just above capacity, each aged lookup displaced a new one, which then
  aged too, and nothing was shed. With `monthly` at 510/s on one core, 38, 137 and 164 a second were timely.
  A backlog of two limits is now shed once it has lasted a second: 127, 140 and 253. `ddbfdf7` had 172-227
  there, and 45-103 at 1,700/s, against 137-255 now.
- **Shedding flapped** at a period of about a second, as clients lifted their windows. For 1.5 s after a
  refusal, a tenth of the usual backlog restarts it.

## The clients

| Option | Verdict |
|---|---|
| Drop a share of requests by recent accepts, as in Google's adaptive throttling | Not built. By its equations, recovery from 3x takes about 3 s with a window of 1 s. A client whose large lookups are all refused would lose its small ones too |
| A token bucket of refusals | Not built. At 10x, about 300 requests are sent before the first refusal returns |
| A window of requests in flight per node: -1 per refusal, +0.1 per answer | Chosen. It needs no timer, and recovers as soon as the load falls. Nodes refused 10.9% of what they answered |

Only a refusal with `lakeseek-shedding` narrows the window, so one for memory or for a long lookup does not.

Nodes that were not ready got 288,000 requests for 36,000 lookups, and a start under load then took over
10 s with 130,000 new connections. So failovers now cost a token too, with an overdraft of 1,000.

## Recovery

| At 1,100/s | Result |
|---|---|
| All nodes restart at once | Timely answers are at 83% after 3 s, and back after 5 s |
| The same with empty disks | 75% after 4 s, and back after 8 s. With the old client, 83% after 5 s |
| A third of the nodes is killed | No refusal. The others answer 1,650/s each, 70% of them timely |

One emulator machine was lost during a run. Handshakes with its address held all 64 permits, and the p99
was 336 ms. A handshake now holds its permit for at most 200 ms.

## Not kept

One serving thread on two cores took 0.40-0.43 ms of process CPU per lookup against 0.47, and 6% less of
the machine, because workers no longer wake each other. It would halve what a node can do on an ordinary
network. Parking a Tokio worker at low load would strand its deferred tasks.

## Refusals that came late

When shedding began, the whole backlog was refused, including lookups that had waited 500 ms. In runs of
10 s those were over 1% of the refusals. Now only lookups that arrived in the last 30 ms, or later, are
shed, and the older backlog is answered. The number of answers is the same. On 12 two-core nodes, the p99
of refusals was 100 ms at 1,650/s each and 48 ms at 3,300/s.

## A network queue that others cause

On real machines, late lookups waited 33 ms for admission while a third of the CPU was idle. A scan's burst delayed the network probe, so the limit fell to its minimum. That cannot shorten a queue of the scan's bytes.

The network's delay now counts only if the demand exceeds 1.4 times that of the last calm seconds, or the queue has stood for a third of the last 10 s. A real overload of the link that builds up slowly is therefore answered up to 4 s later.

Measured once, on one node at 1,200/s of `main`, behind a link of 2 Gbit/s on which another program kept a queue of 12 ms for three times 1.5 s: 2,248 refusals before, and 178 after. 15% of the lookups were late in both, by the link's own delay. That first version let each burst lower the usual demand; the fix has only a unit test.

## A node that returns

After a pause, a node got more than its share at once: its reported utilization was lower than that of
the replicas which had covered for it, and it had no request in flight, so both diversions chose it. It
had yet to load the missed versions and to reopen its connections. Those seconds had a p99 of 128 and
90 ms on 160 nodes.

| Option | Verdict |
|---|---|
| The node delays `/health` until it is warm | Not built. Liveness probes use that endpoint |
| The node reports 100% utilization for a while | Not built. Clients still send it a fifth, and learn it only from an answer |
| Clients avoid a node after a failed health check, with a share that grows with the cube of the time, over 6 s | Chosen, but not enough: 160 nodes still had one second of 133 ms |
| The same for a node that appears in a later topology | Added. Not run on 160 nodes |

In both runs on 160 nodes, the bad second came 7 s after the nodes resumed, at a multiple of the generators'
common topology interval, and its late lookups were on the returned nodes. The inference is that they had
left the members, so clients met them as new nodes. With 2 of 15 nodes paused for 22 s, neither client has
such a second, so that run confirms nothing.

## The Rust client's own queue

With its default of 256 connections, one client never builds a backlog at the node that would start the
shedding. Its own queue grows until each request is sent just before its timeout, and is then cancelled
(found by reading). The wait for a connection now ends after three quarters of the timeout. A Python or
Node.js process cannot send enough to fill 256 connections of a node that is not shedding (estimated).
