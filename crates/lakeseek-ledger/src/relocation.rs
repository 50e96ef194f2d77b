//! Follows a table whose files were copied to other paths, while its snapshots kept their ids.
//!
//! No commit leads from the old files to the copies, so the cursor's snapshot is read again. It passes
//! if it differs only in its paths. If it is unreadable, its files are derived from its child.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use lakeseek_source::{PathHash, TableError};
use roaring::RoaringTreemap;

use crate::commit::{AddedFile, FileChange, ParentFiles};
use crate::creation::read_cursor_again;
use crate::equality::is_equality;
use crate::files::{FileEntry, FileSet, FileUpdate, select_applied};
use crate::history::{Origin, SnapshotFiles, TableHistory, catch_unreadable};
use crate::{Hold, Ledger};

impl Ledger {
    /// Returns whether this ledger has or had one of the files of `other`.
    pub fn knows_any_file_of(&self, other: &Self) -> bool {
        let paths = HashSet::<_>::from_iter(self.files.iter_files().map(|it| it.path_hash));
        (other.files.iter_files())
            .any(|it| paths.contains(&it.path_hash) || self.known_paths.contains(it.path_hash))
    }

    /// `list_path` is what `table` now gives as the `SnapshotInfo::list_path` of the cursor.
    pub(crate) async fn follow_relocation(
        &mut self,
        table: &dyn TableHistory,
        list_path: Option<&String>,
    ) -> Result<Option<Hold>, TableError> {
        let Some((cursor, list_path)) = self.header.cursor.snapshot.zip(list_path) else {
            return Ok(None);
        };
        if table.reuses_snapshot_ids() || self.cursor_list_path.as_ref() == Some(list_path) {
            return Ok(None);
        }
        let snapshot_id = cursor.snapshot_id;
        let Ok(snapshot) = catch_unreadable(table.open_snapshot(snapshot_id).await)? else {
            return Ok(None);
        };
        if !self.has_groups(&*snapshot) {
            let (files, paths) = read_cursor_again(table, cursor).await?;
            if let Some(hold) = self.replace_files(snapshot_id, files, paths) {
                return Ok(Some(hold));
            }
        }
        self.cursor_list_path = Some(list_path.clone());
        Ok(None)
    }

    /// Returns whether `change`, which leads to the cursor's child `child_id`, keeps no group and has
    /// files of earlier commits that the cursor lacks.
    pub(crate) fn may_hide_relocation(&self, change: &FileChange, child_id: i64) -> bool {
        let mut counts = change.counts_by_origin.iter();
        change.update.removed_group_ids.len() == self.files.groups.len()
            && !change.removed_files.is_empty()
            && counts.any(|(origin, count)| {
                *count > 0 && matches!(origin, Origin::SnapshotId(id) if *id != child_id)
            })
    }

    /// As [`Self::follow_relocation`], for a cursor whose own snapshot may be unreadable.
    pub(crate) async fn follow_relocation_of_parent(
        &mut self,
        table: &dyn TableHistory,
        parent: &ParentFiles<'_>,
    ) -> Result<Option<Hold>, TableError> {
        let Some(cursor) = self
            .header
            .cursor
            .snapshot
            .filter(|_| !table.reuses_snapshot_ids())
        else {
            return Ok(None);
        };
        let snapshot = catch_unreadable(table.open_snapshot(cursor.snapshot_id).await)?;
        if snapshot.is_ok_and(|snapshot| self.has_groups(&*snapshot)) {
            return Ok(None);
        }
        let mut files = FileSet::default();
        let change = FileChange::load(&files, parent, table.get_file_reader()).await?;
        files.apply(&change.update);
        let new_paths = HashSet::<_>::from_iter(files.iter_files().map(|it| it.path_hash));
        if self
            .files
            .iter_files()
            .all(|it| new_paths.contains(&it.path_hash))
        {
            return Ok(None);
        }
        let paths = change.added_files.iter().flat_map(AddedFile::list_hashes);
        Ok(self.replace_files(cursor.snapshot_id, files, paths.collect()))
    }

    fn has_groups(&self, snapshot: &dyn SnapshotFiles) -> bool {
        let groups = snapshot.list_groups();
        groups.len() == self.files.groups.len()
            && (groups.iter()).all(|group| self.files.groups.contains_key(&group.id))
    }

    /// Makes `files` those of the cursor `snapshot_id`, and records `paths`, unless it returns a hold.
    fn replace_files(
        &mut self,
        snapshot_id: i64,
        files: FileSet,
        mut paths: Vec<PathHash>,
    ) -> Option<Hold> {
        let old_paths = HashSet::<_>::from_iter(self.files.iter_files().map(|it| it.path_hash));
        let is_removed = |file: &FileEntry| {
            !old_paths.contains(&file.path_hash) && self.known_paths.contains(file.path_hash)
        };
        let hasher = RandomState::new();
        if files.iter_files().any(is_removed)
            || hash_structure(&files, &hasher) != hash_structure(&self.files, &hasher)
        {
            if files.deletes.iter().any(|it| it.has_unknown_positions()) {
                return Some(Hold::UnreadableEvidence {
                    snapshot_id,
                    reason: "its files have moved, and a delete file is unreadable".into(),
                });
            }
            // The snapshot can expire, and that must not end the hold.
            let reason = format!(
                "the files of snapshot {snapshot_id} have moved, and have other rows or deletes \
                 than they had"
            );
            self.require_acceptance(reason.clone());
            return Some(Hold::AcceptanceRequired { reason });
        }
        paths.extend(old_paths);
        let update = FileUpdate {
            added_deletes: files.deletes.iter().cloned().collect(),
            added_groups: files.groups.into_iter().collect(),
            ..self.files.build_removal()
        };
        self.record_step(self.header.clone(), update, paths);
        None
    }
}

/// Hashes what a copy to other paths preserves: the sequence numbers of the equality deletes, and
/// those of the data files with their deleted positions.
fn hash_structure(files: &FileSet, hasher: &RandomState) -> u64 {
    let data_hashes = files.iter_files().map(|file| {
        let deletes = select_applied(files.deletes.iter_candidates(*file)).into_iter();
        let mut positions = deletes.map(|delete| delete.find_positions(file.path_hash));
        let positions = positions.try_fold(RoaringTreemap::new(), |all, more| Some(all | more?));
        hasher.hash_one((file.sequence_number, positions.map(Vec::from_iter)))
    });
    let deletes = files.deletes.iter().filter(|it| is_equality(it));
    let delete_hashes = deletes.map(|delete| hasher.hash_one(delete.entry.sequence_number));
    data_hashes.chain(delete_hashes).fold(0, u64::wrapping_add)
}
