# A dry run that cannot write its list counts as a review

**Found by** an independent review of this round's fixes.

**Symptom.** After a dry run and a further rollback, a second dry run failed on a full disk. The acceptance then passed, although no list had shown the further keys.

**Cause.** The review was stored after every failure, but only a failed search says that any key may be affected.

**Fix.** A failure to write the list stores no review.

**Test.** `test_an_acceptance_fails_if_rows_have_returned_since_the_dry_run`.
