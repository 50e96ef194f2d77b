//! Wrong wall clocks, combined with other faults.

use lakeseek_types::Roles;

use crate::nodes::Simulation;

#[test]
fn leader_with_a_slow_clock_repeats_no_version_after_a_restore() {
    for seed in 0..20 {
        Simulation::run(seed, async |simulation| {
            // Versions decrease if no node knows the lost ones, which the auditor rejects in answers.
            simulation.workload.lookups_per_batch = 0;
            simulation.add_nodes(1, Roles::ALL);
            simulation.wait_until_stable().await;
            let backup = simulation.take_backup();
            for error_s in [-3600.0, -7200.0, 0.0] {
                for _ in 0..100 {
                    simulation.wait_for_publication(15).await;
                }
                simulation.kill_node(0);
                simulation.restore_store(&backup).await;
                simulation.restore_disk(0, &backup);
                simulation.world.conditions.lock().wall_clock_errors_s = [(0, error_s)].into();
                simulation.restart_node(0);
            }
        });
    }
}
