# Whether an overwritten file was refused depended on the index that read it

**Found by** independent checks of the [earlier](overwrite-before-first-read.md) [fixes](overwrite-refusal-lost.md), and of the operator's procedures.

**Symptom.** An overwritten file's rows were served as fresh if 0.4.0 had indexed it, if an earlier file had wrong bounds, or by an index of another key. A refusal ended with a rename of the index, a loss of its versions, or a restore of the small backup. An index of a tag served a file that the index of `main` refused. In the other direction, `optimize` refused an intact file with wrong bounds that had been copied in place.

**Cause.** The verdict was the text of an error in one index's version. Whether a file was judged at all depended on that index's `has_wrong_bounds`, and on the release that had read it.

**Fix.** A verdict belongs to the bytes of one addition of a file.

- Every file is compared with its bounds. `has_wrong_bounds` only stops them from narrowing refusals.
- A refusal is a file identity and a content checksum, in one object for the table beside the ledgers. Every index compares the checksums that it computes anyway, and removes a file that it already serves. This replaces the matching of messages.
- A fingerprint that an index has checked accepts those bytes for its sort columns, in rebuilds, added indexes and jobs.
- The fingerprints of earlier releases are unchecked until the leader has searched their files. It takes up to 10,000 files or 3 s of each step, and stores its position in the version, like the search for guessed values. No lookup waits for it.
- A first build also inherits fingerprints from stored indexes that are no longer configured. Any step inherits those of the indexes of other references, from memory.

| Rejected | Why |
|---|---|
| Compare the bounds of every column in each index | Indexing decodes only a few, and writers' truncated strings would refuse copied files |
| Refusals by path and checksum | My first version. A commit that adds the same path again, the documented remedy, would have stayed refused |
| Refusals in each index's versions | Also my first version. They are lost with the index, and with the file's removal from one reference |
| The [audit of 0.3.2](audit-repeats-on-each-node.md) as the search | Each node runs that before it answers, and it reads every file |
| Search only indexes with `has_wrong_bounds` | Release 0.3.2 compared no bounds, and nothing stored says which files it indexed |

**Cost** (counted from the code, not timed). After the upgrade: one HEAD request for each file, a read of the sort columns of those that are newer than their commits, and a version for each part of the search. Afterwards: one HEAD request for each new file with wrong bounds, and one GET when a leader opens an index. With indexes of two references, a step that adds files scans the other's tracker, and a file that both have is compared with its fingerprint.

**Limits.**

- A file with wrong bounds that was copied in place is refused by the upgrade, and by an index with other sort columns, and then by all. Nothing records when its bytes were first read, so this history equals that of an overwrite before the first read.
- An index serves the file until another one has read and refused it.
- The fingerprints of *accepted* files are still lost with an index's versions. A file that changed within its bounds is then served. Keeping them needs a second, table-wide log of all files, which was not attempted: `test_a_lost_index_compares_files_with_their_fingerprints` is expected to fail.
- A file that 0.4.0 indexed in its overwritten state, and that was restored before the search, keeps its wrong entries until it is replaced.

**Tests.** `tests/tables/test_overwritten_files.py`.
