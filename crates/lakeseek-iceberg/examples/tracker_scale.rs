//! Measures the tracker's memory and time with 20 million files. Needs Linux.

#![expect(clippy::disallowed_methods, reason = "this measures real time")]
// The tests' table builder, of which this benchmark uses only a part.
#![allow(dead_code)]

#[path = "../tests/reading/index_model.rs"]
mod index_model;
#[path = "../tests/reading/test_files.rs"]
mod test_files;
#[path = "../tests/reading/test_table.rs"]
mod test_table;

use std::fs;
use std::io::{BufReader, BufWriter};
use std::path::Path;
use std::time::Instant;

use lakeseek_source::{DiffOptions, FileTracker, TableReader, TableState};
use lakeseek_storage::{Storage, StorageConfig};
use lakeseek_types::KeySpec;
use serde_json::{Value, json};

use crate::test_files::{Content, KEY, MANIFEST_LIST_SCHEMA, MANIFEST_SCHEMA, encode_avro};
use crate::test_table::{TestSnapshot, TestTable};

const MANIFEST_COUNT: i64 = 1_000;
const FILES_PER_MANIFEST: usize = 20_000;

fn write_manifest(path: &Path, files: impl Iterator<Item = Value>) {
    fs::write(
        path,
        encode_avro(
            &MANIFEST_SCHEMA,
            1,
            files.map(|fields| json!({"status": 1, "data_file": fields})),
        ),
    )
    .unwrap();
}

fn build_list_record(path: &Path, content: i32, sequence_number: i64) -> Value {
    json!({
        "manifest_path": path, "manifest_length": 2 << 20, "partition_spec_id": 1, "content": content,
        "sequence_number": sequence_number, "added_snapshot_id": sequence_number,
        "added_files_count": 0, "existing_files_count": 0,
    })
}

fn commit_list(table: &mut TestTable, directory: &Path, records: &[Value]) -> TableState {
    let id = table.current.id.max(MANIFEST_COUNT) + 1;
    let list_path = format!("{}/list-{id}", directory.display());
    fs::write(
        &list_path,
        encode_avro(&MANIFEST_LIST_SCHEMA, 1, records.to_vec()),
    )
    .unwrap();
    table.current = TestSnapshot {
        summary: None,
        id,
        parent_id: table.current.id,
        list_path,
        manifests: Vec::new(),
    };
    table.snapshots.push(table.current.clone());
    table.build_state()
}

fn read_peak_memory_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let kib = status
        .split_once("VmHWM:")
        .unwrap()
        .1
        .split_whitespace()
        .next();
    kib.unwrap().parse::<u64>().unwrap() / 1024
}

/// Applies diffs until `state` is complete, and returns the number of tasks.
async fn follow_state(name: &str, tracker: &mut FileTracker, state: &TableState) -> usize {
    let reader = TableReader::new(
        Storage::new(StorageConfig::with_placeholder_keys("http://127.0.0.1:0")).unwrap(),
    );
    let (start, mut task_count) = (Instant::now(), 0);
    loop {
        let options = DiffOptions {
            key: KeySpec::from_field_id(KEY),
            next_file_id: tracker.get_totals().data_file_count,
            max_new_file_count: 100_000,
        };
        let change = tracker.diff(&reader, state, options).await.unwrap();
        tracker.apply(&change.tracker_change).unwrap();
        task_count += change.tasks.len();
        if change.is_complete {
            println!(
                "{name}: {:?}, peak {} MiB",
                start.elapsed(),
                read_peak_memory_mib()
            );
            return task_count;
        }
    }
}

/// One manifest is listed 1,000 times with different sequence numbers, which makes its files distinct.
#[tokio::main(worker_threads = 4)]
async fn main() {
    let directory = tempfile::tempdir().unwrap();
    let [base, copy, append, deletes, checkpoint] =
        ["base", "copy", "append", "deletes", "checkpoint"].map(|name| directory.path().join(name));
    let build_file = |index: usize| {
        json!({
            "file_path": format!("s3://bucket/warehouse/table/data/{index:064}.parquet"),
            "partition": {"region": index % 256}, "record_count": 9, "file_size_in_bytes": 9,
        })
    };
    write_manifest(&base, (0..FILES_PER_MANIFEST).map(build_file));
    let mut records: Vec<_> = (1..=MANIFEST_COUNT)
        .map(|number| build_list_record(&base, 0, number))
        .collect();
    let (mut table, mut tracker) = (TestTable::new(), FileTracker::default());
    let mut commit_records = |records: &[Value]| commit_list(&mut table, directory.path(), records);
    assert_eq!(
        follow_state("backfill", &mut tracker, &commit_records(&records)).await,
        20_000_000
    );

    write_manifest(&append, (FILES_PER_MANIFEST..).take(56).map(build_file));
    records.push(build_list_record(&append, 0, MANIFEST_COUNT + 2));
    assert_eq!(
        follow_state("append", &mut tracker, &commit_records(&records)).await,
        56
    );

    let target = build_file(FILES_PER_MANIFEST);
    let (_, mut vector) =
        Content::Vector(target["file_path"].as_str().unwrap().into(), vec![0]).encode();
    (vector["file_path"], vector["partition"]) = (json!("vector"), target["partition"].clone());
    write_manifest(&deletes, [vector].into_iter());
    records.push(build_list_record(&deletes, 1, MANIFEST_COUNT + 3));
    assert_eq!(
        follow_state("deletion vector", &mut tracker, &commit_records(&records)).await,
        1
    );

    let (start, totals) = (Instant::now(), tracker.get_totals());
    std::mem::take(&mut tracker)
        .write_checkpoint(BufWriter::new(fs::File::create(&checkpoint).unwrap()))
        .unwrap();
    let write_time = start.elapsed();
    tracker =
        FileTracker::read_checkpoint(BufReader::new(fs::File::open(&checkpoint).unwrap())).unwrap();
    println!(
        "checkpoint: {} bytes, write {write_time:?}, read {:?}",
        fs::metadata(&checkpoint).unwrap().len(),
        start.elapsed() - write_time
    );
    assert_eq!(tracker.get_totals(), totals);
    assert!(read_peak_memory_mib() < 1024);

    // Until the change is applied, the tracker holds both the old and the new manifests.
    fs::copy(&base, &copy).unwrap();
    for record in &mut records[..MANIFEST_COUNT as usize] {
        record["manifest_path"] = json!(copy);
    }
    assert_eq!(
        follow_state(
            "rewrite of all manifests",
            &mut tracker,
            &commit_records(&records)
        )
        .await,
        0
    );
    assert!(read_peak_memory_mib() < 1536);
}
