//! Tells whether a node's own lookups can be the cause of a queue on the network. Pure computation.
//!
//! Scans and other machines share the network. If the same demand met no queue a moment ago, admitting
//! fewer lookups does not shorten the queue, and adds a second one.

use std::time::Duration;

/// The time constants of the averages.
const RECENT_TIME: Duration = Duration::from_millis(250);
const HISTORY_TIME: Duration = Duration::from_secs(10);
/// A demand of up to this multiple of the calm one is not new.
const MAX_USUAL_RATIO: f64 = 1.4;
/// A queue is put down to others for at most this share of the time, or for 4 s on end.
const MAX_QUEUE_SHARE: f64 = 0.33;
/// A node that has just started counts as having had no demand for this long.
const PRIOR_CALM_SECONDS: f64 = 0.5;

/// Sums that decay with time. Costs are the estimated CPU microseconds of arriving lookups.
#[derive(Default)]
pub(crate) struct Demand {
    recent_cost: f64,
    calm_cost: f64,
    calm_seconds: f64,
    queue_seconds: f64,
}

impl Demand {
    /// `has_queue` says whether lookups waited for the network or for admission during `duration`.
    pub fn record_sample(&mut self, duration: Duration, arrived_cost: u64, has_queue: bool) {
        let [recent_decay, decay] =
            [RECENT_TIME, HISTORY_TIME].map(|time| (-duration.div_duration_f64(time)).exp());
        let (cost, seconds) = (arrived_cost as f64, duration.as_secs_f64());
        self.recent_cost = self.recent_cost * recent_decay + cost;
        self.queue_seconds = self.queue_seconds * decay + seconds * f64::from(has_queue);
        if !has_queue {
            self.calm_cost = self.calm_cost * decay + cost;
            self.calm_seconds = self.calm_seconds * decay + seconds;
        }
    }

    pub fn is_usual(&self) -> bool {
        let calm_rate = self.calm_cost / (self.calm_seconds + PRIOR_CALM_SECONDS);
        self.recent_cost / RECENT_TIME.as_secs_f64() <= MAX_USUAL_RATIO * calm_rate
            && self.queue_seconds <= MAX_QUEUE_SHARE * HISTORY_TIME.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the demand is usual after `seconds` at `cost` for each sample.
    fn run_traffic(demand: &mut Demand, seconds: f64, cost: u64, has_queue: bool) -> bool {
        for _ in 0..(seconds * 100.0) as usize {
            demand.record_sample(Duration::from_millis(10), cost, has_queue);
        }
        demand.is_usual()
    }

    #[test]
    fn a_queue_is_put_down_to_others_only_briefly_and_at_the_usual_demand() {
        let demand = &mut Demand::default();
        assert!(!run_traffic(demand, 1.0, 100, false));
        for _ in 0..10 {
            assert!(run_traffic(demand, 8.0, 100, false));
            assert!(run_traffic(demand, 2.0, 100, true));
        }
        assert!(!run_traffic(demand, 2.0, 100, true));
        assert!(run_traffic(demand, 60.0, 100, false));
        assert!(!run_traffic(demand, 0.2, 200, true));
    }
}
