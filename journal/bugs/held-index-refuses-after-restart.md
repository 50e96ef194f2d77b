# A held or blocked index refused every lookup after a restart (open)

**Found by** independent checks of the known issues and of invalid Delta Lake commits.

**Symptom.** A running cluster answers from the last snapshot of a held index, marked stale. After a restart of all nodes, it refused everything until an operator acted.

**Cause.** The only proof that a stored head is no backup was a version that has caught up with the catalog, which a held index never has.

**The fix that was undone** (`0bb05ef0`). A version was also proven if no leader can have published a later state of the table. The starting node replays the ledger, and needs one of these results:

| Result | Why nothing later was served |
|---|---|
| The hold and the cursor that a leader stored while its own head was proven | That leader knew the last passed state, and the same hold still follows it |
| The direct child of the served snapshot restores rows | Every earlier replay met that commit first |
| Every later commit of a Delta Lake log is invalid | None was readable |

A hold that a readable file would end never counts. The root's optional field `is_hold_final` records the first two results. The proof leaves the lag unknown.

All three assume that a backup is newer than the last acceptance. A violation used to be harmless unless the table was rolled back too, and would now serve every row that was erased since. So each node that the cluster has had must also reply that its disk has nothing later. A disk proves nothing by itself, but it can still refuse.

**What failed.** I first took any stored hold for a proof. But the first leader on a restored store stores a hold within a second, too. A rejected commit must be the direct child: after a gap, an expired erasure can precede it.

**Why it was undone.** An independent check made each of the three results return erased rows after a restore of the index store, with no assumption violated. A refusal is the lesser bug.

| Result | Counterexample | A possible repair, not built |
|---|---|---|
| The same hold follows | A `gap` ended when its files were recovered. A later gap has the same message | Store the end of the table's history with the hold |
| The direct child is rejected | It was a commit of a dropped branch, which no earlier replay had met | Require an ancestor of the ref's head |
| All later commits are invalid | The erasing commit was truncated after it had been served | None: an error does not show that it was always there |
| No disk has anything later | At another `index_store` URL, a disk replies without its veto | Count such a node as absent |

**What no such proof covers.** Exactness wins over availability in these cases, because each has a second history with the same inputs.

| Ordinary history | The one that looks alike |
|---|---|
| An append, a compaction and an append expire during a restart | The compaction erased a key and was served, and the store and the disks were then restored. So the older snapshot may not be served. Or the first append added a removed file again, and the compaction copied it. So the newer one may not |
| A tag moves over such commits | The same second history of the table. A running node serves the older snapshot |
| An export that is older than the retained history is imported after the first `format` | The store was lost, and that file was served and removed before the `format` |

I considered two narrower proofs, and built neither. If the table never removed a file, the expired appends cannot restore one. But a later append can add their own unknown files again, and a store's times in whole seconds do not tell those from new ones. The sizes in summaries identify a lost file only if its commit added no other, and only while the table's first metadata files exist. For a tag, a ledger of `main` could check the commits while they exist. That needs a second ledger for each tag, and does not help if they expire between two polls.

**Test.** The expected failures `test_an_index_that_is_blocked_at_an_invalid_commit_answers_after_a_restart`, and those in `tests/rollbacks/test_known_holds.py`.
