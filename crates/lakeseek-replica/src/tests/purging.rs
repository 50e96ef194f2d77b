//! A purge rewrites only what holds something deleted.

use lakeseek_index::SegmentRef;
use lakeseek_metadata::ShardManifest;
use lakeseek_test_support::wait_until;
use lakeseek_types::Shard;

use super::harness::Change::{self, AddFile, DeleteKey, RemoveNewestFile, RemoveOldestFile};
use super::harness::{TestLeader, create_key};
use super::{ADD_LARGE_FILE, ADD_SMALL_FILE};
use crate::manifest::ShardStore;

/// Returns the only shard's manifest, once `changes` are purged and no other segment is stored.
async fn purge_changes(leader: &mut TestLeader, changes: &[Change]) -> ShardManifest {
    leader.publish_changes(changes).await;
    let store = ShardStore {
        storage: &leader.storage,
        paths: &leader.paths,
        shard: Shard { bits: 0, index: 0 },
    };
    let read_manifest = async || store.resolve_manifest().await.unwrap().manifest;
    wait_until("the changes are purged", async || {
        let manifest = read_manifest().await;
        Some(manifest.purged_version) == leader.model.version
            && leader.list_urls("shards").await.len() == manifest.segments.len() + 1
    })
    .await;
    read_manifest().await
}

async fn is_text_stored(leader: &TestLeader, text: &[u8]) -> bool {
    for url in leader.list_urls("shards").await {
        let bytes = leader.storage.get(&url).await.unwrap();
        if bytes.windows(text.len()).any(|window| window == text) {
            return true;
        }
    }
    false
}

fn list_parts(manifest: &ShardManifest) -> &[SegmentRef] {
    &manifest.segments[..manifest.part_count]
}

#[tokio::test(start_paused = true)]
async fn an_erasure_rewrites_one_part_and_a_short_lived_file_none() {
    let mut leader = TestLeader::start(0).await;
    let replica = leader.start_replica(1).await;
    let first = purge_changes(&mut leader, &[ADD_LARGE_FILE]).await;
    assert_eq!((first.part_count, first.segments.len()), (16, 16));

    let appended = purge_changes(&mut leader, &[AddFile { key_count: 2_000 }]).await;
    assert_eq!(list_parts(&appended), first.segments);
    let replaced = purge_changes(&mut leader, &[RemoveNewestFile, ADD_SMALL_FILE]).await;
    assert_eq!(list_parts(&replaced), first.segments);
    let entry_counts = replaced.segments.iter().map(|it| it.info.entry_count);
    assert_eq!(entry_counts.sum::<u64>(), 80_080);

    let key = create_key(7);
    assert!(is_text_stored(&leader, key.as_bytes()).await);
    let erased = purge_changes(&mut leader, &[DeleteKey { key_index: 7 }]).await;
    assert!(!is_text_stored(&leader, key.as_bytes()).await);
    let is_kept = |part: &&SegmentRef| first.segments.contains(part);
    assert_eq!(list_parts(&erased).iter().filter(is_kept).count(), 15);
    assert_eq!(erased.part_count, 16);
    replica.check_local_probes(&leader.model).await;
    assert_eq!(
        replica.prober.get_segment_status().max_segments_per_shard,
        2
    );
    drop(replica);
    leader.node.check_probes(&leader.model).await;

    // An engine that erases rows by rewriting their file leaves no delete.
    let (replica, key) = (leader.start_replica(1).await, create_key(50_000));
    assert!(is_text_stored(&leader, key.as_bytes()).await);
    let removed = purge_changes(&mut leader, &[RemoveOldestFile]).await;
    assert!(!is_text_stored(&leader, key.as_bytes()).await);
    assert_eq!(removed.segments.len(), 1);
    replica.check_local_probes(&leader.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_queued_merge_ends_when_another_replica_commits() {
    let mut leader = TestLeader::start(0).await;
    let replicas = [leader.start_replica(1).await, leader.start_replica(2).await];
    let [first, second] = (replicas.each_ref()).map(|node| &node.prober.resources.merge_permits);
    let [first_permits, _second_permits] = [first, second].map(|permits| {
        permits
            .try_acquire_many(permits.available_permits() as u32)
            .unwrap()
    });
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    // In virtual time, the merges of both replicas become due.
    tokio::time::sleep(4 * replicas[0].prober.resources.timings.flush_interval).await;
    drop(first_permits);
    leader.wait_until_merged().await;
    wait_until("the second replica adopts the commit", async || {
        let placement = replicas[1].prober.placement.load();
        let mut bases = placement
            .local_shards
            .values()
            .filter_map(|it| it.base.borrow().clone());
        bases.any(|base| Some(base.resolved.manifest.floor) == leader.model.version)
    })
    .await;
}
