//! The two cores of a simulated node, and what a hypervisor takes of them. Times are in milliseconds.

use crate::random::draw_fraction;

/// The mean time for which the hypervisor does not run a core.
const STALL_MS: f64 = 12.0;
const CORE_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Machine {
    /// The share of its runnable time for which a core is stalled.
    pub stolen_share: f64,
    free_times: [f64; CORE_COUNT],
    /// The time for which the cores have had work, also that which is still queued.
    busy_ms: f64,
}

pub(super) fn draw_exponential(mean: f64) -> f64 {
    -mean * (1.0 - draw_fraction()).ln()
}

/// Returns how long a machine that is idle takes to respond.
pub(super) fn draw_wakeup_delay(stolen_share: f64) -> f64 {
    match draw_fraction() < stolen_share * stolen_share {
        true => draw_exponential(STALL_MS),
        false => 0.0,
    }
}

impl Machine {
    /// Queues `cost_ms` of work that arrives at `time`, and returns when it ends.
    pub fn run_work(&mut self, time: f64, cost_ms: f64) -> f64 {
        let core = usize::from(self.free_times[1] < self.free_times[0]);
        let start = time.max(self.free_times[core]);
        let mut end = start + cost_ms;
        let mean_run_ms = STALL_MS * (1.0 - self.stolen_share) / self.stolen_share;
        let mut run_ms = draw_exponential(mean_run_ms);
        while run_ms < cost_ms {
            end += draw_exponential(STALL_MS);
            run_ms += draw_exponential(mean_run_ms);
        }
        self.free_times[core] = end;
        self.busy_ms += end - start;
        match start > time {
            true => end,
            false => end + draw_wakeup_delay(self.stolen_share),
        }
    }

    pub fn get_queue_delay(&self, time: f64) -> f64 {
        (self.free_times[0].min(self.free_times[1]) - time).max(0.0)
    }

    /// Returns the busy time up to `time`, as a mean over the cores.
    pub fn get_busy_time(&self, time: f64) -> f64 {
        let queued_ms: f64 = self
            .free_times
            .iter()
            .map(|end| (end - time).max(0.0))
            .sum();
        (self.busy_ms - queued_ms) / CORE_COUNT as f64
    }
}
