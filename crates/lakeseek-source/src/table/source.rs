//! The two traits that a table format implements. `lakeseek-conformance` tests them.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use lakeseek_storage::Storage;

use super::{History, LostCommit, Snapshot, TableState};
use crate::inventory::{MetadataContent, MetadataSearcher, ObjectKind};
use crate::manifest::{ManifestEntry, ManifestFile};
use crate::{SnapshotPosition, TableError, TableSchema};

/// A branch or tag of one table. The provided methods describe a table without a catalog.
#[async_trait]
pub trait TableSource: Send + Sync {
    /// Returns the current state: the same `Arc` as before if the table has not changed.
    async fn load(&self) -> Result<Arc<TableState>, TableError>;

    /// Returns by how much the last proof that the table has no later commit preceded the last
    /// successful load. It is zero unless that proof is too expensive for every load.
    fn get_proof_age(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns where the last load found the table, or `None` before the first one. Equal settings
    /// give different addresses in different working directories, regions or accounts.
    fn get_resolved_address(&self, index_store: &str) -> Option<String>;

    /// Returns whether each commit has a higher snapshot id than all earlier ones.
    fn has_ordered_snapshot_ids(&self) -> bool {
        false
    }

    /// Identifies the directories for which the catalog has vended credentials, if it has.
    fn get_vended_hash(&self) -> Option<u64> {
        None
    }

    /// Renews any vended credentials. After a failure or cancellation, a task repeats that.
    async fn renew_vended_credentials(&self) {}

    /// Ends the use of this source's vended credentials, which otherwise outlast it.
    fn stop_vending(&self) {}

    /// Returns false if this source's catalog says that it has no table `name`.
    async fn has_table(&self, _name: &str) -> Result<bool, TableError> {
        Ok(false)
    }

    /// Returns whether the catalog replies with other field ids than the metadata file has. Loads
    /// the table only if it has never been loaded.
    async fn has_renumbered_reply(&self) -> Result<bool, TableError> {
        Ok(false)
    }

    /// Returns the metadata file of the last successful load, if the format has one.
    fn get_loaded_metadata(&self) -> Option<Bytes> {
        None
    }

    /// Searches the files of `table` from `min_unix_ms` on for a commit after `checked` that a
    /// restore of the catalog may have lost. It prefers a proven one.
    async fn find_lost_commit(
        &self,
        _storage: &Storage,
        _table: &TableState,
        _checked: Option<SnapshotPosition>,
        _min_unix_ms: i64,
    ) -> Result<Option<LostCommit>, TableError> {
        Ok(None)
    }
}

pub type ManifestStream =
    BoxStream<'static, Result<(ManifestFile, Vec<ManifestEntry>), TableError>>;

pub type HistoryPredicate<'a> = &'a (dyn for<'b> Fn(&'b History) -> bool + Sync);

/// Reads what a [`TableState`] refers to. In each method, `state.format` is `self`.
#[async_trait]
pub trait TableFormat: Debug + Send + Sync {
    /// Returns the name of the format, to which `state.format_version` belongs.
    fn get_name(&self) -> &'static str;

    /// Returns whether a restore of the table's storage can give a snapshot's id to another one.
    fn reuses_snapshot_ids(&self) -> bool {
        false
    }

    /// If `reuses_snapshot_ids`, and `snapshot_id` is that of the state's newest commit, returns a
    /// hash that distinguishes that commit from others with its id.
    fn get_commit_hash(&self, _snapshot_id: i64) -> Option<u64> {
        None
    }

    /// Like `get_commit_hash`, for any commit of the state's history.
    async fn load_commit_hash(&self, _snapshot_id: i64) -> Result<Option<u64>, TableError> {
        Ok(None)
    }

    /// Returns the schemas that the table still records, oldest first and the current one last, with
    /// the names of all columns in data files. Returns none if a loaded state reflects them already.
    async fn load_schemas(&self) -> Result<Vec<Arc<TableSchema>>, TableError> {
        Ok(Vec::new())
    }

    /// Returns whether maintenance deletes removed files while their snapshots are still listed.
    fn deletes_files_before_expiry(&self) -> bool {
        false
    }

    /// Returns the inserted minus the deleted rows, if the commit of `snapshot` states them, as an
    /// update does, and a merge with both counts.
    async fn read_stated_growth(&self, _snapshot: &Snapshot) -> Result<Option<i64>, TableError> {
        Ok(None)
    }

    /// Returns whether the commit of `snapshot` states that it changes files but no row.
    async fn is_rewrite(&self, snapshot: &Snapshot) -> Result<bool, TableError> {
        Ok(snapshot.is_replace)
    }

    /// Lists the manifests of `snapshot`, which `state` or `load_history` has returned. If the
    /// snapshot has expired, the error names a missing file.
    async fn list_manifests(
        &self,
        storage: &Storage,
        snapshot: &Snapshot,
    ) -> Result<Vec<ManifestFile>, TableError>;

    /// Like `list_manifests`, but may infer the files of an expired snapshot from later commits. They
    /// can differ from its true files, so compare them with a record of those, and never serve them.
    async fn infer_manifests(
        &self,
        storage: &Storage,
        snapshot: &Snapshot,
    ) -> Result<Vec<ManifestFile>, TableError> {
        self.list_manifests(storage, snapshot).await
    }

    /// Yields the live entries of `manifests` in order. Data files may get the bounds of
    /// `bounded_field_ids`, and equality delete files those of their equality columns.
    fn stream_manifests(
        &self,
        storage: &Storage,
        state: &TableState,
        manifests: Vec<ManifestFile>,
        bounded_field_ids: Vec<i32>,
    ) -> ManifestStream;

    /// Reads ever older commits, until `is_sufficient` returns true or none is left. Also returns
    /// their snapshots by id.
    async fn load_history(
        &self,
        storage: &Storage,
        state: &TableState,
        is_sufficient: HistoryPredicate<'_>,
    ) -> Result<(History, HashMap<i64, Snapshot>), TableError>;

    /// Tests the permission to read the files of `state`, without reading all manifests.
    async fn check_file_access(
        &self,
        storage: &Storage,
        state: &TableState,
    ) -> Result<(), TableError>;

    /// Classifies an object of the table's directories, if its `url` suffices for that.
    fn classify_object(&self, url: &str) -> Option<ObjectKind>;

    /// Searches the metadata file at `url`. Fails if it is of no known kind.
    async fn search_metadata_file(
        &self,
        searcher: &MetadataSearcher,
        url: &str,
    ) -> Result<MetadataContent, TableError>;
}

impl TableState {
    /// `snapshot` is `None` before the first commit.
    pub async fn list_manifests(
        &self,
        storage: &Storage,
        snapshot: Option<&Snapshot>,
    ) -> Result<Vec<ManifestFile>, TableError> {
        let Some(snapshot) = snapshot else {
            return Ok(Vec::new());
        };
        let mut manifests = self.format.list_manifests(storage, snapshot).await?;
        if let Some(view) = &self.bucket_view {
            manifests.iter_mut().for_each(|it| view.assign_id(it));
        }
        Ok(manifests)
    }

    /// See [`TableFormat::stream_manifests`].
    pub fn stream_manifests(
        &self,
        storage: &Storage,
        manifests: Vec<ManifestFile>,
        bounded_field_ids: Vec<i32>,
    ) -> ManifestStream {
        let loads = (self.format).stream_manifests(storage, self, manifests, bounded_field_ids);
        match self.bucket_view {
            Some(view) => view.hide_files(self, loads),
            None => loads,
        }
    }

    /// See [`TableFormat::check_file_access`].
    pub async fn check_file_access(&self, storage: &Storage) -> Result<(), TableError> {
        self.format.check_file_access(storage, self).await
    }
}
