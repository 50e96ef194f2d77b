//! Builds a delta segment in memory from records in any order.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_types::{Entry, FileId, FileRecord, Key, KeyDelete, Location, RowDelete};
use roaring::RoaringTreemap;

use crate::codec::{Decoder, Encoder, find_subslice_range};
use crate::error::{IndexError, Result};
use crate::file_table::{Item, ItemKey, encode_directory, limit_boundaries};
use crate::key_merger::KeyMerger;
use crate::key_records::{Deletes, KeyRecords};
use crate::metadata::{BOUNDARY_FORMAT_VERSION, FORMAT_VERSION, SegmentInfo};
use crate::position::{Position, compute_position};
use crate::run_copy::StoredRun;
use crate::run_formation::RunOptions;
use crate::writer::SegmentWriter;

/// Sorted records are copied out of the arena this many at a time, so that cache misses overlap.
const GATHERED_RECORD_COUNT: usize = 64;
/// This many entries of a small row group hold its range, and their probes read nothing else. Later
/// ones share a copy in the file table, which saves about 15 bytes each.
const MAX_INLINE_LOCATION_COUNT: usize = 32;

/// One added record in the arena: its length-prefixed key, then its body.
struct RecordSlot {
    position: Position,
    length: u32,
    start: usize,
}

/// Collects records in encoded form. Callers bound its size with `memory_bytes`.
#[derive(Default)]
pub struct SegmentBuilder {
    arena: Vec<u8>,
    slots: Vec<RecordSlot>,
    file_table: BTreeMap<ItemKey, Item>,
    file_table_bytes: usize,
    referenced_files: RoaringTreemap,
    /// What the last entry referred to. The next one usually refers to the same.
    last_item_key: Option<ItemKey>,
    /// How many consecutive entries referred to it, and whether they added its directory.
    reference_count: usize,
    has_directory: bool,
    has_boundaries: bool,
    runs: Option<RunOptions>,
}

impl SegmentBuilder {
    /// With `runs`, the segments have format version 4. The default has none.
    pub fn new(runs: Option<RunOptions>) -> Self {
        Self {
            runs,
            ..Self::default()
        }
    }

    /// Adds a file record. Every file that an entry of this builder refers to needs one.
    pub fn add_file(&mut self, file: Arc<FileRecord>) {
        let size_bytes = size_of::<FileRecord>() + file.path.len() + file.partition_values.len();
        let key = ItemKey {
            file_id: file.file_id,
            first_row: None,
        };
        if self.file_table.insert(key, Item::File(file)).is_none() {
            self.file_table_bytes += size_bytes;
        }
    }

    /// Announces that about `entry_count` entries of the row group of `entry` follow, so that either
    /// all or none share its location. Drops column boundaries that would be repeated too often.
    pub fn start_row_group(&mut self, entry: &mut Entry, entry_count: usize) {
        if entry_count > MAX_INLINE_LOCATION_COUNT {
            self.select_row_group(entry);
            self.reference_count = MAX_INLINE_LOCATION_COUNT;
        } else if let Location::RowGroup(group) = &mut entry.location {
            limit_boundaries(group, entry_count as u64);
        }
    }

    /// Adds `entry`, unless it has no rows.
    #[inline]
    pub fn add_entry(&mut self, key: impl AsRef<[u8]>, entry: &Entry) {
        if entry.rows.is_empty() {
            return;
        }
        let is_paged = self.add_reference(entry);
        self.add_record(key.as_ref(), |arena| {
            KeyRecords::write_single_entry(arena, entry, is_paged)
        });
    }

    /// Adds copies of `runs` in the file `file_id`, whose ranges have `checksums`. The builder must
    /// have run options.
    pub fn add_run_copies(
        &mut self,
        key: &Key,
        file_id: FileId,
        runs: &[StoredRun],
        mut checksums: impl Iterator<Item = u32>,
    ) {
        assert!(self.runs.is_some(), "the builder has no run options");
        if runs.is_empty() {
            return;
        }
        let copies = runs
            .iter()
            .map(|run| (0, run.copy_to_file(file_id, &mut checksums)));
        let mut records = KeyRecords {
            runs: copies.collect(),
            ..KeyRecords::default()
        };
        self.referenced_files.insert(file_id);
        self.add_record(key.as_bytes(), |arena| records.write_body(arena));
    }

    /// Makes the row group of `entry` the one whose references are counted.
    #[inline]
    fn select_row_group(&mut self, entry: &Entry) -> ItemKey {
        let item_key = ItemKey {
            file_id: entry.file_id,
            first_row: Some(entry.location.first_row()),
        };
        if self.last_item_key.replace(item_key) != Some(item_key) {
            self.referenced_files.insert(entry.file_id);
            (self.reference_count, self.has_directory) = (0, false);
            if let Location::RowGroup(group) = &entry.location {
                self.has_boundaries |= group.count_boundary_bytes() > 0;
            }
        }
        item_key
    }

    /// Returns whether the entry's location is in the file table.
    #[inline]
    fn add_reference(&mut self, entry: &Entry) -> bool {
        let item_key = self.select_row_group(entry);
        self.reference_count += 1;
        // Merges cannot drop the shared ranges that rows in blocks of included values may need.
        let is_paged = matches!(entry.location, Location::Pages(_))
            || self.reference_count > MAX_INLINE_LOCATION_COUNT && !entry.has_included_values();
        if is_paged && !std::mem::replace(&mut self.has_directory, true) {
            self.file_table.entry(item_key).or_insert_with(|| {
                let directory = encode_directory(&entry.location);
                self.file_table_bytes += directory.len();
                Item::Directory(directory)
            });
        }
        is_paged
    }

    pub fn add_row_delete(&mut self, key: &Key, delete: RowDelete) {
        self.add_deletes(
            key,
            Deletes {
                rows: vec![delete],
                keys: Vec::new(),
            },
        );
    }

    pub fn add_key_delete(&mut self, key: &Key, delete: KeyDelete) {
        self.add_deletes(
            key,
            Deletes {
                rows: Vec::new(),
                keys: vec![delete],
            },
        );
    }

    pub(crate) fn add_deletes(&mut self, key: impl AsRef<[u8]>, deletes: Deletes) {
        self.add_record(key.as_ref(), |arena| {
            KeyRecords {
                deletes,
                ..KeyRecords::default()
            }
            .write_body(arena)
        });
    }

    /// Records that a removed file had a row of `key` whose included values have `row_hash`.
    pub fn add_removed_row(&mut self, key: &Key, row_hash: u64) {
        self.add_record(key.as_bytes(), |arena| {
            KeyRecords {
                removed_row_hashes: vec![row_hash],
                ..KeyRecords::default()
            }
            .write_body(arena)
        });
    }

    #[inline]
    fn add_record(&mut self, key: &[u8], write_body: impl FnOnce(&mut Vec<u8>)) {
        let start = self.arena.len();
        self.arena.write_bytes(key);
        write_body(&mut self.arena);
        self.slots.push(RecordSlot {
            position: compute_position(key),
            start,
            length: u32::try_from(self.arena.len() - start)
                .expect("a record is smaller than 4 GiB"),
        });
    }

    /// Returns whether no entry or delete was added.
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// The approximate memory in use. The finished segment is smaller.
    pub fn memory_bytes(&self) -> usize {
        self.arena.len() + size_of_val(&self.slots[..]) + self.file_table_bytes
    }

    /// Removes the keys whose records take at least `min_key_bytes`, and returns them in segments
    /// of about `segment_bytes`.
    pub fn take_large_keys(
        &mut self,
        min_key_bytes: usize,
        segment_bytes: usize,
    ) -> Result<Vec<Bytes>> {
        self.slots.sort_by_key(|slot| slot.position);
        let count_bytes =
            |slots: &[RecordSlot]| slots.iter().map(|slot| slot.length as usize).sum();
        let keys = self
            .slots
            .chunk_by(|left, right| left.position == right.position);
        let large_keys = keys.filter(|slots| min_key_bytes <= count_bytes(slots));
        let positions = Vec::from_iter(large_keys.map(|slots| slots[0].position));
        let is_large = |slot: &mut RecordSlot| positions.binary_search(&slot.position).is_ok();
        let large_slots = Vec::from_iter(self.slots.extract_if(.., is_large));
        let (mut segments, mut remaining) = (Vec::new(), &large_slots[..]);
        while !remaining.is_empty() {
            let mut size_bytes = 0;
            let is_in_segment = |slot: &&RecordSlot| {
                let has_room = size_bytes < segment_bytes;
                size_bytes += slot.length as usize;
                has_room
            };
            let slots;
            (slots, remaining) =
                remaining.split_at(remaining.iter().take_while(is_in_segment).count());
            segments.push(self.write_segment(slots)?.0);
        }
        Ok(segments)
    }

    /// Returns the segment, and empties the builder, which keeps its memory.
    pub fn finish(&mut self) -> Result<(Bytes, SegmentInfo)> {
        // The stable sort merges sorted runs, such as the entries of a large row group.
        self.slots.sort_by_key(|slot| slot.position);
        let segment = self.write_segment(&self.slots)?;
        self.arena.clear();
        self.slots.clear();
        self.file_table.clear();
        self.referenced_files.clear();
        (self.file_table_bytes, self.last_item_key) = (0, None);
        self.has_boundaries = false;
        Ok(segment)
    }

    /// `slots` are sorted.
    fn write_segment(&self, slots: &[RecordSlot]) -> Result<(Bytes, SegmentInfo)> {
        let lacks_record = |file_id: &u64| {
            !self.file_table.contains_key(&ItemKey {
                file_id: *file_id,
                first_row: None,
            })
        };
        if let Some(file_id) = self.referenced_files.iter().find(lacks_record) {
            return Err(IndexError::MissingFile(file_id));
        }
        let record_bytes: usize = slots.iter().map(|slot| slot.length as usize).sum();
        let mut output =
            Vec::with_capacity(record_bytes + size_of_val(slots) / 2 + self.file_table_bytes);
        let mut writer = SegmentWriter::new(&mut output, false);
        if self.has_boundaries {
            writer.require_format(BOUNDARY_FORMAT_VERSION);
        }
        if self.runs.is_some() {
            writer.require_format(FORMAT_VERSION);
        }
        let mut merger = KeyMerger::new(&[], None, self.runs);
        let mut gathered = Vec::new();
        let mut position = 0;
        for slots in slots.chunks(GATHERED_RECORD_COUNT) {
            gathered.clear();
            for slot in slots {
                gathered.copy_range(&self.arena, slot.start..slot.start + slot.length as usize);
            }
            let mut remaining = &gathered[..];
            for slot in slots {
                if slot.position != position {
                    merger.write_keys(&mut writer, position, |_, _, _| {})?;
                    position = slot.position;
                }
                let (record, rest) = remaining.split_at(slot.length as usize);
                let mut input = Decoder(record);
                let key = find_subslice_range(&gathered, input.read_bytes()?);
                merger.add_record(0, &gathered, key, find_subslice_range(&gathered, input.0));
                remaining = rest;
            }
        }
        merger.write_keys(&mut writer, position, |_, _, _| {})?;
        let items = self
            .file_table
            .iter()
            .filter(|(key, _)| self.referenced_files.contains(key.file_id))
            .map(|(key, item)| Ok((*key, item.clone())));
        let info = writer.finish(items)?;
        Ok((output.into(), info))
    }
}
