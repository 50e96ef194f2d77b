//! The assignment of hash ranges to nodes, which all indexes share.
//!
//! The positions of keys are divided into a power of two of equal ranges, a few for each node. An
//! index's shards subdivide them, so a split moves nothing. Each table is derived from the previous
//! one by the fewest moves that balance it. A node that has left the member list stays an owner
//! until [`super::absences`] expires it, or a new node of its zone replaces it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};

use lakeseek_types::{NodeId, NodeInfo, StoredFormat};
use serde::{Deserialize, Serialize};

/// The leader splits each index into at least as many shards for each serving node.
const MIN_RANGES_PER_NODE: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub node_id: NodeId,
    pub zone: String,
}

impl From<&NodeInfo> for Owner {
    fn from(node: &NodeInfo) -> Self {
        Self {
            node_id: node.id,
            zone: node.zone.clone(),
        }
    }
}

/// Returns the owners that the serving nodes of `members` are or will become.
pub(crate) fn list_present_owners(members: &[NodeInfo]) -> Vec<Owner> {
    let servers = members.iter().filter(|node| node.roles.serve);
    servers.map(Owner::from).collect()
}

/// The content of `cluster/placement`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RangeTable {
    /// Increases with every change.
    pub sequence: u64,
    pub owners: Vec<Owner>,
    /// The replicas of each range, as indexes into `owners`, in the order of the ranges' positions.
    pub ranges: Vec<Vec<usize>>,
}

impl StoredFormat for RangeTable {
    const MAGIC: [u8; 4] = *b"LSPL";
    const FORMAT_VERSION: u8 = 1;

    fn find_violation(&self) -> Option<&'static str> {
        let mut replicas = self.ranges.iter().flatten();
        let is_valid =
            self.ranges.len().is_power_of_two() && replicas.all(|it| *it < self.owners.len());
        (!is_valid).then_some("the range count is no power of two, or a replica has no owner")
    }
}

impl Default for RangeTable {
    fn default() -> Self {
        Self {
            sequence: 0,
            owners: Vec::new(),
            ranges: vec![Vec::new()],
        }
    }
}

impl RangeTable {
    /// Returns the table for the `present` owners, without the `expired` ones. It equals this one if
    /// nothing has to move.
    pub fn build_next(&self, present: &[Owner], expired: &[Owner], replica_count: usize) -> Self {
        let mut next = self.clone();
        if present.is_empty() {
            return next;
        }
        next.add_owners(present);
        next.remove_owners(expired);
        next.resize_ranges(present.len());
        let mut balancer = Balancer::new(&next.owners, present, &mut next.ranges);
        balancer.complete_ranges(replica_count.min(next.owners.len()));
        while balancer.balance_loads() {}
        next.sequence += u64::from(next != *self);
        next
    }

    fn add_owners(&mut self, present: &[Owner]) {
        let is_present = HashSet::<_>::from_iter(present);
        for new in present {
            // A new zone continues one that has no node left.
            let has_nodes = |zone: &str| present.iter().any(|owner| owner.zone == zone);
            if self.owners.iter().all(|owner| owner.zone != new.zone)
                && let Some(lost) = self.owners.iter().find(|it| !has_nodes(&it.zone)).cloned()
            {
                for owner in self.owners.iter_mut().filter(|it| it.zone == lost.zone) {
                    owner.zone.clone_from(&new.zone);
                }
            }
            if self.owners.contains(new) {
                continue;
            }
            let mut owners = self.owners.iter_mut();
            match owners.find(|it| it.zone == new.zone && !is_present.contains(&**it)) {
                Some(absent) => absent.node_id = new.node_id,
                None => self.owners.push(new.clone()),
            }
        }
    }

    fn remove_owners(&mut self, expired: &[Owner]) {
        let mut kept_indexes = 0..;
        let new_indexes = self
            .owners
            .iter()
            .map(|owner| match expired.contains(owner) {
                true => None,
                false => kept_indexes.next(),
            });
        let new_indexes = Vec::from_iter(new_indexes);
        self.owners.retain(|owner| !expired.contains(owner));
        for replicas in &mut self.ranges {
            *replicas = Vec::from_iter(replicas.iter().filter_map(|index| new_indexes[*index]));
        }
    }

    /// Ranges are joined only once the cluster has halved, because that moves replicas.
    fn resize_ranges(&mut self, node_count: usize) {
        let count_ranges =
            |node_count: usize| (MIN_RANGES_PER_NODE * node_count).next_power_of_two();
        let old_count = self.ranges.len();
        let new_count = old_count
            .min(2 * count_ranges(self.owners.len()))
            .max(count_ranges(node_count));
        let copy_range = |index: usize| self.ranges[index * old_count / new_count].clone();
        self.ranges = (0..new_count).map(copy_range).collect();
    }
}

struct Candidate {
    /// The index of the first owner in the same zone.
    zone: usize,
    is_present: bool,
    ranges: BTreeSet<usize>,
}

/// Moves replicas between owners, which it identifies by their indexes.
struct Balancer<'a> {
    owners: Vec<Candidate>,
    ranges: &'a mut [Vec<usize>],
}

impl<'a> Balancer<'a> {
    fn new(owners: &[Owner], present: &[Owner], ranges: &'a mut [Vec<usize>]) -> Self {
        let present = HashSet::<_>::from_iter(present);
        let mut owners = Vec::from_iter(owners.iter().map(|owner| Candidate {
            zone: owners.iter().take_while(|it| it.zone != owner.zone).count(),
            is_present: present.contains(owner),
            ranges: BTreeSet::new(),
        }));
        for (range, replicas) in ranges.iter().enumerate() {
            for owner in replicas {
                owners[*owner].ranges.insert(range);
            }
        }
        Self { owners, ranges }
    }

    fn get_load(&self, owner: usize) -> usize {
        self.owners[owner].ranges.len()
    }

    /// Counts the replicas of `range` in the zone of `owner`.
    fn count_zone_replicas(&self, range: usize, owner: usize) -> usize {
        let is_in_zone = |other: &&usize| self.owners[**other].zone == self.owners[owner].zone;
        self.ranges[range].iter().filter(is_in_zone).count()
    }

    /// Counts the neighbors of `range` that `owner` has.
    fn count_neighbors(&self, range: usize, owner: usize) -> isize {
        let has_range = |range: usize| {
            isize::from(self.ranges.get(range).is_some_and(|it| it.contains(&owner)))
        };
        has_range(range.wrapping_sub(1)) + has_range(range + 1)
    }

    fn count_zones(&self, owners: impl Iterator<Item = usize>) -> usize {
        BTreeSet::from_iter(owners.map(|owner| self.owners[owner].zone)).len()
    }

    /// Gives each range `replica_count` replicas, in as many zones as possible.
    fn complete_ranges(&mut self, replica_count: usize) {
        let zone_count = self.count_zones(0..self.owners.len()).min(replica_count);
        let mean_load = self.ranges.len() * replica_count / self.owners.len();
        for range in 0..self.ranges.len() {
            loop {
                let replicas = self.ranges[range].iter().copied();
                let missing_zone_count =
                    zone_count.saturating_sub(self.count_zones(replicas.clone()));
                let rank_replica = |owner: &usize| {
                    let is_absent = !self.owners[*owner].is_present;
                    (
                        self.count_zone_replicas(range, *owner),
                        is_absent,
                        self.get_load(*owner),
                    )
                };
                let has_excess = replicas.len() + missing_zone_count > replica_count;
                let Some(owner) = replicas.max_by_key(rank_replica).filter(|_| has_excess) else {
                    break;
                };
                self.ranges[range].retain(|other| *other != owner);
                self.owners[owner].ranges.remove(&range);
            }
            while self.ranges[range].len() < replica_count {
                let rank_candidate = |owner: &usize| {
                    let load = self.get_load(*owner);
                    (
                        self.count_zone_replicas(range, *owner),
                        !self.owners[*owner].is_present,
                        load >= mean_load || self.count_neighbors(range, *owner) == 0,
                        load,
                    )
                };
                let owner = (0..self.owners.len())
                    .filter(|owner| !self.ranges[range].contains(owner))
                    .min_by_key(rank_candidate)
                    .expect("replica_count is at most the number of owners");
                self.ranges[range].push(owner);
                self.owners[owner].ranges.insert(range);
            }
        }
    }

    /// Moves replicas from the most to the least loaded owners, until loads differ by at most one
    /// range or no move keeps the zones. Returns whether it moved any, which can allow more moves.
    fn balance_loads(&mut self) -> bool {
        let mut has_moved = false;
        let mut donors = Vec::from_iter(0..self.owners.len());
        while let Some(&donor) = donors.iter().min_by_key(|it| Reverse(self.get_load(**it))) {
            let mut receivers = Vec::from_iter((0..self.owners.len()).filter(|owner| {
                self.owners[*owner].is_present && self.get_load(*owner) + 1 < self.get_load(donor)
            }));
            receivers.sort_by_key(|owner| self.get_load(*owner));
            // Most receivers can be in zones to which no range of the donor may move.
            let mut is_zone_allowed = HashMap::new();
            let find_move = |receiver: usize| {
                let mut ranges = self.owners[donor].ranges.iter();
                let is_allowed = is_zone_allowed
                    .entry(self.owners[receiver].zone)
                    .or_insert_with(|| {
                        ranges.any(|range| self.keeps_zones(*range, donor, receiver))
                    });
                is_allowed.then(|| Some((receiver, self.select_range(donor, receiver)?)))?
            };
            let Some((receiver, range)) = receivers.into_iter().find_map(find_move) else {
                donors.retain(|owner| *owner != donor);
                continue;
            };
            for owner in self.ranges[range].iter_mut().filter(|it| **it == donor) {
                *owner = receiver;
            }
            self.owners[donor].ranges.remove(&range);
            self.owners[receiver].ranges.insert(range);
            has_moved = true;
        }
        has_moved
    }

    /// Returns whether `range` is in as many zones after a move from `donor` to `receiver`.
    fn keeps_zones(&self, range: usize, donor: usize, receiver: usize) -> bool {
        self.owners[donor].zone == self.owners[receiver].zone
            || self.count_zone_replicas(range, receiver) < self.count_zone_replicas(range, donor)
    }

    /// Selects the range whose move leaves `donor` and `receiver` the fewest contiguous runs.
    fn select_range(&self, donor: usize, receiver: usize) -> Option<usize> {
        let ranges = self.owners[donor].ranges.iter().copied();
        ranges
            .filter(|range| {
                !self.ranges[*range].contains(&receiver)
                    && self.keeps_zones(*range, donor, receiver)
            })
            .min_by_key(|range| {
                self.count_neighbors(*range, donor) - self.count_neighbors(*range, receiver)
            })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn create_owners(ids: std::ops::Range<u64>, zone_count: u64) -> Vec<Owner> {
        let create_owner = |node_id| Owner {
            node_id,
            zone: (node_id % zone_count).to_string(),
        };
        ids.map(create_owner).collect()
    }

    /// Returns the node ids of each of 4,096 equal parts of the positions.
    fn list_node_ids(table: &RangeTable) -> Vec<BTreeSet<NodeId>> {
        let list_ids = |part: usize| {
            let replicas = &table.ranges[part * table.ranges.len() / 4096];
            replicas
                .iter()
                .map(|it| table.owners[*it].node_id)
                .collect()
        };
        (0..4096).map(list_ids).collect()
    }

    /// Returns the parts of `list_node_ids` that a node has to load.
    fn count_moves(before: &RangeTable, after: &RangeTable) -> usize {
        let pairs = list_node_ids(before).into_iter().zip(list_node_ids(after));
        pairs.map(|(old, new)| new.difference(&old).count()).sum()
    }

    fn count_runs(table: &RangeTable) -> usize {
        let ranges = &table.ranges;
        let count_new =
            |pair: &[Vec<usize>]| pair[1].iter().filter(|it| !pair[0].contains(it)).count();
        ranges[0].len() + ranges.windows(2).map(count_new).sum::<usize>()
    }

    /// Checks the replica count, the zones, and the balance within each zone.
    fn check_table(table: &RangeTable, replica_count: usize) {
        assert_eq!(table.find_violation(), None);
        let zones = BTreeSet::from_iter(table.owners.iter().map(|owner| &owner.zone));
        for replicas in &table.ranges {
            let owners = HashSet::<_>::from_iter(replicas.iter().map(|it| &table.owners[*it]));
            assert_eq!(owners.len(), replica_count.min(table.owners.len()));
            assert_eq!(owners.len(), replicas.len());
            let used_zones = BTreeSet::from_iter(owners.iter().map(|owner| &owner.zone));
            assert_eq!(used_zones.len(), zones.len().min(replica_count));
        }
        for zone in zones {
            let owners = (0..table.owners.len()).filter(|it| table.owners[*it].zone == *zone);
            let count_ranges = |owner| table.ranges.iter().filter(|it| it.contains(&owner)).count();
            let loads = BTreeSet::from_iter(owners.map(count_ranges));
            assert!(
                loads.last().unwrap() - loads.first().unwrap() <= 1,
                "{loads:?}"
            );
        }
    }

    #[test]
    fn tables_stay_balanced_and_spread_as_nodes_join_and_expire() {
        for (zone_count, replica_count) in [(1, 3), (2, 3), (3, 3), (4, 3), (3, 2), (3, 1), (3, 5)]
        {
            let (owners, mut table) = (create_owners(0..40, zone_count), RangeTable::default());
            for node_count in (1..=40).chain((1..40).rev()) {
                let (present, expired) = owners.split_at(node_count);
                table = table.build_next(present, expired, replica_count);
                check_table(&table, replica_count);
                assert_eq!(table.build_next(present, expired, replica_count), table);
            }
        }
    }

    #[test]
    fn joining_node_moves_little_more_than_its_share() {
        let owners = create_owners(0..80, 3);
        let mut table = RangeTable::default().build_next(&owners[..50], &[], 3);
        let (mut move_count, mut share_count) = (0, 0);
        // The 65th node doubles the ranges.
        for node_count in 51..=80 {
            let next = table.build_next(&owners[..node_count], &[], 3);
            move_count += count_moves(&table, &next);
            share_count += 3 * 4096 / node_count;
            table = next;
        }
        assert!(
            move_count < share_count * 11 / 10,
            "{move_count} of {share_count}"
        );
    }

    #[test]
    fn nodes_that_join_together_get_few_contiguous_runs() {
        let owners = create_owners(0..240, 3);
        let table = RangeTable::default().build_next(&owners[..120], &[], 3);
        let doubled = table.build_next(&owners, &[], 3);
        check_table(&doubled, 3);
        assert!(count_runs(&table) <= 2 * 120, "{}", count_runs(&table));
        assert!(count_runs(&doubled) <= 5 * 240, "{}", count_runs(&doubled));
    }

    #[test]
    fn absent_owner_keeps_its_ranges_until_a_node_of_its_zone_replaces_it() {
        let mut owners = create_owners(0..9, 3);
        let table = RangeTable::default().build_next(&owners, &[], 3);
        owners.retain(|owner| owner.zone != "2");
        assert_eq!(table.build_next(&owners, &[], 3), table);
        for zone in ["2", "renamed"] {
            let (node_id, zone) = (100, zone.into());
            let present = [&owners[..], &[Owner { node_id, zone }]].concat();
            let next = table.build_next(&present, &[], 3);
            assert_eq!(next.ranges, table.ranges);
            assert_eq!(next.owners[2], present[6]);
        }
    }

    #[test]
    fn changed_replica_count_adds_or_removes_only_the_difference() {
        let owners = create_owners(0..12, 3);
        let table = RangeTable::default().build_next(&owners, &[], 2);
        let next = table.build_next(&owners, &[], 3);
        check_table(&next, 3);
        assert!(count_moves(&table, &next) < 4096 * 11 / 10);
        check_table(&next.build_next(&owners, &[], 1), 1);
    }
}
