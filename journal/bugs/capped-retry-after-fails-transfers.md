# The cap on `Retry-After` made transfers fail during the store's pause

**Found by** an independent check of [that cap](retry-after-outlasts-store-fault.md), which no release had.

**Symptom.** A store answered 503 for 12 s, with a correct `Retry-After`. `write` failed after 5 s. Before the cap, it waited and succeeded.

**Cause.** Each early request used one of the transfer's 6 attempts.

**Fix.** A client with retries repeats a throttled request every second until the pause that the store first asked for has ended, or 30 s, before an attempt counts. More attempts for all errors would delay the report of a store that is down. Lookups' reads and conditional writes are unchanged.

**Test.** `test_a_write_outlasts_a_pause_that_the_store_asks_for`.

**Cost.** If such a store stays unavailable, a transfer fails after 30 s again, instead of 5 s.
