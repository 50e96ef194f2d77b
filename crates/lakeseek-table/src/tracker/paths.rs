//! Compares trackers by the paths of their data files, to find files that are added again.

use std::collections::{BTreeSet, HashSet};

use futures::{StreamExt, TryStreamExt, stream};

use super::delete_index::DeleteIndex;
use super::state::{DataManifest, FileIdentity, TrackedFile, TrackedManifest};
use super::{DiffOptions, FileTracker};
use crate::manifest::{ManifestFile, load_manifest_list, stream_manifests};
use crate::{Snapshot, TableError, TableReader, TableState};

/// Bounds the reads of `list_untracked_removals`.
const MAX_SEARCHED_COMMIT_COUNT: usize = 100;
const LIST_CONCURRENCY: usize = 8;

/// The low half of the hash of a data file's path.
pub type PathHash = u64;

/// What leads from one tracker to another.
pub struct PathChanges {
    /// Includes the path of a tracked file that was added a second time.
    pub added: BTreeSet<PathHash>,
    pub removed: BTreeSet<PathHash>,
    pub adds_deletes: bool,
}

impl FileTracker {
    pub fn compare_paths(&self, next: &Self) -> PathChanges {
        let list_changed = |own: &Self, other: &Self| {
            let manifests = own
                .manifests
                .iter()
                .filter(|(id, _)| !other.manifests.contains_key(id));
            let manifests = manifests.filter_map(|(_, manifest)| manifest.as_data());
            let mut identities = Vec::from_iter(
                manifests
                    .flat_map(|manifest| &manifest.files)
                    .map(|file| file.identity),
            );
            identities.sort_unstable();
            identities
        };
        let subtract = |own: &[FileIdentity], other: &[FileIdentity]| {
            let remaining = own
                .iter()
                .filter(|identity| other.binary_search(identity).is_err());
            remaining.map(|identity| identity.path_hash).collect()
        };
        let (before, after) = (list_changed(self, next), list_changed(next, self));
        PathChanges {
            added: subtract(&after, &before),
            removed: subtract(&before, &after),
            adds_deletes: (next.manifests.iter()).any(|(id, manifest)| {
                manifest.as_deletes().is_some() && !self.manifests.contains_key(id)
            }),
        }
    }

    pub fn select_tracked_paths(&self, paths: &BTreeSet<PathHash>) -> BTreeSet<PathHash> {
        let files = self.find_paths(paths).into_iter();
        files.map(|(_, file)| file.identity.path_hash).collect()
    }

    /// Selects the tracked files to which a delete may apply. No delete applies to a later addition.
    pub fn select_paths_with_deletes(&self, paths: &BTreeSet<PathHash>) -> BTreeSet<PathHash> {
        let manifests = self
            .manifests
            .values()
            .filter_map(TrackedManifest::as_deletes);
        let mut deletes = manifests.flat_map(|manifest| &manifest.deletes).peekable();
        let mut files = deletes
            .peek()
            .map_or_else(Vec::new, |_| self.find_paths(paths));
        if !files.is_empty() {
            let deletes = DeleteIndex::new(deletes);
            files.retain(|(manifest, file)| {
                deletes.may_apply_to(&DataManifest {
                    partition_hashes: manifest.partition_hashes.clone(),
                    min_sequence_number: manifest.min_sequence_number,
                    ..DataManifest::new(&[], vec![*file])
                })
            });
        }
        files
            .iter()
            .map(|(_, file)| file.identity.path_hash)
            .collect()
    }

    fn find_paths(&self, paths: &BTreeSet<PathHash>) -> Vec<(&DataManifest, TrackedFile)> {
        let mut found = Vec::new();
        for manifest in self.manifests.values().filter_map(TrackedManifest::as_data) {
            let files = &manifest.files;
            let add_file = |file: &TrackedFile| found.push((&**manifest, *file));
            if paths.len() < files.len() {
                let find_index =
                    |path| files.binary_search_by_key(path, |file| file.identity.path_hash);
                paths
                    .iter()
                    .flat_map(find_index)
                    .map(|index| &files[index])
                    .for_each(add_file);
            } else {
                files
                    .iter()
                    .filter(|file| paths.contains(&file.identity.path_hash))
                    .for_each(add_file);
            }
        }
        found
    }

    pub async fn has_every_manifest(
        &self,
        reader: &TableReader,
        table: &TableState,
    ) -> Result<bool, TableError> {
        let manifests = load_manifest_list(&reader.storage, table.snapshot.as_ref()).await?;
        Ok(manifests
            .iter()
            .all(|manifest| self.manifests.contains_key(&manifest.id)))
    }

    /// Returns whether each file that `commit` added is known to be tracked, and without deletes.
    pub(super) async fn has_rows_added_by(
        &self,
        reader: &TableReader,
        table: &TableState,
        commit: &Snapshot,
    ) -> Result<bool, TableError> {
        let may_be_added = |id: Option<i64>| id.is_none_or(|id| id == commit.snapshot_id);
        let compare = async {
            let mut manifests = load_manifest_list(&reader.storage, Some(commit)).await?;
            manifests.retain(|manifest| {
                !manifest.holds_deletes && may_be_added(manifest.added_snapshot_id)
            });
            let mut loads = stream_manifests(&reader.storage, table, manifests, Vec::new());
            let mut paths = BTreeSet::new();
            while let Some((_, mut entries)) = loads.try_next().await? {
                entries.retain(|entry| may_be_added(entry.snapshot_id));
                paths.extend(
                    entries
                        .iter()
                        .map(|entry| FileIdentity::from_entry(entry).path_hash),
                );
            }
            Ok(!paths.is_empty()
                && self.select_tracked_paths(&paths) == paths
                && self.select_paths_with_deletes(&paths).is_empty())
        };
        ignore_unreadable(compare.await)
    }

    /// Returns the tracker that indexing `snapshot_id` would give, or `None` if `table` lacks it.
    pub async fn simulate_snapshot(
        &self,
        reader: &TableReader,
        table: &TableState,
        snapshot_id: i64,
        key_field_id: i32,
    ) -> Result<Option<Self>, TableError> {
        let Some(snapshot) = table.find_snapshot(snapshot_id) else {
            return Ok(None);
        };
        let (mut tracker, state) = (self.clone(), table.at_snapshot(snapshot));
        let mut options = DiffOptions {
            key_field_id,
            next_file_id: 1 << 61,
            max_new_file_count: 100_000,
        };
        loop {
            let change = tracker.diff(reader, &state, options).await?;
            tracker.apply(&change.tracker_change)?;
            options.next_file_id = change.added_file_ids.end;
            if change.is_complete {
                return Ok(Some(tracker));
            }
        }
    }

    /// Lists the files that the commits between the snapshots of this tracker and of `next` added
    /// and removed, as far as their manifests still exist.
    pub async fn list_untracked_removals(
        &self,
        reader: &TableReader,
        table: &TableState,
        next: &Self,
    ) -> Result<BTreeSet<PathHash>, TableError> {
        let [first_id, last_id] =
            [self, next].map(|tracker| Some(tracker.header.snapshot?.snapshot_id));
        let commits = (table.iter_history().zip(&table.ancestors))
            .skip_while(|(commit, _)| Some(commit.snapshot_id) != last_id)
            .take_while(|(commit, parent)| {
                ![commit, parent]
                    .iter()
                    .any(|one| Some(one.snapshot_id) == first_id)
            })
            .filter(|(commit, _)| !commit.is_append)
            .take(MAX_SEARCHED_COMMIT_COUNT);
        let loads = Vec::from_iter(commits.map(|(commit, parent)| async move {
            let (after, mut before) = tokio::try_join!(
                load_manifest_list(&reader.storage, Some(commit)),
                load_manifest_list(&reader.storage, Some(parent)),
            )?;
            let kept_ids: HashSet<_> = after.iter().map(|manifest| manifest.id).collect();
            before.retain(|manifest| {
                !kept_ids.contains(&manifest.id) && !self.manifests.contains_key(&manifest.id)
            });
            Ok(before)
        }));
        let lists = stream::iter(loads).buffered(LIST_CONCURRENCY);
        let replaced: Vec<_> = lists.map(ignore_unreadable).try_concat().await?;
        let paths = reader.read_paths(table, replaced).await?;
        Ok(&paths - &next.select_tracked_paths(&paths))
    }
}

impl TableReader {
    /// Lists the data files of `snapshot_id`, as far as its manifests still exist.
    pub async fn list_snapshot_paths(
        &self,
        table: &TableState,
        snapshot_id: i64,
    ) -> Result<BTreeSet<PathHash>, TableError> {
        let manifests = load_manifest_list(&self.storage, table.find_snapshot(snapshot_id)).await;
        self.read_paths(table, ignore_unreadable(manifests)?).await
    }

    async fn read_paths(
        &self,
        table: &TableState,
        mut manifests: Vec<ManifestFile>,
    ) -> Result<BTreeSet<PathHash>, TableError> {
        manifests.retain(|manifest| !manifest.holds_deletes);
        let mut loads = stream_manifests(&self.storage, table, manifests, Vec::new());
        let mut paths = BTreeSet::new();
        while let Some(result) = loads.next().await {
            let (_, entries) = ignore_unreadable(result)?;
            paths.extend(
                entries
                    .iter()
                    .map(|entry| FileIdentity::from_entry(entry).path_hash),
            );
        }
        Ok(paths)
    }
}

/// The files of an earlier snapshot can be deleted at any time.
fn ignore_unreadable<T: Default>(result: Result<T, TableError>) -> Result<T, TableError> {
    match result {
        Err(error) if error.blocking_file().is_some() => Ok(T::default()),
        result => result,
    }
}
