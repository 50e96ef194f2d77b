//! A decaying histogram of latencies, measured in multiples of the latency target.

/// The number of equal bins between zero and the latency target.
pub(super) const STEP_COUNT: usize = 120;
/// The equal bins continue to twice the target. Later bins grow geometrically.
pub(super) const MAX_STEP: usize = 2 * STEP_COUNT;
const TAIL_BIN_COUNT: usize = 64;
const TAIL_BIN_RATIO: f64 = 1.1;
/// Slow requests assumed beyond those observed, so that a few samples cannot rule out a tail.
const PRIOR_SLOW_WEIGHT: f64 = 2.0;
const MAX_PRIOR_SLOW_SHARE: f64 = 0.01;

/// Element `step` is the probability that a request takes longer than `step` bins.
pub(super) type Survival = [f64; MAX_STEP + 1];

pub(super) struct LatencyHistogram {
    weights: [f64; MAX_STEP + TAIL_BIN_COUNT],
    total_weight: f64,
}

impl LatencyHistogram {
    pub fn new() -> Self {
        Self {
            weights: [0.0; _],
            total_weight: 0.0,
        }
    }

    pub fn total_weight(&self) -> f64 {
        self.total_weight
    }

    pub fn record_latency(&mut self, relative_latency: f64) {
        let bin = if relative_latency < 2.0 {
            (relative_latency * STEP_COUNT as f64) as usize
        } else {
            MAX_STEP
                + ((relative_latency / 2.0).log(TAIL_BIN_RATIO) as usize).min(TAIL_BIN_COUNT - 1)
        };
        self.weights[bin] += 1.0;
        self.total_weight += 1.0;
    }

    /// Adds the samples of `other`, each with its weight multiplied by `factor`.
    pub fn add_histogram(&mut self, other: &Self, factor: f64) {
        for (weight, other_weight) in self.weights.iter_mut().zip(other.weights) {
            *weight += other_weight * factor;
        }
        self.total_weight += other.total_weight * factor;
    }

    /// Returns whether the Kolmogorov-Smirnov distance is well beyond sampling noise.
    pub fn differs_from(&self, other: &Self) -> bool {
        let threshold =
            0.02 + 2.0 * (self.total_weight.recip() + other.total_weight.recip()).sqrt();
        self.compute_survival()
            .iter()
            .zip(other.compute_survival())
            .any(|(left, right)| (left - right).abs() > threshold)
    }

    /// Requires at least one sample.
    pub fn compute_survival(&self) -> Survival {
        let prior_weight = PRIOR_SLOW_WEIGHT.min(self.total_weight * MAX_PRIOR_SLOW_SHARE);
        let mut survival = [1.0; _];
        for step in 0..MAX_STEP {
            survival[step + 1] =
                survival[step] - self.weights[step] / (self.total_weight + prior_weight);
        }
        survival
    }

    /// Returns the least relative latency of 1 or more that at most `share` of requests exceed.
    pub fn find_tail_start(&self, share: f64) -> f64 {
        let mut tail_weight = 0.0;
        let last_body_bin = self.weights[STEP_COUNT..].iter().rposition(|weight| {
            tail_weight += weight;
            tail_weight > share * self.total_weight
        });
        match last_body_bin.map_or(STEP_COUNT, |bin| STEP_COUNT + bin + 1) {
            step @ ..=MAX_STEP => step as f64 / STEP_COUNT as f64,
            bin => 2.0 * TAIL_BIN_RATIO.powi((bin - MAX_STEP) as i32),
        }
    }
}
