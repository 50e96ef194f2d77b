//! The next version of a generation, while it is being built.
//!
//! A small commit is one step and exists only in memory. A build is stored when it starts a durable
//! step, and a later leader resumes it if it still continues the active version.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use lakeseek_metadata::{FileIdSet, VersionManifest, read_intact_object};
use lakeseek_replica::get_object_age;
use lakeseek_source::{DiffOptions, FileTask, FileTracker, Retries, TableChange, TrackerChange};
use lakeseek_types::Version;
use lakeseek_types::wire::IndexingProgress;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::config::RollbackPolicy;
use crate::error::Result;
use crate::leader::backfill::choose_bucket_view;
use crate::leader::build_state::BuildState;
use crate::leader::failures::RetrySchedule;
use crate::leader::included::{
    check_budget, list_sample_tasks, plan_removal_scans, sample_value_share,
};
use crate::leader::publication::IndexWriter;
use crate::leader::purging::{PurgeSchedule, compute_delete_timeout};
use crate::leader::reindexing::ReindexingPlanner;
use crate::leader::table_poll::TablePoll;
use crate::step::withholding::{WithholdingPlan, WithholdingPlanner};
use crate::step::{
    ReindexingProgress, StepCounters, StepOutput, StepPlan, has_all_deltas, run_step,
};
use crate::tasks::batch::{
    BuildBase, DeleteBase, TaskContext, estimate_cost_bytes, split_into_batches, sum_added_bytes,
};
use crate::tasks::covering::CoveringPlan;
use crate::tasks::schedule::Urgency;

const MAX_OUTDATED_STEP_FAILURES: u32 = 16;
/// How often the leader polls the table and reports progress during a long step.
const STEP_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

struct RunningStep {
    task: AbortOnDropHandle<Result<StepOutput>>,
    counters: Arc<StepCounters>,
    started_at: Instant,
    /// The last value of `counters.indexed_bytes` that the purge schedule knows.
    recorded_bytes: u64,
    interrupted_at: Option<Instant>,
}

/// A build with its file tracker and its running step. Dropping it cancels the step.
pub(crate) struct Build {
    pub state: BuildState,
    tracker: FileTracker,
    running: Option<RunningStep>,
    /// When this leader opened the build, and the table bytes that it had then.
    opened: (Instant, u64),
    retry_schedule: RetrySchedule,
    pub purge_schedule: PurgeSchedule,
    /// How many runs of the current plan have failed.
    failure_count: u32,
    /// Whether an object of the tracker log is damaged. The next step then writes a checkpoint.
    pub needs_checkpoint: bool,
    /// How many complete steps ended after another version had been published.
    pub superseded_step_count: u32,
    /// How many dropped or retyped included columns the estimate of the values is known to omit.
    omitted_column_count: usize,
    /// The values' share of the current plan's snapshot, if the estimate has to be corrected.
    sampled_value_share: Option<f64>,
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
        Ok(Self {
            opened: (Instant::now(), state.totals.table_bytes),
            purge_schedule: PurgeSchedule::new(state.has_steps()),
            state,
            tracker,
            running: None,
            retry_schedule: RetrySchedule::default(),
            failure_count: 0,
            needs_checkpoint,
            superseded_step_count: 0,
            omitted_column_count: 0,
            sampled_value_share: None,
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
        match Self::open(writer, state).await {
            Err(error) if error.is_index_damage() => Ok(None),
            result => {
                let mut build = result?;
                build.purge_schedule.backdate_progress(idle_time);
                Ok(Some(build))
            }
        }
    }

    /// Starts a step if none is running, and waits briefly for it. Returns the step's plan once the
    /// build matches that plan's snapshot and can be published.
    pub async fn advance_to_table(
        &mut self,
        writer: &mut IndexWriter,
        poll: &TablePoll,
    ) -> Result<Option<Arc<StepPlan>>> {
        if !self.state.has_steps() {
            self.state.bucket_view = choose_bucket_view(writer, &self.state, &poll.table);
        }
        let poll = &poll.with_bucket_view(self.state.bucket_view);
        let mut is_purge_due = self.state.parent.is_none()
            && self.purge_schedule.is_due(writer.context.purge_deadline);
        match self.state.plan {
            None if is_purge_due && self.state.needs_purge => self.plan_purge(writer, poll).await?,
            None => {
                self.plan_step(writer, poll).await?;
                if is_purge_due
                    && self
                        .state
                        .plan
                        .as_ref()
                        .is_some_and(|plan| !plan.removes_values)
                {
                    self.purge_schedule.skip_purge();
                    is_purge_due = false;
                }
            }
            Some(_) => {}
        }
        let Some(plan) = self.state.plan.clone() else {
            return Ok(None);
        };
        let running = self.running.get_or_insert_with(|| {
            let counters = Arc::<StepCounters>::default();
            let step = run_step(
                plan.clone(),
                writer.dispatcher.clone(),
                writer.storage.clone(),
                counters.clone(),
                writer.context.thresholds,
                match self.state.parent.is_none() || self.state.bucket_view.is_some() {
                    true => Urgency::Backfill {
                        max_request_duration: writer.context.purge_deadline / 16,
                    },
                    false => Urgency::Commit,
                },
            );
            let copies = writer.position_copies.clone();
            let (reader, tracker) = (writer.table_reader.clone(), self.tracker.clone());
            let step = copies
                .copy_deletes(
                    reader,
                    tracker,
                    plan.tracker_change.clone(),
                    !plan.retried_tasks.is_empty(),
                )
                .then(|()| step);
            RunningStep {
                task: AbortOnDropHandle::new(tokio::spawn(step)),
                counters,
                started_at: Instant::now(),
                recorded_bytes: 0,
                interrupted_at: None,
            }
        });
        if let Some(time) = running.interrupted_at {
            let is_overdue =
                time.elapsed() >= compute_delete_timeout(writer.context.purge_deadline);
            running
                .counters
                .is_overdue
                .store(is_overdue, Ordering::Relaxed);
        } else if is_purge_due {
            let search = plan.may_hold_removed_values(&self.tracker, &writer.table_reader, poll);
            if self.state.needs_purge || Box::pin(search).await? {
                running
                    .counters
                    .is_interrupted
                    .store(true, Ordering::Relaxed);
                running.interrupted_at = Some(Instant::now());
            } else if plan.snapshot != poll.get_snapshot() {
                self.purge_schedule.skip_purge();
            }
        }
        let joined = timeout(STEP_WAIT_TIMEOUT, &mut running.task).await;
        let indexed_bytes = running.counters.indexed_bytes.load(Ordering::Relaxed);
        if std::mem::replace(&mut running.recorded_bytes, indexed_bytes) < indexed_bytes {
            self.purge_schedule.record_indexed_files();
        }
        let Ok(joined) = joined else {
            return Ok(None);
        };
        self.running = None;
        match joined? {
            Ok(output) => self.complete_step(writer, poll, &plan, output).await?,
            Err(error) => {
                self.record_failure(writer, poll, &plan).await?;
                return Err(error);
            }
        }
        if plan.purge.is_some() {
            self.purge_schedule
                .record_purge(self.state.count_remaining_files(poll));
            // The stored build names objects that are garbage now.
            self.state.save(writer).await?;
        }
        let is_complete = plan.is_complete
            && self.state.pending_files.0.is_empty()
            && self.state.unverified_files.0.is_empty();
        if is_complete {
            self.retry_schedule
                .confirm_files(&mut self.state.unreadable_files)?;
        }
        let is_superseded = plan.checked_version != writer.get_active_version();
        self.superseded_step_count += u32::from(is_complete && is_superseded);
        let is_publishable =
            is_complete && !is_superseded && poll.passage.continues_position(plan.ledger);
        Ok(is_publishable.then_some(plan))
    }

    /// Returns whether the snapshot of `poll` has replaced the tracked one under the same id and time.
    /// Unless `rollback_policy` is `follow`, the ledger detects that, and holds.
    pub async fn is_snapshot_replaced(
        &self,
        writer: &IndexWriter,
        poll: &TablePoll,
    ) -> Result<bool> {
        if writer.index.config.rollback_policy != RollbackPolicy::Follow
            || !poll.table.format.reuses_snapshot_ids()
        {
            return Ok(false);
        }
        let table = &poll.with_bucket_view(self.state.bucket_view).table;
        let manifests = table
            .list_manifests(&writer.table_reader.storage, table.snapshot.as_ref())
            .await?;
        let manifest_ids = manifests.iter().map(|manifest| manifest.id);
        Ok(!self.tracker.has_manifests(manifest_ids))
    }

    /// Returns whether the next step would try the unreadable files again.
    pub fn is_retry_due(&self, writer: &IndexWriter) -> bool {
        let files = &self.state.unreadable_files;
        self.retry_schedule.is_due(files)
            || WithholdingPlanner::new(&writer.context, files).has_work()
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
        self.running
            .as_ref()
            .map(|running| running.started_at.elapsed())
    }

    /// Returns the progress of the running step, or of the whole backfill that it is part of.
    pub fn estimate_progress(&self, poll: &TablePoll) -> Option<IndexingProgress> {
        let (mut indexed_bytes, mut completed_bytes, mut total_bytes) = (0, 0_u64, 0_u64);
        let (mut started_at, initial_bytes) = self.opened;
        let has_view = self.state.bucket_view.is_some();
        let is_backfill = self.state.parent.is_none() || has_view;
        if let Some((plan, running)) = self.state.plan.as_ref().zip(self.running.as_ref()) {
            indexed_bytes = running.counters.indexed_bytes.load(Ordering::Relaxed);
            let resumed_bytes = running.counters.resumed_bytes.load(Ordering::Relaxed);
            completed_bytes = resumed_bytes.saturating_add(indexed_bytes);
            total_bytes = sum_added_bytes(&plan.tasks);
            if !is_backfill {
                started_at = running.started_at;
            }
        } else if !has_view && (!is_backfill || !self.state.has_steps() || self.failure_count > 0) {
            return None;
        }
        if is_backfill {
            let table_bytes = poll
                .table
                .snapshot
                .as_ref()
                .and_then(|snapshot| snapshot.total_size_bytes);
            let earlier_step_bytes = self.state.totals.table_bytes.saturating_sub(initial_bytes);
            indexed_bytes = earlier_step_bytes.saturating_add(indexed_bytes);
            completed_bytes = completed_bytes.saturating_add(self.state.totals.table_bytes);
            total_bytes = total_bytes
                .saturating_add(self.state.totals.table_bytes)
                .max(table_bytes.unwrap_or(0));
        }
        let remaining_ratio =
            total_bytes.saturating_sub(completed_bytes) as f64 / indexed_bytes as f64;
        let remaining_seconds = started_at.elapsed().as_secs_f64() * remaining_ratio;
        Some(IndexingProgress {
            completed_bytes,
            total_bytes,
            // The scan rate does not predict the merging and loading that follow the scan.
            estimated_remaining_seconds: (completed_bytes < total_bytes
                && remaining_seconds.is_finite())
            .then(|| remaining_seconds.ceil() as u64),
        })
    }

    fn count_lost_columns(&self) -> usize {
        let columns = self.state.definition.included_columns.iter().flatten();
        columns.filter(|column| column.field_id.is_none()).count()
    }

    /// Returns the included values' share of the table, if the estimate may count a lost column.
    async fn sample_remaining_values(
        &mut self,
        writer: &IndexWriter,
        poll: &TablePoll,
    ) -> Option<f64> {
        if self.omitted_column_count == self.count_lost_columns() {
            return None;
        }
        let (definition, table) = (&self.state.definition, &poll.table);
        let tasks = list_sample_tasks(&writer.table_reader, table, definition).await;
        let tasks = tasks.unwrap_or_else(|error| {
            tracing::warn!(index = writer.index.config.name, %error, "cannot sample the included values");
            Vec::new()
        });
        let share = sample_value_share(&writer.storage, &table.schema, definition, &tasks).await;
        // A failed estimate must not delay commits. The next leader repeats it.
        if share.is_none() {
            self.omitted_column_count = self.count_lost_columns();
        }
        share
    }

    /// Takes dropped and retyped columns out of the estimate of the included values. A removed file
    /// subtracts only the current columns, so their bytes would stay forever.
    fn update_included_estimate(&mut self) {
        if let Some(share) = self.sampled_value_share.take() {
            self.omitted_column_count = self.count_lost_columns();
            let sampled_bytes = (share * self.state.totals.table_bytes as f64) as u64;
            let included = &mut self.state.covering.included;
            included.estimated_bytes = included.estimated_bytes.min(sampled_bytes);
        }
    }

    /// Sets `state.plan`, unless the diff has to be repeated.
    async fn plan_step(&mut self, writer: &mut IndexWriter, poll: &TablePoll) -> Result<()> {
        let served = writer.served.clone();
        let served = served.filter(|served| served.table_uuid == self.state.table_uuid);
        self.state.reindexing.has_wrong_bounds |=
            (served.as_ref()).is_some_and(|served| served.reindexing.has_wrong_bounds);
        let pending_files = &self.state.pending_files.0;
        let max_file_count = writer.context.thresholds.max_step_file_count;
        let options = DiffOptions {
            key: self.state.definition.key,
            next_file_id: writer.get_next_file_id(),
            max_new_file_count: max_file_count.saturating_sub(pending_files.len() as usize),
        };
        let mut retries = self
            .retry_schedule
            .select_retries(&self.state.unreadable_files)?;
        retries
            .unindexed_files
            .extend(pending_files | &self.state.unverified_files.0);
        retries.ignores_bounds = self.state.reindexing.has_wrong_bounds;
        let withholding = WithholdingPlanner::new(&writer.context, &self.state.unreadable_files);
        withholding.select_files(&mut retries);
        let planner = ReindexingPlanner {
            writer,
            tracker: &self.tracker,
            table: &poll.table,
            state: &self.state,
        };
        let reindexing = planner.plan_work(&mut retries).await?;
        let order_field_id = self.state.definition.order_field_id;
        let mut change = self
            .tracker
            .diff_with_retries(
                &writer.table_reader,
                &poll.table,
                options,
                order_field_id,
                &retries,
            )
            .await?;
        if let Some(served) = served.filter(|served| served.generation != self.state.generation)
            && let Some(tracker) = find_served_tracker(writer, &served).await?
        {
            let tracker_change = &mut change.tracker_change;
            tracker_change.inherit_fingerprints(&tracker, &change.added_file_ids);
        }
        let (definition, table) = (&self.state.definition, &poll.table);
        match (&definition.included_columns, self.state.parent) {
            (Some(_), Some(_)) => {
                plan_removal_scans(writer, &self.tracker, &self.state, table, &mut change).await?
            }
            (Some(_), None) if !self.state.has_steps() && definition.excluded_percent.is_none() => {
                let config = &writer.index.config;
                check_budget(
                    &writer.storage,
                    config,
                    &table.schema,
                    definition,
                    &change.tasks,
                )
                .await?;
            }
            _ => {}
        }
        let withholding = withholding.plan_change(&change);
        let file_count = change.added_file_ids.end - change.added_file_ids.start;
        let (version, file_ids) = writer.allocate_version(file_count).await?;
        if file_ids.start != options.next_file_id {
            return Ok(());
        }
        let plan = self.assemble_plan(writer, poll, change, &retries, version)?;
        self.sampled_value_share = match plan.is_complete {
            true => self.sample_remaining_values(writer, poll).await,
            false => None,
        };
        self.adopt_plan(
            writer,
            StepPlan {
                reindexing,
                withholding,
                ..plan
            },
        )
        .await
    }

    async fn plan_purge(&mut self, writer: &mut IndexWriter, poll: &TablePoll) -> Result<()> {
        let (version, _) = writer.allocate_version(0).await?;
        let change = self.tracker.build_empty_change();
        let plan = self.assemble_plan(writer, poll, change, &Retries::default(), version)?;
        let purge = Some(self.state.plan_purge());
        self.adopt_plan(writer, StepPlan { purge, ..plan }).await
    }

    async fn adopt_plan(&mut self, writer: &IndexWriter, plan: StepPlan) -> Result<()> {
        let is_durable = plan.is_durable;
        (self.state.plan, self.failure_count) = (Some(plan.into()), 0);
        if is_durable {
            self.state.save(writer).await?;
        }
        Ok(())
    }

    fn assemble_plan(
        &self,
        writer: &IndexWriter,
        poll: &TablePoll,
        change: TableChange,
        retries: &Retries,
        version: Version,
    ) -> Result<StepPlan> {
        let mut tracker = self.tracker.clone();
        tracker.apply(&change.tracker_change)?;
        let table_bytes = tracker.get_totals().size_bytes;
        // With included columns, every entry has covering rows of just those.
        let covering = match self.state.definition.included_columns {
            Some(_) => CoveringPlan::default(),
            None => CoveringPlan::new(&writer.index.config, table_bytes, &change.tasks),
        };
        let removed_file_ids = FileIdSet(change.removed_file_ids.into_iter().collect());
        let tasks = change.tasks;
        // An interrupted step completes its deletes, which come first, without waiting for a file.
        let delete_count = match self.state.parent {
            Some(_) => 0,
            None => tasks.partition_point(|task| !task.is_new_file()),
        };
        let slot_count = writer.dispatcher.count_slots();
        let divisor = self
            .state
            .parent
            .map_or(self.purge_schedule.batch_cost_divisor, |_| 1);
        let mut batches = split_into_batches(&tasks[..delete_count], slot_count, 1);
        let other_batches =
            split_into_batches(&tasks[delete_count..], slot_count, divisor).into_iter();
        batches.extend(
            other_batches.map(|batch| batch.start + delete_count..batch.end + delete_count),
        );
        let removed_files = self.state.select_indexed_files(removed_file_ids.0.clone());
        let removes_values =
            delete_count > 0 || !removed_files.is_empty() || self.state.schema != poll.table.schema;
        let retried_tasks = tasks
            .iter()
            .map(FileTask::get_id)
            .filter(|id| retries.contains(id))
            .collect();
        let later_reads = tasks.iter().filter(|task| !task.is_new_file());
        let file_ids = later_reads.filter_map(FileTask::get_file_id).collect();
        let mut fingerprints = self.tracker.find_fingerprints(&file_ids);
        if !removed_file_ids.0.is_empty() || self.state.parent.is_none() {
            let added_ids = change.added_file_ids.clone().collect();
            fingerprints.extend(change.tracker_change.find_fingerprints(&added_ids));
        }
        // The parent lacks the rows of the files that earlier steps have added.
        let has_added_files = !self.state.added_files.0.is_empty();
        let base_version = self.state.parent.filter(|_| !has_added_files);
        let has_deletes = !tasks.iter().all(FileTask::is_new_file);
        let file_ids = FileIdSet(change.ids_with_earlier_deletes.into_iter().collect());
        Ok(StepPlan {
            fingerprints,
            build_base: (has_added_files && has_deletes).then(|| BuildBase {
                parent: self.state.parent,
                deltas: self.state.deltas.as_slice().into(),
                file_ids: file_ids.clone(),
            }),
            delete_base: base_version.map(|version| DeleteBase { version, file_ids }),
            context: TaskContext {
                covering,
                paths: writer.paths.generation(self.state.generation),
                version,
                schema: poll.table.schema.clone(),
                definition: self.state.definition.clone(),
            },
            is_durable: self.state.has_steps()
                || estimate_cost_bytes(&tasks) >= writer.context.thresholds.min_durable_cost_bytes,
            tasks,
            batches,
            retried_tasks,
            extents: change.extents,
            added_file_ids: change.added_file_ids,
            removed_file_ids,
            tracker_change: change.tracker_change.encode().into(),
            snapshot: poll.get_snapshot(),
            column_comments: poll.table.column_comments.clone(),
            is_complete: change.is_complete,
            polled_at: Some(poll.started_at),
            polled_at_unix_ms: poll.started_at_unix_ms,
            ledger: poll.passage.position,
            checked_version: writer.get_active_version(),
            reindexing: ReindexingProgress::None,
            withholding: WithholdingPlan::default(),
            removes_values,
            purge: None,
            nonce: lakeseek_runtime::random(),
            delta_copy: Default::default(),
        })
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

    /// Changes nothing if it fails.
    async fn complete_step(
        &mut self,
        writer: &IndexWriter,
        poll: &TablePoll,
        plan: &StepPlan,
        output: StepOutput,
    ) -> Result<()> {
        let mut tracker = self.tracker.clone();
        let mut change = TrackerChange::decode(&plan.tracker_change)?;
        let indexed_ids = output.fingerprints.range(..plan.added_file_ids.start);
        change.include_files(&tracker, &indexed_ids.map(|(id, _)| *id).collect());
        change.set_fingerprints(&output.fingerprints);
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
                self.update_included_estimate();
            }
        }
        self.state.share_row_deletes();
        writer.retain_tracker(&self.state.tracker_log, &tracker);
        (self.tracker, self.needs_checkpoint) = (tracker, false);
        Ok(())
    }
}

/// Returns `None` if the tracker of `served` is lost.
async fn find_served_tracker(
    writer: &IndexWriter,
    served: &VersionManifest,
) -> Result<Option<FileTracker>> {
    if let Some(tracker) = writer.tracker_copies.get(&served.tracker_log) {
        return Ok(Some(tracker));
    }
    let store = writer.open_tracker_store(served.generation);
    match store.load_tracker(&served.tracker_log).await {
        Err(error) if error.is_index_damage() => Ok(None),
        result => result.map(Some),
    }
}
