# Noticing a rewrite that copies deleted rows

**Problem.** A [faulty rewrite](../bugs/rewrite-copied-deleted-rows.md) differs from a correct one only in its rows. The leader checks each commit alone, and cannot read the 5 GB/s that the customer's table rewrites.

**Rule.** A commit holds if it adds a deleted row of a removed file more often than it replaces equal live rows. Counting matters: an upsert that changes nothing leaves a deleted and a live copy, and a later rewrite keeps one.

| Option | Result |
|---|---|
| Counts for every commit | Misses the first reproduction, which deletes 5 rows and restores 5. The model's `NoOperation` shows it |
| Counts only for `replace` and `dataChange = false` | Chosen for those. The ledger already has the deleted positions |
| Holding when those counts differ | Some writers record wrong counts, so the rows decide while they exist. The counts decide once they have expired |
| Reading the new files whole | Replaced by one selective column, and then only the row groups that match |
| Sampling the deleted rows | Misses 5 concurrent positions in a vector of a million |
| Skipping equality deletes in every `replace` | Misses a writer that ignores them. They are skipped only for `optimize`, and for a writer that keeps the sequence number that it has read and has visibly omitted rows |

**An update that sets a row back** to its earlier values, while it rewrites the old file, adds a deleted row too.

| Exemption | Result |
|---|---|
| None (the first version, and 662ee84e) | Holds correct updates, which 0.4.0 followed |
| Equal totals | Also excuses a delete of one key that restores another of the same size |
| Any nearly unique column balances | An independent review restored an erased row that shared its timestamp, or a null, with a row of another key. It also held a table whose rows only two columns identify |
| The replaced row has the same key | Not built: indexes with different keys share a ledger, and a key does not identify a row |
| A later version of the row is replaced | Chosen. See `reverted_updates.rs` |

Two rows of one file are not versions of each other, so the later version must be in a newer file. The shared values must be non-null, and occur once among the replaced rows and once among the added ones. A faulty update then fails, because it adds both the copy and the new version. A faulty delete has a net loss of rows, since otherwise it has no reason to rewrite the old file, so such a commit [reverts no update](../bugs/copy-passes-as-reverted-update.md). This reads all columns of the commit's files, but only after a copy was found and a newer file has a match for each copied row.

**A commit's recorded operation** tells only one case. Delta Lake's `MERGE` states how many rows it has inserted and deleted. A writer that ignores a vector counts those rows as copied or updated, so the table grows by more than it states. Agreeing counts therefore pass, with the same trust as a compaction's. Iceberg's summaries count the records of files, and an overwrite states nothing about its source.

**Unreadable evidence** [holds](../bugs/unreadable-file-passed-copy.md), unless maintenance has deleted it.

The hold is stored as a required acceptance. Otherwise the expiry of the old file would end it, and so would a leader of 0.4.0.

**Cost,** measured once in the unoptimized test build on a loaded host, as the time of a dry run that passes one commit on local files:

| Removed and added | Deleted rows | `replace` | `overwrite` |
|---|---|---|---|
| 2 million rows, 52 MiB | 1,000 | 0.03 s | 0.6 s |
| 20 million rows, 528 MiB | 10,000 | 0.04 s | 3.6 s |
| The same | 4 million | 0.03 s | 19 s |

Hashing the probe column directly, instead of through the general row digest, took the last two from 8.0 s and 46 s. The search runs on one core of the leader, and repeats for each 1.8 million deleted rows. So an overwrite of tens of gigabytes of files with deletes can take longer than 3 minutes, as can a large compaction by another engine beside equality deletes that match none of its rows. Answers say that they are stale meanwhile. Spreading the search over the workers would remove that limit.

**Histories that still look alike.**

| Ordinary | Faulty | Result |
|---|---|---|
| An insert of rows that equal deleted ones | A commit copies deleted rows without removing their file, or changes them as it copies them | Served |
| An overwrite whose old or new files have expired or were vacuumed before it is checked | The same, and it has copied deleted rows | Served |
| A compaction whose row counts agree | It loses as many live rows as it restores. Only reading every compaction would tell | Served |
| A `DELETE`, then an overwrite from a source that still has those rows. The same for an Iceberg `MERGE` that inserts one again and rewrites its old file | The same `DELETE`, then an overwrite from the table itself, read without its deletes. The operation, the metrics and the files are equal | Held. `test_an_overwrite_may_load_deleted_rows_again` is an expected failure |
| An update is reverted, and the commit loses no rows | A commit deletes the row's later version, copies the earlier one, and inserts as many rows as it deletes | Served |
| An Iceberg merge reverts an update and deletes a row | A delete of the row's later version and of another row copies the earlier version | Held |
