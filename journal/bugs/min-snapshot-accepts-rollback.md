# `min_snapshot_id` accepted a commit that was rolled back

**Found by** an independent check, on real processes, before any release.

**Symptom.** A commit was rolled back before it was indexed, and another followed. A lookup that named the first got 200 at the second, if its node had seen the first in the table.

**Cause.** A snapshot that had been in the history and then was not counted as expired, and so as older than all that remained.

**Fix.** A request keeps the snapshots that it knows to descend from its commit. A later history counts only from one of those on. Otherwise the lookup gets 400.

**Tests.** `test_a_commit_that_is_rolled_back_before_it_is_indexed_is_refused`, and a unit test in `min_snapshot.rs`.
