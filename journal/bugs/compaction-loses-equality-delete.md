# A compaction that applied one equality delete could lose another

**Found by** an independent check of the ledger.

**Symptom.** A compaction kept its starting sequence number and omitted the rows of one equality delete. It dropped a concurrent one, or had not applied an earlier one. Those rows were served as fresh.

**Cause.** One omitted row counted as proof that all equality deletes were applied.

**Fix.** That shortcut is removed. The deletes are matched on both sides, and the growth decides. Narrowing it to commits that drop no later delete would have left the ignored one.

**Test.** `test_a_compaction_must_keep_or_apply_each_equality_delete`, and `CompactOutdatedFiles` in the ledger's model, whose faulty compactions had never kept their sequence number.

**Cost.** For a compaction by another engine beside equality deletes, the leader reads the compared columns of the removed files. That was not measured. `lakeseek optimize` still needs no read.
