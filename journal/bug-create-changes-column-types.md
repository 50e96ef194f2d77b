# `write --create` changes two column types (open)

**Found by** an independent check of the writers' fixes.

**Symptom.** Local times that PyArrow stored as INT96 become a `timestamptz`. A `variant` becomes a struct of its stored parts.

**Cause.** The new schema ignores the footer's Arrow schema and Parquet's variant annotation. The first case came with [the fix for Spark's INT96](bug-write-refuses-int96.md), whose exports are more common. No fix was attempted.

**Test.** The expected failure `test_a_created_column_has_the_type_of_its_input`.
