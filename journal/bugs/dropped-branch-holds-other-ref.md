# A dropped audit branch held the index of a ref that never moved (open after a restart)

**Found by** an independent check with PyIceberg. It was a regression of [an earlier fix](restore-ends-hold-of-reset-ref.md).

**Symptom.** A branch was created at the indexed branch or tag, got a delete, and was dropped. With `write.metadata.delete-after-commit.enabled`, the index then held as rolled back, also on a running node.

**Cause.** Without the metadata files, every unreferenced delete that forks from the ref was replayed as a former state of it. That replay only finds what was served before a restore, but it ran at every poll.

**Fix.** The leader omits those commits once the start check has ruled out a restore of the head, unless a veto is ahead of the ledger. The start check and the commands still replay them.

**What stays open.** These two histories give a starting cluster the same store, disks and table:

1. While all nodes are stopped, another branch gets the delete and is dropped.
2. The indexed branch gets the delete, which is served, and is reset. The store and the disks are restored from before that.

Only the deleted metadata files differ. A disk is no proof, because it can be as old as the backup. Exactness wins, so both hold. A rolling restart is not affected, because a peer proves the head.

**Test.** `test_a_dropped_audit_branch_causes_no_hold_on_a_running_node`, and the expected failure `test_a_dropped_audit_branch_causes_no_hold_after_a_restart`.

**Cost.** If a ref is reset between two polls of a running leader, and those metadata files are deleted too, the undone delete causes no hold. It was never served.
