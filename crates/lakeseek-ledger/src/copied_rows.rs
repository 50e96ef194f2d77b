//! Finds a commit that removes a data file with deleted rows, and adds those rows again.
//!
//! A writer does that if it ignores a delete, or misses a concurrent one. The evidence is used in
//! the order of its cost: the ledger, the row counts of a commit that claims to change no row, the
//! columns that equality deletes compare, and the rows.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::StreamExt;
use lakeseek_source::reader::{RowSelection, run_concurrently};
use lakeseek_source::{DataFile, DeleteFile, FileScan, SnapshotPosition, TableError};
use roaring::RoaringTreemap;

use crate::Ledger;
use crate::commit::{FileChange, read_data_files, read_deletes, read_files_of_groups};
use crate::equality::{EqualityScopes, is_equality};
use crate::files::{Delete, DeleteSet, FileEntry, select_applied};
use crate::history::{FileReader, SnapshotFiles, TableHistory, collect_unreadable};
use crate::missing_files::has_any_live_file;
use crate::row_search::{RowComparison, SearchResult};

/// Whether a commit has copied deleted rows. Each text says why that is unknown.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum CopyEvidence {
    Absent,
    Found,
    /// The table's maintenance has deleted the files that would show it.
    Expired(String),
    Unreadable(String),
}

/// `change` leads from the cursor of `ledger` to `snapshot`, which has `position`. `is_child` is whether
/// the cursor is its parent.
pub(crate) async fn find_copied_rows(
    ledger: &Ledger,
    table: &dyn TableHistory,
    snapshot: &dyn SnapshotFiles,
    change: &FileChange,
    position: SnapshotPosition,
    is_child: bool,
) -> Result<CopyEvidence, TableError> {
    let mut errors = ReadErrors::default();
    let commit = is_child.then_some(position);
    if let Some(evidence) =
        search_commit(ledger, table, snapshot, change, commit, &mut errors).await?
    {
        return Ok(evidence);
    }
    Ok(
        match errors.classify_errors(ledger, table, position).await? {
            CopyEvidence::Expired(_) if errors.has_excess_count => CopyEvidence::Found,
            evidence => evidence,
        },
    )
}

/// The failed reads of a check.
#[derive(Default)]
struct ReadErrors {
    /// Of files that the commit's snapshot lacks.
    previous: Vec<TableError>,
    /// Of any other file.
    current: Vec<TableError>,
    /// Whether the commit claims to change no row, and its counts show more rows. Some writers record
    /// wrong counts, so the rows decide while they exist.
    has_excess_count: bool,
}

impl ReadErrors {
    /// Returns `Expired` only if maintenance explains every error. `position` is that of the commit.
    async fn classify_errors(
        &self,
        ledger: &Ledger,
        table: &dyn TableHistory,
        position: SnapshotPosition,
    ) -> Result<CopyEvidence, TableError> {
        let mut all = self.previous.iter().chain(&self.current);
        if let Some(error) = all.clone().find(|error| !error.is_deleted()) {
            return Ok(CopyEvidence::Unreadable(error.to_string()));
        }
        let Some(reason) = all.next().map(TableError::to_string) else {
            let reason = "no snapshot lists a file that it removes, or one of that file's deletes";
            return Ok(CopyEvidence::Unreadable(reason.into()));
        };
        let mut lost = self.find_lost_file(ledger, table, position).await?;
        if lost.is_some()
            && let Some(later) = table.reload_table().await?
        {
            lost = self.find_lost_file(ledger, &*later, position).await?;
        }
        Ok(match lost {
            Some(error) => CopyEvidence::Unreadable(error.to_string()),
            None => CopyEvidence::Expired(reason),
        })
    }

    /// Returns the error of a missing file that the maintenance of `table` keeps.
    async fn find_lost_file(
        &self,
        ledger: &Ledger,
        table: &dyn TableHistory,
        position: SnapshotPosition,
    ) -> Result<Option<&TableError>, TableError> {
        let cursor = ledger.header.cursor.snapshot;
        let is_cursor_retained = cursor.is_some_and(|it| table.retains_files(it.snapshot_id));
        if is_cursor_retained && !self.previous.is_empty() {
            return Ok(self.previous.first());
        }
        let Some(error) = self.current.first() else {
            return Ok(None);
        };
        let paths = self
            .current
            .iter()
            .filter_map(TableError::get_unreadable_file);
        let paths = HashSet::from_iter(paths);
        let is_kept =
            table.retains_files(position.snapshot_id) || has_any_live_file(table, &paths).await?;
        Ok(is_kept.then_some(error))
    }
}

/// Returns `None` if evidence is lacking, for the reasons in `errors`. `commit` is the position of
/// `snapshot`, if the cursor is its parent.
async fn search_commit(
    ledger: &Ledger,
    table: &dyn TableHistory,
    snapshot: &dyn SnapshotFiles,
    change: &FileChange,
    commit: Option<SnapshotPosition>,
    errors: &mut ReadErrors,
) -> Result<Option<CopyEvidence>, TableError> {
    let added_files = change.added_files.iter();
    let added_files = Vec::from_iter(added_files.filter(|it| it.live_entries.is_empty()));
    if added_files.is_empty() || change.removed_files.is_empty() {
        return Ok(Some(CopyEvidence::Absent));
    }
    let (deletes, entries) = (&ledger.files.deletes, change.list_replaced_files());
    let equality_deletes = deletes.iter().chain(change.added_deletes.iter());
    let equality_deletes = equality_deletes.filter(|it| is_equality(it));
    let equality_number = equality_deletes.map(|it| it.entry.sequence_number).max();
    let may_match_equality = |entry: &FileEntry| Some(entry.sequence_number) < equality_number;
    let mut position_deletes = entries.iter().flat_map(|it| deletes.iter_candidates(*it));
    if position_deletes.next().is_none() && !entries.iter().any(may_match_equality) {
        return Ok(Some(CopyEvidence::Absent));
    }
    let files = find_removed_files(ledger, table, change, &entries, &mut errors.previous).await?;
    if entries.iter().any(|entry| !files.contains_key(entry)) {
        return Ok(None);
    }
    let removed_deletes = entries
        .iter()
        .map(|it| select_applied(deletes.iter_candidates(*it)));
    let removed_deletes = Vec::from_iter(removed_deletes);
    let added_deletes = added_files
        .iter()
        .map(|it| change.list_applied(deletes, it.entry));
    let added_deletes = Vec::from_iter(added_deletes);
    let applied = removed_deletes.iter().chain(&added_deletes).flatten();
    let unknown = applied.filter(|it| it.has_unknown_positions());
    let unknown = HashSet::from_iter(unknown.map(|it| it.entry));
    let reloaded = reload_deletes(ledger, table, snapshot, change, &unknown, errors).await?;
    let (mut removed, mut added) = (FileRows::default(), FileRows::default());
    for (entry, applied) in entries.iter().zip(removed_deletes) {
        let vector = applied
            .first()
            .map(|it| reloaded.get(&it.entry).unwrap_or(it));
        removed.insert_file(files[entry].clone(), applied, &reloaded);
        if let Some(vector) = vector.filter(|_| change.may_be_vacuumed) {
            removed.add_vacuumed_vector(ledger, vector);
        }
    }
    for (file, applied) in added_files.iter().zip(added_deletes) {
        added.insert_file(file.file.clone(), applied, &reloaded);
    }
    let mut rewrite = None;
    if let Some(commit) = commit.filter(|_| removed.has_counts() && added.has_counts()) {
        let is_rewrite = table.is_rewrite(commit.snapshot_id).await;
        let is_rewrite = collect_unreadable(is_rewrite, &mut errors.current)?;
        rewrite = is_rewrite.unwrap_or(false).then_some(commit);
    }
    let mut all_entries = entries.iter().chain(added_files.iter().map(|it| &it.entry));
    if all_entries.any(may_match_equality) {
        if rewrite.is_some_and(|commit| has_applied_equality_deletes(commit, &removed, &added)) {
            return Ok(Some(CopyEvidence::Absent));
        }
        let sides = (&mut removed, &mut added);
        match_equality_deletes(ledger, table, snapshot, change, sides, errors).await?;
    }
    let added_count = added.count_live_rows();
    let is_complete = !removed.has_unknown_deletes && !added.has_unknown_deletes;
    if is_complete && rewrite.is_some() && added_count == removed.count_live_rows() {
        return Ok(Some(CopyEvidence::Absent));
    }
    if added.has_unknown_deletes {
        return Ok(None);
    }
    errors.has_excess_count = rewrite.is_some()
        && (removed.count_live_rows() + 1..=removed.count_rows()).contains(&added_count);
    let merge = commit.filter(|_| is_complete && removed.has_counts() && added.has_counts());
    let growth = added_count.cast_signed() - removed.count_live_rows().cast_signed();
    if removed.files.iter().all(|(_, deleted)| deleted.is_empty()) {
        return Ok(is_complete.then_some(CopyEvidence::Absent));
    }
    let updated_rows = find_updated_rows(ledger, snapshot, change).await?;
    if let Some(commit) = merge {
        let stated = match table.read_merge_growth(commit.snapshot_id).await {
            Err(error) if error.is_deleted() => Ok(None),
            result => result,
        };
        let Some(stated) = collect_unreadable(stated, &mut errors.current)? else {
            return Ok(None);
        };
        let updated_count: i128 = updated_rows.iter().map(|it| i128::from(it.1.len())).sum();
        // Each row that a merge copies in spite of a delete adds to `growth`.
        if stated.map(i128::from) == Some(growth - updated_count) {
            return Ok(Some(CopyEvidence::Absent));
        }
    }
    let comparison = build_comparison(removed, added, updated_rows);
    Ok(
        match table
            .get_file_reader()
            .search_deleted_rows(&comparison)
            .await?
        {
            SearchResult::Absent => is_complete.then_some(CopyEvidence::Absent),
            // The rows that an unreadable new delete has updated are missing from `comparison`.
            SearchResult::Found => Some(match change.read_errors.values().min() {
                Some(reason) => CopyEvidence::Unreadable(reason.clone()),
                None => CopyEvidence::Found,
            }),
            SearchResult::Unknown(read_errors) => {
                let paths = HashSet::<&str>::from_iter(files.values().map(|file| &*file.path));
                let is_removed = |error: &TableError| {
                    error
                        .get_unreadable_file()
                        .is_some_and(|it| paths.contains(it))
                };
                let (previous, current): (Vec<_>, _) =
                    read_errors.into_iter().partition(is_removed);
                errors.previous.extend(previous);
                errors.current.extend(current);
                None
            }
        },
    )
}

/// Reads the deletes with `entries` again, which were unreadable when the ledger added them.
async fn reload_deletes(
    ledger: &Ledger,
    table: &dyn TableHistory,
    snapshot: &dyn SnapshotFiles,
    change: &FileChange,
    entries: &HashSet<FileEntry>,
    errors: &mut ReadErrors,
) -> Result<DeleteSet, TableError> {
    let mut reloaded = DeleteSet::default();
    if entries.is_empty() {
        return Ok(reloaded);
    }
    let is_unknown = Delete::has_unknown_positions;
    let dropped =
        change.find_dropped_files_with_errors(ledger, table, is_unknown, &mut errors.previous);
    let (dropped, kept) = (dropped.await?, read_deletes(snapshot).await?);
    for (files, errors) in [(dropped, &mut errors.previous), (kept, &mut errors.current)] {
        for (file, target_hash) in files {
            if entries.contains(&FileEntry::from_delete(&file)) {
                let (delete, error) =
                    Delete::load(table.get_file_reader(), &file, target_hash).await?;
                errors.extend(error);
                reloaded.insert(delete.into());
            }
        }
    }
    Ok(reloaded)
}

/// Data files, each with its deleted positions.
#[derive(Default)]
struct FileRows {
    files: Vec<(DataFile, RoaringTreemap)>,
    has_unknown_deletes: bool,
    /// The further rows that vacuumed vectors delete, according to their cardinalities.
    unlisted_delete_count: u128,
    /// The highest sequence number of the deletes by position.
    max_delete_number: Option<i64>,
}

impl FileRows {
    fn insert_file(&mut self, file: DataFile, deletes: Vec<&Arc<Delete>>, reloaded: &DeleteSet) {
        let path_hash = FileEntry::from_data(&file).path_hash;
        let mut deleted = RoaringTreemap::new();
        for delete in deletes {
            let delete = reloaded.get(&delete.entry).unwrap_or(delete);
            match delete.find_positions(path_hash) {
                Some(positions) => deleted |= positions,
                None => self.has_unknown_deletes = true,
            }
            self.max_delete_number = self
                .max_delete_number
                .max(Some(delete.entry.sequence_number));
        }
        self.files.push((file, deleted));
    }

    /// Adds what is known of `vector`, which is that of the last file, if it was vacuumed.
    fn add_vacuumed_vector(&mut self, ledger: &Ledger, vector: &Delete) {
        let (file, deleted) = self.files.last_mut().expect("a file was inserted");
        if let Some(positions) = ledger.find_deferred_positions(&vector.entry) {
            *deleted |= positions;
        }
        if let Some(missing) = &vector.missing_vector {
            let cardinality = missing.cardinality.min(file.record_count);
            self.unlisted_delete_count += u128::from(cardinality.saturating_sub(deleted.len()));
        }
    }

    fn iter_files(&self) -> impl Iterator<Item = &DataFile> {
        self.files.iter().map(|(file, _)| file)
    }

    /// Zero can stand for a count that the writer has not recorded.
    fn has_counts(&self) -> bool {
        self.iter_files().all(|file| file.record_count > 0)
    }

    fn count_rows(&self) -> u128 {
        let counts = self.iter_files().map(|file| u128::from(file.record_count));
        counts.sum()
    }

    fn count_live_rows(&self) -> u128 {
        let counts = self.files.iter().map(|(file, deleted)| {
            let last_position = file.record_count.checked_sub(1);
            file.record_count - last_position.map_or(0, |position| deleted.rank(position))
        });
        counts.map(u128::from).sum::<u128>() - self.unlisted_delete_count
    }

    async fn add_equality_deletes(
        &mut self,
        reader: &dyn FileReader,
        deletes: &[Arc<DeleteFile>],
        errors: &mut Vec<TableError>,
    ) -> Result<(), TableError> {
        let scopes = &EqualityScopes::new(deletes);
        let matches = self.files.iter_mut().map(|(file, deleted)| async move {
            let scan = FileScan {
                deletes: scopes.list_applied(file),
                file: file.clone(),
            };
            if !scan.deletes.is_empty() {
                *deleted |= reader.match_equality_deletes(&scan).await?;
            }
            Ok(())
        });
        let mut results = run_concurrently(Vec::from_iter(matches).into_iter());
        while let Some(result) = results.next().await {
            self.has_unknown_deletes |= collect_unreadable(result, errors)?.is_none();
        }
        Ok(())
    }

    fn into_live_rows(self) -> Vec<(DataFile, RowSelection)> {
        let files = self.files.into_iter();
        Vec::from_iter(files.map(|(file, deleted)| (file, RowSelection::Except(deleted))))
    }
}

/// The ledger has no paths, so a file is omitted if neither a new group nor the cursor's snapshot
/// shows it.
async fn find_removed_files(
    ledger: &Ledger,
    table: &dyn TableHistory,
    change: &FileChange,
    entries: &[FileEntry],
    errors: &mut Vec<TableError>,
) -> Result<HashMap<FileEntry, DataFile>, TableError> {
    let records = change.removed_data_records.iter();
    let mut files = HashMap::from_iter(records.map(|it| (FileEntry::from_data(it), it.clone())));
    let missing = entries.iter().filter(|entry| !files.contains_key(*entry));
    let missing = HashSet::from_iter(missing.copied());
    if let Some(cursor) = ledger.header.cursor.snapshot
        && !missing.is_empty()
    {
        let read = async {
            let snapshot = table.open_snapshot(cursor.snapshot_id).await?;
            // A snapshot that is read again can have other groups.
            let mut ids = Vec::from_iter(snapshot.list_groups().iter().map(|group| group.id));
            let removed_ids = HashSet::<_>::from_iter(&change.update.removed_group_ids);
            ids.retain(|id| {
                ledger.files.groups.get(id).is_none_or(|group| {
                    removed_ids.contains(id) && group.files.iter().any(|it| missing.contains(it))
                })
            });
            read_files_of_groups(&*snapshot, ids, &missing).await
        };
        let listed = collect_unreadable(read.await, errors)?.unwrap_or_default();
        files.extend(listed.into_iter().map(|it| (FileEntry::from_data(&it), it)));
    }
    Ok(files)
}

/// Returns whether the metadata of the rewrite `commit` shows that it has missed no delete. Neither
/// side has the positions of equality deletes yet.
///
/// Its files have the sequence number of the snapshot that it has read, so later equality deletes
/// apply to them. It has applied the earlier ones if rows are missing that no position explains, or
/// if it is `lakeseek optimize`, which verifies its output.
fn has_applied_equality_deletes(
    commit: SnapshotPosition,
    removed: &FileRows,
    added: &FileRows,
) -> bool {
    let (added_count, max_count) = (added.count_live_rows(), removed.count_live_rows());
    if added.iter_files().all(DataFile::is_written_by_lakeseek) {
        return added_count <= max_count;
    }
    let partitions = HashSet::<_>::from_iter(removed.iter_files().map(|it| &it.partition_values));
    added_count < max_count
        && !removed.has_unknown_deletes
        && added.iter_files().all(|file| {
            file.sequence_number < commit.sequence_number
                && Some(file.sequence_number) >= removed.max_delete_number
                && partitions.contains(&file.partition_values)
        })
}

/// Adds the positions that equality deletes remove at the cursor to `removed`, and those that they
/// remove in `snapshot` to `added`.
async fn match_equality_deletes(
    ledger: &Ledger,
    table: &dyn TableHistory,
    snapshot: &dyn SnapshotFiles,
    change: &FileChange,
    (removed, added): (&mut FileRows, &mut FileRows),
    errors: &mut ReadErrors,
) -> Result<(), TableError> {
    let mut after = Vec::from_iter(read_deletes(snapshot).await?.into_iter().map(|it| it.0));
    after.retain(|file| file.equality_field_ids().is_some());
    let dropped =
        change.find_dropped_files_with_errors(ledger, table, is_equality, &mut errors.previous);
    let mut before = Vec::from_iter(dropped.await?.into_iter().map(|it| it.0));
    let dropped_deletes = change.iter_dropped_deletes(&ledger.files);
    removed.has_unknown_deletes |=
        before.len() < dropped_deletes.filter(|it| is_equality(it)).count();
    let is_kept = |file: &&Arc<DeleteFile>| {
        let entry = FileEntry::from_delete(file);
        ledger.files.deletes.get(&entry).is_some()
    };
    before.extend(after.iter().filter(is_kept).cloned());
    let reader = table.get_file_reader();
    let mut read_errors = Vec::new();
    removed
        .add_equality_deletes(reader, &before, &mut read_errors)
        .await?;
    for error in read_errors {
        match after
            .iter()
            .any(|it| error.get_unreadable_file() == Some(&it.path))
        {
            true => errors.current.push(error),
            false => errors.previous.push(error),
        }
    }
    added
        .add_equality_deletes(reader, &after, &mut errors.current)
        .await
}

fn build_comparison(
    removed: FileRows,
    added: FileRows,
    updated_rows: Vec<(DataFile, RoaringTreemap)>,
) -> RowComparison {
    let mut deleted = removed.files.clone();
    deleted.retain(|(_, positions)| !positions.is_empty());
    let mut replaced = removed.into_live_rows();
    replaced.extend(
        updated_rows
            .into_iter()
            .map(|(file, positions)| (file, RowSelection::Only(positions))),
    );
    RowComparison {
        deleted,
        added: added.into_live_rows(),
        replaced,
    }
}

/// Returns the rows that `change` deletes by position from the files that stay live. An update can
/// write such a row again unchanged.
async fn find_updated_rows(
    ledger: &Ledger,
    snapshot: &dyn SnapshotFiles,
    change: &FileChange,
) -> Result<Vec<(DataFile, RoaringTreemap)>, TableError> {
    let targets = change.added_deletes.iter();
    let targets = BTreeSet::from_iter(targets.flat_map(|it| it.iter_target_hashes()));
    if targets.is_empty() {
        return Ok(Vec::new());
    }
    let entries = ledger.files.find_files(&targets).into_values().flatten();
    let new_groups = change.update.added_groups.iter().map(|it| (&it.0, &it.1));
    let groups = Vec::from_iter(ledger.files.groups.iter().chain(new_groups));
    let (deletes, mut rows) = (&ledger.files.deletes, Vec::new());
    for file in read_data_files(snapshot, groups, &entries.collect()).await? {
        let entry = FileEntry::from_data(&file);
        let merge_positions = |deletes: Vec<&Arc<Delete>>| {
            let positions = deletes
                .iter()
                .flat_map(|it| it.find_positions(entry.path_hash));
            positions.fold(RoaringTreemap::new(), |all, more| all | more)
        };
        let before = merge_positions(select_applied(deletes.iter_candidates(entry)));
        let after = merge_positions(change.list_applied(deletes, entry));
        rows.push((file, after - before));
    }
    Ok(rows)
}
