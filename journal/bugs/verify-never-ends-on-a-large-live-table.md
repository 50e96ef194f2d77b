# `verify --key` gives no result on a large, live table

**Found by** an independent check of growth with size and age.

**Symptoms and causes.**

| Symptom | Cause | Fix |
|---|---|---|
| 20,000 files and 7,200 snapshots exceed 2 GiB | Each file had its own set of snapshot ids | Files share a run-encoded set. A union is computed once for each manifest and earlier set |
| Any expiry of a served file gives `unknown` | The live rows were counted during the search, so such a file was needed | They are counted afterwards, and only in files with a key. A missing file is an error only if the reloaded table still lists it |
| Any commit of over 1 GiB gives `unknown` | Its stored plan counted as an unpublished build | The plan's key bounds are searched |
| 20,000 keys never end | One request for each key and segment | The keys' blocks are merged into ranges, which are read 8 at a time |
| 42 files a second | 14 searches at a time, in order, each reserving 32 MiB | Up to 128 in any order, with a reservation that is bounded by the file's size |

The same mistakes were in three more places. The JSON report held the snapshot ids of each found file as strings, and is now streamed. Each pass read all manifest lists again, and now reads the new ones. A delete file that was committed during the search counted as an orphan without a key column, and is now searched again if the table lists it at the end.

**Rejected: ignoring every plan that continues the served generation.** A large commit can add a key that the next commit erases. While the first is indexed, no lookup or object has the key, but a worker is about to store it. So a plan counts as searched only if its snapshot is not before the table's newest at the start of the search. For an earlier one the command waits up to `--timeout`.

**Measured**, with one-row local files, a commit and an expiry every 2 s, and a release build on 32 cores under a load average of 50 to 120. One run each, within the default 2 GiB:

| Files | Snapshots | Delete files | Peak | Time | Result |
|---|---|---|---|---|---|
| 10,000 | 72 | 100 | 61 MiB | 4.7 s | `erased` |
| 100,000 | 720 | 1,000 | 137 MiB | 36 s | `erased` |
| 1,000,000 | 7,200 | 10,000 | 919 MiB | 319 s | `erased` |

A Delta Lake table of 150,000 files and 1,500 commits took 264 MiB and 45 s. With the emulator's profile `brief`, 9,000 files took 13 s. A test build checked 20,000 keys in 69 s and 4,225 reads, beside a commit every 5 s.

The finder's script for the expiry now fails in its set-up, because its 1,200 files are searched before its compaction is served. A copy with 9,000 files passes.

**Tests.** `tests/erasure/test_evidence_on_live_tables.py`. None of them measures memory.

**Cost.** More threads and reads in flight, and the wait for a plan.

**Not done.** The list of files is not streamed, so memory is about 0.9 KiB for each file. A search cannot be divided or resumed. If snapshots expire faster than the table's directories can be listed, 20 passes may not suffice. The search of a Delta Lake checkpoint still holds all of it in memory as JSON, and the measured table had none.
