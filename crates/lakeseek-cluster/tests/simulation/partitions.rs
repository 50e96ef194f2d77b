//! Restores of the index store under a node that is partitioned, and keeps running.

use std::time::Duration;

use lakeseek_cluster::succession::TAKEOVER_DELAY;
use lakeseek_types::Roles;
use tokio::time::{Instant, sleep};

use crate::activation::wait_for_proposal;
use crate::executor::ProcessState;
use crate::nodes::{INDEX, Simulation};
use crate::restores::{assert_held, set_catalog_outage};
use crate::scenarios::{SERVING_NODE, run_scenario};
use crate::world::{Conditions, HEAD_PATH, Objects};

fn isolate_serving_node(simulation: &Simulation) {
    let mut conditions = simulation.world.conditions.lock();
    conditions.nodes_without_store.insert(SERVING_NODE);
    conditions.loses_read_requests = true;
    for peer in 0..SERVING_NODE + 3 {
        conditions
            .blocked_links
            .extend([(peer, SERVING_NODE), (SERVING_NODE, peer)]);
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
fn node_that_the_stored_member_list_lacks_does_not_serve_a_backup() {
    let changes: [fn(&mut Objects); 3] = [
        |_| {},
        |objects| objects.retain(|path, _| path == HEAD_PATH),
        |objects| objects.retain(|path, _| path != HEAD_PATH),
    ];
    for change_store in changes {
        run_scenario(async |simulation, _| {
            (0..SERVING_NODE).for_each(|node| simulation.kill_node(node));
            sleep(Duration::from_secs(30)).await;
            let backup = simulation.world.objects.lock().clone();
            isolate_serving_node(simulation);
            change_store(&mut simulation.world.objects.lock());
            simulation.add_nodes(1, Roles::ALL);
            simulation.wait_for_publication(60).await;
            restore_and_reconnect(simulation, backup).await;
        });
    }
}

#[test]
fn publisher_does_not_serve_a_backup_after_its_standby_has_published() {
    run_scenario(async |simulation, leader| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        let backup = simulation.world.objects.lock().clone();
        simulation.set_node_state(leader, ProcessState::Paused);
        let links = (0..=SERVING_NODE).map(|node| (node, leader));
        simulation
            .world
            .conditions
            .lock()
            .blocked_links
            .extend(links);
        simulation.kill_node(SERVING_NODE);
        let standbys = [1, 2].map(|offset| (leader + offset) % SERVING_NODE);
        let (cluster, paused_at) = (simulation.get_cluster(standbys[0]), Instant::now());
        let mut publisher = cluster.open_publisher(INDEX, 100).await.unwrap();
        let (version, _) = publisher.allocate(0).await.unwrap();
        publisher.publish(version, 0).await.unwrap();
        assert!(paused_at.elapsed() < TAKEOVER_DELAY);
        standbys.iter().for_each(|node| simulation.kill_node(*node));
        *simulation.world.objects.lock() = backup;
        simulation.world.auditor.lock().record_restore();
        // These nodes have the addresses of the standbys, and have seen nothing.
        for node in standbys {
            simulation.start_node(node, simulation.generate_node_id(), Roles::ALL);
        }
        simulation.world.conditions.lock().blocked_links.clear();
        simulation.set_node_state(leader, ProcessState::Running);
        sleep(Duration::from_secs(1)).await;
        assert_held(simulation, &[leader]).await;
    });
}

#[test]
fn standby_that_the_leader_cannot_call_causes_no_repeated_revocations() {
    run_scenario(async |simulation, leader| {
        set_catalog_outage(simulation, true);
        // The standby's own calls and their replies still arrive.
        let standby = (leader + 1) % SERVING_NODE;
        simulation.world.endpoints.lock().remove(&standby);
        let read_head = async || {
            sleep(Duration::from_secs(15)).await;
            simulation.world.objects.lock()[HEAD_PATH].clone()
        };
        assert_eq!(read_head().await, read_head().await);
    });
}

#[test]
fn stopped_standby_does_not_prolong_a_later_store_outage() {
    run_scenario(async |simulation, leader| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        simulation.kill_node((leader + 1) % SERVING_NODE);
        sleep(Duration::from_secs(4)).await;
        wait_for_lease_after_outage(simulation, Duration::from_secs(7)).await;
    });
}

/// A known issue: the nodes cannot tell this from a partition in which a new indexer has published.
#[test]
#[should_panic(expected = "no end of the hold")]
fn long_store_outage_needs_no_catalog() {
    run_scenario(async |simulation, _| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        wait_for_lease_after_outage(simulation, Duration::from_secs(50)).await;
    });
}

/// A known issue: a standby that no longer answers may have published before a restore.
#[test]
#[should_panic(expected = "no end of the hold")]
fn store_outage_with_a_crashed_standby_needs_no_catalog() {
    run_scenario(async |simulation, leader| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        simulation.kill_node((leader + 1) % SERVING_NODE);
        wait_for_lease_after_outage(simulation, Duration::from_secs(5)).await;
    });
}

async fn wait_for_lease_after_outage(simulation: &Simulation, duration: Duration) {
    simulation.world.conditions.lock().nodes_without_store = (0..=SERVING_NODE).collect();
    sleep(duration).await;
    simulation
        .world
        .conditions
        .lock()
        .nodes_without_store
        .clear();
    let head = simulation.get_cluster(SERVING_NODE).open_head(INDEX);
    let has_lease = |_: &Simulation| head.get_lease().is_some();
    simulation
        .wait_until("end of the hold", 30, has_lease)
        .await;
}

/// A known issue: a write that fails may have taken effect, and have been lost in a restore.
#[test]
#[should_panic(expected = "no end of the hold")]
fn store_outage_after_a_failed_proposal_needs_no_write() {
    run_scenario(async |simulation, leader| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        let cluster = simulation.get_cluster(leader);
        let epoch = cluster.get_leader().unwrap().epoch;
        let mut publisher = cluster.open_publisher(INDEX, epoch).await.unwrap();
        let (version, _) = publisher.allocate(0).await.unwrap();
        simulation.world.conditions.lock().refuses_writes = true;
        publisher.publish(version, 0).await.unwrap_err();
        wait_for_lease_after_outage(simulation, Duration::from_secs(5)).await;
    });
}

#[test]
fn only_node_publishes_soon_after_a_crash_without_its_disk() {
    Simulation::run(0, async |simulation| {
        simulation.add_nodes(1, Roles::ALL);
        simulation.wait_until_stable().await;
        simulation.kill_node(0);
        simulation.add_nodes(1, Roles::ALL);
        println!("new node: {:?}", simulation.wait_for_publication(20).await);
    });
}

#[test]
fn first_start_and_restarts_have_no_takeover_delay() {
    Simulation::run(0, async |simulation| {
        simulation.add_nodes(1, Roles::ALL);
        for _ in 0..3 {
            println!("start: {:?}", simulation.wait_for_publication(5).await);
            simulation.restart_node(0);
        }
    });
}

#[test]
fn restarted_indexers_do_not_wait_for_a_partitioned_node() {
    run_scenario(async |simulation, _| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        let backup = simulation.world.objects.lock().clone();
        isolate_serving_node(simulation);
        set_catalog_outage(simulation, false);
        (0..SERVING_NODE).for_each(|node| simulation.restart_node(node));
        simulation.wait_for_publication(5).await;
        restore_and_reconnect(simulation, backup).await;
    });
}

#[test]
fn backup_with_a_pending_version_is_not_served_just_after_its_activation() {
    run_scenario(async |simulation, _| {
        wait_for_proposal(simulation).await;
        let backup = simulation.world.objects.lock().clone();
        sleep(Duration::from_millis(1500)).await;
        isolate_serving_node(simulation);
        simulation.wait_for_publication(10).await;
        restore_store(simulation, backup);
        sleep(Duration::from_secs(10)).await;
    });
}
