# Purges that cost what was erased

## Problem

Any new version made a merge of all segments due every quarter of `purge_deadline`, in every shard. With only tiny appends, each deadline uploaded the index 3.6 times (measured on 0.3.2). An object cannot be changed in place, so erasing one key costs at least the object that holds it.

## Options

| Option | Verdict |
|---|---|
| Skip the shards without deletes | Wrong: an engine can erase rows by rewriting their file, which leaves no delete. The entries of every removed file must go too |
| Merge in full only the shards with a delete or a removed file | Ten erasures in 32 shards cost 0.27 times the index (computed). At 9 PB every shard has both in every interval. A full merge also moves the entries of the newest files into the oldest segment, where they are dead an hour later |
| Store one segment as several objects, and patch its blocks | The smallest writes, but every reader, the verifier, repairs and garbage collection need a new kind of object. Not built |
| More shards | Each has a manifest that every flush writes |
| **Rewrite each segment alone, and only if it has a key with deletes or a removed file. Store the oldest in up to 16 parts** | Chosen. A part is an ordinary segment with a range of positions |

Details that the choice needed:

- Parts repeat the records and directories of the files that they share, which in an unsorted table is all of them. A segment gets only as many parts as add 2% to it.
- Dropped columns leave no delete. The manifest has a hash of the live columns, and a purge merges everything once that differs.
- A check of each part's ETag would take 16 requests a round. One listing replaces all, and the parts take turns for the sampled read.
- A probe of the index store opens only the part of its key.

Dead entries are not merged by their share of a segment, as first planned. Nothing tells a compaction from an erasure by rewrite, so any dead entry has the deadline.

## Result

`python tests/measure_purge_cost.py`: 3.2 million row groups in 32 shards on three nodes, a deadline of 120 s, an append every 5 s and ten erasures. Measured; the bytes include manifests and deltas.

| | Index | Uploaded in one deadline | Downloaded |
|---|---:|---:|---:|
| 0.3.2, one run | 84.7 MB | 344 MB, 4.07 times | 8.3 times |
| Runs and parts | 20.2 MB | 1.95 MB, 0.097 times, in both of two runs | 2.3 times |

Runs account for a factor of 4.2 in bytes, and the selective purge for the factor of 42 in the ratio. These shards have four parts, because a part has at least 128 KiB. The samples of the verifier can explain the downloads (computed); they do not grow with a shard.

At 9 PB, 57,600 erasures a day rewrite parts of 19 MB: at most 1.1 TB, or 0.43 times the index, where full merges wrote 4.7 times (extrapolated). More parts would lower that, at the price of larger manifests and more open files.

## Ordinary merges under `ravel`'s rewrites

Every key's newest file is replaced each hour. `measure_long_histories` simulates that with the real merges and policy: they write 4.9 times the deltas, which is 0.11 times a shard each hour, and take 1.2 us for each key and hour. The oldest segment is never an input. A node that merges for 1.75 million keys thus spends 2 s of CPU time an hour on it, and uploads 0.3 MB/s (extrapolated), so the policy stays.

The first version left parts in the page cache when it was scarce, because they are below the size from which merges and downloads drop their pages.
