# Merged segments took every descriptor while they awaited their upload

**Found by** an independent check of the [descriptor budget](segments-exhaust-descriptors.md).

**Symptom.** With 512 shards, a limit of 512 and uploads of 500 ms, a node reached its limit and logged "Too many open files" 180 times.

**Cause.** A merge released its permit before its upload, so every shard could hold its output and the upload's copy of that descriptor. A download likewise created its file before it waited for its turn.

**Fix.** Uploads and downloads each get a 64th of the limit. A merge keeps its permit until its outputs fit. The shares are separate, so that a store that refuses writes does not stop the loading of shards.

**Test.** `test_segments_that_await_their_upload_keep_few_descriptors`. The bound of downloads has no test of its own.

**Cost.** At most a 128th of the limit in shards upload at once: 8 at a limit of 1,024.
