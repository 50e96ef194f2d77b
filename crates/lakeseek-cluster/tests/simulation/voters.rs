//! Faults of nodes at any moment of a publication, in three zones and at 500 lookups a second on each
//! node. `--nocapture` prints the figures.

use std::time::Duration;

use lakeseek_types::Roles;
use tokio::time::sleep;

use crate::activation::wait_for_proposal;
use crate::executor::ProcessState;
use crate::nodes::{INDEX, Simulation};
use crate::world::NodeIndex;

const ZONE_COUNT: usize = 3;
const LOOKUPS_PER_MS: f64 = 0.5;
const LATENCY_TARGET: Duration = Duration::from_millis(60);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    FrozenZone,
    KilledZone,
    /// Messages from and to a sixth of the nodes, the leader among them, take up to 100 ms.
    SlowNodes,
    RefusedWrites,
}

fn inject_fault(simulation: &Simulation, fault: Fault) {
    let leader = simulation.list_leaders()[0];
    let list_nodes = |step: usize| (leader % step..simulation.nodes.len()).step_by(step);
    let conditions = &simulation.world.conditions;
    let freeze = |node: NodeIndex| simulation.set_node_state(node, ProcessState::Paused);
    match fault {
        Fault::None => {}
        Fault::FrozenZone => list_nodes(ZONE_COUNT).for_each(freeze),
        Fault::KilledZone => list_nodes(ZONE_COUNT).for_each(|node| simulation.kill_node(node)),
        Fault::SlowNodes => {
            let delays_ms = list_nodes(2 * ZONE_COUNT).map(|node| (node, 100));
            conditions.lock().max_message_delays_ms.extend(delays_ms);
            simulation.world.auditor.lock().unmeasured_nodes = list_nodes(2 * ZONE_COUNT).collect();
        }
        Fault::RefusedWrites => conditions.lock().refuses_writes = true,
    }
}

/// Returns for how many milliseconds of all healthy nodes' traffic the lookups were late, the mean
/// wait after a data read in milliseconds, and the peak of reads of the head in one second.
fn measure_fault(seed: u64, node_count: usize, fault: Fault) -> (f64, f64, u64) {
    Simulation::run(seed, async |simulation| {
        simulation.workload.batch_interval_ms = 2;
        simulation.workload.reading_share = 0.8;
        simulation.workload.zone_count = ZONE_COUNT;
        simulation.add_nodes(node_count, Roles::ALL);
        // Round trips take 2 to 6 ms.
        let delays_ms = (0..node_count).map(|node| (node, 2));
        simulation.world.conditions.lock().max_message_delays_ms = delays_ms.collect();
        simulation.wait_until_stable().await;
        // The nodes calibrate the store's clock meanwhile.
        simulation.wait_for_publication(10).await;
        wait_for_proposal(simulation).await;
        // Odd seeds have the fault as early as possible, and the others at any time of a cycle.
        sleep(simulation.world.sample_duration(0..2300) * u32::from(seed.is_multiple_of(2))).await;
        inject_fault(simulation, fault);
        simulation.world.auditor.lock().lookups = Default::default();
        *simulation.world.traffic.lock() = Default::default();
        sleep(Duration::from_secs(5)).await;

        let lookups = std::mem::take(&mut simulation.world.auditor.lock().lookups);
        assert_eq!(lookups.refusal_count, 0);
        let latencies = lookups.confirmation_latencies.iter();
        let late_count = latencies.filter(|it| **it > LATENCY_TARGET).count();
        let running_count = simulation.list_nodes(ProcessState::Running).len()
            - simulation.world.auditor.lock().unmeasured_nodes.len();
        let total_wait: Duration = lookups.added_waits.iter().sum();
        let traffic = simulation.world.traffic.lock();
        (
            late_count as f64 / running_count as f64 / LOOKUPS_PER_MS,
            total_wait.as_secs_f64() * 1e3 / lookups.added_waits.len() as f64,
            *traffic.head_reads_by_second.values().max().unwrap(),
        )
    })
}

fn check_faults(node_count: usize, seed_count: u64, faults: &[Fault], max_expected_ms: f64) {
    for fault in faults {
        let runs = (0..seed_count).map(|seed| measure_fault(seed, node_count, *fault));
        let (late_ms, waits_ms, read_counts): (Vec<_>, Vec<_>, Vec<_>) = runs.collect();
        let compute_mean = |values: &[f64]| values.iter().sum::<f64>() / values.len() as f64;
        let max_late_ms = late_ms.iter().copied().fold(0.0, f64::max);
        let peak_read_count = read_counts.into_iter().max().unwrap();
        println!(
            "{node_count} nodes, {fault:?}: {:.1} ms of traffic late, at most {max_late_ms:.1}; \
             {:.2} ms after the data read; peak {} head GET/s",
            compute_mean(&late_ms),
            compute_mean(&waits_ms),
            peak_read_count,
        );
        assert!(max_late_ms <= max_expected_ms, "{fault:?}");
        assert!(compute_mean(&waits_ms) < 0.5, "{fault:?}");
        // Each node's share of a prefix's 5,500 reads a second, among 240.
        assert!(peak_read_count <= 23 * node_count as u64);
    }
}

#[test]
fn no_fault_of_a_zone_makes_lookups_wait_for_a_publication() {
    let faults = [
        Fault::None,
        Fault::FrozenZone,
        Fault::KilledZone,
        Fault::SlowNodes,
        Fault::RefusedWrites,
    ];
    check_faults(6, 6, &faults, 1.0);
    check_faults(24, 2, &faults[1..4], 1.0);
}

#[test]
#[ignore = "a measurement that takes minutes, for journal/design/voters.md"]
fn measure_faults_of_24_and_240_nodes() {
    let faults = [Fault::None, Fault::FrozenZone, Fault::SlowNodes];
    check_faults(24, 10, &faults, 1.0);
    check_faults(240, 2, &faults, 10.0);
}

/// Returns the longest confirmation on the one node that is left.
fn lose_majority_of_voters(seed: u64) -> Duration {
    Simulation::run(seed, async |simulation| {
        simulation.workload.choose_witnesses(seed);
        simulation.add_nodes(4, Roles::ALL);
        simulation.wait_until_stable().await;
        wait_for_proposal(simulation).await;
        sleep(simulation.world.sample_duration(0..2000)).await;
        (0..3).for_each(|node| simulation.kill_node(node));
        simulation.wait_for_publication(30).await;
        let lookups = &simulation.world.auditor.lock().lookups;
        assert_eq!(lookups.refusal_count, 0);
        *lookups.confirmation_latencies.iter().max().unwrap()
    })
}

#[test]
fn proposal_is_activated_without_a_majority_of_its_voters() {
    let longest_wait = (0..12).map(lose_majority_of_voters).max().unwrap();
    println!("lookups wait for up to {longest_wait:?}");
    assert!(longest_wait < Duration::from_secs(5));
}

#[test]
fn voters_that_stop_in_turn_first_cast_their_votes() {
    for seed in 0..6 {
        Simulation::run(seed, async |simulation| {
            simulation.workload.choose_witnesses(seed);
            simulation.add_nodes(4, Roles::ALL);
            simulation.wait_until_stable().await;
            wait_for_proposal(simulation).await;
            for node in 0..3 {
                let head = simulation.get_cluster(node).open_head(INDEX);
                sleep(Duration::from_millis(500)).await;
                head.wait_for_own_vote().await;
                simulation.kill_node(node);
            }
            sleep(Duration::from_secs(5)).await;
            let lookups = &simulation.world.auditor.lock().lookups;
            let longest_wait = lookups.confirmation_latencies.iter().max().unwrap();
            assert_eq!(lookups.refusal_count, 0);
            assert!(*longest_wait < Duration::from_secs(1), "{longest_wait:?}");
        });
    }
}

#[test]
fn collectors_in_a_frozen_zone_make_no_lookup_wait() {
    check_faults(48, 2, &[Fault::FrozenZone, Fault::SlowNodes], 10.0);
}

#[test]
#[ignore = "takes minutes"]
fn a_frozen_zone_of_240_nodes_makes_no_lookup_wait() {
    check_faults(240, 1, &[Fault::FrozenZone], 10.0);
}
