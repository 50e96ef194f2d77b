//! Iceberg's rules for which delete files apply to a data file.
//!
//! | Kind | Data file's sequence number | Scope |
//! |---|---|---|
//! | Deletion vector | At most the delete's | The referenced file |
//! | Position deletes | At most the delete's | The named files, unless a deletion vector applies |
//! | Equality deletes | Less than the delete's | The same partition, or all if the delete's spec is unpartitioned |
//!
//! The partition of a delete by position is not compared, because the path already implies it, and
//! DuckDB records the table's default spec even for a data file of an earlier spec.
//! If the names in a position delete file are unknown, it may apply to any data file that is
//! not newer.
//!
//! Bounds and null counts exclude no delete, because released writers record wrong ones.

use std::collections::HashMap;
use std::sync::Arc;

use super::state::{DataManifest, TrackedDelete};
use crate::file_identity::hash_partition;
use crate::files::hash_path;
use crate::{DataFile, DeleteKind};

#[derive(Default)]
pub(super) struct DeleteIndex<'a> {
    /// By the low half of the target's path hash.
    positional: HashMap<u64, Vec<(u128, &'a TrackedDelete)>>,
    /// Position delete files with unknown targets.
    untargeted: Vec<&'a TrackedDelete>,
    /// By partition hash, or `None` for global deletes. Sorted by descending sequence number.
    equality: HashMap<Option<u32>, Vec<&'a TrackedDelete>>,
}

impl<'a> DeleteIndex<'a> {
    pub fn new(deletes: impl IntoIterator<Item = &'a Arc<TrackedDelete>>) -> Self {
        let mut index = Self::default();
        for delete in deletes {
            let partition_hash = delete.file.hash_partition();
            if delete.file.equality_field_ids().is_some() {
                index
                    .equality
                    .entry((!delete.file.is_global).then_some(partition_hash))
                    .or_default()
                    .push(delete);
                continue;
            }
            if delete.target_hashes.is_empty() {
                index.untargeted.push(delete);
            }
            for target_hash in &delete.target_hashes {
                index
                    .positional
                    .entry(*target_hash as u64)
                    .or_default()
                    .push((*target_hash, delete));
            }
        }
        for deletes in index.equality.values_mut() {
            deletes.sort_by_key(|delete| std::cmp::Reverse(delete.file.sequence_number));
        }
        index
    }

    pub fn find_deletes(&self, file: &DataFile) -> Vec<&'a TrackedDelete> {
        let mut deletes = self.find_position_deletes(file);
        deletes.extend(self.iter_equality_deletes(file));
        deletes
    }

    pub fn has_deletes(&self, file: &DataFile) -> bool {
        self.iter_equality_deletes(file).next().is_some()
            || !self.find_position_deletes(file).is_empty()
    }

    pub fn iter_equality_deletes(
        &self,
        file: &DataFile,
    ) -> impl Iterator<Item = &'a TrackedDelete> {
        [None, Some(hash_partition(&file.partition_values))]
            .into_iter()
            .flat_map(|scope| self.iter_equality_after(scope, file.sequence_number))
            .filter(|delete| {
                delete.file.is_global || delete.file.is_in_partition(&file.partition_values)
            })
    }

    /// Includes deletion vectors.
    pub fn find_position_deletes(&self, file: &DataFile) -> Vec<&'a TrackedDelete> {
        let path_hash = hash_path(&file.path);
        let candidates = self
            .positional
            .get(&(path_hash as u64))
            .into_iter()
            .flatten();
        let mut deletes: Vec<_> = candidates
            .filter(|(target_hash, delete)| {
                *target_hash == path_hash && file.sequence_number <= delete.file.sequence_number
            })
            .map(|(_, delete)| *delete)
            .collect();
        deletes.extend(
            self.untargeted
                .iter()
                .filter(|delete| file.sequence_number <= delete.file.sequence_number),
        );
        if deletes
            .iter()
            .any(|delete| delete.file.kind != DeleteKind::Position)
        {
            deletes.retain(|delete| delete.file.kind != DeleteKind::Position);
        }
        deletes
    }

    /// Returns false only if no delete applies to any file of `manifest`.
    pub fn may_apply_to(&self, manifest: &DataManifest) -> bool {
        let partition_hashes = &manifest.partition_hashes;
        let mut scopes = partition_hashes.iter().copied().map(Some).chain([None]);
        if !self.equality.is_empty()
            && scopes.any(|scope| {
                self.iter_equality_after(scope, manifest.min_sequence_number)
                    .next()
                    .is_some()
            })
        {
            return true;
        }
        if self
            .untargeted
            .iter()
            .any(|delete| delete.file.sequence_number >= manifest.min_sequence_number)
        {
            return true;
        }
        if self.positional.is_empty() {
            return false;
        }
        let files = &manifest.files;
        if self.positional.len() < files.len() {
            self.positional.keys().any(|hash| {
                files
                    .binary_search_by_key(hash, |file| file.identity.path_hash)
                    .is_ok()
            })
        } else {
            files
                .iter()
                .any(|file| self.positional.contains_key(&file.identity.path_hash))
        }
    }

    fn iter_equality_after(
        &self,
        scope: Option<u32>,
        sequence_number: i64,
    ) -> impl Iterator<Item = &'a TrackedDelete> {
        let deletes = self.equality.get(&scope).into_iter().flatten().copied();
        deletes.take_while(move |delete| delete.file.sequence_number > sequence_number)
    }
}
