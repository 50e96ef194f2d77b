//! Reads one segment: metadata in memory, blocks from the source on demand.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_types::{FileId, FileRecord, Key, Location, Shard};

use crate::codec::Decoder;
use crate::error::{IndexError, Result};
use crate::file_table::{Item, ItemKey, decode_directory, read_items};
use crate::filter::Filter;
use crate::included::ValueObject;
use crate::key_merger::are_keys_equal;
use crate::key_records::KeyRecords;
use crate::metadata::{FORMAT_VERSION, Metadata, SegmentInfo};
use crate::position::{Position, PositionRange, compute_position, compute_position_range};
use crate::shared_directory::is_directory_key;
use crate::source::{NonblockingSource, SegmentSource};

/// A disk reads this many bytes in about the time of one block.
const FILE_TABLE_WINDOW_BYTES: u64 = 64 << 10;
/// The blocks of a file table that is at most this fraction of its segment are read so much more often
/// than key blocks that they stay in the page cache.
const MIN_FILE_TABLE_DIVISOR: u64 = 16;

/// An open segment. Cheap to clone.
#[derive(Clone)]
pub struct Segment {
    pub(crate) source: Arc<dyn SegmentSource>,
    pub(crate) metadata: Arc<Metadata>,
    info: SegmentInfo,
}

/// Describes a smaller segment with all records of one shard, and a few of its neighbors.
pub struct SlicePlan {
    /// The new segment is these bytes of the original one, followed by `metadata`.
    pub ranges: [Range<u64>; 2],
    pub metadata: Vec<u8>,
    /// Its record counts are those of the original segment.
    pub info: SegmentInfo,
}

impl Segment {
    /// Reads the metadata, and checks that `source` holds the segment that `expected` describes.
    pub fn open(source: Arc<dyn SegmentSource>, expected: &SegmentInfo) -> Result<Self> {
        if !(1..=FORMAT_VERSION).contains(&expected.format_version) {
            return Err(IndexError::UnsupportedFormat(expected.format_version));
        }
        match Self::from_source(source, expected.size_bytes) {
            Ok(segment) if segment.info == *expected => Ok(segment),
            // Only a corrupt trailer leads outside the metadata that `expected` describes.
            Ok(_) | Err(IndexError::UnsupportedFormat(_) | IndexError::NotFetched) => {
                Err(IndexError::Corrupt("metadata does not match the manifest"))
            }
            Err(error) => Err(error),
        }
    }

    /// Opens whichever segment `source` holds.
    pub fn from_source(source: Arc<dyn SegmentSource>, size_bytes: u64) -> Result<Self> {
        let (metadata, info) = Metadata::read(&*source, size_bytes)?;
        Ok(Self {
            source,
            metadata: Arc::new(metadata),
            info,
        })
    }

    pub fn from_bytes(bytes: Bytes) -> Result<Self> {
        let size_bytes = bytes.len() as u64;
        Self::from_source(Arc::new(bytes), size_bytes)
    }

    /// Returns the same segment, reading its blocks from `source`.
    pub fn with_source(&self, source: Arc<dyn SegmentSource>) -> Self {
        Self {
            source,
            ..self.clone()
        }
    }

    /// Returns the same segment, whose reads fail with `IndexError::NotFetched` on a page cache miss.
    pub fn to_nonblocking(&self) -> Self {
        self.with_source(Arc::new(NonblockingSource(self.source.clone())))
    }

    pub fn info(&self) -> &SegmentInfo {
        &self.info
    }

    pub fn value_objects(&self) -> &[ValueObject] {
        &self.metadata.value_objects
    }

    /// Returns the bytes of the key blocks that a merge restricted to `shard` reads.
    pub fn get_shard_range(&self, shard: Shard) -> Range<u64> {
        self.get_key_range(shard.into())
    }

    /// Returns the bytes of the key blocks that can have keys at `positions`.
    pub fn get_key_range(&self, positions: PositionRange) -> Range<u64> {
        let blocks = &self.metadata.key_blocks;
        blocks.get_byte_range(blocks.find_blocks(&(positions.first..=positions.last)))
    }

    /// Returns the size of the largest key block, which a merge holds in memory.
    pub fn measure_largest_key_block(&self) -> u64 {
        self.find_largest_key_block()
            .map_or(0, |index| self.measure_key_block(index) as u64)
    }

    /// Returns whether the largest key block has inline included values.
    pub fn has_values_in_largest_key_block(&self) -> Result<bool> {
        let Some(index) = self.find_largest_key_block() else {
            return Ok(false);
        };
        let block = self.metadata.key_blocks.read_block(&*self.source, index)?;
        let (mut input, mut records) = (Decoder(&block), KeyRecords::default());
        while !input.is_empty() {
            let (_key, body) = (input.read_bytes()?, input.read_bytes()?);
            records.read_body(body, 0)?;
        }
        Ok(records
            .entries
            .iter()
            .any(|(_, stored)| stored.entry.has_included_values()))
    }

    fn find_largest_key_block(&self) -> Option<usize> {
        (0..self.metadata.key_blocks.handles.len())
            .max_by_key(|index| self.measure_key_block(*index))
    }

    /// Plans a copy of the blocks that `shard` needs. Reads nothing.
    pub fn plan_slice(&self, shard: Shard) -> Result<SlicePlan> {
        let original = &*self.metadata;
        let blocks = original
            .key_blocks
            .find_blocks(&compute_position_range(shard));
        let next_block = original.key_blocks.handles.get(blocks.end);
        let key_blocks = original.key_blocks.relocate_blocks(blocks, 0);
        let file_blocks = 0..original.file_blocks.handles.len();
        let (metadata, info) = Metadata {
            last_position: next_block.map_or(original.last_position, |block| {
                block.first_key.saturating_sub(1)
            }),
            file_blocks: original
                .file_blocks
                .relocate_blocks(file_blocks, key_blocks.end_offset()),
            key_blocks,
            physical_schemas: original.physical_schemas.clone(),
            filter: Filter::default(),
            value_objects: original.value_objects.clone(),
            ..*original
        }
        .encode()?;
        let file_table = self.info.file_table_offset..self.info.metadata_offset;
        Ok(SlicePlan {
            ranges: [self.get_shard_range(shard), file_table],
            metadata,
            info,
        })
    }

    /// Reads every block that lies within the byte range `range`, and verifies its checksum.
    pub fn verify_checksums(&self, range: Range<u64>) -> Result<()> {
        self.metadata
            .key_blocks
            .verify_blocks(&*self.source, &range)?;
        self.metadata
            .file_blocks
            .verify_blocks(&*self.source, &range)
    }

    /// Reads the block of `key`, which brings it into the page cache.
    pub fn load_key_block(&self, key: &Key) -> Result<()> {
        self.find_key(key.as_bytes(), compute_position(key.as_bytes()))
            .map(drop)
    }

    /// Returns the number of entries, deletes and block addresses stored under `key`, whether live or not.
    pub fn count_records(&self, key: &Key) -> Result<usize> {
        let mut records = KeyRecords::default();
        if let Some(body) = self.find_key(key.as_bytes(), compute_position(key.as_bytes()))? {
            records.read_body(&body, 0)?;
        }
        Ok(records.record_count())
    }

    /// Returns the keys of `shard` that have any record, whether live or not.
    pub fn list_keys(&self, shard: Shard) -> Result<Vec<Key>> {
        const BLOCKS_PER_READ: usize = 256;
        let index = &self.metadata.key_blocks;
        let blocks = index.find_blocks(&compute_position_range(shard));
        let mut keys = Vec::new();
        for start in blocks.clone().step_by(BLOCKS_PER_READ) {
            let end = blocks.end.min(start + BLOCKS_PER_READ);
            keys.extend(self.read_keys(start..end, shard)?);
        }
        Ok(keys)
    }

    /// Returns the first `count` keys of `shard`, or fewer. Keys are in the order of their hashes,
    /// so this is a uniform sample. It skips blocks above `max_block_bytes`.
    pub fn sample_keys(
        &self,
        shard: Shard,
        count: usize,
        max_block_bytes: u64,
    ) -> Result<Vec<Key>> {
        let (index, mut keys) = (&self.metadata.key_blocks, Vec::new());
        for block in index
            .find_blocks(&compute_position_range(shard))
            .take(count)
        {
            let range = index.get_byte_range(block..block + 1);
            if keys.len() < count && range.end - range.start <= max_block_bytes {
                keys.extend(self.read_keys(block..block + 1, shard)?);
            }
        }
        keys.truncate(count);
        Ok(keys)
    }

    fn read_keys(&self, blocks: Range<usize>, shard: Shard) -> Result<Vec<Key>> {
        let bytes = self
            .metadata
            .key_blocks
            .read_blocks(&*self.source, blocks)?;
        let (mut input, mut keys) = (Decoder(&bytes), Vec::new());
        while !input.is_empty() {
            keys.push(Key::from_bytes(input.read_bytes()?));
            input.read_bytes()?;
        }
        keys.retain(|key| Shard::from_key(key, shard.bits) == shard && !is_directory_key(key));
        Ok(keys)
    }

    /// Returns the bytes that `count_records` reads for `key`, if any.
    pub fn find_key_block_range(&self, key: &Key) -> Option<Range<u64>> {
        let index = self.find_key_block(compute_position(key.as_bytes()))?;
        Some(self.metadata.key_blocks.get_byte_range(index..index + 1))
    }

    /// Returns the only key block that can have a key at `position`.
    pub(crate) fn find_key_block(&self, position: Position) -> Option<usize> {
        let positions = self.info.first_position..=self.info.last_position;
        if !positions.contains(&position) || !self.metadata.filter.may_contain(position) {
            return None;
        }
        self.metadata.key_blocks.find_position(position, positions)
    }

    pub(crate) fn measure_key_block(&self, block_index: usize) -> usize {
        let range = self
            .metadata
            .key_blocks
            .get_byte_range(block_index..block_index + 1);
        (range.end - range.start) as usize
    }

    /// Passes each record of the file table to `visit`. Reads no key block.
    pub fn visit_files(&self, mut visit: impl FnMut(&FileRecord)) -> Result<()> {
        for block_index in 0..self.metadata.file_blocks.handles.len() {
            let is_file = |key: ItemKey| key.first_row.is_none();
            for (_, item) in self.read_file_block(block_index, FileId::MAX, is_file)? {
                if let Item::File(file) = item {
                    visit(&file);
                }
            }
        }
        Ok(())
    }

    /// Returns the body of the key's record. Reads at most one block.
    pub(crate) fn find_key(&self, key: &[u8], position: Position) -> Result<Option<Bytes>> {
        self.find_key_block(position)
            .map_or(Ok(None), |block_index| self.read_key_body(key, block_index))
    }

    pub(crate) fn read_key_body(&self, key: &[u8], block_index: usize) -> Result<Option<Bytes>> {
        let block = self
            .metadata
            .key_blocks
            .read_block(&*self.source, block_index)?;
        let mut input = Decoder(&block);
        while !input.is_empty() {
            let (stored_key, body) = (input.read_bytes()?, input.read_bytes()?);
            if are_keys_equal(stored_key, key) {
                return Ok(Some(block.slice_ref(body)));
            }
        }
        Ok(None)
    }

    pub(crate) fn read_file(&self, file_id: FileId) -> Result<Arc<FileRecord>> {
        match self.find_item(ItemKey {
            file_id,
            first_row: None,
        })? {
            Some((_, Item::File(file))) => Ok(file),
            _ => Err(IndexError::MissingFile(file_id)),
        }
    }

    /// Returns the file's last directory that starts at or before `row`.
    pub(crate) fn read_directory(&self, file_id: FileId, row: u64) -> Result<Location> {
        match self.find_item(ItemKey {
            file_id,
            first_row: Some(row),
        })? {
            Some((
                ItemKey {
                    first_row: Some(first_row),
                    ..
                },
                Item::Directory(bytes),
            )) => decode_directory(&bytes, first_row),
            _ => Err(IndexError::MissingFile(file_id)),
        }
    }

    /// Returns the last item of `target.file_id` whose key is at most `target`.
    fn find_item(&self, target: ItemKey) -> Result<Option<(ItemKey, Item)>> {
        let Some(block_index) = self.metadata.file_blocks.find_block(target) else {
            return Ok(None);
        };
        Ok(self
            .read_file_block(block_index, target.file_id, |key| {
                key.file_id == target.file_id && key <= target
            })?
            .pop())
    }

    /// Reads ahead around a block that missed the page cache. A probe reads a file record after its key
    /// block, so each such miss is a second wait for the disk.
    #[cold]
    fn prefetch_file_blocks(&self, block_index: usize) {
        let table = self.info.file_table_offset..self.info.metadata_offset;
        if (table.end - table.start) * MIN_FILE_TABLE_DIVISOR <= self.info.size_bytes {
            let block = (self.metadata.file_blocks).get_byte_range(block_index..block_index + 1);
            let start = block.start - (block.start - table.start) % FILE_TABLE_WINDOW_BYTES;
            let end = table.end.min(start + FILE_TABLE_WINDOW_BYTES);
            self.source.prefetch_range(start..end);
        }
    }

    pub(crate) fn read_file_block(
        &self,
        block_index: usize,
        last_file_id: FileId,
        is_selected: impl Fn(ItemKey) -> bool,
    ) -> Result<Vec<(ItemKey, Item)>> {
        let block = self
            .metadata
            .file_blocks
            .read_block(&*self.source, block_index)
            .inspect_err(|_| self.prefetch_file_blocks(block_index))?;
        read_items(
            &block,
            &self.metadata.physical_schemas,
            last_file_id,
            is_selected,
        )
    }
}
