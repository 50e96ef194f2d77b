# A commit after the leader's last poll looked like a copy of the catalog

**Found by** two of three runs of `ravel --month-partitions` at 1 TB, whose nodes all read one catalog.

**Symptom.** Indexing was blocked with `source_conflict` until the next poll. No row was wrong.

**Cause.** The leader asks a peer whether its table is newer than the leader's, once that has been unchanged for 5 s. That was sound while the session loaded the table itself. Polls now run in a task of their own, so during a step the session compares a state that can be seconds old, and the peer had loaded a later commit.

**Fix.** The peer's reply is a conflict only if a poll that started after it still has the old state. Until then, the poll does not count as a read of the catalog, as before.

**Test.** `a_commit_between_two_polls_of_a_slow_step_is_no_source_conflict` fails without the fix. The benchmark was not repeated.

**Cost.** A real conflict is reported one poll later.
