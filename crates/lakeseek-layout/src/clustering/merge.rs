//! Merges sorted segments.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::interleave_record_batch;
use arrow::row::Rows;

use super::Clusterer;
use super::sort::{BLOCK_BYTES, encode_sort_keys};
use super::spill::{Segment, SpillFile};
use crate::error::Result;

const MIN_FAN_IN: usize = 4;

/// Yields the rows of several segments in order, in batches of about [`BLOCK_BYTES`].
pub(super) struct Merger {
    clusterer: Arc<Clusterer>,
    /// Boxed, because the heap moves an item for almost every row.
    cursors: BinaryHeap<Box<Cursor>>,
    /// Counts the output batches.
    batch_number: u64,
}

impl Merger {
    /// If one block of each segment would exceed the memory limit, first merges groups of them.
    pub fn open(clusterer: &Arc<Clusterer>, mut segments: Vec<Segment>) -> Result<Self> {
        let max_fan_in = (clusterer.options.get_buffer_bytes() / BLOCK_BYTES).max(MIN_FAN_IN);
        while segments.len() > max_fan_in {
            let spill = SpillFile::create(&clusterer.spill_space)?;
            let merge_group = |group: &[Segment]| {
                let (mut merger, mut merged) =
                    (Self::open(clusterer, group.to_vec())?, Segment::new(&spill));
                while let Some(batch) = merger.next_batch()? {
                    merged.push_batch(&batch)?;
                }
                Ok(merged)
            };
            segments = segments
                .chunks(max_fan_in)
                .map(merge_group)
                .collect::<Result<_>>()?;
        }
        let cursors = segments.into_iter().filter_map(|mut segment| {
            let block = SortedBlock::read(clusterer, &mut segment).transpose()?;
            Some(block.map(|block| Box::new(Cursor { segment, block })))
        });
        Ok(Self {
            cursors: cursors.collect::<Result<_>>()?,
            clusterer: clusterer.clone(),
            batch_number: 0,
        })
    }

    pub fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        self.batch_number += 1;
        let (mut inputs, mut positions, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        while size_bytes < BLOCK_BYTES
            && let Some(mut cursor) = self.cursors.peek_mut()
        {
            let block = &mut cursor.block;
            if block.batch_number != self.batch_number {
                (block.batch_number, block.input_index) = (self.batch_number, inputs.len());
                inputs.push(block.rows.clone());
            }
            positions.push((block.input_index, block.next_row));
            size_bytes += block.row_bytes;
            block.next_row += 1;
            if block.next_row == block.rows.num_rows() {
                match SortedBlock::read(&self.clusterer, &mut cursor.segment) {
                    Ok(Some(block)) => cursor.block = block,
                    // An exhausted cursor has no key to compare, so it leaves the heap after an error too.
                    result => {
                        PeekMut::pop(cursor);
                        result?;
                    }
                }
            }
        }
        if positions.is_empty() {
            return Ok(None);
        }
        Ok(Some(interleave_record_batch(
            &Vec::from_iter(&inputs),
            &positions,
        )?))
    }
}

struct SortedBlock {
    rows: RecordBatch,
    keys: Rows,
    row_bytes: usize,
    next_row: usize,
    /// The last output batch that took rows from this block, and the block's index among its inputs.
    batch_number: u64,
    input_index: usize,
}

impl SortedBlock {
    fn read(clusterer: &Clusterer, segment: &mut Segment) -> Result<Option<Self>> {
        let Some(rows) = segment.pop_batch()? else {
            return Ok(None);
        };
        // The columns share one allocation, which `get_array_memory_size` would count for each.
        let sizes = rows
            .columns()
            .iter()
            .map(|column| column.to_data().get_slice_memory_size());
        Ok(Some(Self {
            keys: encode_sort_keys(&clusterer.select_sort_columns(&rows)?)?,
            row_bytes: sizes.sum::<Result<usize, _>>()?.div_ceil(rows.num_rows()),
            rows,
            next_row: 0,
            batch_number: 0,
            input_index: 0,
        }))
    }
}

/// The unread part of a segment. The cursor with the lowest next key is the greatest.
struct Cursor {
    segment: Segment,
    block: SortedBlock,
}

impl Ord for Cursor {
    fn cmp(&self, other: &Self) -> Ordering {
        let [left, right] = [&self.block, &other.block].map(|block| block.keys.row(block.next_row));
        right.cmp(&left)
    }
}

impl PartialOrd for Cursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cursor {}
