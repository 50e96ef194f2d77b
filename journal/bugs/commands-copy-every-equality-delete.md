# `verify` and `optimize` keep all equality deletes for each file

**Found by** an independent check of growth with size and age.

**Symptom.** With 30,000 files and 10,000 equality delete files, `verify --key`, `verify --sample 64` and `optimize --dry-run` exceeded 2 GiB.

**Cause.** `visit_files` gave each file its own list of deletes, and each scan loaded all of them.

**Fix.** A listed file has a `ListedScan`, which refers to the [groups](../design/delete-groups.md) that builds use, and is matched against their index. A group has the running sums of its record counts and hashes. So the planner's thresholds take no pass over it, and neither does finding the deletes that a later snapshot has added. `verify` uses that to follow an erasure without scanning every file again: it reads only those with a selected row of the erased key. `write --from-table` and the dry run of `accept-rollback` had the same lists.

A second index, which only excluded delete files, was written at the same time as the groups. It was discarded unmeasured, to have one.

**Measured** on that table, with a release build on a busy machine: 62 MiB and 25 s, 49 MiB and 23 s, and 35 MiB and 1.2 s. [Larger tables](verify-never-ends-on-a-large-live-table.md) were measured only for `verify --key`.

**Tests.** `tests/layout/test_commands_on_large_tables.py` checks the rows, and the unit tests of `listed_scan.rs` the subtraction. No test measures memory, or counts the files that `verify` scans again.

**Cost.** 32 bytes for each delete of a group. A new equality delete on other columns than the key still makes `verify` scan each older file with a selected row again.
