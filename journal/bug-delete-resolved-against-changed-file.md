# A delete was resolved against changed bytes

**Found by** an independent check of the core.

**Symptom.** After an indexed file was overwritten or damaged, a delete of its rows was lost for good, and its removal did not purge its values.

**Cause.** Later tasks read the file again, and compared nothing with what had been indexed.

**Fix.** The file tracker keeps a checksum of each file's footer and pages, and one of its ETag. A task first compares the ETag, and otherwise the contents. The ETag alone was rejected, because a restored copy can have another one. A changed file fails a delete, which is retried, and does not count as scanned in a removal.

**Test.** `tests/test_changed_files.py`. `tests/test_upgrade_audit.py` has the known issue of files that 0.2.0 indexed.

**Cost.** 8 more bytes for each tracked file, in frames that 0.2.0 ignores. One HEAD to index a file of 1 MiB or more, and one more request for each later task. A local file is read whole for each later task, because an independent check showed that its ETag misses damage on the disk. Files without a fingerprint stay unchecked.
