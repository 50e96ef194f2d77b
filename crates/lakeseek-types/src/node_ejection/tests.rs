use super::*;

/// Nodes that each compare themselves with all others, by the reports of the previous interval.
struct Simulation {
    nodes: Vec<NodeEjection>,
    counts: Vec<OutcomeCounts>,
    now: Duration,
    loads: Vec<NodeLoad>,
    /// Multiplies the lookups of each node.
    weights: Vec<u64>,
}

impl Simulation {
    fn new(node_count: usize) -> Self {
        let now = Duration::ZERO;
        Self {
            nodes: Vec::from_iter((0..node_count).map(|_| NodeEjection::default())),
            counts: vec![OutcomeCounts::default(); node_count],
            now,
            loads: vec![NodeLoad::default(); node_count],
            weights: vec![1; node_count],
        }
    }

    /// Gives each node `lookup_count` lookups an interval. Returns the ejected nodes at the end.
    fn run_seconds(&mut self, seconds: u32, lookup_count: u64, misses: &[u64]) -> Vec<usize> {
        self.run_intervals(5 * seconds, lookup_count, misses)
    }

    fn run_intervals(&mut self, count: u32, lookup_count: u64, misses: &[u64]) -> Vec<usize> {
        for _ in 0..count {
            self.now += INTERVAL;
            let (ejected, reports) = (self.list_ejected(), self.counts.clone());
            for (index, node) in self.nodes.iter_mut().enumerate() {
                let serving = (0..reports.len()).filter(|peer| !ejected.contains(peer));
                let mut peers = PeerSummary {
                    node_count: reports.len(),
                    peer_count: reports.len() - 1,
                    ejected_count: ejected.iter().filter(|peer| **peer != index).count(),
                    preceding_ejected_count: ejected.partition_point(|peer| *peer < index),
                    ..PeerSummary::default()
                };
                for peer in serving.filter(|peer| *peer != index) {
                    peers.add_report(reports[peer], self.loads[peer]);
                }
                self.counts[index] = OutcomeCounts {
                    lookup_count: lookup_count * self.weights[index],
                    miss_count: misses[index],
                };
                node.record_interval(self.counts[index], self.loads[index], &peers, self.now);
            }
        }
        self.list_ejected()
    }

    fn set_utilizations(&mut self, percents: &[f64]) {
        for (load, percent) in self.loads.iter_mut().zip(percents) {
            load.utilization_percent = *percent;
        }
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
fn a_node_whose_misses_come_from_more_lookups_stays() {
    // The first utilization has not followed the surge yet.
    for own_percent in [50.0, 100.0] {
        let mut cluster = Simulation::new(4);
        cluster.weights[0] = 2;
        cluster.set_utilizations(&[own_percent, 50.0, 50.0, 50.0]);
        assert_eq!(cluster.run_seconds(9, 100, &[180, 0, 0, 0]), [0; 0]);
    }
}

#[test]
fn a_slower_node_leaves_if_nothing_relieves_it_and_at_once_if_most_lookups_miss() {
    for (miss_count, seconds) in [(20, 4), (90, 1)] {
        let (mut cluster, misses) = (Simulation::new(4), [miss_count, 0, 0, 0]);
        cluster.set_utilizations(&[95.0, 50.0, 50.0, 50.0]);
        assert_eq!(cluster.run_seconds(seconds / 2, 100, &misses), [0; 0]);
        assert_eq!(
            cluster.run_seconds(seconds - seconds / 2, 100, &misses),
            [0]
        );
    }
}

#[test]
fn peers_without_room_take_only_the_lookups_of_a_node_that_misses_most() {
    for (percent, miss_count, expected_count) in [(55.0, 20, 1), (70.0, 20, 0), (70.0, 90, 1)] {
        let mut cluster = Simulation::new(4);
        cluster.set_utilizations(&[percent; 4]);
        let ejected = cluster.run_seconds(5, 100, &[miss_count, 0, 0, 0]);
        assert_eq!(ejected.len(), expected_count, "{percent}% busy");
    }
}

#[test]
fn a_node_that_some_clients_have_left_needs_room_only_for_its_remaining_lookups() {
    let mut cluster = Simulation::new(4);
    cluster.weights[1..].fill(10);
    cluster.set_utilizations(&[25.0, 70.0, 70.0, 70.0]);
    assert_eq!(cluster.run_seconds(1, 20, &[4, 0, 0, 0]), [0]);
}

#[test]
fn a_node_that_stalls_stays_ejected_until_it_recovers_or_is_needed() {
    for (delay_share, peer_percent) in [(0.0, 50.0), (0.1, 90.0)] {
        let mut cluster = Simulation::new(3);
        cluster.loads[0].delay_share = 0.1;
        assert_eq!(cluster.run_seconds(1, 100, &[90, 0, 0]), [0]);
        assert_eq!(cluster.run_seconds(60, 100, &[0; 3]), [0]);
        cluster.loads[0].delay_share = delay_share;
        cluster.set_utilizations(&[20.0, peer_percent, peer_percent]);
        assert_eq!(cluster.run_seconds(1, 100, &[0; 3]), [0; 0]);
    }
}

#[test]
fn a_node_that_loses_more_packets_than_its_peers_is_ejected_until_that_ends() {
    let mut cluster = Simulation::new(4);
    cluster
        .loads
        .iter_mut()
        .for_each(|load| load.loss_share = 0.05);
    assert_eq!(cluster.run_seconds(9, 100, &[0; 4]), [0; 0]);
    cluster.loads[1..].fill(NodeLoad::default());
    assert_eq!(cluster.run_seconds(1, 100, &[0; 4]), [0]);
    assert_eq!(cluster.run_seconds(60, 16, &[0; 4]), [0]);
    cluster.loads[0].loss_share = 0.0;
    assert_eq!(cluster.run_seconds(2, 100, &[0; 4]), [0; 0]);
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

#[test]
fn brief_misses_of_all_peers_lasting_misses_of_one_and_busy_peers_shorten_no_ejection() {
    for (burst_misses, other_misses, percent) in [
        ([0, 70, 70, 70], [0; 4], 30.0),
        ([0, 60, 0, 0], [0, 60, 0, 0], 30.0),
        ([0; 4], [0; 4], 90.0),
    ] {
        let mut cluster = Simulation::new(4);
        cluster.set_utilizations(&[percent; 4]);
        assert_eq!(cluster.run_seconds(1, 100, &[90, 0, 0, 0]), [0]);
        for _ in 0..3 {
            assert_eq!(cluster.run_intervals(2, 100, &burst_misses), [0]);
            assert_eq!(cluster.run_intervals(4, 100, &other_misses), [0]);
        }
        assert!(!cluster.run_seconds(1, 100, &[0; 4]).contains(&0));
    }
}

#[test]
fn a_node_with_few_lookups_is_ejected_only_after_many_misses() {
    let mut cluster = Simulation::new(6);
    let misses = [2, 0, 0, 0, 0, 0];
    for _ in 0..10 {
        assert_eq!(cluster.run_intervals(6, 5, &misses), [0; 0]);
        assert_eq!(cluster.run_seconds(20, 5, &[0; 6]), [0; 0]);
    }
    assert_eq!(cluster.run_seconds(2, 5, &misses), [0]);
}
