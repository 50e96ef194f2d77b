//! Records the included values of a removed file, from which replicas learn which keys lost rows.
//!
//! A copy-on-write delete and a compaction both replace files. Only the first leaves a row whose
//! values no live row has, and only then must the key's value objects be rewritten.

use lakeseek_index::SegmentBuilder;
use lakeseek_index::included::{EncodedRows, hash_row};
use lakeseek_parquet::{FileScanner, StorageSource};
use lakeseek_source::DataFile;
use lakeseek_storage::Storage;
use lakeseek_types::KeyColumns;
use tokio::task::yield_now;

use super::file::{list_scanned_field_ids, take_included_values};
use super::sink::RecordSink;
use crate::error::TaskError;
use crate::tasks::batch::{IncludedOutput, TaskContext};
use crate::tasks::value_size::estimate_value_bytes;

pub(super) async fn write_removed_rows(
    file: &DataFile,
    storage: &Storage,
    sink: &RecordSink<'_>,
) -> Result<(), TaskError> {
    let TaskContext {
        schema, definition, ..
    } = sink.context;
    let source = StorageSource::new(storage, &file.path);
    let scanner = FileScanner::open(source, Some(file.size_bytes))
        .await?
        .with_raw_values();
    let describe = |error: anyhow::Error| TaskError::in_file(&file.path, error);
    let projection = schema
        .plan_projection(&scanner.arrow_schema(), &list_scanned_field_ids(definition))
        .map_err(|error| describe(error.into()))?;
    let mut scan = scanner
        .scan(projection.source_columns())?
        .with_max_row_bytes(sink.thresholds.max_row_bytes)
        .with_page_budget(sink.thresholds.page_budget)
        .with_deferred_decoding(true);
    while let Some(row_group) = scan.next_row_group().await? {
        let _lock = sink.run_buffer.lock().await;
        let mut rows = EncodedRows::default();
        for batch in row_group.batches {
            let stored = batch?;
            let mut hash_rows = || {
                rows.restart_at(0);
                let batch = projection.apply(&stored, &file.partition_values)?;
                let batch = take_included_values(definition, batch, &mut rows)?;
                let keys = KeyColumns::new(&batch.columns()[..definition.key.part_count()])?;
                let hash = |row| Some((keys.get(row)?, hash_row(rows.get_row(row as u64))));
                Ok(Vec::from_iter((0..batch.num_rows()).filter_map(hash)))
            };
            let add_row =
                |builder: &mut SegmentBuilder, (key, hash)| builder.add_removed_row(&key, hash);
            sink.write_deletes(hash_rows().map_err(describe)?, add_row)
                .await?;
            yield_now().await;
        }
    }
    let removed_bytes = estimate_value_bytes(&scanner, schema, definition);
    *sink.included.lock() += IncludedOutput {
        added_bytes: 0,
        removed_bytes: removed_bytes.map_err(|error| describe(error.into()))?,
        scanned_file_count: 1,
    };
    Ok(())
}
