# `min_snapshot_id` accepted a version of a replaced Delta Lake table

**Found by** an independent check, on real processes.

**Symptom.** A table was created again at its location, and got version 1. `min_snapshot_id=1` was answered from the old table's version 12, until the rebuild was published.

**Cause.** Versions were compared as numbers, without the table's id.

**Fix.** The served table's id must be that of a load of the log that starts after the request. A first attempt accepted a load of up to 1 s before, to save the wait. The original reproduction replaced the table within that second, and still got the old rows.

**Test.** `test_a_delta_version_is_not_taken_for_that_of_a_replaced_table`.

**Cost.** Such a lookup waits for a shared load of two requests, and up to 200 ms for its start. That bounds a node to 10 requests a second (computed). It is refused while the log is unreadable. `min_version` has none of these costs.
