//! Chooses the nodes for a key. Any node answers any key, so routing affects speed only.
//!
//! Each key has one sequence of nodes: its shard's replicas, then the nodes that follow the shard's
//! first replica in the topology. A cold key goes to the first, whose cache then holds it. A hot key
//! goes to a prefix whose length grows with the key's share of the lookups.
//!
//! A client that knows its zone applies this to the nodes of that zone, and separately to the others,
//! which get a lookup only if its node in the zone is unavailable, avoided or busy.
//!
//! Ranges are contiguous, so a node shares all its keys with a few replicas. Each key therefore also has
//! a *substitute*: a replica of another range, which probes remotely. The substitutes of one node's keys
//! are all the other nodes of its zone.
//!
//! The Python and TypeScript clients have the same policy. `clients/routing-vectors.json` holds
//! the cases that all three must pass.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use http::HeaderValue;
use lakeseek_types::wire::{IndexRouting, Topology};
use smallvec::SmallVec;

use crate::balancing::{
    CROSS_ZONE_WEIGHT, Candidate, IDLE_UTILIZATION, REPLICA_WEIGHT, SUBSTITUTE_WEIGHT,
    select_candidate, should_skip_node,
};
use crate::node::Node;
use crate::random::draw_index;
use crate::transport::Transport;
use crate::zone::{Zones, build_zones};

const KEY_COUNTER_COUNT: usize = 8192;
/// Key counters are halved when their sum reaches this.
const FREQUENCY_WINDOW: usize = 2 * KEY_COUNTER_COUNT;
/// Lower counts can come from hash collisions of cold keys.
const MIN_HOT_COUNT: usize = 16;
/// A hot key adds at most the reciprocal of this of the mean load to each of its nodes.
const SPREAD_FACTOR: usize = 2;
/// In a smaller zone, the lookups of a missing node would overload its substitutes.
const MIN_SUBSTITUTION_NODE_COUNT: usize = 5;
/// Odd and large, so that a key's possible substitutes have ranges far from each other.
const SUBSTITUTE_STEP: usize = 40_503;
/// The nodes, besides a key's own, that one selection considers.
const SAMPLE_SIZE: usize = 8;

pub(crate) type NodeList = SmallVec<[Arc<Node>; 4]>;

/// Estimates each key's share of the recent lookups.
pub(crate) struct KeyFrequencies {
    counters: Box<[AtomicUsize]>,
    lookup_count: AtomicUsize,
}

impl KeyFrequencies {
    pub fn new() -> Self {
        Self {
            counters: (0..KEY_COUNTER_COUNT).map(|_| 0.into()).collect(),
            lookup_count: 0.into(),
        }
    }

    /// Counts a lookup, and returns over which share of the nodes to spread its key.
    fn record_lookup(&self, key_hash: usize) -> f64 {
        let key_count = self.counters[key_hash % KEY_COUNTER_COUNT].fetch_add(1, Relaxed) + 1;
        let lookup_count = self.lookup_count.fetch_add(1, Relaxed) + 1;
        if lookup_count.is_multiple_of(FREQUENCY_WINDOW) {
            self.lookup_count.fetch_sub(FREQUENCY_WINDOW / 2, Relaxed);
            for counter in &self.counters {
                counter.store(counter.load(Relaxed) / 2, Relaxed);
            }
        }
        if key_count <= MIN_HOT_COUNT {
            return 0.0;
        }
        ((SPREAD_FACTOR * key_count) as f64 / lookup_count as f64).min(1.0)
    }
}

/// What the topology and the recent lookups say about one key.
struct KeyRoute<'a> {
    /// The positions in the topology of its shard's replicas.
    replicas: &'a [usize],
    /// Selects the first replica.
    rotation: usize,
    /// The share of the nodes over which the key is spread.
    node_share: f64,
}

/// An immutable view of the cluster.
#[derive(Default)]
pub(crate) struct RoutingTable {
    /// The topology's `ETag`.
    pub tag: Option<HeaderValue>,
    pub seed_nodes: Vec<Arc<Node>>,
    /// In the topology's order; `None` for a node that must not get lookups.
    topology_nodes: Vec<Option<Arc<Node>>>,
    pub serving_nodes: Vec<Arc<Node>>,
    /// The serving nodes in the client's zone, if there are other zones.
    local_nodes: Vec<Arc<Node>>,
    zones: Zones,
    /// The last nodes that left the topology. A node that is cut off lists only itself.
    former_nodes: Vec<Arc<Node>>,
    indexes: BTreeMap<String, IndexRouting>,
}

impl RoutingTable {
    pub fn new(seed_urls: &[String], transport: &Arc<Transport>) -> Self {
        let create_node = |url: &String| Node::new(url, None, transport);
        Self {
            seed_nodes: seed_urls.iter().map(create_node).collect(),
            ..Self::default()
        }
    }

    /// Returns the table for `topology`. Known nodes keep their connections and state.
    pub fn apply_topology(
        &self,
        topology: Topology,
        own_zone: Option<&str>,
        transport: &Arc<Transport>,
    ) -> Self {
        let known_nodes = self.serving_nodes.iter().chain(&self.seed_nodes);
        let known_nodes: HashMap<_, _> = known_nodes.map(|node| (&*node.url, node)).collect();
        // Behind a proxy that terminates TLS, nodes advertise plaintext URLs, which get no token.
        let uses_tls = |url: &str| url.starts_with("https:");
        let requires_tls = self.seed_nodes.iter().any(|node| uses_tls(&node.url));
        let topology_nodes = Vec::from_iter(topology.nodes.iter().map(|info| {
            let is_usable = info.roles.serve && uses_tls(&info.url) == requires_tls;
            is_usable.then(|| match known_nodes.get(info.url.trim_end_matches('/')) {
                Some(node) if node.expected_id.is_none_or(|id| id == info.id) => Arc::clone(node),
                _ => {
                    let node = Node::new(&info.url, Some(info.id), transport);
                    if !self.serving_nodes.is_empty() {
                        node.begin_slow_start(Duration::ZERO);
                    }
                    node
                }
            })
        }));
        let zones = build_zones(&topology.nodes, own_zone, &self.zones);
        for (node, info) in topology_nodes.iter().zip(&topology.nodes) {
            if let Some(node) = node {
                node.zone.store(zones.get(&info.zone).cloned());
            }
        }
        let serving_nodes = Vec::from_iter(topology_nodes.iter().flatten().cloned());
        let local_nodes = serving_nodes.iter().filter(|node| node.is_local());
        let listed_urls: HashSet<_> = topology_nodes
            .iter()
            .flatten()
            .map(|node| &node.url)
            .collect();
        let former_nodes = self
            .serving_nodes
            .iter()
            .chain(&self.former_nodes)
            .filter(|node| node.expected_id.is_some() && !listed_urls.contains(&node.url));
        Self {
            former_nodes: former_nodes.take(SAMPLE_SIZE).cloned().collect(),
            tag: None,
            seed_nodes: self.seed_nodes.clone(),
            local_nodes: local_nodes.cloned().collect(),
            serving_nodes,
            zones,
            topology_nodes,
            indexes: topology.indexes,
        }
    }

    /// Returns the available nodes that should get the key, best first, if the index is known.
    pub fn list_preferred_nodes(
        &self,
        index: &str,
        key_parts: &[String],
        frequencies: &KeyFrequencies,
    ) -> Option<NodeList> {
        let routing = self.indexes.get(index)?;
        let key_hash = routing
            .build_key_codec()
            .parse_key(key_parts)
            .ok()?
            .bucket_hash() as usize;
        let shard_count = routing.replicas.len();
        let replicas = &routing.replicas[key_hash.checked_rem(shard_count)?];
        let route = KeyRoute {
            replicas,
            rotation: key_hash / shard_count,
            node_share: frequencies.record_lookup(key_hash),
        };
        let (mut local_nodes, local_fallback) = self.list_candidates(&route, true);
        let (mut nodes, fallback) = self.list_candidates(&route, false);
        if !local_nodes.is_empty() {
            nodes.insert(0, local_nodes.remove(0));
            nodes.extend(local_nodes);
        }
        if let Some(node) = self.select_first_node(routing, &route, &nodes) {
            nodes.retain(|other| !Arc::ptr_eq(other, &node));
            nodes.insert(0, node);
        }
        // The second attempt leaves the zone, which may have failed as a whole.
        if let Some(index @ 2..) = nodes.iter().position(|node| !node.is_local()) {
            nodes.swap(1, index);
        }
        // A shard has one fallback node, so that no other loads it from the index store.
        nodes.extend(fallback.or(local_fallback).cloned());
        Some(nodes)
    }

    /// Selects among `own_nodes`, which are the key's available ones, and its substitute. Returns `None`
    /// if all are avoided.
    fn select_first_node(
        &self,
        routing: &IndexRouting,
        route: &KeyRoute,
        own_nodes: &[Arc<Node>],
    ) -> Option<Arc<Node>> {
        let mut local_replicas = (route.replicas.iter()).filter_map(|it| self.get_node(*it, true));
        let is_local = local_replicas.any(|node| node.is_zone_responsive());
        let get_weight = |node: &Node| match node.is_local() == is_local {
            true => REPLICA_WEIGHT,
            false => CROSS_ZONE_WEIGHT,
        };
        let usable_nodes = own_nodes.iter().filter(|node| !node.should_be_avoided());
        let mut candidates: SmallVec<[Candidate; 6]> =
            usable_nodes.map(|node| (node, get_weight(node))).collect();
        let first_replica = (candidates.first()).filter(|(node, _)| node.is_local() == is_local);
        let is_replaced = first_replica.is_none()
            && is_local
            && self.local_nodes.len() >= MIN_SUBSTITUTION_NODE_COUNT;
        if !own_nodes.is_empty()
            && first_replica.is_none_or(|(node, _)| node.get_utilization() > IDLE_UTILIZATION)
            && let Some(node) = self.find_substitute(routing, route, own_nodes, is_local)
        {
            let index = if is_replaced { 0 } else { candidates.len() };
            candidates.insert(index, (node, SUBSTITUTE_WEIGHT));
        }
        select_candidate(&candidates).cloned()
    }

    /// Returns a usable replica of another range, inside or outside the client's zone.
    fn find_substitute(
        &self,
        routing: &IndexRouting,
        route: &KeyRoute,
        own_nodes: &[Arc<Node>],
        is_local: bool,
    ) -> Option<&Arc<Node>> {
        let find_replica = |step: usize| {
            let range = (route.rotation + step * SUBSTITUTE_STEP) % routing.replicas.len();
            rotate_slice(&routing.replicas[range][..], route.rotation + step)
                .find_map(|position| self.get_node(*position, is_local))
        };
        (0..SAMPLE_SIZE).filter_map(find_replica).find(|node| {
            !own_nodes.iter().any(|other| Arc::ptr_eq(other, node))
                && node.is_available()
                && !node.should_be_avoided()
        })
    }

    fn get_node(&self, position: usize, is_local: bool) -> Option<&Arc<Node>> {
        let node = self.topology_nodes.get(position)?.as_ref();
        node.filter(|node| node.is_local() == is_local)
    }

    /// Returns the key's available nodes inside or outside the client's zone, and
    /// the node that follows them in the key's sequence.
    fn list_candidates(&self, route: &KeyRoute, is_local: bool) -> (NodeList, Option<&Arc<Node>>) {
        let get_node = |position| self.get_node(position, is_local);
        let replicas = route.replicas.iter().copied().filter_map(get_node);
        let replicas: SmallVec<[_; 4]> = replicas.collect();
        let Some(&first_position) = route.replicas.first().filter(|_| !replicas.is_empty()) else {
            return (NodeList::new(), None);
        };
        let position_count = self.topology_nodes.len();
        let successors = (first_position..position_count)
            .chain(0..first_position)
            .filter(|position| !route.replicas.contains(position));
        let mut sequence = rotate_slice(&replicas, route.rotation)
            .copied()
            .chain(successors.filter_map(get_node));

        let node_count = match is_local {
            true => self.local_nodes.len(),
            false => self.serving_nodes.len() - self.local_nodes.len(),
        };
        let spread = ((route.node_share * node_count as f64).ceil() as usize).max(1);
        let own_nodes: SmallVec<[_; 16]> =
            sequence.by_ref().take(spread.max(replicas.len())).collect();
        let mut nodes: NodeList = rotate_slice(&own_nodes, draw_index(spread))
            .take(route.replicas.len())
            .filter(|node| node.check_availability())
            .map(|node| Arc::clone(node))
            .collect();
        divert_from_backlog(&mut nodes);
        (nodes, sequence.next())
    }

    /// Selects the usable node with the fewest attempts. A configured URL is always usable.
    pub fn select_node(&self, preferred_nodes: &[Arc<Node>], tried: &[Arc<Node>]) -> Arc<Node> {
        let count_attempts = |node| tried.iter().filter(|old| Arc::ptr_eq(old, node)).count();
        let mut untried_nodes = preferred_nodes.iter().filter(|n| count_attempts(n) == 0);
        if let Some(node) = untried_nodes.find(|node| node.check_availability()) {
            return node.clone();
        }
        if tried.is_empty()
            && let Some(node) = sample_nodes(&self.local_nodes).find(|node| {
                node.check_availability() && !node.should_be_avoided() && !should_skip_node(node)
            })
        {
            return node.clone();
        }
        let mut candidates = self.sample_available_nodes();
        let discovered_count = candidates.len();
        candidates.extend(rotate_slice(
            &self.seed_nodes,
            draw_index(self.seed_nodes.len()),
        ));
        if tried.len() >= 2 {
            candidates.extend(
                self.former_nodes
                    .iter()
                    .filter(|node| node.check_availability()),
            );
        }
        // After several failures, the route to all advertised addresses may be down.
        let first_index = if tried.len() < 2 { 0 } else { discovered_count };
        rotate_slice(&candidates, first_index)
            .min_by_key(|node| {
                let is_usable = node.check_availability() && !node.is_window_full();
                count_attempts(node) + usize::from(!is_usable)
            })
            .map(|node| Arc::clone(node))
            .expect("a routing table has at least one seed node")
    }

    /// Also starts a health check of each sampled node that is unavailable.
    pub fn sample_available_nodes(&self) -> Vec<&Arc<Node>> {
        sample_nodes(&self.serving_nodes)
            .filter(|node| node.check_availability())
            .collect()
    }
}

/// Leaves the first node while it has over a quarter more requests in flight than another. A queue
/// shows there within milliseconds, and in the reported utilization only after seconds.
fn divert_from_backlog(nodes: &mut [Arc<Node>]) {
    let get_count = |node: &Arc<Node>| node.in_flight_count.load(Relaxed);
    if let Some((lowest_count, index)) = nodes.iter().map(get_count).zip(0..).min()
        && get_count(&nodes[0]) > lowest_count * 5 / 4 + 2
    {
        nodes.swap(0, index);
    }
}

fn sample_nodes(nodes: &[Arc<Node>]) -> impl Iterator<Item = &Arc<Node>> {
    rotate_slice(nodes, draw_index(nodes.len())).take(SAMPLE_SIZE)
}

fn rotate_slice<T>(elements: &[T], offset: usize) -> impl Iterator<Item = &T> {
    let (front, back) = elements.split_at(offset % elements.len().max(1));
    back.iter().chain(front)
}
