//! Runs batches and merges on the nodes with the index role.
//!
//! Attempts write objects under names of their own, so a batch can run on several nodes at once.
//! The first result counts, and the objects of the others are garbage.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lakeseek_cluster::{Cluster, EJECTED_STATUS_KEY};
use lakeseek_runtime::RetryPolicy;
use lakeseek_types::{NodeId, NodeInfo};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::error::TaskError;
use crate::tasks::batch::{BatchOutput, BatchRequest};
use crate::tasks::schedule::{Schedule, Urgency, Workload};
use crate::tasks::workers::{WORKER_STATUS_KEY, WorkerInfo, WorkerStatus, WorkerTable};

const MAX_FAILED_ATTEMPTS: u32 = 4;
/// A batch is also sent to a second node if it is a straggler, and in any case after this time plus its
/// scheduled duration and its cost at `STALLED_BYTES_PER_SECOND`.
const BASE_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const STALLED_BYTES_PER_SECOND: f64 = 10e6;
/// An attempt is abandoned after this many stall timeouts.
const ATTEMPT_TIMEOUT_FACTOR: u32 = 100;
const MIN_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const STRAGGLER_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MEMBER_REFRESH_INTERVAL: Duration = Duration::from_millis(500);

/// Work that occupies one slot of any worker.
pub(crate) trait WorkerRequest:
    Serialize + DeserializeOwned + Send + Sync + 'static
{
    const METHOD: u8;
    type Output: Serialize + DeserializeOwned + Send + 'static;

    /// Estimates the work, in bytes of Parquet that take as long to index.
    fn estimate_cost_bytes(&self) -> u64;

    /// Estimates the bytes that the worker downloads and uploads.
    fn estimate_transfer_bytes(&self) -> u64;
}

/// The message for a [`WorkerRequest`].
#[derive(Serialize, Deserialize)]
pub(crate) struct TimedRequest<R> {
    pub request: R,
    /// The time over which a worker that serves lookups spreads its transfers.
    #[serde(deserialize_with = "deserialize_later_field")]
    pub duration: Option<Duration>,
}

/// The request of a leader of release 0.3.2 ends before such a field.
pub(crate) fn deserialize_later_field<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(input).unwrap_or_default())
}

/// Tracks the load of every worker, across all indexes.
pub(crate) struct Dispatcher {
    cluster: Cluster,
    /// With the time of its last refresh.
    table: Mutex<(WorkerTable, Option<Instant>)>,
}

/// Counts one running attempt until it is dropped.
struct Assignment<'a> {
    dispatcher: &'a Dispatcher,
    node: NodeInfo,
    cost_bytes: u64,
}

impl Drop for Assignment<'_> {
    fn drop(&mut self) {
        let (table, _) = &mut *self.dispatcher.table.lock();
        table.release_request(self.node.id, self.cost_bytes);
    }
}

impl Dispatcher {
    pub fn new(cluster: Cluster) -> Self {
        Self {
            cluster,
            table: Mutex::default(),
        }
    }

    /// Returns how many batches the cluster runs at once.
    pub fn count_slots(&self) -> usize {
        self.lock_table().compute_capacity().slot_count
    }

    pub fn plan_schedule(&self, workload: Workload, urgency: Urgency) -> Schedule {
        Schedule::new(workload, self.lock_table().compute_capacity(), urgency)
    }

    /// Runs `request`, on another node after each failure or stall.
    pub async fn run_request<R: WorkerRequest>(
        &self,
        request: &R,
        schedule: &Schedule,
    ) -> Result<R::Output, TaskError> {
        Ok(self.run_on_any_worker(request, schedule).await?.1)
    }

    /// Like [`Self::run_request`]. If tasks fail, the cause may be the worker's credentials or
    /// network, so a second node repeats the batch, and the result with fewer failures counts. It
    /// repeats all tasks, because a failed one may have written some of its records.
    pub async fn run_batch(
        &self,
        request: &BatchRequest,
        schedule: &Schedule,
    ) -> Result<BatchOutput, TaskError> {
        let started_at = Instant::now();
        let (first_id, first_output) = self.run_on_any_worker(request, schedule).await?;
        if first_output.failures.is_empty() {
            return Ok(first_output);
        }
        self.lock_table().suspect_worker(first_id);
        // The leader has read the table's manifests, so it is one of the two.
        let (leader_id, mut excluded) = (self.cluster.node().id, vec![first_id]);
        if first_id != leader_id {
            excluded = self.lock_table().list_ids();
            excluded.retain(|id| *id != leader_id);
        }
        let Some(assignment) = self.assign_worker(request.estimate_cost_bytes(), &[], &excluded)
        else {
            return Ok(first_output);
        };
        let timeout = MIN_CONFIRMATION_TIMEOUT + 4 * started_at.elapsed();
        let duration = started_at.elapsed() / 2;
        match (self.run_attempt(assignment, request, duration, timeout)).await {
            (_, Ok(output)) if output.failures.len() < first_output.failures.len() => Ok(output),
            (second_id, _) => {
                self.lock_table().suspect_worker(second_id);
                Ok(first_output)
            }
        }
    }

    async fn run_on_any_worker<R: WorkerRequest>(
        &self,
        request: &R,
        schedule: &Schedule,
    ) -> Result<(NodeId, R::Output), TaskError> {
        let (started_at, cost_bytes) = (Instant::now(), request.estimate_cost_bytes());
        let full_duration = schedule.compute_duration(request.estimate_transfer_bytes());
        let stall_seconds =
            cost_bytes as f64 / STALLED_BYTES_PER_SECOND + full_duration.as_secs_f64();
        let stall_timeout = BASE_STALL_TIMEOUT + Duration::from_secs_f64(stall_seconds.min(3600.0));
        let mut attempts = FuturesUnordered::new();
        let (mut tried_nodes, mut running_nodes) = (Vec::new(), Vec::new());
        let mut failure_count = 0;
        schedule.record_start(cost_bytes);
        loop {
            // The step waits only for a straggler's repetition. Failures can be those of a whole zone,
            // whose work must not reach the other nodes in a burst.
            let duration = full_duration / if running_nodes.is_empty() { 1 } else { 2 };
            if let Some(assignment) = self.assign_worker(cost_bytes, &tried_nodes, &running_nodes) {
                tried_nodes.push(assignment.node.id);
                running_nodes.push(assignment.node.id);
                let attempt_timeout = stall_timeout * ATTEMPT_TIMEOUT_FACTOR;
                attempts.push(self.run_attempt(assignment, request, duration, attempt_timeout));
            }
            // The timeout grows fast, so that a batch that is slow everywhere occupies few nodes.
            let wait = stall_timeout * 4_u32.pow(running_nodes.len().clamp(1, 5) as u32 - 1);
            let straggling =
                self.wait_for_straggler(&running_nodes, cost_bytes, duration, schedule);
            let outcome = tokio::select! {
                biased;
                outcome = attempts.next() => Some(outcome),
                _ = timeout(wait, straggling) => None,
            };
            match outcome {
                Some(Some((node_id, Ok(output)))) => {
                    // A repeated request says nothing about the usual duration.
                    let duration = started_at.elapsed() * u32::from(tried_nodes.len() == 1);
                    schedule.record_completion(cost_bytes, duration);
                    return Ok((node_id, output));
                }
                Some(Some((node_id, Err(error)))) => {
                    failure_count += 1;
                    if failure_count == MAX_FAILED_ATTEMPTS {
                        return Err(error);
                    }
                    tracing::debug!(node_id, %error, "retrying a batch of indexing tasks");
                    running_nodes.retain(|id| *id != node_id);
                    sleep(RetryPolicy::URGENT.get_delay(failure_count)).await;
                }
                Some(None) => return Err(TaskError::transient("no node has the index role")),
                None => {
                    let mut table = self.lock_table();
                    (running_nodes.iter()).for_each(|id| table.suspect_worker(*id));
                }
            }
        }
    }

    /// Completes once the only attempt, which starts now, is a straggler that a spare worker can repeat.
    async fn wait_for_straggler(
        &self,
        running_nodes: &[NodeId],
        cost_bytes: u64,
        duration: Duration,
        schedule: &Schedule,
    ) {
        let [node_id] = running_nodes else {
            return std::future::pending().await;
        };
        let started_at = Instant::now();
        let min_duration = duration * u32::from(self.lock_table().is_paced(*node_id));
        while !schedule.is_straggler(cost_bytes, min_duration, started_at.elapsed())
            || !self.lock_table().has_spare_worker(running_nodes)
        {
            sleep(STRAGGLER_CHECK_INTERVAL).await;
        }
    }

    async fn run_attempt<R: WorkerRequest>(
        &self,
        assignment: Assignment<'_>,
        request: &R,
        duration: Duration,
        timeout: Duration,
    ) -> (NodeId, Result<R::Output, TaskError>) {
        let (node, duration) = (&assignment.node, Some(duration));
        let message = TimedRequest { request, duration };
        let call = (self.cluster.rpc()).call_typed(&node.rpc_address, R::METHOD, &message, timeout);
        let mut members = self.cluster.subscribe_members();
        let response: Result<R::Output, TaskError> = tokio::select! {
            response = call => response.unwrap_or_else(|error| Err(TaskError::transient(error))),
            _ = members.wait_for(|members| !members.contains(node)) => {
                Err(TaskError::transient(format!("node {} left the cluster", node.id)))
            }
        };
        if response.is_err() {
            self.lock_table().suspect_worker(node.id);
        }
        (node.id, response)
    }

    fn assign_worker(
        &self,
        cost_bytes: u64,
        tried: &[NodeId],
        excluded: &[NodeId],
    ) -> Option<Assignment<'_>> {
        let node = (self.lock_table()).assign_request(cost_bytes, tried, excluded)?;
        Some(Assignment {
            dispatcher: self,
            node,
            cost_bytes,
        })
    }

    /// Refreshes the table first, if that is due.
    fn lock_table(&self) -> MappedMutexGuard<'_, WorkerTable> {
        MutexGuard::map(self.table.lock(), |(table, refreshed_at)| {
            if refreshed_at.is_none_or(|time| time.elapsed() >= MEMBER_REFRESH_INTERVAL) {
                table.set_workers(list_workers(&self.cluster).into_iter());
                *refreshed_at = Some(Instant::now());
            }
            table
        })
    }
}

fn list_workers(cluster: &Cluster) -> Vec<WorkerInfo> {
    let statuses = HashMap::<_, _>::from_iter(cluster.get_statuses(WORKER_STATUS_KEY));
    let ejections = cluster.get_statuses(EJECTED_STATUS_KEY).into_iter();
    let ejected_ids = HashSet::<_>::from_iter(ejections.map(|(id, _)| id));
    let describe_worker = |node: &NodeInfo| {
        let status = (statuses.get(&node.id)).and_then(|bytes| WorkerStatus::decode(bytes));
        let is_leader = node.id == cluster.node().id;
        Some(WorkerInfo {
            status: status.or(is_leader.then_some(WorkerStatus::DEFAULT))?,
            node: node.clone(),
            is_leader,
            is_ejected: ejected_ids.contains(&node.id),
        })
    };
    let members = cluster.subscribe_members().borrow().clone();
    let indexers = members.iter().filter(|node| node.roles.index);
    indexers.filter_map(describe_worker).collect()
}
