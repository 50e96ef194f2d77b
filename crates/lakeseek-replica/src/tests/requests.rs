//! The requests of a node grow with its ranges and its bytes, not with its shards.

use std::sync::atomic::Ordering;
use std::time::Duration;

use lakeseek_types::Shard;

use super::harness::{Change, TestLeader, TestNode};
use crate::collector::{Collection, Roots};
use crate::timings::Timings;

#[tokio::test(start_paused = true)]
async fn adjacent_shards_share_the_reads_of_a_delta() {
    let (mut leader, mut nodes) = (TestLeader::start(8).await, Vec::new());
    for id in 0..6 {
        nodes.push(leader.start_replica(id).await);
    }
    // Its delta has about 3 MiB, and each node has 128 shards in at most 16 runs.
    leader
        .publish_changes(&[Change::AddFile { key_count: 80_000 }])
        .await;
    let get_count = |node: &TestNode| {
        node.prober
            .resources
            .delta_read_count
            .load(Ordering::Relaxed)
    };
    for node in &nodes {
        let read_count = get_count(node);
        assert!((2..=17).contains(&read_count), "{read_count}");
    }
    leader.node.check_probes(&leader.model).await;
}

#[tokio::test(start_paused = true)]
async fn collector_reads_only_the_manifests_that_changed() {
    let mut leader = TestLeader::start(2).await;
    let replica = leader.start_replica(1).await;
    leader.publish_changes(&[super::ADD_SMALL_FILE]).await;
    leader.wait_until_merged().await;
    drop(replica);
    let (log, state) = (
        &leader.node.prober.log,
        leader.node.load_state(&leader.model).await,
    );
    let collect_garbage = async |previous: &Collection| {
        let mut roots = Roots::new(state.manifest.version);
        roots.add_active_version(log.clone(), state.clone());
        roots
            .collect_garbage(&leader.storage, &leader.index_paths, previous)
            .await
    };
    let first = collect_garbage(&Collection::default()).await.unwrap();
    let url = leader.paths.shard_manifest_url(Shard { bits: 2, index: 1 });
    let conditions = &leader.node.process.world.conditions;
    conditions.lock().failing_prefixes.push(url.clone());
    let second = collect_garbage(&first).await.unwrap();
    conditions.lock().failing_prefixes.clear();
    leader.storage.put(&url, "corrupt".into()).await.unwrap();
    assert!(collect_garbage(&second).await.is_err());
}

#[test]
fn poll_rate_of_a_node_is_bounded_unless_purges_need_more() {
    let compute_rate = |purge_deadline, shard_count| {
        let timings = Timings::new(purge_deadline);
        let stretch = |_| timings.stretch_interval(timings.manifest_poll_interval, shard_count);
        let delays = Vec::from_iter((0..10_000).map(stretch));
        assert!(delays.iter().all(|delay| *delay <= purge_deadline / 16));
        shard_count as f64 * 10_000.0 / delays.iter().sum::<Duration>().as_secs_f64()
    };
    for shard_count in [32, 100, 2000] {
        let rate = compute_rate(Duration::from_hours(24), shard_count);
        assert!((0.9..1.2).contains(&rate), "{rate}");
    }
    assert!(compute_rate(Duration::from_mins(8), 3000) > 99.0);
}
