# `verify --key` says `erased` although a current manifest is lost

**Found by** an independent review of this round's fixes.

**Symptom.** The missing manifest listed an imported file outside the table's location, in which a position delete hid the key.

**Cause.** A deleted manifest counted as expired, and its files as orphans, which are found only in known directories. The count of live rows used to fail on that manifest, but it [now runs](verify-never-ends-on-a-large-live-table.md) only if a file has the key.

**Fix.** A manifest or manifest list that was missing, and that the reloaded table's current snapshot still has, gives `unknown`.

**Test.** `test_a_lost_manifest_of_the_current_snapshot_is_not_searched`.

**Cost.** One more load of the table and its manifest list if metadata expired during the search.

**Limit.** A missing manifest of another snapshot still counts as expired.
