//! Presents one state of a Delta Lake table as manifests and a history.

use std::collections::HashMap;
use std::fmt;
use std::ops::ControlFlow;
use std::sync::Arc;

use async_trait::async_trait;
use delta_kernel::Version;
use futures::future::maybe_done;
use futures::{StreamExt, stream};
use lakeseek_source::inventory::{MetadataContent, MetadataSearcher, ObjectKind};
use lakeseek_source::manifest::{MAX_CHECKED_FILE_COUNT, ManifestFile, probe_file_access};
use lakeseek_source::table::{History, HistoryPredicate, ManifestSource, ManifestStream};
use lakeseek_source::{LoadFailure, Snapshot, TableError, TableFormat, TableSchema, TableState};
use lakeseek_storage::{ETag, Storage};
use tokio::sync::Mutex;
use tokio::task::coop::unconstrained;
use xxhash_rust::xxh3::xxh3_128;

use crate::actions::{read_definition, visit_live_files};
use crate::checkpoint::Checkpoint;
use crate::definition::TableDefinition;
use crate::log::{CommitFiles, DeltaLog};
use crate::manifests::FileGroup;
use crate::metadata_search;
use crate::replay::VersionGroups;
use crate::schema_history::SchemaHistory;
use crate::versions::{LISTED_VERSION_COUNT, VersionCache, build_missing_checkpoint_error};

/// Each listing of older commits goes this many times as far back as the one before it.
const HISTORY_GROWTH_FACTOR: u64 = 16;

/// The newest commit of a state. A log that was restored or created again reuses versions, so only
/// the hash shows that the log still has that state.
#[derive(Clone)]
pub(crate) struct HeadCommit {
    pub version: Version,
    pub hash: u128,
    /// That of the bytes with `hash`, if it is known.
    pub etag: Option<ETag>,
}

impl HeadCommit {
    /// Returns false if the commit's file is missing or has other bytes.
    pub async fn verify_file(&mut self, log: &DeltaLog) -> Result<bool, TableError> {
        let url = log.build_commit_url(self.version);
        let verify = async {
            let read = log.storage.get_if_changed(&url, self.etag.clone()).await;
            let Some((bytes, etag)) = read.map_err(|error| TableError::storage(&url, error))?
            else {
                return Ok(true);
            };
            if xxh3_128(&bytes) == self.hash {
                self.etag = etag;
                return Ok(true);
            }
            // Unlike `get_if_changed`, this read detects a corrupted or shortened reply.
            Ok::<_, TableError>(xxh3_128(&log.read_json_file(&url, None).await?) == self.hash)
        };
        match verify.await {
            Err(error) if error.is_deleted() => Ok(false),
            result => result,
        }
    }
}

/// What the states of a log that has only grown have in common.
#[derive(Default)]
pub(crate) struct SharedLogState {
    versions: Arc<Mutex<VersionCache>>,
    schemas: Mutex<SchemaHistory>,
    /// The last result of `load_commit_hash`, which is asked for the served version again and again.
    earlier_commit_hash: Mutex<Option<(Version, u64)>>,
    /// At the last listing. A checkpoint is written after its commit, and changes no state.
    pub newest_checkpoint: parking_lot::Mutex<Option<Checkpoint>>,
}

#[derive(Clone)]
pub(crate) struct DeltaFormat {
    pub log: DeltaLog,
    pub head: HeadCommit,
    pub definition: Arc<TableDefinition>,
    /// The newest commits, up to `head`.
    pub commits: Arc<CommitFiles>,
    /// At the last listing, no checkpoint preceded this version.
    pub first_readable_version: Version,
    pub shared: Arc<SharedLogState>,
}

impl fmt::Debug for DeltaFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Delta Lake version {}", self.head.version)
    }
}

impl DeltaFormat {
    /// Iterates over `head` and its consecutive ancestors among `commits`, newest first.
    pub fn iter_snapshots(&self, commits: &CommitFiles) -> impl Iterator<Item = Snapshot> {
        let versions = (0..=self.head.version).rev();
        versions.map_while(|version| {
            let id = version.cast_signed();
            let file = self.commits.get(&version).or(commits.get(&version))?;
            Some(Snapshot {
                snapshot_id: id,
                parent_snapshot_id: (version > 0).then_some(id - 1),
                // Zero would mean that the table has no sequence numbers.
                sequence_number: id + 1,
                timestamp_ms: file.time_ms,
                manifests: ManifestSource::Derived,
                ..Snapshot::default()
            })
        })
    }

    async fn load_version(&self, version: Version) -> Result<VersionGroups, TableError> {
        // The first poll joins the queue, so that the versions are read in the order of the calls.
        let lock = unconstrained(self.shared.versions.clone().lock_owned());
        let mut lock = Box::pin(maybe_done(lock));
        let _ = futures::poll!(&mut lock);
        let format = self.clone();
        // A task of its own, so that a cancelled caller does not lose a replay, and so that one in a
        // buffered stream, which may not be polled for a while, never holds the lock.
        let task = tokio::spawn(async move {
            (&mut lock).await;
            let mut cache = lock.as_mut().take_output().expect("the lock is acquired");
            cache.load_version(&format, version).await
        });
        task.await?
    }
}

pub(crate) fn build_changed_log_error(log: &DeltaLog) -> TableError {
    TableError::Catalog {
        table: log.location.clone(),
        kind: LoadFailure::Transient,
        source: "a commit file was replaced or deleted while the log was being read".into(),
    }
}

#[async_trait]
impl TableFormat for DeltaFormat {
    fn get_name(&self) -> &'static str {
        "Delta Lake"
    }

    fn reuses_snapshot_ids(&self) -> bool {
        true
    }

    fn get_commit_hash(&self, snapshot_id: i64) -> Option<u64> {
        (snapshot_id.cast_unsigned() == self.head.version).then_some(self.head.hash as u64)
    }

    async fn load_commit_hash(&self, snapshot_id: i64) -> Result<Option<u64>, TableError> {
        if let Some(hash) = self.get_commit_hash(snapshot_id) {
            return Ok(Some(hash));
        }
        let version = snapshot_id.cast_unsigned();
        let mut last = self.shared.earlier_commit_hash.lock().await;
        if last.is_none_or(|(last_version, _)| last_version != version) {
            let bytes = self.log.fetch_commit(version, &self.commits).await?;
            *last = Some((version, xxh3_128(&bytes) as u64));
        }
        Ok(last.map(|(_, hash)| hash))
    }

    async fn load_schemas(&self) -> Result<Vec<Arc<TableSchema>>, TableError> {
        self.shared.schemas.lock().await.load_schemas(self).await
    }

    fn deletes_files_before_expiry(&self) -> bool {
        true
    }

    async fn read_stated_growth(&self, snapshot: &Snapshot) -> Result<Option<i64>, TableError> {
        let version = snapshot.snapshot_id.cast_unsigned();
        self.log.read_stated_growth(version).await
    }

    async fn is_rewrite(&self, snapshot: &Snapshot) -> Result<bool, TableError> {
        let version = snapshot.snapshot_id.cast_unsigned();
        self.log.is_rewrite(version).await
    }

    async fn list_manifests(
        &self,
        _: &Storage,
        snapshot: &Snapshot,
    ) -> Result<Vec<ManifestFile>, TableError> {
        // A writer may have changed the table id since. The ledger needs those files too.
        let version = snapshot.snapshot_id.cast_unsigned();
        let files = self.load_version(version).await?;
        if files.is_inferred {
            return Err(build_missing_checkpoint_error(&self.log, version));
        }
        Ok(files.list_manifests())
    }

    async fn infer_manifests(
        &self,
        _: &Storage,
        snapshot: &Snapshot,
    ) -> Result<Vec<ManifestFile>, TableError> {
        let version = snapshot.snapshot_id.cast_unsigned();
        Ok(self.load_version(version).await?.list_manifests())
    }

    fn stream_manifests(
        &self,
        _: &Storage,
        _: &TableState,
        manifests: Vec<ManifestFile>,
        _: Vec<i32>,
    ) -> ManifestStream {
        let read_manifest = |manifest: ManifestFile| async move {
            tokio::task::consume_budget().await;
            let group: &FileGroup = manifest.get_content();
            let entries = group.list_entries(manifest.holds_deletes);
            Ok((manifest, entries))
        };
        stream::iter(manifests).then(read_manifest).boxed()
    }

    async fn load_history(
        &self,
        _: &Storage,
        _: &TableState,
        is_sufficient: HistoryPredicate<'_>,
    ) -> Result<(History, HashMap<i64, Snapshot>), TableError> {
        let (mut history, mut snapshots) = (History::default(), HashMap::new());
        let (mut commits, mut listed_version) = (CommitFiles::new(), Version::MAX);
        loop {
            let known_count = snapshots.len();
            for snapshot in self.iter_snapshots(&commits).skip(known_count) {
                let version = snapshot.snapshot_id.cast_unsigned();
                let info = history.add_parent(&snapshot, &self.log.build_commit_url(version));
                info.is_expired = version < self.first_readable_version;
                history.earlier_state_count += usize::from(known_count > 0);
                snapshots.insert(snapshot.snapshot_id, snapshot);
            }
            let count = snapshots.len() as u64;
            let oldest_version = self.head.version + 1 - count;
            let is_exhausted = oldest_version == 0 || oldest_version > listed_version;
            if is_exhausted || is_sufficient(&history) {
                return Ok((history, snapshots));
            }
            listed_version = oldest_version.saturating_sub(count * HISTORY_GROWTH_FACTOR);
            commits = self.log.list_from(listed_version).await?.commits;
        }
    }

    async fn check_file_access(&self, storage: &Storage, _: &TableState) -> Result<(), TableError> {
        let (log, version) = (&self.log, self.head.version);
        let listing = log
            .list_for_version(Some(version), LISTED_VERSION_COUNT)
            .await?;
        let read = log.run_kernel(&log.location, &listing, HashMap::new(), move |engine| {
            let mut paths = Vec::new();
            visit_live_files(engine, read_definition(engine, version)?.0, |action| {
                paths.push(action.path.into());
                Ok(match paths.len() < MAX_CHECKED_FILE_COUNT {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(()),
                })
            })?;
            Ok(paths)
        });
        let mut first_error = None;
        match probe_file_access(storage, read.await?, &mut first_error).await? {
            true => Ok(()),
            false => first_error.map_or(Ok(()), Err),
        }
    }

    fn classify_object(&self, url: &str) -> Option<ObjectKind> {
        metadata_search::classify_object(url)
    }

    async fn search_metadata_file(
        &self,
        searcher: &MetadataSearcher,
        url: &str,
    ) -> Result<MetadataContent, TableError> {
        metadata_search::search_file(self, searcher, url).await
    }
}
