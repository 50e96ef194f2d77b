//! The holder of the leader object: renewals, heartbeat replies, member expiry and handover.

use std::sync::LazyLock;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lakeseek_types::{NodeId, NodeInfo};
use prometheus::{IntGauge, register_int_gauge};
use tokio::time::{sleep, timeout};

use super::{
    HEARTBEAT_INTERVAL, Heartbeat, HeartbeatReply, LEADER_PATH, LeaderRecord, LostMember,
    MEMBERS_PATH, MemberHealth, MemberTable, MembersRecord, Membership, ProgressByIndex, Term,
};
use crate::{ClusterError, FormatLevel, IndexProgress, Leader};

const MAX_RENEWALS_WITHOUT_HEARTBEAT: u32 = 5;
/// After a failover, live members are already polling the leader object, so they report sooner.
const RENEWALS_COUNTED_FOR_FAILOVER: u32 = 2;
/// Without a renewal for this long, heartbeats are rejected, which starts an election.
const RENEWAL_OVERDUE_AFTER: Duration = Duration::from_secs(3);
/// Without a renewal for this long, the term ends even if no successor is known.
const STEP_DOWN_AFTER: Duration = Duration::from_secs(10);
const MIN_LIST_PUBLICATION_GAP: Duration = Duration::from_millis(200);
/// Bounds the time for which a lost member list object stays missing.
const MAX_LIST_PUBLICATION_GAP: Duration = Duration::from_secs(30);

static IS_LEADER: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "lakeseek_cluster_is_leader",
        "1 while this node is the leader"
    )
    .expect("the metric name is unique")
});

impl Membership {
    /// Runs until the term is lost or this node leaves.
    pub(super) async fn run_term(&self, mut term: Term) {
        let (node, epoch) = (&self.context.node, term.holder.epoch);
        let is_indexer = term.holder.node.roles.index;
        tracing::info!(epoch, is_indexer, "term as coordinator started");
        {
            let mut table = self.table.lock();
            table.list.insert(node.clone());
            table.renewed_at = Some(self.context.now());
        }
        self.unstored_progress.lock().clear();
        self.successor.lock().take();
        self.record_coordinator(term.holder.clone());
        self.publish_members();
        self.context.is_unannounced.send_replace(is_indexer);
        self.set_leadership(is_indexer.then_some(epoch));
        let manage_members = async {
            self.merge_stored_members().await;
            futures::join!(self.publish_list_changes(), self.wait_for_earlier_members());
        };
        tokio::select! {
            biased;
            () = self.renew_until_deposed(&mut term) => {}
            () = manage_members => {}
        }
        self.set_leadership(None);
        if self.leave_requested.is_cancelled()
            && let Err(error) = self.release_term(&mut term).await
        {
            tracing::warn!(%error, "cannot hand over leadership; the next leader waits for the timeout");
        }
        let mut table = self.table.lock();
        table.renewed_at = None;
        table.health.clear();
        table.informed_addresses.clear();
        drop(table);
        // The term may have ended between a change of the list and its publication.
        self.publish_members();
        tracing::info!(epoch, "term as coordinator ended");
    }

    pub(super) fn remove_failed_holder(&self, holder_id: NodeId) {
        if holder_id == self.context.node.id {
            return;
        }
        let table = &mut *self.table.lock();
        self.remove_lost_member(table, holder_id);
        for id in table.list.nodes().keys() {
            let health = table.health.entry(*id).or_default();
            health.renewals_since_heartbeat = RENEWALS_COUNTED_FOR_FAILOVER;
        }
    }

    fn remove_lost_member(&self, table: &mut MemberTable, id: NodeId) {
        if let Some(node) = table.list.nodes().get(&id) {
            table.expired.insert(id, (node.clone(), self.context.now()));
            table.newly_lost.push(LostMember {
                node: node.clone(),
                lost_at_unix_ms: self.context.tasks.runtime.get_unix_time().as_millis() as u64,
            });
        }
        table.health.remove(&id);
        table.list.remove(id);
    }

    pub fn report_progress(&self, index: &str, report: IndexProgress) {
        let mut unstored = self.unstored_progress.lock();
        let reason = self
            .progress
            .borrow()
            .get(index)
            .and_then(|last| last.stale_reason.clone());
        if reason == report.stale_reason {
            unstored.remove(index);
            self.progress
                .send_modify(|reports| drop(reports.insert(index.to_owned(), report)));
        } else if unstored.insert(index.to_owned(), report).is_none() {
            self.renewal_requested.notify_one();
        }
    }

    /// Publishes the unstored reports whose stale reason is the one in `written`.
    fn publish_written_progress(&self, written: &ProgressByIndex) {
        let mut unstored = self.unstored_progress.lock();
        for (index, written) in written {
            if unstored
                .get(index)
                .is_some_and(|report| report.stale_reason == written.stale_reason)
            {
                self.progress
                    .send_modify(|reports| reports.extend(unstored.remove_entry(index)));
            }
        }
    }

    pub fn transfer_leadership(&self, successor: NodeInfo) {
        *self.successor.lock() = Some(successor);
        self.renewal_requested.notify_one();
    }

    fn set_leadership(&self, epoch: Option<u64>) {
        IS_LEADER.set(epoch.is_some().into());
        super::send_if_different(&self.leadership, epoch);
    }

    async fn renew_until_deposed(&self, term: &mut Term) {
        while self
            .leave_requested
            .run_until_cancelled(timeout(
                HEARTBEAT_INTERVAL,
                self.renewal_requested.notified(),
            ))
            .await
            .is_some()
            && term.holder.epoch >= self.context.minimum_epoch.load(Ordering::Relaxed)
            && term.holder.node == self.context.get_candidate()
        {
            let successor = self.successor.lock().take();
            if let Some(node) = successor {
                *self.failed_at.lock() = Some(self.context.now());
                // A node that finds itself in the leader object takes over without a delay.
                term.holder = Leader {
                    epoch: term.holder.epoch + 1,
                    node,
                };
                if let Err(error) = self.write_leader_record(term, false).await {
                    tracing::warn!(%error, "cannot transfer leadership");
                }
                return;
            }
            let written = self.unstored_progress.lock().clone();
            match self.renew_term(term, false).await {
                Ok(true) => self.record_renewal(),
                Ok(false) => return,
                Err(error) => tracing::warn!(%error, "cannot renew the leader object"),
            }
            // Also after a failed write, which must not hide that indexing is blocked.
            self.publish_written_progress(&written);
            if !self.has_renewed_within(STEP_DOWN_AFTER) {
                return;
            }
        }
    }

    fn has_renewed_within(&self, duration: Duration) -> bool {
        self.table
            .lock()
            .renewed_at
            .is_some_and(|time| self.context.now() < time + duration)
    }

    /// Returns false if another term holds the leader object.
    async fn renew_term(&self, term: &mut Term, is_released: bool) -> Result<bool, ClusterError> {
        if self.write_leader_record(term, is_released).await? {
            return Ok(true);
        }
        // The conflict may come from this term's own write whose reply was lost, or a lost object.
        let stored = self
            .context
            .store
            .read_verified_record::<LeaderRecord>(LEADER_PATH);
        let (record, etag) = stored.await?;
        if record.is_some_and(|record| record.holder != term.holder) {
            return Ok(false);
        }
        term.etag = etag;
        self.write_leader_record(term, is_released).await
    }

    pub(super) async fn write_leader_record(
        &self,
        term: &mut Term,
        is_released: bool,
    ) -> Result<bool, ClusterError> {
        let mut progress = self.progress.borrow().clone();
        progress.extend(self.unstored_progress.lock().clone());
        let format_level = self.compute_format_level();
        format_level.insert_report(&mut progress);
        let record = LeaderRecord {
            holder: term.holder.clone(),
            nonce: self.context.tasks.runtime.generate_random(),
            is_released,
            sender_time: self.write_sync_times(&mut progress),
            previous_nonce: term.nonce,
            progress,
        };
        let write = self
            .context
            .store
            .write_record(LEADER_PATH, &record, term.etag.clone());
        let Some(etag) = write.await? else {
            return Ok(false);
        };
        (term.etag, term.nonce) = (Some(etag), Some(record.nonce));
        self.raise_format_level(format_level);
        Ok(true)
    }

    async fn release_term(&self, term: &mut Term) -> Result<(), ClusterError> {
        self.table.lock().list.remove(self.context.node.id);
        let (stored, released) =
            futures::join!(self.store_member_list(), self.renew_term(term, true));
        released.and(stored)
    }

    /// Expires the members whose heartbeats have stopped.
    fn record_renewal(&self) {
        let table = &mut *self.table.lock();
        table.renewed_at = Some(self.context.now());
        let member_ids: Vec<_> = table.list.nodes().keys().copied().collect();
        for id in member_ids
            .into_iter()
            .filter(|id| *id != self.context.node.id)
        {
            let health = table.health.entry(id).or_default();
            health.renewals_since_heartbeat += 1;
            if health.renewals_since_heartbeat > MAX_RENEWALS_WITHOUT_HEARTBEAT {
                tracing::info!(node_id = id, "member expired");
                self.remove_lost_member(table, id);
                self.list_changed.notify_one();
            }
        }
    }

    async fn publish_list_changes(&self) {
        loop {
            self.publish_members();
            if let Err(error) = self.store_member_list().await {
                tracing::warn!(%error, "cannot store the member list");
                self.list_changed.notify_one();
            }
            sleep(MIN_LIST_PUBLICATION_GAP).await;
            let _ = timeout(MAX_LIST_PUBLICATION_GAP, self.list_changed.notified()).await;
        }
    }

    async fn store_member_list(&self) -> Result<(), ClusterError> {
        let (stored, etag) = self
            .context
            .store
            .read_verified_record(MEMBERS_PATH)
            .await?;
        let (nodes, newly_lost, expired) = {
            let mut table = self.table.lock();
            let nodes = table.list.nodes().values().cloned().collect();
            let expired = table.list_expired_nodes(self.context.now());
            (nodes, table.newly_lost.clone(), expired)
        };
        let stored: MembersRecord = stored.unwrap_or_default();
        let unix_time = self.context.tasks.runtime.get_unix_time();
        let record = MembersRecord {
            expired,
            ..stored.build_next(nodes, &newly_lost, unix_time)
        };
        let write = self.context.store.write_record(MEMBERS_PATH, &record, etag);
        if record == stored || write.await?.is_some() {
            self.table.lock().newly_lost.drain(..newly_lost.len());
        } else {
            self.list_changed.notify_one();
        }
        Ok(())
    }

    pub(super) fn answer_heartbeat(&self, heartbeat: Heartbeat) -> Result<HeartbeatReply, String> {
        let Heartbeat {
            node,
            coordinator,
            list_digest,
            status,
            is_leaving,
        } = heartbeat;
        let is_addressee = self.context.coordinator.borrow().as_ref() == Some(&coordinator);
        if !is_addressee || !self.has_renewed_within(RENEWAL_OVERDUE_AFTER) {
            return Err(format!(
                "this node does not hold epoch {}",
                coordinator.epoch
            ));
        }
        if node.id == self.context.node.id {
            tracing::warn!(
                node_id = node.id,
                address = node.rpc_address,
                "two nodes have the same id; was a data directory copied?"
            );
            return Err(format!("node id {} belongs to the coordinator", node.id));
        }
        let level = FormatLevel::from_status(&status);
        self.check_member_level(&node.url, level)?;
        let mut table = self.table.lock();
        table.levels.insert(level, self.context.now());
        if self.context.get_format_level() < FormatLevel::V0_4 {
            table.informed_addresses.insert(node.rpc_address.clone());
        }
        let previous_digest = table.list.digest();
        if is_leaving {
            table.health.remove(&node.id);
            table.list.remove(node.id);
        } else {
            table.health.insert(
                node.id,
                MemberHealth {
                    renewals_since_heartbeat: 0,
                    status,
                },
            );
            table.list.insert(node);
        }
        if table.list.digest() != previous_digest {
            self.list_changed.notify_one();
        }
        let mut progress = self.progress.borrow().clone();
        Ok(HeartbeatReply {
            update: table.list.compute_update(list_digest),
            leader_time: self.write_sync_times(&mut progress),
            progress,
        })
    }
}
