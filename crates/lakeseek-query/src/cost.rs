//! The estimated CPU time of a lookup's work, from which its admission and its priority follow.
//!
//! | Question | Answer |
//! |---|---|
//! | What is a lookup charged? | [`Cost::estimate_cpu_time`] |
//! | Can it meet the latency target? | [`Cost::is_short`] |
//! | Where does one step run? | [`Priority::choose`] |

use std::time::Duration;

/// The CPU time of a lookup that reads nothing.
pub(crate) const BASE_COST: Duration = Duration::from_micros(100);
/// The CPU time of a read with its hedges, apart from decoding.
const READ_COST: Duration = Duration::from_micros(60);
/// For decoding, sorting or encoding a row, apart from its bytes.
const ROW_NANOSECONDS: f64 = 200.0;
/// A row that is joined to a large table takes about five cache misses.
const JOINED_ROW_WEIGHT: u64 = 4;
const BYTE_NANOSECONDS: f64 = 1.5;
/// The longest step that runs on a serving thread without a break. I/O and timers wait for it.
pub(crate) const MAX_INLINE_TIME: Duration = Duration::from_micros(1_500);

/// The reads that a lookup has yet to send, and the time to decode their bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    pub read_count: usize,
    pub decode_time: Duration,
}

/// The threads on which a step runs. A lookup's later steps keep the highest value so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    #[default]
    Serving,
    /// For a step that would delay other lookups.
    Background,
}

impl Cost {
    pub fn from_reads(read_count: usize) -> Self {
        Self {
            read_count,
            decode_time: Duration::ZERO,
        }
    }

    pub fn estimate_cpu_time(self) -> Duration {
        BASE_COST + self.decode_time + READ_COST * self.read_count as u32
    }

    /// Returns whether a lookup of this cost can meet `latency_target`.
    pub fn is_short(self, latency_target: Duration) -> bool {
        self.decode_time <= latency_target / 4 && self.estimate_cpu_time() <= latency_target
    }
}

impl Priority {
    /// Chooses for a step that processes `row_count` rows and `byte_count` bytes.
    pub fn choose(row_count: u64, byte_count: u64) -> Self {
        match estimate_step_time(row_count, byte_count) > MAX_INLINE_TIME {
            true => Self::Background,
            false => Self::Serving,
        }
    }

    /// Moves to the background if a step of `row_count` rows and `byte_count` bytes belongs there.
    pub fn include_step(&mut self, row_count: u64, byte_count: u64) {
        *self = Self::choose(row_count, byte_count).max(*self);
    }

    /// The same for a step that joins `row_count` rows.
    pub fn include_join(&mut self, row_count: usize) {
        self.include_step(JOINED_ROW_WEIGHT * row_count as u64, 0);
    }
}

/// Returns the time to process rows that are not Parquet, whose rate `DecodeRate` measures.
pub(crate) fn estimate_step_time(row_count: u64, byte_count: u64) -> Duration {
    let nanoseconds = row_count as f64 * ROW_NANOSECONDS + byte_count as f64 * BYTE_NANOSECONDS;
    Duration::from_nanos(nanoseconds as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_and_bytes_add_up_and_a_lookup_stays_in_the_background() {
        assert_eq!(Priority::choose(5_000, 0), Priority::Serving);
        assert_eq!(Priority::choose(0, 600_000), Priority::Serving);
        let mut priority = Priority::choose(5_000, 600_000);
        priority.include_step(1, 1);
        assert_eq!(priority, Priority::Background);
    }
}
