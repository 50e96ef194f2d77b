# Many indexes delayed a start, and kept an added table from being served

**Found by** independent checks of growth and of the stores.

**Symptom.** A table that a reload added to 500 others was not served after 200 s. With 72 new indexes in a catalog that hangs, a node opened its port after 136 s, and the liveness probe allows 120.

**Causes.** An index without a ledger looks for an index of release 0.3.2 with its address. It read the records of every other index in turn, within a refresh that is cancelled after 30 s and starts again. And each group of eight start-up checks had a timeout of its own.

**Fix.** The search reads 64 indexes at a time, and only the source record of one that has never had this address. The checks of new indexes share a deadline of 30 s, after which the indexer reports their failures. Those that a reload of all nodes must pass keep their own timeouts.

The check suggested skipping the search from format level 6 on. That is unsafe: an index of 0.3.2 that is no longer configured keeps its records, and its table can return under another index name.

**Cost.** The search still takes one read for each other index, so the first start of N tables takes N² small reads.

**Test.** `tests/operations/test_many_indexes.py`.
