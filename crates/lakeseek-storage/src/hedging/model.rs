//! Learns the store's latency and bandwidth from responses.

use std::time::Duration;

use tokio::time::Instant;

use super::MovingAverage;
use super::histogram::{LatencyHistogram, MAX_STEP, STEP_COUNT, Survival};
use super::schedule::Schedule;

/// A model needs this many new samples.
const MIN_SAMPLE_WEIGHT: f64 = 32.0;
/// Samples do not decay below this total, so that low traffic still has a distribution.
const RETAINED_SAMPLE_WEIGHT: f64 = 1000.0;
const SAMPLE_HALF_LIFE: Duration = Duration::from_secs(4);
const MODEL_LIFETIME: Duration = Duration::from_secs(1);
/// A read is a straggler once it exceeds the latency target and all but this share of requests.
pub(super) const STRAGGLER_SHARE: f64 = 0.04;
/// What the 99.9th percentile aims for: 1.3 times the target.
const LATE_DEADLINE_STEP: usize = STEP_COUNT * 13 / 10;
/// Responses are rare once a smaller share of them starts within two steps.
const MAX_LATE_RESPONSE_SHARE: f64 = 0.01;
pub(crate) const INITIAL_TRANSFER_SECONDS_PER_BYTE: f64 = 1e-8;
/// Socket buffers and scheduling hide the transfer rate of a body below both bounds.
const MIN_TRANSFER_SAMPLE_BYTES: f64 = (512 << 10) as f64;
const MIN_TRANSFER_SAMPLE_SECONDS: f64 = 0.004;

/// A successful request. Those that lost a race count too, or the tail would vanish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ResponseSample {
    pub started_at: Instant,
    pub first_byte_time: Duration,
    pub transfer_time: Duration,
    /// The bytes received in `transfer_time`.
    pub length: u64,
}

struct Samples {
    first_byte: LatencyHistogram,
    /// The time to the last byte, less the transfer time that the length predicts.
    completion: LatencyHistogram,
}

impl Samples {
    fn new() -> Self {
        Self {
            first_byte: LatencyHistogram::new(),
            completion: LatencyHistogram::new(),
        }
    }
}

/// The learned distributions, with the schedules computed from them.
pub(super) struct Model {
    created_at: Instant,
    samples: Samples,
    pub first_byte: Survival,
    pub completion: Survival,
    pub relative_straggler_delay: f64,
    /// Of `completion`.
    pub tail_step: usize,
    pub late_duplicate_step: Option<usize>,
    /// By deadline and its spread.
    pub frontiers: foldhash::HashMap<(usize, usize), Vec<Schedule>>,
}

/// Returns the step, at most `MAX_STEP`, by which all but `STRAGGLER_SHARE` of requests have ended.
fn find_tail_step(survival: &Survival) -> usize {
    survival[..MAX_STEP].partition_point(|pending| *pending > STRAGGLER_SHARE)
}

/// Returns when a read is duplicated that can hardly meet the target any more: once responses have
/// become rare, which makes it cheap, and no sooner than a duplicate needs for `LATE_DEADLINE_STEP`.
fn find_late_duplicate_step(first_byte: &Survival) -> Option<usize> {
    let tail_step = find_tail_step(first_byte);
    let is_flat = |step: &usize| first_byte[*step] - first_byte[step + 2] < MAX_LATE_RESPONSE_SHARE;
    (tail_step.max(LATE_DEADLINE_STEP.saturating_sub(tail_step))..STEP_COUNT).find(is_flat)
}

pub(super) struct ModelLearner {
    target_seconds: f64,
    /// Of requests that started after `model` was created.
    new_samples: Samples,
    pub model: Option<Model>,
    pub transfer_seconds_per_byte: MovingAverage,
}

impl ModelLearner {
    pub fn new(target_seconds: f64) -> Self {
        Self {
            target_seconds,
            new_samples: Samples::new(),
            model: None,
            transfer_seconds_per_byte: MovingAverage::new(INITIAL_TRANSFER_SECONDS_PER_BYTE, 32.0),
        }
    }

    pub fn record_response(&mut self, sample: ResponseSample) {
        let (length, transfer_seconds) = (sample.length as f64, sample.transfer_time.as_secs_f64());
        let expected_seconds = length * self.transfer_seconds_per_byte.value;
        // A request that spans a refresh belongs to the earlier samples. Among the new ones, the
        // last slow responses before an idle period would look like a slow store.
        let samples = match &mut self.model {
            Some(model) if sample.started_at < model.created_at => &mut model.samples,
            _ => &mut self.new_samples,
        };
        let first_byte_seconds = sample.first_byte_time.as_secs_f64();
        let completion_seconds =
            (first_byte_seconds + transfer_seconds - expected_seconds).max(0.0);
        samples
            .first_byte
            .record_latency(first_byte_seconds / self.target_seconds);
        samples
            .completion
            .record_latency(completion_seconds / self.target_seconds);
        if length >= MIN_TRANSFER_SAMPLE_BYTES || expected_seconds >= MIN_TRANSFER_SAMPLE_SECONDS {
            // A transfer that waited for the CPU says little about the store.
            let max_sample = 1.5 * self.transfer_seconds_per_byte.value + 1e-9;
            self.transfer_seconds_per_byte
                .add_sample((transfer_seconds / length).min(max_sample));
        }
    }

    /// Replaces the model if it is due.
    pub fn refresh_model(&mut self, now: Instant) {
        let new_weight = self.new_samples.first_byte.total_weight();
        let is_current = self.model.as_ref().is_some_and(|model| {
            now - model.created_at < MODEL_LIFETIME
                && new_weight < model.samples.first_byte.total_weight()
        });
        if is_current || new_weight < MIN_SAMPLE_WEIGHT {
            return;
        }
        let mut samples = std::mem::replace(&mut self.new_samples, Samples::new());
        // After a change of distribution, what was learned is discarded instead of decayed.
        if let Some(model) = &self.model
            && !model.samples.first_byte.differs_from(&samples.first_byte)
        {
            let old = &model.samples;
            let decay = 0.5_f64.powf((now - model.created_at).div_duration_f64(SAMPLE_HALF_LIFE));
            let retained_share = RETAINED_SAMPLE_WEIGHT / old.first_byte.total_weight();
            let factor = decay.max(retained_share).min(1.0);
            samples.first_byte.add_histogram(&old.first_byte, factor);
            samples.completion.add_histogram(&old.completion, factor);
        }
        let first_byte = samples.first_byte.compute_survival();
        let completion = samples.completion.compute_survival();
        self.model = Some(Model {
            created_at: now,
            tail_step: find_tail_step(&completion),
            late_duplicate_step: find_late_duplicate_step(&first_byte),
            first_byte,
            completion,
            relative_straggler_delay: samples.first_byte.find_tail_start(STRAGGLER_SHARE),
            samples,
            frontiers: foldhash::HashMap::default(),
        });
    }
}
