# Under lag, expired files refused lookups

**Found by** a run on 240 nodes, which refused 15,362 lookups this way, and by independent checks of the limits, of lookups and of coordination.

| Symptom | Cause | Fix |
|---|---|---|
| A lookup of an expired file was refused at once above 30 s of lag, whatever its timeout | A fixed bound on the awaited lag | Only the timeout, a blocked index, or a later poll that still lists the file ends the wait |
| On other nodes than the leader, it waited for the next regular poll. So did a start hold | The request for a poll was a channel within the process, and holds did not use it | `VersionLog::request_poll` calls the leader, from any node |
| If indexing was slower than the table's retention for 90 s, a version listed expired files as unreadable, and refused all keys | After that time, each first failure was confirmed | Before a version adds an unreadable file, the leader loads the table again. If the file has been dropped, the version is not published |

A failed read also requests a poll, because its retry used the poll that still listed the expired file.

**Options.** Confirming only files that fail in two steps needs no further load. But then a table that adds a lost file in every commit is never published, and a file can also expire during its second step.

**Tests.** `test_a_lookup_of_an_expired_file_on_another_node_is_answered`, `test_a_resumed_node_answers_before_its_next_regular_poll`, `a_file_is_awaited_until_a_later_catalog_read_still_lists_it`, and `tests/expired_files.rs` in the indexer.

**Cost.** One RPC method, which a leader of 0.4.0 rejects. While lookups wait, the leader polls up to twice a second. A version with a new unreadable file costs a load of the table and a diff. A lookup of a lost file waits for its timeout while no indexer runs. A table whose files always expire before they are read stays at its older snapshot, marked stale, and applies no deletes.
