//! Unsupported features and damaged files give errors that name the blocking file.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array, Time64NanosecondArray};
use futures::TryStreamExt;
use lakeseek_source::{FieldIds, FileTracker, TableError, TableReader};
use rand::prelude::*;
use serde_json::json;

use crate::fixtures::format_rows;
use crate::index_model::{encode_checkpoint, scan_table};
use crate::test_files::{Content, KEY, VALUE, encode_parquet};
use crate::test_table::{METADATA_LOCATION, TestTable, build_rows, parse_metadata};

#[track_caller]
fn assert_blocked<T>(result: Result<T, TableError>, path: &str, reason: &str) {
    let error = result.err().expect("an error");
    assert_eq!(error.blocking_file(), Some(path), "{error}");
    assert!(error.to_string().contains(reason), "{error}");
}

#[tokio::test]
async fn unreadable_files_are_refused_by_name() {
    let cases = [
        ("ORC stripes", "an ORC file"),
        ("AGS1 blocks", "an encrypted stream"),
        ("PARE pages PARE", "encryption"),
        ("PAR1 truncated", "magic number"),
    ];
    for (bytes, reason) in cases {
        for content in [
            Content::Data(build_rows(&[(1, 1)])),
            Content::Equality(vec![KEY], build_rows(&[(1, 1)])),
        ] {
            let mut table = TestTable::new();
            table.append_rows(&[(1, 1)]).await;
            let file = table.write_file(None, content).await;
            table.storage.put(&file.path, bytes.into()).await.unwrap();
            table.commit_change(&[&file], &[]).await;
            assert_blocked(
                scan_table(&table.storage, &table.build_state()).await,
                &file.path,
                reason,
            );
            table.commit_change(&[], &[&file]).await;
            table.index_and_check().await;
        }
    }
}

#[tokio::test]
async fn an_equality_delete_file_without_its_column_is_refused() {
    let mut table = TestTable::new();
    table.append_rows(&[(1, 1)]).await;
    let mut file = table
        .write_file(None, Content::Equality(vec![KEY], build_rows(&[(1, 1)])))
        .await;
    file.fields["equality_ids"] = json!([VALUE]);
    table.commit_change(&[&file], &[]).await;
    let result = scan_table(&table.storage, &table.build_state()).await;
    assert_blocked(result, &file.path, "\"value\" cannot be found");
}

/// Reads a file whose column `value` has `field_type`, for answers and then for a rewrite.
async fn scan_column(
    field_type: &str,
    column: ArrayRef,
    record_count: u64,
) -> [Result<String, TableError>; 2] {
    let mut table = TestTable::new();
    let mut file = table
        .write_file(None, Content::Data(build_rows(&[(1, 1)])))
        .await;
    let bytes = encode_parquet(vec![(VALUE, column)]);
    file.fields["file_size_in_bytes"] = json!(bytes.len());
    table.storage.put(&file.path, bytes.into()).await.unwrap();
    file.fields["record_count"] = json!(record_count);
    table.commit_change(&[&file], &[]).await;
    let mut metadata = table.build_metadata();
    let field = &mut metadata["schemas"][0]["fields"][1];
    (field["type"], field["required"]) = (json!(field_type), json!(true));
    let state = parse_metadata(&metadata, None).unwrap();
    let reader = TableReader::new(table.storage.clone());
    let scans = lakeseek_source::plan_scan(&reader, &state).await.unwrap();
    let scan_file = async |purpose| {
        let batches = reader
            .scan_file(&state.schema, &scans[0], &[VALUE], purpose)
            .await?;
        Ok(format_rows(&batches.try_collect::<Vec<_>>().await?).concat())
    };
    [
        scan_file(FieldIds::Omit).await,
        scan_file(FieldIds::Include).await,
    ]
}

#[tokio::test]
async fn values_that_answers_tolerate_are_never_rewritten() {
    let cases: [(_, ArrayRef, _, _); 5] = [
        (
            "string",
            Arc::new(BinaryArray::from_vec(vec![b"a\xc1"])),
            1,
            "a\u{fffd}",
        ),
        ("long", Arc::new(Int64Array::from(vec![None])), 1, "NULL"),
        ("long", Arc::new(Int64Array::from(vec![5])), 3, "5"),
        (
            "time",
            Arc::new(Time64NanosecondArray::from(vec![1_001])),
            1,
            "00:00:00.000001",
        ),
        (
            "geometry",
            Arc::new(BinaryArray::from_vec(vec![&[1, 2]])),
            1,
            "0102",
        ),
    ];
    for (field_type, column, record_count, expected) in cases {
        let [answer, rewrite] = scan_column(field_type, column, record_count).await;
        assert_eq!(answer.unwrap(), format!("value={expected}"));
        assert!(rewrite.is_err(), "{expected}");
    }
    let [_, rewrite] = scan_column(
        "time",
        Arc::new(Time64NanosecondArray::from(vec![1_000])),
        1,
    )
    .await;
    assert_eq!(rewrite.unwrap(), "value=00:00:00.000001");
}

#[tokio::test]
async fn unsupported_metadata_is_refused_by_name() {
    let mut table = TestTable::new();
    table.append_rows(&[(1, 1)]).await;
    let mut metadata = table.build_metadata();
    metadata["snapshots"][0]["key-id"] = json!("key");
    assert_blocked(
        table
            .index
            .plan_change(&parse_metadata(&metadata, None).unwrap())
            .await,
        &table.current.list_path,
        "encryption",
    );
    metadata["schemas"][0]["fields"][1]["type"] = json!("interval");
    let schema = parse_metadata(&metadata, None).unwrap().schema;
    assert_eq!(schema.list_readable_field_ids(), [1, 3]);
    let error = schema.build_arrow_schema(&schema.field_ids()).unwrap_err();
    assert!(error.to_string().contains("\"value\" has type interval"));
    metadata["format-version"] = json!(4);
    assert_blocked(
        parse_metadata(&metadata, None),
        METADATA_LOCATION,
        "format version 4",
    );
}

#[tokio::test]
async fn a_truncated_manifest_is_never_read_as_a_smaller_one() {
    let mut table = TestTable::new();
    table.append_rows(&[(1, 1)]).await;
    let (state, path) = (table.build_state(), &table.current.manifests[0].path);
    let bytes = table.storage.get(path).await.unwrap();
    for length in 0..bytes.len() {
        table
            .storage
            .put(path, bytes.slice(..length))
            .await
            .unwrap();
        assert_blocked(table.index.plan_change(&state).await, path, "is invalid");
    }
}

#[tokio::test]
async fn mutated_manifests_never_panic() {
    let random = &mut StdRng::seed_from_u64(0);
    let mut table = TestTable::new();
    table.merges_manifests = true;
    // Each commit uses the next Avro codec.
    for _ in 0..4 {
        let file = table
            .write_file(Some(1), Content::Data(build_rows(&[(1, 1)])))
            .await;
        table.commit_change(&[&file], &[]).await;
        let (state, path) = (table.build_state(), &table.current.manifests[0].path);
        let original = table.storage.get(path).await.unwrap();
        for _ in 0..2_500 {
            let mut bytes = original.to_vec();
            let start = *[0, bytes.len() - 150].choose(random).unwrap();
            *bytes[start..].choose_mut(random).unwrap() = random.random();
            table.storage.put(path, bytes.into()).await.unwrap();
            if let Err(error) = table.index.plan_change(&state).await {
                assert!(error.blocking_file().is_some(), "{error}");
            }
        }
    }
}

#[tokio::test]
async fn damaged_checkpoints_and_misordered_changes_are_rejected() {
    let mut table = TestTable::new();
    table.append_rows(&[(1, 1)]).await;
    let change = table.index_and_check().await;
    assert!(table.index.tracker.apply(&change.tracker_change).is_err());
    let checkpoint = encode_checkpoint(&table.index.tracker);
    for index in 0..checkpoint.len() {
        let mut damaged = checkpoint.clone();
        damaged[index] ^= 0x80;
        assert!(FileTracker::read_checkpoint(&damaged[..]).is_err());
        assert!(FileTracker::read_checkpoint(&checkpoint[..index]).is_err());
    }
}
