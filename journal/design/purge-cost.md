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
