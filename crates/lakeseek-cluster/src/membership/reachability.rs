//! Handles a node that reaches the index store but not the other members.
//!
//! Such a coordinator renews its term and would expire everyone. So a member that sees renewals while
//! its heartbeats fail asks the others, and takes over if most of them cannot reach the coordinator
//! either, but can reach this member. So leadership does not pass back and forth.
//!
//! Such a member is *isolated*: the coordinator drops it from the list, and keeps most others. It
//! still answers exactly, but late, because it must probe the index store.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lakeseek_types::NodeInfo;

use super::{MEMBERS_PATH, MembersRecord, Membership};
use crate::FormatLevel;
use crate::rpc::{CHECK_ADDRESS_METHOD, RpcError};
use crate::store::Stored;

/// A larger cluster is represented by evenly spaced members.
const MAX_ASKED_MEMBER_COUNT: usize = 15;
const PING_TIMEOUT: Duration = Duration::from_millis(300);
const CHECK_TIMEOUT: Duration = Duration::from_millis(500);

impl Membership {
    /// The handler replies whether this node reaches the given address. Without one, it is a ping.
    pub(super) fn register_reachability_handler(&self) {
        let rpc = self.context.rpc.clone();
        let check_address = move |address: Option<String>| {
            let rpc = rpc.clone();
            async move {
                let Some(address) = address else {
                    return Ok(true);
                };
                let ping = rpc.call_typed(
                    &address,
                    CHECK_ADDRESS_METHOD,
                    &None::<String>,
                    PING_TIMEOUT,
                );
                Ok(ping.await.unwrap_or(false))
            }
        };
        (self.context.rpc).register_typed(CHECK_ADDRESS_METHOD, check_address);
    }

    /// Returns whether most members, counting `holder`, report that they reach this node but not it.
    pub(super) async fn is_unreachable_for_majority(&self, holder: &NodeInfo) -> bool {
        if self.context.get_format_level() < FormatLevel::V0_4 {
            return false;
        }
        let members = self.context.members.borrow().clone();
        let step = members.len().div_ceil(MAX_ASKED_MEMBER_COUNT).max(1);
        let can_reach = async |member: &NodeInfo, target: &NodeInfo| {
            let (rpc, request) = (&self.context.rpc, Some(&target.rpc_address));
            let call = rpc.call_typed(
                &member.rpc_address,
                CHECK_ADDRESS_METHOD,
                &request,
                CHECK_TIMEOUT,
            );
            call.await.ok()
        };
        let calls = members.iter().step_by(step).map(async |member| {
            let node = &self.context.node;
            member.id != holder.id
                && futures::join!(can_reach(member, holder), can_reach(member, node))
                    == (Some(false), Some(true))
        });
        let votes = join_all(calls).await;
        2 * votes.iter().filter(|prefers_node| **prefers_node).count() > votes.len()
    }

    /// Returns whether no other member answers a ping. A coordinator that has been replaced then need
    /// not wait for its heartbeats to fail.
    pub(super) async fn are_members_silent(&self) -> bool {
        let members = self.context.members.borrow().clone();
        let others = members
            .iter()
            .filter(|member| member.id != self.context.node.id);
        let pings = others.take(MAX_ASKED_MEMBER_COUNT).map(|member| {
            let (rpc, address) = (&self.context.rpc, &member.rpc_address);
            rpc.call_typed::<_, bool>(address, CHECK_ADDRESS_METHOD, &None::<String>, PING_TIMEOUT)
        });
        let mut pings = FuturesUnordered::from_iter(pings);
        while let Some(result) = pings.next().await {
            // An earlier release rejects the call.
            if matches!(result, Ok(_) | Err(RpcError::Rejected { .. })) {
                return false;
            }
        }
        true
    }

    /// Call it while this node cannot reach a coordinator that is alive. A node counts as isolated
    /// only if most of the members that it knows are still listed, so few nodes can be.
    pub(super) async fn check_isolation(&self) {
        let stored = self
            .context
            .store
            .read_record::<MembersRecord>(MEMBERS_PATH);
        let Ok(Stored::Valid(MembersRecord { nodes, .. }, _)) = stored.await else {
            return;
        };
        let is_isolated = nodes.iter().all(|node| node.id != self.context.node.id)
            && 2 * nodes.len() > self.context.members.borrow().len();
        if !self.is_isolated.swap(is_isolated, Relaxed) && is_isolated {
            tracing::warn!("isolated: this node's heartbeats do not reach the coordinator");
        }
    }
}
