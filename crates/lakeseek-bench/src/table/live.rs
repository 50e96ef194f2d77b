//! Runs the table writer in real time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::{BaseFiles, ChangeWriter, TableEndpoints, VirtualWriter};
use crate::model::{ChangeSchedule, CommitKind, CommitNumber, CommitTimes};
use crate::scenario::Workload;

/// Snapshots are expired once in this many ticks.
const TICKS_PER_EXPIRY: u64 = 3;
/// Separates a compaction from the earlier commits of its tick, which expire with it.
const COMPACTION_DELAY: Duration = Duration::from_secs(2);

enum Writer {
    Stored(Box<ChangeWriter>),
    Virtual(Box<VirtualWriter>),
}

/// What a [`LiveTable`] shares with its task.
#[derive(Default)]
struct SharedState {
    start_signal: Notify,
    commits: Mutex<CommitTimes>,
    /// Receives the number of the requested compaction.
    compaction_request: Mutex<Option<oneshot::Sender<CommitNumber>>>,
}

/// A created table, and the task that changes it.
pub struct LiveTable {
    state: Arc<SharedState>,
    task: tokio::sync::Mutex<AbortOnDropHandle<Result<()>>>,
}

impl LiveTable {
    /// Commits the base files. The changes begin with [`Self::start_changes`].
    pub async fn create(
        runtime: &Handle,
        workload: &Workload,
        endpoints: &TableEndpoints,
    ) -> Result<Self> {
        let creation = runtime.spawn(Writer::create(workload.clone(), endpoints.clone()));
        let writer = creation.await?.context("cannot create the table")?;
        Ok(Self::new(runtime, writer, workload.retention))
    }

    /// Like [`Self::create`], for a virtual table whose `base_files` are already committed.
    pub async fn open(
        runtime: &Handle,
        workload: &Workload,
        endpoints: &TableEndpoints,
        base_files: BaseFiles,
    ) -> Result<Self> {
        let opening = VirtualWriter::open(workload.clone(), endpoints.clone(), base_files);
        let writer = (runtime.spawn(opening).await?).context("cannot open the table")?;
        let writer = Writer::Virtual(writer.into());
        Ok(Self::new(runtime, writer, workload.retention))
    }

    fn new(runtime: &Handle, writer: Writer, retention: Duration) -> Self {
        let state = Arc::<SharedState>::default();
        let task = runtime.spawn(commit_changes(writer, retention, state.clone()));
        Self {
            state,
            task: AbortOnDropHandle::new(task).into(),
        }
    }

    pub fn start_changes(&self) {
        self.state.start_signal.notify_one();
    }

    /// Returns the time at which the catalog acknowledged each commit.
    pub fn list_commit_times(&self) -> CommitTimes {
        self.state.commits.lock().clone()
    }

    /// Turns the next rewrite into one of the whole table, after which all earlier snapshots expire.
    /// Returns its number once it is committed, and never if the writer fails.
    pub async fn compact_and_expire(&self) -> CommitNumber {
        let (sender, receiver) = oneshot::channel();
        *self.state.compaction_request.lock() = Some(sender);
        match receiver.await {
            Ok(commit) => commit,
            Err(_) => std::future::pending().await,
        }
    }

    /// Completes only if the writer fails.
    pub async fn wait_for_failure(&self) -> Error {
        let error = match (&mut *self.task.lock().await).await {
            Ok(result) => result
                .err()
                .unwrap_or_else(|| anyhow!("the schedule has ended")),
            Err(join_error) => join_error.into(),
        };
        error.context("the live writer stopped")
    }
}

impl Writer {
    async fn create(workload: Workload, endpoints: TableEndpoints) -> Result<Self> {
        Ok(match workload.schedule.virtual_table {
            Some(_) => Self::Virtual(VirtualWriter::create(workload, endpoints).await?.into()),
            None => Self::Stored(ChangeWriter::create(workload, endpoints).await?.into()),
        })
    }

    /// Returns false if `commit` is unused.
    async fn apply_commit(&mut self, commit: CommitNumber, is_compaction: bool) -> Result<bool> {
        match self {
            Self::Stored(writer) if is_compaction => {
                writer.compact_table(commit).await.map(|()| true)
            }
            Self::Virtual(writer) if is_compaction => {
                writer.compact_table(commit).await.map(|()| true)
            }
            Self::Stored(writer) => writer.apply_commit(commit).await,
            Self::Virtual(writer) => writer.apply_commit(commit).await,
        }
    }

    async fn expire_snapshots(&mut self, retention: Duration) -> Result<usize> {
        match self {
            Self::Stored(writer) => writer.expire_snapshots(retention).await,
            Self::Virtual(writer) => writer.expire_snapshots(retention).await,
        }
    }
}

async fn commit_changes(
    mut writer: Writer,
    retention: Duration,
    state: Arc<SharedState>,
) -> Result<()> {
    state.start_signal.notified().await;
    // The interval makes up for late ticks, so a slow commit does not lower the rate of changes.
    let mut interval = tokio::time::interval(ChangeSchedule::TICK);
    for tick in 0..ChangeSchedule::TICK_LIMIT {
        let lateness = interval.tick().await.elapsed();
        if lateness > 2 * ChangeSchedule::TICK {
            tracing::warn!("The live writer is {lateness:.0?} behind its schedule");
        }
        for commit in ChangeSchedule::list_commits(tick) {
            let is_rewrite = CommitKind::from_commit(commit) == Some(CommitKind::Rewrite);
            let compaction = state.compaction_request.lock().take_if(|_| is_rewrite);
            if compaction.is_some() {
                tokio::time::sleep(COMPACTION_DELAY).await;
            }
            if writer.apply_commit(commit, compaction.is_some()).await? {
                state
                    .commits
                    .lock()
                    .insert(commit, chrono::Utc::now().timestamp_millis());
            }
            if let Some(sender) = compaction {
                // The run may have ended.
                let _ = sender.send(commit);
                writer.expire_snapshots(Duration::ZERO).await?;
            }
        }
        if tick % TICKS_PER_EXPIRY == 0 {
            writer.expire_snapshots(retention).await?;
        }
    }
    Ok(())
}
