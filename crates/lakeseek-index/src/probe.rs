//! Finds a key's live entries, or its included values, at one version in a set of segments.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use lakeseek_types::{
    Entry, FileId, FileRecord, Key, KeyDelete, Location, OrderRange, ProbeHit, RowDelete, Version,
};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::entry_codec::{StoredEntry, get_first_row, get_sort_key};
use crate::error::{IndexError, Result};
use crate::file_cache::FileCache;
use crate::included::{FoundRow, InlineRows, ValueBlock};
use crate::key_records::{Deletes, KeyRecords};
use crate::page_selection::{PageLimit, PageSelector, SkippedRows};
use crate::position::compute_position;
use crate::probe_meter::{ProbeLimits, ProbeMeter};
use crate::segment::Segment;
use crate::shared_directory::{is_directory_entry, is_directory_key, read_shared_directory};

/// A key block of the usual size exists only briefly, and is not charged.
const MAX_UNCHARGED_BLOCK_BYTES: usize = 64 << 10;

/// The ids of the files that are live at one version.
pub trait LiveFileSet: Sync {
    fn contains(&self, file_id: FileId) -> bool;
}

impl LiveFileSet for RoaringTreemap {
    fn contains(&self, file_id: FileId) -> bool {
        Self::contains(self, file_id)
    }
}

#[derive(Clone, Debug)]
pub enum ProbeTarget {
    /// Where the rows are in the data files. Blocks that have further rows are listed too.
    Entries,
    /// Like `Entries`, but the parts of runs that the page cannot need are only counted.
    Page(PageLimit),
    /// Where the included values are. This reads no file record.
    Values,
    /// Entries of exactly these rows, which are sorted by file id and position. Those that a merge
    /// has dropped or moved meanwhile may be omitted.
    Rows(Arc<[FoundRow]>),
    /// A hit without rows, whose location is the shared directory that the key names.
    Directory,
}

impl ProbeTarget {
    pub const ENTRIES: &Self = &Self::Entries;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProbeOutput {
    /// The entries with deletes applied, sorted by lowest order value, file id and row.
    pub hits: Vec<ProbeHit>,
    /// For [`ProbeTarget::Entries`], only the blocks with rows that `hits` lack.
    pub blocks: Vec<ValueBlock>,
    /// Of live files. Set only for [`ProbeTarget::Values`].
    pub inline_rows: Vec<InlineRows>,
    /// Those that apply to `blocks` and `inline_rows`, sorted by file id.
    pub row_deletes: Vec<RowDelete>,
    pub key_deletes: Vec<KeyDelete>,
    /// What [`ProbeTarget::Page`] has omitted from `hits`.
    #[serde(skip)]
    pub skipped: SkippedRows,
    /// About how much memory the other fields hold. It depends on what was cached.
    #[serde(skip)]
    pub memory_bytes: u64,
}

impl Hash for ProbeOutput {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.hits, &self.blocks, &self.inline_rows).hash(hasher);
        (&self.row_deletes, &self.key_deletes).hash(hasher);
    }
}

impl ProbeOutput {
    /// Returns the size of a copy that shares no file record, directory or object name.
    pub fn count_copy_bytes(&self) -> u64 {
        let hits = self.hits.iter().map(|ProbeHit { file, entry }| {
            let heap_bytes = entry.count_heap_bytes() + entry.location.count_heap_bytes();
            size_of::<ProbeHit>() + file.count_memory_bytes() + heap_bytes
        });
        let blocks = self
            .blocks
            .iter()
            .map(|block| size_of_val(block) + block.object_name.len());
        let inline_rows = self.inline_rows.iter().map(|inline| {
            size_of_val(inline) + size_of_val(inline.rows.runs()) + inline.values.len()
        });
        let row_deletes = self
            .row_deletes
            .iter()
            .map(|delete| size_of_val(delete) + size_of_val(delete.rows.runs()));
        let sizes = hits.chain(blocks).chain(inline_rows).chain(row_deletes);
        (sizes.sum::<usize>() + size_of_val(&self.key_deletes[..])) as u64
    }
}

#[derive(Clone, Copy)]
pub struct ProbeQuery<'a> {
    pub target: &'a ProbeTarget,
    pub key: &'a Key,
    pub range: OrderRange,
    pub version: Version,
    /// The ids of the files that are live at `version`.
    pub live_files: &'a dyn LiveFileSet,
    pub limits: ProbeLimits<'a>,
}

/// Returns the records of `query.target` that overlap `query.range`.
///
/// `segments` must hold every delta up to `query.version` exactly once, and none may have been
/// merged with a floor above it. They may also hold deltas of later versions.
///
/// After `IndexError::NotFetched` the probe still attempts every read that does not depend on the
/// missing bytes, so partial sources learn all the ranges of one round at once.
pub fn probe_segments(
    segments: &[Segment],
    cache: &FileCache,
    query: ProbeQuery,
) -> Result<ProbeOutput> {
    let probe = Probe {
        segments,
        cache,
        query,
        meter: ProbeMeter::new(query.limits),
    };
    let mut output = match query.target {
        ProbeTarget::Entries => probe.list_entries(None)?,
        ProbeTarget::Page(limit) => probe.list_entries(Some(*limit))?,
        ProbeTarget::Values => probe.list_values()?,
        ProbeTarget::Rows(rows) => probe.locate_rows(rows)?,
        ProbeTarget::Directory => probe.find_shared_directory()?,
    };
    sort_hits(&mut output.hits);
    output.memory_bytes = probe.meter.get_used_bytes();
    Ok(output)
}

/// Sorts by lowest order value, file id and row.
pub fn sort_hits(hits: &mut [ProbeHit]) {
    hits.sort_unstable_by_key(|hit| get_sort_key(&hit.entry));
}

struct Probe<'a> {
    segments: &'a [Segment],
    cache: &'a FileCache,
    query: ProbeQuery<'a>,
    meter: ProbeMeter<'a>,
}

impl Probe<'_> {
    fn read_records(&self) -> Result<KeyRecords> {
        let query = self.query;
        self.read_matching(query.range, |file_id| query.live_files.contains(file_id))
    }

    /// Adds the entries that overlap the range only once `records.deletes` have widened their
    /// bounds. A merge then does not change the probe's result, which would end cursors.
    fn add_widened_entries(&self, records: &mut KeyRecords) -> Result<()> {
        let (query, deletes) = (self.query, &records.deletes);
        if query.range == OrderRange::ALL || deletes.rows.is_empty() {
            return Ok(());
        }
        let has_deletes = |file_id| {
            let found = deletes
                .rows
                .binary_search_by_key(&file_id, |delete| delete.file_id);
            found.is_ok() && query.live_files.contains(file_id)
        };
        let mut candidates = self.read_matching(OrderRange::ALL, has_deletes)?;
        let loses_rows = |run: &_| deletes.has_rows_of_run(run);
        candidates.expand_runs(OrderRange::ALL, loses_rows, &self.meter)?;
        for (index, mut stored) in candidates.entries {
            let was_found = query.range.overlaps(&stored.entry.order_bounds);
            deletes.remove_deleted_rows(&mut stored.entry, query.version);
            if !was_found && query.range.overlaps(&stored.entry.order_bounds) {
                records.entries.push((index, stored));
            }
        }
        Ok(())
    }

    fn read_matching(
        &self,
        range: OrderRange,
        has_file: impl Fn(FileId) -> bool,
    ) -> Result<KeyRecords> {
        let (query, meter) = (self.query, &self.meter);
        let position = compute_position(query.key.as_bytes());
        let mut records = KeyRecords::default();
        attempt_all(self.segments.iter().enumerate(), |(index, segment)| {
            let Some(block_index) = segment.find_key_block(position) else {
                return Ok(());
            };
            let block_bytes = segment.measure_key_block(block_index);
            let charged_bytes = block_bytes.saturating_sub(MAX_UNCHARGED_BLOCK_BYTES);
            meter.charge_bytes(charged_bytes)?;
            if let Some(body) = segment.read_key_body(query.key.as_bytes(), block_index)? {
                let share_bytes = |bytes: &[u8]| body.slice_ref(bytes);
                records.read_matching(&body, share_bytes, index, range, &has_file, meter)?;
            }
            meter.release_bytes(charged_bytes);
            Ok(())
        })?;
        if is_directory_key(query.key) {
            let is_for_directory = matches!(query.target, ProbeTarget::Directory);
            records
                .entries
                .retain(|(_, stored)| is_directory_entry(&stored.entry) == is_for_directory);
        }
        Ok(records)
    }

    fn find_shared_directory(&self) -> Result<ProbeOutput> {
        let mut output = ProbeOutput::default();
        if let Some((index, StoredEntry { entry, .. })) = self.read_records()?.entries.pop() {
            let location = read_shared_directory(&entry)?;
            self.meter.charge_bytes(location.count_heap_bytes())?;
            output.hits.push(ProbeHit {
                file: self
                    .cache
                    .load_file(&self.segments[index], entry.file_id, &self.meter)?,
                entry: Entry::new(entry.file_id, location),
            });
        }
        Ok(output)
    }

    fn list_entries(&self, limit: Option<PageLimit>) -> Result<ProbeOutput> {
        let mut records = self.read_records()?;
        let deletes = std::mem::take(&mut records.deletes);
        let is_expanded = |run: &_| limit.is_none() || deletes.has_rows_of_run(run);
        records.expand_runs(self.query.range, is_expanded, &self.meter)?;
        records.deletes = deletes;
        self.add_widened_entries(&mut records)?;
        let entry_count = records.entries.len();
        self.meter
            .charge_bytes(entry_count * size_of::<ProbeHit>())?;
        let mut hits = Vec::with_capacity(entry_count);
        let mut runs = Vec::with_capacity(records.runs.len());
        let entry_result = attempt_all(std::mem::take(&mut records.entries), |(index, stored)| {
            hits.extend(self.resolve_entry(&self.segments[index], stored, &records.deletes)?);
            Ok(())
        });
        attempt_all(std::mem::take(&mut records.runs), |(index, run)| {
            let file = self.load_live_file(&self.segments[index], run.file_id, &records.deletes)?;
            runs.extend(file.map(|file| (file, run)));
            Ok(())
        })
        .and(entry_result)?;
        let mut skipped = SkippedRows::default();
        if let Some(limit) = limit {
            let selector = PageSelector::new(limit, self.query.range, &mut hits, &self.meter);
            skipped = selector.add_runs(runs)?;
        }
        self.meter
            .release_bytes(entry_count * size_of::<StoredEntry>());
        records
            .blocks
            .retain(|(_, address)| address.has_block_only_rows);
        let output = match records.blocks.is_empty() {
            true => ProbeOutput::default(),
            false => self.list_blocks(records)?,
        };
        Ok(ProbeOutput {
            hits,
            skipped,
            ..output
        })
    }

    fn list_values(&self) -> Result<ProbeOutput> {
        let mut records = self.read_records()?;
        let entries = std::mem::take(&mut records.entries).into_iter();
        let to_inline_rows = |entry: Entry| InlineRows {
            file_id: entry.file_id,
            rows: entry.rows,
            values: entry.covering_rows,
        };
        Ok(ProbeOutput {
            inline_rows: entries
                .map(|(_, stored)| stored.entry)
                .filter(Entry::has_included_values)
                .map(to_inline_rows)
                .collect(),
            ..self.list_blocks(records)?
        })
    }

    /// Returns the blocks of `records`, and the deletes that are in force.
    fn list_blocks(&self, records: KeyRecords) -> Result<ProbeOutput> {
        let Deletes { mut rows, mut keys } = records.deletes;
        rows.retain(|delete| delete.version <= self.query.version);
        keys.retain(|delete| delete.version <= self.query.version);
        self.meter
            .charge_bytes(records.blocks.len() * size_of::<ValueBlock>())?;
        Ok(ProbeOutput {
            blocks: records
                .blocks
                .iter()
                .map(|(index, address)| address.resolve(self.segments[*index].value_objects()))
                .collect::<Result<_>>()?,
            row_deletes: rows,
            key_deletes: keys,
            ..ProbeOutput::default()
        })
    }

    /// Applies `deletes`, and attaches the file record and page directory if any row remains.
    fn resolve_entry(
        &self,
        segment: &Segment,
        mut stored: StoredEntry,
        deletes: &Deletes,
    ) -> Result<Option<ProbeHit>> {
        let (cache, version) = (self.cache, self.query.version);
        deletes.remove_deleted_rows(&mut stored.entry, version);
        if stored.entry.has_included_values() {
            stored.drop_included_values(self.query.range)?;
        }
        let mut entry = stored.entry;
        if entry.rows.is_empty() {
            return Ok(None);
        }
        let Some(file) = self.load_live_file(segment, entry.file_id, deletes)? else {
            return Ok(None);
        };
        if stored.is_paged {
            let row = get_first_row(&entry);
            entry.location = cache.load_directory(segment, entry.file_id, row, &self.meter)?;
        }
        Ok(Some(ProbeHit { file, entry }))
    }

    /// Returns `None` if `deletes` remove all of the key's rows from the file.
    fn load_live_file(
        &self,
        segment: &Segment,
        file_id: FileId,
        deletes: &Deletes,
    ) -> Result<Option<Arc<FileRecord>>> {
        let file = self.cache.load_file(segment, file_id, &self.meter)?;
        Ok((!deletes.is_key_deleted(&file, self.query.version)).then_some(file))
    }

    /// Returns an entry for each row group that has any of `rows`.
    fn locate_rows(&self, rows: &[FoundRow]) -> Result<ProbeOutput> {
        let mut known_groups = Vec::new();
        if rows.iter().any(|row| row.row_group.is_none()) {
            let entries = self.read_records()?.entries.into_iter();
            known_groups.extend(entries.filter_map(|(_, StoredEntry { entry, is_paged })| {
                (!is_paged).then_some((entry.file_id, entry.location))
            }));
            known_groups.sort_by_key(|(file_id, location)| (*file_id, location.first_row()));
        }
        let (mut hits, mut missing_file_id) = (Vec::<ProbeHit>::new(), None);
        attempt_all(rows, |row| {
            let is_in_last_hit = hits.last().is_some_and(|ProbeHit { entry, .. }| {
                entry.file_id == row.file_id && entry.location.contains_row(row.position)
            });
            if !is_in_last_hit {
                if missing_file_id == Some(row.file_id) {
                    return Ok(());
                }
                let file = self.find_file(row.file_id);
                missing_file_id = (!matches!(file, Ok(Some(_)))).then_some(row.file_id);
                let Some((file, location)) = file?.zip(self.find_location(row, &known_groups)?)
                else {
                    return Ok(());
                };
                self.meter.charge_bytes(size_of::<ProbeHit>())?;
                let entry = Entry::new(row.file_id, location);
                hits.push(ProbeHit { file, entry });
            }
            let (entry, run) = (
                &mut hits.last_mut().expect("the row has a hit").entry,
                row.position..row.position + 1,
            );
            if entry
                .rows
                .runs()
                .last()
                .is_some_and(|last| last.end > run.start)
            {
                return Err(IndexError::Corrupt("a row is stored twice"));
            }
            self.meter.charge_bytes(size_of_val(&run))?;
            entry.rows.push_run(run);
            entry.order_bounds.insert(row.order_value);
            Ok(())
        })?;
        Ok(ProbeOutput {
            hits,
            ..ProbeOutput::default()
        })
    }

    fn find_file(&self, file_id: FileId) -> Result<Option<Arc<FileRecord>>> {
        self.search_segments(|segment| self.cache.load_file(segment, file_id, &self.meter))
    }

    /// `known_groups` are the sorted locations that the key's entries hold.
    fn find_location(
        &self,
        row: &FoundRow,
        known_groups: &[(FileId, Location)],
    ) -> Result<Option<Location>> {
        let (file_id, position) = (row.file_id, row.position);
        let earlier_count = known_groups
            .partition_point(|(id, location)| (*id, location.first_row()) <= (file_id, position));
        match (&row.row_group, known_groups[..earlier_count].last()) {
            (Some(group), _) => Ok(Some(Location::RowGroup(group.clone()))),
            (_, Some((id, location))) if *id == file_id && location.contains_row(position) => {
                Ok(Some(location.clone()))
            }
            _ => self.search_segments(|segment| {
                self.cache
                    .load_directory(segment, file_id, position, &self.meter)
            }),
        }
    }

    /// Returns what `load` gives for any segment whose file table has the item.
    fn search_segments<T>(&self, load: impl Fn(&Segment) -> Result<T>) -> Result<Option<T>> {
        let mut result = Ok(None);
        for segment in self.segments {
            match load(segment) {
                Err(IndexError::MissingFile(_)) => {}
                Err(IndexError::NotFetched) => result = Err(IndexError::NotFetched),
                other => return other.map(Some),
            }
        }
        result
    }
}

/// Like `try_for_each`, but `NotFetched` is returned only after every item was attempted.
fn attempt_all<T>(
    items: impl IntoIterator<Item = T>,
    mut operation: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let mut result = Ok(());
    for item in items {
        match operation(item) {
            Err(IndexError::NotFetched) => result = Err(IndexError::NotFetched),
            other => other?,
        }
    }
    result
}
