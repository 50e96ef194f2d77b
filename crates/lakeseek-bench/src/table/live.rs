//! Runs the table writer in real time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use super::{ChangeWriter, TableEndpoints};
use crate::model::{ChangeSchedule, CommitTimes};
use crate::scenario::Workload;

/// Snapshots are expired once in this many ticks.
const TICKS_PER_EXPIRY: u64 = 3;

/// A created table, and the task that changes it.
pub struct LiveTable {
    start_signal: Arc<Notify>,
    commits: Arc<Mutex<CommitTimes>>,
    task: tokio::sync::Mutex<AbortOnDropHandle<Result<()>>>,
}

impl LiveTable {
    /// Commits the base files. The changes begin with [`Self::start_changes`].
    pub async fn create(
        runtime: &Handle,
        workload: &Workload,
        endpoints: &TableEndpoints,
    ) -> Result<Self> {
        let creation = runtime.spawn(ChangeWriter::create(workload.clone(), endpoints.clone()));
        let writer = creation.await?.context("cannot create the table")?;
        let (start_signal, commits) = <(Arc<Notify>, Arc<Mutex<_>>)>::default();
        let task = runtime.spawn(commit_changes(
            writer,
            workload.retention,
            start_signal.clone(),
            commits.clone(),
        ));
        Ok(Self {
            start_signal,
            commits,
            task: AbortOnDropHandle::new(task).into(),
        })
    }

    pub fn start_changes(&self) {
        self.start_signal.notify_one();
    }

    /// Returns the time at which the catalog acknowledged each commit.
    pub fn list_commit_times(&self) -> CommitTimes {
        self.commits.lock().clone()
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

async fn commit_changes(
    mut writer: ChangeWriter,
    retention: Duration,
    start_signal: Arc<Notify>,
    commits: Arc<Mutex<CommitTimes>>,
) -> Result<()> {
    start_signal.notified().await;
    // The interval makes up for late ticks, so a slow commit does not lower the rate of changes.
    let mut interval = tokio::time::interval(ChangeSchedule::TICK);
    for tick in 0..ChangeSchedule::TICK_LIMIT {
        let lateness = interval.tick().await.elapsed();
        if lateness > 2 * ChangeSchedule::TICK {
            tracing::warn!("The live writer is {lateness:.0?} behind its schedule");
        }
        for commit in ChangeSchedule::list_commits(tick) {
            if writer.apply_commit(commit).await? {
                commits
                    .lock()
                    .insert(commit, chrono::Utc::now().timestamp_millis());
            }
        }
        if tick % TICKS_PER_EXPIRY == 0 {
            writer.expire_snapshots(retention).await?;
        }
    }
    Ok(())
}
