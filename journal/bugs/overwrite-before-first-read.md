# An overwritten file was served although the node's inputs showed the change

**Found by** an independent check of the manual's assumptions.

**Symptom.** A data file was overwritten with other rows of equal size, and key 7 got another key's rows. In one case the keys contradicted the manifest. In the other, one index refused the file while an added index served it.

**Cause.** A contradiction of bounds was only recorded as a sign of an unreliable writer. Fingerprints passed between the generations of one index, but not between indexes.

**Fix.** A file that contradicts its bounds *and* is newer than its commit is unreadable. Either sign alone is ordinary. The commit is the one that added the file: the current snapshot would let any later commit hide the overwrite, and the data sequence number is older than a compaction's files. The file must also be newer than that commit's manifest list, which covers a writer with a slow clock. Such a file does not mark the table's bounds as wrong, or its retry would have no bounds to contradict.

A build without a version takes the fingerprints of the table's other indexes.

**Tests.** `test_overwritten_files.py`.

**Cost.** One or two HEAD requests for each file with wrong bounds, in the first step that meets one. A backfill holds the other indexes' trackers, at 32 bytes for each file, and checks each file's ETag, or reads it twice if it is below 1 MiB, local, or has another ETag.

**Limits.** Indexes of one reference that both have a version do not exchange fingerprints: that would take a pass over all files at each commit, for the seconds between their reads. [Expired commits](overwrite-after-expired-commit.md) and [rewrites](rewrite-copies-overwritten-file.md) followed, and then [one rule for all indexes](overwrite-verdict-belongs-to-bytes.md).
