//! The statistics that an audit has found to be right, which the nodes of a cluster share.
//!
//! It has no suspect files, because their extents are keys. Each node reads those for itself.

use std::collections::{BTreeMap, BTreeSet};

use lakeseek_types::FileId;
use roaring::RoaringTreemap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::FileTracker;
use super::state::TrackedDelete;

#[derive(Clone, Default, PartialEq)]
pub struct AuditProgress {
    /// By field id, the data files whose statistics of that field are right.
    pub checked_files: BTreeMap<i32, RoaringTreemap>,
    /// The `hash_tracked_delete` of each delete whose statistics, or targets, are right.
    pub checked_deletes: BTreeSet<u64>,
}

impl AuditProgress {
    pub(super) fn has_column(&self, file_id: FileId, field_id: i32) -> bool {
        (self.checked_files.get(&field_id)).is_some_and(|ids| ids.contains(file_id))
    }

    pub(super) fn add_columns(&mut self, file_id: FileId, field_ids: &BTreeSet<i32>) {
        for field_id in field_ids {
            (self.checked_files.entry(*field_id).or_default()).insert(file_id);
        }
    }

    pub fn merge_progress(&mut self, other: &Self) {
        for (field_id, file_ids) in &other.checked_files {
            *self.checked_files.entry(*field_id).or_default() |= file_ids;
        }
        self.checked_deletes.extend(&other.checked_deletes);
    }

    /// Keeps only the files of those manifests of `tracker` that have one of the ascending
    /// `manifest_digests`. After a restore of the index store, another file can have the same id.
    pub fn retain_manifests(&mut self, tracker: &FileTracker, manifest_digests: &[u64]) {
        let mut file_ids = Vec::new();
        for (id, manifest) in &tracker.manifests {
            if let Some(data) = manifest.as_data()
                && (manifest_digests.binary_search(&manifest.compute_digest(*id))).is_ok()
            {
                file_ids.extend(data.files.iter().map(|file| file.id));
            }
        }
        file_ids.sort_unstable();
        let file_ids = RoaringTreemap::from_iter(file_ids);
        for checked_ids in self.checked_files.values_mut() {
            *checked_ids &= &file_ids;
        }
        self.checked_files.retain(|_, ids| !ids.is_empty());
    }
}

impl FileTracker {
    /// Lists a hash of each data manifest with its file ids, ascending.
    pub fn list_manifest_digests(&self) -> Vec<u64> {
        let manifests = self.manifests.iter().filter(|it| it.1.as_data().is_some());
        let mut digests = Vec::from_iter(manifests.map(|(id, it)| it.compute_digest(*id)));
        digests.sort_unstable();
        digests
    }
}

/// Covers the tracked targets, which differ between the releases.
pub(super) fn hash_tracked_delete(delete: &TrackedDelete) -> u64 {
    let (path_hash, sequence_number) = delete.file.to_id();
    let hash = xxh3_64_with_seed(&sequence_number.to_le_bytes(), path_hash);
    let targets = delete.target_hashes.iter();
    targets.fold(hash, |hash, it| xxh3_64_with_seed(&it.to_le_bytes(), hash))
}
