//! A data file that is slow or hangs stops neither a build nor the served generation.

use std::collections::BTreeMap;
use std::time::Duration;

use lakeseek_index::Segment;
use lakeseek_metadata::VersionState;
use lakeseek_types::{Key, Version};
use tokio::time::{Instant, sleep};

use super::node::TestNode;
use super::table::{KEY_COUNT, TestTable};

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

/// Fails if a delta of a generation after that of `active` has one of `keys`.
async fn check_purge(table: &TestTable, active: &VersionState, keys: &[i64]) {
    let urls = table.list_index_objects("/deltas/").await;
    let objects = table.world.objects.lock();
    for url in urls
        .iter()
        .filter(|url| !url.starts_with(active.paths.url()))
    {
        let Some(bytes) = objects.get(url.trim_start_matches("s3://index/")) else {
            continue;
        };
        let segment = Segment::from_bytes(bytes.clone()).unwrap();
        for key in keys {
            let record_count = segment.count_records(&Key::from_i64(*key)).unwrap();
            assert_eq!(record_count, 0, "{url} has key {key}");
        }
    }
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
        check_purge(table, &active, &overdue_keys).await;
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
