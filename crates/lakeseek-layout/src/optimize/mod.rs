//! Rewrites a table into the clustered layout with ordinary `replace` snapshots.
//!
//! A pass plans file groups from the branch's current snapshot, rewrites them in parallel, and
//! commits the finished ones in batches. The table is the only state, so a run that is killed or
//! cancelled loses only its uncommitted groups, and the next run plans those again.

mod commit;
mod inspection;
mod options;
mod plan;
mod repartition;
mod report;
mod rewrite;
mod tiers;
mod view;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use iceberg::spec::TableMetadataBuildResult;
use lakeseek_table::TableReader;
use lakeseek_table::commit::{CommitError, TableWriter};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::clustering::{Clusterer, Partitioner, Progress};
use crate::error::{LayoutError, Result};
use crate::job::{Job, RunningJob, recover_expired_jobs};
use inspection::Inspector;
pub use options::{OptimizeOptions, WorkShard};
pub(crate) use plan::DEFAULT_TIER_COUNT;
use plan::{FileGroup, Planner};
pub(crate) use repartition::SortColumns;
pub use repartition::choose_bucket_count;
pub(crate) use report::{DOLLARS_PER_CORE_SECOND, DOLLARS_PER_GET};
pub use report::{OptimizeReport, PlanSummary};
use rewrite::{Rewrite, Rewriter};
pub(crate) use tiers::TIER_RATIO;
use view::TableView;

/// How long a finished rewrite waits for others to share its commit.
const COMMIT_DELAY: Duration = Duration::from_secs(15);
const MAX_CONFLICTING_PASSES: u32 = 10;
const MAX_SPEC_CHANGE_ATTEMPTS: u32 = 50;
/// A conflict halves the group size down to this.
const MIN_GROUP_BYTES: u64 = 16 << 20;
/// The typical size of decoded rows relative to Parquet.
const DECODED_SIZE_RATIO: u64 = 4;

/// Optimizes one branch of one table. Keep it between runs, because it caches file metadata.
pub struct Optimizer {
    table: TableWriter,
    reader: TableReader,
    options: OptimizeOptions,
    inspector: Inspector,
    progress: Arc<Progress>,
}

struct Pass {
    groups: Vec<FileGroup>,
    rewriter: Arc<Rewriter>,
    summary: PlanSummary,
    key_field_id: i32,
}

impl Optimizer {
    pub fn new(table: TableWriter, options: OptimizeOptions) -> Self {
        Self {
            reader: TableReader::new(table.storage().with_verified_reads()),
            table,
            options,
            inspector: Inspector::default(),
            progress: Arc::default(),
        }
    }

    /// The counters start from zero in each pass.
    pub fn progress(&self) -> Arc<Progress> {
        self.progress.clone()
    }

    /// Describes the next pass, and writes nothing.
    pub async fn plan(&mut self) -> Result<PlanSummary> {
        Ok(self.plan_pass(self.options.max_group_bytes).await?.summary)
    }

    /// Rewrites the files that need it now. After `cancellation`, it deletes its uncommitted files
    /// and returns [`LayoutError::Cancelled`].
    pub async fn run(&mut self, cancellation: &CancellationToken) -> Result<OptimizeReport> {
        let mut total = OptimizeReport::default();
        let (mut max_group_bytes, mut conflict_count) = (self.options.max_group_bytes, 0);
        let mut follows_spec_change = false;
        loop {
            let pass = cancellation
                .run_until_cancelled(self.prepare_pass(max_group_bytes))
                .await;
            let pass = pass.ok_or(LayoutError::Cancelled)??;
            let changes_spec = pass.groups.iter().any(|group| group.changes_spec);
            let largest_group_bytes = pass
                .groups
                .iter()
                .map(FileGroup::sum_bytes)
                .max()
                .unwrap_or(0);
            let report = self.run_pass(pass, cancellation).await?;
            total += report;
            if report.discarded_group_count > 0 {
                conflict_count += 1;
                if conflict_count == MAX_CONFLICTING_PASSES {
                    let table = self.table.name().to_owned();
                    return Err(LayoutError::TooManyConflicts {
                        table,
                        pass_count: conflict_count,
                    });
                }
                tracing::info!(
                    groups = report.discarded_group_count,
                    "another writer replaced input files; planning again"
                );
                max_group_bytes =
                    max_group_bytes.min((largest_group_bytes / 2).max(MIN_GROUP_BYTES));
            } else if changes_spec && !follows_spec_change {
                // Each group added a run to each bucket, so some may need merging.
                follows_spec_change = true;
            } else {
                recover_expired_jobs(&mut self.table).await;
                return Ok(total);
            }
        }
    }

    /// Plans first, so that a table that cannot be rewritten keeps its partition spec.
    async fn prepare_pass(&mut self, max_group_bytes: u64) -> Result<Pass> {
        let pass = self.plan_pass(max_group_bytes).await?;
        let changes_spec = pass.summary.new_partition_spec.is_some();
        if changes_spec {
            self.commit_spec_change(pass.key_field_id, pass.summary.table_bytes)
                .await?;
        }
        // A later change by the table's owner is not reverted.
        self.options.repartitions = false;
        if changes_spec {
            self.plan_pass(max_group_bytes).await
        } else {
            Ok(pass)
        }
    }

    fn plan_spec_change(
        &self,
        key_field_id: i32,
        table_bytes: u64,
    ) -> Result<Option<TableMetadataBuildResult>> {
        if !self.options.repartitions {
            return Ok(None);
        }
        let metadata = self.table.metadata();
        let current_field =
            repartition::find_bucket_field(metadata.default_partition_spec(), key_field_id);
        let bucket_count = (self.options.bucket_count.map(u32::from))
            .or(current_field.map(|(_, count)| count))
            .unwrap_or_else(|| choose_bucket_count(table_bytes));
        repartition::plan_spec_change(metadata, key_field_id, bucket_count)
    }

    async fn commit_spec_change(&mut self, key_field_id: i32, table_bytes: u64) -> Result<()> {
        for _ in 0..MAX_SPEC_CHANGE_ATTEMPTS {
            self.table.refresh().await?;
            let Some(change) = self.plan_spec_change(key_field_id, table_bytes)? else {
                return Ok(());
            };
            let requirements = repartition::list_requirements(self.table.metadata());
            if self
                .table
                .try_update_metadata(requirements, change.changes)
                .await?
            {
                tracing::info!(
                    "changed the partition spec to {}",
                    repartition::describe_spec(self.table.metadata())
                );
                return Ok(());
            }
        }
        Err(CommitError::TooManyConflicts(self.table.name().to_owned()).into())
    }

    async fn plan_pass(&mut self, max_group_bytes: u64) -> Result<Pass> {
        self.table.refresh().await?;
        let view = TableView::load(&self.table, &self.reader).await?;
        let clustering = &self.options.clustering;
        let columns = SortColumns::find(&view.state.schema, &clustering.writer)?;
        let table_bytes = view
            .files
            .values()
            .map(|file| file.scan.file.size_bytes)
            .sum();
        let spec_change = self.plan_spec_change(columns.key_field_id, table_bytes)?;
        let metadata = spec_change
            .as_ref()
            .map_or(self.table.metadata(), |change| &change.metadata);

        let schema = rewrite::build_output_schema(&view.state);
        let file_schema = schema.build_writer_schema()?;
        let partitioner = Partitioner::new(&self.table, metadata, &file_schema)?;
        let rewriter = Arc::new(Rewriter {
            reader: self.reader.clone(),
            schema,
            clusterer: Clusterer::new(clustering, file_schema, partitioner, self.progress.clone())?,
            source_bytes: clustering.get_buffer_bytes() as u64 / DECODED_SIZE_RATIO,
        });

        let rewrites_all = std::mem::take(&mut self.options.rewrites_all);
        let spec = metadata.default_partition_spec();
        let planner = Planner {
            options: &self.options,
            view: &view,
            spec,
            columns,
            max_group_bytes,
        };
        let (files, _) = planner.select_files();
        if rewrites_all {
            self.inspector.mark_unclustered(&files);
        }
        self.inspector
            .inspect_files(
                self.table.storage(),
                &view.state.schema,
                columns.key_field_id,
                &files,
            )
            .await?;
        let groups = planner.plan_groups(&self.inspector);
        let summary = PlanSummary::new(&planner, &groups, self.table.metadata(), metadata);
        Ok(Pass {
            groups,
            rewriter,
            summary,
            key_field_id: columns.key_field_id,
        })
    }

    async fn run_pass(
        &mut self,
        pass: Pass,
        cancellation: &CancellationToken,
    ) -> Result<OptimizeReport> {
        if pass.groups.is_empty() {
            return Ok(OptimizeReport::default());
        }
        self.progress
            .planned_row_count
            .store(pass.summary.input_row_count, Ordering::Relaxed);
        self.progress.read_row_count.store(0, Ordering::Relaxed);
        self.progress.written_row_count.store(0, Ordering::Relaxed);
        let running =
            RunningJob::start(&self.table, self.options.clustering.lease_duration).await?;
        let mut tasks = self.spawn_rewrites(pass, &running.job);
        let result = cancellation
            .run_until_cancelled(self.commit_finished_rewrites(&mut tasks, &running.job))
            .await;
        tasks.shutdown().await;
        running.finish(&mut self.table).await;
        result.unwrap_or(Err(LayoutError::Cancelled))
    }

    /// Starts the groups in order, within the limits on concurrent groups and on their total size.
    fn spawn_rewrites(&self, pass: Pass, job: &Arc<Job>) -> JoinSet<Result<Rewrite>> {
        const PERMIT_COUNT: u64 = 1 << 16;
        let bytes_per_permit = self.options.max_group_bytes.div_ceil(PERMIT_COUNT).max(1);
        let min_permit_count =
            PERMIT_COUNT / (2 * self.options.clustering.get_worker_count() as u64);
        let capacity = Arc::new(Semaphore::new(PERMIT_COUNT as usize));
        let mut tasks = JoinSet::new();
        for group in pass.groups {
            let permit_count =
                (group.sum_bytes() / bytes_per_permit).clamp(min_permit_count, PERMIT_COUNT);
            let (capacity, rewriter, job) = (capacity.clone(), pass.rewriter.clone(), job.clone());
            tasks.spawn(async move {
                let _permits = capacity.acquire_many(permit_count as u32).await;
                rewriter.rewrite_group(&job, group).await
            });
        }
        tasks
    }

    /// A group that fails, such as one with a corrupt file, does not keep the others from committing.
    async fn commit_finished_rewrites(
        &mut self,
        tasks: &mut JoinSet<Result<Rewrite>>,
        job: &Job,
    ) -> Result<OptimizeReport> {
        let (mut report, mut first_error) = (OptimizeReport::default(), None);
        while let Some(first) = tasks.join_next().await {
            let deadline = tokio::time::Instant::now() + COMMIT_DELAY;
            let (mut rewrites, mut next) = (Vec::new(), Some(first));
            while let Some(result) = next {
                match result? {
                    Ok(rewrite) => rewrites.push(rewrite),
                    // Another writer replaced the file, and its last snapshot has expired.
                    Err(LayoutError::Table(error)) if error.is_not_found() => {
                        tracing::warn!(%error, "an input file is missing");
                        report.discarded_group_count += 1;
                    }
                    Err(error) => _ = first_error.get_or_insert(error),
                }
                next = tokio::time::timeout_at(deadline, tasks.join_next())
                    .await
                    .unwrap_or_default();
            }
            report += commit::commit_rewrites(&mut self.table, &self.reader, job, rewrites).await?;
        }
        first_error.map_or(Ok(report), Err)
    }
}
