//! Measures how busy this node is, so that clients can prefer less busy nodes.
//!
//! It takes the higher of two shares. That of the serving threads counts elapsed time, so it shows a
//! limit of the runtime. That of the machine also has the kernel, other processes and stolen time.

use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use lakeseek_runtime::{CpuTimes, exit_on_panic};
use lakeseek_types::node_ejection::{LOAD_SAMPLE_INTERVAL, NodeLoad};
use parking_lot::Mutex;
use prometheus::{IntGauge, register_int_gauge};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

/// An idle runtime's timers are late by up to this.
const TIMER_RESOLUTION: Duration = Duration::from_micros(1_500);

static UTILIZATION: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "lakeseek_node_utilization_percent",
        "The value of the header lakeseek-utilization, by which clients balance their lookups"
    )
    .expect("the metric name is unique")
});

#[derive(Default)]
pub struct UtilizationMeter {
    percent: AtomicU16,
    load: Mutex<NodeLoad>,
}

impl UtilizationMeter {
    /// Starts measuring the current runtime.
    pub fn start(latency_target: Duration) -> Arc<Self> {
        let meter = Arc::<Self>::default();
        tokio::spawn(exit_on_panic(meter.clone().run_sampler(latency_target)));
        meter
    }

    pub fn get_percent(&self) -> u16 {
        self.percent.load(Ordering::Relaxed)
    }

    pub fn get_load(&self) -> NodeLoad {
        *self.load.lock()
    }

    pub fn set_loss_share(&self, loss_share: f64) {
        self.load.lock().loss_share = loss_share;
    }

    async fn run_sampler(self: Arc<Self>, latency_target: Duration) {
        let metrics = Handle::current().metrics();
        let read_counters = || {
            let workers = 0..metrics.num_workers();
            let total: Duration = workers
                .map(|worker| metrics.worker_total_busy_duration(worker))
                .sum();
            let busy_time = total / metrics.num_workers() as u32;
            (Instant::now(), busy_time, CpuTimes::read_current())
        };
        let mut previous = read_counters();
        loop {
            let due_time = Instant::now() + LOAD_SAMPLE_INTERVAL + TIMER_RESOLUTION;
            sleep(LOAD_SAMPLE_INTERVAL).await;
            let (start, start_busy_time, start_times) = previous;
            previous = read_counters();
            let (end, end_busy_time, end_times) = previous;
            let thread_share =
                (end_busy_time.saturating_sub(start_busy_time)).div_duration_f64(end - start);
            let (machine_share, stolen_share) = (end_times.zip(start_times))
                .and_then(|(end_times, start_times)| end_times.compute_load_since(&start_times))
                .map_or((0.0, 0.0), |load| {
                    (load.get_foreground_share(), load.stolen_share)
                });
            let delay_share = (end - due_time).div_duration_f64(latency_target);
            let load = &mut *self.load.lock();
            load.record_sample(thread_share.max(machine_share), stolen_share, delay_share);
            let percent = load.compute_reported_percent();
            self.percent.store(percent, Ordering::Relaxed);
            UTILIZATION.set(percent.into());
        }
    }
}
