# The first load of a joined index outlasted its segments

**Found by** an independent check with 36 nodes, 256 shards and a `purge_deadline` of 60 s. Restarted nodes refused joins for minutes: 5,313 of 18,232 replies, because a segment "does not exist" or the version "is below the shard's floor". No answer was wrong.

**Cause.** A load reads the manifest and the segments of every shard at one version. It read 8 at a time, and paused while it added their records. A merge keeps the replaced version and segments for 5 s, and each changed shard merges every 2 minutes. With hundreds of shards, one merge during the load ended it, and the next attempt started over.

**Options.** Repeating only the failed shard cannot help once its floor has passed the version. Loading each shard at its own floor, and choosing the version last, would need memory for entries of removed files.

**Fix.** 128 reads run at once. Segments are read from the smallest on, in batches of half of `max_resident_size`, before their records are added.

| First load with default timings, the emulator's 15-40 ms and a commit every 4 s, measured on a busy machine | Runs |
|---|---|
| 16 shards, before | 1.3 s, 0.4 s |
| 1,024 shards, before | Twice no success within 40 s; 17.7 s, 18.9 s |
| 1,024 shards, after | 2.5 s, 2.6 s |

**Test.** `inventory_of_many_shards_takes_one_round_of_manifests_and_one_of_segments` takes 33 s of virtual time with 8 reads at once, and must take under 8 s.

**Limit.** At 4,096 shards the manifests alone should take about 4 s (extrapolated), so a load can still need several attempts there.
