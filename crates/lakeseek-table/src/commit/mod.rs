//! Commits snapshots to the main branch of an Iceberg table in format version 2.
//!
//! A commit is optimistic: it loads the table, validates the change against the current snapshot,
//! writes manifests and asks the catalog to swap the metadata, and starts again if another writer
//! won. All attempts use one snapshot id, so an attempt whose reply was lost is recognized and is
//! not applied twice. Cancelling a commit leaves its outcome unknown.

mod change;
mod encode;
mod expiry;
mod manifest_store;
mod snapshot;
mod validation;

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use futures::TryStreamExt;
use iceberg::spec::{FormatVersion, MAIN_BRANCH, ManifestEntryRef, Snapshot, TableMetadata};
pub use iceberg::spec::{Literal, Transform};
pub use iceberg::{TableRequirement, TableUpdate};
use lakeseek_parquet::writer::WriteError;
use lakeseek_storage::{Storage, StorageError};

use crate::catalog::{Catalog, CatalogError, LoadedTable, MetadataCommit};
pub use change::{FileContent, NewFile, SnapshotChange, TableDefinition};
pub use encode::EncodedFile;
pub use expiry::ExpiryReport;
use manifest_store::ManifestStore;
use snapshot::{StagedSnapshot, stage_snapshot};

const MAX_COMMIT_ATTEMPTS: u32 = 20;

#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    #[error("invalid table change: {0}")]
    InvalidChange(String),
    #[error("table {table} has format {version}; commits support only v2")]
    UnsupportedFormatVersion {
        table: String,
        version: FormatVersion,
    },
    /// Plan the change again from the current snapshot.
    #[error("file {0} is not live in the current snapshot")]
    FileNotLive(String),
    /// Plan the change again from the current snapshot.
    #[error("the snapshot with read_sequence_number {read_sequence_number} was rolled back")]
    RolledBack { read_sequence_number: i64 },
    /// Plan the change again from the current snapshot.
    #[error("delete file {delete_path} was committed after data file {data_path} was read")]
    ConcurrentDelete {
        data_path: String,
        delete_path: String,
    },
    #[error(
        "all {MAX_COMMIT_ATTEMPTS} attempts to commit to table {0} conflicted with other commits"
    )]
    TooManyConflicts(String),
    #[error("cannot parse {path}: {source}")]
    InvalidManifest {
        path: String,
        source: Box<iceberg::Error>,
    },
    #[error("cannot build table metadata: {0}")]
    Metadata(#[from] iceberg::Error),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Write(#[from] WriteError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommittedSnapshot {
    pub snapshot_id: i64,
    pub sequence_number: i64,
    pub timestamp_ms: i64,
}

impl From<&Snapshot> for CommittedSnapshot {
    fn from(snapshot: &Snapshot) -> Self {
        Self {
            snapshot_id: snapshot.snapshot_id(),
            sequence_number: snapshot.sequence_number(),
            timestamp_ms: snapshot.timestamp_ms(),
        }
    }
}

/// A writer of one table. Keep it between commits, because it caches decoded manifests.
pub struct TableWriter {
    catalog: Catalog,
    name: String,
    loaded: LoadedTable,
    metadata: TableMetadata,
    manifests: ManifestStore,
}

impl TableWriter {
    /// Creates the table `name` (`NAMESPACE.TABLE`), and its namespace if necessary.
    pub async fn create(
        catalog: &Catalog,
        name: &str,
        definition: TableDefinition,
    ) -> Result<Self, CommitError> {
        catalog
            .create_table(name, &definition.into_metadata()?)
            .await?;
        Self::open(catalog, name).await
    }

    pub async fn open(catalog: &Catalog, name: &str) -> Result<Self, CommitError> {
        let loaded = catalog.load_table(name).await?;
        Ok(Self {
            catalog: catalog.clone(),
            name: name.to_owned(),
            metadata: parse_metadata(name, &loaded)?,
            loaded,
            manifests: ManifestStore::new(catalog.storage().clone()),
        })
    }

    /// The metadata as of the last commit or refresh.
    pub fn metadata(&self) -> &TableMetadata {
        &self.metadata
    }

    pub fn metadata_location(&self) -> &str {
        &self.loaded.metadata_location
    }

    pub fn storage(&self) -> &Storage {
        self.catalog.storage()
    }

    /// The current schema, with the `PARQUET:field_id` metadata that data files need.
    pub fn arrow_schema(&self) -> Result<SchemaRef, CommitError> {
        Ok(Arc::new(iceberg::arrow::schema_to_arrow_schema(
            self.metadata.current_schema(),
        )?))
    }

    /// Uploads `file` under a unique name in the table's `data` directory.
    pub async fn upload_file(&self, file: EncodedFile) -> Result<NewFile, CommitError> {
        let path = format!(
            "{}/data/{}.parquet",
            self.metadata.location(),
            uuid::Uuid::new_v4()
        );
        file.upload(self.storage(), path).await
    }

    /// Lists the data and delete files of the current snapshot, with their partition spec ids.
    pub async fn list_live_files(&self) -> Result<Vec<(i32, ManifestEntryRef)>, CommitError> {
        let mut files = Vec::new();
        let Some(snapshot) = self.metadata.current_snapshot() else {
            return Ok(files);
        };
        let mut reads = self
            .manifests
            .read_manifests(self.manifests.read_list(snapshot).await?.to_vec());
        while let Some((manifest, entries)) = reads.try_next().await? {
            let live_entries = entries.iter().filter(|entry| entry.is_alive());
            files.extend(live_entries.map(|entry| (manifest.partition_spec_id, entry.clone())));
        }
        Ok(files)
    }

    /// Loads the commits of other writers.
    pub async fn refresh(&mut self) -> Result<(), CommitError> {
        let loaded = self.catalog.load_table(&self.name).await?;
        self.set_loaded_table(loaded)
    }

    /// Commits one snapshot, retrying after conflicts and transient catalog errors. After an
    /// error the snapshot may still have been committed, so do not delete its files.
    pub async fn commit(
        &mut self,
        change: &SnapshotChange,
    ) -> Result<CommittedSnapshot, CommitError> {
        let snapshot_id = change
            .snapshot_id
            .unwrap_or_else(|| rand::random_range(1..i64::MAX));
        if self.metadata.snapshot_by_id(snapshot_id).is_some() {
            return Err(CommitError::InvalidChange(format!(
                "snapshot_id {snapshot_id} is already in use"
            )));
        }
        let mut last_error = CommitError::TooManyConflicts(self.name.clone());
        for attempt in 0..MAX_COMMIT_ATTEMPTS {
            wait_before_attempt(attempt).await;
            match self.try_commit(change, snapshot_id).await {
                Ok(Some(snapshot)) => return Ok(snapshot),
                Ok(None) => {}
                Err(CommitError::Catalog(error)) if error.is_transient() => {
                    last_error = error.into()
                }
                Err(error) => return Err(error),
            }
        }
        Err(last_error)
    }

    /// Returns `None` if another writer committed first.
    async fn try_commit(
        &mut self,
        change: &SnapshotChange,
        snapshot_id: i64,
    ) -> Result<Option<CommittedSnapshot>, CommitError> {
        self.refresh().await?;
        if let Some(snapshot) = self.metadata.snapshot_by_id(snapshot_id) {
            return Ok(Some(snapshot.as_ref().into()));
        }
        let StagedSnapshot {
            snapshot,
            written_paths,
        } = stage_snapshot(&self.manifests, &self.metadata, change, snapshot_id).await?;
        let committed = CommittedSnapshot::from(&snapshot);
        // The builder's updates preserve the retention settings of the branch.
        let updates = self
            .metadata
            .clone()
            .into_builder(None)
            .set_branch_snapshot(snapshot, MAIN_BRANCH)?
            .build()?
            .changes;
        let requirement = TableRequirement::RefSnapshotIdMatch {
            r#ref: MAIN_BRANCH.to_owned(),
            snapshot_id: self.metadata.current_snapshot_id(),
        };
        if self.try_update_metadata(vec![requirement], updates).await? {
            return Ok(Some(committed));
        }
        // A proxy that repeats a successful request turns it into a conflict.
        self.refresh().await?;
        if self.metadata.snapshot_by_id(snapshot_id).is_none()
            && let Err(error) = self.manifests.delete_files(written_paths).await
        {
            tracing::warn!(%error, "cannot delete the manifests of a conflicting commit");
        }
        Ok(self
            .metadata
            .snapshot_by_id(snapshot_id)
            .map(|snapshot| snapshot.as_ref().into()))
    }

    /// Makes one attempt to apply `updates` (a new schema, partition spec, tag and so on) to
    /// [`Self::metadata`]. Returns false, and changes nothing, if a concurrent commit conflicts:
    /// on a REST catalog one that violates `requirements`, on a SQL catalog any.
    pub async fn try_update_metadata(
        &mut self,
        mut requirements: Vec<TableRequirement>,
        updates: Vec<TableUpdate>,
    ) -> Result<bool, CommitError> {
        requirements.push(TableRequirement::UuidMatch {
            uuid: self.metadata.uuid(),
        });
        let commit = MetadataCommit {
            base_location: &self.loaded.metadata_location,
            base: &self.metadata,
            requirements,
            updates,
        };
        let Some(loaded) = self.catalog.commit_table(&self.name, commit).await? else {
            return Ok(false);
        };
        self.set_loaded_table(loaded)?;
        Ok(true)
    }

    fn set_loaded_table(&mut self, loaded: LoadedTable) -> Result<(), CommitError> {
        if loaded.metadata_location == self.loaded.metadata_location {
            return Ok(());
        }
        let metadata = parse_metadata(&self.name, &loaded)?;
        if metadata.uuid() != self.metadata.uuid() {
            return Err(CommitError::InvalidChange(format!(
                "table {} was dropped and created again",
                self.name
            )));
        }
        (self.metadata, self.loaded) = (metadata, loaded);
        Ok(())
    }
}

fn parse_metadata(table: &str, loaded: &LoadedTable) -> Result<TableMetadata, CommitError> {
    let metadata: TableMetadata = serde_json::from_slice(&loaded.metadata)
        .map_err(|error| CatalogError::from_metadata_error(&loaded.metadata_location, error))?;
    match metadata.format_version() {
        FormatVersion::V2 => Ok(metadata),
        version => Err(CommitError::UnsupportedFormatVersion {
            table: table.to_owned(),
            version,
        }),
    }
}

/// Exponential backoff with full jitter. The first attempt does not wait.
async fn wait_before_attempt(attempt: u32) {
    if attempt > 0 {
        let delay_ms = rand::random_range(0..20_u64 << attempt.min(7));
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
    }
}
