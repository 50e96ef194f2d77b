//! Finds the highest rate that holds the p99, in few trials.

/// The search ends when the failed rate is within this factor of the passed rate.
const RESOLUTION: f64 = 1.06;
/// While no trial has failed, the next rate is the one predicted to use this share of the CPU.
const TARGET_UTILIZATION: f64 = 0.8;
const MIN_GROWTH: f64 = 1.15;
const MAX_GROWTH: f64 = 3.0;
/// Failures at this many ever lower rates, with no pass, mean that load is not the cause.
const MAX_INITIAL_FAILURES: u32 = 4;

/// Grows the rate until a trial fails, then bisects.
#[derive(Debug)]
pub struct RateSearch {
    next_rate: Option<f64>,
    passed_rate: Option<f64>,
    failed_rate: Option<f64>,
    failure_count: u32,
    is_repeated_trial: bool,
}

impl RateSearch {
    pub fn new(initial_rate: f64) -> Self {
        Self {
            next_rate: Some(initial_rate),
            passed_rate: None,
            failed_rate: None,
            failure_count: 0,
            is_repeated_trial: false,
        }
    }

    /// Returns the rate of the next trial, or `None` when the search is complete.
    pub fn get_next_rate(&self) -> Option<f64> {
        self.next_rate
    }

    pub fn get_highest_passed_rate(&self) -> Option<f64> {
        self.passed_rate
    }

    /// Records the trial at [`Self::get_next_rate`]. `utilization` is the nodes' share of their CPUs.
    ///
    /// A trial is short, so one stall can fail it. A rate is therefore rejected only after two
    /// failures; the reported figures always come from a separate run of the full duration.
    pub fn record_trial(&mut self, has_passed: bool, utilization: f64) {
        self.is_repeated_trial = !has_passed && !self.is_repeated_trial && utilization < 0.95;
        if self.is_repeated_trial {
            return;
        }
        if has_passed {
            self.passed_rate = self.next_rate;
        } else {
            self.failed_rate = self.next_rate;
            self.failure_count += 1;
        }
        self.next_rate = match (self.passed_rate, self.failed_rate) {
            (Some(passed), Some(failed)) => {
                (failed > passed * RESOLUTION).then(|| (passed * failed).sqrt())
            }
            (Some(passed), None) => {
                Some(passed * (TARGET_UTILIZATION / utilization).clamp(MIN_GROWTH, MAX_GROWTH))
            }
            (None, failed) => failed
                .filter(|_| self.failure_count < MAX_INITIAL_FAILURES)
                .map(|rate| rate / 2.0),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search_capacity(capacity: f64, stalled_trial: Option<usize>) -> Option<f64> {
        let mut search = RateSearch::new(1_000.0);
        for trial in 0..20 {
            let Some(rate) = search.get_next_rate() else {
                return search.get_highest_passed_rate();
            };
            let has_passed = rate <= capacity && stalled_trial != Some(trial);
            search.record_trial(has_passed, (0.7 * rate / capacity).min(1.0));
        }
        panic!("search for capacity {capacity} did not end");
    }

    #[test]
    fn converges_from_below_and_above_despite_one_stall() {
        for capacity in [300.0, 1_000.0, 7_500.0, 90_000.0] {
            for stalled_trial in [None, Some(0)] {
                let rate = search_capacity(capacity, stalled_trial).unwrap();
                assert!(
                    rate <= capacity && rate * RESOLUTION >= capacity,
                    "{rate} of {capacity}"
                );
            }
        }
    }

    #[test]
    fn ends_when_no_rate_passes() {
        assert_eq!(search_capacity(1.0, None), None);
    }
}
