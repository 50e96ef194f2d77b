//! Presents a loaded state of a table to a ledger. Its groups of files are the manifests.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use lakeseek_source::manifest::{ManifestEntry, ManifestFile};
use lakeseek_source::table::ManifestSource;
use lakeseek_source::{FileTracker, Snapshot, TableError, TableReader, TableSource, TableState};
use lakeseek_storage::{Storage, StorageError};
use parking_lot::Mutex;

use crate::{
    FileReader, GroupId, GroupRef, Head, History, Ledger, ListedFile, ListedKind, LogEntry, Origin,
    Policy, ServedState, SnapshotFiles, TableFiles, TableHistory,
};

pub struct StateHistory {
    files: TableFiles,
    state: Arc<TableState>,
    source: Option<Arc<dyn TableSource>>,
    omits_detached_commits: bool,
    /// The snapshots that `load_history` has found, by id.
    snapshots: Mutex<HashMap<i64, Snapshot>>,
}

impl StateHistory {
    pub fn new(reader: TableReader, state: Arc<TableState>) -> Self {
        let schema = state.schema.clone();
        Self {
            files: TableFiles {
                reader,
                schema,
                directories: Mutex::default(),
            },
            state,
            source: None,
            omits_detached_commits: false,
            snapshots: Mutex::default(),
        }
    }

    /// Without the `source` of its state, a file that expires after the load counts as lost. So a
    /// caller that stores holds must pass it.
    pub fn with_source(self, source: Option<Arc<dyn TableSource>>) -> Self {
        Self { source, ..self }
    }

    /// For a ledger that is known to have passed every published snapshot. A commit that is on no ref
    /// then needs no replay, unless a metadata file shows that it was on the ledger's ref.
    pub fn omit_detached_commits(&mut self) {
        self.omits_detached_commits = true;
    }

    fn find_snapshot(&self, snapshot_id: i64) -> Result<Snapshot, TableError> {
        let found = self.snapshots.lock().get(&snapshot_id).cloned();
        let found = found.or_else(|| self.state.find_snapshot(snapshot_id).cloned());
        let Some(snapshot) = found.or_else(|| self.derive_parent(snapshot_id)) else {
            let url = format!("snapshot {snapshot_id}");
            let path = &self.state.metadata_location;
            return Err(TableError::storage(path, StorageError::NotFound { url }));
        };
        Ok(snapshot)
    }

    /// A format that derives its manifests may have those of an unlisted snapshot, from its child.
    fn derive_parent(&self, snapshot_id: i64) -> Option<Snapshot> {
        let snapshots = self.snapshots.lock();
        let mut all = snapshots.values().chain(self.state.iter_snapshots());
        let child = all.find(|it| it.parent_snapshot_id == Some(snapshot_id))?;
        matches!(child.manifests, ManifestSource::Derived).then(|| Snapshot {
            snapshot_id,
            manifests: ManifestSource::Derived,
            ..Snapshot::default()
        })
    }

    /// Creates a ledger at the snapshot that release 0.3.2 served. If that has expired, the ledger
    /// needs its `tracker`, and holds without one.
    pub async fn convert_ledger(
        &self,
        policy: Policy,
        served: ServedState,
        tracker: Option<&FileTracker>,
    ) -> Result<Ledger, TableError> {
        let snapshot_id = served.cursor.snapshot.map(|it| it.snapshot_id);
        let load_files = async {
            let Some(tracker) = tracker else {
                return Ok(None);
            };
            let reader = &self.files.reader;
            tracker
                .convert_to_served_files(reader, &self.state, snapshot_id)
                .await
        };
        Ledger::convert(self, policy, served, load_files.boxed()).await
    }
}

#[async_trait]
impl TableHistory for StateHistory {
    fn get_head(&self) -> Head {
        let state = &self.state;
        Head {
            table_id: state.table_uuid.clone(),
            snapshot: state.snapshot.as_ref().map(Snapshot::to_position),
            log_entry: state.snapshot_log.last().map(LogEntry::from),
            last_sequence_number: state.get_last_sequence_number(),
            metadata_path: state.metadata_location.clone(),
            list_path: (state.snapshot.as_ref()).and_then(|it| Some(it.get_list_path()?.into())),
            oldest_metadata_path: (state.previous_metadata_locations.first())
                .unwrap_or(&state.metadata_location)
                .clone(),
            max_timestamp_ms: (state.iter_snapshots().map(|it| it.timestamp_ms)).fold(0, i64::max),
        }
    }

    async fn load_history(
        &self,
        is_sufficient: &(dyn for<'a> Fn(&'a History) -> bool + Sync),
    ) -> Result<History, TableError> {
        let (storage, state) = (&self.files.reader.storage, &self.state);
        let load = state.format.load_history(storage, state, is_sufficient);
        let (mut history, snapshots) = load.await?;
        if self.omits_detached_commits {
            history.unreferenced_ids.clear();
        }
        self.snapshots.lock().extend(snapshots);
        Ok(history)
    }

    fn reuses_snapshot_ids(&self) -> bool {
        self.state.format.reuses_snapshot_ids()
    }

    async fn open_snapshot(&self, snapshot_id: i64) -> Result<Box<dyn SnapshotFiles>, TableError> {
        let snapshot = self.find_snapshot(snapshot_id)?;
        let storage = self.files.reader.storage.clone();
        Ok(Box::new(SnapshotManifests {
            manifests: self
                .state
                .format
                .infer_manifests(&storage, &snapshot)
                .await?,
            storage,
            state: self.state.clone(),
            snapshot_id,
        }))
    }

    async fn is_rewrite(&self, snapshot_id: i64) -> Result<bool, TableError> {
        let snapshot = self.find_snapshot(snapshot_id)?;
        self.state.format.is_rewrite(&snapshot).await
    }

    async fn read_stated_growth(&self, snapshot_id: i64) -> Result<Option<i64>, TableError> {
        let snapshot = self.find_snapshot(snapshot_id)?;
        self.state.format.read_stated_growth(&snapshot).await
    }

    fn retains_files(&self, snapshot_id: i64) -> bool {
        !self.state.format.deletes_files_before_expiry()
            && self.state.find_snapshot(snapshot_id).is_some()
    }

    fn deletes_files_before_expiry(&self) -> bool {
        self.state.format.deletes_files_before_expiry()
    }

    async fn reload_table(&self) -> Result<Option<Box<dyn TableHistory + '_>>, TableError> {
        let Some(source) = &self.source else {
            return Ok(None);
        };
        let later = source.load().await?;
        // A replica of the catalog that lags lacks snapshots that have not expired.
        let get_order = |state: &TableState| {
            let snapshot = state.snapshot.as_ref();
            snapshot.map(|it| (it.sequence_number, it.timestamp_ms))
        };
        if later.table_uuid != self.state.table_uuid || get_order(&later) < get_order(&self.state) {
            return Ok(None);
        }
        Ok(Some(Box::new(Self::new(self.files.reader.clone(), later))))
    }

    fn get_file_reader(&self) -> &dyn FileReader {
        &self.files
    }
}

struct SnapshotManifests {
    storage: Storage,
    state: Arc<TableState>,
    snapshot_id: i64,
    manifests: Vec<ManifestFile>,
}

impl SnapshotFiles for SnapshotManifests {
    fn list_groups(&self) -> Vec<GroupRef> {
        Vec::from_iter(self.manifests.iter().map(|manifest| {
            GroupRef {
                id: manifest.id,
                has_deletes: manifest.holds_deletes,
                is_new: manifest.added_snapshot_id == Some(self.snapshot_id),
                entry_count: [
                    manifest.added_file_count,
                    manifest.existing_file_count,
                    manifest.deleted_file_count,
                ]
                .into_iter()
                .try_fold(0, |sum: u64, count| {
                    sum.checked_add(count?.try_into().ok()?)
                }),
            }
        }))
    }

    fn read_groups(
        &self,
        ids: Vec<GroupId>,
    ) -> BoxStream<'_, Result<(GroupId, Vec<ListedFile>), TableError>> {
        let ids = HashSet::<_>::from_iter(ids);
        let selected = self.manifests.iter().filter(|it| ids.contains(&it.id));
        let manifests = Vec::from_iter(selected.map(|manifest| ManifestFile {
            includes_removed_entries: true,
            ..manifest.clone()
        }));
        self.state
            .stream_manifests(&self.storage, manifests, Vec::new())
            .map_ok(|(manifest, entries)| {
                (
                    manifest.id,
                    entries.into_iter().map(convert_entry).collect(),
                )
            })
            .boxed()
    }
}

fn convert_entry(entry: ManifestEntry) -> ListedFile {
    // The snapshot id of a removed entry is that of the removal.
    let origin = match (entry.snapshot_id, entry.file_sequence_number) {
        (Some(id), _) if !entry.is_removed => Origin::SnapshotId(id),
        (_, Some(number)) if number > 0 => Origin::SequenceNumber(number),
        _ => Origin::Unknown,
    };
    ListedFile {
        origin,
        is_removed: entry.is_removed,
        recorded_time_ms: entry.recorded_time_ms,
        kind: match entry.to_delete_file() {
            Some(file) => ListedKind::Delete {
                file: file.into(),
                target_path: entry.referenced_path,
            },
            None => ListedKind::Data(entry.file),
        },
    }
}
