# Removals were lost with the index store

**Found by** the author of the hold for files that are added again.

**Symptom.** A file was removed, its snapshot expired, and the index store was lost. When the file was added again, its erased rows were served.

**Cause.** The hashes of removed paths were only in the index store.

**Fix.** The leader also writes each run of hashes to its disk, and the other indexers copy it. A node stores a run again if the store lacks it, and no later run has absorbed or evicted it. The leader lists the runs before each publication, so a disk that returns late counts from then on. Earlier metadata files of the table are searched too.

**Cost.** One LIST for each publication, and at most one a second for all indexers together. Each indexer's disk has 9 bytes for each remembered file.

**Test.** `test_a_removed_file_is_remembered_after_an_expiry_and_a_lost_store`.
