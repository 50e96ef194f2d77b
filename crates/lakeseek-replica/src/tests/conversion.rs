//! Shards from before format version 4 become runs while they serve.

use lakeseek_index::{FORMAT_VERSION, MergeOptions, Segment, SegmentRef, merge_segments};
use lakeseek_metadata::ShardManifest;
use lakeseek_test_support::wait_until;
use lakeseek_types::Shard;

use super::harness::Change::{AddLongHistories, DeleteKey};
use super::harness::TestLeader;
use crate::manifest::ShardStore;

fn list_stores(leader: &TestLeader) -> impl Iterator<Item = ShardStore<'_>> {
    Shard::list_all(leader.model.shard_bits).map(|shard| ShardStore {
        storage: &leader.storage,
        paths: &leader.paths,
        shard,
    })
}

/// Returns a leader whose shards are merged and purged as release 0.3.2 leaves them, and their size.
async fn start_with_earlier_shards() -> (TestLeader, u64) {
    let mut leader = TestLeader::start(2).await;
    leader.publish_changes(&[AddLongHistories]).await;
    let (storage, floor) = (&leader.storage, leader.model.version.unwrap());
    let delta = storage.get(&leader.list_urls("deltas").await[0]).await;
    let (deltas, mut size_bytes) = ([Segment::from_bytes(delta.unwrap()).unwrap()], 0);
    for store in list_stores(&leader) {
        let (mut bytes, name) = (Vec::new(), store.generate_segment_name(floor));
        let options = MergeOptions {
            shard: Some(store.shard),
            ..MergeOptions::default()
        };
        let info = merge_segments(&deltas, options, &mut bytes).unwrap();
        assert!(info.format_version < FORMAT_VERSION);
        size_bytes += info.size_bytes;
        let url = leader.paths.object_url(&name);
        storage.put(&url, bytes.into()).await.unwrap();
        let now_unix_ms = lakeseek_runtime::get_wall_time().timestamp_millis();
        let manifest = ShardManifest {
            sequence: floor,
            floor,
            segments: vec![SegmentRef { name, info }],
            committed_at_unix_ms: now_unix_ms,
            purged_version: floor,
            purged_at_unix_ms: now_unix_ms,
            ..ShardManifest::default()
        };
        let previous = store.resolve_manifest().await.unwrap();
        store.commit_manifest(&previous, manifest).await.unwrap();
    }
    leader.delete_deltas().await;
    (leader, size_bytes)
}

/// Returns the size of the shards, if each has a manifest of its own and only runs.
async fn measure_converted_shards(leader: &TestLeader) -> Option<u64> {
    let mut size_bytes = 0;
    for store in list_stores(leader) {
        let resolved = store.resolve_manifest().await.unwrap();
        for segment in &resolved.manifest.segments {
            if resolved.is_inherited() || segment.info.format_version < FORMAT_VERSION {
                return None;
            }
            size_bytes += segment.info.size_bytes;
        }
    }
    Some(size_bytes)
}

#[tokio::test(start_paused = true)]
async fn an_idle_index_is_converted() {
    let (leader, earlier_bytes) = start_with_earlier_shards().await;
    let replica = leader.start_replica(1).await;
    wait_until("every shard is converted", async || {
        replica.check_probes(&leader.model).await;
        measure_converted_shards(&leader).await.is_some()
    })
    .await;
    assert!(measure_converted_shards(&leader).await.unwrap() < earlier_bytes * 3 / 4);
    replica.check_local_probes(&leader.model).await;
    drop(replica);
    leader.node.check_probes(&leader.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_conversion_survives_a_split_and_the_loss_of_a_node() {
    // A conversion starts about a second after its node, and waits for another.
    for delay_ms in [0, 500, 1_000, 1_500, 2_000, 3_000] {
        let (mut leader, _) = start_with_earlier_shards().await;
        let mut nodes = Vec::new();
        for id in 0..4 {
            nodes.push(leader.start_replica(id).await);
        }
        tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
        nodes.remove(0);
        leader.model.shard_bits += 1;
        let changes = [DeleteKey { key_index: 3 }, AddLongHistories];
        leader.publish_changes(&changes).await;
        wait_until("every shard is converted", async || {
            nodes[0].check_probes(&leader.model).await;
            measure_converted_shards(&leader).await.is_some()
        })
        .await;
        for node in &nodes {
            node.check_probes(&leader.model).await;
        }
        assert!(!leader.is_damage_reported().await);
    }
}
