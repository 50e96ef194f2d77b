//! The clustered writer: standard Parquet with small row groups that end at key boundaries, so
//! that a lookup reads one short byte range per file.

mod boundaries;
mod encoder;
mod footer;
mod options;
mod page;
mod schema;
mod summary;
mod tuning;

use std::io::Write;

use arrow::array::RecordBatch;
use arrow::compute::{concat_batches, partition};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use parquet::errors::ParquetError;
use parquet::file::writer::SerializedFileWriter;

pub use boundaries::KeySpan;
use boundaries::{BoundaryPlanner, RowLimits};
use encoder::{EncodedRowGroup, RowGroupEncoder};
use footer::MAX_FOOTER_BYTES;
pub use footer::TARGET_FOOTER_BYTES;
pub use options::{ColumnEncoding, ColumnOptions, DecompressionCharge, WriterOptions};
pub use page::{MAX_PAGED_DICTIONARY_BYTES, count_pages};
pub use parquet::basic::{Compression, ZstdLevel};
use summary::SummaryBuilder;
pub use summary::{ColumnSummary, FileSummary};

use crate::column_path::{ColumnPath, find_paths, read_columns};

/// Row group ordinals are 16-bit signed integers.
const MAX_ROW_GROUPS: usize = i16::MAX as usize;
/// Row groups grow in this last fraction of their possible count, so that an oversized file fits.
const RESERVED_ROW_GROUP_SHARE: f64 = 1.0 / 16.0;
/// How many rows are encoded on trial for the first size estimate.
const SAMPLE_ROWS: usize = 512;
/// Rows that are large in memory make that sample smaller, and row groups too: neither exceeds this
/// many decoded bytes, unless the options call for larger row groups.
const MAX_DECODED_BYTES: usize = 4 << 20;
/// Up to this ratio of decoded to stored bytes, row groups have the size that the options call for.
const MAX_EXPANSION_RATIO: usize = 16;
/// The weight that the size estimate keeps of earlier row groups when it adds one.
const ESTIMATE_DECAY: f64 = 0.8;
/// Column formats are chosen again after this many row groups, in case the data has changed.
const TUNING_INTERVAL_ROW_GROUPS: usize = 256;
const TUNING_SAMPLE_COUNT: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error("encoding {encoding:?} does not support column {column} of type {physical_type}")]
    UnsupportedEncoding {
        column: String,
        encoding: ColumnEncoding,
        physical_type: parquet::basic::Type,
    },
    #[error("invalid input for the clustered writer: {0}")]
    Input(#[from] ArrowError),
    #[error("cannot write Parquet: {0}")]
    Parquet(#[from] ParquetError),
}

/// Writes one file from rows that are sorted by key and then by order column.
///
/// Unsorted input gives a correct file that is slower to look up. The footer is held in memory, at
/// about 500 bytes per column chunk, so start a new file when [`Self::footer_bytes`] reaches
/// [`TARGET_FOOTER_BYTES`]. After an error, discard the writer and its output.
pub struct ClusteredWriter<W: Write + Send> {
    file: SerializedFileWriter<W>,
    encoder: RowGroupEncoder,
    planner: BoundaryPlanner,
    summary: SummaryBuilder,
    schema: SchemaRef,
    key_paths: Vec<ColumnPath>,
    options: WriterOptions,
    buffered_batches: Vec<RecordBatch>,
    buffered_rows: usize,
    buffered_bytes: usize,
    /// Decaying sums over the encoded row groups.
    recent_rows: f64,
    recent_bytes: f64,
    /// Upper bounds for the footer so far, and for the part of the last encoded row group.
    footer_bytes: usize,
    row_group_footer_bytes: usize,
    /// Totals over all flushes, for the mean row count of a key.
    observed_rows: usize,
    observed_keys: usize,
}

impl<W: Write + Send> ClusteredWriter<W> {
    /// Starts a file. The `PARQUET:field_id` metadata of `schema` becomes Parquet field ids.
    pub fn new(output: W, schema: SchemaRef, options: &WriterOptions) -> Result<Self, WriteError> {
        options.check_column_names(&schema)?;
        let key_paths = find_paths(&schema, options.key_columns.iter().map(String::as_str))
            .map_err(|name| ArrowError::SchemaError(format!("there is no key column {name:?}")))?;
        let (encoder, file) = RowGroupEncoder::start_file(output, &schema, options)?;
        Ok(Self {
            file,
            encoder,
            planner: BoundaryPlanner::default(),
            summary: SummaryBuilder::default(),
            schema,
            key_paths,
            options: options.clone(),
            buffered_batches: Vec::new(),
            buffered_rows: 0,
            buffered_bytes: 0,
            recent_rows: 0.0,
            recent_bytes: 0.0,
            footer_bytes: 0,
            row_group_footer_bytes: 0,
            observed_rows: 0,
            observed_keys: 0,
        })
    }

    /// Appends rows whose column types match the schema. A key may continue in the next batch.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<(), WriteError> {
        let batch = RecordBatch::try_new(self.schema.clone(), batch.columns().to_vec())?;
        self.buffered_rows += batch.num_rows();
        for column in batch.columns() {
            self.buffered_bytes += column.to_data().get_slice_memory_size()?;
        }
        self.buffered_batches.push(batch);
        // Waiting for twice the lookahead bounds how often a buffered row is copied.
        let flush_rows = self
            .compute_limits()
            .map_or(self.count_sample_rows(), |limits| {
                limits.lookahead_rows().saturating_mul(2)
            });
        if self.buffered_rows >= flush_rows {
            self.flush_row_groups(false)?;
        }
        Ok(())
    }

    /// The size of the row groups written so far, without buffered rows and the footer.
    pub fn bytes_written(&self) -> u64 {
        self.file.bytes_written() as u64
    }

    /// An upper bound on the footer size of the row groups written so far.
    pub fn footer_bytes(&self) -> usize {
        self.footer_bytes
    }

    /// Writes the remaining rows and the footer, and flushes the output.
    pub fn finish(mut self) -> Result<FileSummary, WriteError> {
        self.flush_row_groups(true)?;
        let metadata = self.file.finish()?;
        let size_bytes = self.bytes_written();
        Ok(self.summary.build(&metadata, size_bytes))
    }

    /// Writes every row group whose end cannot depend on later input.
    fn flush_row_groups(&mut self, is_end_of_input: bool) -> Result<(), WriteError> {
        let rows = concat_batches(&self.schema, &self.buffered_batches)?;
        let key_runs = partition(&read_columns(&self.key_paths, &rows)?)?.ranges();
        self.observed_rows += rows.num_rows();
        self.observed_keys += key_runs.len();
        let mut start = 0;
        while start < rows.num_rows() {
            let Some(limits) = self.compute_limits() else {
                let sample = rows.slice(0, rows.num_rows().min(self.count_sample_rows()));
                self.tune_formats(&sample, SAMPLE_ROWS)?;
                self.encode_and_measure(&sample)?;
                continue;
            };
            if !is_end_of_input && rows.num_rows() - start < limits.lookahead_rows() {
                break;
            }
            let row_group_count = self.file.flushed_row_groups().len();
            if row_group_count.is_multiple_of(TUNING_INTERVAL_ROW_GROUPS) {
                self.tune_formats(
                    &rows.slice(start, rows.num_rows() - start),
                    limits.target_rows,
                )?;
            }
            let end = self.planner.find_end(&key_runs, start, limits);
            self.write_row_group(&rows.slice(start, end - start))?;
            start = end;
        }
        self.buffered_bytes -= start * (self.buffered_bytes / rows.num_rows().max(1));
        self.buffered_rows = rows.num_rows() - start;
        self.buffered_batches = vec![rows.slice(start, self.buffered_rows)];
        Ok(())
    }

    fn write_row_group(&mut self, rows: &RecordBatch) -> Result<(), WriteError> {
        let row_group = self.encode_and_measure(rows)?;
        self.footer_bytes += self.row_group_footer_bytes;
        self.summary
            .count_nans(self.schema.fields(), rows.columns(), None);
        self.summary.add_statistics(&row_group.statistics);
        Ok(row_group.append_to(&mut self.file)?)
    }

    /// Chooses column formats from the first row groups of `rows`.
    fn tune_formats(&mut self, rows: &RecordBatch, target_rows: usize) -> Result<(), WriteError> {
        let samples: Vec<_> = (0..rows.num_rows())
            .step_by(target_rows)
            .take(TUNING_SAMPLE_COUNT)
            .map(|start| rows.slice(start, target_rows.min(rows.num_rows() - start)))
            .collect();
        let has_row_groups = !self.file.flushed_row_groups().is_empty();
        let previous_formats = has_row_groups.then(|| self.encoder.get_formats().to_vec());
        let formats = tuning::choose_formats(
            &mut self.encoder,
            &self.options,
            &samples,
            previous_formats.as_deref(),
        )?;
        self.encoder.set_formats(&self.options, formats)
    }

    fn encode_and_measure(&mut self, rows: &RecordBatch) -> Result<EncodedRowGroup, WriteError> {
        let row_group = self.encoder.encode(rows)?;
        self.recent_rows = self.recent_rows * ESTIMATE_DECAY + rows.num_rows() as f64;
        self.recent_bytes = self.recent_bytes * ESTIMATE_DECAY + row_group.size_bytes() as f64;
        self.row_group_footer_bytes = row_group.estimate_footer_bytes();
        Ok(row_group)
    }

    fn count_sample_rows(&self) -> usize {
        self.count_fitting_rows(MAX_DECODED_BYTES as f64)
            .min(SAMPLE_ROWS)
    }

    /// Returns how many rows like the buffered ones take `byte_count` in memory, and at least 1.
    fn count_fitting_rows(&self, byte_count: f64) -> usize {
        let row_bytes = self.buffered_bytes as f64 / self.buffered_rows.max(1) as f64;
        ((byte_count / row_bytes) as usize).max(1)
    }

    /// Returns `None` until a row group has been measured.
    fn compute_limits(&self) -> Option<RowLimits> {
        if self.recent_rows == 0.0 {
            return None;
        }
        let written_count = self.file.flushed_row_groups().len();
        let remaining_count = MAX_ROW_GROUPS
            .saturating_sub(written_count)
            .min(MAX_FOOTER_BYTES.saturating_sub(self.footer_bytes) / self.row_group_footer_bytes);
        let reserved_count = RESERVED_ROW_GROUP_SHARE * (written_count + remaining_count) as f64;
        let growth = (reserved_count / remaining_count as f64).max(1.0).powi(2);
        let mean_key_rows = self.observed_rows as f64 / self.observed_keys as f64;
        let stored_bytes = self
            .options
            .row_group_bytes
            .max(self.options.min_footer_multiple * self.row_group_footer_bytes)
            .saturating_mul(self.options.key_split_factor.max(1));
        let decoded_bytes = MAX_DECODED_BYTES.max(stored_bytes.saturating_mul(MAX_EXPANSION_RATIO));
        let limits = RowLimits::new(
            &self.options,
            mean_key_rows,
            self.recent_bytes / self.recent_rows,
            self.row_group_footer_bytes,
            growth,
        );
        Some(limits.cap_rows(self.count_fitting_rows(decoded_bytes as f64 * growth)))
    }
}
