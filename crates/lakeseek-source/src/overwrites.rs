//! Decides whether a data file was overwritten after its commit, for indexing and for rewrites.
//!
//! Iceberg records no checksum. A file counts as overwritten if it differs from the fingerprint that
//! an index has of it, or if it both contradicts its bounds and is newer than its commit. Either of
//! the last two alone is ordinary: writers record wrong bounds, and tools copy files in place.
//! So bytes that an index has compared with their bounds and time stay accepted after such a copy.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::Debug;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_storage::Storage;
use lakeseek_types::KeySpec;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::manifest::{ManifestEntry, ManifestFile};
use crate::reader::run_concurrently;
use crate::{
    DataFile, FileFingerprint, LiveFile, RefusedFiles, TableError, TableReader, TableState,
};

pub const BOUNDS_MISMATCH_CAUSE: &str = "it has changed since its commit, and has values outside its recorded bounds; restore it, or replace it in a commit";
pub const FINGERPRINT_MISMATCH_CAUSE: &str =
    "it has changed since it was indexed; restore it, or replace it in a commit";

/// Stores report times in whole seconds.
const TIME_RESOLUTION_MS: i64 = 1_000;
/// Larger files are compared one at a time, because no budget covers their buffers.
const MAX_SMALL_FILE_BYTES: u64 = 1 << 20;
const SMALL_FILE_CONCURRENCY: usize = 16;
/// Each comparison of times is a HEAD request.
pub const TIME_COMPARISON_CONCURRENCY: usize = 128;

/// A key and an order column.
pub type SortColumnIds = (KeySpec, Option<i32>);

/// Compares the modification times of data files with those of their commits.
pub struct CommitTimes {
    storage: Storage,
    /// Of manifests and manifest lists, by path. `None` for a missing one.
    metadata_times_ms: Mutex<HashMap<String, Arc<OnceCell<Option<i64>>>>>,
}

impl CommitTimes {
    pub fn new(storage: Storage) -> Self {
        Self {
            storage,
            metadata_times_ms: Mutex::default(),
        }
    }

    /// Returns whether the file at `path`, which `snapshot_id` added and `manifest` lists, was
    /// written after that commit. `table` is not older than `manifest`.
    pub async fn is_newer_than_commit(
        &self,
        table: &TableState,
        path: &str,
        snapshot_id: Option<i64>,
        manifest: &ManifestFile,
    ) -> Result<bool, TableError> {
        let Some(time_ms) = self.read_time_ms(path).await? else {
            return Ok(false);
        };
        let is_later = |other_ms: i64| time_ms > other_ms.saturating_add(TIME_RESOLUTION_MS);
        let mut commit = snapshot_id.and_then(|id| table.find_snapshot(id));
        if commit.is_none() {
            // A file precedes each manifest that lists it, and an expired commit all that are left.
            let is_stored = manifest.content.is_none();
            if is_stored
                && (self.load_metadata_time_ms(&manifest.path).await?).is_some_and(is_later)
            {
                return Ok(true);
            }
            commit = match snapshot_id {
                Some(_) => table.iter_history().last(),
                None => table.snapshot.as_ref(),
            };
        }
        let Some(commit) = commit.filter(|commit| is_later(commit.timestamp_ms)) else {
            return Ok(false);
        };
        // The time of the manifest list covers a writer with a slow clock, and a copy of the table.
        Ok(match commit.get_list_path() {
            Some(list_path) => (self.load_metadata_time_ms(list_path).await?).is_none_or(is_later),
            None => true,
        })
    }

    async fn load_metadata_time_ms(&self, path: &str) -> Result<Option<i64>, TableError> {
        let cell = (self
            .metadata_times_ms
            .lock()
            .entry(path.into())
            .or_default())
        .clone();
        (cell.get_or_try_init(|| self.read_time_ms(path)).await).copied()
    }

    async fn read_time_ms(&self, path: &str) -> Result<Option<i64>, TableError> {
        match self.storage.get_modified_time(path).await {
            Ok(time) => Ok(Some(time.timestamp_millis())),
            Err(error) if error.is_not_found() => Ok(None),
            Err(error) => Err(TableError::storage(path, error)),
        }
    }
}

/// What the indexes of a table have recorded about some of its files.
#[derive(Default)]
pub struct IndexRecords {
    /// Those of each index.
    pub sort_columns: Vec<SortColumnIds>,
    /// The files of `fingerprints` that an index with these sort columns has checked and accepted.
    pub accepted_paths: HashMap<SortColumnIds, HashSet<Arc<str>>>,
    /// By path. Indexes that have read different bytes give a file several.
    pub fingerprints: HashMap<Arc<str>, Vec<FileFingerprint>>,
    /// The files that an index has found to be newer than their commits, and outside their bounds.
    pub refused_files: RefusedFiles,
}

/// Gives a job the [`IndexRecords`] of an index store.
pub trait IndexRecordSource: Debug + Send + Sync {
    /// Omits the indexes that cannot be read, because a job needs no access to the index store.
    fn load_records<'a>(
        &'a self,
        table_uuid: &'a str,
        files: &'a [&'a LiveFile],
    ) -> BoxFuture<'a, IndexRecords>;

    /// Returns whether `file` has the bytes that `expected` describes.
    fn has_fingerprint<'a>(
        &'a self,
        file: &'a DataFile,
        expected: FileFingerprint,
    ) -> BoxFuture<'a, Result<bool, TableError>>;
}

/// Keeps a job from copying the rows of an overwritten file, which a restoration would not undo.
pub struct OverwriteCheck {
    reader: TableReader,
    table: TableState,
    times: CommitTimes,
    source: Option<Arc<dyn IndexRecordSource>>,
    records: IndexRecords,
}

impl OverwriteCheck {
    /// Prepares the check of `files`, which `table` or an earlier state lists. It compares the
    /// bounds of the job's `sort_columns`, and of those of the table's indexes.
    pub async fn load(
        reader: TableReader,
        table: TableState,
        sort_columns: Option<SortColumnIds>,
        source: Option<Arc<dyn IndexRecordSource>>,
        files: &[&LiveFile],
    ) -> Self {
        let mut records = match source.as_ref().filter(|_| !files.is_empty()) {
            Some(source) => source.load_records(&table.table_uuid, files).await,
            None => IndexRecords::default(),
        };
        let columns = &mut records.sort_columns;
        columns.extend(sort_columns.filter(|it| !columns.contains(it)));
        Self {
            times: CommitTimes::new(reader.storage.clone()),
            reader,
            table,
            source,
            records,
        }
    }

    /// Fails with the path of an overwritten one of `files`.
    pub async fn check_files(&self, files: &[&LiveFile]) -> Result<(), TableError> {
        let (small_files, large_files): (Vec<_>, Vec<_>) = (files.iter().copied())
            .partition(|file| (1..=MAX_SMALL_FILE_BYTES).contains(&file.scan.file.size_bytes));
        for (files, concurrency) in [(small_files, SMALL_FILE_CONCURRENCY), (large_files, 1)] {
            let checks = Vec::from_iter(files.into_iter().map(|it| self.check_fingerprints(it)));
            let checks = stream::iter(checks).buffer_unordered(concurrency);
            checks.try_collect::<()>().await?;
        }
        for (manifest, paths) in self.list_newer_files(files).await?.into_values() {
            self.check_manifest_bounds(manifest, paths).await?;
        }
        Ok(())
    }

    async fn check_fingerprints(&self, live_file: &LiveFile) -> Result<(), TableError> {
        let (Some(source), file) = (&self.source, &live_file.scan.file) else {
            return Ok(());
        };
        // The sort columns that have contradicted their bounds may no longer be those of any index.
        for refused in (self.records.refused_files).list_fingerprints(file, live_file.snapshot_id) {
            if source.has_fingerprint(file, refused).await? {
                return Err(TableError::corrupt(&file.path, BOUNDS_MISMATCH_CAUSE));
            }
        }
        for expected in self
            .records
            .fingerprints
            .get(&file.path)
            .into_iter()
            .flatten()
        {
            if !source.has_fingerprint(file, *expected).await? {
                return Err(TableError::corrupt(&file.path, FINGERPRINT_MISMATCH_CAUSE));
            }
        }
        Ok(())
    }

    /// Groups the paths of the `files` that are newer than their commits by manifest id.
    async fn list_newer_files<'a>(
        &self,
        files: &[&'a LiveFile],
    ) -> Result<BTreeMap<u128, (&'a ManifestFile, Vec<&'a str>)>, TableError> {
        let checks = Vec::from_iter(files.iter().map(|file| {
            let (table, path) = (&self.table, &file.scan.file.path);
            (self.times).is_newer_than_commit(table, path, file.snapshot_id, &file.manifest)
        }));
        let flags: Vec<_> = run_concurrently(checks.into_iter()).try_collect().await?;
        let mut groups = BTreeMap::new();
        for (file, is_newer) in files.iter().zip(flags) {
            if !is_newer
                && !(self.records.refused_files).has_file(&file.scan.file, file.snapshot_id)
            {
                continue;
            }
            let group = groups.entry(file.manifest.id);
            let (_, paths) = group.or_insert((&*file.manifest, Vec::new()));
            paths.push(&*file.scan.file.path);
        }
        Ok(groups)
    }

    async fn check_manifest_bounds(
        &self,
        manifest: &ManifestFile,
        mut paths: Vec<&str>,
    ) -> Result<(), TableError> {
        paths.sort_unstable();
        let mut field_ids = Vec::new();
        for (key, order_field_id) in &self.records.sort_columns {
            field_ids.extend(order_field_id.iter().chain(&[key.get_leading_id()]));
        }
        field_ids.sort_unstable();
        field_ids.dedup();
        let (storage, manifests) = (&self.reader.storage, vec![manifest.clone()]);
        let mut loads = (self.table).stream_manifests(storage, manifests, field_ids);
        while let Some((_, mut entries)) = loads.try_next().await? {
            entries.retain(|entry| paths.binary_search(&&*entry.file.path).is_ok());
            for entry in &entries {
                self.check_bounds(entry).await?;
            }
        }
        Ok(())
    }

    async fn check_bounds(&self, entry: &ManifestEntry) -> Result<(), TableError> {
        let path = &entry.file.path;
        for columns in &self.records.sort_columns {
            let accepted_paths = self.records.accepted_paths.get(columns);
            if accepted_paths.is_none_or(|paths| !paths.contains(path))
                && contradicts_bounds(&self.reader, &self.table, entry, *columns).await?
            {
                return Err(TableError::corrupt(path, BOUNDS_MISMATCH_CAUSE));
            }
        }
        Ok(())
    }
}

/// Reads the sort columns of the file of `entry`, which has their bounds.
pub async fn contradicts_bounds(
    reader: &TableReader,
    table: &TableState,
    entry: &ManifestEntry,
    (key, order_field_id): SortColumnIds,
) -> Result<bool, TableError> {
    let (schema, file) = (&table.schema, &entry.file);
    let find_path = |id| (schema.find_by_id(id).cloned()).or_else(|| schema.find_member_path(id));
    let Some(key_path) = find_path(key.get_leading_id()) else {
        return Ok(false);
    };
    let mut paths = vec![key_path];
    paths.extend(order_field_id.and_then(find_path));
    let measurement = reader.measure_data_columns(schema, file, &paths);
    let mut ranges = Box::pin(measurement).await?.ranges;
    ranges.resize_with(2, Default::default);
    let extent = table.build_extent(key, order_field_id, &entry.bounds, &file.partition_values);
    Ok(!extent.allows_values(&ranges[0], &ranges[1]))
}
