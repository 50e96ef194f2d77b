//! The leader waits for replicas that advance, and for no others.

use std::time::Duration;

use tokio::time::Instant;

use super::harness::{TestLeader, TestNode, build_attempt, create_key};
use super::{ADD_LARGE_FILE, ADD_SMALL_FILE};

async fn start_loaded_replicas(replica_count: u64) -> (TestLeader, Vec<TestNode>) {
    let mut leader = TestLeader::start(2).await;
    let mut replicas = Vec::new();
    for id in 0..replica_count {
        replicas.push(leader.start_replica(id).await);
    }
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    for replica in &replicas {
        replica.check_local_probes(&leader.model).await;
    }
    leader.wait_until_merged().await;
    (leader, replicas)
}

async fn has_all_keys(replica: &TestNode, leader: &TestLeader) -> bool {
    let state = leader.node.load_state(&leader.model).await;
    for key in (0..100).map(create_key) {
        let probe = replica.prober.probe_local(build_attempt(&state, &key));
        if probe.await.is_none() {
            return false;
        }
    }
    true
}

/// Returns the simulated duration of the wait for a new version.
async fn time_preload(leader: &TestLeader) -> Duration {
    let started_at = Instant::now();
    leader.preload_version().await;
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_version_waits_for_a_replica_that_the_store_slows_down() {
    let (mut leader, replicas) = start_loaded_replicas(1).await;
    for _ in 0..3 {
        leader.write_version(ADD_LARGE_FILE).await;
    }
    let slow_prefix = (leader.paths.deltas_url(), Duration::from_secs(4));
    leader.node.process.world.conditions.lock().slow_prefixes = vec![slow_prefix];
    assert!(time_preload(&leader).await > Duration::from_secs(6));
    assert!(has_all_keys(&replicas[0], &leader).await);
}

#[tokio::test(start_paused = true)]
async fn a_replica_without_the_store_does_not_delay_the_others() {
    let (mut leader, replicas) = start_loaded_replicas(2).await;
    leader.write_version(ADD_SMALL_FILE).await;
    let world = leader.node.process.world.clone();
    world.conditions.lock().nodes_without_store.insert(1);
    assert!(time_preload(&leader).await < Duration::from_secs(4));
    assert!(has_all_keys(&replicas[0], &leader).await);
    assert!(!has_all_keys(&replicas[1], &leader).await);
}

#[tokio::test(start_paused = true)]
async fn stalled_replicas_delay_only_one_version() {
    let (mut leader, _replicas) = start_loaded_replicas(2).await;
    let world = leader.node.process.world.clone();
    world.conditions.lock().failing_prefixes = vec![leader.paths.deltas_url()];
    let started_at = Instant::now();
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    assert!((30..45).contains(&started_at.elapsed().as_secs()));
    leader.write_version(ADD_SMALL_FILE).await;
    assert!(time_preload(&leader).await < Duration::from_secs(6));
}
