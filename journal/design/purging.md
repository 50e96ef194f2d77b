# Purging erased keys, and what `erased` means

## Problem

A search of all files for a marker key, with `purge_deadline = "20s"`, still found it after 60 s in two cases: in deltas when the indexer was killed, and in a killed node's temporary directory. Reading the code for the same kind gave five more: a removed index, an unfinished rebuild, staged files of a local store, segments of a node that cannot read the index, and the paths and partition values of delete files in tracker logs. The common cause is that each copy had one owner, and nothing took over when the owner was gone.

`verify --key` also said `erased` while the rows were in the current snapshot's data files, behind a deletion vector.

## Options

| Copy | Rejected | Chosen |
|---|---|---|
| Deltas | Moving all collection to replicas: only the leader knows which unpublished builds are alive | One set of rules with two callers. The first shard's replicas use only the active version as a root, and keep later generations |
| Temporary directory | Only a sweep at the next start: a machine may never start a node again | Unlinked files, which the kernel frees. The sweep remains for the node record. The cost: a shard split downloads segments again |
| Removed index | A heartbeat object per index: a PUT per node and interval, and a new format | The coordinator already receives each member's index definitions |
| Unfinished rebuild | Rewriting its deltas as erasures arrive: a second merge path | Deleted when no indexer has run for half the deadline. A rebuild that keeps running still holds the key until it ends |
| Tracker log | A checkpoint whenever a delete file leaves: 20 bytes for every data file, each time | That checkpoint only if the delete files are partitioned by the key itself |

Half the deadline leaves the other half for two collection passes. The price is a rebuild after an index was unconfigured for 12 hours. All delays use the observer's monotonic clock, so a clock jump or a long outage of the whole cluster deletes nothing.

## Four more cases, and one invariant

An outside search of the stored bytes found values after four deadlines. The invariant is now stated once, in `docs/operating/erasure.md`, and the history checker tests it: it scans the index store every 3 s, with zstd frames expanded, while the writer deletes rows and drops a column.

| Case | Cause | Rejected | Chosen |
|---|---|---|---|
| A dropped included column; a deleted row that differed from a live one only in it | Row hashes omit the dropped column, so the dead copy looked like a compaction's | A rebuild: 10 days at the reference size (extrapolated). A version number in the version manifest: a node of the previous release would mark the purge done without clearing | Every rewrite sets dropped columns to null, the order column too. The shard manifest counts the cleared ones, so an old node that drops the field only causes another pass |
| A paused node repairs its old copy | A repair checked only that its version had once been active | Comparing clocks | A repair needs the version that the stored head names. Any merge whose evidence is older than a quarter of the deadline checks again before it uploads |
| A lost value object | Every purge of the shard failed on it | Keeping dangling addresses: they keep the key, and a corrupt object keeps its values | The merge drops the blocks and records a gap (`repair.md`) |

The stricter repair first made the simulation's loss of all objects fail in 5 of 16 runs (measured). With a 16 s deadline, copies are abandoned after 8 s, and the repair now waited for the new head and then for a backoff of up to 5 s. The backoff now scales with the deadline, and a copy that matches the head is not abandoned; 8 of 8 runs then passed. A first guess, that tails stopped at a lost delta after adopting a newer manifest, was a second real defect, but not that one.

One run of the history test kept values for 63 s of a 60 s deadline (measured). The logs suggest this sequence: a shard lost a value object, then other objects, and then the replica that had salvaged it was killed. Only that replica was counting the 10 s for which a superseded value object stays readable, so the delay started again on the next one. Every replica now counts it from when it adopts the manifest. That costs each a GET and a LIST per merge that supersedes value objects. The manifest's commit time would not do, because later commits replace it.

## The last exceptions

The documentation still listed three kinds of copies. No option below was timed.

| Copy | Option | Verdict |
|---|---|---|
| A deleted row's time as an entry's bound | Index the file again | Exact, but one deleted row costs a scan of its file, and purging would need an indexer |
| | Record the surviving bounds with each delete | Exact, but a new record format, and each delete must read all earlier ones |
| | Remove the bounds | Every range lookup of the key then reads the entry. If 1% of rows are updated, that is 63% of entries of 100 rows (calculated) |
| | **Round outwards to two cells of a grid** | Chosen. It is under four times as wide and idempotent. It still shows the magnitude of the span, which the deleted row may have set |
| A dropped column's covering rows | Evict all of them | Simplest, but the newest rows would cost reads until they are compacted |
| | **Empty that column, under a derived layout id** | Chosen. If the column returns, the id matches no plan, and lookups read the data file. A second drop evicts the rows |
| A dropped column's sums and bounds | **Every merge clears them** | Entries are still copied undecoded unless one has something to clear |
| An unpublished generation | Discard it at the deadline | A rebuild of 10 days would never end |
| | Size the steps by time | A step cannot be smaller than a manifest |
| | **Interrupt the step, then merge all deltas with a floor** | Chosen. The remaining files reuse the retry of unreadable ones. The merge is a step of its own, so garbage collection needs no new rule |
| A live delete file's path and partition | Keep only hashes | Rejected. When a delete file leaves, the diff reads it by path, and its manifest may have expired. The current manifests and the bucket's listing hold the same bytes until then |

A merge must not change a probe's hits, because a cursor hashes them. So a probe widens bounds as it applies deletes. With a range, a key that has unmerged row deletes is decoded twice, to find the entries that overlap only once widened.

A rebuild must end, also if the deadline is shorter than its steps. Requiring one indexed batch between two purges was not enough: with a deadline of 16 s, 6 commits a second and 15% of reads delayed by 5 s, a rebuild had not ended after 400 s (measured). The interval now also doubles whenever the remaining files have not become fewer. So a rebuild that cannot keep up misses the deadline, as does one whose only batch hangs right after a purge. A failing rebuild is discarded.

## The report

Scanning each snapshot separately would read a file once per snapshot. The report lists the distinct manifests of all snapshots, and reads the key column of each file once, with no deletes applied. Orphans are searched too, because PyIceberg expires snapshots without deleting their files: without them the report said nothing of bytes that were still there.

To match a report to a request, an HMAC under a cluster secret would resist guessing, but an auditor could not check it, and it would not survive the loss of the index store. The report has a SHA-256 salted with the request id.
