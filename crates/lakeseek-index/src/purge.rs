//! Finds the segments that a purge must rewrite, and splits a large one into *parts*, so that an
//! erasure rewrites little. `journal/design/purge-cost.md` has the alternatives.

use std::io::Write;

use bytes::Bytes;
use lakeseek_types::Shard;

use crate::builder::SegmentBuilder;
use crate::error::Result;
use crate::key_records::KeyRecords;
use crate::merge::{KeyCursor, MergeOptions, list_file_ids, merge_with_copy_count};
use crate::metadata::SegmentInfo;
use crate::position::{Position, compute_position_range};
use crate::probe::LiveFileSet;
use crate::segment::Segment;

/// Each part is an object, an open file and an item of the shard's manifest.
const MAX_PART_BITS: u32 = 4;
const MIN_PART_BYTES: u64 = 128 << 10;
/// Parts repeat the records and directories of the files that they share. All such copies may take
/// this percentage of the segment.
const MAX_REPEATED_PERCENT: u64 = 2;

/// The deletes of all segments of a shard.
pub struct PendingDeletes {
    /// A full merge of any segment with this one applies and drops all deletes of its keys.
    pub segment: Segment,
    keys: Vec<(Position, Bytes)>,
}

impl PendingDeletes {
    pub fn collect(segments: &[Segment], shard: Shard) -> Result<Self> {
        let (mut builder, mut keys) = (SegmentBuilder::default(), Vec::new());
        for segment in segments.iter().filter(|it| it.info().delete_count > 0) {
            let mut cursor = KeyCursor::new(segment.clone(), compute_position_range(shard));
            while let Some(position) = cursor.read_next_key()? {
                let deletes = KeyRecords::read_deletes(cursor.get_body())?;
                if !deletes.is_empty() {
                    let key = Bytes::copy_from_slice(&cursor.get_key());
                    builder.add_deletes(&key, deletes);
                    keys.push((position, key));
                }
            }
        }
        let segment = Segment::from_bytes(builder.finish()?.0)?;
        Ok(Self { segment, keys })
    }

    /// Returns whether `segment` has a record of a key with deletes, or of a file that is not live.
    /// An engine may have erased rows by rewriting that file.
    pub fn needs_purge(&self, segment: &Segment, live_files: &dyn LiveFileSet) -> Result<bool> {
        for (position, key) in &self.keys {
            if segment.find_key(key, *position)?.is_some() {
                return Ok(true);
            }
        }
        let file_ids = list_file_ids(segment)?;
        Ok(file_ids.iter().any(|file_id| !live_files.contains(file_id)))
    }
}

impl Segment {
    /// Returns the parts into which this segment of `shard` should be split, by ascending position.
    pub fn plan_parts(&self, shard: Shard) -> Result<Vec<Shard>> {
        let info = self.info();
        let table_bytes = measure_file_table(info);
        let max_bytes = table_bytes + info.size_bytes * MAX_REPEATED_PERCENT / 100;
        let max_bits = (info.size_bytes / MIN_PART_BYTES).checked_ilog2();
        for part_bits in (1..=max_bits.unwrap_or(0).min(MAX_PART_BITS)).rev() {
            let split_parts = |parts: Vec<_>| parts.into_iter().flat_map(list_children).collect();
            let parts = (0..part_bits).fold(vec![shard], |parts, _| split_parts(parts));
            if table_bytes << part_bits <= max_bytes || self.fits_file_tables(&parts, max_bytes)? {
                return Ok(parts);
            }
        }
        Ok(vec![shard])
    }

    /// Returns whether the file tables of `parts` take at most `max_bytes`. It stops early if the
    /// first parts take twice their share.
    fn fits_file_tables(&self, parts: &[Shard], max_bytes: u64) -> Result<bool> {
        let mut total_bytes = 0;
        for (part, count) in std::iter::zip(parts, 1..) {
            total_bytes += measure_file_table(&self.write_part(*part, std::io::sink())?);
            if total_bytes > max_bytes.min(2 * count * max_bytes / parts.len() as u64) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Writes the records of the keys in `part`, unchanged.
    pub fn write_part(&self, part: Shard, output: impl Write) -> Result<SegmentInfo> {
        let options = MergeOptions {
            shard: Some(part),
            ..MergeOptions::default()
        };
        merge_with_copy_count(std::slice::from_ref(self), options, 1, output)
    }
}

fn measure_file_table(info: &SegmentInfo) -> u64 {
    info.metadata_offset - info.file_table_offset
}

fn list_children(shard: Shard) -> [Shard; 2] {
    [0, 1].map(|bit| Shard {
        bits: shard.bits + 1,
        index: shard.index | bit << shard.bits,
    })
}
