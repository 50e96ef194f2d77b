# The refusal of an overwritten file was lost

**Found by** an independent check of the [previous fix](overwrite-after-expired-commit.md).

**Symptom.** An index refused an overwritten file. Its manifest was rewritten and its commit expired. A rebuild or an added index then served the foreign rows as fresh. So did the same index, after one retry had found the file absent.

**Cause.** The only record was the message in one build's `unreadable_files`. A new build began with an empty list, and any other error replaced the message.

**Fix.** `load_overwritten_paths` gives a generation's first build the refusals of the served generation and of the table's other indexes. `preserve_refusals` keeps the cause in the message when a read fails otherwise, also for one of the file's delete files. The refusal still ends with the first read that is within the bounds, or when the file leaves the table. No format changes.

**Cost** (from the code, not timed). Each step of a first build loads the other indexes' active versions twice, normally from memory.

[A later fix](overwrite-verdict-belongs-to-bytes.md) replaced this mechanism.

**Tests.** `test_a_new_build_inherits_a_refusal` and `test_a_refusal_outlasts_another_error`. All three cases failed without the fix.
