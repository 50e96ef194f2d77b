//! Scans the files of later commits during a step's last batches, merges and publication.
//!
//! The leader forecasts the next step from the latest poll, allocates its version and file ids, and
//! starts its `EarlyBatches`. Once the running step is published, the next one is planned as usual, but
//! from that poll and with those numbers. Nothing of a forecast is stored, except unreferenced deltas.
//! See `journal/design/step-scheduling.md`.

use std::time::Duration;

use lakeseek_metadata::SnapshotRef;
use lakeseek_source::{
    DiffOptions, FileTask, FileTracker, Retries, TableChange, TableState, TrackerChange,
};
use lakeseek_types::Version;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Build;
use crate::error::Result;
use crate::leader::publication::IndexWriter;
use crate::leader::reindexing::has_earlier_indexer;
use crate::leader::table_poll::TablePoll;
use crate::status::get_unix_time_ms;
use crate::step::StepPlan;
use crate::step::early_batches::EarlyBatches;
use crate::tasks::batch::estimate_cost_bytes;
use crate::tasks::schedule::Urgency;

#[derive(Default)]
pub(super) enum Lookahead {
    #[default]
    None,
    /// The task returns the tracker after the running step, and its diff with the table of `poll`.
    Diffing {
        poll: Box<TablePoll>,
        task: AbortOnDropHandle<Result<(FileTracker, TableChange)>>,
    },
    /// The diff with this snapshot has failed, or has no new file.
    Skipped(Option<SnapshotRef>),
    Scanning(Box<NextStep>),
}

pub(super) struct NextStep {
    pub poll: TablePoll,
    pub batches: EarlyBatches,
    /// The version that publishes the preceding step.
    parent: Version,
}

pub(super) fn is_large(writer: &IndexWriter, plan: &StepPlan) -> bool {
    estimate_cost_bytes(&plan.tasks) >= writer.context.thresholds.min_overlapping_cost_bytes
}

impl Build {
    /// Call it once `plan` is in its tail, and before its output is recorded. It waits for a diff for at
    /// most `max_wait`.
    pub(super) async fn advance_lookahead(
        &mut self,
        writer: &mut IndexWriter,
        latest_poll: &TablePoll,
        plan: &StepPlan,
        max_wait: Duration,
    ) -> Result<()> {
        let snapshot = latest_poll.get_snapshot();
        let is_due = match self.lookahead {
            Lookahead::None => true,
            Lookahead::Skipped(skipped) => skipped != snapshot,
            Lookahead::Diffing { .. } | Lookahead::Scanning(_) => false,
        };
        if is_due && snapshot != plan.snapshot && self.can_follow_plan(writer, plan, latest_poll) {
            self.lookahead = self.start_diff(writer, latest_poll, plan);
        }
        let Lookahead::Diffing { poll, task } = &mut self.lookahead else {
            return Ok(());
        };
        let Ok(joined) = timeout(max_wait, task).await else {
            return Ok(());
        };
        let poll = TablePoll::clone(poll);
        self.lookahead = Lookahead::Skipped(poll.get_snapshot());
        match joined? {
            Ok((tracker, change)) if change.tasks.iter().any(FileTask::is_new_file) => {
                self.start_scans(writer, poll, plan, &tracker, change).await
            }
            // The next step repeats a diff that has failed, and reports its error.
            _ => Ok(()),
        }
    }

    /// Returns whether the step after `plan` would only bring the served generation to `poll`.
    fn can_follow_plan(&self, writer: &IndexWriter, plan: &StepPlan, poll: &TablePoll) -> bool {
        self.state.parent.is_some()
            && self.state.bucket_view.is_none()
            && plan.is_complete
            && plan.context.schema == poll.table.schema
            && plan.context.definition == self.state.definition
            && poll.passage.continues_position(plan.ledger)
            && !self.needs_repair(writer, &poll.table)
    }

    /// Returns whether the next step has other work than the table's commits.
    pub fn needs_repair(&self, writer: &IndexWriter, table: &TableState) -> bool {
        self.needs_checkpoint
            || self.is_retry_due(writer)
            || self.is_audit_retry_due()
            || self.state.can_advance_reindexing(writer)
            || self.state.must_search_guessed_values(writer, table)
    }

    fn start_diff(&self, writer: &IndexWriter, poll: &TablePoll, plan: &StepPlan) -> Lookahead {
        let (mut tracker, tracker_change) = (self.tracker.clone(), plan.tracker_change.clone());
        let (reader, table) = (writer.table_reader.clone(), poll.table.clone());
        let options = DiffOptions {
            key: self.state.definition.key,
            next_file_id: writer.get_next_file_id(),
            max_new_file_count: writer.context.thresholds.max_step_file_count,
        };
        let retries = Retries {
            groups_deletes: !has_earlier_indexer(writer),
            ..Retries::default()
        };
        let task = tokio::spawn(async move {
            tracker.apply(&TrackerChange::decode(&tracker_change)?)?;
            let diff = tracker.diff_with_retries(&reader, &table, options, None, &retries);
            let change = diff.await?;
            Ok((tracker, change))
        });
        Lookahead::Diffing {
            poll: Box::new(poll.clone()),
            task: AbortOnDropHandle::new(task),
        }
    }

    async fn start_scans(
        &mut self,
        writer: &mut IndexWriter,
        poll: TablePoll,
        plan: &StepPlan,
        tracker: &FileTracker,
        change: TableChange,
    ) -> Result<()> {
        // The version that dates a step's deletes must exceed its parent.
        let parent = writer.reserve_publication_version(plan).await?;
        let Some(version) = writer.allocate_step(&change.added_file_ids).await? else {
            return Ok(());
        };
        let retries = Retries::default();
        let forecast = self.assemble_plan(writer, &poll, tracker, change, &retries, version)?;
        let urgency = Urgency::Commit {
            lag: Duration::from_millis(get_unix_time_ms().saturating_sub(plan.polled_at_unix_ms)),
            retention: poll.table.estimate_retention(),
        };
        self.lookahead = Lookahead::Scanning(Box::new(NextStep {
            batches: EarlyBatches::start(forecast, &writer.dispatcher, urgency),
            poll,
            parent,
        }));
        Ok(())
    }

    /// Ends the lookahead. Returns it if its preceding step has been published, and it is still the
    /// next work towards `latest_poll`.
    pub(super) fn take_next_step(
        &mut self,
        writer: &IndexWriter,
        latest_poll: &TablePoll,
    ) -> Option<Box<NextStep>> {
        let Lookahead::Scanning(mut step) = std::mem::take(&mut self.lookahead) else {
            return None;
        };
        let (forecast, state) = (&step.batches.forecast, &self.state);
        let is_next = [state.parent, writer.get_active_version()] == [Some(step.parent); 2]
            && !state.has_steps()
            && self.can_follow_plan(writer, forecast, latest_poll);
        if forecast.snapshot == latest_poll.get_snapshot() {
            step.poll = latest_poll.clone();
        } else if !is_large(writer, forecast) {
            return None;
        }
        is_next.then_some(step)
    }

    /// Call it if the build does not advance to a later snapshot, as during a hold.
    pub fn discard_lookahead(&mut self) {
        self.lookahead = Lookahead::None;
    }

    /// Iterates over the versions that name objects which no version refers to yet.
    pub fn iter_unpublished_versions(&self) -> impl Iterator<Item = Version> {
        let next_version = match &self.lookahead {
            Lookahead::Scanning(step) => Some(step.batches.forecast.context.version),
            _ => None,
        };
        self.state.iter_step_versions().chain(next_version)
    }
}
