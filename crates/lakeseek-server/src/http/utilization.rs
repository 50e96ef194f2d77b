//! Measures how busy the serving threads are, so that clients can prefer less busy replicas.
//!
//! It counts elapsed time, not CPU time, so a slow processor and competing processes both show.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use lakeseek_runtime::exit_on_panic;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Averages over about 2 s. Clients react within one lookup, and would oscillate on less.
const SAMPLE_WEIGHT: f64 = 0.05;

#[derive(Default)]
pub struct UtilizationMeter {
    percent: AtomicU16,
}

impl UtilizationMeter {
    /// Starts measuring the current runtime.
    pub fn start() -> Arc<Self> {
        let meter = Arc::<Self>::default();
        tokio::spawn(exit_on_panic(meter.clone().run_sampler()));
        meter
    }

    pub fn get_percent(&self) -> u16 {
        self.percent.load(Ordering::Relaxed)
    }

    async fn run_sampler(self: Arc<Self>) {
        let metrics = Handle::current().metrics();
        let read_busy_time = || {
            let workers = 0..metrics.num_workers();
            let total: Duration = workers
                .map(|worker| metrics.worker_total_busy_duration(worker))
                .sum();
            (Instant::now(), total / metrics.num_workers() as u32)
        };
        let (mut previous, mut utilization) = (read_busy_time(), 0.0);
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let current = read_busy_time();
            let sample = current
                .1
                .saturating_sub(previous.1)
                .div_duration_f64(current.0 - previous.0);
            utilization += SAMPLE_WEIGHT * (sample.min(1.0) - utilization);
            self.percent
                .store((100.0 * utilization).round() as u16, Ordering::Relaxed);
            previous = current;
        }
    }
}
