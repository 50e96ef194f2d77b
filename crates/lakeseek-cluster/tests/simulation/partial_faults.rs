//! Elections while candidates stay partly broken.

use std::time::Duration;

use lakeseek_types::Roles;

use crate::nodes::Simulation;
use crate::world::{FaultEffect, Operation, PartialFault};

const LATE_WRITE_REPLIES: PartialFault = PartialFault {
    operation: Operation::Write,
    path_part: "",
    min_bytes: 0,
    effect: FaultEffect::LateReply(Duration::from_secs(4)),
};

/// All indexers but the one with the highest id have the fault. In odd seeds, the leader keeps running.
#[test]
fn candidates_with_late_write_replies_let_a_healthy_one_lead() {
    for seed in 0..24 {
        Simulation::run(seed, async |simulation| {
            let healthy_index = 2 + seed as usize % 3;
            simulation.start_node(0, 0, Roles::ALL);
            simulation.wait_until_stable().await;
            (1..=healthy_index).for_each(|it| simulation.start_node(it, it as u64, Roles::ALL));
            simulation.wait_until_stable().await;
            let faults = (0..healthy_index).map(|index| (index, LATE_WRITE_REPLIES));
            simulation.world.conditions.lock().partial_faults = faults.collect();
            if seed.is_multiple_of(2) {
                simulation.kill_node(0);
            }
            let is_elected = |it: &Simulation| it.list_leaders() == [healthy_index];
            simulation.wait_until("election", 50, is_elected).await;
            for _ in 0..3 {
                simulation.wait_for_publication(15).await;
                assert!(is_elected(simulation));
            }
        });
    }
}

#[test]
fn a_node_that_has_passed_its_term_on_is_the_last_candidate() {
    for seed in 0..10 {
        Simulation::run(seed, async |simulation| {
            for index in 0..3 {
                simulation.start_node(index, index as u64, Roles::ALL);
                simulation.wait_until_stable().await;
            }
            simulation.kill_node(1);
            let stopped_node = simulation.nodes[&1].info.clone();
            simulation.get_cluster(0).transfer_leadership(stopped_node);
            let is_elected = |it: &Simulation| it.list_leaders() == [2];
            simulation.wait_until("election", 10, is_elected).await;
        });
    }
}
