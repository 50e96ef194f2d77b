# Segments took every descriptor

**Found by** an independent check of limits.

**Symptom.** With 4,096 shards and a limit of 4,096, a node answered no lookup after its first merges.

**Cause.** Each cached segment kept its file open, outside any budget.

**Fix.** Segments get an eighth of the limit. A further file is mapped and closed. It is read with `process_vm_readv`, so a truncated file or a disk error is an error and not `SIGBUS`, and its pages are unmapped again, so that they do not count as the node's memory. Beyond 32,768 mappings, or where that call is forbidden or missing, a file stays open as before.

| Rejected | Why |
|---|---|
| A cache of open files | An older version reads a segment after its file is unlinked. A node without `--data-dir` gives its files no name, so that a killed process leaves no key |
| Copying the excess into one unlinked file | It doubles the disk space |
| Leaving the excess to probes of the store | Those are late, and the shards would not be merged or purged |

**Tests.** `test_segments_beyond_their_share_of_descriptors_are_served`, `an_unlinked_file_is_readable_and_a_truncated_one_fails`.

**Cost.** None within the share, which is 65,536 files at systemd's default hard limit. A read of a mapped file takes a page fault and three more system calls, and its scans do not evict their pages from a scarce cache.
