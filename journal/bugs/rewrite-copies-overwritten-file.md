# `optimize` made the rows of an overwritten file permanent

**Found by** an independent check of the [refusal of overwritten files](overwrite-before-first-read.md).

**Symptom.** The index refused an overwritten file. `optimize --rewrite-all` copied its rows into a new file, which the index served as fresh. Restoring the original no longer helped. `write --from-table` copied them too.

**Cause.** The rule was private to the indexer's leader. The jobs compared only a file's size and row count with its manifest.

**Fix.** `lakeseek_source::overwrites` has the rule for both. A job refuses an input that is newer than its commit and contradicts its bounds, in the job's sort columns or in those of any configured index of the table. It also compares each input with the fingerprints in those indexes' trackers, if it can read them.

`optimize` checks between its two reads of the rows, so a file that changes at another moment fails the comparison of their digests. `write --from-table` reads once, so it checks before and after.

| Option | Why not |
|---|---|
| Refuse only the files that the index lists as unreadable | An index does not notice the overwrite of a file that it has read, and may not exist yet |
| Measure the values during the copy, and ask for times only after a contradiction | It saves a HEAD request, but the plan has the bounds of only the job's columns |
| Accept both signs if the fingerprint matches | Release 0.4.0 may have taken that fingerprint from the overwritten file |

**Cost** (counted from the code, not timed). Each input takes one HEAD request for its time. If an index has its fingerprint, it takes another for its ETag, or one more read if it is below 1 MiB, local, or has another ETag. A file that is newer than its commit takes a read of its manifest and of its sort columns. Each pass loads the trackers one at a time, at 32 bytes for each file of the table, and waits up to 10 s for an unreachable index store. `write --from-table` checks each file twice.

**Limits.** An intact file that had wrong bounds *and* was copied in place was refused, until [a later fix](overwrite-verdict-belongs-to-bytes.md).

**Tests.** `test_no_job_copies_an_overwritten_file`, and `test_one_sign_of_an_overwrite_refuses_nothing` for ordinary tables.
