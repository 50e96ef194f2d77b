//! Shards, and the nodes that hold them. Placement affects speed only, never an answer.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Key;

/// The default, and the only count of release 0.3.2.
pub const REPLICA_COUNT: usize = 3;
/// A node holds at most this share of the mean number of shards, rounded up.
const LOAD_LIMIT_PERCENT: usize = 110;

/// The keys whose bucket hash has `index` in its low `bits` bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard {
    /// The base-2 logarithm of the shard count; at most 31.
    pub bits: u8,
    pub index: u32,
}

impl Shard {
    pub fn from_key(key: &Key, bits: u8) -> Self {
        Self::from_hash(key.bucket_hash(), bits)
    }

    pub fn from_hash(bucket_hash: u32, bits: u8) -> Self {
        Self {
            bits,
            index: bucket_hash & !u32::MAX.unbounded_shl(bits.into()),
        }
    }

    /// Returns all shards at a shard count of 2^`bits`.
    pub fn list_all(bits: u8) -> impl Iterator<Item = Self> {
        (0..1_u32 << bits).map(move |index| Self { bits, index })
    }

    /// Returns the shard that this one was split from.
    pub fn parent(self) -> Option<Self> {
        Some(Self::from_hash(self.index, self.bits.checked_sub(1)?))
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-of-{}", self.index, 1_u64 << self.bits)
    }
}

/// A random number below 2^53 (so that JSON readers keep it exact), stable across restarts.
pub type NodeId = u64;

/// The jobs of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Roles {
    pub serve: bool,
    pub index: bool,
}

impl Roles {
    pub const ALL: Self = Self {
        serve: true,
        index: true,
    };
}

impl FromStr for Roles {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut roles = Self {
            serve: false,
            index: false,
        };
        for name in text.split(',').map(str::trim) {
            match name {
                "serve" => roles.serve = true,
                "index" => roles.index = true,
                _ => {
                    return Err(format!(
                        "unknown role {name:?}; expected serve, index or serve,index"
                    ));
                }
            }
        }
        Ok(roles)
    }
}

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema)]
pub struct NodeInfo {
    #[schema(value_type = u64)]
    pub id: NodeId,
    /// The base URL of the HTTP API.
    pub url: String,
    /// `host:port` for traffic between nodes.
    pub rpc_address: String,
    /// The failure domain; empty if unknown.
    pub zone: String,
    pub roles: Roles,
}

/// The replicas of one shard, as indexes into a node list, in order of preference.
pub type ReplicaIndexes = SmallVec<[usize; REPLICA_COUNT]>;

/// Returns the replicas of each of the 2^`shard_bits` shards, as release 0.3.2 places them. Clusters
/// without that release use a table of ranges instead.
///
/// This is rendezvous hashing with bounded loads. A replica goes to an unused zone while there is
/// one, and there to the node with the highest score that is below the load limit. Every shard gets
/// its first replica before any gets its second, so the limit displaces mostly last replicas, and a
/// membership change moves little more than the changed nodes' share.
///
/// The cost is shards times nodes, so callers cache the result.
pub fn place_shards(shard_bits: u8, nodes: &[NodeInfo]) -> Vec<ReplicaIndexes> {
    let mut candidates = list_candidates(nodes);
    let replica_count = REPLICA_COUNT.min(candidates.len());
    let mut placement = vec![ReplicaIndexes::new(); 1 << shard_bits];
    let load_limit = (placement.len() * replica_count * LOAD_LIMIT_PERCENT)
        .div_ceil(100 * candidates.len().max(1));
    for _ in 0..replica_count {
        for (shard_index, replicas) in placement.iter_mut().enumerate() {
            let selected = select_candidate(shard_index as u64, &candidates, replicas);
            candidates[selected].add_shards(1, load_limit);
            replicas.push(selected);
        }
    }
    // The last shards can already be on all nodes below the limit. Those nodes take earlier ones.
    for (shard_index, replicas) in placement.iter_mut().enumerate() {
        if let Some((last, others)) = replicas.split_last_mut()
            && candidates[*last].shard_count > load_limit
        {
            let selected = select_candidate(shard_index as u64, &candidates, others);
            if candidates[selected].overload == 0 {
                candidates[*last].add_shards(-1, load_limit);
                candidates[selected].add_shards(1, load_limit);
                *last = selected;
            }
        }
    }
    for replica in placement.iter_mut().flatten() {
        *replica = candidates[*replica].node_index;
    }
    placement
}

/// A serving node during placement.
struct Candidate {
    node_index: usize,
    id_hash: u64,
    zone_hash: u64,
    shard_count: usize,
    /// `shard_count` in multiples of the load limit, which a small zone has to exceed.
    overload: usize,
}

impl Candidate {
    fn add_shards(&mut self, count: isize, load_limit: usize) {
        self.shard_count = self.shard_count.saturating_add_signed(count);
        self.overload = self.shard_count / load_limit;
    }
}

fn list_candidates(nodes: &[NodeInfo]) -> Vec<Candidate> {
    nodes
        .iter()
        .enumerate()
        .filter(|(_, node)| node.roles.serve)
        .map(|(node_index, node)| Candidate {
            node_index,
            id_hash: xxh3_64(&node.id.to_le_bytes()),
            zone_hash: xxh3_64(node.zone.as_bytes()),
            shard_count: 0,
            overload: 0,
        })
        .collect()
}

/// Returns the index of the best of `candidates` outside `replicas`, which must not list them all.
fn select_candidate(shard_index: u64, candidates: &[Candidate], replicas: &[usize]) -> usize {
    // The hash omits the shard count, so one half of a split shard stays on the parent's nodes.
    let shard_hash = xxh3_64_with_seed(&shard_index.to_le_bytes(), 1);
    let (mut best_index, mut best_rank) = (0, (true, usize::MAX, 0));
    for (index, candidate) in candidates.iter().enumerate() {
        let product = u128::from(shard_hash) * u128::from(candidate.id_hash);
        let inverse_score = (product >> 64) as u64 ^ product as u64;
        if (false, candidate.overload, inverse_score) >= best_rank || replicas.contains(&index) {
            continue;
        }
        let is_zone_used = replicas
            .iter()
            .any(|replica| candidates[*replica].zone_hash == candidate.zone_hash);
        let rank = (is_zone_used, candidate.overload, inverse_score);
        if rank < best_rank {
            (best_index, best_rank) = (index, rank);
        }
    }
    best_index
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn create_nodes(node_count: u64, get_zone: impl Fn(u64) -> u64) -> Vec<NodeInfo> {
        let create_node = |id| NodeInfo {
            id,
            url: String::new(),
            rpc_address: String::new(),
            zone: get_zone(id).to_string(),
            roles: Roles::ALL,
        };
        (0..node_count).map(create_node).collect()
    }

    fn count_shards(placement: &[ReplicaIndexes], node_index: usize) -> usize {
        let replicas = placement.iter().flatten();
        replicas.filter(|index| **index == node_index).count()
    }

    fn list_moved_counts(before: &[ReplicaIndexes], after: &[ReplicaIndexes]) -> Vec<usize> {
        before
            .iter()
            .zip(after)
            .map(|(old, new)| new.iter().filter(|index| !old.contains(index)).count())
            .collect()
    }

    #[test]
    fn no_node_exceeds_the_load_limit() {
        for zone_count in [1, 3] {
            let placement = place_shards(10, &create_nodes(240, |id| id % zone_count));
            let max_count = (0..240).map(|index| count_shards(&placement, index)).max();
            assert_eq!(max_count, Some(15), "the mean is 12.8");
        }
    }

    #[test]
    fn no_node_of_a_small_cluster_exceeds_the_load_limit() {
        let nodes = create_nodes(20_000, |_| 0);
        let exceeds_limit = |members: &&[NodeInfo]| {
            let placement = place_shards(5, members);
            (0..5).any(|index| count_shards(&placement, index) > 22)
        };
        assert_eq!(nodes.windows(5).filter(exceeds_limit).count(), 0);
    }

    #[test]
    fn replicas_span_zones_even_if_one_zone_is_small() {
        let nodes = create_nodes(32, |id| id / 15);
        let placement = place_shards(8, &nodes);
        for replicas in &placement {
            let zones: HashSet<_> = replicas.iter().map(|index| &nodes[*index].zone).collect();
            assert_eq!(zones.len(), 3);
        }
        assert!(count_shards(&placement, 30).abs_diff(128) < 16);
    }

    #[test]
    fn a_joining_node_moves_little_more_than_its_share() {
        let nodes = create_nodes(120, |id| id % 3);
        let (mut moved_count, mut share_count) = (0, 0);
        for joined in 100..120 {
            let [before, after] = [joined, joined + 1].map(|end| place_shards(9, &nodes[..end]));
            let moved_counts = list_moved_counts(&before, &after);
            assert!(moved_counts.iter().all(|count| *count < REPLICA_COUNT));
            moved_count += moved_counts.iter().sum::<usize>();
            share_count += count_shards(&after, joined);
        }
        assert!(moved_count < 3 * share_count, "{moved_count} {share_count}");
    }

    #[test]
    fn a_split_keeps_one_half_on_a_node_of_its_parent() {
        let nodes = create_nodes(60, |_| 0);
        let moved_counts = list_moved_counts(&place_shards(8, &nodes), &place_shards(9, &nodes));
        assert!(moved_counts.iter().all(|count| *count < REPLICA_COUNT));
    }

    #[test]
    fn only_serving_nodes_get_replicas() {
        let mut nodes = create_nodes(2, |_| 0);
        nodes[0].roles.serve = false;
        assert_eq!(place_shards(0, &nodes)[0][..], [1]);
        assert!(place_shards(0, &nodes[..1])[0].is_empty());
    }
}
