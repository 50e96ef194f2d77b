//! A Parquet file that the `parquet` crate reads page by page, on a thread of its own.
//!
//! Its asynchronous reader would load whole column chunks, which can have gigabytes.

use std::collections::VecDeque;
use std::io::{self, BufReader, Read};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use lakeseek_parquet::format::footer::{TRAILER_BYTES, parse_trailer};
use lakeseek_parquet::{DecodeError, convert_to_raw_type, parse_footer_schema};
use lakeseek_runtime::{MemoryBudget, Reservation};
use lakeseek_storage::{Storage, StorageError};
use lakeseek_types::{Key, KeyColumns};
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, RowGroups, RowSelection,
};
use parquet::arrow::{FieldLevels, ProjectionMask, parquet_to_arrow_field_levels};
use parquet::errors::ParquetError;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, ParquetMetaDataOptions,
    ParquetMetaDataReader, RowGroupMetaData,
};
use parquet::file::reader::{ChunkReader, Length};
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor};
use tokio::runtime::Handle;

use super::page_source::PageSource;
use super::views::{TARGET_BATCH_BYTES, convert_to_view_fields, copy_in_batches};
use crate::{Projection, SchemaError, TableError, TableSchema};

/// The bytes that are read ahead for all columns together.
const READ_AHEAD_BYTES: u64 = 16 << 20;
const MIN_WINDOW_BYTES: u64 = 64 << 10;
/// A shorter gap between needed column chunks is read through.
const MAX_GAP_BYTES: u64 = 256 << 10;
const PAGE_HEADER_BYTES: usize = 256;
const MAX_BATCH_ROWS: u64 = 8 << 10;

/// All methods block, and must not be called on a runtime's thread.
pub struct ReferenceFile {
    source: WindowedSource,
    /// It has the schema that gives raw values, which projections expect.
    metadata: ArrowReaderMetadata,
    /// With the annotations that `metadata` lacks.
    stored_schema: Arc<SchemaDescriptor>,
}

/// The columns of one file that some fields of the table need.
pub struct ColumnPlan {
    pub mask: ProjectionMask,
    /// Reads those columns as views.
    levels: FieldLevels,
    raw_schema: SchemaRef,
    projection: Projection,
    partition_values: Bytes,
}

impl ColumnPlan {
    /// Returns indexes into [`ReferenceFile::list_column_names`].
    pub fn list_source_columns(&self) -> &[usize] {
        self.projection.source_columns()
    }

    /// Returns whether the file has the primitive or member that is output column `column`.
    pub fn reads_stored_values(&self, column: usize) -> bool {
        self.projection.reads_stored_values(column)
    }
}

/// A row group that has rows.
pub struct RowGroup<'a> {
    pub metadata: &'a RowGroupMetaData,
    pub positions: Range<u64>,
}

impl ReferenceFile {
    /// Asks the store for the size, because some writers record a wrong one in the manifest.
    pub fn open(runtime: Handle, storage: Storage, path: Arc<str>) -> Result<Self, TableError> {
        let size_bytes = runtime.block_on(storage.get_size(&path));
        let source = WindowedSource(Arc::new(SourceState {
            size_bytes: size_bytes.map_err(|error| TableError::storage(&path, error))?,
            runtime,
            storage,
            path,
            windows: Mutex::default(),
            storage_error: Mutex::default(),
        }));
        let (metadata, stored_schema) =
            load_metadata(&source).map_err(|error| source.convert_error(error))?;
        Ok(Self {
            source,
            metadata,
            stored_schema,
        })
    }

    pub fn describe_leaf(&self, leaf_index: usize) -> ColumnDescPtr {
        self.stored_schema.column(leaf_index)
    }

    /// Includes those without rows.
    pub fn list_row_group_metadata(&self) -> &[RowGroupMetaData] {
        self.metadata.metadata().row_groups()
    }

    /// Returns the PLAIN values of a column chunk's dictionary, which no row need refer to.
    pub fn read_dictionary(
        &self,
        group: &RowGroupMetaData,
        leaf_index: usize,
    ) -> Result<Bytes, TableError> {
        let pages = PageSource {
            source: Arc::new(self.source.clone()),
            file: self.metadata.metadata(),
            group,
        };
        let read_page = || {
            let Some(mut chunk) = pages.column_chunks(leaf_index)?.next().transpose()? else {
                return Ok(None);
            };
            match chunk.peek_next_page()? {
                Some(page) if page.is_dict => chunk.get_next_page(),
                _ => Ok(None),
            }
        };
        let page = read_page().map_err(|error: ParquetError| self.source.convert_error(error))?;
        Ok(page.map(|page| page.buffer().clone()).unwrap_or_default())
    }

    pub fn list_column_names(&self) -> Vec<&str> {
        let fields = self.metadata.schema().fields().iter();
        fields.map(|field| field.name().as_str()).collect()
    }

    pub fn iter_leaf_names(&self) -> impl Iterator<Item = &str> {
        self.metadata
            .parquet_schema()
            .columns()
            .iter()
            .map(|leaf| leaf.name())
    }

    pub fn list_row_groups(&self) -> Vec<RowGroup<'_>> {
        let groups = self.metadata.metadata().row_groups().iter();
        let groups = groups.filter(|metadata| metadata.num_rows() > 0);
        let groups = groups.scan(0_u64, |start, metadata| {
            let end = start.saturating_add_signed(metadata.num_rows());
            let positions = std::mem::replace(start, end)..end;
            Some(RowGroup {
                metadata,
                positions,
            })
        });
        groups.collect()
    }

    pub fn plan_columns(
        &self,
        schema: &TableSchema,
        field_ids: &[i32],
        partition_values: &Bytes,
    ) -> Result<ColumnPlan, TableError> {
        let (raw_schema, descriptor) = (self.metadata.schema(), self.metadata.parquet_schema());
        let projection = schema
            .plan_projection(raw_schema, field_ids)
            .map_err(|error| TableError::schema(&self.source.0.path, error))?;
        let columns = projection.source_columns();
        let mask = ProjectionMask::roots(descriptor, columns.iter().copied());
        let view_fields = convert_to_view_fields(raw_schema.fields());
        let levels = parquet_to_arrow_field_levels(descriptor, mask.clone(), Some(&view_fields));
        let raw_schema = raw_schema.project(columns);
        Ok(ColumnPlan {
            mask,
            levels: levels.map_err(|error| self.source.convert_error(error))?,
            raw_schema: Arc::new(raw_schema.map_err(|error| self.source.convert_error(error))?),
            projection,
            partition_values: partition_values.clone(),
        })
    }

    /// Returns `Projection::find_stored_leaf` for output column `column` of `plan`.
    pub fn find_stored_leaf(&self, plan: &ColumnPlan, column: usize) -> Option<usize> {
        plan.projection
            .find_stored_leaf(column, self.metadata.schema())
    }

    /// Returns `Projection::find_matched_leaf` for output column `column` of `plan`.
    pub fn find_matched_leaf(&self, plan: &ColumnPlan, column: usize) -> Option<usize> {
        plan.projection
            .find_matched_leaf(column, self.metadata.schema())
    }

    /// Limits reading ahead to the columns `mask` of `groups`.
    pub fn plan_reads(&self, groups: &[RowGroup], mask: &ProjectionMask) {
        let chunks = groups.iter().flat_map(|group| list_chunks(group, mask));
        let mut ranges = Vec::from_iter(chunks.filter_map(|chunk| {
            let offsets = chunk
                .dictionary_page_offset()
                .into_iter()
                .chain([chunk.data_page_offset()]);
            let start = u64::try_from(offsets.filter(|offset| *offset > 0).min()?).ok()?;
            Some(start..start.saturating_add_signed(chunk.compressed_size()))
        }));
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, merged| {
            let is_near = next.start <= merged.end.saturating_add(MAX_GAP_BYTES);
            if is_near {
                merged.end = merged.end.max(next.end);
            }
            is_near
        });
        let column_count = groups
            .first()
            .map_or(0, |group| list_chunks(group, mask).count());
        *self.source.0.windows.lock() = Windows {
            planned_ranges: ranges,
            max_count: column_count + 1,
            loaded: VecDeque::new(),
        };
    }

    /// Waits for the memory that the columns `mask` of `group` take if each is one page.
    pub fn reserve_memory(
        &self,
        budget: &MemoryBudget,
        group: &RowGroup,
        mask: &ProjectionMask,
    ) -> Reservation {
        let byte_count = sum_uncompressed_bytes(group, mask).saturating_mul(3);
        let read_ahead_bytes = READ_AHEAD_BYTES.min(self.source.len());
        let reservation = budget.reserve(byte_count.saturating_add(2 * read_ahead_bytes));
        self.source.0.runtime.block_on(reservation)
    }

    /// Passes the fields of `plan` in the selected rows to `visit_batch`, until that breaks.
    pub fn visit_batches(
        &self,
        group: &RowGroup,
        plan: &ColumnPlan,
        selection: Option<RowSelection>,
        mut visit_batch: impl FnMut(RecordBatch) -> Result<ControlFlow<()>, SchemaError>,
    ) -> Result<ControlFlow<()>, TableError> {
        if selection.as_ref().is_some_and(|rows| !rows.selects_any()) {
            return Ok(ControlFlow::Continue(()));
        }
        let row_bytes = sum_uncompressed_bytes(group, &plan.mask)
            / (group.positions.end - group.positions.start).max(1);
        let row_count = (TARGET_BATCH_BYTES / row_bytes.max(1)).clamp(1, MAX_BATCH_ROWS) as usize;
        let pages = PageSource {
            source: Arc::new(self.source.clone()),
            file: self.metadata.metadata(),
            group: group.metadata,
        };
        let reader = ParquetRecordBatchReader::try_new_with_row_groups(
            &plan.levels,
            &pages,
            row_count,
            selection,
        );
        for views in reader.map_err(|error| self.source.convert_error(error))? {
            let views = views.map_err(|error| self.source.convert_error(error))?;
            for batch in copy_in_batches(views, plan.raw_schema.clone()) {
                let batch = batch.map_err(|error| self.source.convert_error(error))?;
                let result = plan.projection.apply(&batch, &plan.partition_values);
                let result = result.and_then(&mut visit_batch);
                if result
                    .map_err(|error| TableError::schema(&self.source.0.path, error))?
                    .is_break()
                {
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Passes the key of each selected row to `visit_key`. `key_plan` has only the parts of the key.
    pub fn visit_keys(
        &self,
        group: &RowGroup,
        key_plan: &ColumnPlan,
        selection: Option<RowSelection>,
        mut visit_key: impl FnMut(Option<Key>),
    ) -> Result<(), TableError> {
        let visit_batch = |batch: RecordBatch| {
            let keys = KeyColumns::new(batch.columns())?;
            (0..batch.num_rows()).for_each(|row| visit_key(keys.get(row)));
            Ok(ControlFlow::Continue(()))
        };
        self.visit_batches(group, key_plan, selection, visit_batch)
            .map(drop)
    }
}

fn list_chunks<'a>(
    group: &RowGroup<'a>,
    mask: &'a ProjectionMask,
) -> impl Iterator<Item = &'a ColumnChunkMetaData> + use<'a> {
    let chunks = group.metadata.columns().iter().enumerate();
    chunks.filter_map(|(leaf, chunk)| mask.leaf_included(leaf).then_some(chunk))
}

fn sum_uncompressed_bytes(group: &RowGroup, mask: &ProjectionMask) -> u64 {
    let sizes = list_chunks(group, mask).map(|chunk| chunk.uncompressed_size().max(0) as u64);
    sizes.fold(0, u64::saturating_add)
}

fn load_metadata(
    source: &WindowedSource,
) -> Result<(ArrowReaderMetadata, Arc<SchemaDescriptor>), ParquetError> {
    let read_tail = |length: usize| {
        let start = source.len().checked_sub(length as u64);
        source.get_bytes(
            start.ok_or_else(|| ParquetError::EOF("the footer is truncated".into()))?,
            length,
        )
    };
    let convert_error = |error: DecodeError| ParquetError::General(error.to_string());
    let footer = read_tail(parse_trailer(&read_tail(TRAILER_BYTES)?).map_err(convert_error)?)?;
    let schema = parse_footer_schema(&footer).map_err(convert_error)?;
    let options = ParquetMetaDataOptions::new().with_schema(schema.into());
    let stored = ParquetMetaDataReader::decode_metadata_with_options(&footer, Some(&options))?;
    let header = stored.file_metadata();
    let stored_schema = header.schema_descr_ptr();
    let root = convert_to_raw_type(&stored_schema.root_schema_ptr())?;
    let schema = Arc::new(SchemaDescriptor::new(root));
    let header = FileMetaData::new(
        header.version(),
        header.num_rows(),
        None,
        None,
        schema,
        None,
    );
    let metadata = ParquetMetaData::new(header, stored.into_builder().take_row_groups());
    let metadata = ArrowReaderMetadata::try_new(metadata.into(), ArrowReaderOptions::new())?;
    Ok((metadata, stored_schema))
}

/// Keeps about one window of the file for each column that is being read.
#[derive(Clone)]
struct WindowedSource(Arc<SourceState>);

struct SourceState {
    runtime: Handle,
    storage: Storage,
    path: Arc<str>,
    size_bytes: u64,
    windows: Mutex<Windows>,
    /// The `parquet` crate turns it into text.
    storage_error: Mutex<Option<StorageError>>,
}

#[derive(Default)]
struct Windows {
    /// Ascending and disjoint.
    planned_ranges: Vec<Range<u64>>,
    max_count: usize,
    /// Offsets and bytes, least recently used first.
    loaded: VecDeque<(u64, Bytes)>,
}

impl WindowedSource {
    fn convert_error(&self, error: impl ToString) -> TableError {
        match self.0.storage_error.lock().take() {
            Some(cause) => TableError::storage(&self.0.path, cause),
            None => TableError::corrupt(&self.0.path, error.to_string()),
        }
    }

    /// Returns at least `min_length` bytes from `start` on.
    fn read_window(&self, start: u64, min_length: u64) -> Result<Bytes, ParquetError> {
        let (state, mut windows) = (&self.0, self.0.windows.lock());
        let min_end = start.saturating_add(min_length);
        if min_end > state.size_bytes {
            return Err(ParquetError::EOF(format!(
                "bytes {start} to {min_end} do not exist"
            )));
        }
        let is_hit = |(offset, bytes): &(u64, Bytes)| {
            *offset <= start && min_end <= offset + bytes.len() as u64
        };
        let hit_index = windows.loaded.iter().position(is_hit);
        let (offset, bytes) = match hit_index.and_then(|index| windows.loaded.remove(index)) {
            Some(window) => window,
            None => {
                let end = windows.choose_end(start).clamp(min_end, state.size_bytes);
                let result = state
                    .runtime
                    .block_on(state.storage.get_range(&state.path, start..end));
                let bytes =
                    result.inspect_err(|error| *state.storage_error.lock() = Some(error.clone()));
                (
                    start,
                    bytes.map_err(|error| ParquetError::External(error.into()))?,
                )
            }
        };
        if bytes.len() as u64 <= READ_AHEAD_BYTES {
            windows.loaded.push_back((offset, bytes.clone()));
        }
        if windows.loaded.len() > windows.max_count {
            windows.loaded.pop_front();
        }
        Ok(bytes.slice((start - offset) as usize..))
    }
}

impl Windows {
    fn choose_end(&self, start: u64) -> u64 {
        let window_bytes = (READ_AHEAD_BYTES / self.max_count.max(1) as u64).max(MIN_WINDOW_BYTES);
        let index = self
            .planned_ranges
            .partition_point(|range| range.end <= start);
        match self
            .planned_ranges
            .get(index)
            .filter(|range| range.start <= start)
        {
            Some(range) => range.end.min(start + window_bytes),
            None => start + PAGE_HEADER_BYTES as u64,
        }
    }
}

impl Length for WindowedSource {
    fn len(&self) -> u64 {
        self.0.size_bytes
    }
}

impl ChunkReader for WindowedSource {
    type T = BufReader<SourceCursor>;

    fn get_read(&self, offset: u64) -> Result<Self::T, ParquetError> {
        let cursor = SourceCursor {
            source: self.clone(),
            offset,
        };
        Ok(BufReader::with_capacity(PAGE_HEADER_BYTES, cursor))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        Ok(self.read_window(start, length as u64)?.slice(..length))
    }
}

struct SourceCursor {
    source: WindowedSource,
    offset: u64,
}

impl Read for SourceCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.source.read_window(self.offset, 1)?;
        let length = bytes.len().min(buffer.len());
        buffer[..length].copy_from_slice(&bytes[..length]);
        self.offset += length as u64;
        Ok(length)
    }
}
