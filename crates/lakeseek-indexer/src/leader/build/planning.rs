//! Turns the difference between a build and the table into the plan of a step.

use lakeseek_metadata::FileIdSet;
use lakeseek_source::{DiffOptions, FileTask, FileTracker, Retries, TableChange, TableState};
use lakeseek_types::Version;
use tokio_util::task::AbortOnDropHandle;

use super::lookahead::NextStep;
use super::{Build, Phase};
use crate::error::Result;
use crate::leader::included::{check_budget, plan_removal_scans};
use crate::leader::publication::IndexWriter;
use crate::leader::reindexing::{ReindexingPlanner, has_earlier_indexer};
use crate::leader::table_poll::TablePoll;
use crate::step::withholding::{WithholdingPlan, WithholdingPlanner};
use crate::step::{ReindexingProgress, StepPlan};
use crate::tasks::batch::{
    BuildBase, DeleteBase, TaskContext, estimate_cost_bytes, extend_batches, split_into_batches,
};
use crate::tasks::covering::CoveringPlan;

impl Build {
    /// Sets `state.plan`, unless the diff has to be repeated.
    pub(super) async fn plan_step(
        &mut self,
        writer: &mut IndexWriter,
        poll: &TablePoll,
        next_step: Option<Box<NextStep>>,
    ) -> Result<()> {
        let (early_poll, early_batches) = next_step.map(|it| (it.poll, it.batches)).unzip();
        let poll = early_poll.as_ref().unwrap_or(poll);
        let forecast = early_batches.as_ref().map(|batches| &batches.forecast);
        Box::pin(self.update_other_trackers(writer)).await?;
        let served = writer.served.clone();
        let served = served.filter(|served| served.table_uuid == self.state.table_uuid);
        self.state.reindexing.has_wrong_bounds |=
            (served.as_ref()).is_some_and(|served| served.reindexing.has_wrong_bounds);
        let pending_files = &self.state.pending_files.0;
        let max_file_count = writer.context.thresholds.max_step_file_count;
        let options = DiffOptions {
            key: self.state.definition.key,
            next_file_id: forecast.map_or(writer.get_next_file_id(), |it| it.added_file_ids.start),
            max_new_file_count: max_file_count.saturating_sub(pending_files.len() as usize),
        };
        let mut retries = self
            .retry_schedule
            .select_retries(&self.state.unreadable_files)?;
        retries
            .unindexed_files
            .extend(pending_files | &self.state.unverified_files.0);
        retries.ignores_bounds = self.state.reindexing.has_wrong_bounds;
        retries.groups_deletes = !has_earlier_indexer(writer);
        retries
            .unindexed_files
            .extend(self.list_refused_ids(writer));
        let withholding = WithholdingPlanner::new(&writer.context, &self.state.unreadable_files);
        withholding.select_files(&mut retries);
        let retries_unchecked_files = self.is_audit_retry_due();
        if retries_unchecked_files {
            self.audit_retry_schedule.record_retry();
        }
        let planner = ReindexingPlanner {
            retries_unchecked_files,
            writer,
            tracker: &self.tracker,
            table: &poll.table,
            state: &self.state,
        };
        let mut reindexing = planner.plan_work(&mut retries).await?;
        if self.is_overwrite_search_due() {
            let search = planner.select_overwritten_files(&mut reindexing, &mut retries);
            match Box::pin(search).await {
                Ok(()) => self.overwrite_search_schedule = Default::default(),
                // The step itself may need none of those files.
                Err(error) => {
                    tracing::warn!(index = writer.index.config.name, %error, "cannot search the files of an earlier release for overwrites");
                    self.overwrite_search_schedule.record_retry();
                }
            }
        }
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
        Box::pin(self.inherit_fingerprints(writer, &mut change)).await?;
        let (definition, table) = (&self.state.definition, &poll.table);
        match (&definition.included_columns, self.state.parent) {
            (Some(_), Some(_)) => {
                plan_removal_scans(writer, &self.tracker, &self.state, table, &mut change).await?
            }
            (Some(_), None) if self.needs_budget_check() => {
                self.start_budget_check(writer, table, change.tasks);
                return Ok(());
            }
            _ => {}
        }
        let withholding = withholding.plan_change(&change, &retries);
        self.record_checked_list();
        let version = match forecast {
            Some(it) => (it.added_file_ids == change.added_file_ids).then_some(it.context.version),
            None => writer.allocate_step(&change.added_file_ids).await?,
        };
        let Some(version) = version else {
            return Ok(());
        };
        let mut plan = StepPlan {
            reindexing,
            withholding,
            ..self.assemble_plan(writer, poll, &self.tracker, change, &retries, version)?
        };
        if let Some(batches) = early_batches {
            batches.attach_to(&mut plan, writer.dispatcher.count_slots());
        }
        if plan.is_complete {
            (self
                .value_estimate
                .sample_if_outdated(writer, &self.state.definition, &poll.table))
            .await;
        }
        self.adopt_plan(writer, plan).await
    }

    fn needs_budget_check(&self) -> bool {
        !self.state.has_steps()
            && self.state.definition.excluded_percent.is_none()
            && !matches!(self.phase, Phase::WithinBudget)
    }

    /// A read of the sample can hang, and the served generation must follow commits meanwhile.
    fn start_budget_check(
        &mut self,
        writer: &IndexWriter,
        table: &TableState,
        tasks: Vec<FileTask>,
    ) {
        let (storage, config) = (writer.storage.clone(), writer.index.config.clone());
        let (schema, definition) = (table.schema.clone(), self.state.definition.clone());
        let check =
            async move { check_budget(&storage, &config, &schema, &definition, &tasks).await };
        self.phase = Phase::CheckingBudget(AbortOnDropHandle::new(tokio::spawn(check)));
    }

    pub(super) async fn plan_purge(
        &mut self,
        writer: &mut IndexWriter,
        poll: &TablePoll,
    ) -> Result<()> {
        let (version, _) = writer.allocate_version(0).await?;
        let change = self.tracker.build_empty_change();
        let plan = self.assemble_plan(
            writer,
            poll,
            &self.tracker,
            change,
            &Retries::default(),
            version,
        )?;
        let purge = Some(self.state.plan_purge());
        self.adopt_plan(writer, StepPlan { purge, ..plan }).await
    }

    /// Plans a version that differs from the served one only by `state.unreadable_files`.
    pub(super) async fn plan_unchanged_files(
        &mut self,
        writer: &mut IndexWriter,
        poll: &TablePoll,
    ) -> Result<()> {
        let (version, _) = writer.allocate_version(0).await?;
        let change = TableChange {
            is_complete: true,
            ..self.tracker.build_empty_change()
        };
        let plan = self.assemble_plan(
            writer,
            poll,
            &self.tracker,
            change,
            &Retries::default(),
            version,
        )?;
        self.adopt_plan(writer, plan).await
    }

    async fn adopt_plan(&mut self, writer: &IndexWriter, plan: StepPlan) -> Result<()> {
        let is_durable = plan.is_durable;
        (self.state.plan, self.failure_count) = (Some(plan.into()), 0);
        if is_durable {
            self.state.save(writer).await?;
        }
        Ok(())
    }

    /// `change` is a diff of `base_tracker`.
    pub(super) fn assemble_plan(
        &self,
        writer: &IndexWriter,
        poll: &TablePoll,
        base_tracker: &FileTracker,
        change: TableChange,
        retries: &Retries,
        version: Version,
    ) -> Result<StepPlan> {
        let mut tracker = base_tracker.clone();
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
        extend_batches(&mut batches, &tasks, slot_count, divisor);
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
        let mut fingerprints = base_tracker.find_fingerprints(&file_ids);
        let added_ids = change.added_file_ids.clone().collect();
        fingerprints.extend(change.tracker_change.find_fingerprints(&added_ids));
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
            commit_hash: (poll.get_snapshot())
                .and_then(|it| poll.table.format.get_commit_hash(it.id)),
            column_comments: poll.table.column_comments.clone(),
            is_complete: change.is_complete,
            polled_at: Some(poll.proven_at),
            polled_at_unix_ms: poll.proven_at_unix_ms,
            ledger: poll.passage.position,
            checked_version: writer.get_active_version(),
            reindexing: ReindexingProgress::None,
            withholding: WithholdingPlan::default(),
            removes_values,
            purge: None,
            nonce: lakeseek_runtime::random(),
            delta_copy: Default::default(),
            early_batches: Default::default(),
            publication_version: Default::default(),
        })
    }
}
