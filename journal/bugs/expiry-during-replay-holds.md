# An expiry during the replay held despite `require_proof_of_descent = false`

**Found by** a check of recorded clusters under faults, in release 0.4.0.

**Symptom.** Snapshots expired between the leader's load of the table and its reads of their manifests. The index held until `accept-rollback`, which failed for the same reason.

**Cause.** A gap was skipped only if the loaded metadata already lacked its commits, and the first hold disabled all skipping.

**Fix.** The leader [loads the table again](../design/missing-files.md), and skips commits that have expired since, also if only their data files or deletes were missing. `accept-rollback` starts again up to four times after a missing file.

**Test.** `test_an_expiry_during_the_replay_is_skipped_without_proof_of_descent`, `test_an_acceptance_loads_the_table_again_after_an_expiry`, and `an_expiry_during_a_replay_never_holds_without_proof_of_descent` of the model.
