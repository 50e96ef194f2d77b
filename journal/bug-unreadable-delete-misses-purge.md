# The values of an unreadable delete file stay (open)

**Found by** an independent check of the documented exceptions.

**Symptom.** Answers show the deleting snapshot, and lookups that the delete may affect are refused. But the deleted values stay in the index store beyond `purge_deadline`.

**Cause.** The index cannot know which rows the file removes.

**Why it is open.** The only way to purge them is to drop every data file to which the delete may apply. For an equality delete on an unsorted table that is the whole index: all keys would be refused, where now only those within the delete's bounds are, and the whole table would have to be read again. That was not implemented. The critical alert `LakeseekUnreadableFiles` fires after 2 minutes, and the values are purged once the file is readable or has left the table together with its rows.

**Test.** `test_the_values_of_an_unreadable_delete_file_are_purged`, which is expected to fail.
