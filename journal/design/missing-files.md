# What the ledger does without a file

**Problem.** The check of a commit read files that maintenance deletes, and [held](../bugs/vacuum-holds-index.md) if one was gone. It also [guessed](../bugs/expiry-ends-hold-for-missing-file.md) whether a missing file had expired since the table was loaded.

**Rule.** Use what the commit recorded. Hold only if unchecked rows could be served, and only after a new load of the table has confirmed that the file should exist.

| Question | Option | Result |
|---|---|---|
| Has the file expired meanwhile? | Report a hold, and confirm it at the next poll | A restart between the two polls still lets an expiry end a reported hold |
| | Fail the poll, and retry | Under a short retention every poll can fail |
| | Load the table again within the check | Chosen. A load with an older snapshot, as from a lagging replica, counts as no evidence |
| A vacuumed vector | Carry the last readable positions only | Passes a `RESTORE` that is followed by a rewrite. The model's `NoCardinality` has a counterexample |
| | Store those positions as the vector's | They cannot be told from complete ones without a new format |
| | Require rising cardinalities, and carry the positions in memory | Chosen. The commits in between pass tentatively, and the ledger returns to its earlier state unless the same replay completes the check |
| The cursor's log is cleaned up | Compare the ledger's files with the checkpoint | A compaction hides a restored file |
| | Undo the remaining commits from the checkpoint | Chosen. Every `remove` must then match the cursor, and the ordinary replay follows. It needs no state, so it also works after a restart. Undoing omits a file that a commit added while it was live, so only the ledger gets such versions |
| A lost Iceberg file, whose age is needed | Pass it, and store it as unchecked | Not built. The indexers retry an unreadable file by themselves, so they would serve one that returns before the ledger has seen its age. That needs a new ledger format, and the list in every step |
| | Hold until it returns or is removed | Chosen. By default such a file refuses every lookup anyway, but the hold also stops purges |

No stored format has changed. The cardinalities are trusted only in Delta Lake, whose protocol makes a writer extend the previous vector.

**Histories that still look alike.**

| Ordinary | Faulty | Result |
|---|---|---|
| A new Iceberg file is rewritten, and is lost or expires before the check | It was a file whose removal preceded the ledger's record | Held |
| A new Iceberg file is lost, another is appended, and the first is removed | It was such an old file, the append copied its rows, and someone then deleted it although its snapshot is retained | Served, like any insert of removed rows. The model does not generate it |
| Two deletes add vectors of rising cardinality, which are vacuumed | The second lacks a position of the first, and the ledger has seen neither | Served |

**The model** has 12,000 more histories, with `VACUUM`, `RESTORE`, lost and recovered files, and maintenance between a load and its replay. `NoRetention`, `NoCardinality` and `NoRecordedTime` each have a counterexample. At first `NoCardinality` needed 164,000 seeds, because few histories had served two vectors, so some now start with them. The model has no Delta Lake log, so only `tests/delta_lake/test_maintenance.py` and the conformance suite cover the undoing of commits.
