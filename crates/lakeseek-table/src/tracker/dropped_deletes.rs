//! Finds the deletes that a commit has dropped although they still remove rows of live data files.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::delete_diff::DeleteDiff;
use super::delete_index::DeleteIndex;
use super::paths::ignore_unreadable;
use super::retained::{list_files, subtract_deletes};
use super::rollback::build_diff_options;
use super::state::{DataManifest, FileIdentity, TrackedDelete, TrackedFile};
use super::{FileTracker, PathHash, RestoredFile};
use crate::manifest::stream_manifests;
use crate::reader::run_concurrently;
use crate::{DeleteFile, DeleteKind, FileScan, TableError, TableReader, TableState};

impl FileTracker {
    /// Lists the hashes of this tracker's deletes whose rows return in `next`, or returned in an
    /// earlier snapshot of a file that a later commit may have rewritten.
    ///
    /// `is_successor` says that no diff led from `next` to this tracker, so that equal file ids prove
    /// that no row returns. For `requires_proof`, see [`Self::restores_rows`].
    pub async fn find_dropped_deletes(
        &self,
        reader: &TableReader,
        table: &TableState,
        next: &Self,
        is_successor: bool,
        requires_proof: bool,
    ) -> Result<BTreeSet<PathHash>, TableError> {
        let [own, other] = [(self, next), (next, self)].map(|(own, other)| {
            let manifests = own.manifests.iter();
            let changed = manifests.filter(|(id, _)| !other.manifests.contains_key(id));
            let manifests = changed.filter_map(|(_, manifest)| manifest.as_deletes());
            Vec::from_iter(manifests.flat_map(|manifest| &manifest.deletes))
        });
        let [own_files, other_files] = [&own, &other]
            .map(|deletes| HashSet::<_>::from_iter(deletes.iter().map(|delete| &delete.file)));
        let removed = (own.iter().copied()).filter(|delete| !other_files.contains(&delete.file));
        // A deletion vector disables the position delete files of its data file.
        let added_vectors = (other.iter().copied())
            .filter(|delete| is_vector(&delete.file) && !own_files.contains(&delete.file));
        let changed = Vec::from_iter(removed.chain(added_vectors));
        if changed.is_empty() {
            return Ok(BTreeSet::new());
        }
        let changed = DeleteIndex::new(changed);
        let [own_files, next_files] = [self, next].map(|tracker| {
            let manifests = tracker.manifests.values().filter_map(|one| one.as_data());
            let affected = manifests.filter(|manifest| changed.may_apply_to(manifest));
            let mut files = Vec::from_iter(affected.flat_map(|manifest| &manifest.files));
            files.sort_unstable();
            files
        });
        let mut identities = HashSet::new();
        let adds_files = !self.compare_paths(next).added.is_empty();
        for file in own_files {
            let found = next_files.binary_search_by_key(&file.identity, |other| other.identity);
            if found.map_or(adds_files, |index| {
                !is_successor || next_files[index].id != file.id
            }) {
                identities.insert(file.identity);
            }
        }
        if identities.is_empty() {
            return Ok(BTreeSet::new());
        }
        let mut search = DroppedDeleteSearch {
            tracker: self,
            reader,
            requires_proof,
            previous: DeleteIndex::new(self.iter_deletes()),
            identities,
            hashes: BTreeSet::new(),
        };
        let [first_number, last_number] = [self, next].map(Self::get_sequence_number);
        let numbers = first_number + 1..last_number;
        let earlier_commits = Vec::from_iter(
            (table.iter_history()).filter(|commit| numbers.contains(&commit.sequence_number)),
        );
        let mut child =
            (next.header.snapshot).and_then(|last| table.find_snapshot(last.snapshot_id));
        let is_searched = match child {
            Some(last) => search.search_snapshot(&table.at_snapshot(last)).await?,
            None => false,
        };
        if !is_searched {
            // The snapshot of `next` has expired. A file that has left the table since then has
            // no manifest entry any more, so only the tracked deletes show what applied to it.
            search.search_snapshot(table).await?;
            let is_open = |file: &&TrackedFile| search.identities.contains(&file.identity);
            if next_files.iter().any(is_open) {
                let removed = own.iter().filter(|one| !other_files.contains(&one.file));
                search
                    .hashes
                    .extend(removed.map(|one| hash_delete(&one.file)));
            }
        }
        // Only a commit that is not an append ends the life of a file.
        for commit in earlier_commits {
            if child.replace(commit).is_some_and(|child| !child.is_append)
                && !search.identities.is_empty()
            {
                search.search_snapshot(&table.at_snapshot(commit)).await?;
            }
        }
        Ok(search.hashes)
    }

    /// Returns whether `file.dropped_deletes` remove a row that the deletes of `file.scan` do not.
    ///
    /// If one of them is unreadable, only a deletion vector or a rewritten position delete file,
    /// which keeps an old sequence number, replaces deletes by position. Without `requires_proof`,
    /// every new position delete file does.
    pub(super) async fn restores_rows(
        &self,
        reader: &TableReader,
        table: &TableState,
        file: &RestoredFile,
        requires_proof: bool,
    ) -> Result<bool, TableError> {
        let (schema, dropped) = (&table.schema, &file.dropped_deletes);
        let compare = async {
            let scan = FileScan {
                file: file.scan.file.clone(),
                deletes: dropped.clone(),
            };
            let positions = reader.load_deleted_positions(schema, &scan).await?;
            Ok::<_, TableError>(
                !positions.is_empty()
                    && !positions
                        .is_subset(&reader.load_deleted_positions(schema, &file.scan).await?),
            )
        };
        match Box::pin(compare).await {
            Err(error) if error.get_unreadable_file().is_some() => {}
            result => return result,
        }
        let replaces = |new: &DeleteFile, old: &DeleteFile| match (&new.kind, &old.kind) {
            (DeleteKind::Equality { .. }, _) | (_, DeleteKind::Equality { .. }) => false,
            (DeleteKind::Vector { .. }, _) => {
                !is_vector(old) || new.record_count >= old.record_count
            }
            _ => {
                !requires_proof
                    || (old.sequence_number..=self.get_sequence_number())
                        .contains(&new.sequence_number)
            }
        };
        Ok(!dropped.iter().all(|old| {
            (file.scan.deletes.iter()).any(|new| replaces(new, old) && !self.has_delete_file(new))
        }))
    }

    pub(super) fn iter_deletes(&self) -> impl Iterator<Item = &Arc<TrackedDelete>> {
        let manifests = self.manifests.values().filter_map(|one| one.as_deletes());
        manifests.flat_map(|manifest| &manifest.deletes)
    }

    fn get_sequence_number(&self) -> i64 {
        (self.header.snapshot).map_or(0, |snapshot| snapshot.sequence_number)
    }
}

fn is_vector(file: &DeleteFile) -> bool {
    matches!(file.kind, DeleteKind::Vector { .. })
}

/// Distinguishes the deletion vectors of one file.
pub(super) fn hash_delete(file: &DeleteFile) -> PathHash {
    (file.parse_redacted_hash()).unwrap_or_else(|| hash_delete_path(&file.path, &file.kind))
}

pub(super) fn hash_delete_path(path: &str, kind: &DeleteKind) -> PathHash {
    let seed = match *kind {
        DeleteKind::Vector { offset, .. } => offset,
        _ => 0,
    };
    xxh3_64_with_seed(path.as_bytes(), seed)
}

struct DroppedDeleteSearch<'a> {
    tracker: &'a FileTracker,
    reader: &'a TableReader,
    requires_proof: bool,
    /// The deletes of `tracker`.
    previous: DeleteIndex<'a>,
    /// The tracked files that may have lost a delete, and that no searched snapshot has.
    identities: HashSet<FileIdentity>,
    hashes: BTreeSet<PathHash>,
}

impl DroppedDeleteSearch<'_> {
    /// Call it for newer snapshots first. Returns false if a manifest of `state` is unreadable.
    async fn search_snapshot(&mut self, state: &TableState) -> Result<bool, TableError> {
        ignore_unreadable(Box::pin(self.search_manifests(state)).await.map(|()| true))
    }

    async fn search_manifests(&mut self, state: &TableState) -> Result<(), TableError> {
        let (tracker, reader, requires_proof) = (self.tracker, self.reader, self.requires_proof);
        let context = (tracker.load_context(reader, state, build_diff_options(0, 0), None)).await?;
        let deletes = DeleteDiff::compute(&context).await?;
        if deletes.removed.is_empty() && !deletes.added.iter().any(|one| is_vector(&one.file)) {
            self.identities.clear();
            return Ok(());
        }
        let live_manifests = deletes.live_manifests.iter();
        let current = DeleteIndex::new(live_manifests.flat_map(|manifest| &manifest.deletes));
        let has_open_file = |manifest: &Arc<DataManifest>| {
            (manifest.files.iter()).any(|file| self.identities.contains(&file.identity))
        };
        let mut manifests = context.manifests;
        manifests.retain(|manifest| {
            !manifest.holds_deletes
                && tracker
                    .get_data_manifest(manifest.id)
                    .is_none_or(has_open_file)
        });
        let mut loads = stream_manifests(&reader.storage, state, manifests, Vec::new());
        while let Some((_, mut entries)) = loads.try_next().await? {
            entries.retain(|entry| self.identities.remove(&FileIdentity::from_entry(entry)));
            let mut checks = Vec::new();
            for entry in entries {
                let [before, after] =
                    [&self.previous, &current].map(|index| index.find_deletes(&entry.file));
                let file = RestoredFile {
                    dropped_deletes: list_files(&subtract_deletes(&before, &after)),
                    scan: FileScan {
                        file: entry.file,
                        deletes: list_files(&after),
                    },
                };
                let hashes =
                    BTreeSet::from_iter(file.dropped_deletes.iter().map(|one| hash_delete(one)));
                if !hashes.is_subset(&self.hashes) {
                    checks.push(async move {
                        let restores = tracker.restores_rows(reader, state, &file, requires_proof);
                        Ok::<_, TableError>(restores.await?.then_some(hashes))
                    });
                }
            }
            let mut results = run_concurrently(checks.into_iter());
            while let Some(hashes) = results.try_next().await? {
                self.hashes.extend(hashes.into_iter().flatten());
            }
        }
        Ok(())
    }
}
