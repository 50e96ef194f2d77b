# `write` appended the removed files of another table

**Found by** an independent check of the operator's tools, as a lead.

**Symptom.** With the directory of a Delta Lake, Hudi or Iceberg table as its input, `write` appended every Parquet file. That includes deleted rows, and both sides of each compaction.

**Cause.** The listing skipped the table's metadata as hidden or unrelated files.

**Fix.** A listed file below such a table's data directory is refused.

**Tests.** `test_the_files_of_another_table_are_no_inputs` in `tests/test_write_inputs.py`.

**Cost.** None.
