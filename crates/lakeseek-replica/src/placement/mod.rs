//! One node's view of which nodes hold which shards of an index.
//!
//! `table` assigns ranges of keys to nodes, and `exchange` tells every node what the others have
//! loaded. Probes and clients go only to nodes that have loaded a range. A node that loses a range
//! *retains* it, and keeps it current, until its successor has loaded it.
//!
//! While a node of release 0.3.2 may be a member there is no table, and shards are placed as that
//! release expects them.

mod absences;
mod exchange;
mod table;

use std::collections::HashMap;
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;

use lakeseek_index::PositionRange;
use lakeseek_metadata::VersionState;
use lakeseek_types::{NodeId, NodeInfo, ReplicaIndexes, Shard, Version, place_shards};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::exchange::{ClusterView, LoadedRanges, PlacementExchange, handle_exchange};
use self::table::{Owner, RangeTable};
use crate::local_shard::LocalShard;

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

/// The nodes of one range, as indexes into the member list.
#[derive(Default)]
struct RangeReplicas {
    /// In the order in which they merge.
    assigned: ReplicaIndexes,
    /// Those that report the range as loaded, whether it is assigned to them or not.
    loaded: ReplicaIndexes,
}

impl RangeReplicas {
    /// Returns whether a copy in `zone` has a successor that has not loaded the range.
    fn awaits_successor(&self, zone: &str, members: &[NodeInfo]) -> bool {
        let is_in_zone = |index: &usize| members[*index].zone == zone;
        let has_zone = self.assigned.iter().any(is_in_zone);
        let mut pending = self.assigned.iter().filter(|it| !self.loaded.contains(it));
        pending.any(|index| !has_zone || is_in_zone(index))
    }

    /// Returns the assigned nodes, then those that retain the range.
    fn list_holders(&self, members: &[NodeInfo]) -> ReplicaIndexes {
        let retaining = self.loaded.iter().filter(|index| {
            !self.assigned.contains(index) && self.awaits_successor(&members[**index].zone, members)
        });
        self.assigned.iter().chain(retaining).copied().collect()
    }

    /// Returns the holders that have loaded the range, or the assigned nodes if there is none.
    fn list_serving(&self, members: &[NodeInfo]) -> ReplicaIndexes {
        let mut holders = self.list_holders(members);
        if !self.loaded.is_empty() {
            holders.retain(|index| self.loaded.contains(index));
        }
        holders
    }
}

/// The placement of all shards at one shard count.
struct ShardMap {
    /// A power of two of equal ranges, in the order of their positions. None is smaller than a shard.
    ranges: Vec<RangeReplicas>,
}

impl ShardMap {
    fn from_table(shard_bits: u8, table: &RangeTable, members: &[NodeInfo]) -> Self {
        let find_member = |owner: &Owner| {
            let index = members.binary_search_by_key(&owner.node_id, |node| node.id);
            index
                .ok()
                .filter(|index| members[*index].roles.serve && members[*index].zone == owner.zone)
        };
        let member_indexes = Vec::from_iter(table.owners.iter().map(find_member));
        let step = (table.ranges.len() >> shard_bits).max(1);
        let ranges = table.ranges.iter().step_by(step).zip(0..);
        let ranges = ranges.map(|(owners, range_index): (_, usize)| {
            let mut assigned =
                ReplicaIndexes::from_iter(owners.iter().filter_map(|it| member_indexes[*it]));
            if assigned.is_empty() {
                assigned.extend(select_substitute(range_index * step, members));
            }
            // The first replica merges, so each node is first for some of its ranges.
            let rotation = range_index % assigned.len().max(1);
            assigned.rotate_left(rotation);
            RangeReplicas {
                assigned,
                ..RangeReplicas::default()
            }
        });
        Self {
            ranges: ranges.collect(),
        }
    }

    /// Release 0.3.2 sends no reports, so every replica counts as loaded.
    fn from_members(shard_bits: u8, members: &[NodeInfo]) -> Self {
        let replicas = place_shards(shard_bits, members);
        let ranges = (0..1 << shard_bits).map(|offset| {
            let assigned = &replicas[find_shard_at(shard_bits, offset).index as usize];
            RangeReplicas {
                assigned: assigned.clone(),
                loaded: assigned.clone(),
            }
        });
        Self {
            ranges: ranges.collect(),
        }
    }

    fn get_bits(&self) -> u8 {
        self.ranges.len().ilog2() as u8
    }

    fn get_range_size(&self) -> u64 {
        1 << (32 - self.get_bits())
    }

    fn add_loaded_ranges(&mut self, member_index: usize, loaded: &[PositionRange]) {
        let size = self.get_range_size();
        for range in loaded {
            let first = u64::from(range.first).div_ceil(size);
            for index in first..(u64::from(range.last) + 1) / size {
                self.ranges[index as usize].loaded.push(member_index);
            }
        }
    }

    /// Returns the indexes of the ranges that have keys of `shard`.
    fn find_ranges(&self, shard: Shard) -> Range<usize> {
        let PositionRange { first, last } = shard.into();
        let find_range = |position| (u64::from(position) / self.get_range_size()) as usize;
        find_range(first)..find_range(last) + 1
    }

    fn get_replicas(&self, shard: Shard) -> &RangeReplicas {
        &self.ranges[self.find_ranges(shard).start]
    }
}

/// Returns the shard with `bits` that `offset` others precede in a segment.
fn find_shard_at(bits: u8, offset: usize) -> Shard {
    let index = (offset as u32)
        .reverse_bits()
        .unbounded_shr(32 - u32::from(bits));
    Shard { bits, index }
}

/// Selects the node that holds a range while all its owners are absent, by rendezvous hashing.
fn select_substitute(range_index: usize, members: &[NodeInfo]) -> Option<usize> {
    let compute_score = |id: NodeId| {
        xxh3_64(
            [id, range_index as u64]
                .map(u64::to_le_bytes)
                .as_flattened(),
        )
    };
    (0..members.len())
        .filter(|index| members[*index].roles.serve)
        .max_by_key(|index| compute_score(members[*index].id))
}

/// Sorts `shards`, and joins those that overlap or are adjacent.
pub(crate) fn join_shards(shards: impl Iterator<Item = Shard>) -> Vec<PositionRange> {
    let mut ranges = Vec::from_iter(shards.map(PositionRange::from));
    ranges.sort_by_key(|range| range.first);
    ranges.dedup_by(|next, previous| {
        let is_joined = next.first <= previous.last.saturating_add(1);
        if is_joined {
            previous.last = previous.last.max(next.last);
        }
        is_joined
    });
    ranges
}

/// Where the shards of an index are, as of the supervisor's last iteration.
#[derive(Clone, Default)]
pub(crate) struct Placement {
    pub members: Arc<Vec<NodeInfo>>,
    pub active: Option<Arc<VersionState>>,
    /// Whether this node knows its share of the shards.
    pub is_placed: bool,
    /// Whether there has been a moment without lagging shards since then.
    pub has_caught_up: bool,
    view: Arc<ClusterView>,
    /// For each value of `shard_bits` in use.
    shard_maps: HashMap<u8, Arc<ShardMap>>,
    pub local_shards: HashMap<(GenerationId, Shard), Arc<LocalShard>>,
}

impl Placement {
    /// Places the shards of `targets`, which include `active`.
    pub fn place_shards(
        &mut self,
        index_name: &str,
        (members, view): (Arc<Vec<NodeInfo>>, Arc<ClusterView>),
        active: Option<Arc<VersionState>>,
        targets: &[Arc<VersionState>],
    ) {
        let generation = active.as_deref().map(GenerationId::from);
        if members != self.members
            || !Arc::ptr_eq(&view, &self.view)
            || generation != self.active.as_deref().map(GenerationId::from)
        {
            self.shard_maps.clear();
        }
        let build_map = |shard_bits| {
            let Some(table) = view.get_table() else {
                return ShardMap::from_members(shard_bits, &members);
            };
            let mut map = ShardMap::from_table(shard_bits, table, &members);
            for (index, node) in members.iter().enumerate() {
                if let Some(loaded) = view.get_loaded_ranges(node.id, index_name)
                    && Some(loaded.generation) == generation
                {
                    map.add_loaded_ranges(index, &loaded.ranges);
                }
            }
            map
        };
        for shard_bits in targets.iter().map(|state| state.manifest.shard_bits) {
            let entry = self.shard_maps.entry(shard_bits);
            entry.or_insert_with(|| build_map(shard_bits).into());
        }
        (self.members, self.view, self.active) = (members, view, active);
    }

    /// Returns whether `node` has no share of the shards, or its share is known.
    pub fn has_share_of(&self, node: &NodeInfo) -> bool {
        let table = self.view.get_table();
        !node.roles.serve || table.is_none_or(|table| table.owners.contains(&node.into()))
    }

    /// If the supervisor has not seen the split of `shard` yet, this is the map of an ancestor.
    fn find_replicas(&self, shard: Shard) -> Option<&RangeReplicas> {
        let mut shards = successors(Some(shard), |shard| shard.parent());
        shards.find_map(|shard| Some(self.shard_maps.get(&shard.bits)?.get_replicas(shard)))
    }

    /// Returns the nodes that should get the probes of `shard`, as indexes into `members`.
    pub fn list_replicas(&self, shard: Shard) -> ReplicaIndexes {
        let replicas = self.find_replicas(shard);
        replicas.map_or_else(Default::default, |it| it.list_serving(&self.members))
    }

    /// Returns [`Self::list_replicas`] for each range of the active version, ordered like shards.
    pub fn list_routes(&self) -> Option<Vec<ReplicaIndexes>> {
        let map = self
            .shard_maps
            .get(&self.active.as_ref()?.manifest.shard_bits)?;
        let list_serving = |range| map.get_replicas(range).list_serving(&self.members);
        Some(Shard::list_all(map.get_bits()).map(list_serving).collect())
    }

    /// Returns the nodes to which `shard` is assigned, then those that retain it.
    pub fn list_holders(&self, shard: Shard) -> impl Iterator<Item = &NodeInfo> {
        let holders = self
            .find_replicas(shard)
            .map(|it| it.list_holders(&self.members));
        holders.into_iter().flatten().map(|it| &self.members[it])
    }

    pub fn is_loaded_elsewhere(&self, shard: Shard, node: &NodeInfo) -> bool {
        let mut loaded = self
            .find_replicas(shard)
            .into_iter()
            .flat_map(|it| &it.loaded);
        loaded.any(|index| self.members[*index].id != node.id)
    }

    /// Returns the index of `node` among those to which `shard` is assigned.
    pub fn find_rank(&self, shard: Shard, node: &NodeInfo) -> Option<usize> {
        let mut assigned = self.find_replicas(shard)?.assigned.iter();
        assigned.position(|index| self.members[*index].id == node.id)
    }

    /// Returns the shards with `shard_bits` that are assigned to `node`, by position.
    pub fn list_own_shards(&self, shard_bits: u8, node: &NodeInfo) -> Vec<Shard> {
        let Some(map) = self.shard_maps.get(&shard_bits) else {
            return Vec::new();
        };
        let (is_own, extra_bits) = (
            |index: &usize| self.members[*index].id == node.id,
            shard_bits - map.get_bits(),
        );
        let ranges = map.ranges.iter().enumerate();
        ranges
            .filter(|(_, replicas)| replicas.assigned.iter().any(is_own))
            .flat_map(|(index, _)| index << extra_bits..(index + 1) << extra_bits)
            .map(|offset| find_shard_at(shard_bits, offset))
            .collect()
    }

    /// Returns whether a successor of `node` has yet to load some keys of `shard`, which may have been
    /// split since.
    pub fn awaits_successor(&self, shard: Shard, node: &NodeInfo) -> bool {
        let active = self.active.as_ref();
        let map = active.and_then(|active| self.shard_maps.get(&active.manifest.shard_bits));
        map.is_some_and(|map| {
            let mut ranges = map.ranges[map.find_ranges(shard)].iter();
            ranges.any(|replicas| replicas.awaits_successor(&node.zone, &self.members))
        })
    }

    /// Returns the shards of `state` that are assigned to this node, or that it retains.
    pub fn list_assigned_shards(&self, state: &VersionState) -> Vec<Arc<LocalShard>> {
        let is_assigned = |local: &&Arc<LocalShard>| {
            local.paths == state.paths
                && local.shard.bits == state.manifest.shard_bits
                && local.assignment.borrow().rank.is_some()
        };
        self.local_shards
            .values()
            .filter(is_assigned)
            .cloned()
            .collect()
    }

    /// Returns this node's shards that `state` has split, and whose children may be served by no other
    /// copy: they have the active version, and are assigned or retained.
    pub fn list_serving_parents(&self, state: &VersionState) -> Vec<Arc<LocalShard>> {
        let Some(active) = self.active.as_ref().filter(|it| it.paths == state.paths) else {
            return Vec::new();
        };
        let is_serving = |local: &&Arc<LocalShard>| {
            let node = local.resources.context.cluster.node();
            local.paths == state.paths
                && local.shard.bits < state.manifest.shard_bits
                && local.covers_version(active.manifest.version)
                && (local.assignment.borrow().rank.is_some()
                    || self.awaits_successor(local.shard, node))
        };
        self.local_shards
            .values()
            .filter(is_serving)
            .cloned()
            .collect()
    }

    pub fn count_retained_shards(&self, node: &NodeInfo) -> usize {
        let is_retained = |local: &&Arc<LocalShard>| {
            let is_held = local.assignment.borrow().rank.is_some();
            let is_awaited = local.is_split() && self.awaits_successor(local.shard, node);
            is_held && self.find_rank(local.shard, node).is_none() || is_awaited
        };
        self.local_shards.values().filter(is_retained).count()
    }

    /// Returns this node's shards that lack the active version; `None` if there is none.
    pub fn list_lagging_shards(&self) -> Option<Vec<Arc<LocalShard>>> {
        let active = self.active.as_ref()?;
        let mut shards = self.list_assigned_shards(active);
        shards.retain(|local| !local.covers_version(active.manifest.version));
        Some(shards)
    }

    /// Returns whether the first load of the shards is still making progress.
    pub fn is_loading(&self) -> bool {
        let is_pending = |local: &Arc<LocalShard>| {
            !local
                .signals
                .has_failed
                .load(std::sync::atomic::Ordering::Relaxed)
        };
        let lagging = || self.list_lagging_shards().filter(|_| self.is_placed);
        !self.has_caught_up && lagging().is_none_or(|shards| shards.iter().any(is_pending))
    }
}
