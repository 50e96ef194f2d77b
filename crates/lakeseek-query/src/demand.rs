//! Tells whether a node's own lookups can be the cause of a queue on the network. Pure computation.
//!
//! Scans and other machines share the network. If the same demand met no queue a moment ago, admitting
//! fewer lookups does not shorten the queue, and adds a second one.

use std::time::Duration;

/// The time constants of the two averages. The second bounds how long a queue is put down to others.
const RECENT_TIME: Duration = Duration::from_millis(250);
const CALM_TIME: Duration = Duration::from_secs(10);
/// A demand of up to this multiple of the calm one is not new.
const MAX_USUAL_RATIO: f64 = 1.4;

/// Rates are in estimated CPU microseconds of arriving lookups for each second.
#[derive(Default)]
pub(crate) struct Demand {
    recent_rate: f64,
    /// Counts the time with a queue as one without demand.
    calm_rate: f64,
}

impl Demand {
    /// `has_queue` says whether lookups waited for the network or for admission during `duration`.
    pub fn record_sample(&mut self, duration: Duration, arrived_cost: u64, has_queue: bool) {
        let add_cost = |rate: f64, cost: u64, time: Duration| {
            rate * (-duration.div_duration_f64(time)).exp() + cost as f64 / time.as_secs_f64()
        };
        self.recent_rate = add_cost(self.recent_rate, arrived_cost, RECENT_TIME);
        let calm_cost = arrived_cost * u64::from(!has_queue);
        self.calm_rate = add_cost(self.calm_rate, calm_cost, CALM_TIME);
    }

    pub fn is_usual(&self) -> bool {
        self.recent_rate <= MAX_USUAL_RATIO * self.calm_rate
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
        assert!(run_traffic(demand, 60.0, 100, false));
        assert!(run_traffic(demand, 2.0, 100, true));
        assert!(!run_traffic(demand, 2.0, 100, true));
        assert!(run_traffic(demand, 60.0, 100, false));
        assert!(!run_traffic(demand, 0.2, 200, true));
    }
}
