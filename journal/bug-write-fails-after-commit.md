# `write` failed after its commit if it could not print

**Found by** a second independent check of the writers.

**Symptom.** With standard output on a full disk, it exited with 1, so a scheduler appended the rows again.

**Cause.** The error of the last `writeln!` became the command's.

**Fix.** It logs the result instead, and succeeds.

**Tests.** `test_a_committed_write_succeeds_although_it_cannot_print`.

**Cost.** None.
