//! Finds the ids of files that move from a removed manifest to a new one.

use std::sync::Arc;

use hashbrown::HashTable;
use lakeseek_types::FileId;

use super::state::{DataManifest, FileIdentity, TrackedFile};

/// The files of removed manifests that no new manifest has listed yet.
pub(super) struct UnmatchedFiles<'a> {
    files: ConcatenatedFiles<'a>,
    /// Indexes into `files`: 4 bytes instead of a copy of 24, for rewrites of all manifests.
    indexes: HashTable<u32>,
}

impl<'a> UnmatchedFiles<'a> {
    pub fn new(manifests: impl Iterator<Item = &'a Arc<DataManifest>>) -> Self {
        let mut files = ConcatenatedFiles(Vec::new());
        let mut file_count = 0;
        for manifest in manifests {
            files.0.push((file_count, &manifest.files));
            file_count += manifest.files.len();
        }
        let mut indexes = HashTable::with_capacity(file_count);
        let hash_index = |index: &u32| files.get_file(*index).identity.attribute_hash;
        for index in 0..u32::try_from(file_count).expect("a table has fewer than 2^32 files") {
            indexes.insert_unique(hash_index(&index), index, hash_index);
        }
        Self { files, indexes }
    }

    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    pub fn take_file(&mut self, identity: FileIdentity) -> Option<TrackedFile> {
        let is_match = |index: &u32| self.files.get_file(*index).identity == identity;
        let (index, _) = self
            .indexes
            .find_entry(identity.attribute_hash, is_match)
            .ok()?
            .remove();
        Some(self.files.get_file(index))
    }

    pub fn into_file_ids(self) -> Vec<FileId> {
        self.indexes
            .into_iter()
            .map(|index| self.files.get_file(index).id)
            .collect()
    }
}

/// The files of several manifests, each with the index of its first file.
struct ConcatenatedFiles<'a>(Vec<(usize, &'a [TrackedFile])>);

impl ConcatenatedFiles<'_> {
    fn get_file(&self, index: u32) -> TrackedFile {
        let index = index as usize;
        let (start, files) = self.0[self.0.partition_point(|(start, _)| *start <= index) - 1];
        files[index - start]
    }
}
