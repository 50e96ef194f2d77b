# Placement by ranges, loaded before they are routed

## Problem

Release 0.3.2 placed each shard by rendezvous hashing over the member list. That had three costs at 4,096 shards.

- A node's shards were scattered over every delta, so it read one range for each shard.
- Placement changed with the member list. Clients learned of new replicas after 5 s, loaded or not, and nobody asked the previous ones. Those keys fell back to probes of the index store.
- Six seconds of silence moved a node's share. The loss of a zone made the other two load half as much again, just when they had its lookups.

## Which ranges a node gets

A shard at fewer bits is a contiguous run of key blocks, so "ranges" need no new format. Computed with the real functions, for 240 nodes in three zones and 4,096 shards:

| Option | Contiguous runs per node | Fullest node ÷ mean | Moved by one join ÷ its share | Index moved by the 257th node |
|---|---:|---:|---:|---:|
| Rendezvous hashing of shards (0.3.2) | 50.5 | 1.11 | 1.53 | 0.6% |
| The same function, of 4 ranges per node | 12.7 | 1.17 | 1.47 | **52%** |
| **A table**, nodes joined one by one | 7.1 | 1.02 | 0.95 | 0.6% |
| The table, nodes joined together | 1.8 | 1.02 | | |

The second option is one changed argument, and has no state. But the range count doubles with the node count, and half of the index then moves. It also cannot keep the ranges of an absent node, since a node that starts meanwhile never saw it. One range per node, by rank in its zone, was not built: a join would shift every boundary.

So the coordinator keeps a table, and derives each one from the last by moving ranges from the fullest node to the emptiest. It prefers the move that leaves the fewest runs. The table is a hint: if it is lost, data moves and no answer changes.

The first balancer tried every receiver against every range of a donor, although with three zones two thirds can take none. Growing from 3 to 1,000 nodes in one step took 58 s in a test build on a busy machine. Skipping those zones made it 13 s, and the loss of one node of 1,000 takes 50 ms. It runs on a blocking thread.

## Who has loaded what

| Option | Why not |
|---|---|
| A fixed delay, as in 0.3.2 | Loading takes between milliseconds and minutes |
| Statuses in heartbeats, and the result in their replies | Each reply and each renewal of the leader object would carry all reports, and a change would take 2 s |
| The replies to the leader's preload request | An idle table has none, and a cluster without an indexer neither |
| **One held call from each node to the coordinator** | Chosen. It carries only what changed. Changes are spaced by 4 ms per member, which bounds the coordinator at 250 replies a second |

A report lists positions, not shards. A split parent therefore covers its children, and a node retains it until each child is loaded, here or on its new node. A shard leaves the report after 3 s without the active version. Without that tolerance, every straggler of a publication would change the topology twice.

A retaining node ranks after the assigned ones, and so merges if none of them does. Otherwise a successor with a full disk would stop the purges of its range. Ranking the loaded nodes first was rejected: after a backfill each replica would briefly be first, and all would run the same full merge.

## Absent nodes

An absent node stays in the table for `rereplication_delay`, and a new node of its zone takes its ranges over. That also covers a zone that returns with empty disks and new ids. "All nodes of the zone are absent" is the wrong test for a lost zone: the first of 80 nodes to return would get the whole replica. So the delay does not run while more than half are absent.

A range whose owners are all absent gets one substitute at once, because nothing else would purge it. Every node computes that substitute itself, and the table does not change. So a cluster that restarts finds its ranges on its disks.

## Loading from peers

Not built. 15 GB in parts of 8 MiB are 1,800 requests, or 7.5 a second at the paced 64 MiB/s of a two-core node, which takes 4 minutes (computed). A node's share of the index store's limit is 367 a second. Peers are in the other zones, where they carry the lost zone's lookups, and their bytes cross zones.

Downloads used to share eight request slots with the deltas, and four permits with every routine adoption of a manifest. A node that loaded a new range would have lagged on its old ones. They now have slots of their own, and only first loads queue.

## With release 0.3.2

Below format level 6 there is no table, and the old function places the shards, because nodes of 0.3.2 compute it for their probes. The first table waits for every node's report, so the switch is an ordinary move. It moves most of the index once.

[The measurements](../measurements/many-shards.md) are separate.
