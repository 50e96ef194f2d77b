//! Reads a commit as its difference from the cursor. Only the groups that differ are read.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lakeseek_source::reader::run_concurrently;
use lakeseek_source::tracker::ListedDelete;
use lakeseek_source::{DataFile, PathHash, SnapshotPosition, TableError};

use crate::Ledger;
use crate::equality::{EqualityLosses, find_equality_losses};
use crate::files::{
    Delete, DeleteSet, DeleteType, EntryPool, FileEntry, FileSet, FileUpdate, Group, select_applied,
};
use crate::history::{
    FileReader, GroupId, GroupRef, ListedFile, ListedKind, Origin, SnapshotFiles, SnapshotInfo,
    TableHistory, collect_unreadable, hash_literal_path,
};

const HEAD_CONCURRENCY: usize = 64;

/// A snapshot that may become the cursor, with all that `check` needs.
pub(crate) struct Commit {
    pub snapshot: SnapshotPosition,
    /// From the cursor to `snapshot`.
    pub change: FileChange,
    /// From the cursor to the parent of `snapshot`, if a rollback made them differ.
    pub base_change: Option<FileChange>,
    /// The unreadable commits that `change` spans, oldest first. The last one is `snapshot`.
    pub gap: Vec<SnapshotInfo>,
}

pub(crate) struct AddedFile {
    pub entry: FileEntry,
    pub file: DataFile,
    /// See `FileReader::hash_spellings`.
    pub spellings: Vec<PathHash>,
    /// The additions of the same file that are live at the cursor.
    pub live_entries: Vec<FileEntry>,
    /// Read only if the ledger has a watermark, and the file is not live at the cursor.
    pub modified_time_ms: Option<Result<i64, TableError>>,
    /// Replaces the store's time if the file is missing.
    recorded_time_ms: Option<i64>,
}

#[derive(Default)]
pub(crate) struct FileChange {
    pub update: FileUpdate,
    pub added_files: Vec<AddedFile>,
    pub removed_files: Vec<FileEntry>,
    /// The data files whose removal the new groups record.
    pub removed_data_records: Vec<DataFile>,
    /// Indexes `update.added_deletes`.
    pub added_deletes: DeleteSet,
    /// Counts the added data files and deletes.
    pub counts_by_origin: HashMap<Origin, u64>,
    /// Why the positions of deletes are unknown.
    pub read_errors: HashMap<FileEntry, String>,
    /// The deletes whose removal the new groups record.
    pub removal_records: Vec<ListedDelete>,
    /// The dropped deletes that are readable now, but were not when they were added.
    pub reloaded_deletes: DeleteSet,
    pub equality_losses: EqualityLosses,
    /// See `TableHistory::deletes_files_before_expiry`.
    pub may_be_vacuumed: bool,
}

impl FileChange {
    /// Reads the files that lead from `files` to `snapshot`, but not the evidence about them.
    pub async fn load(
        files: &FileSet,
        snapshot: &dyn SnapshotFiles,
        reader: &dyn FileReader,
    ) -> Result<Self, TableError> {
        let mut ids = Vec::from_iter(snapshot.list_groups().iter().map(|group| group.id));
        let live_ids = HashSet::<_>::from_iter(ids.iter().copied());
        ids.retain(|id| !files.groups.contains_key(id));
        let removed = Vec::from_iter(files.groups.iter().filter(|it| !live_ids.contains(it.0)));
        let mut old_files = EntryPool::new(removed.iter().flat_map(|it| &it.1.files).copied());
        let old_deletes = removed.iter().flat_map(|it| &it.1.deletes).copied();
        let mut dropped_deletes = BTreeSet::from_iter(old_deletes);
        let (mut change, mut new_deletes) = (Self::default(), BTreeMap::new());
        let mut groups = snapshot.read_groups(ids);
        while let Some((id, listed)) = groups.try_next().await? {
            let group = Group::from_listed(&listed);
            change.update.added_groups.push((id, group.into()));
            for file in listed {
                let entry = file.to_entry();
                let is_added = match file.kind {
                    ListedKind::Data(data) if file.is_removed => {
                        change.removed_data_records.push(data);
                        false
                    }
                    ListedKind::Data(data) => {
                        let is_added = !old_files.take_entry(entry);
                        change.added_files.extend(is_added.then(|| AddedFile {
                            entry,
                            spellings: reader.hash_spellings(&data.path),
                            file: data,
                            live_entries: Vec::new(),
                            modified_time_ms: None,
                            recorded_time_ms: file.recorded_time_ms,
                        }));
                        is_added
                    }
                    kind if file.is_removed => {
                        change.removal_records.extend(kind.into_delete());
                        false
                    }
                    kind => {
                        dropped_deletes.remove(&entry);
                        let is_added = files.deletes.get(&entry).is_none();
                        new_deletes.extend(
                            kind.into_delete()
                                .filter(|_| is_added)
                                .map(|it| (entry, it)),
                        );
                        is_added
                    }
                };
                *change.counts_by_origin.entry(file.origin).or_default() += u64::from(is_added);
            }
        }
        change.update.removed_group_ids = Vec::from_iter(removed.iter().map(|it| *it.0));
        change.update.dropped_deletes = dropped_deletes;
        change.removed_files = old_files.into_remaining();
        let (prefetched, mut loaded) = (snapshot.get_prefetched_evidence(), Vec::new());
        new_deletes.retain(|entry, _| {
            let delete = prefetched.and_then(|it| it.deletes.get(entry));
            loaded.extend(delete.map(|delete| (delete.clone(), None)));
            delete.is_none()
        });
        loaded.extend(load_deletes(reader, new_deletes.into_values().collect()).await?);
        for (delete, error) in loaded {
            change
                .read_errors
                .extend(error.map(|it| (delete.entry, it)));
            change.added_deletes.insert(delete.clone());
            change.update.added_deletes.push(delete);
        }
        Ok(change)
    }

    /// Like [`Self::load`] from the cursor of `ledger`, and also reads the evidence for `check`.
    pub async fn load_with_evidence(
        ledger: &Ledger,
        table: &dyn TableHistory,
        snapshot: &dyn SnapshotFiles,
    ) -> Result<Self, TableError> {
        let reader = table.get_file_reader();
        let mut change = Self::load(&ledger.files, snapshot, reader).await?;
        change.may_be_vacuumed = table.deletes_files_before_expiry();
        change.find_live_entries(ledger);
        if ledger.header.watermark_ms.is_some() {
            change.load_modified_times(reader, snapshot).await?;
        }
        let is_unknown = |delete: &Delete| delete.has_unknown_positions();
        let unknown = change.find_dropped_files(ledger, table, is_unknown).await?;
        for (delete, _) in load_deletes(reader, unknown).await? {
            change.reloaded_deletes.insert(delete);
        }
        change.equality_losses = find_equality_losses(ledger, table, snapshot, &change).await?;
        Ok(change)
    }

    /// Searches the cursor only for known paths, which ordinary commits do not add.
    fn find_live_entries(&mut self, ledger: &Ledger) {
        let files = self.added_files.iter_mut();
        let known_files = Vec::from_iter(files.filter(|file| ledger.is_known(file)));
        let hashes = BTreeSet::from_iter(known_files.iter().flat_map(|it| it.spellings.clone()));
        let live = ledger.files.find_files(&hashes);
        for file in known_files {
            let entries = file.spellings.iter().filter_map(|hash| live.get(hash));
            file.live_entries = entries.flatten().copied().collect();
        }
    }

    async fn load_modified_times(
        &mut self,
        reader: &dyn FileReader,
        snapshot: &dyn SnapshotFiles,
    ) -> Result<(), TableError> {
        let prefetched = snapshot
            .get_prefetched_evidence()
            .map(|it| &it.modified_times_ms);
        let files = self.added_files.iter_mut();
        let files = Vec::from_iter(files.filter(|file| file.live_entries.is_empty()));
        let loads = Vec::from_iter(files.into_iter().map(|file| async move {
            let time_ms = match prefetched.and_then(|times| times.get(&file.entry.path_hash)) {
                Some(time_ms) => Ok(*time_ms),
                None => reader.get_modified_time_ms(&file.file.path).await,
            };
            file.modified_time_ms = Some(match time_ms {
                Err(error) if error.get_unreadable_file().is_none() => return Err(error),
                Err(error) if error.is_deleted() => file.recorded_time_ms.ok_or(error),
                result => result,
            });
            Ok(())
        }));
        let results = stream::iter(loads).buffer_unordered(HEAD_CONCURRENCY);
        results.boxed().try_collect().await
    }

    pub fn iter_dropped_deletes<'a>(
        &'a self,
        files: &'a FileSet,
    ) -> impl Iterator<Item = &'a Arc<Delete>> {
        let entries = self.update.dropped_deletes.iter();
        entries.filter_map(|entry| files.deletes.get(entry))
    }

    /// Finds the files of the dropped deletes for which `is_selected` returns true. The ledger has
    /// no paths, so a file is omitted if neither a new group nor the cursor's snapshot shows it.
    pub async fn find_dropped_files(
        &self,
        ledger: &Ledger,
        table: &dyn TableHistory,
        is_selected: fn(&Delete) -> bool,
    ) -> Result<Vec<ListedDelete>, TableError> {
        self.find_dropped_files_with_errors(ledger, table, is_selected, &mut Vec::new())
            .await
    }

    /// As [`Self::find_dropped_files`], and adds to `errors` if the cursor's snapshot is unreadable.
    pub async fn find_dropped_files_with_errors(
        &self,
        ledger: &Ledger,
        table: &dyn TableHistory,
        is_selected: fn(&Delete) -> bool,
        errors: &mut Vec<TableError>,
    ) -> Result<Vec<ListedDelete>, TableError> {
        let dropped = self.iter_dropped_deletes(&ledger.files);
        let selected = dropped.filter(|delete| is_selected(delete));
        let ids = HashSet::<_>::from_iter(selected.map(|delete| delete.entry.to_delete_id()));
        let mut files = self.removal_records.clone();
        files.retain(|(file, _)| ids.contains(&file.to_id()));
        let found_ids = HashSet::<_>::from_iter(files.iter().map(|(file, _)| file.to_id()));
        if let Some(cursor) = ledger.header.cursor.snapshot
            && found_ids.len() < ids.len()
        {
            let read =
                async { read_deletes(&*table.open_snapshot(cursor.snapshot_id).await?).await };
            let listed = collect_unreadable(read.await, errors)?.unwrap_or_default();
            let missing_ids = &ids - &found_ids;
            files.extend(
                listed
                    .into_iter()
                    .filter(|it| missing_ids.contains(&it.0.to_id())),
            );
        }
        Ok(files)
    }

    /// Lists the removed data files that are not added again.
    pub fn list_replaced_files(&self) -> Vec<FileEntry> {
        let readded = self.added_files.iter().flat_map(|it| &it.live_entries);
        let readded = HashSet::<_>::from_iter(readded);
        let removed = self.removed_files.iter();
        Vec::from_iter(removed.filter(|it| !readded.contains(it)).copied())
    }

    /// Lists the deletes by position that apply to `file` after this change of `deletes`.
    pub fn list_applied<'a>(
        &'a self,
        deletes: &'a DeleteSet,
        file: FileEntry,
    ) -> Vec<&'a Arc<Delete>> {
        let kept = deletes.iter_candidates(file);
        let kept = kept.filter(|delete| !self.update.dropped_deletes.contains(&delete.entry));
        select_applied(kept.chain(self.added_deletes.iter_candidates(file)))
    }

    pub fn adds_vectors(&self) -> bool {
        let mut deletes = self.added_deletes.iter();
        deletes.any(|delete| delete.delete_type == DeleteType::Vector)
    }

    /// Counts the added data files and deletes.
    pub fn count_additions(&self) -> u64 {
        self.counts_by_origin.values().sum()
    }

    /// Counts the removed data files and deletes.
    pub fn count_removals(&self) -> u64 {
        (self.removed_files.len() + self.update.dropped_deletes.len()) as u64
    }
}

impl AddedFile {
    /// Lists the hashes under which the file becomes known.
    pub fn list_hashes(&self) -> [PathHash; 2] {
        [self.entry.path_hash, self.spellings[0]]
    }
}

impl Ledger {
    pub(crate) fn is_known(&self, file: &AddedFile) -> bool {
        // Release 0.3.2 recorded a file with a symbolic link or a mapped path by that complement.
        let mut hashes = file.spellings.iter().copied().chain([!file.spellings[0]]);
        hashes.any(|hash| self.known_paths.contains(hash))
    }
}

impl ListedKind {
    pub(crate) fn into_delete(self) -> Option<ListedDelete> {
        match self {
            Self::Data(_) => None,
            Self::Delete { file, target_path } => {
                Some((file, target_path.as_deref().map(hash_literal_path)))
            }
        }
    }
}

/// Returns each delete with the reason why its positions are unknown, if they are.
pub(crate) async fn load_deletes(
    reader: &dyn FileReader,
    files: Vec<ListedDelete>,
) -> Result<Vec<(Arc<Delete>, Option<String>)>, TableError> {
    let loads = files.into_iter().map(|(file, target_hash)| async move {
        let (delete, read_error) = Delete::load(reader, &file, target_hash).await?;
        Ok((Arc::new(delete), read_error.map(|it| it.to_string())))
    });
    run_concurrently(Vec::from_iter(loads).into_iter())
        .try_collect()
        .await
}

/// Reads the live deletes of `snapshot`.
pub(crate) async fn read_deletes(
    snapshot: &dyn SnapshotFiles,
) -> Result<Vec<ListedDelete>, TableError> {
    let groups = snapshot.list_groups().into_iter();
    let ids = Vec::from_iter(groups.filter_map(|group| group.has_deletes.then_some(group.id)));
    let (mut groups, mut deletes) = (snapshot.read_groups(ids), Vec::new());
    while let Some((_, listed)) = groups.try_next().await? {
        let live = listed.into_iter().filter(|file| !file.is_removed);
        deletes.extend(live.filter_map(|file| file.kind.into_delete()));
    }
    Ok(deletes)
}

/// Reads the live data files of `snapshot` that have `entries` and are in one of `groups`.
pub(crate) async fn read_data_files<'a>(
    snapshot: &dyn SnapshotFiles,
    groups: impl IntoIterator<Item = (&'a GroupId, &'a Arc<Group>)>,
    entries: &HashSet<FileEntry>,
) -> Result<Vec<DataFile>, TableError> {
    let groups = HashMap::<_, _>::from_iter(groups);
    let mut ids = Vec::from_iter(snapshot.list_groups().iter().map(|group| group.id));
    ids.retain(|id| {
        let group = groups.get(id);
        group.is_some_and(|group| group.files.iter().any(|file| entries.contains(file)))
    });
    read_files_of_groups(snapshot, ids, entries).await
}

/// Reads the live data files that have `entries` from the groups `ids` of `snapshot`.
pub(crate) async fn read_files_of_groups(
    snapshot: &dyn SnapshotFiles,
    ids: Vec<GroupId>,
    entries: &HashSet<FileEntry>,
) -> Result<Vec<DataFile>, TableError> {
    let (mut groups, mut files) = (snapshot.read_groups(ids), Vec::new());
    while let Some((_, listed)) = groups.try_next().await? {
        for listed in listed.into_iter().filter(|file| !file.is_removed) {
            let is_selected = entries.contains(&listed.to_entry());
            if let (ListedKind::Data(file), true) = (listed.kind, is_selected) {
                files.push(file);
            }
        }
    }
    Ok(files)
}

/// The files of a snapshot's parent, derived from the additions and removals that the snapshot's
/// own groups record. Those groups get the complements of their ids.
pub(crate) struct ParentFiles<'a> {
    pub child: &'a dyn SnapshotFiles,
    pub child_id: i64,
}

impl SnapshotFiles for ParentFiles<'_> {
    fn list_groups(&self) -> Vec<GroupRef> {
        let mut groups = self.child.list_groups();
        for group in groups.iter_mut().filter(|group| group.is_new) {
            (group.id, group.is_new) = (!group.id, false);
        }
        groups
    }

    fn read_groups(
        &self,
        ids: Vec<GroupId>,
    ) -> BoxStream<'_, Result<(GroupId, Vec<ListedFile>), TableError>> {
        let groups = self.child.list_groups().into_iter();
        let new_ids = HashSet::<_>::from_iter(groups.filter_map(|it| it.is_new.then_some(it.id)));
        let convert_id = |id: GroupId| if new_ids.contains(&!id) { !id } else { id };
        let child_groups = self
            .child
            .read_groups(ids.into_iter().map(convert_id).collect());
        let undo_commit = move |(id, mut files): (GroupId, Vec<ListedFile>)| {
            if !new_ids.contains(&id) {
                return (id, files);
            }
            files.retain(|file| file.origin != Origin::SnapshotId(self.child_id));
            files.iter_mut().for_each(|file| file.is_removed = false);
            (!id, files)
        };
        child_groups.map_ok(undo_commit).boxed()
    }
}
