//! Polls the table of one index and checks it, in a task of its own. So the ledger sees each commit
//! before it expires, however long the session takes to plan, run or publish a step.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::{BootTime, FormatLevel};
use lakeseek_metadata::{SnapshotRef, VersionManifest};
use lakeseek_runtime::RetryPolicy;
use lakeseek_source::{BucketView, TableState};
use lakeseek_types::Version;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::definition::check_index_location;
use crate::error::{IndexingError, Result};
use crate::leader::publication::IndexWriter;
use crate::leader::snapshot_vote::SnapshotVotes;
use crate::ledger::{LedgerSession, Passage};
use crate::status::get_unix_time_ms;
use crate::{IndexHandle, IndexerContext};

/// An acceptance takes effect within this time, whatever the `poll_interval`.
const MAX_HOLD_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// Bounds the polls that any number of nodes cause by `VersionLog::request_poll`.
const MIN_REQUESTED_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// One state of the table, after the ledger has checked it.
#[derive(Clone)]
pub(crate) struct TablePoll {
    pub table: Arc<TableState>,
    pub passage: Passage,
    pub started_at: BootTime,
    /// When `table` was last proven to be current. The lag and the end of a start hold count from it.
    pub proven_at: BootTime,
    pub proven_at_unix_ms: u64,
}

impl TablePoll {
    pub fn with_bucket_view(&self, bucket_view: Option<BucketView>) -> Self {
        let mut poll = self.clone();
        if bucket_view.is_some() {
            Arc::make_mut(&mut poll.table).bucket_view = bucket_view;
        }
        poll
    }

    pub fn get_snapshot(&self) -> Option<SnapshotRef> {
        self.table.snapshot.as_ref().map(SnapshotRef::from)
    }
}

/// The result of the latest poll.
#[derive(Clone)]
pub(crate) enum TableCheck {
    /// The snapshot is the ledger's cursor, so the index may publish it.
    Passed(TablePoll),
    /// The index keeps its snapshot. The error names the cause and the command that ends the hold.
    Held(TablePoll, Arc<IndexingError>),
    /// Has the table if it was loaded from the index's source.
    Failed(Option<Arc<TableState>>, Arc<IndexingError>),
}

impl TableCheck {
    pub fn get_table(&self) -> Option<&TableState> {
        match self {
            Self::Passed(poll) | Self::Held(poll, _) => Some(&poll.table),
            Self::Failed(table, _) => table.as_deref(),
        }
    }
}

/// Dropping it stops the polls.
pub(crate) struct TablePoller {
    checks: watch::Receiver<Option<TableCheck>>,
    poll_requested: Arc<Notify>,
    task: AbortOnDropHandle<()>,
}

impl TablePoller {
    /// Opening `writer` has fenced the earlier leaders, so `ledger` will see all that they published.
    pub fn start(writer: &IndexWriter, ledger: LedgerSession) -> Self {
        let checker = TableChecker {
            context: writer.context.clone(),
            index: writer.index.clone(),
            base_version: writer.get_base_version(),
            votes: SnapshotVotes::default(),
            ledger,
        };
        let (sender, checks) = watch::channel(None);
        let poll_requested = Arc::<Notify>::default();
        let task = tokio::spawn(checker.run_polls(sender, poll_requested.clone()));
        Self {
            checks,
            poll_requested,
            task: AbortOnDropHandle::new(task),
        }
    }

    /// Waits for the first poll.
    pub async fn get_latest_check(&mut self) -> Result<TableCheck> {
        let latest = self.checks.wait_for(Option::is_some).await;
        if let Some(check) = latest.ok().and_then(|check| check.clone())
            && !self.task.is_finished()
        {
            return Ok(check);
        }
        let result = (&mut self.task).await;
        Err(result.expect_err("the polls end only by a panic").into())
    }

    /// Returns whether a poll that starts after this call passes.
    pub async fn confirm_passage(&self) -> bool {
        let (requested_at, mut checks) = (BootTime::now(), self.checks.clone());
        checks.mark_unchanged();
        self.poll_requested.notify_one();
        while checks.changed().await.is_ok() {
            match &*checks.borrow_and_update() {
                Some(TableCheck::Passed(poll)) if poll.started_at < requested_at => {}
                check => return matches!(check, Some(TableCheck::Passed(_))),
            }
        }
        false
    }

    /// Waits for a poll that `get_latest_check` has not returned.
    pub async fn wait_for_poll(&mut self) {
        let _ = self.checks.changed().await;
    }
}

struct TableChecker {
    context: Arc<IndexerContext>,
    index: IndexHandle,
    /// The version that the session continues.
    base_version: Option<Version>,
    votes: SnapshotVotes,
    ledger: LedgerSession,
}

impl TableChecker {
    async fn run_polls(
        mut self,
        sender: watch::Sender<Option<TableCheck>>,
        poll_requested: Arc<Notify>,
    ) {
        let mut failure_count = 0;
        let mut next_request_at = Instant::now();
        loop {
            let check = Box::pin(self.check_table()).await;
            let poll_delay = BootTime::now().align_delay(self.index.config.poll_interval);
            let delay;
            (failure_count, delay) = match check {
                TableCheck::Passed(_) => (0, poll_delay),
                TableCheck::Held(..) => (0, poll_delay.min(MAX_HOLD_POLL_INTERVAL)),
                TableCheck::Failed(..) => (
                    failure_count + 1,
                    RetryPolicy::BACKGROUND.get_delay(failure_count + 1),
                ),
            };
            let next_poll_at = Instant::now() + delay;
            // Other polls are frequent, or must keep their backoff.
            let accepts_requests = matches!(check, TableCheck::Passed(_));
            sender.send_replace(Some(check));
            if let Err(error) = Box::pin(self.ledger.run_due_maintenance()).await {
                tracing::warn!(index = self.index.config.name, %error, "cannot maintain the ledger; it will be retried");
            }
            let request = async {
                sleep_until(next_request_at).await;
                self.index.versions.poll_requested.notified().await
            };
            tokio::select! {
                biased;
                () = poll_requested.notified() => {}
                () = request, if accepts_requests => {
                    next_request_at = Instant::now() + MIN_REQUESTED_POLL_INTERVAL;
                }
                () = sleep_until(next_poll_at) => {}
            }
        }
    }

    async fn check_table(&mut self) -> TableCheck {
        let (started_at, started_at_unix_ms) = (BootTime::now(), get_unix_time_ms());
        let (context, index, mut loaded) = (&self.context, &self.index, None);
        let mut proof_age = Duration::ZERO;
        // The ledger must not see a table of another source, or of a copy of the catalog.
        let load_table = async {
            check_format_level(context, index)?;
            let served = load_served_manifest(index, self.base_version).await?;
            let (table, served) = (index.source.table_source.load().await?, served.as_deref());
            proof_age = index.source.table_source.get_proof_age();
            index.source.claim_source(&table, served).await?;
            loaded = Some(table.clone());
            let vote = self
                .votes
                .check_table(&context.cluster, index, served, &table);
            vote.await?;
            check_index_location(&context.storage, &context.index_store, &table)?;
            Ok(table)
        };
        let poll = match self.ledger.poll_table(load_table).await {
            Ok((table, passage)) => TablePoll {
                table,
                passage,
                started_at,
                proven_at: started_at.saturating_sub(proof_age),
                proven_at_unix_ms: started_at_unix_ms.saturating_sub(proof_age.as_millis() as u64),
            },
            Err(error) => return TableCheck::Failed(loaded, error.into()),
        };
        match poll.passage.hold.as_ref().map(ToString::to_string) {
            Some(message) => TableCheck::Held(poll, IndexingError::Rollback(message).into()),
            None => TableCheck::Passed(poll),
        }
    }
}

/// A node of release 0.3.2 would read the files of a Delta Lake table by Iceberg's rules.
fn check_format_level(context: &IndexerContext, index: &IndexHandle) -> Result<()> {
    if index.config.delta_location.is_some()
        && context.cluster.get_format_level() < FormatLevel::V0_4
    {
        return Err(IndexingError::InvalidDefinition(
            "a Delta Lake table is indexed once every node has release 0.4.0 or a later one, and the format level has risen".into(),
        ));
    }
    Ok(())
}

/// Returns `None` if the index has no version, or if its manifest is lost.
async fn load_served_manifest(
    index: &IndexHandle,
    base_version: Option<Version>,
) -> Result<Option<Arc<VersionManifest>>> {
    let (active, versions) = (index.versions.get_last_active(), &index.versions);
    let Some(version) = base_version.filter(|_| active.is_none()) else {
        return Ok(active);
    };
    match versions.load(version).await {
        Err(error) if error.get_damaged_url().is_some() => Ok(None),
        state => Ok(Some(state?.manifest.clone())),
    }
}
