//! The rule by which clients and nodes find an outlier: a node whose share of late and failed
//! lookups stays far above its peers'.
//!
//! The Python and TypeScript clients have the same rule. `clients/outlier-vectors.json` holds the
//! cases that all must pass, and `journal/design/outliers.md` explains the constants.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The least length of the intervals that a detector is given.
pub const INTERVAL: Duration = Duration::from_millis(200);
/// An interval changes the score by at most 1, so that one pause ejects no node.
const EJECTION_SCORE: f64 = 4.0;
/// A node may miss this share of its lookups, plus this multiple of its peers' share.
const TOLERATED_SHARE: f64 = 0.02;
const TOLERATED_PEER_MULTIPLE: f64 = 3.0;
/// An interval with many misses continues until the peers have had this many lookups.
const MIN_PEER_LOOKUP_COUNT: u64 = 10;
/// What an interval leaves of the earlier counts of the peers.
const HISTORY_WEIGHT: f64 = 0.95;
const FIRST_EJECTION_DURATION: Duration = Duration::from_secs(4);
const MAX_DOUBLING_COUNT: u32 = 3;
/// Load can explain the misses of a node above this utilization, and this gap to its peers'.
const BUSY_UTILIZATION: f64 = 65.0;
const BUSY_UTILIZATION_GAP: f64 = 5.0;
/// An ejection may raise the peers' utilization to this.
const MAX_PEER_UTILIZATION: f64 = 80.0;
/// The cost of a further lookup as a share of the mean, which includes indexing and wake-ups.
const MARGINAL_COST_RATIO: f64 = 0.65;

/// A miss is a lookup that was late or failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeCounts {
    pub lookup_count: u64,
    pub miss_count: u64,
}

impl OutcomeCounts {
    pub fn from_outcome(is_miss: bool) -> Self {
        Self {
            lookup_count: 1,
            miss_count: is_miss.into(),
        }
    }

    pub fn get_miss_share(self) -> f64 {
        self.miss_count as f64 / self.lookup_count.max(1) as f64
    }

    /// Removes a quarter of the counts, for a moving sum.
    pub fn reduce_weight(self) -> Self {
        Self {
            lookup_count: self.lookup_count - self.lookup_count / 4,
            miss_count: self.miss_count - self.miss_count / 4,
        }
    }

    /// Returns whether the misses can raise a score, depending on the peers' counts.
    pub fn has_many_misses(self) -> bool {
        self.miss_count as f64 > TOLERATED_SHARE * self.lookup_count as f64
    }
}

impl Add for OutcomeCounts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            lookup_count: self.lookup_count + other.lookup_count,
            miss_count: self.miss_count + other.miss_count,
        }
    }
}

impl Sub for OutcomeCounts {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            lookup_count: self.lookup_count.saturating_sub(other.lookup_count),
            miss_count: self.miss_count.saturating_sub(other.miss_count),
        }
    }
}

/// Sums one node's misses beyond the tolerated ones.
#[derive(Clone, Debug, Default)]
pub struct OutlierDetector {
    score: f64,
    /// The counts of an interval that continues.
    own_counts: OutcomeCounts,
    peer_counts: OutcomeCounts,
    /// Moving sums of the peers' lookups and misses.
    peer_history: (f64, f64),
}

impl OutlierDetector {
    /// `peer_counts` is the sum over the other nodes, for the same time as `own_counts`.
    pub fn record_interval(&mut self, own_counts: OutcomeCounts, peer_counts: OutcomeCounts) {
        let (own, peers) = (self.own_counts + own_counts, self.peer_counts + peer_counts);
        if own.has_many_misses() && peers.lookup_count < MIN_PEER_LOOKUP_COUNT {
            (self.own_counts, self.peer_counts) = (own, peers);
            return;
        }
        let lookup_sum = HISTORY_WEIGHT * self.peer_history.0 + peers.lookup_count as f64;
        let miss_sum = HISTORY_WEIGHT * self.peer_history.1 + peers.miss_count as f64;
        // An added miss makes few lookups of the peers weak evidence, unless earlier ones agree.
        let cautious_share = (peers.miss_count + 1) as f64 / (peers.lookup_count + 1) as f64;
        let lasting_share = (miss_sum + 1.0) / (lookup_sum + 1.0);
        let peer_share = lasting_share
            .min(cautious_share)
            .max(peers.get_miss_share());
        let tolerated_share = TOLERATED_SHARE + TOLERATED_PEER_MULTIPLE * peer_share;
        let excess_count = own.miss_count as f64 - tolerated_share * own.lookup_count as f64;
        *self = Self {
            score: (self.score + excess_count.clamp(-1.0, 1.0)).clamp(0.0, EJECTION_SCORE),
            peer_history: (lookup_sum, miss_sum),
            ..Self::default()
        };
    }

    pub fn get_score(&self) -> f64 {
        self.score
    }

    pub fn is_outlier(&self) -> bool {
        self.score >= EJECTION_SCORE
    }

    /// Returns whether several misses wait for a comparison with the peers.
    pub fn needs_peer_lookups(&self) -> bool {
        self.own_counts.miss_count > 1
    }
}

/// Returns whether load can explain a node's misses. Clients then move lookups without an ejection.
pub fn is_busier_than_peers(own_percent: f64, peer_percent: f64) -> bool {
    own_percent > BUSY_UTILIZATION.max(peer_percent + BUSY_UTILIZATION_GAP)
}

/// Returns whether the others of `node_count` nodes, at `peer_percent`, can take the lookups of a node
/// at `own_percent`. If that is lower, other clients have moved their lookups already.
pub fn has_room_for_ejection(own_percent: f64, peer_percent: f64, node_count: usize) -> bool {
    let moved_percent = MARGINAL_COST_RATIO * own_percent.min(peer_percent);
    moved_percent <= (MAX_PEER_UTILIZATION - peer_percent) * (node_count as f64 - 1.0)
}

/// Returns how many of `node_count` nodes may be ejected: a third, so that it covers a zone.
pub fn compute_max_ejected_count(node_count: usize) -> usize {
    (node_count + 1) / 3
}

/// Returns the least duration of an ejection that follows `earlier_count` others.
pub fn compute_ejection_duration(earlier_count: u32) -> Duration {
    FIRST_EJECTION_DURATION * (1 << earlier_count.min(MAX_DOUBLING_COUNT))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[derive(Deserialize)]
    struct Vectors {
        cases: Vec<Case>,
        max_ejected_count_by_node_count: BTreeMap<usize, usize>,
        ejection_seconds: Vec<u64>,
        is_busier_than_peers: Vec<(f64, f64, bool)>,
        has_room_for_ejection: Vec<(f64, f64, usize, bool)>,
    }

    #[derive(Deserialize)]
    struct Case {
        name: String,
        intervals: Vec<(u64, u64, u64, u64, f64)>,
    }

    fn build_counts(lookup_count: u64, miss_count: u64) -> OutcomeCounts {
        OutcomeCounts {
            lookup_count,
            miss_count,
        }
    }

    #[test]
    fn the_rule_matches_the_shared_vectors() {
        let text = include_str!("../../../clients/outlier-vectors.json");
        let vectors: Vectors = serde_json::from_str(text).unwrap();
        for Case { name, intervals } in vectors.cases {
            let mut detector = OutlierDetector::default();
            for (lookups, misses, peer_lookups, peer_misses, expected_score) in intervals {
                let peer_counts = build_counts(peer_lookups, peer_misses);
                detector.record_interval(build_counts(lookups, misses), peer_counts);
                assert!(
                    (detector.score - expected_score).abs() < 1e-9,
                    "{name}: {detector:?}"
                );
                assert_eq!(detector.is_outlier(), expected_score == 4.0, "{name}");
            }
        }
        for (node_count, expected_count) in vectors.max_ejected_count_by_node_count {
            assert_eq!(compute_max_ejected_count(node_count), expected_count);
        }
        for (own_percent, peer_percent, expected) in vectors.is_busier_than_peers {
            assert_eq!(is_busier_than_peers(own_percent, peer_percent), expected);
        }
        for (own_percent, peer_percent, node_count, expected) in vectors.has_room_for_ejection {
            assert_eq!(
                has_room_for_ejection(own_percent, peer_percent, node_count),
                expected
            );
        }
        for (earlier_count, seconds) in (0..).zip(vectors.ejection_seconds) {
            assert_eq!(compute_ejection_duration(earlier_count).as_secs(), seconds);
        }
    }

    /// Returns the first interval of an hour after which a node with three peers is an outlier.
    fn find_ejection(lookup_count: u64, own_share: f64, peer_share: f64) -> Option<u32> {
        let mut draws =
            (0u64..).map(|index| xxh3_64(&index.to_le_bytes()) as f64 / u64::MAX as f64);
        let mut draw_counts = |lookup_count: u64, share: f64| {
            let misses = draws.by_ref().take(lookup_count as usize);
            build_counts(
                lookup_count,
                misses.filter(|draw| *draw < share).count() as u64,
            )
        };
        let mut detector = OutlierDetector::default();
        (1..=18_000).find(|_| {
            let own_counts = draw_counts(lookup_count, own_share);
            detector.record_interval(own_counts, draw_counts(3 * lookup_count, peer_share));
            detector.is_outlier()
        })
    }

    #[test]
    fn no_node_is_ejected_in_an_hour_if_all_have_the_same_share_of_misses() {
        for lookup_count in [1, 5, 20, 100] {
            for share in [0.005, 0.02, 0.1, 0.3, 0.9] {
                let ejection = find_ejection(lookup_count, share, share);
                assert_eq!(ejection, None, "{lookup_count} lookups, {share} missed");
            }
        }
    }

    #[test]
    fn a_node_with_many_more_misses_is_ejected_within_two_seconds() {
        for (lookup_count, share) in [(5, 0.8), (100, 0.8), (100, 0.1)] {
            let interval_count = find_ejection(lookup_count, share, 0.005).unwrap();
            assert!(
                interval_count <= 10,
                "{lookup_count} lookups, {share} missed"
            );
        }
    }
}
