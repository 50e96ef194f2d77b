//! A partial backfill answers a key exactly or not at all, through commits and changes of leader.

use std::collections::BTreeMap;

use lakeseek_layout::commit::{Literal, NewFile};
use lakeseek_types::Key;

use super::node::TestNode;
use super::table::{SnapshotModel, TestTable};

const BUCKET_COUNT: u32 = 20;
const KEY_COUNT: i64 = 100;

fn compute_bucket(key: i64) -> u32 {
    Key::from_i64(key).bucket_hash() % BUCKET_COUNT
}

/// Writes one row for each key of `bucket` but `erased_key`, under a name that lakeseek gives.
async fn write_bucket(table: &mut TestTable, bucket: u32, time: i64, erased_key: i64) -> NewFile {
    let keys = (0..KEY_COUNT).filter(|key| compute_bucket(*key) == bucket && *key != erased_key);
    let rows = Vec::from_iter(keys.map(|key| (key, time * KEY_COUNT + key)));
    let name = format!("lakeseek-{time:032x}-{bucket}.parquet");
    let file = table.write_named_file(rows, Some(name)).await;
    file.with_partition([Literal::int(bucket as i32)])
}

/// Returns how many keys `node` answers, after comparing their rows with the model of the snapshot.
async fn count_answered_keys(
    node: &TestNode,
    models: &BTreeMap<Option<i64>, SnapshotModel>,
) -> i64 {
    let mut answered_count = 0;
    let lookups = (0..KEY_COUNT).map(|key| node.look_up(key));
    for (key, result) in (0..).zip(futures::future::join_all(lookups).await) {
        if let Ok(((_, snapshot_id), mut rows)) = result {
            rows.sort_unstable();
            assert_eq!(rows, models[&snapshot_id].list_rows(key), "key {key}");
            answered_count += 1;
        }
    }
    answered_count
}

#[tokio::test(start_paused = true)]
async fn a_partial_backfill_answers_only_complete_buckets() {
    let mut table = TestTable::create().await;
    table.recreate_with_buckets(Some(BUCKET_COUNT)).await;
    table.config.indexes[0].serve_partial_backfill = true;
    table.config.reindexed_bytes_per_slot = Some(48);
    let mut newest_paths = Vec::new();
    for time in 0..5 {
        let mut files = Vec::new();
        for bucket in 0..BUCKET_COUNT {
            files.push(write_bucket(&mut table, bucket, time, -1).await);
        }
        newest_paths = table.commit_files(&[], files).await;
    }
    // Another writer records the last bucket for rows of all buckets.
    let rows = Vec::from_iter((0..KEY_COUNT).map(|key| (key, -1 - key)));
    let misplaced = table.write_data_file(rows).await;
    let misplaced = misplaced.with_partition([Literal::int(BUCKET_COUNT as i32 - 1)]);
    table.commit_files(&[], vec![misplaced]).await;
    let mut models = BTreeMap::from([(table.model.snapshot_id, table.model.clone())]);

    let mut node = TestNode::start(&table, 1, "serve,index").await;
    let mut state = node.wait_for_state("a version is active", |_| true).await;
    let totals = state.manifest.totals;
    assert_eq!(totals.file_count, 5 * 2 + 1);
    let first_keys = (0..KEY_COUNT).filter(|key| compute_bucket(*key) < 2);
    let mut counts = vec![count_answered_keys(&node, &models).await];
    assert_eq!(counts[0], first_keys.count() as i64);
    let last_key = (0..KEY_COUNT).max_by_key(|key| compute_bucket(*key));
    let error = node.look_up(last_key.unwrap()).await.unwrap_err();
    assert!(error.message.contains("2 of 20 buckets"), "{error:?}");

    for round in 0.. {
        // Erases a row by a rewrite, in turn in a bucket that is answered and in one that is not.
        let key = (0..KEY_COUNT).find(|key| compute_bucket(*key) == [0, 19, 9][round % 3]);
        let (key, time) = (key.unwrap(), 5 + round as i64);
        let path = &mut newest_paths[compute_bucket(key) as usize];
        table.model.rows.remove(path);
        let file = write_bucket(&mut table, compute_bucket(key), time, key).await;
        let removed_path = std::mem::replace(path, file.path.clone());
        table.commit_files(&[removed_path], vec![file]).await;
        models.insert(table.model.snapshot_id, table.model.clone());
        if round == 1 || round == 3 {
            drop(node);
            if round == 3 {
                let mut objects = table.world.objects.lock();
                let object_count = objects.len();
                objects.retain(|path, _| !path.contains("/checkpoints/"));
                assert!(objects.len() < object_count);
            }
            node = TestNode::start(&table, round + 1, "serve,index").await;
        }
        let version = state.manifest.version;
        state = node
            .wait_for_state("the next version", |it| it.manifest.version > version)
            .await;
        counts.push(count_answered_keys(&node, &models).await);
        if state.manifest.bucket_view.is_none() {
            assert!(round > 3, "{counts:?}");
            break;
        }
    }
    node.check_snapshot(&table.model).await;
    assert_eq!(count_answered_keys(&node, &models).await, KEY_COUNT);
}
