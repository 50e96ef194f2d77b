//! Background work on every node: renewing the lease, following the leader's changes, and
//! activating a version whose publisher has failed.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::protocol::{Activator, Head, LEASE_PERIOD};
use super::relay::{Condition, LONG_POLL_DURATION};
use super::state::{Phase, StoreEvent};
use super::watcher::HeadTracker;
use crate::{BootTime, ClusterError};

/// Three consecutive polls must fail before a lease lapses.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Up to this many nodes read the head four times a second each. More share their reads.
const MAX_READING_MEMBER_COUNT: usize = 500;
const CACHED_REPLY_TIMEOUT: Duration = Duration::from_millis(200);
/// How long before its expiry a node renews the proposer's lease. Relays renew first.
const RELAY_RENEWAL_LEAD: Duration = Duration::from_millis(600);
const RENEWAL_LEAD: Duration = Duration::from_millis(100);
const MAX_RENEWAL_JITTER_MS: u64 = 200;
/// The protocol lets the publisher activate a version 0.2 s before the others may. They add this for
/// each member rank. Without voters, all lookups wait meanwhile, so a
/// step only covers about one request to the store.
const ACTIVATION_DELAY_STEP: Duration = Duration::from_millis(30);
const MAX_ACTIVATION_RANK: usize = 25;

impl HeadTracker {
    pub async fn run_polls(self: Arc<Self>) {
        for poll_count in 0.. {
            let mut next_poll = pin!(sleep(self.context.now().align_delay(POLL_INTERVAL)));
            let next_read = sleep(POLL_INTERVAL / 2);
            self.count_unleased_time(self.context.now());
            let has_read = self.read_for_lookups();
            if self.poll_relay(poll_count).await {
                self.record_event(&StoreEvent::Answered);
            } else {
                self.record_event(&StoreEvent::PollStarted);
                if !has_read {
                    self.start_store_read();
                }
            }
            if self.get_phase() == Phase::StoreUnavailable {
                // Refuses the lookups that wait.
                self.requests.observations.send_replace(());
            }
            tokio::select! {
                biased;
                () = &mut next_poll => continue,
                () = next_read => self.read_for_lookups(),
            };
            next_poll.await;
        }
    }

    /// Starts a read if lookups need one of this node's own, and returns whether it did. A `Date`
    /// proves only such a lease, for as little as 0.5 s, and votes count only after a recent read.
    fn read_for_lookups(self: &Arc<Self>) -> bool {
        let has_dates = !self.context.trusts_clocks()
            && self.context.store.get_activity().is_some()
            && self.context.members.borrow().len() <= MAX_READING_MEMBER_COUNT;
        let is_needed =
            self.requests.take_has_lookups() && (has_dates || self.get_undecided_head().is_some());
        if is_needed {
            self.start_store_read();
        }
        is_needed
    }

    /// Returns whether a relay's reply makes a store read unnecessary.
    async fn poll_relay(&self, poll_count: u64) -> bool {
        let Some(relay) = self.context.select_relay(poll_count) else {
            return false;
        };
        let Some(observation) = self
            .ask_peer(&relay, Condition::Cached, CACHED_REPLY_TIMEOUT)
            .await
        else {
            return false;
        };
        let oldest_acceptable_read = self.context.now().saturating_sub(LEASE_PERIOD / 2);
        let has_pending = observation.get_effective_head().pending.is_some();
        observation.covers(oldest_acceptable_read + LEASE_PERIOD * u32::from(!has_pending))
    }

    /// Receives each change at once, from the leader or through a relay. The changes carry the
    /// proposer's lease, which lasts until the activation, longer than any lease from a poll.
    pub async fn follow_changes(self: Arc<Self>) {
        let mut coordinators = self.context.coordinator.subscribe();
        let mut members = self.context.members.subscribe();
        let mut failure_count = 0;
        loop {
            let source = self.select_change_source(failure_count);
            let follow_source = async {
                match &source {
                    Some(address) => self.follow_peer(address).await,
                    None => sleep(POLL_INTERVAL).await,
                }
            };
            let wait_for_other_source = async {
                while self.select_change_source(failure_count) == source {
                    tokio::select! {
                        biased;
                        _ = coordinators.changed() => {}
                        _ = members.changed() => failure_count = 0,
                    }
                }
            };
            tokio::select! {
                biased;
                () = wait_for_other_source => {}
                () = follow_source => failure_count += 1,
            }
        }
    }

    /// Cycles through this node's two relays and the leader. A relay has only the leader.
    fn select_change_source(&self, failure_count: u64) -> Option<String> {
        let relay = (failure_count % 3 < 2).then(|| self.context.select_relay(failure_count % 3));
        relay.flatten().or_else(|| {
            let coordinator = self.context.coordinator.borrow();
            let node = &coordinator.as_ref()?.node;
            (node.rpc_address != self.context.node.rpc_address).then(|| node.rpc_address.clone())
        })
    }

    /// Long-polls a peer. Returns one poll interval after a failure.
    async fn follow_peer(self: &Arc<Self>, address: &str) {
        let mut known = None;
        while let Some(observation) = self
            .ask_peer(
                address,
                Condition::DiffersFrom(known),
                LONG_POLL_DURATION * 2,
            )
            .await
        {
            known = Some(observation.into());
            if observation.get_effective_head().pending.is_some() {
                let renewal = self
                    .clone()
                    .renew_lease(address.to_owned(), observation.valid_until);
                self.context.tasks.spawn(renewal);
            }
        }
        sleep(POLL_INTERVAL).await;
    }

    /// The drift margin grows with the time from a call's start to the lease's end, so a late call
    /// gives a longer lease.
    async fn renew_lease(self: Arc<Self>, address: String, expiry: BootTime) {
        let has_relay = self.context.select_relay(0).is_some();
        let lead = if has_relay {
            RENEWAL_LEAD
        } else {
            RELAY_RENEWAL_LEAD
        };
        let jitter_ms = self.context.tasks.runtime.generate_random() % MAX_RENEWAL_JITTER_MS;
        let renewal_time = expiry.saturating_sub(lead + Duration::from_millis(jitter_ms));
        let delay = renewal_time.duration_since(self.context.now());
        let fetch_ages = async {
            // A relay must have them first.
            sleep(delay / 2 * u32::from(has_relay)).await;
            self.fetch_sync_ages(&address, LEASE_PERIOD).await;
        };
        let renew = async {
            sleep(delay).await;
            self.ask_peer(&address, Condition::Cached, CACHED_REPLY_TIMEOUT)
                .await
        };
        futures::join!(fetch_ages, renew);
    }

    pub async fn run_overdue_activations(self: Arc<Self>) {
        let mut heads = self.stored_head.subscribe();
        loop {
            let _ = heads
                .wait_for(|head| head.is_some_and(|head| head.pending.is_some()))
                .await;
            let Some(head) = self.get_head() else {
                continue;
            };
            let rank = self.context.get_rank(|_| true).min(MAX_ACTIVATION_RANK);
            let delay = ACTIVATION_DELAY_STEP * rank as u32;
            if self
                .wait_for_activation_time(head, Activator::Other, delay)
                .await
            {
                if let Err(error) = self.activate_if_unchanged(head).await {
                    tracing::warn!(%error, "cannot activate the pending version");
                }
                sleep(POLL_INTERVAL + delay).await;
            }
        }
    }

    pub async fn activate_if_unchanged(&self, expected: Head) -> Result<(), ClusterError> {
        let (head, etag) = self.load_for_write().await?;
        if head == expected {
            self.write_head(head.activate_pending().into(), Some(etag))
                .await?;
        }
        Ok(())
    }
}
