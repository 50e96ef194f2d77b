//! Models the reads of the sampled keys in the current layout and in the recommended ones.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{SortColumn, concat_batches, lexsort_to_indices, take_record_batch};
use bytes::Bytes;
use lakeseek_source::{DataFile, Partition, TableSchema};
use lakeseek_types::ByteRange;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::file::metadata::ParquetMetaData;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use parquet::schema::types::ColumnPath;
use rand::prelude::*;

use super::files::FileSample;
use super::lookups::LookupModel;
use super::periods::{DAYS_PER_MONTH, TimeSpans, estimate_merged_count};
use super::sample::{FileSampler, KeyReads, Sample};
use crate::column_path::{find_paths, read_columns};
use crate::configuration::RowGroupShape;
use crate::error::{LayoutError, Result};
use crate::optimize::TIER_RATIO;
use crate::writer::{ClusteredWriter, MAX_PAGED_DICTIONARY_BYTES, WriteError, WriterOptions};

/// A row group that is enlarged for its footer is a multiple of this, so that samples agree on it.
const ENLARGEMENT_STEP_BYTES: usize = 16 << 10;

/// The indexer estimates a row's file id and position in the same way, for `max_included_percent`.
const INCLUDED_OVERHEAD_BYTES_PER_ROW: u64 = 4;
/// One block of merged values, and one of recent ones.
const INCLUDED_READ_COUNT: f64 = 2.0;
const INCLUDED_BLOCK_BYTES: f64 = 16e3;

/// The reads of one key's lookup.
#[derive(Clone, Copy, Default)]
pub(super) struct KeyCost {
    pub read_count: f64,
    pub read_bytes: f64,
    pub max_read_bytes: u64,
}

impl KeyCost {
    /// Returns the cost of `share` of the files.
    pub fn scale_reads(self, share: f64) -> Self {
        Self {
            read_count: self.read_count * share,
            read_bytes: self.read_bytes * share,
            ..self
        }
    }

    /// Adds `read_count` reads of the mean size.
    pub fn add_reads(self, read_count: f64) -> Self {
        self.scale_reads(1.0 + read_count / self.read_count.max(1.0))
    }

    /// Adds the reads of `group_count` adjacent row groups of one file.
    fn add_row_groups(&mut self, lookups: &LookupModel, group_count: usize, group_bytes: f64) {
        let length = group_bytes as u32;
        let to_range = |index| ByteRange {
            offset: index * u64::from(length),
            length,
            checksum: 0,
        };
        for length in lookups.list_read_lengths((0..group_count as u64).map(to_range)) {
            self.read_count += 1.0;
            self.read_bytes += length as f64;
            self.max_read_bytes = self.max_read_bytes.max(length);
        }
    }
}

pub(super) struct Layout {
    pub keys: Vec<KeyCost>,
    pub decode_seconds_per_byte: f64,
    /// Relative to the current layout.
    pub storage_ratio: f64,
    pub aggregate_time_ratio: f64,
    /// The share of its reads that a lookup of a window needs, if the order column has times.
    pub window_share: Option<f64>,
    /// The rows that a query on one of the current partitions reads, relative to that partition.
    pub period_row_ratio: f64,
    pub rows_per_group: f64,
    pub files_per_key: f64,
}

/// The sampled rows, written in one layout.
struct Trial {
    /// Without the footer.
    data_bytes_per_row: f64,
    footer_bytes_per_group: usize,
    /// Has no keys yet.
    layout: Layout,
}

pub(super) struct LayoutModel<'a> {
    sample: &'a Sample,
    schema: &'a Arc<TableSchema>,
    options: &'a WriterOptions,
    lookups: &'a LookupModel,
    spans: Option<TimeSpans>,
    /// Sorted by key and order column.
    rows: RecordBatch,
    /// The same rows, sorted within each partition.
    partitioned_rows: RecordBatch,
    /// The partitions that can hold rows of one key, and the mean row count of one.
    partition_count: f64,
    partition_rows: f64,
    current_bytes_per_row: f64,
    /// Converts a key's totals over the scanned files to totals over the table.
    history_scale: f64,
}

impl<'a> LayoutModel<'a> {
    pub fn new(
        files: &FileSample,
        sample: &'a Sample,
        schema: &'a Arc<TableSchema>,
        options: &'a WriterOptions,
        lookups: &'a LookupModel,
    ) -> Result<Self> {
        let file_counts = sample.keys.values().map(|key| key.file_count);
        let observed_share =
            estimate_observed_share(file_counts, files.scanned_files.len(), files.history_share);
        let partitions = sample.rows.chunk_by(|left, right| left.0 == right.0);
        let partitions = partitions
            .map(|batches| sort_rows(batches, schema, options))
            .collect::<Result<Vec<_>>>()?;
        let rows = sort_rows(&sample.rows, schema, options)?;
        let bucket_count = f64::from(files.bucket_count.unwrap_or(1));
        let partition_count = files.partition_count as f64;
        Ok(Self {
            partitioned_rows: concat_batches(rows.schema_ref(), &partitions)?,
            partition_count,
            partition_rows: files.totals.record_count as f64 / partition_count / bucket_count,
            spans: options
                .order_column
                .as_deref()
                .and_then(|name| TimeSpans::measure(&partitions, name)),
            lookups,
            sample,
            schema,
            options,
            rows,
            current_bytes_per_row: files.totals.size_bytes as f64
                / files.totals.record_count as f64,
            history_scale: observed_share / files.history_share,
        })
    }

    fn estimate_mean(&self, get_value: fn(&KeyReads) -> u64) -> f64 {
        let total: u64 = self.sample.keys.values().map(get_value).sum();
        total as f64 * self.history_scale / self.sample.keys.len() as f64
    }

    pub fn estimate_rows_per_key(&self) -> f64 {
        self.estimate_mean(|key| key.row_count)
    }

    pub fn estimate_files_per_key(&self) -> f64 {
        self.estimate_mean(|key| key.file_count)
    }

    /// Returns the mean number of a key's files beyond one in each of its partitions.
    pub fn estimate_further_files_per_key(&self) -> f64 {
        self.estimate_mean(|key| key.file_count - key.partition_count)
    }

    /// Returns the row group of about `size_bytes` that an ordinary writer would make. Wide rows get
    /// a larger one, to bound the footer.
    pub fn measure_row_group(&self, size_bytes: usize) -> Result<RowGroupShape> {
        /// A first trial gives the row count of the second, whose compression is representative.
        const FIRST_GROUP_ROWS: usize = 512;
        let row_count = self.rows.num_rows();
        let refine_shape = |shape: RowGroupShape| {
            // PyArrow keeps every dictionary, which makes the largest row group of a row count.
            let properties = WriterProperties::builder().set_compression(self.options.compression);
            let (file, _) = write_row_groups(&self.partitioned_rows, shape, properties)?;
            let (file, data_bytes) = measure_row_groups(file);
            let footer_bytes =
                (file.len() - data_bytes).div_ceil(row_count.div_ceil(shape.row_count));
            let min_bytes = self.options.min_footer_multiple * footer_bytes;
            let size_bytes = match min_bytes > size_bytes {
                true => min_bytes.next_multiple_of(ENLARGEMENT_STEP_BYTES),
                false => size_bytes,
            };
            Result::<_>::Ok(RowGroupShape {
                row_count: (size_bytes * row_count / data_bytes).max(1),
                size_bytes,
                footer_bytes,
            })
        };
        refine_shape(refine_shape(RowGroupShape {
            row_count: FIRST_GROUP_ROWS,
            size_bytes: 0,
            footer_bytes: 0,
        })?)
    }

    pub fn describe_current_layout(&self) -> Layout {
        let scale_reads = |key: &KeyReads| KeyCost {
            read_count: key.read_count as f64 * self.history_scale,
            read_bytes: key.read_bytes as f64 * self.history_scale,
            max_read_bytes: key.max_read_bytes,
        };
        Layout {
            keys: self.sample.keys.values().map(scale_reads).collect(),
            decode_seconds_per_byte: self.sample.decode_timing.compute_seconds_per_byte(),
            storage_ratio: 1.0,
            aggregate_time_ratio: 1.0,
            window_share: self
                .spans
                .map(|spans| spans.compute_window_share(spans.partition_days)),
            period_row_ratio: 1.0,
            rows_per_group: count_rows_per_group(self.sample),
            files_per_key: self.estimate_files_per_key(),
        }
    }

    /// Returns the size of the lookups' columns as included values, relative to the table.
    pub fn estimate_included_share(&self) -> f64 {
        self.sum_included_bytes() / self.sample.scanned_bytes as f64
    }

    fn sum_included_bytes(&self) -> f64 {
        (self.sample.scanned_value_bytes
            + INCLUDED_OVERHEAD_BYTES_PER_ROW * self.sample.scanned_row_count) as f64
    }

    /// The table stays as it is, and the index store holds the lookups' columns key by key.
    pub fn predict_included_layout(&self, decode_seconds_per_byte: f64) -> Layout {
        let bytes_per_row = self.sum_included_bytes() / self.sample.scanned_row_count as f64;
        let predict_key = |key: &KeyReads| {
            let value_bytes = key.row_count as f64 * self.history_scale * bytes_per_row;
            KeyCost {
                read_count: INCLUDED_READ_COUNT,
                read_bytes: value_bytes + INCLUDED_READ_COUNT * INCLUDED_BLOCK_BYTES,
                max_read_bytes: (value_bytes + INCLUDED_BLOCK_BYTES) as u64,
            }
        };
        Layout {
            keys: self.sample.keys.values().map(predict_key).collect(),
            decode_seconds_per_byte,
            window_share: self.spans.map(|_| 1.0),
            ..self.describe_current_layout()
        }
    }

    /// One sorted run per partition, in row groups of at most `shape` that ignore key boundaries.
    /// With `count_per_month`, that many of the current partitions become one.
    pub async fn predict_shared_layout(
        &self,
        shape: RowGroupShape,
        count_per_month: Option<u32>,
    ) -> Result<Layout> {
        let merged_count = count_per_month
            .map_or(1.0, f64::from)
            .min(self.partition_count);
        let partition_rows = self.partition_rows * merged_count;
        let full_rows = partition_rows.min(shape.row_count as f64);
        let mut trial = self
            .measure_trial(self.write_ordinary_file(RowGroupShape {
                row_count: full_rows.ceil() as usize,
                ..shape
            })?)
            .await?;
        // The mean size of the row group of a random row. The last one of a partition is smaller.
        let last_rows = partition_rows % full_rows;
        let group_rows = full_rows - last_rows / partition_rows * (full_rows - last_rows);
        let count_partitions = |key: &KeyReads| {
            let occupied_count =
                (key.partition_count as f64 * self.history_scale).min(self.partition_count);
            estimate_merged_count(occupied_count, self.partition_count, merged_count)
        };
        let file_count: f64 = self.sample.keys.values().map(count_partitions).sum();
        trial.layout.files_per_key = file_count / self.sample.keys.len() as f64;
        let predict_key = |key: &KeyReads| {
            let partition_count = count_partitions(key);
            let row_count = key.row_count as f64 * self.history_scale / partition_count;
            let read_rows = (group_rows + row_count - 1.0).min(partition_rows.max(row_count));
            let group_count = (read_rows / group_rows).round();
            let mut cost = KeyCost::default();
            cost.add_row_groups(
                self.lookups,
                group_count as usize,
                read_rows / group_count * trial.data_bytes_per_row,
            );
            cost.scale_reads(partition_count)
        };
        trial.layout.rows_per_group = partition_rows / (partition_rows / full_rows).ceil();
        trial.layout.period_row_ratio = merged_count;
        if count_per_month.is_some() {
            trial.layout.window_share = self
                .spans
                .map(|spans| spans.compute_window_share(DAYS_PER_MONTH));
        }
        trial.layout.keys = self.sample.keys.values().map(predict_key).collect();
        Ok(trial.layout)
    }

    /// The result of `optimize --repartition`: clustered files in time tiers of shrinking size.
    pub async fn predict_serving_layout(&self, max_tier_count: usize) -> Result<Layout> {
        let mut trial = self.measure_trial(self.write_clustered_file()?).await?;
        trial.layout.keys = vec![KeyCost::default(); self.sample.keys.len()];
        // Tiers are formed from whole input files, so a key gets no more tiers than it has files.
        let tier_count = match self.options.order_column {
            Some(_) => (self.estimate_files_per_key().round() as usize).clamp(1, max_tier_count),
            None => 1,
        };
        trial.layout.window_share = self
            .spans
            .map(|spans| spans.compute_window_share(spans.table_days / tier_count as f64));
        // A query on a period reads its tier, and a period is in a tier in proportion to its size.
        let (mut remaining_share, mut period_share, mut file_count) = (1.0, 0.0, 0);
        for newer_tier_count in (0..tier_count).rev() {
            let newer_share = if newer_tier_count > 0 {
                remaining_share / TIER_RATIO as f64
            } else {
                0.0
            };
            let row_counts = self.list_row_counts(remaining_share - newer_share);
            file_count += row_counts.iter().filter(|count| **count > 0).count();
            let spans = self.options.predict_key_spans(
                &row_counts,
                trial.data_bytes_per_row,
                trial.footer_bytes_per_group,
            );
            for (cost, span) in trial.layout.keys.iter_mut().zip(spans) {
                let span_bytes = span.row_count as f64 * trial.data_bytes_per_row;
                cost.add_row_groups(
                    self.lookups,
                    span.group_count,
                    span_bytes / span.group_count.max(1) as f64,
                );
            }
            period_share += f64::powi(remaining_share - newer_share, 2);
            remaining_share = newer_share;
        }
        trial.layout.files_per_key = file_count as f64 / self.sample.keys.len() as f64;
        trial.layout.period_row_ratio = f64::max(period_share * self.partition_count, 1.0);
        Ok(trial.layout)
    }

    /// Returns each key's row count in `share` of the table, rounded at random without bias.
    fn list_row_counts(&self, share: f64) -> Vec<usize> {
        let mut random = StdRng::seed_from_u64(0);
        let scale = self.history_scale * share;
        let keys = self.sample.keys.values();
        keys.map(|key| (key.row_count as f64 * scale + random.random::<f64>()) as usize)
            .collect()
    }

    /// Imitates Iceberg's Java writer, which keeps a dictionary only if that is smaller before
    /// compression. Returns the file and the size of its row groups.
    fn write_ordinary_file(&self, shape: RowGroupShape) -> Result<(Bytes, usize), WriteError> {
        /// Enough row groups to compare the encodings.
        const COMPARED_GROUP_COUNT: usize = 4;
        let rows = &self.partitioned_rows;
        let sample = rows.slice(
            0,
            rows.num_rows().min(COMPARED_GROUP_COUNT * shape.row_count),
        );
        let measure_chunks = |is_enabled| {
            let properties = WriterProperties::builder().set_dictionary_enabled(is_enabled);
            let (_, metadata) = write_row_groups(&sample, shape, properties)?;
            let mut sizes = HashMap::<ColumnPath, i64>::new();
            for chunk in metadata
                .row_groups()
                .iter()
                .flat_map(|group| group.columns())
            {
                *sizes.entry(chunk.column_path().clone()).or_default() += chunk.uncompressed_size();
            }
            Result::<_, WriteError>::Ok(sizes)
        };
        let dictionary_sizes = measure_chunks(true)?;
        let mut properties = WriterProperties::builder().set_compression(self.options.compression);
        for (path, plain_size) in measure_chunks(false)? {
            let is_smaller = dictionary_sizes[&path] < plain_size;
            properties = properties.set_column_dictionary_enabled(path, is_smaller);
        }
        Ok(measure_row_groups(
            write_row_groups(rows, shape, properties)?.0,
        ))
    }

    fn write_clustered_file(&self) -> Result<(Bytes, usize), WriteError> {
        let mut file = Vec::new();
        let mut writer = ClusteredWriter::new(&mut file, self.rows.schema(), self.options)?;
        writer.write(&self.rows)?;
        writer.finish()?;
        Ok(measure_row_groups(file))
    }

    async fn measure_trial(&self, (bytes, data_bytes): (Bytes, usize)) -> Result<Trial> {
        let row_count = self.rows.num_rows();
        let file = DataFile {
            path: "<trial file>".into(),
            size_bytes: bytes.len() as u64,
            record_count: row_count as u64,
            sequence_number: 0,
            partition_values: Partition::default().encode(),
        };
        let trial = FileSampler::new(self.schema, self.lookups)
            .scan_file(bytes, &file)
            .await?;
        Ok(Trial {
            data_bytes_per_row: data_bytes as f64 / row_count as f64,
            footer_bytes_per_group: (file.size_bytes as usize - data_bytes)
                / trial.scanned_row_group_count.max(1) as usize,
            layout: Layout {
                keys: Vec::new(),
                decode_seconds_per_byte: trial.decode_timing.compute_seconds_per_byte(),
                storage_ratio: file.size_bytes as f64
                    / row_count as f64
                    / self.current_bytes_per_row,
                aggregate_time_ratio: estimate_aggregate_cost(&trial)
                    / estimate_aggregate_cost(self.sample),
                rows_per_group: count_rows_per_group(&trial),
                ..self.describe_current_layout()
            },
        })
    }
}

fn write_row_groups(
    rows: &RecordBatch,
    shape: RowGroupShape,
    properties: WriterPropertiesBuilder,
) -> Result<(Vec<u8>, ParquetMetaData), WriteError> {
    let group_rows = shape.row_count;
    let mut properties = properties
        .set_max_row_group_row_count(Some(group_rows))
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true);
    if let Some(page_rows) = shape.compute_page_rows() {
        properties = properties
            .set_write_batch_size(page_rows)
            .set_data_page_row_count_limit(page_rows)
            .set_dictionary_page_size_limit(MAX_PAGED_DICTIONARY_BYTES);
    }
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_skip_arrow_metadata(true);
    let mut file = Vec::new();
    let mut writer = ArrowWriter::try_new_with_options(&mut file, rows.schema(), options)?;
    for start in (0..rows.num_rows()).step_by(group_rows) {
        writer.write(&rows.slice(start, group_rows.min(rows.num_rows() - start)))?;
    }
    let metadata = writer.close()?;
    Ok((file, metadata))
}

/// Returns `file` and its size without the footer, whose length precedes the final magic number.
fn measure_row_groups(file: Vec<u8>) -> (Bytes, usize) {
    let length = file[..file.len() - 4]
        .last_chunk()
        .copied()
        .map_or(0, u32::from_le_bytes);
    let data_bytes = file.len() - length as usize;
    (file.into(), data_bytes)
}

/// Returns the relative time per row of a two-column aggregate.
fn estimate_aggregate_cost(sample: &Sample) -> f64 {
    /// Fitted to DuckDB on 12 columns; see `journal/design/table-layout.md`.
    const ROW_GROUP_COST_IN_ROWS: f64 = 4_000.0;
    1.0 + ROW_GROUP_COST_IN_ROWS / count_rows_per_group(sample)
}

fn count_rows_per_group(sample: &Sample) -> f64 {
    sample.scanned_row_count as f64 / sample.scanned_row_group_count as f64
}

/// Concatenates and sorts `batches`, and gives them the field ids of `schema`.
fn sort_rows(
    batches: &[(u64, RecordBatch)],
    schema: &TableSchema,
    options: &WriterOptions,
) -> Result<RecordBatch> {
    let batches = batches.iter().map(|(_, batch)| batch);
    let rows = concat_batches(&schema.build_arrow_schema(&schema.field_ids())?, batches)?;
    let paths = find_paths(rows.schema_ref(), options.list_sort_columns());
    let columns = read_columns(&paths.map_err(LayoutError::from_missing_column)?, &rows)?;
    let options = None;
    let sort_columns = Vec::from_iter(
        columns
            .into_iter()
            .map(|values| SortColumn { values, options }),
    );
    let rows = take_record_batch(&rows, &lexsort_to_indices(&sort_columns, None)?)?;
    let writer_schema = schema.build_writer_schema()?;
    let columns = std::iter::zip(rows.columns(), writer_schema.fields())
        .map(|(column, field)| arrow::compute::cast(column, field.data_type()))
        .collect::<Result<_, _>>()?;
    Ok(RecordBatch::try_new(writer_schema, columns)?)
}

/// Estimates the share of all keys that occur in the scanned files, which are `scanned_share` of
/// the candidates, from the number of those files that hold each observed key. This is the Chao2
/// estimator for sampling without replacement.
fn estimate_observed_share(
    file_counts: impl ExactSizeIterator<Item = u64> + Clone,
    scanned_count: usize,
    scanned_share: f64,
) -> f64 {
    let [once, twice] = [1, 2].map(|expected| {
        file_counts
            .clone()
            .filter(|&count| count == expected)
            .count() as f64
    });
    if scanned_share >= 1.0 || once == 0.0 {
        return 1.0;
    }
    let correction = scanned_count as f64 / (scanned_count as f64 - 1.0).max(1.0);
    let unobserved_count =
        once * once / (2.0 * twice * correction + once * scanned_share / (1.0 - scanned_share));
    file_counts.len() as f64 / (file_counts.len() as f64 + unobserved_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn observed_share_is_estimated_for_any_number_of_files_per_key() {
        let (key_count, file_count, scanned_count) = (20_000, 400, 20);
        let mut random = StdRng::seed_from_u64(0);
        for files_per_key in [1, 10, 50, 400] {
            let count_scanned_files = |_| {
                let files = rand::seq::index::sample(&mut random, file_count, files_per_key);
                files.iter().filter(|&file| file < scanned_count).count() as u64
            };
            let counts: Vec<_> = (0..key_count)
                .map(count_scanned_files)
                .filter(|&count| count > 0)
                .collect();
            let expected = counts.len() as f64 / f64::from(key_count);
            let actual = estimate_observed_share(counts.into_iter(), scanned_count, 0.05);
            assert!(
                (actual / expected - 1.0).abs() < 0.1,
                "{files_per_key}: {actual}, expected {expected}"
            );
        }
    }
}
