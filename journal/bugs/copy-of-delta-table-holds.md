# An index on the copy of a Delta Lake table was held from its start

**Found by** a test with 60 copies of one table, once [another fix](many-indexes-delay-a-start.md) had changed the order in which their ledgers are created. No release had it.

**Symptom.** Two of the 60 indexes held, because "the table's log was restored or rewritten".

**Cause.** [A new ledger continues any other of its table's id](../design/ledger-identity.md). A copied directory keeps that id, and all of its paths differ. The test had passed because no ledger was stored before the last one was created.

**Fix.** A new index starts its own ledger if the related one is of a Delta Lake table at another address, is not held, and knows none of the table's files. Another spelling of the same directory shares files, and a hold is still inherited. An existing index keeps its ledger when it moves, also if only that ledger still lists it: an independent check restored just `ledgers/`, and my first version then served an earlier copy.

Following the copy like a relocated Iceberg table is unsafe: a restored log with other files can have the same structure.

**Cost.** The first start of such an index lists the table's files twice. A new index on an outdated copy serves that copy's rows, as in 0.4.0. So does one on the copy of a restored table, if no leader has stored the original's hold yet.

**Test.** `tests/delta_lake/test_copied_tables.py`.
