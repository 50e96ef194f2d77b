//! Commits snapshots to a branch of an Iceberg table in format version 1, 2 or 3.
//!
//! A commit is optimistic: it loads the table, validates the change against the current snapshot,
//! writes manifests and asks the catalog to swap the metadata, and starts again if another writer
//! won. All attempts use one snapshot id. The next attempt starts only once the table shows that
//! the earlier ones cannot succeed beside it. Cancelling a commit leaves its outcome unknown.

mod append_evidence;
mod attempts;
mod carry_over;
mod change;
mod compatibility;
mod definition_version;
mod deletion;
mod deletion_vector;
mod encode;
mod error;
mod expiry;
mod idempotency;
mod manifest_parsing;
mod manifest_store;
mod metadata;
mod outcome;
mod row_counts;
mod row_lineage;
mod snapshot;
mod summary;
mod validation;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::SchemaRef;
pub use change::{FileContent, NewFile, SnapshotChange, TableDefinition};
pub use definition_version::DefinitionVersion;
pub use deletion::FileKind;
pub use encode::EncodedFile;
pub use error::{CommitError, GuardError};
pub use expiry::ExpiryReport;
use futures::TryStreamExt;
use futures::future::BoxFuture;
pub use iceberg::spec::{FormatVersion, Literal, Operation, Snapshot, Transform};
use iceberg::spec::{
    MAIN_BRANCH, ManifestContentType, ManifestEntryRef, ManifestFile, SnapshotRef,
    SnapshotReference, TableMetadata,
};
pub use iceberg::{TableRequirement, TableUpdate};
pub use idempotency::IdempotencyKey;
use lakeseek_iceberg::catalog::{
    Catalog, CatalogError, CommitOutcome, LoadedTable, MetadataCommit,
};
use lakeseek_iceberg::parse_snapshots;
use lakeseek_source::{TableError, TableState};
use lakeseek_storage::Storage;
use manifest_store::{DEFAULT_CACHE_BYTES, ManifestStore};
pub(crate) use metadata::decode_metadata;
use metadata::{parse_metadata, parse_references};
use snapshot::PendingCommit;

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

/// Is told of each attempt to commit, and can prevent it.
pub trait CommitGuard: Sync {
    /// Runs before the attempt writes the manifests and the manifest list at `paths`. The attempt
    /// can succeed only while the branch is at `parent_snapshot_id`. Its snapshot has
    /// `sequence_number`.
    fn authorize_attempt<'a>(
        &'a self,
        parent_snapshot_id: Option<i64>,
        sequence_number: i64,
        paths: &'a [String],
    ) -> BoxFuture<'a, Result<(), GuardError>>;

    /// Runs before each step of sending an authorized attempt. An error cancels the request.
    fn check_authorization(&self) -> Result<(), GuardError> {
        Ok(())
    }
}

/// Decides whether a commit to the table with the given UUID, in the catalog at the given resolved
/// address, would still reach the table's readers.
pub type AddressCheck =
    Arc<dyn Fn(String, String) -> BoxFuture<'static, Result<(), GuardError>> + Send + Sync>;

/// A writer of one table. Keep it between commits, because it caches decoded manifests.
pub struct TableWriter {
    catalog: Catalog,
    catalog_address: String,
    address_check: Option<AddressCheck>,
    name: String,
    branch: String,
    loaded: LoadedTable,
    metadata: TableMetadata,
    /// The snapshots of `loaded` as readers see them, by id.
    summarized_snapshots: OnceLock<HashMap<i64, lakeseek_source::Snapshot>>,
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
        let loaded = catalog.reload_table(name).await?;
        Ok(Self {
            catalog: catalog.clone(),
            catalog_address: loaded.catalog_address.clone(),
            address_check: None,
            name: name.to_owned(),
            branch: MAIN_BRANCH.to_owned(),
            metadata: parse_metadata(name, &loaded)?,
            loaded,
            summarized_snapshots: OnceLock::new(),
            manifests: ManifestStore::new(catalog.storage().clone(), DEFAULT_CACHE_BYTES),
        })
    }

    /// Directs reads and commits to an existing branch instead of `main`.
    pub fn with_branch(mut self, branch: &str) -> Result<Self, CommitError> {
        self.branch = branch.to_owned();
        self.check_branch()?;
        Ok(self)
    }

    /// Makes every attempt to change the table run `check` first.
    #[must_use]
    pub fn with_address_check(mut self, check: AddressCheck) -> Self {
        self.address_check = Some(check);
        self
    }

    /// Fails if the table's readers have left the catalog from which it was last loaded.
    pub async fn check_address(&self) -> Result<(), CommitError> {
        let Some(check) = &self.address_check else {
            return Ok(());
        };
        let (uuid, address) = (self.metadata.uuid(), &self.loaded.catalog_address);
        let result = check(uuid.to_string(), address.clone()).await;
        result.map_err(CommitError::RetiredAddress)
    }

    /// Fails unless the branch exists, because a commit would create it without the table's rows.
    fn check_branch(&self) -> Result<(), CommitError> {
        if self.branch != MAIN_BRANCH
            && !parse_references(&self.loaded)?
                .get(&self.branch)
                .is_some_and(SnapshotReference::is_branch)
        {
            return Err(CommitError::UnknownBranch {
                table: self.name.clone(),
                branch: self.branch.clone(),
            });
        }
        Ok(())
    }

    /// Limits the cache of decoded manifests, which holds 1 GiB by default.
    #[must_use]
    pub fn with_cache_bytes(mut self, cache_bytes: u64) -> Self {
        self.manifests = ManifestStore::new(self.storage().clone(), cache_bytes);
        self
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns the table's name and its catalog's address. Unlike the UUID and the location, they
    /// differ for a registered copy or another catalog branch.
    pub(crate) fn describe_catalog_entry(&self) -> String {
        format!("{} in {}", self.name, self.catalog_address)
    }

    /// Returns whether the catalog applies a delayed request to newer metadata. Without a sequence
    /// number, such a request succeeds again after a rollback to its parent.
    pub(crate) fn accepts_outdated_base(&self) -> bool {
        self.catalog.accepts_outdated_base()
    }

    pub fn branch(&self) -> &str {
        &self.branch
    }

    /// Returns the snapshot at the head of `branch` in [`Self::metadata`].
    pub fn get_branch_head(&self, branch: &str) -> Option<&SnapshotRef> {
        match branch {
            MAIN_BRANCH => self.metadata.current_snapshot(),
            _ => self.metadata.snapshot_for_ref(branch),
        }
    }

    /// Returns the writer's branch in [`Self::metadata`], for the read API.
    pub fn parse_state(&self) -> Result<TableState, TableError> {
        lakeseek_iceberg::parse_table_state(
            self.metadata_location(),
            &self.loaded.metadata,
            Some(&self.branch),
        )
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
            "{}/{}.{}",
            self.get_data_directory(),
            uuid::Uuid::new_v4(),
            file.content.get_format()
        );
        file.upload(self.storage(), path).await
    }

    /// Returns the URL below which new data and delete files belong.
    pub fn get_data_directory(&self) -> String {
        match self.metadata.properties().get("write.data.path") {
            Some(path) => path.trim_end_matches('/').to_owned(),
            None => self.get_default_data_directory(),
        }
    }

    pub(crate) fn get_default_data_directory(&self) -> String {
        format!("{}/data", self.metadata.location().trim_end_matches('/'))
    }

    /// Fails if the list of `snapshot` is truncated.
    async fn read_list(&self, snapshot: &Snapshot) -> Result<Arc<Vec<ManifestFile>>, CommitError> {
        let find_summarized = || self.find_summarized_snapshot(snapshot);
        self.manifests.read_list(snapshot, find_summarized).await
    }

    /// Returns `snapshot` as readers see it. It has no summary if it has expired.
    fn find_summarized_snapshot(
        &self,
        snapshot: &Snapshot,
    ) -> Result<lakeseek_source::Snapshot, TableError> {
        let snapshots = match self.summarized_snapshots.get() {
            Some(snapshots) => snapshots,
            None => {
                let parsed = parse_snapshots(self.metadata_location(), &self.loaded.metadata)?;
                self.summarized_snapshots.get_or_init(|| parsed)
            }
        };
        let (id, path) = (snapshot.snapshot_id(), snapshot.manifest_list());
        Ok(snapshots.get(&id).cloned().unwrap_or_else(|| {
            lakeseek_source::Snapshot::from_list(id, snapshot.sequence_number(), path.into())
        }))
    }

    /// Lists the data and delete files of the branch, with their partition spec ids.
    pub async fn list_live_files(&self) -> Result<Vec<(i32, ManifestEntryRef)>, CommitError> {
        let mut files = Vec::new();
        let contents = [ManifestContentType::Data, ManifestContentType::Deletes];
        self.visit_live_files(&contents, |spec_id, entry| {
            files.push((spec_id, entry.clone()))
        })
        .await?;
        Ok(files)
    }

    /// Passes the branch's files of `contents` to `visit`, with their partition spec ids.
    pub(crate) async fn visit_live_files(
        &self,
        contents: &[ManifestContentType],
        mut visit: impl FnMut(i32, &ManifestEntryRef),
    ) -> Result<(), CommitError> {
        let Some(snapshot) = self.get_branch_head(&self.branch) else {
            return Ok(());
        };
        let mut manifests = self.read_list(snapshot).await?.to_vec();
        manifests.retain(|manifest| contents.contains(&manifest.content));
        let mut reads = self.manifests.read_manifests(manifests);
        while let Some((manifest, entries)) = reads.try_next().await? {
            let live_entries = entries.iter().filter(|entry| entry.is_alive());
            live_entries.for_each(|entry| visit(manifest.partition_spec_id, entry));
        }
        Ok(())
    }

    /// Loads the table as it is after this call began, from verified replies and without an ETag.
    pub async fn refresh(&mut self) -> Result<(), CommitError> {
        let loaded = self.catalog.reload_table(&self.name).await?;
        self.set_loaded_table(loaded)
    }

    /// Commits one snapshot, retrying after conflicts and transient catalog errors. After
    /// [`CommitError::OutcomeUnknown`] the snapshot may be committed, so do not delete its files.
    pub async fn commit(
        &mut self,
        change: &SnapshotChange,
    ) -> Result<CommittedSnapshot, CommitError> {
        self.commit_with_guard(change, None).await
    }

    /// As [`Self::commit`], but `guard` must authorize each attempt.
    pub async fn commit_with_guard(
        &mut self,
        change: &SnapshotChange,
        guard: Option<&dyn CommitGuard>,
    ) -> Result<CommittedSnapshot, CommitError> {
        let mut commit = PendingCommit::new(change, guard);
        let snapshot_id = commit.snapshot_id;
        if self.metadata.snapshot_by_id(snapshot_id).is_some() {
            return Err(CommitError::InvalidChange(format!(
                "snapshot_id {snapshot_id} is already in use"
            )));
        }
        let result = self.retry_commit(&mut commit, change).await;
        if let Err(error) = self.delete_unused_manifests(commit).await {
            tracing::warn!(%error, "cannot delete the unused manifests of a commit");
        }
        result
    }

    /// Makes one attempt to apply `updates` (a new schema, partition spec, tag and so on) to
    /// [`Self::metadata`]. Returns false if a concurrent commit conflicts: on a REST catalog one
    /// that violates `requirements`, otherwise any. That commit may be a repetition of this one,
    /// so refresh and decide again.
    pub async fn try_update_metadata(
        &mut self,
        requirements: Vec<TableRequirement>,
        updates: Vec<TableUpdate>,
    ) -> Result<bool, CommitError> {
        self.check_address().await?;
        let CommitOutcome::Applied { table, .. } = self.send_updates(requirements, updates).await?
        else {
            return Ok(false);
        };
        self.set_loaded_table(table)?;
        Ok(true)
    }

    async fn send_updates(
        &self,
        mut requirements: Vec<TableRequirement>,
        updates: Vec<TableUpdate>,
    ) -> Result<CommitOutcome, CatalogError> {
        requirements.push(TableRequirement::UuidMatch {
            uuid: self.metadata.uuid(),
        });
        let commit = MetadataCommit {
            base_location: &self.loaded.metadata_location,
            base: &self.metadata,
            base_json: &self.loaded.metadata,
            requirements,
            updates,
        };
        let outcome = self.catalog.commit_table(&self.name, commit).await?;
        let paths = match &outcome {
            CommitOutcome::Applied {
                expired_locations, ..
            } if self.is_gc_enabled() => expired_locations.clone(),
            CommitOutcome::Superseded { unused_location } => {
                Vec::from_iter(unused_location.clone())
            }
            CommitOutcome::Applied { .. } | CommitOutcome::ReportedConflict => Vec::new(),
        };
        if let Err(error) = self
            .delete_unreachable_files(paths, FileKind::Metadata)
            .await
        {
            tracing::warn!(%error, "cannot delete an unreferenced metadata file");
        }
        Ok(outcome)
    }

    fn set_loaded_table(&mut self, loaded: LoadedTable) -> Result<(), CommitError> {
        if loaded.metadata_location == self.loaded.metadata_location
            && loaded.metadata == self.loaded.metadata
        {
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
        self.summarized_snapshots.take();
        Ok(())
    }
}
