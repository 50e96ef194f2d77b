//! Lists the files of all unexpired snapshots, in memory that grows with the sum of their numbers.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use roaring::RoaringBitmap;

use super::{FileRole, Inventory, InventoryFile, ObjectSet, add_bucket_sample, hash_location};
use crate::manifest::{ManifestEntry, ManifestFile};
use crate::reader::run_concurrently;
use crate::table::ManifestSource;
use crate::{DataFile, DeleteKind, Snapshot, TableError, TableReader, TableState};

/// The ids of some snapshots. The files that the same manifests list share one set.
#[derive(Debug, Default)]
pub struct SnapshotSet {
    /// Of the listed snapshots, with each history in its order.
    all_ids: Arc<[i64]>,
    /// Into `all_ids`. They are mostly one run.
    indexes: RoaringBitmap,
}

impl SnapshotSet {
    pub fn iter_ids(&self) -> impl Iterator<Item = i64> {
        (self.indexes.iter()).map(|index| self.all_ids[index as usize])
    }

    fn new(all_ids: &Arc<[i64]>, mut indexes: RoaringBitmap) -> Arc<Self> {
        indexes.optimize();
        Arc::new(Self {
            all_ids: all_ids.clone(),
            indexes,
        })
    }
}

/// The path of a stored manifest, or else the id of a derived one.
type ManifestKey = (Option<String>, u128);

fn identify_manifest(manifest: &ManifestFile) -> ManifestKey {
    match manifest.content {
        None => (Some(manifest.path.clone()), 0),
        Some(_) => (None, manifest.id),
    }
}

/// What the listings so far have read. A later one reads only the snapshots and manifests that are new.
#[derive(Default)]
pub(super) struct SnapshotListing {
    snapshot_ids: HashSet<i64>,
    manifest_keys: HashSet<ManifestKey>,
    /// The data and delete files of those manifests, selected or not.
    pub files: ObjectSet,
    /// Those manifests, and the lists of those snapshots.
    pub metadata_urls: BTreeSet<String>,
}

impl SnapshotListing {
    /// Adds the delete files of the new manifests to `inventory`, and their data files that satisfy
    /// `is_selected`.
    pub async fn add_new_files(
        &mut self,
        reader: &TableReader,
        state: &TableState,
        mut is_selected: impl FnMut(&DataFile) -> bool,
        inventory: &mut Inventory,
    ) -> Result<(), TableError> {
        let mut snapshots = Vec::from_iter(state.iter_snapshots());
        snapshots.retain(|snapshot| self.snapshot_ids.insert(snapshot.snapshot_id));
        let all_ids = Arc::from_iter(snapshots.iter().map(|snapshot| snapshot.snapshot_id));
        let listing = self.list_new_manifests(reader, state, &snapshots, &mut inventory.errors);
        let (manifests, mut snapshot_indexes) = listing.await?;
        let mut file_indexes = HashMap::new();
        let mut loads = state.stream_manifests(&reader.storage, manifests, Vec::new());
        while let Some(result) = loads.try_next().await.transpose() {
            let (manifest, entries) = match result {
                // The files of a deleted manifest are found as orphans.
                Err(error) if error.is_deleted() => continue,
                Err(error) if error.get_unreadable_file().is_some() => {
                    inventory.errors.push(error);
                    continue;
                }
                result => result?,
            };
            let key = identify_manifest(&manifest);
            let indexes = snapshot_indexes.remove(&key).unwrap_or_default();
            self.manifest_keys.insert(key);
            let snapshots = SnapshotSet::new(&all_ids, indexes);
            // By the address of an earlier set: that set, which keeps it unique, and the union.
            let mut unions = HashMap::new();
            for entry in entries {
                self.files.insert_url(&entry.file.path);
                add_bucket_sample(&mut inventory.bucket_samples, &entry.file.path);
                let role = get_role(&entry);
                let Some(role) =
                    role.filter(|it| *it != FileRole::Data || is_selected(&entry.file))
                else {
                    continue;
                };
                let new_index = inventory.files.len();
                let index = file_indexes.entry(hash_location(&entry.file.path));
                let Some(item) = inventory.files.get_mut(*index.or_insert(new_index)) else {
                    inventory.files.push(InventoryFile {
                        file: entry.file,
                        role,
                        snapshots: snapshots.clone(),
                    });
                    continue;
                };
                let earlier = &item.snapshots;
                let (_, union) = (unions.entry(Arc::as_ptr(earlier).addr())).or_insert_with(|| {
                    let indexes = &earlier.indexes | &snapshots.indexes;
                    (earlier.clone(), SnapshotSet::new(&all_ids, indexes))
                });
                item.snapshots = union.clone();
            }
        }
        Ok(())
    }

    /// Returns the distinct manifests, and the indexes of the `snapshots` that list each.
    async fn list_new_manifests(
        &mut self,
        reader: &TableReader,
        state: &TableState,
        snapshots: &[&Snapshot],
        errors: &mut Vec<TableError>,
    ) -> Result<(Vec<ManifestFile>, HashMap<ManifestKey, RoaringBitmap>), TableError> {
        let list_manifests = |index: usize| {
            let listing = state.list_manifests(&reader.storage, Some(snapshots[index]));
            async move { (index, listing.await) }
        };
        let mut lists = run_concurrently((0..snapshots.len()).map(list_manifests));
        let (mut manifests, mut snapshot_indexes) = (Vec::new(), HashMap::new());
        while let Some((index, result)) = lists.next().await {
            let snapshot = snapshots[index];
            (self.metadata_urls).extend(snapshot.get_list_path().map(String::from));
            let list = match result {
                // The snapshot's files are found as orphans. A log's own search shows all of their paths.
                Err(error) if error.get_unreadable_file().is_some() => {
                    let is_derived = matches!(snapshot.manifests, ManifestSource::Derived);
                    errors.extend((!is_derived && !error.is_deleted()).then_some(error));
                    continue;
                }
                result => result?,
            };
            for manifest in list {
                let key = identify_manifest(&manifest);
                if self.manifest_keys.contains(&key) {
                    continue;
                }
                let entry = snapshot_indexes.entry(key).or_insert_with_key(|(path, _)| {
                    self.metadata_urls.extend(path.clone());
                    manifests.push(manifest);
                    RoaringBitmap::new()
                });
                entry.insert(index as u32);
            }
        }
        Ok((manifests, snapshot_indexes))
    }
}

/// Returns those of `deleted` that are the manifest list of the current snapshot of `state`, or else
/// its manifests.
pub async fn list_current_manifests(
    reader: &TableReader,
    state: &TableState,
    deleted: &ObjectSet,
) -> Result<Vec<String>, TableError> {
    let is_stored = |it: &&Snapshot| !matches!(it.manifests, ManifestSource::Derived);
    let Some(snapshot) = state.snapshot.as_ref().filter(is_stored) else {
        return Ok(Vec::new());
    };
    let mut paths = Vec::from_iter(snapshot.get_list_path().map(String::from));
    if !paths.iter().any(|path| deleted.contains_url(path)) {
        let manifests = state.list_manifests(&reader.storage, Some(snapshot));
        paths.extend(manifests.await?.into_iter().map(|manifest| manifest.path));
    }
    paths.retain(|path| deleted.contains_url(path));
    Ok(paths)
}

/// Returns those of `candidates` that the current snapshot of `state` lists.
pub async fn select_current_files(
    reader: &TableReader,
    state: &TableState,
    candidates: &ObjectSet,
) -> Result<Vec<InventoryFile>, TableError> {
    let ids = Arc::from_iter(state.snapshot.iter().map(|snapshot| snapshot.snapshot_id));
    let snapshots = SnapshotSet::new(&ids, (0..ids.len() as u32).collect());
    let manifests = state.list_manifests(&reader.storage, state.snapshot.as_ref());
    let mut loads = state.stream_manifests(&reader.storage, manifests.await?, Vec::new());
    let (mut files, mut selected) = (Vec::new(), ObjectSet::default());
    while let Some((_, entries)) = loads.try_next().await? {
        for entry in entries {
            if let Some(role) = get_role(&entry)
                && candidates.contains_url(&entry.file.path)
                && selected.insert_url(&entry.file.path)
            {
                files.push(InventoryFile {
                    file: entry.file,
                    role,
                    snapshots: snapshots.clone(),
                });
            }
        }
    }
    Ok(files)
}

/// Returns `None` for a deletion vector, which holds no column values.
fn get_role(entry: &ManifestEntry) -> Option<FileRole> {
    match entry.delete_kind {
        None => Some(FileRole::Data),
        Some(DeleteKind::Equality { .. }) => Some(FileRole::EqualityDeletes),
        Some(DeleteKind::Position) => Some(FileRole::PositionDeletes),
        Some(DeleteKind::Vector { .. } | DeleteKind::InlineVector { .. }) => None,
    }
}
