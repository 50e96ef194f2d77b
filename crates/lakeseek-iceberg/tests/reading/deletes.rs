//! The work that deletes cause, and equality columns that the random test does not generate.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, Int64Array, StructArray};
use lakeseek_source::{FileTask, TableChange};
use lakeseek_types::Key;
use serde_json::json;

use crate::fixtures::format_rows;
use crate::index_model::scan_table;
use crate::test_files::{Content, KEY, VALUE, build_stored_field, encode_parquet};
use crate::test_table::{TestTable, build_rows, parse_metadata};

fn list_task_paths(change: &TableChange) -> Vec<&str> {
    change.tasks.iter().map(|task| &**task.path()).collect()
}

#[tokio::test]
async fn appends_and_key_deletes_read_no_known_manifest() {
    let mut table = TestTable::new();
    table.append_rows(&[(1, 1), (2, 2)]).await;
    table.index_and_check().await;
    table
        .storage
        .delete(&table.current.manifests[0].path)
        .await
        .unwrap();

    table
        .commit_file(Content::Equality(vec![KEY], build_rows(&[(1, 0)])), &[])
        .await;
    table.append_rows(&[(1, 3)]).await;
    let state = table.build_state();
    let change = table.index.index_change(&state).await;
    assert!(matches!(
        change.tasks[..],
        [FileTask::LoadKeyDeletes { .. }, FileTask::IndexFile { .. }]
    ));
    assert_eq!(
        format_rows(&table.index.read_rows(&state).await),
        ["key=1 value=3 region=NULL", "key=2 value=2 region=NULL"]
    );
}

#[tokio::test]
async fn a_position_delete_reads_only_the_manifest_of_its_target() {
    let mut table = TestTable::new();
    table.append_rows(&[(1, 1)]).await;
    let target = table.append_rows(&[(2, 2)]).await;
    table.index_and_check().await;
    table
        .storage
        .delete(&table.current.manifests[0].path)
        .await
        .unwrap();
    table
        .commit_file(Content::Positions(vec![(target.path.clone(), 0)]), &[])
        .await;
    let change = table.index.plan_change(&table.build_state()).await.unwrap();
    assert_eq!(list_task_paths(&change), [&target.path]);
}

#[tokio::test]
async fn equality_delete_candidates_are_pruned_by_partition_and_not_by_bounds() {
    let mut table = TestTable::new();
    let matching = table
        .write_file(Some(1), Content::Data(build_rows(&[(1, 4), (2, 5)])))
        .await;
    let other_bounds = table
        .write_file(Some(1), Content::Data(build_rows(&[(1, 6)])))
        .await;
    let other_partition = table
        .write_file(Some(2), Content::Data(build_rows(&[(1, 5)])))
        .await;
    table
        .commit_change(&[&matching, &other_bounds, &other_partition], &[])
        .await;
    table.index_and_check().await;
    let delete = table
        .write_file(
            Some(1),
            Content::Equality(vec![VALUE], build_rows(&[(0, 5)])),
        )
        .await;
    table.commit_change(&[&delete], &[]).await;
    assert_eq!(
        list_task_paths(&table.index_and_check().await),
        [&matching.path, &other_bounds.path]
    );
}

#[tokio::test]
async fn a_file_is_indexed_again_only_if_its_deletes_are_not_superseded() {
    let mut table = TestTable::new();
    let path = table.append_rows(&[(1, 1), (2, 2), (3, 3)]).await.path;
    let positions = table
        .commit_file(Content::Positions(vec![(path.clone(), 0)]), &[])
        .await;
    let file_id = table.index_and_check().await.added_file_ids.start;

    let equal = table
        .commit_file(Content::Vector(path.clone(), vec![0]), &[&positions])
        .await;
    assert!(table.index_and_check().await.tasks.is_empty());

    let superset = table
        .commit_file(Content::Vector(path.clone(), vec![0, 2]), &[&equal])
        .await;
    assert!(table.index_and_check().await.removed_file_ids.is_empty());
    assert_eq!(
        table.index.row_deletes,
        [(Key::from_i64(3), file_id, 2)].into()
    );

    table
        .commit_file(Content::Vector(path, vec![1, 2]), &[&superset])
        .await;
    let change = table.index_and_check().await;
    assert_eq!(change.removed_file_ids, [file_id]);
}

#[tokio::test]
async fn an_equality_delete_applies_after_its_column_is_dropped_and_the_key_is_renamed() {
    let mut table = TestTable::new();
    table.append_rows(&[(1, 1), (2, 2)]).await;
    table.index_and_check().await;
    table
        .commit_file(Content::Equality(vec![VALUE], build_rows(&[(0, 1)])), &[])
        .await;
    let mut metadata = table.build_metadata();
    let fields = json!([{"id": KEY, "name": "id", "type": "long"}, {"id": 4, "name": "value", "type": "long"}]);
    metadata["schemas"] = json!([metadata["schemas"][0], {"schema-id": 1, "fields": fields}]);
    metadata["current-schema-id"] = json!(1);
    let state = parse_metadata(&metadata, None).unwrap();
    table.index.index_change(&state).await;
    assert_eq!(
        format_rows(&table.index.read_rows(&state).await),
        ["id=2 value=NULL"]
    );
}

#[tokio::test]
async fn a_nested_promoted_equality_column_matches_null_structs() {
    let build_struct = |child: ArrayRef, is_valid: Vec<bool>| -> ArrayRef {
        Arc::new(StructArray::new(
            vec![build_stored_field(VALUE, &child)].into(),
            vec![child],
            Some(is_valid.into()),
        ))
    };
    let mut table = TestTable::new();
    let mut data = table
        .write_file(None, Content::Data(vec![[None; 2]; 4]))
        .await;
    let values = build_struct(
        Arc::new(Int32Array::from(vec![Some(7), Some(8), None, Some(8)])),
        vec![true, true, true, false],
    );
    let bytes = encode_parquet(vec![
        (KEY, Arc::new(Int64Array::from(vec![1, 2, 3, 4]))),
        (9, values),
    ]);
    data.fields["file_size_in_bytes"] = json!(bytes.len());
    table.storage.put(&data.path, bytes.into()).await.unwrap();
    table.commit_change(&[&data], &[]).await;
    let delete = table
        .commit_file(Content::Equality(vec![VALUE], vec![[None; 2]; 2]), &[])
        .await;
    let values = build_struct(
        Arc::new(Int64Array::from(vec![Some(7), None])),
        vec![true; 2],
    );
    table
        .storage
        .put(&delete.path, encode_parquet(vec![(9, values)]).into())
        .await
        .unwrap();

    let mut metadata = table.build_metadata();
    let fields = &mut metadata["schemas"][0]["fields"];
    *fields = json!([fields[0], {"id": 9, "name": "outer", "type": {"type": "struct", "fields": [fields[1]]}}]);
    let rows = scan_table(&table.storage, &parse_metadata(&metadata, None).unwrap())
        .await
        .unwrap();
    assert_eq!(format_rows(&rows), ["key=2 outer={value: 8}"]);
}

#[tokio::test]
async fn tracker_changes_do_not_store_erased_keys() {
    let key = 0x0123_4567_89ab_cdef_i64;
    let mut table = TestTable::new();
    table.append_rows(&[(key, 1)]).await;
    table
        .commit_file(Content::Equality(vec![KEY], build_rows(&[(key, 0)])), &[])
        .await;
    let bytes = table.index_and_check().await.tracker_change.encode();
    assert!(!bytes.windows(8).any(|window| window == key.to_le_bytes()));
}

#[tokio::test]
async fn a_task_does_not_list_the_positions_of_a_replaced_vector() {
    let mut table = TestTable::new();
    let path = table.append_rows(&[(1, 1), (2, 2)]).await.path;
    let mut positions = Vec::from_iter((0..20_000).step_by(2));
    let replaced = table
        .commit_file(Content::Vector(path.clone(), positions.clone()), &[])
        .await;
    table.index_and_check().await;
    positions.insert(1, 1);
    table
        .commit_file(Content::Vector(path, positions), &[&replaced])
        .await;
    let tasks = table.index_and_check().await.tasks;
    assert!(postcard::to_stdvec(&tasks).unwrap().len() < 1_000);
}
