# The logged remedy for a renamed table failed

**Found by** an independent check that followed the manual.

**Symptom.** After a rename, indexing stopped, and the reload of the updated file was rejected with "run `lakeseek accept-source INDEX`". That command failed, because the table did not exist under its old name.

**Cause.** Without `--config`, the command accepts the address that the node runs with, which is the old one after a rejected reload.

**Fix.** The message names `--config FILE`, which also works for a node that has started with that file. The manual and the runbook say that a rename needs it.

**Not done.** Following the new name by its UUID alone. A registered copy has the same UUID and history, and lacks the original's later deletes.

**Test.** `test_an_index_follows_a_renamed_table` runs the logged command.

**Open.** The same check found that a join finds its `column` and `columns` by name, so its lookups get 422 after a rename, until the file is updated. A fix must store their field ids. I did not attempt it. `test_a_join_follows_a_renamed_column` is its expected failure.
