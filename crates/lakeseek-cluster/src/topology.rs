//! The fan-out of a large cluster. `members` is always sorted by id.
//!
//! | Role | Members | Bounds |
//! |---|---|---|
//! | Relay | The first [`FAN_OUT`] | The reads of a head |
//! | Reader | The first [`count_readers`] relays | The reads that confirm lookups |
//! | Collector | The first [`count_collectors`], taken from the zones in turn | The calls to the voters of a proposal |
//! | Forwarder | One in [`FAN_OUT`], from the end | The coordinator's calls, in both directions |
//!
//! None keeps state about the members that it serves, and callers bypass one that fails.
//! `journal/design/shared-mechanisms.md` says why relays do not forward.

use std::collections::BTreeMap;

use lakeseek_types::{NodeId, NodeInfo};
use xxhash_rust::xxh3::xxh3_64;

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

/// Returns `members` with one of each zone in turn. Those of one zone keep their order.
pub(crate) fn interleave_zones<'a>(
    members: impl Iterator<Item = &'a NodeInfo>,
) -> Vec<&'a NodeInfo> {
    let mut counts = BTreeMap::<&str, usize>::new();
    let mut ranked = Vec::from_iter(members.map(|member| {
        let count = counts.entry(&member.zone).or_default();
        *count += 1;
        (*count, member)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, member)| member).collect()
}

/// Returns how many members call the voters. In a large cluster it divides among 1 to 3 zones.
pub(crate) fn count_collectors(member_count: usize) -> usize {
    match member_count {
        ..=FAN_OUT => member_count,
        _ => 6 * member_count.div_ceil(80).min(6),
    }
}

/// Returns the RPC addresses of three collectors, in different zones if possible, or none if
/// `node_id` is a collector.
pub(crate) fn select_collectors(members: &[NodeInfo], node_id: NodeId) -> Vec<String> {
    let mut collectors = interleave_zones(members.iter());
    collectors.truncate(count_collectors(members.len()));
    if collectors.iter().any(|member| member.id == node_id) {
        return Vec::new();
    }
    // Relays have connections already, and a change of the members moves few of the others.
    let relays = [0, 1].map(|attempt| select_relay(members, FAN_OUT, node_id, attempt, |_| false));
    collectors.sort_by_key(|member| {
        let is_relay = relays.contains(&Some(&member.rpc_address));
        (!is_relay, xxh3_64(&(member.id ^ node_id).to_le_bytes()))
    });
    let selected = interleave_zones(collectors.into_iter()).into_iter().take(3);
    selected.map(|member| member.rpc_address.clone()).collect()
}

/// Returns the RPC address of the forwarder of `node_id`, or `None` in a small cluster.
pub fn select_forwarder(members: &[NodeInfo], node_id: NodeId) -> Option<&str> {
    let offset = node_id.checked_rem((members.len() / FAN_OUT) as u64)?;
    Some(&members[members.len() - 1 - offset as usize].rpc_address)
}
