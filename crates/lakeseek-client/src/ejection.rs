//! Applies the outlier rule to the lookups that this client sends to each node.
//!
//! A node sees more lookups than any client, and usually ejects itself first. But only a client sees
//! the network between them, and the time for which the node does not run.
//!
//! An ejected node gets no lookups for a while, and then a slow start. It keeps its score, so that
//! its first miss ejects it again, for longer.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http::Response;
use lakeseek_types::outliers::{
    INTERVAL, OutcomeCounts, OutlierDetector, compute_ejection_duration, compute_max_ejected_count,
    has_room_for_ejection, is_busier_than_peers,
};
use lakeseek_types::wire::headers;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Result;
use crate::client::TIMEOUT_MARGIN;
use crate::dispatch::Dispatcher;
use crate::node::Node;
use crate::random::draw_fraction;
use crate::transport::progress::MIN_TRACKED_BODY_BYTES;

/// A lookup is late after this multiple of `min_hedge_delay`: 60 ms by default. The hedge delay itself
/// grows with the latency of the outlier, if that gets most of the client's lookups.
const LATE_DELAY_RATIO: f64 = 1.2;
/// The share of a node's lookups that go to others while it cannot be compared with them, as when it
/// is the only node in the client's zone.
const PEER_SAMPLE_SHARE: f64 = 0.25;

pub(crate) struct EjectionState {
    history: Mutex<NodeHistory>,
    needs_peer_lookups: AtomicBool,
}

struct NodeHistory {
    detector: OutlierDetector,
    interval_start: Instant,
    interval_counts: OutcomeCounts,
    /// The client's counts for all nodes at `interval_start`.
    start_totals: OutcomeCounts,
    /// The ejections since the score was last 0.
    ejection_count: u32,
    ejection_end: Instant,
}

impl EjectionState {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            history: Mutex::new(NodeHistory {
                detector: OutlierDetector::default(),
                interval_start: now,
                interval_counts: OutcomeCounts::default(),
                start_totals: OutcomeCounts::default(),
                ejection_count: 0,
                ejection_end: now,
            }),
            needs_peer_lookups: false.into(),
        }
    }

    pub fn should_sample_peer(&self) -> bool {
        self.needs_peer_lookups.load(Relaxed) && draw_fraction() < PEER_SAMPLE_SHARE
    }

    fn is_ejected(&self) -> bool {
        Instant::now() < self.history.lock().ejection_end
    }

    /// Adds the outcome to this node's counts and to `totals`. Returns whether it ends an interval
    /// after which the node is an outlier.
    fn add_outcome(&self, is_miss: bool, totals: &mut OutcomeCounts) -> bool {
        let (now, history) = (Instant::now(), &mut *self.history.lock());
        if now < history.ejection_end {
            return false;
        }
        let outcome = OutcomeCounts::from_outcome(is_miss);
        (*totals, history.interval_counts) = (*totals + outcome, history.interval_counts + outcome);
        if now < history.interval_start + INTERVAL {
            return false;
        }
        let own_counts = std::mem::take(&mut history.interval_counts);
        let peer_counts = *totals - history.start_totals - own_counts;
        (history.interval_start, history.start_totals) = (now, *totals);
        history.detector.record_interval(own_counts, peer_counts);
        self.needs_peer_lookups
            .store(history.detector.needs_peer_lookups(), Relaxed);
        if history.detector.get_score() == 0.0 {
            history.ejection_count = 0;
        }
        history.detector.is_outlier()
    }

    /// Returns the duration of the ejection.
    fn begin_ejection(&self) -> Duration {
        let mut history = self.history.lock();
        let duration = compute_ejection_duration(history.ejection_count);
        history.ejection_count += 1;
        history.ejection_end = Instant::now() + duration;
        duration
    }
}

/// Records the outcome of one attempt when it is dropped. A cancelled attempt counts only if it is
/// late by then.
struct OutcomeRecorder<'a> {
    dispatcher: &'a Dispatcher,
    node: &'a Node,
    start_time: Instant,
    outcome: AttemptOutcome,
}

enum AttemptOutcome {
    Cancelled,
    Answered,
    Failed,
    /// Says little about the node: a cached or large answer, the caller's error, or a refusal at
    /// a timeout that ends before the lookup is late.
    Excluded,
}

/// Awaits `attempt`, a lookup that is sent to `node`, and ejects the node if it is an outlier then.
pub(crate) async fn record_outcome(
    dispatcher: &Dispatcher,
    node: &Node,
    timeout: Duration,
    attempt: impl Future<Output = Result<Response<Bytes>>>,
) -> Result<Response<Bytes>> {
    let mut recorder = OutcomeRecorder {
        dispatcher,
        node,
        start_time: Instant::now(),
        outcome: AttemptOutcome::Cancelled,
    };
    let result = attempt.await;
    let late_delay = dispatcher.config.min_hedge_delay.mul_f64(LATE_DELAY_RATIO);
    let lookup_timeout = timeout.saturating_sub(TIMEOUT_MARGIN);
    let has_early_timeout = (lookup_timeout..late_delay).contains(&recorder.start_time.elapsed());
    let is_excluded = |response: &Response<Bytes>| {
        let cache = response.headers().get(headers::CACHE);
        response.status().is_client_error()
            || has_early_timeout && response.status().is_server_error()
            || cache.is_some_and(|value| value == "hit")
            || response.body().len() as u64 >= MIN_TRACKED_BODY_BYTES
    };
    recorder.outcome = match &result {
        Ok(response) if is_excluded(response) => AttemptOutcome::Excluded,
        Ok(response) if response.status().is_success() => AttemptOutcome::Answered,
        _ => AttemptOutcome::Failed,
    };
    result
}

impl Drop for OutcomeRecorder<'_> {
    fn drop(&mut self) {
        let (dispatcher, node) = (self.dispatcher, self.node);
        let elapsed = self.start_time.elapsed();
        let is_late =
            elapsed.div_duration_f64(dispatcher.config.min_hedge_delay) > LATE_DELAY_RATIO;
        let is_miss = match self.outcome {
            AttemptOutcome::Excluded => return,
            AttemptOutcome::Cancelled if !is_late => return,
            AttemptOutcome::Cancelled | AttemptOutcome::Answered => is_late,
            AttemptOutcome::Failed => true,
        };
        // The lock also keeps concurrent ejections within their limit.
        let mut totals = dispatcher.outcome_counts.lock();
        if !node.ejection.add_outcome(is_miss, &mut totals) {
            return;
        }
        if would_ejection_help(node, &dispatcher.routing_table.load().serving_nodes) {
            node.begin_slow_start(node.ejection.begin_ejection());
        }
    }
}

/// Misses that come from load would only move with the lookups.
fn would_ejection_help(node: &Node, nodes: &[Arc<Node>]) -> bool {
    let is_in_use = |other: &&Arc<Node>| !other.ejection.is_ejected() && !other.is_withdrawn();
    let used_count = nodes.iter().filter(is_in_use).count();
    let peers = (nodes.iter().filter(is_in_use))
        .filter(|other| other.is_local() == node.is_local() && other.url != node.url);
    let (sum, peer_count) = peers.fold((0.0, 0), |(sum, count), peer| {
        (sum + peer.get_utilization(), count + 1)
    });
    let peer_percent = sum / f64::from(peer_count.max(1));
    nodes.len() - used_count < compute_max_ejected_count(nodes.len())
        && !is_busier_than_peers(node.get_utilization(), peer_percent)
        && has_room_for_ejection(node.get_utilization(), peer_percent, used_count)
}
