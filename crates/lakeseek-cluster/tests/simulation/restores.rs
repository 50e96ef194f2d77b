//! The start check, with a restored index store and a second fault at once.

use std::time::Duration;

use lakeseek_cluster::{ClusterError, HeadWatcher};
use lakeseek_test_support::auditor::decode_head;
use lakeseek_types::Roles;
use tokio::time::{Instant, sleep};

use crate::executor::ProcessState;
use crate::nodes::{INDEX, SERVE_ONLY, Simulation};
use crate::scenarios::{SERVING_NODE, count_refusals, get_incarnation, run_scenario};
use crate::world::{HEAD_PATH, NodeIndex};

fn open_head(simulation: &Simulation, node: NodeIndex) -> HeadWatcher {
    simulation.get_cluster(node).open_head(INDEX)
}

pub fn set_catalog_outage(simulation: &Simulation, is_down: bool) {
    simulation.world.conditions.lock().is_catalog_down = is_down;
}

/// Requires that `nodes` stay held for a minute, and then say so at once.
pub async fn assert_held(simulation: &Simulation, nodes: &[NodeIndex]) {
    assert_refused(simulation, nodes, |error| {
        matches!(error, ClusterError::Held { .. })
    })
    .await;
}

/// Requires that no node answers for a minute, and that `nodes` then refuse with an expected error.
async fn assert_refused(
    simulation: &Simulation,
    nodes: &[NodeIndex],
    is_expected: fn(&ClusterError) -> bool,
) {
    simulation.world.auditor.lock().lookups = Default::default();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(simulation.world.auditor.lock().lookups.count_answers(), 0);
    for node in nodes {
        let result = open_head(simulation, *node)
            .confirm_version(Default::default())
            .await;
        assert!(result.as_ref().is_err_and(is_expected), "{result:?}");
    }
}

/// Takes a backup, lets the indexers serve newer versions, and restores it with all of them killed.
async fn lose_served_versions(simulation: &mut Simulation) {
    simulation.wait_for_publication(15).await;
    let backup = simulation.take_backup();
    for _ in 0..2 {
        simulation.wait_for_publication(15).await;
    }
    (0..SERVING_NODE).for_each(|node| simulation.kill_node(node));
    simulation.restore_store(&backup).await;
}

#[test]
fn suspended_watcher_reads_no_head_and_holds_one_that_was_restored_meanwhile() {
    run_scenario(async |simulation, _| {
        // A lookup would confirm the head.
        simulation.workload.lookups_per_batch = 0;
        simulation.restart_node(SERVING_NODE);
        simulation.wait_until_stable().await;
        let head = open_head(simulation, SERVING_NODE);
        assert!(!head.is_held());
        head.suspend();
        lose_served_versions(simulation).await;
        let traffic = &simulation.world.traffic;
        traffic.lock().head_reads_by_second.clear();
        sleep(Duration::from_secs(10)).await;
        assert!(traffic.lock().head_reads_by_second.is_empty());
        head.resume();
        assert_held(simulation, &[SERVING_NODE]).await;
        simulation.add_nodes(1, Roles::ALL);
        simulation.wait_until_stable().await;
    });
}

#[test]
fn old_disk_confirms_the_head_neither_to_its_node_nor_to_a_peer() {
    run_scenario(async |simulation, _| {
        simulation.kill_node(SERVING_NODE);
        lose_served_versions(simulation).await;
        simulation.restart_node(SERVING_NODE);
        simulation.add_nodes(1, SERVE_ONLY);
        assert_held(simulation, &[SERVING_NODE, SERVING_NODE + 1]).await;
        simulation.add_nodes(1, Roles::ALL);
        simulation.wait_until_stable().await;
    });
}

#[test]
fn disks_that_are_restored_with_the_store_wait_for_a_catalog_read() {
    run_scenario(async |simulation, _| {
        let backup = simulation.take_backup();
        sleep(Duration::from_secs(12)).await;
        (0..=SERVING_NODE).for_each(|node| simulation.kill_node(node));
        simulation.restore_store(&backup).await;
        set_catalog_outage(simulation, true);
        for node in 0..=SERVING_NODE {
            simulation.restore_disk(node, &backup);
            simulation.restart_node(node);
        }
        assert_held(simulation, &[0, 1, 2, SERVING_NODE]).await;
        set_catalog_outage(simulation, false);
        simulation.wait_until_stable().await;
    });
}

#[test]
fn versions_increase_across_a_restore_long_after_a_leader_had_a_fast_clock() {
    run_scenario(async |simulation, leader| {
        let world = simulation.world.clone();
        world.conditions.lock().wall_clock_errors_s =
            (0..SERVING_NODE).map(|node| (node, 86_400.0)).collect();
        simulation.restart_node(leader);
        simulation.wait_until_stable().await;
        world.conditions.lock().wall_clock_errors_s.clear();
        sleep(Duration::from_secs(12)).await;
        let backup = simulation.take_backup();
        simulation.restart_node(leader);
        sleep(Duration::from_secs(30)).await;
        (0..=SERVING_NODE).for_each(|node| simulation.kill_node(node));
        simulation.restore_store(&backup).await;
        for node in 0..=SERVING_NODE {
            simulation.restore_disk(node, &backup);
            simulation.restart_node(node);
        }
        simulation.wait_until_stable().await;
    });
}

#[test]
fn node_that_was_paused_through_a_restore_repeats_the_check() {
    run_scenario(async |simulation, _| {
        simulation.set_node_state(SERVING_NODE, ProcessState::Paused);
        // The reply to a long poll could show it a later head, so that it rejects the backup.
        let links = (0..SERVING_NODE).map(|node| (node, SERVING_NODE));
        simulation
            .world
            .conditions
            .lock()
            .blocked_links
            .extend(links);
        lose_served_versions(simulation).await;
        simulation.add_nodes(1, SERVE_ONLY);
        simulation.set_node_state(SERVING_NODE, ProcessState::Running);
        // Lookups that arrived before the pause may still be answered.
        sleep(Duration::from_secs(1)).await;
        assert_held(simulation, &[SERVING_NODE, SERVING_NODE + 1]).await;
    });
}

/// A reply that waited through the pause can show the node a later head. It then replaces the backup
/// by a head without a version, and otherwise holds it.
#[test]
fn node_with_open_links_answers_nothing_after_a_pause_through_a_restore() {
    run_scenario(async |simulation, _| {
        simulation.set_node_state(SERVING_NODE, ProcessState::Paused);
        lose_served_versions(simulation).await;
        simulation.add_nodes(1, SERVE_ONLY);
        simulation.set_node_state(SERVING_NODE, ProcessState::Running);
        // Lookups that arrived before the pause may still be answered.
        sleep(Duration::from_secs(1)).await;
        assert_refused(simulation, &[SERVING_NODE, SERVING_NODE + 1], |error| {
            matches!(
                error,
                ClusterError::Held { .. } | ClusterError::NoActiveVersion { .. }
            )
        })
        .await;
        simulation.add_nodes(1, Roles::ALL);
        simulation.wait_until_stable().await;
    });
}

#[test]
fn pause_of_one_publication_repeats_the_check() {
    run_scenario(async |simulation, leader| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        let cluster = simulation.get_cluster(leader);
        let epoch = cluster.get_leader().unwrap().epoch;
        let mut publisher = cluster.open_publisher(INDEX, epoch).await.unwrap();
        let (version, _) = publisher.allocate(0).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let backup = simulation.world.objects.lock().clone();
        simulation.set_node_state(SERVING_NODE, ProcessState::Paused);
        let links = (0..SERVING_NODE).map(|node| (node, SERVING_NODE));
        simulation
            .world
            .conditions
            .lock()
            .blocked_links
            .extend(links);
        publisher.publish(version, 0).await.unwrap();
        (0..SERVING_NODE).for_each(|node| simulation.kill_node(node));
        *simulation.world.objects.lock() = backup;
        simulation.world.auditor.lock().record_restore();
        simulation.set_node_state(SERVING_NODE, ProcessState::Running);
        sleep(Duration::from_secs(1)).await;
        assert_held(simulation, &[SERVING_NODE]).await;
    });
}

/// The paused node knows no indexer, or only ones that were paused with it.
#[test]
fn indexer_that_joins_and_stops_during_a_pause_is_not_overlooked() {
    for state in [ProcessState::Killed, ProcessState::Paused] {
        run_scenario(async |simulation, _| {
            set_catalog_outage(simulation, true);
            sleep(Duration::from_secs(10)).await;
            (0..SERVING_NODE).for_each(|node| simulation.set_node_state(node, state));
            if state == ProcessState::Killed {
                sleep(Duration::from_secs(30)).await;
            }
            simulation.set_node_state(SERVING_NODE, ProcessState::Paused);
            let backup = simulation.take_backup();
            set_catalog_outage(simulation, false);
            simulation.add_nodes(1, Roles::ALL);
            // It waits for the paused nodes.
            simulation.wait_for_publication(60).await;
            simulation.kill_node(SERVING_NODE + 1);
            set_catalog_outage(simulation, true);
            simulation.restore_store(&backup).await;
            for node in simulation.list_nodes(ProcessState::Paused) {
                simulation.set_node_state(node, ProcessState::Running);
            }
            sleep(Duration::from_secs(1)).await;
            assert_held(simulation, &[SERVING_NODE]).await;
        });
    }
}

/// Cuts all nodes off from the store, and returns the time from its return until all have a lease.
pub async fn interrupt_store(simulation: &Simulation, outage: Duration) -> Duration {
    let conditions = &simulation.world.conditions;
    conditions.lock().nodes_without_store = simulation.nodes.keys().copied().collect();
    sleep(outage).await;
    for node in simulation.list_nodes(ProcessState::Running) {
        let error = open_head(simulation, node).get_hold_error();
        assert!(
            matches!(error, Some(ClusterError::StoreUnavailable { .. })),
            "{error:?}"
        );
    }
    conditions.lock().nodes_without_store.clear();
    wait_for_leases(simulation).await
}

async fn wait_for_leases(simulation: &Simulation) -> Duration {
    let mut nodes = simulation.list_nodes(ProcessState::Running);
    let started_at = Instant::now();
    while !nodes.is_empty() {
        assert!(
            started_at.elapsed() < Duration::from_secs(5),
            "held: {nodes:?}"
        );
        sleep(Duration::from_millis(10)).await;
        nodes.retain(|node| {
            let head = open_head(simulation, *node);
            head.is_held() || head.get_hold_error().is_some()
        });
    }
    started_at.elapsed()
}

#[test]
fn store_outages_and_pauses_need_neither_the_catalog_nor_an_indexer() {
    for has_indexers in [true, false] {
        run_scenario(async |simulation, _| {
            set_catalog_outage(simulation, true);
            simulation.add_nodes(2, SERVE_ONLY);
            sleep(Duration::from_secs(10)).await;
            if !has_indexers {
                (0..SERVING_NODE).for_each(|node| simulation.kill_node(node));
            }
            sleep(Duration::from_secs(30)).await;
            simulation.kill_node(SERVING_NODE + 1);
            if !has_indexers {
                // That node may have been the publisher.
                sleep(Duration::from_secs(15)).await;
            }
            for outage_s in [5, 8] {
                let recovery = interrupt_store(simulation, Duration::from_secs(outage_s)).await;
                println!("store outage, indexers {has_indexers}: {recovery:?}");
                sleep(Duration::from_secs(20)).await;
            }
            let nodes = simulation.list_nodes(ProcessState::Running);
            for state in [ProcessState::Paused, ProcessState::Running] {
                sleep(Duration::from_secs(8)).await;
                nodes
                    .iter()
                    .for_each(|node| simulation.set_node_state(*node, state));
            }
            wait_for_leases(simulation).await;
        });
    }
}

#[test]
fn head_that_is_lost_under_a_lease_keeps_its_version_without_an_indexer() {
    run_scenario(async |simulation, _| {
        (0..SERVING_NODE).for_each(|node| simulation.kill_node(node));
        sleep(Duration::from_secs(10)).await;
        for replacement in [None, Some("corrupt".into())] {
            let mut objects = simulation.world.objects.lock().clone();
            objects.remove(HEAD_PATH);
            objects.extend(replacement.map(|bytes| (HEAD_PATH.into(), bytes)));
            *simulation.world.objects.lock() = objects;
            sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(count_refusals(simulation), 0);
    });
}

#[test]
fn head_that_is_lost_during_a_publication_keeps_its_version_without_an_indexer() {
    run_scenario(async |simulation, _| {
        let head = open_head(simulation, SERVING_NODE);
        let mut states = head.subscribe();
        let proposal = states.wait_for(|state| state.unwrap().pending.is_some());
        let pending = proposal.await.unwrap().unwrap().pending;
        (0..SERVING_NODE).for_each(|node| simulation.kill_node(node));
        simulation.world.objects.lock().remove(HEAD_PATH);
        simulation
            .wait_until("lease", 10, |_| head.get_lease() == pending)
            .await;
    });
}

#[test]
fn restored_head_that_is_then_lost_is_not_served() {
    for seed in 0..20 {
        Simulation::run(seed, async |simulation| {
            simulation.add_nodes(1, Roles::ALL);
            simulation.add_nodes(1, SERVE_ONLY);
            // In even seeds, the backup has only a pending version.
            let is_backup_due = |simulation: &Simulation| {
                let objects = simulation.world.objects.lock();
                let head = objects.get(HEAD_PATH).map(|bytes| decode_head(bytes));
                head.is_some_and(|head| [head.pending, head.active][seed as usize % 2].is_some())
            };
            simulation.wait_until("version", 30, is_backup_due).await;
            let backup = simulation.take_backup();
            sleep(Duration::from_secs(20)).await;
            simulation.kill_node(0);
            sleep(Duration::from_secs(30)).await;
            simulation.set_node_state(1, ProcessState::Paused);
            simulation.restore_store(&backup).await;
            simulation.add_nodes(1, SERVE_ONLY);
            sleep(Duration::from_millis(1500)).await;
            simulation.world.objects.lock().remove(HEAD_PATH);
            sleep(Duration::from_secs(5)).await;
            simulation.set_node_state(1, ProcessState::Running);
            sleep(Duration::from_secs(20)).await;
            assert_eq!(open_head(simulation, 1).get_lease(), None);
        });
    }
}

#[test]
fn node_with_another_source_neither_leads_nor_confirms_the_head() {
    run_scenario(async |simulation, leader| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        open_head(simulation, leader).set_foreign(true);
        let others = Vec::from_iter((0..=SERVING_NODE).filter(|node| *node != leader));
        others.iter().for_each(|node| simulation.kill_node(*node));
        sleep(Duration::from_secs(15)).await;
        assert_eq!(simulation.get_cluster(leader).get_leader(), None);
        simulation.restart_node(others[0]);
        sleep(Duration::from_secs(35)).await;
        assert_eq!(simulation.list_leaders(), [others[0]]);
        assert!(open_head(simulation, others[0]).is_held());
    });
}

#[test]
fn running_peer_confirms_the_head_during_a_catalog_outage() {
    run_scenario(async |simulation, _| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        for node in 0..=SERVING_NODE {
            simulation.restart_node(node);
            sleep(Duration::from_secs(8)).await;
            assert!(open_head(simulation, node).get_lease().is_some());
        }
        assert_eq!(count_refusals(simulation), 0);
    });
}

#[test]
fn accepted_head_releases_the_cluster_for_one_start() {
    run_scenario(async |simulation, _| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        for _ in 0..2 {
            (0..=SERVING_NODE).for_each(|node| simulation.restart_node(node));
            assert_held(simulation, &[0, 1, 2, SERVING_NODE]).await;
            let head = open_head(simulation, SERVING_NODE);
            head.accept_head().await.unwrap();
            let has_lease = |node| open_head(simulation, node).get_lease().is_some();
            simulation
                .wait_until("release", 5, |_| (0..=SERVING_NODE).all(has_lease))
                .await;
        }
    });
}

/// The peer cannot reach the store, so only its last-seen head can start the repair.
#[test]
fn disk_of_a_peer_rejects_an_accepted_head_and_starts_a_repair() {
    run_scenario(async |simulation, leader| {
        let incarnation = get_incarnation(simulation);
        simulation.wait_for_publication(15).await;
        let backup = simulation.take_backup();
        sleep(Duration::from_secs(12)).await;
        (0..=SERVING_NODE).for_each(|node| simulation.kill_node(node));
        simulation.restore_store(&backup).await;
        simulation.restore_disk(SERVING_NODE, &backup);
        let conditions = &simulation.world.conditions;
        conditions.lock().nodes_without_store.insert(leader);
        simulation.restart_node(leader);
        sleep(Duration::from_secs(3)).await;
        simulation.restart_node(SERVING_NODE);
        sleep(Duration::from_millis(1100)).await;
        let result = open_head(simulation, SERVING_NODE).accept_head().await;
        assert!(matches!(result, Err(ClusterError::NoActiveVersion { .. })));
        assert_ne!(get_incarnation(simulation), incarnation);
    });
}

#[test]
fn served_record_survives_a_full_disk_and_a_restart() {
    run_scenario(async |simulation, _| {
        set_catalog_outage(simulation, true);
        sleep(Duration::from_secs(10)).await;
        let disk = simulation.get_disk(SERVING_NODE);
        *disk.is_full.lock() = true;
        let head = open_head(simulation, SERVING_NODE);
        head.record_served(7, "newer".into());
        head.record_served(6, "older".into());
        sleep(Duration::from_secs(5)).await;
        *disk.is_full.lock() = false;
        sleep(Duration::from_secs(2)).await;
        simulation.restart_node(SERVING_NODE);
        sleep(Duration::from_secs(3)).await;
        let served = open_head(simulation, SERVING_NODE).get_served().await;
        assert_eq!(served, Some((7, "newer".into())));
    });
}

/// Shows that the auditor detects an answer from a backup, and what an operator risks.
#[test]
fn accepting_the_head_of_a_backup_causes_stale_answers() {
    run_scenario(async |simulation, _| {
        simulation.kill_node(SERVING_NODE);
        lose_served_versions(simulation).await;
        simulation.restart_node(SERVING_NODE);
        assert_held(simulation, &[SERVING_NODE]).await;
        open_head(simulation, SERVING_NODE)
            .accept_head()
            .await
            .unwrap();
        sleep(Duration::from_secs(1)).await;
        simulation.kill_node(SERVING_NODE);
        let violations = std::mem::take(&mut simulation.world.auditor.lock().violations);
        assert!(violations[0].starts_with("stale answer"));
    });
}
