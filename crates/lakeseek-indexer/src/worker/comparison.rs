//! Compares a data file that has no fingerprint with its entries, before a delete is resolved in it
//! or a purge indexes it again.
//!
//! Release 0.2.0 recorded no fingerprints, and a reconstructed tracker has none. But an entry has the
//! checksums of its row group, and the key of any live row leads to one.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use lakeseek_parquet::{FileScanner, StorageSource};
use lakeseek_source::{FileExtent, FileFingerprint, NewDeletes, TableReader};
use lakeseek_storage::Storage;
use lakeseek_types::{Key, KeyColumns, Location};
use roaring::RoaringTreemap;
use tokio::task::yield_now;

use super::fingerprint::{ContentHasher, has_checksums, list_ranges, read_etag_checksum};
use super::stored_entries::StoredEntries;
use super::withheld_rows::is_withheld;
use crate::error::TaskError;
use crate::tasks::batch::TaskContext;

/// Bounds the probes for one row group, and those for the deleted rows of one file.
const MAX_PROBED_KEY_COUNT: usize = 32;
/// Replaces it for a row group whose deleted rows are unknown.
const MAX_SAMPLED_KEY_COUNT: usize = 4096;

pub(super) enum Comparison {
    /// The deletes select the right entries. There is a fingerprint if the whole file was compared.
    Unchanged(Option<FileFingerprint>),
    /// Only indexing the file again is certain to apply the deletes.
    Inconclusive,
    Changed,
}

pub(super) struct FileComparer<'a> {
    pub storage: &'a Storage,
    pub reader: &'a TableReader,
    pub context: &'a TaskContext,
    pub entries: StoredEntries<'a>,
    pub deletes: &'a NewDeletes,
    /// The bounds of the keys whose rows have no entries.
    pub withheld_extents: &'a [FileExtent],
}

/// How much of a file is compared.
#[derive(PartialEq)]
pub(super) enum ComparisonScope {
    DeletedRows,
    AllRows,
    /// All rows, of which an unreadable delete may have removed any from the index. It has the
    /// positions that are known to be deleted, also by the copies of such deletes.
    UnknownDeletes(RoaringTreemap),
}

impl FileComparer<'_> {
    /// Fails with a [`TaskError`] if the file is unreadable, and with another error if the index is.
    /// Rows that earlier deletes have removed can look like a change, so the repetition of the task
    /// has all deletes of the file.
    pub async fn compare_file(&self, scope: ComparisonScope) -> anyhow::Result<Comparison> {
        if scope == ComparisonScope::DeletedRows && self.has_entries_of_deleted_rows().await? {
            return Ok(Comparison::Unchanged(None));
        }
        let (schema, scan) = (&self.context.schema, &self.deletes.scan);
        let describe = |error: anyhow::Error| TaskError::in_file(&scan.file.path, error);
        let etag_checksum = read_etag_checksum(self.storage, &scan.file).await;
        let deleted = self.reader.load_deleted_positions(schema, scan).await;
        let deleted = deleted.map_err(TaskError::from)?;
        let source = StorageSource::new(self.storage, &scan.file.path);
        let scanner = FileScanner::open(source, Some(scan.file.size_bytes)).await;
        let scanner = scanner.map_err(TaskError::from)?.with_raw_values();
        let projection = schema
            .plan_projection(
                &scanner.arrow_schema(),
                self.context.definition.key.field_ids(),
            )
            .map_err(|error| describe(error.into()))?;
        let mut row_groups = scanner
            .scan(projection.source_columns())
            .map_err(TaskError::from)?;
        let (mut hasher, mut is_conclusive) = (ContentHasher::new(&scanner), true);
        let copied_positions = match &scope {
            // A shorter file could have only deleted positions.
            ComparisonScope::UnknownDeletes(positions)
                if scanner.row_count() == scan.file.record_count =>
            {
                positions
            }
            _ => &RoaringTreemap::new(),
        };
        while let Some(group) = row_groups.next_row_group().await.map_err(TaskError::from)? {
            hasher.add_location(&group.location);
            let (mut live_keys, mut position) = (BTreeSet::new(), group.location.first_row());
            let (max_key_count, stride) = match scope {
                ComparisonScope::UnknownDeletes(_) => {
                    let stride = group
                        .location
                        .row_count()
                        .div_ceil(MAX_SAMPLED_KEY_COUNT as u64);
                    (MAX_SAMPLED_KEY_COUNT, stride)
                }
                _ => (MAX_PROBED_KEY_COUNT, 1),
            };
            let mut next_position = position;
            let (mut remaining_keys, mut is_deleted) = (BTreeSet::new(), true);
            for batch in group.batches {
                let batch = projection
                    .apply(
                        &batch.map_err(TaskError::from)?,
                        &scan.file.partition_values,
                    )
                    .map_err(|error| describe(error.into()))?;
                let keys =
                    KeyColumns::new(batch.columns()).map_err(|error| describe(error.into()))?;
                for row in 0..batch.num_rows() {
                    let may_be_live = !deleted.contains(position);
                    let is_remaining = may_be_live && !copied_positions.contains(position);
                    let is_sampled =
                        may_be_live && live_keys.len() < max_key_count && position >= next_position;
                    is_deleted &= !is_remaining;
                    // The sample can miss the few rows that the copies leave.
                    let is_added = is_remaining
                        && !copied_positions.is_empty()
                        && remaining_keys.len() < MAX_PROBED_KEY_COUNT;
                    if (is_sampled || is_added)
                        && let Some(key) = keys.get(row)
                        && !is_withheld(self.withheld_extents, self.context.definition.key, &key)
                    {
                        if is_sampled {
                            live_keys.insert(key);
                            next_position = position + stride;
                        } else {
                            remaining_keys.insert(key);
                        }
                    }
                    position += 1;
                }
            }
            live_keys.append(&mut remaining_keys);
            if is_deleted || live_keys.is_empty() {
                is_conclusive = false;
            } else if !self.has_indexed_bytes(&group.location, live_keys).await? {
                // With `UnknownDeletes`, deleted keys are indistinguishable from overwritten ones.
                return Ok(Comparison::Changed);
            }
            yield_now().await;
        }
        let fingerprint = FileFingerprint {
            content_checksum: hasher.into_checksum(),
            etag_checksum,
        };
        Ok(match is_conclusive {
            true => Comparison::Unchanged(Some(fingerprint)),
            false => Comparison::Inconclusive,
        })
    }

    /// Saves reading the whole file when a few keys are deleted by position, as in an erasure.
    async fn has_entries_of_deleted_rows(&self) -> anyhow::Result<bool> {
        if self
            .deletes
            .scan
            .deletes
            .iter()
            .any(|file| file.equality_field_ids().is_some())
        {
            return Ok(false);
        }
        let (schema, spec) = (&self.context.schema, self.context.definition.key);
        let positions = self.reader.load_new_positions(schema, self.deletes).await;
        let mut positions = positions.map_err(TaskError::from)?;
        let resolution = self.reader.resolve_row_deletes(schema, spec, self.deletes);
        let (mut batches, mut key_count) = (resolution.await.map_err(TaskError::from)?, 0);
        while let Some(rows_by_key) = batches.try_next().await.map_err(TaskError::from)? {
            key_count += rows_by_key.len();
            if key_count > MAX_PROBED_KEY_COUNT {
                return Ok(false);
            }
            for (key, rows) in rows_by_key {
                let entries = self.entries.list_entries(&key).await?;
                for row in rows.iter() {
                    if entries.iter().any(|entry| entry.rows.contains(row)) {
                        positions.remove(row);
                    }
                }
            }
        }
        Ok(positions.is_empty())
    }

    /// Returns whether an entry of one of `keys` has the checksums of the row group at `location`.
    async fn has_indexed_bytes(
        &self,
        location: &Location,
        keys: BTreeSet<Key>,
    ) -> anyhow::Result<bool> {
        for key in keys {
            let mut entries = self.entries.list_entries(&key).await?.into_iter();
            let Some(entry) = entries.find(|it| it.location.contains_row(location.first_row()))
            else {
                continue;
            };
            let ranges = list_ranges(&self.entries.resolve_location(entry.location).await?);
            if ranges == list_ranges(location) {
                return Ok(true);
            }
            // The range may span other row groups, or an earlier release may have divided it differently.
            let path = &self.deletes.scan.file.path;
            return Ok(has_checksums(self.storage, path, ranges).await?);
        }
        Ok(false)
    }
}
