//! Repairs of a shard from a replica's copy, and the cases in which a copy is of no use.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_index::included::{Level, ValueBlock};
use lakeseek_metadata::{ShardManifest, read_object, write_object};
use lakeseek_test_support::executor::ProcessState;
use lakeseek_test_support::wait_until;
use lakeseek_types::{ByteRange, OrderBounds, Shard};
use tokio::time::sleep;

use super::harness::Change::{AddFile, DeleteKey};
use super::harness::{INDEX_NAME, TestLeader, build_attempt, create_key};
use super::{ADD_LARGE_FILE, ADD_SMALL_FILE};
use crate::remote::probe_replicas;

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_a_large_segment_is_found_without_a_reader() {
    let mut leader = TestLeader::start(0).await;
    let replica = leader.start_replica(1).await;
    leader
        .publish_changes(&[AddFile { key_count: 140_000 }])
        .await;
    leader.wait_until_merged().await;
    leader.delete_deltas().await;
    sleep(Duration::from_secs(3)).await;
    let urls = leader.list_urls("shards").await;
    let url = urls.iter().find(|url| url.ends_with(".seg")).unwrap();
    let mut bytes = leader.storage.get(url).await.unwrap().to_vec();
    // On the edge between two verified ranges.
    bytes[256 << 10] ^= 1;
    leader.storage.put(url, bytes.into()).await.unwrap();

    // In simulated time: two rounds notice the new ETag, and the repair takes as long again.
    sleep(Duration::from_secs(6)).await;
    assert!(!leader.list_urls("shards").await.contains(url));
    drop(replica);
    let replica = leader.start_replica(2).await;
    replica.check_local_probes(&leader.model).await;
    assert!(!leader.is_damage_reported().await);
}

#[tokio::test(start_paused = true)]
async fn a_repair_leaves_no_object_with_a_deleted_key() {
    let mut leader = TestLeader::start(0).await;
    let _replica = leader.start_replica(1).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    leader.wait_until_merged().await;
    leader.publish_changes(&[DeleteKey { key_index: 7 }]).await;
    for url in leader.list_urls("shards").await {
        leader.storage.delete(&url).await.unwrap();
    }
    leader.wait_until_merged().await;
    let url = leader.paths.shard_manifest_url(Shard { bits: 0, index: 0 });
    let manifest: ShardManifest = read_object(&leader.storage, &url).await.unwrap();
    let segment_url = leader.paths.object_url(&manifest.segments[0].name);
    let (key, bytes) = (
        create_key(7),
        leader.storage.get(&segment_url).await.unwrap(),
    );
    let mut windows = bytes.windows(key.as_bytes().len());
    assert!(!windows.any(|window| window == key.as_bytes()));
    // A merge that began before the loss can have uploaded a segment that it could not commit.
    wait_until("no other segment is left", async || {
        leader.list_urls("shards").await.len() == 2
    })
    .await;
    leader.node.check_probes(&leader.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_superseded_value_object_is_deleted_on_time_if_either_replica_is_killed() {
    for killed_index in 0..2 {
        let mut leader = TestLeader::start(0).await;
        leader.model.includes_values = true;
        let mut replicas = vec![leader.start_replica(1).await, leader.start_replica(2).await];
        leader.publish_changes(&[ADD_SMALL_FILE]).await;
        leader.wait_until_merged().await;
        sleep(Duration::from_secs(16)).await;
        let urls = leader.list_urls("shards").await;
        let url = urls.iter().find(|url| url.ends_with(".values")).unwrap();
        leader.publish_changes(&[DeleteKey { key_index: 7 }]).await;
        leader.wait_until_merged().await;
        replicas.remove(killed_index);
        assert!(leader.list_urls("shards").await.contains(url));

        // In simulated time: a manifest poll and `value_retirement_delay`, but no change of ranks.
        sleep(Duration::from_secs(6)).await;
        assert!(!leader.list_urls("shards").await.contains(url));
    }
}

/// A node that adopts a manifest loads the deltas after it again.
#[tokio::test(start_paused = true)]
async fn a_copy_follows_the_active_version_while_a_loaded_delta_is_lost() {
    let mut leader = TestLeader::start(0).await;
    let replica = leader.start_replica(1).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    leader.wait_until_merged().await;
    let url = leader.paths.shard_manifest_url(Shard { bits: 0, index: 0 });
    let mut manifest: ShardManifest = read_object(&leader.storage, &url).await.unwrap();
    leader.write_version(ADD_LARGE_FILE).await;
    leader.preload_version().await;
    leader.delete_deltas().await;
    sleep(Duration::from_secs(3)).await;
    manifest.sequence += 1;
    write_object(&leader.storage, &url, &manifest)
        .await
        .unwrap();
    sleep(Duration::from_millis(1_500)).await;

    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    leader.wait_until_merged().await;
    replica.check_local_probes(&leader.model).await;
    assert!(!leader.is_damage_reported().await);
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_lost_deltas_outlasts_an_abandoned_version() {
    let mut leader = TestLeader::start(0).await;
    let replica = leader.start_replica(1).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    leader.wait_until_merged().await;
    // The shard's new base is adopted, and unpublished versions are not merged into it.
    sleep(Duration::from_secs(3)).await;
    leader.write_version(ADD_SMALL_FILE).await;
    leader.preload_version().await;
    let parent = leader.model.clone();
    leader.write_version(DeleteKey { key_index: 5 }).await;
    leader.preload_version().await;
    leader.delete_deltas().await;
    // In simulated time: the fetcher's cache of deltas is cleared.
    sleep(Duration::from_secs(3)).await;

    leader.model = parent;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    replica.check_local_probes(&leader.model).await;
    leader.wait_until_merged().await;
    assert!(!leader.is_damage_reported().await);
}

/// The replacement of a lost head can continue an earlier version than the last one.
#[tokio::test(start_paused = true)]
async fn a_copy_does_not_answer_for_a_sibling_of_its_version() {
    let mut leader = TestLeader::start(0).await;
    let replica = leader.start_replica(1).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    let common = leader.model.clone();
    leader.write_version(ADD_SMALL_FILE).await;
    let sibling = replica.load_state(&leader.model).await;
    leader.model = common;
    leader.write_version(ADD_SMALL_FILE).await;
    leader.preload_version().await;
    replica.check_local_probes(&leader.model).await;

    let key = create_key(1);
    let query = build_attempt(&sibling, &key);
    assert!(replica.prober.probe_local(query).await.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_has_merged_a_sibling_version_is_reported() {
    let mut leader = TestLeader::start(0).await;
    let _replica = leader.start_replica(1).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    let common = leader.model.clone();
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    leader.wait_until_merged().await;
    leader.model = common;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    sleep(Duration::from_secs(15)).await;
    assert!(leader.is_damage_reported().await);
}

/// After a gap in which the publisher has changed, as with a lost head, a node reads its version
/// manifests again. The shard's objects may be lost too, so the caller depends on the copy.
#[tokio::test(start_paused = true)]
async fn a_copy_answers_probes_until_its_version_manifest_is_read_again() {
    for nonce in [Some(7), None] {
        let mut leader = TestLeader::start(0).await;
        leader.model.nonce = nonce;
        let replica = leader.start_replica(1).await;
        leader.publish_changes(&[ADD_SMALL_FILE]).await;
        replica.check_local_probes(&leader.model).await;
        let state = leader.node.load_state(&leader.model).await;

        let (world, cluster) = (&replica.process.world, &leader.node.context.cluster);
        let manifest_url = leader.index_paths.manifest_url(state.manifest.version);
        world.conditions.lock().failing_prefixes.push(manifest_url);
        replica.process.set_state(ProcessState::Paused);
        let epoch = cluster.subscribe_leadership().borrow().unwrap();
        cluster.open_publisher(INDEX_NAME, epoch).await.unwrap();
        // In simulated time: longer than a lease, and shorter than a member's expiry.
        sleep(Duration::from_secs(3)).await;
        replica.process.set_state(ProcessState::Running);
        wait_until("the replica must read the manifest again", async || {
            replica
                .prober
                .log
                .get_cached(state.manifest.version)
                .is_none()
        })
        .await;

        let key = create_key(1);
        let result = probe_replicas(&leader.node.prober, build_attempt(&state, &key)).await;
        let output = result.expect("the replica declined the probe").unwrap();
        assert_eq!(output.hits.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lagging_replica_reports_no_loss_of_a_superseded_value_object() {
    let mut leader = TestLeader::start(0).await;
    leader.model.includes_values = true;
    let replicas = [leader.start_replica(1).await, leader.start_replica(2).await];
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    leader.wait_until_merged().await;
    sleep(Duration::from_secs(16)).await;
    let placement = replicas[0].prober.placement.load_full();
    let lagging = placement.local_shards.values().next().unwrap();
    let state = lagging.state.load_full().unwrap();
    let block = ValueBlock {
        object_name: state.segments[0].value_objects()[0].name.clone(),
        level: Level::Base,
        range: ByteRange {
            offset: 0,
            length: 1,
            checksum: 0,
        },
        order_bounds: OrderBounds::ALL_NULL,
        row_count: 1,
    };

    let permits = &lagging.resources.slice_permits;
    let _held_permits = permits
        .acquire_many(permits.available_permits() as u32)
        .await;
    leader
        .publish_changes(&[ADD_LARGE_FILE, DeleteKey { key_index: 7 }])
        .await;
    let url = leader.paths.object_url(&block.object_name);
    wait_until("the value object is collected", async || {
        !leader.list_urls("shards").await.contains(&url)
    })
    .await;
    assert!(Arc::ptr_eq(&lagging.state.load_full().unwrap(), &state));
    for _ in 0..50 {
        lagging.suspect_blocks(vec![block.clone()]);
        sleep(Duration::from_millis(100)).await;
        assert!(!lagging.signals.repair_order.lock().has_lost_values);
    }
}

#[tokio::test(start_paused = true)]
async fn a_split_shard_does_not_fail_once_its_objects_are_collected() {
    let mut leader = TestLeader::start(0).await;
    let replica = leader.start_replica(1).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    leader.wait_until_merged().await;
    let placement = replica.prober.placement.load_full();
    let parent = placement.local_shards.values().next().unwrap();

    leader.model.shard_bits = 1;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    wait_until("the parent is released", async || {
        parent.assignment.borrow().rank.is_none()
    })
    .await;
    let base = parent.base.borrow().clone().unwrap();
    // With the default `purge_deadline`, the children do this within the parent's `release_delay`.
    leader
        .storage
        .delete(&parent.store().manifest_url())
        .await
        .unwrap();
    parent.signals.refresh_requested.notify_one();
    sleep(Duration::from_secs(1)).await;
    assert!(Arc::ptr_eq(parent.base.borrow().as_ref().unwrap(), &base));
}
