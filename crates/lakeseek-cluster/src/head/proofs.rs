//! Runs the start check: collects proofs until one ends the hold.
//!
//! A node that has passed the check confirms the head to others, so one proof on one node releases
//! the whole cluster.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lakeseek_runtime::RetryPolicy;
use lakeseek_types::{NodeId, NodeInfo, Version};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::hold::Hold;
use super::last_seen::LastSeen;
use super::protocol::{Head, LEASE_PERIOD};
use super::start_check::{CheckedView, Evidence, Proof, is_regression};
use super::watcher::{HeadTracker, HeadWatcher};
use crate::rpc::{CONFIRM_HEAD_METHOD, LAST_SEEN_METHOD};
use crate::{BootTime, ClusterError, FormatLevel};

const PEER_COUNT: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The first `CALL_TIMEOUT` after a gap, when lookups are waiting. It doubles with each attempt.
const FIRST_CALL_TIMEOUT: Duration = Duration::from_millis(50);
/// Leaves time for a reply that confirms nothing, but can still reject the head.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(800);
/// Covers a read in progress and the next one. A peer whose reads outlast a lease is held itself.
const SLOW_CONFIRMATION_TIMEOUT: Duration = LEASE_PERIOD.saturating_mul(2);
/// The coordinator and this many members read the catalog at once. The others expect one of them to
/// confirm the head, and wait one step for each further rank.
const IMMEDIATE_CHECKER_COUNT: usize = 4;
const CHECK_DELAY_STEP: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(crate) struct LastSeenReply {
    last_seen: LastSeen,
    confirmed: Option<Head>,
}

/// A node whose disk the start check has taken into account.
pub struct NodeReply {
    pub node: NodeInfo,
    /// Its record of [`HeadWatcher::record_served`].
    pub served: Option<Bytes>,
}

impl HeadWatcher {
    /// Before the first head, the hold counts from the start of this watcher.
    pub fn get_hold(&self) -> Hold {
        let since = self.0.started_at;
        (self.0.get_checked_view()).map_or(Hold::AtStart { since }, |checked| checked.hold)
    }

    pub fn has_indexer(&self) -> bool {
        let members = self.0.context.members.borrow();
        members.iter().any(|member| member.roles.index)
    }

    /// Asks this node and the members among `node_ids` what they last saw, which can reject the head.
    pub async fn ask_nodes(&self, node_ids: &[NodeId]) -> Vec<NodeReply> {
        let context = &self.0.context;
        let members = context.members.borrow().clone();
        let ask_node = async |node: &NodeInfo| {
            // A reply does not name its sender, and an outdated entry can have another node's address.
            let is_rival = |it: &NodeInfo| it.id != node.id && it.rpc_address == node.rpc_address;
            let served = if node.id == context.node.id {
                self.get_served().await
            } else if node_ids.contains(&node.id) && !members.iter().any(is_rival) {
                let addresses = BTreeSet::from([node.rpc_address.clone()]);
                let mut replies = self
                    .0
                    .ask_peers(&addresses, LAST_SEEN_METHOD, CALL_TIMEOUT)
                    .await;
                replies.pop()?.last_seen.served
            } else {
                return None;
            };
            let (node, served) = (node.clone(), served.map(|(_, record)| record));
            Some(NodeReply { node, served })
        };
        let calls = Vec::from_iter(members.iter().map(&ask_node));
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Reports that `version` reflects a catalog read that began on this node at `started_at`.
    pub fn record_catalog_read(&self, version: Version, started_at: BootTime) {
        self.0
            .progress
            .record_age(version, Duration::ZERO, started_at);
        self.0.offer_proof(Proof {
            evidence: Evidence::CatalogRead(version),
            started_at,
        });
    }

    /// Returns how long this node waits, after a gap, before it reads the catalog. Otherwise every
    /// node of a large cluster would do so at the same instant.
    pub fn get_check_delay(&self) -> Duration {
        let context = &self.0.context;
        let coordinator = context.coordinator.borrow().as_ref().map(|it| it.node.id);
        if coordinator == Some(context.node.id) || !self.0.has_gap() {
            return Duration::ZERO;
        }
        let rank = context.get_rank(|_| true);
        CHECK_DELAY_STEP * (rank + 1).saturating_sub(IMMEDIATE_CHECKER_COUNT) as u32
    }

    /// Ends the current hold on an operator's authority, unless a disk or peer rejects the head.
    /// Nothing is stored. It retries until the future is dropped, so the caller sets the timeout.
    pub async fn accept_head(&self) -> Result<(), ClusterError> {
        let mut holds = self.subscribe_hold();
        loop {
            let head = self.0.confirm_version(self.0.context.now()).await.head;
            head.active.ok_or_else(|| self.build_no_version_error())?;
            self.0.offer_proof(Proof {
                evidence: Evidence::Confirmed(head),
                started_at: self.0.context.now(),
            });
            let release = timeout(Duration::from_secs(1), holds.wait_for(|is_held| !is_held));
            if release.await.is_ok() {
                return Ok(());
            }
        }
    }

    pub(crate) async fn report_last_seen(&self) -> LastSeenReply {
        self.build_last_seen_reply(CONFIRMATION_TIMEOUT).await
    }

    /// Like [`Self::report_last_seen`], and waits for a slow store.
    pub(crate) async fn report_confirmed_head(&self) -> LastSeenReply {
        self.build_last_seen_reply(SLOW_CONFIRMATION_TIMEOUT).await
    }

    async fn build_last_seen_reply(&self, confirmation_timeout: Duration) -> LastSeenReply {
        let tracker = &self.0;
        tracker.disk_loaded.cancelled().await;
        let arrival = tracker.context.now();
        // A suspended watcher has no entry.
        let may_confirm = tracker.context.is_foreign.lock().get(&tracker.index) == Some(&false);
        // Like a lookup, the reply needs a witness beside a lease, which may be from before a freeze.
        let confirmation = timeout(confirmation_timeout, tracker.confirm_version(arrival));
        let is_confirmed = may_confirm && !self.is_held() && confirmation.await.is_ok();
        // The confirmation itself starts a hold if it ends a gap.
        let passed = tracker
            .get_checked_view()
            .filter(|checked| is_confirmed && checked.get_servable_version(arrival).is_some());
        LastSeenReply {
            last_seen: tracker.get_last_seen(),
            confirmed: passed.map(|checked| checked.view.observation.head),
        }
    }
}

impl HeadTracker {
    /// Merges what `peers` last saw. Returns their replies.
    async fn ask_peers(
        &self,
        peers: &BTreeSet<String>,
        method: u8,
        timeout: Duration,
    ) -> Vec<LastSeenReply> {
        let (rpc, index) = (&self.context.rpc, &self.index);
        let calls = peers
            .iter()
            .map(|address| rpc.call_typed(address, method, index, timeout));
        let replies: Vec<LastSeenReply> = join_all(calls).await.into_iter().flatten().collect();
        for reply in &replies {
            self.record_last_seen(reply.last_seen.clone());
        }
        replies
    }

    pub fn offer_proof(&self, proof: Proof) {
        let mut proofs = self.local_proofs.lock();
        proofs.retain(|other| discriminant(&other.evidence) != discriminant(&proof.evidence));
        proofs.push(proof);
        // The start of a hold requests a check itself.
        if self.is_held() {
            self.check_requested.notify_one();
        }
    }

    pub fn has_gap(&self) -> bool {
        self.get_checked_view()
            .is_some_and(|checked| checked.hold.get_gap().is_some())
    }

    pub fn get_blocking_hold(&self) -> Option<Hold> {
        self.get_checked_view()?.get_blocking_hold()
    }

    pub async fn run_start_checks(self: Arc<Self>) {
        let mut failure_count = 0;
        for attempt in 0.. {
            while self.get_blocking_hold().is_none() {
                self.check_requested.notified().await;
                failure_count = 0;
            }
            self.try_start_check(attempt, failure_count).await;
            failure_count += 1;
            let delay = RetryPolicy::URGENT.get_delay(failure_count);
            if timeout(delay, self.check_requested.notified())
                .await
                .is_ok()
            {
                failure_count = 0;
            }
        }
    }

    /// Obtains the proofs of peers that need more than `CONFIRMATION_TIMEOUT` for a read of the head.
    /// It runs beside the start checks, so that these calls delay no rejection and no other proof.
    pub async fn request_slow_confirmations(self: Arc<Self>) {
        let mut holds = HeadWatcher(self.clone()).subscribe_hold();
        for attempt in 0.. {
            let _ = holds.wait_for(|is_held| *is_held).await;
            sleep(CALL_TIMEOUT).await;
            if self.get_blocking_hold().is_none()
                || self.context.get_format_level() < FormatLevel::V0_5
            {
                continue;
            }
            let (peers, started_at) = (self.select_peers(attempt), self.context.now());
            let call_timeout = SLOW_CONFIRMATION_TIMEOUT + CALL_TIMEOUT;
            let replies = self
                .ask_peers(&peers, CONFIRM_HEAD_METHOD, call_timeout)
                .await;
            if let Some(head) = replies.into_iter().find_map(|reply| reply.confirmed) {
                self.offer_proof(Proof {
                    evidence: Evidence::Confirmed(head),
                    started_at,
                });
            }
        }
    }

    async fn try_start_check(&self, attempt: u64, failure_count: u32) {
        let is_start = !self.has_gap();
        let call_timeout = match is_start {
            true => CALL_TIMEOUT,
            false => CALL_TIMEOUT.min(FIRST_CALL_TIMEOUT * (1 << failure_count.min(8))),
        };
        let (peers, started_at) = (self.select_peers(attempt), self.context.now());
        let ages = peers
            .iter()
            .map(|address| self.fetch_sync_ages(address, call_timeout));
        let (replies, own_evidence, _) = futures::join!(
            self.ask_peers(&peers, LAST_SEEN_METHOD, call_timeout),
            self.prove_gap(call_timeout),
            join_all(ages)
        );
        let last_seen = self.last_seen.borrow().heads.clone();
        let Some(CheckedView { view, hold, .. }) = self.get_checked_view() else {
            return;
        };
        let Some(held_since) = hold.get_start_time() else {
            return;
        };
        if is_regression(&view.observation.head, &last_seen) {
            // Either the view is merely behind the store, or this read requests a repair.
            self.read_store().await;
        }
        let has_heard_peers = peers.is_empty() || !replies.is_empty();
        if !hold.accepts_proof_from(started_at)
            || !has_heard_peers && hold.awaits_rejection(self.context.now())
        {
            return;
        }
        let confirmed_heads = replies.into_iter().filter_map(|reply| reply.confirmed);
        let proofs: Vec<_> = confirmed_heads
            .map(Evidence::Confirmed)
            .chain(own_evidence)
            .map(|evidence| Proof {
                evidence,
                started_at,
            })
            .chain(self.local_proofs.lock().clone())
            .collect();
        let last_seen = self.last_seen.borrow().heads.clone();
        let has_passed = self.update_view(|known| {
            proofs
                .iter()
                .find_map(|proof| known?.apply_proof(proof, &last_seen))
        });
        if has_passed && !is_start {
            let duration = self.context.now().duration_since(held_since);
            tracing::info!(
                index = self.index,
                ?duration,
                "the hold after a gap has ended"
            );
        }
    }

    /// Returns the addresses of a few consecutive members, and of this node's relay or the leader,
    /// which usually passes first.
    fn select_peers(&self, attempt: u64) -> BTreeSet<String> {
        let context = &self.context;
        let mut peers = BTreeSet::from_iter(self.context.select_relay(attempt).or_else(|| {
            let coordinator = context.coordinator.borrow();
            Some(coordinator.as_ref()?.node.rpc_address.clone())
        }));
        let members = context.members.borrow();
        let offset = context.tasks.runtime.generate_random() as usize % members.len();
        let others = members[offset..]
            .iter()
            .chain(&members[..offset])
            .filter(|member| member.id != context.node.id);
        peers.extend(
            others
                .take(PEER_COUNT)
                .map(|member| member.rpc_address.clone()),
        );
        peers.remove(&context.node.rpc_address);
        peers
    }
}
