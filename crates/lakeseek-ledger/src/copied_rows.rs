//! Finds a commit that adds deleted rows again.
//!
//! A writer does that if it ignores a delete, or misses a concurrent one. A commit's *growth* is the
//! number of live rows that it adds, minus the number that it replaces. Each copied row adds to it.
//!
//! 1. A commit passes if it states its growth, and has that growth.
//! 2. A commit that states that it changes no row holds if it has a positive growth.
//! 3. Any other holds if it adds a deleted row of a removed file more often than it replaces that row.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use lakeseek_source::reader::RowSelection;
use lakeseek_source::{DataFile, DeleteFile, SnapshotPosition, TableError};
use roaring::RoaringTreemap;

use crate::Ledger;
use crate::commit::{AddedFile, FileChange, read_data_files, read_deletes, read_files_of_groups};
use crate::equality::is_equality;
use crate::file_rows::FileRows;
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

/// What a change spans.
#[derive(Clone, Copy)]
pub(crate) enum Span<'a> {
    /// One snapshot, whose parent is the cursor.
    Child,
    /// Expired snapshots, or one with another parent.
    Unknown,
    /// The snapshots of one catalog commit. Those with `append_numbers` as their sequence numbers
    /// remove no file.
    CatalogCommit { append_numbers: &'a HashSet<i64> },
}

/// `change` leads from the cursor of `ledger` to `snapshot`, which has `position`.
pub(crate) async fn find_copied_rows(
    ledger: &Ledger,
    table: &dyn TableHistory,
    snapshot: &dyn SnapshotFiles,
    change: &FileChange,
    position: SnapshotPosition,
    span: Span<'_>,
) -> Result<CopyEvidence, TableError> {
    let mut errors = ReadErrors::default();
    let commit = (position.snapshot_id, span);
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

/// Returns whether a delete may apply to a data file that `change` removes.
pub(crate) fn may_remove_deleted_rows(ledger: &Ledger, change: &FileChange) -> bool {
    let (deletes, entries) = (&ledger.files.deletes, change.list_replaced_files());
    let mut position_deletes = entries.iter().flat_map(|it| deletes.iter_candidates(*it));
    position_deletes.next().is_some() || may_match_equality(ledger, change, &entries)
}

/// Returns whether an equality delete of the cursor or of `change` is newer than one of `entries`.
fn may_match_equality(ledger: &Ledger, change: &FileChange, entries: &[FileEntry]) -> bool {
    let mut deletes = (ledger.files.deletes.iter()).chain(change.added_deletes.iter());
    let min_number = entries.iter().map(|it| it.sequence_number).min();
    min_number.is_some_and(|number| {
        deletes.any(|it| is_equality(it) && it.entry.sequence_number > number)
    })
}

/// The failed reads of a check.
#[derive(Default)]
pub(crate) struct ReadErrors {
    /// Of files that the commit's snapshot lacks.
    previous: Vec<TableError>,
    /// Of any other file.
    pub current: Vec<TableError>,
    /// Whether the commit claims to change no row, and its counts show more rows. Some writers record
    /// wrong counts, so the footers decide while they exist.
    has_excess_count: bool,
}

impl ReadErrors {
    /// Returns `Expired` only if maintenance explains every error. `position` is that of the commit.
    pub async fn classify_errors(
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

/// Returns `None` if evidence is lacking, for the reasons in `errors`.
async fn search_commit(
    ledger: &Ledger,
    table: &dyn TableHistory,
    snapshot: &dyn SnapshotFiles,
    change: &FileChange,
    (snapshot_id, span): (i64, Span<'_>),
    errors: &mut ReadErrors,
) -> Result<Option<CopyEvidence>, TableError> {
    let added_files = change.added_files.iter();
    let added_files = Vec::from_iter(added_files.filter(|it| it.live_entries.is_empty()));
    if added_files.is_empty() {
        return Ok(Some(CopyEvidence::Absent));
    }
    let is_child = matches!(span, Span::Child);
    let mut is_rewrite = false;
    if is_child {
        let read = table.is_rewrite(snapshot_id).await;
        let Some(stated) = collect_statement(read, errors)? else {
            return Ok(None);
        };
        is_rewrite = stated;
    }
    if !is_rewrite && !may_remove_deleted_rows(ledger, change) {
        return Ok(Some(CopyEvidence::Absent));
    }
    let load = load_file_rows(ledger, table, snapshot, change, &added_files, errors);
    let Some((mut removed, mut added)) = load.await? else {
        return Ok(None);
    };
    // `lakeseek optimize` verifies its output, so its equality deletes need not be matched.
    if is_rewrite
        && added.iter_files().all(DataFile::is_written_by_lakeseek)
        && added.count_live_rows() <= removed.count_live_rows()
    {
        return Ok(Some(CopyEvidence::Absent));
    }
    let files = removed.iter_files().chain(added.iter_files());
    if may_match_equality(
        ledger,
        change,
        &Vec::from_iter(files.map(FileEntry::from_data)),
    ) {
        let sides = (&mut removed, &mut added);
        match_equality_deletes(ledger, table, snapshot, change, sides, errors).await?;
    }
    let is_complete = !removed.has_unknown_deletes && !added.has_unknown_deletes;
    if is_complete && !is_rewrite && removed.list_deleted_rows().is_empty() {
        return Ok(Some(CopyEvidence::Absent));
    }
    let updated_rows = find_updated_rows(ledger, snapshot, change).await?;
    // The rows that an unreadable new delete has updated are missing from `updated_rows`.
    let found = match change.read_errors.values().min() {
        Some(reason) => CopyEvidence::Unreadable(reason.clone()),
        None => CopyEvidence::Found,
    };
    let mut stated_growth = is_rewrite.then_some(0);
    if is_child && is_complete && !is_rewrite {
        let read = table.read_stated_growth(snapshot_id).await;
        let Some(stated) = collect_statement(read, errors)? else {
            return Ok(None);
        };
        stated_growth = stated;
    }
    let reader = table.get_file_reader();
    if let Some(stated_growth) = stated_growth.filter(|_| !added.has_unknown_deletes) {
        let updated_count: i128 = updated_rows.iter().map(|it| i128::from(it.1.len())).sum();
        // It is a lower bound if `removed` has unknown deletes.
        let compute_growth = |removed: &FileRows, added: &FileRows| {
            added.count_live_rows() - removed.count_live_rows() - updated_count
        };
        let forbids_growth =
            is_rewrite && (found == CopyEvidence::Found || !change.may_be_vacuumed);
        let has_counts = removed.has_counts() && added.has_counts();
        errors.has_excess_count =
            forbids_growth && has_counts && compute_growth(&removed, &added) > 0;
        let mut has_counts = has_counts && !errors.has_excess_count;
        if !has_counts {
            has_counts = removed.load_counts(reader, &mut errors.previous).await?;
            has_counts &= added.load_counts(reader, &mut errors.current).await?;
            errors.has_excess_count &= compute_growth(&removed, &added) > 0;
        }
        match compute_growth(&removed, &added) {
            _ if !has_counts => return Ok(None),
            growth if growth > 0 && forbids_growth => return Ok(Some(found)),
            growth if growth == i128::from(stated_growth) && is_complete => {
                return Ok(Some(CopyEvidence::Absent));
            }
            _ => {}
        }
    }
    let updated = updated_rows.into_iter();
    let updated = Vec::from_iter(updated.map(|(file, rows)| (file, RowSelection::Only(rows))));
    if !added.has_unknown_deletes {
        let mut comparison = RowComparison {
            deleted: removed.list_deleted_rows(),
            added: added.list_live_rows(),
            replaced: [removed.list_live_rows(), updated.clone()].concat(),
        };
        let mut is_found = search_rows(reader, &comparison, &removed, errors).await?;
        // An append that has no replaced row has not read the removed files. It inserts its rows.
        if let (Some(true), Span::CatalogCommit { append_numbers }) = (is_found, span) {
            if !removed.load_counts(reader, &mut errors.previous).await? {
                return Ok(None);
            }
            comparison.deleted = removed.list_positions(|deleted, all| all - deleted);
            comparison.replaced.clear();
            (comparison.added).retain(|it| append_numbers.contains(&it.0.sequence_number));
            is_found = search_rows(reader, &comparison, &removed, errors).await?;
        }
        match is_found {
            Some(true) => return Ok(Some(found)),
            Some(false) if is_complete => return Ok(Some(CopyEvidence::Absent)),
            Some(false) => {}
            None => return Ok(None),
        }
    }
    // Whatever the unknown deletes remove, the commit passes if it adds no row that they may remove.
    if removed.has_unknown_deletes {
        if !removed.load_counts(reader, &mut errors.previous).await? {
            return Ok(None);
        }
        removed.delete_all_rows();
    }
    let comparison = RowComparison {
        deleted: removed.list_deleted_rows(),
        added: added.list_live_rows(),
        replaced: [removed.list_live_rows(), updated].concat(),
    };
    let is_found = search_rows(reader, &comparison, &removed, errors).await?;
    Ok((is_found == Some(false)).then_some(CopyEvidence::Absent))
}

/// Returns `None` if the commit's statement is unreadable. One that a cleanup has deleted is empty.
fn collect_statement<Statement: Default>(
    result: Result<Statement, TableError>,
    errors: &mut ReadErrors,
) -> Result<Option<Statement>, TableError> {
    match result {
        Err(error) if error.is_deleted() => Ok(Some(Statement::default())),
        result => collect_unreadable(result, &mut errors.current),
    }
}

/// Returns whether `comparison` shows a copied row, or `None` if files are unreadable.
async fn search_rows(
    reader: &dyn FileReader,
    comparison: &RowComparison,
    removed: &FileRows,
    errors: &mut ReadErrors,
) -> Result<Option<bool>, TableError> {
    let read_errors = match reader.search_deleted_rows(comparison).await? {
        SearchResult::Absent => return Ok(Some(false)),
        SearchResult::Found => return Ok(Some(true)),
        SearchResult::Unknown(read_errors) => read_errors,
    };
    let paths = HashSet::<&str>::from_iter(removed.iter_files().map(|file| &*file.path));
    for error in read_errors {
        match (error.get_unreadable_file()).is_some_and(|path| paths.contains(path)) {
            true => errors.previous.push(error),
            false => errors.current.push(error),
        }
    }
    Ok(None)
}

/// Returns the files that `change` removes, and `added_files`, with their deletes by position. Returns
/// `None` if a removed file is unknown.
async fn load_file_rows(
    ledger: &Ledger,
    table: &dyn TableHistory,
    snapshot: &dyn SnapshotFiles,
    change: &FileChange,
    added_files: &[&AddedFile],
    errors: &mut ReadErrors,
) -> Result<Option<(FileRows, FileRows)>, TableError> {
    let (deletes, entries) = (&ledger.files.deletes, change.list_replaced_files());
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
    Ok(Some((removed, added)))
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
