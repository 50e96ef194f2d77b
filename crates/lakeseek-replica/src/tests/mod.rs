//! Replicas on simulated time, with real disks and version publication.

mod conversion;
mod floor;
mod harness;
mod old_leader;
mod placement;
mod preload;
mod purging;
mod repair;
mod requests;
mod resident;

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lakeseek_index::ProbeOutput;
use lakeseek_metadata::{IndexPaths, ShardManifest};
use lakeseek_storage::Storage;
use lakeseek_test_support::executor::ProcessState;
use lakeseek_test_support::wait_until;
use lakeseek_types::{OrderRange, Shard};

use crate::ProbeError;
use crate::garbage::ShardCollector;
use crate::local_shard::Base;
use crate::manifest::ShardStore;
use crate::remote_cache::RemoteProbeCache;
use harness::Change::{AddFile, DeleteKey, RemoveOldestFile};
use harness::{Change, TestLeader, create_key};

const ADD_SMALL_FILE: Change = AddFile { key_count: 80 };
/// Its delta is read in slices, not whole.
const ADD_LARGE_FILE: Change = AddFile { key_count: 80_000 };

fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flat_map(|entry| list_files(&entry.unwrap().path()))
            .collect(),
        Err(_) => vec![path.into()],
    }
}

#[tokio::test(start_paused = true)]
async fn every_node_answers_through_merges_splits_and_failures() {
    let mut leader = TestLeader::start(1).await;
    let mut nodes = Vec::new();
    for id in 0..5 {
        nodes.push(leader.start_replica(id).await);
    }
    leader
        .publish_changes(&[ADD_SMALL_FILE, ADD_LARGE_FILE])
        .await;
    let first_state = leader.node.load_state(&leader.model).await;
    for (key_index, shard_bits) in [(0, 1), (1, 2), (2, 2), (3, 4)] {
        leader.model.shard_bits = shard_bits;
        leader
            .publish_changes(&[ADD_SMALL_FILE, DeleteKey { key_index }, ADD_SMALL_FILE])
            .await;
        for node in &nodes {
            node.check_probes(&leader.model).await;
            assert!(node.prober.get_segment_status().max_segments_per_shard <= 8);
        }
    }
    leader.publish_changes(&[RemoveOldestFile]).await;
    leader.wait_until_merged().await;
    leader.delete_deltas().await;
    wait_until("split shards are collected", async || {
        leader
            .list_urls("shards")
            .await
            .iter()
            .all(|url| url.contains("-of-16/"))
    })
    .await;
    let count_local_shards = || {
        nodes
            .iter()
            .map(|node| node.prober.get_segment_status().local_shard_count)
            .sum::<u64>()
    };
    wait_until("each shard has 3 replicas", async || {
        count_local_shards() == 3 * 16
    })
    .await;

    while nodes.pop().is_some() {
        leader.node.check_probes(&leader.model).await;
    }
    let result = leader
        .node
        .prober
        .probe(&first_state, &create_key(0), OrderRange::ALL)
        .await;
    assert!(result.is_err());
    assert!(!leader.is_damage_reported().await);
}

#[tokio::test(start_paused = true)]
async fn store_probes_are_exact_and_decline_below_the_floor() {
    let mut leader = TestLeader::start(1).await;
    leader.publish_changes(&[ADD_LARGE_FILE]).await;
    let first_state = leader.node.load_state(&leader.model).await;
    leader
        .publish_changes(&[ADD_SMALL_FILE, DeleteKey { key_index: 3 }, ADD_LARGE_FILE])
        .await;
    leader.node.check_probes(&leader.model).await;

    let replica = leader.start_replica(1).await;
    leader.wait_until_merged().await;
    drop(replica);
    let result = leader
        .node
        .prober
        .probe(&first_state, &create_key(3), OrderRange::ALL)
        .await;
    assert!(
        matches!(result, Err(ProbeError::VersionRetired { .. })),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn deletes_of_an_abandoned_version_do_not_apply() {
    let mut leader = TestLeader::start(1).await;
    let replica = leader.start_replica(1).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    replica.check_local_probes(&leader.model).await;
    let published = leader.model.clone();
    leader.write_version(DeleteKey { key_index: 5 }).await;
    leader.preload_version().await;
    replica.check_local_probes(&leader.model).await;
    replica.check_local_probes(&published).await;

    leader.model = published;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    replica.check_local_probes(&leader.model).await;
    leader.wait_until_merged().await;
    drop(replica);
    leader.node.check_probes(&leader.model).await;
}

#[tokio::test(start_paused = true)]
async fn restart_reuses_a_valid_disk_and_survives_a_corrupt_or_unwritable_one() {
    let mut leader = TestLeader::start(1).await;
    let replica = leader.start_replica(1).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    leader.wait_until_merged().await;
    leader.delete_deltas().await;
    let data_directory = replica.context.data_directory.clone();
    drop(replica);

    let cached_files: Vec<_> = list_files(&data_directory)
        .into_iter()
        .map(|path| fs::File::open(path).unwrap())
        .collect();
    leader
        .start_replica(1)
        .await
        .check_local_probes(&leader.model)
        .await;
    let link_counts: Vec<_> = cached_files
        .iter()
        .map(|file| file.metadata().unwrap().nlink())
        .collect();
    assert_eq!(link_counts, [1, 1]);

    let corruptions: [fn(&mut Vec<u8>); 2] = [|bytes| bytes[20] ^= 1, |bytes| bytes.truncate(100)];
    for (path, corrupt) in list_files(&data_directory).iter().zip(corruptions) {
        let mut bytes = fs::read(path).unwrap();
        corrupt(&mut bytes);
        fs::write(path, bytes).unwrap();
    }
    leader
        .start_replica(1)
        .await
        .check_local_probes(&leader.model)
        .await;

    // A file in place of the directory makes every write fail.
    fs::remove_dir_all(&data_directory).unwrap();
    fs::write(&data_directory, "").unwrap();
    let replica = leader.start_replica(1).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    replica.check_probes(&leader.model).await;
    assert!(!replica.prober.is_loaded());
    fs::remove_file(&data_directory).unwrap();
    replica.check_local_probes(&leader.model).await;
    assert!(!leader.is_damage_reported().await);
}

#[tokio::test(start_paused = true)]
async fn deleted_key_leaves_idle_shards_and_returning_nodes() {
    let mut leader = TestLeader::start(1).await;
    let (staying, leaving) = (leader.start_replica(1).await, leader.start_replica(2).await);
    leader.publish_changes(&[AddFile { key_count: 2000 }]).await;
    let key = create_key(7);
    let contains_key = |bytes: &[u8]| {
        bytes
            .windows(key.as_bytes().len())
            .any(|window| window == key.as_bytes())
    };
    let is_on_disk = |directory: &Path| {
        list_files(directory)
            .iter()
            .any(|path| fs::read(path).is_ok_and(|bytes| contains_key(&bytes)))
    };
    leader.wait_until_merged().await;
    wait_until("the key is cached", async || {
        is_on_disk(&leaving.context.data_directory)
    })
    .await;
    wait_until("the key is counted", async || {
        staying
            .prober
            .count_local_copies(&key)
            .is_ok_and(|count| count > 0)
    })
    .await;
    drop(leaving);

    leader.publish_changes(&[DeleteKey { key_index: 7 }]).await;
    wait_until("the key has left the merged segments", async || {
        for url in leader.list_urls("shards").await {
            if !leader
                .storage
                .get(&url)
                .await
                .is_ok_and(|bytes| !contains_key(&bytes))
            {
                return false;
            }
        }
        true
    })
    .await;
    let returning = leader.start_replica(2).await;
    wait_until("the key has left all disks", async || {
        !is_on_disk(leader.directory.path())
    })
    .await;
    for node in [&staying, &returning] {
        node.check_local_probes(&leader.model).await;
        wait_until("the key has left memory", async || {
            node.prober
                .count_local_copies(&key)
                .is_ok_and(|count| count == 0)
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn missing_or_corrupt_objects_are_refused_and_reported() {
    let check_damage = async |directory: &str, suffix: &str, is_deleted: bool| {
        let mut leader = TestLeader::start(0).await;
        leader.publish_changes(&[ADD_SMALL_FILE]).await;
        if directory == "shards" {
            let _merger = leader.start_replica(1).await;
            leader.wait_until_merged().await;
            leader.delete_deltas().await;
        }
        for url in leader
            .list_urls(directory)
            .await
            .iter()
            .filter(|url| url.ends_with(suffix))
        {
            leader.storage.delete(url).await.unwrap();
            if !is_deleted {
                leader.storage.put(url, "other bytes".into()).await.unwrap();
            }
        }
        let replica = leader.start_replica(2).await;
        wait_until("the damage is reported", async || {
            leader.is_damage_reported().await
        })
        .await;
        let state = replica.load_state(&leader.model).await;
        let result = replica
            .prober
            .probe(&state, &create_key(1), OrderRange::ALL)
            .await;
        assert!(matches!(result, Err(ProbeError::OpenGap)), "{result:?}");
    };
    let objects = [
        ("deltas", ".seg"),
        ("shards", ".seg"),
        ("shards", "manifest"),
    ];
    for (directory, suffix) in objects {
        check_damage(directory, suffix, true).await;
        check_damage(directory, suffix, false).await;
    }
}

#[tokio::test]
async fn collection_deletes_only_segments_whose_commit_is_fenced() {
    let (storage, paths) = (
        Storage::in_memory(),
        IndexPaths::new("s3://index", "history", 1).generation(1),
    );
    let store = ShardStore {
        storage: &storage,
        paths: &paths,
        shard: Shard { bits: 0, index: 0 },
    };
    let upload_attempt = async |sequence| {
        let name = store.generate_segment_name(sequence);
        storage
            .put(&paths.object_url(&name), "segment".into())
            .await
            .unwrap();
        ShardManifest {
            sequence,
            segments: vec![lakeseek_index::SegmentRef {
                name,
                info: Default::default(),
            }],
            ..Default::default()
        }
    };
    let initial = store.resolve_manifest().await.unwrap();
    let (committed, fenced, later) = (
        upload_attempt(5).await,
        upload_attempt(5).await,
        upload_attempt(6).await,
    );
    let resolved = store
        .commit_manifest(&initial, committed.clone())
        .await
        .unwrap()
        .unwrap();
    let collect_segments = async |manifest: &ShardManifest| {
        let mut base = Base {
            resolved: resolved.clone(),
            segments: Vec::new(),
        };
        base.resolved.manifest = manifest.clone();
        let mut collector =
            ShardCollector::new(std::time::Duration::ZERO, std::time::Duration::MAX);
        collector.collect_segments(store, &base).await
    };
    collect_segments(&committed).await.unwrap();

    for (manifest, is_kept) in [(&committed, true), (&fenced, false), (&later, true)] {
        assert_eq!(
            storage
                .get(&paths.object_url(&manifest.segments[0].name))
                .await
                .is_ok(),
            is_kept
        );
    }
    let error = collect_segments(&fenced).await.unwrap_err();
    assert!(error.get_damaged_url().is_some());
    assert!(
        store
            .commit_manifest(&initial, fenced)
            .await
            .unwrap()
            .is_none()
    );
    assert!(
        store
            .commit_manifest(&resolved, later)
            .await
            .unwrap()
            .is_some()
    );
}

#[tokio::test(start_paused = true)]
async fn concurrent_remote_probes_share_a_result_but_not_a_failure() {
    let mut leader = TestLeader::start(0).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    let (state, key) = (leader.node.load_state(&leader.model).await, create_key(3));
    let (cache, probe_count) = (RemoteProbeCache::new(), Cell::new(0));
    let probe_replica = || async {
        tokio::task::yield_now().await;
        match probe_count.replace(probe_count.get() + 1) {
            0 => Err(ProbeError::VersionRetired {
                version: 0,
                floor: 1,
            }),
            _ => Ok(ProbeOutput::default()),
        }
    };
    let query = harness::build_attempt(&state, &key);
    let probes = (0..10).map(|_| cache.get_or_probe(query, probe_replica()));
    let results = futures::future::join_all(probes).await;
    assert_eq!(results.iter().flatten().count(), 9);
    assert_eq!(probe_count.get(), 2);
}

#[tokio::test(start_paused = true)]
async fn only_the_first_probe_waits_for_unreachable_replicas() {
    let mut leader = TestLeader::start(0).await;
    let replica = leader.start_replica(1).await;
    leader.publish_changes(&[ADD_SMALL_FILE]).await;
    replica.check_local_probes(&leader.model).await;
    let (node, model) = (&leader.node, &leader.model);
    let (state, round_trip) = (node.load_state(model).await, &node.prober.round_trip);
    let has_reached_replica = async || {
        let reply_count = round_trip.get_sample_count();
        node.check_probes(model).await;
        round_trip.get_sample_count() > reply_count
    };
    wait_until("the replica answers", has_reached_replica).await;

    replica.process.set_state(ProcessState::Paused);
    node.prober.remote_cache.clear();
    for key_index in 0..3 {
        let (start, key) = (tokio::time::Instant::now(), create_key(key_index));
        let hits = node.prober.probe(&state, &key, OrderRange::ALL).await;
        assert!(!hits.unwrap().is_empty());
        let has_waited = start.elapsed() >= Duration::from_millis(200);
        assert_eq!(has_waited, key_index == 0);
    }
    node.check_probes(model).await;
    replica.process.set_state(ProcessState::Running);
    wait_until("the replica answers again", has_reached_replica).await;
    assert!(!round_trip.are_replicas_unreachable.load(Relaxed));
}
