//! Named sequences of faults, which run beside the measured load. The load lasts until they end.

mod growth;
mod network_faults;
mod node_faults;
mod service_faults;
mod zone_outage;

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::BenchOptions;
use super::driver::Driver;
use super::timeliness::{Timeliness, compute_timely_percent, find_worst_minute_timely_percent};
use crate::deployment::Node;
use crate::load::{ClientKind, SecondSummary};
use crate::scenario::Workload;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The latency target applies from this long after a fault begins.
const REACTION_SECONDS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultPlan {
    /// The leader's zone freezes and returns with empty disks; then a slow store path; then a zone restarts
    ZoneOutage,
    /// One node's requests to the store take 4 times as long
    SlowStorePath,
    /// One node's reads of the table fail
    FailingDataReads,
    /// One node runs for a tenth of the time
    SlowCpu,
    /// One node's disk does 20 reads a second, and its page cache is emptied. Needs root
    SlowDisk,
    /// One node loses 5% of its packets, in each direction. Needs root and nft
    PacketLoss,
    /// The leader's packets to the other nodes are dropped. Needs root and nft
    OneWayCut,
    /// Each node restarts gracefully, as soon as the previous one is ready
    RollingRestart,
    /// A second index gets batches, of 1.25 keys for each measured lookup
    OtherIndexBatches,
    /// An index on track_id is added, and built
    OtherIndexBackfill,
    /// The store admits 96% of the data reads that lookups need without hedges
    StoreThrottling,
    /// The index store fails all requests for 7 s
    IndexStoreOutage,
    /// One commit rewrites the table, and the earlier snapshots expire at once
    CompactionWithExpiry,
    /// Half of the nodes join, while each request for a segment gets 1 MB/s
    AddNodes,
    /// The last node joins and makes the shards split, while each request for a segment gets 1 MB/s
    SplitShards,
}

/// One fault, as an interval of the measured run.
#[derive(Clone, Debug, Serialize)]
pub struct FaultStep {
    name: &'static str,
    start_seconds: f64,
    end_seconds: f64,
    /// Only `timely_percent` omits the first [`REACTION_SECONDS`].
    #[serde(flatten)]
    timeliness: Timeliness,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultPlanReport {
    fault_plan: FaultPlan,
    fault_steps: Vec<FaultStep>,
    /// The worst of `fault_steps`.
    fault_timely_percent: f64,
    fault_refused_percent: f64,
    /// From the return of the empty zone until it answers its share of the lookups.
    pub zone_recovery_seconds: Option<f64>,
    /// From the start of the first fault until the round-robin client has removed its nodes.
    removal_seconds: Option<f64>,
    /// As `worst_minute_timely_percent`, without the lookups of `removal_seconds`.
    pub worst_minute_timely_percent_after_removal: Option<f64>,
}

/// The state of a plan in progress.
struct PlanRun<'a> {
    driver: &'a Driver<'a>,
    start: Instant,
    /// The length to which the plan is scaled.
    duration: Duration,
    report: RefCell<FaultPlanReport>,
}

impl FaultPlan {
    /// Returns how many of `node_count` nodes the plan itself starts.
    pub fn count_spare_nodes(self, node_count: usize) -> usize {
        match self {
            Self::AddNodes => node_count / 2,
            Self::SplitShards => 1,
            _ => 0,
        }
    }

    pub fn validate(
        self,
        options: &BenchOptions,
        workload: &Workload,
        node_count: usize,
    ) -> Result<()> {
        ensure!(
            self != Self::ZoneOutage || options.cluster.zones > 1,
            "--fault-plan zone-outage needs --zones of at least 2"
        );
        ensure!(
            node_count > 1,
            "--fault-plan needs at least 2 nodes, but --nodes is {node_count}"
        );
        ensure!(
            self != Self::SplitShards || (node_count - 1).is_power_of_two(),
            "--fault-plan split-shards needs --nodes of a power of two plus 1, but it is {node_count}"
        );
        ensure!(
            self.count_spare_nodes(node_count) == 0 || options.cluster.zones == 1,
            "a --fault-plan that adds nodes takes no --zones"
        );
        ensure!(
            self != Self::CompactionWithExpiry || workload.has_live_changes,
            "--fault-plan compaction-with-expiry needs a scenario with live changes"
        );
        Ok(())
    }

    /// Returns whether the run needs a network namespace of its own.
    pub fn drops_packets(self) -> bool {
        matches!(self, Self::PacketLoss | Self::OneWayCut)
    }

    /// Injects the faults into a run of `rate` lookups a second that began at `start`.
    pub async fn inject_faults(
        self,
        driver: &Driver<'_>,
        rate: f64,
        start: Instant,
    ) -> Result<FaultPlanReport> {
        let run = PlanRun {
            driver,
            start,
            duration: driver.options.get_duration(),
            report: RefCell::new(FaultPlanReport {
                fault_plan: self,
                fault_steps: Vec::new(),
                fault_timely_percent: 100.0,
                fault_refused_percent: 0.0,
                zone_recovery_seconds: None,
                removal_seconds: None,
                worst_minute_timely_percent_after_removal: None,
            }),
        };
        let healthy_duration = run.duration / if self == Self::ZoneOutage { 8 } else { 4 };
        let healthy_read_count = run.count_reads_until(start + healthy_duration).await;
        let leader_index = driver.deployment.find_leader().await?;
        let nodes = &driver.deployment.nodes;
        let follower = &nodes[(leader_index + 1) % nodes.len()];
        let fault_duration = run.duration / 2;
        match self {
            Self::ZoneOutage => run.run_zone_outage(&nodes[leader_index]).await,
            Self::SlowStorePath => run.slow_store_path(follower, fault_duration).await,
            Self::FailingDataReads => run.fail_data_reads(follower, fault_duration).await,
            Self::SlowCpu => run.slow_cpu(follower, fault_duration).await,
            Self::SlowDisk => run.slow_disk(follower, fault_duration).await,
            Self::PacketLoss => run.lose_packets(follower, fault_duration).await,
            Self::OneWayCut => run.cut_one_way(&nodes[leader_index], fault_duration).await,
            Self::RollingRestart => run.restart_nodes(&Vec::from_iter(nodes)).await,
            Self::OtherIndexBatches => run.send_batches(rate, fault_duration).await,
            Self::OtherIndexBackfill => run.add_index(fault_duration).await,
            Self::StoreThrottling => {
                let read_rate = healthy_read_count / healthy_duration.as_secs_f64();
                run.throttle_data_reads(read_rate, fault_duration).await
            }
            Self::IndexStoreOutage => run.fail_index_store().await,
            Self::CompactionWithExpiry => run.compact_table().await,
            Self::AddNodes => run.add_nodes("add_nodes", fault_duration).await,
            Self::SplitShards => run.add_nodes("split_shards", fault_duration).await,
        }
        .with_context(|| format!("the fault plan {self:?} failed"))?;
        // The run includes the recovery from the last fault.
        sleep(run.duration / 16).await;
        Ok(run.report.into_inner())
    }
}

impl PlanRun<'_> {
    /// Returns the nodes' data reads, without hedges, from now until `end`.
    async fn count_reads_until(&self, end: Instant) -> f64 {
        let deployment = self.driver.deployment;
        let count_reads = async || {
            deployment
                .list_primary_read_counts()
                .await
                .iter()
                .sum::<f64>()
        };
        let start_count = count_reads().await;
        sleep_until(end).await;
        count_reads().await - start_count
    }

    /// Records the time that `fault` takes as a step.
    async fn run_step(
        &self,
        name: &'static str,
        fault: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let start_seconds = self.start.elapsed().as_secs_f64();
        tracing::info!("Fault at {start_seconds:.1} s: {name}");
        fault.await?;
        self.report.borrow_mut().fault_steps.push(FaultStep {
            name,
            start_seconds,
            end_seconds: self.start.elapsed().as_secs_f64(),
            timeliness: Timeliness::from_seconds(&[]),
        });
        Ok(())
    }

    /// Runs a step that impairs `nodes`. In the first one, also times their removal by the
    /// round-robin client.
    async fn run_node_step(
        &self,
        name: &'static str,
        nodes: &[&Node],
        fault: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (start, transport) = (Instant::now(), &self.driver.generator.transport);
        let time_removal = async {
            let is_first_step = self.report.borrow().fault_steps.is_empty();
            if is_first_step && self.driver.options.client == ClientKind::RoundRobin {
                while nodes
                    .iter()
                    .any(|node| transport.is_in_rotation(&node.get_url()))
                {
                    sleep(POLL_INTERVAL).await;
                }
                self.report.borrow_mut().removal_seconds = Some(start.elapsed().as_secs_f64());
            }
            std::future::pending().await
        };
        tokio::select! {
            result = self.run_step(name, fault) => result,
            result = time_removal => result,
        }
    }

    /// Fails if `condition` does not hold within `--startup-timeout`.
    async fn wait_until(&self, description: &str, condition: impl AsyncFn() -> bool) -> Result<()> {
        let limit = self.driver.options.cluster.startup_timeout;
        let poll = async {
            while !condition().await {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(limit, poll)
            .await
            .with_context(|| format!("waited {limit:?} until {description}"))
    }

    async fn wait_until_ready(&self, node: &Node) -> Result<()> {
        let is_ready = async || {
            self.driver
                .deployment
                .fetch_path(node, "/ready")
                .await
                .is_ok()
        };
        self.wait_until(&format!("{} is ready", node.get_url()), is_ready)
            .await
    }
}

impl FaultPlanReport {
    pub fn get_first_fault_seconds(&self) -> Option<f64> {
        Some(self.fault_steps.first()?.start_seconds)
    }

    /// Adds the figures that follow from the `seconds` of the whole run.
    pub fn record_seconds(&mut self, seconds: &[SecondSummary]) {
        let clamp_range = |range: Range<f64>| {
            (range.start as usize).min(seconds.len())
                ..(range.end.ceil() as usize).min(seconds.len())
        };
        for step in &mut self.fault_steps {
            let step_seconds = &seconds[clamp_range(step.start_seconds..step.end_seconds)];
            // A short step counts in full.
            let counted = step_seconds
                .get(REACTION_SECONDS..)
                .filter(|rest| !rest.is_empty());
            step.timeliness = Timeliness {
                timely_percent: compute_timely_percent(counted.unwrap_or(step_seconds)),
                ..Timeliness::from_seconds(step_seconds)
            };
            self.fault_timely_percent = self
                .fault_timely_percent
                .min(step.timeliness.timely_percent);
            self.fault_refused_percent = self
                .fault_refused_percent
                .max(step.timeliness.refused_percent);
        }
        if let Some((start, length)) = self.get_first_fault_seconds().zip(self.removal_seconds) {
            let mut remaining = seconds.to_vec();
            remaining[clamp_range(start..start + length)].fill(SecondSummary::default());
            self.worst_minute_timely_percent_after_removal =
                Some(find_worst_minute_timely_percent(&remaining));
        }
    }
}
