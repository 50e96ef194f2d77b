//! Presents the model's table to a ledger, possibly with evidence that disables one of its rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use lakeseek_ledger::{
    FileReader, GroupId, GroupRef, Head, History, ListedFile, ListedKind, Parent, RestoredRows,
    RowComparison, RowDifference, SearchResult, SnapshotFiles, SnapshotInfo, TableHistory,
};
use lakeseek_source::files::hash_path;
use lakeseek_source::reader::RowSelection;
use lakeseek_source::{DataFile, DeleteFile, FileScan, PathHash, TableError};
use lakeseek_storage::StorageError;
use roaring::RoaringTreemap;

use crate::table::{Content, Metadata, ParentIds, RowId, Table, get_value};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Variant {
    Design,
    /// No added file is recognized.
    NoKnownPaths,
    /// Every data file seems to be new.
    NoWatermark,
    /// Position deletes seem to be empty.
    NoPositionComparison,
    NoEqualityComparison,
    /// No new file seems to have a deleted row.
    NoRowSearch,
    /// Every commit seems to claim that it changes no row, so equal counts let it pass.
    NoOperation,
    /// No commit seems to claim that it changes no row.
    NoRewrite,
    /// Each snapshot seems to have its own metadata file.
    NoCatalogCommit,
    /// The time of a recreated table's creation is unknown.
    NoCreationTime,
    /// The snapshots beside the head are unknown.
    NoOtherSnapshots,
    /// Only the ancestors of the head are replayed.
    NoLog,
    /// A log without the cursor's entry counts as complete.
    NoLogCompleteness,
    /// The parent of a commit is taken to be the state before it.
    NoParentCheck,
    /// `Policy::SkipGaps`.
    NoGapCheck,
    /// A lost ledger is created again without an acceptance.
    AutomaticCreation,
    /// A recreated table gets a new ledger.
    NoPathsOfEarlierTables,
    /// A leader publishes although another one has changed the ledger.
    NoConditionalWrite,
    /// Maintenance seems to explain every missing file.
    NoRetention,
    /// A vacuumed vector seems to be larger than the one that it replaces.
    NoCardinality,
    /// A vacuumed data file seems to be new.
    NoRecordedTime,
    /// A commit without a parent id seems to start a history.
    NoDerivedParent,
}

pub struct View<'a> {
    pub table: &'a Table,
    /// The index of the polled metadata file.
    pub metadata_index: usize,
    pub variant: Variant,
}

fn build_not_found(path: &str) -> TableError {
    TableError::storage(path, StorageError::NotFound { url: path.into() })
}

fn hash_file(index: usize) -> PathHash {
    hash_path(&format!("file/{index}")) as PathHash
}

fn parse_path(path: &str) -> (&str, usize) {
    let (kind, index) = path.split_once('/').unwrap();
    (kind, index.parse().unwrap())
}

impl View<'_> {
    fn get_metadata(&self) -> &Metadata {
        &self.table.metadata_files[self.metadata_index]
    }

    fn read_content(&self, path: &str) -> Result<&Content, TableError> {
        let file = &self.table.files[parse_path(path).1];
        file.exists
            .then_some(&file.content)
            .ok_or_else(|| build_not_found(path))
    }

    /// Each row is its own key.
    pub fn list_restored_rows(&self, restored: &RestoredRows) -> BTreeSet<RowId> {
        let list_rows = |difference: &RowDifference| {
            let rows = difference.files.iter().map(|(scan, positions)| {
                let all = RowSelection::Except(RoaringTreemap::new());
                self.select_rows(
                    &scan.file,
                    &positions.clone().map_or(all, RowSelection::Only),
                )
            });
            Vec::from_iter(rows).concat()
        };
        let mut listed = BTreeSet::from_iter(list_rows(&restored.new_rows));
        if let Some(restorations) = &restored.restorations {
            let mut files = restorations.iter().flat_map(|it| &it.files);
            if files.all(|(scan, _)| self.read_content(&scan.file.path).is_ok()) {
                listed = &listed & &restorations.iter().flat_map(list_rows).collect();
            }
        }
        listed
    }

    fn select_rows(&self, file: &DataFile, selection: &RowSelection) -> Vec<RowId> {
        let rows = (0..).zip(self.table.get_rows(parse_path(&file.path).1));
        let selected = rows.filter(|(position, _)| match selection {
            RowSelection::Only(positions) => positions.contains(*position),
            RowSelection::Except(positions) => !positions.contains(*position),
        });
        selected.map(|(_, row)| *row).collect()
    }

    fn find_parent(&self, metadata: &Metadata, id: usize) -> Parent {
        let snapshot = &self.table.snapshots[id];
        match (self.table.parent_ids, snapshot.parent) {
            (ParentIds::All, Some(id)) => Parent::Id(id as i64),
            (ParentIds::Unexpired, Some(id)) if metadata.snapshots.contains(&id) => {
                Parent::Id(id as i64)
            }
            (ParentIds::All, None) => Parent::Root,
            _ if snapshot.position.sequence_number == 1 => Parent::Root,
            _ if self.variant == Variant::NoDerivedParent => Parent::Root,
            _ => Parent::Unknown,
        }
    }

    fn add_metadata(&self, history: &mut History, index: usize) {
        let metadata = &self.table.metadata_files[index];
        history.log.retain(|entry| !metadata.log.contains(entry));
        history.log.splice(0..0, metadata.log.clone());
        history.complete_after = metadata.last_sequence_number;
        history.has_earlier_files = metadata.previous.is_some();
        history.has_first_log_entry = metadata.snapshots.is_empty();
        for id in &metadata.snapshots {
            let snapshot = &self.table.snapshots[*id];
            let info = SnapshotInfo {
                position: snapshot.position,
                parent: self.find_parent(metadata, *id),
                is_expired: !self.get_metadata().snapshots.contains(id),
                stated_counts: Some(snapshot.counts),
                is_append: false,
                list_path: Some(format!("list/{id}")),
                metadata_path: format!("metadata/{index}"),
            };
            history.snapshots.insert(*id as i64, info);
        }
    }

    fn weaken_file(&self, mut listed: ListedFile) -> ListedFile {
        match (self.variant, &mut listed.kind) {
            (Variant::NoRecordedTime, _) => listed.recorded_time_ms = Some(i64::MAX),
            (Variant::NoCardinality, ListedKind::Delete { file, .. }) => {
                let record_count = file.sequence_number.cast_unsigned();
                Arc::make_mut(file).record_count = record_count;
            }
            _ => {}
        }
        listed
    }

    fn weaken_history(&self, mut history: History) -> History {
        match self.variant {
            Variant::NoLog => history.log.clear(),
            Variant::NoCatalogCommit => {
                for (id, snapshot) in &mut history.snapshots {
                    snapshot.metadata_path = format!("list/{id}");
                }
            }
            Variant::NoLogCompleteness => {
                let metadata_files = self.table.metadata_files[..=self.metadata_index].iter();
                let same_table =
                    metadata_files.filter(|it| it.table_id == self.get_metadata().table_id);
                let ancestors = self
                    .get_metadata()
                    .current
                    .iter()
                    .flat_map(|id| history.iter_ancestors(*id as i64));
                let ids = Vec::from_iter(ancestors.map(|it| it.position.snapshot_id));
                let mut lost = Vec::from_iter(same_table.flat_map(|it| it.log.last().copied()));
                lost.dedup();
                lost.retain(|it| ids.contains(&it.snapshot_id) && !history.log.contains(it));
                history.log.splice(0..0, lost);
                history.complete_after = 0;
            }
            Variant::NoParentCheck => {
                for pair in history.log.clone().windows(2) {
                    let snapshot = history.snapshots.get_mut(&pair[1].snapshot_id);
                    if let Some(snapshot) = snapshot.filter(|it| it.parent != Parent::Root) {
                        snapshot.parent = Parent::Id(pair[0].snapshot_id);
                    }
                }
            }
            _ => {}
        }
        history
    }
}

#[async_trait]
impl TableHistory for View<'_> {
    fn get_head(&self) -> Head {
        let metadata = self.get_metadata();
        let find_previous = |index: &usize| self.table.metadata_files[*index].previous;
        let indexes = std::iter::successors(Some(self.metadata_index), find_previous);
        let others = metadata.snapshots.iter();
        let others = others.filter(|_| self.variant != Variant::NoOtherSnapshots);
        let timestamps = others.map(|id| self.table.snapshots[*id].position.timestamp_ms);
        Head {
            list_path: metadata.current.map(|id| format!("list/{id}")),
            oldest_metadata_path: match self.variant {
                Variant::NoCreationTime => "metadata/0".into(),
                _ => format!("metadata/{}", indexes.last().unwrap()),
            },
            max_timestamp_ms: timestamps.fold(0, i64::max),
            table_id: metadata.table_id.to_string(),
            snapshot: metadata.current.map(|id| self.table.snapshots[id].position),
            log_entry: metadata
                .log
                .last()
                .copied()
                .filter(|_| self.variant != Variant::NoLog),
            last_sequence_number: metadata.last_sequence_number,
            metadata_path: format!("metadata/{}", self.metadata_index),
        }
    }

    async fn load_history(
        &self,
        is_sufficient: &(dyn for<'a> Fn(&'a History) -> bool + Sync),
    ) -> Result<History, TableError> {
        let (mut history, mut index) = (History::default(), self.metadata_index);
        loop {
            self.add_metadata(&mut history, index);
            let weakened = self.weaken_history(history.clone());
            match self.table.metadata_files[index].previous {
                Some(previous) if !is_sufficient(&weakened) => index = previous,
                _ => return Ok(weakened),
            }
            history.earlier_state_count += 1;
        }
    }

    async fn open_snapshot(&self, snapshot_id: i64) -> Result<Box<dyn SnapshotFiles>, TableError> {
        let (table, id) = (self.table, snapshot_id as usize);
        if !table.snapshots[id].has_list {
            return Err(build_not_found(&format!("list/{id}")));
        }
        let groups = table.snapshots[id].manifests.iter().map(|index| {
            let manifest = &table.manifests[*index];
            let group = GroupRef {
                id: *index as GroupId,
                has_deletes: manifest
                    .live
                    .iter()
                    .chain(&manifest.removed)
                    .any(|entry| !table.is_data(entry.file)),
                is_new: manifest.written_by == id,
                entry_count: Some((manifest.live.len() + manifest.removed.len()) as u64),
            };
            let live = manifest.live.iter().map(|it| table.to_listed(*it, false));
            let removed = manifest.removed.iter().map(|it| table.to_listed(*it, true));
            (
                group,
                live.chain(removed).map(|it| self.weaken_file(it)).collect(),
            )
        });
        Ok(Box::new(Groups(groups.collect())))
    }

    async fn is_rewrite(&self, snapshot_id: i64) -> Result<bool, TableError> {
        let is_rewrite = self.table.snapshots[snapshot_id as usize].is_rewrite;
        Ok(
            is_rewrite && self.variant != Variant::NoRewrite
                || self.variant == Variant::NoOperation,
        )
    }

    fn retains_files(&self, snapshot_id: i64) -> bool {
        let snapshots = &self.get_metadata().snapshots;
        !self.table.has_vacuum
            && self.variant != Variant::NoRetention
            && snapshots.contains(&(snapshot_id as usize))
    }

    fn deletes_files_before_expiry(&self) -> bool {
        self.table.has_vacuum
    }

    async fn reload_table(&self) -> Result<Option<Box<dyn TableHistory + '_>>, TableError> {
        let later = View {
            metadata_index: self.table.metadata_files.len() - 1,
            ..*self
        };
        let (own, current) = (self.get_metadata(), later.get_metadata());
        let is_continued = own.table_id == current.table_id && own.current <= current.current;
        Ok(is_continued.then(|| Box::new(later) as _))
    }

    fn get_file_reader(&self) -> &dyn FileReader {
        self
    }
}

struct Groups(Vec<(GroupRef, Vec<ListedFile>)>);

impl SnapshotFiles for Groups {
    fn list_groups(&self) -> Vec<GroupRef> {
        self.0.iter().map(|(group, _)| *group).collect()
    }

    fn read_groups(
        &self,
        ids: Vec<GroupId>,
    ) -> BoxStream<'_, Result<(GroupId, Vec<ListedFile>), TableError>> {
        let groups = self
            .0
            .iter()
            .filter(move |(group, _)| ids.contains(&group.id));
        stream::iter(groups.map(|(group, files)| Ok((group.id, files.clone())))).boxed()
    }
}

#[async_trait]
impl FileReader for View<'_> {
    fn hash_spellings(&self, path: &str) -> Vec<PathHash> {
        static UNIQUE_HASH: AtomicU64 = AtomicU64::new(1);
        vec![match self.variant {
            Variant::NoKnownPaths => UNIQUE_HASH.fetch_add(1, Ordering::Relaxed),
            _ => hash_path(path) as PathHash,
        }]
    }

    async fn get_modified_time_ms(&self, path: &str) -> Result<i64, TableError> {
        let table = self.table;
        let time_ms = match parse_path(path) {
            ("file", _) if self.variant == Variant::NoWatermark => Some(i64::MAX),
            ("file", index) => table.files[index]
                .exists
                .then_some(table.files[index].time_ms),
            ("list", id) => table.snapshots[id]
                .has_list
                .then_some(table.snapshots[id].list_time_ms),
            (_, index) => Some(table.metadata_files[index].time_ms),
        };
        time_ms.ok_or_else(|| build_not_found(path))
    }

    async fn load_positions(
        &self,
        delete: &DeleteFile,
        _target_hash: Option<PathHash>,
    ) -> Result<Vec<(PathHash, RoaringTreemap)>, TableError> {
        let pairs = match self.read_content(&delete.path)? {
            _ if self.variant == Variant::NoPositionComparison => Vec::new(),
            Content::Positions(pairs) => pairs.iter().copied().collect(),
            Content::Vector(target, positions) => {
                positions.iter().map(|it| (*target, *it)).collect()
            }
            content => panic!("{content:?} has no positions"),
        };
        let mut targets = BTreeMap::<_, RoaringTreemap>::new();
        for (file, position) in pairs {
            targets.entry(hash_file(file)).or_default().insert(position);
        }
        Ok(targets.into_iter().collect())
    }

    async fn match_equality_deletes(&self, scan: &FileScan) -> Result<RoaringTreemap, TableError> {
        let mut positions = RoaringTreemap::new();
        for delete in &scan.deletes {
            let contents = (
                self.read_content(&scan.file.path)?,
                self.read_content(&delete.path)?,
            );
            let (Content::Rows(rows), Content::Equality(value)) = contents else {
                panic!("{contents:?} are not rows and an equality delete");
            };
            let matches = (0..)
                .zip(rows)
                .filter(|(_, row)| get_value(**row) == *value);
            positions.extend(matches.map(|(position, _)| position));
        }
        if self.variant == Variant::NoEqualityComparison {
            positions.clear();
        }
        Ok(positions)
    }

    async fn read_row_count(&self, file: &DataFile) -> Result<u64, TableError> {
        self.read_content(&file.path)?;
        Ok(self.table.get_rows(parse_path(&file.path).1).len() as u64)
    }

    async fn search_deleted_rows(&self, rows: &RowComparison) -> Result<SearchResult, TableError> {
        let list_errors = |files: &[(DataFile, RowSelection)]| {
            Vec::from_iter(
                files
                    .iter()
                    .filter_map(|(file, _)| self.read_content(&file.path).err()),
            )
        };
        let select_rows = |files: &[(DataFile, RowSelection)]| {
            let readable = files
                .iter()
                .filter(|(file, _)| self.read_content(&file.path).is_ok());
            Vec::from_iter(readable.flat_map(|it| self.select_rows(&it.0, &it.1)))
        };
        let deleted = rows.deleted.iter().cloned();
        let deleted =
            Vec::from_iter(deleted.map(|(file, positions)| (file, RowSelection::Only(positions))));
        let (added, replaced) = (select_rows(&rows.added), select_rows(&rows.replaced));
        let count_rows = |rows: &[RowId], row| rows.iter().filter(|it| **it == row).count();
        let has_excess = self.variant != Variant::NoRowSearch
            && (select_rows(&deleted).into_iter())
                .any(|row| count_rows(&added, row) > count_rows(&replaced, row));
        let mut errors = list_errors(&rows.replaced);
        if has_excess && errors.is_empty() {
            return Ok(SearchResult::Found);
        }
        errors.retain(|_| has_excess);
        errors.extend(
            list_errors(&deleted)
                .into_iter()
                .chain(list_errors(&rows.added)),
        );
        Ok(match errors.is_empty() {
            true => SearchResult::Absent,
            false => SearchResult::Unknown(errors),
        })
    }
}
