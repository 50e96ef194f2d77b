//! The result of a benchmark, as JSON and as text.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::BenchOptions;
use super::fault_plans::FaultPlanReport;
use super::gates::GateReport;
use super::merge::MergeReport;
use super::synthesis::SynthesisReport;
use super::timeliness::find_worst_minute_timely_percent;
use super::usage::CostReport;
use crate::load::{CheckCounts, ClientKind, LoadStatistics, SecondSummary};
use crate::model::CommitKind;
use crate::oracle::ResponseFormat;
use crate::scenario::{Scenario, Workload};

const MAX_UNIFORM_CACHE_HIT_RATE: f64 = 0.03;
/// At a sustainable rate 1% of lookups miss, and a single second has too few to show that.
const DEGRADED_MISS_PERCENT: usize = 5;
const STABLE_SECOND_COUNT: usize = 3;

/// Serializes as one flat object.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub scenario: Scenario,
    pub listeners: u64,
    pub format: ResponseFormat,
    pub client: ClientKind,
    /// Counts every phase, the warm-up and the rate search included.
    pub checked_answers: u64,
    /// The part of `checked_answers` whose values were compared, beside the row count and snapshot.
    pub digested_answers: u64,
    pub wrong_answers: u64,
    /// Why the figures must not be quoted.
    pub void_reason: Option<String>,
    #[serde(flatten)]
    pub load: LoadReport,
    #[serde(flatten)]
    pub cost: Option<CostReport>,
    #[serde(flatten)]
    pub cluster: Option<ClusterReport>,
    #[serde(flatten)]
    pub merge: Option<MergeReport>,
    #[serde(flatten)]
    pub synthesis: Option<SynthesisReport>,
    #[serde(flatten)]
    pub gates: Option<GateReport>,
}

/// What the clients observed in one period of load.
#[derive(Clone, Debug, Serialize)]
pub struct LoadReport {
    pub duration_seconds: f64,
    pub offered_rate: f64,
    /// Answered lookups; refusals are not counted.
    pub lookups_per_second: f64,
    /// Lookups answered within `p99_limit_ms`.
    pub goodput_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub worst_minute_p99_ms: f64,
    /// The share of lookups answered within `p99_limit_ms`, in the worst 60 consecutive seconds.
    pub worst_minute_timely_percent: f64,
    pub worst_second_p99_ms: f64,
    pub p99_limit_ms: f64,
    pub holds_p99: bool,
    pub refusals: u64,
    pub refusal_rate: f64,
    pub answered_percent: f64,
    /// The time that refusals took; 0 if there were none.
    pub refusal_p99_ms: f64,
    pub refusals_by_code: BTreeMap<String, u64>,
    pub stale_answers: u64,
    pub stale_answers_by_reason: BTreeMap<String, u64>,
    /// Of the answers before the first fault.
    pub cross_zone_bytes_percent: f64,
    pub uniform_cache_hit_rate: f64,
    pub response_bytes_per_lookup: f64,
    pub late_send_rate: f64,
    pub seconds: Vec<SecondSummary>,
}

/// The state of the cluster, and the phases around the measured run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ClusterReport {
    pub profile: String,
    pub nodes: usize,
    pub zones: usize,
    pub serving_cores: usize,
    /// Commits during the measured run. With none, the freshness is 0.
    pub commits: usize,
    pub freshness_p99_seconds: f64,
    /// The worst of `freshness_by_kind`.
    pub freshness_median_seconds: f64,
    pub freshness_max_seconds: f64,
    pub freshness_by_kind: BTreeMap<CommitKind, Freshness>,
    /// The first message of each reason for which a node reported the index as held or blocked.
    pub holds: BTreeMap<String, String>,
    pub max_probed_segments: u64,
    /// One copy of the segments.
    pub index_bytes: u64,
    pub index_percent_of_table: f64,
    /// Everything in the index store, objects that await garbage collection included.
    pub index_store_bytes: u64,
    /// Both per row of the base table.
    pub index_bytes_per_row: f64,
    pub index_store_bytes_per_row: f64,
    /// The index store, and every node's segments on SSD.
    pub index_dollars_per_month: f64,
    pub covering_bytes: u64,
    /// The value objects of included columns that the shards list, and all that were written.
    pub value_bytes: u64,
    pub written_value_bytes: u64,
    pub table_bytes: u64,
    #[serde(flatten)]
    pub scan: ScanReport,
    pub faults: Vec<super::faults::InjectedFault>,
    /// Every period of load before the reported one, failed runs of the full duration included.
    pub trials: Vec<TrialReport>,
    /// With `--overload`: 2x the reported rate, 3x and 10x.
    pub overload: Vec<OverloadReport>,
    #[serde(flatten)]
    pub worst_overload: Option<OverloadFigures>,
    #[serde(flatten)]
    pub optimizer: Option<super::optimizer::OptimizerReport>,
    #[serde(flatten)]
    pub fault_plan: Option<FaultPlanReport>,
}

/// The indexing of the base table. With `--load-index`, it is that of the run that saved the index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScanReport {
    /// What the store sent from the table's bucket until all nodes served lookups.
    pub backfill_read_bytes: u64,
    /// `backfill_read_bytes`, up to the size of the base table: an indexer may read a byte twice.
    /// With a synthesized index, the size of the files that were compared with it.
    pub scanned_table_bytes: u64,
    /// From the start of the node processes until all of them serve lookups.
    pub backfill_seconds: f64,
    pub backfill_megabytes_per_second_per_core: f64,
    pub backfill_megabytes_per_cpu_second: f64,
}

/// The times from commits to the first answers that include them.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Freshness {
    pub commits: usize,
    pub median_seconds: f64,
    pub max_seconds: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct OverloadReport {
    #[serde(flatten)]
    pub trial: TrialReport,
    #[serde(flatten)]
    pub figures: OverloadFigures,
    pub refusals_by_code: BTreeMap<String, u64>,
    pub late_send_rate: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct OverloadFigures {
    /// Lookups answered within the p99 limit, in percent of the sustainable rate.
    pub overload_goodput_percent: f64,
    pub overload_refusal_p99_ms: f64,
    /// From the return to the sustainable rate until the service is stable.
    pub overload_recovery_seconds: usize,
}

impl OverloadFigures {
    pub fn new(overload: &LoadReport, sustainable_rate: f64, recovery: &[SecondSummary]) -> Self {
        Self {
            overload_goodput_percent: 100.0 * overload.goodput_per_second / sustainable_rate,
            overload_refusal_p99_ms: overload.refusal_p99_ms,
            overload_recovery_seconds: count_recovery_seconds(recovery),
        }
    }

    pub fn select_worst(self, other: Self) -> Self {
        Self {
            overload_goodput_percent: self
                .overload_goodput_percent
                .min(other.overload_goodput_percent),
            overload_refusal_p99_ms: self
                .overload_refusal_p99_ms
                .max(other.overload_refusal_p99_ms),
            overload_recovery_seconds: self
                .overload_recovery_seconds
                .max(other.overload_recovery_seconds),
        }
    }
}

/// Returns the start of the first stable period, so that a later stall is not taken for the
/// overload's. Without one, it returns the length of `seconds`.
fn count_recovery_seconds(seconds: &[SecondSummary]) -> usize {
    let is_healthy =
        |second: &SecondSummary| second.misses * 100 <= second.lookups * DEGRADED_MISS_PERCENT;
    seconds
        .windows(STABLE_SECOND_COUNT.min(seconds.len()).max(1))
        .position(|period| period.iter().all(is_healthy))
        .unwrap_or(seconds.len())
}

#[derive(Clone, Debug, Serialize)]
pub struct TrialReport {
    pub offered_rate: f64,
    pub duration_seconds: f64,
    pub goodput_per_second: f64,
    pub p99_ms: f64,
    pub refusals: u64,
    pub gets_per_lookup: f64,
    pub serving_utilization: f64,
    pub peak_rss_bytes: u64,
}

impl LoadReport {
    pub fn new(
        statistics: &LoadStatistics,
        offered_rate: f64,
        duration: Duration,
        p99_limit: Duration,
    ) -> Self {
        let distribution = statistics.build_distribution();
        let lookup_count = distribution.count_lookups() as u64;
        let answer_count = lookup_count - statistics.count_refusals();
        let seconds = statistics.summarize_seconds(p99_limit);
        let duration_seconds = duration.as_secs_f64();
        let (p99_ms, p99_limit_ms) = (
            distribution.get_quantile_ms(0.99),
            p99_limit.as_secs_f64() * 1e3,
        );
        Self {
            duration_seconds,
            offered_rate,
            lookups_per_second: answer_count as f64 / duration_seconds,
            goodput_per_second: distribution.count_within(p99_limit) as f64 / duration_seconds,
            p50_ms: distribution.get_quantile_ms(0.5),
            p99_ms,
            p999_ms: distribution.get_quantile_ms(0.999),
            worst_minute_p99_ms: statistics.find_worst_minute_p99_ms(),
            worst_minute_timely_percent: find_worst_minute_timely_percent(&seconds),
            worst_second_p99_ms: seconds
                .iter()
                .map(|second| second.p99_ms)
                .fold(0.0, f64::max),
            p99_limit_ms,
            holds_p99: answer_count > 0 && p99_ms <= p99_limit_ms,
            refusals: statistics.count_refusals(),
            refusal_rate: divide_counts(statistics.count_refusals(), lookup_count),
            answered_percent: 100.0 * divide_counts(answer_count, lookup_count),
            refusal_p99_ms: statistics.refusal_latencies.get_quantile_ms(0.99),
            refusals_by_code: statistics.refusals_by_code.clone(),
            stale_answers: statistics.stale_answer_count,
            stale_answers_by_reason: statistics.stale_answers_by_reason.clone(),
            cross_zone_bytes_percent: statistics.compute_cross_zone_percent(usize::MAX),
            uniform_cache_hit_rate: divide_counts(
                statistics.uniform_cache_hit_count,
                statistics.uniform_answer_count,
            ),
            response_bytes_per_lookup: divide_counts(statistics.response_bytes, answer_count),
            late_send_rate: statistics.compute_late_send_rate(),
            seconds,
        }
    }
}

impl Report {
    pub fn new(
        options: &BenchOptions,
        workload: &Workload,
        answers: CheckCounts,
        load: LoadReport,
    ) -> Self {
        let wrong_answers = answers.wrong;
        let void_reason = if wrong_answers > 0 {
            Some(format!("{wrong_answers} answers were wrong"))
        } else {
            (load.uniform_cache_hit_rate > MAX_UNIFORM_CACHE_HIT_RATE).then(|| {
                format!("uniform_cache_hit_rate is above {MAX_UNIFORM_CACHE_HIT_RATE}; use more --listeners")
            })
        };
        Self {
            scenario: options.workload.scenario,
            listeners: workload.schedule.population.listener_count,
            format: options.format,
            client: options.client,
            checked_answers: answers.checked,
            digested_answers: answers.checked - answers.counted_only,
            wrong_answers,
            void_reason,
            load,
            cost: None,
            cluster: None,
            merge: None,
            synthesis: None,
            gates: None,
        }
    }

    /// Lists the scalar fields, one per line.
    pub fn format_text(&self) -> serde_json::Result<String> {
        let fields: indexmap::IndexMap<String, Value> =
            serde_json::from_str(&serde_json::to_string(self)?)?;
        let lines: Vec<String> = fields
            .iter()
            .filter_map(|(name, value)| Some(format!("{name:<40}{}", format_value(value)?)))
            .collect();
        Ok(lines.join("\n"))
    }
}

fn format_value(value: &Value) -> Option<String> {
    match value {
        Value::Null | Value::Array(_) => None,
        Value::Object(entries) if entries.is_empty() => None,
        Value::String(text) => Some(text.clone()),
        Value::Number(number) if number.is_f64() => Some(format!("{:.3}", number.as_f64()?)),
        _ => Some(value.to_string()),
    }
}

/// Treats a `denominator` of 0 as 1, so that reports hold no NaN.
pub fn divide_counts(numerator: u64, denominator: u64) -> f64 {
    numerator as f64 / denominator.max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_ends_at_the_first_three_healthy_seconds() {
        for (miss_counts, expected) in [
            (&[1, 5, 0, 40][..], 0),
            (&[90, 1, 6, 1, 1, 1, 40], 3),
            (&[90, 90, 1, 1], 4),
            (&[], 0),
        ] {
            let seconds = miss_counts.iter().map(|&misses| SecondSummary {
                lookups: 100,
                misses,
                ..SecondSummary::default()
            });
            assert_eq!(count_recovery_seconds(&Vec::from_iter(seconds)), expected);
        }
    }
}
