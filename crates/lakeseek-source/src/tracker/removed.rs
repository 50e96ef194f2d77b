//! Finds the paths of tracked files, which the tracker does not keep.

use futures::TryStreamExt;
use lakeseek_types::FileId;

use super::FileTracker;
use super::delete_index::DeleteIndex;
use super::state::{FileIdentity, TrackedManifest};
use crate::{DataFile, TableError, TableReader, TableState};

impl FileTracker {
    /// Returns whether a tracked delete file may apply to one of `files`.
    pub fn has_deletes_of<'a>(&self, mut files: impl Iterator<Item = &'a DataFile>) -> bool {
        let manifests = self
            .manifests
            .values()
            .filter_map(TrackedManifest::as_deletes);
        let index = DeleteIndex::new(manifests.flat_map(|manifest| &manifest.deletes));
        files.any(|file| !index.find_deletes(file).is_empty())
    }

    /// Returns the files with the ascending `file_ids`, from the manifests of the tracked snapshot.
    /// Returns `None` if `state` no longer has that snapshot, or if the snapshot lacks one of them.
    pub async fn find_files(
        &self,
        reader: &TableReader,
        state: &TableState,
        file_ids: &[FileId],
    ) -> Result<Option<Vec<(FileId, DataFile)>>, TableError> {
        let tracked = self.header.snapshot;
        let Some(snapshot) = tracked.and_then(|tracked| state.find_snapshot(tracked.snapshot_id))
        else {
            return Ok(None);
        };
        let list_selected = |manifest_id| {
            let manifest = self.get_data_manifest(manifest_id);
            let files = manifest.into_iter().flat_map(|manifest| &manifest.files);
            files.filter(|file| file_ids.binary_search(&file.id).is_ok())
        };
        let search = async {
            let mut manifests = state
                .list_manifests(&reader.storage, Some(snapshot))
                .await?;
            manifests.retain(|manifest| list_selected(manifest.id).next().is_some());
            let mut loads = state.stream_manifests(&reader.storage, manifests, Vec::new());
            let mut files = Vec::with_capacity(file_ids.len());
            while let Some((manifest, mut entries)) = loads.try_next().await? {
                entries.sort_by_cached_key(FileIdentity::from_entry);
                for file in list_selected(manifest.id) {
                    let found =
                        entries.binary_search_by_key(&file.identity, FileIdentity::from_entry);
                    files.extend(found.map(|index| (file.id, entries[index].file.clone())));
                }
            }
            Ok::<_, TableError>(files)
        };
        match search.await {
            Err(error) if error.get_unreadable_file().is_some() => Ok(None),
            files => Ok(Some(files?).filter(|files| files.len() == file_ids.len())),
        }
    }
}
