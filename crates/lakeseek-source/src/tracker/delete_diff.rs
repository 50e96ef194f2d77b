//! Finds the delete files that a snapshot adds and removes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;

use super::diff::DiffContext;
use super::state::{DeleteManifest, TrackedDelete, TrackedManifest};
use crate::files::hash_path;
use crate::manifest::ManifestEntry;
use crate::reader::run_concurrently;
use crate::{DeleteFile, DeleteKind, TableError, TableReader};

#[derive(Default)]
pub(super) struct DeleteDiff {
    pub new_manifests: BTreeMap<u128, Arc<DeleteManifest>>,
    /// All delete manifests of the snapshot.
    pub live_manifests: Vec<Arc<DeleteManifest>>,
    pub added: Vec<Arc<TrackedDelete>>,
    pub removed: Vec<Arc<TrackedDelete>>,
}

impl DeleteDiff {
    pub async fn compute(context: &DiffContext<'_>) -> Result<Self, TableError> {
        let DiffContext {
            tracker, reader, ..
        } = context;
        let mut previous = HashMap::new();
        for manifest in context
            .removed_manifest_ids
            .iter()
            .filter_map(|id| tracker.get_delete_manifest(*id))
        {
            previous.extend(
                manifest
                    .deletes
                    .iter()
                    .map(|delete| (delete.file.clone(), delete.clone())),
            );
        }
        let mut diff = Self::default();
        let mut unseen = Vec::new();
        for manifest in context
            .manifests
            .iter()
            .filter(|manifest| manifest.holds_deletes)
        {
            match context
                .find_tracked_manifest(manifest.id)
                .and_then(TrackedManifest::as_deletes)
            {
                Some(tracked) => diff.live_manifests.push(tracked.clone()),
                None => unseen.push(manifest.clone()),
            }
        }

        let loaded: Vec<_> = context
            .state
            .stream_manifests(&reader.storage, unseen, Vec::new())
            .try_collect()
            .await?;
        let entry_counts: Vec<_> = loaded
            .iter()
            .map(|(manifest, entries)| (manifest.id, entries.len()))
            .collect();
        let entries: Vec<_> = loaded
            .into_iter()
            .flat_map(|(_, entries)| entries)
            .collect();
        let mistargeted_paths = &context.retries.mistargeted_deletes;
        let mut unchanged = previous.clone();
        unchanged.retain(|file, _| !mistargeted_paths.contains(&file.path));
        let tracked = run_concurrently(
            entries
                .into_iter()
                .map(|entry| track_delete(reader, &unchanged, entry)),
        );
        let tracked: Vec<_> = tracked.try_collect().await?;

        let live: HashSet<_> = tracked.iter().map(|delete| &delete.file).collect();
        diff.added = tracked
            .iter()
            .filter(|delete| !unchanged.contains_key(&delete.file))
            .cloned()
            .collect();
        diff.removed = previous
            .into_values()
            .filter(|delete| !live.contains(&delete.file))
            .collect();
        let mut tracked = tracked.into_iter();
        for (id, entry_count) in entry_counts {
            let manifest = Arc::new(DeleteManifest::new(
                tracked.by_ref().take(entry_count).collect(),
            ));
            diff.live_manifests.push(manifest.clone());
            diff.new_manifests.insert(id, manifest);
        }
        Ok(diff)
    }
}

impl DeleteManifest {
    pub fn new(mut deletes: Vec<Arc<TrackedDelete>>) -> Self {
        deletes.sort_by_key(|delete| Reverse(delete.file.sequence_number));
        let by_field_ids: BTreeMap<_, _> = deletes
            .iter()
            .filter_map(|delete| Some((delete.file.equality_field_ids()?, &delete.file)))
            .collect();
        Self {
            equality_samples: by_field_ids.into_values().cloned().collect(),
            deletes,
        }
    }

    /// Iterates over the deletes that can apply to data files with `sequence_number` or a higher one.
    pub fn iter_since(&self, sequence_number: i64) -> impl Iterator<Item = &Arc<TrackedDelete>> {
        self.deletes
            .iter()
            .take_while(move |delete| delete.file.sequence_number >= sequence_number)
    }
}

async fn track_delete(
    reader: &TableReader,
    previous: &HashMap<Arc<DeleteFile>, Arc<TrackedDelete>>,
    entry: ManifestEntry,
) -> Result<Arc<TrackedDelete>, TableError> {
    let file = entry.to_delete_file();
    let file = file.expect("parse_manifest rejects data files in delete manifests");
    if let Some(tracked) = previous.get(&file) {
        return Ok(tracked.clone());
    }
    let target_hashes = match (&file.kind, entry.referenced_path) {
        (DeleteKind::Equality { .. }, _) => Default::default(),
        (_, Some(path)) => [hash_path(&path)].into(),
        // Without this read, every older file of the partition would be a candidate.
        (_, None) => match reader.load_position_file(&file).await {
            Err(error) if error.get_unreadable_file().is_some() => Default::default(),
            // No data file has this path, and no hash at all would mean unknown targets.
            Ok(positions) if positions.is_empty() => [hash_path("")].into(),
            result => result?.keys().copied().collect(),
        },
    };
    Ok(Arc::new(TrackedDelete {
        file: file.into(),
        target_hashes,
        bounds: entry.bounds,
    }))
}
