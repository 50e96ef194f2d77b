# The table-format boundary

## Problem

51 of the indexer's 75 files named Iceberg's types, so a second format meant a second indexer.

## Options

| The trait returns | Problem |
|---|---|
| A whole change, from an opaque tracker | Each format needs its own tracker, ledger adapter, repair and inventory. Those hold most of the fixed wrong answers |
| The list of live files | A commit costs time in proportion to the table |
| **Manifests: immutable, named groups of files** | A format without manifests has to derive them |

Only the last was built. The tracker, the ledger and `verify` moved to format-neutral code with their stored bytes unchanged.

`TableSource` loads a `TableState`. Its `TableFormat` lists and reads manifests, and reads older commits. The server names a format only in its configuration. `layout` stays with Iceberg, because it writes.

## Conformance

`lakeseek-conformance` runs one suite on Iceberg, Delta Lake and a table in memory.

The simulation still uses the Iceberg source on an in-memory store, which already runs on virtual time and covers more code. The Delta Lake source cannot run there, because the kernel needs blocking threads.
