# Running on many machines

The results are in `docs/scale.md`. All figures here are measured, once, unless labelled.

## One store on many emulators

120,000 lookups/s are 460,000 GETs/s, and appended files are read too.

| Option | Verdict |
|---|---|
| Forward everything but base files | After 300 s, 8% of listeners have an appended file: over 10,000 GETs/s on one machine (extrapolated). Deleting a base file needs coordination anyway |
| Partition keys over emulators | Every pair needs connections, and listings fan out. Not built |
| Copy only the first version of a path, and revoke it under leases | Chosen. A copy is right wherever it came from, so replicas copy in a tree |

Failures: a replica without a local bucket silently forwarded everything, which the tests found. At
840 nodes, loading 12,288 shard replicas opened 24,000 connections to the primary, which ran out of
file descriptors. With 48 forwards per replica, the cluster was ready 72 s after its start. Nodes
still do not bound that burst themselves.

## Wrong guesses

- **700 lookups/s per machine.** It is 120-150 at a p99 near 60 ms. The process takes 0.6-1.0 ms per
  lookup, and the tunnel and hypervisor about twice that.
- **An 8-core emulator does 8 times the work.** One tunnel thread limits it to about 320 MB/s. Replicas
  got 4 cores, mainly so that the full table fits in memory.
- **The p99 spike every 2 s is ours.** A spin loop on an idle machine among 168 lost about 100 ms every
  2 s. Among 42 machines the spike is absent. It appears to grow with the tunnel's peers; unconfirmed.

## Changes

None was timed alternately with its absence, so the gains are indications.

| Change | Evidence |
|---|---|
| Clients prefer replicas that report lower utilization. In-flight counts say nothing at 3 lookups/s per client and node | At 71% mean CPU, machines ranged over 44-85% before (16 nodes) and 60-79% after (128). Bounded-load placement arrived between the two runs. The Python and TypeScript clients lack it |
| Cache remote probes for a second | Remote probes are 0.7% of lookups at 840 nodes, where about 6% of lookups reach a non-replica |
| Spread a hot key over a quarter as many nodes | Remote probes fell from 2,287/s to 851, their hedges from 2,704 to 112, store probes from 470 to 0.5, and lookups over 60 ms in the node from 2.2% to 1.3%. The second run also had warmer connections. Rust client only |
| `latency_target = "54ms"` | At 60 ms, 0.5% of lookups were late in the node and 0.8% at the client, and 89% of reads were already hedged. At 54 ms there are 1.0 hedges per read |
| Smaller row groups | On 30,000 listeners, 24, 12, 8 and 6 KiB read 76, 54, 47 and 46 KB per lookup, from tables of 274, 295, 313 and 332 MB. The large runs use 8 KiB |

Response compression was not built: the estimate was a gain of 2% of a machine's time per lookup.

## What limits 240,000/s

At 180,000/s there were 1,282 remote probes a second and 270 hedges; at 240,000/s, 7,268 and 13,660,
and CPU rose from 50% to 79%. The likely cycle: clients give up on a busy replica and pick any node,
which probes all three replicas over new connections. A budget for probe hedges is the next thing to try.

## Lost records

The load machines' files for the last four runs exceeded a download limit, and the machines were
released before that was noticed. The kill at 120,000/s therefore has node logs only, and was
repeated on 30 nodes. Check that results have arrived before releasing machines.
