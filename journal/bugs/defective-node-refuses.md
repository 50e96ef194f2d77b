# The node without a lease check gave no old answer

**Found by** one of two runs of all tests: `test_checker_detects_defective_nodes[no_lease_check]` saw no violation.

**Cause.** A node that cannot reach the index store now waits for a head read before it admits a lookup. That is a second check of the lease, and the planted defect removed only the first. The cut-off node refused every lookup after its first 2 s, so the test passed only if another version became active very soon after the cut.

**Fix.** The defect removes both checks. The test is unchanged, and passed 10 of 10 runs beside the whole suite.
