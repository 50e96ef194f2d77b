//! Finds out whether this node is an outlier among its peers.
//!
//! A node with many misses asks a few peers for their counts, so a healthy cluster sends nothing. An
//! ejected node fails `/ready`, and forwards its lookups. Its peers then give it copies of lookups
//! that they answered in time, which it runs and discards, so it returns only once it has recovered.

mod meter;
mod monitor;
mod startup;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use lakeseek_cluster::Cluster;
use lakeseek_cluster::rpc::methods::LIST_EJECTED_METHOD;
use lakeseek_types::node_ejection::NodeLoad;
use lakeseek_types::outliers::OutcomeCounts;
use lakeseek_types::{NodeId, NodeInfo};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

pub use self::meter::Measurement;
use self::meter::MissMeter;
pub use self::monitor::start_health_monitor;
pub(super) use self::startup::StartupPhase;

/// The peers with which a node compares itself, and to which it forwards.
const MAX_PEER_COUNT: usize = 8;
/// The copies of lookups that one report can have.
const MAX_SAMPLE_COUNT: usize = 6;
/// The copies of lookups that a node runs in one interval. Enough to show a share of misses of a few
/// percent, and little load for a slow node.
const MAX_SAMPLES_PER_INTERVAL: usize = 16;
const LIST_EJECTED_TIMEOUT: Duration = Duration::from_millis(500);

/// Why a peer should get no forwarded lookups.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PeerFault {
    Silent,
    Ejected,
    Starting,
}

pub struct NodeHealth {
    meter: MissMeter,
    is_ejected: AtomicBool,
    ejection_started: Notify,
    startup_phase: watch::Sender<StartupPhase>,
    is_cold: AtomicBool,
    /// Of the last finished interval.
    last_counts: Mutex<OutcomeCounts>,
    /// The number of lookups that are still to be copied into `samples`.
    sample_demand: AtomicUsize,
    samples: Mutex<Samples>,
    /// Copies of this interval's lookups that failed with a timeout below the latency target.
    repetitions: Mutex<Vec<Vec<u8>>>,
    /// Set by a forwarded lookup, so that `peer_faults` is kept current.
    has_forwarded: AtomicBool,
    pub(super) peer_faults: watch::Sender<BTreeMap<NodeId, PeerFault>>,
}

/// Encoded lookups for an ejected peer. They hold keys, so they are dropped once no peer asks.
#[derive(Default)]
struct Samples {
    lookups: Vec<Vec<u8>>,
    last_request_time: Option<Instant>,
}

#[derive(Serialize, Deserialize)]
struct HealthReport {
    counts: OutcomeCounts,
    load: NodeLoad,
    is_ejected: bool,
    is_starting: bool,
    sample_lookups: Vec<Vec<u8>>,
}

impl NodeHealth {
    pub fn new(latency_target: Duration) -> Self {
        Self {
            meter: MissMeter::new(latency_target),
            is_ejected: false.into(),
            ejection_started: Notify::new(),
            startup_phase: watch::Sender::default(),
            is_cold: false.into(),
            last_counts: Mutex::default(),
            sample_demand: 0.into(),
            samples: Mutex::default(),
            repetitions: Mutex::default(),
            has_forwarded: false.into(),
            peer_faults: watch::Sender::default(),
        }
    }

    pub fn is_ejected(&self) -> bool {
        self.is_ejected.load(Relaxed)
    }

    /// Returns whether the node has yet to warm up, while its peers have traffic.
    pub fn is_cold(&self) -> bool {
        self.is_cold.load(Relaxed)
    }

    /// Waits for the peers' first reports.
    pub(super) async fn get_startup_phase(&self) -> StartupPhase {
        let mut phases = self.startup_phase.subscribe();
        let phase = phases.wait_for(|phase| *phase != StartupPhase::Unknown);
        *phase.await.expect("self has the sender")
    }

    /// Completes when the next ejection begins.
    pub(super) fn wait_for_ejection(&self) -> impl Future<Output = ()> {
        self.ejection_started.notified()
    }

    pub(super) fn start_measurement(&self, arrival: Instant) -> Measurement {
        self.meter.start_measurement(arrival)
    }

    pub(super) fn record_forwarding(&self) {
        self.has_forwarded.store(true, Relaxed);
    }

    /// Keeps the result of `encode_lookup` if an ejected peer has asked for lookups.
    pub(super) fn offer_sample(&self, encode_lookup: impl FnOnce() -> Vec<u8>) {
        let decrement = |count: usize| count.checked_sub(1);
        let demand = self.sample_demand.fetch_update(Relaxed, Relaxed, decrement);
        if demand.is_ok() {
            self.samples.lock().lookups.push(encode_lookup());
        }
    }

    /// Keeps the result of `encode_lookup` for the next interval, unless that has enough.
    pub(super) fn offer_repetition(&self, encode_lookup: impl FnOnce() -> Vec<u8>) {
        let mut repetitions = self.repetitions.lock();
        if repetitions.len() < MAX_SAMPLES_PER_INTERVAL {
            repetitions.push(encode_lookup());
        }
    }

    pub(super) fn get_latency_target(&self) -> Duration {
        self.meter.latency_target
    }

    fn build_report(&self, needs_samples: bool, load: NodeLoad) -> HealthReport {
        let mut sample_lookups = Vec::new();
        if needs_samples && !self.is_ejected() {
            let mut samples = self.samples.lock();
            sample_lookups = std::mem::take(&mut samples.lookups);
            samples.last_request_time = Some(Instant::now());
            self.sample_demand.store(MAX_SAMPLE_COUNT, Relaxed);
        }
        HealthReport {
            counts: *self.last_counts.lock(),
            load,
            is_ejected: self.is_ejected(),
            is_starting: self.is_cold(),
            sample_lookups,
        }
    }
}

/// Returns the serving members that follow `node` in `members`, which is sorted by id. Those of other
/// zones come first, because a fault can affect a whole zone.
pub(super) fn select_peers<'a>(members: &'a [NodeInfo], node: &NodeInfo) -> Vec<&'a NodeInfo> {
    let (front, back) = members.split_at(members.partition_point(|member| member.id <= node.id));
    let others = (back.iter().chain(front)).filter(|peer| peer.roles.serve && peer.id != node.id);
    let other_zones = others.clone().filter(|peer| peer.zone != node.zone);
    let own_zone = others.filter(|peer| peer.zone == node.zone);
    other_zones.chain(own_zone).take(MAX_PEER_COUNT).collect()
}

/// Returns the ejected and the starting nodes as far as the leader knows, or none if it does not reply.
pub(super) async fn list_unready_nodes(cluster: &Cluster) -> [Vec<NodeId>; 2] {
    let Some(leader) = cluster.get_leader() else {
        return Default::default();
    };
    let address = &leader.node.rpc_address;
    let call = (cluster.rpc()).call_typed(address, LIST_EJECTED_METHOD, &(), LIST_EJECTED_TIMEOUT);
    call.await.unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use lakeseek_types::Roles;

    use super::*;

    #[test]
    fn peers_are_the_next_serving_nodes_and_from_other_zones_first() {
        let members = Vec::from_iter((0..30).map(|id| NodeInfo {
            id,
            url: String::new(),
            rpc_address: String::new(),
            zone: (id % 3).to_string(),
            roles: Roles {
                serve: id != 1,
                index: true,
            },
        }));
        let list_ids =
            |members, node| Vec::from_iter(select_peers(members, node).iter().map(|peer| peer.id));
        assert_eq!(
            list_ids(&members, &members[24]),
            [25, 26, 28, 29, 2, 4, 5, 7]
        );
        assert_eq!(list_ids(&members[..6], &members[0]), [2, 4, 5, 3]);
    }
}
