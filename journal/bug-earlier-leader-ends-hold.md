# An indexer of 0.2.0 ends a hold during an upgrade (open)

**Found by** an independent check of upgrades.

**Symptom.** One table lacked a data file, so the upgraded leader passed leadership to a 0.2.0 indexer. That followed another table's dropped delete file, and its rows returned. Release 0.3.0 does the same.

**Cause.** 0.2.0 has no such hold, and the transfer does not consider the successor's release.

**Fix.** None was attempted, for lack of time.

**Tests.** None yet.

**Cost.** None.
