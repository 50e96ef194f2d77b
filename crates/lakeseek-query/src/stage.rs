//! The stages of a lookup, and the time that it spends in each.

use std::sync::LazyLock;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus::{Counter, IntCounter, register_counter_vec, register_int_counter_vec};
use tokio::time::Instant;

/// In their usual order. A lookup of several rounds or attempts repeats some of them.
#[derive(Clone, Copy)]
pub(crate) enum Stage {
    /// Waiting for the start check, `min_version`, `min_snapshot_id` and admission.
    Queue,
    /// Loading the version, and planning the columns.
    Version,
    Probe,
    /// Until the last read has arrived. A larger lookup decodes meanwhile.
    Read,
    /// Waiting for a turn after the last read.
    DecodeQueue,
    /// Decoding, sorting and aggregating after the last read.
    Decode,
    /// Waiting for the confirmation of the version, after the result is ready.
    Confirm,
    Encode,
    /// Waiting for a peer that answers in place of this node.
    Forward,
}

/// The label values, in the order of [`Stage`].
const STAGE_NAMES: [&str; 9] = [
    "queue",
    "version",
    "probe",
    "read",
    "decode_queue",
    "decode",
    "confirm",
    "encode",
    "forward",
];

struct StageMetrics {
    lookups: IntCounter,
    seconds: [Counter; STAGE_NAMES.len()],
}

/// For timely and for late answers.
static METRICS: LazyLock<[StageMetrics; 2]> = LazyLock::new(|| {
    let lookups = register_int_counter_vec!(
        "lakeseek_staged_lookups_total",
        "Answered lookups, by whether they took longer than latency_target on the node",
        &["late"]
    );
    let seconds = register_counter_vec!(
        "lakeseek_lookup_stage_seconds_total",
        "Time that answered lookups spent in each stage",
        &["stage", "late"]
    );
    let (lookups, seconds) = lookups
        .and_then(|lookups| Ok((lookups, seconds?)))
        .expect("the metric names are unique");
    ["false", "true"].map(|late| StageMetrics {
        lookups: lookups.with_label_values(&[late]),
        seconds: STAGE_NAMES.map(|stage| seconds.with_label_values(&[stage, late])),
    })
});

/// Divides the time since a lookup's arrival among its stages.
pub(crate) struct Timeline(Mutex<TimelineState>);

struct TimelineState {
    /// The time until this instant has been assigned.
    last_end: Instant,
    seconds: [f32; STAGE_NAMES.len()],
    /// Each stage with its end, if the lookup is traced.
    stage_ends: Option<Vec<(Stage, Instant)>>,
}

impl Timeline {
    pub fn new(arrival: Instant) -> Self {
        Self(Mutex::new(TimelineState {
            last_end: arrival,
            seconds: Default::default(),
            stage_ends: None,
        }))
    }

    pub fn end_stage(&self, stage: Stage) {
        self.end_stage_at(stage, Instant::now());
    }

    /// Assigns the time from the end of the previous stage until `end`, if any, to `stage`.
    pub fn end_stage_at(&self, stage: Stage, end: Instant) {
        let mut state = self.0.lock();
        state.seconds[stage as usize] += (end - state.last_end).as_secs_f32();
        if end > state.last_end {
            state.last_end = end;
            if let Some(stage_ends) = &mut state.stage_ends {
                stage_ends.push((stage, end));
            }
        }
    }

    /// Makes [`Self::list_stages`] list the stages that end from now on.
    pub fn start_tracing(&mut self) {
        self.0.get_mut().stage_ends = Some(Vec::new());
    }

    /// Returns the name of each stage that took time, with its start and end since `arrival`.
    pub fn list_stages(&self, arrival: Instant) -> Vec<(&'static str, Duration, Duration)> {
        let (state, mut start) = (self.0.lock(), Duration::ZERO);
        let describe_stage = |&(stage, end): &(Stage, Instant)| {
            let start = std::mem::replace(&mut start, end - arrival);
            (STAGE_NAMES[stage as usize], start, end - arrival)
        };
        state
            .stage_ends
            .iter()
            .flatten()
            .map(describe_stage)
            .collect()
    }

    /// Adds the stages of an answered lookup to the metrics.
    pub fn record_answer(&self, latency_target: Duration) {
        let seconds = self.0.lock().seconds;
        let is_late = seconds.iter().sum::<f32>() > latency_target.as_secs_f32();
        let metrics = &METRICS[usize::from(is_late)];
        metrics.lookups.inc();
        for (counter, seconds) in metrics.seconds.iter().zip(seconds) {
            counter.inc_by(seconds.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_and_overlapping_stages_add_up_to_the_elapsed_time() {
        let arrival = Instant::now();
        let timeline = Timeline::new(arrival);
        for (stage, end_seconds) in [
            (Stage::Probe, 1),
            (Stage::Read, 4),
            (Stage::Decode, 3),
            (Stage::Read, 6),
            (Stage::Encode, 8),
        ] {
            timeline.end_stage_at(stage, arrival + Duration::from_secs(end_seconds));
        }
        let expected = [0.0, 0.0, 1.0, 5.0, 0.0, 0.0, 0.0, 2.0, 0.0];
        assert_eq!(timeline.0.lock().seconds, expected);
    }
}
