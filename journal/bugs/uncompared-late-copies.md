# A late indexer's served files cause no hold in three cases (open)

**Found by** an independent check of the fix in `acceptance-and-late-files.md`.

**Symptom.** A delete file erases a key, and a second indexer stops. The file is dropped and expires, and the index store and the leader's `served-files` are lost. When the second indexer returns, both nodes keep serving the erased rows as fresh. Release 0.3.1 does so in all three cases.

| Case | Cause | Expected failure in `tests/rollbacks/test_uncompared_copies.py` |
|---|---|---|
| An append was rolled back during the outage, and that hold was accepted. The dry run listed 0 keys | `is_uncompared` skips the comparison for the accepted snapshot, which the dry run compared only with the logged one | `test_an_accepted_rollback_of_an_append_does_not_cover_a_dropped_delete` |
| An earlier drop of the file was accepted, and the file was committed again | `has_later_acceptance` covers the path even after a later version has served the delete again | `test_an_acceptance_does_not_cover_a_second_drop_of_the_delete_file` |
| Release 0.3.1 led after the rebuild | It drops `uncompared_versions` from the index store and from its disk | `test_a_late_copy_is_compared_after_a_leader_of_release_0_3_1` |

**Fix.** None. The README and `docs/internals/indexing.md` describe the cases.

- First case: comparing all late files was tried for `acceptance-and-late-files.md`, and made nodes refuse right after an acceptance. Not tried: recording in the acceptance whether the dry run had the served files, which needs a new stored field.
- Second case: `served` does not know which delete files a version has. Not tried: having the leader remove a path from the acceptances once it is live again, in a way that older copies do not restore.
- Third case: not tried. The ranges would need an object that release 0.3.1 does not rewrite.
