//! Finds the table's files that physically hold a key, whatever deletes and snapshots hide it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::num::NonZero;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_metadata::VersionManifest;
use lakeseek_source::inventory::{
    FileRole, InventoryCursor, InventoryFile, MetadataCopy, ObjectSet, SnapshotSet,
    list_current_manifests, list_inventory, select_current_files,
};
use lakeseek_source::{
    BoundColumns, DataFile, Field, KeyBucket, LiveFile, SearchedKeys, TableError, TableReader,
    TableSchema, TableSource, TableState,
};
use lakeseek_types::redaction::redact_urls;
use lakeseek_types::{Key, KeySpec};
use roaring::RoaringTreemap;
use serde::{Serialize, Serializer};

use super::Namesakes;
use super::file_search::{FileOutcome, FileSearcher};
use super::retention::{Retention, find_retention};
use super::table_scan::select_served_snapshot;
use crate::progress::Progress;

/// The files with a key whose deletes are applied at a time.
const DELETE_CONCURRENCY: usize = 16;

/// Each pass searches only the objects that are new since the one before it.
const MAX_PASS_COUNT: usize = 20;

/// What the table's storage holds of one key.
#[derive(Serialize)]
pub struct TableCopies {
    /// In the served snapshot, or in the current one if files of that have expired.
    #[serde(skip)]
    pub live_row_count: u64,
    pub metadata_location: String,
    pub searched_file_count: usize,
    pub files: Vec<FileCopies>,
    /// The other objects that have the key in their path, or as a bound or a partition value.
    pub metadata_files: Vec<String>,
    /// The snapshots that list one of `files`, oldest first.
    pub snapshots: Vec<SnapshotCopies>,
    /// Why the search is incomplete.
    pub errors: Vec<String>,
    pub retention: Vec<Retention>,
}

#[derive(Serialize)]
pub struct FileCopies {
    /// Without partition values, which can be the key.
    pub path: String,
    pub kind: &'static str,
    /// Includes the rows that deletes hide. Zero if only a dictionary page has the key.
    pub row_count: u64,
    /// Thousands of files can share thousands of snapshots, so only the output repeats their ids.
    #[serde(serialize_with = "serialize_snapshot_ids")]
    pub snapshot_ids: Arc<SnapshotSet>,
}

fn serialize_snapshot_ids<S: Serializer>(set: &SnapshotSet, output: S) -> Result<S::Ok, S::Error> {
    output.collect_seq(
        BTreeSet::from_iter(set.iter_ids())
            .iter()
            .map(i64::to_string),
    )
}

#[derive(Serialize)]
pub struct SnapshotCopies {
    pub snapshot_id: String,
    /// The branches and tags that point at the snapshot.
    pub references: Vec<String>,
    pub file_count: usize,
}

/// The result of a search of the files that can hold any of some keys.
pub struct KeySearch {
    table: Arc<TableState>,
    searched_file_count: usize,
    holders: HashMap<Key, Vec<Holder>>,
    live_row_counts: HashMap<Key, u64>,
    metadata_copies: HashMap<Key, BTreeSet<MetadataCopy>>,
    /// The listed files that were deleted before their search.
    deleted_files: ObjectSet,
    errors: Vec<String>,
    /// By bucket.
    retention: BTreeMap<String, Option<Retention>>,
}

/// A file, and the positions of a key's rows in it.
type Holder = (Arc<InventoryFile>, RoaringTreemap);

/// The search of the key columns, or of one of their namesakes.
struct ColumnSearch {
    searcher: FileSearcher,
    cursor: InventoryCursor,
    result: KeySearch,
    /// The deleted data files and the unsearched orphans, whose outcome depends on whether the table
    /// lists them at the end of the search.
    undecided_files: ObjectSet,
    /// Likewise, the deleted metadata files.
    deleted_metadata: ObjectSet,
    /// By path. Each may be of a commit that came after the table was loaded.
    failed_orphans: HashMap<Arc<str>, FailedOrphan>,
}

struct FailedOrphan {
    item: InventoryFile,
    error: String,
    /// Whether its search has failed in an earlier pass too.
    is_repeated: bool,
}

/// Excludes files by their proven bucket. Their key bounds can be too narrow.
struct FileFilter<'a> {
    table: &'a TableState,
    keys: &'a SearchedKeys,
    /// By a key column and its number of buckets, those of the keys.
    buckets: HashMap<(i32, NonZero<u32>), HashSet<u32>>,
}

impl<'a> FileFilter<'a> {
    fn new(table: &'a TableState, keys: &'a SearchedKeys) -> Self {
        Self {
            table,
            keys,
            buckets: HashMap::new(),
        }
    }

    fn may_hold_key(&mut self, file: &DataFile) -> bool {
        self.keys.parts.iter().all(|(field, values)| {
            let may_match_bucket = |bucket: KeyBucket| {
                let list_buckets = || {
                    values
                        .iter()
                        .map(|it| it.bucket_hash() % bucket.count)
                        .collect()
                };
                self.buckets
                    .entry((field.id, bucket.count))
                    .or_insert_with(list_buckets)
                    .contains(&bucket.index)
            };
            self.table
                .find_proven_bucket(file, KeySpec::from_field_id(field.id), false)
                .is_none_or(may_match_bucket)
        })
    }
}

impl KeySearch {
    /// Searches the files of every unexpired snapshot of `table`, and its orphan files. Live rows
    /// are those of the snapshot of `version`. `namesakes` are searched too. `table` is a state of
    /// `source`, with its schema history.
    pub async fn run(
        source: &dyn TableSource,
        reader: &TableReader,
        table: Arc<TableState>,
        version: &VersionManifest,
        keys: &[Key],
        namesakes: &Namesakes,
    ) -> anyhow::Result<Self> {
        ensure!(
            table.table_uuid == version.table_uuid,
            "the table was replaced, and the index still serves the earlier one"
        );
        let start_search = |schema: &TableSchema, spec: KeySpec, keys: &[Key]| {
            let keys = SearchedKeys::new(schema, spec, keys);
            let searcher = FileSearcher {
                reader: reader.clone(),
                schema: schema.clone().into(),
                keys: keys
                    .context("the served schema lacks the key column")?
                    .into(),
                is_namesake: spec != version.definition.key,
            };
            anyhow::Ok(ColumnSearch::new(searcher, table.clone()))
        };
        let mut columns = vec![start_search(&version.schema, version.definition.key, keys)?];
        for column in &namesakes.columns {
            let spec = KeySpec::from_field_id(column.field.id);
            columns.push(start_search(&column.schema, spec, &column.values)?);
        }
        let error = search_columns(source, table, &mut columns).await?;
        let others = columns.split_off(1).into_iter();
        let mut search = columns.remove(0).finish_search(version).await;
        (search.errors).extend(namesakes.errors.iter().cloned().chain(error));
        for (column, other) in namesakes.columns.iter().zip(others) {
            let other = other.finish_search(version).await;
            let keys = column.key_indexes.iter().map(|index| &keys[*index]);
            search.add_copies(other, column.values.iter().zip(keys));
        }
        search.errors.sort_unstable();
        search.errors.dedup();
        Ok(search)
    }

    /// `keys` pairs each value of `other` with its key.
    fn add_copies<'a>(&mut self, other: Self, keys: impl Iterator<Item = (&'a Key, &'a Key)>) {
        for (value, key) in keys {
            let holders = self.holders.entry(key.clone()).or_default();
            holders.extend(other.holders.get(value).into_iter().flatten().cloned());
            // A file with both columns keeps the counts of the key column.
            holders.sort_by(|(left, _), (right, _)| left.file.path.cmp(&right.file.path));
            holders.dedup_by(|(left, _), (right, _)| left.file.path == right.file.path);
            let copies = other.metadata_copies.get(value).into_iter().flatten();
            self.metadata_copies
                .entry(key.clone())
                .or_default()
                .extend(copies.cloned());
        }
        self.searched_file_count = self.searched_file_count.max(other.searched_file_count);
        self.deleted_files.insert_all(other.deleted_files);
        self.retention.extend(other.retention);
        self.errors.extend(other.errors);
    }

    fn add_holder(&mut self, item: InventoryFile, found: HashMap<Key, RoaringTreemap>) {
        let item = Arc::new(item);
        for (key, positions) in found {
            (self.holders.entry(key).or_default()).push((item.clone(), positions));
        }
    }

    /// A failure leaves the files with a key in the report, so the result is never `erased`.
    async fn count_live_rows(&mut self, reader: &TableReader, version: &VersionManifest) {
        if self.holders.is_empty() {
            return;
        }
        let served_counts = match select_served_snapshot(&self.table, version) {
            Ok(None) => return,
            Ok(Some(served)) => Some(self.apply_deletes(reader, &version.schema, &served).await),
            Err(_) => None,
        };
        let counts = match served_counts {
            Some(Ok((counts, true))) => Ok(counts),
            Some(Err(error)) if !error.is_deleted() => Err(error),
            _ => (self.apply_deletes(reader, &version.schema, &self.table))
                .await
                .map(|(counts, _)| counts),
        };
        match counts {
            Ok(counts) => self.live_row_counts = counts,
            Err(error) => self.errors.push(error.to_string()),
        }
    }

    /// Returns the number of each key's live rows in the snapshot of `table`, and whether all of its
    /// files still existed for their search.
    async fn apply_deletes(
        &self,
        reader: &TableReader,
        schema: &TableSchema,
        table: &TableState,
    ) -> Result<(HashMap<Key, u64>, bool), TableError> {
        let mut rows_by_path = HashMap::<_, Vec<_>>::new();
        for (key, holders) in &self.holders {
            for (item, positions) in holders {
                let rows = rows_by_path.entry(&item.file.path).or_default();
                rows.push((key, positions));
            }
        }
        // A snapshot can list one file several times.
        let (mut scans, mut has_all_files) = (Vec::new(), true);
        let visit = |_: &str, LiveFile { scan, .. }| {
            has_all_files &= !self.deleted_files.contains_url(&scan.file.path);
            scans.extend(rows_by_path.get(&scan.file.path).map(|rows| (scan, rows)));
        };
        lakeseek_source::visit_files(reader, table, BoundColumns::default(), visit).await?;
        let mut results = stream::iter(scans)
            .map(async |(scan, rows)| (reader.load_listed_positions(schema, &scan).await, rows))
            .buffer_unordered(DELETE_CONCURRENCY);
        let mut counts = HashMap::new();
        while let Some((deleted, rows)) = results.next().await {
            let deleted = deleted?;
            for (key, positions) in rows {
                *counts.entry(Key::clone(key)).or_default() += positions.difference_len(&deleted);
            }
        }
        Ok((counts, has_all_files))
    }

    pub fn describe_copies(&self, key: &Key) -> TableCopies {
        let holders = self.holders.get(key).map_or(&[][..], Vec::as_slice);
        let files = holders.iter().map(|(item, positions)| FileCopies {
            path: redact_urls(&item.file.path),
            kind: match item.role {
                FileRole::Data => "data",
                FileRole::EqualityDeletes => "equality_deletes",
                FileRole::PositionDeletes => "position_deletes",
                FileRole::Orphan => "orphan",
            },
            row_count: positions.len(),
            snapshot_ids: item.snapshots.clone(),
        });
        let iter_holders = || holders.iter().map(|(item, _)| &**item);
        let holder_paths: HashSet<_> = iter_holders().map(|item| &*item.file.path).collect();
        let metadata_paths: BTreeSet<_> = self
            .metadata_copies
            .get(key)
            .into_iter()
            .flatten()
            .filter(|copy| {
                !holder_paths.contains(&*copy.path)
                    && copy.is_confirmed(iter_holders(), &self.deleted_files)
            })
            .map(|copy| &*copy.path)
            .collect();
        TableCopies {
            metadata_files: metadata_paths.into_iter().map(redact_urls).collect(),
            live_row_count: self.live_row_counts.get(key).copied().unwrap_or(0),
            metadata_location: self.table.metadata_location.clone(),
            searched_file_count: self.searched_file_count,
            files: files.collect(),
            snapshots: list_snapshots(&self.table, holders),
            errors: Vec::from_iter(self.errors.iter().map(|error| redact_urls(error))),
            retention: self.retention.values().flatten().cloned().collect(),
        }
    }
}

/// Rows can move from a file that is not searched yet to one that is not listed, and there to another
/// of `columns`. The first file is then deleted, so the passes end only with one that has searched
/// every object that it has listed, for every column. Returns the reason if there was none.
async fn search_columns(
    source: &dyn TableSource,
    mut table: Arc<TableState>,
    columns: &mut [ColumnSearch],
) -> anyhow::Result<Option<String>> {
    for _ in 0..MAX_PASS_COUNT {
        let mut is_complete = true;
        for column in &mut *columns {
            is_complete &= column.run_pass(table.clone()).await?;
        }
        if is_complete && columns.iter().all(ColumnSearch::is_decided) {
            return Ok(None);
        }
        let next = Arc::new(source.load().await?.load_schema_history().await?);
        if !(columns.iter()).all(|it| has_same_key_columns(&table, &next, &it.searcher.keys)) {
            let error = "the table or its key column was replaced during the search";
            return Ok(Some(error.into()));
        }
        table = next;
        for column in &mut *columns {
            is_complete = is_complete && column.decide_files(&table).await?;
        }
        // Another pass shows whether an earlier snapshot lists an orphan, or it was deleted.
        let iter_orphans = || columns.iter().flat_map(|it| it.failed_orphans.values());
        if is_complete && (iter_orphans().count() == 0 || iter_orphans().any(|it| it.is_repeated)) {
            return Ok(None);
        }
    }
    Ok(Some(format!(
        "files were deleted or uncommitted at their search in each of {MAX_PASS_COUNT} passes"
    )))
}

impl ColumnSearch {
    fn new(searcher: FileSearcher, table: Arc<TableState>) -> Self {
        Self {
            searcher,
            cursor: InventoryCursor::default(),
            result: KeySearch {
                table,
                searched_file_count: 0,
                holders: HashMap::new(),
                live_row_counts: HashMap::new(),
                metadata_copies: HashMap::new(),
                deleted_files: ObjectSet::default(),
                errors: Vec::new(),
                retention: BTreeMap::new(),
            },
            undecided_files: ObjectSet::default(),
            deleted_metadata: ObjectSet::default(),
            failed_orphans: HashMap::new(),
        }
    }

    fn is_decided(&self) -> bool {
        self.undecided_files.is_empty() && self.deleted_metadata.is_empty()
    }

    /// Searches the objects that `cursor` lacks, and `failed_orphans`. Returns false if one of them was
    /// deleted first.
    async fn run_pass(&mut self, table: Arc<TableState>) -> anyhow::Result<bool> {
        let (searcher, search, cursor) = (&self.searcher, &mut self.result, &mut self.cursor);
        let (reader, keys) = (&searcher.reader, &searcher.keys);
        search.table = table.clone();
        let mut orphans = std::mem::take(&mut self.failed_orphans);
        let retried_paths = HashSet::<_>::from_iter(orphans.keys().cloned());
        retried_paths.iter().for_each(|it| cursor.forget_file(it));
        let mut filter = FileFilter::new(&table, keys);
        let inventory = list_inventory(reader, &table, keys, cursor, |it| filter.may_hold_key(it));
        let mut inventory = inventory.await?;
        // The directory of an orphan is not listed again if only searched metadata names it.
        for item in &inventory.files {
            orphans.remove(&item.file.path);
        }
        (inventory.files).extend(orphans.into_values().map(|it| it.item));
        search.searched_file_count += inventory.files.len() - retried_paths.len();
        (search.errors).extend(inventory.errors.iter().map(ToString::to_string));
        for (key, copies) in inventory.metadata_copies {
            search
                .metadata_copies
                .entry(key)
                .or_default()
                .extend(copies);
        }
        // A deleted file that held a key may be in a bucket in which no current file can.
        for (bucket, url) in inventory.bucket_samples {
            if let Entry::Vacant(entry) = search.retention.entry(bucket) {
                entry.insert(find_retention(&reader.storage, &url).await);
            }
        }
        let progress = Progress::start(inventory.files.len(), "files searched");
        let mut results = searcher.search_files(&table, inventory.files);
        let mut is_complete = inventory.deleted_metadata.is_empty();
        self.deleted_metadata.insert_all(inventory.deleted_metadata);
        while let Some((item, outcome)) = results.try_next().await? {
            progress.add_count(1);
            let path = item.file.path.clone();
            match outcome {
                FileOutcome::Found(found) => search.add_holder(item, found),
                FileOutcome::Absent => {}
                FileOutcome::Deleted(_) => {
                    if item.role == FileRole::Data {
                        self.undecided_files.insert_url(&path);
                    }
                    search.deleted_files.insert_url(&path);
                    is_complete = false;
                }
                FileOutcome::NotSearched(error) if item.role == FileRole::Orphan => {
                    self.undecided_files.insert_url(&path);
                    // It may lack a namesake. The search of the key column reports any other defect.
                    if !(searcher.is_namesake && matches!(error, TableError::Corrupt { .. })) {
                        let orphan = FailedOrphan {
                            item,
                            error: error.to_string(),
                            is_repeated: retried_paths.contains(&path),
                        };
                        self.failed_orphans.insert(path, orphan);
                    }
                }
                FileOutcome::NotSearched(error) => search.errors.push(error.to_string()),
            }
        }
        Ok(is_complete)
    }

    /// Searches the `undecided_files` again that the current snapshot of `table` lists, and reports its
    /// lost manifests. Returns false if that snapshot has expired.
    async fn decide_files(&mut self, table: &Arc<TableState>) -> anyhow::Result<bool> {
        let (reader, search) = (&self.searcher.reader, &mut self.result);
        let selection = async {
            if !self.deleted_metadata.is_empty()
                && let [path, ..] =
                    &list_current_manifests(reader, table, &self.deleted_metadata).await?[..]
            {
                return Err(TableError::corrupt(path, "it is missing"));
            }
            match self.undecided_files.is_empty() {
                true => Ok(Vec::new()),
                false => select_current_files(reader, table, &self.undecided_files).await,
            }
        };
        let files = match selection.await {
            Err(error) if error.is_deleted() => return Ok(false),
            Err(error) if error.get_unreadable_file().is_some() => {
                search.errors.push(error.to_string());
                Vec::new()
            }
            result => result?,
        };
        (self.undecided_files, self.deleted_metadata) = Default::default();
        let (mut results, mut listed) = (
            self.searcher.search_files(table, files),
            ObjectSet::default(),
        );
        while let Some((item, outcome)) = results.try_next().await? {
            listed.insert_url(&item.file.path);
            match outcome {
                FileOutcome::Found(found) => search.add_holder(item, found),
                FileOutcome::Absent => {}
                FileOutcome::Deleted(error) | FileOutcome::NotSearched(error) => {
                    search.errors.push(error.to_string())
                }
            }
        }
        (self.failed_orphans).retain(|path, _| !listed.contains_url(path));
        Ok(true)
    }

    /// Counts the live rows if the searched columns are those that `version` serves.
    async fn finish_search(self, version: &VersionManifest) -> KeySearch {
        let (mut search, searcher) = (self.result, self.searcher);
        (search.errors).extend(self.failed_orphans.into_values().map(|it| it.error));
        for holders in search.holders.values_mut() {
            holders.sort_by(|(left, _), (right, _)| left.file.path.cmp(&right.file.path));
            // Both a pass and `decide_files` can find a former orphan.
            holders.dedup_by(|(left, _), (right, _)| left.file.path == right.file.path);
        }
        let is_served =
            |field: &Field| version.schema.find_column(field.id).as_deref() == Some(field);
        let mut parts = searcher.keys.parts.iter();
        if !searcher.is_namesake && parts.all(|(field, _)| is_served(field)) {
            search.count_live_rows(&searcher.reader, version).await;
        }
        search
    }
}

/// Returns whether the columns that a search of `first` covers also suffice for `next`.
fn has_same_key_columns(first: &TableState, next: &TableState, keys: &SearchedKeys) -> bool {
    first.table_uuid == next.table_uuid
        && keys.parts.iter().all(|(field, _)| {
            let namesakes = next.list_namesake_columns(field.id);
            let known_namesakes = first.list_namesake_columns(field.id);
            let mut other_types = next.iter_other_types(field);
            namesakes.keys().all(|id| known_namesakes.contains_key(id))
                && other_types.all(|it| first.iter_other_types(field).any(|known| known == it))
        })
}

fn list_snapshots(table: &TableState, holders: &[Holder]) -> Vec<SnapshotCopies> {
    let mut file_counts = HashMap::new();
    for id in (holders.iter()).flat_map(|(item, _)| item.snapshots.iter_ids()) {
        *file_counts.entry(id).or_default() += 1;
    }
    if file_counts.is_empty() {
        return Vec::new();
    }
    let mut snapshots = Vec::from_iter(table.iter_snapshots());
    snapshots.sort_by_key(|snapshot| (snapshot.sequence_number, snapshot.timestamp_ms));
    let snapshots = snapshots.into_iter().filter_map(|snapshot| {
        let id = snapshot.snapshot_id;
        let references = table.references.iter().filter(|(_, head)| **head == id);
        Some(SnapshotCopies {
            file_count: *file_counts.get(&id)?,
            snapshot_id: id.to_string(),
            references: references.map(|(name, _)| name.clone()).collect(),
        })
    });
    snapshots.collect()
}
