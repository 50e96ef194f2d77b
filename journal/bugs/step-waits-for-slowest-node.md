# An indexing step waited for its slowest node, and a new leader repeated it

**Found by** a run on 240 nodes through the loss of a zone, and an analysis of its samples that reproduced each cause on one machine.

**Symptom.** Steps took 47 to 95 s, of which 20 to 30 s were for the last 1% of the bytes. Nodes that still loaded their shards got most scans and all merges. A new leader scanned the whole step again.

**Cause.** The leader filled all five slots of every node at once, and knew no node's speed. All batches were paced to end together, so no progress was stored before the end. A straggler was compared with the slowest completed batch, which each moderately slow node raised. A node without lookups had the highest weight, whatever else it did. The publication of a resumed plan also did not lower the lag from which the next step took its duration.

**Fix.** Busy nodes take one batch at a time from a queue. Slow and starting nodes are restricted, and stragglers are compared with the median. The schedule takes the lag from the head's wall time if that is lower. The new files of later commits are scanned during a step's tail and publication, and a new leader starts the stored step before it loads its tracker. [The design](../design/step-scheduling.md) has the numbers, and what is left.

**Tests.** `tests/scheduling.rs` in the indexer, of which six tests failed with the old dispatcher and the others guard the new one. `tests/slow_workers.rs` checks the rows after a change of leader among slow, throttled and starting workers. `tests/lookahead.rs` and `test_overlapping_steps.py` fail without the early scans, the early resumption or the root for garbage collection. `answers_are_exact_while_steps_overlap_and_the_leader_changes` and three seeds of the random simulation audit overlapping steps. The history checker's `kill_leader_among_slow_workers` has only small commits, so it rarely keeps an early scan. The lag after a resumed plan has no test.

**Cost.** A step whose files do not fill a round takes up to a fifth longer (simulated). A large commit saves its progress up to five times as often, and each save can add a small delta. An overlapping step is diffed twice, so the leader reads its new manifests twice and holds two plans. Files that a later commit removes are skipped less often.
