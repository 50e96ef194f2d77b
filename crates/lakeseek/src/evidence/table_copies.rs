//! Finds the table's files that physically hold a key, whatever deletes and snapshots hide it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::num::NonZero;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_metadata::VersionManifest;
use lakeseek_source::inventory::{FileRole, InventoryFile, MetadataCopy};
use lakeseek_source::{
    BoundColumns, DataFile, Field, FileScan, KeyBucket, LiveFile, SearchedKeys, TableError,
    TableReader, TableSchema, TableState,
};
use lakeseek_storage::Storage;
use lakeseek_types::redaction::redact_urls;
use lakeseek_types::{Key, KeySpec};
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;

use super::Namesakes;
use super::retention::{Retention, find_retention, get_bucket_url};
use super::table_scan::select_served_snapshot;
use crate::progress::Progress;

/// Beyond one for each core. A search mostly waits for small reads.
const EXTRA_READ_COUNT: usize = 8;

/// What the table's storage holds of one key.
#[derive(Serialize)]
pub struct TableCopies {
    /// In the served snapshot.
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
    /// Includes the rows that deletes hide.
    pub row_count: u64,
    pub snapshot_ids: Vec<String>,
}

#[derive(Serialize)]
pub struct SnapshotCopies {
    pub snapshot_id: String,
    /// The branches and tags that point at the snapshot.
    pub references: Vec<String>,
    pub file_count: usize,
}

/// The result of one pass over the files that can hold any of some keys.
pub struct KeySearch {
    table: Arc<TableState>,
    searched_file_count: usize,
    holders: HashMap<Key, Vec<(Arc<InventoryFile>, RowCounts)>>,
    metadata_copies: HashMap<Key, BTreeSet<MetadataCopy>>,
    errors: Vec<String>,
    retention: Vec<Retention>,
}

#[derive(Clone, Copy)]
struct RowCounts {
    stored: u64,
    live: u64,
}

/// Excludes files by their proven bucket. Their key bounds can be too narrow.
struct FileFilter<'a> {
    table: &'a TableState,
    keys: &'a SearchedKeys,
    /// By a key column and its number of buckets, those of the keys.
    buckets: HashMap<(i32, NonZero<u32>), HashSet<u32>>,
}

impl FileFilter<'_> {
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
    /// are those of the snapshot of `version`. `namesakes` are searched too.
    pub async fn run(
        storage: &Storage,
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
        let search_column = async |schema: &TableSchema, spec: KeySpec, keys: &[Key]| {
            Self::search_column(storage, reader, table.clone(), version, schema, spec, keys).await
        };
        let mut search = search_column(&version.schema, version.definition.key, keys).await?;
        search.errors.extend(namesakes.errors.iter().cloned());
        for column in &namesakes.columns {
            let other = search_column(
                &column.schema,
                KeySpec::from_field_id(column.field.id),
                &column.values,
            )
            .await?;
            let keys = column.key_indexes.iter().map(|index| &keys[*index]);
            search.add_copies(other, column.values.iter().zip(keys));
        }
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
        self.errors.extend(other.errors);
        self.errors.sort_unstable();
        self.errors.dedup();
    }

    async fn search_column(
        storage: &Storage,
        reader: &TableReader,
        table: Arc<TableState>,
        version: &VersionManifest,
        schema: &TableSchema,
        spec: KeySpec,
        keys: &[Key],
    ) -> anyhow::Result<Self> {
        let keys = SearchedKeys::new(schema, spec, keys);
        let keys = Arc::new(keys.context("the served schema lacks the key column")?);
        let has_key_id = spec == version.definition.key;
        let is_served =
            |field: &Field| version.schema.find_column(field.id).as_deref() == Some(field);
        let is_indexed = has_key_id && keys.parts.iter().all(|(field, _)| is_served(field));
        let mut filter = FileFilter {
            table: &table,
            keys: &keys,
            buckets: HashMap::new(),
        };
        let mut live_scans = match is_indexed {
            true => plan_live_scans(reader, version, &mut filter).await?,
            false => HashMap::new(),
        };
        // A deleted file that held a key may be in a bucket in which no current file can.
        let metadata_url: Arc<str> = table.metadata_location.as_str().into();
        let mut bucket_samples =
            BTreeMap::from([(get_bucket_url(&metadata_url).to_owned(), metadata_url)]);
        let is_selected = |file: &DataFile| {
            bucket_samples
                .entry(get_bucket_url(&file.path).into())
                .or_insert_with(|| file.path.clone());
            filter.may_hold_key(file)
        };
        let inventory =
            lakeseek_source::inventory::list_inventory(reader, &table, &keys, is_selected).await?;
        let mut search = Self {
            table: table.clone(),
            searched_file_count: inventory.files.len(),
            holders: HashMap::new(),
            metadata_copies: inventory.metadata_copies,
            errors: inventory.errors.iter().map(ToString::to_string).collect(),
            retention: Vec::new(),
        };
        for url in bucket_samples.values() {
            search.retention.extend(find_retention(storage, url).await);
        }
        let progress = Progress::start(inventory.files.len(), "files searched");
        let schema = Arc::new(schema.clone());
        let tasks = inventory.files.into_iter().map(|item| {
            let scans = live_scans.remove(&item.file.path).unwrap_or_default();
            let (reader, schema, keys) = (reader.clone(), schema.clone(), keys.clone());
            let table = table.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let count = count_rows(&reader, &schema, keys, &item, &scans, table);
                let result = match count.await {
                    // It may lack this column. The search of the key column reports any other error.
                    Err(TableError::Corrupt { .. })
                        if !has_key_id && item.role == FileRole::Orphan =>
                    {
                        Ok(Vec::new())
                    }
                    // Expiry deletes the files of other snapshots.
                    Err(error) if error.is_deleted() && scans.is_empty() => Ok(Vec::new()),
                    result => result,
                };
                (Arc::new(item), result)
            }))
        });
        let thread_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let mut results = stream::iter(tasks).buffered(thread_count + EXTRA_READ_COUNT);
        while let Some((item, result)) = results.try_next().await? {
            progress.add_count(1);
            match result {
                Ok(found) => found.into_iter().for_each(|(key, counts)| {
                    search
                        .holders
                        .entry(key)
                        .or_default()
                        .push((item.clone(), counts));
                }),
                Err(error) => search.errors.push(error.to_string()),
            }
        }
        Ok(search)
    }

    pub fn describe_copies(&self, key: &Key) -> TableCopies {
        let holders = self.holders.get(key).map_or(&[][..], Vec::as_slice);
        let files = holders.iter().map(|(item, counts)| FileCopies {
            path: redact_urls(&item.file.path),
            kind: match item.role {
                FileRole::Data => "data",
                FileRole::EqualityDeletes => "equality_deletes",
                FileRole::PositionDeletes => "position_deletes",
                FileRole::Orphan => "orphan",
            },
            row_count: counts.stored,
            snapshot_ids: item.snapshot_ids.iter().map(i64::to_string).collect(),
        });
        let iter_holders = || holders.iter().map(|(item, _)| &**item);
        let holder_paths: HashSet<_> = iter_holders().map(|item| &*item.file.path).collect();
        let metadata_paths: BTreeSet<_> = self
            .metadata_copies
            .get(key)
            .into_iter()
            .flatten()
            .filter(|copy| !holder_paths.contains(&*copy.path) && copy.is_confirmed(iter_holders()))
            .map(|copy| &*copy.path)
            .collect();
        TableCopies {
            metadata_files: metadata_paths.into_iter().map(redact_urls).collect(),
            live_row_count: holders.iter().map(|(_, counts)| counts.live).sum(),
            metadata_location: self.table.metadata_location.clone(),
            searched_file_count: self.searched_file_count,
            files: files.collect(),
            snapshots: list_snapshots(&self.table, holders),
            errors: Vec::from_iter(self.errors.iter().map(|error| redact_urls(error))),
            retention: self.retention.clone(),
        }
    }
}

/// Returns the served snapshot's files that can hold a key, by path. One can be listed several times.
async fn plan_live_scans(
    reader: &TableReader,
    version: &VersionManifest,
    filter: &mut FileFilter<'_>,
) -> anyhow::Result<HashMap<Arc<str>, Vec<FileScan>>> {
    let mut scans = HashMap::<_, Vec<_>>::new();
    if let Some(table) = select_served_snapshot(filter.table, version)? {
        let visit = |_: &str, LiveFile { scan, .. }| {
            if filter.may_hold_key(&scan.file) {
                scans.entry(scan.file.path.clone()).or_default().push(scan);
            }
        };
        lakeseek_source::visit_files(reader, &table, BoundColumns::default(), visit).await?;
    }
    Ok(scans)
}

async fn count_rows(
    reader: &TableReader,
    schema: &TableSchema,
    keys: Arc<SearchedKeys>,
    file: &InventoryFile,
    live_scans: &[FileScan],
    table: Arc<TableState>,
) -> Result<Vec<(Key, RowCounts)>, TableError> {
    let found =
        lakeseek_source::inventory::find_key_positions(reader, schema, file, keys, table).await?;
    let mut deleted_sets = Vec::new();
    for scan in live_scans.iter().filter(|_| !found.is_empty()) {
        deleted_sets.push(reader.load_deleted_positions(schema, scan).await?);
    }
    let counts = found.into_iter().map(|(key, positions)| {
        let live = deleted_sets
            .iter()
            .map(|deleted| positions.difference_len(deleted))
            .sum();
        (
            key,
            RowCounts {
                stored: positions.len(),
                live,
            },
        )
    });
    Ok(counts.collect())
}

fn list_snapshots(
    table: &TableState,
    holders: &[(Arc<InventoryFile>, RowCounts)],
) -> Vec<SnapshotCopies> {
    let mut snapshots: Vec<_> = table.iter_history().chain(&table.other_snapshots).collect();
    snapshots.sort_by_key(|snapshot| (snapshot.sequence_number, snapshot.timestamp_ms));
    let snapshots = snapshots.into_iter().map(|snapshot| {
        let id = snapshot.snapshot_id;
        let references = table.references.iter().filter(|(_, head)| **head == id);
        let files = holders
            .iter()
            .filter(|(item, _)| item.snapshot_ids.contains(&id));
        SnapshotCopies {
            snapshot_id: id.to_string(),
            references: references.map(|(name, _)| name.clone()).collect(),
            file_count: files.count(),
        }
    });
    snapshots.filter(|item| item.file_count > 0).collect()
}
