//! Remembers replaced position deletes while a remaining delete of their data file is unreadable.
//!
//! They are tracked as a manifest that no snapshot lists. So every diff finds them dropped again,
//! and repeats their comparison.

use std::collections::HashMap;
use std::sync::Arc;

use super::FileTracker;
use super::state::{DeleteManifest, TrackedDelete};
use crate::files::hash_path;
use crate::{DataFile, DeleteFile};

pub(super) const DEFERRED_MANIFEST_ID: u128 = 1;

/// The `hash_path` of each data file whose comparison is deferred, by delete.
#[derive(Default)]
pub(super) struct DeferredDeletes(HashMap<DeleteFile, Vec<u128>>);

impl DeferredDeletes {
    pub fn add_deletes(&mut self, file: &DataFile, deletes: &[Arc<DeleteFile>]) {
        for delete in deletes {
            let deferred = DeleteFile {
                is_global: true,
                ..DeleteFile::clone(delete)
            };
            (self.0.entry(deferred).or_default()).push(hash_path(&file.path));
        }
    }

    pub fn inherit_deletes(&mut self, tracker: &FileTracker) {
        for delete in tracker.get_deferred_deletes() {
            let target_hashes = self.0.entry(DeleteFile::clone(&delete.file)).or_default();
            target_hashes.extend(&delete.target_hashes);
        }
    }

    pub fn into_manifest(self) -> Option<(u128, Arc<DeleteManifest>)> {
        let deletes = Vec::from_iter(self.0.into_iter().map(|(file, mut target_hashes)| {
            target_hashes.sort_unstable();
            target_hashes.dedup();
            Arc::new(TrackedDelete {
                file: file.into(),
                target_hashes: target_hashes.into(),
                bounds: Default::default(),
            })
        }));
        (!deletes.is_empty()).then(|| (DEFERRED_MANIFEST_ID, DeleteManifest::new(deletes).into()))
    }
}

impl DeleteFile {
    /// No position delete of a snapshot has `is_global`, so none equals a deferred one.
    pub(super) fn is_deferred(&self) -> bool {
        self.is_global && self.equality_field_ids().is_none()
    }
}

impl FileTracker {
    pub(super) fn get_deferred_deletes(&self) -> &[Arc<TrackedDelete>] {
        (self.get_delete_manifest(DEFERRED_MANIFEST_ID)).map_or(&[], |manifest| &manifest.deletes)
    }
}
