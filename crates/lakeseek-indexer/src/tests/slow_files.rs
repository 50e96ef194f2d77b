//! A data file that is slow or hangs stops neither a build nor the served generation.

use std::collections::BTreeMap;
use std::time::Duration;

use lakeseek_index::Segment;
use lakeseek_metadata::VersionState;
use lakeseek_test_support::wait_until;
use lakeseek_types::{Key, Version};
use tokio::time::{Instant, sleep};

use super::node::TestNode;
use super::table::{KEY_COUNT, TestTable};
use crate::IndexingStatus;

/// A build purges every 32 s. A delayed read takes 19 s longer, for the attempts that time out, and a
/// rebuild reads a file twice.
const PURGE_DEADLINE: Duration = Duration::from_secs(64);
const DELETE_INTERVAL: Duration = Duration::from_secs(4);
const ERASABLE_KEY_COUNT: i64 = 150;
const FRESHNESS_LIMIT: Duration = Duration::from_secs(180);
const HANG_DURATION: Duration = Duration::from_hours(1);

/// Returns a table, and the path of its only file without erasable keys.
async fn create_table() -> (TestTable, String) {
    let mut table = TestTable::create().await;
    table.config.purge_deadline = Some(PURGE_DEADLINE);
    let keys = KEY_COUNT..KEY_COUNT + ERASABLE_KEY_COUNT;
    table.append_files(1, keys).await;
    let path = table.append_files(1, 0..KEY_COUNT).await.remove(0);
    (table, path)
}

/// Indexes the table, and returns the generation. No node runs afterwards.
async fn build_first_generation(table: &TestTable) -> Version {
    let node = TestNode::start(table, 1, "serve,index").await;
    node.check_snapshot(&table.model).await.manifest.generation
}

/// Returns a delta of another generation than that of `active` that has one of `keys`, with that key.
async fn find_copy(
    table: &TestTable,
    active: Option<&VersionState>,
    keys: &[i64],
) -> Option<(String, i64)> {
    let urls = table.list_index_objects("/deltas/").await;
    let objects = table.world.objects.lock();
    for url in urls
        .iter()
        .filter(|url| active.is_none_or(|active| !url.starts_with(active.paths.url())))
    {
        let Some(bytes) = objects.get(url.trim_start_matches("s3://index/")) else {
            continue;
        };
        let segment = Segment::from_bytes(bytes.clone()).unwrap();
        for key in keys {
            if segment.count_records(&Key::from_i64(*key)).unwrap() > 0 {
                return Some((url.clone(), *key));
            }
        }
    }
    None
}

/// Erases keys until a generation above `generation` is active, and returns whether one became so.
/// Checks that `generation` serves each erasure in time, and that the build purges it in time.
async fn erase_keys_during_build(
    table: &mut TestTable,
    node: &TestNode,
    generation: Version,
) -> bool {
    let (mut commits, mut serving_times) = (Vec::new(), BTreeMap::new());
    for key in KEY_COUNT..KEY_COUNT + ERASABLE_KEY_COUNT {
        table.delete_equal(0, key).await;
        commits.push((key, table.model.snapshot_id, Instant::now()));
        sleep(DELETE_INTERVAL).await;
        let Some(active) = node.get_active_state() else {
            continue;
        };
        if active.manifest.generation > generation {
            return true;
        }
        let served_id = active.manifest.snapshot.map(|snapshot| snapshot.id);
        if let Some(index) = commits.iter().position(|(_, id, _)| *id == served_id) {
            serving_times.extend(
                commits
                    .drain(..=index)
                    .map(|(key, ..)| (key, Instant::now())),
            );
        }
        assert!(
            commits
                .iter()
                .all(|(.., time)| time.elapsed() < FRESHNESS_LIMIT)
        );
        let is_overdue = |key: &i64| serving_times[key].elapsed() > node.context.purge_deadline;
        let overdue_keys = Vec::from_iter(serving_times.keys().copied().filter(is_overdue));
        assert_eq!(find_copy(table, Some(&active), &overdue_keys).await, None);
    }
    false
}

#[tokio::test(start_paused = true)]
async fn a_first_build_with_a_slow_file_ends_despite_continuous_deletes() {
    let (mut table, path) = create_table().await;
    table.delay_reads(&path, Duration::from_secs(100));
    let node = TestNode::start(&table, 1, "serve,index").await;
    assert!(erase_keys_during_build(&mut table, &node, 0).await);
    node.check_snapshot(&table.model).await;
}

/// No completed batch has the deleted rows.
#[tokio::test(start_paused = true)]
async fn a_first_build_ends_despite_continuous_deletes_in_its_slow_file() {
    let (mut table, path) = create_table().await;
    table.delay_reads(&path, Duration::from_secs(100));
    let node = TestNode::start(&table, 1, "serve,index").await;
    let mut positions = 0..table.model.rows[&path].len() as u64;
    while node.get_active_state().is_none() {
        let position = positions.next().expect("the build ends");
        table.delete_positions(&path, &[position]).await;
        sleep(2 * DELETE_INTERVAL).await;
    }
    table.delay_reads(&path, Duration::ZERO);
    node.check_snapshot(&table.model).await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_with_a_slow_file_ends_despite_continuous_deletes() {
    let (mut table, path) = create_table().await;
    let generation = build_first_generation(&table).await;
    table.config.indexes[0].sum_columns = vec!["time".into()];
    table.delay_reads(&path, Duration::from_secs(16));
    let node = TestNode::start(&table, 2, "serve,index").await;
    assert!(erase_keys_during_build(&mut table, &node, generation).await);
    node.check_snapshot(&table.model).await;
}

/// The batch stores a delta of one file, and is interrupted while it reads another.
#[tokio::test(start_paused = true)]
async fn the_deltas_of_an_interrupted_batch_are_purged() {
    let (mut table, slow_path) = create_table().await;
    // Its records exceed `max_builder_bytes`.
    let keys = 1_000..3_000;
    let path = table.append_files(1, keys.clone()).await.remove(0);
    let generation = build_first_generation(&table).await;
    table.config.indexes[0].sum_columns = vec!["time".into()];
    table.delay_reads(&slow_path, HANG_DURATION);
    let node = TestNode::start(&table, 2, "serve,index").await;
    let active = node.wait_for_state("a version is active", |_| true).await;
    let has_copy = async |table: &TestTable| {
        find_copy(table, Some(&active), &[keys.start])
            .await
            .is_some()
    };
    wait_until("the rebuild stores the key", async || {
        has_copy(&table).await
    })
    .await;

    table.delete_positions(&path, &[0, 1, 2]).await;
    assert_eq!(table.model.list_rows(keys.start), []);
    let state = node.check_snapshot(&table.model).await;
    assert_eq!(state.manifest.generation, generation);
    sleep(PURGE_DEADLINE).await;
    assert!(!has_copy(&table).await);
}

/// The first step reads the corrupt file, and the second one hangs.
#[tokio::test(start_paused = true)]
async fn the_records_of_a_file_that_failed_partway_are_purged() {
    let mut table = TestTable::create().await;
    table.config.purge_deadline = Some(PURGE_DEADLINE);
    let path = table.append_files(1, 0..20_000).await.remove(0);
    table.append_files(7, 1..2).await;
    let slow_path = table.append_files(1, 1..2).await.remove(0);
    let mut bytes = table.storage.get(&path).await.unwrap().to_vec();
    let middle = bytes.len() / 2;
    bytes[middle..middle + middle / 2].fill(0xff);
    table.storage.put(&path, bytes.into()).await.unwrap();
    table.world.conditions.lock().slow_prefixes = vec![
        (slow_path, HANG_DURATION),
        (path.clone(), Duration::from_secs(3)),
    ];
    let node = TestNode::start(&table, 1, "serve,index").await;
    let has_progress = async || IndexingStatus::from_head(&node.head).progress.is_some();
    wait_until("the first step runs", has_progress).await;

    table.commit_files(&[path], Vec::new()).await;
    let has_copy = async || find_copy(&table, None, &[0]).await.is_some();
    wait_until("the build stores the key", &has_copy).await;
    sleep(PURGE_DEADLINE).await;
    assert!(node.get_active_state().is_none());
    assert!(!has_copy().await);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_whose_file_outlasts_its_pins_keeps_erasures_fresh() {
    let (mut table, path) = create_table().await;
    let generation = build_first_generation(&table).await;
    table.config.indexes[0].sum_columns = vec!["time".into()];
    table.delay_reads(&path, Duration::from_secs(40));
    let node = TestNode::start(&table, 2, "serve,index").await;
    assert!(!erase_keys_during_build(&mut table, &node, generation).await);
    table.delay_reads(&path, Duration::ZERO);
    node.wait_for_state("the rebuild has ended", |state| {
        state.manifest.generation > generation
    })
    .await;
}

/// The failure precedes the part of the leader's loop that updates the pin.
#[tokio::test(start_paused = true)]
async fn a_pin_ends_on_time_although_the_definition_of_its_rebuild_is_invalid() {
    let (mut table, path) = create_table().await;
    // A failing rebuild is discarded after half of the deadline, which would end its pin too.
    table.config.purge_deadline = Some(3 * FRESHNESS_LIMIT);
    table.config.indexes[0].order_column = None;
    let generation = build_first_generation(&table).await;
    table.config.indexes[0].key_columns = "time".into();
    table.delay_reads(&path, HANG_DURATION);
    let node = TestNode::start(&table, 2, "serve,index").await;
    let is_served = |table: &TestTable| {
        let state = node.get_active_state().unwrap();
        assert_eq!(state.manifest.generation, generation);
        state.manifest.snapshot.map(|snapshot| snapshot.id) == table.model.snapshot_id
    };
    // Only a pin delays a commit for this long.
    let commit_interval = Duration::from_secs(20);
    let mut keys = KEY_COUNT..KEY_COUNT + ERASABLE_KEY_COUNT;
    sleep(commit_interval).await;
    while is_served(&table) {
        table
            .delete_equal(0, keys.next().expect("the rebuild pins a poll"))
            .await;
        sleep(commit_interval).await;
    }

    table.update_columns(|columns| columns.truncate(1)).await;
    sleep(FRESHNESS_LIMIT - 2 * commit_interval).await;
    assert!(node.is_blocked_by("invalid_definition"));
    assert!(is_served(&table));
}

#[tokio::test(start_paused = true)]
async fn commits_are_served_while_the_sample_of_a_rebuild_hangs() {
    let (mut table, path) = create_table().await;
    table.config.indexes[0].order_column = None;
    let generation = build_first_generation(&table).await;
    table.config.indexes[0].included_columns = vec!["time".into()];
    table.config.indexes[0].max_included_percent = 1_000.0;
    table.delay_reads(&path, HANG_DURATION);
    let node = TestNode::start(&table, 2, "serve,index").await;
    sleep(FRESHNESS_LIMIT).await;
    table.append_files(1, 0..5).await;
    let state = node.check_snapshot(&table.model).await;
    assert_eq!(state.manifest.generation, generation);

    table.delay_reads(&path, Duration::ZERO);
    node.wait_for_state("the included columns are stored", |state| {
        state.manifest.definition.included_columns.is_some()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_commit_between_two_polls_of_a_slow_step_is_no_source_conflict() {
    let (mut table, _) = create_table().await;
    table.config.indexes[0].poll_interval = Duration::from_secs(20);
    let node = TestNode::start(&table, 1, "serve,index").await;
    let _peer = TestNode::start(&table, 2, "serve,index").await;
    node.check_snapshot(&table.model).await;
    let path = table.append_files(1, 0..KEY_COUNT).await.remove(0);
    table.delay_reads(&path, Duration::from_secs(16));
    for step in 0..600 {
        if step % 40 == 0 {
            table.append_files(1, 0..KEY_COUNT).await;
        }
        sleep(Duration::from_millis(100)).await;
        assert!(!node.is_blocked_by("source_conflict"));
    }
    node.check_snapshot(&table.model).await;
}
