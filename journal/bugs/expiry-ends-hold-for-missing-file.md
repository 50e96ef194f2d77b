# An expiry ended the hold for a rewrite's missing file

**Found by** an independent check of the search for [copied rows](../design/copied-rows.md).

**Symptom.** A faulty rewrite held because its input was missing. When that snapshot expired, the hold ended, and the erased key was served.

**Cause.** An expiry just after a poll also makes a file of a listed snapshot missing. The ledger could not tell the two apart, so it reported a hold without storing it.

**Fix.** It [loads the table again](../design/missing-files.md). If that load still retains the file, the hold is stored like any other. Otherwise the file has expired, and there is no hold.

**Cost.** One more load of the table for each commit with a missing file, and for each poll during such a hold.

**Test.** `test_a_missing_file_holds_a_rewrite_even_after_an_expiry`, and `no_missing_file_restores_a_row` of the model, which no longer waives the rows of a rewrite that was held for any reason of evidence.
