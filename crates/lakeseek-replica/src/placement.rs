//! One node's view of which nodes hold which shards of an index.

use std::collections::HashMap;
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use lakeseek_metadata::VersionState;
use lakeseek_types::{NodeInfo, ReplicaIndexes, Shard, Version, place_shards};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::local_shard::LocalShard;

/// How long a new replica can load its shard before clients learn of it.
const LOADING_PERIOD: Duration = Duration::from_secs(5);

/// Identifies a generation within one index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct GenerationId {
    pub incarnation: u64,
    pub generation: Version,
}

impl From<&VersionState> for GenerationId {
    fn from(state: &VersionState) -> Self {
        Self {
            incarnation: state.incarnation,
            generation: state.manifest.generation,
        }
    }
}

/// The placement of all shards at one shard count. It is computed once per member list.
struct ShardMap {
    replicas: Vec<ReplicaIndexes>,
    own_shards: Vec<Shard>,
}

impl ShardMap {
    fn new(shard_bits: u8, members: &[NodeInfo], node: &NodeInfo) -> Self {
        let replicas = place_shards(shard_bits, members);
        let is_own = |shard: &Shard| {
            let mut indexes = replicas[shard.index as usize].iter();
            indexes.any(|index| members[*index].id == node.id)
        };
        Self {
            own_shards: Shard::list_all(shard_bits).filter(is_own).collect(),
            replicas,
        }
    }
}

/// Where the shards of an index are, as of the supervisor's last iteration.
#[derive(Clone, Default)]
pub(crate) struct Placement {
    pub members: Arc<Vec<NodeInfo>>,
    pub active: Option<Arc<VersionState>>,
    /// Whether there has been a moment without lagging shards.
    pub has_caught_up: bool,
    /// For each value of `shard_bits` in use.
    shard_maps: HashMap<u8, Arc<ShardMap>>,
    pub local_shards: HashMap<(GenerationId, Shard), Arc<LocalShard>>,
    /// Oldest first.
    previous: Vec<PreviousPlacement>,
}

/// The placement before a membership change of the last [`LOADING_PERIOD`].
#[derive(Clone)]
struct PreviousPlacement {
    members: Arc<Vec<NodeInfo>>,
    shard_maps: HashMap<u8, Arc<ShardMap>>,
    replaced_at: Instant,
}

impl Placement {
    /// Returns the replicas of `shard`, as indexes into `members`. If the supervisor has not seen
    /// the shard's split yet, they are those of its nearest ancestor.
    pub fn list_replicas(&self, shard: Shard) -> ReplicaIndexes {
        successors(Some(shard), |shard| shard.parent())
            .find_map(|shard| Some(self.get_replicas(shard.bits)?[shard.index as usize].clone()))
            .unwrap_or_default()
    }

    /// Returns the replicas of every shard, if `shard_bits` is in use.
    fn get_replicas(&self, shard_bits: u8) -> Option<&[ReplicaIndexes]> {
        Some(&self.shard_maps.get(&shard_bits)?.replicas)
    }

    /// Like [`Self::get_replicas`], but omits a shard's new replicas if it has others.
    pub fn list_established_replicas(&self, shard_bits: u8) -> Option<Vec<ReplicaIndexes>> {
        let mut shards = self.get_replicas(shard_bits)?.to_vec();
        if let Some(previous) = self.previous.first()
            && let Some(previous_map) = previous.shard_maps.get(&shard_bits)
        {
            for (replicas, previous_replicas) in shards.iter_mut().zip(&previous_map.replicas) {
                let is_established = |index: &usize| {
                    previous_replicas
                        .iter()
                        .any(|other| previous.members[*other].id == self.members[*index].id)
                };
                if replicas.iter().any(is_established) {
                    replicas.retain(|index| is_established(index));
                }
            }
        }
        Some(shards)
    }

    pub fn set_members(&mut self, members: Arc<Vec<NodeInfo>>) {
        self.previous
            .retain(|previous| previous.replaced_at.elapsed() < LOADING_PERIOD);
        let previous_members = std::mem::replace(&mut self.members, members);
        if previous_members != self.members {
            let shard_maps = std::mem::take(&mut self.shard_maps);
            // The first member lists of a starting node say nothing about loaded shards.
            if self.has_caught_up {
                self.previous.push(PreviousPlacement {
                    members: previous_members,
                    shard_maps,
                    replaced_at: Instant::now(),
                });
            }
        }
    }

    /// Places all shards for `shard_bits`, unless they already are. Returns those on `node`.
    pub fn place_own_shards(&mut self, shard_bits: u8, node: &NodeInfo) -> Vec<Shard> {
        let shard_map = self
            .shard_maps
            .entry(shard_bits)
            .or_insert_with(|| Arc::new(ShardMap::new(shard_bits, &self.members, node)));
        shard_map.own_shards.clone()
    }

    /// Returns the shards of `state` that are placed on this node.
    pub fn list_assigned_shards(&self, state: &VersionState) -> Vec<Arc<LocalShard>> {
        let is_assigned = |local: &&Arc<LocalShard>| {
            local.paths == state.paths
                && local.shard.bits == state.manifest.shard_bits
                && self
                    .find_rank(local.shard, local.resources.context.cluster.node())
                    .is_some()
        };
        self.local_shards
            .values()
            .filter(is_assigned)
            .cloned()
            .collect()
    }

    /// Returns how many of this node's shards lack the active version; `None` if there is none.
    pub fn count_lagging_shards(&self) -> Option<usize> {
        let active = self.active.as_ref()?;
        Some(
            self.list_assigned_shards(active)
                .iter()
                .filter(|local| !local.covers_version(active.manifest.version))
                .count(),
        )
    }

    /// Returns whether the first load of the shards is still making progress.
    pub fn is_loading(&self) -> bool {
        let is_pending = |active: &Arc<VersionState>| {
            self.list_assigned_shards(active).iter().any(|local| {
                !local.covers_version(active.manifest.version)
                    && !local
                        .signals
                        .has_failed
                        .load(std::sync::atomic::Ordering::Relaxed)
            })
        };
        !self.has_caught_up && self.active.as_ref().is_none_or(is_pending)
    }

    pub fn find_rank(&self, shard: Shard, node: &NodeInfo) -> Option<usize> {
        self.list_replicas(shard)
            .iter()
            .position(|index| self.members[*index].id == node.id)
    }
}

#[cfg(test)]
mod tests {
    use lakeseek_types::Roles;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_joining_node_is_advertised_after_the_loading_period() {
        let build_node = |id| NodeInfo {
            id,
            url: String::new(),
            rpc_address: String::new(),
            zone: String::new(),
            roles: Roles::ALL,
        };
        let mut placement = Placement {
            members: Arc::new((0..3).map(build_node).collect()),
            has_caught_up: true,
            ..Placement::default()
        };
        let mut count_shards_of_last_node = |node_count: usize| {
            placement.set_members(Arc::new((0..node_count as u64).map(build_node).collect()));
            placement.place_own_shards(5, &build_node(0));
            let shards = placement.list_established_replicas(5).unwrap();
            assert!(shards.iter().all(|replicas| !replicas.is_empty()));
            shards
                .iter()
                .filter(|replicas| replicas.contains(&(node_count - 1)))
                .count()
        };
        assert_eq!(count_shards_of_last_node(3), 32);
        assert_eq!(count_shards_of_last_node(4), 0);
        tokio::time::advance(LOADING_PERIOD).await;
        assert!(count_shards_of_last_node(4) > 16);
        for node_count in [5, 6, 6] {
            assert_eq!(count_shards_of_last_node(node_count), 0);
            tokio::time::advance(LOADING_PERIOD * 3 / 5).await;
        }
        assert!(count_shards_of_last_node(6) > 0);
    }
}
