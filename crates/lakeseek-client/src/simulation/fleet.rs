//! Simulated nodes. They eject themselves by the real rule; the rest is a model of `bench ravel`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, Response, StatusCode};
use lakeseek_types::node_ejection::{NodeEjection, NodeLoad, PeerSummary};
use lakeseek_types::outliers::OutcomeCounts;
use lakeseek_types::wire::{IndexRouting, Topology, headers};
use lakeseek_types::{KeyType, NodeInfo, Roles};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::machine::{Machine, draw_exponential};
use crate::random::{draw_fraction, draw_index};

pub(super) const INDEX_NAME: &str = "history";
pub(super) const ZONE_COUNT: usize = 3;
pub(super) const LATENCY_TARGET_MS: f64 = 60.0;
const ONE_WAY_MS: f64 = 1.1;
/// The CPU time of a lookup before and after its read, the kernel's included.
const REQUEST_COST_MS: f64 = 0.5;
const ANSWER_COST_MS: f64 = 1.45;
/// For each end of a remote probe or a health check.
const MESSAGE_COST_MS: f64 = 0.2;
/// For each end of a forwarded answer.
const TRANSFER_COST_MS: f64 = 0.3;
const MAX_QUEUE_DELAY_MS: f64 = 50.0;
const PEER_COUNT: usize = 8;
const SAMPLES_PER_INTERVAL: usize = 16;

pub(super) struct SimulatedNode {
    pub machine: Machine,
    pub is_frozen: bool,
    pub store_latency_factor: f64,
    ejection: NodeEjection,
    load: NodeLoad,
    last_busy_time: f64,
    counts: OutcomeCounts,
    last_counts: OutcomeCounts,
}

/// What the nodes have done.
#[derive(Clone, Default)]
pub(super) struct FleetCounts {
    pub lookup_counts: Vec<u64>,
    pub remote_probe_count: u64,
    pub forwarded_count: u64,
    pub ejection_count: u64,
}

pub(super) struct Fleet {
    start: Instant,
    pub nodes: Vec<Mutex<SimulatedNode>>,
    replicas: Vec<Vec<usize>>,
    topology: Bytes,
    pub counts: Mutex<FleetCounts>,
}

pub(super) fn get_zone(node_index: usize) -> usize {
    node_index % ZONE_COUNT
}

pub(super) fn build_url(node_index: usize) -> String {
    format!("http://{node_index}")
}

impl Fleet {
    /// In each zone, a node has contiguous ranges, as placement gives it.
    pub fn new(node_count: usize) -> Arc<Self> {
        let range_count = (4 * node_count).next_power_of_two();
        let list_replicas = |range: usize| {
            let first = range * (node_count / ZONE_COUNT) / range_count * ZONE_COUNT;
            Vec::from_iter(first..first + ZONE_COUNT)
        };
        let replicas = Vec::from_iter((0..range_count).map(list_replicas));
        let describe_node = |index| NodeInfo {
            id: index as u64,
            url: build_url(index),
            rpc_address: String::new(),
            zone: get_zone(index).to_string(),
            roles: Roles::ALL,
        };
        let routing = IndexRouting {
            key_type: KeyType::Long,
            key_types: Default::default(),
            shard_bits: range_count.ilog2() as u8,
            replicas: replicas.clone(),
        };
        let topology = Topology {
            nodes: (0..node_count).map(describe_node).collect(),
            indexes: [(INDEX_NAME.into(), routing)].into(),
        };
        let create_node = |_| SimulatedNode {
            machine: Machine::default(),
            is_frozen: false,
            store_latency_factor: 1.0,
            ejection: NodeEjection::default(),
            load: NodeLoad::default(),
            last_busy_time: 0.0,
            counts: OutcomeCounts::default(),
            last_counts: OutcomeCounts::default(),
        };
        Arc::new(Self {
            start: Instant::now(),
            nodes: (0..node_count).map(create_node).map(Mutex::new).collect(),
            replicas,
            topology: serde_json::to_vec(&topology).unwrap().into(),
            counts: Mutex::new(FleetCounts {
                lookup_counts: vec![0; node_count],
                ..FleetCounts::default()
            }),
        })
    }

    pub fn get_time(&self) -> f64 {
        self.start.elapsed().as_secs_f64() * 1e3
    }

    /// Timers have a resolution of 1 ms, so callers keep the exact time themselves.
    pub async fn wait_until(&self, time: f64) {
        sleep_until(self.start + Duration::from_millis(time.round() as u64)).await;
    }

    fn run_work(&self, index: usize, time: f64, cost_ms: f64) -> f64 {
        self.nodes[index].lock().machine.run_work(time, cost_ms)
    }

    /// Returns the response of node `index`, and the time of its arrival. `key_hash` is that of a lookup.
    pub async fn answer_request(
        &self,
        index: usize,
        path: &str,
        key_hash: Option<usize>,
    ) -> (Response<Bytes>, f64) {
        if self.nodes[index].lock().is_frozen {
            std::future::pending::<()>().await;
        }
        let (arrival, mut response) = (self.get_time() + ONE_WAY_MS, Response::default());
        let queue_delay = self.nodes[index].lock().machine.get_queue_delay(arrival);
        let end = match key_hash {
            Some(_) if queue_delay > MAX_QUEUE_DELAY_MS => {
                let node = &mut *self.nodes[index].lock();
                node.counts = node.counts + OutcomeCounts::from_outcome(true);
                *response.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
                *response.body_mut() = r#"{"error":{"code":"overloaded","message":""}}"#.into();
                let value = HeaderValue::from_static("true");
                response.headers_mut().insert(headers::SHEDDING, value);
                node.machine.run_work(arrival, MESSAGE_COST_MS)
            }
            Some(key_hash) => self.answer_or_forward(index, key_hash, arrival).await,
            None => self.run_work(index, arrival, MESSAGE_COST_MS),
        };
        if path == "/v1/topology" {
            *response.body_mut() = self.topology.clone();
        }
        let (node, map) = (self.nodes[index].lock(), response.headers_mut());
        map.insert(headers::NODE_ID, index.into());
        let percent = node.load.compute_reported_percent();
        map.insert(headers::UTILIZATION, percent.into());
        if node.ejection.is_ejected() {
            map.insert(headers::NODE_STATE, HeaderValue::from_static("ejected"));
        }
        (response, end + ONE_WAY_MS)
    }

    fn list_peers(&self, index: usize) -> impl Iterator<Item = usize> {
        let others = (index + 1..self.nodes.len()).chain(0..index);
        let in_own_zone = move |peer: &usize| get_zone(*peer) == get_zone(index);
        let other_zones = others.clone().filter(move |peer| !in_own_zone(peer));
        (other_zones.chain(others.filter(in_own_zone))).take(PEER_COUNT)
    }

    fn is_serving(&self, index: usize) -> bool {
        let node = self.nodes[index].lock();
        !node.is_frozen && !node.ejection.is_ejected()
    }

    async fn answer_or_forward(&self, index: usize, key_hash: usize, arrival: f64) -> f64 {
        let peers = Vec::from_iter(
            match self.is_serving(index) {
                true => None,
                false => Some(self.list_peers(index).filter(|peer| self.is_serving(*peer))),
            }
            .into_iter()
            .flatten(),
        );
        let Some(&peer) = peers.get(draw_index(peers.len())) else {
            return self.run_lookup(index, key_hash, arrival).await;
        };
        self.counts.lock().forwarded_count += 1;
        let time = self.run_work(index, arrival, MESSAGE_COST_MS) + ONE_WAY_MS;
        self.wait_until(time).await;
        let time = self.run_lookup(peer, key_hash, time).await + ONE_WAY_MS;
        self.wait_until(time).await;
        self.run_work(index, time, 2.0 * TRANSFER_COST_MS)
    }

    /// Returns when the answer is complete.
    async fn run_lookup(&self, index: usize, key_hash: usize, arrival: f64) -> f64 {
        let mut time = self.run_work(index, arrival, REQUEST_COST_MS);
        let replicas = &self.replicas[key_hash % self.replicas.len()];
        self.counts.lock().lookup_counts[index] += 1;
        if !replicas.contains(&index) {
            self.counts.lock().remote_probe_count += 1;
            time = self.run_work(index, time, MESSAGE_COST_MS) + ONE_WAY_MS;
            self.wait_until(time).await;
            time = self.run_remote_probe(get_zone(index), replicas, time) + ONE_WAY_MS;
        }
        // The faster of two reads.
        let read_ms = 15.0 + 25.0 * draw_fraction().min(draw_fraction());
        let tail_ms = 200.0 * f64::from(draw_fraction() < 0.002);
        time += (read_ms + tail_ms) * self.nodes[index].lock().store_latency_factor;
        self.wait_until(time).await;
        let end = self.run_work(index, time, ANSWER_COST_MS * (0.5 + draw_exponential(0.5)));
        let node = &mut *self.nodes[index].lock();
        node.counts = node.counts + OutcomeCounts::from_outcome(end - arrival > LATENCY_TARGET_MS);
        end
    }

    /// Asks the replica in `zone`, and the next one if that takes three round trips.
    fn run_remote_probe(&self, zone: usize, replicas: &[usize], time: f64) -> f64 {
        let (mut end, mut start) = (f64::INFINITY, time);
        for offset in 0..replicas.len() {
            let replica = replicas[(zone + offset) % replicas.len()];
            if start < end && !self.nodes[replica].lock().is_frozen {
                end = end.min(self.run_work(replica, start, MESSAGE_COST_MS));
                start += 6.0 * ONE_WAY_MS;
            }
        }
        end
    }

    /// Adds `core_count` cores of other work to each node, in the next `duration_ms`.
    pub fn add_background_work(&self, core_count: f64, duration_ms: f64) {
        for index in 0..self.nodes.len() {
            self.run_work(index, self.get_time(), core_count * duration_ms);
        }
    }

    /// Does what a node does every 100 ms.
    pub fn sample_utilization(&self) {
        let time = self.get_time();
        for node in &self.nodes {
            let node = &mut *node.lock();
            let busy_time = node.machine.get_busy_time(time);
            let delay_ms = node.machine.run_work(time, 0.01) - time;
            let busy_share = (busy_time - node.last_busy_time) / 100.0;
            node.load.record_sample(
                busy_share,
                busy_share * node.machine.stolen_share,
                delay_ms / LATENCY_TARGET_MS,
            );
            node.last_busy_time = busy_time;
        }
    }

    /// Does what a node does after each interval of the outlier rule.
    pub fn compare_nodes(self: &Arc<Self>) {
        for node in &self.nodes {
            let node = &mut *node.lock();
            node.last_counts = std::mem::take(&mut node.counts);
        }
        for index in (0..self.nodes.len()).filter(|index| !self.nodes[*index].lock().is_frozen) {
            let mut peers = PeerSummary::default();
            peers.node_count = self.nodes.len();
            for peer_index in self.list_peers(index) {
                let peer = self.nodes[peer_index].lock();
                peers.peer_count += 1;
                if peer.ejection.is_ejected() {
                    peers.ejected_count += 1;
                    peers.preceding_ejected_count += usize::from(peer_index < index);
                } else if !peer.is_frozen {
                    peers.add_report(peer.last_counts, peer.load);
                }
            }
            let node = &mut *self.nodes[index].lock();
            let was_ejected = node.ejection.is_ejected();
            (node.ejection).record_interval(
                node.last_counts,
                node.load,
                &peers,
                self.start.elapsed(),
            );
            if node.ejection.is_ejected() {
                self.counts.lock().ejection_count += u64::from(!was_ejected);
                tokio::spawn(self.clone().run_sample_lookups(index));
            }
        }
    }

    async fn run_sample_lookups(self: Arc<Self>, index: usize) {
        let start = self.get_time();
        let run_sample = async |step| {
            let time = start + (step * 200 / SAMPLES_PER_INTERVAL) as f64;
            self.wait_until(time).await;
            let key_hash = draw_index(self.replicas.len());
            self.run_lookup(index, key_hash, time).await
        };
        futures::future::join_all((0..SAMPLES_PER_INTERVAL).map(run_sample)).await;
    }
}
