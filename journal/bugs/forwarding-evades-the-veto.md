# A starting node forwarded a lookup that its veto refuses

**Found by** one failure of `test_a_follower_vetoes_new_commits_on_a_restored_catalog` on a busy machine. It looked like a flake, and was a wrong answer.

**Symptom.** The catalog and the index store were both restored, and a leader with an empty disk served an erased key again. That breaks an assumption, and only the disk of a node that served the erasure can reveal it. When that node started, it returned the erased rows itself for about 20 ms, in 1 of 8 tries.

**Cause.** A starting node forwards its lookups to a peer. The argument for that was that the peer answers as it would its own callers. But the veto is local knowledge, which reaches the peer only with the next write of the head.

**Options.** Forwarding only after the node has checked the active version would make its first lookups wait for the load of the live files, which forwarding exists to avoid. Checking the reply would need that version's manifest too.

**Fix.** A forwarded lookup carries the vetoes of its index and its joined indexes, as the disk has them. The peer declines if its newest version is behind one, before or after the lookup. That adds no request.

**Test.** `test_a_starting_follower_forwards_no_lookup_that_it_vetoes` fails all writes of the head, which keeps the window open. It fails without the fix.

**Wrong guesses.** My first fix read the veto from the disk by itself, and so lacked the one from another `index_store`, which the node's own check uses. An independent check showed that with a backup restored at a new URL. The second waited for the id of the ledger, which needs the index store, and so stopped a starting node from forwarding during an outage. My first test gave the leader a poll interval of an hour, and passed without the fix: the follower withdraws the version itself, by replacing the head.
