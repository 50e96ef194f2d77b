//! The results of one period of load.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const SIGNIFICANT_DIGITS: u32 = 3;
const LATE_SEND_THRESHOLD: Duration = Duration::from_millis(2);

/// Everything recorded about the lookups that were scheduled in one period.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadStatistics {
    /// Latencies by the second of the scheduled send time. A refusal is recorded
    /// with at least the request timeout, so that it counts as a miss in every percentile.
    latencies_by_second: Vec<LatencyDistribution>,
    #[serde(default)]
    counts_by_second: Vec<SecondCounts>,
    pub refusals_by_code: BTreeMap<String, u64>,
    /// The time that each refusal really took.
    #[serde(default)]
    pub refusal_latencies: LatencyDistribution,
    pub stale_answer_count: u64,
    #[serde(default)]
    pub stale_answers_by_reason: BTreeMap<String, u64>,
    pub response_bytes: u64,
    pub uniform_answer_count: u64,
    pub uniform_cache_hit_count: u64,
    /// From each lookup's scheduled time until the generator sent it. Latencies include this delay.
    #[serde(default)]
    pub send_delays: LatencyDistribution,
}

/// Counts of the lookups that were scheduled in one second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SecondCounts {
    pub refusals: usize,
    pub answer_bytes: u64,
    pub cross_zone_bytes: u64,
}

/// Lookup counts by latency in microseconds, rounded up to three significant digits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LatencyDistribution(BTreeMap<u64, usize>);

/// One point of the per-second series.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct SecondSummary {
    pub lookups: usize,
    /// Lookups that were refused or exceeded the p99 limit.
    pub misses: usize,
    pub refusals: usize,
    pub p99_ms: f64,
}

impl LoadStatistics {
    pub fn record_latency(&mut self, scheduled_offset: Duration, latency: Duration) {
        self.get_second(scheduled_offset.as_secs() as usize)
            .record_latency(latency);
    }

    pub fn add_counts(&mut self, second: usize, counts: SecondCounts) {
        let length = self.counts_by_second.len().max(second + 1);
        self.counts_by_second
            .resize(length, SecondCounts::default());
        let total = &mut self.counts_by_second[second];
        total.refusals += counts.refusals;
        total.answer_bytes += counts.answer_bytes;
        total.cross_zone_bytes += counts.cross_zone_bytes;
    }

    /// Returns the share of the answers' bytes that crossed zones in the first `second_count` seconds.
    pub fn compute_cross_zone_percent(&self, second_count: usize) -> f64 {
        let seconds = self.counts_by_second.iter().take(second_count);
        let answer_bytes: u64 = seconds.clone().map(|counts| counts.answer_bytes).sum();
        100.0 * seconds.map(|counts| counts.cross_zone_bytes).sum::<u64>() as f64
            / answer_bytes.max(1) as f64
    }

    /// Adds the lookups that another generator sent in the same period.
    pub fn merge(&mut self, other: &Self) {
        for (second, distribution) in other.latencies_by_second.iter().enumerate() {
            self.get_second(second).merge(distribution);
        }
        for (code, count) in &other.refusals_by_code {
            *self.refusals_by_code.entry(code.clone()).or_default() += count;
        }
        for (second, counts) in other.counts_by_second.iter().enumerate() {
            self.add_counts(second, *counts);
        }
        for (reason, count) in &other.stale_answers_by_reason {
            *self
                .stale_answers_by_reason
                .entry(reason.clone())
                .or_default() += count;
        }
        self.refusal_latencies.merge(&other.refusal_latencies);
        self.stale_answer_count += other.stale_answer_count;
        self.response_bytes += other.response_bytes;
        self.uniform_answer_count += other.uniform_answer_count;
        self.uniform_cache_hit_count += other.uniform_cache_hit_count;
        self.send_delays.merge(&other.send_delays);
    }

    fn get_second(&mut self, second: usize) -> &mut LatencyDistribution {
        if self.latencies_by_second.len() <= second {
            self.latencies_by_second
                .resize_with(second + 1, Default::default);
        }
        &mut self.latencies_by_second[second]
    }

    /// A high rate means that the generator is the bottleneck.
    pub fn compute_late_send_rate(&self) -> f64 {
        self.send_delays.compute_share_over(LATE_SEND_THRESHOLD)
    }

    pub fn count_refusals(&self) -> u64 {
        self.refusals_by_code.values().sum()
    }

    pub fn build_distribution(&self) -> LatencyDistribution {
        LatencyDistribution::from_parts(&self.latencies_by_second)
    }

    pub fn summarize_seconds(&self, latency_limit: Duration) -> Vec<SecondSummary> {
        self.latencies_by_second
            .iter()
            .enumerate()
            .map(|(second, distribution)| SecondSummary {
                lookups: distribution.count_lookups(),
                misses: distribution.count_lookups() - distribution.count_within(latency_limit),
                refusals: self
                    .counts_by_second
                    .get(second)
                    .map_or(0, |counts| counts.refusals),
                p99_ms: distribution.get_quantile_ms(0.99),
            })
            .collect()
    }

    pub fn find_worst_minute_p99_ms(&self) -> f64 {
        self.latencies_by_second
            .chunks(60)
            .map(|minute| LatencyDistribution::from_parts(minute).get_quantile_ms(0.99))
            .fold(0.0, f64::max)
    }
}

impl LatencyDistribution {
    fn from_parts(parts: &[Self]) -> Self {
        let mut total = Self::default();
        parts.iter().for_each(|part| total.merge(part));
        total
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let micros = latency.as_micros() as u64;
        let step = 10_u64.pow((micros.max(1).ilog10() + 1).saturating_sub(SIGNIFICANT_DIGITS));
        *self.0.entry(micros.next_multiple_of(step)).or_default() += 1;
    }

    fn merge(&mut self, other: &Self) {
        for (micros, count) in &other.0 {
            *self.0.entry(*micros).or_default() += count;
        }
    }

    pub fn count_lookups(&self) -> usize {
        self.0.values().sum()
    }

    pub fn count_within(&self, limit: Duration) -> usize {
        self.0
            .range(..=limit.as_micros() as u64)
            .map(|(_, count)| count)
            .sum()
    }

    pub fn compute_share_over(&self, limit: Duration) -> f64 {
        let count = self.count_lookups();
        (count - self.count_within(limit)) as f64 / count.max(1) as f64
    }

    /// Returns the nearest-rank quantile, or 0 if there are no samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.count_lookups() as f64).ceil() as usize;
        let mut cumulative_count = 0;
        let bucket = self.0.iter().find(|(_, count)| {
            cumulative_count += **count;
            cumulative_count >= rank
        });
        bucket.map_or(0.0, |(micros, _)| *micros as f64 / 1e3)
    }
}

/// Returns the nearest-rank quantile.
pub fn find_quantile<T: Copy>(sorted_values: &[T], quantile: f64) -> Option<T> {
    let rank = (quantile * sorted_values.len() as f64).ceil() as usize;
    sorted_values.get(rank.max(1) - 1).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_nearest_rank_per_second_and_per_minute() {
        let mut statistics = LoadStatistics::default();
        for millis in (1..=200).rev() {
            statistics.record_latency(Duration::from_millis(1_500), Duration::from_millis(millis));
        }
        statistics.record_latency(Duration::from_secs(60), Duration::from_secs(5));

        let distribution = statistics.build_distribution();
        assert_eq!(distribution.get_quantile_ms(0.5), 101.0);
        assert_eq!(distribution.get_quantile_ms(0.99), 199.0);
        assert_eq!(statistics.find_worst_minute_p99_ms(), 5_000.0);
        let seconds = statistics.summarize_seconds(Duration::from_millis(60));
        assert_eq!(seconds[0].lookups, 0);
        assert_eq!(
            seconds[1],
            SecondSummary {
                lookups: 200,
                misses: 140,
                refusals: 0,
                p99_ms: 198.0
            }
        );
    }
}
