//! Reads chosen columns and row groups of a Parquet file with the ordinary Arrow reader.
//!
//! Row groups are fetched in windows of about 16 MiB with nearby column chunks merged, so a file
//! with thousands of small row groups takes a few requests.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::{Buf, Bytes};
use futures::future::try_join_all;
use lakeseek_storage::Storage;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader,
    ParquetRecordBatchReaderBuilder,
};
use parquet::errors::ParquetError;
use parquet::file::metadata::{FooterTail, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};

use crate::{Field, FieldIds, Projection, TableError, TableSchema};

const FOOTER_PREFETCH_BYTES: u64 = 256 << 10;
const FOOTER_TAIL_BYTES: u64 = 8;
const WINDOW_BYTES: u64 = 16 << 20;
const MAX_WINDOW_REQUEST_COUNT: usize = 32;
const MAX_GAP_BYTES: u64 = 256 << 10;
const BATCH_ROW_COUNT: usize = 8192;

pub(super) struct ParquetFile {
    storage: Storage,
    path: Arc<str>,
    size_bytes: u64,
    /// The end of the file; for a small file, all of it.
    suffix: Bytes,
    metadata: ArrowReaderMetadata,
    /// The file positions of each row group.
    row_ranges: Vec<Range<u64>>,
}

impl ParquetFile {
    /// Reads the footer, and checks the row count against the manifest's `record_count`.
    pub async fn open(
        storage: &Storage,
        path: &Arc<str>,
        record_count: u64,
    ) -> Result<Self, TableError> {
        let to_storage_error = |error| TableError::storage(path, error);
        let to_corrupt_error = |error| TableError::corrupt(path, error);
        // Some writers record a wrong `file_size_in_bytes`.
        let size_bytes = storage.get_size(path).await.map_err(to_storage_error)?;
        let read_suffix =
            |length: u64| storage.get_range(path, size_bytes.saturating_sub(length)..size_bytes);
        let mut suffix = read_suffix(FOOTER_PREFETCH_BYTES)
            .await
            .map_err(to_storage_error)?;
        let tail = suffix
            .last_chunk()
            .ok_or_else(|| TableError::corrupt(path, "it is too short for a Parquet file"))?;
        let tail = FooterTail::try_new(tail).map_err(to_corrupt_error)?;
        if tail.is_encrypted_footer() {
            return Err(TableError::unsupported(path, "encryption"));
        }
        let footer_bytes = tail.metadata_length() as u64 + FOOTER_TAIL_BYTES;
        if footer_bytes > size_bytes {
            return Err(TableError::corrupt(
                path,
                "its footer length exceeds its size",
            ));
        }
        if footer_bytes > suffix.len() as u64 {
            suffix = read_suffix(footer_bytes).await.map_err(to_storage_error)?;
        }
        let footer = &suffix[suffix.len().saturating_sub(footer_bytes as usize)..];
        let metadata = decode_footer(footer).map_err(to_corrupt_error)?;

        let mut row_ranges = Vec::new();
        let mut row_count = 0_u64;
        for group in metadata.metadata().row_groups() {
            let start = row_count;
            row_count = row_count.saturating_add(group.num_rows().cast_unsigned());
            row_ranges.push(start..row_count);
        }
        if row_count != record_count {
            return Err(TableError::corrupt(
                path,
                format!("it has {row_count} rows, but its manifest entry records {record_count}"),
            ));
        }
        Ok(Self {
            storage: storage.clone(),
            path: path.clone(),
            size_bytes,
            suffix,
            metadata,
            row_ranges,
        })
    }

    /// Starts reading `fields` from the row groups that `select_row_group` accepts.
    pub fn read_fields(
        self,
        schema: &TableSchema,
        fields: &[Field],
        field_ids: FieldIds,
        partition_values: &Bytes,
        select_row_group: impl Fn(&RowGroupMetaData, &Range<u64>) -> bool,
    ) -> Result<BatchReader, TableError> {
        let projection = Projection::plan(schema, self.metadata.schema(), fields, field_ids)
            .map_err(|error| TableError::schema(&self.path, error))?;
        let groups = self
            .metadata
            .metadata()
            .row_groups()
            .iter()
            .zip(&self.row_ranges)
            .enumerate();
        Ok(BatchReader {
            unfetched_groups: groups
                .filter(|(_, (group, rows))| !rows.is_empty() && select_row_group(group, rows))
                .map(|(index, _)| index)
                .collect(),
            mask: ProjectionMask::roots(
                self.metadata.parquet_schema(),
                projection.source_columns().iter().copied(),
            ),
            projection,
            partition_values: partition_values.clone(),
            file: self,
            window: Window::default(),
            fetched_groups: VecDeque::new(),
            run: None,
        })
    }

    /// Returns the byte ranges of the column chunks in `mask`.
    fn list_chunk_ranges(
        &self,
        group_index: usize,
        mask: &ProjectionMask,
    ) -> Result<Vec<Range<u64>>, TableError> {
        let chunks = self
            .metadata
            .metadata()
            .row_group(group_index)
            .columns()
            .iter()
            .enumerate();
        let mut ranges = Vec::new();
        for (_, chunk) in chunks.filter(|(leaf_index, _)| mask.leaf_included(*leaf_index)) {
            let start = chunk
                .dictionary_page_offset()
                .unwrap_or(chunk.data_page_offset())
                .cast_unsigned();
            let end = start.saturating_add(chunk.compressed_size().cast_unsigned());
            if end > self.size_bytes {
                return Err(TableError::corrupt(
                    &self.path,
                    "a column chunk lies outside the file",
                ));
            }
            ranges.push(start..end);
        }
        Ok(ranges)
    }

    async fn fetch_range(&self, range: Range<u64>) -> Result<(u64, Bytes), TableError> {
        let suffix_start = self.size_bytes - self.suffix.len() as u64;
        let bytes = match range.start.checked_sub(suffix_start) {
            Some(start) => self
                .suffix
                .slice(start as usize..(range.end - suffix_start) as usize),
            None => self
                .storage
                .get_range(&self.path, range.clone())
                .await
                .map_err(|error| TableError::storage(&self.path, error))?,
        };
        Ok((range.start, bytes))
    }
}

fn decode_footer(footer: &[u8]) -> Result<ArrowReaderMetadata, ParquetError> {
    let metadata = ParquetMetaDataReader::decode_metadata(footer)?;
    ArrowReaderMetadata::try_new(
        metadata.into(),
        ArrowReaderOptions::new().with_skip_arrow_metadata(true),
    )
}

/// Yields projected batches of consecutive rows.
pub(super) struct BatchReader {
    file: ParquetFile,
    projection: Projection,
    mask: ProjectionMask,
    partition_values: Bytes,
    unfetched_groups: VecDeque<usize>,
    window: Window,
    /// The row groups in `window` that are not yet part of a run.
    fetched_groups: VecDeque<usize>,
    /// The decoder of some consecutive row groups, and the positions that it has yet to yield.
    run: Option<(ParquetRecordBatchReader, Range<u64>)>,
}

impl BatchReader {
    /// Returns the file position of the batch's first row, and the batch.
    pub async fn next_batch(&mut self) -> Result<Option<(u64, RecordBatch)>, TableError> {
        if self.run.as_ref().is_none_or(|(_, rows)| rows.is_empty()) {
            self.run = None;
            if self.fetched_groups.is_empty() {
                self.fetch_window().await?;
            }
            self.start_run()
                .map_err(|error| TableError::corrupt(&self.file.path, error))?;
        }
        let Some((decoder, rows)) = &mut self.run else {
            return Ok(None);
        };
        let path = &self.file.path;
        let batch = decoder
            .next()
            .transpose()
            .map_err(|error| TableError::corrupt(path, error))?;
        let batch = batch
            .filter(|batch| batch.num_rows() as u64 <= rows.end - rows.start)
            .ok_or_else(|| {
                TableError::corrupt(path, "a row group's row count differs from the footer's")
            })?;
        let first_position = rows.start;
        rows.start += batch.num_rows() as u64;
        let batch = self
            .projection
            .apply(&batch, &self.partition_values)
            .map_err(|error| TableError::schema(path, error))?;
        Ok(Some((first_position, batch)))
    }

    async fn fetch_window(&mut self) -> Result<(), TableError> {
        let mut requests: Vec<Range<u64>> = Vec::new();
        while requests.len() < MAX_WINDOW_REQUEST_COUNT
            && requests
                .iter()
                .map(|range| range.end - range.start)
                .sum::<u64>()
                < WINDOW_BYTES
            && let Some(group_index) = self.unfetched_groups.pop_front()
        {
            self.fetched_groups.push_back(group_index);
            for range in self.file.list_chunk_ranges(group_index, &self.mask)? {
                match requests.last_mut() {
                    Some(last)
                        if (last.start..=last.end + MAX_GAP_BYTES).contains(&range.start) =>
                    {
                        last.end = last.end.max(range.end)
                    }
                    _ => requests.push(range),
                }
            }
        }
        self.window = Window::default();
        let file = &self.file;
        self.window = Window(
            try_join_all(requests.into_iter().map(|range| file.fetch_range(range)))
                .await?
                .into(),
        );
        Ok(())
    }

    fn start_run(&mut self) -> Result<(), ParquetError> {
        let Some(first) = self.fetched_groups.pop_front() else {
            return Ok(());
        };
        let mut last = first;
        while let Some(next) = self.fetched_groups.pop_front_if(|next| *next == last + 1) {
            last = next;
        }
        let decoder = ParquetRecordBatchReaderBuilder::new_with_metadata(
            self.window.clone(),
            self.file.metadata.clone(),
        )
        .with_projection(self.mask.clone())
        .with_row_groups((first..=last).collect())
        .with_batch_size(BATCH_ROW_COUNT)
        .build()?;
        self.run = Some((
            decoder,
            self.file.row_ranges[first].start..self.file.row_ranges[last].end,
        ));
        Ok(())
    }
}

/// Fetched parts of a file, each with its offset.
#[derive(Clone, Default)]
struct Window(Arc<[(u64, Bytes)]>);

impl Window {
    /// Returns the fetched bytes from `offset` on, if there are at least `min_length`.
    fn slice_from(&self, offset: u64, min_length: usize) -> Result<Bytes, ParquetError> {
        let slices = self.0.iter().filter_map(|(start, bytes)| {
            let skipped = offset
                .checked_sub(*start)
                .filter(|skipped| *skipped <= bytes.len() as u64)?;
            Some(bytes.slice(skipped as usize..))
        });
        let longest = slices
            .max_by_key(Bytes::len)
            .filter(|bytes| bytes.len() >= min_length);
        longest.ok_or_else(|| {
            ParquetError::EOF(format!(
                "the page at offset {offset} exceeds its column chunk"
            ))
        })
    }
}

impl Length for Window {
    fn len(&self) -> u64 {
        self.0
            .iter()
            .map(|(start, bytes)| start + bytes.len() as u64)
            .max()
            .unwrap_or(0)
    }
}

impl ChunkReader for Window {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(self.slice_from(start, 0)?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        Ok(self.slice_from(start, length)?.slice(..length))
    }
}
