# An unreadable delete held a replacement that had none of the old rows

**Found by** a review of two tests of purges, which had been changed to accept that hold.

**Symptom.** A commit replaced a file that had an unreadable delete by one with other rows. The index held as `unreadable_evidence`. Release 0.4.0 followed it.

**Cause.** Without the deleted positions, no result of the search let the commit pass.

**Fix.** A second search takes every row of the removed files as deleted. If it finds none among the added rows, no delete could have changed the result.

**Test.** `test_a_purge_does_not_index_the_changed_bytes_of_a_file` and `test_a_purge_refuses_only_the_keys_of_live_affected_files` have their earlier form again.

**Cost.** That search reads the removed files whole, until a pass finds a row, and again at each check of the held commit. One unreadable delete makes it take the rows of all removed files.
