# An unreadable manifest delays all later deletes (open)

**Found by** an independent list of the exceptions to the promises.

**Symptom.** A commit has a manifest that is corrupt or missing. The index reports `unindexable_snapshot` with its path, and serves the previous snapshot as stale. No later delete is applied until the manifest is restored, or leaves the table.

**Why it is open.** An answer has exactly the rows of the snapshot that it names. The manifest is the only list of its files, so no reader knows that snapshot's rows. Applying only the later deletes would answer from a snapshot that never existed. Publishing the new snapshot would refuse every key that the manifest may have, which is all keys unless the table is partitioned by the key. No change was attempted. A caller that prefers a refusal sets `max_lag_ms`.

**Test.** `tests/test_unreadable_manifests.py`. The case in which the manifest stays unreadable is expected to fail.
