//! Merges a shard's oldest segment into *parts*, so that an erasure rewrites little.
//! `journal/design/purge-cost.md` has the alternatives.

use std::io::{Write, sink};

use itertools::Itertools;
use lakeseek_types::Shard;

use crate::error::Result;
use crate::merge::{MergeOptions, list_file_ids, merge_file_tables, merge_with_copy_count};
use crate::metadata::SegmentInfo;
use crate::segment::Segment;
use crate::writer::SegmentWriter;

/// Each part is an object, an open file and an item of the shard's manifest.
const MAX_PART_BITS: u32 = 4;
const MIN_PART_BYTES: u64 = 128 << 10;
/// Parts repeat the records and directories of the files that they share. All such copies may take
/// this percentage of the segment.
const MAX_REPEATED_PERCENT: u64 = 2;

/// Writes as many parts as the size of the inputs allows, by ascending position. If they turn out too
/// small, or repeat too much of the file table, it starts again with fewer.
pub struct PartMerge<'a> {
    inputs: &'a [Segment],
    options: MergeOptions<'a>,
    part_bits: u32,
    parts: Vec<Segment>,
}

impl<'a> PartMerge<'a> {
    pub fn new(inputs: &'a [Segment], options: MergeOptions<'a>) -> Self {
        Self {
            inputs,
            options,
            part_bits: count_max_part_bits(sum_sizes(inputs)),
            parts: Vec::new(),
        }
    }

    /// Returns the index of the part to write, or `None` after the last one. The parts from that index
    /// on, which were written before, are discarded.
    pub fn get_next_index(&self) -> Option<usize> {
        Some(self.parts.len()).filter(|count| *count < 1 << self.part_bits)
    }

    /// The part can be empty. Pass it to [`Self::add_part`].
    pub fn write_next_part(&self, output: impl Write) -> Result<SegmentInfo> {
        let shard = self.options.shard.unwrap_or(Shard { bits: 0, index: 0 });
        let part = (0..self.part_bits).rev().fold(shard, |parent, bit| Shard {
            bits: parent.bits + 1,
            index: parent.index | (self.parts.len() as u32 >> bit & 1) << parent.bits,
        });
        let options = MergeOptions {
            shard: Some(part),
            ..self.options
        };
        merge_with_copy_count(self.inputs, options, 1 << shard.bits, output)
    }

    pub fn add_part(&mut self, part: Segment) -> Result<()> {
        self.parts.push(part);
        let part_bits = match self.get_next_index() {
            _ if self.part_bits == 0 => return Ok(()),
            Some(_) => self.part_bits - u32::from(self.exceeds_share()),
            None => {
                let part_bits = self.part_bits - u32::from(self.repeats_too_much()?);
                part_bits.min(count_max_part_bits(sum_sizes(&self.parts)))
            }
        };
        if std::mem::replace(&mut self.part_bits, part_bits) != part_bits {
            self.parts.clear();
        }
        Ok(())
    }

    /// Returns whether the first parts take twice their share of the most that all may take.
    fn exceeds_share(&self) -> bool {
        let max_bytes = sum_file_tables(self.inputs) + compute_max_repeated_bytes(self.inputs);
        sum_file_tables(&self.parts) << self.part_bits > 2 * self.parts.len() as u64 * max_bytes
    }

    fn repeats_too_much(&self) -> Result<bool> {
        let excess_bytes =
            sum_file_tables(&self.parts).saturating_sub(compute_max_repeated_bytes(&self.parts));
        if excess_bytes == 0 {
            return Ok(false);
        }
        let file_ids: Vec<_> = self.parts.iter().map(list_file_ids).try_collect()?;
        let distinct_items = merge_file_tables(&self.parts, &file_ids);
        let distinct = SegmentWriter::new(sink(), false).finish(distinct_items)?;
        Ok(excess_bytes > measure_file_table(&distinct))
    }
}

fn count_max_part_bits(size_bytes: u64) -> u32 {
    let bits = (size_bytes / MIN_PART_BYTES).checked_ilog2();
    bits.unwrap_or(0).min(MAX_PART_BITS)
}

fn compute_max_repeated_bytes(segments: &[Segment]) -> u64 {
    sum_sizes(segments) * MAX_REPEATED_PERCENT / 100
}

fn sum_sizes(segments: &[Segment]) -> u64 {
    segments.iter().map(|it| it.info().size_bytes).sum()
}

fn sum_file_tables(segments: &[Segment]) -> u64 {
    segments
        .iter()
        .map(|it| measure_file_table(it.info()))
        .sum()
}

fn measure_file_table(info: &SegmentInfo) -> u64 {
    info.metadata_offset - info.file_table_offset
}
