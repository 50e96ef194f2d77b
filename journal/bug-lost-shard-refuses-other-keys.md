# A lost shard refused the keys of all shards

**Found by** an independent check of the index lifecycle.

**Symptom.** With included columns on an unsorted table, one shard lost its segments. Until the repair ended, every key got 503 for columns that are not included.

**Cause.** A shared page directory was stored in one shard, and a key needs those of many files.

**Fix.** Each is stored under a second key, whose hash has the other lowest bit. So one copy is in an even shard and one in an odd shard, after any split. A lookup probes the second only if the first is absent.

**Rejected.** Scanning the row group again during the lookup reads up to hundreds of megabytes, and has no indexed checksums to compare them with.

**Limits.** Files that 0.2.0 indexed have one copy until they are rewritten or repaired. Simultaneous gaps in an even and an odd shard can still refuse other keys.

**Test.** `test_a_lost_shard_refuses_only_its_own_keys`. As an expected failure it deleted three of four shards, which only a copy in every shard survives. That [grows with the square of the table](included-columns.md#page-directories). It now deletes two, and checks several keys' rows and refusals.

**Cost.** Twice the bytes of shared directories, which took about 5 KB a file. Release 0.2.0 recognizes the second key by its prefix, so it needs no format level.
