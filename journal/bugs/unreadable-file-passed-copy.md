# One failed read let a faulty rewrite pass for good

**Found by** an independent review of the check for [copied rows](../design/copied-rows.md).

**Symptom.** With one 403 during the check, or a new file that was missing for 8 s, PyIceberg's faulty delete passed, and the erased key was served.

**Cause.** The check had one result for every failed read, and passed it because an expiry must not hold. A commit is checked only once. The same result covered a delete that the ledger had once failed to read, and a cursor whose files were grouped differently when it was read again.

**Fix.** The check keeps its errors, and passes only if each is a missing file that the head lacks and that maintenance may have deleted. Anything else holds as `unreadable_evidence`, and is checked again. A first fix held only denied reads, and left the missing file.

An expiry must not end such a hold. But an expiry just after a poll also makes a file of a listed snapshot missing, and that hold must end with the next poll. So a missing file alone does not mark the ledger as held.

Delta Lake has no proof: `VACUUM` takes any retention, and need not write a commit. A missing file that the head lacks counts as vacuumed.

**Cost.** Replacing a file that has deleted rows needs an acceptance if it is damaged, or if its delete is and [rows of it are kept](unreadable-delete-holds-replacement.md). So does an expiry before the check, if the store answers 403 for missing objects.

**Test.** `test_a_rewrite_holds_while_its_evidence_is_unreadable`, `test_a_denied_read_holds_a_rewrite_even_after_an_expiry` and `test_a_vacuum_may_precede_the_check_of_a_rewrite`.

The review also found that the model could not have shown this: it omitted faulty rewrites of unreadable files, and waived all copied rows at any expiry. It now waives a rewrite's rows only if that rewrite's own files were lost before a poll that had not held it. Each focused set of actions has 2,500 seeds again.

A later independent check let the file stay missing until its snapshot expired, which [ended the hold](expiry-ends-hold-for-missing-file.md). That also replaced the exception for missing files above.
