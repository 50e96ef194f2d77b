//! Tracks which files an index holds, and turns a new snapshot into indexing tasks.
//!
//! The tracker remembers the files of each manifest, so a diff reads only the new snapshot's
//! manifest list, the manifests that it has not seen, and those whose files a changed delete can
//! affect. It never needs an older snapshot or manifest, so expiry cannot break it.
//!
//! The invariant between diffs: for each tracked data file, the index holds exactly the rows that
//! no tracked delete file removes. The caller keeps the tasks that failed, and passes them to a
//! later diff as `Retries`.

mod audit_progress;
mod data_diff;
mod delete_diff;
mod delete_index;
mod diff;
mod encoding;
mod fingerprints;
mod guessed_values;
mod inspection;
mod listing;
mod reconstruction;
mod refused_files;
mod reindexing;
mod removed;
mod retained;
mod served_files;
mod state;
mod statistics_audit;
mod unmatched;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use audit_progress::AuditProgress;
pub use diff::{DiffOptions, Retries, TableChange};
pub use inspection::{InspectedFile, Inspection, InspectionCause};
pub use listing::{BoundColumns, FileLister, LiveFile, plan_scan, visit_files};
pub use reconstruction::IndexedFiles;
pub use refused_files::RefusedFiles;
use serde::{Deserialize, Serialize};
pub use served_files::{ListedDelete, ServedFiles};
use state::{DataManifest, DeleteManifest, TrackedDelete, TrackedManifest};
pub use statistics_audit::{AuditedVersion, StatisticsAudit};

use crate::{DeleteFile, SnapshotPosition, TableError};

/// The files that an index holds: 32 bytes for each data file. Clones share them.
#[derive(Clone, Default)]
pub struct FileTracker {
    header: TrackerHeader,
    /// By `ManifestFile::id`.
    manifests: BTreeMap<u128, TrackedManifest>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct TrackerHeader {
    /// The sum of the manifests' digests, which identifies the tracked files and their ids.
    digest: u64,
    /// The snapshot of the last complete change.
    snapshot: Option<SnapshotPosition>,
}

/// The difference between two tracker states. Its size is that of the changed manifests.
#[derive(Clone)]
pub struct TrackerChange {
    base_digest: u64,
    header: TrackerHeader,
    removed_manifest_ids: Vec<u128>,
    /// New manifests, and those in which a file got a new id.
    inserted_manifests: BTreeMap<u128, TrackedManifest>,
}

/// Sums over the tracked files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableTotals {
    pub data_file_count: u64,
    pub delete_file_count: u64,
    /// Of the data files.
    pub size_bytes: u64,
    /// Before deletes.
    pub record_count: u64,
}

impl FileTracker {
    /// Fails, and changes nothing, if `change` was not computed from a tracker with these files.
    pub fn apply(&mut self, change: &TrackerChange) -> Result<(), TableError> {
        if change.base_digest != self.header.digest {
            let reason = format!(
                "the change applies to state {:016x}, not {:016x}",
                change.base_digest, self.header.digest
            );
            return Err(TableError::InvalidTrackerState { reason });
        }
        for id in &change.removed_manifest_ids {
            self.manifests.remove(id);
        }
        self.manifests.extend(change.inserted_manifests.clone());
        self.header = change.header;
        Ok(())
    }

    /// Returns the snapshot of the last complete change.
    pub fn get_snapshot(&self) -> Option<SnapshotPosition> {
        self.header.snapshot
    }

    /// Returns whether the tracked manifests are those with the distinct `manifest_ids`.
    pub fn has_manifests(&self, mut manifest_ids: impl ExactSizeIterator<Item = u128>) -> bool {
        manifest_ids.len() == self.manifests.len()
            && manifest_ids.all(|id| self.manifests.contains_key(&id))
    }

    pub fn count_manifests(&self) -> usize {
        self.manifests.len()
    }

    /// Returns whether `reconstruct` made this tracker, which can then lack live files.
    pub fn is_reconstructed(&self) -> bool {
        self.manifests.contains_key(&0)
    }

    /// Iterates over the tracked position delete files and deletion vectors.
    pub fn iter_position_deletes(&self) -> impl Iterator<Item = &Arc<DeleteFile>> {
        let files = self.iter_deletes().map(|delete| &delete.file);
        files.filter(|file| file.equality_field_ids().is_none())
    }

    fn iter_deletes(&self) -> impl Iterator<Item = &Arc<TrackedDelete>> {
        let manifests = self.manifests.values().filter_map(|one| one.as_deletes());
        manifests.flat_map(|manifest| &manifest.deletes)
    }

    pub fn has_delete_file(&self, file: &DeleteFile) -> bool {
        self.manifests
            .values()
            .filter_map(TrackedManifest::as_deletes)
            .flat_map(|manifest| manifest.iter_since(file.sequence_number))
            .any(|delete| *delete.file == *file)
    }

    pub fn get_totals(&self) -> TableTotals {
        let mut totals = TableTotals::default();
        for manifest in self.manifests.values() {
            match manifest {
                TrackedManifest::Data(manifest) => {
                    totals.data_file_count += manifest.files.len() as u64;
                    totals.size_bytes = totals.size_bytes.saturating_add(manifest.size_bytes);
                    totals.record_count = totals.record_count.saturating_add(manifest.record_count);
                }
                TrackedManifest::Deletes(manifest) => {
                    totals.delete_file_count += manifest.deletes.len() as u64
                }
            }
        }
        totals
    }

    fn build_change(
        &self,
        mut removed_manifest_ids: Vec<u128>,
        inserted_manifests: BTreeMap<u128, TrackedManifest>,
        snapshot: Option<SnapshotPosition>,
    ) -> TrackerChange {
        let mut digest = self.header.digest;
        removed_manifest_ids.retain(|id| !inserted_manifests.contains_key(id));
        for id in removed_manifest_ids.iter().chain(inserted_manifests.keys()) {
            let compute_digest = |manifests: &BTreeMap<_, TrackedManifest>| {
                manifests
                    .get(id)
                    .map_or(0, |manifest| manifest.compute_digest(*id))
            };
            digest = digest
                .wrapping_sub(compute_digest(&self.manifests))
                .wrapping_add(compute_digest(&inserted_manifests));
        }
        TrackerChange {
            base_digest: self.header.digest,
            header: TrackerHeader { digest, snapshot },
            removed_manifest_ids,
            inserted_manifests,
        }
    }

    fn get_data_manifest(&self, id: u128) -> Option<&Arc<DataManifest>> {
        self.manifests.get(&id)?.as_data()
    }

    fn get_delete_manifest(&self, id: u128) -> Option<&Arc<DeleteManifest>> {
        self.manifests.get(&id)?.as_deletes()
    }
}
