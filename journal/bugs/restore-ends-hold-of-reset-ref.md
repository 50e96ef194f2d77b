# A restore ended the hold of a reset branch or tag

**Found by** an independent check of the manual's assumptions.

**Symptom.** An erasure on a branch or tag was served, the ref was set back, and the index held. After a restore of the index store, a node on a new disk served the erased rows as fresh. A table of format version 1 did the same on `main`, once PyIceberg had expired the erasure.

**Cause.** Only `main` has a snapshot log, and the planner took an empty log for "nothing happened". In version 1, no sequence number shows that expiry has cut entries out of the log. The earlier metadata files had every state in both cases.

**Fix.** Unless the planned commits account for every sequence number, the ledger reads the metadata files back to the one that it last checked, and replays the ref's state in each. Such a ref's `log_entry` is its snapshot with the file's `last-updated-ms`, so no format changes. A ledger of 0.4.0 has no such entry, and reads back to its `last_sequence_number`.

If those files are deleted, it replays the unexpired commits that fork from the ref, are on no ref, and may remove rows.

**What failed.**

- Holding whenever the files are gone and a number is unaccounted for, as the finder suggested, would hold every index of a branch beside a busy `main` with `delete-after-commit`. I did not build it.
- Sequence numbers cannot end the search: a tag can move to an older commit of `main` and back without taking a number.
- My first version replayed every commit that is on no ref. The test for ordinary use then held a tag because of a staged append, so appends are exempt.

**Test.** `tests/rollbacks/test_hidden_commits.py`: `test_the_reset_of_a_ref_holds_after_a_restore_on_new_disks`, `test_an_expired_rollback_of_format_version_1_holds_after_a_restore`, and `test_unseen_commits_of_other_refs_cause_no_hold`.

**Cost.** An index of version 1, or of a ref beside which others get commits, reads each metadata file once more, up to eight at a time and 4,096 in one poll. A reset between two polls now holds, as on `main`. So does a staged delete on the ref's snapshot, if the metadata files around it were deleted [while no node ran](dropped-branch-holds-other-ref.md). A reset that 0.4.0 accepted holds once more after the upgrade, unless the table has had a commit since.
