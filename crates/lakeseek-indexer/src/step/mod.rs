//! Runs the tasks of one snapshot diff.
//!
//! A durable step stores which batches are done, so that it resumes after a failure of the step or
//! of the leader. Each stored state is complete in itself, so a late write by a deposed leader can
//! lose progress but cannot list a record twice.

pub(crate) mod delta_copy;
pub(crate) mod early_batches;
pub(crate) mod partitioning;
pub(crate) mod purging;
pub(crate) mod withholding;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use lakeseek_cluster::BootTime;
use lakeseek_index::{Segment, SegmentRef, combine_segments};
use lakeseek_metadata::{
    Audit, CoveredFiles, FileIdSet, GenerationPaths, LedgerPosition, SnapshotRef, StoredFormat,
    UnreadableFile, read_intact_object, v1, write_object,
};
use lakeseek_source::{FileExtent, FileTask, TaskId};
use lakeseek_storage::Storage;
use lakeseek_types::{BodyError, FileId, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::Thresholds;
use crate::error::{IndexingError, Result, TaskError};
use crate::step::delta_copy::DeltaCopy;
use crate::step::early_batches::EarlyBatches;
use crate::step::partitioning::{MergeGroup, plan_merge_round};
use crate::step::purging::PurgePlan;
use crate::step::withholding::WithholdingPlan;
use crate::tasks::batch::{
    BatchOutput, BatchRequest, BuildBase, DeleteBase, FileHistory, Fingerprints, IncludedOutput,
    TaskContext, estimate_transfer_bytes, sum_added_bytes,
};
use crate::tasks::dispatch::Dispatcher;
use crate::tasks::failure::TaskFailure;
use crate::tasks::merge::{MergeRequest, estimate_merge_workload};
use crate::tasks::schedule::{Schedule, Urgency};

/// A new leader repeats the batches that ended after the last save.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// Between those bounds, the interval is this multiple of the last save's duration.
const SAVE_INTERVAL_FACTOR: u32 = 10;
/// A shorter step is logged at the level `debug`.
const MIN_LOGGED_DURATION: Duration = Duration::from_secs(5);
const MAX_INLINE_BYTES: usize = 8 << 20;
/// A step moves its included values to value objects if combining gives one key more than this.
const MAX_COMBINED_KEY_BYTES: u64 = 2 << 20;

/// One diff and how it is divided. It does not depend on the table's metadata, which may expire.
#[derive(Serialize, Deserialize)]
pub(crate) struct StepPlan {
    pub context: TaskContext,
    #[serde(with = "crate::tasks::task_encoding::stored")]
    pub tasks: Vec<FileTask>,
    /// Ranges of `tasks`.
    pub batches: Vec<Range<usize>>,
    /// The tasks that repeat all of the work that an earlier step left undone for their file.
    #[serde(default)]
    pub retried_tasks: HashSet<TaskId>,
    #[serde(default)]
    pub extents: HashMap<TaskId, FileExtent>,
    /// Of the indexed files that `tasks` read again.
    #[serde(default)]
    pub fingerprints: Fingerprints,
    #[serde(default)]
    pub withholding: WithholdingPlan,
    #[serde(default)]
    pub delete_base: Option<DeleteBase>,
    #[serde(default)]
    pub build_base: Option<BuildBase>,
    pub added_file_ids: Range<FileId>,
    pub removed_file_ids: FileIdSet,
    /// An encoded `TrackerChange`.
    pub tracker_change: Bytes,
    pub snapshot: Option<SnapshotRef>,
    /// See `TableFormat::get_commit_hash`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commit_hash: Option<u64>,
    #[serde(default)]
    pub column_comments: lakeseek_source::ColumnComments,
    /// Whether the index matches `snapshot` after this step.
    pub is_complete: bool,
    pub is_durable: bool,
    /// When the catalog poll that found `snapshot` started.
    pub polled_at_unix_ms: u64,
    /// The same by this node's clock. `None` in a plan that was read from the index store.
    #[serde(skip)]
    pub polled_at: Option<BootTime>,
    /// Where the ledger passed `snapshot`.
    #[serde(default)]
    pub ledger: Option<LedgerPosition>,
    /// The active version when the step was planned. A later one may have a later snapshot.
    pub checked_version: Option<Version>,
    #[serde(default)]
    pub reindexing: ReindexingProgress,
    /// Whether the deltas of earlier steps can hold values that this one removes.
    #[serde(default)]
    pub removes_values: bool,
    /// Takes the place of `tasks`.
    #[serde(default)]
    pub purge: Option<PurgePlan>,
    /// Random. After a restore of the index store, two plans can have the same version.
    #[serde(default)]
    pub nonce: u64,
    /// The last delta that this leader has combined from inline segments. A small commit has no other.
    #[serde(skip)]
    pub delta_copy: Mutex<Option<DeltaCopy>>,
    /// The first run of the step takes them.
    #[serde(skip)]
    pub early_batches: Mutex<Option<EarlyBatches>>,
    /// See `IndexWriter::reserve_publication_version`.
    #[serde(skip)]
    pub publication_version: OnceLock<Version>,
}

/// What a step adds to `BuildState::reindexing`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) enum ReindexingProgress {
    #[default]
    None,
    Audit(Audit),
    Repair {
        next_file_id: FileId,
        #[serde(default)]
        unreadable_files: Vec<UnreadableFile>,
        /// Set if the audit has found those files. Then no repair pass advances.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        audit: Option<Audit>,
    },
}

/// The stored results of some batches.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StepOutput {
    #[serde(default)]
    plan_nonce: u64,
    completed_batches: BTreeSet<usize>,
    pub deltas: Vec<SegmentRef>,
    #[serde(default)]
    pub failures: Vec<TaskFailure>,
    pub covered_files: CoveredFiles,
    #[serde(default)]
    pub unclustered_files: FileIdSet,
    #[serde(default)]
    pub included: IncludedOutput,
    /// See `Reindexing::checked_files`.
    #[serde(default)]
    pub checked_files: FileIdSet,
    #[serde(default)]
    pub fingerprints: Fingerprints,
    #[serde(default)]
    pub unverified_files: FileIdSet,
    /// See `Reindexing::has_wrong_bounds`.
    #[serde(default)]
    pub has_wrong_bounds: bool,
    /// The files that have set `has_wrong_bounds`.
    #[serde(default)]
    pub out_of_bounds_files: FileIdSet,
}

impl StoredFormat for StepOutput {
    const MAGIC: [u8; 4] = *b"LSSO";
    const FORMAT_VERSION: u8 = 2;

    fn upgrade_body(version: u8, body: &[u8]) -> Option<std::result::Result<Self, BodyError>> {
        let output = v1::upgrade_body::<v1::StepOutput, Self>(version, body)?;
        Some(output.and_then(|output| {
            let failures = TaskFailure::from_deferred_tasks::<v1::StepOutput>(version, body)?;
            Ok(Self { failures, ..output })
        }))
    }
}

/// Counts the table bytes of a step's completed batches, and can end it early.
#[derive(Default)]
pub(crate) struct StepCounters {
    /// Completed by earlier runs.
    pub resumed_bytes: AtomicU64,
    /// Completed by this run.
    pub indexed_bytes: AtomicU64,
    /// Makes the step end once only new files remain.
    pub is_interrupted: AtomicBool,
    /// Makes it end without waiting for its deletes.
    pub is_overdue: AtomicBool,
    /// Is set once `Schedule::is_in_tail` holds for all batches.
    pub is_in_tail: AtomicBool,
}

struct StepRun {
    plan: Arc<StepPlan>,
    dispatcher: Arc<Dispatcher>,
    storage: Storage,
    counters: Arc<StepCounters>,
    urgency: Urgency,
    /// Lacks the records in `inline_segments` until the next save.
    output: StepOutput,
    inline_segments: Vec<Bytes>,
    has_large_key: bool,
    has_unsaved_progress: bool,
    next_save_at: Instant,
    /// Describes each schedule that has ended.
    phases: Vec<String>,
}

/// Runs the batches of `plan` that no earlier run has completed.
pub(crate) async fn run_step(
    plan: Arc<StepPlan>,
    dispatcher: Arc<Dispatcher>,
    storage: Storage,
    counters: Arc<StepCounters>,
    thresholds: Thresholds,
    urgency: Urgency,
) -> Result<StepOutput> {
    let started_at = Instant::now();
    let mut output = StepOutput {
        plan_nonce: plan.nonce,
        ..StepOutput::default()
    };
    if plan.is_durable
        && let Some(stored) = read_intact_object::<StepOutput>(&storage, &plan.output_url()).await?
        && stored.plan_nonce == plan.nonce
        && has_all_deltas(&storage, &plan.context.paths, &stored.deltas).await?
    {
        output = stored;
    }
    let mut run = StepRun {
        plan,
        dispatcher,
        storage,
        counters,
        urgency,
        output,
        inline_segments: Vec::new(),
        has_large_key: false,
        has_unsaved_progress: false,
        next_save_at: Instant::now() + limit_save_interval(Duration::ZERO, urgency),
        phases: Vec::new(),
    };
    let plan = run.plan.clone();
    let result = match &plan.purge {
        Some(purge) => run.run_purge(purge).await,
        None => run.run_batches().await,
    };
    if result.is_ok()
        && plan.purge.is_none()
        && let Err(error) = run.partition_deltas(thresholds).await
    {
        tracing::warn!(%error, "cannot partition deltas by shard; replicas will load them more slowly");
    }
    if result.is_ok() || run.plan.is_durable {
        run.save_output().await?;
    }
    run.log_phases(started_at.elapsed(), result.is_ok());
    result.map(|()| run.output)
}

/// Each save can add a delta, so a backfill, which no commit waits for, saves rarely.
fn limit_save_interval(interval: Duration, urgency: Urgency) -> Duration {
    match urgency {
        Urgency::Commit { .. } => interval.clamp(MIN_SAVE_INTERVAL, MAX_SAVE_INTERVAL),
        Urgency::Backfill { .. } => MAX_SAVE_INTERVAL,
    }
}

/// Returns whether every one of `deltas` is in the store.
pub(crate) async fn has_all_deltas(
    storage: &Storage,
    paths: &GenerationPaths,
    deltas: &[SegmentRef],
) -> Result<bool> {
    let objects = storage.list(&paths.deltas_url()).await?;
    let urls: HashSet<_> = objects.into_iter().map(|object| object.url).collect();
    Ok(deltas
        .iter()
        .all(|delta| urls.contains(&paths.object_url(&delta.name))))
}

/// Runs the merges of `group`. Returns its inputs and the deltas that replace them.
async fn merge_group(
    dispatcher: &Dispatcher,
    context: &TaskContext,
    slots: &Semaphore,
    schedule: &Schedule,
    group: MergeGroup,
) -> Result<(HashSet<SegmentRef>, Vec<SegmentRef>), TaskError> {
    let outputs = try_join_all(group.shards.iter().map(|shard| async {
        let _slot = slots.acquire().await;
        let request = MergeRequest {
            paths: context.paths.clone(),
            version: context.version,
            inputs: group.inputs.clone(),
            shard: *shard,
            writes_values: group.writes_values,
        };
        dispatcher.run_request(&request, schedule).await
    }))
    .await?;
    Ok((
        HashSet::from_iter(group.inputs),
        outputs.into_iter().flatten().collect(),
    ))
}

impl StepPlan {
    fn output_url(&self) -> String {
        self.context.paths.step_output_url(self.context.version)
    }

    fn get_batch(&self, batch_index: usize) -> &[FileTask] {
        &self.tasks[self.batches[batch_index].clone()]
    }

    fn build_request(&self, batch_index: usize) -> BatchRequest {
        let tasks = self.get_batch(batch_index);
        let file_ids = tasks.iter().filter_map(FileTask::get_file_id);
        let is_retried = |id: &FileId| self.retried_tasks.contains(&TaskId::DataFile(*id));
        let select_ids = |ids: &FileIdSet| {
            FileIdSet(file_ids.clone().filter(|id| ids.0.contains(*id)).collect())
        };
        let has_deletes = !tasks.iter().all(FileTask::is_new_file);
        let build_base = self.build_base.as_ref().filter(|_| has_deletes);
        let delete_base = self.delete_base.as_ref().filter(|_| has_deletes);
        let history = FileHistory {
            previous_ids: file_ids
                .clone()
                .filter_map(|id| Some((id, *self.withholding.previous_ids.get(&id)?)))
                .collect(),
            delete_base: delete_base.map(|base| DeleteBase {
                version: base.version,
                file_ids: select_ids(&base.file_ids),
            }),
            build_base: build_base.map(|base| BuildBase {
                parent: base.parent,
                deltas: base.deltas.clone(),
                file_ids: select_ids(&base.file_ids),
            }),
        };
        BatchRequest {
            history,
            retried_file_ids: Some(FileIdSet(file_ids.clone().filter(is_retried).collect())),
            context: self.context.clone(),
            tasks: tasks.to_vec(),
            withheld_keys: file_ids
                .clone()
                .filter_map(|id| Some((id, self.withholding.keys.get(&id)?.clone())))
                .collect(),
            fingerprints: file_ids
                .filter_map(|id| Some((id, *self.fingerprints.get(&id)?)))
                .collect(),
        }
    }

    /// Iterates over the tasks whose results `output` lacks.
    pub fn iter_remaining_tasks(&self, output: &StepOutput) -> impl Iterator<Item = &FileTask> {
        (0..self.batches.len())
            .filter(|index| !output.completed_batches.contains(index))
            .flat_map(|index| self.get_batch(index))
    }
}

impl StepRun {
    async fn run_batches(&mut self) -> Result<()> {
        let (completed, mut remaining): (Vec<_>, Vec<_>) = (0..self.plan.batches.len())
            .partition(|index| self.output.completed_batches.contains(index));
        for batch_index in completed {
            self.counters.resumed_bytes.fetch_add(
                sum_added_bytes(self.plan.get_batch(batch_index)),
                Ordering::Relaxed,
            );
        }
        let (mut running, mut early_indexes) = (JoinSet::new(), HashSet::new());
        let early_batches = self.plan.early_batches.lock().take();
        let early_schedule = early_batches.map(|batches| {
            for (batch_index, task) in batches.tasks {
                early_indexes.insert(batch_index);
                let task = task.unwrap_or_else(|error| Err(TaskError::transient(error)));
                running.spawn(async move { (batch_index, task.await) });
            }
            batches.schedule
        });
        remaining.retain(|index| !early_indexes.contains(index));
        let batches = remaining.iter().map(|index| self.plan.get_batch(*index));
        let workload = batches.map(estimate_transfer_bytes).collect();
        let schedule = Arc::new(self.dispatcher.plan_schedule(workload, self.urgency));
        let mut remaining = remaining.into_iter();
        loop {
            let used_slot_count = running.len() - early_indexes.len();
            let free_slot_count = (self.dispatcher.count_slots()).saturating_sub(used_slot_count);
            for batch_index in remaining.by_ref().take(free_slot_count) {
                let (dispatcher, schedule) = (self.dispatcher.clone(), schedule.clone());
                let request = self.plan.build_request(batch_index);
                running.spawn(async move {
                    (batch_index, dispatcher.run_batch(&request, &schedule).await)
                });
            }
            // The timeout puts nodes that have joined to work before a batch completes.
            match tokio::time::timeout(Duration::from_secs(1), running.join_next()).await {
                Ok(Some(joined)) => {
                    let (batch_index, response) = joined?;
                    early_indexes.remove(&batch_index);
                    self.record_batch(batch_index, response?);
                }
                Ok(None) => break,
                Err(_) => {}
            }
            if schedule.is_in_tail() && early_schedule.iter().all(|it| it.is_in_tail()) {
                self.counters.is_in_tail.store(true, Ordering::Relaxed);
            }
            if self.is_save_due() {
                self.save_output().await?;
            }
            if self.counters.is_overdue.load(Ordering::Relaxed)
                || self.counters.is_interrupted.load(Ordering::Relaxed)
                    && self
                        .plan
                        .iter_remaining_tasks(&self.output)
                        .all(FileTask::is_new_file)
            {
                break;
            }
        }
        self.counters.is_in_tail.store(true, Ordering::Relaxed);
        if let Some(schedule) = early_schedule {
            self.record_phase("early batches", &schedule);
        }
        self.record_phase("batches", &schedule);
        Ok(())
    }

    async fn run_purge(&mut self, purge: &PurgePlan) -> Result<()> {
        let (plan, dispatcher) = (self.plan.clone(), self.dispatcher.clone());
        let (context, dispatcher) = (&plan.context, &dispatcher);
        let workload = estimate_merge_workload(purge.inputs.iter());
        // A purge must end within `purge_deadline`, whatever its size.
        let schedule = &dispatcher.plan_schedule(
            workload,
            Urgency::Commit {
                lag: Duration::ZERO,
                retention: Duration::MAX,
            },
        );
        let merge_shard = |(number, shard)| async move {
            let request = purge.build_request(context, shard);
            match dispatcher.run_request(&request, schedule).await {
                Err(error) if error.blocking_file.is_some() => {
                    Err(IndexingError::DamagedBuild(error))
                }
                result => Ok((number, result?)),
            }
        };
        let mut results = stream::iter(purge.list_shards(&self.output.completed_batches))
            .map(merge_shard)
            .buffer_unordered(dispatcher.count_slots());
        while let Some((number, delta)) = results.try_next().await? {
            self.output.completed_batches.insert(number);
            self.output.deltas.extend(delta);
            self.has_unsaved_progress = true;
            if self.is_save_due() {
                self.save_output().await?;
            }
        }
        self.record_phase("purge", schedule);
        Ok(())
    }

    fn record_phase(&mut self, name: &str, schedule: &Schedule) {
        self.phases
            .push(format!("{name}: {}", schedule.describe_progress()));
    }

    fn log_phases(&self, duration: Duration, is_successful: bool) {
        macro_rules! log_step {
            ($log:ident) => {
                tracing::$log!(
                    index = self.plan.context.paths.find_index_name(),
                    version = self.plan.context.version,
                    is_successful,
                    duration_ms = duration.as_millis(),
                    indexed_bytes = self.counters.indexed_bytes.load(Ordering::Relaxed),
                    resumed_bytes = self.counters.resumed_bytes.load(Ordering::Relaxed),
                    phases = ?self.phases,
                    workers = self.dispatcher.describe_workers(),
                    "an indexing step ended"
                )
            };
        }
        match duration >= MIN_LOGGED_DURATION {
            true => log_step!(info),
            false => log_step!(debug),
        }
    }

    fn record_batch(&mut self, batch_index: usize, output: BatchOutput) {
        self.output.completed_batches.insert(batch_index);
        self.output.deltas.extend(output.deltas);
        self.output.failures.extend(output.failures);
        self.output.covered_files.extend(output.covered_files);
        self.output.included += output.included;
        self.output.unclustered_files.0 |= output.unclustered_files.0;
        self.output.unverified_files.0 |= output.unverified_files.0;
        self.output.fingerprints.extend(output.fingerprints);
        for (file_id, shard) in output.key_shards {
            let extent = self.plan.extents.get(&TaskId::DataFile(file_id));
            if let Some(bucket) = extent.map(FileExtent::get_recorded_bucket)
                && bucket.is_none_or(|bucket| bucket.encloses_shard(shard))
            {
                self.output.checked_files.0.insert(file_id);
            }
        }
        for (file_id, [keys, order_values]) in &output.value_ranges {
            let extent = self.plan.extents.get(&TaskId::DataFile(*file_id));
            if extent.is_some_and(|extent| !extent.allows_values(keys, order_values)) {
                self.output.has_wrong_bounds = true;
                self.output.out_of_bounds_files.0.insert(*file_id);
            }
        }
        self.inline_segments.extend(output.inline_segment);
        self.counters.indexed_bytes.fetch_add(
            sum_added_bytes(self.plan.get_batch(batch_index)),
            Ordering::Relaxed,
        );
        self.has_unsaved_progress = true;
    }

    /// Replaces groups of deltas by the same records, partitioned by shard. `output` is complete
    /// after every group, so a failure costs only requests.
    async fn partition_deltas(&mut self, thresholds: Thresholds) -> Result<()> {
        let (plan, dispatcher) = (self.plan.clone(), self.dispatcher.clone());
        self.store_inline_segments().await?;
        let sizes = self
            .output
            .deltas
            .iter()
            .map(|delta| delta.info.size_bytes + delta.info.value_bytes);
        let mut writes_values = plan.context.definition.included_columns.is_some()
            && (self.has_large_key || sizes.sum::<u64>() > thresholds.max_inline_step_bytes);
        loop {
            let slot_count = dispatcher.count_slots();
            let groups = plan_merge_round(&self.output.deltas, slot_count, writes_values);
            if groups.is_empty() && !std::mem::take(&mut writes_values) {
                return Ok(());
            }
            let slots = Semaphore::new(slot_count);
            let workload = estimate_merge_workload(groups.iter().flat_map(|group| &group.inputs));
            let schedule = dispatcher.plan_schedule(workload, self.urgency);
            let mut results = stream::iter(groups)
                .map(|group| merge_group(&dispatcher, &plan.context, &slots, &schedule, group))
                .buffer_unordered(slot_count);
            while let Some((inputs, outputs)) = results.try_next().await? {
                self.output.deltas.retain(|delta| !inputs.contains(delta));
                self.output.deltas.extend(outputs);
                self.has_unsaved_progress = true;
                if self.is_save_due() {
                    self.save_output().await?;
                }
            }
            self.record_phase("merges", &schedule);
        }
    }

    fn is_save_due(&self) -> bool {
        let inline_bytes: usize = self.inline_segments.iter().map(Bytes::len).sum();
        let has_progress = self.plan.is_durable && self.has_unsaved_progress;
        inline_bytes >= MAX_INLINE_BYTES || has_progress && Instant::now() >= self.next_save_at
    }

    async fn store_inline_segments(&mut self) -> Result<()> {
        if !self.inline_segments.is_empty() {
            let segment = combine_segments(self.inline_segments.clone())?;
            let key_bytes = Segment::from_bytes(segment.0.clone())?.measure_largest_key_block();
            self.has_large_key |= key_bytes > MAX_COMBINED_KEY_BYTES;
            let bytes = segment.0.clone();
            let delta = self
                .plan
                .context
                .store_delta(&self.storage, segment)
                .await?;
            self.output.deltas.push(delta.clone());
            *self.plan.delta_copy.lock() = Some(DeltaCopy { delta, bytes });
            self.inline_segments.clear();
        }
        Ok(())
    }

    /// Stores the inline segments as one delta, and then the progress of a durable step.
    async fn save_output(&mut self) -> Result<()> {
        let started_at = Instant::now();
        self.store_inline_segments().await?;
        if self.plan.is_durable {
            write_object(&self.storage, &self.plan.output_url(), &self.output).await?;
        }
        let interval = SAVE_INTERVAL_FACTOR * started_at.elapsed();
        self.next_save_at = Instant::now() + limit_save_interval(interval, self.urgency);
        self.has_unsaved_progress = false;
        Ok(())
    }
}
