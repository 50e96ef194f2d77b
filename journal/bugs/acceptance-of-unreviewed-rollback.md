# An acceptance covered a rollback that the dry run had not seen

**Found by** two independent checks of the operator's commands.

**Symptom.** The table was rolled back further between the dry run and `accept-rollback`. An erased key was served, and no command had listed it.

**Cause.** The two commands shared nothing: each compared the table as it was then.

**Fix.** The dry run stores the two snapshots that it compared in `ledgers/ID/review`. The acceptance fails unless the served snapshot is the same, and the head follows the reviewed one by changes that restore no row, so writers need not stop. The record has the ledger's epoch, so an acceptance ends its effect. A dry run that cannot list the keys stores it too, because it has then said that any key may be affected.

An acceptance without any dry run takes the table as it is, as in 0.4.0.

**What failed.** The first fix was an option, `--reviewed SNAPSHOT_ID`, which the dry run printed. It rested on "a dry run writes nothing", and left the documented command of 0.4.0 unsafe. It also named only the table's snapshot. The second check let the hold end by itself, had an erasure served, and rolled back to the same snapshot: the list was empty, and the acceptance returned the erased rows. The option is gone.

**Cost.** The acceptance replays the commits of the hold once more. A dry run without write access to the index store says so, and limits nothing.

**Test.** `tests/rollbacks/test_reviewed_acceptance.py`.
