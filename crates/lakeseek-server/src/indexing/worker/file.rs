//! Turns one data file into entries, in one pass over its bytes.

use std::sync::Arc;

use lakeseek_parquet::FileScanner;
use lakeseek_table::{DataFile, SchemaError};
use lakeseek_types::{FileId, Location};
use roaring::RoaringTreemap;

use super::grouping::RowGrouper;
use super::sink::RecordSink;
use crate::indexing::batch::TaskContext;
use crate::indexing::error::TaskError;

/// Writes the entries of the rows of `file` that have a key and are not in `deleted`.
pub(super) async fn write_entries(
    scanner: &FileScanner,
    file_id: FileId,
    file: &DataFile,
    deleted: &RoaringTreemap,
    sink: &RecordSink<'_>,
) -> Result<(), TaskError> {
    let TaskContext {
        schema,
        definition,
        covering,
        ..
    } = sink.context;
    let path = &file.path;
    if scanner.row_count() != file.record_count {
        let cause = format!(
            "it has {} rows, but its manifest entry has record_count {}",
            scanner.row_count(),
            file.record_count
        );
        return Err(TaskError::in_file(path, cause));
    }
    let convert_error = |error: SchemaError| TaskError::in_file(path, error);
    // A file that lookups could not read must block its snapshot, whichever column is at fault.
    schema
        .plan_projection(&scanner.arrow_schema(), &schema.list_readable_field_ids())
        .map_err(convert_error)?;
    let projection = schema
        .plan_projection(&scanner.arrow_schema(), &definition.list_field_ids())
        .map_err(convert_error)?;
    let order_leaf = find_order_leaf(scanner, sink.context).map_err(convert_error)?;
    let record = Arc::new(file.to_file_record(file_id, scanner.physical_schema()));
    let mut grouper = RowGrouper::new(definition.order_field_id.is_some(), deleted);
    let mut covering_writer = covering.open_writer(file_id, file, scanner).await?;
    let mut scan = scanner.scan(projection.source_columns())?;
    while let Some(mut group) = scan.next_row_group().await? {
        let location = &group.location;
        let lock = match location {
            Location::Pages(_) => Some(sink.grouping_lock.lock().await),
            Location::RowGroup(_) => None,
        };
        grouper.start_row_group(location.first_row(), list_page_starts(location, order_leaf));
        let mut is_finished = false;
        while !is_finished {
            match group.batches.next() {
                Some(batch) => {
                    let batch = projection
                        .apply(&batch?, &file.partition_values)
                        .map_err(convert_error)?;
                    grouper
                        .add_batch(&batch)
                        .map_err(|error| TaskError::in_file(path, error))?;
                }
                None => is_finished = true,
            }
            if is_finished || grouper.is_full() {
                sink.write_records(
                    Some(&record),
                    grouper.drain_groups(),
                    |builder, (key, rows)| {
                        let mut entry = rows.into_entry(file_id, location);
                        entry.covering_rows = covering_writer.pack_rows(&entry.rows);
                        builder.add_entry(&key, &entry);
                    },
                )
                .await?;
            }
            if lock.is_some() {
                // A large row group decodes without waiting for I/O, which would stall small commits.
                tokio::task::yield_now().await;
            }
        }
    }
    sink.record_covering_bytes(file_id, covering_writer.written_bytes);
    Ok(())
}

/// Returns the leaf column that stores the order column, if the file stores it.
fn find_order_leaf(
    scanner: &FileScanner,
    context: &TaskContext,
) -> Result<Option<usize>, SchemaError> {
    let projection = context.schema.plan_projection(
        &scanner.arrow_schema(),
        context.definition.order_field_id.as_slice(),
    )?;
    let leaf_ranges = scanner.file_schema().list_leaf_ranges();
    Ok(projection
        .source_columns()
        .first()
        .map(|column| leaf_ranges[*column].start))
}

/// Returns the file position of the first row of each page of leaf column `leaf`.
fn list_page_starts(location: &Location, leaf: Option<usize>) -> Vec<u64> {
    let (Location::Pages(group), Some(leaf)) = (location, leaf) else {
        return Vec::new();
    };
    let pages = group
        .columns
        .get(leaf)
        .into_iter()
        .flat_map(|column| &column.pages);
    pages
        .scan(group.first_row, |start, page| {
            Some(std::mem::replace(start, *start + page.row_count))
        })
        .collect()
}
