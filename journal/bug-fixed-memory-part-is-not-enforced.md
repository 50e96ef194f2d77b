# The fixed part of `max_memory` is not enforced

**Found by** a review of the documented exceptions. It is open.

**Symptom.** Indexing an included column with one page of 300 MB exceeds a limit of 256 MiB. The tracker of millions of files, a huge Avro delete file and the shards that an index's size adds are not counted either.

**Cause.** A scan decompresses a page whole. The other structures have no reservation.

**Not fixed.** Refusing a page above the indexing part would make files unreadable that a node indexes within its limit today, because that part is a sixth to a third of a small limit. A fix needs decoders that stream a page. Refusing shards would take a growing index offline.

**Tests.** The expected failure `test_a_huge_page_stays_within_max_memory`.
