//! The task that compares this node with its peers after each interval.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use lakeseek_cluster::EJECTED_STATUS_KEY;
use lakeseek_cluster::rpc::methods::{LIST_EJECTED_METHOD, REPORT_HEALTH_METHOD};
use lakeseek_cluster::{Cluster, FormatLevel, STARTING_STATUS_KEY};
use lakeseek_runtime::exit_on_panic;
use lakeseek_types::node_ejection::{NodeEjection, NodeLoad, PeerSummary};
use lakeseek_types::outliers::{INTERVAL, OutcomeCounts};
use lakeseek_types::{NodeId, NodeInfo};
use prometheus::{Gauge, IntGauge, register_gauge, register_int_gauge};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, timeout_at};

use super::{
    HealthReport, MAX_SAMPLES_PER_INTERVAL, NodeHealth, PeerFault, Samples, StartupPhase,
    select_peers,
};
use crate::http::SharedApi;
use crate::http::forwarding::run_sample_lookup;
use crate::http::status::check_indexes;

/// A later report counts for the next interval, as it may on a node that is short of CPU.
const REPORT_WAIT: Duration = Duration::from_millis(50);
/// The first reports also need connections.
const FIRST_REPORT_WAIT: Duration = Duration::from_millis(300);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);

static IS_EJECTED: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "lakeseek_node_ejected",
        "1 while this node is an outlier, fails /ready and forwards its lookups"
    )
    .expect("the metric name is unique")
});
static IS_ISOLATED: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "lakeseek_node_isolated",
        "1 while this node fails /ready because it cannot reach the leader, as most members can"
    )
    .expect("the metric name is unique")
});
static IS_STARTING: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "lakeseek_node_starting",
        "1 while this node loads, warms up or waits for its clients, beside peers that have traffic"
    )
    .expect("the metric name is unique")
});
static LOSS_SHARE: LazyLock<Gauge> = LazyLock::new(|| {
    register_gauge!(
        "lakeseek_node_packet_loss_ratio",
        "The share of recent calls to other nodes that needed a retransmission, without the worst peer"
    )
    .expect("the metric name is unique")
});
static SCORE: LazyLock<Gauge> = LazyLock::new(|| {
    register_gauge!(
        "lakeseek_outlier_score",
        "Rises while this node has far more late or failed lookups than its peers; 4 ejects it"
    )
    .expect("the metric name is unique")
});

struct HealthMonitor {
    api: SharedApi,
    health: Arc<NodeHealth>,
    cluster: Cluster,
    ejection: NodeEjection,
    members: watch::Receiver<Arc<Vec<NodeInfo>>>,
    /// When the current `StartupPhase` began.
    phase_start: Instant,
    calls: JoinSet<(NodeId, Option<HealthReport>)>,
    /// The peers that `calls` waits for.
    pending_ids: BTreeSet<NodeId>,
    peer_faults: BTreeMap<NodeId, PeerFault>,
}

/// Answers the peers' requests for reports, and monitors this node until it shuts down.
pub fn start_health_monitor(api: &SharedApi) {
    let (context, health) = (api.load().context.clone(), api.load().health.clone());
    let (cluster, reported_health) = (context.cluster.clone(), health.clone());
    let utilization = api.load().utilization.clone();
    let rpc = context.cluster.rpc();
    rpc.register_typed(REPORT_HEALTH_METHOD, move |needs_samples| {
        ready(Ok(
            reported_health.build_report(needs_samples, utilization.get_load())
        ))
    });
    rpc.register_typed(LIST_EJECTED_METHOD, move |()| {
        let list_ids = |key| Vec::from_iter(cluster.get_statuses(key).iter().map(|(id, _)| *id));
        ready(Ok([EJECTED_STATUS_KEY, STARTING_STATUS_KEY].map(list_ids)))
    });
    IS_EJECTED.set(0);
    IS_ISOLATED.set(0);
    let monitor = HealthMonitor {
        api: api.clone(),
        health,
        cluster: context.cluster.clone(),
        ejection: NodeEjection::default(),
        members: context.cluster.subscribe_members(),
        phase_start: Instant::now(),
        calls: JoinSet::new(),
        pending_ids: BTreeSet::new(),
        peer_faults: BTreeMap::new(),
    };
    let shutdown = context.shutdown.clone();
    tokio::spawn(exit_on_panic(
        shutdown.run_until_cancelled_owned(monitor.run_intervals()),
    ));
}

impl HealthMonitor {
    async fn run_intervals(mut self) {
        let start = Instant::now();
        let peers = self.collect_reports(false, FIRST_REPORT_WAIT).await;
        self.advance_startup(peers.counts).await;
        let mut ticks = tokio::time::interval(INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let counts = self.health.meter.finish_interval().await;
            *self.health.last_counts.lock() = counts;
            let has_forwarded = self.health.has_forwarded.swap(false, Relaxed);
            let meter = self.api.load().utilization.clone();
            meter.set_loss_share(self.cluster.rpc().estimate_loss_share());
            let load = meter.get_load();
            let is_cold = self.health.is_cold();
            let peers = if is_cold || has_forwarded || self.ejection.needs_peers(counts, load) {
                let is_warming = *self.health.startup_phase.borrow() == StartupPhase::Warming;
                let needs_samples = is_warming || self.ejection.is_ejected();
                self.collect_reports(needs_samples, REPORT_WAIT).await
            } else {
                (self.calls, self.pending_ids, self.peer_faults) = Default::default();
                PeerSummary::default()
            };
            if !is_cold {
                (self.ejection).record_interval(counts, load, &peers, start.elapsed());
            }
            self.advance_startup(peers.counts).await;
            self.publish_state(counts, load, &peers);
            self.start_repetitions();
            self.drop_old_samples();
        }
    }

    async fn advance_startup(&mut self, peer_counts: OutcomeCounts) {
        let phase = *self.health.startup_phase.borrow();
        let is_loaded =
            phase == StartupPhase::Loading && check_indexes(&self.api.load_full()).await.is_ok();
        let next_phase = phase.compute_next(self.phase_start, is_loaded, peer_counts);
        if next_phase != phase {
            self.phase_start = Instant::now();
            let is_cold = matches!(next_phase, StartupPhase::Loading | StartupPhase::Warming);
            self.health.is_cold.store(is_cold, Relaxed);
            self.health.startup_phase.send_replace(next_phase);
            IS_STARTING.set((next_phase != StartupPhase::Finished).into());
            match next_phase {
                StartupPhase::Finished => self.cluster.remove_status(STARTING_STATUS_KEY),
                _ => self.cluster.set_status(STARTING_STATUS_KEY, Bytes::new()),
            }
        }
    }

    /// Asks the peers for their reports, and starts the lookups in them.
    async fn collect_reports(&mut self, needs_samples: bool, wait: Duration) -> PeerSummary {
        if self.cluster.get_format_level() < FormatLevel::V0_4 {
            return PeerSummary::default();
        }
        let members = self.members.borrow().clone();
        let peers = select_peers(&members, self.cluster.node());
        let overdue_ids = self.pending_ids.clone();
        for peer in peers.iter().filter(|peer| self.pending_ids.insert(peer.id)) {
            let (rpc, id, address) = (
                self.cluster.rpc().clone(),
                peer.id,
                peer.rpc_address.clone(),
            );
            self.calls.spawn(async move {
                let call = rpc.call_typed(
                    &address,
                    REPORT_HEALTH_METHOD,
                    &needs_samples,
                    REPORT_TIMEOUT,
                );
                (id, call.await.ok())
            });
        }
        let (mut summary, mut sample_lookups) = (PeerSummary::default(), Vec::new());
        let deadline = Instant::now() + wait;
        while let Ok(Some(Ok((id, report)))) = timeout_at(deadline, self.calls.join_next()).await {
            self.pending_ids.remove(&id);
            match report {
                None => self.peer_faults.insert(id, PeerFault::Silent),
                Some(report) if report.is_ejected => {
                    self.peer_faults.insert(id, PeerFault::Ejected)
                }
                Some(report) if report.is_starting => {
                    self.peer_faults.insert(id, PeerFault::Starting)
                }
                Some(report) => {
                    summary.add_report(report.counts, report.load);
                    sample_lookups.extend(report.sample_lookups);
                    self.peer_faults.remove(&id)
                }
            };
        }
        let silent_ids = overdue_ids.intersection(&self.pending_ids);
        self.peer_faults
            .extend(silent_ids.map(|id| (*id, PeerFault::Silent)));
        self.peer_faults
            .retain(|id, _| peers.iter().any(|peer| peer.id == *id));
        if !sample_lookups.is_empty() {
            let engine = &self.api.load().engine;
            engine.prepare_for_load(summary.get_lookups_per_second());
        }
        self.start_samples(sample_lookups);
        let faults = self.peer_faults.iter();
        let ejected_ids = faults.filter(|(_, fault)| **fault == PeerFault::Ejected);
        let own_id = self.cluster.node().id;
        summary.node_count = members.iter().filter(|node| node.roles.serve).count();
        summary.peer_count = peers.len();
        summary.ejected_count = ejected_ids.clone().count();
        summary.preceding_ejected_count = ejected_ids.filter(|(id, _)| **id < own_id).count();
        summary
    }

    fn start_samples(&self, sample_lookups: Vec<Vec<u8>>) {
        for (lookup, step) in sample_lookups.into_iter().zip(0..MAX_SAMPLES_PER_INTERVAL) {
            // Together, they would queue behind each other.
            let delay = INTERVAL.mul_f64(step as f64 / MAX_SAMPLES_PER_INTERVAL as f64);
            tokio::spawn(run_sample_lookup(self.api.load_full(), lookup, delay));
        }
    }

    /// A node without peers is never ejected, so it needs no repetitions.
    fn start_repetitions(&self) {
        let lookups = std::mem::take(&mut *self.health.repetitions.lock());
        if !lookups.is_empty()
            && !select_peers(&self.members.borrow(), self.cluster.node()).is_empty()
        {
            self.start_samples(lookups);
        }
    }

    fn publish_state(&self, own_counts: OutcomeCounts, own_load: NodeLoad, peers: &PeerSummary) {
        if *self.health.peer_faults.borrow() != self.peer_faults {
            self.health
                .peer_faults
                .send_replace(self.peer_faults.clone());
        }
        IS_ISOLATED.set(self.cluster.is_isolated().into());
        LOSS_SHARE.set(own_load.loss_share);
        SCORE.set(self.ejection.get_score());
        let is_ejected = self.ejection.is_ejected();
        if self.health.is_ejected.swap(is_ejected, Relaxed) == is_ejected {
            return;
        }
        IS_EJECTED.set(is_ejected.into());
        if is_ejected {
            tracing::warn!(
                                      ?own_counts,
                                      peer_counts = ?peers.counts,
            loss_share = own_load.loss_share,
                       own_percent = own_load.utilization_percent.round(),
                       peer_percent = peers.get_utilization().round(),
                                      "ejected: far more lookups are late or fail here than on the peers; forwarding them"
                                  );
            self.cluster.set_status(EJECTED_STATUS_KEY, Bytes::new());
            self.health.ejection_started.notify_waiters();
        } else {
            tracing::info!("no longer ejected");
            self.cluster.remove_status(EJECTED_STATUS_KEY);
        }
    }

    fn drop_old_samples(&self) {
        let mut samples = self.health.samples.lock();
        let last_time = samples.last_request_time;
        if last_time.is_none_or(|time| time.elapsed() > SAMPLE_LIFETIME) {
            self.health.sample_demand.store(0, Relaxed);
            *samples = Samples::default();
        }
    }
}
