//! The leader's loop for one index.
//!
//! A commit passes five stages. `table_poll` **polls** the catalog, and has the ledger **check** the
//! snapshot. A `Build` **plans** the difference as steps, and **runs** them. The `IndexWriter` then
//! **publishes** the build as a version.
//!
//! A session does that for the `current` generation. When that one cannot serve the configured
//! definition, is damaged or is from a release before 0.3.1, it also builds a `replacement`. A session
//! lasts while its publisher is valid, and is cancelled at any await point when leadership ends.

mod builds;
mod current;
mod maintenance;
mod recovery;
mod replacement;

use std::sync::Arc;
use std::time::Duration;

use lakeseek_metadata::IndexDefinition;
use lakeseek_runtime::RetryPolicy;
use lakeseek_types::Version;
use tokio::time::{Instant, sleep_until};

use self::builds::Builds;
use self::maintenance::Maintenance;
use crate::error::{IndexingError, ROLLBACK, Result};
use crate::leader::agreement::Agreement;
use crate::leader::held_repair::repair_held_index;
use crate::leader::publication::IndexWriter;
use crate::leader::source_comparison::SourceComparison;
use crate::leader::table_poll::{TableCheck, TablePoll, TablePoller};
use crate::ledger::LedgerSession;
use crate::status::StatusReport;

const REINDEXING_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Session {
    writer: IndexWriter,
    poller: TablePoller,
    comparison: SourceComparison,
    agreement: Arc<Agreement>,
    builds: Builds,
    /// A generation that advances only until a replacement is built.
    damaged_generation: Option<Version>,
    /// The last definition whose included columns were estimated to exceed their budget.
    oversized_definition: Option<IndexDefinition>,
    report: StatusReport,
    maintenance: Maintenance,
}

impl Session {
    pub async fn open(
        writer: IndexWriter,
        ledger: LedgerSession,
        agreement: Arc<Agreement>,
    ) -> Result<Self> {
        let poller = TablePoller::start(&writer, ledger);
        let report =
            StatusReport::resume(&writer.context.cluster.open_head(&writer.index.config.name));
        let mut session = Self {
            writer,
            poller,
            comparison: SourceComparison::default(),
            agreement,
            builds: Builds::Empty,
            damaged_generation: None,
            oversized_definition: None,
            report,
            maintenance: Maintenance::new(),
        };
        session.resume_builds().await?;
        Ok(session)
    }

    /// Returns only when the publisher has failed. `record_error` gets the errors of the attempts to
    /// follow the table that do not end the session.
    pub async fn run(
        mut self,
        record_error: impl Fn(&IndexingError),
    ) -> Result<std::convert::Infallible, Arc<IndexingError>> {
        let config = self.writer.index.config.clone();
        loop {
            let check = self.poller.get_latest_check().await?;
            let version = self.writer.get_active_version();
            let delay = match self.follow_check(&check).await {
                Ok(()) if self.builds.is_building() => Some(Duration::ZERO),
                // The published step may be from an earlier poll than `check`.
                Ok(())
                    if version != self.writer.get_active_version()
                        && self.lacks_snapshot(&check) =>
                {
                    self.report.record_success(&config.name);
                    Some(Duration::ZERO)
                }
                Ok(()) => {
                    self.report.record_success(&config.name);
                    self.builds
                        .is_reindexing()
                        .then_some(REINDEXING_POLL_INTERVAL)
                }
                Err(error) => {
                    let delay = self.handle_error(error.clone())?;
                    record_error(&error);
                    self.discard_overdue_replacement(&check).await;
                    matches!(check, TableCheck::Passed(_)).then_some(delay)
                }
            };
            self.writer
                .context
                .cluster
                .report_progress(&config.name, self.report.to_progress());
            let next_attempt_at = delay.map(|delay| Instant::now() + delay);
            if let Err(error) = self.run_due_maintenance().await {
                self.handle_error(error.into())?;
            }
            if self.wait_for_work(next_attempt_at).await
                && let Err(error) = self.check_damage_report().await
            {
                self.handle_error(error.into())?;
            }
        }
    }

    fn lacks_snapshot(&self, check: &TableCheck) -> bool {
        let snapshot = self.writer.served.as_ref().map(|served| served.snapshot);
        matches!(check, TableCheck::Passed(poll) if snapshot != Some(poll.get_snapshot()))
    }

    /// Waits until `next_attempt_at`, or else for the next poll. Returns true if a replica's report
    /// of damage has ended the wait.
    async fn wait_for_work(&mut self, next_attempt_at: Option<Instant>) -> bool {
        let wait = async {
            match next_attempt_at {
                Some(time) => sleep_until(time).await,
                None => self.poller.wait_for_poll().await,
            }
        };
        tokio::select! {
            biased;
            () = self.writer.index.versions.damage_announced.notified() => true,
            () = wait => false,
        }
    }

    /// Plans, runs and publishes what `check` allows.
    async fn follow_check(&mut self, check: &TableCheck) -> Result<(), Arc<IndexingError>> {
        if let Some(table) = check.get_table() {
            self.report.record_load(&self.writer.index.config.name);
            self.report.status.snapshot_retention_seconds =
                Some(table.snapshot_retention.as_secs());
        }
        if let TableCheck::Passed(poll) | TableCheck::Held(poll, _) = check {
            let hold = poll.passage.hold.as_ref();
            self.report.status.hold_cause = hold.map(|hold| hold.get_cause().code.clone());
        }
        match check {
            TableCheck::Passed(poll) => {
                let blocked = &mut self.report.status.blocked;
                blocked.take_if(|blocked| blocked.reason == ROLLBACK);
                Ok(self.advance_builds(poll).await?)
            }
            TableCheck::Held(poll, hold) => {
                self.repair_held_version(poll).await?;
                Err(hold.clone())
            }
            TableCheck::Failed(_, error) => Err(error.clone()),
        }
    }

    /// Fails only if the publisher has.
    async fn repair_held_version(&mut self, poll: &TablePoll) -> Result<()> {
        let Some(build) = self.builds.get_current_mut() else {
            return Ok(());
        };
        match repair_held_index(&mut self.writer, build, poll).await {
            Err(error) if !matches!(error, IndexingError::Cluster(_)) => {
                tracing::warn!(index = self.writer.index.config.name, %error, "cannot repair the held index");
                Ok(())
            }
            result => result,
        }
    }

    /// Returns the delay before the next attempt, or the error if it ends the session.
    fn handle_error(&mut self, error: Arc<IndexingError>) -> Result<Duration, Arc<IndexingError>> {
        if matches!(*error, IndexingError::Cluster(_))
            || error.is_index_damage()
            || error.is_source_mismatch()
        {
            return Err(error);
        }
        self.report
            .record_failure(&self.writer.index.config.name, &error);
        Ok(RetryPolicy::BACKGROUND.get_delay(self.report.consecutive_failure_count))
    }

    /// Advances each build once.
    async fn advance_builds(&mut self, poll: &TablePoll) -> Result<()> {
        let configured = self.choose_configured_definition(&poll.table);
        let format_level = self.writer.context.cluster.get_format_level();
        for build in self.builds.iter_mut() {
            let lost_columns = build
                .state
                .follow_table(&configured, &poll.table, format_level);
            if !lost_columns.is_empty() {
                tracing::warn!(
                    index = self.writer.index.config.name,
                    ?lost_columns,
                    "configured columns were dropped or retyped; indexing continues without them"
                );
            }
        }
        // A replacement that cannot be built must not stop the generation that is being served.
        let replacement_result = self.advance_replacement(poll, &configured).await;
        if matches!(replacement_result, Err(IndexingError::Cluster(_))) {
            return replacement_result;
        }
        let current_result = match self.builds.is_current_paused() {
            true => Ok(()),
            false => self.advance_current(poll).await,
        };
        let progress = self
            .builds
            .iter()
            .rev()
            .find_map(|build| build.estimate_progress(poll));
        self.report.status.progress = progress;
        current_result.and(replacement_result)
    }
}
