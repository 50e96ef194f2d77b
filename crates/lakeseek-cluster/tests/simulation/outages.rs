//! Outages of under 10 s while the catalog is down. Every hold must end by the publisher's proof.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::time::Duration;

use lakeseek_test_support::determinism::check_seeds;
use lakeseek_types::Roles;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::executor::ProcessState;
use crate::nodes::{INDEX, SERVE_ONLY, Simulation};
use crate::restores::set_catalog_outage;
use crate::scenarios::run_scenario;
use crate::world::NodeIndex;

/// A gap also includes the head's polls before and after the outage, which can take 1 s each.
const MAX_OUTAGE_MS: u64 = 8_000;

async fn stop_publications(simulation: &Simulation) {
    set_catalog_outage(simulation, true);
    sleep(simulation.world.sample_duration(10_000..11_000)).await;
}

async fn wait_for_releases(simulation: &Simulation) {
    // A hold starts with the first read after the outage.
    sleep(Duration::from_secs(2)).await;
    for node in simulation.list_nodes(ProcessState::Running) {
        let head = simulation.get_cluster(node).open_head(INDEX);
        let has_lease = |_: &Simulation| head.get_lease().is_some();
        simulation
            .wait_until("end of the hold", 15, has_lease)
            .await;
    }
}

/// Cuts `peerless_nodes` off from all other nodes, and reconnects the rest.
fn set_peerless_nodes(simulation: &Simulation, peerless_nodes: &BTreeSet<NodeIndex>) {
    let list_links = |node: &NodeIndex| {
        let peers = simulation.nodes.keys();
        Vec::from_iter(peers.flat_map(|peer| [(*node, *peer), (*peer, *node)]))
    };
    let links = peerless_nodes.iter().flat_map(list_links).collect();
    simulation.world.conditions.lock().blocked_links = links;
}

/// Each node regains the store at a time of its own, and in odd seeds also its peers.
fn run_seed(seed: u64) -> u64 {
    Simulation::run(seed, async |simulation| {
        let world = simulation.world.clone();
        simulation.workload.choose_witnesses(seed / 2);
        simulation.add_nodes(2 + world.sample_index(4), Roles::ALL);
        simulation.add_nodes(world.sample_index(2), SERVE_ONLY);
        simulation.wait_until_stable().await;
        stop_publications(simulation).await;
        let nodes = BTreeSet::from_iter(simulation.nodes.keys().copied());
        let mut peerless_nodes = nodes.iter().copied().filter(|_| seed % 2 == 1).collect();
        set_peerless_nodes(simulation, &peerless_nodes);
        world.conditions.lock().nodes_without_store = nodes.clone();
        let started_at = Instant::now();
        let repairs = nodes.iter().flat_map(|node| {
            [true, false].map(|is_store| (world.sample_duration(1..MAX_OUTAGE_MS), *node, is_store))
        });
        for (delay, node, is_store) in BTreeSet::from_iter(repairs) {
            sleep_until(started_at + delay).await;
            if is_store {
                world.conditions.lock().nodes_without_store.remove(&node);
            } else {
                peerless_nodes.remove(&node);
                set_peerless_nodes(simulation, &peerless_nodes);
            }
        }
        wait_for_releases(simulation).await;
        world.trace.lock().finish()
    })
}

#[test]
fn every_hold_ends_in_whatever_order_the_links_return() {
    check_seeds(0..200, run_seed);
}

#[test]
fn a_standby_that_leaves_during_an_outage_does_not_prolong_it() {
    run_scenario(async |simulation, leader| {
        stop_publications(simulation).await;
        let conditions = &simulation.world.conditions;
        conditions.lock().nodes_without_store = simulation.nodes.keys().copied().collect();
        sleep(Duration::from_secs(1)).await;
        let standby = (leader + 1) % 3;
        let _ = timeout(
            Duration::from_secs(3),
            simulation.get_cluster(standby).leave(),
        )
        .await;
        simulation.kill_node(standby);
        sleep(Duration::from_secs(3)).await;
        conditions.lock().nodes_without_store.clear();
        wait_for_releases(simulation).await;
    });
}
