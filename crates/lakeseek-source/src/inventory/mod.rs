//! The files in which a table keeps rows: those of every unexpired snapshot, and orphan files.

mod dictionaries;
mod key_positions;
mod metadata_search;
mod snapshot_files;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
pub use key_positions::find_key_positions;
use lakeseek_storage::{ObjectInfo, Storage, join_url};
use lakeseek_types::Key;
pub use metadata_search::{MetadataContent, MetadataSearcher, ObjectKind, RecordedFile};
use snapshot_files::SnapshotListing;
pub use snapshot_files::{SnapshotSet, list_current_manifests, select_current_files};
use tokio_util::task::AbortOnDropHandle;

use crate::files::hash_path;
use crate::reader::run_concurrently;
use crate::schema::is_same_name;
use crate::{
    DataFile, Partition, PartitionValue, Scalar, SearchedKeys, TableError, TableReader,
    TableSchema, TableState,
};

/// Why a table's storage has a file that can hold column values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileRole {
    Data,
    EqualityDeletes,
    /// Its optional column `row` holds the deleted rows.
    PositionDeletes,
    /// No snapshot lists the file. Some engines expire snapshots without deleting their files.
    Orphan,
}

/// A Parquet file, whether or not deletes hide its rows.
#[derive(Clone, Debug)]
pub struct InventoryFile {
    /// Of an orphan, only the path, the size and the recorded partition values of the key are known.
    pub file: DataFile,
    pub role: FileRole,
    /// The unexpired snapshots that list the file.
    pub snapshots: Arc<SnapshotSet>,
}

/// An object that has a key in its path, or as a bound or a partition value.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct MetadataCopy {
    pub path: String,
    /// Identifies the data or delete file that the value describes, if that file is unchanged.
    source_hash: Option<u128>,
}

impl MetadataCopy {
    /// Returns false if the value describes a file that was found not to have the key. It is then a
    /// truncated bound of another key.
    pub fn is_confirmed<'a>(
        &self,
        mut holders: impl Iterator<Item = &'a InventoryFile>,
        unsearched: &ObjectSet,
    ) -> bool {
        self.source_hash.is_none_or(|hash| {
            unsearched.0.contains(&hash) || holders.any(|it| hash_location(&it.file.path) == hash)
        })
    }
}

/// Identifies objects by their URLs, whatever the scheme.
#[derive(Default)]
pub struct ObjectSet(HashSet<u128>);

impl ObjectSet {
    /// Returns whether `url` is new.
    pub fn insert_url(&mut self, url: &str) -> bool {
        self.0.insert(hash_location(url))
    }

    pub fn insert_all(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_url(&self, url: &str) -> bool {
        self.0.contains(&hash_location(url))
    }
}

/// What the earlier calls of [`list_inventory`] for the same keys have covered.
#[derive(Default)]
pub struct InventoryCursor {
    snapshots: SnapshotListing,
    /// The returned files, and the searched metadata files.
    visited: ObjectSet,
}

impl InventoryCursor {
    /// Lets a later call return the file at `url` again.
    pub fn forget_file(&mut self, url: &str) {
        self.visited.0.remove(&hash_location(url));
    }
}

/// The result of [`list_inventory`].
#[derive(Default)]
pub struct Inventory {
    /// Sorted by path.
    pub files: Vec<InventoryFile>,
    pub metadata_copies: HashMap<Key, BTreeSet<MetadataCopy>>,
    /// Why a directory could not be listed, or a metadata file searched.
    pub errors: Vec<TableError>,
    /// The metadata files that were deleted before their search. A later one may have their keys.
    pub deleted_metadata: ObjectSet,
    /// By bucket, the URL of an object in each one that the table uses or has used. It exists if the
    /// table has one there.
    pub bucket_samples: BTreeMap<String, String>,
    metadata_files: ObjectSet,
    /// By the hash of a file's location. See [`MetadataContent::partition_values`].
    partition_values: HashMap<u128, Scalar>,
}

/// Returns the part of `url` up to its bucket, which is empty for a local path.
pub fn get_bucket_url(url: &str) -> &str {
    let bucket_start = url.find("://").map_or(0, |index| index + 3);
    let length = url[bucket_start..].find('/');
    length.map_or(url, |length| &url[..bucket_start + length])
}

fn add_bucket_sample(samples: &mut BTreeMap<String, String>, url: &str) {
    if !samples.contains_key(get_bucket_url(url)) {
        samples.insert(get_bucket_url(url).into(), url.into());
    }
}

impl TableState {
    /// Iterates over the names that the column or member `field_id` has had.
    pub(crate) fn iter_column_names(&self, field_id: i32) -> impl Iterator<Item = &String> {
        self.field_ids_by_name
            .iter()
            .filter_map(move |(name, ids)| ids.contains(&field_id).then_some(name))
    }

    /// Returns whether column `field_id` has had `name`. Case is ignored, unless `name` is that of
    /// another current column.
    pub(crate) fn has_had_name(&self, field_id: i32, name: &str) -> bool {
        let is_other_column = self
            .schema
            .fields
            .iter()
            .any(|field| field.name == name && field.id != field_id);
        self.iter_column_names(field_id)
            .any(|own| own == name || !is_other_column && is_same_name(own, name))
    }

    /// Returns the other top-level columns that have had one of the names of column `field_id`, as
    /// after a change of its type. Each has a schema that reads it, unless it is a dropped list or map.
    pub fn list_namesake_columns(&self, field_id: i32) -> BTreeMap<i32, TableSchema> {
        let lists = self
            .field_ids_by_name
            .iter()
            .filter_map(|(name, ids)| self.has_had_name(field_id, name).then_some(ids));
        let build_schema = |&id: &i32| {
            let mut schema = TableSchema::clone(&self.schema);
            if schema.find_by_id(id).is_none() {
                schema.fields.extend(self.schema.find_leaf_path(id));
            }
            (id, schema)
        };
        lists
            .flatten()
            .filter(|id| **id != field_id)
            .map(build_schema)
            .collect()
    }

    /// Returns a variant of `schema` for each other type in which files can store column `field_id`.
    pub fn list_retyped_schemas(&self, schema: &TableSchema, field_id: i32) -> Vec<TableSchema> {
        schema
            .find_by_id(field_id)
            .into_iter()
            .flat_map(|field| self.iter_other_types(field))
            .map(|field_type| schema.with_optional_column(field_id, field_type))
            .collect()
    }
}

/// Lists the data files that satisfy `is_selected` and the delete files of all
/// snapshots, on any branch or none, and the orphans in the table's directories.
/// Searches the metadata for `keys`. An object has a key if it has each part for the same file.
///
/// Omits the objects that `cursor` has covered, and adds the others to it.
pub async fn list_inventory(
    reader: &TableReader,
    state: &TableState,
    keys: &SearchedKeys,
    cursor: &mut InventoryCursor,
    is_selected: impl FnMut(&DataFile) -> bool,
) -> Result<Inventory, TableError> {
    let InventoryCursor { snapshots, visited } = cursor;
    let mut inventory = Inventory::default();
    add_bucket_sample(&mut inventory.bucket_samples, &state.metadata_location);
    (snapshots.add_new_files(reader, state, is_selected, &mut inventory)).await?;
    let urls = &snapshots.metadata_urls;
    let mut copies_by_part = Vec::new();
    for (field, values) in &keys.parts {
        let searcher = Arc::new(MetadataSearcher::new(
            &reader.storage,
            state,
            field,
            values.clone(),
        ));
        let (mut found, urls) = (Inventory::default(), urls.iter().cloned().collect());
        found
            .search_directories(searcher, urls, &snapshots.files, visited)
            .await?;
        // Every search lists the same orphans.
        if copies_by_part.is_empty() {
            inventory.files.append(&mut found.files);
        }
        inventory.set_partition_values(field.id, found.partition_values);
        inventory.errors.append(&mut found.errors);
        inventory
            .deleted_metadata
            .insert_all(found.deleted_metadata);
        for url in found.bucket_samples.values() {
            add_bucket_sample(&mut inventory.bucket_samples, url);
        }
        // A file counts as searched only if every part's search has had it.
        if copies_by_part.is_empty() {
            inventory.metadata_files = found.metadata_files;
        } else {
            (inventory.metadata_files.0).retain(|hash| found.metadata_files.0.contains(hash));
        }
        copies_by_part.push(found.metadata_copies);
    }
    visited.insert_all(std::mem::take(&mut inventory.metadata_files));
    (inventory.files).retain(|item| visited.insert_url(&item.file.path));
    let find_copies = |key: &Key| {
        let parts = key
            .split_parts(copies_by_part.len())?
            .into_iter()
            .zip(&copies_by_part);
        let sets = parts.map(|(part, copies)| {
            copies
                .get(&Key::from_bytes(part))
                .cloned()
                .unwrap_or_default()
        });
        Some((key.clone(), sets.reduce(|left, right| &left & &right)?))
    };
    inventory.metadata_copies = keys.keys.iter().filter_map(find_copies).collect();
    inventory
        .files
        .sort_by(|left, right| left.file.path.cmp(&right.file.path));
    Ok(inventory)
}

/// The objects of a table's directories.
#[derive(Default)]
struct Listing {
    /// Without their schemes.
    prefixes: Vec<String>,
    hashes: HashSet<u128>,
    /// The size and the modification time of each listed object.
    objects: HashMap<u128, (u64, i64)>,
    /// The URLs and sizes of the objects that are not classified yet.
    pending: Vec<(String, u64)>,
    /// Also those that could not be listed.
    directory_urls: Vec<String>,
    errors: Vec<TableError>,
}

impl Listing {
    fn covers_url(&self, url: &str) -> bool {
        self.prefixes
            .iter()
            .any(|prefix| strip_scheme(url).starts_with(prefix))
    }

    fn add_object(&mut self, object: ObjectInfo) {
        let (hash, time_ms) = (
            hash_location(&object.url),
            object.last_modified.timestamp_millis(),
        );
        self.objects.insert(hash, (object.size, time_ms));
        if self.hashes.insert(hash) {
            self.pending.push((object.url, object.size));
        }
    }

    /// Returns whether `file` exists, and was not overwritten after `metadata_url` had described it.
    fn has_unchanged_file(&self, file: &RecordedFile, metadata_url: &str) -> bool {
        let [data, metadata] =
            [&file.path, metadata_url].map(|url| self.objects.get(&hash_location(url)));
        data.is_some_and(|(size_bytes, time_ms)| {
            *size_bytes > 0
                && file
                    .size_bytes
                    .is_none_or(|recorded| recorded == *size_bytes)
                && metadata.is_none_or(|(_, metadata_time_ms)| time_ms <= metadata_time_ms)
        })
    }

    async fn add_directory(&mut self, storage: &Storage, url: &str) {
        let prefix = build_prefix(url);
        if self.covers_url(&prefix) {
            return;
        }
        self.prefixes.push(prefix);
        self.directory_urls.push(url.into());
        match futures::try_join!(storage.list(url), storage.list_staged_files(url, |_| true)) {
            Ok((objects, staged_paths)) => {
                for object in objects {
                    self.add_object(object);
                }
                let paths = staged_paths.iter().filter(|path| !holds_no_values(path));
                self.errors.extend(
                    paths.map(|path| TableError::corrupt(path, "it is an unfinished write")),
                );
            }
            Err(error) => self.errors.push(TableError::storage(url, error)),
        }
    }

    /// Adds the files of `recorded` that exist, and the Parquet files beside them.
    async fn add_siblings(&mut self, storage: &Storage, recorded: &BTreeSet<String>) {
        let directory_urls: BTreeSet<_> = recorded
            .iter()
            .filter(|url| !self.covers_url(url))
            .filter_map(|url| get_parent_url(url))
            .collect();
        self.directory_urls.extend(directory_urls.iter().cloned());
        let list_directory = |url: String| async move { (storage.list_children(&url).await, url) };
        let mut listings = run_concurrently(directory_urls.into_iter().map(list_directory));
        while let Some((result, url)) = listings.next().await {
            let result = result.map_err(|error| self.errors.push(TableError::storage(&url, error)));
            for object in result.unwrap_or_default() {
                if object.url.ends_with(".parquet")
                    || recorded.contains(&object.url)
                    || object.size >= 4
                        && storage
                            .get_range(&object.url, 0..4)
                            .await
                            .map_or(true, |magic| magic == "PAR1")
                {
                    self.add_object(object);
                }
            }
        }
    }
}

impl Inventory {
    fn set_partition_values(&mut self, field_id: i32, mut values: HashMap<u128, Scalar>) {
        for InventoryFile { file, .. } in &mut self.files {
            if let Some(value) = values.remove(&hash_location(&file.path)) {
                let mut partition = Partition::decode(&file.partition_values).unwrap_or_default();
                let identity_field_id = Some(field_id);
                (partition.values).retain(|it| it.identity_field_id != identity_field_id);
                partition.values.push(PartitionValue {
                    identity_field_id,
                    value,
                });
                file.partition_values = partition.encode();
            }
        }
    }

    /// Adds the orphans, and searches the metadata files: `metadata_urls`, and those in the table's
    /// directories. Each can name further directories. `listed_files` are the data and delete
    /// files of all snapshots.
    async fn search_directories(
        &mut self,
        searcher: Arc<MetadataSearcher>,
        mut metadata_urls: Vec<String>,
        listed_files: &ObjectSet,
        visited: &ObjectSet,
    ) -> Result<(), TableError> {
        let (storage, state) = (&searcher.storage, &searcher.state);
        let (mut listing, mut locations) = (Listing::default(), state.locations.clone());
        listing
            .hashes
            .extend(metadata_urls.iter().map(|url| hash_location(url)));
        if state.location.is_none() {
            listing.errors.push(TableError::corrupt(
                &state.metadata_location,
                "it has no location",
            ));
        }
        let urls = metadata_urls
            .iter()
            .chain(&state.previous_metadata_locations);
        let mut metadata_directories: BTreeSet<_> =
            urls.filter_map(|url| get_parent_url(url)).collect();
        let configured_url = state.layout_properties.get("write.metadata.path");
        metadata_directories.extend(configured_url.filter(|url| !url.is_empty()).cloned());
        let (mut copies, mut path_values) = (Vec::new(), Vec::new());
        while !(locations.is_empty() && metadata_urls.is_empty() && listing.pending.is_empty()) {
            let metadata_prefixes =
                Vec::from_iter(metadata_directories.iter().map(|url| build_prefix(url)));
            locations.extend(metadata_directories.iter().cloned());
            for url in std::mem::take(&mut locations) {
                listing.add_directory(storage, &url).await;
            }
            for (url, size_bytes) in std::mem::take(&mut listing.pending) {
                add_bucket_sample(&mut self.bucket_samples, &url);
                let keys = searcher.find_partition_keys(&url).into_iter();
                copies.extend(keys.map(|key| (key, url.clone(), None)));
                let is_metadata = url.rsplit('/').nth(1) == Some("metadata")
                    || metadata_prefixes
                        .iter()
                        .any(|prefix| strip_scheme(&url).starts_with(prefix));
                let kind = state.format.classify_object(&url);
                if kind == Some(ObjectKind::Metadata) {
                    metadata_urls.push(url);
                } else if size_bytes == 0
                    || kind == Some(ObjectKind::NoValues)
                    || holds_no_values(&url)
                    || listed_files.contains_url(&url)
                {
                    continue;
                } else if !url.ends_with(".parquet")
                    && (is_metadata || url.contains(".metadata.json"))
                {
                    metadata_urls.push(url);
                } else {
                    if let Some(ObjectKind::PartitionedRows(start)) = kind {
                        let value = searcher.parse_partition_value(&url[start..]);
                        path_values.extend(value.map(|value| (hash_location(&url), value)));
                    }
                    self.files.push(build_orphan(url, size_bytes));
                }
            }
            metadata_urls.retain(|url| !visited.contains_url(url));
            let searches = std::mem::take(&mut metadata_urls).into_iter().map(|url| {
                let searcher = searcher.clone();
                AbortOnDropHandle::new(tokio::spawn(async move {
                    let format = &searcher.state.format;
                    (format.search_metadata_file(&searcher, &url).await, url)
                }))
            });
            let (mut results, mut external_urls) = (run_concurrently(searches), BTreeSet::new());
            while let Some((result, url)) = results.try_next().await? {
                self.metadata_files.insert_url(&url);
                let content = result.unwrap_or_else(|error| {
                    match error.is_deleted() {
                        true => _ = self.deleted_metadata.insert_url(&url),
                        false => listing.errors.push(error),
                    }
                    MetadataContent::default()
                });
                for (path, value) in content.partition_values {
                    let key = searcher.convert_value(&value);
                    let is_key = key.is_some_and(|key| searcher.keys.contains(&key));
                    let hash = hash_location(&path);
                    if is_key || !self.partition_values.contains_key(&hash) {
                        self.partition_values.insert(hash, value);
                    }
                }
                let keys = content.keys.into_iter();
                copies.extend(keys.map(|(key, source)| (key, url.clone(), source)));
                let paths = content.file_paths.into_iter();
                external_urls.extend(paths.filter(|path| !listing.covers_url(path)));
                locations.extend(content.locations);
                let urls = content.previous_metadata_urls.iter();
                metadata_directories.extend(urls.filter_map(|url| get_parent_url(url)));
            }
            listing.add_siblings(storage, &external_urls).await;
        }
        for (hash, value) in path_values {
            self.partition_values.entry(hash).or_insert(value);
        }
        for (key, url, source) in copies {
            let source = source.filter(|file| listing.has_unchanged_file(file, &url));
            self.metadata_copies
                .entry(key)
                .or_default()
                .insert(MetadataCopy {
                    path: url,
                    source_hash: source.map(|file| hash_location(&file.path)),
                });
        }
        for url in &listing.directory_urls {
            add_bucket_sample(&mut self.bucket_samples, &join_url(url, "metadata"));
        }
        self.errors = listing.errors;
        Ok(())
    }
}

fn build_orphan(url: String, size_bytes: u64) -> InventoryFile {
    InventoryFile {
        file: DataFile {
            path: url.into(),
            size_bytes,
            record_count: 0,
            sequence_number: 0,
            partition_values: Partition::default().encode(),
        },
        role: FileRole::Orphan,
        snapshots: Arc::default(),
    }
}

/// Matches checksums, sketches of hashes, and markers.
fn holds_no_values(url: &str) -> bool {
    let suffixes = [".crc", ".stats", "/_SUCCESS", "/version-hint.text"];
    suffixes.iter().any(|suffix| url.ends_with(suffix))
}

fn get_parent_url(url: &str) -> Option<String> {
    Some(url.rsplit_once('/')?.0.to_owned())
}

fn build_prefix(directory_url: &str) -> String {
    format!("{}/", strip_scheme(directory_url).trim_end_matches('/'))
}

fn hash_location(url: &str) -> u128 {
    hash_path(strip_scheme(url))
}

/// The scheme differs between writers: `s3://` and `s3a://`, `file:/` and `file:///`.
fn strip_scheme(url: &str) -> &str {
    let location = url.split_once(":/").map_or(url, |(_, rest)| rest);
    location.trim_start_matches('/')
}
