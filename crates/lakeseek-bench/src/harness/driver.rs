//! The phases of a benchmark on a running cluster: warm-up, rate search, measured run, overload.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use chrono::Utc;
use futures::future::try_join_all;
use lakeseek_emulator::RateLimit;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::BenchOptions;
use super::cpu_plan::CpuPlan;
use super::rate_search::RateSearch;
use super::report::{
    ClusterReport, Freshness, LoadReport, OverloadFigures, OverloadReport, TrialReport,
};
use super::usage::{CostReport, UsageSample};
use crate::deployment::{Deployment, INDEX_BUCKET};
use crate::load::{LoadGenerator, LoadStatistics, create_cancelled_token, find_quantile};
use crate::model::{CommitKind, CommitNumber};
use crate::scenario::Scenario;
use crate::table::{LiveTable, TABLE_BUCKET};

/// If the searched rate fails over the full duration, the run is repeated at a lower rate.
const MAX_RUN_COUNT: usize = 3;
const RATE_REDUCTION: f64 = 0.88;
/// The service promises that a commit is readable within this time.
const FRESHNESS_TIMEOUT: Duration = Duration::from_secs(180);
const SNAPSHOT_POLL_INTERVAL: Duration = Duration::from_millis(50);
const OVERLOAD_FACTORS: [f64; 3] = [2.0, 3.0, 10.0];
/// Above this utilization, the emulator or the load generator may be what limits the result.
const BOTTLENECK_UTILIZATION: f64 = 0.8;
/// The design of `ravel` at full size: the load of a node, the number of nodes, S3's limit, and the
/// prefixes that the index store can have.
const RAVEL_RATE_PER_NODE: f64 = 500.0;
const RAVEL_NODE_COUNT: u32 = 240;
const GETS_PER_SECOND_PER_PREFIX: u32 = 5_500;
const INDEX_PREFIX_COUNT: u32 = 16;

/// One period of load.
pub struct Measurement {
    pub load: LoadReport,
    pub cost: CostReport,
    statistics: LoadStatistics,
    period_unix_ms: Range<i64>,
}

pub struct Driver<'a> {
    pub options: &'a BenchOptions,
    pub cpu_plan: &'a CpuPlan,
    pub deployment: &'a Deployment,
    pub table: &'a LiveTable,
    pub generator: &'a Arc<LoadGenerator>,
}

impl Driver<'_> {
    /// Returns the measured run, and records the other phases in `report`.
    pub async fn run_phases(&self, report: &mut ClusterReport) -> Result<Measurement> {
        let options = self.options;
        let scenario = options.workload.scenario;
        let initial_rate =
            options.get_initial_rate_per_core() * self.cpu_plan.serving_core_count as f64;
        let fixed_rate = options.rate.or(match scenario {
            Scenario::Backfill | Scenario::Hourly => Some(initial_rate),
            Scenario::Ravel => Some(RAVEL_RATE_PER_NODE * self.deployment.nodes.len() as f64),
            _ => None,
        });
        if scenario == Scenario::Ravel {
            self.deployment
                .emulator
                .set_rate_limits(self.list_rate_limits())
                .await?;
            self.wait_for_steady_state().await;
        }
        let measurement = match fixed_rate {
            Some(rate) => self.measure_run(rate, report).await?,
            None => self.measure_highest_rate(initial_rate, report).await?,
        };
        if measurement
            .cost
            .emulator_utilization
            .max(measurement.cost.generator_utilization)
            > BOTTLENECK_UTILIZATION
        {
            tracing::warn!(
                "The emulator or the load generator is nearly saturated; add --cpus or remove --nodes"
            );
        }
        self.measure_freshness(&measurement.period_unix_ms, report)
            .await;
        if options.overload || scenario == Scenario::Overload {
            report.overload = self.measure_overload(measurement.load.offered_rate).await?;
            report.worst_overload = report
                .overload
                .iter()
                .map(|period| period.figures)
                .reduce(OverloadFigures::select_worst);
        }
        Ok(measurement)
    }

    /// Returns the store's limits in the scenario, apart from those of the profile.
    pub fn list_rate_limits(&self) -> Vec<RateLimit> {
        if self.options.workload.scenario != Scenario::Ravel {
            return Vec::new();
        }
        let node_count = RAVEL_NODE_COUNT.min(self.deployment.nodes.len() as u32);
        let index_rate = GETS_PER_SECOND_PER_PREFIX * node_count / RAVEL_NODE_COUNT;
        let limits = [
            (TABLE_BUCKET, GETS_PER_SECOND_PER_PREFIX, None),
            (
                INDEX_BUCKET,
                index_rate,
                NonZeroU32::new(INDEX_PREFIX_COUNT),
            ),
        ];
        Vec::from(limits.map(|(bucket, rate, partition_count)| RateLimit {
            prefix: format!("{bucket}/"),
            gets_per_second: NonZeroU32::new(rate).unwrap_or(NonZeroU32::MIN),
            partition_count,
            is_pooled: false,
        }))
    }

    /// Waits until the changes have run for the retention period, so that files expire in the run.
    async fn wait_for_steady_state(&self) {
        let retention = self.options.workload.retention;
        tracing::info!("Committing changes for {retention:?}, until the first snapshots expire");
        sleep(retention).await;
    }

    async fn measure_highest_rate(
        &self,
        initial_rate: f64,
        report: &mut ClusterReport,
    ) -> Result<Measurement> {
        let Some(mut rate) = self.search_rate(initial_rate, &mut report.trials).await? else {
            tracing::warn!("No rate held the p99 limit; measuring at {initial_rate} lookups/s");
            return self.measure_run(initial_rate, report).await;
        };
        let mut remaining_run_count = if self.options.cluster.faults.is_empty()
            && self.options.cluster.fault_plan.is_none()
        {
            MAX_RUN_COUNT
        } else {
            1
        };
        loop {
            let measurement = self.measure_run(rate, report).await?;
            remaining_run_count -= 1;
            if measurement.load.holds_p99 || remaining_run_count == 0 {
                return Ok(measurement);
            }
            report.trials.push(measurement.summarize_trial());
            rate *= RATE_REDUCTION;
        }
    }

    async fn search_rate(
        &self,
        initial_rate: f64,
        trials: &mut Vec<TrialReport>,
    ) -> Result<Option<f64>> {
        let trial_duration = self.options.trial_duration.min(self.options.get_duration());
        self.generator
            .run_load(initial_rate, self.options.warmup)
            .await?;
        let mut search = RateSearch::new(initial_rate);
        while let Some(rate) = search.get_next_rate() {
            // A higher rate first has to open more connections.
            self.generator
                .run_load(rate, self.options.warmup / 5)
                .await?;
            let measurement = self.measure_period(rate, trial_duration).await?;
            search.record_trial(
                measurement.load.holds_p99,
                measurement.cost.serving_utilization,
            );
            trials.push(measurement.summarize_trial());
        }
        Ok(search.get_highest_passed_rate())
    }

    async fn measure_run(&self, rate: f64, report: &mut ClusterReport) -> Result<Measurement> {
        let duration = self.options.get_duration();
        tracing::info!("Measuring {rate:.0} lookups/s for {duration:?}");
        self.generator.run_load(rate, self.options.warmup).await?;
        let usage = UsageSample::read(self.deployment).await?;
        let start = Instant::now();
        let faults = self
            .options
            .cluster
            .faults
            .iter()
            .map(|fault| fault.inject(self.deployment, start));
        let extension = CancellationToken::new();
        let run_plan = async {
            let _cancel_on_drop = extension.clone().drop_guard();
            match self.options.cluster.fault_plan {
                Some(plan) => plan.inject_faults(self, rate, start).await.map(Some),
                None => Ok(None),
            }
        };
        let (mut plan, mut measurement, faults) = tokio::try_join!(
            run_plan,
            self.measure_period_from(usage, rate, duration, extension.clone()),
            try_join_all(faults)
        )?;
        if let Some(plan) = &mut plan {
            plan.record_seconds(&measurement.load.seconds);
        }
        let start_seconds = faults.iter().map(|fault| fault.start_seconds);
        let first_fault_seconds = start_seconds
            .chain(
                plan.as_ref()
                    .and_then(|plan| plan.get_first_fault_seconds()),
            )
            .reduce(f64::min);
        if let Some(seconds) = first_fault_seconds {
            let second_count = (seconds as usize).max(1);
            measurement.load.cross_zone_bytes_percent = measurement
                .statistics
                .compute_cross_zone_percent(second_count);
        }
        // A restarted node's counter can have passed its earlier value.
        if first_fault_seconds.is_some() {
            measurement.cost.reads_per_lookup = None;
            measurement.cost.late_lookup_stage_ms = None;
        }
        (report.faults, report.fault_plan) = (faults, plan);
        Ok(measurement)
    }

    async fn measure_overload(&self, sustainable_rate: f64) -> Result<Vec<OverloadReport>> {
        let duration = self.options.get_duration();
        let mut periods = Vec::new();
        for factor in OVERLOAD_FACTORS {
            let start = UsageSample::read(self.deployment).await?;
            // The sustainable rate resumes at once, while the backlog is still in the nodes.
            let recover = async {
                sleep(duration).await;
                let recovery_duration = self.options.trial_duration.min(duration);
                self.generator
                    .run_load(sustainable_rate, recovery_duration)
                    .await
            };
            let (measurement, recovery) = tokio::try_join!(
                self.measure_period_from(
                    start,
                    sustainable_rate * factor,
                    duration,
                    create_cancelled_token()
                ),
                recover
            )?;
            let recovery = recovery.summarize_seconds(self.options.get_p99_limit());
            let figures = OverloadFigures::new(&measurement.load, sustainable_rate, &recovery);
            tracing::info!(
                "At {factor}x, {:.0}% of the sustainable rate is answered within the limit; recovery takes {} s",
                figures.overload_goodput_percent,
                figures.overload_recovery_seconds
            );
            periods.push(OverloadReport {
                trial: measurement.summarize_trial(),
                figures,
                late_send_rate: measurement.load.late_send_rate,
                refusals_by_code: measurement.load.refusals_by_code,
            });
        }
        Ok(periods)
    }

    async fn measure_period(&self, rate: f64, duration: Duration) -> Result<Measurement> {
        let start = UsageSample::read(self.deployment).await?;
        self.measure_period_from(start, rate, duration, create_cancelled_token())
            .await
    }

    /// The period continues past `duration` until `extension` is cancelled.
    async fn measure_period_from(
        &self,
        start: UsageSample,
        rate: f64,
        duration: Duration,
        extension: CancellationToken,
    ) -> Result<Measurement> {
        let final_start_second = duration.as_secs() * 9 / 10;
        let read_final_traffic = async {
            sleep(Duration::from_secs(final_start_second)).await;
            self.deployment.emulator.fetch_traffic().await
        };
        let start_unix_ms = Utc::now().timestamp_millis();
        let ((statistics, duration), final_traffic, minutes) = tokio::try_join!(
            self.generator.run_extended_load(rate, duration, extension),
            read_final_traffic,
            UsageSample::read_each_minute(self.deployment, duration)
        )?;
        let end = UsageSample::read(self.deployment).await?;
        let period_unix_ms = start_unix_ms..Utc::now().timestamp_millis();

        let load = LoadReport::new(&statistics, rate, duration, self.options.get_p99_limit());
        let final_gets = (
            final_start_second,
            end.traffic.get_count - final_traffic.get_count,
        );
        let mut cost = CostReport::new([&start, &end], final_gets, &load, self.cpu_plan);
        cost.record_minutes(&start, &minutes, &load);
        tracing::info!(
            "{rate:.0} lookups/s: p50 {:.1} ms, p99 {:.1} ms, {} refusals, {:.2} GETs and {:.0} us per lookup, \
             CPU {:.0}% (emulator {:.0}%, generator {:.0}%)",
            load.p50_ms,
            load.p99_ms,
            load.refusals,
            cost.gets_per_lookup,
            cost.cpu_microseconds_per_lookup,
            cost.serving_utilization * 100.0,
            cost.emulator_utilization * 100.0,
            cost.generator_utilization * 100.0,
        );
        Ok(Measurement {
            load,
            cost,
            statistics,
            period_unix_ms,
        })
    }

    /// Waits until an answer includes `commit`, for at most [`FRESHNESS_TIMEOUT`].
    pub async fn wait_until_served(&self, commit: CommitNumber) {
        let observer = &self.generator.observer;
        let deadline = Instant::now() + FRESHNESS_TIMEOUT;
        while observer.get_newest_commit() < commit && Instant::now() < deadline {
            self.generator.poll_snapshot().await;
            sleep(SNAPSHOT_POLL_INTERVAL).await;
        }
    }

    /// Waits until the last commit of the period is readable, so that slow commits are not left out.
    async fn measure_freshness(&self, period_unix_ms: &Range<i64>, report: &mut ClusterReport) {
        let mut commit_times = self.table.list_commit_times();
        commit_times.retain(|_, time_ms| period_unix_ms.contains(time_ms));
        let last_commit = commit_times.keys().next_back().copied().unwrap_or(0);
        let observer = &self.generator.observer;
        self.wait_until_served(last_commit).await;
        let mut delays_by_kind = BTreeMap::<_, Vec<i64>>::new();
        for (commit, time_ms) in commit_times {
            let delay_ms = (observer.find_readable_time_ms(commit) - time_ms).max(0);
            if let Some(kind) = CommitKind::from_commit(commit) {
                delays_by_kind.entry(kind).or_default().push(delay_ms);
            }
        }
        let find_seconds = |delays_ms: &mut [i64], quantile| {
            delays_ms.sort_unstable();
            find_quantile(delays_ms, quantile).unwrap_or(0) as f64 / 1e3
        };
        let mut all_delays_ms = Vec::from_iter(delays_by_kind.values().flatten().copied());
        report.commits = all_delays_ms.len();
        report.freshness_p99_seconds = find_seconds(&mut all_delays_ms, 0.99);
        report.freshness_max_seconds = find_seconds(&mut all_delays_ms, 1.0);
        for (kind, mut delays_ms) in delays_by_kind {
            let freshness = Freshness {
                commits: delays_ms.len(),
                median_seconds: find_seconds(&mut delays_ms, 0.5),
                max_seconds: find_seconds(&mut delays_ms, 1.0),
            };
            report.freshness_median_seconds = report
                .freshness_median_seconds
                .max(freshness.median_seconds);
            report.freshness_by_kind.insert(kind, freshness);
        }
    }
}

impl Measurement {
    fn summarize_trial(&self) -> TrialReport {
        TrialReport {
            offered_rate: self.load.offered_rate,
            duration_seconds: self.load.duration_seconds,
            goodput_per_second: self.load.goodput_per_second,
            p99_ms: self.load.p99_ms,
            refusals: self.load.refusals,
            gets_per_lookup: self.cost.gets_per_lookup,
            serving_utilization: self.cost.serving_utilization,
            peak_rss_bytes: self.cost.peak_rss_bytes,
        }
    }
}
