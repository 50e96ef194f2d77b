//! Finds the keys whose rows may return if the head of a table is accepted.
//!
//! Any commit can copy a restored row, even an append. So a key is listed if one of the changes since
//! the cursor has restored a row of it, and the head has a row of it that the cursor lacks. A restored
//! file also has rows that a rewrite had only moved. They are cancelled against the rows of the files
//! that it replaces. `restored_keys` reads the rows.

use std::collections::{HashMap, HashSet};

use lakeseek_source::{DeleteGroups, FileScan, ListedScan, SnapshotPosition, TableError};
use roaring::RoaringTreemap;

use crate::catalog_commits::{CatalogHistory, find_appended_copies};
use crate::check::find_restorations;
use crate::commit::{FileChange, read_data_files, read_deletes};
use crate::copied_rows::{CopyEvidence, Span, find_copied_rows};
use crate::equality::is_equality;
use crate::files::{FileEntry, FileSet, select_applied};
use crate::history::{SnapshotFiles, TableHistory, catch_unreadable};
use crate::plan::{Base, PlannedCommit, load_history_since, plan_commits};
use crate::row_comparison::FileRows;
use crate::{Head, Ledger};

/// The rows that may return with an acceptance.
#[derive(Default)]
pub struct RestoredRows {
    /// The rows that the head has, and the cursor lacks.
    pub new_rows: RowDifference,
    /// The rows that each change since the cursor may have restored. `None` if they are unknown.
    pub restorations: Option<Vec<RowDifference>>,
    /// The commits since the first restoration that both remove and add rows, in order.
    pub(crate) updates: Vec<ChangedFiles>,
}

/// The data files in which a commit changes rows.
#[derive(Default)]
pub(crate) struct ChangedFiles {
    pub removed: Vec<FileRows>,
    pub added: Vec<FileRows>,
    /// Files that remain, each with only the deletes that the commit adds.
    pub new_deletes: Vec<FileScan>,
}

/// A state of the table, and what the change to it does.
struct ReplayedState {
    snapshot_id: i64,
    /// The rows that it may have restored.
    restored: Option<RowDifference>,
    /// Present if it follows a restoration, and may update rows.
    update: Option<ChangedFiles>,
    /// The files to which it has restored or moved rows that may be restored ones.
    traced_files: Vec<FileEntry>,
}

/// Rows that a snapshot has, and an earlier one lacks.
#[derive(Default)]
pub struct RowDifference {
    /// Each has the positions of those rows, unless any of its live rows may be one.
    pub files: Vec<FileRows>,
    /// The files that only the earlier snapshot has, if it is readable.
    pub(crate) replaced_files: Vec<FileRows>,
}

impl Ledger {
    /// Call it after [`Self::advance`], which passes the commits that restore nothing.
    pub async fn find_restored_rows(
        &self,
        table: &dyn TableHistory,
    ) -> Result<RestoredRows, TableError> {
        let head = table.get_head();
        let Some(position) = head.snapshot else {
            return Ok(RestoredRows::default());
        };
        let mut ledger = self.copy_for_table(&head);
        let is_replayable = !self.is_retired(&head.table_id)
            && self.header.has_checked_cursor()
            && ledger.compare_cursor(table, true).await?.is_none();
        let mut updates = Vec::new();
        let restorations = match is_replayable {
            true => {
                let states = ledger.clone().list_restorations(table, &head).await?;
                let restorations = states.into_iter().filter_map(|state| {
                    updates.extend(state.update);
                    state.restored
                });
                Some(restorations.collect())
            }
            false => None,
        };
        Ok(RestoredRows {
            new_rows: ledger
                .force_cursor(table, position, None, None)
                .await?
                .restored
                .unwrap_or_default(),
            restorations,
            updates,
        })
    }

    /// Returns whether the head of `table` follows the state `reviewed_id`, and no change since that
    /// state may have restored a row. Call it after [`Self::advance`].
    pub async fn is_review_current(
        &self,
        table: &dyn TableHistory,
        reviewed_id: i64,
    ) -> Result<bool, TableError> {
        let head = table.get_head();
        if head
            .snapshot
            .is_some_and(|it| it.snapshot_id == reviewed_id)
        {
            return Ok(true);
        }
        let ledger = self.copy_for_table(&head);
        let cursor_id = ledger.header.cursor.snapshot.map(|it| it.snapshot_id);
        let mut is_current = cursor_id == Some(reviewed_id);
        for state in ledger.list_restorations(table, &head).await? {
            is_current = state.snapshot_id == reviewed_id || is_current && state.restored.is_none();
        }
        Ok(is_current)
    }

    fn copy_for_table(&self, head: &Head) -> Self {
        let mut ledger = self.clone();
        if head.table_id != ledger.header.cursor.table_id {
            ledger.start_table(head.table_id.clone());
        }
        ledger
    }

    /// Moves the cursor through every readable state up to `head`, whether or not it passes. Returns
    /// those states, except the ones that a rollback to an earlier one of them has undone.
    async fn list_restorations(
        mut self,
        table: &dyn TableHistory,
        head: &Head,
    ) -> Result<Vec<ReplayedState>, TableError> {
        let history = load_history_since(table, &self.header, head).await?;
        let commits = plan_commits(&self.header, head, &history, true).commits;
        // Each state, with the commits from it on if the one before it is its parent.
        let mut states = Vec::new();
        for (index, commit) in commits.iter().enumerate() {
            if let Base::Snapshot(base_id) = commit.base {
                states.push((history.snapshots[&base_id].position, None));
            }
            let remaining = (commit.base != Base::Unchecked).then_some(&commits[index..]);
            states.push((commit.snapshot.position, remaining));
        }
        states.extend(head.snapshot.map(|position| (position, None)));
        let (mut restorations, mut is_previous_readable) = (Vec::<ReplayedState>::new(), true);
        let cursor = self.header.cursor.snapshot;
        let mut traced_files = HashSet::new();
        let (mut states, catalog_history) = (states.into_iter(), &CatalogHistory::new());
        while let Some((position, remaining)) = states.next() {
            let lists_update = restorations.iter().any(|it| it.restored.is_some());
            let state = catch_unreadable(
                self.force_cursor(
                    table,
                    position,
                    remaining
                        .filter(|_| is_previous_readable)
                        .zip(Some(catalog_history)),
                    lists_update.then_some(&traced_files),
                )
                .await,
            )?;
            is_previous_readable = state.is_ok();
            if let Ok(state) = state {
                if state.snapshot_id != position.snapshot_id {
                    states.find(|it| it.0.snapshot_id == state.snapshot_id);
                } else if remaining.is_none() {
                    let mut ids = restorations.iter().map(|it| it.snapshot_id);
                    let visited = ids.rposition(|id| id == position.snapshot_id);
                    let kept_count = visited.map(|index| index + 1);
                    let kept_count = kept_count.or((Some(position) == cursor).then_some(0));
                    restorations.truncate(kept_count.unwrap_or(usize::MAX));
                }
                traced_files.extend(&state.traced_files);
                restorations.push(state);
            }
            self.take_change();
        }
        Ok(restorations)
    }

    /// Makes `position` the cursor, and returns that state. Its restored rows include those of
    /// all new files, unless the commit has copied no deleted row. If the cursor is its parent,
    /// `remaining` has the commits from it on. One of those that may append its deleted rows takes its
    /// place. `traced_files` are those of the earlier states, if one of them has restored rows.
    async fn force_cursor(
        &mut self,
        table: &dyn TableHistory,
        position: SnapshotPosition,
        remaining: Option<(&[PlannedCommit], &CatalogHistory)>,
        traced_files: Option<&HashSet<FileEntry>>,
    ) -> Result<ReplayedState, TableError> {
        let snapshot = table.open_snapshot(position.snapshot_id).await?;
        let change = FileChange::load_with_evidence(self, table, &*snapshot).await?;
        if let Some((commits, history)) = remaining
            && let Some((_, last)) =
                find_appended_copies(self, table, &change, commits, history).await?
        {
            return Box::pin(self.force_cursor(table, last, None, None)).await;
        }
        let (is_child, mut restored) = (remaining.is_some(), HashMap::new());
        if !is_child
            || find_copied_rows(self, table, &*snapshot, &change, position, Span::Child).await?
                != CopyEvidence::Absent
        {
            let new_files = change.added_files.iter();
            let new_files = new_files.filter(|file| file.live_entries.is_empty());
            restored.extend(new_files.map(|file| (file.entry, None)));
        }
        for found in find_restorations(self, &change, position.snapshot_id) {
            let positions = restored
                .entry(found.file)
                .or_insert(Some(RoaringTreemap::new()));
            *positions = positions
                .take()
                .zip(found.positions)
                .map(|(own, more)| own | more);
        }
        let mut rows = RowDifference::default();
        if !restored.is_empty() {
            if let Some(cursor) = self.header.cursor.snapshot {
                let replaced = HashSet::from_iter(change.list_replaced_files());
                let list = async {
                    let snapshot = table.open_snapshot(cursor.snapshot_id).await?;
                    list_scans(&*snapshot, &self.files, &replaced).await
                };
                let scans = catch_unreadable(list.await)?.unwrap_or_default();
                rows.replaced_files = Vec::from_iter(scans.into_iter().map(|scan| (scan, None)));
            }
            let (mut files, entries) = (self.files.clone(), restored.keys().copied().collect());
            files.apply(&change.update);
            for scan in list_scans(&*snapshot, &files, &entries).await? {
                let positions = restored[&FileEntry::from_data(&scan.file)].clone();
                rows.files.push((scan, positions));
            }
        }
        let (mut update, mut new_traced_files) = (None, Vec::from_iter(restored.into_keys()));
        if is_child && let Some(traced_files) = traced_files {
            let mut entries = self.find_changed_files(&change);
            if !entries.is_disjoint(traced_files) {
                new_traced_files.extend(change.added_files.iter().map(|file| file.entry));
            }
            // An equality delete applies to every older file, of which only these matter.
            if change.added_deletes.iter().any(|it| is_equality(it)) {
                entries.extend(traced_files);
            }
            let id = position.snapshot_id;
            let list = self.list_updated_files(table, &*snapshot, &change, id, entries);
            match catch_unreadable(list.await)? {
                Ok(files) => update = files,
                // Each new row then counts as restored.
                Err(_) => return Box::pin(self.force_cursor(table, position, None, None)).await,
            }
        }
        let mut header = self.header.clone();
        header.move_cursor(position);
        self.record_commit(header, change);
        Ok(ReplayedState {
            snapshot_id: position.snapshot_id,
            restored: (!rows.files.is_empty()).then_some(rows),
            update,
            traced_files: new_traced_files,
        })
    }

    /// Returns the files of the cursor that `change` removes, or from which it deletes by position.
    fn find_changed_files(&self, change: &FileChange) -> HashSet<FileEntry> {
        let targets = (change.added_deletes.iter()).flat_map(|it| it.iter_target_hashes());
        let targets = self.files.find_files(&targets.collect()).into_values();
        HashSet::from_iter(
            targets
                .flatten()
                .chain(change.removed_files.iter().copied()),
        )
    }

    /// Returns `None` unless `change`, which leads to the cursor's child `snapshot`, can update a row
    /// of the files `entries`.
    async fn list_updated_files(
        &self,
        table: &dyn TableHistory,
        snapshot: &dyn SnapshotFiles,
        change: &FileChange,
        snapshot_id: i64,
        mut entries: HashSet<FileEntry>,
    ) -> Result<Option<ChangedFiles>, TableError> {
        let cursor = self.header.cursor.snapshot;
        let Some(cursor) = cursor.filter(|_| !change.added_files.is_empty()) else {
            return Ok(None);
        };
        if entries.is_empty() || table.is_rewrite(snapshot_id).await? {
            return Ok(None);
        }
        let parent = table.open_snapshot(cursor.snapshot_id).await?;
        let before = list_scans(&*parent, &self.files, &entries).await?;
        let mut files = self.files.clone();
        files.apply(&change.update);
        entries.extend(change.added_files.iter().map(|it| it.entry));
        let mut after = HashMap::<_, Vec<_>>::new();
        for scan in list_scans(snapshot, &files, &entries).await? {
            after.entry(scan.file.clone()).or_default().push(scan);
        }
        let mut changed = ChangedFiles::default();
        for earlier in before {
            let later = after.get_mut(&earlier.file).and_then(Vec::pop);
            match later.as_ref().and_then(|it| it.subtract_deletes(&earlier)) {
                Some(added) if added.deletes.is_empty() => {}
                Some(added) => changed.new_deletes.push(added),
                None => {
                    changed.removed.push((earlier, None));
                    changed.added.extend(later.map(|scan| (scan, None)));
                }
            }
        }
        (changed.added).extend(after.into_values().flatten().map(|scan| (scan, None)));
        Ok(Some(changed))
    }
}

/// Returns the data files with `entries`, each with its deletes. `files` are those of `snapshot`.
async fn list_scans(
    snapshot: &dyn SnapshotFiles,
    files: &FileSet,
    entries: &HashSet<FileEntry>,
) -> Result<Vec<ListedScan>, TableError> {
    let deletes = read_deletes(snapshot).await?.into_iter();
    let deletes =
        HashMap::<_, _>::from_iter(deletes.map(|(it, _)| (FileEntry::from_delete(&it), it)));
    let mut ungrouped = Vec::from_iter(deletes.values());
    let groups = DeleteGroups::extract_groups(&mut ungrouped, |delete| delete);
    let mut by_partition = HashMap::<_, Vec<_>>::new();
    for delete in ungrouped
        .into_iter()
        .filter(|it| it.equality_field_ids().is_some())
    {
        let partition = (!delete.is_global).then_some(&delete.partition_values[..]);
        by_partition.entry(partition).or_default().push(delete);
    }
    let data_files = read_data_files(snapshot, &files.groups, entries).await?;
    let scans = data_files.into_iter().map(|file| {
        let by_position = files.deletes.iter_candidates(FileEntry::from_data(&file));
        let by_position = select_applied(by_position).into_iter();
        let by_position = by_position.filter_map(|it| deletes.get(&it.entry));
        let partitions = [None, Some(&file.partition_values[..])];
        let by_value = partitions
            .iter()
            .filter_map(|it| by_partition.get(it))
            .flatten();
        let by_value = by_value
            .copied()
            .filter(|it| it.sequence_number > file.sequence_number);
        ListedScan {
            ungrouped_deletes: by_position.chain(by_value).cloned().collect(),
            delete_groups: groups.find_groups(&file),
            file,
        }
    });
    Ok(scans.collect())
}
