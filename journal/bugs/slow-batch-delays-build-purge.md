# A build's purge depended on the time of its batches (partly open)

**Found by** a comparison of the manual with that of 0.2.0.

**Symptom.** A build kept deleted values for as long as one of its delete tasks hung. A build with a batch that took over half of `purge_deadline` never ended while the table changed, even by appends.

**Cause.** A purge waited for all deletes. Any new snapshot interrupted the step, and the next one planned equally large batches.

**Fix.** A purge waits an eighth of the deadline for deletes, and at least 5 s. It then drops their data files, which are indexed again. The leader interrupts a step only if a diff shows a removal. Batches shrink to a sixteenth after each interval in which none was completed, and double after any other.

**Tests.** `a_hanging_delete_does_not_postpone_the_purge_of_a_build`, `appends_do_not_interrupt_a_slow_batch`.

**What stays open.** A build still cannot end while rows are removed in every half of the deadline and one data file takes longer than that. Letting that task finish would store its deleted rows late. A fix needs tasks that resume inside a file, or that apply later deletes before they store their output. `test_a_build_with_a_slow_file_ends_despite_continuous_deletes` is expected to fail.

A second review of the code found no smaller fix. A batch belongs to one `StepPlan`: its objects are named by that plan's version, and a purge makes every earlier version's objects garbage, and gives the pending files to a new plan. Keeping a batch alive across a purge therefore needs both an output that a later step can adopt, and the later deletes before the worker stores anything. Waiting longer for the file would only move the failure from the build to the deadline.

**Cost.** The data files of a delete that outlasts the wait are indexed twice. The leader computes a diff for a new snapshot during a long step, and smaller batches take more steps.

## A pinned snapshot (0.4.0)

That review missed when the deadline starts: once a version shows the delete. A slow file in an ordinary commit holds back all later deletes, and breaks no deadline. A build can do the same.

| Option | Verdict |
|---|---|
| Adopt the output of an interrupted batch | Its file id and its deletes are outdated. The leader would have to rewrite the segment, and could do so only for deletes on the key |
| Tasks that resume inside a file | Complete for large files, but a new kind of task, and no help if one read is slow |
| Publish without the file, and index it as a commit | A rebuild would replace a complete generation by one that refuses keys |
| **Pin one poll, and pause the served generation** | Chosen. To the existing code the table is then quiet |

A build pins the latest poll once its batches have one file each and none was completed. It applies and purges the deletes up to that poll, and then scans without interruption. A first build's pin lasts for `purge_deadline`, at least a minute, and doubles while no file is completed. Beside a served generation it lasts for a minute, because commits must stay fresh. **So a rebuild still cannot end** if a file takes a minute longer than half of the deadline; that needs resumable tasks.

Checking the deadline in the new tests led to another fault. A step that had deletes of its own was followed directly by the purge, so the deletes committed during it waited for two intervals, which can be the whole deadline. A purge now follows a step with the table's current snapshot.

**Tests.** `tests/slow_files.rs` in the indexer, on simulated time.

## The sample of included values

The estimate for `max_included_percent` read up to 16 footers inside the leader's loop, so a hanging read stopped the served generation. So did the estimate after a dropped column. Both now run as tasks that the loop awaits for a second at a time. The first costs a second diff of the build's first step. The test is `commits_are_served_while_the_sample_of_a_rebuild_hangs`.

## A third review

The pin did not start if the deletes hit only unfinished files, which [is fixed](unfinished-file-is-not-purged.md). `a_pin_ends_on_time_although_the_definition_of_its_rebuild_is_invalid` now shows that a pin cannot outlast its minute.

The limit for a rebuild stays. With the default deadline it takes a file that needs 12 hours.

| Option | Verdict |
|---|---|
| Let the served generation follow commits during a pin, until the deadline is near | It moves the limit from half of the deadline to about three quarters |
| Double the pause, as for a first build | The rebuild ends, but every later delete waits, and for longer than 3 minutes |
| Keep a batch whose files no later delete names | The other deltas need their purge meanwhile, and a delete by key names every file |
| Tasks that resume inside a file, or that take later deletes before they store anything | Either is a fix. Both change the stored plan and the workers' calls, which were frozen for 0.4.0 |

## A fourth review

[Early batches](../design/step-scheduling.md#scans-during-a-steps-tail) can outlive a step, under a version of their own. That is no fix here. Their file ids and version must be the newest when a step takes them over, and each purge allocates later ones. A delete by key also changes their request. The limit stays, and nothing was built.
