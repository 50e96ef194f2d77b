//! A persistent hash table of rows. A clone shares all buckets, and a change copies only those that
//! it touches. So readers take no lock, and a deleted value is freed with its last version.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arrow::array::ArrayRef;
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use lakeseek_types::{FileId, FileRecord};
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::xxh3_128;

use super::DeletedRows;
use super::bucket::{Bucket, KeyHash, PREFIX_BITS, Row, RowBatch, Slot};
use crate::LiveFileSet;
use crate::error::{IndexError, Result};
use crate::included::{EncodedRows, Value, build_array};

/// A resized table has up to this many rows in the mean bucket, and at least half as many.
const TARGET_BUCKET_ROWS: u64 = 64;
const MAX_BUCKET_ROWS: u64 = 2 * TARGET_BUCKET_ROWS;
/// A page is the unit in which the pointers to buckets are copied.
const PAGE_BITS: u32 = 8;

type Page = [Option<Arc<Bucket>>; 1 << PAGE_BITS];

#[derive(Clone)]
struct ResidentFile {
    record: Arc<FileRecord>,
    /// Of the keys that the file has had, so that its removal visits only their buckets.
    prefixes: RoaringBitmap,
}

#[derive(Clone)]
pub struct ResidentTable {
    pages: Vec<Arc<Page>>,
    bucket_bits: u32,
    files: BTreeMap<FileId, Arc<ResidentFile>>,
    row_count: u64,
    bucket_bytes: u64,
    digest: u128,
    allocated_bytes: Arc<AtomicU64>,
}

/// The rows of one [`ResidentTable`] that match an array of keys.
pub struct Matches {
    slots: Vec<Slot>,
    /// For each key, its prefix and its row's index in the bucket.
    rows: Vec<Option<(u32, u32)>>,
    /// Whether a key has several rows.
    pub has_duplicate: bool,
}

impl Matches {
    /// Returns which keys have a row.
    pub fn build_validity(&self) -> NullBuffer {
        self.rows.iter().map(Option::is_some).collect()
    }

    pub fn count_memory_bytes(&self) -> usize {
        size_of_val(&self.slots[..]) + size_of_val(&self.rows[..])
    }
}

impl ResidentTable {
    /// `allocated_bytes` counts the buckets of this table and of all its clones.
    pub fn new(allocated_bytes: Arc<AtomicU64>) -> Self {
        Self {
            pages: create_pages(0),
            bucket_bits: 0,
            files: BTreeMap::new(),
            row_count: 0,
            bucket_bytes: 0,
            digest: 0,
            allocated_bytes,
        }
    }

    pub fn get_row_count(&self) -> u64 {
        self.row_count
    }

    /// Returns a hash of the rows' values, which does not depend on their files or order.
    pub fn get_digest(&self) -> u128 {
        self.digest
    }

    pub fn count_bytes(&self) -> u64 {
        let measure_file = |file: &Arc<ResidentFile>| {
            file.record.count_memory_bytes() + file.prefixes.serialized_size()
        };
        self.bucket_bytes + self.files.values().map(measure_file).sum::<usize>() as u64
    }

    #[inline]
    fn to_bucket_index(&self, prefix: u32) -> usize {
        (prefix >> (PREFIX_BITS - self.bucket_bits)) as usize
    }

    #[inline]
    fn get_bucket(&self, index: usize) -> Option<&Arc<Bucket>> {
        self.pages[index >> PAGE_BITS][index % (1 << PAGE_BITS)].as_ref()
    }

    #[inline]
    fn find_bucket(&self, prefix: u32) -> Option<&Arc<Bucket>> {
        self.get_bucket(self.to_bucket_index(prefix))
    }

    fn replace_bucket(&mut self, index: usize, rows: &[(u16, &[u8])]) -> Result<()> {
        let required_bytes = u32::MAX.into();
        let bucket = (!rows.is_empty())
            .then(|| Bucket::new(rows, &self.allocated_bytes))
            .map(|bucket| bucket.ok_or(IndexError::ExceedsMemory { required_bytes }))
            .transpose()?;
        let slot =
            &mut Arc::make_mut(&mut self.pages[index >> PAGE_BITS])[index % (1 << PAGE_BITS)];
        self.bucket_bytes += bucket.as_ref().map_or(0, Bucket::count_bytes);
        self.bucket_bytes -= slot.as_ref().map_or(0, |old| old.count_bytes());
        *slot = bucket.map(Arc::new);
        Ok(())
    }

    fn append_rows(&mut self, mut rows: Vec<(Slot, &[u8])>) -> Result<()> {
        rows.sort_unstable_by_key(|(slot, _)| slot.prefix);
        let shift = PREFIX_BITS - self.bucket_bits;
        for added in rows.chunk_by(|left, right| left.0.prefix >> shift == right.0.prefix >> shift)
        {
            let index = self.to_bucket_index(added[0].0.prefix);
            let old = self.get_bucket(index).cloned();
            let old_count = old.as_ref().map_or(0, |old| old.get_tags().len());
            let mut rows = Vec::with_capacity(old_count + added.len());
            rows.extend(old.iter().flat_map(|old| old.iter_rows()));
            rows.extend(added.iter().map(|(slot, row)| (slot.tag, *row)));
            self.replace_bucket(index, &rows)?;
        }
        Ok(())
    }

    /// Splits the buckets, if `added_row_count` more rows would make them too large.
    pub fn reserve_rows(&mut self, added_row_count: u64) -> Result<()> {
        let row_count = self.row_count + added_row_count;
        if row_count <= MAX_BUCKET_ROWS << self.bucket_bits || self.bucket_bits == PREFIX_BITS {
            return Ok(());
        }
        let bucket_count = row_count.div_ceil(TARGET_BUCKET_ROWS).next_power_of_two();
        (self.bucket_bits, self.bucket_bytes) = (bucket_count.ilog2().min(PREFIX_BITS), 0);
        for page in std::mem::replace(&mut self.pages, create_pages(self.bucket_bits)) {
            let rows = page.iter().flatten().flat_map(|bucket| bucket.iter_rows());
            let rows = rows.map(|(_, row)| (Row::decode(row).hash_key().to_slot(), row));
            self.append_rows(rows.collect())?;
        }
        Ok(())
    }

    pub fn insert_rows(&mut self, batches: &[RowBatch]) -> Result<()> {
        let rows = Vec::from_iter(batches.iter().flat_map(RowBatch::iter_rows));
        self.row_count += rows.len() as u64;
        for (_, row) in &rows {
            self.digest = self.digest.wrapping_add(xxh3_128(Row::decode(row).values));
        }
        for batch in batches {
            let file = self.files.entry(batch.file.file_id).or_insert_with(|| {
                Arc::new(ResidentFile {
                    record: batch.file.clone(),
                    prefixes: RoaringBitmap::new(),
                })
            });
            Arc::make_mut(file).prefixes |= &batch.prefixes;
        }
        self.append_rows(rows)
    }

    /// Removes the rows that are `deleted`, or whose files are not among `live_files`.
    pub fn remove_rows(
        &mut self,
        deleted: &DeletedRows,
        live_files: &dyn LiveFileSet,
    ) -> Result<()> {
        let mut prefixes = deleted.prefixes.clone();
        self.files.retain(|file_id, file| {
            let is_live = live_files.contains(*file_id);
            if !is_live {
                prefixes |= &file.prefixes;
            }
            is_live
        });
        let mut indexes = Vec::from_iter(prefixes.iter().map(|it| self.to_bucket_index(it)));
        indexes.dedup();
        for index in indexes {
            let Some(old) = self.get_bucket(index).cloned() else {
                continue;
            };
            let mut rows = Vec::from_iter(old.iter_rows());
            rows.retain(|(_, bytes)| {
                let row = Row::decode(bytes);
                let is_kept = self.files.get(&row.file_id).is_some_and(|file| {
                    !deleted.contains_row(&file.record, row.position, row.hash_key())
                });
                if !is_kept {
                    self.row_count -= 1;
                    self.digest = self.digest.wrapping_sub(xxh3_128(row.values));
                }
                is_kept
            });
            if rows.len() < old.get_tags().len() {
                self.replace_bucket(index, &rows)?;
            }
        }
        Ok(())
    }

    /// `keys` have the key column's type, or another width of it. A null key matches no row.
    pub fn find_rows<'a>(&'a self, keys: &ArrayRef) -> Result<Matches, ArrowError> {
        let mut encoded = EncodedRows::default();
        encoded.add_rows(&[Some(keys)], keys.len())?;
        let get_key = |index: usize| encoded.get_row(index as u64);
        let hash_key = |index| KeyHash::from_encoded_key(get_key(index)).to_slot();
        // Each pass takes one cache miss for each key, so that the misses of different keys overlap.
        let slots = Vec::from_iter((0..keys.len()).map(hash_key));
        let buckets = Vec::from_iter(slots.iter().map(|slot| self.find_bucket(slot.prefix)));
        let tags = Vec::from_iter(buckets.iter().flatten().map(|bucket| bucket.get_tags()));
        let touch_tags = |tags: &&[[u8; 2]]| tags[0][0] ^ tags[tags.len() - 1][0];
        std::hint::black_box(tags.iter().map(touch_tags).fold(0, u8::wrapping_add));
        let find_candidate = |(bucket, slot): (&Option<&'a Arc<Bucket>>, &Slot)| {
            let bucket = (*bucket)?;
            Some((bucket, bucket.iter_candidates(slot.tag).next()?))
        };
        let candidates = Vec::from_iter(buckets.iter().zip(&slots).filter_map(find_candidate));
        let rows = Vec::from_iter(candidates.iter().map(|(bucket, it)| bucket.get_row(*it)));
        std::hint::black_box(rows.iter().map(|row| row[0]).fold(0, u8::wrapping_add));
        let mut matches = Matches {
            slots: Vec::new(),
            rows: vec![None; keys.len()],
            has_duplicate: false,
        };
        for (key_index, (bucket, slot)) in buckets.iter().zip(&slots).enumerate() {
            let Some(bucket) = bucket else { continue };
            // No encoded value is a prefix of another, and no stored key is null.
            let mut indexes = bucket.iter_candidates(slot.tag).filter(|index| {
                let row = Row::decode(bucket.get_row(*index));
                row.values.starts_with(get_key(key_index))
            });
            matches.rows[key_index] = indexes.next().map(|index| (slot.prefix, index as u32));
            matches.has_duplicate |= indexes.next().is_some();
        }
        matches.slots = slots;
        Ok(matches)
    }

    /// Returns a column of `matches`, with null for a key without a row. Before it allocates strings,
    /// it passes their size to `check_bytes`.
    pub fn build_column<E: From<ArrowError>>(
        &self,
        matches: &Matches,
        column_index: usize,
        data_type: &DataType,
        check_bytes: impl FnOnce(usize) -> Result<(), E>,
    ) -> Result<ArrayRef, E> {
        let read_value = |address: &Option<(u32, u32)>| {
            let row = address.and_then(|(prefix, index)| {
                Some(self.find_bucket(prefix)?.get_row(index as usize))
            });
            row.map_or(Value::Null, |row| Row::decode(row).read_value(column_index))
        };
        let values = Vec::from_iter(matches.rows.iter().map(read_value));
        let measure_value = |value: &Value| match value {
            Value::Bytes(bytes) => size_of::<i32>() + bytes.len(),
            _ => size_of::<i64>(),
        };
        check_bytes(values.iter().map(measure_value).sum())?;
        Ok(build_array(&values, data_type)?)
    }

    /// Returns true only if `other` has the same values as this table for the keys of `matches`.
    pub fn has_same_matches(&self, other: &Self, matches: &Matches) -> bool {
        matches.slots.iter().all(|slot| {
            let [own, others] = [self, other].map(|table| {
                table
                    .find_bucket(slot.prefix)
                    .into_iter()
                    .flat_map(|bucket| {
                        let indexes = bucket.iter_candidates(slot.tag);
                        indexes.map(|index| Row::decode(bucket.get_row(index)).values)
                    })
            });
            own.eq(others)
        })
    }

    /// Counts the rows of the key whose canonical form is `key`.
    pub fn count_key_rows(&self, key: &[u8], key_type: &DataType) -> usize {
        let mut encoded = Vec::new();
        Value::from_key(key, key_type).write(&mut encoded);
        let slot = KeyHash::from_encoded_key(&encoded).to_slot();
        let rows = self.find_bucket(slot.prefix).into_iter();
        rows.flat_map(|bucket| bucket.iter_rows())
            .filter(|(_, row)| Row::decode(row).values.starts_with(&encoded))
            .count()
    }
}

fn create_pages(bucket_bits: u32) -> Vec<Arc<Page>> {
    let empty_page = Arc::new([const { None }; 1 << PAGE_BITS]);
    vec![empty_page; 1 << bucket_bits.saturating_sub(PAGE_BITS)]
}
