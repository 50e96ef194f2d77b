//! Chooses the lookup that decodes next, so that a backlog makes the fewest lookups late. Pure
//! computation.
//!
//! The oldest goes first while all can be timely. Otherwise the longest are postponed until the others
//! can be (the Moore-Hodgson rule): one late history then takes the place of all lookups behind it.
//!
//! A lookup of one short turn is postponed only once it has missed the target. Before that, it would
//! give the others little time, and hedges are planned to end just before the target. After a stall, the
//! lookups that are late anyway thus wait for those that can still be timely.

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::time::Instant;

/// The share of the latency target by which decoding must end. Encoding and the network take the rest.
const DECODING_SHARE: f64 = 0.93;
/// A lookup that is this many latency targets old is not postponed any more.
const MAX_POSTPONED_TARGET_COUNT: u32 = 4;
/// Bounds the time of one choice.
const MAX_COMPARED_COUNT: usize = 48;
/// The weight of the earlier turns in the measured slowdown.
const SLOWDOWN_DECAY: f64 = 0.98;
/// One pause counts as at most this slowdown.
const MAX_SLOWDOWN: f64 = 8.0;

/// A lookup's request for the CPU. Its times are estimates.
#[derive(Clone, Copy)]
pub(crate) struct TurnRequest {
    pub arrival: Instant,
    pub turn_time: Duration,
    /// For this turn and all later ones.
    pub remaining_time: Duration,
    /// Whether the lookup decodes only once, after its last read. Only then does the wait for a turn
    /// count as the node's queue delay.
    pub is_single_turn: bool,
}

pub(crate) struct DecodeSchedule {
    latency_target: Duration,
    decoding_limit: Duration,
    max_postponed_age: Duration,
    /// Decayed sums over the turns that had a backlog. Their ratio includes the I/O between turns.
    elapsed_seconds: f64,
    turn_seconds: f64,
}

impl TurnRequest {
    pub fn for_single_turn(arrival: Instant, decode_time: Duration) -> Self {
        Self {
            arrival,
            turn_time: decode_time,
            remaining_time: decode_time,
            is_single_turn: true,
        }
    }
}

impl DecodeSchedule {
    pub fn new(latency_target: Duration) -> Self {
        Self {
            latency_target,
            decoding_limit: latency_target.mul_f64(DECODING_SHARE),
            max_postponed_age: latency_target * MAX_POSTPONED_TARGET_COUNT,
            elapsed_seconds: 1e-3,
            turn_seconds: 1e-3,
        }
    }

    /// Returns whether a late lookup of this `age` still gives way to timely ones.
    pub fn is_postponed(&self, age: Duration) -> bool {
        (self.decoding_limit..self.max_postponed_age).contains(&age)
    }

    /// Returns the arrivals of the lookups that have missed the target, and still give way to others.
    pub fn get_late_arrivals(&self, now: Instant) -> Option<Range<Instant>> {
        Some(now.checked_sub(self.max_postponed_age)?..now - self.latency_target)
    }

    /// Records that the next turn started `elapsed_time` after one of `turn_time`, without idling.
    pub fn record_turn(&mut self, turn_time: Duration, elapsed_time: Duration) {
        self.turn_seconds = self.turn_seconds * SLOWDOWN_DECAY + turn_time.as_secs_f64();
        self.elapsed_seconds = (self.elapsed_seconds * SLOWDOWN_DECAY + elapsed_time.as_secs_f64())
            .min(self.turn_seconds * MAX_SLOWDOWN);
    }

    /// Returns the index of the request to run. `requests` ascend by arrival.
    pub fn choose_request(
        &self,
        now: Instant,
        requests: impl Iterator<Item = TurnRequest>,
    ) -> usize {
        let slowdown = self.elapsed_seconds / self.turn_seconds.max(f64::MIN_POSITIVE);
        // The index, seconds and `is_single_turn` of each request that is not postponed.
        let mut timely = SmallVec::<[(usize, f64, bool); MAX_COMPARED_COUNT]>::new();
        let mut total_seconds = 0.0;
        for (index, request) in requests.enumerate().take(MAX_COMPARED_COUNT) {
            let age = now - request.arrival;
            if age > self.max_postponed_age {
                return index;
            }
            if request.is_single_turn && timely.is_empty() {
                return index;
            }
            let seconds = request.remaining_time.as_secs_f64() * slowdown;
            timely.push((index, seconds, request.is_single_turn));
            total_seconds += seconds;
            if age.as_secs_f64() + total_seconds > self.decoding_limit.as_secs_f64() {
                let indexes = (0..timely.len()).filter(|&index| !timely[index].2);
                let longest =
                    indexes.max_by(|&left, &right| timely[left].1.total_cmp(&timely[right].1));
                total_seconds -= longest.map_or(0.0, |index| timely.remove(index).1);
            }
        }
        timely.first().map_or(0, |(index, ..)| *index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each request is an age and a remaining time, in milliseconds. Zero is one short turn.
    fn choose_request(schedule: &DecodeSchedule, requests: &[(u64, u64)]) -> usize {
        let now = Instant::now() + Duration::from_secs(1);
        let requests = requests.iter().map(|&(age_ms, remaining_ms)| {
            let arrival = now - Duration::from_millis(age_ms);
            TurnRequest {
                is_single_turn: remaining_ms == 0,
                ..TurnRequest::for_single_turn(arrival, Duration::from_millis(remaining_ms))
            }
        });
        schedule.choose_request(now, requests)
    }

    #[test]
    fn the_oldest_goes_first_unless_that_makes_others_late() {
        let schedule = DecodeSchedule::new(Duration::from_millis(60));
        for (requests, expected_index) in [
            (&[(40, 10), (39, 2), (38, 2)][..], 0),
            (&[(44, 10), (43, 2), (42, 2), (41, 2)], 1),
            (&[(44, 2), (43, 10), (42, 2), (41, 2)], 0),
            // A lookup that is late already waits for the timely ones, but not for ever.
            (&[(70, 1), (30, 1)], 1),
            (&[(80, 1), (70, 1)], 0),
            (&[(250, 10), (30, 1)], 0),
            // One of a single turn waits for no newer one, and can overtake a longer one.
            (&[(57, 0), (30, 0)], 0),
            (&[(70, 1), (57, 0), (30, 1)], 1),
            (&[(50, 5), (49, 0), (48, 5)], 0),
        ] {
            assert_eq!(
                choose_request(&schedule, requests),
                expected_index,
                "{requests:?}"
            );
        }
    }

    #[test]
    fn the_time_between_turns_counts() {
        let mut schedule = DecodeSchedule::new(Duration::from_millis(60));
        for _ in 0..100 {
            schedule.record_turn(Duration::from_micros(300), Duration::from_micros(600));
        }
        assert_eq!(choose_request(&schedule, &[(40, 6), (39, 2), (38, 2)]), 1);
    }
}
