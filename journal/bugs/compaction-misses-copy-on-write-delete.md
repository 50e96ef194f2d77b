# A compaction that missed a copy-on-write delete restored its rows

**Found by** an independent check of the ledger, in both table formats.

**Symptom.** A compaction read two files, a delete removed one, and the compaction then committed the rows of both. The erased rows were served as fresh.

**Cause.** The counts of a compaction were compared only if a removed file had a delete file.

**Fix.** Every compaction's growth is computed, also if it removes no file. A positive one holds once the footers confirm it. See [the design](../design/copied-rows.md).

**Test.** `test_a_compaction_holds_if_it_misses_a_copy_on_write_delete`, `test_a_compaction_holds_if_it_only_adds_rows`, and `CompactOutdatedFiles` in the ledger's model.

**Cost.** A compaction whose manifests omit their removals makes the leader read the old ones. One without recorded counts makes it read the footers. A commit that calls itself a compaction and inserts rows holds. So does one with counts that are too high, if its files expire before the check.

Asking whether each Delta Lake commit is a compaction would take two more requests for each append. The log therefore remembers, in a bitmap, the fetched commits that have `"dataChange":true`.

The faulty compaction of `test_a_vacuumed_vector_is_compared_by_its_cardinality` was a correct one with a wrong count, which its footer now shows. It now really copies the deleted rows.
