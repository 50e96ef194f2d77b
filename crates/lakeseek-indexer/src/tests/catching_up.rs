//! The check of the commits that were missed during an outage. All times are simulated.

use std::collections::BTreeSet;
use std::time::Duration;

use lakeseek_ledger::Cursor;
use lakeseek_metadata::StoredFormat;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::node::TestNode;
use super::table::TestTable;

/// Returns a table with a watermark, whose stopped node has missed `commit_count` commits.
async fn miss_commits(commit_count: u64) -> TestTable {
    let mut table = TestTable::create().await;
    let path = table.append_files(1, 0..40).await.remove(0);
    table.append_files(1, 0..1).await;
    table.expire_snapshots().await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&table.model).await;
    drop(node);
    sleep(Duration::from_secs(10)).await;
    for number in 0..commit_count {
        match number % 2 {
            0 => drop(table.append_files(1, 0..1).await),
            _ => table.delete_positions(&path, &[number]).await,
        }
    }
    table
}

/// Delays the reads of manifests, data files and delete files.
fn delay_table_files(table: &TestTable, delay: Duration) {
    for directory in ["metadata", "data"] {
        table.delay_reads(&format!("s3://lake/table/{directory}/"), delay);
    }
}

#[derive(Serialize, Deserialize)]
struct StoredRoot {
    cursor: Cursor,
}

impl StoredFormat for StoredRoot {
    const MAGIC: [u8; 4] = *b"LSLR";
    const FORMAT_VERSION: u8 = 1;
}

fn read_cursor_number(table: &TestTable) -> i64 {
    let objects = table.world.objects.lock();
    let (path, bytes) = objects
        .iter()
        .find(|(path, _)| path.ends_with("/root"))
        .unwrap();
    let cursor = StoredRoot::decode(path, bytes).unwrap().cursor;
    cursor.snapshot.unwrap().sequence_number
}

#[tokio::test(start_paused = true)]
async fn missed_commits_are_read_together_and_their_progress_is_stored() {
    const COMMIT_COUNT: i64 = 100;
    const READ_DELAY: Duration = Duration::from_secs(2);
    let table = miss_commits(COMMIT_COUNT as u64).await;
    let first_number = read_cursor_number(&table);
    delay_table_files(&table, READ_DELAY);
    let _node = TestNode::start(&table, 1, "serve,index").await;
    let mut stored_numbers = BTreeSet::new();
    // Fewer rounds of reads than commits, each of which needs several dependent reads.
    for _ in 0..COMMIT_COUNT {
        sleep(READ_DELAY).await;
        stored_numbers.insert(read_cursor_number(&table) - first_number);
    }
    assert_eq!(stored_numbers.last(), Some(&COMMIT_COUNT));
    assert!(stored_numbers.range(1..COMMIT_COUNT).next().is_some());
}

/// The check of the overwrite needs the delete file of the next commit, which is being read ahead.
#[tokio::test(start_paused = true)]
async fn a_check_does_not_wait_forever_for_a_file_that_is_read_ahead() {
    let mut table = TestTable::create().await;
    let paths = table.append_files(2, 0..40).await;
    table.delete_positions(&paths[0], &[0]).await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&table.model).await;
    drop(node);
    table.replace_files(&paths[..1], 1, 0..1).await;
    for object in table
        .storage
        .list("s3://lake/table/metadata")
        .await
        .unwrap()
    {
        table.delay_reads(&object.url, Duration::from_millis(200));
    }
    table.delete_positions(&paths[1], &[0]).await;
    table.delay_reads(table.model.get_last_delete_path(), Duration::from_secs(2));
    // With fewer remaining commits, their metadata files show that the overwrite needs no search.
    for _ in 0..101 {
        table.append_files(1, 0..1).await;
    }
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&table.model).await;
}
