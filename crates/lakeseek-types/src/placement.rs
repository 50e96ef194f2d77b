//! Shards, and the nodes that hold them. Placement affects speed only, never an answer.

use std::cmp::Reverse;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Key;

pub const REPLICA_COUNT: usize = 3;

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

/// Returns the replicas of `shard`, as indexes into `nodes`, in order of preference.
///
/// Rendezvous hashing moves only a joining or leaving node's share. Each replica goes to an unused
/// zone while there is one. The cost is linear in `nodes`, so callers cache the result.
pub fn place_shard(shard: Shard, nodes: &[NodeInfo]) -> SmallVec<[usize; REPLICA_COUNT]> {
    // The seed omits `bits`, so one half of a split shard stays on the parent's nodes.
    let compute_score =
        |node: &NodeInfo| xxh3_64_with_seed(&node.id.to_le_bytes(), shard.index.into());
    let mut replicas = SmallVec::<[usize; REPLICA_COUNT]>::new();
    for _ in 0..REPLICA_COUNT {
        let best = (0..nodes.len())
            .filter(|index| nodes[*index].roles.serve && !replicas.contains(index))
            .min_by_key(|index| {
                let node = &nodes[*index];
                let is_zone_used = replicas
                    .iter()
                    .any(|replica| nodes[*replica].zone == node.zone);
                (is_zone_used, Reverse(compute_score(node)))
            });
        replicas.extend(best);
    }
    replicas
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn replicas_span_zones_and_move_only_to_a_joining_node() {
        let nodes: Vec<_> = (0..31)
            .map(|id| NodeInfo {
                id,
                url: String::new(),
                rpc_address: String::new(),
                zone: (id % 3).to_string(),
                roles: Roles::ALL,
            })
            .collect();
        let mut moved_count = 0;
        for shard in Shard::list_all(10) {
            let (before, after) = (place_shard(shard, &nodes[..30]), place_shard(shard, &nodes));
            assert_eq!(
                after
                    .iter()
                    .map(|index| index % 3)
                    .collect::<HashSet<_>>()
                    .len(),
                3
            );
            assert!(
                after
                    .iter()
                    .all(|index| *index == 30 || before.contains(index))
            );
            moved_count += usize::from(after.contains(&30));
        }
        assert!((60..130).contains(&moved_count), "{moved_count}");
    }
}
