# Voters: a publication for which no lookup waits

## Problem

The budget for late lookups is 0.6 s of traffic a minute, and a healthy cluster uses half of it. Four waits came from publications.

| Which lookups | Waited for | How long |
|---|---|---|
| All, from the end of the leases | The write of the activation, and then a read that shows it | One write. 1% of writes take 0.2-1 s, which is one minute in eight at a commit every 5 s (computed) |
| All, if the leader stopped with a version pending | Another node's timer, rank, read and write | 0.25 s (simulated), and 0.5-1 s on real processes (measured) |
| All in the last 1.2 s of a publication, where a `Date` is too coarse | A call to a reader, its next read, and the reply | 2 ms on average over all lookups (simulated). On real machines 24% of lookups waited, and the reads were throttled (measured) |
| Above 32 nodes, some at any time | The same, because a relayed lease has no `Date` proof | |

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Activate at an announced time | A [frozen guest](frozen-guests.md) cannot tell the time, and the head would not change for it to see |
| Let a read of the pending head confirm the old version | It has no waits, but serves a backup that is restored within 2 s of the activation |
| Several nodes write the activation at the leader's time | That hedges the write. Drift margins, a write and a read still leave about 0.1 s in a failure (computed), and the readers stay |
| Align the activation with the store's seconds | 0.2 s of skew remain, and it needs one clock for all endpoints |
| Small groups of voters, all of which must accept | Any two slow nodes of one group stall the cluster |
| **One majority of voters for each proposal** | |

The change of version needs an event that both a reader and the activator can see. A write to the store is slow and has one writer. A majority takes one round trip, and has no node that matters.

## Rules

`head/quorum.rs` and the crate's README have them. Three were not obvious.

- **Voters belong to one proposal.** The leader enrolls them just before it, so there is no reconfiguration, and a frozen zone is left out of the next one.
- **The cluster must publish without them**, so a write activates the version after 4.2 s. Votes therefore only extend a lease, and a store's reply must still show that the extension has not ended. A `Date` can, because 4.2 s leave room for its resolution.
- **Votes also end 2 s after the node's last read.** My first draft had only the 4.2 s. A restored head can publish another version, with other voters, in 2 s.

Every node calling five voters would be 48,000 calls a second for each, at 240 nodes. Collectors bring that to 1,700.

A busy node now also reads the head itself, four times a second. With two, the age of a lease, the `Date`'s resolution and the prediction added up to just over 2 s, so even an idle table sent some lookups to the readers.

## A cached answer still takes a store's round trip

Suppose that replies from some set of nodes sufficed. Freeze that set and the asking node with their clocks. The others cannot tell that from a lost zone or a replaced cluster, and must publish an erasure. The set resumes, and confirms the erased rows. So only a store can be the witness, and its reply must follow the request. The model has this counterexample as `VotesAreWitness`. Such an answer waits for the fastest of the concurrent reads, so it is never late.

## The model

`tests/model/voting.rs` calls the production functions, with freezes, a restarted voter, restores and a lost head: five instances, 4.2 million states. Each of ten broken variants has a counterexample.

- The variant without the 4.2 s had none at first. The model's reader always asked for the acceptance itself by then. A node behind a collector does not, and now the model's reader never does.
- The first version had 63 million states. Most were reads by the acceptor that no later step used.

## Results

Simulated (`tests/simulation/voters.rs`): three zones, 500 lookups/s a node, round trips of 2-6 ms, and the fault at a random moment of a publication. Late is the traffic whose confirmation takes over 60 ms, in the 5 s after the fault. There were 20, 10 and 2 seeds for the three sizes. Each cell is before, then after. The votes and the node's own reads were not measured apart.

| Nodes | Fault | Late, ms of traffic | Mean wait after the data read, ms | Peak reads of the head a second |
|---|---|---|---|---|
| 6 | None | 0, 0 | 1.91, 0.00 | 215, 43 |
| 6 | The leader's zone freezes | 248, 0 | 9.45, 0.00 | 408, 36 |
| 24 | None | 0.1, 0 | 2.03, 0.01 | 455, 149 |
| 24 | The leader's zone freezes | 253, 0 | 9.60, 0.01 | 611, 94 |
| 24 | It is killed | 246, 0 | 9.03, 0.01 | 503, 98 |
| 24 | The store refuses writes | 1,181, 0 | 152, 0.01 | 1,813, 172 |
| 240 | None | 0, 0 | 2.17, 0.12 | 3,175, 1,281 |
| 240 | The leader's zone freezes | 262, 0 | 8.84, 0.13 | 1,878, 797 |
| 240 | Messages of a sixth of the nodes take up to 100 ms | 189, 89 | 4.54, 1.24 | 3,176, 1,279 |

The last row includes the slow nodes' own lookups. Without them, none is late, and the wait is 0.15 ms. Index GETs for each lookup are 0.014-0.018, and calls 0.2-0.3, at 6 to 96 nodes.

On 15 real machines under commits, the confirmation's part of a late lookup fell from 6.6 to 1.2 ms (measured, one run each, and the second build had other changes too).

## Cost

- A voter that shuts down first casts its vote, which takes up to 2 s. Otherwise two quick restarts could remove two of three voters.
- If most voters fail within the 2 s of a publication, lookups wait up to 4.3 s (simulated), where the leader's failure cost 0.25 s. With two zones, one of them has the majority.
- A node that reaches the store but no peer waits for 1.4 s of each publication, or 2.1 s without `Date` headers, and formerly up to 0.7 s (computed).
- Two nodes have no voters, because either's failure would cost that wait. They, and a cluster with a node of release 0.3.2, keep the earlier rules, so that code stays.
- Without `Date` headers, as on GCS and Azure, every lookup still needs a shared read.

## Tests that changed

Three simulations depended on their random streams. `wait_until_stable` took a deposed publisher's last version for a stable cluster, which also fails before this change, with seed 1209. The outage test assumed that no lookup of the workload holds the one trial. A paused node could receive a later head from a long poll, and then rightly rejected the backup that the test expected it to hold.
