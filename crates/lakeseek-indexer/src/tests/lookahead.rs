//! Scans that start before their step is planned, or before a new leader has loaded its tracker.

use std::time::Duration;

use lakeseek_metadata::VersionState;
use lakeseek_test_support::wait_until;
use tokio::time::sleep;

use super::node::TestNode;
use super::table::{KEY_COUNT, TestTable};

const HANG_DURATION: Duration = Duration::from_hours(1);
/// Much longer than a scan, and than the two passes that collect an unreferenced delta.
const SETTLING_DURATION: Duration = Duration::from_secs(30);

/// Returns a node whose step hangs at the returned file, which has all keys.
async fn start_hanging_step(file_count: usize) -> (TestTable, TestNode, String) {
    let mut table = TestTable::create().await;
    table.append_files(1, 0..KEY_COUNT).await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&table.model).await;
    let path = table.append_files(file_count, 0..KEY_COUNT).await.remove(0);
    table.delay_reads(&path, HANG_DURATION);
    sleep(SETTLING_DURATION).await;
    (table, node, path)
}

/// Commits a file whose delta is an object, and makes any read of it hang after the first scan.
async fn commit_file_for_one_scan(table: &mut TestTable) -> String {
    let path = table.append_files(1, 0..20_000).await.remove(0);
    sleep(SETTLING_DURATION).await;
    table.delay_reads(&path, HANG_DURATION);
    path
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_scanned_during_the_preceding_step_is_not_scanned_again() {
    let (mut table, node, slow_path) = start_hanging_step(1).await;
    commit_file_for_one_scan(&mut table).await;
    table.delay_reads(&slow_path, Duration::ZERO);
    node.check_snapshot(&table.model).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_apply_to_the_files_of_both_overlapping_steps() {
    let (mut table, node, slow_path) = start_hanging_step(1).await;
    let early_path = table.append_files(4, 0..KEY_COUNT).await.remove(0);
    table.delete_positions(&slow_path, &[0]).await;
    table.delete_equal(0, 1).await;
    sleep(SETTLING_DURATION).await;
    table.delete_positions(&early_path, &[7]).await;
    table.delete_equal(0, 3).await;
    table.delay_reads(&slow_path, Duration::ZERO);
    node.check_snapshot(&table.model).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_large_step_that_was_scanned_early_is_published_before_later_commits() {
    for (file_count, expected) in [(1, false), (4, true)] {
        let (mut table, node, slow_path) = start_hanging_step(1).await;
        let stalled_id = table.model.snapshot_id;
        table.append_files(file_count, 0..1).await;
        let early_id = table.model.snapshot_id;
        sleep(SETTLING_DURATION).await;
        table.append_files(1, 0..1).await;
        table.delay_reads(&slow_path, Duration::ZERO);
        let get_id = |state: &VersionState| state.manifest.snapshot.map(|snapshot| snapshot.id);
        for is_active in [true, false] {
            let condition = |state: &VersionState| (get_id(state) == stalled_id) == is_active;
            node.wait_for_state("the next version", condition).await;
        }
        let state = node.get_active_state().unwrap();
        assert_eq!(get_id(&state) == early_id, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_is_rolled_back_after_its_early_scan_is_not_published() {
    let (mut table, node, slow_path) = start_hanging_step(1).await;
    let target = table.model.clone();
    table
        .replace_files(std::slice::from_ref(&slow_path), 4, 0..1)
        .await;
    sleep(SETTLING_DURATION).await;
    let abandoned_id = table.model.snapshot_id;
    table.roll_back(&target).await;
    node.wait_until_blocked("rollback").await;
    table.delay_reads(&slow_path, Duration::ZERO);
    table.find_rollback().await.unwrap().accept().await.unwrap();
    node.check_snapshot(&table.model).await;
    table.append_files(1, 0..1).await;
    let state = node.wait_for_state("a later version", |state| {
        state.manifest.snapshot.map(|snapshot| snapshot.id) != target.snapshot_id
    });
    assert_ne!(state.await.manifest.snapshot.map(|it| it.id), abandoned_id);
    node.check_snapshot(&table.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_runs_the_stored_step_while_it_loads_the_tracker() {
    let (table, node, slow_path) = start_hanging_step(8).await;
    drop(node);
    let count_deltas = async || table.list_index_objects("/deltas/").await.len();
    let (delta_count, tracker_urls) = (
        count_deltas().await,
        table.list_index_objects(".change").await,
    );
    assert!(!tracker_urls.is_empty() && !table.list_index_objects("/build").await.is_empty());
    let delay_tracker = |delay| (tracker_urls.iter()).for_each(|url| table.delay_reads(url, delay));
    delay_tracker(HANG_DURATION);
    table.delay_reads(&slow_path, Duration::ZERO);
    let node = TestNode::start(&table, 2, "serve,index").await;
    wait_until("the step stores a delta", async || {
        count_deltas().await > delta_count
    })
    .await;
    delay_tracker(Duration::ZERO);
    node.check_snapshot(&table.model).await;
}
