# A job that cannot reach the index store never commits beside another writer

**Found by** an independent review of this round's fixes.

**Symptom.** The index store accepted connections and never replied, and another writer committed every 2 s. Neither `write` nor `optimize` had committed after 80 s. Release 0.4.0 is not affected.

**Cause.** The [check of the catalog's address](jobs-commit-to-retired-catalog.md) waited 10 s between the load of the table and each attempt, which therefore always lost.

**Fix.** After a failed read of the source record, the checks pass without a read for six times its duration. Checking before the load would not suffice: the wait would still lie between `optimize`'s view of its inputs and its commit.

**Test.** `test_a_silent_index_store_does_not_delay_a_commit`.

**Cost.** For up to 60 s after a timeout, a job does not notice a retired address.
