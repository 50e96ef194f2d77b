//! The bytes that the indexes of a table have refused as overwritten.

use std::collections::{BTreeMap, BTreeSet};

use lakeseek_types::FileId;
use serde::{Deserialize, Serialize};

use super::fingerprints::iter_files;
use super::state::{FileIdentity, TrackedManifest};
use super::{FileTracker, TrackerChange};
use crate::{DataFile, FileFingerprint};

/// Pairs of one addition of a file and a content checksum. A commit that adds the path again is not
/// affected. They hold no path, and stay true, so none is ever removed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RefusedFiles(BTreeSet<(FileIdentity, u32)>);

impl RefusedFiles {
    pub fn count_files(&self) -> usize {
        self.0.len()
    }

    /// `snapshot_id` added `file`.
    pub fn insert_file(
        &mut self,
        file: &DataFile,
        snapshot_id: Option<i64>,
        content_checksum: u32,
    ) {
        (self.0).insert((FileIdentity::new(file, snapshot_id), content_checksum));
    }

    pub fn merge_files(&mut self, other: &Self) {
        self.0.extend(&other.0);
    }

    /// Returns whether any bytes of `file` were refused, which shows that it has been overwritten.
    pub fn has_file(&self, file: &DataFile, snapshot_id: Option<i64>) -> bool {
        !self.list_fingerprints(file, snapshot_id).is_empty()
    }

    /// Lists the fingerprints of the refused bytes of `file`.
    pub fn list_fingerprints(
        &self,
        file: &DataFile,
        snapshot_id: Option<i64>,
    ) -> Vec<FileFingerprint> {
        let identity = FileIdentity::new(file, snapshot_id);
        let pairs = self.0.range((identity, 0)..=(identity, u32::MAX));
        Vec::from_iter(pairs.map(|&(_, content_checksum)| FileFingerprint {
            content_checksum,
            etag_checksum: 0,
        }))
    }

    fn list_file_ids(&self, manifests: &BTreeMap<u128, TrackedManifest>) -> BTreeSet<FileId> {
        let files = iter_files(manifests).take_while(|_| !self.0.is_empty());
        let files = files.filter(|it| {
            self.0
                .contains(&(it.identity, it.fingerprint.content_checksum))
        });
        files.map(|file| file.id).collect()
    }
}

impl FileTracker {
    /// Lists the files whose fingerprints are of refused bytes.
    pub fn list_refused_ids(&self, refused_files: &RefusedFiles) -> BTreeSet<FileId> {
        refused_files.list_file_ids(&self.manifests)
    }
}

impl TrackerChange {
    /// Discards the fingerprints of refused bytes that the files `is_selected` have, so that a restored
    /// file is not compared with them. Returns the ids of those files.
    pub fn discard_refused_fingerprints(
        &mut self,
        refused_files: &RefusedFiles,
        is_selected: impl Fn(&FileId) -> bool,
    ) -> BTreeSet<FileId> {
        let mut file_ids = refused_files.list_file_ids(&self.inserted_manifests);
        file_ids.retain(is_selected);
        if !file_ids.is_empty() {
            let fingerprints = file_ids.iter().map(|id| (*id, FileFingerprint::default()));
            self.set_fingerprints(&fingerprints.collect());
        }
        file_ids
    }
}
