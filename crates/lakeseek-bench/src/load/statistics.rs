//! The results of one period of load.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

/// Everything recorded about the lookups that were scheduled in one period.
#[derive(Clone, Debug, Default)]
pub struct LoadStatistics {
    /// Latencies in microseconds, by the second of the scheduled send time. A refusal is recorded
    /// with at least the request timeout, so that it counts as a miss in every percentile.
    latencies_by_second: Vec<Vec<u32>>,
    pub refusals_by_code: BTreeMap<String, u64>,
    pub stale_answer_count: u64,
    pub response_bytes: u64,
    pub uniform_answer_count: u64,
    pub uniform_cache_hit_count: u64,
    /// Lookups that the generator sent over 2 ms late. Many of them mean that it is the bottleneck.
    pub late_send_count: u64,
}

/// Sorted latencies in microseconds.
#[derive(Clone, Debug)]
pub struct LatencyDistribution(Vec<u32>);

/// One point of the per-second series. Counts from several load generators can be added.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SecondSummary {
    pub lookups: usize,
    /// Lookups that were refused or exceeded the p99 limit.
    pub misses: usize,
    pub p99_ms: f64,
}

impl LoadStatistics {
    pub fn record_latency(&mut self, scheduled_offset: Duration, latency: Duration) {
        let second = scheduled_offset.as_secs() as usize;
        if self.latencies_by_second.len() <= second {
            self.latencies_by_second.resize_with(second + 1, Vec::new);
        }
        self.latencies_by_second[second].push(latency.as_micros().try_into().unwrap_or(u32::MAX));
    }

    pub fn count_refusals(&self) -> u64 {
        self.refusals_by_code.values().sum()
    }

    pub fn build_distribution(&self) -> LatencyDistribution {
        LatencyDistribution::new(self.latencies_by_second.concat())
    }

    pub fn summarize_seconds(&self, latency_limit: Duration) -> Vec<SecondSummary> {
        let distributions = self
            .latencies_by_second
            .iter()
            .cloned()
            .map(LatencyDistribution::new);
        distributions
            .map(|distribution| SecondSummary {
                lookups: distribution.count_lookups(),
                misses: distribution.count_lookups() - distribution.count_within(latency_limit),
                p99_ms: distribution.get_quantile_ms(0.99),
            })
            .collect()
    }

    pub fn find_worst_minute_p99_ms(&self) -> f64 {
        self.latencies_by_second
            .chunks(60)
            .map(|minute| LatencyDistribution::new(minute.concat()).get_quantile_ms(0.99))
            .fold(0.0, f64::max)
    }
}

impl LatencyDistribution {
    fn new(mut latencies_micros: Vec<u32>) -> Self {
        latencies_micros.sort_unstable();
        Self(latencies_micros)
    }

    pub fn count_lookups(&self) -> usize {
        self.0.len()
    }

    pub fn count_within(&self, limit: Duration) -> usize {
        self.0
            .partition_point(|&micros| u128::from(micros) <= limit.as_micros())
    }

    /// Returns 0 if there are no samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        find_quantile(&self.0, quantile).map_or(0.0, |micros| f64::from(micros) / 1e3)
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
                p99_ms: 198.0
            }
        );
    }
}
