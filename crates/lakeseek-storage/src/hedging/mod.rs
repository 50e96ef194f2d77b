//! Decides when to duplicate a pending read. Pure computation: callers pass the time in.
//!
//! A hedge at a fixed percentile comes too late when the latency target is less than twice the
//! store's normal latency. So hedges are planned backwards from the target: [`model`] learns the
//! store's latency, [`schedule`] lists the schedules that trade requests against lateness best,
//! [`miss_price`] sets what a late lookup is worth so that the allowed share is late, [`contention`]
//! estimates the lateness that the hedges' own CPU time causes, and [`planner`] adds
//! margins, budgets and backoff.

mod budget;
mod contention;
mod histogram;
mod miss_price;
mod model;
mod planner;
mod prediction;
mod schedule;
#[cfg(test)]
mod simulation;

pub(crate) use budget::Budget;
pub(crate) use model::{INITIAL_TRANSFER_SECONDS_PER_BYTE, ResponseSample};
pub use planner::LookupClass;
pub(crate) use planner::{
    ExtraRequest, HedgePlan, HedgePlanner, LookupLoad, LookupPlan, StoreTiming,
};
pub use prediction::{LatencyPrediction, LookupShape, predict_latency};

/// The most duplicates of one read beyond the planned ones.
pub(crate) const MAX_STRAGGLER_HEDGES: usize = 3;

/// An exponential moving average.
struct MovingAverage {
    value: f64,
    sample_count: f64,
}

impl MovingAverage {
    fn new(value: f64, sample_count: f64) -> Self {
        Self {
            value,
            sample_count,
        }
    }

    fn add_sample(&mut self, sample: impl Into<f64>) {
        self.value += (sample.into() - self.value) / self.sample_count;
    }
}
