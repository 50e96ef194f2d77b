//! The next version of a generation, while it is being built.
//!
//! A build plans a step, runs it, and records its output, until it matches a snapshot. A small commit
//! is one step and exists only in memory. A build is stored when it starts a durable step, and a later
//! leader resumes it if it still continues the active version.

mod expired_files;
mod list_check;
mod lookahead;
mod other_indexes;
pub(crate) mod overwrites;
mod planning;
mod progress;
mod running_step;
mod value_estimate;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures::FutureExt;
use lakeseek_metadata::{VersionManifest, read_intact_object};
use lakeseek_replica::get_object_age;
use lakeseek_source::{FileTracker, TrackerChange};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::lookahead::Lookahead;
use self::running_step::RunningStep;
use self::value_estimate::ValueEstimate;
use crate::config::RollbackPolicy;
use crate::error::Result;
use crate::leader::backfill::choose_bucket_view;
use crate::leader::build_state::BuildState;
use crate::leader::failures::RetrySchedule;
use crate::leader::publication::IndexWriter;
use crate::leader::purging::PurgeSchedule;
use crate::leader::table_poll::TablePoll;
use crate::status::IndexingStatus;
use crate::step::withholding::WithholdingPlanner;
use crate::step::{StepOutput, StepPlan, has_all_deltas};

const MAX_OUTDATED_STEP_FAILURES: u32 = 16;
/// The longest wait for a build's task, after which the leader attends to its other work.
const TASK_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for the diff of a lookahead, while a step runs.
const DIFF_WAIT_TIMEOUT: Duration = Duration::from_millis(100);

/// What a build does in the background.
enum Phase {
    /// Nothing. A step in `state.plan` is new, resumed, or has failed.
    Idle,
    /// Samples the included values, before the first step is planned.
    CheckingBudget(AbortOnDropHandle<Result<()>>),
    /// Nothing. The first step needs no further sample.
    WithinBudget,
    /// Runs `state.plan`.
    Running(RunningStep),
}

#[derive(Debug, PartialEq)]
enum PlanAction {
    KeepPlan,
    PlanPurge,
    PlanStep,
}

/// A purge that `is_prepared` is due, and follows a step with all deletes up to that time.
fn decide_plan(has_plan: bool, needs_purge: bool, is_prepared: bool) -> PlanAction {
    match (has_plan, needs_purge && is_prepared) {
        (true, _) => PlanAction::KeepPlan,
        (false, true) => PlanAction::PlanPurge,
        (false, false) => PlanAction::PlanStep,
    }
}

/// A build with its file tracker and its running step. Dropping it cancels the step.
pub(crate) struct Build {
    pub state: BuildState,
    tracker: FileTracker,
    /// Those of the other indexes of the table, while the generation has no version.
    other_trackers: Option<Vec<FileTracker>>,
    /// That of a manifest list whose manifests `tracker` was seen to have.
    list_directory: Option<String>,
    phase: Phase,
    lookahead: Lookahead,
    /// When this leader opened the build.
    opened_at: Instant,
    /// The table bytes that the build had at `opened_at`.
    initial_table_bytes: u64,
    retry_schedule: RetrySchedule,
    /// For `Audit::unchecked_files`.
    audit_retry_schedule: RetrySchedule,
    /// Delays the search for overwritten files after a failure.
    overwrite_search_schedule: RetrySchedule,
    /// How many refusals the table had when `tracker` was last seen to have none of their bytes.
    applied_refusal_count: AtomicUsize,
    pub purge_schedule: PurgeSchedule,
    value_estimate: ValueEstimate,
    /// How many runs of the current plan have failed.
    failure_count: u32,
    /// Whether an object of the tracker log is damaged. The next step then writes a checkpoint.
    pub needs_checkpoint: bool,
    /// How many complete steps ended after another version had been published.
    pub superseded_step_count: u32,
}

impl Build {
    pub async fn open(writer: &IndexWriter, state: BuildState) -> Result<Self> {
        let store = writer.open_tracker_store(state.generation);
        let (tracker, needs_checkpoint) = match store.load_tracker(&state.tracker_log).await {
            Err(error) if error.is_index_damage() => {
                let copy = writer.tracker_copies.get(&state.tracker_log);
                (copy.ok_or(error)?, true)
            }
            result => (result?, false),
        };
        writer.retain_tracker(&state.tracker_log, &tracker);
        overwrites::open_file_records(writer, &state.table_uuid).await?;
        Ok(Self {
            opened_at: Instant::now(),
            initial_table_bytes: state.totals.table_bytes,
            purge_schedule: PurgeSchedule::new(state.has_steps()),
            state,
            tracker,
            other_trackers: None,
            list_directory: None,
            phase: Phase::Idle,
            lookahead: Lookahead::None,
            retry_schedule: RetrySchedule::default(),
            audit_retry_schedule: RetrySchedule::default(),
            overwrite_search_schedule: RetrySchedule::default(),
            applied_refusal_count: AtomicUsize::default(),
            failure_count: 0,
            needs_checkpoint,
            superseded_step_count: 0,
            value_estimate: ValueEstimate::default(),
        })
    }

    /// Notices damage to the stored tracker, which only the next leader would read.
    pub async fn verify_tracker_log(&mut self, writer: &IndexWriter) -> Result<()> {
        let store = writer.open_tracker_store(self.state.generation);
        match store.verify_object(&self.state.tracker_log).await {
            Err(error) if error.is_index_damage() => {
                if !std::mem::replace(&mut self.needs_checkpoint, true) {
                    tracing::warn!(index = writer.index.config.name, %error, "the next version replaces a damaged file tracker");
                }
                Ok(())
            }
            result => result,
        }
    }

    /// Resumes the build at `url` if `is_relevant` accepts it and all of its objects exist. A late
    /// write by a deposed leader can leave a build whose objects have been collected.
    pub async fn resume(
        writer: &IndexWriter,
        url: &str,
        is_relevant: impl FnOnce(&BuildState) -> bool,
    ) -> Result<Option<Self>> {
        let Some(mut state) = read_intact_object(&writer.storage, url)
            .await?
            .filter(is_relevant)
        else {
            return Ok(None);
        };
        if state.is_from_lost_history(writer) {
            writer.delete_build(url).await;
            return Ok(None);
        }
        let paths = writer.paths.generation(state.generation);
        // The index store may have been moved or copied since the plan was stored.
        if let Some(plan) = state.plan.as_mut().and_then(Arc::get_mut) {
            plan.context.paths = paths.clone();
        }
        let objects = writer.storage.list(&paths.deltas_url()).await?;
        let idle_time = objects.iter().map(get_object_age).min().unwrap_or_default();
        if !has_all_deltas(&writer.storage, &paths, &state.deltas).await? {
            return Ok(None);
        }
        // Commits wait for the step, whose batches need no tracker. A large one takes long to load.
        let (tracker_sender, tracker) = oneshot::channel();
        let plan = state.plan.as_ref().filter(|_| state.parent.is_some());
        let step = plan.map(|plan| {
            let head = writer.context.cluster.open_head(&writer.index.config.name);
            let seconds = IndexingStatus::from_head(&head).snapshot_retention_seconds;
            let retention = seconds.map_or(Duration::MAX, Duration::from_secs);
            RunningStep::start(writer, retention, &state, tracker.map(|it| it.ok()), plan)
        });
        match Self::open(writer, state).await {
            Err(error) if error.is_index_damage() => Ok(None),
            result => {
                let mut build = result?;
                let _ = tracker_sender.send(build.tracker.clone());
                build.phase = step.map_or(Phase::Idle, Phase::Running);
                build.purge_schedule.backdate_progress(idle_time);
                Ok(Some(build))
            }
        }
    }

    /// Plans a step if there is none, and waits briefly for it. Returns the step's plan once the build
    /// matches that plan's snapshot and can be published.
    pub async fn advance_to_table(
        &mut self,
        writer: &mut IndexWriter,
        latest_poll: &TablePoll,
    ) -> Result<Option<Arc<StepPlan>>> {
        let poll = self.purge_schedule.get_pinned_poll().unwrap_or(latest_poll);
        if !self.state.has_steps() {
            self.state.bucket_view = choose_bucket_view(writer, &self.state, &poll.table);
        }
        let poll = &poll.with_bucket_view(self.state.bucket_view);
        let Some(plan) = self.ensure_plan(writer, poll).await? else {
            return Ok(None);
        };
        let Some(output) = self.run_step(writer, poll, &plan).await? else {
            return Ok(None);
        };
        self.complete_step(writer, poll, &plan, output).await?;
        let is_publishable = self.confirm_snapshot(writer, &plan)?
            && latest_poll.passage.continues_position(plan.ledger);
        Ok(is_publishable.then_some(plan))
    }

    /// Only an unpublished generation has no replicas that purge it.
    fn is_purge_due(&self, writer: &IndexWriter) -> bool {
        self.state.parent.is_none() && self.purge_schedule.is_due(writer.context.purge_deadline)
    }

    /// Returns the plan to run, unless it takes another call.
    async fn ensure_plan(
        &mut self,
        writer: &mut IndexWriter,
        poll: &TablePoll,
    ) -> Result<Option<Arc<StepPlan>>> {
        if let Phase::CheckingBudget(task) = &mut self.phase {
            let Ok(joined) = timeout(TASK_WAIT_TIMEOUT, task).await else {
                return Ok(None);
            };
            self.phase = Phase::Idle;
            joined??;
            self.phase = Phase::WithinBudget;
        }
        let (state, is_purge_due) = (&self.state, self.is_purge_due(writer));
        let is_prepared = is_purge_due && self.purge_schedule.has_latest_deletes;
        match decide_plan(state.plan.is_some(), state.needs_purge, is_prepared) {
            PlanAction::KeepPlan => {}
            PlanAction::PlanPurge => self.plan_purge(writer, poll).await?,
            PlanAction::PlanStep => {
                let next_step = self.take_next_step(writer, poll);
                Box::pin(self.plan_step(writer, poll, next_step)).await?;
                let removes_nothing = self.state.plan.iter().any(|plan| !plan.removes_values);
                if is_purge_due && removes_nothing && !self.state.needs_purge {
                    self.purge_schedule.skip_purge();
                }
            }
        }
        Ok(self.state.plan.clone())
    }

    /// Starts `plan` unless it is running. Returns its output if it ends within `TASK_WAIT_TIMEOUT`.
    async fn run_step(
        &mut self,
        writer: &mut IndexWriter,
        poll: &TablePoll,
        plan: &Arc<StepPlan>,
    ) -> Result<Option<StepOutput>> {
        let is_purge_due = self.is_purge_due(writer);
        let step = loop {
            match &mut self.phase {
                Phase::Running(step) => break step,
                phase => {
                    let retention = poll.table.estimate_retention();
                    let tracker = std::future::ready(Some(self.tracker.clone()));
                    let step = RunningStep::start(writer, retention, &self.state, tracker, plan);
                    *phase = Phase::Running(step);
                }
            }
        };
        if step.is_interrupted() {
            step.check_delete_timeout(writer.context.purge_deadline);
        } else if is_purge_due {
            let search = plan.may_hold_removed_values(&self.tracker, &writer.table_reader, poll);
            if self.state.needs_purge || Box::pin(search).await? {
                step.interrupt();
                self.purge_schedule.has_latest_deletes = plan.snapshot == poll.get_snapshot();
            } else if plan.snapshot != poll.get_snapshot()
                || self.purge_schedule.get_pinned_poll().is_some()
            {
                self.purge_schedule.skip_purge();
            }
        }
        let joined = timeout(TASK_WAIT_TIMEOUT, &mut step.task).await;
        if step.take_progress() {
            self.purge_schedule.record_indexed_files();
        }
        // A small step is short unless it stalls, and the next one then includes the later commits.
        let is_large = lookahead::is_large(writer, plan);
        let min_tail_duration = TASK_WAIT_TIMEOUT * u32::from(!is_large);
        let Ok(joined) = joined else {
            if step.measure_tail() >= Some(min_tail_duration) {
                Box::pin(self.advance_lookahead(writer, poll, plan, DIFF_WAIT_TIMEOUT)).await?;
            }
            return Ok(None);
        };
        self.phase = Phase::Idle;
        let result = joined?;
        match &result {
            Err(_) => self.record_failure(writer, poll, plan).await?,
            Ok(output) if is_large && output.failures.is_empty() => {
                Box::pin(self.advance_lookahead(writer, poll, plan, TASK_WAIT_TIMEOUT)).await?
            }
            Ok(_) => {}
        }
        result.map(Some)
    }

    /// Returns whether the build matches the snapshot of `plan`, and no version was published since
    /// `plan` was made. Fails while its unreadable files hold the version back.
    fn confirm_snapshot(&mut self, writer: &IndexWriter, plan: &StepPlan) -> Result<bool> {
        let state = &mut self.state;
        if !(plan.is_complete
            && state.pending_files.0.is_empty()
            && state.unverified_files.0.is_empty())
        {
            return Ok(false);
        }
        // The retry must not use a poll from before the failure, which lists an expired file.
        let confirmation = self
            .retry_schedule
            .confirm_files(&mut state.unreadable_files);
        confirmation.inspect_err(|_| writer.index.versions.request_poll())?;
        let is_superseded = plan.checked_version != writer.get_active_version();
        self.superseded_step_count += u32::from(is_superseded);
        Ok(!is_superseded)
    }

    /// Returns whether the snapshot of `poll` has other manifests than the tracked one with the same id
    /// and time. That is so after a relocation of the table's files. For a format that reuses ids, the
    /// ledger holds instead, unless `rollback_policy` is `follow`.
    pub async fn is_snapshot_replaced(
        &mut self,
        writer: &IndexWriter,
        poll: &TablePoll,
    ) -> Result<bool> {
        let snapshot = poll.table.snapshot.as_ref();
        let directory = snapshot.and_then(|it| Some(it.get_list_path()?.rsplit_once('/')?.0));
        let may_be_replaced = match poll.table.format.reuses_snapshot_ids() {
            true => writer.index.config.rollback_policy == RollbackPolicy::Follow,
            false => {
                directory != self.list_directory.as_deref() && !self.tracker.is_reconstructed()
            }
        };
        if !may_be_replaced {
            return Ok(false);
        }
        let table = &poll.with_bucket_view(self.state.bucket_view).table;
        let storage = &writer.table_reader.storage;
        let manifests = match table.list_manifests(storage, table.snapshot.as_ref()).await {
            // The index needs no list of a snapshot that it has indexed.
            Err(error) if directory.is_some() && error.get_unreadable_file().is_some() => {
                return Ok(false);
            }
            result => result?,
        };
        let is_tracked = self.tracker.has_manifests(manifests.iter().map(|it| it.id));
        if is_tracked {
            self.list_directory = directory.map(String::from);
        }
        Ok(!is_tracked)
    }

    /// Returns whether the next step would try the unreadable files again.
    pub fn is_retry_due(&self, writer: &IndexWriter) -> bool {
        let files = &self.state.unreadable_files;
        self.retry_schedule.is_due(files)
            || WithholdingPlanner::new(&writer.context, files).has_work()
    }

    /// Returns whether the next step would try the files again that the audit could not read.
    pub fn is_audit_retry_due(&self) -> bool {
        self.state.reindexing.audit.has_unchecked_files() && self.audit_retry_schedule.has_elapsed()
    }

    /// Discards the steps since `parent`, and keeps the delay of the next retry.
    pub async fn discard_retry(
        &mut self,
        writer: &IndexWriter,
        parent: &VersionManifest,
    ) -> Result<()> {
        let mut build = Self::open(writer, BuildState::from_parent(parent)).await?;
        build.retry_schedule = std::mem::take(&mut self.retry_schedule);
        *self = build;
        Ok(())
    }

    /// Returns how long the current step has been running.
    pub fn get_step_duration(&self) -> Option<Duration> {
        match &self.phase {
            Phase::Running(step) => Some(step.started_at.elapsed()),
            _ => None,
        }
    }

    /// Returns whether the next version would correct the estimate of the included values.
    pub fn has_value_sample(&self) -> bool {
        self.value_estimate.has_sample()
    }

    /// Discards `plan`, unless it has stored progress that a retry can use.
    async fn record_failure(
        &mut self,
        writer: &IndexWriter,
        poll: &TablePoll,
        plan: &StepPlan,
    ) -> Result<()> {
        self.failure_count = self.failure_count.saturating_add(1);
        // A file that stays unreadable may have left the table since.
        let is_outdated = self.failure_count >= MAX_OUTDATED_STEP_FAILURES
            && plan.snapshot != poll.get_snapshot();
        if !plan.is_durable {
            self.state.plan = None;
        } else if is_outdated {
            let state = BuildState {
                plan: None,
                ..self.state.clone()
            };
            state.save(writer).await?;
            self.state = state;
        }
        Ok(())
    }

    /// Records `output`, unless the change of the tracker cannot be stored.
    async fn complete_step(
        &mut self,
        writer: &IndexWriter,
        poll: &TablePoll,
        plan: &StepPlan,
        mut output: StepOutput,
    ) -> Result<()> {
        let mut tracker = self.tracker.clone();
        let mut change = TrackerChange::decode(&plan.tracker_change)?;
        let indexed_ids = output.fingerprints.range(..plan.added_file_ids.start);
        change.include_files(&tracker, &indexed_ids.map(|(id, _)| *id).collect());
        change.set_fingerprints(&output.fingerprints);
        let check =
            self.reject_overwritten_files(writer, &poll.table, plan, &mut change, &mut output);
        Box::pin(check).await?;
        tracker.apply(&change)?;
        let store = writer.open_tracker_store(self.state.generation);
        let log_holds_keys = self
            .state
            .definition
            .key
            .field_ids()
            .iter()
            .any(|&field_id| {
                self.tracker
                    .loses_deletes_partitioned_by(&tracker, field_id)
                    || poll.table.has_partition_values_of(field_id)
                        && self.tracker.loses_partition(&tracker)
            });
        writer.check_publisher().await?;
        self.state.tracker_log = store
            .append_change(
                &self.state.tracker_log,
                plan.context.version,
                &change.encode().into(),
                &tracker,
                log_holds_keys || self.needs_checkpoint || plan.purge.is_some(),
                writer.context.thresholds.min_changes_per_checkpoint,
            )
            .await?;
        match plan.purge {
            Some(_) => self.state.record_purge(plan, output),
            None => {
                self.state
                    .record_step(plan, output, &tracker, &writer.index.config);
                if plan.is_complete {
                    self.value_estimate.apply_sample(&mut self.state);
                }
            }
        }
        self.state.share_row_deletes();
        writer.retain_tracker(&self.state.tracker_log, &tracker);
        (self.tracker, self.needs_checkpoint) = (tracker, false);
        if plan.purge.is_some() {
            self.purge_schedule
                .record_purge(self.state.count_remaining_files(poll));
            // The stored build names objects that are garbage now.
            self.state.save(writer).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_purge_is_planned_only_between_steps_and_when_it_is_both_needed_and_prepared() {
        assert_eq!(decide_plan(true, true, true), PlanAction::KeepPlan);
        assert_eq!(decide_plan(false, true, true), PlanAction::PlanPurge);
        assert_eq!(decide_plan(false, true, false), PlanAction::PlanStep);
        assert_eq!(decide_plan(false, false, true), PlanAction::PlanStep);
    }
}
