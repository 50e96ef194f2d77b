# `write` refuses INT96 for a `timestamptz` column (open)

**Found by** independent checks of the writers, and with Spark.

**Symptom.** Spark's default export is refused, and nothing is written.

**Cause.** INT96 states no time zone, and is decoded without one. No fix was attempted.

**Test.** `test_int96_is_appended_to_a_column_with_a_time_zone`, which is expected to fail.
