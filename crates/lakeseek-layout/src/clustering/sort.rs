//! Sorts one buffer of rows in memory and spills it.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, partition, take_arrays, take_record_batch};
use arrow::datatypes::UInt32Type;
use arrow::row::{RowConverter, Rows, SortField};

use super::partitioner::TargetPartition;
use super::spill::{Segment, SpillFile};
use super::{Clusterer, KeyDivision};
use crate::column_path::read_columns;
use crate::error::Result;

/// The decoded size of a spilled batch. A merge holds one per segment.
pub(super) const BLOCK_BYTES: usize = 256 << 10;
/// A typical sort key with its offset and its index.
const SORT_BYTES_PER_ROW: usize = 40;

pub(super) fn estimate_buffered_bytes(batch: &RecordBatch) -> usize {
    batch
        .get_array_memory_size()
        .max(batch.num_rows() * SORT_BYTES_PER_ROW)
}

/// Encodes rows as bytes that compare as the values do: ascending, with nulls first.
pub(crate) fn encode_sort_keys(columns: &[ArrayRef]) -> Result<Rows> {
    let fields = columns
        .iter()
        .map(|column| SortField::new(column.data_type().clone()));
    Ok(RowConverter::new(fields.collect())?.convert_columns(columns)?)
}

impl Clusterer {
    pub(super) fn select_sort_columns(&self, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        Ok(read_columns(&self.sort_paths, rows)?)
    }

    pub(super) fn select_key_columns(&self, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let key_paths = &self.sort_paths[..self.options.writer.key_columns.len()];
        Ok(read_columns(key_paths, rows)?)
    }

    /// Returns one sorted segment for each partition and key range that `buffer` has rows of.
    pub(super) fn sort_and_spill(
        &self,
        buffer: Vec<RecordBatch>,
        spill: &Arc<SpillFile>,
        division: Option<&KeyDivision>,
    ) -> Result<Vec<(TargetPartition, Segment)>> {
        let rows = concat_batches(&self.sort_schema, &buffer)?;
        drop(buffer);
        if rows.num_rows() == 0 {
            return Ok(Vec::new());
        }
        let mut partition_columns = self.partitioner.compute_columns(&rows)?;
        if let Some(division) = division {
            let keys = &self.select_key_columns(&rows)?;
            partition_columns.push(Arc::new(division.compute_ranges(keys)?));
        }
        let indexes = sort_to_indexes(
            &[partition_columns.clone(), self.select_sort_columns(&rows)?].concat(),
        )?;
        let partition_columns = take_arrays(&partition_columns, &indexes, None)?;
        let ranges = match partition_columns.is_empty() {
            true => std::iter::once(0..rows.num_rows()).collect(),
            false => partition(&partition_columns)?.ranges(),
        };

        let block_row_count =
            (BLOCK_BYTES * rows.num_rows()).div_ceil(rows.get_array_memory_size());
        let mut segments = Vec::with_capacity(ranges.len());
        for range in ranges {
            let mut segment = Segment::new(spill);
            for start in range.clone().step_by(block_row_count) {
                let block_indexes = indexes.slice(start, block_row_count.min(range.end - start));
                segment.push_batch(&take_record_batch(&rows, &block_indexes)?)?;
            }
            let mut first_row: Vec<_> = partition_columns
                .iter()
                .map(|column| column.slice(range.start, 1))
                .collect();
            let range_column = first_row.pop_if(|_| division.is_some());
            let mut partition = self.partitioner.describe_partition(&first_row)?;
            partition.range_index = range_column.map_or(0, |column| {
                column.as_primitive::<UInt32Type>().value(0) as usize
            });
            segments.push((partition, segment));
        }
        Ok(segments)
    }
}

fn sort_to_indexes(columns: &[ArrayRef]) -> Result<UInt32Array> {
    let keys = encode_sort_keys(columns)?;
    let mut indexes: Vec<u32> = (0..keys.num_rows() as u32).collect();
    // The stable sort merges input that is already sorted, such as clustered files, in linear time.
    indexes.sort_by_key(|&index| keys.row(index as usize));
    Ok(indexes.into())
}
