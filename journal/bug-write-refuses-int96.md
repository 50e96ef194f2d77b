# `write` refused INT96 for a `timestamptz` column

**Found by** independent checks of the writers, and with Spark.

**Symptom.** Spark's default export was refused, and nothing was written.

**Cause.** INT96 states no time zone, and is decoded without one.

**Fix.** INT96, at any depth, is taken as UTC where the table has a time zone, as lookups take it. An INT64 timestamp that is marked as local is still refused. `--create` still makes a `timestamp` column of INT96.

**Tests.** `test_int96_is_appended_to_a_column_with_a_time_zone`.

**Cost.** None.
