//! Converts the tracker of an index of release 0.3.2 to the files of a ledger.

use std::collections::HashMap;
use std::sync::Arc;

use futures::TryStreamExt;

use super::FileTracker;
use super::state::{FileIdentity, TrackedDelete, TrackedManifest};
use crate::file_identity::FileEntry;
use crate::{DeleteFile, PathHash, Snapshot, TableError, TableReader, TableState};

/// A delete file with the path hash of its only target, if that is known.
pub type ListedDelete = (Arc<DeleteFile>, Option<PathHash>);

/// The files of the snapshot that release 0.3.2 served, by the id of their manifest.
#[derive(Default)]
pub struct ServedFiles {
    pub data_groups: Vec<(u128, Vec<FileEntry>)>,
    pub delete_groups: Vec<(u128, Vec<ListedDelete>)>,
}

impl FileTracker {
    /// Returns `None` unless this tracker has all files of `snapshot_id`.
    ///
    /// A tracker has no sequence number for a single file, so those come from the newest and the
    /// oldest retained snapshot. A file that both lack gets the lowest one of its manifest, to which
    /// more deletes apply.
    pub async fn convert_to_served_files(
        &self,
        reader: &TableReader,
        table: &TableState,
        snapshot_id: Option<i64>,
    ) -> Result<Option<ServedFiles>, TableError> {
        let tracked_id = self.header.snapshot.map(|snapshot| snapshot.snapshot_id);
        if tracked_id != snapshot_id || self.is_reconstructed() {
            return Ok(None);
        }
        let mut known_entries = HashMap::new();
        read_entries(reader, table, table.snapshot.as_ref(), &mut known_entries).await?;
        match read_entries(reader, table, table.ancestors.last(), &mut known_entries).await {
            Err(error) if error.get_unreadable_file().is_some() => {}
            result => result?,
        }
        let mut served = ServedFiles::default();
        for (id, manifest) in &self.manifests {
            match manifest {
                TrackedManifest::Data(manifest) => {
                    let entries = manifest.files.iter().map(|file| {
                        known_entries
                            .get(&file.identity)
                            .copied()
                            .unwrap_or(FileEntry {
                                path_hash: file.identity.path_hash,
                                sequence_number: manifest.min_sequence_number,
                                partition_hash: 0,
                            })
                    });
                    served.data_groups.push((*id, entries.collect()));
                }
                TrackedManifest::Deletes(manifest) => {
                    let deletes = manifest.deletes.iter();
                    let deletes = deletes.map(|it| (it.file.clone(), find_only_target(it)));
                    served.delete_groups.push((*id, deletes.collect()));
                }
            }
        }
        Ok(Some(served))
    }
}

/// Adds the data files that `snapshot` has or has removed to `known_entries`.
async fn read_entries(
    reader: &TableReader,
    table: &TableState,
    snapshot: Option<&Snapshot>,
    known_entries: &mut HashMap<FileIdentity, FileEntry>,
) -> Result<(), TableError> {
    let mut manifests = table.list_manifests(&reader.storage, snapshot).await?;
    manifests.retain(|manifest| !manifest.holds_deletes);
    for manifest in &mut manifests {
        manifest.includes_removed_entries = true;
    }
    let mut loads = table.stream_manifests(&reader.storage, manifests, Vec::new());
    while let Some((_, entries)) = loads.try_next().await? {
        for entry in entries {
            known_entries.insert(
                FileIdentity::from_entry(&entry),
                FileEntry::from_data(&entry.file),
            );
        }
    }
    Ok(())
}

fn find_only_target(delete: &TrackedDelete) -> Option<PathHash> {
    match delete.target_hashes[..] {
        [hash] => Some(hash as PathHash),
        _ => None,
    }
}
