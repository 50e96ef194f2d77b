//! The coordinator's server: hands out the tasks, and commits the shards.
//!
//! Workers upload segments under random names, and only the coordinator writes shard manifests. So a
//! late or repeated attempt changes no shard.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_index::SegmentRef;
use lakeseek_metadata::{ShardManifest, read_intact_object, write_object};
use lakeseek_runtime::RetryPolicy;
use lakeseek_storage::Storage;
use lakeseek_types::Shard;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{interval, sleep};

use crate::plan::{Plan, TrackedFile};
use crate::protocol::{Connection, Outcome, Request, Task};
use crate::queue::{Attempt, Queue};

const MAX_TASK_FAILURES: u32 = 12;
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);
const MANIFEST_READ_CONCURRENCY: usize = 64;
/// Comparisons need no network, so they run between the uploads. The shards start within this share
/// of the queue, so that the shorter comparisons fill the end.
const SHARD_SPAN: f64 = 0.7;

#[derive(Clone, Default)]
pub struct Progress {
    remaining_count: usize,
    fatal_error: Option<String>,
    pub index_bytes: u64,
    /// The shards that an earlier synthesis has stored.
    pub kept_shard_count: u64,
    pub failed_attempt_count: u64,
    pub cpu_times_by_worker: HashMap<u64, Duration>,
}

pub struct Dispatcher {
    storage: Storage,
    plan: Arc<Plan>,
    tasks: Vec<Task>,
    queue: Mutex<Queue>,
    progress: watch::Sender<Progress>,
}

impl Dispatcher {
    /// If `is_resumed`, the shards that have a manifest get no task.
    pub async fn new(
        storage: Storage,
        plan: Arc<Plan>,
        sampled_files: &[TrackedFile],
        is_resumed: bool,
    ) -> Result<Arc<Self>> {
        let read_manifest = async |shard| {
            let url = plan.paths.shard_manifest_url(shard);
            let manifest: Option<ShardManifest> = match is_resumed {
                true => read_intact_object(&storage, &url).await?,
                false => None,
            };
            anyhow::Ok((shard, manifest))
        };
        let reads = stream::iter(Shard::list_all(plan.shard_bits)).map(read_manifest);
        let manifests: Vec<_> = (reads.buffered(MANIFEST_READ_CONCURRENCY).try_collect()).await?;
        let (mut progress, mut shard_tasks) = (Progress::default(), Vec::new());
        for (shard, manifest) in manifests {
            let Some(ShardManifest { segments, .. }) = manifest else {
                shard_tasks.push(Task::StoreShard(shard));
                continue;
            };
            progress.kept_shard_count += 1;
            progress.index_bytes += segments.iter().map(|it| it.info.size_bytes).sum::<u64>();
        }
        let comparisons = sampled_files.iter().cloned().map(Task::CompareFile);
        let tasks = interleave_tasks(shard_tasks, comparisons.collect());
        progress.remaining_count = tasks.len();
        let find_peer = |task: &Task| match task {
            Task::StoreShard(shard) => Some(plan.find_peer(*shard)),
            Task::CompareFile(_) => None,
        };
        Ok(Arc::new(Self {
            queue: Queue::new(tasks.iter().map(find_peer)).into(),
            progress: watch::Sender::new(progress),
            storage,
            plan,
            tasks,
        }))
    }

    /// Serves workers until every task has succeeded. Fails if none does for `timeout`.
    pub async fn run(
        self: &Arc<Self>,
        listener: TcpListener,
        timeout: Duration,
    ) -> Result<Progress> {
        let (dispatcher, mut progress) = (self.clone(), self.progress.subscribe());
        // Workers that connect after the last task are still told of the end.
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, address)) => {
                        let dispatcher = dispatcher.clone();
                        tokio::spawn(async move {
                            let connection = Connection::new(stream)?;
                            dispatcher.serve_worker(connection, address).await
                        });
                    }
                    Err(error) => {
                        tracing::warn!("Cannot accept a worker: {error}");
                        sleep(IDLE_POLL_INTERVAL).await;
                    }
                }
            }
        });
        let mut ticks = interval(PROGRESS_LOG_INTERVAL);
        let (mut previous_count, mut change_time) = (0, Instant::now());
        loop {
            tokio::select! {
                result = progress.wait_for(|it| it.remaining_count == 0 || it.fatal_error.is_some()) => {
                    let progress = result?.clone();
                    return progress.fatal_error.clone().map_or(Ok(progress), |it| Err(anyhow!(it)));
                }
                _ = ticks.tick() => {}
            }
            let progress = progress.borrow();
            let (count, worker_count) =
                (progress.remaining_count, progress.cpu_times_by_worker.len());
            tracing::info!("{count} tasks remain; {worker_count} workers have connected");
            if std::mem::replace(&mut previous_count, count) != count {
                change_time = Instant::now();
            }
            anyhow::ensure!(
                change_time.elapsed() < timeout,
                "none of the remaining {count} tasks has succeeded in {timeout:?}"
            );
        }
    }

    pub fn count_repetitions(&self) -> u64 {
        self.queue.lock().repetition_count
    }

    async fn serve_worker(&self, mut connection: Connection, address: SocketAddr) -> Result<()> {
        loop {
            let Request::GetTask {
                worker_id,
                cpu_time,
            } = connection.receive_message().await?
            else {
                connection.send_message(&*self.plan).await?;
                continue;
            };
            (self.progress)
                .send_modify(|it| _ = it.cpu_times_by_worker.insert(worker_id, cpu_time));
            let Some(attempt) = self.wait_for_attempt().await else {
                return connection.send_message(&None::<Task>).await;
            };
            let task = &self.tasks[attempt.task_index];
            let exchange = async {
                connection.send_message(&Some(task)).await?;
                connection.receive_message().await
            };
            let outcome = exchange.await.inspect_err(|error| {
                tracing::warn!("Lost the worker at {address}: {error:#}");
                self.queue.lock().cancel_attempt(attempt);
            })?;
            if let Err(error) = self.record_outcome(attempt, outcome, address).await {
                let message = format!("{task:?} failed at {address}: {error:#}");
                (self.progress).send_modify(|it| it.fatal_error = Some(message));
            }
        }
    }

    /// Returns `None` once every task has succeeded.
    async fn wait_for_attempt(&self) -> Option<Attempt> {
        while self.progress.borrow().remaining_count > 0 {
            let attempt = self.queue.lock().start_attempt(Instant::now());
            match attempt {
                Some(attempt) => return Some(attempt),
                None => sleep(IDLE_POLL_INTERVAL).await,
            }
        }
        None
    }

    /// An error ends the synthesis.
    async fn record_outcome(
        &self,
        attempt: Attempt,
        outcome: Outcome,
        address: SocketAddr,
    ) -> Result<()> {
        let task = &self.tasks[attempt.task_index];
        let complete_attempt = || self.queue.lock().complete_attempt(attempt, Instant::now());
        match (outcome, task) {
            (Outcome::Confirmed, Task::CompareFile(_)) => {
                let count = usize::from(complete_attempt());
                self.progress.send_modify(|it| it.remaining_count -= count);
            }
            (Outcome::Stored(segment), Task::StoreShard(shard)) => match complete_attempt() {
                true => self.commit_shard(*shard, segment).await?,
                // The nodes collect a segment that this fails to delete.
                false => {
                    _ = (self
                        .storage
                        .delete(&self.plan.paths.object_url(&segment.name)))
                    .await
                }
            },
            (Outcome::Failed(error), _) => {
                let count = self.queue.lock().fail_attempt(attempt);
                self.progress.send_modify(|it| it.failed_attempt_count += 1);
                anyhow::ensure!(count < MAX_TASK_FAILURES, "{error} ({count} failures)");
                tracing::warn!("Repeating {task:?}, which failed at {address}: {error}");
            }
            (Outcome::Mismatched(difference), _) => anyhow::bail!(difference),
            _ => anyhow::bail!("the outcome is that of another kind of task"),
        }
        Ok(())
    }

    /// Writes the manifest that a full merge would leave.
    async fn commit_shard(&self, shard: Shard, segment: SegmentRef) -> Result<()> {
        let (plan, size_bytes) = (&self.plan, segment.info.size_bytes);
        let unix_ms = chrono::Utc::now().timestamp_millis();
        let manifest = ShardManifest {
            sequence: plan.version,
            floor: plan.version,
            floor_nonce: plan.nonce,
            segments: vec![segment],
            committed_at_unix_ms: unix_ms,
            purged_version: plan.version,
            purged_at_unix_ms: unix_ms,
            ..ShardManifest::default()
        };
        let url = plan.paths.shard_manifest_url(shard);
        let write_manifest = || write_object(&self.storage, &url, &manifest);
        RetryPolicy::TRANSIENT.run(write_manifest, |_| true).await?;
        self.progress.send_modify(|progress| {
            progress.remaining_count -= 1;
            progress.index_bytes += size_bytes;
        });
        Ok(())
    }
}

fn interleave_tasks(shard_tasks: Vec<Task>, comparisons: Vec<Task>) -> Vec<Task> {
    let mut tasks = Vec::new();
    for (kind_tasks, span) in [(comparisons, 1.0), (shard_tasks, SHARD_SPAN)] {
        let step = span / kind_tasks.len() as f64;
        tasks.extend((0..).map(|index| f64::from(index) * step).zip(kind_tasks));
    }
    tasks.sort_by(|left, right| left.0.total_cmp(&right.0));
    tasks.into_iter().map(|(_, task)| task).collect()
}
