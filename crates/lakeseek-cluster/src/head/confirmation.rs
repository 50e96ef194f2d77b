//! Confirms the active version for requests that no lease covers.
//!
//! One task starts a read at most once per batch interval, without waiting for earlier reads. Any
//! read that started after a request arrived confirms it, so the next batch also hedges the last.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use prometheus::{Histogram, register_histogram};
use tokio::time::{sleep, timeout};

use super::protocol::Observation;
use super::relay::{CONFIRMATION_TIMEOUT, Condition};
use super::watcher::HeadTracker;
use crate::BootTime;
use crate::topology::FAN_OUT;

/// All relays together start at most one read of a head per this interval: 3,200 a second.
const CLUSTER_READ_INTERVAL: Duration = Duration::from_nanos(312_500);
/// All other nodes together ask the relays at most once per this interval: 2,600 calls a second for
/// each relay, which one core answers beside its lookups.
const CLUSTER_CALL_INTERVAL: Duration = Duration::from_micros(12);
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(3);
/// Without new requests, reads repeat after this delay, which doubles up to the maximum.
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(8);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// A node whose relays do not reply for this long reads the store, at most once per interval.
const FALLBACK_DELAY: Duration = Duration::from_millis(80);
const FALLBACK_INTERVAL: Duration = Duration::from_millis(500);

static CONFIRMATION_SECONDS: LazyLock<Histogram> = LazyLock::new(|| {
    register_histogram!(
        "lakeseek_head_confirmation_seconds",
        "Time from a request's arrival to the confirmation of its version",
        vec![0.01, 0.02, 0.03, 0.04, 0.05, 0.06, 0.1, 0.25, 1.0, 5.0]
    )
    .expect("the metric name is unique")
});

impl HeadTracker {
    /// Waits for an observation that covers `arrival`.
    pub async fn confirm_version(&self, arrival: BootTime) -> Observation {
        let mut observations = self.observations.subscribe();
        self.latest_arrival
            .send_modify(|latest| *latest = arrival.max(*latest));
        loop {
            if let Some(observation) = self.get_covering_observation(arrival) {
                CONFIRMATION_SECONDS
                    .observe(self.context.now().duration_since(arrival).as_secs_f64());
                return observation;
            }
            let _ = observations.changed().await;
        }
    }

    pub fn get_covering_observation(&self, arrival: BootTime) -> Option<Observation> {
        Some(self.get_view()?.observation).filter(|observation| observation.covers(arrival))
    }

    fn has_unconfirmed_requests(&self) -> bool {
        let latest_arrival = *self.latest_arrival.borrow();
        self.observations.receiver_count() > 0
            && self.get_covering_observation(latest_arrival).is_none()
    }

    pub async fn run_confirmations(self: Arc<Self>) {
        let mut arrivals = self.latest_arrival.subscribe();
        // Requests may have arrived before this task started.
        arrivals.mark_changed();
        let mut attempt = 0;
        let mut next_fallback_at = BootTime::default();
        while arrivals.changed().await.is_ok() {
            let window_start = self.context.now();
            let mut hedge_delay = FIRST_HEDGE_DELAY;
            while self.has_unconfirmed_requests() {
                arrivals.mark_unchanged();
                attempt += 1;
                let batch_interval = if let Some(relay) = self.context.select_relay(attempt) {
                    self.start_relay_confirmation(relay);
                    self.fall_back_if_due(window_start, &mut next_fallback_at);
                    let member_count = self.context.members.borrow().len();
                    MIN_BATCH_INTERVAL.max(CLUSTER_CALL_INTERVAL * member_count as u32)
                } else {
                    self.start_store_read();
                    let relay_count = self.context.members.borrow().len().min(FAN_OUT);
                    let read_interval =
                        CLUSTER_READ_INTERVAL.max(self.context.store.get_min_read_interval());
                    MIN_BATCH_INTERVAL.max(read_interval * relay_count as u32)
                };
                sleep(batch_interval).await;
                if timeout(hedge_delay, arrivals.changed()).await.is_ok() {
                    hedge_delay = FIRST_HEDGE_DELAY;
                } else {
                    hedge_delay = MAX_HEDGE_DELAY.min(hedge_delay * 2);
                }
            }
        }
    }

    fn start_relay_confirmation(self: &Arc<Self>, relay: String) {
        let tracker = self.clone();
        self.context.tasks.spawn(async move {
            let sent_at = tracker.context.now();
            let reply = tracker
                .ask_peer(&relay, Condition::Confirmed, CONFIRMATION_TIMEOUT)
                .await;
            if reply.is_some_and(|observation| observation.covers(sent_at)) {
                tracker
                    .last_relay_reply_at
                    .store(Arc::new(tracker.context.now()));
            }
        });
    }

    fn fall_back_if_due(self: &Arc<Self>, window_start: BootTime, next_fallback_at: &mut BootTime) {
        let now = self.context.now();
        let unresponsive_since = window_start.max(**self.last_relay_reply_at.load());
        if now >= (unresponsive_since + FALLBACK_DELAY).max(*next_fallback_at) {
            *next_fallback_at = now + FALLBACK_INTERVAL;
            self.start_store_read();
        }
    }
}
