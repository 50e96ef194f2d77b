# Recognizing a restored index store

## Problem

There were two detectors, each with a file on disk, a query to four peers and a gate. One compared heads. The other let a node answer once the head was at least as new as the last version on its own disk. An independent check restored the disks together with the store and got erased rows with `stale=false`. A review found the same with no restored disk: a node that had merely stopped before the backup starts first, and then also vouches for its peers. The fault suite had old disks and restored backups, but never both at once.

## Options

| Option | Verdict |
|---|---|
| Ask the catalog first, and fall back to the disk when it is down | The same wrong answer, during an outage |
| Trust a disk that is younger than some age | A backup can be as young, and it needs wall clocks |
| Require a majority of the last member list | The list is in the backup, and all disks may be restored |
| **Only a checked peer, a catalog read or an operator ends a hold; disks only veto** | Chosen. A cold start during a catalog outage now needs an operator |

The check moved into the head watcher. Its state is in the same atomic value as the lease, so no lookup can see a new lease with an old verdict, and the simulation runs the production gate.

## Details that were not obvious

- **A hold starts at the first observation, not at the start of the process.** Otherwise a node could obtain a proof, pause through a restore, and then read the backup. The same rule covers 30 s without a lease.
- **A catalog read must match the active version exactly.** "At least that version" was the first idea. But a restored store can publish a higher number from a build that was stored in the backup. For the same reason a resumed step gives no proof.
- **Catalog reads are not sent between nodes.** That would need clock conversions. The reader passes and then vouches, which is equivalent.
- **Serving nodes read the catalog too.** With proofs from indexers only, a cluster of serving nodes could not start on a current index, and every cold start would wait for an election.
- **Lookups wait only during the first 30 s.** A hold can last for days, and waiting lookups take admission slots from other indexes.
- **Cluster objects keep their old checksum line after the new envelope.** The earlier release replaces a head whose line does not match, which rebuilds the index. With the line, it sees an object that it cannot parse, and refuses lookups.

## A gap is not a restart

The first rule held an index after 30 s without a lease, as after a restart. Outside checks broke it in both directions (measured on `ddbfdf7`): a node that was paused for 5 s across an erasure and a restore served the erased rows, and a plain 35 s store outage refused everything while the indexers were down or the index was in a rollback hold.

The gap is now 3 s. The same check then fitted an erasure and a restore into 3.2 s, and a publication takes only 2.02 s, so after a pause any lapse of the 2 s lease counts. For a running node it does not, because a store that answers in 1.5 s would hold it forever. A third proof ends a gap: every indexer that the node knew is the same process and knows no newer version. **The model refuted that rule as first written, twice.**

| Counterexample | Change |
|---|---|
| Back up. Node A pauses. An indexer that A never knew joins, publishes an erasure, answers and stops. Restore. A resumes, finds its known indexers unchanged (or knows none), and serves the backup | A new leader sends every listed member a notice, and so does a coordinator that expires one. The proof needs the announced indexer too, and is void after an expiry |
| The indexer writes `pending`, and is paused before the reply. Another node activates it, answers and stops. Restore. The indexer is the same process, and knows no newer *head* | An indexer records a version before it proposes it. The proof needs a head with nothing pending, whose active version is at least that |

A paused process completes no TLS handshake, so it cannot read the notice of an indexer that has since stopped. Its kernel accepts the connection, though, so an aborted handshake counts as an expiry, and the proof waits 1 s after a pause for that queue to drain.

| Option for the first counterexample | Verdict |
|---|---|
| No third proof | Safe, but then every 3 s hiccup refuses a blocked index until an operator acts |
| The proof only for a node that was not paused | Refuses after a pause of the whole cluster during a catalog outage |
| Wait 10 s for the catalog first | The timer again: wrong whenever the catalog is down |
| Compare the head's modification time | Needs a header that writes do not return, and a filesystem snapshot keeps it |
| **Notices** | Chosen |

What remains is a node that no connection reaches while an unknown indexer comes and goes and the store is restored. It sees exactly what it sees in a plain outage, so no rule can serve in one case and refuse in the other. The guarantees list it as an assumption.

Measured with four nodes, a commit every 3 s and 16 outages of 5 s, half of them with a dead serving node: three nodes had answered 30-80 ms after the outage, against 10-60 ms on `ddbfdf7`, with no refusal. Simulated: 1,000 nodes all answer 160-280 ms after a store outage ends. Five nodes without a catalog, one of which has died, need 10-740 ms (median 70 ms), mostly for the next poll. Peers confirm from their lease instead of rereading the store, and a call to a dead peer costs 50 ms at first. Only the coordinator and four members ask the indexers and the catalog at once.

A node that finds the head lost under its lease now keeps the active version. Without the lease condition, the model finds a version that goes backwards. The first publication on such a head waits for the longer lease of the old proposer, which `ddbfdf7` does not know, so this needs format level 2.

## Version numbers after a restore

A new leader's first version was the wall clock in microseconds, to skip the numbers of a lost history. The history checker ran the new fault after a clock jump of 48 hours, and found 2,125 answers whose version named two snapshots (measured; the rows were right for their snapshots). The jump had left the versions ahead of the clock, so for two days a restore skipped nothing.

| Option | Verdict |
|---|---|
| Add the time since the active version's catalog read | No new field, but a resumed build has an old read time, so numbers repeat with correct clocks |
| Keep a constant offset in microseconds | One wrong clock leaves versions ahead forever, which matters when the store is lost |
| **Keep an offset, and advance by one for each millisecond while ahead** | Faster than any allocation, and the wall clock catches up |

A wrong clock between the backup and the restart can still repeat numbers, as can a head that was replaced in that interval while versions were ahead.

## Clock rate

Leases allow 1% between two clocks, and the docs asked operators to limit chrony, whose default slew rate is 8.3%. A margin of 17% would leave nodes without a lease for about 0.3 s of each publication (extrapolated). The lease clock is now `CLOCK_MONOTONIC_RAW`, which no daemon adjusts, plus the time spent suspended. It costs four clock reads instead of one. No test suspends a machine or slews its clock.

## Evidence

The model has two nodes, two commits, one restore, two restarts and one long pause: 8.6 million states, 5.1 million with a rollback of the table, and 20.3 million with an indexer and two pauses. Each broken variant has a counterexample: a disk vouches, a held peer vouches, a peer does not reread, an earlier catalog read counts, no hold after a pause, no veto, no notice, a restarted indexer counts, proposals are not reported.

## The hold as a state

A hold was an optional start time and an optional gap, of which one combination was meaningless, and its rules were comparisons in three files. `Hold` now has three states: `AtStart`, `AfterGap` and `Released`. Its transitions and its four decisions are pure, and the models set the enum where they set the two fields.

I left the watcher's suspension and the loading of its disk outside the enum. Both are independent of a hold, so one enum would have twelve states. The channel that announces a hold stays too, but no decision reads it.

The behaviour did not change: all models pass, with a counterexample for each planted defect, and so do 1,000 further seeds of both random simulations.
