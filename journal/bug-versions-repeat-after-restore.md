# Version numbers repeated after a restore

**Found by** an independent check that tried the manual's assumptions on real processes.

**Symptom.** After a restore, a leader whose clock was 300 s slow issued 25 numbers again. A node that had been paused continued its lost version with the new deltas, answered with deleted rows and without appended ones, and stored that in its merges.

**Cause.** A number is a version's only identity, in caches, parent links and shard floors. Versions were consecutive, and only the wall clock made a restored head skip any.

**Fix.** Every version is a random one of 131,072 numbers just below a clock. That clock is the wall time in microseconds, or advances at an eighth of that rate while versions are ahead of it. The two histories then share no numbers, and the existing checks of ancestry see the fork.

**Rejected.** A session id in manifests would have to be compared at every use of a number, and 0.2.0 drops it. Dropping caches after a gap misses a merge in flight, and shard manifests that outlive a restore. A larger random part puts versions far ahead of the clock, so that they would decrease after a restore with correct clocks.

**Limits.** With a slow clock, a given lost number still returns with a probability of about 1 in 100,000 (computed). An index that 0.2.0 has left wrong has no trace of it: its segments and manifests are consistent. Only `verify` finds it, and a rebuild corrects it.

**Test.** `leader_with_a_slow_clock_repeats_no_version_after_a_restore` in the cluster simulation.

**Cost.** Versions are no longer consecutive. If a head is lost within a poll of an allocation, and a node whose clock is over 1 s slow replaces it, the index is rebuilt.
