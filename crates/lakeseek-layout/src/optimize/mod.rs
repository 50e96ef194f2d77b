//! Rewrites a table into the clustered layout with ordinary `replace` snapshots.
//!
//! A pass plans file groups from one [window] of the branch's current snapshot, rewrites them in
//! parallel, and commits the finished ones in batches. A round has a pass for each window. A large
//! partition is merged by key range ([division]), which takes a round that splits files and another
//! that merges them. The table is the only state, so a run that is killed or cancelled loses only
//! its uncommitted groups, and the next run plans those again.

mod commit;
mod completion;
mod configure;
mod division;
mod execution;
mod inspection;
mod key_ranges;
mod options;
mod plan;
mod repair;
mod repartition;
mod report;
mod review;
mod rewrite;
mod schedule;
mod settings;
mod tiers;
mod upserts;
mod view;
mod window;
mod writers;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use completion::FullRewrite;
use execution::COMMIT_DELAY;
pub use execution::MIN_MEMORY_LIMIT_BYTES;
use iceberg::spec::{PartitionSpec, TableMetadata, Transform};
use inspection::{InspectionRules, Inspector, compute_max_row_group_bytes};
use lakeseek_source::{TableReader, TableState};
use lakeseek_types::KeySpec;
pub use options::{DEFAULT_DAILY_REWRITE_PERCENT, OptimizeOptions, WorkShard};
pub(crate) use plan::DEFAULT_TIER_COUNT;
use plan::{FileGroup, GroupKind, Plan, Planner};
pub use repair::find_mispartitioned_deletes;
pub use repartition::choose_bucket_count;
pub(crate) use repartition::{SortColumns, choose_bucket_source, is_key_uuid};
pub(crate) use report::{DOLLARS_PER_CORE_SECOND, DOLLARS_PER_GET, estimate_rewrite_dollars};
pub use report::{OptimizeReport, PlanSummary};
pub use review::{ChangeReview, review_commits, review_path_mappings};
use rewrite::Rewriter;
use schedule::RewriteSchedule;
use settings::TableSurvey;
pub(crate) use tiers::{MAX_RUN_COUNT, TIER_RATIO};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use upserts::EqualityDeletes;
pub use upserts::describe_upsert_risk;
use window::RunKey;
pub use writers::describe_conflicting_writer;

use crate::clustering::{Clusterer, ClusteringOptions, Partitioner, Progress};
use crate::commit::TableWriter;
use crate::error::{LayoutError, Result};
use crate::job::{RunningJob, has_running_job, recover_expired_jobs};

const MAX_CONFLICTING_PASSES: u32 = 10;
/// Each round of splits divides a range of unevenly spread keys further.
const MAX_ROUNDS: u32 = 8;
/// A conflict halves the group size down to this.
const MIN_GROUP_BYTES: u64 = 16 << 20;
/// A memory excess halves the budget of the buffers down to this.
const MIN_BUFFER_BUDGET_BYTES: u64 = 32 << 20;
/// The typical size of decoded rows relative to Parquet.
const DECODED_SIZE_RATIO: u64 = 4;

/// Optimizes one branch of one table. Keep it between runs, because it caches file metadata.
pub struct Optimizer {
    table: TableWriter,
    reader: TableReader,
    options: OptimizeOptions,
    /// The columns that `options` named at the start. They can be renamed between passes.
    columns: SortColumns,
    /// `options` has a lower budget once the process has come near this limit.
    memory_limit_bytes: u64,
    inspector: Inspector,
    /// The ids of the runs written while `options.rewrites_all` is set, which it does not apply to.
    rewritten_run_ids: HashSet<Arc<str>>,
    /// Measured once, for `options.repartitions`.
    survey: Option<TableSurvey>,
    equality_deletes: EqualityDeletes,
    /// See [`Planner::load_window`].
    large_partitions: HashSet<u64>,
    schedule: Option<RewriteSchedule>,
    progress: Arc<Progress>,
}

/// What the passes of one run share.
#[derive(Clone, Copy)]
struct RunState {
    /// See [`Planner`] for both.
    max_group_bytes: u64,
    awaited_sequence_number: Option<i64>,
    /// The one-read mode merges the files of a repartitioning at once.
    has_changed_spec: bool,
}

/// What a round leaves for the next.
#[derive(Default)]
struct RoundOutcome {
    /// Splits and changes of spec add runs, which may need merging.
    has_added_runs: bool,
    has_deferred_merge: bool,
}

struct Pass {
    plan: Plan,
    rewriter: Arc<Rewriter>,
    summary: PlanSummary,
}

impl Optimizer {
    pub fn new(table: TableWriter, options: OptimizeOptions) -> Result<Self> {
        Ok(Self {
            columns: SortColumns::find(&table.parse_state()?.schema, &options.clustering.writer)?,
            reader: TableReader::new(table.storage().with_verified_reads()),
            table: table.with_cache_bytes(options.clustering.memory_bytes / 16),
            memory_limit_bytes: options.clustering.memory_bytes.max(MIN_MEMORY_LIMIT_BYTES),
            schedule: options.daily_rewrite_percent.map(RewriteSchedule::new),
            options,
            rewritten_run_ids: HashSet::new(),
            survey: None,
            equality_deletes: EqualityDeletes::default(),
            large_partitions: HashSet::new(),
            inspector: Inspector::default(),
            progress: Arc::default(),
        })
    }

    /// The counters start from zero in each pass.
    pub fn progress(&self) -> Arc<Progress> {
        self.progress.clone()
    }

    /// Describes the passes over all windows, and writes nothing.
    pub async fn plan(&mut self) -> Result<PlanSummary> {
        let state = RunState {
            awaited_sequence_number: None,
            ..self.start_run()
        };
        let mut plan_window = async |start| {
            let pass = self.plan_pass(&start, state, &HashSet::new()).await;
            pass.map(|pass| (pass.summary, pass.plan.next_start))
        };
        let (mut total, mut next_start) = plan_window(RunKey::default()).await?;
        while let Some(start) = next_start {
            let summary;
            (summary, next_start) = plan_window(start).await?;
            total += summary;
        }
        Ok(total)
    }

    /// Rewrites the files that need it now. After `cancellation`, it deletes its uncommitted files
    /// and returns [`LayoutError::Cancelled`].
    pub async fn run(&mut self, cancellation: &CancellationToken) -> Result<OptimizeReport> {
        self.table.check_address().await?;
        let (start_time, mut total) = (Instant::now(), OptimizeReport::default());
        let mut state = self.start_run();
        let (mut round_count, mut wait, mut first_error) = (1, None, None);
        let mut full_rewrite = FullRewrite::new(self.table.metadata().last_sequence_number());
        loop {
            let outcome = match self.run_round(&mut state, cancellation, &mut total).await {
                // A file that cannot be split must not keep the merges waiting.
                Err(error @ (LayoutError::Table(_) | LayoutError::Scan(_)))
                    if !self.large_partitions.is_empty() && first_error.is_none() =>
                {
                    (first_error, state.awaited_sequence_number) = (Some(error), None);
                    continue;
                }
                result => result?,
            };
            if outcome.has_added_runs && round_count < MAX_ROUNDS {
                round_count += 1;
                state
                    .awaited_sequence_number
                    .take_if(|_| round_count == MAX_ROUNDS);
            } else if outcome.has_deferred_merge {
                let wait = wait.get_or_insert_with(|| SplitWait::new(start_time.elapsed()));
                let pause = cancellation.run_until_cancelled(wait.pause(&self.table));
                if !pause.await.ok_or(LayoutError::Cancelled)? {
                    state.awaited_sequence_number = None;
                }
            } else if !self.has_skipped_files(&mut full_rewrite).await? {
                break;
            }
        }
        if self.options.rewrites_all {
            total.commit_count += self.drop_dangling_deletes().await?;
        }
        self.options.rewrites_all = false;
        self.rewritten_run_ids = HashSet::new();
        recover_expired_jobs(&mut self.table).await;
        first_error.map_or(Ok(total), Err)
    }

    fn start_run(&self) -> RunState {
        RunState {
            max_group_bytes: self.options.max_group_bytes,
            awaited_sequence_number: Some(i64::MAX),
            has_changed_spec: false,
        }
    }

    /// Runs a pass on each window, again after a conflict or at a limit.
    async fn run_round(
        &mut self,
        state: &mut RunState,
        cancellation: &CancellationToken,
        total: &mut OptimizeReport,
    ) -> Result<RoundOutcome> {
        let (mut window_start, mut conflict_count) = (Some(RunKey::default()), 0);
        let mut outcome = RoundOutcome::default();
        while let Some(start) = &window_start {
            let memory_excess = self.watch_memory();
            let pass = tokio::select! {
                pass = self.prepare_pass(start, *state) => pass,
                error = memory_excess => Err(error),
                () = cancellation.cancelled() => Err(LayoutError::Cancelled),
            };
            let Pass { plan, rewriter, .. } = match pass {
                // The window of files shrinks with the buffers.
                Err(LayoutError::MemoryLimit { .. }) if self.reduce_buffers().await => continue,
                pass => pass?,
            };
            // Later appends are not awaited, because there may always be one.
            let last_number = self.table.metadata().last_sequence_number();
            state.awaited_sequence_number = state
                .awaited_sequence_number
                .map(|number| number.min(last_number));
            let has_kind = |kind| plan.groups.iter().any(|group| group.kind == kind);
            let is_first_spec_change = has_kind(GroupKind::SpecChange) && !state.has_changed_spec;
            state.has_changed_spec |= is_first_spec_change;
            outcome.has_added_runs |= is_first_spec_change || has_kind(GroupKind::Split);
            let group_sizes = plan.groups.iter().map(FileGroup::sum_bytes);
            let largest_bytes = group_sizes.max().unwrap_or(0);
            let (limit, discarded_count) = (state.max_group_bytes, total.discarded_group_count);
            match self
                .rewrite_groups(plan.groups, rewriter, (start, *state), cancellation, total)
                .await
            {
                Ok(()) if total.discarded_group_count == discarded_count => {
                    outcome.has_deferred_merge |= plan.has_deferred_merge;
                    (window_start, conflict_count) = (plan.next_start, 0);
                }
                Ok(()) if conflict_count + 1 == MAX_CONFLICTING_PASSES => {
                    return Err(LayoutError::TooManyConflicts {
                        table: self.table.name().to_owned(),
                        pass_count: MAX_CONFLICTING_PASSES,
                    });
                }
                Ok(()) => {
                    tracing::info!(
                        "another writer changed the inputs or their definition; planning again"
                    );
                    conflict_count += 1;
                    state.max_group_bytes = limit.min((largest_bytes / 2).max(MIN_GROUP_BYTES));
                }
                Err(LayoutError::DiskLimit { .. }) if limit > self.options.max_group_bytes / 64 => {
                    tracing::info!("the rows spill poorly; planning again with smaller groups");
                    state.max_group_bytes = limit / 2;
                }
                Err(LayoutError::MemoryLimit { .. }) if self.reduce_buffers().await => {}
                Err(error) => return Err(error),
            }
        }
        Ok(outcome)
    }

    /// Halves the workers and their budget. Returns false if they are at their minimum.
    async fn reduce_buffers(&mut self) -> bool {
        /// For the blocking tasks of the interrupted pass to end, and free their buffers.
        const RELEASE_DELAY: Duration = Duration::from_secs(1);
        let options = &mut self.options.clustering;
        if options.memory_bytes < 2 * MIN_BUFFER_BUDGET_BYTES {
            return false;
        }
        options.thread_count = options.get_worker_count().div_ceil(2);
        options.memory_bytes /= 2;
        tracing::info!(
            thread_count = options.thread_count,
            "the process neared its memory limit; planning again with smaller buffers"
        );
        tokio::time::sleep(RELEASE_DELAY).await;
        true
    }

    /// Plans first, so that a table that cannot be rewritten keeps its partition spec.
    async fn prepare_pass(&mut self, start: &RunKey, run: RunState) -> Result<Pass> {
        let pass = self.plan_pass(start, run, &HashSet::new()).await?;
        // The table's location and properties can change between passes.
        review::review_directories(&self.table)?.check_risks(self.options.accepts_risks)?;
        if let Some(review) = &pass.summary.change {
            review.check_risks(self.options.accepts_risks)?;
        }
        if !self.options.repartitions && self.options.configuration.is_none() {
            return Ok(pass);
        }
        if pass.summary.new_partition_spec.is_some() {
            self.table.check_rewritable().await?;
            // Starting a job checks the store.
            let lease_duration = self.options.clustering.lease_duration;
            let running = RunningJob::start(&self.table, lease_duration).await?;
            running.finish(&mut self.table).await;
        }
        drop(pass);
        self.change_settings().await?;
        self.plan_pass(start, run, &HashSet::new()).await
    }

    /// Ignores the files at `claimed_paths`.
    async fn plan_pass(
        &mut self,
        start: &RunKey,
        run: RunState,
        claimed_paths: &HashSet<Arc<str>>,
    ) -> Result<Pass> {
        let change = self.plan_settings_change().await?;
        let state = self.table.parse_state()?;
        let columns = self.columns;
        let current = self.table.metadata();
        let target = change.as_ref().map_or(current, |change| &change.metadata);
        let mut clustering = self.options.clustering.apply_table_settings(target)?;
        // A key range has several files, whose bounds show how to divide it when it grows.
        let max_file_bytes = self.options.get_max_range_bytes() / 2;
        clustering.target_file_bytes = Some(
            clustering
                .get_target_file_bytes()
                .min(max_file_bytes)
                .max(1),
        );
        if let Some(schedule) = &mut self.schedule {
            check_one_read_spec(target.default_partition_spec(), columns.key)?;
            schedule.record_snapshots(current);
        }
        let max_row_group_bytes = compute_max_row_group_bytes(&clustering);
        let rewriter = self.build_rewriter(&state, target, clustering)?;

        let mut planner = Planner {
            options: &self.options,
            reader: &self.reader,
            state: &state,
            spec: target.default_partition_spec(),
            columns,
            layout: self.options.clustering.choose_layout(target),
            max_group_bytes: run.max_group_bytes,
            awaited_sequence_number: run.awaited_sequence_number,
            schedule: self
                .schedule
                .as_ref()
                .filter(|_| !run.has_changed_spec && !self.options.rewrites_all),
            claimed_paths,
            divisions: Default::default(),
        };
        let mut window = planner
            .load_window(start, &mut self.large_partitions)
            .await?;
        for run in window.runs.values_mut() {
            run.needs_rewrite |= self.awaits_full_rewrite(&run.files.sample.scan.file.path);
        }
        let rules = InspectionRules {
            storage: self.table.storage(),
            schema: &state.schema,
            key: columns.key,
            max_row_group_bytes,
            doubtful_bucket_field: repartition::find_bucket_field(planner.spec, columns.key)
                .filter(|_| {
                    current.partition_specs_iter().len() > 1 || is_key_uuid(&state, columns.key)
                })
                .and_then(|(index, count)| {
                    let part_index = columns
                        .key
                        .find_part(planner.spec.fields()[index].source_id)?;
                    Some((part_index, index, count))
                }),
        };
        self.inspector
            .mark_unclustered_runs(&rules, &mut window)
            .await?;
        let plan = planner.plan_groups(&window).await?;
        let mut summary = PlanSummary::new(&planner, &window.totals, &plan.groups, current, target);
        summary.ignored_settings = self.options.clustering.list_ignored_settings(target)?;
        let moves_files = summary.new_partition_spec.is_none()
            && plan
                .groups
                .iter()
                .any(|group| group.kind == GroupKind::SpecChange);
        let mut migration = None;
        if moves_files {
            self.equality_deletes.add_live_deletes(&self.table).await?;
            migration = self
                .equality_deletes
                .review_migration(current, &plan.groups);
        }
        let reviews = change.iter().map(|change| change.review.clone());
        summary.change = reviews.chain(migration).reduce(ChangeReview::combine);
        Ok(Pass {
            plan,
            rewriter,
            summary,
        })
    }

    fn build_rewriter(
        &self,
        state: &TableState,
        target: &TableMetadata,
        clustering: ClusteringOptions,
    ) -> Result<Arc<Rewriter>> {
        let schema = rewrite::build_output_schema(state);
        let file_schema = schema.build_writer_schema()?;
        let partitioner = Partitioner::new(&self.table, target, &file_schema)?;
        Ok(Arc::new(Rewriter {
            storage: self.table.storage().with_verified_reads(),
            reader: self.reader.clone(),
            schema,
            memory_limit_bytes: self
                .options
                .read_resident_bytes
                .map(|_| self.memory_limit_bytes),
            source_bytes: clustering.get_buffer_bytes() as u64 / DECODED_SIZE_RATIO,
            clusterer: Clusterer::new(clustering, file_schema, partitioner, self.progress.clone())?,
        }))
    }
}

/// Fails unless a key is in one partition of `spec`.
fn check_one_read_spec(spec: &PartitionSpec, key: KeySpec) -> Result<()> {
    let mut fields = spec.fields().iter();
    match fields.find(|field| {
        key.find_part(field.source_id).is_none() && field.transform != Transform::Void
    }) {
        Some(field) => Err(LayoutError::InvalidOptions(format!(
            "--one-read needs a table that is partitioned only by its key, but this one has the \
             partition field {:?}; add --repartition",
            field.name
        ))),
        None => Ok(()),
    }
}

/// The wait for the splits of other shards, which saves merging their ranges twice.
struct SplitWait {
    deadline: Instant,
    has_seen_no_job: bool,
}

impl SplitWait {
    /// The other shards have about as much to split as this one had.
    fn new(own_duration: Duration) -> Self {
        Self {
            deadline: Instant::now() + own_duration + 2 * COMMIT_DELAY,
            has_seen_no_job: false,
        }
    }

    /// Sleeps briefly. Returns false once the other shards are too slow, or appear not to run.
    async fn pause(&mut self, table: &TableWriter) -> bool {
        const POLL_INTERVAL: Duration = Duration::from_secs(1);
        let is_idle = !has_running_job(table).await;
        let was_idle = std::mem::replace(&mut self.has_seen_no_job, is_idle);
        if is_idle && was_idle || Instant::now() > self.deadline {
            return false;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        true
    }
}
