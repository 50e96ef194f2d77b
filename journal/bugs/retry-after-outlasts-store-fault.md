# `Retry-After` turned half a second of 503 into 30 s of refusals

**Found by** an independent check with real stores. MinIO sends `Retry-After: 60` with every 503, also while it starts.

**Symptom.** After a fault of the index store, every node refused all lookups for 30 s. After one of the table's store, it refused the keys that were being read.

**Cause.** The header counted for up to 30 s. It delayed every request for the head, and a shared read that new lookups kept joining.

**Fix.** The header of a store counts for at most 1 s, where it is parsed. That also covers the writes of the head and the leader's object. A cap for only some objects would have needed a list of them, and a commit has a deadline too. Catalogs keep their 2 minutes.

**Tests.** `test_lookups_resume_soon_after_a_503_with_retry_after`, `retry_after_is_seconds_or_a_date_and_has_a_maximum`.

**Cost.** A store that asks for a longer pause gets a request a second for each pending read. The throttling limiter still cuts the rate of lookups.
