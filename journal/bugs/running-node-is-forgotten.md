# `verify --forget-node` accepts a running node

**Found by** an independent check of the operator's tools.

**Symptom.** The command deleted the node's record, and later reports omitted its copies.

**Cause.** Nothing checked the claim that the node's disk was gone.

**Fix.** The command first sends the node a count of copies, which only a node with that id answers. A node that was forgotten earlier, or while it was paused, is reported again whenever a peer remembers it and it answers.

**Test.** `test_a_running_node_cannot_be_forgotten`.

**Cost.** Each search waits 5 s if a forgotten node's address is silent. A node that the command cannot reach still looks stopped.
