# Each upgraded node repeated the audit of an index of 0.3.2

**Found by** an independent check of growth with size and age.

**Symptom.** With one equality delete, each upgraded node read every data file before it answered: 192 s for 60,000 files. An error of the table's store restarted that. While 0.3.2 still led, each erasure made the node compare every file with every delete, and its lookups timed out.

**Cause.** The [audit](indexes-with-skipped-deletes.md) kept its verdicts only in one node's memory, and discarded them if its first pass failed. It asked which files a new delete applies to, instead of which columns are still unchecked. It read 16 files at a time.

**Fix.** The audit's state is the set of checked columns of each file, and the set of checked deletes.

- Nodes merge that set with the generation's object `audit`, every 2 s or less often. They take the files in random order, so nodes that run together divide them.
- A file is a candidate only if it lacks a column that a delete of its manifest compares. Deletes are indexed by their columns, so no step lists the deletes of a file.
- A failed pass keeps its verdicts. Up to 128 small files are read at once.

A restore of the index store can give an id to another file. So the object has a digest of each tracked manifest with its ids, and a node takes only the files of the manifests that match its own.

| Option | Why not |
|---|---|
| Tasks for the indexers | A leader of 0.3.2 plans none, and the first upgraded node must answer before it leads |
| A command before the upgrade | The default would stay slow, and the old leader goes on skipping deletes afterwards |
| Storing the suspect files too | Their extents are keys, which an erasure would have to purge. They are few, or else all lookups are refused anyway |
| Conditional writes | A verdict stays true, so the next merge repairs a lost update |

Measured once each, with a release build on a loaded machine: the 60,000 files take 17 s. After an outage of 10 s at 6,000 of 8,000 files, 1,310 reads follow. With 120,000 files, 10,000 deletes and an erasure every 5 s, the upgraded node answers 12 of 12 lookups, instead of none.

**Tests.** `tests/upgrade/test_shared_audit.py`.

**Cost.** One small object until the audit ends.

**Limits.** The first upgraded node still reads the compared columns of every file, on one core, before it answers. Further new nodes share that work. A change of the schema restarts it. A manifest is read again for a new delete while one of its files is unchecked, as in a partition without deletes.
