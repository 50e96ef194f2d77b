//! Remembers the bytes that each file had when it was indexed.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use lakeseek_types::FileId;
use roaring::RoaringTreemap;

use super::state::{FileIdentity, TrackedFile, TrackedManifest};
use super::{FileTracker, TrackerChange};
use crate::{DataFile, FileFingerprint};

impl FileTracker {
    /// Omits the files whose bytes are unknown.
    pub fn find_fingerprints(
        &self,
        file_ids: &RoaringTreemap,
    ) -> BTreeMap<FileId, FileFingerprint> {
        find_fingerprints(&self.manifests, file_ids)
    }

    /// Like [`Self::find_fingerprints`], by path. Each of `files` has the snapshot that added it.
    pub fn find_live_fingerprints<'a>(
        &self,
        files: impl Iterator<Item = (&'a DataFile, Option<i64>)>,
    ) -> HashMap<Arc<str>, FileFingerprint> {
        let paths: HashMap<_, _> = files
            .map(|(file, snapshot_id)| (FileIdentity::new(file, snapshot_id), &file.path))
            .collect();
        iter_files(&self.manifests)
            .filter(|file| file.has_fingerprint())
            .filter_map(|file| Some((Arc::clone(paths.get(&file.identity)?), file.fingerprint)))
            .collect()
    }
}

impl TrackerChange {
    /// Like [`FileTracker::find_fingerprints`], but searches only the manifests that this change
    /// writes, which have all of its new ids.
    pub fn find_fingerprints(
        &self,
        file_ids: &RoaringTreemap,
    ) -> BTreeMap<FileId, FileFingerprint> {
        find_fingerprints(&self.inserted_manifests, file_ids)
    }

    /// Makes the change rewrite the manifests of `tracker` that have any of `file_ids`.
    pub fn include_files(&mut self, tracker: &FileTracker, file_ids: &RoaringTreemap) {
        for (id, manifest) in tracker
            .manifests
            .iter()
            .take_while(|_| !file_ids.is_empty())
        {
            let mut files = manifest.as_data().into_iter().flat_map(|it| &it.files);
            if files.any(|file| file_ids.contains(file.id))
                && !self.removed_manifest_ids.contains(id)
            {
                self.inserted_manifests
                    .entry(*id)
                    .or_insert_with(|| manifest.clone());
            }
        }
    }

    /// Gives the files `file_ids` the fingerprints that they have in `tracker`, which is that of
    /// another generation or index, unless they have one.
    pub fn inherit_fingerprints(&mut self, tracker: &FileTracker, file_ids: &Range<FileId>) {
        let mut ids_by_identity = HashMap::<_, Vec<_>>::new();
        let files = iter_files(&self.inserted_manifests);
        for file in files.filter(|it| file_ids.contains(&it.id) && !it.has_fingerprint()) {
            let ids = ids_by_identity.entry(file.identity).or_default();
            ids.push(file.id);
        }
        if ids_by_identity.is_empty() {
            return;
        }
        let mut fingerprints = BTreeMap::new();
        for file in iter_files(&tracker.manifests).filter(|it| it.has_fingerprint()) {
            let ids = ids_by_identity.get(&file.identity).into_iter().flatten();
            fingerprints.extend(ids.map(|id| (*id, file.fingerprint)));
        }
        self.set_fingerprints(&fingerprints);
    }

    /// Records the fingerprints of files in the manifests that this change writes.
    pub fn set_fingerprints(&mut self, fingerprints: &BTreeMap<FileId, FileFingerprint>) {
        for manifest in self.inserted_manifests.values_mut() {
            let TrackedManifest::Data(manifest) = manifest else {
                continue;
            };
            for file in &mut Arc::make_mut(manifest).files {
                file.fingerprint = *fingerprints.get(&file.id).unwrap_or(&file.fingerprint);
            }
        }
    }
}

impl TrackedFile {
    fn has_fingerprint(&self) -> bool {
        self.fingerprint != FileFingerprint::default()
    }
}

fn find_fingerprints(
    manifests: &BTreeMap<u128, TrackedManifest>,
    file_ids: &RoaringTreemap,
) -> BTreeMap<FileId, FileFingerprint> {
    if file_ids.is_empty() {
        return BTreeMap::new();
    }
    // A test of the low bits spares nearly all of a large table's files the slower search.
    let mut has_low_bits = vec![false; 1 << u16::BITS];
    for file_id in file_ids {
        has_low_bits[usize::from(file_id as u16)] = true;
    }
    iter_files(manifests)
        .filter(|file| has_low_bits[usize::from(file.id as u16)])
        .filter(|file| file.has_fingerprint() && file_ids.contains(file.id))
        .map(|file| (file.id, file.fingerprint))
        .collect()
}

pub(super) fn iter_files(
    manifests: &BTreeMap<u128, TrackedManifest>,
) -> impl Iterator<Item = &TrackedFile> {
    let manifests = manifests.values().filter_map(TrackedManifest::as_data);
    manifests.flat_map(|manifest| &manifest.files)
}
