//! Failover, hedging and retries for one request.
//!
//! A request moves to another node after a connection failure, a 5xx status, or when its node
//! answers neither a health check nor anything else. A slow request on a responsive node is hedged
//! on [`TIMER_SCHEDULE`]. No URL gets the request again before its `Retry-After`.
//!
//! Further attempts draw on a budget. Those that load can cause never go to a shedding node, and
//! hedges not to a busy one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use http::{Response, StatusCode};
use lakeseek_types::wire::headers;
use tokio::time::{Instant, sleep, timeout_at};

use crate::budget::AttemptKind;
use crate::dispatch::Dispatcher;
use crate::ejection::record_outcome;
use crate::node::{Node, ResponseCounts};
use crate::random::draw_index;
use crate::response::{parse_refusal, parse_retry_after};
use crate::routing::NodeList;
use crate::transport::ApiRequest;
use crate::transport::progress::BodyProgress;
use crate::{ClientError, Result};

/// The time of each stage since the last failover, in hedge delays.
const TIMER_SCHEDULE: [f64; 6] = [1.0, 1.3, 2.0, 6.0, 18.0, 54.0];
const HEALTH_CHECK_STAGE: usize = 0;
const UNRESPONSIVE_STAGE: usize = 1;
const BUDGETED_HEDGE_STAGE: usize = 2;
/// The first hedge while the store throttles, when each one has another lookup refused.
const THROTTLED_HEDGE_STAGE: usize = 4;
/// A later hedge counts as a failover from this many times the mean latency. It comes earlier only
/// if the timeout caps the hedge delay, and would then end too late anyway.
const OUTLIER_LATENCY_RATIO: f64 = 1.5;
/// A timer that fires later than this shows that the process is short of CPU, or was paused.
const TIMER_TOLERANCE: Duration = Duration::from_millis(2);
/// A response passes through the event loop about this many times, and is as late each time.
const LAG_MULTIPLE: u32 = 4;
const MAX_POSTPONEMENT: Duration = Duration::from_millis(500);
/// Each request through a load balancer may reach another node.
const MAX_PENDING_PER_LOAD_BALANCER: usize = 3;
/// Later attempts back off.
const IMMEDIATE_ATTEMPT_COUNT: usize = 4;
/// The wait after a rate limit that has no `Retry-After`.
const DEFAULT_RETRY_AFTER: Duration = Duration::from_secs(1);

/// A 2xx or 304 response, and the URL that sent it.
pub(crate) struct NodeResponse {
    pub node_url: Arc<str>,
    pub response: Response<Bytes>,
}

impl NodeResponse {
    pub fn body(&self) -> &Bytes {
        self.response.body()
    }
}

type Outcome = (Arc<Node>, Result<Response<Bytes>>);

pub(crate) struct AttemptGroup<'a> {
    dispatcher: &'a Dispatcher,
    request: &'a ApiRequest,
    preferred_nodes: &'a [Arc<Node>],
    progress: Arc<BodyProgress>,
    deadline: Instant,
    attempts: FuturesUnordered<BoxFuture<'a, Outcome>>,
    tried_nodes: NodeList,
    /// For each failed attempt, its node and when that may get the request again.
    retry_times: Vec<(Arc<Node>, Instant)>,
    stage: usize,
    is_postponed: bool,
    schedule_start: Instant,
    /// Those of the last tried node at `HEALTH_CHECK_STAGE`.
    response_counts: ResponseCounts,
}

impl<'a> AttemptGroup<'a> {
    pub async fn run_attempts(
        dispatcher: &'a Dispatcher,
        request: &'a ApiRequest,
        preferred_nodes: &'a [Arc<Node>],
    ) -> Result<NodeResponse> {
        let now = Instant::now();
        let mut group = Self {
            dispatcher,
            request,
            preferred_nodes,
            progress: Arc::default(),
            deadline: now + request.timeout,
            attempts: FuturesUnordered::new(),
            tried_nodes: NodeList::new(),
            retry_times: Vec::new(),
            stage: 0,
            is_postponed: false,
            schedule_start: now,
            response_counts: ResponseCounts::default(),
        };
        let node = group.select_node();
        if request.body.is_some() && node.is_window_full() {
            return Err(ClientError::not_sent(format!(
                "{} is shedding load",
                node.url
            )));
        }
        group.fail_over(node, AttemptKind::Free);
        group.wait_for_response().await
    }

    async fn wait_for_response(&mut self) -> Result<NodeResponse> {
        let hedge_delay = self.dispatcher.get_hedge_delay().min(self.request.timeout);
        let mut last_error = ClientError::Timeout(self.request.timeout);
        loop {
            let stage_time = TIMER_SCHEDULE
                .get(self.stage)
                .map(|factor| self.schedule_start + hedge_delay.mul_f64(*factor))
                .filter(|time| *time < self.deadline);
            let timer = stage_time.unwrap_or(self.deadline);
            let (node, error, retry_after) = match timeout_at(timer, self.attempts.next()).await {
                Ok(Some((node, Ok(response))))
                    if response.status().is_success()
                        || self.request.known_tag.is_some()
                            && response.status() == StatusCode::NOT_MODIFIED =>
                {
                    let node_url = node.url.clone();
                    return Ok(NodeResponse { node_url, response });
                }
                Ok(Some((node, Ok(response)))) => {
                    let error = parse_refusal(&node.url, &response);
                    let shedding = response.headers().get(headers::SHEDDING);
                    if shedding.is_some_and(|value| value == headers::SHEDDING_STORE) {
                        self.dispatcher.budget.record_throttling();
                        return Err(error);
                    }
                    (node, error, parse_retry_after(response.headers()))
                }
                Ok(Some((node, Err(error)))) => (node, error, None),
                Err(_) if stage_time.is_some() => {
                    if !self.postpone_stage(timer) {
                        self.run_stage();
                    }
                    continue;
                }
                Ok(None) | Err(_) => return Err(last_error),
            };
            if !self.retry_request(node, &error, retry_after) {
                return Err(error);
            }
            // A refusal says more than a connection failure.
            if error.code().is_some() || last_error.code().is_none() {
                last_error = error;
            }
        }
    }

    /// Gives the node more time, once for each stage, if the stage's `timer` has fired late. The
    /// client's own slowness must not look like the node's. Returns whether it did.
    fn postpone_stage(&mut self, timer: Instant) -> bool {
        let lag = timer.elapsed().saturating_sub(TIMER_TOLERANCE);
        self.is_postponed = !self.is_postponed && !lag.is_zero();
        if self.is_postponed {
            self.schedule_start += (lag * LAG_MULTIPLE).min(MAX_POSTPONEMENT) + lag;
        }
        self.is_postponed
    }

    fn run_stage(&mut self) {
        if let Some(stall_time) = self.progress.get_stall_time() {
            (self.stage, self.schedule_start) = (0, stall_time);
            return;
        }
        let stage = self.stage;
        self.stage += 1;
        let node = self.tried_nodes.last().expect("an attempt is pending");
        if stage >= BUDGETED_HEDGE_STAGE {
            let is_throttling = self.dispatcher.budget.is_store_throttling();
            if is_throttling && stage < THROTTLED_HEDGE_STAGE && node.is_available() {
                return;
            }
            let outlier_latency = self
                .dispatcher
                .get_mean_latency()
                .mul_f64(OUTLIER_LATENCY_RATIO);
            let is_outlier =
                stage > BUDGETED_HEDGE_STAGE && self.schedule_start.elapsed() >= outlier_latency;
            let kind = match !is_outlier && node.is_available() {
                true => AttemptKind::Optional,
                false => AttemptKind::Failover,
            };
            let other_node = self.select_node();
            if kind == AttemptKind::Failover || other_node.has_room() {
                self.start_attempt(other_node, kind);
            }
            return;
        }
        if stage == HEALTH_CHECK_STAGE {
            self.response_counts = node.count_responses();
            node.start_health_check();
        } else if stage == UNRESPONSIVE_STAGE {
            node.detect_silence(self.response_counts);
        }
        if !node.is_available() {
            let other_node = self.select_node();
            if other_node.is_available() && other_node.has_room() {
                self.fail_over(other_node, AttemptKind::Optional);
            }
        }
    }

    /// Starts another attempt if the limits allow one. Returns false if `error` is permanent.
    fn retry_request(
        &mut self,
        node: Arc<Node>,
        error: &ClientError,
        retry_after: Option<Duration>,
    ) -> bool {
        // A new index or token reaches the nodes one by one, and the configured URLs decide.
        if node.expected_id.is_some()
            && matches!(
                error.code(),
                Some("unknown_index" | "unauthenticated" | "forbidden")
            )
        {
            let table = self.dispatcher.routing_table.load();
            self.retry_times.push((node, self.deadline));
            self.fail_over(
                table.select_node(&table.seed_nodes, &self.tried_nodes),
                AttemptKind::Free,
            );
            return true;
        }
        let is_rate_limit = match error {
            ClientError::Refused { code, .. } if code == "rate_limited" => match retry_after {
                Some(_) => true,
                // The request exceeds the limit by itself.
                None => return false,
            },
            ClientError::Refused { status: 429, .. } => true,
            ClientError::Refused { status: 500.., .. } | ClientError::Unreachable { .. } => false,
            _ => return false,
        };
        let delay = retry_after.or(is_rate_limit.then_some(DEFAULT_RETRY_AFTER));
        let retry_time = Instant::now() + delay.unwrap_or_default().min(self.request.timeout);
        self.retry_times.push((node.clone(), retry_time));
        // A rate limit applies on each node, so a move to another node would multiply it.
        let next_node = if is_rate_limit {
            node
        } else {
            self.select_node()
        };
        let kind = match error.code().filter(|_| !is_rate_limit) {
            None => AttemptKind::Free,
            Some("overloaded" | "lag_exceeded") => AttemptKind::Optional,
            Some(_) => AttemptKind::Failover,
        };
        self.fail_over(next_node, kind);
        true
    }

    fn select_node(&self) -> Arc<Node> {
        let table = self.dispatcher.routing_table.load();
        table.select_node(self.preferred_nodes, &self.tried_nodes)
    }

    fn fail_over(&mut self, node: Arc<Node>, kind: AttemptKind) {
        if let Some(send_time) = self.start_attempt(node, kind) {
            (self.stage, self.schedule_start) = (0, send_time);
        }
    }

    /// Returns when the attempt will be sent, or `None` if a limit forbids it.
    fn start_attempt(&mut self, node: Arc<Node>, kind: AttemptKind) -> Option<Instant> {
        let (dispatcher, request, now) = (self.dispatcher, self.request, Instant::now());
        let is_node = |other: &Arc<Node>| Arc::ptr_eq(other, &node);
        let failures = self.retry_times.iter().filter(|(other, _)| is_node(other));
        let attempt_count = self.tried_nodes.iter().filter(|old| is_node(old)).count();
        let pending_count = attempt_count - failures.clone().count();
        // Only a URL outside the topology, such as a load balancer, can lead to another node.
        let is_duplicate = pending_count > 0
            && dispatcher
                .routing_table
                .load()
                .serving_nodes
                .iter()
                .any(is_node);
        let backoff_ms = match self.tried_nodes.len().checked_sub(IMMEDIATE_ATTEMPT_COUNT) {
            Some(exponent) => (25 + draw_index(25) as u64) << exponent.min(5),
            None => 0,
        };
        let backoff_end = now + Duration::from_millis(backoff_ms);
        let send_time = failures.fold(backoff_end, |latest, (_, time)| latest.max(*time));
        if is_duplicate
            || pending_count >= MAX_PENDING_PER_LOAD_BALANCER
            || send_time >= self.deadline
            || self.tried_nodes.len() >= dispatcher.config.max_attempts
            || (kind == AttemptKind::Optional && node.is_shedding())
            || !dispatcher.budget.admit_attempt(kind)
        {
            return None;
        }
        self.tried_nodes.push(node.clone());
        let progress = self.progress.clone();
        // Only lookups of one key take about as long on one node as on another.
        let is_comparable = request.body.is_some() && !self.preferred_nodes.is_empty();
        let attempt = async move {
            if send_time > now {
                sleep(send_time - now).await;
            }
            let response = node.send_request(request, &progress);
            let result = match is_comparable {
                true => record_outcome(dispatcher, &node, request.timeout, response).await,
                false => response.await,
            };
            if matches!(&result, Ok(response) if response.status().is_success()) {
                dispatcher.record_success(send_time.elapsed());
            }
            (node, result)
        };
        self.attempts.push(attempt.boxed());
        Some(send_time)
    }
}
