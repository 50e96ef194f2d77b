# An unreadable delete file that replaces another causes a hold

**Found by** an independent check with Spark.

**Symptom.** Spark's `DELETE` in format version 2 replaces a position delete file. While the new file is unreadable, the index holds and its answers are stale. If a data file is rewritten meanwhile, the hold outlasts the repair.

**Cause.** The check for dropped deletes cannot compare the two files. During a hold, every rewritten file counts as one that may restore rows.

**Fix.** None yet. Following the commit needs the comparison to be repeated when the file becomes readable. Trusting the files' row counts would be a guess.

**Tests.** `test_an_unreadable_replacement_causes_no_hold` in `tests/test_dropped_deletes.py` is an expected failure.

**Cost.** None.
