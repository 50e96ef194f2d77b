//! Reconstructs a lost tracker from the table's manifests and the index's file records.

use std::collections::{BTreeMap, HashMap};

use futures::TryStreamExt;
use lakeseek_types::{FileId, FileRecord, KeySpec};
use roaring::RoaringTreemap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::delete_diff::DeleteDiff;
use super::state::{DataManifest, FileIdentity, TrackedFile, TrackedManifest};
use super::{DiffOptions, FileTracker};
use crate::files::hash_path;
use crate::{TableError, TableReader, TableState};

/// The ids that an index has given to files.
pub struct IndexedFiles {
    /// The ids whose file record has not been added.
    unknown_ids: RoaringTreemap,
    ids_by_file: HashMap<u128, SmallVec<[FileId; 1]>>,
}

impl IndexedFiles {
    /// `file_ids` are all ids that the lost tracker had.
    pub fn new(file_ids: RoaringTreemap) -> Self {
        Self {
            unknown_ids: file_ids,
            ids_by_file: HashMap::new(),
        }
    }

    pub fn add_record(&mut self, file: &FileRecord) {
        if self.unknown_ids.remove(file.file_id) {
            let hash = hash_file(&file.path, file.sequence_number, &file.partition_values);
            self.ids_by_file.entry(hash).or_default().push(file.file_id);
        }
    }

    /// Adds ids whose records must not be used.
    pub fn add_unknown_ids(&mut self, file_ids: impl IntoIterator<Item = FileId>) {
        self.unknown_ids.extend(file_ids);
    }

    pub fn is_complete(&self) -> bool {
        self.unknown_ids.is_empty()
    }
}

fn hash_file(path: &str, sequence_number: i64, partition_values: &[u8]) -> u128 {
    hash_path(path) ^ xxh3_128_with_seed(partition_values, sequence_number.cast_unsigned())
}

impl FileTracker {
    /// Returns a tracker of `snapshot_id`, or `None` if that has expired. Its next diff removes the
    /// ids that match no file, and adds the files that match no id.
    pub async fn reconstruct(
        reader: &TableReader,
        table: &TableState,
        snapshot_id: i64,
        mut indexed: IndexedFiles,
    ) -> Result<Option<Self>, TableError> {
        let Some(snapshot) = table.find_snapshot(snapshot_id) else {
            return Ok(None);
        };
        let (mut tracker, state) = (Self::default(), table.at_snapshot(snapshot));
        let options = DiffOptions {
            key: KeySpec::default(),
            next_file_id: 0,
            max_new_file_count: 0,
        };
        let context = tracker.load_context(reader, &state, options).await?;
        let deletes = DeleteDiff::compute(&context).await?.new_manifests;
        let mut manifests: BTreeMap<_, _> = deletes
            .into_iter()
            .map(|(id, manifest)| (id, TrackedManifest::Deletes(manifest)))
            .collect();
        let mut data_manifests = context.manifests;
        data_manifests.retain(|manifest| !manifest.holds_deletes);
        let mut loads = state.stream_manifests(&reader.storage, data_manifests, Vec::new());
        while let Some((manifest, entries)) = loads.try_next().await? {
            let files = Vec::from_iter(entries.iter().filter_map(|entry| {
                let file = &entry.file;
                let hash = hash_file(&file.path, file.sequence_number, &file.partition_values);
                let id = indexed.ids_by_file.get_mut(&hash)?.pop()?;
                Some(TrackedFile::new(FileIdentity::from_entry(entry), id))
            }));
            // Under an id that the table does not list, a manifest counts as rewritten.
            let id = if files.len() == entries.len() {
                manifest.id
            } else {
                !manifest.id
            };
            manifests.insert(
                id,
                TrackedManifest::Data(DataManifest::new(&entries, files).into()),
            );
        }
        let unmatched_ids = indexed
            .ids_by_file
            .into_values()
            .flatten()
            .chain(indexed.unknown_ids);
        let build_placeholder = |id| {
            let identity = FileIdentity {
                path_hash: 0,
                attribute_hash: xxh3_128_with_seed(&[], id) as u64,
            };
            TrackedFile::new(identity, id)
        };
        let placeholders = DataManifest::new(&[], unmatched_ids.map(build_placeholder).collect());
        manifests.insert(0, TrackedManifest::Data(placeholders.into()));
        let change = tracker.build_change(Vec::new(), manifests, Some(snapshot.to_position()));
        tracker.apply(&change)?;
        Ok(Some(tracker))
    }
}
