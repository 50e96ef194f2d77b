# An intact data file with few live rows stays refused after an unreadable delete

**Found by** an independent check of the comparison that precedes a purge.

**Symptom.** A data file had no fingerprint, and an applied delete left 4 of its 20,000 rows. That delete and a newer one were unreadable until the purge. After their restoration, the file's keys still got 422. Release 0.3.0 serves them.

**Cause.** The comparison samples up to 4,096 keys of each row group. If the unreadable delete removed all of them, none has an entry, as in an overwritten row group.

**Open.** Accepting such a row group when another one matches [gave wrong answers](bug-partly-overwritten-file-is-served.md). A fix has to find a file's entries without knowing their keys. Until then, replace the data file in a commit.

**Test.** `test_a_file_with_a_deleted_row_group_is_served_after_unreadable_deletes`, an expected failure.
