# Noticing a rewrite that copies deleted rows

**Problem.** A [faulty rewrite](../bugs/rewrite-copied-deleted-rows.md) differs from a correct one only in its rows. The leader checks each commit alone, and cannot read the 5 GB/s that the customer's table rewrites.

**Rule.** A commit's growth is the number of live rows that it adds, minus the number that it replaces. A commit passes if it has the growth that it states, and a compaction holds if it grows. Any other holds if it adds a deleted row of a removed file more often than it replaces equal live rows. Counting matters: an upsert that changes nothing leaves a deleted and a live copy, and a later rewrite keeps one.

| Option | Result |
|---|---|
| Counts for every commit | Misses the first reproduction, which deletes 5 rows and restores 5. The model's `NoOperation` shows it |
| Counts only for `replace` and `dataChange = false` | Chosen for those. The ledger already has the deleted positions |
| Holding when those counts differ | Some writers record wrong counts, so the footers decide while they exist. The counts decide once they have expired |
| Reading the new files whole | Replaced by one selective column, and then only the row groups that match |
| Sampling the deleted rows | Misses 5 concurrent positions in a vector of a million |
| Skipping equality deletes in every `replace` | Misses a writer that ignores them. They are skipped only for `optimize` |
| Skipping them for a writer that keeps its sequence number and has omitted rows | Removed: it [can have lost another delete](../bugs/compaction-loses-equality-delete.md) |

**An update that sets a row back** to its earlier values, while it rewrites the old file, adds a deleted row too.

| Exemption | Result |
|---|---|
| None (the first version, and 662ee84e) | Holds correct updates, which 0.4.0 followed |
| Equal totals | Also excuses a delete of one key that restores another of the same size |
| Any nearly unique column balances | An independent review restored an erased row that shared its timestamp, or a null, with a row of another key. It also held a table whose rows only two columns identify |
| The replaced row has the same key | Not built: indexes with different keys share a ledger, and a key does not identify a row |
| A later version of the row is replaced | Removed; `reverted_updates.rs` of f2dbe359 has it. It guessed a row's identity from nearly unique columns. It [restored similar rows, and held equal ones](../bugs/guessed-row-identity.md) |
| The later version is in a file of the commit that deleted the row | Not built: a streaming writer commits the erasure of one key with the upsert of another |
| Only a stated growth | Chosen. Iceberg commits state none, so such an update holds there |

No guess can be exact. Take any commit that reverts an update and removes both versions. A writer that ignores the update's delete, and overwrites those files with all rows but the later version, makes the same commit, and has restored a row that its user erased.

**A catalog commit of several snapshots** [is compared as a whole](../bugs/overwrite-of-several-snapshots.md).

| Option | Result |
|---|---|
| Keeping a snapshot's deleted rows for its child | Needs stored state, because a replay can pause between the two |
| Checking the first snapshot against the planned ones | Chosen. The commit is atomic, so they are always in the plan |
| Only after a snapshot that adds no file | Misses an overwrite with a filter, which rewrites the rest of a file first |
| Any append of the commit | Holds PyIceberg's upsert that inserts a deleted row again, or reverts an update. So the append must also have a replaced row, which an upsert omits as unchanged |
| Starting at each snapshot that removes deleted rows | The model held a correct overwrite whose earlier snapshot had removed the live copy of such a row. The first removal decides |
| Searching first, and reading the metadata files only after a find | Searches separate commits up to four more times while catching up. Simulated leaders then timed out. I blamed their slow reads, but a review found that the search can deadlock with the prefetch of later commits, which this order only made likelier. It remains for a replay that is over 100 commits behind |
| Reading the metadata files first, once for each replay, to find the commit's end | Chosen. Further behind, repeating that after each pause would be quadratic. Snapshots whose earlier metadata files are deleted count as one commit |

**A commit's recorded operation** tells little. A Delta Lake `UPDATE` keeps the number of rows, and a `MERGE` states how many it has inserted and deleted. A writer that ignores a vector counts those rows as copied or updated, so the table grows by more than it states. Agreeing counts therefore pass, with the same trust as a compaction's. Iceberg's summaries count the records of files, and an overwrite states nothing about its source.

**Unreadable evidence** [holds](../bugs/unreadable-file-passed-copy.md), unless maintenance has deleted it.

The hold is stored as a required acceptance. Otherwise the expiry of the old file would end it, and so would a leader of 0.4.0.

**Cost,** measured once in the unoptimized test build on a loaded host, as the time of a dry run that passes one commit on local files:

| Removed and added | Deleted rows | `replace` | `overwrite` |
|---|---|---|---|
| 2 million rows, 52 MiB | 1,000 | 0.03 s | 0.6 s |
| 20 million rows, 528 MiB | 10,000 | 0.04 s | 3.6 s |
| The same | 4 million | 0.03 s | 19 s |

Hashing the probe column directly, instead of through the general row digest, took the last two from 8.0 s and 46 s. The search runs on one core of the leader, and repeats for each 1.8 million deleted rows. So an overwrite of tens of gigabytes of files with deletes can take longer than 3 minutes, as can a large compaction by another engine beside equality deletes, whose columns the leader reads. Answers say that they are stale meanwhile. Spreading the search over the workers would remove that limit.

**Histories that still look alike.**

| Ordinary | Faulty | Result |
|---|---|---|
| An insert of rows that equal deleted ones | A commit copies deleted rows without removing their file, or changes them as it copies them | Served |
| An overwrite whose old or new files have expired or were vacuumed before it is checked | The same, and it has copied deleted rows | Served |
| A compaction whose row counts agree | It loses as many live rows as it restores. Only reading every compaction would tell | Served |
| A `DELETE`, then an overwrite from a source that still has those rows. The same for an Iceberg `MERGE` that inserts one again and rewrites its old file | The same `DELETE`, then an overwrite from the table itself, read without its deletes. The operation, the metrics and the files are equal | Held. `test_an_overwrite_may_load_deleted_rows_again` is an expected failure |
| An Iceberg commit, or a Delta Lake overwrite, sets a row back to its values before a merge-on-read update, and rewrites the old file | It ignores that update's delete, and erases the later version, or a similar row of another key | Held. `test_an_overwrite_may_revert_an_update` is an expected failure |
| PyIceberg's upsert drops a file, and appends a row that equals a deleted one | Its overwrite reads that file without its deletes, and appends none of the live rows | Served |
