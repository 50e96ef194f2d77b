//! Decides what to do with an indexed file whose deletes changed.
//!
//! The index can only remove rows from a file id. So if a delete stops applying, the file keeps its
//! id only when the remaining position deletes are shown to remove all of the same rows, as they do
//! when a deletion vector replaces another or position delete files are compacted.

use std::collections::HashSet;
use std::sync::Arc;

use lakeseek_types::KeySpec;

use super::delete_index::DeleteIndex;
use super::state::TrackedDelete;
use crate::manifest::ManifestEntry;
use crate::{DeleteFile, FileScan, NewDeletes, TableError, TableReader};

pub(super) enum FileAction {
    Keep,
    ResolveDeletes(NewDeletes),
    Reindex,
}

pub(super) struct RetainedFilePlanner<'a> {
    pub reader: &'a TableReader,
    pub previous: DeleteIndex<'a>,
    pub current: DeleteIndex<'a>,
    /// The differences between those two. Every equality delete of an upsert table applies to every
    /// older file, so a commit must not compare all of them for each file.
    pub added: DeleteIndex<'a>,
    pub removed: DeleteIndex<'a>,
    pub key: KeySpec,
}

impl RetainedFilePlanner<'_> {
    pub async fn plan_action(&self, entry: &ManifestEntry) -> Result<FileAction, TableError> {
        let file = &entry.file;
        // Another manifest can still list a removed delete.
        let is_dropped = |delete: &TrackedDelete| {
            (self.current.iter_equality_deletes(file)).all(|live| live.file != delete.file)
        };
        if self.removed.iter_equality_deletes(file).any(is_dropped) {
            return Ok(FileAction::Reindex);
        }
        let (previous, current) = (
            self.previous.find_position_deletes(file),
            self.current.find_position_deletes(file),
        );
        let mut added = subtract_deletes(&current, &previous);
        added.extend(self.added.iter_equality_deletes(file));
        added.retain(|delete| !delete.file.is_key_delete(self.key));
        let mut deletes = list_files(&added);
        let dropped_deletes = list_files(&subtract_deletes(&previous, &current));

        let mut replaced_deletes = Vec::new();
        if !dropped_deletes.is_empty() {
            let current_deletes = list_files(&current);
            let (dropped, remaining) = futures::try_join!(
                self.reader.load_readable_positions(file, &dropped_deletes),
                self.reader.load_readable_positions(file, &current_deletes),
            )?;
            if !dropped.failures.is_empty() || !dropped.positions.is_subset(&remaining.positions) {
                return Ok(FileAction::Reindex);
            }
            if remaining.failures.is_empty() && dropped.positions.len() == remaining.positions.len()
            {
                deletes.retain(|delete| delete.equality_field_ids().is_some());
            } else {
                replaced_deletes = dropped_deletes;
            }
        }
        if deletes.is_empty() {
            return Ok(FileAction::Keep);
        }
        let file = file.clone();
        let action = FileAction::ResolveDeletes(NewDeletes {
            replaced_deletes,
            ..FileScan { file, deletes }.into()
        });
        Ok(action)
    }

    /// Returns every delete of an indexed file that `LoadKeyDeletes` tasks do not cover.
    pub fn list_row_deletes(&self, entry: &ManifestEntry) -> NewDeletes {
        let mut scan = self.build_scan(entry);
        scan.deletes
            .retain(|delete| !delete.is_key_delete(self.key));
        scan.into()
    }

    /// Returns the file with all deletes that can remove its rows in the new snapshot.
    pub fn build_scan(&self, entry: &ManifestEntry) -> FileScan {
        FileScan {
            file: entry.file.clone(),
            deletes: list_files(&self.current.find_deletes(&entry.file)),
        }
    }
}

fn subtract_deletes<'a>(
    deletes: &[&'a TrackedDelete],
    excluded: &[&TrackedDelete],
) -> Vec<&'a TrackedDelete> {
    let excluded: HashSet<_> = excluded.iter().map(|delete| &delete.file).collect();
    deletes
        .iter()
        .copied()
        .filter(|delete| !excluded.contains(&delete.file))
        .collect()
}

pub(super) fn list_files(deletes: &[&TrackedDelete]) -> Vec<Arc<DeleteFile>> {
    deletes.iter().map(|delete| delete.file.clone()).collect()
}
