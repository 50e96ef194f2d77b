//! The part of a segment that stays in memory, the trailer, and the descriptor that manifests store.

use bytes::Bytes;
use lakeseek_types::Shard;
use serde::{Deserialize, Serialize};

use crate::blocks::BlockIndex;
use crate::codec::{Decoder, Encoder};
use crate::error::{IndexError, Result, ensure_valid};
use crate::file_table::ItemKey;
use crate::filter::Filter;
use crate::included::ValueObject;
use crate::position::{Position, compute_position_range};
use crate::source::SegmentSource;

/// Of segments in which long histories are runs. Every earlier version is read too.
pub const FORMAT_VERSION: u32 = 4;
/// Of the other segments that may hold column boundaries.
pub(crate) const BOUNDARY_FORMAT_VERSION: u32 = 3;
/// Of the remaining segments that are written.
pub(crate) const BASE_FORMAT_VERSION: u32 = 2;
const MAGIC: u32 = u32::from_le_bytes(*b"LKSG");
const TRAILER_BYTES: u64 = 16;

/// Identifies a segment's content, and lets a reader plan its requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentInfo {
    pub format_version: u32,
    pub size_bytes: u64,
    /// Where the key blocks end and the file table starts.
    pub file_table_offset: u64,
    pub metadata_offset: u64,
    /// The CRC-32 of the metadata, which holds the CRC-32 of every block.
    pub checksum: u32,
    pub entry_count: u64,
    pub delete_count: u64,
    /// The lowest bit-reversed bucket hash of any key.
    pub first_position: u32,
    /// The highest bit-reversed bucket hash of any key.
    pub last_position: u32,
    /// The size of the value objects that the segment refers to.
    #[serde(default)]
    pub value_bytes: u64,
}

impl SegmentInfo {
    pub fn is_empty(&self) -> bool {
        self.file_table_offset == 0
    }

    /// Returns whether the segment can hold keys of `shard`.
    pub fn overlaps(&self, shard: Shard) -> bool {
        let positions = compute_position_range(shard);
        !self.is_empty()
            && self.first_position <= *positions.end()
            && *positions.start() <= self.last_position
    }

    /// Returns the smallest shard of at most `max_bits` bits that holds all of the segment's keys.
    pub fn find_enclosing_shard(&self, max_bits: u8) -> Shard {
        let common_bits = (self.first_position ^ self.last_position).leading_zeros() as u8;
        Shard::from_hash(
            self.first_position.reverse_bits(),
            common_bits.min(max_bits),
        )
    }

    /// Estimates the bytes that a merge restricted to `shard` reads, assuming evenly spread keys.
    pub fn estimate_slice_bytes(&self, shard: Shard) -> u64 {
        let positions = compute_position_range(shard);
        let overlap = self
            .last_position
            .min(*positions.end())
            .saturating_sub(self.first_position.max(*positions.start()));
        let share = (f64::from(overlap) + 1.0)
            / (f64::from(self.last_position.abs_diff(self.first_position)) + 1.0);
        (self.file_table_offset as f64 * share) as u64
            + self.size_bytes.saturating_sub(self.file_table_offset)
    }
}

/// A segment in the index store.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentRef {
    /// The object's path, relative to its generation.
    pub name: String,
    pub info: SegmentInfo,
}

pub(crate) struct Metadata {
    pub format_version: u32,
    pub entry_count: u64,
    pub delete_count: u64,
    pub last_position: Position,
    pub key_blocks: BlockIndex<Position>,
    pub file_blocks: BlockIndex<ItemKey>,
    pub physical_schemas: Vec<Bytes>,
    pub filter: Filter,
    pub value_objects: Vec<ValueObject>,
}

impl Metadata {
    /// Returns the metadata and trailer, and the descriptor of the segment that they complete.
    pub fn encode(&self) -> Result<(Vec<u8>, SegmentInfo)> {
        let mut output = Vec::new();
        output.write_varint(self.entry_count);
        output.write_varint(self.delete_count);
        output.write_u32(self.last_position);
        self.key_blocks.write(&mut output, Encoder::write_u32);
        self.file_blocks
            .write(&mut output, |output, key| key.write(output, 0));
        output.write_varint(self.physical_schemas.len() as u64);
        for schema in &self.physical_schemas {
            output.write_bytes(schema);
        }
        output.write_bytes(self.filter.words.as_flattened());
        if self.format_version > 1 {
            output.write_varint(self.value_objects.len() as u64);
            for object in &self.value_objects {
                object.write(&mut output);
            }
        }

        let length = u32::try_from(output.len())
            .map_err(|_| std::io::Error::other("segment metadata exceeds 4 GiB"))?;
        let checksum = crc32fast::hash(&output);
        for field in [length, checksum, self.format_version, MAGIC] {
            output.write_u32(field);
        }
        let info = self.describe_segment(
            self.file_blocks.end_offset() + output.len() as u64,
            checksum,
        );
        Ok((output, info))
    }

    pub fn read(source: &dyn SegmentSource, size_bytes: u64) -> Result<(Self, SegmentInfo)> {
        ensure_valid(
            size_bytes >= TRAILER_BYTES,
            "object is shorter than the trailer",
        )?;
        let trailer_offset = size_bytes - TRAILER_BYTES;
        let trailer = source.read_range(trailer_offset..size_bytes)?;
        let mut trailer = Decoder(&trailer);
        let (length, checksum) = (u64::from(trailer.read_u32()?), trailer.read_u32()?);
        let format_version = trailer.read_u32()?;
        ensure_valid(trailer.read_u32()? == MAGIC, "wrong magic number")?;
        if !(1..=FORMAT_VERSION).contains(&format_version) {
            return Err(IndexError::UnsupportedFormat(format_version));
        }
        ensure_valid(
            length <= trailer_offset,
            "metadata length exceeds the object size",
        )?;
        let metadata_offset = trailer_offset - length;
        let bytes = source.read_range(metadata_offset..trailer_offset)?;
        ensure_valid(
            crc32fast::hash(&bytes) == checksum,
            "metadata checksum mismatch",
        )?;
        let metadata = Self::decode(&mut Decoder(&bytes), format_version)?;
        ensure_valid(
            metadata.file_blocks.end_offset() == metadata_offset,
            "block lengths do not match the object size",
        )?;
        let info = metadata.describe_segment(size_bytes, checksum);
        Ok((metadata, info))
    }

    fn decode(input: &mut Decoder, format_version: u32) -> Result<Self> {
        let (entry_count, delete_count) = (input.read_varint()?, input.read_varint()?);
        let last_position = input.read_u32()?;
        let key_blocks = BlockIndex::read(input, 0, |input| input.read_u32())?;
        let file_blocks = BlockIndex::read(input, key_blocks.end_offset(), |input| {
            ItemKey::read(input, 0)
        })?;
        let physical_schemas = input.read_list(Decoder::read_owned_bytes)?;
        let filter = Filter {
            words: input.read_bytes()?.as_chunks().0.to_vec(),
        };
        let value_objects = match format_version {
            1 => Vec::new(),
            _ => input.read_list(ValueObject::read)?,
        };
        Ok(Self {
            format_version,
            value_objects,
            entry_count,
            delete_count,
            last_position,
            key_blocks,
            file_blocks,
            physical_schemas,
            filter,
        })
    }

    fn describe_segment(&self, size_bytes: u64, checksum: u32) -> SegmentInfo {
        SegmentInfo {
            format_version: self.format_version,
            size_bytes,
            file_table_offset: self.key_blocks.end_offset(),
            metadata_offset: self.file_blocks.end_offset(),
            checksum,
            entry_count: self.entry_count,
            delete_count: self.delete_count,
            first_position: self
                .key_blocks
                .handles
                .first()
                .map_or(0, |handle| handle.first_key),
            last_position: self.last_position,
            value_bytes: self
                .value_objects
                .iter()
                .map(|object| object.size_bytes)
                .fold(0, u64::saturating_add),
        }
    }
}
