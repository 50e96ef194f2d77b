# A backfill that answers as it goes

**Problem.** The first version of an index needs every file. At 9 PB that is 3,100 core-hours of scanning (extrapolated), so hours on the whole fleet and days on a few indexers, without one answer.

**The limit.** A key can be answered once every file that may have it is indexed. Only the bucket partition says that without reading the file, and writers record wrong buckets ([trusted buckets](../bugs/trusted-buckets.md)). So the files that lakeseek wrote can wait, and all others cannot.

| Option | Outcome |
|---|---|
| Publish after each step of 100,000 files | Wrong. Steps follow the manifests, and each manifest has files of all buckets |
| Track every file, and keep the ids of those that are not indexed yet, as for unreadable files | Not built. The set is part of every version, and has 20 million interleaved ids. An id that leaves it by mistake loses rows silently, and five places treat tracked ids as live |
| Start every shard with a gap, and let the repair fill it | Not built. A gap is a range of the shard hash, which matches a bucket only if the bucket count is a power of two. Ravel's 40,000 is not |
| Hide the later buckets from the tracker, and show a sixteenth more for each version | Rejected on paper. A sixteenth of 9 PB takes an hour, during which commits wait and the served files expire |
| **The same, with a level for each manifest** | Chosen |

`BucketView` is a pure function from a manifest to the buckets that it shows, and it changes the manifest's id accordingly. To the tracker, a wider view is a commit that rewrote some manifests and added files. Deletes, rewrites, repairs, a new leader and a lost tracker need no new code. A version stores four numbers, and a lookup makes one comparison.

A manifest that is written during a level gets the next level at once. Ranking it by its id like the others would drop and index its files again at half of its rewrites, and Ravel rewrites the manifests of its newest 27 TB all the time.

**Result.** The first answers come after a sixteenth of the buckets, rounded up, plus the files of other writers. That is 6.25% of Ravel's bytes (computed), and 11 of 101 files with 20 buckets (simulated). Rounding exceeds 10% for fewer than 10 buckets, and for 17 to 19.

**Cost.** Every manifest is read 16 times. The indexers idle for about 4 s in each version of about 30 s, so the backfill takes about 15% longer (estimated). Shards split as the index grows.

**Why it is off by default.** A node has to be ready to get traffic, and then refuses 15 of 16 keys. Scripts that wait for readiness, and alerts on refusals, do not expect that.

**Test.** `a_partial_backfill_answers_only_complete_buckets` has a misplaced file, rewrites in answered and hidden buckets, a new leader and a lost tracker.
