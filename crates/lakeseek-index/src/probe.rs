//! Finds a key's live entries at one version in a set of segments.

use lakeseek_types::{FileId, Key, Location, OrderRange, ProbeHit, Version};
use roaring::RoaringTreemap;

use crate::entry_codec::{StoredEntry, get_first_row, get_sort_key};
use crate::error::{IndexError, Result};
use crate::file_cache::FileCache;
use crate::key_records::{Deletes, KeyRecords};
use crate::position::compute_position;
use crate::segment::Segment;

/// The ids of the files that are live at one version.
pub trait LiveFileSet: Sync {
    fn contains(&self, file_id: FileId) -> bool;
}

impl LiveFileSet for RoaringTreemap {
    fn contains(&self, file_id: FileId) -> bool {
        Self::contains(self, file_id)
    }
}

#[derive(Clone, Copy)]
pub struct ProbeQuery<'a> {
    pub key: &'a Key,
    pub range: OrderRange,
    pub version: Version,
    /// The ids of the files that are live at `version`.
    pub live_files: &'a dyn LiveFileSet,
}

/// Returns the matching entries with deletes applied, sorted by lowest order value, file id and row.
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
) -> Result<Vec<ProbeHit>> {
    let position = compute_position(query.key.as_bytes());
    let mut records = KeyRecords::default();
    attempt_all(
        segments.iter().enumerate(),
        |(segment_index, segment)| match segment.find_key(query.key.as_bytes(), position)? {
            Some(body) => records.read_matching(&body, segment_index, query.range, |file_id| {
                query.live_files.contains(file_id)
            }),
            None => Ok(()),
        },
    )?;
    let mut hits = Vec::with_capacity(records.entries.len());
    attempt_all(records.entries, |(segment_index, stored)| {
        hits.extend(resolve_entry(
            &segments[segment_index],
            cache,
            stored,
            &records.deletes,
            query.version,
        )?);
        Ok(())
    })?;
    hits.sort_unstable_by_key(|hit| get_sort_key(&hit.entry));
    Ok(hits)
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

/// Applies `deletes`, and attaches the file record and page directory if any row remains.
fn resolve_entry(
    segment: &Segment,
    cache: &FileCache,
    stored: StoredEntry,
    deletes: &Deletes,
    version: Version,
) -> Result<Option<ProbeHit>> {
    let StoredEntry {
        mut entry,
        is_paged,
    } = stored;
    deletes.remove_deleted_rows(&mut entry, version);
    if entry.rows.is_empty() {
        return Ok(None);
    }
    let file = cache.load_file(segment, entry.file_id)?;
    if deletes.is_key_deleted(&file, version) {
        return Ok(None);
    }
    if is_paged {
        entry.location =
            Location::Pages(cache.load_directory(segment, entry.file_id, get_first_row(&entry))?);
    }
    Ok(Some(ProbeHit { file, entry }))
}
