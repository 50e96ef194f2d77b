# A fault test required recovery where the index must hold

**Found by** continuous integration.

**Symptom.** `test_promises_hold_under_overlapping_faults` timed out on a loaded machine. The index held, because the table's history since the served snapshot was deleted.

**Cause.** The test restarts all nodes while some writes are delayed by 7 s. No indexer led for 15 s, which is the retention of the test's table. A deleted history looks the same with and without a rollback, so the hold was correct.

**Fix.** The test measures the time from the stop of the last indexer to the next term. If that exceeds the retention less the 5 s between stored checks, it accepts this one kind of hold. After a shorter outage, or without an overlapping fault, a hold still fails the test.

**Tests.** The same test.

**Cost.** None.
