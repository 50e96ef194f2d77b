//! The encoding of resident rows, whose values are encoded as those of included columns.
//!
//! ```text
//! bucket = tag:u16* end_offset:u32* row*
//! row    = file_id:varint position:varint key:value value*
//! ```

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use lakeseek_types::{FileId, FileRecord, RowSet};
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::xxh3_128;

use super::DeletedRows;
use crate::codec::{Decoder, Encoder};
use crate::included::{EncodedRows, Value};

/// The leading bits of a key's hash, of which a table's leading ones select a bucket.
pub(super) const PREFIX_BITS: u32 = 20;
/// The tag and the end offset.
pub(super) const ROW_HEADER_BYTES: usize = 6;
/// A bucket's two allocations, and its pointer.
pub(super) const BUCKET_OVERHEAD_BYTES: usize = 80;
const ENCODING_INVARIANT: &str = "this process has encoded the row";

/// Of an encoded key. Equal hashes are taken for equal keys only to apply deletes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KeyHash(u64, u64);

/// The part of a [`KeyHash`] that selects rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Slot {
    pub prefix: u32,
    pub tag: u16,
}

impl KeyHash {
    pub fn from_encoded_key(key: &[u8]) -> Self {
        let hash = xxh3_128(key);
        Self((hash >> 64) as u64, hash as u64)
    }

    pub fn to_slot(self) -> Slot {
        Slot {
            prefix: (self.0 >> (64 - PREFIX_BITS)) as u32,
            tag: self.0 as u16,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub file_id: FileId,
    pub position: u64,
    /// The key comes first.
    pub values: &'a [u8],
}

impl<'a> Row<'a> {
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Self {
        let mut input = Decoder(bytes);
        Self {
            file_id: input.read_varint().expect(ENCODING_INVARIANT),
            position: input.read_varint().expect(ENCODING_INVARIANT),
            values: input.0,
        }
    }

    #[inline]
    pub fn read_value(self, column_index: usize) -> Value<'a> {
        let mut input = Decoder(self.values);
        let mut read_next = || Value::read(&mut input).expect(ENCODING_INVARIANT);
        (0..column_index).for_each(|_| _ = read_next());
        read_next()
    }

    pub fn hash_key(self) -> KeyHash {
        let mut input = Decoder(self.values);
        Value::read(&mut input).expect(ENCODING_INVARIANT);
        KeyHash::from_encoded_key(&self.values[..self.values.len() - input.0.len()])
    }
}

/// Immutable, so that the versions of a table share it.
pub(super) struct Bucket {
    bytes: Box<[u8]>,
    row_count: usize,
    allocated_bytes: Arc<AtomicU64>,
}

impl Bucket {
    /// `rows` are tags and encoded rows. Returns `None` if their offsets exceed 32 bits.
    pub fn new(rows: &[(u16, &[u8])], allocated_bytes: &Arc<AtomicU64>) -> Option<Self> {
        let header_bytes = rows.len() * ROW_HEADER_BYTES;
        let byte_count = header_bytes + rows.iter().map(|(_, row)| row.len()).sum::<usize>();
        u32::try_from(byte_count).ok()?;
        let (mut bytes, mut end_offset) = (Vec::with_capacity(byte_count), header_bytes);
        bytes.extend(rows.iter().flat_map(|(tag, _)| tag.to_le_bytes()));
        for (_, row) in rows {
            end_offset += row.len();
            bytes.extend((end_offset as u32).to_le_bytes());
        }
        rows.iter()
            .for_each(|(_, row)| bytes.extend_from_slice(row));
        let bucket = Self {
            bytes: bytes.into(),
            row_count: rows.len(),
            allocated_bytes: allocated_bytes.clone(),
        };
        allocated_bytes.fetch_add(bucket.count_bytes(), Relaxed);
        Some(bucket)
    }

    pub fn count_bytes(&self) -> u64 {
        (self.bytes.len() + BUCKET_OVERHEAD_BYTES) as u64
    }

    #[inline]
    pub fn get_tags(&self) -> &[[u8; 2]] {
        self.bytes[..2 * self.row_count].as_chunks().0
    }

    #[inline]
    pub fn get_row(&self, index: usize) -> &[u8] {
        let header_bytes = self.row_count * ROW_HEADER_BYTES;
        let end_offsets = self.bytes[2 * self.row_count..header_bytes].as_chunks().0;
        let get_end = |index: usize| u32::from_le_bytes(end_offsets[index]) as usize;
        &self.bytes[index.checked_sub(1).map_or(header_bytes, get_end)..get_end(index)]
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = (u16, &[u8])> {
        let tags = self.get_tags().iter().enumerate();
        tags.map(|(index, tag)| (u16::from_le_bytes(*tag), self.get_row(index)))
    }

    /// Iterates over the indexes of the rows that have `tag`.
    #[inline]
    pub fn iter_candidates(&self, tag: u16) -> impl Iterator<Item = usize> {
        let tags = self.get_tags().iter().enumerate();
        tags.filter_map(move |(index, other)| (*other == tag.to_le_bytes()).then_some(index))
    }
}

impl Drop for Bucket {
    fn drop(&mut self) {
        self.allocated_bytes.fetch_sub(self.count_bytes(), Relaxed);
    }
}

/// Encoded rows of one file, to be inserted.
pub struct RowBatch {
    pub(super) file: Arc<FileRecord>,
    pub(super) prefixes: RoaringBitmap,
    data: Vec<u8>,
    /// With the end offset in `data`.
    rows: Vec<(Slot, usize)>,
}

impl RowBatch {
    pub fn new(file: Arc<FileRecord>) -> Self {
        Self {
            file,
            prefixes: RoaringBitmap::new(),
            data: Vec::new(),
            rows: Vec::new(),
        }
    }

    /// Adds the rows that are not `deleted`. `batch` has the rows at `positions`, and first the key.
    pub fn add_rows(
        &mut self,
        batch: &RecordBatch,
        positions: &RowSet,
        deleted: &DeletedRows,
    ) -> Result<(), ArrowError> {
        let mut encoded = EncodedRows::default();
        let columns = Vec::from_iter(batch.columns().iter().map(Some));
        encoded.add_rows(&columns, batch.num_rows())?;
        for (index, position) in positions.iter().enumerate() {
            let row = Row {
                file_id: self.file.file_id,
                position,
                values: encoded.get_row(index as u64),
            };
            let hash = row.hash_key();
            if !deleted.contains_row(&self.file, position, hash) {
                self.data.write_varint(row.file_id);
                self.data.write_varint(position);
                self.data.extend_from_slice(row.values);
                self.rows.push((hash.to_slot(), self.data.len()));
            }
        }
        Ok(())
    }

    /// Call it after the last [`Self::add_rows`].
    pub fn finish(mut self) -> Self {
        self.data.shrink_to_fit();
        self.rows.shrink_to_fit();
        let mut prefixes = Vec::from_iter(self.rows.iter().map(|(slot, _)| slot.prefix));
        prefixes.sort_unstable();
        self.prefixes.extend(prefixes);
        self
    }

    /// Includes what an insertion needs to sort the rows.
    pub fn count_memory_bytes(&self) -> u64 {
        let row_bytes = size_of::<(Slot, usize)>() + size_of::<(Slot, &[u8])>();
        (self.data.len() + self.rows.len() * row_bytes + self.prefixes.serialized_size()) as u64
    }

    pub(super) fn iter_rows(&self) -> impl Iterator<Item = (Slot, &[u8])> {
        self.rows.iter().scan(0, |start, (slot, end)| {
            Some((*slot, &self.data[std::mem::replace(start, *end)..*end]))
        })
    }
}
