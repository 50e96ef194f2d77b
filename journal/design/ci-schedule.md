# The schedule of CI

## Problem

`.ci/run` took 24 minutes on 32 cores, 21 of them in 11 pytest workers. The goal is 15, without a flaky test.

One run of each suite gave each test's CPU time (measured, on a machine that other builds overloaded, so the wall times are of little use):

| Suite | Tests | CPU time | Memory | Limited by |
|---|---|---|---|---|
| pytest | 2,081 | 105 core-minutes, a third of them in Python | A worker mostly has 0.3-0.6 GB, and at most 2 GB | Timers. 11 workers for 21 minutes used 0.45 cores each |
| Rust, without two measurement programs | 861 | 44 core-minutes | 5 GB for the simulation of 1,000 nodes | CPU. 39 of those minutes are simulation and model checking |

So the machine was mostly idle after the first ten minutes, and oversubscribed before: simulations with four threads each, a model check with 32 and a measurement with 14 ran at the same priority as the history checker.

## Options

| Option | Gain | Verdict |
|---|---|---|
| 28 workers instead of 11 | 231 worker-minutes take 8.3 minutes, not 21 (computed), on 13 cores | Chosen, [and then 24](#whole-runs) |
| Simulations, model checks and Clippy under `SCHED_IDLE` | No time. Tests with real timeouts no longer compete with them | Chosen. `nice` alone means 10, which is the priority of a node's indexing threads |
| `measure_*` functions are skipped | Rust tests took 8-12 minutes with them | Chosen. They use `cfg(test)` hooks and the simulation's modules, so they stay ignored tests, and are not examples. A review restored the client's 14 scenarios (about 4 minutes of CPU time) and one seed of a frozen zone among 240 nodes (50 s). The voters' other runs on 24 and 240 nodes are not in CI |
| The previous release is built first, and its tests start during the defective node's build | The duration of that build, on the second longest path | Chosen |
| nextest reads a list of the built binaries | In the first full run, the simulations waited for over 8 minutes for Cargo's lock, which the previous release's build held | Chosen |
| The previous release is built in the system's temporary directory | With a cache below the repository, Cargo merged both `.cargo/config.toml` files, and the doubled `rustflags` made it compile every dependency again | Chosen |
| Timed purges on virtual time | 8 tests, 3.6 worker-minutes, or 8 s of the run | Chosen for reliability, not for time |
| Port all rollback and repair tests | The mean test takes 6 s, mostly to start a node and await a lease. A hundred more ports would save 20 s | Rejected |
| A file of recorded durations | The longest test takes 5 minutes, and the marker `long` already starts it first | Rejected |
| Smaller tables for the remaining tests of hanging builds | None. With 40 to 70 small files instead of 600,000 rows, no delta was stored before the file that hangs | Failed twice |

**A wrong guess:** that porting timed tests was the way to 15 minutes. The worker count gives nearly all of the gain.

## What overload does

At a load average of 100 to 250, 8 of the 2,081 tests failed: seven runs of the history checker, on its bounds of lag and refusals, and one wait of 120 s for a step that needs 20-30 s of CPU time. The nodes' logs showed that the test's proxies to the store did not answer within 3 s. Their messages named only these bounds; the recordings were not kept. All eight passed unchanged at a load of 17 to 30. Their bounds are promises, and need CPU time, so the fix is the priority above and no wider bound.

A first full run with 28 workers, beside other builds at a load of up to 290, took 14 minutes for pytest and had 13 such failures. The recordings of the nine histories were checked again: they broke only the bounds of lag and refusals.

**A mistake:** I had marked five more tests as `long` because they were slow under load. They need 45-65 s of CPU time each, some on several threads, and so started together with all runs of the history checker. Without the marker, the first minutes need about 24 cores instead of 33 (estimated). `long` is for tests that wait.

## Whole runs

Measured from fresh clones with 28 workers, beside other builds and tests on up to a third of the cores:

| Commit | Seconds | Result |
|---|--:|---|
| `1429e898` | 854 | Passed |
| `6c08950f` | 803 | One failure: [a real race](../bugs/forwarding-evades-the-veto.md), which the 11 workers had never shown |
| `25ba25e3` | 873 | The same failure |
| `57907050` | 804 | One failure: a new test counted a file twice, because a second indexer repeated a slow batch. It now has one indexer |

No bound of lag or refusals failed. The count was then lowered to 24, which spends about a minute of the margin (computed) on slack for a slower machine.

## Ported tests

On real processes these used a deadline of 8 s and allowed 32 s, of which the overloaded run needed up to 30.6. In `tests/purging.rs` of the indexer they use a deadline of 64 s or 128 s, allow only that, and take a second each. They pass on seeds 0 to 40. Each failed once its mechanism was disabled:

| Test | Disabled |
|---|---|
| `a_hanging_build_is_purged_after_each_delete` | `is_due` waits for an indexed file, as it once did. Also if `may_hold_removed_values` ignores later commits |
| `a_hanging_delete_does_not_postpone_the_purge_of_a_build` | `check_delete_timeout` |
| `the_time_of_a_failing_rebuild_counts_across_restarts` | `backdate_progress` |
| `appends_do_not_interrupt_a_slow_batch` | The diff in `may_hold_removed_values`, so that any commit interrupts |
| `a_resumed_build_ends_although_commits_arrive_faster_than_its_batches` | That diff, `skip_purge`, and the purge after an interrupted file. The build ends unless all three are disabled |
| `further_unreadable_deletes_do_not_postpone_a_purge` | `unresolved_since` in `add_failures` |
| `replicas_purge_a_held_index_whose_snapshot_expired` | The timeout after which replicas purge beside a running indexer |

The last one misses a deadline of 64 s, because replicas wait at least 30 s for a running indexer. The test on real processes had allowed 120 s for a deadline of 24 s.

Real processes still cover the purge and the discarding of a rebuild, pins, unreadable deletes with and without an indexer, and held indexes.
