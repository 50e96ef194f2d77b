//! When a node ejects itself, and when it returns. It does no I/O.

use std::time::Duration;

use crate::outliers::{
    OutcomeCounts, OutlierDetector, compute_ejection_duration, compute_max_ejected_count,
};

/// A score is forgotten after this long without lookups to compare, as in an idle cluster.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(5);
/// An ejection that follows the end of another within this time lasts longer.
const PROBATION_PERIOD: Duration = Duration::from_mins(1);
/// Above this share of misses, the peers may need the ejected node, so it does not wait out its time.
const OVERLOAD_MISS_SHARE: f64 = 0.1;

/// What the compared peers have reported.
#[derive(Clone, Copy, Default)]
pub struct PeerSummary {
    /// Of those that are not ejected.
    pub counts: OutcomeCounts,
    /// Includes those that have not replied.
    pub peer_count: usize,
    pub ejected_count: usize,
    /// Whether a member has just joined or left. The load is then uneven, and capacity is short.
    pub has_membership_changed: bool,
    /// The ejected peers with a lower id, which take precedence if too many are ejected at once.
    pub preceding_ejected_count: usize,
}

#[derive(Clone, Copy)]
enum Phase {
    Serving { probation_end: Option<Duration> },
    Ejected { earliest_end: Duration },
}

/// Times are since the start of the node.
#[derive(Default)]
pub struct NodeEjection {
    phase: Phase,
    detector: OutlierDetector,
    /// The ejections that have followed each other.
    ejection_count: u32,
    last_evidence_time: Duration,
}

impl Default for Phase {
    fn default() -> Self {
        Self::Serving {
            probation_end: None,
        }
    }
}

impl NodeEjection {
    pub fn is_ejected(&self) -> bool {
        matches!(self.phase, Phase::Ejected { .. })
    }

    pub fn get_score(&self) -> f64 {
        self.detector.get_score()
    }

    /// Returns whether the interval with `own_counts` needs the peers' counts. A healthy node's
    /// intervals need none.
    pub fn needs_peers(&self, own_counts: OutcomeCounts) -> bool {
        own_counts.has_many_misses() || self.get_score() > 0.0 || self.is_ejected()
    }

    pub fn record_interval(
        &mut self,
        own_counts: OutcomeCounts,
        peers: PeerSummary,
        now: Duration,
    ) {
        let has_evidence = own_counts.lookup_count > 0 && peers.counts.lookup_count > 0;
        if has_evidence || now > self.last_evidence_time + EVIDENCE_LIFETIME {
            self.last_evidence_time = now;
            if !has_evidence {
                self.detector = OutlierDetector::default();
            }
        }
        self.detector.record_interval(own_counts, peers.counts);
        let max_count = compute_max_ejected_count(peers.peer_count + 1);
        // Its misses then come from load, which would overload the peers in turn.
        let has_large_share = 2 * own_counts.lookup_count > peers.counts.lookup_count;
        let are_peers_overloaded =
            peers.counts.miss_count as f64 > OVERLOAD_MISS_SHARE * peers.counts.lookup_count as f64;
        match self.phase {
            Phase::Serving { probation_end }
                if self.detector.is_outlier()
                    && peers.ejected_count < max_count
                    && !(peers.has_membership_changed && has_large_share) =>
            {
                let is_repeated = probation_end.is_some_and(|end| now < end);
                self.ejection_count = if is_repeated {
                    self.ejection_count + 1
                } else {
                    0
                };
                self.phase = Phase::Ejected {
                    earliest_end: now + compute_ejection_duration(self.ejection_count),
                };
            }
            Phase::Ejected { earliest_end }
                if (now >= earliest_end || are_peers_overloaded) && self.get_score() == 0.0
                    || peers.preceding_ejected_count >= max_count =>
            {
                self.phase = Phase::Serving {
                    probation_end: Some(now + PROBATION_PERIOD),
                };
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::outliers::INTERVAL;

    use super::*;

    /// Nodes that each compare themselves with all others, by the reports of the previous interval.
    struct Simulation {
        nodes: Vec<NodeEjection>,
        counts: Vec<OutcomeCounts>,
        now: Duration,
        has_membership_changed: bool,
    }

    impl Simulation {
        fn new(node_count: usize) -> Self {
            let now = Duration::ZERO;
            Self {
                nodes: Vec::from_iter((0..node_count).map(|_| NodeEjection::default())),
                counts: vec![OutcomeCounts::default(); node_count],
                now,
                has_membership_changed: false,
            }
        }

        /// Gives each node `lookup_count` lookups an interval. Returns the ejected nodes at the end.
        fn run_seconds(&mut self, seconds: u32, lookup_count: u64, misses: &[u64]) -> Vec<usize> {
            for _ in 0..5 * seconds {
                self.now += INTERVAL;
                let (ejected, reports) = (self.list_ejected(), self.counts.clone());
                for (index, node) in self.nodes.iter_mut().enumerate() {
                    let serving = (0..reports.len()).filter(|peer| !ejected.contains(peer));
                    let peers = PeerSummary {
                        counts: serving
                            .filter(|peer| *peer != index)
                            .fold(OutcomeCounts::default(), |sum, peer| sum + reports[peer]),
                        peer_count: reports.len() - 1,
                        has_membership_changed: self.has_membership_changed,
                        ejected_count: ejected.iter().filter(|peer| **peer != index).count(),
                        preceding_ejected_count: ejected.partition_point(|peer| *peer < index),
                    };
                    self.counts[index] = OutcomeCounts {
                        lookup_count,
                        miss_count: misses[index],
                    };
                    node.record_interval(self.counts[index], peers, self.now);
                }
            }
            self.list_ejected()
        }

        fn list_ejected(&self) -> Vec<usize> {
            Vec::from_iter((0..self.nodes.len()).filter(|index| self.nodes[*index].is_ejected()))
        }
    }

    #[test]
    fn a_slow_node_is_ejected_until_it_recovers_and_for_longer_the_second_time() {
        let mut cluster = Simulation::new(4);
        assert_eq!(cluster.run_seconds(1, 100, &[1, 90, 0, 1]), [1]);
        assert_eq!(cluster.run_seconds(60, 100, &[1, 90, 0, 1]), [1]);
        assert_eq!(cluster.run_seconds(1, 100, &[1, 0, 0, 1]), [0; 0]);
        assert_eq!(cluster.run_seconds(1, 100, &[1, 90, 0, 1]), [1]);
        assert_eq!(cluster.run_seconds(7, 100, &[1, 0, 0, 1]), [1]);
        assert_eq!(cluster.run_seconds(1, 100, &[1, 0, 0, 1]), [0; 0]);
    }

    #[test]
    fn no_node_is_ejected_when_all_become_slow_or_recover() {
        let mut cluster = Simulation::new(4);
        for misses in [[0, 1, 2, 1], [100; 4], [1; 4], [20, 35, 25, 30], [0; 4]] {
            for _ in 0..10 {
                assert_eq!(cluster.run_seconds(1, 100, &misses), [0; 0]);
            }
        }
    }

    #[test]
    fn a_node_returns_when_its_peers_become_as_slow_or_all_are_idle() {
        for (seconds, lookup_count, misses) in [(2, 100, [100; 3]), (6, 0, [0; 3])] {
            let mut cluster = Simulation::new(3);
            assert_eq!(cluster.run_seconds(1, 100, &[100, 0, 0]), [0]);
            assert_eq!(cluster.run_seconds(seconds, lookup_count, &misses), [0; 0]);
        }
    }

    #[test]
    fn a_node_with_over_a_third_of_the_lookups_stays_while_members_change() {
        for (node_count, expected_count) in [(2, 0), (4, 1)] {
            let (mut cluster, misses) = (Simulation::new(node_count), [90, 0, 0, 0]);
            cluster.has_membership_changed = true;
            assert_eq!(cluster.run_seconds(2, 100, &misses).len(), expected_count);
            cluster.has_membership_changed = false;
            assert_eq!(cluster.run_seconds(1, 100, &misses), [0]);
        }
    }

    #[test]
    fn at_most_a_third_of_the_nodes_stay_ejected() {
        let mut cluster = Simulation::new(6);
        assert_eq!(cluster.run_seconds(2, 100, &[0, 0, 90, 0, 0, 90]), [2, 5]);
        assert_eq!(cluster.run_seconds(9, 100, &[90, 0, 90, 0, 0, 90]), [2, 5]);

        // These two become outliers in the same interval.
        let mut cluster = Simulation::new(6);
        assert_eq!(cluster.run_seconds(1, 100, &[90, 0, 0, 0, 0, 0]), [0]);
        assert_eq!(cluster.run_seconds(2, 100, &[90, 0, 0, 90, 90, 0]), [0, 3]);
    }
}
