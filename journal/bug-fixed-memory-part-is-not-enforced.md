# The fixed part of `max_memory` is not enforced

**Found by** a review of the documented exceptions. It is open, apart from [indexed and included columns](bug-huge-page-exceeds-max-memory.md).

**Symptom.** An equality delete on another column with one page of 250 MB exceeds a limit of 256 MiB. The tracker of millions of files, a huge Avro delete file and the shards that an index's size adds are not counted either.

**Cause.** A page is decompressed whole. The other structures have no reservation.

**Not fixed.** Refusing the page would leave the delete unapplied and its rows unpurged. A fix needs decoders that stream a page. Refusing shards would take a growing index offline.

**Tests.** The expected failure `test_a_delete_on_a_huge_page_stays_within_max_memory`.
