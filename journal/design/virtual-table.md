# The virtual table

## Problem

The largest table that had been served under load had 12 GB, and the target is 9 PB. No disk here holds even 2 TB. A measure was needed in which the real indexer scans every byte, real commits arrive, and every answer is still checked.

A prototype patched keys into whole template files. It indexed 1 TB in 258 s, but had three gaps: keys of one template had equal rows, so a read of the wrong file passed; the keys ignored their bucket; and it had no changes.

## Options

| Option | Result |
|---|---|
| Encode each requested row group on demand | The writer makes 28 MB per CPU-second (measured: 1.75 GB in 63 s), and one indexer core reads 640. Offsets would need state per file |
| Whole-file templates, as in the prototype | Each hourly rewrite needs a new template of 440 MB: 16 CPU-seconds (extrapolated), every 45 s at 2 TB. A rewrite that omits an erased listener needs one of its own |
| Footers only | The indexer reads all pages for checksums and order values, so it would have needed a special case |
| **Blocks of row groups, repeated and patched** | Chosen. A rewrite needs a new block of 3.5 MB, which all buckets share |

## Design

Listeners form *cohorts* of 84. A listener's *slot* gives its activity, a lognormal quantile, and its rows. The real writer encodes one cohort: 1.75 GB of old rows, which fill four files, and a block for each span of recent hours, which a file repeats once for each cohort of its bucket. A read copies the bytes, and patches three things:

| Patch | Why |
|---|---|
| The key's dictionary page and footer bounds | Keys must ascend in a file and hash to its bucket. The high half of an id is its position. MurmurHash3 is invertible, so the low half is solved for the bucket, with no search and no table of keys |
| `ms_played`, by exclusive or with 18 bits of the key's hash | A window's four columns do not include the key. A 13th column of hashes would have changed the queries. Two listeners of a slot have equal rows with probability 2^-18 |
| The footer's offsets | They are varints padded to 5 bytes. A footer is then patched like data, and a file's size is a sum over a few blocks. Minimal varints would need a pass over 400,000 offsets to answer any request |

A file's name states its contents and its modification time, so the emulator holds nothing per file except 16 bytes for each deleted one. The time must be real, because the ledger compares it with its watermark.

The oracle generates a slot's rows from the model and applies the mask. It shares the model with the generator, and no Parquet code.

Erasures take the median slot of a bucket's first cohorts, in order. A rewrite then drops their rows by using a second block for those cohorts, as a compaction would. Arbitrary erased listeners would have needed a block for each set of slots. Adding the deletes to the new file instead would not be what an ordinary writer does.

The writer uses the project's own commit code, but remembers which files each snapshot made unreachable, and which manifests hold only old files. Otherwise each expiry and each rewrite reads every manifest: 20 million entries at 9 PB.

"At least one append every 5 s and one rewrite a minute" allowed twelve appends for each rewrite. That would leave up to twelve small files in a bucket, where 9 PB has at most one, and add about 0.6 GETs to a lookup (computed). So each append has its rewrite. At 2 TB that is 88 MB/s of indexing, about what four nodes have at 9 PB.

## Measured

On a shared, busy machine, with the `bench-dev` profile unless stated. Ranges are three runs.

| | Plain | TLS |
|---|---:|---:|
| Random ranges of 33 kB, per CPU-second of the emulator | 14,700-19,200 | 11,300-13,200 |
| Ranges of 8 MiB, GB per CPU-second | 2.0 | 1.8-1.9 |

| | |
|---|---|
| Start; memory | 63 CPU-seconds, on all cores; 2.0 GB, and 2.3 GB at the peak, both at 2 TB and at 900 TB |
| Bytes per row | 29.7, against 28.6 in `long-history`, because `ms_played` is not compressed |
| An old file; a recent file; an appended one | 440 MB, 21 keys and 17,505 row groups; 436 MB, 10,584 keys and 13,860 row groups; 3.5 MB |
| Index of 0.3.2 | 0.247% of the table; `long-history` has 0.24% |
| Creating 900 TB (2 million files), in a debug build | 115 s, 490 MB of manifests, 2.5 GB of memory, of which 1 GiB is a cache |
| Its appends and rewrites, in that build | 0.15-0.6 s each, and 1.5 s for the first rewrite |

9 PB would have taken about 20 minutes in that build (extrapolated). [Computed manifests](synthesized-index.md#manifests) later made that 40 s.

## Wrong guesses and costs

- The first estimate was 33 bytes per row, which made the table 10% too small.
- The first runs showed twice the table's bytes as scanned. Without TLS the indexer reads everything twice to compare it, so `scanned_table_bytes` is now capped, and `backfill_read_bytes` has the raw count.
- Forty erasures are 17 million position deletes. Encoding them on the writer's one thread delayed the next commits by 12-14 s in a debug build, so they are now encoded in parallel.
- The two patched pages have no CRC, which is optional, because its varint would change length. The other ten columns keep theirs.
- Padded varints are not what writers emit. PyArrow, DuckDB, the `parquet` crate and lakeseek read them. Java readers are untested.
- There are 84 history sizes, and all keys of a slot have the same times. An index that compressed across keys would look better than it is.
- A recent file grows by 3.5 MB with each rewrite and is never closed: by 280 MB in an hour at 2 TB, and by 57 MB at 10 TB.

## Month partitions and short histories

Both variants generalize the old files: a file has one *part* of the rows, for several adjacent cohorts. By default a part is a quarter of the slots. With month partitions it is a month, and for short histories it is everything.

- Month files come from the writer that imitates Iceberg's Java writer, with row groups of 111 KiB in several pages. Each page of `ms_played` is patched. Row groups end at every 84th key, which a real writer's do not, and the files have no page index.
- Their ids ascend across files and have random hashes, as after Spark's range distribution. With the default ids, a file's keys would all fall into few shards, and the index would look smaller than it is.
- Keys of 300 rows keep the hourly rate, so a history spans 30 hours. Over 8 years, a cohort would have a third of a row an hour, and one block could not serve all appends.

## The partitioned store

Replicas already spread reads, but every emulator held every copy, and one executed all writes. An index of terabytes needs its bytes divided. Each key now has one owner, by hash, so conditional writes need no protocol, and listings merge the peers' first pages. Owners by key range would keep a listing on one peer, but the index's ascending names would send all new objects to it. The cost is a second hop for most index requests, which the emulated latency hides. [At 100 peers](emulator-partitions.md) that needed changes.
