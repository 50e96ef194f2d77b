//! Restores of the index store under a node that is partitioned, and keeps running.

use std::time::Duration;

use lakeseek_types::Roles;
use tokio::time::sleep;

use crate::nodes::{INDEX, Simulation};
use crate::restores::{assert_held, set_catalog_outage};
use crate::scenarios::{SERVING_NODE, run_scenario};
use crate::world::{Conditions, HEAD_PATH, Objects};

fn isolate_serving_node(simulation: &Simulation) {
    let mut conditions = simulation.world.conditions.lock();
    conditions.nodes_without_store.insert(SERVING_NODE);
    conditions.loses_read_requests = true;
    for peer in 0..SERVING_NODE + 3 {
        (conditions.blocked_links).extend([(peer, SERVING_NODE), (SERVING_NODE, peer)]);
    }
}

fn restore_store(simulation: &Simulation, backup: Objects) {
    let others = simulation.nodes.keys().filter(|it| **it != SERVING_NODE);
    others.for_each(|node| simulation.kill_node(*node));
    *simulation.world.objects.lock() = backup;
    simulation.world.auditor.lock().record_restore();
    *simulation.world.conditions.lock() = Conditions::default();
}

async fn restore_and_reconnect(simulation: &Simulation, backup: Objects) {
    restore_store(simulation, backup);
    assert_held(simulation, &[SERVING_NODE]).await;
}

#[test]
fn partition_of_one_publication_repeats_the_check() {
    run_scenario(async |simulation, leader| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        let cluster = simulation.get_cluster(leader);
        let epoch = cluster.get_leader().unwrap().epoch;
        let mut publisher = cluster.open_publisher(INDEX, epoch).await.unwrap();
        let (version, _) = publisher.allocate(0).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let backup = simulation.world.objects.lock().clone();
        isolate_serving_node(simulation);
        publisher.publish(version, 0).await.unwrap();
        restore_and_reconnect(simulation, backup).await;
    });
}

#[test]
fn indexer_that_joins_and_stops_during_a_partition_is_not_overlooked() {
    for (is_expired_first, is_returning) in [(false, false), (true, false), (false, true)] {
        run_scenario(async |simulation, _| {
            (0..SERVING_NODE).for_each(|node| simulation.kill_node(node));
            sleep(Duration::from_secs(30)).await;
            let backup = simulation.world.objects.lock().clone();
            isolate_serving_node(simulation);
            if is_expired_first {
                set_catalog_outage(simulation, true);
                simulation.add_nodes(1, Roles::ALL);
                sleep(Duration::from_secs(15)).await;
                simulation.kill_node(SERVING_NODE + 1);
                set_catalog_outage(simulation, false);
            }
            match is_returning {
                true => simulation.restart_node(0),
                false => simulation.add_nodes(1, Roles::ALL),
            }
            simulation.wait_for_publication(60).await;
            restore_and_reconnect(simulation, backup).await;
        });
    }
}

#[test]
fn restarted_indexers_do_not_wait_for_a_node_that_lists_them() {
    run_scenario(async |simulation, _| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        let backup = simulation.world.objects.lock().clone();
        isolate_serving_node(simulation);
        set_catalog_outage(simulation, false);
        for node in 0..SERVING_NODE {
            simulation.kill_node(node);
            simulation.start_node(node, simulation.generate_node_id(), Roles::ALL);
        }
        simulation.wait_for_publication(15).await;
        restore_and_reconnect(simulation, backup).await;
    });
}

#[test]
fn backup_with_a_pending_version_is_not_served_just_after_its_activation() {
    restore_pending_head(Duration::from_secs(2));
}

/// A known issue: the node cannot tell this from a slow activation.
#[test]
#[should_panic(expected = "stale answer")]
fn backup_with_a_pending_version_and_its_modification_time_is_not_served() {
    restore_pending_head(Duration::ZERO);
}

fn restore_pending_head(write_time_increase: Duration) {
    run_scenario(async |simulation, _| {
        let mut states = simulation
            .get_cluster(SERVING_NODE)
            .open_head(INDEX)
            .subscribe();
        for is_pending in [false, true] {
            let _ = states
                .wait_for(|state| state.unwrap().pending.is_some() == is_pending)
                .await;
        }
        let backup = simulation.world.objects.lock().clone();
        sleep(Duration::from_millis(1500)).await;
        isolate_serving_node(simulation);
        simulation.wait_for_publication(10).await;
        restore_store(simulation, backup);
        let write_times = &simulation.world.write_times;
        *write_times.lock().entry(HEAD_PATH.into()).or_default() += write_time_increase;
        sleep(Duration::from_secs(10)).await;
    });
}
