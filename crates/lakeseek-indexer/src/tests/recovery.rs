//! Indexing resumes after crashes, and rebuilds after the loss of index objects.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_metadata::{DamageReport, IndexPaths, VersionState, read_object};
use lakeseek_test_support::wait_until;
use lakeseek_test_support::world::HEAD_PATH;
use lakeseek_test_support::world::{FaultEffect, Operation, PartialFault};

use super::node::TestNode;
use super::table::{INDEX_NAME, KEY_COUNT, TestTable};
use crate::leader::build_state::BuildState;
use crate::step::StepOutput;

#[tokio::test(start_paused = true)]
async fn new_leader_keeps_the_completed_steps_of_a_backfill() {
    let mut table = TestTable::create().await;
    table.append_files(10, 0..10).await;
    let paths = table.append_files(10, 5..20).await;
    table.append_files(10, 15..40).await;
    table.world.conditions.lock().failing_prefixes = vec![paths[4].clone()];
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.wait_until_blocked("indexing_failed").await;
    let index_paths = IndexPaths::new(
        &table.config.index_store,
        INDEX_NAME,
        node.head.get_latest().unwrap().incarnation,
    );
    let stored: BuildState = read_object(&table.storage, &index_paths.build_url())
        .await
        .unwrap();
    assert!(!stored.deltas.is_empty());

    drop(node);
    table.world.conditions.lock().failing_prefixes.clear();
    table.storage.delete(&paths[4]).await.unwrap();
    table.replace_files(&paths[4..5], 1, 0..5).await;
    table.delete_equal(0, 7).await;
    table.delete_equal(0, 30).await;
    let node = TestNode::start(&table, 2, "serve,index").await;
    let state = node.check_snapshot(&table.model).await;
    // The deletes make it purge the deltas. A file that is indexed again would get a new id.
    let file_ids = stored.added_files.0;
    assert!(!file_ids.is_empty() && file_ids.is_subset(&state.live_files.to_treemap()));
}

#[tokio::test(start_paused = true)]
async fn new_leader_keeps_the_completed_batches_of_a_step_whose_snapshot_expired() {
    let mut table = TestTable::create().await;
    let paths = table.append_files(70, 0..40).await;
    table.world.conditions.lock().failing_prefixes = vec![paths[69].clone()];
    let node = TestNode::start(&table, 1, "serve,index").await;
    let read_stored_deltas = async || match table.list_index_objects(".step").await.first() {
        Some(url) => {
            read_object::<StepOutput>(&table.storage, url)
                .await
                .unwrap()
                .deltas
        }
        None => Vec::new(),
    };
    wait_until("a batch is stored", async || {
        !read_stored_deltas().await.is_empty()
    })
    .await;
    let stored_deltas = read_stored_deltas().await;

    drop(node);
    table.world.conditions.lock().failing_prefixes.clear();
    table.storage.delete(&paths[69]).await.unwrap();
    table.replace_files(&paths[69..], 1, 0..5).await;
    table.expire_snapshots().await;
    let node = TestNode::start(&table, 2, "serve,index").await;
    let state = node.check_snapshot(&table.model).await;
    assert!(state.manifest.deltas.starts_with(&stored_deltas));
}

#[tokio::test(start_paused = true)]
async fn a_build_that_is_newer_than_a_restored_head_is_not_resumed() {
    let mut table = TestTable::create().await;
    table.append_files(2, 0..40).await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&table.model).await;
    let head = table.world.objects.lock()[HEAD_PATH].clone();
    drop(node);
    let paths = table.append_files(70, 0..40).await;
    table.world.conditions.lock().failing_prefixes = vec![paths[69].clone()];
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.wait_until_blocked("indexing_failed").await;
    assert!(!table.list_index_objects("/build").await.is_empty());

    drop(node);
    table.world.conditions.lock().failing_prefixes.clear();
    let mut backup = table.world.objects.lock().clone();
    backup.insert(HEAD_PATH.into(), head);
    table.world.restore_store(&backup).await;
    let node = TestNode::start(&table, 2, "serve,index").await;
    node.check_snapshot(&table.model).await;
    table.append_files(3, 0..40).await;
    node.check_snapshot(&table.model).await;
}

#[tokio::test(start_paused = true)]
async fn batches_of_an_unresponsive_worker_run_elsewhere() {
    let mut table = TestTable::create().await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&table.model).await;
    let worker = TestNode::start(&table, 2, "index").await;
    let (sender, receiver) = tokio::sync::watch::channel(false);
    worker.context.cluster.rpc().register(
        lakeseek_cluster::rpc::methods::RUN_BATCH_METHOD,
        move |_| {
            sender.send_replace(true);
            std::future::pending()
        },
    );
    while !*receiver.borrow() {
        table.append_files(2, 0..10).await;
        node.check_snapshot(&table.model).await;
        assert!(table.model.rows.len() < 60, "the worker received no batch");
    }
}

/// Indexes 12 files, stops the node, and corrupts the objects that match `patterns`.
async fn corrupt_stopped_index(patterns: &[&str]) -> (TestTable, Arc<VersionState>) {
    let mut table = TestTable::create().await;
    table.append_files(12, 0..20).await;
    table.delete_equal(0, 3).await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    let first = node.check_snapshot(&table.model).await;
    drop(node);
    for pattern in patterns {
        for url in table.list_index_objects(pattern).await {
            let bytes = table.storage.get(&url).await.unwrap();
            let inverted = bytes.iter().map(|byte| !byte).collect();
            table.storage.put(&url, inverted).await.unwrap();
        }
    }
    (table, first)
}

#[tokio::test(start_paused = true)]
async fn lost_version_manifests_are_replaced_by_a_new_generation() {
    let (table, first) = corrupt_stopped_index(&["/versions/"]).await;
    let node = TestNode::start(&table, 2, "serve,index").await;
    node.wait_for_state("the index is rebuilt", |state| {
        state.manifest.generation > first.manifest.version
    })
    .await;
    node.check_snapshot(&table.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_tracker_is_reconstructed_without_indexing_a_file_again() {
    let (mut table, first) = corrupt_stopped_index(&["/checkpoints/"]).await;
    table.delete_equal(0, 4).await;
    table.append_files(1, 0..5).await;
    let node = TestNode::start(&table, 2, "serve,index").await;
    let state = node.check_snapshot(&table.model).await;
    assert_eq!(state.manifest.generation, first.manifest.generation);
    assert!(
        state
            .live_files
            .to_treemap()
            .is_superset(&first.live_files.to_treemap())
    );
}

#[tokio::test(start_paused = true)]
async fn a_history_that_is_deleted_during_the_reconstruction_of_a_tracker_causes_no_hold() {
    let (mut table, _) = corrupt_stopped_index(&["/deltas/", "/shards/", "/checkpoints/"]).await;
    // The delete file must go too, because its manifest names the served snapshot.
    let files = table.storage.list("s3://lake/table/data").await.unwrap();
    table
        .compact_files(&Vec::from_iter(files.into_iter().map(|file| file.url)))
        .await;
    let leader = TestNode::start(&table, 2, "index").await;
    let mut leadership = leader.context.cluster.subscribe_leadership();
    leadership.wait_for(Option::is_some).await.unwrap();
    // Without a replica, the leader waits 4 s of simulated time for a repair of the shards.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let paths = Vec::from_iter(table.model.rows.keys().cloned());
    table.compact_files(&paths).await;
    table.expire_snapshots().await;
    table.delete_old_metadata_files().await;
    let node = TestNode::start(&table, 3, "serve").await;
    node.check_snapshot(&table.model).await;
}

#[tokio::test(start_paused = true)]
async fn commits_continue_while_lost_shards_are_indexed_again() {
    for patterns in [
        &["/deltas/", "/shards/"][..],
        &["/deltas/", "/shards/", "/checkpoints/"],
    ] {
        let (mut table, first) = corrupt_stopped_index(patterns).await;
        let node = TestNode::start(&table, 2, "serve,index").await;
        let find_running_pass =
            |state: &VersionState| state.manifest.reindexing.find_running_pass().is_some();
        if patterns.len() == 2 {
            node.wait_for_state("the repair starts", find_running_pass)
                .await;
            assert!(node.look_up(0).await.is_err());
            table.delete_equal(0, 4).await;
            let has_delete = |state: &VersionState| {
                state.manifest.snapshot.map(|snapshot| snapshot.id) == table.model.snapshot_id
            };
            let state = node
                .wait_for_state("the delete is indexed", has_delete)
                .await;
            assert!(
                find_running_pass(&state),
                "the delete waited for the repair"
            );
        }
        for key in 0..KEY_COUNT {
            wait_until("the key is served", async || {
                node.look_up(key).await.is_ok()
            })
            .await;
            assert_eq!(
                node.look_up(key).await.unwrap().1,
                table.model.list_rows(key)
            );
        }
        let state = node.check_snapshot(&table.model).await;
        assert_eq!(state.manifest.generation, first.manifest.generation);
    }
}

#[tokio::test(start_paused = true)]
async fn the_replacement_of_a_lost_head_does_not_follow_a_rollback() {
    let mut table = TestTable::create().await;
    table.append_files(2, 0..20).await;
    let original = table.model.clone();
    table.delete_equal(0, 3).await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    let first = node.check_snapshot(&table.model).await;

    table.roll_back(&original).await;
    table.world.objects.lock().remove(HEAD_PATH).unwrap();
    wait_until("the new head is blocked", async || {
        let progress = node.head.get_progress().unwrap_or_default();
        let is_new = node
            .head
            .get_latest()
            .is_some_and(|head| head.first_sequence > first.manifest.version);
        is_new && progress.version.is_none() && progress.stale_reason.as_deref() == Some("rollback")
    })
    .await;
    let active = node.head.get_latest().unwrap().active;
    assert_eq!(active, Some(first.manifest.version));

    table.find_rollback().await.unwrap().accept().await.unwrap();
    let second = node.check_snapshot(&original).await;
    assert!(second.manifest.version > first.manifest.version);
}

#[tokio::test(start_paused = true)]
async fn a_lost_head_that_no_node_knew_starts_a_new_incarnation() {
    let mut table = TestTable::create().await;
    table.append_files(2, 0..20).await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    let first = node.check_snapshot(&table.model).await;
    drop(node);
    table.world.objects.lock().remove(HEAD_PATH).unwrap();

    let node = TestNode::start(&table, 2, "serve,index").await;
    node.check_snapshot(&table.model).await;
    wait_until("the old incarnation is deleted", async || {
        table
            .list_index_objects(&format!("{:016x}", first.incarnation))
            .await
            .is_empty()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_pending_generation_is_not_collected_while_the_store_refuses_its_activation() {
    let mut table = TestTable::create().await;
    table.append_files(10, 0..10).await;
    let paths = table.append_files(10, 5..20).await;
    table.append_files(10, 15..40).await;
    let indexer = TestNode::start(&table, 1, "index").await;
    let node = TestNode::start(&table, 2, "serve").await;
    let first = node.check_snapshot(&table.model).await;

    // The first steps of the rebuild precede a commit of the served generation.
    table.world.conditions.lock().failing_prefixes = vec![paths[4].clone()];
    let report = DamageReport {
        url: String::new(),
        is_gap: false,
    };
    let url = first.paths.damage_report_url();
    lakeseek_metadata::write_object(&table.storage, &url, &report)
        .await
        .unwrap();
    indexer.wait_until_blocked("indexing_failed").await;
    table.append_files(1, 0..5).await;
    node.check_snapshot(&table.model).await;
    table.world.conditions.lock().failing_prefixes.clear();
    let is_pending = async || node.head.get_latest().unwrap().pending.is_some();
    wait_until("the rebuild is pending", is_pending).await;

    table.world.conditions.lock().refuses_head_writes = true;
    // Without merges, the version needs all of its deltas.
    let fault = PartialFault {
        operation: Operation::Write,
        path_part: "/shards/",
        min_bytes: 0,
        effect: FaultEffect::Error,
    };
    (table.world.conditions.lock().partial_faults).insert(node.process.node, fault);
    drop(indexer);
    let is_rebuilt = |state: &VersionState| state.paths != first.paths;
    let second = node.wait_for_state("a read activates it", is_rebuilt).await;
    tokio::time::sleep(Duration::from_secs(300)).await;
    for delta in &second.manifest.deltas {
        let url = second.paths.object_url(&delta.name);
        table.storage.get(&url).await.unwrap();
    }
}
