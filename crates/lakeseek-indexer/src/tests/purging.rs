//! Erased values are purged before `purge_deadline` while reads hang, deletes are unreadable or the
//! index holds. Purges do not keep a build from ending.

use std::hash::Hasher;
use std::ops::Range;
use std::time::Duration;

use lakeseek_query::ErrorCode;
use lakeseek_test_support::wait_until;
use lakeseek_test_support::world::World;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::node::TestNode;
use super::replay::simulate_seeds;
use super::table::{CATALOG_URL, KEY_COUNT, TestTable};

const PURGE_DEADLINE: Duration = Duration::from_secs(64);
/// The lowest value that the configuration accepts.
const MIN_PURGE_DEADLINE: Duration = Duration::from_secs(6);
const HANG_DURATION: Duration = Duration::from_hours(24);
/// The files that come before the last one fill a batch.
const BACKFILL_FILE_COUNT: i64 = 70;
const KEY_COLUMN: usize = 0;
const VALUE_COLUMN: usize = 1;

/// Returns the included value of `key`. Its eight bytes occur nowhere else.
fn compute_value(key: i64) -> i64 {
    (key + 1).wrapping_mul(0x1e37_79b9_7f4a_7c15) & i64::MAX
}

/// Calls `check` with a table of `file_count` data files, the last one's path, and the seed.
/// Each key below `KEY_COUNT` has one row, in the first file.
fn simulate_table(file_count: i64, check: impl AsyncFnOnce(&mut TestTable, &str, u64) + Send) {
    simulate_table_with_seeds(0..2, file_count, check);
}

fn simulate_table_with_seeds(
    seeds: Range<u64>,
    file_count: i64,
    check: impl AsyncFnOnce(&mut TestTable, &str, u64) + Send,
) {
    simulate_seeds(seeds, async move |seed| {
        let mut table = TestTable::create_in(World::start(seed)).await;
        table.config.purge_deadline = Some(PURGE_DEADLINE);
        let index = &mut table.config.indexes[0];
        index.order_column = None;
        (index.included_columns, index.max_included_percent) = (vec!["time".into()], 1_000.0);
        let rows = (0..KEY_COUNT).map(|key| (key, compute_value(key)));
        let mut files = vec![table.write_data_file(rows.collect()).await];
        for index in 1..file_count {
            files.push(table.write_data_file(vec![(1_000, -index)]).await);
        }
        let last_path = table.commit_files(&[], files).await.pop().unwrap();
        // The start check reads a file of the smallest manifest.
        table.append_files(1, 1_001..1_002).await;
        check(&mut table, &last_path, seed).await;
        table.world.trace.lock().finish()
    });
}

/// Returns whether any object of the index store has the value of `key`.
fn is_stored(table: &TestTable, key: i64) -> bool {
    let (value, objects) = (compute_value(key), table.world.objects.lock());
    let encodings = [
        value.to_le_bytes().to_vec(),
        postcard::to_stdvec(&value).unwrap(),
    ];
    objects.values().any(|bytes| {
        let contains = |text: &Vec<u8>| bytes.windows(text.len()).any(|window| window == text);
        encodings.iter().any(contains)
    })
}

async fn wait_until_stored(table: &TestTable, key: i64) {
    wait_until("the value is stored", async || is_stored(table, key)).await;
}

/// Fails unless the stored value of `key` is gone within the table's `purge_deadline`.
async fn check_purge(table: &TestTable, key: i64) {
    assert!(is_stored(table, key));
    let deadline = Instant::now() + table.config.purge_deadline.unwrap();
    while is_stored(table, key) {
        assert!(Instant::now() < deadline, "key {key} was not purged");
        sleep(Duration::from_millis(250)).await;
    }
}

/// Commits an equality delete of the row of `key`, and returns the delete file's path.
async fn erase_key(table: &mut TestTable, column: usize, key: i64) -> String {
    let value = [key, compute_value(key)][column];
    table.delete_equal(column, value).await;
    table.model.get_last_delete_path().into()
}

async fn commit_unreadable_delete(table: &mut TestTable, column: usize, key: i64) {
    let path = erase_key(table, column, key).await;
    let zeros = vec![0; table.storage.get(&path).await.unwrap().len()];
    table.storage.put(&path, zeros.into()).await.unwrap();
}

/// Leaves only `operation` in the summary of each snapshot, until the next commit.
async fn replace_summaries(table: &TestTable, operation: &str) {
    let bytes = table.storage.get(CATALOG_URL).await.unwrap();
    let mut metadata: Value = serde_json::from_slice(&bytes).unwrap();
    for snapshot in metadata["snapshots"].as_array_mut().unwrap() {
        snapshot["summary"] = json!({ "operation": operation });
    }
    let bytes = metadata.to_string().into();
    table.storage.put(CATALOG_URL, bytes).await.unwrap();
}

async fn wait_until_served(table: &TestTable, node: &TestNode) {
    node.wait_for_state("the snapshot is active", |state| {
        state.manifest.snapshot.map(|snapshot| snapshot.id) == table.model.snapshot_id
    })
    .await;
}

/// Waits for the table's snapshot, and compares the rows of every key with the model.
async fn check_rows(table: &TestTable, node: &TestNode) {
    wait_until_served(table, node).await;
    wait_until("the node answers", async || node.look_up(0).await.is_ok()).await;
    for key in 0..KEY_COUNT {
        let (_, mut rows) = node.look_up(key).await.unwrap();
        rows.sort_unstable();
        assert_eq!(rows, table.model.list_rows(key));
    }
}

/// Returns a node whose build has stored the first batch, and waits for the file at `last_path`.
async fn start_hanging_build(table: &TestTable, last_path: &str) -> TestNode {
    table.delay_reads(last_path, HANG_DURATION);
    let node = TestNode::start(table, 1, "serve,index").await;
    wait_until_stored(table, 7).await;
    node
}

async fn has_stored_build(table: &TestTable) -> bool {
    !table.list_index_objects("/build").await.is_empty()
}

#[test]
fn a_hanging_build_is_purged_after_each_delete() {
    simulate_table(BACKFILL_FILE_COUNT, async |table, last_path, _| {
        let node = start_hanging_build(table, last_path).await;
        erase_key(table, KEY_COLUMN, 7).await;
        check_purge(table, 7).await;
        wait_until_stored(table, 8).await;
        erase_key(table, KEY_COLUMN, 8).await;
        replace_summaries(table, "append").await;
        check_purge(table, 8).await;
        assert!(node.get_active_state().is_none());
    });
}

/// The seed selects the column of the delete.
#[test]
fn a_hanging_delete_does_not_postpone_the_purge_of_a_build() {
    simulate_table(BACKFILL_FILE_COUNT, async |table, last_path, seed| {
        let node = start_hanging_build(table, last_path).await;
        let delete_path = erase_key(table, seed as usize % 2, 7).await;
        table.delay_reads(&delete_path, HANG_DURATION);
        check_purge(table, 7).await;
        table.world.conditions.lock().slow_prefixes.clear();
        check_rows(table, &node).await;
    });
}

#[test]
fn the_time_of_a_failing_rebuild_counts_across_restarts() {
    simulate_table(BACKFILL_FILE_COUNT, async |table, last_path, _| {
        let included_columns = std::mem::take(&mut table.config.indexes[0].included_columns);
        let original = table.model.clone();
        let node = TestNode::start(table, 1, "serve,index").await;
        check_rows(table, &node).await;
        drop(node);
        table.config.indexes[0].included_columns = included_columns;
        let node = start_hanging_build(table, last_path).await;
        // Its purge makes the rebuild store its state.
        erase_key(table, KEY_COLUMN, 7).await;
        wait_until_served(table, &node).await;
        check_purge(table, 7).await;
        drop(node);

        // Half of this deadline exceeds the timeout of `wait_until`.
        let purge_deadline = Duration::from_mins(10);
        table.config.purge_deadline = Some(purge_deadline);
        table.roll_back(&original).await;
        sleep(purge_deadline).await;
        assert!(is_stored(table, 8) && has_stored_build(table).await);
        let _node = TestNode::start(table, 1, "serve,index").await;
        wait_until("the rebuild is discarded", async || {
            !has_stored_build(table).await
        })
        .await;
    });
}

/// The file takes about 150 s, which exceeds `purge_deadline`.
#[test]
fn appends_do_not_interrupt_a_slow_batch() {
    const READ_DELAY: Duration = Duration::from_secs(56);
    simulate_table(1, async |table, path, _| {
        table.delay_reads(path, READ_DELAY);
        let (start, node) = (
            Instant::now(),
            TestNode::start(table, 1, "serve,index").await,
        );
        while node.get_active_state().is_none() {
            assert!(start.elapsed() < 4 * READ_DELAY, "the build does not end");
            table.append_files(1, 0..1).await;
            sleep(PURGE_DEADLINE / 16).await;
        }
        check_rows(table, &node).await;
    });
}

/// The commits have the operation `overwrite`, and remove nothing.
#[test]
fn a_resumed_build_ends_although_commits_arrive_faster_than_its_batches() {
    simulate_table(BACKFILL_FILE_COUNT, async |table, last_path, _| {
        let node = start_hanging_build(table, last_path).await;
        // A purge makes the build store its state.
        erase_key(table, KEY_COLUMN, 7).await;
        check_purge(table, 7).await;
        assert!(has_stored_build(table).await);
        drop(node);

        table.config.purge_deadline = Some(Duration::from_hours(1));
        table.world.conditions.lock().slow_prefixes.clear();
        table.delay_reads("s3://lake/table/data/", Duration::from_secs(3));
        let (start, node) = (
            Instant::now(),
            TestNode::start(table, 1, "serve,index").await,
        );
        while node.get_active_state().is_none() {
            assert!(
                start.elapsed() < Duration::from_mins(2),
                "the build does not end"
            );
            table.commit_files(&[], Vec::new()).await;
            replace_summaries(table, "overwrite").await;
            sleep(Duration::from_millis(300)).await;
        }
    });
}

#[test]
fn further_unreadable_deletes_do_not_postpone_a_purge() {
    simulate_table(2, async |table, _, _| {
        let node = TestNode::start(table, 1, "serve,index").await;
        check_rows(table, &node).await;
        assert!(is_stored(table, 7));
        let deadline = Instant::now() + PURGE_DEADLINE;
        while is_stored(table, 7) {
            assert!(Instant::now() < deadline, "key 7 was not purged");
            commit_unreadable_delete(table, VALUE_COLUMN, 7).await;
            wait_until_served(table, &node).await;
        }
    });
}

/// The leader cannot index an expired snapshot again, so the replicas take over. The seed selects
/// the deadline.
#[test]
fn replicas_purge_a_held_index_whose_snapshot_expired() {
    simulate_table(2, async |table, _, seed| {
        let purge_deadline = [PURGE_DEADLINE / 2, 2 * PURGE_DEADLINE][seed as usize % 2];
        table.config.purge_deadline = Some(purge_deadline);
        table.config.indexes[0].trust_recorded_bounds = true;
        let original = table.model.clone();
        let node = TestNode::start(table, 1, "serve,index").await;
        check_rows(table, &node).await;
        commit_unreadable_delete(table, KEY_COLUMN, 7).await;
        wait_until_served(table, &node).await;
        table.roll_back(&original).await;
        table.expire_snapshots().await;
        check_purge(table, 7).await;
        assert!(is_stored(table, 8));
        node.wait_until_blocked("rollback").await;
        assert_eq!(node.look_up(8).await.unwrap().1, original.list_rows(8));
        let code = node.look_up(7).await.unwrap_err().code;
        let expected = [ErrorCode::UnreadableFile, ErrorCode::IndexUnavailable];
        assert!(expected.contains(&code), "{code:?}");
    });
}

#[test]
fn restarts_do_not_postpone_the_purge_of_a_held_index() {
    simulate_table(2, async |table, _, _| {
        let purge_deadline = 8 * PURGE_DEADLINE;
        table.config.purge_deadline = Some(purge_deadline);
        let original = table.model.clone();
        let mut node = TestNode::start(table, 1, "serve,index").await;
        check_rows(table, &node).await;
        commit_unreadable_delete(table, KEY_COLUMN, 7).await;
        wait_until_served(table, &node).await;
        let deadline = Instant::now() + purge_deadline;
        table.roll_back(&original).await;
        table.expire_snapshots().await;
        while is_stored(table, 7) {
            assert!(Instant::now() < deadline, "key 7 was not purged");
            drop(node);
            node = TestNode::start(table, 1, "serve,index").await;
            sleep(purge_deadline / 10).await;
        }
    });
}

/// The seed selects the deadline, so that the leader's purge and that of the replicas take turns.
#[test]
fn an_unreadable_delete_is_purged_within_every_short_deadline() {
    simulate_table_with_seeds(0..16, 2, async |table, _, seed| {
        table.config.purge_deadline = Some(MIN_PURGE_DEADLINE + Duration::from_secs(seed));
        let node = TestNode::start(table, 1, "serve,index").await;
        check_rows(table, &node).await;
        commit_unreadable_delete(table, KEY_COLUMN, 7).await;
        wait_until_served(table, &node).await;
        check_purge(table, 7).await;
    });
}

#[test]
fn replicas_leave_the_purge_of_an_unreadable_delete_to_a_working_leader() {
    simulate_table(2, async |table, _, _| {
        let node = TestNode::start(table, 1, "serve,index").await;
        check_rows(table, &node).await;
        commit_unreadable_delete(table, VALUE_COLUMN, 7).await;
        wait_until_served(table, &node).await;
        let deadline = Instant::now() + PURGE_DEADLINE;
        while Instant::now() < deadline {
            let error = node.look_up(7).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::UnreadableFile);
            sleep(Duration::from_millis(250)).await;
        }
        assert!(!is_stored(table, 7));
    });
}

/// The seed selects the kind of object, and whether it is lost or corrupt.
#[test]
fn a_build_whose_purge_finds_a_damaged_object_starts_again() {
    simulate_table_with_seeds(0..4, BACKFILL_FILE_COUNT, async |table, last_path, seed| {
        let node = start_hanging_build(table, last_path).await;
        erase_key(table, KEY_COLUMN, 7).await;
        check_purge(table, 7).await;
        let (suffix, mut damaged_count) = ([".values", ".seg"][seed as usize % 2], 0);
        table.world.objects.lock().retain(|path, bytes| {
            let is_damaged = path.contains("/deltas/") && path.ends_with(suffix);
            if is_damaged {
                *bytes = bytes.iter().map(|byte| byte ^ 1).collect();
                damaged_count += 1;
            }
            !is_damaged || seed >= 2
        });
        assert!(damaged_count > 0);
        erase_key(table, KEY_COLUMN, 8).await;
        sleep(PURGE_DEADLINE).await;
        assert!(!is_stored(table, 8));
        table.delay_reads(last_path, Duration::ZERO);
        check_rows(table, &node).await;
    });
}
