# A delete that is labelled `append`

**Found by** an independent check of other writers' commits.

**Symptom.** Some writers commit delete files with the operation `append`. A rollback over such a commit was followed once the history had expired, and a backfill kept the deleted values beyond `purge_deadline`.

**Cause.** The label alone extended the record's `append_base`, and told a build that it had nothing to purge.

**Fix.** A snapshot whose summary counts delete files or removed files is no append. `append_base` also needs a comparison of the file trackers that shows no removal, so missing counts do no harm. Its stored name has changed, which drops the values of release 0.2.0. A build whose purge is due ends its step after any commit, and lets the next diff decide.

**Cost.** Until the first commit after the upgrade, a deleted history holds even if it could hide only appends.

**Tests.** `test_a_rollback_over_a_delete_that_is_labelled_append_is_held`, `a_hanging_build_is_purged_after_each_delete`.
