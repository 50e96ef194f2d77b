# Lookups without the index store

## Problem

An outage of the index store stops all answers within about a second, although the data, the segments and all peers are there. The goal was that 7 s cost no refusal, because the publisher extends leases within the [takeover delay](succession.md). **That goal is not met: the extension is unsound.**

## What the model showed

`tests/model/succession.rs` has the rule. The publisher answers for 10 s after its last read, if it has proposed nothing newer and no standby has used its grant.

| Variant | Result |
|---|---|
| By the publisher's own clock | A frozen guest serves its old version |
| With the time since that read bounded by `Date` headers | Safe, in 122,000 states. It covers 8.3 s, and only nodes that read data |
| The same while a version is pending | Any node that still reaches the store activates that version after 2.2 s |
| The same with one restore | The backup names an earlier publisher, which has no delay. It publishes while the cut-off one answers |

So the [frozen-guest witness](frozen-guests.md) is no obstacle, as I had expected it to be. The other two are.

- **Restores.** Today's assumption excludes two restores within 10 s. The extension would have to exclude one. I drafted a rule by which the right to publish without a delay lapses after two minutes without a read, and only older terms extend. It adds 8 s to each later restart, and a write in flight or a lost head still gets around it.
- **Publications.** With a commit every 5 s, a version is pending for 40% of the time. The publisher cannot declare it active, because a restore or a replaced head leaves other nodes on the old one. It could stay on the old one only if all nodes but its standbys waited 12 s before an activation.

At best, the extension would cover 60% of the outages on such a table, under a weaker guarantee. It is not built.

## A majority does not help

[Voters](voters.md) remove the obstacle of publications: a majority could extend a lease for 10 s, if every publisher had to reach it or wait that long. The obstacle of restores remains, for any rule by which members confirm each other. Take two histories.

1. The store is down for 7 s. The members confirm each other, and must answer.
2. Only those members are cut off from it. The store is restored to a backup from before they joined. Its only node starts again with its disk of that time, or the backup has no head of this index. That node publishes an erasure, and serves it.

The members have the same inputs in both. So the node of the second history must not publish within 7 s. But its inputs are those of an ordinary restart or first start, which today publish in 2-3 s. There are three ways out, and each costs more than it gains.

| Way | Cost |
|---|---|
| Every start without a majority of the last members waits 10 s | Each restart of a small cluster on a changed table refuses lookups for 8 s more. Backups from before this rule stay unsafe |
| A lease of 9 s | The same for backups. Every commit becomes readable 7 s later, and so does every replacement of an expired file |
| Assume that no restore happens while running nodes are cut off from the store | It weakens P2 and P4. A restore is most likely just then |

So the extension is still not built.

## What a node does instead

After three unanswered polls, a lookup waits for its confirmation first, without a permit and without a read. If it gets one, it runs on spare capacity. After 16 polls, or 8 s, lookups are refused at once. Polls are counted, because a paused process would take the elapsed time for an outage. One lookup at a time still waits, so that an idle node refuses none after the store has returned; an existing test found that.

Measured with `bench main --nodes 3 --rate 2400 --fault-plan index-store-outage`, one run each. The shares are of the 7 s and the next 3.

| Build | Refused | Timely | Timely again after |
|---|---|---|---|
| Before | 28% | 6% | 4 s |
| Refusing after 3 s | 64% | 43% | At once |
| Refusing after 8 s | 25% | 17% | 3 s |

A lookup that waits can still be answered if the outage is short, so the early refusal was dropped.

### The backlog after an outage

With `--rate 2400`, one run refused 60% of those 10 s, and also in the 3 s after the store had returned. A client has 256 connections to a node, so most waiting lookups are in its queue. They reach the node as a burst of new ones, which it shed. Nothing was then shed for 5 s after a stall, which was [later bounded](../bugs/waiting-lookup-disables-shedding.md).

| Refused, of the 10 s | Before | After |
|---|---|---|
| 600 lookups/s | 4.7% | 8.0% |
| 1,100 lookups/s | 11.4, 22.5% | 14.8, 13.0% |

These are single alternating runs of debug builds with `--listeners 30000`, on a shared machine. **They show no gain beyond the noise.** The run that refused 22.5% is the only one with refusals after the outage, and no optimized build was measured at 2,400/s.

What is left is the timeout. Leases last 0.8-1.8 s into the outage, and the hold after it took 48-140 ms. So the lookups of about the next second wait over 5 s, which is 5-15% of the 10 s (computed). A caller whose `timeout_ms` is 8,000 outlasts that wait.

### The oldest lookups were answered last

That computation was too kind: lookups of 2.5 s were refused, not of one, and most as `overloaded` (measured, 2,400/s). Those that had waited on the node got only spare capacity. Each that ended freed a connection for one from the client's queue, which the node took for new. So the oldest waited for the whole backlog, whatever their timeout.

| Option | Outcome |
|---|---|
| Waiting lookups always go first | Not built. New lookups then wait for seconds, and are refused at half of their timeout |
| They go first in the last second of their timeout | 14 of 32,000 lookups timed out in the client, with a `timeout_ms` of 8,000 (measured, one run) |
| **In the last 2 s** | Chosen |
| A default timeout of 10 s | Not built. It would meet the letter of the target, but every other hang would hold its caller twice as long, and an answer after 6 s is of no use to most. A caller that prefers it sets `timeout_ms` |

[faults-at-peak.md](../measurements/faults-at-peak.md) has the result.

From 9.5 s into an outage, 184 of 200 lookups on three nodes were refused within 60 ms, with a median of 6 ms (measured). The others were the one lookup at a time that waits.

The store's client repeats a failed read five times, so confirmations multiplied the requests to a throttled prefix. They now pause for 30 ms after a failure. With [voters](voters.md), a cluster on S3 rarely makes them.

## Reads of the head

A `Date` cannot confirm the last second before an activation, in which each of up to 32 nodes read the head 100 times. On 24 nodes, whose share of a prefix's limit is 550 a second, those reads were throttled, and every publication made half of a second's lookups late (measured). Now one node in eight reads for the others. The witness is the same, a read that starts after the call, so the model is too.

Simulated, at 500 lookups/s a node. In each row, at most 0.01% of the confirmations take over 60 ms.

| Nodes | Peak reads a second: before, after | Index GETs per lookup: before, after | Calls per lookup |
|---|---|---|---|
| 6 | 596, 214 | 0.055, 0.031 | 0.10 |
| 24 | 2,398, 445 | 0.078, 0.020 | 0.15 |
| 96 | 1,619 after | 0.033, 0.017 | 0.15 |
| 240 | 3,144 before, with the same 32 readers as now | 0.014 | 0.26 |

A node whose two readers are silent for 50 ms reads the store too. Aligning polls and proposals with the store's seconds would halve the window (computed), and was not built.
