//! Lists the rows that segments add and delete, for all keys.

use std::collections::btree_map::Entry as MapEntry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::DataType;
use lakeseek_types::{FileId, FileRecord, KeyDelete, Location, OrderRange, Version};
use roaring::{RoaringBitmap, RoaringTreemap};

use super::bucket::{KeyHash, ROW_HEADER_BYTES};
use crate::codec::Decoder;
use crate::entry_codec::StoredEntry;
use crate::error::{IndexError, Result, ensure_valid};
use crate::included::Value;
use crate::key_records::{Deletes, KeyRecords};
use crate::probe_meter::{ProbeLimits, ProbeMeter};
use crate::{LiveFileSet, Segment};

/// Rows of one row group, or of the adjacent ones that `location` spans.
pub struct GroupRows {
    pub file: Arc<FileRecord>,
    pub location: Location,
    pub positions: RoaringTreemap,
}

/// The deletes that are in force at one version.
#[derive(Default)]
pub struct DeletedRows {
    positions: HashMap<FileId, RoaringTreemap>,
    /// Sorted once the inventory is finished. Each has an index into `key_deletes`.
    keys: Vec<(KeyHash, usize)>,
    key_deletes: Vec<KeyDelete>,
    /// Of the keys that have any delete.
    pub(super) prefixes: RoaringBitmap,
}

impl DeletedRows {
    pub(super) fn contains_row(&self, file: &FileRecord, position: u64, hash: KeyHash) -> bool {
        if !self.prefixes.contains(hash.to_slot().prefix) {
            return false;
        }
        let keys = self.keys[self.keys.partition_point(|(other, _)| *other < hash)..].iter();
        (self.positions.get(&file.file_id)).is_some_and(|positions| positions.contains(position))
            || keys
                .take_while(|(other, _)| *other == hash)
                .any(|(_, index)| self.key_deletes[*index].applies_to(file))
    }
}

/// What a set of segments holds for one version.
pub struct RowInventory {
    version: Version,
    key_type: DataType,
    max_bytes: u64,
    /// By file id, first row and row count.
    groups: BTreeMap<(FileId, u64, u64), GroupRows>,
    files: HashMap<FileId, Arc<FileRecord>>,
    deleted: DeletedRows,
    key_delete_indexes: HashMap<KeyDelete, usize>,
    /// A lower bound of the memory of this inventory, or of its rows.
    min_bytes: u64,
    /// The files that have entries, and are not live.
    pub skipped_file_ids: BTreeSet<FileId>,
}

impl RowInventory {
    /// Adding records fails with [`IndexError::ExceedsMemory`] once they need over `max_bytes`.
    pub fn new(version: Version, key_type: DataType, max_bytes: u64) -> Self {
        Self {
            version,
            key_type,
            max_bytes,
            groups: BTreeMap::new(),
            files: HashMap::new(),
            deleted: DeletedRows::default(),
            key_delete_indexes: HashMap::new(),
            min_bytes: 0,
            skipped_file_ids: BTreeSet::new(),
        }
    }

    pub fn get_max_bytes(&self) -> u64 {
        self.max_bytes
    }

    /// Adds the records of the key blocks `blocks` whose keys satisfy `is_selected`. The segments of
    /// each key must hold every delta of interest exactly once.
    pub fn add_blocks(
        &mut self,
        segment: &Segment,
        blocks: Range<usize>,
        live_files: &dyn LiveFileSet,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> Result<()> {
        let bytes = (segment.metadata.key_blocks).read_blocks(&*segment.source, blocks)?;
        let (mut input, mut records) = (Decoder(&bytes), KeyRecords::default());
        while !input.is_empty() {
            let (key, body) = (input.read_bytes()?, input.read_bytes()?);
            if !is_selected(key) {
                continue;
            }
            records.read_body(body, 0)?;
            ensure_valid(records.blocks.is_empty(), "a key has included values")?;
            let meter = ProbeMeter::new(ProbeLimits::NONE);
            records.expand_runs(OrderRange::ALL, |_| true, &meter)?;
            for (_, stored) in records.entries.drain(..) {
                match live_files.contains(stored.entry.file_id) {
                    true => self.add_entry(segment, stored)?,
                    false => _ = self.skipped_file_ids.insert(stored.entry.file_id),
                }
            }
            if !records.deletes.is_empty() {
                self.add_deletes(key, std::mem::take(&mut records.deletes));
            }
            records.removed_row_hashes.clear();
            if self.min_bytes > self.max_bytes {
                let required_bytes = self.min_bytes;
                return Err(IndexError::ExceedsMemory { required_bytes });
            }
        }
        Ok(())
    }

    fn add_entry(&mut self, segment: &Segment, stored: StoredEntry) -> Result<()> {
        let (file_id, runs) = (stored.entry.file_id, stored.entry.rows.runs());
        let (Some(first_run), Some(last_run)) = (runs.first(), runs.last()) else {
            return Ok(());
        };
        self.min_bytes += stored.entry.rows.row_count() * ROW_HEADER_BYTES as u64;
        let add_runs = |group: &mut GroupRows| {
            for run in runs {
                match run.end - run.start {
                    1 => _ = group.positions.insert(run.start),
                    _ => _ = group.positions.insert_range(run.clone()),
                }
            }
        };
        let mut known_groups = self
            .groups
            .range_mut(..=(file_id, first_run.start, u64::MAX));
        if let Some((_, group)) = known_groups.next_back()
            && group.file.file_id == file_id
            && group.location.contains_row(last_run.end - 1)
        {
            add_runs(group);
            return Ok(());
        }
        let location = match stored.is_paged {
            true => segment.read_directory(file_id, first_run.start)?,
            false => stored.entry.location.clone(),
        };
        let group = match (self.groups).entry((file_id, location.first_row(), location.row_count()))
        {
            MapEntry::Occupied(known) => known.into_mut(),
            MapEntry::Vacant(vacant) => {
                let file = match self.files.get(&file_id) {
                    Some(file) => file.clone(),
                    None => segment.read_file(file_id)?,
                };
                self.files.insert(file_id, file.clone());
                vacant.insert(GroupRows {
                    file,
                    location,
                    positions: RoaringTreemap::new(),
                })
            }
        };
        add_runs(group);
        Ok(())
    }

    fn add_deletes(&mut self, key: &[u8], deletes: Deletes) {
        let mut encoded = Vec::new();
        Value::from_key(key, &self.key_type).write(&mut encoded);
        let (hash, deleted) = (KeyHash::from_encoded_key(&encoded), &mut self.deleted);
        deleted.prefixes.insert(hash.to_slot().prefix);
        for delete in deletes.rows.iter().filter(|it| it.version <= self.version) {
            let positions = deleted.positions.entry(delete.file_id).or_default();
            for run in delete.rows.runs() {
                positions.insert_range(run.clone());
            }
        }
        for delete in (deletes.keys.into_iter()).filter(|it| it.version <= self.version) {
            let index = self
                .key_delete_indexes
                .entry(delete)
                .or_insert_with_key(|delete| {
                    deleted.key_deletes.push(delete.clone());
                    deleted.key_deletes.len() - 1
                });
            deleted.keys.push((hash, *index));
            self.min_bytes += size_of::<(KeyHash, usize)>() as u64;
        }
    }

    /// Returns the added rows by file and position, and the deletes. Those that delete by key have
    /// yet to be applied to the added rows.
    pub fn finish(mut self) -> (Vec<GroupRows>, DeletedRows) {
        self.deleted.keys.sort_unstable();
        let mut groups = Vec::from_iter(self.groups.into_values());
        for group in &mut groups {
            if let Some(deleted) = self.deleted.positions.get(&group.file.file_id) {
                group.positions -= deleted;
            }
        }
        groups.retain(|group| !group.positions.is_empty());
        (groups, self.deleted)
    }
}

impl Segment {
    /// Divides the key blocks into parts of about `part_bytes`. Returns the blocks and bytes of each.
    pub fn split_key_blocks(&self, part_bytes: u64) -> Vec<(Range<usize>, Range<u64>)> {
        let (index, mut parts, mut start) = (&self.metadata.key_blocks, Vec::new(), 0);
        for end in 1..=index.handles.len() {
            let range = index.get_byte_range(start..end);
            if range.end - range.start >= part_bytes || end == index.handles.len() {
                parts.push((std::mem::replace(&mut start, end)..end, range));
            }
        }
        parts
    }
}
