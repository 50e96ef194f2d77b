//! Finds the directories of a bucket that are throttled more than the others.

use foldhash::HashMap;

const MAX_CANDIDATE_COUNT: usize = 64;
/// A candidate starts over after this many throttled responses, so that a change of it shows soon.
const MAX_THROTTLED_COUNT: f64 = 128.0;

#[derive(Clone, Copy, Default)]
struct Counts {
    responses: f64,
    throttled: f64,
}

struct Candidate {
    counts: Counts,
    /// Those of the whole bucket, when `counts` began.
    initial_totals: Counts,
    /// Its count in a Misra-Gries summary of the throttled responses.
    weight: u32,
}

/// Its keys are hashes of directories.
#[derive(Default)]
pub(super) struct Candidates {
    totals: Counts,
    candidates: HashMap<u64, Candidate>,
}

impl Counts {
    fn add_response(&mut self, is_throttled: bool) {
        self.responses += 1.0;
        self.throttled += f64::from(is_throttled);
    }
}

impl Candidates {
    /// Returns true once `directory` is throttled significantly more than the others were meanwhile.
    pub fn record_response(&mut self, directory: u64, is_throttled: bool) -> bool {
        self.totals.add_response(is_throttled);
        let Some(candidate) = self.candidates.get_mut(&directory) else {
            if is_throttled {
                self.add_candidate(directory);
            }
            return false;
        };
        candidate.counts.add_response(is_throttled);
        candidate.weight += u32::from(is_throttled);
        let (own, initial) = (candidate.counts, candidate.initial_totals);
        let other_count = self.totals.responses - initial.responses - own.responses;
        let other_throttled_count = self.totals.throttled - initial.throttled - own.throttled;
        let expected_count = own.responses * (other_throttled_count + 1.0) / (other_count + 1.0);
        // Over four standard deviations, because the test is repeated with every response.
        let is_outlier = own.throttled > expected_count + 4.0 * expected_count.sqrt() + 4.0;
        if is_outlier || own.throttled >= MAX_THROTTLED_COUNT {
            self.candidates.remove(&directory);
        }
        is_outlier
    }

    fn add_candidate(&mut self, directory: u64) {
        if self.candidates.len() == MAX_CANDIDATE_COUNT {
            return self.candidates.retain(|_, candidate| {
                candidate.weight -= 1;
                candidate.weight > 0
            });
        }
        let candidate = Candidate {
            counts: Counts::default(),
            initial_totals: self.totals,
            weight: 1,
        };
        self.candidates.insert(directory, candidate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_throttled_directory_is_found_among_many_with_bounded_state() {
        let mut candidates = Candidates::default();
        // A tenth of the responses of 40,000 other directories is throttled.
        let mut record_responses = |round: u64| {
            for directory in 1 + 20 * round..21 + 20 * round {
                assert!(!candidates.record_response(directory, directory % 10 == 0));
            }
            assert!(candidates.candidates.len() <= MAX_CANDIDATE_COUNT);
            candidates.record_response(0, round >= 1_980)
        };
        assert!(!(0..1_980).any(&mut record_responses));
        assert!((1_980..2_000).any(record_responses));
    }
}
