//! The entries and deletes of one key, and their encoding as the body of a key record.

use bytes::Bytes;
use lakeseek_types::{
    Entry, FileId, FileRecord, KeyDelete, OrderBounds, OrderRange, RowDelete, Version,
};

use crate::codec::{Decoder, Encoder};
use crate::entry_codec::{EntryCodec, StoredEntry, get_sort_key, read_row_set, write_row_set};
use crate::error::Result;
use crate::included::{BlockAddress, read_addresses, write_addresses};
use crate::probe_meter::{ProbeLimits, ProbeMeter};
use crate::run::{Run, read_runs, write_runs};

/// A key with more entries stores them in groups of this size, which a probe skips by order bounds.
const GROUP_ENTRY_COUNT: usize = 32;

/// Precedes the records of included columns. It reads as two empty lists of deletes, which format
/// version 1 never wrote, so a merge can copy a body without knowing its version.
const INCLUDED_MARKER: [u8; 2] = [0, 0];
/// Precedes the runs. It reads as empty records of included columns, which no version has written.
const RUN_MARKER: [u8; 4] = [0; 4];

/// The deletes of one key.
#[derive(Clone, Default)]
pub(crate) struct Deletes {
    /// Sorted by file id.
    pub rows: Vec<RowDelete>,
    pub keys: Vec<KeyDelete>,
}

impl Deletes {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.keys.is_empty()
    }

    /// Removes the rows that are deleted at `version` from `entry`.
    pub fn remove_deleted_rows(&self, entry: &mut Entry, version: Version) {
        let file_id = entry.file_id;
        let first_index = self.rows.partition_point(|delete| delete.file_id < file_id);
        self.rows[first_index..]
            .iter()
            .take_while(|delete| delete.file_id == file_id)
            .filter(|delete| delete.version <= version)
            .for_each(|delete| entry.remove_rows(&delete.rows));
    }

    /// Returns whether a delete of any version removes a row of `run`.
    pub fn has_rows_of_run(&self, run: &Run) -> bool {
        let file_id = run.file_id;
        let first_index = self.rows.partition_point(|delete| delete.file_id < file_id);
        self.rows[first_index..]
            .iter()
            .take_while(|delete| delete.file_id == file_id)
            .any(|delete| delete.rows.overlaps(&run.rows))
    }

    pub fn is_row_deleted(&self, file_id: FileId, position: u64, version: Version) -> bool {
        let first_index = self.rows.partition_point(|delete| delete.file_id < file_id);
        self.rows[first_index..]
            .iter()
            .take_while(|delete| delete.file_id == file_id)
            .any(|delete| delete.version <= version && delete.rows.contains(position))
    }

    /// Returns whether all of the key's rows in `file` are deleted at `version`.
    pub fn is_key_deleted(&self, file: &FileRecord, version: Version) -> bool {
        self.keys
            .iter()
            .any(|delete| delete.version <= version && delete.applies_to(file))
    }

    fn write(&self, output: &mut Vec<u8>) {
        output.write_varint(self.rows.len() as u64);
        for delete in &self.rows {
            output.write_varint(delete.version);
            output.write_varint(delete.file_id);
            write_row_set(output, delete.rows.runs());
        }
        output.write_varint(self.keys.len() as u64);
        for delete in &self.keys {
            output.write_flagged(delete.version, delete.partition_values.is_some());
            output.write_varint(delete.sequence_number as u64);
            output.write_varint(delete.file_id_limit);
            if let Some(values) = &delete.partition_values {
                output.write_bytes(values);
            }
        }
    }

    fn extend_from_encoded(&mut self, input: &mut Decoder, meter: &ProbeMeter) -> Result<()> {
        for _ in 0..input.read_length()? {
            let delete = RowDelete {
                version: input.read_varint()?,
                file_id: input.read_varint()?,
                rows: read_row_set(input)?,
            };
            meter.charge_bytes(size_of::<RowDelete>() + size_of_val(delete.rows.runs()))?;
            self.rows.push(delete);
        }
        self.rows.sort_by_key(|delete| delete.file_id);
        for _ in 0..input.read_length()? {
            meter.charge_bytes(size_of::<KeyDelete>())?;
            let (version, has_partition) = input.read_flagged()?;
            self.keys.push(KeyDelete {
                version,
                sequence_number: input.read_varint()? as i64,
                file_id_limit: input.read_varint()?,
                partition_values: has_partition
                    .then(|| input.read_owned_bytes())
                    .transpose()?,
            });
        }
        Ok(())
    }
}

/// The records of one key, collected from one or more segments.
#[derive(Default)]
pub(crate) struct KeyRecords {
    /// Each entry with the index of the segment whose file table describes it.
    pub entries: Vec<(usize, StoredEntry)>,
    /// Each run with the index of its segment.
    pub runs: Vec<(usize, Run)>,
    pub deletes: Deletes,
    /// Each address with the index of the segment whose value objects it refers to.
    pub blocks: Vec<(usize, BlockAddress)>,
    /// The hashes of the key's rows in removed files. Unless a live row has the same one, the row
    /// was erased, and its copies in `blocks` must be purged.
    pub removed_row_hashes: Vec<u64>,
}

impl KeyRecords {
    pub fn record_count(&self) -> usize {
        self.count_entries() + self.count_deletes()
    }

    /// Includes the ranges of runs, and block addresses.
    pub fn count_entries(&self) -> usize {
        let range_counts = self.runs.iter().map(|(_, run)| run.range_count);
        self.entries.len() + range_counts.sum::<usize>() + self.blocks.len()
    }

    /// Replaces each run that satisfies `is_expanded` by its entries that overlap `range`.
    pub fn expand_runs(
        &mut self,
        range: OrderRange,
        is_expanded: impl Fn(&Run) -> bool,
        meter: &ProbeMeter,
    ) -> Result<()> {
        for (segment_index, run) in self.runs.extract_if(.., |(_, run)| is_expanded(run)) {
            let decoded = run.decode()?;
            for run_range in &decoded.ranges {
                if range.overlaps(&run_range.order_bounds) {
                    let entry = decoded.build_entry(run_range);
                    meter.charge_bytes(size_of::<StoredEntry>() + entry.count_heap_bytes())?;
                    self.entries.push((segment_index, entry.into()));
                }
            }
        }
        Ok(())
    }

    pub fn count_deletes(&self) -> usize {
        self.deletes.rows.len() + self.deletes.keys.len() + self.removed_row_hashes.len()
    }

    /// Writes the body of a key that has only `entry`.
    pub fn write_single_entry(output: &mut Vec<u8>, entry: &Entry, is_paged: bool) {
        output.write_flagged(1, false);
        EntryCodec::default().write_entry(output, entry, is_paged);
    }

    /// Sorts the entries and writes the body.
    pub fn write_body(&mut self, output: &mut Vec<u8>) {
        if !self
            .entries
            .is_sorted_by_key(|(_, stored)| get_sort_key(&stored.entry))
        {
            self.entries
                .sort_by_cached_key(|(_, stored)| get_sort_key(&stored.entry));
        }
        let has_included_records = !(self.blocks.is_empty() && self.removed_row_hashes.is_empty());
        let has_other_records = has_included_records || !self.deletes.is_empty();
        let has_runs = !self.runs.is_empty();
        output.write_flagged(self.entries.len() as u64, has_other_records || has_runs);
        if has_runs {
            self.runs
                .sort_by_key(|(_, run)| (run.file_id, run.rows.start));
            output.extend(RUN_MARKER);
            output.write_flagged(self.runs.len() as u64, has_other_records);
            write_runs(output, self.runs.iter().map(|(_, run)| run));
        }
        if has_included_records {
            output.extend(INCLUDED_MARKER);
            write_addresses(output, self.blocks.iter().map(|(_, address)| address));
            output.write_varint(self.removed_row_hashes.len() as u64);
            output.extend(
                self.removed_row_hashes
                    .iter()
                    .flat_map(|hash| hash.to_le_bytes()),
            );
        }
        if has_other_records {
            self.deletes.write(output);
        }
        write_groups(
            output,
            &self.entries,
            |(_, stored)| stored.entry.order_bounds,
            |codec, output, (_, stored)| codec.write_entry(output, &stored.entry, stored.is_paged),
        );
    }

    #[inline]
    pub fn has_only_entries(body: &[u8]) -> bool {
        body.first().is_none_or(|byte| byte & 1 == 0)
    }

    pub fn read_deletes(body: &[u8]) -> Result<Deletes> {
        let (mut records, meter) = (Self::default(), ProbeMeter::new(ProbeLimits::NONE));
        if !Self::has_only_entries(body) {
            let (range, share_bytes) = (OrderRange::ALL, Bytes::copy_from_slice);
            records.read_matching(body, share_bytes, 0, range, |_| false, &meter)?;
        }
        Ok(records.deletes)
    }

    /// Adds every record of `body`.
    pub fn read_body(&mut self, body: &[u8], segment_index: usize) -> Result<()> {
        let meter = ProbeMeter::new(ProbeLimits::NONE);
        let (range, share_bytes) = (OrderRange::ALL, Bytes::copy_from_slice);
        self.read_matching(body, share_bytes, segment_index, range, |_| true, &meter)
    }

    /// Adds all deletes of `body`, and the blocks, runs and entries of live files that overlap
    /// `range`. `share_bytes` returns a part of `body`.
    pub fn read_matching(
        &mut self,
        body: &[u8],
        share_bytes: impl Fn(&[u8]) -> Bytes,
        segment_index: usize,
        range: OrderRange,
        is_live: impl Fn(FileId) -> bool,
        meter: &ProbeMeter,
    ) -> Result<()> {
        let mut input = Decoder(body);
        let (entry_count, mut has_other_records) = input.read_flagged()?;
        if has_other_records && let Some(rest) = input.0.strip_prefix(&RUN_MARKER) {
            input.0 = rest;
            let run_count;
            (run_count, has_other_records) = input.read_flagged()?;
            read_runs(&mut input, run_count, |mut run, payload| {
                if range.overlaps(&run.order_bounds) && is_live(run.file_id) {
                    meter.charge_bytes(size_of::<Run>() + payload.len())?;
                    run.payload = share_bytes(payload);
                    self.runs.push((segment_index, run));
                }
                Ok(())
            })?;
        }
        if has_other_records {
            if let Some(rest) = input.0.strip_prefix(&INCLUDED_MARKER) {
                input.0 = rest;
                read_addresses(&mut input, |address| {
                    if range.overlaps(&address.order_bounds) {
                        meter.charge_bytes(size_of::<BlockAddress>())?;
                        self.blocks.push((segment_index, address));
                    }
                    Ok(())
                })?;
                for _ in 0..input.read_length()? {
                    self.removed_row_hashes.push(input.read_u64()?);
                }
            }
            self.deletes.extend_from_encoded(&mut input, meter)?;
        }
        let is_selected = |bounds: &OrderBounds| range.overlaps(bounds);
        for_each_group(input, entry_count, is_selected, |mut group| {
            let mut codec = EntryCodec::default();
            while !group.is_empty() {
                let stored = codec.read_entry(&mut group)?;
                if range.overlaps(&stored.entry.order_bounds) && is_live(stored.entry.file_id) {
                    meter
                        .charge_bytes(size_of::<StoredEntry>() + stored.entry.count_heap_bytes())?;
                    self.entries.push((segment_index, stored));
                }
            }
            Ok(())
        })
    }
}

/// Calls `read_group` for each group of `input` unless `is_selected` rejects its order bounds.
#[inline(always)]
pub(crate) fn for_each_group(
    mut input: Decoder,
    entry_count: u64,
    is_selected: impl Fn(&OrderBounds) -> bool,
    mut read_group: impl FnMut(Decoder) -> Result<()>,
) -> Result<()> {
    if entry_count <= GROUP_ENTRY_COUNT as u64 {
        return read_group(input);
    }
    while !input.is_empty() {
        let min = input.read_difference(0)?;
        let max = input.read_difference(min)?;
        let group = input.read_bytes()?;
        if is_selected(&OrderBounds {
            min: min as i64,
            max: max as i64,
            has_nulls: true,
        }) {
            read_group(Decoder(group))?;
        }
    }
    Ok(())
}

/// Writes sorted `entries`, in groups if they are many.
pub(crate) fn write_groups<T>(
    output: &mut Vec<u8>,
    entries: &[T],
    get_bounds: impl Fn(&T) -> OrderBounds,
    write_entry: impl Fn(&mut EntryCodec, &mut Vec<u8>, &T),
) {
    let write_group = |output: &mut Vec<u8>, group: &[T]| {
        let mut codec = EntryCodec::default();
        for entry in group {
            write_entry(&mut codec, output, entry);
        }
    };
    if entries.len() <= GROUP_ENTRY_COUNT {
        return write_group(output, entries);
    }
    let mut group_bytes = Vec::new();
    for group in entries.chunks(GROUP_ENTRY_COUNT) {
        let bounds = group
            .iter()
            .map(&get_bounds)
            .fold(OrderBounds::EMPTY, OrderBounds::union);
        output.write_difference(bounds.min as u64, 0);
        output.write_difference(bounds.max as u64, bounds.min as u64);
        group_bytes.clear();
        write_group(&mut group_bytes, group);
        output.write_bytes(&group_bytes);
    }
}
