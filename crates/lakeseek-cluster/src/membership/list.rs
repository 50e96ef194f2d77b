//! The member list, and its replication by changes.
//!
//! A list is identified by a digest of its content, not by a counter, so a new coordinator can send
//! changes to nodes that last heard from the old one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lakeseek_types::{NodeId, NodeInfo};
use serde::{Deserialize, Serialize};

const MAX_LOG_LENGTH: usize = 2048;

/// Turns one list into another.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ListUpdate {
    /// Whether `nodes` is the whole list.
    is_complete: bool,
    nodes: Vec<NodeInfo>,
    removed_ids: Vec<NodeId>,
}

#[derive(Clone, Default)]
pub(super) struct MemberList {
    nodes: BTreeMap<NodeId, NodeInfo>,
    digest: u64,
    /// Each change's preceding digest and the id that it affected, oldest first.
    log: VecDeque<(u64, NodeId)>,
}

impl MemberList {
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn nodes(&self) -> &BTreeMap<NodeId, NodeInfo> {
        &self.nodes
    }

    pub fn insert(&mut self, node: NodeInfo) {
        self.set_entry(node.id, Some(node));
    }

    pub fn remove(&mut self, id: NodeId) {
        self.set_entry(id, None);
    }

    fn set_entry(&mut self, id: NodeId, node: Option<NodeInfo>) {
        if self.nodes.get(&id) == node.as_ref() {
            return;
        }
        if self.log.len() == MAX_LOG_LENGTH {
            self.log.pop_front();
        }
        self.log.push_back((self.digest, id));
        for changed in self.nodes.remove(&id).iter().chain(&node) {
            let bytes = postcard::to_stdvec(changed).expect("NodeInfo is serializable");
            self.digest ^= xxhash_rust::xxh3::xxh3_64(&bytes);
        }
        self.nodes.extend(node.map(|node| (id, node)));
    }

    /// Returns what a holder of the list with `digest` needs to reach this list.
    pub fn compute_update(&self, digest: u64) -> ListUpdate {
        let mut update = ListUpdate::default();
        if digest == self.digest {
            return update;
        }
        let Some(start) = self
            .log
            .iter()
            .rposition(|(preceding, _)| *preceding == digest)
        else {
            return ListUpdate {
                is_complete: true,
                nodes: self.nodes.values().cloned().collect(),
                ..update
            };
        };
        let changed_ids: BTreeSet<_> = self.log.range(start..).map(|(_, id)| *id).collect();
        for id in changed_ids {
            match self.nodes.get(&id) {
                Some(node) => update.nodes.push(node.clone()),
                None => update.removed_ids.push(id),
            }
        }
        update
    }

    pub fn apply_update(&mut self, mut update: ListUpdate) {
        if update.is_complete {
            let listed_ids: BTreeSet<_> = update.nodes.iter().map(|node| node.id).collect();
            update
                .removed_ids
                .extend(self.nodes.keys().filter(|id| !listed_ids.contains(id)));
        }
        update
            .removed_ids
            .into_iter()
            .for_each(|id| self.remove(id));
        update.nodes.into_iter().for_each(|node| self.insert(node));
    }
}

#[cfg(test)]
mod tests {
    use lakeseek_types::Roles;

    use super::*;

    fn build_node(id: NodeId, zone: &str) -> NodeInfo {
        NodeInfo {
            id,
            url: String::new(),
            rpc_address: String::new(),
            zone: zone.into(),
            roles: Roles::ALL,
        }
    }

    #[test]
    fn known_digest_gets_changes_and_unknown_digest_gets_the_whole_list() {
        let mut source = MemberList::default();
        (0..100).for_each(|id| source.insert(build_node(id, "a")));
        let lagging = source.clone();
        let mut unrelated = MemberList::default();
        unrelated.insert(build_node(500, "a"));
        source.remove(3);
        source.insert(build_node(4, "b"));
        for (mut list, expected_node_count) in [(lagging, 1), (unrelated, 99)] {
            let update = source.compute_update(list.digest());
            assert_eq!(update.nodes.len(), expected_node_count);
            list.apply_update(update);
            assert_eq!(list.nodes(), source.nodes());
            assert_eq!(source.compute_update(list.digest()), ListUpdate::default());
        }
    }
}
