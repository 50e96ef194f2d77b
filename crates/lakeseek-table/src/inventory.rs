//! The files in which a table keeps rows: those of every unexpired snapshot, and orphan files.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use lakeseek_storage::join_url;

use crate::files::hash_path;
use crate::manifest::{ManifestFile, load_manifest_list, stream_manifests};
use crate::reader::run_concurrently;
use crate::{DataFile, DeleteKind, Field, Partition, Scalar, TableError, TableReader, TableState};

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
    /// Of an orphan, only the path and the size are known.
    pub file: DataFile,
    pub role: FileRole,
    /// The unexpired snapshots that list the file.
    pub snapshot_ids: BTreeSet<i64>,
}

/// The result of [`TableReader::list_inventory`].
pub struct Inventory {
    /// Sorted by path.
    pub files: Vec<InventoryFile>,
    /// Why orphan files could not be listed.
    pub listing_error: Option<TableError>,
}

impl TableReader {
    /// Lists the data files that satisfy `is_selected` and the delete files of all
    /// snapshots, on any branch or none, and the orphans in the table's directories.
    /// Each manifest is read once. `is_selected` also gets a file's bounds of `key_field`.
    pub async fn list_inventory(
        &self,
        state: &TableState,
        key_field: &Field,
        mut is_selected: impl FnMut(&DataFile, Option<&(Scalar, Scalar)>) -> bool,
    ) -> Result<Inventory, TableError> {
        let mut files = BTreeMap::<Arc<str>, InventoryFile>::new();
        let mut listed_hashes = HashSet::new();
        let (manifests, snapshot_ids) = self.list_all_manifests(state).await?;
        let mut loads = stream_manifests(&self.storage, state, manifests, vec![key_field.id]);
        while let Some(result) = loads.try_next().await.transpose() {
            let (manifest, entries) = match result {
                // The files of a deleted manifest are found as orphans.
                Err(error) if error.is_not_found() => continue,
                result => result?,
            };
            for entry in entries {
                listed_hashes.insert(hash_location(&entry.file.path));
                let bounds = entry.bounds.get_reliable_bounds(key_field);
                let role = match entry.delete_kind {
                    None if is_selected(&entry.file, bounds.as_ref()) => FileRole::Data,
                    Some(DeleteKind::Equality { .. }) => FileRole::EqualityDeletes,
                    Some(DeleteKind::Position) => FileRole::PositionDeletes,
                    None | Some(DeleteKind::Vector { .. }) => continue,
                };
                let item = files
                    .entry(entry.file.path.clone())
                    .or_insert(InventoryFile {
                        file: entry.file,
                        role,
                        snapshot_ids: BTreeSet::new(),
                    });
                item.snapshot_ids.extend(&snapshot_ids[&manifest.path]);
            }
        }
        let listing = self.list_orphans(state, &listed_hashes).await;
        let listing_error = listing
            .map(|orphans| {
                files.extend(
                    orphans
                        .into_iter()
                        .map(|item| (item.file.path.clone(), item)),
                );
            })
            .err();
        Ok(Inventory {
            files: files.into_values().collect(),
            listing_error,
        })
    }

    /// Returns the distinct manifests, and by path the ids of the snapshots that list each.
    async fn list_all_manifests(
        &self,
        state: &TableState,
    ) -> Result<(Vec<ManifestFile>, HashMap<String, Vec<i64>>), TableError> {
        let snapshots: Vec<_> = state.iter_history().chain(&state.other_snapshots).collect();
        let mut lists = run_concurrently(snapshots.into_iter().map(|snapshot| async move {
            match load_manifest_list(&self.storage, Some(snapshot)).await {
                Err(error) if error.is_not_found() => Ok((snapshot.snapshot_id, Vec::new())),
                result => result.map(|list| (snapshot.snapshot_id, list)),
            }
        }));
        let (mut manifests, mut snapshot_ids) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        while let Some((snapshot_id, list)) = lists.try_next().await? {
            for manifest in list {
                let ids = snapshot_ids.entry(manifest.path.clone()).or_default();
                manifests.extend(ids.is_empty().then_some(manifest));
                ids.push(snapshot_id);
            }
        }
        Ok((manifests, snapshot_ids))
    }

    async fn list_orphans(
        &self,
        state: &TableState,
        listed_hashes: &HashSet<u128>,
    ) -> Result<Vec<InventoryFile>, TableError> {
        let location = state
            .location
            .as_ref()
            .ok_or_else(|| TableError::corrupt(&state.metadata_location, "it has no location"))?;
        let mut files = BTreeMap::new();
        for directory_url in &state.locations {
            let convert_error = |error| TableError::storage(directory_url, error);
            let objects = self
                .storage
                .list(directory_url)
                .await
                .map_err(convert_error)?;
            let objects = objects.into_iter().filter(|object| object.size > 0);
            files.extend(objects.map(|object| (object.url, object.size)));
            let staged_paths = self.storage.list_staged_files(directory_url, |_| true);
            files.extend(
                staged_paths
                    .await
                    .map_err(convert_error)?
                    .into_iter()
                    .map(|path| (path, 0)),
            );
        }
        let metadata_url = (state.layout_properties.get("write.metadata.path").cloned())
            .unwrap_or_else(|| join_url(location, "metadata"));
        let metadata_prefix = format!("{}/", strip_scheme(&metadata_url).trim_end_matches('/'));
        files.retain(|url, _| {
            may_hold_rows(strip_scheme(url), &metadata_prefix)
                && !listed_hashes.contains(&hash_location(url))
        });
        let orphans = files.into_iter().map(|(url, size_bytes)| InventoryFile {
            file: DataFile {
                path: url.into(),
                size_bytes,
                record_count: 0,
                sequence_number: 0,
                partition_values: Partition::default().encode(),
            },
            role: FileRole::Orphan,
            snapshot_ids: BTreeSet::new(),
        });
        Ok(orphans.collect())
    }
}

/// Excludes metadata, checksums, statistics, deletion vectors, and the leases of lakeseek's jobs.
fn may_hold_rows(path: &str, metadata_prefix: &str) -> bool {
    let is_metadata =
        path.starts_with(metadata_prefix) || path.rsplit('/').nth(1) == Some("metadata");
    let suffixes = [".crc", ".puffin", ".stats", "/_SUCCESS"];
    path.ends_with(".parquet")
        || !is_metadata
            && !path.contains("/_lakeseek-jobs/")
            && !suffixes.iter().any(|suffix| path.ends_with(suffix))
}

fn hash_location(url: &str) -> u128 {
    hash_path(strip_scheme(url))
}

/// The scheme differs between writers: `s3://` and `s3a://`, `file:/` and `file:///`.
fn strip_scheme(url: &str) -> &str {
    let location = url.split_once(":/").map_or(url, |(_, rest)| rest);
    location.trim_start_matches('/')
}
