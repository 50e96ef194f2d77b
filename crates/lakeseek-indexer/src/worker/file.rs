//! Turns one data file into entries, in one pass over its bytes.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take_arrays;
use arrow::error::ArrowError;
use bytes::Bytes;
use lakeseek_index::SegmentBuilder;
use lakeseek_index::included::EncodedRows;
use lakeseek_metadata::{IndexDefinition, PageDirectories};
use lakeseek_parquet::{Batches, FileScanner, ScannedRowGroup};
use lakeseek_source::calendar::{LEGACY_CALENDAR_REASON, find_legacy_calendar_column};
use lakeseek_source::{DataFile, Projection, SchemaError, ValueRange};
use lakeseek_types::{Entry, FileId, FileRecord, KeyColumns, Location, PerKeyPart, Shard};
use roaring::RoaringTreemap;
use tokio::task::yield_now;

use super::clustering::KeyOrderSample;
use super::covering::CoveringWriter;
use super::fingerprint::ContentHasher;
use super::grouping::{RowGrouper, find_key_runs};
use super::key_shard::widen_shard;
use super::run_buffer::BufferedRowGroup;
use super::run_sorter::RunSorter;
use super::sink::RecordSink;
use crate::error::TaskError;
use crate::tasks::batch::{IncludedOutput, TaskContext};
use crate::tasks::value_size::estimate_value_bytes;

/// Holds 2^20 runs of short keys, a common row group. Past it, a key gets several entries in one.
const MAX_ROW_GROUP_BYTES: usize = 41 << 20;

/// How the files with one physical schema are indexed.
pub(super) struct ScanPlan {
    physical_schema: Bytes,
    projection: Projection,
    order_leaf: Option<usize>,
}

/// Fails if `file` cannot produce the indexed columns in the table's types.
pub(super) fn check_columns(
    scanner: &FileScanner,
    file: &DataFile,
    sink: &RecordSink<'_>,
) -> Result<(), TaskError> {
    load_plan(scanner, sink).map_err(|error| TaskError::in_file(&file.path, error))?;
    Ok(())
}

/// Fails if `file` has a date or time that Spark reads as another one than lakeseek.
pub(super) async fn check_calendar(
    scanner: &FileScanner,
    file: &DataFile,
    sink: &RecordSink<'_>,
) -> Result<(), TaskError> {
    let Some(column) = find_legacy_calendar_column(scanner, sink.thresholds.page_budget).await?
    else {
        return Ok(());
    };
    let cause = format!(
        "column {column:?} {LEGACY_CALENDAR_REASON}; rewrite the file with the rebase mode CORRECTED"
    );
    Err(TaskError::in_file(&file.path, cause))
}

/// Writes the entries of the rows of `file` that have a key and are not in `deleted`. Returns the
/// checksum of its contents.
pub(super) async fn write_entries(
    scanner: &FileScanner,
    file_id: FileId,
    file: &DataFile,
    deleted: &RoaringTreemap,
    sink: &RecordSink<'_>,
) -> Result<u32, TaskError> {
    let (definition, path) = (&sink.context.definition, &file.path);
    let record = Arc::new(file.to_file_record(file_id, scanner.physical_schema()));
    let mut indexer = FileIndexer {
        plan: load_plan(scanner, sink).map_err(|error| TaskError::in_file(path, error))?,
        grouper: RowGrouper::new(
            definition.key.part_count(),
            definition.order_field_id.is_some(),
            deleted,
        ),
        key_order: KeyOrderSample::start(scanner),
        key_shard: None,
        value_ranges: Default::default(),
        covering_writer: CoveringWriter::open(
            sink.context,
            &record,
            file.size_bytes,
            scanner,
            sink.thresholds.page_budget,
        )
        .await,
        shared_directories: PageDirectories::new(&record),
        record,
        included_rows: definition
            .included_columns
            .is_some()
            .then(EncodedRows::default),
        sink,
    };
    let has_covering_values = indexer.covering_writer.is_enabled()
        || indexer.included_rows.is_some()
        || !definition.sum_field_ids.is_empty();
    let mut scan = scanner
        .scan(indexer.plan.projection.source_columns())?
        .with_max_row_bytes(sink.thresholds.max_row_bytes)
        .with_page_budget(sink.thresholds.page_budget)
        .with_boundaries(sink.finds_boundaries)
        .with_deferred_decoding(indexer.included_rows.is_some());
    let mut hasher = ContentHasher::new(scanner);
    while let Some(ScannedRowGroup { location, batches }) = scan.next_row_group().await? {
        hasher.add_location(&location);
        let page_starts = list_page_starts(&location, indexer.plan.order_leaf);
        indexer
            .grouper
            .start_row_group(location.first_row(), page_starts.clone());
        match location {
            Location::Pages(pages) if !has_covering_values => {
                let file = indexer.record.clone();
                indexer
                    .buffer_runs(
                        BufferedRowGroup {
                            file,
                            pages,
                            page_starts,
                        },
                        batches,
                    )
                    .await?
            }
            location => indexer.add_entries(location, batches).await?,
        }
    }
    if !indexer.shared_directories.is_empty() {
        sink.store_directories(file_id, &indexer.shared_directories)
            .await?;
    }
    if definition.included_columns.is_some() {
        let added_bytes = estimate_value_bytes(scanner, &sink.context.schema, definition);
        *sink.included.lock() += IncludedOutput {
            added_bytes: added_bytes.map_err(|error| TaskError::in_file(path, error))?,
            ..IncludedOutput::default()
        };
    }
    if indexer
        .key_order
        .is_some_and(|sample| !sample.is_clustered(scanner))
    {
        sink.unclustered_files.lock().0.insert(file_id);
    }
    sink.key_shards
        .lock()
        .extend(indexer.key_shard.map(|shard| (file_id, shard)));
    let value_ranges = (file_id, indexer.value_ranges);
    sink.value_ranges.lock().push(value_ranges);
    sink.record_covering_bytes(file_id, indexer.covering_writer.written_bytes);
    Ok(hasher.into_checksum())
}

struct FileIndexer<'a> {
    plan: Arc<ScanPlan>,
    record: Arc<FileRecord>,
    grouper: RowGrouper<'a>,
    key_order: Option<KeyOrderSample>,
    key_shard: Option<Shard>,
    /// Of the key's leading part and the order column, in all rows.
    value_ranges: [ValueRange; 2],
    covering_writer: CoveringWriter,
    shared_directories: PageDirectories,
    /// The included values of the rows that have not been drained.
    included_rows: Option<EncodedRows>,
    sink: &'a RecordSink<'a>,
}

impl FileIndexer<'_> {
    /// The faster way to index a large row group, for entries without sums or covering rows.
    async fn buffer_runs(
        &mut self,
        row_group: BufferedRowGroup,
        batches: Batches,
    ) -> Result<(), TaskError> {
        let mut buffer = self.sink.run_buffer.lock().await;
        buffer.start_row_group(row_group);
        for batch in batches {
            self.add_batch(&mut buffer.sorter, &batch?)?;
            if buffer.sorter.memory_bytes() >= self.sink.thresholds.max_run_buffer_bytes {
                self.sink
                    .store_segment(buffer.drain_segment().map_err(TaskError::transient)?)
                    .await?;
            }
            // A large row group decodes without waiting for I/O, which would stall small commits.
            yield_now().await;
        }
        Ok(())
    }

    async fn add_entries(&mut self, location: Location, batches: Batches) -> Result<(), TaskError> {
        let is_large = matches!(location, Location::Pages(_));
        // The stored size does not bound the decoded size of included values.
        let _lock = match is_large || self.included_rows.is_some() {
            true => Some(self.sink.run_buffer.lock().await),
            false => None,
        };
        let mut sorter = RunSorter::default();
        sorter.set_row_count(location.row_count());
        if let Some(rows) = &mut self.included_rows {
            rows.restart_at(location.first_row());
        }
        let max_bytes = match self.included_rows {
            Some(_) => MAX_ROW_GROUP_BYTES.min(self.sink.thresholds.max_run_buffer_bytes),
            None => MAX_ROW_GROUP_BYTES,
        };
        let mut entry = Entry::new(self.record.file_id, location);
        for (batch_index, batch) in batches.enumerate() {
            let keys = self.add_batch(&mut sorter, &batch?)?;
            if batch_index == 0
                && self.sink.shares_directories
                && let Location::Pages(group) = entry.location.clone()
                && has_keys_of_all_shards(&keys)
            {
                self.shared_directories.add_row_group(&group);
                let add_directory = |builder: &mut SegmentBuilder| {
                    builder.add_file(self.record.clone());
                    entry.location = builder.add_shared_directory(entry.file_id, &group);
                    false
                };
                self.sink.write_records(add_directory).await?;
            }
            let included_bytes = self
                .included_rows
                .as_ref()
                .map_or(0, EncodedRows::memory_bytes);
            if sorter.memory_bytes() + self.grouper.memory_bytes() + included_bytes >= max_bytes {
                self.drain_entries(&mut sorter, &mut entry).await?;
            }
            if is_large {
                yield_now().await;
            }
        }
        self.drain_entries(&mut sorter, &mut entry).await?;
        // Frees the capacity before the next file takes the lock.
        if let Some(rows) = &mut self.included_rows {
            *rows = EncodedRows::default();
        }
        Ok(())
    }

    async fn drain_entries(
        &mut self,
        sorter: &mut RunSorter,
        entry: &mut Entry,
    ) -> Result<(), TaskError> {
        // Entries with included values always hold their location.
        let mut run_count = self.included_rows.is_none().then(|| sorter.count_runs());
        let add_entries = |builder: &mut SegmentBuilder| {
            builder.add_file(self.record.clone());
            if let Some(run_count) = run_count.take() {
                builder.start_row_group(entry, run_count);
            }
            self.grouper.drain_entries(sorter, entry, |key, entry| {
                if let Some(rows) = &self.included_rows {
                    entry.covering_rows = rows.pack_rows(&entry.rows);
                } else if self.covering_writer.is_enabled() {
                    entry.covering_rows = self.covering_writer.encode_rows(&entry.rows);
                }
                builder.add_entry(key, entry);
            })
        };
        self.sink.write_records(add_entries).await?;
        if let Some(rows) = &mut self.included_rows {
            rows.restart_at(rows.end_position());
        }
        Ok(())
    }

    /// Returns the key columns.
    fn add_batch(
        &mut self,
        sorter: &mut RunSorter,
        batch: &RecordBatch,
    ) -> Result<PerKeyPart<ArrayRef>, TaskError> {
        let FileRecord {
            path,
            partition_values,
            ..
        } = &*self.record;
        let mut batch = self
            .plan
            .projection
            .apply(batch, partition_values)
            .map_err(|error| TaskError::in_file(path, error))?;
        if let Some(rows) = &mut self.included_rows {
            batch = take_included_values(&self.sink.context.definition, batch, rows)
                .map_err(|error| TaskError::in_file(path, error))?;
        }
        let part_count = self.sink.context.definition.key.part_count();
        let (key_arrays, other_arrays) = batch.columns().split_at(part_count);
        let describe = |error: ArrowError| TaskError::in_file(path, error);
        let key_runs = find_key_runs(key_arrays).map_err(describe)?;
        let distinct_keys =
            drop_repeated_keys(key_arrays, key_runs.as_deref()).map_err(describe)?;
        if let Some(sample) = &mut self.key_order {
            sample
                .add_keys(&distinct_keys)
                .map_err(|error| TaskError::in_file(path, error))?;
        }
        widen_shard(&mut self.key_shard, &distinct_keys)
            .map_err(|error| TaskError::in_file(path, error))?;
        let [keys, order_values] = &mut self.value_ranges;
        keys.add_values(&distinct_keys[0]);
        if self.sink.context.definition.order_field_id.is_some() {
            order_values.add_values(&other_arrays[0]);
        }
        self.grouper
            .add_batch(sorter, &batch, key_runs)
            .map_err(|error| TaskError::in_file(path, error))?;
        Ok(key_arrays.into())
    }
}

/// Returns only the first row of each of `key_runs`, if that removes most rows. Without those, does
/// so if all keys are equal, as in most row groups of a long history.
fn drop_repeated_keys(
    keys: &[ArrayRef],
    key_runs: Option<&[Range<usize>]>,
) -> Result<PerKeyPart<ArrayRef>, ArrowError> {
    let has_one_key = |columns: KeyColumns| {
        columns
            .get(0)
            .is_some_and(|key| columns.contains_only(&key))
    };
    Ok(match key_runs {
        Some(runs) if 2 * runs.len() < keys[0].len() => {
            let starts = UInt32Array::from_iter_values(runs.iter().map(|run| run.start as u32));
            take_arrays(keys, &starts, None)?.into()
        }
        None if keys[0].len() > 1 && KeyColumns::new(keys).is_ok_and(has_one_key) => {
            keys.iter().map(|part| part.slice(0, 1)).collect()
        }
        _ => keys.into(),
    })
}

/// Returns whether `keys` are in each of 64 shards. No proven bucket of such a file excludes a shard,
/// so the repair of any shard indexes it again, with its shared directories.
fn has_keys_of_all_shards(keys: &[ArrayRef]) -> bool {
    let Ok(column) = KeyColumns::new(keys) else {
        return false;
    };
    let keys = (0..keys[0].len()).filter_map(|row| column.get(row));
    keys.fold(0_u64, |mask, key| {
        mask | 1 << (key.bucket_hash() % u64::BITS)
    }) == u64::MAX
}

/// The key, order and sum columns, then the included ones.
pub(super) fn list_scanned_field_ids(definition: &IndexDefinition) -> Vec<i32> {
    let mut field_ids = definition.list_field_ids();
    field_ids.extend(definition.iter_included_ids());
    field_ids
}

/// Adds the rows of `batch`, which has the scanned columns, to `rows`. Returns it without the
/// included columns.
pub(super) fn take_included_values(
    definition: &IndexDefinition,
    batch: RecordBatch,
    rows: &mut EncodedRows,
) -> Result<RecordBatch, ArrowError> {
    let other_count = definition.list_field_ids().len();
    let mut arrays = batch.columns()[other_count..].iter();
    let mut columns = vec![
        definition
            .order_field_id
            .map(|_| batch.column(definition.key.part_count())),
    ];
    for column in definition.included_columns.iter().flatten() {
        columns.push(column.field_id.and_then(|_| arrays.next()));
    }
    rows.add_rows(&columns, batch.num_rows())?;
    batch.project(&Vec::from_iter(0..other_count))
}

fn load_plan(scanner: &FileScanner, sink: &RecordSink) -> Result<Arc<ScanPlan>, SchemaError> {
    let (physical_schema, mut cached) = (scanner.physical_schema(), sink.scan_plan.lock());
    if let Some(plan) = cached
        .as_ref()
        .filter(|plan| plan.physical_schema == physical_schema)
    {
        return Ok(plan.clone());
    }
    let TaskContext {
        schema, definition, ..
    } = sink.context;
    let plan = ScanPlan {
        physical_schema,
        projection: schema
            .plan_projection(&scanner.arrow_schema(), &list_scanned_field_ids(definition))?,
        order_leaf: find_order_leaf(scanner, sink.context)?,
    };
    Ok(cached.insert(Arc::new(plan)).clone())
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
