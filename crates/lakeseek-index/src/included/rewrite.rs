//! Moves the inline rows of a segment to value objects, merges runs, and purges erased values.
//!
//! A shard has two runs, so a key costs at most two reads. New rows join the recent run, which is
//! rewritten for that, until it is cheaper to merge it into the base. A purge also rewrites each
//! object with a block of a key that lost rows. Every block of a listed object is referenced, so no
//! other copy of that key exists.
//!
//! The rewriter does no I/O on value objects. Its caller fetches each batch's reads, and uploads
//! the finished objects. It holds two batches, each of about one object's size. A key with more
//! values is rewritten in parts, by order value.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use lakeseek_types::{ByteRange, FileId};
use roaring::RoaringTreemap;

use super::address::{BlockAddress, Level, ValueObject};
use super::levels::plan_levels;
use super::objects::{FinishedObject, ObjectWriter};
use super::rows::RowBuffer;
use crate::error::{IndexError, Result};
use crate::key_merger::Body;
use crate::key_records::{Deletes, KeyRecords};
use crate::merge::{Floor, KeyCursor, list_file_ids, read_file_table};
use crate::metadata::SegmentInfo;
use crate::position::{Position, PositionRange};
use crate::segment::Segment;
use crate::writer::SegmentWriter;

/// Decoded rows of one key beyond this count are written as soon as their order is final.
const MAX_PENDING_ROW_COUNT: usize = 1 << 16;
/// Ranges of one object that are closer than this are read with one request.
const MAX_GAP_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct RewriteOptions {
    /// The name of the output, after which the new objects are named.
    pub segment_name: String,
    /// `None` writes a delta, with every row. Otherwise objects whose names start with this belong
    /// to the shard, and may be kept.
    pub shard_directory: Option<String>,
    /// Whether to rewrite the objects that hold a key with deletes or lost rows.
    pub purges_keys: bool,
    /// Whether to rewrite every object.
    pub purges_all: bool,
    /// The values that become null in rewritten rows: 0 is the order value, and `i + 1` is
    /// included column `i`.
    pub cleared_columns: Vec<usize>,
    /// Whether a block that fails its checksum is dropped and reported as [`LostBlocks`].
    pub drops_damaged_blocks: bool,
    /// A larger object costs fewer PUTs, and more bytes for each purged key.
    pub object_bytes: usize,
}

/// The blocks of one object that a rewrite could not read.
pub struct LostBlocks {
    pub positions: PositionRange,
    /// Whether they had rows without an entry in the segment.
    pub has_block_only_rows: bool,
}

/// Bytes of a value object that a batch needs.
#[derive(Clone)]
pub struct ValueRead {
    pub object_name: Arc<str>,
    pub range: Range<u64>,
    object_index: usize,
    blocks: Vec<ByteRange>,
}

impl ValueRead {
    /// Checks the blocks in `bytes`, which were read from `range`.
    pub fn verify_bytes(&self, bytes: &[u8]) -> Result<()> {
        match self.blocks.iter().all(|block| {
            self.slice_block(bytes, block)
                .is_some_and(|bytes| block.matches(bytes))
        }) {
            true => Ok(()),
            false => Err(IndexError::CorruptValues(self.object_name.clone())),
        }
    }

    fn slice_block<'a>(&self, bytes: &'a [u8], block: &ByteRange) -> Option<&'a [u8]> {
        let offset = (block.offset - self.range.start) as usize;
        bytes.get(offset..)?.get(..block.length as usize)
    }
}

/// Some records of a key, with all its deletes. The first part has the entries.
struct KeyPart {
    position: Position,
    key: Bytes,
    records: KeyRecords,
    /// The lowest order value of the next part's blocks, unless this is the last part.
    next_min: Option<i64>,
}

/// Consecutive keys of the input.
pub struct KeyBatch {
    keys: Vec<KeyPart>,
    /// Sorted by object index and offset.
    pub reads: Vec<ValueRead>,
}

impl KeyBatch {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Returns the bytes of the block at `address`, given those of `reads`.
    fn get_block<'a>(&self, buffers: &'a [Bytes], address: &BlockAddress) -> Option<&'a [u8]> {
        let start = (address.object_index, address.range.offset);
        let index = self
            .reads
            .partition_point(|read| (read.object_index, read.range.start) <= start)
            .checked_sub(1)?;
        self.reads[index].slice_block(buffers.get(index)?, &address.range)
    }
}

/// What happens to an object of the input.
#[derive(Clone, Copy, PartialEq)]
enum Disposition {
    /// It has this index in the output.
    Keep(usize),
    RewriteTo(Level),
}

pub struct ValueRewriter<W> {
    input: Segment,
    cursor: KeyCursor,
    dispositions: Vec<Disposition>,
    /// Where inline rows go.
    new_level: Level,
    segment_writer: SegmentWriter<W>,
    object_writer: ObjectWriter,
    referenced_files: RoaringTreemap,
    /// For each level, the rows of the current key that later blocks may precede.
    pending_rows: [RowBuffer; 3],
    options: RewriteOptions,
    /// What the batches so far lack of their last key.
    unread_part: Option<KeyPart>,
    /// The output of the earlier parts of a key, and the hashes that they did not match.
    written_part: KeyRecords,
    /// By index of the input's object.
    lost_blocks: BTreeMap<usize, LostBlocks>,
}

impl<W: Write> ValueRewriter<W> {
    /// Plans the rewrite of `input`, which must be the output of a full merge unless it is a delta.
    pub fn new(input: Segment, options: RewriteOptions, output: W) -> Result<Self> {
        let mut object_writer =
            ObjectWriter::new(options.segment_name.clone(), options.object_bytes)?;
        let (new_level, targets) = match &options.shard_directory {
            Some(directory) => plan_levels(&input, directory, &options)?,
            None => (
                Level::Delta,
                vec![Some(Level::Delta); input.value_objects().len()],
            ),
        };
        let to_disposition = |(object, target): (&ValueObject, Option<Level>)| match target {
            Some(level) => Disposition::RewriteTo(level),
            None => {
                object_writer.objects.push(object.clone());
                Disposition::Keep(object_writer.objects.len() - 1)
            }
        };
        let dispositions = input
            .value_objects()
            .iter()
            .zip(targets)
            .map(to_disposition)
            .collect();
        // The files of a kept block are unknown.
        let referenced_files = match object_writer.objects.is_empty() {
            true => RoaringTreemap::new(),
            false => list_file_ids(&input)?,
        };
        let mut segment_writer = SegmentWriter::new(output, false);
        segment_writer.require_format(input.metadata.format_version);
        Ok(Self {
            cursor: KeyCursor::new(input.clone(), 0..=Position::MAX),
            input,
            dispositions,
            new_level,
            segment_writer,
            object_writer,
            referenced_files,
            pending_rows: Default::default(),
            options,
            unread_part: None,
            written_part: KeyRecords::default(),
            lost_blocks: BTreeMap::new(),
        })
    }

    /// Returns the next keys. The batch is empty once the input is exhausted.
    pub fn read_batch(&mut self) -> Result<KeyBatch> {
        let (mut keys, mut reads, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        while size_bytes < self.options.object_bytes as u64
            && let Some(part) = self.read_part(&mut size_bytes)?
        {
            for (_, address) in &part.records.blocks {
                let object = address.get_object(self.input.value_objects())?;
                if let Disposition::RewriteTo(_) = self.dispositions[address.object_index] {
                    size_bytes += u64::from(address.range.length);
                    reads.push(ValueRead {
                        object_name: object.name.clone(),
                        range: address.range.offset..address.range.end(),
                        object_index: address.object_index,
                        blocks: vec![address.range],
                    });
                }
            }
            keys.push(part);
        }
        reads.sort_unstable_by_key(|read| (read.object_index, read.range.start));
        // A batch with blocks of hundreds of objects could otherwise hold a gap of each.
        let mut spare_bytes = (self.options.object_bytes as u64).max(MAX_GAP_BYTES);
        reads.dedup_by(|next, previous| {
            let gap_bytes = next.range.start.saturating_sub(previous.range.end);
            let is_near = next.object_index == previous.object_index
                && gap_bytes <= MAX_GAP_BYTES.min(spare_bytes);
            if is_near {
                spare_bytes -= gap_bytes;
                previous.range.end = next.range.end;
                previous.blocks.append(&mut next.blocks);
            }
            is_near
        });
        Ok(KeyBatch { keys, reads })
    }

    /// Adds the size of the records that it decodes to `size_bytes`.
    fn read_part(&mut self, size_bytes: &mut u64) -> Result<Option<KeyPart>> {
        let is_rewritten = |address: &BlockAddress| {
            let disposition = self.dispositions.get(address.object_index);
            matches!(disposition, Some(Disposition::RewriteTo(_)))
        };
        let mut part = match self.unread_part.take() {
            Some(part) => part,
            None => {
                let Some(position) = self.cursor.read_next_key()? else {
                    return Ok(None);
                };
                let mut records = read_records(&self.cursor)?;
                *size_bytes += (records.record_count() * size_of::<BlockAddress>()) as u64
                    + self.cursor.get_body().len() as u64;
                records
                    .blocks
                    .sort_by_key(|(_, address)| address.order_bounds.min);
                KeyPart {
                    position,
                    key: self.cursor.get_key(),
                    records,
                    next_min: None,
                }
            }
        };
        let (records, mut read_bytes) = (&mut part.records, 0);
        let exceeds_part = |(_, address): &(usize, BlockAddress)| {
            let is_full = read_bytes >= self.options.object_bytes;
            read_bytes += usize::from(is_rewritten(address)) * address.range.length as usize;
            is_full && is_rewritten(address)
        };
        let Some(block_count) = records.blocks.iter().position(exceeds_part) else {
            return Ok(Some(part));
        };
        let next_min = Some(records.blocks[block_count].1.order_bounds.min);
        // Kept blocks stay for the last part, which decides whether the deletes can be dropped.
        let blocks = records
            .blocks
            .extract_if(..block_count, |(_, address)| is_rewritten(address));
        let first_part = KeyPart {
            position: part.position,
            key: part.key.clone(),
            records: KeyRecords {
                blocks: blocks.collect(),
                deletes: records.deletes.clone(),
                removed_row_hashes: std::mem::take(&mut records.removed_row_hashes),
                entries: std::mem::take(&mut records.entries),
                runs: Vec::new(),
            },
            next_min,
        };
        self.unread_part = Some(part);
        Ok(Some(first_part))
    }

    /// Writes `batch`, given the verified bytes of its reads, without the rows that are dead at `floor`.
    /// Returns the objects that this completes.
    pub fn write_batch(
        &mut self,
        mut batch: KeyBatch,
        buffers: &[Bytes],
        floor: Option<Floor>,
    ) -> Result<Vec<FinishedObject>> {
        let mut body = Vec::new();
        for part in std::mem::take(&mut batch.keys) {
            let (position, key, mut records) = (part.position, part.key, part.records);
            let get_block = |address: &BlockAddress| batch.get_block(buffers, address);
            if self.options.drops_damaged_blocks {
                self.drop_damaged_blocks(position, &mut records, get_block);
            }
            let mut written = std::mem::take(&mut self.written_part);
            records
                .removed_row_hashes
                .append(&mut written.removed_row_hashes);
            self.rewrite_key(&key, &mut records, get_block, floor, part.next_min)?;
            written.blocks.append(&mut records.blocks);
            records.blocks = written.blocks;
            records.entries.append(&mut written.entries);
            if part.next_min.is_some() {
                self.written_part = records;
                continue;
            }
            self.object_writer.finish_key();
            if records.record_count() > 0 {
                body.clear();
                records.write_body(&mut body);
                self.segment_writer
                    .write_key(position, &key, Body::new(&body, &records))?;
            }
        }
        Ok(std::mem::take(&mut self.object_writer.finished))
    }

    /// Returns what the written batches lack, one item for each damaged object.
    pub fn take_lost_blocks(&mut self) -> Vec<LostBlocks> {
        Vec::from_iter(std::mem::take(&mut self.lost_blocks).into_values())
    }

    fn drop_damaged_blocks<'a>(
        &mut self,
        position: Position,
        records: &mut KeyRecords,
        get_block: impl Fn(&BlockAddress) -> Option<&'a [u8]>,
    ) {
        let is_damaged = |(_, address): &mut (usize, BlockAddress)| {
            matches!(
                self.dispositions[address.object_index],
                Disposition::RewriteTo(_)
            ) && !get_block(address).is_some_and(|bytes| address.range.matches(bytes))
        };
        for (_, address) in records.blocks.extract_if(.., is_damaged) {
            let lost = self
                .lost_blocks
                .entry(address.object_index)
                .or_insert(LostBlocks {
                    positions: PositionRange {
                        first: position,
                        last: position,
                    },
                    has_block_only_rows: false,
                });
            lost.positions.last = position;
            lost.has_block_only_rows |= address.has_block_only_rows;
        }
    }

    /// Completes the output, and returns the last objects.
    pub fn finish(mut self) -> Result<(SegmentInfo, Vec<FinishedObject>)> {
        self.object_writer.finish_objects(0);
        self.segment_writer.value_objects = self.object_writer.objects;
        let file_table = read_file_table(&self.input, &self.referenced_files);
        let info = self.segment_writer.finish(file_table)?;
        Ok((info, self.object_writer.finished))
    }

    fn rewrite_key<'a>(
        &mut self,
        key: &[u8],
        records: &mut KeyRecords,
        get_block: impl Fn(&BlockAddress) -> Option<&'a [u8]>,
        floor: Option<Floor>,
        next_part_min: Option<i64>,
    ) -> Result<()> {
        let mut rewritten = Vec::new();
        records.blocks.retain_mut(|(_, address)| {
            match self.dispositions[address.object_index] {
                Disposition::Keep(index) => address.object_index = index,
                Disposition::RewriteTo(level) => {
                    rewritten.push((level, *address));
                    return false;
                }
            }
            true
        });
        let has_kept_blocks = !records.blocks.is_empty();
        let mut removed_row_hashes = HashSet::from_iter(records.removed_row_hashes.drain(..));
        let mut filter = RowFilter {
            input: &self.input,
            deletes: &records.deletes,
            floor,
            key_deleted_files: HashMap::default(),
        };
        for level in [Level::Base, Level::Recent, Level::Delta] {
            let buffer = &mut self.pending_rows[level as usize];
            for (_, stored) in &records.entries {
                if level == self.new_level && stored.entry.has_included_values() {
                    buffer.add_stored_entry(stored)?;
                }
            }
            let mut addresses = rewritten.iter().filter(|item| item.0 == level).peekable();
            while buffer.row_count() > 0 || addresses.peek().is_some() {
                let max_row_count = 2 * buffer.row_count() + MAX_PENDING_ROW_COUNT;
                // The size of compressed blocks does not bound that of their rows.
                let max_bytes = 2 * buffer.count_memory_bytes() + self.options.object_bytes;
                while buffer.row_count() < max_row_count
                    && buffer.count_memory_bytes() < max_bytes
                    && let Some((_, address)) = addresses.next()
                {
                    let object = address.get_object(self.input.value_objects())?;
                    let build_error = || IndexError::CorruptValues(object.name.clone());
                    let block = get_block(address).ok_or_else(build_error)?;
                    buffer.add_block(key, block).map_err(|_| build_error())?;
                }
                buffer.clear_columns(&self.options.cleared_columns);
                let rows = filter.list_sorted_rows(buffer)?;
                let next_min = addresses
                    .peek()
                    .map(|(_, address)| address.order_bounds.min)
                    .or(next_part_min);
                let is_final = |row: &usize| {
                    next_min
                        .is_none_or(|min| buffer.get_order_value(*row).unwrap_or(i64::MAX) <= min)
                };
                let (rows, pending_rows) = rows.split_at(rows.partition_point(is_final));
                record_files(buffer, rows, &mut self.referenced_files);
                if floor.is_some() && !removed_row_hashes.is_empty() {
                    let mut scratch = Vec::new();
                    for row in rows {
                        removed_row_hashes.remove(&buffer.hash_row(*row, &mut scratch));
                    }
                }
                let add_address = |address| records.blocks.push((0, address));
                self.object_writer
                    .write_rows(level, key, buffer, rows, add_address)?;
                match pending_rows {
                    [] => buffer.clear(),
                    _ => *buffer = buffer.copy_rows(pending_rows),
                }
                if addresses.peek().is_none() {
                    break;
                }
            }
        }
        records
            .entries
            .retain(|(_, stored)| stored.entry.is_listed());
        for (_, stored) in &mut records.entries {
            stored.entry.covering_rows = Bytes::new();
            self.referenced_files.insert(stored.entry.file_id);
        }
        if floor.is_none() || has_kept_blocks || next_part_min.is_some() {
            records.removed_row_hashes.extend(removed_row_hashes);
            records.removed_row_hashes.sort_unstable();
        } else {
            records.deletes = Deletes::default();
        }
        Ok(())
    }
}

fn record_files(buffer: &RowBuffer, rows: &[usize], file_ids: &mut RoaringTreemap) {
    for rows in rows.chunk_by(|left, right| buffer.file_ids[*left] == buffer.file_ids[*right]) {
        file_ids.insert(buffer.file_ids[rows[0]]);
    }
}

pub(super) fn read_records(cursor: &KeyCursor) -> Result<KeyRecords> {
    let mut records = KeyRecords::default();
    records.read_body(cursor.get_body(), 0)?;
    Ok(records)
}

/// Finds the rows of one key that are visible at the floor.
struct RowFilter<'a> {
    input: &'a Segment,
    deletes: &'a Deletes,
    floor: Option<Floor<'a>>,
    key_deleted_files: HashMap<FileId, bool>,
}

impl RowFilter<'_> {
    fn list_sorted_rows(&mut self, buffer: &RowBuffer) -> Result<Vec<usize>> {
        let mut rows = Vec::with_capacity(buffer.row_count());
        for row in 0..buffer.row_count() {
            if self.is_visible(buffer.file_ids[row], buffer.positions[row])? {
                rows.push(row);
            }
        }
        // The stable sort merges the sorted runs that blocks give.
        rows.sort_by_key(|row| {
            let value = buffer.get_order_value(*row);
            (value.is_none(), value, buffer.file_ids[*row])
        });
        Ok(rows)
    }

    fn is_visible(&mut self, file_id: FileId, position: u64) -> Result<bool> {
        let Some(floor) = self.floor else {
            return Ok(true);
        };
        if !floor.live_files.contains(file_id)
            || self
                .deletes
                .is_row_deleted(file_id, position, floor.version)
        {
            return Ok(false);
        }
        if self.deletes.keys.is_empty() {
            return Ok(true);
        }
        if let Some(is_deleted) = self.key_deleted_files.get(&file_id) {
            return Ok(!is_deleted);
        }
        let file = self.input.read_file(file_id)?;
        let is_deleted = self.deletes.is_key_deleted(&file, floor.version);
        self.key_deleted_files.insert(file_id, is_deleted);
        Ok(!is_deleted)
    }
}
