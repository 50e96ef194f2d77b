# A node with thousands of new shards never merged or purged

**Found by** an independent check of the limits.

**Symptom.** With 4,096 new shards on a node, no merge was committed, an erased key outlasted `purge_deadline`, and nothing was logged or counted.

**Cause.** A shard's first merge confirms the head. It read the head through the queue that all shards' manifest reads share, and the read's timeout of 3 s included the wait. The error counted as "no head", the merge was skipped, and the shard read its manifest again, which kept the queue full.

**Fix.** The merger asks the node's head watcher, as its other check already did. Concurrent callers share one read, which a longer timeout or a second queue would not give: thousands of shards would read one object. The replica's collector had the same mistake, and now reads the head outside the queue.

Counting skipped merges would report this cause only. `lakeseek_purge_overdue_shards` measures the promise instead: the supervisor, which does not depend on the merger, counts the shards with a version that is not purged after 75% of the deadline. `LakeseekPurgeOverdue` is critical.

**Cost.** None on the lookup path. The count starts again at a restart.

**Test.** `tests/indexing/test_merging.py`.

The watcher also knows a version that a read has activated while the store refuses writes of the head. Its shards are now merged and purged too, so `a_pending_generation_is_not_collected_while_the_store_refuses_its_activation` failed: it required the version's deltas. Accepting merged segments in their place made it miss its original bug in 4 of 11 runs. It now makes the merges fail, and requires all deltas as before, which found that bug in 10 of 11 runs.
