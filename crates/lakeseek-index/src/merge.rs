//! Streaming k-way merge of segments, and the policy that chooses what to merge.
//!
//! A merge holds a few blocks per input, the records of one key, the ids of the referenced files
//! and the metadata of its output.

use std::hash::{Hash, Hasher};
use std::io::Write;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use itertools::Itertools;
use lakeseek_types::{FileId, Shard, Version};
use roaring::RoaringTreemap;
use xxhash_rust::xxh3::Xxh3Default;

use crate::codec::{Decoder, find_subslice_range};
use crate::error::Result;
use crate::file_table::{Item, ItemKey, get_small_row_count, limit_directory};
use crate::key_merger::KeyMerger;
use crate::live_columns::LiveColumns;
use crate::metadata::{FORMAT_VERSION, SegmentInfo};
use crate::position::{Position, compute_position, compute_position_range};
use crate::probe::LiveFileSet;
use crate::run_formation::RunOptions;
use crate::segment::Segment;
use crate::writer::SegmentWriter;

const READ_AHEAD_BLOCK_COUNT: usize = 16;
/// A large key has a block of its own size.
const MAX_READ_AHEAD_BYTES: u64 = 64 << 10;
const PREFETCH_DISTANCE_BYTES: usize = 96;
const RECENT_REFERENCE_COUNT: usize = 4096;
/// With fewer shards, nearly every shared range has entries in each of them.
const MIN_PRUNED_SHARD_BITS: u8 = 5;
/// References to directories are tracked per aligned run of 256 rows.
const ROW_BUCKET_BITS: u32 = 8;

/// Lets a merge drop what is invisible at `version` and later. The output must not be probed at an
/// earlier version, and the inputs must hold no delta of a later one.
#[derive(Clone, Copy)]
pub struct Floor<'a> {
    pub version: Version,
    /// The ids of the files that are live at `version`.
    pub live_files: &'a dyn LiveFileSet,
    /// Covering rows of files with a lower id are dropped.
    pub first_covered_file_id: FileId,
    pub live_columns: &'a LiveColumns,
    /// Whether the inputs hold every delta up to `version`, so that applied deletes can be dropped.
    pub is_full_merge: bool,
}

impl Floor<'_> {
    /// Identifies which values a merge keeps of the rows that it keeps.
    pub fn hash_kept_values(&self) -> u64 {
        let mut hasher = Xxh3Default::new();
        (self.live_columns, self.first_covered_file_id).hash(&mut hasher);
        hasher.finish()
    }
}

#[derive(Clone, Copy, Default)]
pub struct MergeOptions<'a> {
    /// Keeps only the keys of this shard.
    pub shard: Option<Shard>,
    pub floor: Option<Floor<'a>>,
    /// Whether the output gets a Bloom filter, which costs 1.6 bytes of memory per key.
    pub has_filter: bool,
    /// Converts the inputs of earlier format versions to runs. If any input has runs, `None` means
    /// the default options.
    pub runs: Option<RunOptions>,
}

/// Merges `inputs` into one segment, written to `output`.
pub fn merge_segments(
    inputs: &[Segment],
    options: MergeOptions,
    output: impl Write,
) -> Result<SegmentInfo> {
    let shard_count = options.shard.map_or(1, |shard| 1 << shard.bits);
    merge_with_copy_count(inputs, options, shard_count, output)
}

/// Drops the column boundaries of shared directories if `copy_count` copies exceed their budget.
pub(crate) fn merge_with_copy_count(
    inputs: &[Segment],
    options: MergeOptions,
    copy_count: u64,
    output: impl Write,
) -> Result<SegmentInfo> {
    // File ids tend to follow the order column, so that a key's entries arrive nearly sorted.
    let get_first_item = |input: &Segment| {
        input
            .metadata
            .file_blocks
            .handles
            .first()
            .map(|block| block.first_key)
    };
    let inputs = &Vec::from_iter(inputs.iter().cloned().sorted_by_key(get_first_item));
    let positions = options
        .shard
        .map_or(0..=Position::MAX, compute_position_range);
    let mut cursors: Vec<_> = inputs
        .iter()
        .map(|segment| KeyCursor::new(segment.clone(), positions.clone()))
        .collect();
    let mut queue = TournamentTree::new(inputs.len());
    for (input_index, cursor) in cursors.iter_mut().enumerate() {
        queue.set_position(input_index, cursor.read_next_key()?);
    }
    let mut writer = SegmentWriter::new(output, options.has_filter);
    let has_runs = |input: &Segment| input.metadata.format_version == FORMAT_VERSION;
    let default_runs = inputs.iter().any(has_runs).then(RunOptions::default);
    let runs = options.runs.or(default_runs);
    if runs.is_some() {
        writer.require_format(FORMAT_VERSION);
    }
    let mut references = FileReferences::new(inputs.len());
    for (input, file_ids) in inputs.iter().zip(&mut references.file_ids) {
        writer.require_format(input.metadata.format_version);
        writer
            .value_objects
            .extend_from_slice(input.value_objects());
        // Any file can have rows in a block.
        if !input.value_objects().is_empty() {
            let is_live = |id: &FileId| {
                options
                    .floor
                    .is_none_or(|floor| floor.live_files.contains(*id))
            };
            file_ids.extend(list_file_ids(input)?.iter().filter(is_live));
        }
    }
    // Rows in blocks of included values need directories too, and are not visited.
    let is_pruned = options
        .shard
        .is_some_and(|shard| shard.bits >= MIN_PRUNED_SHARD_BITS)
        && writer.value_objects.is_empty();
    let mut row_buckets = is_pruned.then(RoaringTreemap::new);
    let mut merger = KeyMerger::new(inputs, options.floor, runs);
    while let Some((position, _)) = queue.get_lowest() {
        while let Some((_, input_index)) = queue.get_lowest().filter(|next| next.0 == position) {
            let cursor = &mut cursors[input_index];
            merger.add_record(
                input_index,
                &cursor.buffer,
                cursor.key_range.clone(),
                cursor.body_range.clone(),
            );
            queue.set_position(input_index, cursor.read_next_key()?);
        }
        merger.write_keys(
            &mut writer,
            position,
            |input_index, file_id, directory_row| {
                references.insert(input_index, file_id);
                if let (Some(buckets), Some(row)) = (&mut row_buckets, directory_row) {
                    buckets.insert(compute_row_bucket(file_id, row));
                }
            },
        )?;
    }
    let items = merge_file_tables(inputs, &references.file_ids);
    let items = items.filter_ok(|(key, item)| {
        row_buckets
            .as_ref()
            .is_none_or(|buckets| may_be_referenced(*key, item, buckets))
    });
    writer.finish(items.map_ok(|(key, item)| (key, limit_directory(item, copy_count))))
}

/// Different files and rows can have the same bucket, which only keeps more directories.
fn compute_row_bucket(file_id: FileId, row: u64) -> u64 {
    file_id << u16::BITS | u64::from((row >> ROW_BUCKET_BITS) as u16)
}

/// Returns false for a shared range whose rows are in none of `row_buckets`. Without this, each of
/// thousands of shards would store every row group of a file that has a few of its keys.
fn may_be_referenced(key: ItemKey, item: &Item, row_buckets: &RoaringTreemap) -> bool {
    let (Some(first_row), Item::Directory(directory)) = (key.first_row, item) else {
        return true;
    };
    get_small_row_count(directory).is_none_or(|row_count| {
        let buckets =
            first_row >> ROW_BUCKET_BITS..=first_row.saturating_add(row_count) >> ROW_BUCKET_BITS;
        buckets.take(1 << u16::BITS).any(|bucket| {
            row_buckets.contains(compute_row_bucket(key.file_id, bucket << ROW_BUCKET_BITS))
        })
    })
}

/// Merges `inputs` into a segment that is held in memory.
pub fn merge_in_memory(inputs: &[Segment], options: MergeOptions) -> Result<Segment> {
    let mut output = Vec::new();
    merge_segments(inputs, options, &mut output)?;
    Segment::from_bytes(output.into_boxed_slice().into())
}

/// Merges in-memory deltas into one, keeping every record.
pub fn combine_segments(deltas: Vec<Bytes>) -> Result<(Bytes, SegmentInfo)> {
    let mut output = Vec::with_capacity(deltas.iter().map(Bytes::len).sum());
    let inputs: Vec<_> = deltas.into_iter().map(Segment::from_bytes).try_collect()?;
    let info = merge_segments(&inputs, MergeOptions::default(), &mut output)?;
    Ok((output.into(), info))
}

/// Given segment sizes from oldest to newest, returns the index from which to merge them into one.
///
/// Afterwards there are at most `max_count` segments, and the last unmerged segment is more than
/// `size_ratio` times as large as the merged ones together. The last index means no merge.
pub fn select_merge_start(sizes: &[u64], max_count: usize, size_ratio: u64) -> usize {
    let mut start = sizes.len().min(max_count).saturating_sub(1);
    while start > 0 && sizes[start - 1] <= size_ratio.saturating_mul(sizes[start..].iter().sum()) {
        start -= 1;
    }
    start
}

/// Finds the input with the lowest position. Unlike in a binary heap, an update visits a path that
/// is known in advance, so it has no dependent loads or unpredictable branches.
struct TournamentTree {
    /// The second half has a leaf per input: its position in the high 32 bits and its index in the
    /// low ones. Every other node `n`, from 1 on, is the minimum of nodes `2n` and `2n + 1`.
    nodes: Vec<u64>,
}

impl TournamentTree {
    const EXHAUSTED: u64 = u64::MAX;

    fn new(input_count: usize) -> Self {
        Self {
            nodes: vec![Self::EXHAUSTED; 2 * input_count.next_power_of_two()],
        }
    }

    #[inline]
    fn set_position(&mut self, input_index: usize, position: Option<Position>) {
        let mut node_index = self.nodes.len() / 2 + input_index;
        let mut lowest = position.map_or(Self::EXHAUSTED, |position| {
            u64::from(position) << 32 | input_index as u64
        });
        while node_index > 0 {
            self.nodes[node_index] = lowest;
            lowest = lowest.min(self.nodes[node_index ^ 1]);
            node_index /= 2;
        }
    }

    /// Returns the lowest position, and the index of the first input that is at it.
    #[inline]
    fn get_lowest(&self) -> Option<(Position, usize)> {
        let root = self.nodes[1];
        (root != Self::EXHAUSTED).then_some(((root >> 32) as Position, root as u32 as usize))
    }
}

/// The ids of the files that the output takes from each input.
struct FileReferences {
    file_ids: Vec<RoaringTreemap>,
    /// A direct-mapped cache of recorded references, which is cheaper to search.
    recent: [(usize, FileId); RECENT_REFERENCE_COUNT],
}

impl FileReferences {
    fn new(input_count: usize) -> Self {
        Self {
            file_ids: vec![RoaringTreemap::new(); input_count],
            recent: [(usize::MAX, 0); RECENT_REFERENCE_COUNT],
        }
    }

    #[inline]
    fn insert(&mut self, input_index: usize, file_id: FileId) {
        let slot =
            &mut self.recent[((file_id as usize) << 2 | input_index & 3) % RECENT_REFERENCE_COUNT];
        if std::mem::replace(slot, (input_index, file_id)) != (input_index, file_id) {
            self.file_ids[input_index].insert(file_id);
        }
    }
}

/// Returns the items of each input's `referenced_files`, sorted and without duplicates.
pub(crate) fn merge_file_tables<'a>(
    inputs: &'a [Segment],
    referenced_files: &'a [RoaringTreemap],
) -> impl Iterator<Item = Result<(ItemKey, Item)>> + 'a {
    // An error has no key, so it sorts first and ends the merge.
    let get_key = |item: &Result<(ItemKey, Item)>| item.as_ref().ok().map(|(key, _)| *key);
    inputs
        .iter()
        .zip(referenced_files)
        .map(|(segment, file_ids)| read_file_table(segment, file_ids))
        .kmerge_by(move |left, right| get_key(left) < get_key(right))
        .dedup_by(move |left, right| get_key(left) == get_key(right))
}

/// Returns the ids in the file table of `segment`.
pub(crate) fn list_file_ids(segment: &Segment) -> Result<RoaringTreemap> {
    let is_file = |key: ItemKey| key.first_row.is_none();
    (0..segment.metadata.file_blocks.handles.len())
        .map(|block_index| segment.read_file_block(block_index, FileId::MAX, is_file))
        .flatten_ok()
        .map_ok(|(key, _)| key.file_id)
        .collect()
}

/// Returns the items of `file_ids`, reading only the blocks that hold any.
pub(crate) fn read_file_table<'a>(
    segment: &'a Segment,
    file_ids: &'a RoaringTreemap,
) -> impl Iterator<Item = Result<(ItemKey, Item)>> + 'a {
    file_ids
        .iter()
        .flat_map(|file_id| {
            let keys = ItemKey {
                file_id,
                first_row: None,
            }..=ItemKey {
                file_id,
                first_row: Some(u64::MAX),
            };
            segment.metadata.file_blocks.find_blocks(&keys)
        })
        .dedup()
        .map(|block_index| {
            segment.read_file_block(block_index, FileId::MAX, |key| {
                file_ids.contains(key.file_id)
            })
        })
        .flatten_ok()
}

/// Iterates over the key records of one segment within a range of positions.
pub(crate) struct KeyCursor {
    segment: Segment,
    positions: RangeInclusive<Position>,
    unread_blocks: Range<usize>,
    buffer: Bytes,
    key_range: Range<usize>,
    /// The current record's body within `buffer`. The next record follows it.
    body_range: Range<usize>,
}

impl KeyCursor {
    pub fn new(segment: Segment, positions: RangeInclusive<Position>) -> Self {
        let unread_blocks = segment.metadata.key_blocks.find_blocks(&positions);
        Self {
            segment,
            positions,
            unread_blocks,
            buffer: Bytes::new(),
            key_range: 0..0,
            body_range: 0..0,
        }
    }

    pub fn get_key(&self) -> Bytes {
        self.buffer.slice(self.key_range.clone())
    }

    pub fn get_body(&self) -> &[u8] {
        &self.buffer[self.body_range.clone()]
    }

    #[inline]
    pub fn read_next_key(&mut self) -> Result<Option<Position>> {
        loop {
            let mut input = Decoder(&self.buffer[self.body_range.end..]);
            while !input.is_empty() {
                let (key, body) = (input.read_bytes()?, input.read_bytes()?);
                let position = compute_position(key);
                if self.positions.contains(&position) {
                    self.key_range = find_subslice_range(&self.buffer, key);
                    self.body_range = find_subslice_range(&self.buffer, body);
                    // Hardware prefetchers cannot follow this many inputs.
                    std::hint::black_box(input.0.get(PREFETCH_DISTANCE_BYTES).copied());
                    return Ok(Some(position));
                }
            }
            let Range { start, end } = self.unread_blocks;
            if start >= end {
                return Ok(None);
            }
            let max_end = end.min(start + READ_AHEAD_BLOCK_COUNT);
            let exceeds_read_ahead = |last: &usize| {
                let range = self
                    .segment
                    .metadata
                    .key_blocks
                    .get_byte_range(start..last + 1);
                range.end - range.start > MAX_READ_AHEAD_BYTES
            };
            self.unread_blocks.start = (start + 1..max_end)
                .find(exceeds_read_ahead)
                .unwrap_or(max_end);
            self.buffer = self
                .segment
                .metadata
                .key_blocks
                .read_blocks(&*self.segment.source, start..self.unread_blocks.start)?;
            self.body_range = 0..0;
        }
    }
}
