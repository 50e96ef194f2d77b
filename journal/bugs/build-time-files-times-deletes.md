# A build took time in proportion to data files times equality deletes

**Found by** an independent check of growth with size and age.

**Symptom.** 20,000 files and 10,000 delete files took 492 s of CPU time. With 2 million erased keys, 200 one-row files were not indexed after 150 s and 15,000 reads.

**Cause.** Each task listed every delete of its file. The worker loaded them, through a cache of 64 MiB, and built a hash set for each data file.

**Fix.** Tasks share [groups of deletes](../design/delete-groups.md), and a worker indexes each group once.

Measured once each, with a release build on a loaded machine, and a process that is killed above 1 GiB:

| Data files | Delete files | CPU time | Peak memory | CPU time of 0.4.0, from the finder |
|---|---|---|---|---|
| 200 | 100 | 0.2 s | 107 MiB | |
| 2,000 | 1,000 | 0.4 s | 219 MiB | 6 s |
| 20,000 | 10,000 | 3.5 s | 561 MiB | 492 s |

With 5 million erased keys in 2,000 files, 200 data files took 16 s, 3 s of CPU time, and 2,459 reads.

**Tests.** `tests/tables/test_delete_groups.py`, and `stored_tasks_share_their_deletes`.

**Cost.** Up to a sixteenth of `max_memory`, outside the budget of the batches, like the other caches of deletes. The compared columns of lakeseek's own files are read in full, where row group statistics excluded some.

**Limits.** Deletes beyond that memory, 13 million records with 4 GiB, are still read for each data file. Each request has the paths of its groups, and a step groups at most 524,288 files. The deletes that one commit adds on other columns than the key are still listed for each indexed file.
