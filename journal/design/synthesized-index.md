# The synthesized index

## Problem

The real indexer scans 0.45-0.6 GB of the [virtual table](virtual-table.md) per CPU-second, so 9 PB take over 4,000 core-hours (computed). Creating that table took 15 minutes on one core (extrapolated from 46 us for each manifest entry). A cluster of 800 cores costs 13 core-hours for each minute that it waits.

Figures are measured in single runs of the `bench-dev` profile, on a machine that was overloaded by other work, unless they are labelled otherwise.

## Entries

The real indexer scans one file of each of the six shapes. Another file of a shape differs only in its keys, its path and its checksums.

A CRC is linear. A range's checksum is a constant, plus a factor times the listener's id, plus another times its mask of `ms_played`, modulo the CRC's generator. The factors follow from the offsets of the patches, and the constant from the scanned file. The same holds for column boundaries. A file's fingerprint is linear too, but swaps bytes, so it is a 64 x 32 bit matrix for each listener. It has to be right: an erasure compares it whenever a HEAD fails.

| Way to a key's 833 row groups | CPU for each key |
|---|---:|
| Compute the bytes, and their CRCs | About 10,000 us (computed from 2 GB/s) |
| Derive one `Entry` for each row group, with its boundaries, and add it to the builder. Before runs existed | About 2,400 us: 9.5 s on 6 cores for 23,856 keys |
| Copy the template's runs, with new checksums | About 55 us, of which 38 in the multiplication |
| **The same, with a product table for each listener** | **24 us**, with the upload |

The copy needs two functions in `lakeseek-index`, `list_runs` and `add_run_copies`. No node calls them. Everything else goes through `SegmentBuilder` and `merge_segments`.

Patching a key's encoded body would be faster still, but the benchmark would need to know the format. The comparison below already costs more than the shards.

## Metadata

| Option | Result |
|---|---|
| Join the cluster as a worker that answers batches without scanning | Not built. It depends on private messages, and the leader would write and merge 1.5 TB of deltas |
| Let a node index the empty table, then edit its objects | Not built. The ledger would replay the base commits, and the head has no way to skip file ids |
| An import command in the product | Rejected: a special case for a benchmark |
| **Act as the first leader, with public functions** | Chosen. `format_store`, `FileTracker::diff`, `Cluster` and `Publisher` write the record, ledger, tracker and head. The nodes see a cluster that has restarted |

The version has no ledger position, so the nodes' leader publishes another at once. It is activated only after every shard is stored, because a shard without a manifest is a valid empty shard.

The code is a crate of its own. The oracle's crate then still depends on no code of the index, and need not be rebuilt after each change of the server.

## The comparison

Workers run the real indexer on a random 0.1% of the files, and at least one of each shape. An emulator in its own process serves them, so they cross no network. The fingerprint, and the file record and entries of every key, must equal the synthesized ones. It found one mistake: the indexer records no ETag of a file below 1 MiB.

It compares what is passed to the shard's merge, not the stored shard. Lookups check those, with the CRC of every range that they read.

## The queue

The first design gave each host a fixed share, by its cores, and any failure ended all of them. That worked twice on 45 machines, and [failed three times](../measurements/where-the-time-goes.md) on 381. On 45, the median host was done after 182 s and the slowest after 237.

| Option | Result |
|---|---|
| Fixed shares with retries | A dead host still ends the run, and all wait for the slowest |
| Claims as conditional writes in the store | Not built. Near the end, 300 hosts would each try all 25,000 tasks |
| **A queue in the coordinator, over TCP** | Chosen. Workers need no number, and may join or die at any time |

A closed connection or an error returns a task to the queue, and the twelfth error of one task ends the run. Once the queue is empty, a task that has taken twice the mean is repeated. At most two repetitions upload to one emulator at a time: if that emulator is what is slow, repeating all its 41 shards would fill its disk.

Only the coordinator writes shard manifests, so a late worker cannot undo a node's merge. The planned version is stored, and a second coordinator skips the shards that have a manifest. It repeats the comparisons.

With the replies to 40% of the uploads' starts and completions lost, and 15% of the parts refused and 20% of their replies lost, 16 shards took 9 failed attempts and 4 s, and left under 1 MB of parts in each emulator. A test kills the coordinator and one worker, and stops another.

## Serial phases

| At 9 PB | Before | Now |
|---|---|---|
| Emulators start | 30 s | The primary's 9-15 s. The others start meanwhile |
| Creating the table | 25 s | The same, with the emulated latency off |
| Templates, 95 CPU-seconds on each host | After that | Meanwhile. The hosts are idle then, so sharing templates would gain nothing |
| From the table to the plan | 86-89 s with the templates | **0.6 s**, in both of two runs |
| The tracker and the ledger | Before the shards | Beside the shards. 145 s on a busy machine, on which creating the table took 60 s |

The plan needed the file ids, which the tracker gives in manifest order. So they are predicted from the manifest list and the 15 manifests of recent files, and the tracker confirms each id, path, size and partition before the publication. It did for all 20,548,216 files. Its diff runs on one thread, and is now the longest serial step.

**Wrong guess:** that the publication took 67 s. That was the time after the coordinator's own share, which includes the wait for the slowest host. Publishing takes 2.3 s, which is one lease.

## Manifests

The `iceberg` crate writes the first manifest. The others copy its header, and their entries are encoded directly, at 2 us each. One snapshot adds them all. Encoding with the crate on 8 cores would still have taken 2 minutes (computed).

## Cost

| CPU-seconds | |
|---|---:|
| Each process, for its templates | 95 |
| Shards, for each PB | 1,150 |
| The comparison, for each PB | 1,400 |
| The coordinator's tracker, fingerprints and ledger, for each PB | 25 |

So 9 PB take 6.5 core-hours, and 9 more for the templates of 350 hosts (extrapolated). The templates are built while the hosts would otherwise wait for the coordinator.

| 9 PB, with 20.5 million files and only 200 keys in each of 4,096 shards | |
|---|---|
| Creating the table | 39-43 s, 4.5 GB of manifests |
| File ids and fingerprints, on 8 cores | 79 s. With `brief` latency they had not ended after 170 s, so the script turns it off |
| The ledger, meanwhile | At most 105 s; 462 MB |
| Memory: coordinator, writer, emulator | 6.0, 2.4 and 4.3 GB |
| The writer's changes | On schedule, with 0.3 cores. An append or rewrite takes 0.5 s, and 40 erasures 4 s |
| A two-core leader | Its first version within 17 s. 2.2 GB at the start, and 2.5 GB after 2 minutes of changes |

Twelve shared cores indexed only 2.6 of those changes' 5 GB/s, so that run says nothing about freshness.

The largest complete index on one machine was that of 16 TB: 2.6 GB, synthesized in 29 s on 14 cores. Three nodes answered 112,717 lookups through appends, rewrites and an erasure, with none wrong or refused. The machine was too busy for their latency to mean anything.

On 24 nodes and their emulators and generators, 900 TB took 209 s and 2.6 core-hours. The hosts stored their shards in 60-140 s. That was before the product tables, and each upload passed through one emulator to another. Uploads now go to the [owner](emulator-partitions.md).

## Wrong guesses and limits

- The multiplication was expected to take 5 ns. With `array::map`, which that profile did not inline, it took 45.
- The fingerprints were expected to vectorize. A branch for each bit made them 29% of the coordinator's CPU time.
- An abandoned upload keeps its parts on the emulator's disk until the emulator restarts.
- An emulator has the only copy of its shards, so its loss still ends the run.
- A shard starts as one segment that has just been purged. So no full merge falls due in a run of minutes, and probes begin with fewer segments than in a long-lived index.
