//! Selects tracked files and manifests that have to be indexed again.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use lakeseek_types::FileId;

use super::FileTracker;
use super::state::{FileIdentity, TrackedManifest};
use crate::manifest::{ManifestEntry, find_partition_type};
use crate::{TableError, TableReader, TableSchema, TableState};

impl FileTracker {
    /// Returns the `max_count` lowest tracked ids within `range`, ascending.
    pub fn list_file_ids(&self, range: &Range<FileId>, max_count: usize) -> Vec<FileId> {
        let manifests = self.manifests.values().filter_map(TrackedManifest::as_data);
        let files = manifests.flat_map(|manifest| &manifest.files);
        let mut file_ids =
            Vec::from_iter(files.map(|file| file.id).filter(|id| range.contains(id)));
        if file_ids.len() > max_count {
            file_ids.select_nth_unstable(max_count);
            file_ids.truncate(max_count);
        }
        file_ids.sort_unstable();
        file_ids
    }

    /// Returns the manifests that `earlier` lacks, as a tracker that serves only for inspections.
    pub fn select_new_manifests(&self, earlier: &Self) -> Self {
        let mut tracker = self.clone();
        tracker
            .manifests
            .retain(|id, _| !earlier.manifests.contains_key(id));
        tracker
    }

    /// Iterates over the ids of the manifests that have one of the delete files at `paths`.
    pub(super) fn find_manifests_of_deletes(
        &self,
        paths: &HashSet<Arc<str>>,
    ) -> impl Iterator<Item = u128> {
        let has_delete = |manifest: &TrackedManifest| {
            let mut deletes = manifest.as_deletes().into_iter().flat_map(|it| &it.deletes);
            !paths.is_empty() && deletes.any(|delete| paths.contains(&delete.file.path))
        };
        let manifests = self.manifests.iter();
        manifests.filter_map(move |(id, manifest)| has_delete(manifest).then_some(*id))
    }

    /// Returns the tracked manifests of `state` whose partition values now read differently, for
    /// `Retries::outdated_manifest_ids`.
    pub async fn find_outdated_manifests(
        &self,
        reader: &TableReader,
        state: &TableState,
    ) -> Result<HashSet<u128>, TableError> {
        let mut outdated_ids = HashSet::new();
        if state.partition_specs.values().all(Vec::is_empty) {
            return Ok(outdated_ids);
        }
        let mut manifests = state
            .list_manifests(&reader.storage, state.snapshot.as_ref())
            .await?;
        manifests.retain(|manifest| self.manifests.contains_key(&manifest.id));
        let mut loads = state.stream_manifests(&reader.storage, manifests, Vec::new());
        while let Some((manifest, entries)) = loads.try_next().await? {
            if !self.manifests[&manifest.id].has_entries(&entries) {
                outdated_ids.insert(manifest.id);
            }
        }
        Ok(outdated_ids)
    }
}

impl TableState {
    /// Returns whether partition values, and so file identities, can be encoded differently than
    /// under the `previous` schema.
    pub fn changes_partition_types(&self, previous: &TableSchema) -> bool {
        self.partition_specs.values().flatten().any(|field| {
            find_partition_type(field, &self.schema) != find_partition_type(field, previous)
        })
    }
}

impl TrackedManifest {
    fn has_entries(&self, entries: &[ManifestEntry]) -> bool {
        match self {
            Self::Data(manifest) => entries
                .iter()
                .map(FileIdentity::from_entry)
                .all(|identity| {
                    manifest
                        .files
                        .binary_search_by_key(&identity, |file| file.identity)
                        .is_ok()
                }),
            Self::Deletes(manifest) => {
                let files = manifest.deletes.iter().map(|delete| &delete.file);
                let tracked: HashSet<_> = files
                    .map(|file| (&file.path, &file.partition_values))
                    .collect();
                entries.iter().all(|ManifestEntry { file, .. }| {
                    tracked.contains(&(&file.path, &file.partition_values))
                })
            }
        }
    }
}
