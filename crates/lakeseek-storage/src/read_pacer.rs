//! Slows a node's bulk reads while they make its lookups late.
//!
//! A low thread priority does not cover the network, nor the kernel's work for it. So the rate
//! halves after each interval with more late lookups than the node has without bulk reads.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Late lookups count as caused by the reads above this multiple of the baseline, plus the margin.
const BASELINE_FACTOR: f64 = 1.5;
const LATE_SHARE_MARGIN: f64 = 0.01;
/// The weight of one interval in the baseline.
const BASELINE_WEIGHT: f64 = 0.1;
const RATE_INCREASE_FACTOR: f64 = 1.15;

/// Admits every read at once until [`Self::adjust_rate`] has seen late lookups.
#[derive(Default)]
pub struct ReadPacer(Mutex<PacerState>);

#[derive(Default)]
struct PacerState {
    bytes_per_second: Option<f64>,
    next_read_at: Option<Instant>,
    /// Since the last adjustment.
    admitted_bytes: u64,
    /// The share of late lookups in the intervals without reads.
    baseline_late_share: f64,
}

impl ReadPacer {
    pub(crate) async fn wait_for_turn(&self, byte_count: u64) {
        // A read reserves no later turn, so a new rate applies to the reads that already wait.
        while let Some(time) = self.try_admit_read(byte_count) {
            sleep_until(time).await;
        }
    }

    /// Returns the time of the next turn, unless the read is admitted.
    fn try_admit_read(&self, byte_count: u64) -> Option<Instant> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if let Some(time) = state.next_read_at.filter(|time| *time > now) {
            return Some(time);
        }
        state.admitted_bytes += byte_count;
        let seconds = state.bytes_per_second.map(|rate| byte_count as f64 / rate);
        state.next_read_at = seconds.map(|seconds| now + Duration::from_secs_f64(seconds));
        None
    }

    /// Takes the `late_share` of the lookups in the `interval` since the last call. Returns the limit
    /// in bytes per second, which is at least `min_rate`, or `None` without one.
    pub fn adjust_rate(&self, interval: Duration, late_share: f64, min_rate: f64) -> Option<f64> {
        let state = &mut *self.0.lock();
        let read_rate = std::mem::take(&mut state.admitted_bytes) as f64 / interval.as_secs_f64();
        let max_late_share = BASELINE_FACTOR * state.baseline_late_share + LATE_SHARE_MARGIN;
        if read_rate < min_rate / 2.0 {
            state.baseline_late_share += BASELINE_WEIGHT * (late_share - state.baseline_late_share);
        } else if late_share > max_late_share {
            state.bytes_per_second = Some((read_rate / 2.0).max(min_rate));
        } else if let Some(rate) = &mut state.bytes_per_second {
            // A limit that the reads do not use would not bound their next burst.
            *rate = (RATE_INCREASE_FACTOR * *rate).min(rate.max(2.0 * read_rate));
        }
        state.bytes_per_second
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_RATE: f64 = 50.0;
    const MAX_RATE: u64 = 1_000;

    /// Reads as fast as `pacer` allows for `seconds`, and returns the mean rate of the second half.
    async fn measure_rate(pacer: &ReadPacer, seconds: u64, get_late_share: fn(u64) -> f64) -> u64 {
        let mut total_bytes = 0;
        for second in 0..seconds {
            let (end, mut byte_count) = (Instant::now() + Duration::from_secs(1), 0);
            while Instant::now() < end {
                pacer.wait_for_turn(10).await;
                tokio::time::sleep(Duration::from_millis(10 * 1_000 / MAX_RATE)).await;
                byte_count += 10;
            }
            pacer.adjust_rate(Duration::from_secs(1), get_late_share(byte_count), MIN_RATE);
            total_bytes += byte_count * u64::from(second >= seconds / 2);
        }
        total_bytes / (seconds / 2)
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_follows_what_the_lookups_tolerate() {
        let pacer = ReadPacer::default();
        assert_eq!(measure_rate(&pacer, 4, |_| 0.005).await, MAX_RATE);
        let rate = measure_rate(&pacer, 40, |rate| f64::from(rate > 400) * 0.1).await;
        assert!((200..400).contains(&rate), "{rate}");
        let rate = measure_rate(&pacer, 20, |_| 0.5).await;
        assert!((50..=60).contains(&rate), "{rate}");
        assert_eq!(measure_rate(&pacer, 60, |_| 0.0).await, MAX_RATE);
    }

    #[tokio::test(start_paused = true)]
    async fn lookups_that_are_late_without_reads_do_not_slow_them() {
        let pacer = ReadPacer::default();
        for _ in 0..30 {
            pacer.adjust_rate(Duration::from_secs(1), 0.3, MIN_RATE);
        }
        assert_eq!(measure_rate(&pacer, 10, |_| 0.3).await, MAX_RATE);
    }
}
