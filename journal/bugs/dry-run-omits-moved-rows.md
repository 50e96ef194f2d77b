# The dry run omits restored rows whose key has changed

**Found by** an independent review of the hold procedure.

**Symptom.** After a rollback, an update moved restored rows to another key. The dry run did not list that key after a swap, a chain of moves, an equality delete, or a delete and an append.

**Cause.** It compared the number of each key's rows, which a swap or chain leaves equal, and only in commits that delete by position or remove a file.

**Fix.** If a restored row is missing from the head, commits are compared row by row, including the rows that an equality delete removes from restored files. Across commits, a new row counts if it keeps half of its values from the missing rows, or one value that no other row of their files has.

**Rejected: listing every key with a new row once a restored row is missing.** It omits nothing. But the procedure repeats the deletes and then the dry run, which on a live table would list every active key.

**Still open.** These two histories have the same files and metadata:

1. The operator repeats the delete of key 3. A job then appends unrelated rows of key 5.
2. A job deletes the rows of key 3, changes every value, and appends them as key 5.

The dry run lists key 5 for neither. `test_a_dry_run_lists_no_unrelated_row_after_a_repeated_delete` asserts that.

**Tests.** `test_a_dry_run_follows_restored_rows_to_another_key`, and `test_a_dry_run_follows_restored_rows_to_a_key_that_loses_as_many`.

**Cost.** Once a restored row is missing, all columns of the new files are read, and unrelated rows can match by chance. With many columns of few values, most do. If the missing rows have over 2 million values, every key with a new row is listed.
