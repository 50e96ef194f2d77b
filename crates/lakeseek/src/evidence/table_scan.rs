//! The rows that a table holds for some keys, found without the index or the lookup decoder.
//!
//! Digests are kept for each file, so following the table to a newer snapshot reads only the files
//! that were added, or whose selected rows a change of their deletes can affect.

use std::collections::{HashMap, HashSet};
use std::num::NonZero;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_metadata::VersionManifest;
use lakeseek_source::{
    BoundColumns, DataFile, DeleteFile, FileScan, ListedScan, LiveFile, TableReader, TableSource,
    TableState,
};
use lakeseek_types::{Key, KeyColumns, RowDigest, Shard};
use tokio_util::task::AbortOnDropHandle;

use crate::progress::Progress;

type FileDigests = Vec<(Key, RowDigest)>;

/// The digests of the rows of one shard's keys in one snapshot.
pub struct TableScan {
    source: Arc<dyn TableSource>,
    reader: TableReader,
    shard: Shard,
    version: Option<Arc<VersionManifest>>,
    /// A table can list one file several times.
    files: HashMap<DataFile, Vec<(ListedScan, FileDigests)>>,
    totals: HashMap<Key, RowDigest>,
    /// Of all rows that were decoded.
    scanned_row_count: u64,
    scanned_bytes: u64,
}

impl TableScan {
    pub fn new(source: Arc<dyn TableSource>, reader: TableReader, shard: Shard) -> Self {
        Self {
            source,
            reader,
            shard,
            version: None,
            files: HashMap::new(),
            totals: HashMap::new(),
            scanned_row_count: 0,
            scanned_bytes: 0,
        }
    }

    /// Iterates over the selected keys that have had rows in any scanned snapshot.
    pub fn iter_keys(&self) -> impl Iterator<Item = &Key> {
        self.totals.keys()
    }

    pub fn get_digest(&self, key: &Key) -> RowDigest {
        self.totals.get(key).copied().unwrap_or_default()
    }

    /// Assumes that all rows have the same size.
    pub fn estimate_answer_bytes(&self, key: &Key) -> u64 {
        self.get_digest(key).row_count * self.scanned_bytes.div_ceil(self.scanned_row_count.max(1))
    }

    /// Iterates over the scanned data files with their deletes.
    pub fn iter_files(&self) -> impl Iterator<Item = &ListedScan> {
        self.files.values().flatten().map(|(scan, _)| scan)
    }

    /// Moves to the snapshot and schema of `version`. After a failure the scan cannot be used.
    pub async fn scan_version(&mut self, version: &Arc<VersionManifest>) -> anyhow::Result<()> {
        if let Some(previous) = self.version.replace(version.clone()) {
            ensure!(
                previous.generation == version.generation && previous.schema == version.schema,
                "the index was rebuilt or the schema changed during the verification; run it again"
            );
            if previous.snapshot == version.snapshot {
                return Ok(());
            }
        }
        let scans = self.plan_scans(version).await?;
        let mut unmatched = std::mem::take(&mut self.files);
        let (mut new_scans, mut deleted_keys) = (Vec::new(), HashMap::new());
        for scan in scans {
            let Some((earlier, digests)) = unmatched.get_mut(&scan.file).and_then(Vec::pop) else {
                new_scans.push(scan);
                continue;
            };
            let added = scan.subtract_deletes(&earlier);
            let may_change = match added {
                Some(added) => {
                    (self.may_remove_rows(version, added, &digests, &mut deleted_keys)).await?
                }
                None => true,
            };
            if may_change {
                self.subtract_digests(digests);
                new_scans.push(scan);
            } else {
                self.insert_file(scan, digests);
            }
        }
        for (_, digests) in unmatched.into_values().flatten() {
            self.subtract_digests(digests);
        }
        let progress = Progress::start(new_scans.len(), "files scanned");
        let (reader, shard) = (self.reader.clone(), self.shard);
        let tasks = new_scans.into_iter().map(|scan| {
            let task = digest_file(reader.clone(), version.clone(), shard, scan);
            AbortOnDropHandle::new(tokio::spawn(task))
        });
        let thread_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let mut results = stream::iter(tasks).buffer_unordered(thread_count + 2);
        while let Some(result) = results.try_next().await? {
            let (scan, digests, byte_count) = result?;
            self.scanned_bytes += byte_count;
            progress.add_count(1);
            for (key, digest) in &digests {
                *self.totals.entry(key.clone()).or_default() += *digest;
                self.scanned_row_count += digest.row_count;
            }
            self.insert_file(scan, digests);
        }
        Ok(())
    }

    fn insert_file(&mut self, scan: ListedScan, digests: FileDigests) {
        let entry = self.files.entry(scan.file.clone());
        (entry.or_insert_with(|| Vec::with_capacity(1))).push((scan, digests));
    }

    fn subtract_digests(&mut self, digests: FileDigests) {
        for (key, digest) in digests {
            *self.totals.entry(key).or_default() -= digest;
        }
    }

    /// Returns false only if the deletes of `added` remove none of the rows of `digests`. An erasure
    /// applies to every older file. `deleted_keys` caches the shard's keys of each delete on the key.
    async fn may_remove_rows(
        &self,
        version: &VersionManifest,
        added: FileScan,
        digests: &FileDigests,
        deleted_keys: &mut HashMap<Arc<DeleteFile>, HashSet<Key>>,
    ) -> anyhow::Result<bool> {
        if digests.is_empty() {
            return Ok(false);
        }
        let (schema, spec, shard) = (&version.schema, version.definition.key, self.shard);
        for delete in added.deletes {
            if !delete.is_key_delete(spec) {
                return Ok(true);
            }
            if !deleted_keys.contains_key(&delete) {
                let mut batches = self.reader.load_key_deletes(schema, spec, &delete).await?;
                let mut keys = HashSet::new();
                while let Some(batch) = batches.try_next().await? {
                    let is_selected = |key: &Key| Shard::from_key(key, shard.bits) == shard;
                    keys.extend(batch.into_iter().filter(is_selected));
                }
                deleted_keys.insert(delete.clone(), keys);
            }
            let keys = &deleted_keys[&delete];
            if !keys.is_empty() && digests.iter().any(|(key, _)| keys.contains(key)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn plan_scans(&self, version: &VersionManifest) -> anyhow::Result<Vec<ListedScan>> {
        let Some(table) = select_served_snapshot(&*self.source.load().await?, version)? else {
            return Ok(Vec::new());
        };
        let (key, mut scans) = (version.definition.key, Vec::new());
        let visit = |_: &str, LiveFile { scan, .. }| {
            let bucket = table.find_proven_bucket(&scan.file, key, false);
            if bucket.is_none_or(|bucket| bucket.overlaps_shard(self.shard)) {
                scans.push(scan);
            }
        };
        lakeseek_source::visit_files(&self.reader, &table, BoundColumns::default(), visit).await?;
        Ok(scans)
    }
}

/// Returns `table` at the snapshot of `version`, or `None` if that has none.
pub(super) fn select_served_snapshot(
    table: &TableState,
    version: &VersionManifest,
) -> anyhow::Result<Option<TableState>> {
    let Some(served) = version.snapshot else {
        return Ok(None);
    };
    let snapshot = table
        .iter_history()
        .find(|snapshot| snapshot.snapshot_id == served.id)
        .with_context(|| {
            format!(
                "the served snapshot {} has expired or was rolled back",
                served.id
            )
        })?;
    let mut served_table = table.clone();
    served_table.snapshot = Some(snapshot.clone());
    Ok(Some(served_table))
}

/// Also returns the decoded size of the selected rows.
async fn digest_file(
    reader: TableReader,
    version: Arc<VersionManifest>,
    shard: Shard,
    scan: ListedScan,
) -> anyhow::Result<(ListedScan, FileDigests, u64)> {
    let (schema, spec) = (&version.schema, version.definition.key);
    let mut field_ids = schema.list_readable_field_ids();
    let column_count = field_ids.len();
    field_ids.extend(spec.field_ids());
    let is_selected = move |key: &Key| Shard::from_key(key, shard.bits) == shard;
    let file_scan = reader.prepare_scan(schema, &scan).await?;
    let mut batches = reader
        .scan_with_reference_reader(schema, &file_scan, &field_ids, spec, is_selected)
        .await?;
    let (mut digests, mut byte_count) = (HashMap::<Key, RowDigest>::new(), 0);
    while let Some(batch) = batches.try_next().await? {
        for column in &batch.columns()[..column_count] {
            byte_count += column.to_data().get_slice_memory_size()? as u64;
        }
        let keys = KeyColumns::new(&batch.columns()[column_count..])?;
        let batch = batch.project(&Vec::from_iter(0..column_count))?;
        for (row, key) in (0..batch.num_rows()).filter_map(|row| Some((row, keys.get(row)?))) {
            *digests.entry(key).or_default() += RowDigest::from_row(&batch, row);
        }
    }
    Ok((scan, digests.into_iter().collect(), byte_count))
}
