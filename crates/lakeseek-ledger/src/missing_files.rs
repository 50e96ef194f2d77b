//! Decides what a missing file means, and defers the checks that later commits can complete.
//!
//! Maintenance can delete a file just after the table was loaded. So a file counts as lost only if a
//! load that began after its failed read still needs it.
//!
//! A commit with a deferred check passes tentatively. Unless a later commit of the same replay
//! completes that check, the ledger returns to its state before that commit.

use std::collections::{BTreeMap, HashSet};

use futures::TryStreamExt;
use lakeseek_source::TableError;
use roaring::RoaringTreemap;

use crate::check::Restoration;
use crate::commit::Commit;
use crate::equality::is_equality;
use crate::files::{EntryPool, FileEntry};
use crate::history::{ListedKind, TableHistory};
use crate::{Hold, Ledger};

/// A check that lacks a file.
#[derive(Clone)]
pub(crate) enum Deferral {
    /// The age of a lost data file is unknown. That is harmless if the file leaves the table, and no
    /// commit has rewritten rows of it.
    Age,
    /// A vacuumed deletion vector has more positions than the one that it replaces. The next readable
    /// vector must have the `positions` of the last readable one.
    Vector {
        entry: FileEntry,
        path: String,
        positions: RoaringTreemap,
    },
}

#[derive(Clone)]
pub(crate) struct DeferredChecks {
    /// The ledger before the first tentative commit.
    checked: Ledger,
    /// By the entry of the missing file. It is not empty.
    by_entry: BTreeMap<FileEntry, (Deferral, Hold)>,
}

/// Undoes the tentative commits of its ledger when it is dropped, also by a cancellation.
pub(crate) struct TentativeReplay<'a>(pub &'a mut Ledger);

impl Drop for TentativeReplay<'_> {
    fn drop(&mut self) {
        if let Some(deferred) = self.0.deferred_checks.take() {
            *self.0 = deferred.checked;
        }
    }
}

impl Ledger {
    /// Returns the positions that the missing vector `entry` is taken to have.
    pub(crate) fn find_deferred_positions(&self, entry: &FileEntry) -> Option<&RoaringTreemap> {
        match self.deferred_checks.as_ref()?.by_entry.get(entry)? {
            (Deferral::Vector { positions, .. }, _) => Some(positions),
            (Deferral::Age, _) => None,
        }
    }

    /// Returns the hold of a lost data file of unknown age whose rows `commit` may have rewritten.
    pub(crate) fn find_rewritten_lost_file(&self, commit: &Commit) -> Option<Hold> {
        let (change, deferred) = (&commit.change, self.deferred_checks.as_ref()?);
        if change.added_files.is_empty() {
            return None;
        }
        let readded = change.added_files.iter().flat_map(|it| &it.live_entries);
        let moved = HashSet::<_>::from_iter(change.removed_files.iter().chain(readded));
        let deletes = &change.added_deletes;
        let may_rewrite_any = !commit.gap.is_empty() || deletes.iter().any(|it| is_equality(it));
        let mut checks = deferred.by_entry.iter();
        let (_, (_, hold)) = checks.find(|(entry, (deferral, _))| {
            matches!(deferral, Deferral::Age)
                && (may_rewrite_any
                    || moved.contains(entry)
                    || deletes.iter_candidates(**entry).next().is_some())
        })?;
        Some(hold.clone())
    }

    /// Call it just before `commit`, which has passed but for `restorations`, becomes the cursor.
    pub(crate) fn update_deferred_checks(
        &mut self,
        commit: &Commit,
        restorations: Vec<Restoration>,
    ) {
        let (checked, mut by_entry) = match self.deferred_checks.take() {
            Some(deferred) => (deferred.checked, deferred.by_entry),
            None if restorations.is_empty() => return,
            None => (self.clone(), BTreeMap::new()),
        };
        let change = &commit.change;
        let mut removed = EntryPool::new(change.removed_files.iter().copied());
        let live = (self.files).find_files(&by_entry.keys().map(|it| it.path_hash).collect());
        by_entry.retain(|entry, (deferral, _)| match deferral {
            // A file can be listed several times.
            Deferral::Age => (live.get(&entry.path_hash).into_iter().flatten())
                .any(|file| file == entry && !removed.take_entry(*file)),
            Deferral::Vector { .. } => !change.update.dropped_deletes.contains(entry),
        });
        by_entry.extend(restorations.into_iter().filter_map(|restoration| {
            let deferral = restoration.deferral?;
            let entry = match deferral {
                Deferral::Age => restoration.file,
                Deferral::Vector { entry, .. } => entry,
            };
            Some((entry, (deferral, restoration.hold)))
        }));
        self.deferred_checks =
            (!by_entry.is_empty()).then(|| Box::new(DeferredChecks { checked, by_entry }));
    }

    /// Returns the hold for the checks that remain deferred. Fails if a `VACUUM` that followed the load
    /// of `table` explains them all, because the next load then completes them.
    pub(crate) async fn find_deferred_hold(
        &self,
        table: &dyn TableHistory,
    ) -> Result<Option<Hold>, TableError> {
        let Some(deferred) = &self.deferred_checks else {
            return Ok(None);
        };
        let checks = deferred.by_entry.values();
        let vector_paths = checks.clone().map(|(deferral, _)| match deferral {
            Deferral::Vector { path, .. } => Some(path.as_str()),
            Deferral::Age => None,
        });
        if let Some(paths) = vector_paths.collect::<Option<HashSet<_>>>()
            && let Some(&path) = paths.iter().min()
            && !self.header.is_held
            && let Some(later) = table.reload_table().await?
            && !has_any_live_file(&*later, &paths).await?
        {
            let error = lakeseek_storage::StorageError::NotFound { url: path.into() };
            return Err(TableError::storage(path, error));
        }
        Ok(checks.map(|(_, hold)| hold.clone()).next())
    }
}

/// Returns whether both `table` and a new load of it retain the files of one of `snapshot_ids`.
pub(crate) async fn confirm_retention(
    table: &dyn TableHistory,
    snapshot_ids: &[i64],
) -> Result<bool, TableError> {
    let retains_any =
        |table: &dyn TableHistory| snapshot_ids.iter().any(|id| table.retains_files(*id));
    Ok(
        retains_any(table)
            && (table.reload_table().await?).is_none_or(|later| retains_any(&*later)),
    )
}

/// Returns whether the head of `table` has a data file or delete file with one of `paths`.
pub(crate) async fn has_any_live_file(
    table: &dyn TableHistory,
    paths: &HashSet<&str>,
) -> Result<bool, TableError> {
    let Some(head) = table.get_head().snapshot else {
        return Ok(false);
    };
    let snapshot = table.open_snapshot(head.snapshot_id).await?;
    let mut groups = snapshot.read_groups(snapshot.list_groups().iter().map(|it| it.id).collect());
    while let Some((_, files)) = groups.try_next().await? {
        if files
            .iter()
            .filter(|it| !it.is_removed)
            .any(|it| match &it.kind {
                ListedKind::Data(file) => paths.contains(&*file.path),
                ListedKind::Delete { file, .. } => paths.contains(&*file.path),
            })
        {
            return Ok(true);
        }
    }
    Ok(false)
}
