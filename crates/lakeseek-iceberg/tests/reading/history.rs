//! Branches, tags, expiry and bounded diffs.

use std::sync::Arc;

use lakeseek_iceberg::IcebergSource;
use lakeseek_source::{TableError, TableSource};
use serde_json::json;

use crate::test_files::{Content, KEY};
use crate::test_table::{METADATA_LOCATION, TestFile, TestTable, build_rows, parse_metadata};

/// Returns a table in which snapshot 1 has keys 1 and 2, and the indexed snapshot 2 has erased key 1.
async fn create_table_with_erasure(build_erasure: fn(&str) -> Content) -> (TestTable, TestFile) {
    let mut table = TestTable::new();
    let file = table.append_rows(&[(1, 1), (2, 2)]).await;
    table.commit_file(build_erasure(&file.path), &[]).await;
    table.index_and_check().await;
    (table, file)
}

const ERASURES: [fn(&str) -> Content; 3] = [
    |path| Content::Positions(vec![(path.into(), 0)]),
    |path| Content::Vector(path.into(), vec![0]),
    |_| Content::Equality(vec![KEY], build_rows(&[(1, 0)])),
];

#[tokio::test]
async fn catching_up_after_expiry_keeps_the_ids_of_unchanged_files() {
    let mut table = TestTable::new();
    let removed = table.append_rows(&[(1, 1)]).await;
    let removed_id = table.index_and_check().await.added_file_ids.start;
    table.append_rows(&[(2, 2)]).await;
    table.index_and_check().await;
    table.merges_manifests = true;
    table.commit_change(&[], &[&removed]).await;
    table.append_rows(&[(3, 3)]).await;
    table.expire_snapshots().await;
    table.index.restart_from_checkpoint();
    let change = table.index_and_check().await;
    assert_eq!(
        (change.tasks.len(), change.removed_file_ids),
        (1, vec![removed_id])
    );
}

#[tokio::test]
async fn a_file_that_is_added_again_gets_a_new_id_and_loses_its_deletes() {
    for erasure in ERASURES {
        let (mut table, file) = create_table_with_erasure(erasure).await;
        table.commit_change(&[], &[&file]).await;
        table.commit_change(&[&file], &[]).await;
        let change = table.index_and_check().await;
        assert_eq!(
            (change.removed_file_ids, change.added_file_ids),
            (vec![1], 2..3)
        );
        assert_eq!(table.compute_rows().len(), 2);
    }
}

#[tokio::test]
async fn a_backfill_proceeds_in_bounded_steps() {
    let mut table = TestTable::new();
    assert!(table.index_and_check().await.tasks.is_empty());
    for key in 0..5 {
        table.append_rows(&[(key, key)]).await;
    }
    table.index.options.max_new_file_count = 2;
    for expected in [(2, false), (2, false), (1, true)] {
        let change = table.index_and_check().await;
        assert_eq!((change.tasks.len(), change.is_complete), expected);
    }
}

#[tokio::test]
async fn a_branch_uses_the_current_schema_and_a_tag_that_of_its_snapshot() {
    let mut table = TestTable::new();
    table.append_rows(&[(1, 1)]).await;
    table.append_rows(&[(2, 2)]).await;
    let mut metadata = table.build_metadata();
    let source = IcebergSource::from_metadata_file(table.storage.clone(), METADATA_LOCATION, None);
    table
        .storage
        .put(METADATA_LOCATION, metadata.to_string().into())
        .await
        .unwrap();
    assert!(Arc::ptr_eq(
        &source.load().await.unwrap(),
        &source.load().await.unwrap()
    ));

    metadata["refs"] = json!({"audit": {"type": "branch", "snapshot-id": 1}, "release": {"type": "tag", "snapshot-id": 1}});
    metadata["schemas"] = json!([metadata["schemas"][0], {"schema-id": 1, "fields": []}]);
    metadata["current-schema-id"] = json!(1);
    for (reference, expected) in [("main", (2, 1)), ("audit", (1, 1)), ("release", (1, 0))] {
        let state = parse_metadata(&metadata, Some(reference)).unwrap();
        assert_eq!(
            (state.snapshot.unwrap().snapshot_id, state.schema.schema_id),
            expected
        );
    }
    assert!(matches!(
        parse_metadata(&metadata, Some("other")),
        Err(TableError::UnknownReference { .. })
    ));
    table
        .storage
        .put(METADATA_LOCATION, metadata.to_string().into())
        .await
        .unwrap();
    assert_eq!(source.load().await.unwrap().schema.schema_id, 1);
}
