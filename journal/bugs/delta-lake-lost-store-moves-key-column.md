# After a lost index store, a Delta Lake index took another column as its key

**Found by** an independent check of the Delta Lake support.

**Symptom.** The key column was renamed, and another took its name. After `format`, the same request returned another listener's rows.

**Cause.** A state knew only the current schema, so the [check for reused names](renamed-key-column.md) saw one candidate. The disks had lost the field ids when the ledger replaced the served records.

**Fix.** An index without known field ids loads the schemas that the log still has. A cleanup deletes those, so every node also keeps the ids on its disk, and announces them until the index has a version. Either makes the name ambiguous until `field_ids` is set. The disk does not decide by itself, because an operator may have deleted the store in order to index the other column.

**Wrong guess.** I took a link with the table's id for one with field ids, but a new link has that id and none.

**A leader with an empty disk** can build the index before another node has announced its record. An independent check showed that the late node then overwrote its record and answered from the other column. Now a record is replaced only by a version that agrees with it, or whose column `field_ids` selects. The node's gate compares every version with the record, so no lookup precedes the comparison. That was not enough: the test got an answer from the starting node, which had forwarded the lookup. So a forwarded lookup carries the record, and the peer declines it. The node keeps announcing the record, and the leader reports the ambiguity and starts no generation. It still applies commits, so erasures continue.

The other nodes at first kept answering, and I thought that their refusal needed a field in the manifest. Instead, a node with a conflict sends its record to all members every 2 s. They store it in place of their own, so the refusal outlasts that node.

**Limit.** With a cleaned log and no disk of the earlier cluster, nothing distinguishes this from a first build. An index that 0.4.0 has built on the other column looks like one that was meant to be.

**Cost.** The first build of a table with column mapping reads every commit of the log, 32 at a time. One small file for each index on each disk. Each lookup takes one more atomic load, and a search of a map of at most five names for each key and order column; this was not measured.

**Tests.** `test_a_reused_key_name_is_ambiguous_after_a_loss_of_the_index_store`, `test_a_node_refuses_an_index_that_was_rebuilt_from_another_key_column`, and `test_every_node_refuses_an_index_that_was_rebuilt_from_another_key_column`.
