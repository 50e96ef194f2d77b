//! Creates a ledger at a snapshot that is not checked: for a new cluster, an acceptance or an upgrade.
//!
//! The known paths are those of every readable snapshot that the ref may have had. The watermark
//! covers the rest of its history.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use lakeseek_source::reader::run_concurrently;
use lakeseek_source::tracker::ServedFiles;
use lakeseek_source::{PathHash, SnapshotPosition, TableError};

use crate::commit::load_deletes;
use crate::files::{FileSet, FileUpdate, Group};
use crate::history::{
    GroupId, Head, History, ListedKind, Origin, Parent, SnapshotFiles, SnapshotInfo, TableHistory,
    catch_unreadable,
};
use crate::known_paths::REMOVAL_RECORD_MARKER;
use crate::ledger::{Header, MAX_CLOCK_SKEW_MS, get_time_ms};
use crate::{Cursor, Ledger, Policy};

/// These bound the reads of earlier snapshots.
const MAX_READ_SNAPSHOT_COUNT: usize = 1000;
const MAX_READ_ENTRY_COUNT: usize = 10_000_000;
/// Iceberg's default for `write.metadata.previous-versions-max`.
const MAX_EARLIER_STATE_COUNT: usize = 100;

const LOST_FILES_REASON: &str =
    "the served snapshot has expired, and the record of its files is lost";

/// What release 0.3.2 recorded of a table, apart from its served files.
#[derive(Clone, Debug, Default)]
pub struct ServedState {
    pub cursor: Cursor,
    pub removed_paths: Vec<PathHash>,
    /// The commits up to each of these have passed a check. They can be later than `cursor`, because
    /// `removed_paths` were stored before each publication.
    pub checked_snapshots: Vec<SnapshotPosition>,
    /// The time until which `removed_paths` may have been evicted, or zero.
    pub evicted_until_ms: u64,
    pub retired_table_ids: Vec<String>,
}

impl Ledger {
    /// Creates a ledger whose cursor is the head of `table`.
    pub async fn create(table: &dyn TableHistory, policy: Policy) -> Result<Self, TableError> {
        Self::default().move_to_head(table, policy, None).await
    }

    /// Returns a ledger whose cursor is the head of `table`, whatever rows that restores. It keeps
    /// the known paths. Store it as a checkpoint.
    pub async fn accept(
        &self,
        table: &dyn TableHistory,
        policy: Policy,
    ) -> Result<Self, TableError> {
        let (header, table_id) = (&self.header, table.get_head().table_id);
        let is_continuous = header.cursor.table_id == table_id
            && header.policy == Policy::Strict
            && header.has_checked_cursor();
        let checked = header.cursor.snapshot.filter(|_| is_continuous);
        let mut ledger = self.move_to_head(table, policy, checked).await?;
        ledger.header.acceptance_count += 1;
        let retired_ids = &mut ledger.retired_table_ids;
        retired_ids.insert(header.cursor.table_id.clone());
        retired_ids.remove(&table_id);
        ledger.load_creation_watermark(table).await?;
        ledger.apply_creation_watermark();
        ledger.take_change();
        Ok(ledger)
    }

    /// The known paths have the files of all commits up to `checked`.
    async fn move_to_head(
        &self,
        table: &dyn TableHistory,
        policy: Policy,
        checked: Option<SnapshotPosition>,
    ) -> Result<Self, TableError> {
        let head = table.get_head();
        let mut search = PathSearch::start(table, checked).await?;
        let files = match head.snapshot {
            Some(snapshot) => search.read_cursor(snapshot.snapshot_id).await?,
            None => FileSet::default(),
        };
        let snapshots = search.list_past_snapshots(head.snapshot);
        let timestamps = snapshots.iter().map(|it| it.position.timestamp_ms);
        let is_same_table = head.table_id == self.header.cursor.table_id;
        let header = Header {
            cursor: head.to_cursor(),
            log_entry: head.log_entry,
            last_sequence_number: head.last_sequence_number,
            max_timestamp_ms: timestamps
                .chain(is_same_table.then_some(self.header.max_timestamp_ms))
                .fold(head.max_timestamp_ms, i64::max),
            watermark_ms: search
                .search_snapshots(&snapshots, head.snapshot, head.last_sequence_number)
                .await?
                .max(self.header.watermark_ms),
            policy,
            is_held: false,
            required_acceptance: None,
            acceptance_count: self.header.acceptance_count,
        };
        let mut ledger = Self {
            header,
            digest: lakeseek_runtime::random(),
            files,
            known_paths: self.known_paths.clone(),
            retired_table_ids: self.retired_table_ids.clone(),
            ..Self::default()
        };
        let mut removed = Vec::from_iter(self.files.iter_files().map(|file| file.path_hash));
        removed.retain(|hash| search.live_hashes.binary_search(hash).is_err());
        removed.extend((search.removed_hashes.iter()).filter(|it| self.known_paths.contains(**it)));
        let mut hashes = search.into_hashes();
        hashes.retain(|hash| !self.known_paths.contains(*hash));
        hashes.extend(removed);
        hashes.extend((self.known_paths.runs.is_empty()).then_some(REMOVAL_RECORD_MARKER));
        ledger.known_paths.insert_paths(hashes, get_time_ms());
        Ok(ledger)
    }

    /// Creates a ledger whose cursor is the snapshot that release 0.3.2 served. `load_files` is used
    /// only if `table` no longer has the files of that snapshot.
    pub async fn convert(
        table: &dyn TableHistory,
        policy: Policy,
        mut served: ServedState,
        load_files: BoxFuture<'_, Result<Option<ServedFiles>, TableError>>,
    ) -> Result<Self, TableError> {
        let mut search = PathSearch::start(table, None).await?;
        let mut ledger = Self {
            digest: lakeseek_runtime::random(),
            retired_table_ids: served.retired_table_ids.into_iter().collect(),
            ..Self::default()
        };
        ledger.retired_table_ids.remove(&served.cursor.table_id);
        let (header, is_same_table) = (
            &mut ledger.header,
            search.head.table_id == served.cursor.table_id,
        );
        header.policy = policy;
        header.cursor.table_id = served.cursor.table_id;
        if served.evicted_until_ms > 0 {
            let evicted_until_ms = served.evicted_until_ms.cast_signed();
            let watermark = search.convert_leader_time(evicted_until_ms, served.cursor.snapshot);
            header.watermark_ms = Some(match is_same_table {
                true => watermark.await?,
                false => evicted_until_ms + MAX_CLOCK_SKEW_MS,
            });
        }
        if let Some(mut cursor) = served.cursor.snapshot {
            let listed = search.history.snapshots.get(&cursor.snapshot_id);
            let listed = listed
                .filter(|it| is_same_table && it.position.timestamp_ms == cursor.timestamp_ms);
            let mut files = None;
            if let Some(listed) = listed {
                // Early releases did not record the sequence number.
                cursor = listed.position;
                files = catch_unreadable(search.read_cursor(cursor.snapshot_id).await)?.ok();
            }
            let log = &search.history.log;
            let log_index = log
                .iter()
                .rposition(|it| it.snapshot_id == cursor.snapshot_id);
            let undone = search.list_undone_snapshots(log_index.filter(|_| is_same_table));
            (served.checked_snapshots).retain(|it| !undone.contains(it));
            let later_paths = search.list_later_paths(cursor, &served.checked_snapshots);
            let later_paths = later_paths.await?;
            // The replay would take the first addition of such a file for its return.
            (served.removed_paths).retain(|path_hash| !later_paths.contains(path_hash));
            if files.is_none()
                && let Some(served_files) = load_files.await?
            {
                let converted = files.insert(convert_files(table, served_files).await?);
                served
                    .removed_paths
                    .extend(converted.iter_files().map(|it| it.path_hash));
            }
            header.move_cursor(cursor);
            // The commits of other refs that have expired since `cursor` are no gap.
            if is_same_table {
                header.last_sequence_number = search.head.last_sequence_number;
            }
            let ancestors = search.history.iter_ancestors(cursor.snapshot_id);
            let timestamps = ancestors.map(|it| it.position.timestamp_ms);
            header.max_timestamp_ms = timestamps.fold(cursor.timestamp_ms, i64::max);
            header.required_acceptance = files.is_none().then(|| LOST_FILES_REASON.into());
            ledger.files = files.unwrap_or_default();
            let mut snapshots = search.list_past_snapshots(Some(cursor));
            let ancestors = search.history.iter_ancestors(cursor.snapshot_id);
            let ancestors = HashSet::<_>::from_iter(ancestors.map(|it| it.position));
            snapshots.retain(|it| {
                ancestors.contains(&it.position)
                    || undone.contains(&it.position)
                    || get_order(it.position) < get_order(cursor)
            });
            let watermark_ms = match snapshots.iter().any(|it| it.position == cursor) {
                true => {
                    search
                        .search_snapshots(&snapshots, Some(cursor), cursor.sequence_number)
                        .await?
                }
                false => Some(cursor.timestamp_ms),
            };
            header.watermark_ms = header.watermark_ms.max(watermark_ms);
        }
        served.removed_paths.extend(search.into_hashes());
        let paths = &mut ledger.known_paths;
        paths.insert_paths(served.removed_paths, get_time_ms());
        Ok(ledger)
    }

    /// Adds the paths of the commits that a rollback had undone at `converted_ms`, which the
    /// conversion of release 0.4.0 omitted. Returns whether such a commit or file has returned.
    pub async fn add_undone_paths(
        &mut self,
        table: &dyn TableHistory,
        converted_ms: i64,
    ) -> Result<bool, TableError> {
        let mut search = PathSearch::start(table, None).await?;
        let log = search.history.log.clone();
        let log_index = log.iter().rposition(|it| it.timestamp_ms <= converted_ms);
        let undone = search.list_undone_snapshots(log_index);
        let Some(log_index) = log_index.filter(|_| !undone.is_empty()) else {
            return Ok(false);
        };
        // Without that snapshot, the files that it passed on look like those of the undone commits.
        let has_target = search.read_if_possible(log[log_index].snapshot_id).await?;
        search.known_hashes.clear();
        for snapshot in undone.iter().take(MAX_READ_SNAPSHOT_COUNT) {
            search.read_if_possible(snapshot.snapshot_id).await?;
        }
        let hashes = HashSet::<_>::from_iter(search.into_hashes());
        let undone_ids = HashSet::<_>::from_iter(undone.iter().map(|it| it.snapshot_id));
        let has_returned = (log[log_index..].iter()).any(|it| undone_ids.contains(&it.snapshot_id))
            || has_target && (self.files.iter_files()).any(|file| hashes.contains(&file.path_hash));
        let mut hashes = Vec::from_iter(hashes);
        hashes.retain(|hash| !self.known_paths.contains(*hash));
        self.record_step(self.header.clone(), FileUpdate::default(), hashes);
        Ok(has_returned)
    }

    pub fn has_acceptance(&self) -> bool {
        self.header.acceptance_count > 0
    }
}

async fn convert_files(
    table: &dyn TableHistory,
    served: ServedFiles,
) -> Result<FileSet, TableError> {
    let mut files = FileSet::default();
    for (id, entries) in served.data_groups {
        let group = Group::new(entries, Vec::new());
        files.groups.insert(id, group.into());
    }
    for (id, deletes) in served.delete_groups {
        let mut entries = Vec::new();
        for (delete, _) in load_deletes(table.get_file_reader(), deletes).await? {
            entries.push(delete.entry);
            files.deletes.insert(delete);
        }
        files
            .groups
            .insert(id, Group::new(Vec::new(), entries).into());
    }
    Ok(files)
}

/// Reads the files of `cursor`, and the paths by which they and those of its ancestors become known.
pub(crate) async fn read_cursor_again(
    table: &dyn TableHistory,
    cursor: SnapshotPosition,
) -> Result<(FileSet, Vec<PathHash>), TableError> {
    let mut search = PathSearch::start(table, None).await?;
    let files = search.read_cursor(cursor.snapshot_id).await?;
    Ok((files, search.search_ancestors(cursor).await?))
}

/// Lists the data files of the readable ancestors of `cursor`, as far as the limits allow. It omits the
/// groups of `files`, which are those of `cursor`.
pub(crate) async fn list_ancestor_paths(
    table: &dyn TableHistory,
    cursor: SnapshotPosition,
    files: &FileSet,
) -> Result<Vec<PathHash>, TableError> {
    let mut search = PathSearch::start(table, None).await?;
    search.read_group_ids.extend(files.groups.keys());
    search.search_ancestors(cursor).await
}

fn get_order(position: SnapshotPosition) -> (i64, i64) {
    (position.sequence_number, position.timestamp_ms)
}

/// Collects the paths of the data files that a ref has had.
struct PathSearch<'a> {
    table: &'a dyn TableHistory,
    head: Head,
    history: History,
    /// The commits up to this sequence number need no search.
    checked_number: i64,
    read_group_ids: HashSet<GroupId>,
    read_entry_count: usize,
    /// The path hashes of the cursor's data files and deletes. Sorted.
    live_hashes: Vec<PathHash>,
    /// Those of the other files that were found.
    removed_hashes: HashSet<PathHash>,
    /// The hashes by which all data files that were found become known.
    known_hashes: Vec<PathHash>,
    counts_by_origin: HashMap<Origin, u64>,
}

impl<'a> PathSearch<'a> {
    async fn start(
        table: &'a dyn TableHistory,
        checked: Option<SnapshotPosition>,
    ) -> Result<Self, TableError> {
        let head = table.get_head();
        let checked_number = checked.map_or(0, |checked| checked.sequence_number);
        let is_sufficient = |history: &History| {
            let ancestors = head
                .snapshot
                .map(|it| history.iter_ancestors(it.snapshot_id));
            let oldest = ancestors.and_then(Iterator::last);
            let is_whole = oldest.is_none_or(|it| it.parent == Parent::Root)
                && find_missing_number(history, 0, head.last_sequence_number).is_none();
            // After an expiry, older metadata files give a lower watermark.
            is_whole && history.earlier_state_count == 0
                || history.earlier_state_count >= MAX_EARLIER_STATE_COUNT
        };
        let history = table.load_history(&is_sufficient).await?;
        Ok(Self {
            table,
            head,
            history,
            checked_number,
            read_group_ids: HashSet::new(),
            read_entry_count: 0,
            live_hashes: Vec::new(),
            removed_hashes: HashSet::new(),
            known_hashes: Vec::new(),
            counts_by_origin: HashMap::new(),
        })
    }

    fn into_hashes(self) -> Vec<PathHash> {
        self.known_hashes
    }

    /// Returns the known hashes, with those of the readable ancestors of `cursor`.
    async fn search_ancestors(
        mut self,
        cursor: SnapshotPosition,
    ) -> Result<Vec<PathHash>, TableError> {
        let ancestors = Vec::from_iter(self.history.iter_ancestors(cursor.snapshot_id).cloned());
        self.search_snapshots(&ancestors, None, 0).await?;
        Ok(self.into_hashes())
    }

    fn add_file(&mut self, kind: &ListedKind, origin: Origin, path_hash: PathHash) {
        *self.counts_by_origin.entry(origin).or_default() += 1;
        if let ListedKind::Data(file) = kind {
            let usual_hash = self.table.get_file_reader().hash_spellings(&file.path)[0];
            self.known_hashes.push(path_hash);
            self.known_hashes
                .extend((usual_hash != path_hash).then_some(usual_hash));
        }
    }

    fn add_removed_file(&mut self, kind: &ListedKind, origin: Origin, path_hash: PathHash) {
        if self.live_hashes.binary_search(&path_hash).is_err()
            && self.removed_hashes.insert(path_hash)
        {
            self.add_file(kind, origin, path_hash);
        }
    }

    async fn read_cursor(&mut self, snapshot_id: i64) -> Result<FileSet, TableError> {
        let snapshot = self.table.open_snapshot(snapshot_id).await?;
        let ids = Vec::from_iter(snapshot.list_groups().iter().map(|group| group.id));
        let (mut files, mut deletes, mut removed) = (FileSet::default(), Vec::new(), Vec::new());
        let mut groups = snapshot.read_groups(ids);
        while let Some((id, listed)) = groups.try_next().await? {
            files.groups.insert(id, Group::from_listed(&listed).into());
            self.read_group_ids.insert(id);
            for file in listed {
                let path_hash = file.to_entry().path_hash;
                if file.is_removed {
                    removed.push((file, path_hash));
                } else {
                    self.live_hashes.push(path_hash);
                    self.add_file(&file.kind, file.origin, path_hash);
                    deletes.extend(file.kind.into_delete());
                }
            }
        }
        self.live_hashes.sort_unstable();
        for (file, path_hash) in removed {
            self.add_removed_file(&file.kind, file.origin, path_hash);
        }
        for (delete, _) in load_deletes(self.table.get_file_reader(), deletes).await? {
            files.deletes.insert(delete);
        }
        Ok(files)
    }

    /// Returns the paths that are live in the readable commits after `cursor` and up to one of
    /// `checked`, without those of the groups that have been read.
    async fn list_later_paths(
        &self,
        cursor: SnapshotPosition,
        checked: &[SnapshotPosition],
    ) -> Result<HashSet<PathHash>, TableError> {
        let mut snapshot_ids = HashSet::new();
        for last in checked {
            let ancestors = self.history.iter_ancestors(last.snapshot_id);
            let ancestors = ancestors.take(MAX_READ_SNAPSHOT_COUNT);
            let ancestors = Vec::from_iter(ancestors.map(|it| it.position));
            let later_count = ancestors.iter().position(|it| *it == cursor);
            let later = &ancestors[..later_count.unwrap_or(0)];
            snapshot_ids.extend(later.iter().map(|it| it.snapshot_id));
        }
        let (mut paths, mut group_ids) = (HashSet::new(), self.read_group_ids.clone());
        for snapshot_id in snapshot_ids {
            let read = async {
                let snapshot = self.table.open_snapshot(snapshot_id).await?;
                let mut ids = Vec::from_iter(snapshot.list_groups().iter().map(|group| group.id));
                ids.retain(|id| group_ids.insert(*id));
                let mut groups = snapshot.read_groups(ids);
                while let Some((_, listed)) = groups.try_next().await? {
                    let live = listed.iter().filter(|file| !file.is_removed);
                    paths.extend(live.map(|file| file.to_entry().path_hash));
                }
                Ok(())
            };
            catch_unreadable(read.await)?.unwrap_or(());
        }
        Ok(paths)
    }

    /// Lists the commits that are later than the entry `log_index` of the log, and that the ref had
    /// before it. A replay that starts at that entry does not pass them.
    fn list_undone_snapshots(&self, log_index: Option<usize>) -> HashSet<SnapshotPosition> {
        let (history, mut undone) = (&self.history, HashSet::new());
        if let Some(log_index) = log_index
            && let Some(target) = history.snapshots.get(&history.log[log_index].snapshot_id)
        {
            let ancestors = history.iter_ancestors(target.position.snapshot_id);
            let ancestors = HashSet::<_>::from_iter(ancestors.map(|it| it.position));
            for entry in &history.log[..log_index] {
                for commit in history.iter_ancestors(entry.snapshot_id) {
                    if get_order(commit.position) <= get_order(target.position)
                        || ancestors.contains(&commit.position)
                        || !undone.insert(commit.position)
                    {
                        break;
                    }
                }
            }
        }
        undone
    }

    /// Returns whether the snapshot was readable.
    async fn read_if_possible(&mut self, snapshot_id: i64) -> Result<bool, TableError> {
        let read = async {
            let snapshot = self.table.open_snapshot(snapshot_id).await?;
            self.read_snapshot(&*snapshot).await
        };
        Ok(catch_unreadable(read.await)?.is_ok())
    }

    /// Lists the snapshots that the ref may have had, newest first. That omits staged commits and
    /// those of other refs, whose files may be added later, as far as the log rules them out.
    fn list_past_snapshots(&self, cursor: Option<SnapshotPosition>) -> Vec<SnapshotInfo> {
        let history = &self.history;
        let log_start_ms = match history.log.first() {
            _ if history.has_first_log_entry && !history.log.is_empty() => i64::MIN,
            Some(first) => first.timestamp_ms,
            None => cursor.map_or(i64::MIN, |cursor| cursor.timestamp_ms),
        };
        let unlogged = history.snapshots.values().map(|snapshot| snapshot.position);
        let unlogged = unlogged.filter(|position| position.timestamp_ms <= log_start_ms);
        let tip_ids = cursor.into_iter().chain(unlogged).map(|it| it.snapshot_id);
        let (mut snapshots, mut ids) = (Vec::new(), HashSet::new());
        for tip_id in tip_ids.chain(history.log.iter().map(|entry| entry.snapshot_id)) {
            let ancestors = history.iter_ancestors(tip_id);
            snapshots.extend(
                ancestors
                    .take_while(|it| ids.insert(it.position.snapshot_id))
                    .cloned(),
            );
        }
        snapshots.sort_by_key(|it| Reverse((get_order(it.position), it.position.snapshot_id)));
        snapshots
    }

    /// Collects the paths of `snapshots`, and returns a time until which all others were written.
    async fn search_snapshots(
        &mut self,
        snapshots: &[SnapshotInfo],
        cursor: Option<SnapshotPosition>,
        last_number: i64,
    ) -> Result<Option<i64>, TableError> {
        let is_unchecked = |it: &&SnapshotInfo| {
            self.checked_number == 0 || it.position.sequence_number > self.checked_number
        };
        let snapshots = Vec::from_iter(snapshots.iter().filter(is_unchecked));
        let ids = snapshots.iter().take(MAX_READ_SNAPSHOT_COUNT);
        let ids = Vec::from_iter(ids.map(|snapshot| snapshot.position.snapshot_id));
        let (table, mut read_ids) = (self.table, HashSet::new());
        let opens = ids
            .into_iter()
            .map(|id| async move { (id, table.open_snapshot(id).await) });
        let mut opened = run_concurrently(opens);
        while self.read_entry_count < MAX_READ_ENTRY_COUNT
            && let Some((id, files)) = opened.next().await
        {
            let read = async { self.read_snapshot(&*files?).await };
            read_ids.extend(catch_unreadable(read.await)?.ok().map(|()| id));
        }

        let is_known = |it: &SnapshotInfo| {
            read_ids.contains(&it.position.snapshot_id) || self.have_files_survived(it)
        };
        let has_known_parent = |it: &SnapshotInfo| match it.parent {
            Parent::Root => true,
            _ if it.position.sequence_number > 0
                && it.position.sequence_number <= self.checked_number + 1 =>
            {
                true
            }
            Parent::Id(id) => self.history.snapshots.contains_key(&id),
            Parent::Unknown => false,
        };
        let is_incomplete = |it: &&SnapshotInfo| !is_known(it) || !has_known_parent(it);
        // Timestamps order the commits of a table without sequence numbers only if clocks agree.
        let ancestors = cursor
            .iter()
            .flat_map(|it| self.history.iter_ancestors(it.snapshot_id));
        let unchecked_ids =
            HashSet::<_>::from_iter(snapshots.iter().map(|it| it.position.snapshot_id));
        let mut ancestors = ancestors.filter(|it| unchecked_ids.contains(&it.position.snapshot_id));
        let newest = snapshots.iter().copied().find(is_incomplete);
        let missing_number = find_missing_number(&self.history, self.checked_number, last_number);
        let all = self.history.snapshots.values();
        let successor = all
            .filter(|it| missing_number.is_some_and(|number| it.position.sequence_number > number))
            .min_by_key(|it| it.position.sequence_number);
        let mut watermark_ms = None;
        for snapshot in [ancestors.find(is_incomplete), newest, successor]
            .into_iter()
            .flatten()
        {
            let later_lists = self.list_later_lists(snapshot, &read_ids);
            let lists = snapshot.list_path.iter().chain(later_lists).collect();
            let time_ms = self
                .find_earliest_time(lists, &snapshot.metadata_path)
                .await?;
            watermark_ms = watermark_ms.max(Some(time_ms));
        }
        let mut logged_ids = self.history.log.iter().map(|entry| entry.snapshot_id);
        if missing_number.is_some() && successor.is_none()
            || logged_ids.any(|id| !self.history.snapshots.contains_key(&id)) && last_number == 0
        {
            let time_ms = self
                .find_earliest_time(Vec::new(), &self.head.metadata_path)
                .await?;
            watermark_ms = watermark_ms.max(Some(time_ms));
        }
        Ok(watermark_ms)
    }

    /// Returns the lists of the head's ancestors that were committed after `commit`, and that are
    /// retained or among `read_ids`, oldest first.
    fn list_later_lists(&self, commit: &SnapshotInfo, read_ids: &HashSet<i64>) -> Vec<&String> {
        let head = self.head.snapshot.iter();
        let mut later =
            Vec::from_iter(head.flat_map(|it| self.history.iter_ancestors(it.snapshot_id)));
        later.truncate(match commit.position.sequence_number {
            0 => later
                .iter()
                .position(|it| it.position == commit.position)
                .unwrap_or(0),
            number => later.partition_point(|it| it.position.sequence_number > number),
        });
        later.retain(|it| !it.is_expired || read_ids.contains(&it.position.snapshot_id));
        Vec::from_iter(later.into_iter().rev().flat_map(|it| &it.list_path))
    }

    async fn read_snapshot(&mut self, snapshot: &dyn SnapshotFiles) -> Result<(), TableError> {
        let mut ids = Vec::from_iter(snapshot.list_groups().iter().map(|group| group.id));
        ids.retain(|id| !self.read_group_ids.contains(id));
        let mut groups = snapshot.read_groups(ids);
        while let Some((id, listed)) = groups.try_next().await? {
            self.read_group_ids.insert(id);
            self.read_entry_count += listed.len();
            for file in listed {
                self.add_removed_file(&file.kind, file.origin, file.to_entry().path_hash);
            }
        }
        Ok(())
    }

    /// Returns whether the files that were found account for an unreadable commit, as in a gap.
    fn have_files_survived(&self, commit: &SnapshotInfo) -> bool {
        let origins = Origin::list_for(commit.position);
        let counts = origins
            .iter()
            .filter_map(|it| self.counts_by_origin.get(it));
        let file_count: u64 = counts.sum();
        file_count > 0
            && commit
                .stated_counts
                .is_some_and(|it| it.added_file_count == file_count)
    }

    /// Returns a time by the store's clock until which all files were written that left the table until
    /// `leader_time_ms`. The margin for clock skew ends at `cursor`, whose commit followed those files.
    /// Otherwise every new file would count as old.
    async fn convert_leader_time(
        &self,
        leader_time_ms: i64,
        cursor: Option<SnapshotPosition>,
    ) -> Result<i64, TableError> {
        let listed = cursor.and_then(|it| self.history.snapshots.get(&it.snapshot_id));
        let list_paths = Vec::from_iter(listed.and_then(|it| it.list_path.as_ref()));
        let cursor_ms = (self.find_earliest_time(list_paths, &self.head.metadata_path)).await?;
        Ok(cursor_ms.clamp(leader_time_ms, leader_time_ms + MAX_CLOCK_SKEW_MS))
    }

    /// Returns the modification time of the first of `list_paths` that exists, because an expiry may
    /// be deleting them, or that of a metadata file if it is earlier, or else the current time.
    async fn find_earliest_time(
        &self,
        list_paths: Vec<&String>,
        metadata_path: &str,
    ) -> Result<i64, TableError> {
        let (reader, mut times_ms) = (self.table.get_file_reader(), Vec::new());
        let mut list_paths = list_paths.into_iter();
        while times_ms.is_empty()
            && let Some(path) = list_paths.next()
        {
            times_ms.extend(catch_unreadable(reader.get_modified_time_ms(path).await)?);
        }
        for path in [metadata_path, &self.head.metadata_path] {
            times_ms.extend(catch_unreadable(reader.get_modified_time_ms(path).await)?);
        }
        Ok(times_ms.into_iter().min().unwrap_or_else(get_time_ms))
    }
}

/// Returns the highest sequence number in `start + 1..=end` of a commit that `history` may lack.
fn find_missing_number(history: &History, start: i64, end: i64) -> Option<i64> {
    let numbers = history.snapshots.values();
    let numbers = HashSet::<_>::from_iter(numbers.map(|it| it.position.sequence_number));
    let mut candidates = (start + 1..=end.min(history.complete_after)).rev();
    candidates.find(|number| !numbers.contains(number))
}
