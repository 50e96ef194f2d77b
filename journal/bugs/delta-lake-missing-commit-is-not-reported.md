# A Delta Lake log that lacked a commit was served as fresh

**Found by** an independent check of the Delta Lake support. Not released.

**Symptom.** If a commit's file was lost before a poll saw it, answers stayed at the version before it and were not marked stale, however many commits followed.

**Cause.** A poll asks only for the next commit. A listing followed 2 minutes without a load, which never happens on a running node.

**Fix.** The 2 minutes count from the last new commit or listing. The load then fails with the gap, and answers are stale.

**Tests.** `polls_report_a_missing_commit_within_three_minutes`.

**Cost.** One listing every 2 minutes while a table is idle. Azure cannot start it at an offset, so there it covers the whole log.
