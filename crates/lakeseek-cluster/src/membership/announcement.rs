//! Delays the publications of an indexer that some node may not know.
//!
//! A node that was cut off cannot tell an outage from a publication and a restore. It trusts the
//! indexers that it knows for [`MAX_PROVABLE_GAP`], so no other may publish within that time.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use lakeseek_runtime::RetryPolicy;
use lakeseek_types::{NodeId, NodeInfo};
use tokio::time::{sleep, timeout};

use super::{MEMBERS_PATH, MemberTable, MembersRecord, Membership, Notice};
use crate::BootTime;
use crate::rpc::NOTICE_METHOD;
use crate::start_check::MAX_PROVABLE_GAP;

/// Exceeds [`MAX_PROVABLE_GAP`] by more than the drift of clocks.
const ANNOUNCEMENT_PERIOD: Duration = MAX_PROVABLE_GAP.saturating_add(Duration::from_secs(1));
const NOTICE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_NOTICES: usize = 1024;

/// The time since which this node has been a member without interruption.
pub(super) struct Join {
    started_at: BootTime,
    /// The nodes that are known to have heard of this one since then.
    informed_ids: BTreeSet<NodeId>,
}

impl Join {
    fn new(started_at: BootTime) -> Self {
        Self {
            started_at,
            informed_ids: BTreeSet::new(),
        }
    }
}

impl MemberTable {
    /// Returns the nodes that were dropped from the list, and may still trust it.
    pub(super) fn list_expired_nodes(&mut self, now: BootTime) -> Vec<NodeInfo> {
        self.expired.retain(|id, (_, expired_at)| {
            now < *expired_at + ANNOUNCEMENT_PERIOD && !self.list.nodes().contains_key(id)
        });
        (self.expired.values().map(|(node, _)| node.clone())).collect()
    }
}

impl Membership {
    pub(super) fn record_accepted_heartbeat(&self, coordinator_id: NodeId, sent_at: BootTime) {
        let now = self.context.now();
        let is_continuous = (self.context.known_indexers.lock()).record_listing(sent_at, now);
        let join = &mut self.table.lock().join;
        join.take_if(|_| !is_continuous);
        (join.get_or_insert(Join::new(now)).informed_ids).insert(coordinator_id);
    }

    /// Runs at the start of a term, because this node's own list may be outdated.
    pub(super) async fn merge_stored_members(&self) {
        let read_members = || self.context.store.read_verified_record(MEMBERS_PATH);
        let stored = RetryPolicy::URGENT.run(read_members, |_| true).await;
        let stored: MembersRecord = stored.ok().and_then(|it| it.0).unwrap_or_default();
        let (table, now) = (&mut *self.table.lock(), self.context.now());
        let is_listed = stored.nodes.iter().any(|it| it.id == self.context.node.id);
        table.join.take_if(|_| !is_listed);
        table.join.get_or_insert(Join::new(now));
        for node in stored.nodes.into_iter().chain(stored.expired) {
            table.expired.entry(node.id).or_insert((node, now));
        }
    }

    /// Lets this node publish once every node knows it, or no longer trusts its member list.
    pub(super) async fn announce_new_leader(&self) {
        if let Some((receivers, remaining)) = self.list_uninformed_nodes() {
            let notices = stream::iter(receivers)
                .for_each_concurrent(MAX_CONCURRENT_NOTICES, |node| self.inform_node(node));
            let _ = timeout(remaining, notices).await;
        }
        self.context.is_unannounced.send_replace(false);
    }

    /// Also returns for how long they may trust a list without this node.
    fn list_uninformed_nodes(&self) -> Option<(Vec<NodeInfo>, Duration)> {
        let (table, now) = (&mut *self.table.lock(), self.context.now());
        let mut nodes = table.list_expired_nodes(now);
        nodes.extend(table.list.nodes().values().cloned());
        let join = table.join.as_ref()?;
        nodes.retain(|it| it.id != self.context.node.id && !join.informed_ids.contains(&it.id));
        let remaining = (join.started_at + ANNOUNCEMENT_PERIOD).duration_since(now);
        (!remaining.is_zero()).then_some((nodes, remaining))
    }

    /// Returns once `node` has the notice, or has stopped.
    async fn inform_node(&self, node: NodeInfo) {
        let (rpc, address) = (&self.context.rpc, &node.rpc_address);
        let notice = Notice::NewLeader(self.context.node.clone());
        for failure_count in 1.. {
            let call = rpc.call_typed::<_, ()>(address, NOTICE_METHOD, &notice, NOTICE_TIMEOUT);
            match call.await {
                // A node without the handler is starting, or takes no proof from indexers.
                Err(error) if !error.is_connection_refused() && !error.is_unknown_method() => {
                    if failure_count == 2 {
                        tracing::warn!(
                            node_url = node.url,
                            %error,
                            "a node may not know this new leader, which therefore publishes nothing for up to {ANNOUNCEMENT_PERIOD:?}"
                        );
                    }
                    sleep(RetryPolicy::URGENT.get_delay(failure_count)).await;
                }
                _ => break,
            }
        }
        if let Some(join) = &mut self.table.lock().join {
            join.informed_ids.insert(node.id);
        }
    }

    pub(super) fn send_exclusion_notice(&self, node: &NodeInfo) {
        let (rpc, address) = (self.context.rpc.clone(), node.rpc_address.clone());
        self.context.tasks.spawn(async move {
            let notice = &Notice::Excluded;
            let call = rpc.call_typed::<_, ()>(&address, NOTICE_METHOD, notice, NOTICE_TIMEOUT);
            // Most receivers have stopped.
            let _ = call.await;
        });
    }
}
