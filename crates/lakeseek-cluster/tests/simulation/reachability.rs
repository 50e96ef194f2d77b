//! Nodes that reach the index store, but not all other members.

use std::time::Duration;

use lakeseek_types::Roles;
use tokio::time::sleep;

use crate::nodes::{SERVE_ONLY, Simulation};
use crate::scenarios::{SERVING_NODE, count_refusals, run_scenario};
use crate::world::NodeIndex;

/// Drops what `sender` sends to the other nodes.
fn cut_off_node(simulation: &Simulation, sender: NodeIndex) {
    let links = simulation.nodes.keys().map(|peer| (sender, *peer));
    let mut conditions = simulation.world.conditions.lock();
    conditions.blocked_links.extend(links);
}

fn list_isolated_nodes(simulation: &Simulation) -> Vec<NodeIndex> {
    let nodes = simulation.nodes.keys().copied();
    Vec::from_iter(nodes.filter(|node| simulation.get_cluster(*node).is_isolated()))
}

fn get_epoch(simulation: &Simulation, node: NodeIndex) -> u64 {
    simulation.get_cluster(node).get_leader().unwrap().epoch
}

async fn replace_cut_off_leader(simulation: &Simulation, leader: NodeIndex) {
    let epoch = get_epoch(simulation, leader);
    cut_off_node(simulation, leader);
    let has_other_leader =
        |simulation: &Simulation| (simulation.list_leaders().iter()).any(|node| *node != leader);
    let delay = simulation.wait_until("new leader", 5, has_other_leader);
    println!("new leader: {:?}", delay.await);
    let is_isolated = |simulation: &Simulation| list_isolated_nodes(simulation) == [leader];
    let delay = simulation.wait_until("isolation", 2, is_isolated);
    println!("isolated: {:?}", delay.await);
    simulation.wait_for_publication(20).await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(get_epoch(simulation, leader), epoch + 1);
    assert_eq!(list_isolated_nodes(simulation), [leader]);
    assert_eq!(count_refusals(simulation), 0);

    simulation.world.conditions.lock().blocked_links.clear();
    simulation.wait_until_stable().await;
    assert!(list_isolated_nodes(simulation).is_empty());
}

#[test]
fn leader_that_no_member_can_reach_is_replaced_once() {
    run_scenario(async |simulation, leader| replace_cut_off_leader(simulation, leader).await);
}

#[test]
fn leader_of_a_large_cluster_is_replaced_too() {
    Simulation::run(0, async |simulation| {
        simulation.add_nodes(40, Roles::ALL);
        simulation.wait_until_stable().await;
        replace_cut_off_leader(simulation, simulation.list_leaders()[0]).await;
    });
}

#[test]
fn member_that_is_cut_off_is_isolated_and_replaces_no_leader() {
    run_scenario(async |simulation, leader| {
        let (member, epoch) = ((leader + 1) % SERVING_NODE, get_epoch(simulation, leader));
        let link = (member, leader);
        (simulation.world.conditions.lock().blocked_links).insert(link);
        sleep(Duration::from_secs(20)).await;
        assert_eq!(get_epoch(simulation, member), epoch);
        assert_eq!(list_isolated_nodes(simulation), [member]);
    });
}

#[test]
fn leader_stays_and_no_node_is_isolated_if_none_can_reach_another() {
    run_scenario(async |simulation, leader| {
        let epoch = get_epoch(simulation, leader);
        (0..=SERVING_NODE).for_each(|node| cut_off_node(simulation, node));
        sleep(Duration::from_secs(30)).await;
        assert_eq!(get_epoch(simulation, SERVING_NODE), epoch);
        assert!(list_isolated_nodes(simulation).is_empty());
    });
}

#[test]
fn indexers_that_no_member_can_reach_do_not_replace_each_other() {
    run_scenario(async |simulation, _| {
        simulation.add_nodes(4, SERVE_ONLY);
        simulation.wait_until_stable().await;
        let epoch = get_epoch(simulation, SERVING_NODE);
        // Their own calls and the replies still arrive.
        for indexer in 0..SERVING_NODE {
            simulation.world.endpoints.lock().remove(&indexer);
        }
        sleep(Duration::from_secs(20)).await;
        assert_eq!(get_epoch(simulation, SERVING_NODE), epoch);
        simulation.wait_for_publication(10).await;
    });
}
