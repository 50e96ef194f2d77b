//! A node that is not the coordinator: heartbeats, and the decision to take over.

use std::sync::atomic::Ordering;
use std::time::Duration;

use lakeseek_storage::ETag;
use lakeseek_types::NodeInfo;
use tokio::time::{sleep, timeout};

use super::{
    Heartbeat, HeartbeatReply, LEADER_PATH, LEADER_TIMEOUT, Leader, LeaderRecord, MEMBERS_PATH,
    MembersRecord, Membership, Term, send_if_different,
};
use crate::store::Stored;
use crate::{BootTime, ClusterError};

const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Limits the heartbeats that status changes cause.
const MIN_HEARTBEAT_GAP: Duration = Duration::from_millis(50);
/// Candidates wait one step per rank, so that usually only one writes.
const CANDIDATE_DELAY_STEP: Duration = Duration::from_millis(500);
pub(super) const MAX_CANDIDATE_RANK: usize = 6;
/// For this long, a node that has failed as the holder waits for the turns of all other candidates.
const FAILURE_RETENTION: Duration = Duration::from_mins(5);
/// The ranks by which the others may be late, because they poll the leader object.
const FAILED_RANK_MARGIN: usize = 2;
/// Nodes without the index role wait for all indexers' turns.
const SERVING_CANDIDATE_DELAY: Duration = Duration::from_secs(4);
/// The failed coordinator may be one of them.
const LIST_RESTORER_COUNT: usize = 3;

/// A version of the leader object, and when this node first read it.
struct LeaderObservation {
    etag: Option<ETag>,
    first_seen_at: BootTime,
    /// The epoch that it names.
    epoch: Option<u64>,
    /// The renewals of that epoch that this node has seen since its last accepted heartbeat.
    renewal_count: u32,
}

/// Returns whether `member` competes for the term of `holder` with the nodes whose index role is
/// `is_indexer`.
fn is_candidate(member: &NodeInfo, is_indexer: bool, holder: Option<&NodeInfo>) -> bool {
    member.roles.index == is_indexer && holder.is_none_or(|holder| holder.id != member.id)
}

impl Membership {
    /// Returns the term that this node has acquired, or `None` after it has left.
    pub(super) async fn follow_until_elected(&self, is_first_election: bool) -> Option<Term> {
        let mut statuses = self.status.subscribe();
        let mut observation = None;
        while !self.leave_requested.is_cancelled() {
            statuses.mark_unchanged();
            let next_poll = sleep(LEADER_POLL_INTERVAL);
            let coordinator = self.context.coordinator.borrow().clone();
            let can_preempt = coordinator
                .as_ref()
                .is_some_and(|holder| self.can_preempt(holder));
            if !can_preempt && let Some(delay) = self.send_heartbeat(false).await {
                observation = None;
                self.is_isolated.store(false, Ordering::Relaxed);
                self.table.lock().informed_addresses.clear();
                sleep(MIN_HEARTBEAT_GAP).await;
                let next_heartbeat =
                    timeout(delay.saturating_sub(MIN_HEARTBEAT_GAP), statuses.changed());
                self.leave_requested
                    .run_until_cancelled(next_heartbeat)
                    .await;
                continue;
            }
            let election = self.try_election(&mut observation, is_first_election);
            let recovery = timeout(LEADER_POLL_INTERVAL, self.recover_member_list());
            match futures::join!(election, recovery).0 {
                Ok(Some(term)) => return Some(term),
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot take part in the leader election"),
            }
            if *self.context.coordinator.borrow() == coordinator {
                self.leave_requested.run_until_cancelled(next_poll).await;
            }
        }
        self.send_heartbeat(true).await;
        None
    }

    /// While no coordinator answers, only the stored list tells a new node of the others. So the
    /// first members write it again if it is lost, and a node that knows none reads it again.
    async fn recover_member_list(&self) -> Result<(), ClusterError> {
        let nodes = Vec::from_iter(self.table.lock().list.nodes().values().cloned());
        if self.context.get_rank(|_| true) >= LIST_RESTORER_COUNT {
            return Ok(());
        }
        let store = &self.context.store;
        let mut stored = store.read_record::<MembersRecord>(MEMBERS_PATH).await?;
        // The delays of `read_verified_record` exceed the caller's timeout.
        if let Stored::Corrupt(first_bytes, _) = stored {
            stored = store.read_record(MEMBERS_PATH).await?;
            if matches!(&stored, Stored::Corrupt(bytes, _) if *bytes != first_bytes) {
                return Ok(());
            }
        }
        match stored.into_parts() {
            (Some(record), _) if nodes.is_empty() => {
                for node in record.nodes {
                    self.table.lock().list.insert(node);
                }
                self.publish_members();
            }
            (None, etag) if !nodes.is_empty() => {
                store
                    .write_record(MEMBERS_PATH, &MembersRecord::from(nodes), etag)
                    .await?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the delay before the next heartbeat, if the coordinator accepted this one.
    async fn send_heartbeat(&self, is_leaving: bool) -> Option<Duration> {
        let coordinator = self.context.coordinator.borrow().clone()?;
        let heartbeat = Heartbeat {
            node: self.context.node.clone(),
            coordinator,
            list_digest: self.table.lock().list.digest(),
            status: self.status.borrow().clone(),
            is_leaving,
        };
        let sent_at = self.context.now();
        let (reply, delay) = self.deliver_heartbeat(&heartbeat).await?;
        let HeartbeatReply {
            update,
            leader_time,
            mut progress,
        } = reply;
        self.take_sync_times(&mut progress, leader_time, sent_at);
        if update != Default::default() {
            self.table.lock().list.apply_update(update);
            self.publish_members();
        }
        self.check_coordinator_level(&progress);
        self.record_progress(progress);
        Some(delay)
    }

    pub(super) fn record_coordinator(&self, holder: Leader) {
        self.context
            .minimum_epoch
            .fetch_max(holder.epoch, Ordering::Relaxed);
        if holder.node.rpc_address != self.context.node.rpc_address {
            *self.context.last_other_coordinator.lock() = Some(holder.node.rpc_address.clone());
        }
        send_if_different(&self.context.coordinator, Some(holder));
    }

    /// Reads the leader object, and takes it over if it has been unchanged for long enough.
    async fn try_election(
        &self,
        observation: &mut Option<LeaderObservation>,
        is_first_election: bool,
    ) -> Result<Option<Term>, ClusterError> {
        let started_at = self.context.now();
        let stored = self
            .context
            .store
            .read_verified_record::<LeaderRecord>(LEADER_PATH);
        let (record, etag) = stored.await?;
        let now = self.context.now();
        // A renewal restarts the wait, unless the holder is to be replaced although it is alive.
        let is_preempting = record
            .as_ref()
            .is_some_and(|record| self.can_preempt(&record.holder));
        let epoch = record.as_ref().map(|record| record.holder.epoch);
        let renewal_count = (observation.as_ref())
            .filter(|previous| previous.epoch == epoch)
            .map_or(0, |previous| {
                previous.renewal_count + u32::from(previous.etag != etag)
            });
        let previous = observation
            .take()
            .filter(|previous| is_preempting || previous.etag == etag);
        let observation = observation.insert(LeaderObservation {
            etag,
            first_seen_at: previous.map_or(now, |previous| previous.first_seen_at),
            epoch,
            renewal_count,
        });
        let is_unconfirmed = (record.as_ref())
            .is_some_and(|record| self.unconfirmed_holder.lock().as_ref() == Some(&record.holder));
        if is_unconfirmed {
            *self.failed_at.lock() = Some(now);
        }
        let delay = self.compute_takeover_delay(record.as_ref(), is_first_election, is_unconfirmed);
        let failed_holder = record
            .as_ref()
            .filter(|_| !is_preempting)
            .map(|record| record.holder.node.id);
        let unreachable_holder = (record.as_ref())
            .filter(|record| !is_preempting && !record.is_released)
            .filter(|_| renewal_count > 0)
            .map(|record| record.holder.clone());
        if let Some(mut record) = record {
            self.take_stored_sync_times(&mut record, started_at);
            if record.is_released {
                let mut table = self.table.lock();
                table.list.remove(record.holder.node.id);
                table.informed_addresses = [record.holder.node.rpc_address.clone()].into();
                drop(table);
                self.publish_members();
            }
            self.record_coordinator(record.holder);
            self.record_progress(record.progress);
        }
        if now < observation.first_seen_at + delay {
            let Some(holder) = unreachable_holder else {
                return Ok(None);
            };
            if !self.should_replace_holder(&holder, renewal_count).await {
                self.check_isolation().await;
                return Ok(None);
            }
            // It has probably renewed its term meanwhile.
            let store = &self.context.store;
            let (record, etag) = store
                .read_verified_record::<LeaderRecord>(LEADER_PATH)
                .await?;
            if record.is_none_or(|record| record.holder != holder) {
                return Ok(None);
            }
            observation.etag = etag;
            tracing::warn!(
                url = holder.node.url,
                "most members cannot reach the coordinator"
            );
        }
        let holder = Leader {
            epoch: self.context.minimum_epoch.load(Ordering::Relaxed) + 1,
            node: self.context.get_candidate(),
        };
        *self.unconfirmed_holder.lock() = Some(holder.clone());
        let mut term = Term {
            holder,
            etag: observation.etag.clone(),
            nonce: None,
        };
        let is_elected = self.write_leader_record(&mut term, false).await?;
        self.unconfirmed_holder.lock().take_if(|_| is_elected);
        // Otherwise the first indexing tasks of the new term would wait for the failed node.
        if is_elected && let Some(node_id) = failed_holder {
            self.remove_failed_holder(node_id);
        }
        Ok(is_elected.then_some(term))
    }

    /// `is_unconfirmed` is whether `record` is an election write of this node that started no term.
    /// Repeating that write at once would keep the object from ever being unchanged for the others.
    fn compute_takeover_delay(
        &self,
        record: Option<&LeaderRecord>,
        is_first_election: bool,
        is_unconfirmed: bool,
    ) -> Duration {
        let node = &self.context.get_candidate();
        let holder = record.map(|record| &record.holder.node);
        let rival_count = (self.context.members.borrow().iter())
            .filter(|member| member.id != node.id && is_candidate(member, node.roles.index, holder))
            .count();
        // The holder is this process or its predecessor. Limiting the second case to the first
        // election keeps two nodes with a copied data directory from deposing each other forever.
        let is_holder = holder.is_some_and(|holder| {
            holder.id == node.id && (is_first_election || holder.rpc_address == node.rpc_address)
        });
        if is_holder && (!is_unconfirmed || rival_count == 0) {
            return Duration::ZERO;
        }
        let has_failed = (self.failed_at.lock())
            .is_some_and(|time| self.context.now() < time + FAILURE_RETENTION);
        let mut rank = self.compute_candidate_rank(holder).min(MAX_CANDIDATE_RANK);
        if has_failed && rival_count > 0 {
            rank += rival_count.min(MAX_CANDIDATE_RANK) + FAILED_RANK_MARGIN;
        }
        let mut delay = CANDIDATE_DELAY_STEP * rank as u32;
        if !node.roles.index {
            delay += SERVING_CANDIDATE_DELAY;
        }
        if record.is_some_and(|record| !record.is_released && !self.can_preempt(&record.holder)) {
            delay += LEADER_TIMEOUT;
        }
        delay
    }

    fn compute_candidate_rank(&self, holder: Option<&NodeInfo>) -> usize {
        let is_indexer = self.context.get_candidate().roles.index;
        self.context
            .get_rank(|member| is_candidate(member, is_indexer, holder))
    }

    /// `holder` has renewed its term `renewal_count` times since this node last reached it. Each
    /// renewal admits further candidates. A node that cannot lead replaces no leader.
    async fn should_replace_holder(&self, holder: &Leader, renewal_count: u32) -> bool {
        let rank = self.compute_candidate_rank(Some(&holder.node));
        rank <= MAX_CANDIDATE_RANK
            && rank < 2 * renewal_count as usize
            && self.context.get_candidate().roles.index == holder.node.roles.index
            && self.is_unreachable_for_majority(&holder.node).await
    }

    fn can_preempt(&self, holder: &Leader) -> bool {
        !holder.node.roles.index && self.context.get_candidate().roles.index
    }
}
