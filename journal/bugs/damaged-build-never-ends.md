# A first build never ended after the loss of one of its objects

**Found by** the random simulation, and repeated on real processes by an independent review.

**How it showed.** A value object of an unpublished build was lost. Each purge of the build then failed with `cannot merge deltas`, also under a new leader. The index was never served, and the build's erased values stayed stored. A corrupt delta or value object had the same effect, and a lost delta had it until the next change of leader.

**Cause.** Only a new leader checked a build's objects, and only that its deltas were listed. A failed purge was always retried with the same inputs. An unpublished generation has no replica that could repair them.

**Fix.** A worker's error names the missing or corrupt input of a merge. If that is the last of a purge's four failed attempts, the leader discards the build and starts again. A build that ends without a purge is published, and its replicas record the gap as before.

**Rejected.** Adding value objects to the listing check: it misses corrupt objects, and needs each delta's metadata.

**Test.** `a_build_whose_purge_finds_a_damaged_object_starts_again`, for lost and corrupt deltas and value objects.

**Cost.** The whole build is repeated, also if replies are corrupted in transit for every node that tries the purge. A worker of 0.4.0 does not name the input, so the purge is retried until its last attempt runs on an upgraded node.
