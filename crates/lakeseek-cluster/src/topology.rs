//! The fan-out of a large cluster. `members` is always sorted by id.
//!
//! | Role | Members | Bounds |
//! |---|---|---|
//! | Relay | The first [`FAN_OUT`] | The reads of a head |
//! | Reader | The first [`count_readers`] relays | The reads that confirm lookups |
//! | Forwarder | One in [`FAN_OUT`], from the end | The coordinator's calls, in both directions |
//!
//! None keeps state about the members that it serves, and callers bypass one that fails.
//! `journal/design/shared-mechanisms.md` says why relays do not forward.

use lakeseek_types::{NodeId, NodeInfo};

pub const FAN_OUT: usize = 32;

/// In a cluster of up to this size, every node confirms its own lookups.
const MAX_UNSHARED_MEMBER_COUNT: usize = 4;
const MEMBERS_PER_READER: usize = 8;

/// Returns how many members read the head to confirm lookups. It is a power of two.
pub(crate) fn count_readers(member_count: usize) -> usize {
    if member_count <= MAX_UNSHARED_MEMBER_COUNT {
        return MAX_UNSHARED_MEMBER_COUNT;
    }
    let count = member_count.div_ceil(MEMBERS_PER_READER);
    count.next_power_of_two().clamp(2, FAN_OUT)
}

/// Returns the RPC address of a relay of `node_id` among the first `relay_count` members, or `None` if
/// that node is one. Consecutive values of `attempt` alternate between two relays. One that
/// `has_failed` is replaced by another. `relay_count` is a power of two, and at least 2.
pub(crate) fn select_relay(
    members: &[NodeInfo],
    relay_count: usize,
    node_id: NodeId,
    attempt: u64,
    has_failed: impl Fn(&str) -> bool,
) -> Option<&str> {
    let rank = members.partition_point(|member| member.id < node_id);
    let offset = (attempt % 2) as usize * (1 + rank / relay_count % (relay_count - 1));
    // An odd step visits every relay, and spreads the nodes of a failed one over the others.
    let step = rank / relay_count * 2 + 1;
    let relays = members.get(..relay_count).filter(|_| rank >= relay_count)?;
    let get_address =
        |index: usize| &*relays[(rank + offset + index * step) % relay_count].rpc_address;
    let working = (0..relay_count)
        .map(get_address)
        .find(|address| !has_failed(address));
    Some(working.unwrap_or(get_address(0)))
}

/// Returns the RPC address of the forwarder of `node_id`, or `None` in a small cluster.
pub fn select_forwarder(members: &[NodeInfo], node_id: NodeId) -> Option<&str> {
    let offset = node_id.checked_rem((members.len() / FAN_OUT) as u64)?;
    Some(&members[members.len() - 1 - offset as usize].rpc_address)
}
