//! Combines the measurements of separate machines into one report.
//!
//! Percentiles come from the sum of the generators' histograms, second by second. Freshness and
//! the alignment of seconds depend on the machines' wall clocks.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::BenchOptions;
use super::report::{LoadReport, Report};
use super::synthesis::SynthesisReport;
use crate::load::{CheckCounts, LoadStatistics, find_quantile};
use crate::model::CommitTimes;
use crate::scenario::Workload;

/// Rates are added, so the generators must have run at the same time.
const MAX_START_SKEW_MS: u64 = 1_000;

/// The content of an `--output` file. A variant's serialized name includes its format version.
#[derive(Debug, Serialize, Deserialize)]
pub enum PartRecord {
    #[serde(rename = "commits_v1")]
    Commits(CommitTimes),
    #[serde(rename = "load_v1")]
    Load(Box<LoadRecord>),
    #[serde(rename = "synthesis_v1")]
    Synthesis(SynthesisReport),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LoadRecord {
    pub rate: f64,
    pub start_unix_ms: i64,
    pub duration: Duration,
    pub answers: CheckCounts,
    pub first_seen_times: CommitTimes,
    pub statistics: LoadStatistics,
}

#[derive(Clone, Debug, Serialize)]
pub struct MergeReport {
    pub generators: usize,
    pub worst_generator_p99_ms: f64,
    /// In the order of `--input`.
    pub by_generator: Vec<GeneratorReport>,
    /// Known only if the index was synthesized.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scanned_table_bytes: Option<u64>,
    /// Commits during the measured period. With none, the freshness is 0.
    pub commits: usize,
    pub freshness_median_seconds: f64,
    pub freshness_p99_seconds: f64,
    pub freshness_max_seconds: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct GeneratorReport {
    pub p99_ms: f64,
    pub late_percent: f64,
    pub late_send_percent: f64,
    pub send_delay_p99_ms: f64,
}

impl GeneratorReport {
    fn new(statistics: &LoadStatistics, latency_limit: Duration) -> Self {
        let latencies = statistics.build_distribution();
        Self {
            p99_ms: latencies.get_quantile_ms(0.99),
            late_percent: 100.0 * latencies.compute_share_over(latency_limit),
            late_send_percent: 100.0 * statistics.compute_late_send_rate(),
            send_delay_p99_ms: statistics.send_delays.get_quantile_ms(0.99),
        }
    }
}

impl PartRecord {
    /// Replaces the file atomically, so that it can be read while its part is running.
    pub fn save(&self, path: &Path) -> Result<()> {
        let temporary_path = path.with_extension("partial");
        fs_err::write(&temporary_path, serde_json::to_vec(self)?)?;
        Ok(fs_err::rename(temporary_path, path)?)
    }

    fn load(path: &Path) -> Result<Self> {
        serde_json::from_slice(&fs_err::read(path)?)
            .with_context(|| format!("{} is not an --output file", path.display()))
    }
}

impl LoadRecord {
    fn merge(&mut self, other: &Self) -> Result<()> {
        let skew_ms = self.start_unix_ms.abs_diff(other.start_unix_ms);
        ensure!(
            skew_ms <= MAX_START_SKEW_MS && self.duration == other.duration,
            "periods of {:?} and {:?} started {skew_ms} ms apart; use the same --start-at and --duration",
            self.duration,
            other.duration
        );
        self.rate += other.rate;
        self.answers.checked += other.answers.checked;
        self.answers.counted_only += other.answers.counted_only;
        self.answers.wrong += other.answers.wrong;
        self.statistics.merge(&other.statistics);
        for (&commit, &time_ms) in &other.first_seen_times {
            let first_time_ms = self.first_seen_times.entry(commit).or_insert(time_ms);
            *first_time_ms = time_ms.min(*first_time_ms);
        }
        Ok(())
    }

    /// Returns the sorted delays of the period's commits. A commit that no answer included counts
    /// until the end of the period.
    fn list_commit_delays_ms(&self, commit_times: &CommitTimes) -> Vec<i64> {
        let period = self.start_unix_ms..self.start_unix_ms + self.duration.as_millis() as i64;
        let mut delays_ms: Vec<i64> = commit_times
            .iter()
            .filter(|(_, time_ms)| period.contains(time_ms))
            .map(|(commit, time_ms)| {
                let seen_times = self.first_seen_times.range(commit..).map(|(_, time)| *time);
                (seen_times.min().unwrap_or(period.end) - time_ms).max(0)
            })
            .collect();
        delays_ms.sort_unstable();
        delays_ms
    }
}

pub fn merge_records(options: &BenchOptions, workload: &Workload) -> Result<Report> {
    let mut commit_times = CommitTimes::new();
    let mut total: Option<LoadRecord> = None;
    let (mut by_generator, mut synthesis) = (Vec::new(), None);
    for path in &options.parts.input_paths {
        match PartRecord::load(path)? {
            PartRecord::Commits(times) => commit_times.extend(times),
            PartRecord::Synthesis(report) => synthesis = Some(report),
            PartRecord::Load(record) => {
                by_generator.push(GeneratorReport::new(
                    &record.statistics,
                    options.get_p99_limit(),
                ));
                match &mut total {
                    Some(total) => total
                        .merge(&record)
                        .with_context(|| format!("cannot merge {}", path.display()))?,
                    None => total = Some(*record),
                }
            }
        }
    }
    let total = total.context("no --input file is from a load generator")?;
    let delays_ms = total.list_commit_delays_ms(&commit_times);
    let find_delay_seconds =
        |quantile| find_quantile(&delays_ms, quantile).unwrap_or(0) as f64 / 1e3;
    let load = LoadReport::new(
        &total.statistics,
        total.rate,
        total.duration,
        options.get_p99_limit(),
    );
    Ok(Report {
        merge: Some(MergeReport {
            generators: by_generator.len(),
            worst_generator_p99_ms: by_generator.iter().map(|it| it.p99_ms).fold(0.0, f64::max),
            by_generator,
            scanned_table_bytes: synthesis.as_ref().map(|it| it.compared_table_bytes),
            commits: delays_ms.len(),
            freshness_median_seconds: find_delay_seconds(0.5),
            freshness_p99_seconds: find_delay_seconds(0.99),
            freshness_max_seconds: find_delay_seconds(1.0),
        }),
        synthesis,
        ..Report::new(options, workload, total.answers, load)
    })
}
