//! Counts this node's lookups and misses, by the interval in which they arrive.
//!
//! An interval is read one `latency_target` after its end. Whatever is still running then is a miss,
//! so a lookup that hangs counts without a timer of its own.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwap;
use lakeseek_types::outliers::OutcomeCounts;
use tokio::time::{Instant, sleep};

pub(super) struct MissMeter {
    pub latency_target: Duration,
    interval: ArcSwap<IntervalCounts>,
}

#[derive(Default)]
struct IntervalCounts {
    lookup_count: AtomicU64,
    timely_count: AtomicU64,
}

/// One lookup in progress. Dropping it in time counts as timely, because its caller may have left.
pub struct Measurement {
    interval: Option<Arc<IntervalCounts>>,
    late_time: Instant,
}

impl MissMeter {
    pub fn new(latency_target: Duration) -> Self {
        Self {
            latency_target,
            interval: ArcSwap::default(),
        }
    }

    pub fn start_measurement(&self, arrival: Instant) -> Measurement {
        let interval = self.interval.load_full();
        interval.lookup_count.fetch_add(1, Relaxed);
        Measurement {
            interval: Some(interval),
            late_time: arrival + self.latency_target,
        }
    }

    /// Starts the next interval, and returns the counts of this one once they are known.
    pub async fn finish_interval(&self) -> OutcomeCounts {
        let interval = self.interval.swap(Arc::default());
        sleep(self.latency_target).await;
        let lookup_count = interval.lookup_count.load(Relaxed);
        OutcomeCounts {
            lookup_count,
            miss_count: lookup_count.saturating_sub(interval.timely_count.load(Relaxed)),
        }
    }
}

impl Measurement {
    /// Removes a lookup that says nothing about the node.
    pub fn exclude_lookup(&mut self) {
        if let Some(interval) = self.interval.take() {
            interval.lookup_count.fetch_sub(1, Relaxed);
        }
    }

    pub fn record_failure(&mut self) {
        self.interval = None;
    }

    pub fn is_counted(&self) -> bool {
        self.interval.is_some()
    }

    pub fn is_timely(&self) -> bool {
        self.is_counted() && Instant::now() <= self.late_time
    }
}

impl Drop for Measurement {
    fn drop(&mut self) {
        if let Some(interval) = self.interval.as_ref().filter(|_| self.is_timely()) {
            interval.timely_count.fetch_add(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn late_failed_and_running_lookups_are_misses() {
        let meter = MissMeter::new(Duration::from_millis(60));
        let [timely, late, mut failed, mut excluded, _running] =
            [(); 5].map(|()| meter.start_measurement(Instant::now()));
        failed.record_failure();
        excluded.exclude_lookup();
        drop((timely, failed, excluded));
        sleep(Duration::from_millis(61)).await;
        drop(late);
        let last = meter.start_measurement(Instant::now());
        let finish_last = async {
            sleep(Duration::from_millis(59)).await;
            drop(last);
        };
        let (counts, ()) = tokio::join!(meter.finish_interval(), finish_last);
        assert_eq!((counts.lookup_count, counts.miss_count), (5, 3));
        assert_eq!(meter.finish_interval().await, OutcomeCounts::default());
    }
}
