//! Removes the table's values from a tracker, so that a copy of it need not be purged.
//!
//! Only the paths and partition values of delete files hold values. Both are replaced by hashes.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;

use super::dropped_deletes::{hash_delete, hash_delete_path};
use super::state::{DeleteManifest, TrackedDelete, TrackedManifest, hash_partition};
use super::{FileTracker, PathHash};
use crate::manifest::{load_manifest_list, stream_manifests};
use crate::{DeleteFile, TableError, TableReader, TableState};

/// No store has this scheme, so such a file is unreadable.
const REDACTED_PREFIX: &str = "redacted://";

impl DeleteFile {
    pub(super) fn to_redacted(&self) -> Self {
        Self {
            path: format!("{REDACTED_PREFIX}{:016x}", hash_delete(self)).into(),
            partition_values: Bytes::copy_from_slice(&self.hash_partition().to_le_bytes()),
            ..self.clone()
        }
    }

    /// Returns the `hash_delete` of the original, or `None` if this file is not redacted.
    pub(super) fn parse_redacted_hash(&self) -> Option<PathHash> {
        PathHash::from_str_radix(self.path.strip_prefix(REDACTED_PREFIX)?, 16).ok()
    }

    pub(super) fn hash_partition(&self) -> u32 {
        match self.partition_values[..].try_into() {
            Ok(hash) if self.parse_redacted_hash().is_some() => u32::from_le_bytes(hash),
            _ => hash_partition(&self.partition_values),
        }
    }

    pub(super) fn is_in_partition(&self, partition_values: &[u8]) -> bool {
        match self.parse_redacted_hash() {
            Some(_) => self.hash_partition() == hash_partition(partition_values),
            None => self.partition_values == partition_values,
        }
    }
}

impl TrackedManifest {
    pub(super) fn replace_delete_files(&mut self, convert: impl Fn(&DeleteFile) -> DeleteFile) {
        let Self::Deletes(manifest) = self else {
            return;
        };
        let convert_delete = |delete: &Arc<TrackedDelete>| {
            Arc::new(TrackedDelete {
                file: convert(&delete.file).into(),
                target_hashes: delete.target_hashes.clone(),
                bounds: Default::default(),
            })
        };
        let samples = manifest.equality_samples.iter();
        *manifest = Arc::new(DeleteManifest {
            deletes: manifest.deletes.iter().map(convert_delete).collect(),
            equality_samples: samples.map(|file| convert(file).into()).collect(),
        });
    }
}

impl FileTracker {
    /// Restores the redacted delete files that the current snapshot of `table` has, or the tracked
    /// one, or else the oldest. The others have expired, and stay unreadable.
    pub async fn restore_redacted_files(
        &mut self,
        reader: &TableReader,
        table: &TableState,
    ) -> Result<(), TableError> {
        if (self.iter_deletes()).all(|delete| delete.file.parse_redacted_hash().is_none()) {
            return Ok(());
        }
        let tracked = (self.header.snapshot).and_then(|it| table.find_snapshot(it.snapshot_id));
        let mut files = HashMap::new();
        let earliest = tracked.or(table.iter_history().last());
        for (snapshot, is_current) in [(table.snapshot.as_ref(), true), (earliest, false)] {
            let read_files = async {
                let mut manifests = load_manifest_list(&reader.storage, snapshot).await?;
                manifests.retain(|manifest| manifest.holds_deletes);
                let mut loads = stream_manifests(&reader.storage, table, manifests, Vec::new());
                while let Some((_, entries)) = loads.try_next().await? {
                    files.extend(entries.into_iter().filter_map(|entry| {
                        let hash = hash_delete_path(&entry.file.path, &entry.delete_kind?);
                        let partition_hash = hash_partition(&entry.file.partition_values);
                        Some(((Some(hash), partition_hash), entry.file))
                    }));
                }
                Ok(())
            };
            match read_files.await {
                result if is_current => result?,
                result => reader.ignore_unreadable(result)?,
            }
        }
        let restore_file = |file: &DeleteFile| match files
            .get(&(file.parse_redacted_hash(), file.hash_partition()))
        {
            Some(original) => DeleteFile {
                path: original.path.clone(),
                partition_values: original.partition_values.clone(),
                ..file.clone()
            },
            None => file.clone(),
        };
        for manifest in self.manifests.values_mut() {
            manifest.replace_delete_files(restore_file);
        }
        Ok(())
    }
}
