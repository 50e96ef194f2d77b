# A shard was never repaired after its manifest and value objects were lost

**Found by** the indexer's simulation, after a change to indexing moved its schedule.

**Symptom.** After the index store was lost, one shard logged `shard maintenance failed` without end, and its lookups were refused.

**Cause.** A replica without a copy kept asking its peer for a repair. The peer's merger runs a requested repair before it reads the manifest, and each repair failed on a lost value object. So the merger never read the manifest again. Damage counts only under an unchanged manifest, so the loss was never confirmed.

**Fix.** After damage that it could not confirm, the merger reads the manifest before the next repair.

**Tests.** Seed 9 of `answers_are_exact_under_faults_and_the_cluster_recovers`.

**Cost.** Such a repair waits for one more attempt.
