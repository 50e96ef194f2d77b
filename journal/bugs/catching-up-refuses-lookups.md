# Catching up made nodes refuse lookups

**Found by** a run on 240 nodes through the loss of a zone, and an analysis of its samples that reproduced it with limited links.

**Symptom.** After a delay of indexing, the nodes refused up to 28% of the lookups while they scanned.

**Cause.** A lag cut a step's duration to 20 s, or to zero near the table's retention. That rate was a minimum, and rose exponentially once a batch was late. The pacer saw neither the link nor the admission queue, and the load controller could only shed lookups.

**Fix.** All background transfers of a node share one budget, which falls when lookups meet a queue. A lag raises the requested rate by a bounded factor. [The design](../design/step-scheduling.md#the-budget) has the numbers and two attempts that missed the bound on freshness.

**Tests.** Those of `transfer_budget.rs`, `urgent_flows_share_the_budget_while_lookups_meet_a_queue`, `a_late_flow_keeps_its_rate` and `an_expiry_shortens_scans_without_a_burst`. The last replaces a test that asserted the duration of zero. No test in CI covers the signal from the load monitor to the pacer, which only the runs with limited links showed.

**Cost.** Catching up takes longer: 156 s instead of 132 s in one case (measured on a loaded machine). A node that stays overloaded transfers 32 MB/s, so answers can become stale where lookups were refused before. With a retention under 30 s, lookups wait for expired files more often.

**Still open** (`6aa1a7b7`, one run beside another load test). After 139 s without indexing, the commit was published at 196 s. During the scans, 2.1% of the lookups were refused, and 6.2% late or refused.
