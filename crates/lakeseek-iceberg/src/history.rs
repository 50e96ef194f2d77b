//! Recovers the snapshots and the snapshot log that expiry has removed from a table's metadata.
//!
//! The sources are the headers of manifest lists, earlier metadata files, and the manifest lists
//! that no metadata file names, as with a catalog that lists only the current snapshot.

pub(crate) mod lost_commits;

use std::collections::{HashMap, HashSet};

use futures::future::join_all;
use lakeseek_source::table::{History, LogEntry, Parent, SnapshotInfo};
use lakeseek_source::{Snapshot, TableError, TableState};
use lakeseek_storage::{Storage, StorageError};

use crate::catalog::{CatalogError, LoadedTable, read_metadata_file};
use crate::manifest::{ListEvidence, ListHeader, parse_list_header};
use crate::metadata::MAIN_BRANCH;
use crate::parse_table_state;

/// Bounds the reads of earlier metadata files and unnamed manifest lists.
const MAX_EARLIER_STATE_COUNT: usize = 4096;
/// A search reads half as many files at once as it has read so far, up to this many.
const MAX_READ_CONCURRENCY: usize = 8;

pub(crate) struct HistorySearch<'a> {
    storage: &'a Storage,
    state: &'a TableState,
    pub history: History,
    pub snapshots: HashMap<i64, Snapshot>,
    /// The snapshots without a parent id whose manifest lists have not been read.
    orphan_ids: Vec<i64>,
    /// The unread metadata files, oldest first.
    earlier_paths: Vec<String>,
    /// By path, those of `earlier_paths` that have been read ahead.
    prefetched_files: HashMap<String, Result<LoadedTable, CatalogError>>,
    /// The snapshots of the last read metadata file, unless it or a later one was unreadable.
    successor_ids: Option<HashSet<i64>>,
    /// The unnamed manifest lists, sorted by snapshot id and attempt.
    lists: Option<Vec<((i64, u16), String)>>,
}

fn list_snapshot_ids(state: &TableState) -> HashSet<i64> {
    state.iter_snapshots().map(|it| it.snapshot_id).collect()
}

/// Returns a predicate for the snapshots of `state` whose summaries do not show a pure append.
fn build_removal_filter(state: &TableState) -> impl Fn(&&Snapshot) -> bool {
    let delete_counts = state.iter_snapshots();
    let delete_counts = delete_counts.map(|it| (Some(it.snapshot_id), it.total_delete_file_count));
    let delete_counts = HashMap::<_, _>::from_iter(delete_counts);
    move |it| {
        it.stated_counts.is_none_or(|it| it.removed_file_count > 0)
            || delete_counts.get(&it.parent_snapshot_id) != Some(&it.total_delete_file_count)
    }
}

fn list_unreferenced_ids(state: &TableState, history: &History) -> HashSet<i64> {
    let mut visited_ids = HashSet::new();
    let mut list_new_ancestors = |tip_id: i64| {
        let ancestors = history.iter_ancestors(tip_id);
        let ids = ancestors.map(|ancestor| ancestor.position.snapshot_id);
        Vec::from_iter(ids.take_while(|id| visited_ids.insert(*id)))
    };
    for tip_id in state.references.values() {
        list_new_ancestors(*tip_id);
    }
    let removals = (state.other_snapshots.iter()).filter(build_removal_filter(state));
    (removals.flat_map(|it| list_new_ancestors(it.snapshot_id))).collect()
}

impl<'a> HistorySearch<'a> {
    pub fn new(storage: &'a Storage, state: &'a TableState) -> Self {
        let mut search = Self {
            storage,
            state,
            history: History::default(),
            snapshots: HashMap::new(),
            orphan_ids: Vec::new(),
            earlier_paths: Vec::new(),
            prefetched_files: HashMap::new(),
            successor_ids: Some(HashSet::new()),
            lists: None,
        };
        search.add_state(state);
        search.history.has_earlier_files = !search.earlier_paths.is_empty();
        if state.reference != MAIN_BRANCH {
            search.history.unreferenced_ids = list_unreferenced_ids(state, &search.history);
        }
        search
    }

    /// Reads the next evidence. Returns false if none is left.
    pub async fn extend_history(&mut self) -> Result<bool, TableError> {
        if self.orphan_ids.is_empty() {
            if self.history.earlier_state_count >= MAX_EARLIER_STATE_COUNT {
                return Ok(false);
            }
            self.history.earlier_state_count += 1;
            let Some(path) = self.earlier_paths.pop() else {
                return self.add_unnamed_ancestor().await;
            };
            match self.read_earlier_state(&path).await? {
                Some(earlier) => self.add_state(&earlier),
                None => self.successor_ids = None,
            }
            self.history.has_earlier_files = !self.earlier_paths.is_empty();
        }
        self.read_parent_ids().await?;
        Ok(true)
    }

    /// `state` must precede all that were added.
    fn add_state(&mut self, state: &TableState) {
        let ids = list_snapshot_ids(state);
        let history = &mut self.history;
        let mut log = Vec::from_iter(state.snapshot_log.iter().map(LogEntry::from));
        history.ref_states.splice(0..0, log.last().copied());
        if self.state.reference != MAIN_BRANCH {
            log.clear();
        }
        let overlaps = log.last().is_some_and(|last| history.log.contains(last));
        if overlaps || self.successor_ids.is_some() {
            let entries = HashSet::<_>::from_iter(log.iter().copied());
            history.log.retain(|entry| !entries.contains(entry));
            history.log.splice(0..0, log);
        }
        if let Some(successor_ids) = &self.successor_ids {
            history.complete_after = state.get_last_sequence_number();
            history.has_first_log_entry |= ids.is_empty() && history.complete_after == 0;
            // Only an expiry clears a parent id, so a snapshot that arrived without one had none.
            let added_ids = successor_ids.difference(&ids);
            for id in added_ids.filter(|_| ids.is_subset(successor_ids)) {
                set_parent(history, *id, Parent::Root);
            }
        }
        for snapshot in state.iter_snapshots() {
            self.add_snapshot(snapshot, &state.metadata_location);
        }
        let history = &mut self.history;
        let first = history
            .log
            .first()
            .and_then(|it| history.snapshots.get(&it.snapshot_id));
        history.has_first_log_entry |= first.is_some_and(|it| it.position.sequence_number == 1);
        self.successor_ids = self.successor_ids.take().map(|_| ids);
        self.earlier_paths = state.previous_metadata_locations.clone();
    }

    fn add_snapshot(&mut self, snapshot: &Snapshot, metadata_path: &str) {
        let id = snapshot.snapshot_id;
        let evidence = ListEvidence::find(snapshot);
        let parent = evidence.map_or(Parent::Unknown, |it| it.stated_parent);
        if evidence.is_some_and(|it| it.is_in_first_file) {
            let number = &mut self.history.creation_sequence_number;
            *number = snapshot.sequence_number.max(*number);
        }
        if let Some(known) = self.history.snapshots.get_mut(&id) {
            known.metadata_path = metadata_path.into();
            return set_parent(&mut self.history, id, parent);
        }
        let info = SnapshotInfo {
            position: snapshot.to_position(),
            parent,
            is_expired: self.history.earlier_state_count > 0,
            stated_counts: snapshot.stated_counts,
            is_append: snapshot.is_append,
            list_path: snapshot.get_list_path().map(String::from),
            metadata_path: metadata_path.into(),
        };
        self.orphan_ids
            .extend((parent == Parent::Unknown).then_some(id));
        self.history.snapshots.insert(id, info);
        self.snapshots.insert(id, snapshot.clone());
    }

    /// PyIceberg clears the id of an expired parent, but the header of the manifest list keeps it.
    async fn read_parent_ids(&mut self) -> Result<(), TableError> {
        while let Some(id) = self.orphan_ids.pop() {
            let snapshot = self.history.snapshots[&id].clone();
            let header = match &snapshot.list_path {
                Some(path) => self.read_list_header(path, id).await?,
                None => None,
            };
            let parent = match header.map_or(Parent::Unknown, |header| header.parent) {
                Parent::Unknown if snapshot.position.sequence_number == 1 => Parent::Root,
                parent => parent,
            };
            set_parent(&mut self.history, id, parent);
        }
        Ok(())
    }

    async fn read_list_header(
        &mut self,
        path: &str,
        snapshot_id: i64,
    ) -> Result<Option<ListHeader>, TableError> {
        let bytes = self.storage.get(path).await;
        let header = self
            .accept_absence(path, bytes)?
            .and_then(|it| parse_list_header(&it));
        Ok(header.filter(|header| header.snapshot_id == Some(snapshot_id)))
    }

    /// Reads the file at `path`, and the last ones of `earlier_paths` in advance.
    async fn read_earlier_file(&mut self, path: &str) -> Result<LoadedTable, CatalogError> {
        if let Some(file) = self.prefetched_files.remove(path) {
            return file;
        }
        let (storage, file_count) = (self.storage, self.history.earlier_state_count / 2);
        let paths = self.earlier_paths.iter().rev();
        let paths = paths.take(file_count.min(MAX_READ_CONCURRENCY).saturating_sub(1));
        let reads = Vec::from_iter(paths.clone().map(|it| read_metadata_file(storage, it)));
        let (file, earlier) = futures::join!(read_metadata_file(storage, path), join_all(reads));
        self.prefetched_files = paths.cloned().zip(earlier).collect();
        file
    }

    /// Returns `None` if the file is unavailable, invalid, or of another table.
    async fn read_earlier_state(&mut self, path: &str) -> Result<Option<TableState>, TableError> {
        let file = match self.read_earlier_file(path).await {
            Err(CatalogError::Storage(error)) => self.accept_absence(path, Err(error))?,
            file => file.ok(),
        };
        let parse = |metadata: &[u8]| match parse_table_state(
            path,
            metadata,
            Some(&self.state.reference),
        ) {
            Err(TableError::UnknownReference { .. }) => parse_table_state(path, metadata, None)
                .map(|state| TableState {
                    snapshot_log: Vec::new(),
                    ..state
                }),
            result => result,
        };
        let earlier = file.and_then(|file| parse(&file.metadata).ok());
        Ok(earlier.filter(|earlier| earlier.table_uuid == self.state.table_uuid))
    }

    /// Adds the parent of the oldest known ancestor, if its manifest list exists.
    async fn add_unnamed_ancestor(&mut self) -> Result<bool, TableError> {
        let head = self.state.snapshot.as_ref();
        let oldest = head.and_then(|it| self.history.iter_ancestors(it.snapshot_id).last());
        let Some(SnapshotInfo {
            parent: Parent::Id(id),
            list_path: Some(child_path),
            metadata_path,
            ..
        }) = oldest.cloned()
        else {
            return Ok(false);
        };
        let Some(path) = self.find_list_path(&child_path, id).await? else {
            return Ok(false);
        };
        let Some(header) = self.read_list_header(&path, id).await? else {
            return Ok(false);
        };
        // A table that is rewritten in its directory can keep the parent ids of its predecessor.
        let number = header.sequence_number.unwrap_or(0);
        let mut known = self.history.snapshots.values();
        if number > 0 && known.any(|it| it.position.sequence_number == number) {
            return Ok(false);
        }
        let snapshot = Snapshot::from_list(id, number, path);
        self.add_snapshot(&snapshot, &metadata_path);
        self.orphan_ids.clear();
        set_parent(&mut self.history, id, header.parent);
        Ok(true)
    }

    /// A commit writes a list for each attempt, and only the last attempt succeeds.
    async fn find_list_path(
        &mut self,
        sibling_path: &str,
        snapshot_id: i64,
    ) -> Result<Option<String>, TableError> {
        if let (None, Some((directory, _))) = (&self.lists, sibling_path.rsplit_once('/')) {
            let objects = self.storage.list(directory).await;
            let objects = self
                .accept_absence(directory, objects)?
                .into_iter()
                .flatten();
            let lists = objects.filter_map(|it| Some((parse_list_name(&it.url)?, it.url)));
            self.lists.insert(lists.collect()).sort_unstable();
        }
        let lists = self.lists.as_deref().unwrap_or_default();
        let end = lists.partition_point(|((id, _), _)| *id <= snapshot_id);
        Ok(match &lists[..end] {
            [.., (earlier, _), (last, _)] if earlier == last => None,
            [.., ((id, _), path)] if *id == snapshot_id => Some(path.clone()),
            _ => None,
        })
    }

    /// Returns `None` for a file that is deleted, and for one to which access is denied. The latter
    /// may exist, so it is recorded.
    fn accept_absence<T>(
        &mut self,
        path: &str,
        result: Result<T, StorageError>,
    ) -> Result<Option<T>, TableError> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(StorageError::NotFound { .. }) => Ok(None),
            Err(StorageError::Rejected { .. } | StorageError::InvalidUrl { .. }) => {
                self.history.denied_path.get_or_insert_with(|| path.into());
                Ok(None)
            }
            Err(error) => Err(TableError::storage(path, error)),
        }
    }
}

/// A known parent id is never replaced.
fn set_parent(history: &mut History, snapshot_id: i64, parent: Parent) {
    if let Some(snapshot) = history.snapshots.get_mut(&snapshot_id)
        && !matches!(snapshot.parent, Parent::Id(_))
        && parent != Parent::Unknown
    {
        snapshot.parent = parent;
    }
}

/// Parses `snap-SNAPSHOT_ID-ATTEMPT-*`, the usual name of a list. Some writers omit the attempt.
fn parse_list_name(url: &str) -> Option<(i64, u16)> {
    let name = url.rsplit('/').next()?.strip_prefix("snap-")?;
    let mut parts = name.split(['-', '.']);
    Some((
        parts.next()?.parse().ok()?,
        parts.next()?.parse().unwrap_or(0),
    ))
}
