//! Background work on every node: renewing the lease, following the leader's changes, and
//! activating a version whose publisher has failed.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{MissedTickBehavior, sleep};

use super::protocol::{Head, LEASE_PERIOD, Observation};
use super::relay::{Condition, LONG_POLL_DURATION};
use super::watcher::HeadTracker;
use crate::ClusterError;

/// Three consecutive polls must fail before a lease lapses.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CACHED_REPLY_TIMEOUT: Duration = Duration::from_millis(200);
/// Other nodes leave an activation to the publisher for this long, plus a step per member rank.
const ACTIVATION_DELAY: Duration = Duration::from_millis(200);
const ACTIVATION_DELAY_STEP: Duration = Duration::from_millis(200);
const MAX_ACTIVATION_RANK: usize = 25;

impl HeadTracker {
    pub async fn run_polls(self: Arc<Self>) {
        let mut ticks = tokio::time::interval(POLL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        for poll_count in 0.. {
            ticks.tick().await;
            self.count_unleased_time(self.context.now());
            if !self.poll_relay(poll_count).await {
                self.start_store_read();
            }
        }
    }

    /// Returns whether a relay's reply makes a store read unnecessary.
    async fn poll_relay(&self, poll_count: u64) -> bool {
        let Some(relay) = self.select_relay(poll_count) else {
            return false;
        };
        let Some(observation) = self
            .ask_peer(&relay, Condition::Cached, CACHED_REPLY_TIMEOUT)
            .await
        else {
            return false;
        };
        let oldest_acceptable_read = self.context.now().saturating_sub(LEASE_PERIOD / 2);
        observation
            .covers(Observation::from_read(observation.head, oldest_acceptable_read).valid_until)
    }

    /// Long-polls the leader, which delivers each change at once. The leader's lease from writing
    /// `pending` lasts almost until the activation, longer than any lease from a poll.
    pub async fn follow_coordinator(self: Arc<Self>) {
        let mut coordinators = self.context.coordinator.subscribe();
        loop {
            let coordinator = coordinators.borrow_and_update().clone();
            let peer = coordinator.filter(|coordinator| coordinator.node != self.context.node);
            let follow_peer = async {
                match peer {
                    Some(peer) => self.follow_peer(&peer.node.rpc_address).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                biased;
                _ = coordinators.changed() => {}
                () = follow_peer => {}
            }
        }
    }

    async fn follow_peer(&self, address: &str) {
        let mut known = None;
        loop {
            let condition = Condition::DiffersFrom(known);
            let Some(observation) = self
                .ask_peer(address, condition, LONG_POLL_DURATION * 2)
                .await
            else {
                sleep(POLL_INTERVAL).await;
                continue;
            };
            known = Some(observation.head.into());
            if observation.head.pending.is_some() {
                // The drift margin grows with a call's duration, so a short call gives more lease.
                self.ask_peer(address, Condition::Cached, CACHED_REPLY_TIMEOUT)
                    .await;
            }
        }
    }

    pub async fn run_overdue_activations(self: Arc<Self>) {
        let mut states = self.state.subscribe();
        loop {
            let _ = states
                .wait_for(|state| state.is_some_and(|state| state.pending.is_some()))
                .await;
            let Some(head) = self.get_head() else {
                continue;
            };
            let rank = self.context.get_rank(|_| true).min(MAX_ACTIVATION_RANK);
            let delay = ACTIVATION_DELAY + ACTIVATION_DELAY_STEP * rank as u32;
            if self.wait_for_activation_time(head, delay).await {
                if let Err(error) = self.activate_if_unchanged(head).await {
                    tracing::warn!(%error, "cannot activate the pending version");
                }
                sleep(POLL_INTERVAL + delay).await;
            }
        }
    }

    async fn activate_if_unchanged(&self, expected: Head) -> Result<(), ClusterError> {
        let (head, etag) = self.load_for_write().await?;
        if head == expected {
            self.write_head(head.activate_pending(), Some(etag)).await?;
        }
        Ok(())
    }
}
