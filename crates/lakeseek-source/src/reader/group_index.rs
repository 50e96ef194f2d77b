//! Matches data files against an index of a [`DeleteGroup`], which reads each delete file once.
//!
//! The index has a 128-bit hash of each deleted row, with the newest file that has it. A delete file
//! that is unreadable, or does not fit, is left to the caller's comparison with each data file.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use lakeseek_parquet::ExcessPolicy::Wait;
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::cache::TIME_TO_LIVE;
use super::delete_file::extract_leaves;
use super::equality::build_converter;
use super::parquet_file::ParquetFile;
use super::{LOAD_CONCURRENCY, TableReader};
use crate::{
    DataFile, DeleteFile, DeleteGroup, Field, FieldIds, FileScan, TableError, TableSchema,
};

type RowHash = [u8; 16];
/// A deleted row, and the position of its file in the group.
type IndexEntry = (RowHash, u32);

/// The columns are part of the key, because their types can change.
type IndexKey = (u128, Vec<Field>);

struct GroupIndex {
    /// Random, so that no writer can choose rows with equal hashes.
    seed: u64,
    /// Sorted.
    entries: Vec<IndexEntry>,
    /// The ascending positions of the files that `entries` lacks.
    omitted_positions: Vec<usize>,
}

struct CacheSlot {
    /// The index has at most this many of the group's first files, whose entries take `size_bytes`.
    file_count: usize,
    size_bytes: u64,
    index: OnceCell<GroupIndex>,
}

#[derive(Default)]
pub(super) struct GroupIndexCache(Mutex<HashMap<IndexKey, Arc<CacheSlot>>>);

impl GroupIndexCache {
    /// A new slot gets the part of `capacity_bytes` that the slots in use leave.
    fn reserve_slot(
        &self,
        key: &IndexKey,
        group: &DeleteGroup,
        capacity_bytes: u64,
    ) -> Arc<CacheSlot> {
        let mut slots = self.0.lock();
        if let Some(slot) = slots.get(key) {
            return slot.clone();
        }
        let count_bytes = |count: u64| count.saturating_mul(size_of::<IndexEntry>() as u64);
        let count_free_bytes = |slots: &HashMap<_, Arc<CacheSlot>>| {
            capacity_bytes.saturating_sub(slots.values().map(|slot| slot.size_bytes).sum())
        };
        if count_free_bytes(&slots) < count_bytes(group.get_record_count()) {
            slots.retain(|_, slot| Arc::strong_count(slot) > 1);
        }
        let (free_bytes, mut file_count, mut size_bytes) = (count_free_bytes(&slots), 0, 0);
        for file in group.get_files() {
            if count_bytes(file.record_count) > free_bytes - size_bytes {
                break;
            }
            (file_count, size_bytes) =
                (file_count + 1, size_bytes + count_bytes(file.record_count));
        }
        let slot = Arc::new(CacheSlot {
            file_count,
            size_bytes,
            index: OnceCell::new(),
        });
        slots.insert(key.clone(), slot.clone());
        slot
    }

    fn schedule_expiry(self: &Arc<Self>, key: IndexKey) {
        let cache = Arc::downgrade(self);
        tokio::spawn(async move {
            tokio::time::sleep(TIME_TO_LIVE).await;
            if let Some(cache) = cache.upgrade() {
                cache.0.lock().remove(&key);
            }
        });
    }
}

impl TableReader {
    /// Returns the rows of `scan.file` that indexed deletes of `groups` remove, and adds their other
    /// deletes that apply to `scan.deletes`.
    pub async fn match_delete_groups(
        &self,
        schema: &TableSchema,
        scan: &mut FileScan,
        groups: &[Arc<DeleteGroup>],
    ) -> Result<RoaringTreemap, TableError> {
        let mut positions = RoaringTreemap::new();
        // Only `load_deleted_positions` notices the rows that a column's lost name restores.
        let has_former_names =
            !groups.is_empty() && schema.restore_former_names(|_| true).is_some();
        for group in groups {
            let deletes = group.select_deletes(&scan.file);
            let field_ids = group.get_files()[0].equality_field_ids();
            let paths = field_ids
                .into_iter()
                .flatten()
                .map(|id| schema.find_leaf_path(*id));
            let paths = paths.collect::<Result<Vec<_>, _>>().ok();
            let Some(paths) = paths.filter(|_| !has_former_names) else {
                scan.deletes.extend_from_slice(deletes);
                continue;
            };
            let (cache, key) = (&self.group_indexes, (group.id, paths));
            let slot = cache.reserve_slot(&key, group, self.max_group_index_bytes);
            let load = slot.index.get_or_try_init(|| async {
                let index = self.build_group_index(schema, &key.1, group, &slot).await;
                cache.schedule_expiry(key.clone());
                index
            });
            let index = load.await?;
            let omitted = (index.omitted_positions.iter()).map_while(|it| deletes.get(*it));
            scan.deletes.extend(omitted.cloned());
            if !index.entries.is_empty() {
                let search = self.match_index(schema, &key.1, &scan.file, index, deletes.len());
                positions |= search.await?;
            }
        }
        Ok(positions)
    }

    async fn build_group_index(
        &self,
        schema: &TableSchema,
        paths: &[Field],
        group: &DeleteGroup,
        slot: &CacheSlot,
    ) -> Result<GroupIndex, TableError> {
        let (files, seed) = (group.get_files(), lakeseek_runtime::random());
        let capacity = slot.size_bytes as usize / size_of::<IndexEntry>();
        let entries = Mutex::new(Vec::with_capacity(capacity));
        let loads = (0..slot.file_count).map(|position| {
            let entries = &entries;
            async move {
                let add_row =
                    |row: &[u8]| entries.lock().push((hash_row(row, seed), position as u32));
                match self
                    .visit_deleted_rows(schema, paths, &files[position], add_row)
                    .await
                {
                    Err(error) if error.get_unreadable_file().is_none() => Err(error),
                    result => Ok((!matches!(result, Ok(true))).then_some(position)),
                }
            }
        });
        let loads = futures::stream::iter(Vec::from_iter(loads)).buffer_unordered(LOAD_CONCURRENCY);
        let results: Vec<_> = loads.try_collect().await?;
        let mut omitted_positions = Vec::from_iter(results.into_iter().flatten());
        omitted_positions.sort_unstable();
        let mut entries = entries.into_inner();
        // An unreadable file removes no row, even one that was read before its error.
        entries.retain(|entry| {
            omitted_positions
                .binary_search(&(entry.1 as usize))
                .is_err()
        });
        entries.sort_unstable_by_key(|(hash, position)| (u128::from_be_bytes(*hash), *position));
        omitted_positions.extend(slot.file_count..files.len());
        Ok(GroupIndex {
            seed,
            entries,
            omitted_positions,
        })
    }

    /// Returns false, and stops, if `file` has more rows than its manifest entry records.
    async fn visit_deleted_rows(
        &self,
        schema: &TableSchema,
        paths: &[Field],
        file: &DeleteFile,
        visit: impl Fn(&[u8]),
    ) -> Result<bool, TableError> {
        let (converter, mut row_count) = (build_converter(&file.path, paths)?, 0);
        let read = self.read_delete_columns(schema, file, paths, self.get_page_budget(Wait));
        let mut batches = read.await?;
        while let Some(leaves) = batches.try_next().await? {
            let rows = converter.convert_columns(&leaves);
            let rows = rows.map_err(|error| TableError::schema(&file.path, error))?;
            row_count += rows.num_rows() as u64;
            if row_count > file.record_count {
                return Ok(false);
            }
            rows.iter().for_each(|row| visit(row.data()));
        }
        Ok(true)
    }

    /// Returns the rows of `file` that the first `delete_count` files of `index` remove.
    async fn match_index(
        &self,
        schema: &TableSchema,
        paths: &[Field],
        file: &DataFile,
        index: &GroupIndex,
        delete_count: usize,
    ) -> Result<RoaringTreemap, TableError> {
        let parquet_file = ParquetFile::open_data(&self.storage, file).await?;
        let batches = parquet_file.read_fields(schema, paths, FieldIds::Omit, |_| true)?;
        let mut batches = batches.with_page_budget(self.get_page_budget(Wait));
        let converter = build_converter(&file.path, paths)?;
        let mut positions = RoaringTreemap::new();
        while let Some((first_position, batch)) = batches.next_batch().await? {
            let rows = extract_leaves(&batch).and_then(|leaves| converter.convert_columns(&leaves));
            let rows = rows.map_err(|error| TableError::schema(&file.path, error))?;
            let (mut previous_row, mut is_deleted) = (None, false);
            for (position, row) in (first_position..).zip(&rows) {
                if previous_row.replace(row) != Some(row) {
                    is_deleted = index
                        .find_newest_file(row.data())
                        .is_some_and(|it| it < delete_count);
                }
                positions.extend(is_deleted.then_some(position));
            }
        }
        Ok(positions)
    }
}

impl GroupIndex {
    /// Returns the position of the first file that has `row`.
    fn find_newest_file(&self, row: &[u8]) -> Option<usize> {
        let hash = hash_row(row, self.seed);
        let is_lower =
            |entry: &IndexEntry| u128::from_be_bytes(entry.0) < u128::from_be_bytes(hash);
        let entry = self.entries.get(self.entries.partition_point(is_lower))?;
        (entry.0 == hash).then_some(entry.1 as usize)
    }
}

fn hash_row(row: &[u8], seed: u64) -> RowHash {
    xxh3_128_with_seed(row, seed).to_be_bytes()
}
