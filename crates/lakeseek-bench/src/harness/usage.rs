//! CPU, memory and storage requests over a period, and their price.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;

use super::cpu_plan::CpuPlan;
use super::report::{LoadReport, divide_counts};
use crate::deployment::{Deployment, LateLookups, Node, StoreTraffic};
use crate::process::{ResourceUsage, read_own_usage};

const DOLLARS_PER_GET: f64 = 0.40 / 1e6;
const DOLLARS_PER_PUT: f64 = 5.0 / 1e6;
const DOLLARS_PER_CORE_SECOND: f64 = 0.04 / 3_600.0;

/// The cumulative counters of all processes at one time.
#[derive(Clone, Debug)]
pub struct UsageSample {
    time: Instant,
    nodes: Vec<ResourceUsage>,
    emulator_cpu_time: Duration,
    generator: ResourceUsage,
    pub traffic: StoreTraffic,
    /// Of the nodes that answered.
    primary_read_counts: Vec<f64>,
    late_lookups: LateLookups,
    disk_read_count: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct CostReport {
    /// Divides by the cores that the nodes are pinned to, however busy they were.
    pub lookups_per_second_per_core: f64,
    pub cpu_microseconds_per_lookup: f64,
    pub gets_per_lookup: f64,
    pub index_store_gets_per_lookup: f64,
    /// The GETs that a rate limit refused.
    pub throttled_gets: u64,
    /// In the last tenth of the run, when the most live files have accumulated.
    pub final_gets_per_lookup: f64,
    /// Without hedges, retries and index traffic. Absent if a node stopped.
    pub reads_per_lookup: Option<f64>,
    /// The mean time in each stage, of the answers that were late on their node. Absent if a node stopped.
    pub late_lookup_stage_ms: Option<BTreeMap<String, f64>>,
    /// Of the whole minutes of the run. Absent if there is none.
    pub worst_minute_reads_per_lookup: Option<f64>,
    pub last_minute_gets_per_lookup: Option<f64>,
    /// For a node in a cgroup; merges included.
    pub disk_reads_per_lookup: Option<f64>,
    pub bytes_per_lookup: f64,
    pub dollars_per_million: f64,
    /// The highest of any one node since it started.
    pub peak_rss_bytes: u64,
    /// Of the largest node, at the end of each whole minute of --duration.
    pub rss_bytes_by_minute: Vec<u64>,
    /// The CPU time of the busiest node, divided by the mean.
    pub busiest_node_ratio: f64,
    pub serving_utilization: f64,
    pub emulator_utilization: f64,
    pub generator_utilization: f64,
}

impl UsageSample {
    pub async fn read(deployment: &Deployment) -> Result<Self> {
        let sample = Self {
            disk_read_count: deployment.nodes[0].count_disk_reads()?,
            traffic: deployment.emulator.fetch_traffic().await?,
            time: Instant::now(),
            nodes: deployment
                .nodes
                .iter()
                .map(Node::read_usage)
                .collect::<Result<_>>()?,
            emulator_cpu_time: deployment.emulator.sum_cpu_time()?,
            generator: read_own_usage()?,
            primary_read_counts: Vec::new(),
            late_lookups: LateLookups::default(),
        };
        // Last, because a frozen node delays it.
        let metrics = deployment.fetch_metrics().await;
        Ok(Self {
            primary_read_counts: metrics.list_primary_read_counts(),
            late_lookups: metrics.sum_late_lookups(),
            ..sample
        })
    }

    /// Reads the counters at the end of each whole minute of `duration`.
    pub async fn read_each_minute(
        deployment: &Deployment,
        duration: Duration,
    ) -> Result<Vec<Self>> {
        let (start, mut samples) = (tokio::time::Instant::now(), Vec::new());
        for minute in 1..=duration.as_secs() / 60 {
            tokio::time::sleep_until(start + Duration::from_mins(minute)).await;
            samples.push(Self::read(deployment).await?);
        }
        Ok(samples)
    }

    /// Returns `None` if a node's counter is missing or was reset.
    fn count_reads_since(&self, start: &Self) -> Option<f64> {
        let (counts, start_counts) = (&self.primary_read_counts, &start.primary_read_counts);
        (counts.len() == self.nodes.len() && start_counts.len() == counts.len()).then_some(())?;
        counts
            .iter()
            .zip(start_counts)
            .map(|(count, start_count)| (count >= start_count).then_some(count - start_count))
            .sum()
    }

    pub fn sum_node_cpu_time(&self) -> Duration {
        self.nodes.iter().map(|usage| usage.cpu_time).sum()
    }
}

impl CostReport {
    /// `minute_ends` are from [`UsageSample::read_each_minute`].
    pub fn record_minutes(
        &mut self,
        start: &UsageSample,
        minute_ends: &[UsageSample],
        load: &LoadReport,
    ) {
        let minute_starts = std::iter::once(start).chain(minute_ends);
        for ((start, end), seconds) in minute_starts.zip(minute_ends).zip(load.seconds.chunks(60)) {
            self.rss_bytes_by_minute
                .extend(end.nodes.iter().map(|usage| usage.rss_bytes).max());
            let lookup_count = seconds.iter().map(|second| second.lookups as u64).sum();
            let read_count = end.count_reads_since(start);
            let reads = read_count.map(|count| divide_counts(count as u64, lookup_count));
            let worst = self.worst_minute_reads_per_lookup.into_iter().chain(reads);
            self.worst_minute_reads_per_lookup = worst.reduce(f64::max);
            let get_count = end.traffic.get_count - start.traffic.get_count;
            self.last_minute_gets_per_lookup = Some(divide_counts(get_count, lookup_count));
        }
    }

    /// `final_get_count` counts the GETs from second `final_start_second` of the run to its end.
    pub fn new(
        [start, end]: [&UsageSample; 2],
        (final_start_second, final_get_count): (u64, u64),
        load: &LoadReport,
        cpu_plan: &CpuPlan,
    ) -> Self {
        let subtract_cpu_seconds = |start: &ResourceUsage, end: &ResourceUsage| {
            end.cpu_time.saturating_sub(start.cpu_time).as_secs_f64()
        };
        let node_seconds: Vec<f64> = start
            .nodes
            .iter()
            .zip(&end.nodes)
            .map(|(start, end)| subtract_cpu_seconds(start, end))
            .collect();
        let serving_seconds: f64 = node_seconds.iter().sum();
        let mean_node_seconds = (serving_seconds / node_seconds.len() as f64).max(f64::EPSILON);
        let elapsed_seconds = (end.time - start.time).as_secs_f64();
        let compute_utilization =
            |cpu_seconds: f64, core_count: usize| cpu_seconds / elapsed_seconds / core_count as f64;

        let core_count = cpu_plan.serving_core_count;
        let answer_count = (load.lookups_per_second * load.duration_seconds).max(1.0);
        let final_lookup_count: usize = load
            .seconds
            .iter()
            .skip(final_start_second as usize)
            .map(|second| second.lookups)
            .sum();
        let get_count = (end.traffic.get_count - start.traffic.get_count) as f64;
        let dollars = get_count * DOLLARS_PER_GET
            + (end.traffic.put_count - start.traffic.put_count) as f64 * DOLLARS_PER_PUT
            + core_count as f64 * load.duration_seconds * DOLLARS_PER_CORE_SECOND;
        Self {
            lookups_per_second_per_core: load.lookups_per_second / core_count as f64,
            cpu_microseconds_per_lookup: serving_seconds * 1e6 / answer_count,
            gets_per_lookup: get_count / answer_count,
            index_store_gets_per_lookup: (end.traffic.index_get_count
                - start.traffic.index_get_count) as f64
                / answer_count,
            throttled_gets: end.traffic.throttled_count - start.traffic.throttled_count,
            rss_bytes_by_minute: Vec::new(),
            final_gets_per_lookup: divide_counts(final_get_count, final_lookup_count as u64),
            reads_per_lookup: end
                .count_reads_since(start)
                .map(|count| count / answer_count),
            late_lookup_stage_ms: (end.count_reads_since(start))
                .map(|_| (end.late_lookups).compute_stage_means_since(&start.late_lookups)),
            worst_minute_reads_per_lookup: None,
            last_minute_gets_per_lookup: None,
            disk_reads_per_lookup: start
                .disk_read_count
                .zip(end.disk_read_count)
                .map(|(start, end)| (end - start) as f64 / answer_count),
            bytes_per_lookup: (end.traffic.get_bytes - start.traffic.get_bytes) as f64
                / answer_count,
            dollars_per_million: dollars * 1e6 / answer_count,
            peak_rss_bytes: end
                .nodes
                .iter()
                .map(|usage| usage.peak_rss_bytes)
                .max()
                .unwrap_or(0),
            busiest_node_ratio: node_seconds.iter().copied().fold(0.0, f64::max)
                / mean_node_seconds,
            serving_utilization: compute_utilization(serving_seconds, core_count),
            emulator_utilization: compute_utilization(
                (end.emulator_cpu_time - start.emulator_cpu_time).as_secs_f64(),
                cpu_plan.emulator.len(),
            ),
            generator_utilization: compute_utilization(
                subtract_cpu_seconds(&start.generator, &end.generator),
                cpu_plan.load.len(),
            ),
        }
    }
}
