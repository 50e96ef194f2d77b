# Assumptions that no check can replace

A gap in the promises counts as an assumption, and not as a bug, only if two histories give a node the same inputs: an ordinary one, in which lakeseek has to answer, and one in which that answer is wrong. The manual lists the assumptions. These are the pairs behind them, as of 0.4.0.

## Tables

| Assumption | Ordinary history | The one that looks alike | Result |
|---|---|---|---|
| A catalog address names one catalog | The table is idle | Every running node reads a [copy](../../docs/using/catalogs.md#moving-a-table), while the original commits a delete | Answers miss the delete, and are not marked stale |
| A data file has its committed bytes when an index first reads it, or when a repair follows the loss of the file tracker | File B is committed | File A is committed, and then overwritten or damaged to give B, of equal size. B is within A's bounds or has A's time, and no other index has read A. Iceberg records no checksum | B's rows are served. A later change causes refusals |
| With [`trust_recorded_bounds`](../../docs/using/iceberg.md#unreadable-files), a file that cannot be read has no value outside its recorded bounds | A lost file has keys and bounds 1 to 5 | It has keys 1 to 9, and bounds 1 to 5 | Key 9 is answered without that file |
| A removed row does not return in a new file, except by a [rewrite that is noticed](copied-rows.md) | A writer inserts a row that equals a removed one | A writer copies a removed file to a new path, and adds that | The rows are served, as new ones |
| A Delta Lake file or vector that is vacuumed before its check has true counts and times in the log, and each vector contains its predecessor | A delete adds positions to a vector, and a compaction and `VACUUM` follow between two polls | The commit drops one position and adds two others, and the compaction copies the restored row | That row returns; see [missing files](missing-files.md) |
| The summary of a commit that expired unseen hides no file of which no manifest remains | Two appends expire before a poll | The first also adds a removed file again, and the second rewrites it. Both summaries state one added file and no removal | Removed rows return |
| A new table imports no file that its predecessor committed after the last check, in its first commit or if the file is newer than the table | A writer creates a file for the new table | The old table rewrote served rows to that file just before it was replaced | Rows that the new table lacks can return |

## Stores and clocks

| Assumption | Ordinary history | The one that looks alike | Result |
|---|---|---|---|
| Reads and conditional writes of one object are linearizable | A read returns the current head | It returns an earlier one, which the node has not seen replaced | An older snapshot is served, or two leaders publish |
| Hardware clocks run at rates within 1%, and resolve less than a network round trip | A lease has not ended | It has, but the node's clock is slow | An older snapshot is served for the difference |
| A node's clocks count a freeze, or the data store's `Date` headers do, within 0.2 s between its servers | No time has passed | The node was frozen, and the store's clock stood still or stepped back by as much | The old snapshot is served for up to 2 s |
| A node's clocks count a freeze during which the index store is restored, or fails to write an activation for 1.2 s. Or else the freeze exceeds about 3 s, and that store's `Date` headers count it | The head has not changed since the node's last read, and the store is local, or its servers' clocks differ | A newer version was served meanwhile, and the stored head does not show it | The old snapshot is served: for up to 2 s, or after a restore until a node notices that |

With `clocks_count_pauses = true`, the clocks must count every freeze. Otherwise `lag_ms` omits an uncounted freeze only if no [`Date` shows it](../bugs/frozen-node-ignores-date-jump.md) to the node, or to a leader that has just resumed.

## Restores of the index store

Stopping all nodes before a restore, keeping their disks and starting them together satisfies all of these but the two about the backup's age and content. [The start check](absent-nodes.md) uses what the metadata files and the stopped nodes show.

| Assumption | Ordinary history | The one that looks alike | Result |
|---|---|---|---|
| No restore comes within 10 s of another restore, or of the loss of both the head and `cluster/leader` | The leader is cut off from the store for some seconds | Meanwhile, a first restore returns the head to an earlier publisher, which publishes. A second one undoes that | The leader serves its old snapshot |
| If the catalog is restored with the store, the table's bucket keeps the later metadata files | Nothing was committed after the backup | A delete was committed and served, and neither the store nor the table shows it any more | The deleted rows return, until a node with the [veto](../../crates/lakeseek-ledger/README.md#losses-and-restores) has joined |
| If such a restore loses only one commit, a node that served it is recorded in the backup, and starts within 60 s | A commit failed, and a node is gone for good | The commit succeeded, that node served it, and both stores were restored | The same |
| If writers commit more often than the metadata log is long before a node starts on such a restore, the table has sequence numbers and still has the snapshots of those commits, or a node starts as in the previous row | An old metadata file belongs to the table's own history, and its snapshot has expired | It belongs to a lost history | The same |
| The backup is not older than an `accept-rollback` or a `format` | No operator has acted since the backup | One has, and later deletes were served | The same |
| If a branch, a tag or a table of format version 1 is rolled back after a backup, the metadata files since then remain | The ref goes from C to its child B, beside commits of other refs | It goes from C to a served commit D, back to C, and to B. D has expired, is on another ref, is an append, or has no sequence number | D is undone, unless a node has the veto |
| A backup has the ledger of every configured table, or a disk remembers that ledger | A table is added to a running cluster | The store, the disks and the configuration return to before that table's first addition, and it is added again | Its ledger starts again, from the table as it is |
| If no running node knows the newest head, an indexer starts with the first node, its wall clock is not behind those of earlier leaders, and the table has changed or a node of the backup is missing | The backup is the newest state | Later versions were published and lost | Rows are exact, but `version` can decrease. A lost number returns with a probability of about 1 in 100,000, and a node that meets both versions has the index rebuilt |
