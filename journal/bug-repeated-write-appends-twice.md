# A repeated `write` appended its rows twice

**Found by** a review of the documented exceptions.

**Symptom.** After a kill or an unknown outcome, the same command appended the rows again.

**Cause.** Nothing in the table identified the inputs of a snapshot.

**Fix.** The summary has `lakeseek.idempotency-key`, a hash of the input paths and the rows. Every commit attempt looks for it among its ancestors, so a first commit that arrives late is noticed too. The command refuses instead of reporting success, because a user who means to append the rows again would otherwise lose them silently. The summary also names the job's lease, which a successful run deletes last. Without that lease the repetition is deliberate, and is appended.

Refusing every repetition broke programs that append one file several times, as 0.2.0 allowed.

Independent checks broke the first attempt, which hashed the converted rows and the URLs' text, stopped at an expired ancestor, and recorded no key with `--allow-duplicates`.

**Open.** A process can die between the deletion of its lease and its exit. The lease is deleted after 7 days, and the key expires with its snapshot. Table properties would last, but ignore branches and rollbacks, and grow with every append.

**Tests.** `test_repeating_a_write_of_unknown_outcome_appends_its_rows_once` and the three tests after it.

**Cost.** A deliberate repetition of an interrupted run needs `--allow-duplicates`. Each input row is hashed twice. The refusal comes only after the rows are sorted and uploaded.
