# Corrupted replies reported the index store as lost

**Found by** a recorded cluster under faults: half of all replies had a flipped bit for 11 s, and a node refused 301 lookups with the advice to run `format`. That command then replaced the intact `cluster/record`.

**Cause.** `read_object` called an object corrupt after five replies had failed their checksum, even if they all differed. Its callers replace a corrupt object.

**Fix.** It reports `Corrupt` only if all replies are equal, and equal to a further read in two ranges. Anything else is a failed read. That covers every caller, also the shard manifests and the placement. Equal replies alone were not enough: a fault can change the same offset of each reply.

A proxy that caches a corrupted copy still looks like a corrupt object, and no read can tell them apart. The heads, the leader object and the member list have their own comparison of six reads, without ranges.

**Test.** `test_format_keeps_a_cluster_record_that_is_corrupted_in_transit`.

**Cost.** Three more requests for an object that is corrupt.

`test_manifest_that_the_leader_receives_corrupted_causes_no_rebuild` waited until the leader had written the intact manifest again twice. That no longer happens, so it now waits for the reads of three verifications.
