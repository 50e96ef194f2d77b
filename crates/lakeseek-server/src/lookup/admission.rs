//! Admission control: a concurrency limit that falls while the serving threads have a standing queue.
//!
//! The signal is how late a timer task runs. A slow store does not delay that task, so it raises
//! concurrency without causing refusals; a saturated CPU does.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::Instant;

use super::error::{ErrorCode, Result};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const MIN_LIMIT_PER_THREAD: usize = 64;
const MAX_LIMIT_PER_THREAD: usize = 2_048;
/// Consecutive late samples that tell a standing queue from a burst.
const LATE_SAMPLE_THRESHOLD: u32 = 3;

pub struct Admission {
    in_flight: AtomicUsize,
    limit: AtomicUsize,
    thread_count: usize,
}

/// Counts one lookup as in flight.
pub struct Permit<'a>(&'a Admission);

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.in_flight.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Admission {
    pub fn new(thread_count: usize) -> Self {
        Self {
            in_flight: AtomicUsize::new(0),
            limit: AtomicUsize::new(thread_count * MAX_LIMIT_PER_THREAD),
            thread_count,
        }
    }

    pub fn admit_lookup(&self) -> Result<Permit<'_>> {
        let in_flight = self.in_flight.fetch_add(1, Ordering::Relaxed);
        let permit = Permit(self);
        if in_flight >= self.limit.load(Ordering::Relaxed) {
            return Err(ErrorCode::Overloaded
                .with_message("the node is overloaded; retry later or on another node"));
        }
        Ok(permit)
    }

    /// Adjusts the limit. Run it on the serving runtime.
    pub async fn run_controller(self: Arc<Self>, latency_target: Duration) {
        let max_delay = (latency_target / 20).max(Duration::from_millis(3));
        let mut late_count = 0;
        loop {
            let due = Instant::now() + SAMPLE_INTERVAL;
            tokio::time::sleep_until(due).await;
            late_count = if due.elapsed() > max_delay {
                late_count + 1
            } else {
                0
            };
            let limit = self.limit.load(Ordering::Relaxed);
            let limit = match late_count {
                0 => limit + (limit / 128).max(1),
                1..LATE_SAMPLE_THRESHOLD => limit,
                _ => limit.min(self.in_flight.load(Ordering::Relaxed)) * 9 / 10,
            };
            self.limit.store(
                limit.clamp(
                    self.thread_count * MIN_LIMIT_PER_THREAD,
                    self.thread_count * MAX_LIMIT_PER_THREAD,
                ),
                Ordering::Relaxed,
            );
        }
    }
}
