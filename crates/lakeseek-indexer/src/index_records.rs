//! Reads what the indexes know about a table's files, for the commands that copy their rows.

use std::path::PathBuf;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use lakeseek_cluster::read_head;
use lakeseek_metadata::{IndexPaths, VersionManifest, read_object};
use lakeseek_source::overwrites::{FINGERPRINT_MISMATCH_CAUSE, IndexRecordSource, IndexRecords};
use lakeseek_source::reader::run_concurrently;
use lakeseek_source::{DataFile, FileFingerprint, LiveFile, TableError};
use lakeseek_storage::Storage;
use tokio::time::timeout;

use crate::file_records::RefusalStore;
use crate::leader::build::overwrites::select_accepted_paths;
use crate::leader::tracker_store::TrackerStore;
use crate::sort_columns::INDEX_STORE_TIMEOUT;
use crate::worker::fingerprint::{UNMATCHABLE_FINGERPRINT, has_fingerprint};

const TRACKER_TIMEOUT: Duration = Duration::from_secs(300);

/// The served versions of the indexes `index_names`.
pub struct StoredIndexes {
    pub storage: Storage,
    pub index_store: String,
    pub index_names: Vec<String>,
    pub temporary_directory: PathBuf,
}

impl std::fmt::Debug for StoredIndexes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(&self.index_names).finish()
    }
}

/// Returns the newest version of the index `name`, unless it is unreadable or of another table.
pub(crate) async fn read_version(
    storage: &Storage,
    index_store: &str,
    name: &str,
    table_uuid: &str,
) -> Option<(IndexPaths, VersionManifest)> {
    let head = (read_head(storage, index_store, name).await).ok()??;
    let paths = IndexPaths::new(index_store, name, head.incarnation);
    let url = paths.manifest_url(head.active.or(head.pending)?);
    let manifest: VersionManifest = read_object(storage, &url).await.ok()?;
    (manifest.table_uuid == table_uuid).then_some((paths, manifest))
}

impl StoredIndexes {
    async fn add_fingerprints(
        &self,
        (paths, manifest): &(IndexPaths, VersionManifest),
        files: &[&LiveFile],
        records: &mut IndexRecords,
    ) -> anyhow::Result<()> {
        let store = TrackerStore {
            storage: &self.storage,
            paths: paths.generation(manifest.generation),
            temporary_directory: &self.temporary_directory,
        };
        let tracker = timeout(TRACKER_TIMEOUT, store.load_tracker(&manifest.tracker_log)).await??;
        let entries = files.iter().map(|it| (&it.scan.file, it.snapshot_id));
        let mut fingerprints = tracker.find_live_fingerprints(entries);
        let columns = (manifest.definition.key, manifest.definition.order_field_id);
        let accepted_paths = select_accepted_paths(manifest, fingerprints.keys().cloned());
        (records.accepted_paths.entry(columns).or_default()).extend(accepted_paths);
        // A file without a fingerprint is compared with its entries, which only a node has.
        for file in manifest.unreadable_files.iter() {
            if file.message.contains(FINGERPRINT_MISMATCH_CAUSE) {
                (fingerprints.entry(file.path.clone())).or_insert(UNMATCHABLE_FINGERPRINT);
            }
        }
        for (path, fingerprint) in fingerprints {
            let known = records.fingerprints.entry(path).or_default();
            if (known.iter()).all(|other| other.content_checksum != fingerprint.content_checksum) {
                known.push(fingerprint);
            }
        }
        Ok(())
    }

    async fn read_records(&self, table_uuid: &str, files: &[&LiveFile]) -> IndexRecords {
        let names = self.index_names.iter();
        let reads = names.map(|name| {
            timeout(
                INDEX_STORE_TIMEOUT,
                read_version(&self.storage, &self.index_store, name, table_uuid),
            )
        });
        let reads = run_concurrently(Vec::from_iter(reads).into_iter());
        let refusals = RefusalStore::new(&self.storage, &self.index_store, table_uuid);
        let refusals = timeout(INDEX_STORE_TIMEOUT, refusals.read_files());
        let (versions, refusals) = tokio::join!(reads.collect::<Vec<_>>(), refusals);
        let mut records = IndexRecords {
            refused_files: refusals.ok().and_then(Result::ok).unwrap_or_default(),
            ..IndexRecords::default()
        };
        for version in &Vec::from_iter(versions.into_iter().flatten().flatten()) {
            let definition = &version.1.definition;
            let columns = (definition.key, definition.order_field_id);
            if !records.sort_columns.contains(&columns) {
                records.sort_columns.push(columns);
            }
            if let Err(error) = self.add_fingerprints(version, files, &mut records).await {
                tracing::warn!(%error, "cannot compare the input files with an index of their table");
            }
        }
        records
    }
}

impl IndexRecordSource for StoredIndexes {
    fn load_records<'a>(
        &'a self,
        table_uuid: &'a str,
        files: &'a [&'a LiveFile],
    ) -> BoxFuture<'a, IndexRecords> {
        self.read_records(table_uuid, files).boxed()
    }

    fn has_fingerprint<'a>(
        &'a self,
        file: &'a DataFile,
        expected: FileFingerprint,
    ) -> BoxFuture<'a, Result<bool, TableError>> {
        async move { Ok(has_fingerprint(&self.storage, file, expected).await?) }.boxed()
    }
}
