//! The stored ledger: its losses and restores, its leaders, and the disks' veto.

use std::time::Duration;

use lakeseek_metadata::{IndexPaths, StoredFormat, write_object};
use lakeseek_test_support::wait_until;
use lakeseek_test_support::world::Objects;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::node::TestNode;
use super::table::{CATALOG_URL, INDEX_NAME, SnapshotModel, TestTable};
use crate::{LedgerPresence, RollbackPolicy};

/// Exceeds the interval of the leader's maintenance of the ledger.
const MAINTENANCE_PERIOD: Duration = Duration::from_secs(70);

/// Serves an append and then the erasure of key 3. Also returns the model before the erasure.
async fn serve_erasure() -> (TestTable, TestNode, SnapshotModel) {
    let mut table = TestTable::create().await;
    table.append_files(2, 0..10).await;
    let original = table.model.clone();
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&original).await;
    table.delete_equal(0, 3).await;
    node.check_snapshot(&table.model).await;
    (table, node, original)
}

/// Serves the erasure of key 3, stops the node, and restores a backup from before the erasure. Also
/// returns the model of that backup.
async fn restore_store_before_erasure() -> (TestTable, SnapshotModel) {
    let mut table = TestTable::create().await;
    table.append_files(2, 0..10).await;
    let original = table.model.clone();
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&original).await;
    let backup = table.world.objects.lock().clone();
    table.delete_equal(0, 3).await;
    node.check_snapshot(&table.model).await;
    drop(node);
    table.world.restore_store(&backup).await;
    (table, original)
}

fn list_ledger_objects(table: &TestTable) -> Objects {
    let mut objects = table.world.objects.lock().clone();
    objects.retain(|path, _| path.contains("ledgers/"));
    objects
}

fn delete_ledger_objects(table: &TestTable, suffix: &str) {
    let mut objects = table.world.objects.lock();
    let object_count = objects.len();
    objects.retain(|path, _| !(path.contains("ledgers/") && path.ends_with(suffix)));
    assert!(objects.len() < object_count, "no object ends with {suffix}");
}

async fn accept_hold(table: &TestTable, node: &TestNode) {
    node.wait_until_blocked("rollback").await;
    table.find_rollback().await.unwrap().accept().await.unwrap();
    node.check_snapshot(&table.model).await;
    node.wait_until_unblocked().await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_publishes_nothing_until_it_is_formatted() {
    let (mut table, node, original) = serve_erasure().await;
    table.world.objects.lock().clear();
    table.roll_back(&original).await;
    let blocked = node.wait_until_blocked("unformatted").await;
    assert!(blocked.message.contains("lakeseek format"));
    sleep(MAINTENANCE_PERIOD).await;
    assert_eq!(node.head.get_latest().unwrap().pending, None);
    assert!(
        !node
            .look_up(3)
            .await
            .is_ok_and(|(_, rows)| !rows.is_empty())
    );
    let presence = table.open_ledger().find_presence().await.unwrap();
    assert_eq!(presence, LedgerPresence::Missing);

    table.format_store().await;
    node.check_snapshot(&original).await;
    assert_eq!(node.look_up(3).await.unwrap().1, original.list_rows(3));
}

#[tokio::test(start_paused = true)]
async fn a_running_leader_replaces_each_lost_object_of_the_ledger() {
    for suffix in ["root", ".checkpoint", ".change"] {
        let (mut table, node, original) = serve_erasure().await;
        let erased = table.model.clone();
        delete_ledger_objects(&table, suffix);
        sleep(MAINTENANCE_PERIOD).await;
        assert_eq!(list_ledger_objects(&table).len(), 2, "{suffix}");
        drop(node);

        table.roll_back(&original).await;
        let node = TestNode::start(&table, 2, "serve,index").await;
        node.wait_until_blocked("rollback").await;
        node.check_snapshot(&erased).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_with_a_lost_checkpoint_follows_commits_and_holds_for_a_removed_file() {
    let mut table = TestTable::create().await;
    let paths = table.append_files(2, 0..10).await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&table.model).await;
    table.replace_files(&paths[..1], 0, 0..0).await;
    table.append_files(1, 0..10).await;
    node.check_snapshot(&table.model).await;
    drop(node);
    delete_ledger_objects(&table, ".checkpoint");

    sleep(Duration::from_secs(10)).await;
    table.append_files(1, 0..10).await;
    let node = TestNode::start(&table, 2, "serve,index").await;
    node.check_snapshot(&table.model).await;
    table.add_file_again(&paths[0]).await;
    accept_hold(&table, &node).await;
}

#[tokio::test(start_paused = true)]
async fn a_restored_ledger_replays_the_commits_since_its_backup() {
    for is_rolled_back in [false, true] {
        let (mut table, original) = restore_store_before_erasure().await;
        if is_rolled_back {
            table.roll_back(&original).await;
        }

        // No disk knows the erasure.
        let node = TestNode::start(&table, 2, "serve,index").await;
        if is_rolled_back {
            node.wait_until_blocked("rollback").await;
            assert!(node.look_up(3).await.is_err());
            accept_hold(&table, &node).await;
        }
        node.check_snapshot(&table.model).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_vetoes_the_restore_of_both_the_store_and_the_catalog() {
    let mut table = TestTable::create().await;
    table.append_files(2, 0..10).await;
    let original = table.model.clone();
    let leader = TestNode::start(&table, 1, "index").await;
    let node = TestNode::start(&table, 2, "serve").await;
    node.check_snapshot(&original).await;
    let backup = table.world.objects.lock().clone();
    let metadata = table.storage.get(CATALOG_URL).await.unwrap();
    table.delete_equal(0, 3).await;
    node.check_snapshot(&table.model).await;
    drop((leader, node));
    table.world.restore_store(&backup).await;
    table.storage.put(CATALOG_URL, metadata).await.unwrap();
    table.model = original;

    // The leader has an empty disk, and publishes before the node with the veto returns.
    let leader = TestNode::start(&table, 3, "serve,index").await;
    wait_until("the leader answers", async || {
        leader.look_up(3).await.is_ok()
    })
    .await;
    let node = TestNode::start(&table, 2, "serve").await;
    let blocked = leader.wait_until_blocked("rollback").await;
    assert!(blocked.message.contains("a node has served"));
    assert!(node.look_up(3).await.is_err());

    accept_hold(&table, &node).await;
    wait_until("the veto is waived", async || node.look_up(3).await.is_ok()).await;
}

#[tokio::test(start_paused = true)]
async fn the_ledger_advances_while_indexing_is_blocked() {
    let (mut table, node, _) = serve_erasure().await;
    let file = table.write_data_file(vec![(1, -1)]).await;
    table.world.conditions.lock().failing_prefixes = vec![file.path.clone()];
    let mut paths = Vec::from_iter(table.model.rows.keys().cloned());
    paths.retain(|path| *path != file.path);
    table.commit_files(&[], vec![file]).await;
    node.wait_until_blocked("indexing_failed").await;
    for _ in 0..3 {
        paths = table.replace_files(&paths, 1, 0..10).await;
        sleep(Duration::from_secs(2)).await;
        table.expire_snapshots().await;
        table.delete_old_metadata_files().await;
    }
    table.world.conditions.lock().failing_prefixes.clear();
    node.check_snapshot(&table.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_commit_writes_one_small_change_and_old_objects_are_collected() {
    let mut table = TestTable::create().await;
    table.append_files(200, 0..1).await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&table.model).await;
    let before = list_ledger_objects(&table);
    table.append_files(1, 0..1).await;
    node.check_snapshot(&table.model).await;
    let mut added = list_ledger_objects(&table);
    added.retain(|path, _| !before.contains_key(path));
    let checkpoint_bytes = before.values().map(|bytes| bytes.len()).max().unwrap();
    let added_bytes = Vec::from_iter(added.values().map(|bytes| bytes.len()));
    assert!(
        matches!(added_bytes[..], [size] if size < checkpoint_bytes / 4),
        "{added_bytes:?} beside a checkpoint of {checkpoint_bytes} bytes"
    );

    for _ in 0..40 {
        table.append_files(1, 0..1).await;
        sleep(Duration::from_secs(2)).await;
    }
    sleep(MAINTENANCE_PERIOD).await;
    let objects = list_ledger_objects(&table);
    assert!(objects.len() < 32, "{:?}", objects.keys());
    for bytes in objects.values() {
        assert!(!bytes.windows(7).any(|window| window == b"s3://la"));
    }
}

#[tokio::test(start_paused = true)]
async fn an_acceptance_fails_if_the_leader_has_moved_the_cursor_since_the_review() {
    let mut table = TestTable::create().await;
    table.append_files(1, 0..10).await;
    let original = table.model.clone();
    let node = TestNode::start(&table, 1, "serve,index").await;
    table.append_files(1, 0..10).await;
    node.check_snapshot(&table.model).await;
    table.roll_back(&original).await;
    node.wait_until_blocked("rollback").await;
    let rollback = table.find_rollback().await.unwrap();

    // The rollback undid only an append, so the next commit ends the hold.
    table.delete_equal(0, 3).await;
    node.check_snapshot(&table.model).await;
    assert!(rollback.accept().await.is_err());
    table.roll_back(&original).await;
    node.wait_until_blocked("rollback").await;
}

#[tokio::test(start_paused = true)]
async fn the_dry_run_finds_a_dropped_delete_that_no_leader_has_seen() {
    let (mut table, node, _) = serve_erasure().await;
    drop(node);
    assert!(table.drop_last_delete().await);
    let before = table.world.objects.lock().clone();
    let rollback = table.find_rollback().await.unwrap();
    assert_eq!(rollback.list_restored_keys().await.unwrap(), [["3"]]);
    assert_eq!(list_ledger_objects(&table), {
        let mut objects = before;
        objects.retain(|path, _| path.contains("ledgers/"));
        objects
    });
}

#[tokio::test(start_paused = true)]
async fn a_stricter_setting_starts_with_a_hold_and_a_weaker_one_does_not() {
    let (mut table, mut node, _) = serve_erasure().await;
    for (policy, requires_proof, is_held) in [
        (RollbackPolicy::Hold, false, false),
        (RollbackPolicy::Hold, true, true),
        (RollbackPolicy::Follow, true, false),
        (RollbackPolicy::Hold, false, true),
    ] {
        drop(node);
        let index = &mut table.config.indexes[0];
        (index.rollback_policy, index.require_proof_of_descent) = (policy, requires_proof);
        table.append_files(1, 0..10).await;
        node = TestNode::start(&table, 1, "serve,index").await;
        if is_held {
            accept_hold(&table, &node).await;
        }
        node.check_snapshot(&table.model).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_weaker_setting_keeps_the_removed_paths() {
    let (mut table, node, original) = serve_erasure().await;
    let path = original.rows.keys().next().unwrap();
    table
        .replace_files(std::slice::from_ref(path), 1, 0..2)
        .await;
    node.check_snapshot(&table.model).await;
    drop(node);
    table.config.indexes[0].require_proof_of_descent = false;
    table.add_file_again(path).await;
    let node = TestNode::start(&table, 2, "serve,index").await;
    accept_hold(&table, &node).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_with_a_lost_checkpoint_holds_for_a_rollback_to_its_cursor() {
    let (mut table, original) = restore_store_before_erasure().await;
    delete_ledger_objects(&table, ".checkpoint");
    table.roll_back(&original).await;

    let node = TestNode::start(&table, 2, "serve,index").await;
    accept_hold(&table, &node).await;
}

/// The object `indexes/NAME/served` of release 0.3.2.
#[derive(Serialize, Deserialize)]
struct EarlierRecords(Value);

impl StoredFormat for EarlierRecords {
    const MAGIC: [u8; 4] = *b"LSSR";
    const FORMAT_VERSION: u8 = 1;
}

#[tokio::test(start_paused = true)]
async fn a_version_that_release_0_3_2_refused_stays_refused_after_its_records_are_retired() {
    // An index that follows rollbacks has no positions in its manifests, like one of that release.
    let mut table = TestTable::create().await;
    table.config.indexes[0].rollback_policy = RollbackPolicy::Follow;
    table.append_files(1, 0..10).await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    let manifest = node.check_snapshot(&table.model).await.manifest.clone();
    drop(node);
    table.config.indexes[0].rollback_policy = RollbackPolicy::Hold;
    delete_ledger_objects(&table, "root");
    let paths = IndexPaths::new(&table.config.index_store, INDEX_NAME, 0);
    table
        .storage
        .delete(&paths.ledger_link_url())
        .await
        .unwrap();
    let record = json!({
        "table": {"table_uuid": manifest.table_uuid, "reference": "main"},
        "version": manifest.version,
        "snapshot": manifest.snapshot,
    });
    let records = EarlierRecords(json!({"records": [record], "unchecked": [record]}));
    let url = paths.served_records_url();
    write_object(&table.storage, &url, &records).await.unwrap();

    let leader = TestNode::start(&table, 2, "serve,index").await;
    let blocked = leader.wait_until_blocked("rollback").await;
    assert!(blocked.message.starts_with("before the upgrade"));
    wait_until("the records are retired", async || {
        table.storage.get(&url).await.unwrap() != records.encode()
    })
    .await;
    leader.head.accept_head().await.unwrap();
    let node = TestNode::start(&table, 3, "serve").await;
    wait_until("the gate refuses the version", async || {
        let error = node.look_up(3).await.unwrap_err();
        error.message.contains("has not caught up")
    })
    .await;
    accept_hold(&table, &node).await;
    wait_until("the node answers", async || node.look_up(3).await.is_ok()).await;
}
