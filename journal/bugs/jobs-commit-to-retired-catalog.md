# `write` and `optimize` commit to a catalog that the index has left

**Found by** an independent check of the operator's tools.

**Symptom.** After a catalog's move, `write` with the old configuration reported appended rows that no node served.

**Cause.** Only nodes compared their address with the index's source record.

**Fix.** Both commands read the record before every attempt to change the table, and at the start of each run. They fail if it has retired their catalog and name, or the address to which their settings resolve, for the table that the index still serves. The first fix checked only at the start, so a long `write` still committed after `accept-source --replace`.

The nodes' own check would refuse too much. A job may spell the catalog's address differently, write to a staging branch, or have no access to the index store. So an unknown address, and an absent or unreadable record, pass.

**Limits.** A commit between the copy of a catalog and `--replace` is lost, as for any writer: both addresses are then accepted. A job that cannot read the index store has nothing that tells the old catalog from the new one. Refusing it would break jobs of 0.4.0, which needed no such access.

**Cost.** One read of the index store for each attempt, with a timeout of 10 s, and [a pause after a failure](address-check-starves-commits.md). The source record gains the optional `retired_resolved`.

**Test.** `tests/layout/test_moved_catalog.py`.
