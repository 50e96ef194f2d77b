//! Files that the table deletes before they are indexed, for longer than a failed read holds a version.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::sleep;

use super::node::TestNode;
use super::table::{KEY_COUNT, TestTable};

const COMMIT_INTERVAL: Duration = Duration::from_secs(2);
const COMMIT_COUNT: usize = 80;

async fn start_node() -> (TestTable, TestNode) {
    let mut table = TestTable::create().await;
    table.append_files(1, 0..KEY_COUNT).await;
    let node = TestNode::start(&table, 1, "serve,index").await;
    node.check_snapshot(&table.model).await;
    (table, node)
}

fn count_unreadable_files(node: &TestNode) -> usize {
    let state = node.get_active_state().unwrap();
    state.manifest.unreadable_files.len()
}

#[tokio::test(start_paused = true)]
async fn files_that_expire_during_every_step_are_not_published_as_unreadable() {
    let ((mut table, node), mut paths) = (start_node().await, VecDeque::new());
    (table.world.conditions.lock().data_file_delays).insert(1, 3 * COMMIT_INTERVAL);
    for _ in 0..COMMIT_COUNT {
        let removed_paths = Vec::from_iter(paths.back().cloned());
        paths.extend(table.replace_files(&removed_paths, 1, 0..2).await);
        if paths.len() > 2 {
            let path = paths.pop_front().unwrap();
            table.storage.delete(&path).await.unwrap();
        }
        sleep(COMMIT_INTERVAL).await;
        assert_eq!(count_unreadable_files(&node), 0);
    }
    node.check_snapshot(&table.model).await;
}

#[tokio::test(start_paused = true)]
async fn files_that_are_lost_in_every_commit_are_published_as_unreadable() {
    let (mut table, node) = start_node().await;
    for _ in 0..COMMIT_COUNT {
        let file = table.write_data_file(vec![(0, 0)]).await;
        table.storage.delete(&file.path).await.unwrap();
        table.commit_files(&[], vec![file]).await;
        sleep(COMMIT_INTERVAL).await;
    }
    assert!(count_unreadable_files(&node) > 0);
}
