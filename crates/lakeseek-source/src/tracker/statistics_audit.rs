//! Finds the indexed files from which release 0.3.2, or an earlier one, may not have removed all
//! deleted rows.
//!
//! Those releases skipped a delete if statistics excluded it, which is harmless where the statistics
//! are right. So the audit compares them with the values: it reads each delete file once, and the
//! compared columns of the data files to which an equality delete applies.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_types::FileId;
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use tokio::sync::Semaphore;

use super::audit_progress::hash_tracked_delete;
use super::delete_index::DeleteIndex;
use super::state::{TrackedDelete, TrackedManifest};
use super::{AuditProgress, FileTracker};
use crate::manifest::{ManifestEntry, ManifestFile};
use crate::reader::run_concurrently;
use crate::schema::get_leaf;
use crate::{
    DeleteId, DeleteKind, Field, FileExtent, TableError, TableReader, TableState, ValueRange,
};

/// Bounds the manifest entries in memory, of about 400 bytes each.
const MAX_LOADED_ENTRY_COUNT: usize = 50_000;
/// Bounds the data files that are read at once. Each counts its size, from 1 MiB to `MAX_FILE_MIB`.
const MAX_CONCURRENT_MIB: usize = 128;
const MAX_FILE_MIB: u64 = 8;

/// The state of an audit of successive versions of one generation, which share their schema.
#[derive(Default)]
pub struct StatisticsAudit {
    /// The caller can add the progress of other nodes at any time.
    pub progress: Arc<Mutex<AuditProgress>>,
    /// A delete may have been skipped for any data file to which its copy here applies.
    suspect_deletes: HashMap<DeleteId, Arc<TrackedDelete>>,
    /// Every file below `checked_id_limit` has been checked against all of these.
    known_deletes: HashSet<DeleteId>,
    checked_id_limit: FileId,
    /// The files that may have deleted rows in the index, with the bounds of their keys.
    pub suspect_files: BTreeMap<FileId, FileExtent>,
    /// The files whose statistics may have excluded a delete, and that the store does not return.
    /// Indexing one again now would discard its records.
    pub unchecked_files: RoaringTreemap,
    /// The paths of the position delete files that name other data files than were tracked.
    pub mistargeted_deletes: HashSet<Arc<str>>,
}

/// The deletes that can have been skipped. No search of them depends on their number.
struct SkippableDeletes<'a> {
    suspects: DeleteIndex<'a>,
    /// By their columns, the equality deletes with right statistics, which those of a data file can
    /// have excluded.
    by_field_ids: Vec<(&'a [i32], DeleteIndex<'a>)>,
}

impl<'a> SkippableDeletes<'a> {
    fn new(
        deletes: impl Iterator<Item = &'a Arc<TrackedDelete>>,
        suspect_deletes: &'a HashMap<DeleteId, Arc<TrackedDelete>>,
    ) -> Self {
        let (mut suspects, mut by_field_ids) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for delete in deletes {
            if let Some(suspect) = suspect_deletes.get(&delete.file.to_id()) {
                suspects.push(suspect);
            } else if let Some(field_ids) = delete.file.equality_field_ids() {
                by_field_ids.entry(field_ids).or_default().push(delete);
            }
        }
        let lists = by_field_ids.into_iter();
        Self {
            suspects: DeleteIndex::new(suspects),
            by_field_ids: lists.map(|(ids, it)| (ids, DeleteIndex::new(it))).collect(),
        }
    }

    /// Returns whether `applies` holds for the suspects, and the columns of the others for which it does.
    fn select_deletes(&self, applies: impl Fn(&DeleteIndex<'a>) -> bool) -> (bool, BTreeSet<i32>) {
        let lists = self.by_field_ids.iter().filter(|(_, index)| applies(index));
        let field_ids = lists.flat_map(|(field_ids, _)| field_ids.iter().copied());
        (applies(&self.suspects), field_ids.collect())
    }
}

enum FileVerdict {
    RightStatistics,
    Unchecked,
    /// With the bounds of its keys.
    Suspect(FileExtent),
}

/// The files of one version. `table` is at its snapshot, unless that has expired.
pub struct AuditedVersion<'a> {
    pub tracker: &'a FileTracker,
    pub reader: &'a TableReader,
    pub table: &'a TableState,
    pub key_field_id: i32,
    /// The ids that an earlier release may have given.
    pub file_ids: Range<FileId>,
}

impl StatisticsAudit {
    /// Checks what earlier calls have not. A call that fails keeps its verdicts.
    pub async fn check_version(&mut self, version: &AuditedVersion<'_>) -> Result<(), TableError> {
        let (tracker, table, storage) = (version.tracker, version.table, &version.reader.storage);
        let manifests = table
            .list_manifests(storage, table.snapshot.as_ref())
            .await?;
        self.check_new_deletes(version, &manifests).await?;
        let suspect_deletes = self.suspect_deletes.clone();
        let deletes = SkippableDeletes::new(tracker.iter_deletes(), &suspect_deletes);
        let is_new = |it: &&Arc<TrackedDelete>| !self.known_deletes.contains(&it.file.to_id());
        let new_deletes =
            SkippableDeletes::new(tracker.iter_deletes().filter(is_new), &suspect_deletes);
        let candidates = self.list_candidates(version, &deletes, &new_deletes);
        let field_ids = Vec::from_iter(deletes.select_deletes(|_| true).1);
        // In random order, nodes that run at the same time divide the files between them.
        let mut chunks = Vec::from_iter(candidates.chunks(MAX_LOADED_ENTRY_COUNT));
        chunks.sort_by_cached_key(|_| lakeseek_runtime::random::<u64>());
        for file_ids in chunks {
            let load = tracker.load_entries(storage, table, &manifests, file_ids, &field_ids);
            let mut entries = load.await?;
            // The entry of such a file has expired.
            let is_unlisted = |id: &&FileId| entries.binary_search_by_key(*id, |it| it.0).is_err();
            let unlisted_ids = file_ids.iter().filter(is_unlisted);
            self.suspect_files
                .extend(unlisted_ids.map(|id| (*id, FileExtent::default())));
            entries.sort_by_cached_key(|_| lakeseek_runtime::random::<u64>());
            self.check_files(version, &entries, &deletes).await?;
        }
        (self.known_deletes).extend(tracker.iter_deletes().map(|it| it.file.to_id()));
        self.checked_id_limit =
            (candidates.last().map_or(0, |id| id + 1)).max(self.checked_id_limit);
        Ok(())
    }

    async fn check_new_deletes(
        &mut self,
        version: &AuditedVersion<'_>,
        manifests: &[ManifestFile],
    ) -> Result<(), TableError> {
        let mut deletes = Vec::from_iter(version.tracker.iter_deletes());
        let shared_progress = self.progress.clone();
        {
            let progress = shared_progress.lock();
            deletes.retain(|delete| {
                may_be_misapplied(delete)
                    && !self.suspect_deletes.contains_key(&delete.file.to_id())
                    && !progress
                        .checked_deletes
                        .contains(&hash_tracked_delete(delete))
            });
        }
        let new_ids = HashSet::<_>::from_iter(deletes.iter().map(|it| it.file.to_id()));
        let is_new = |delete: &Arc<TrackedDelete>| new_ids.contains(&delete.file.to_id());
        let mut manifests = manifests.to_vec();
        manifests.retain(|manifest| {
            let tracked = version.tracker.get_delete_manifest(manifest.id);
            manifest.holds_deletes && tracked.is_none_or(|it| it.deletes.iter().any(is_new))
        });
        let storage = &version.reader.storage;
        let mut loads = version
            .table
            .stream_manifests(storage, manifests, Vec::new());
        let mut entries = HashMap::new();
        while let Some((_, loaded)) = loads.try_next().await? {
            entries.extend(loaded.into_iter().map(|it| (it.file.path.clone(), it)));
        }
        let entries = &entries;
        let checks = Vec::from_iter(deletes.into_iter().map(|delete| async move {
            let check = version.check_delete(delete, entries.get(&delete.file.path));
            Ok::<_, TableError>((delete, check.await?))
        }));
        let mut results = run_concurrently(checks.into_iter());
        while let Some((delete, suspect)) = results.try_next().await? {
            let Some(suspect) = suspect else {
                (shared_progress.lock().checked_deletes).insert(hash_tracked_delete(delete));
                continue;
            };
            if delete.file.kind == DeleteKind::Position {
                self.mistargeted_deletes.insert(delete.file.path.clone());
            }
            self.suspect_deletes.insert(delete.file.to_id(), suspect);
        }
        Ok(())
    }

    /// Lists the files, ascending, to whose manifests a suspect delete may apply, or one that compares
    /// a column that is not yet checked in the file.
    fn list_candidates(
        &self,
        version: &AuditedVersion<'_>,
        deletes: &SkippableDeletes<'_>,
        new_deletes: &SkippableDeletes<'_>,
    ) -> Vec<FileId> {
        let manifests = version.tracker.manifests.values();
        let (mut file_ids, progress) = (Vec::new(), self.progress.lock());
        for manifest in manifests.filter_map(TrackedManifest::as_data) {
            let for_new_files = deletes.select_deletes(|index| index.may_apply_to(manifest));
            let for_old_files = new_deletes.select_deletes(|index| index.may_apply_to(manifest));
            file_ids.extend(manifest.files.iter().map(|file| file.id).filter(|id| {
                let (has_suspects, field_ids) = match *id < self.checked_id_limit {
                    true => &for_old_files,
                    false => &for_new_files,
                };
                let lacks_column = field_ids.iter().any(|it| !progress.has_column(*id, *it));
                (*has_suspects || lacks_column && !self.unchecked_files.contains(*id))
                    && version.file_ids.contains(id)
                    && !self.suspect_files.contains_key(id)
            }));
        }
        file_ids.sort_unstable();
        file_ids
    }

    async fn check_files(
        &mut self,
        version: &AuditedVersion<'_>,
        entries: &[(FileId, ManifestEntry)],
        deletes: &SkippableDeletes<'_>,
    ) -> Result<(), TableError> {
        let (progress, budget) = (&*self.progress, &Semaphore::new(MAX_CONCURRENT_MIB));
        let checks = (0..entries.len()).map(|index| async move {
            let (file_id, entry) = &entries[index];
            let size_mib = entry
                .file
                .size_bytes
                .div_ceil(1 << 20)
                .clamp(1, MAX_FILE_MIB);
            let _permits = budget.acquire_many(size_mib as u32).await;
            let (is_suspect, mut field_ids) =
                deletes.select_deletes(|it| it.has_deletes(&entry.file));
            field_ids.retain(|id| !progress.lock().has_column(*file_id, *id));
            let verdict = match is_suspect
                || !(field_ids.is_empty() || entry.file.is_written_by_lakeseek())
            {
                true => Box::pin(version.check_file(entry, &field_ids, is_suspect)).await?,
                false => FileVerdict::RightStatistics,
            };
            Ok::<_, TableError>((*file_id, verdict, field_ids))
        });
        let mut results = stream::iter(checks)
            .buffer_unordered(MAX_CONCURRENT_MIB)
            .boxed();
        while let Some((file_id, verdict, field_ids)) = results.try_next().await? {
            match verdict {
                FileVerdict::Suspect(extent) => _ = self.suspect_files.insert(file_id, extent),
                FileVerdict::Unchecked => _ = self.unchecked_files.insert(file_id),
                FileVerdict::RightStatistics => progress.lock().add_columns(file_id, &field_ids),
            }
        }
        Ok(())
    }
}

/// The only target of a position delete file can have been taken from its bounds.
fn may_be_misapplied(delete: &TrackedDelete) -> bool {
    delete.file.equality_field_ids().is_some()
        || delete.file.kind == DeleteKind::Position && delete.target_hashes.len() == 1
}

impl AuditedVersion<'_> {
    /// Returns a copy for `suspect_deletes`, if `delete` is suspect. `entry` is `None` if it has expired.
    async fn check_delete(
        &self,
        delete: &Arc<TrackedDelete>,
        entry: Option<&ManifestEntry>,
    ) -> Result<Option<Arc<TrackedDelete>>, TableError> {
        let Some(field_ids) = delete.file.equality_field_ids() else {
            return self.check_targets(delete, entry).await;
        };
        let suspect = Some(delete.clone());
        let (Some(entry), Some(paths)) = (entry, self.find_paths(field_ids)) else {
            return Ok(suspect);
        };
        let schema = &self.table.schema;
        match (self
            .reader
            .measure_delete_columns(schema, &delete.file, &paths))
        .await
        {
            Ok(ranges) if !excludes_values(entry, &paths, &ranges) => Ok(None),
            Err(error) if error.get_unreadable_file().is_none() => Err(error),
            // Bounds in another type than the table's can have kept it from being opened.
            _ => Ok(suspect),
        }
    }

    async fn check_targets(
        &self,
        delete: &TrackedDelete,
        entry: Option<&ManifestEntry>,
    ) -> Result<Option<Arc<TrackedDelete>>, TableError> {
        if entry.is_some_and(|entry| entry.referenced_path.is_some()) {
            return Ok(None);
        }
        let missed_hashes = match self.reader.load_position_file(&delete.file).await {
            // Without targets, it applies to its whole partition.
            Err(error) if error.get_unreadable_file().is_some() => None,
            positions => Some(Vec::from_iter(
                (positions?.keys().copied()).filter(|hash| !delete.target_hashes.contains(hash)),
            )),
        };
        Ok(
            (!missed_hashes.as_ref().is_some_and(Vec::is_empty)).then(|| {
                Arc::new(TrackedDelete {
                    file: delete.file.clone(),
                    target_hashes: missed_hashes.unwrap_or_default().into(),
                    bounds: Default::default(),
                })
            }),
        )
    }

    /// The file is suspect if it `is_suspect`, or if the statistics of one of `field_ids` are wrong.
    async fn check_file(
        &self,
        entry: &ManifestEntry,
        field_ids: &BTreeSet<i32>,
        is_suspect: bool,
    ) -> Result<FileVerdict, TableError> {
        let other_ids = field_ids
            .iter()
            .filter(|id| **id != self.key_field_id && !is_suspect);
        let read_ids = Vec::from_iter([self.key_field_id].into_iter().chain(other_ids.copied()));
        let Some(paths) = self.find_paths(&read_ids) else {
            return Ok(FileVerdict::Suspect(FileExtent::default()));
        };
        let schema = &self.table.schema;
        match (self
            .reader
            .measure_data_columns(schema, &entry.file, &paths))
        .await
        {
            Ok(columns) => {
                let is_wrong =
                    columns.has_wrong_row_groups || excludes_values(entry, &paths, &columns.ranges);
                Ok(match is_suspect || is_wrong {
                    true => FileVerdict::Suspect(FileExtent::from_keys(&columns.ranges[0])),
                    false => FileVerdict::RightStatistics,
                })
            }
            Err(error) if error.get_unreadable_file().is_none() => Err(error),
            Err(error) if error.get_storage_error().is_some() && !is_suspect => {
                Ok(FileVerdict::Unchecked)
            }
            Err(_) => Ok(FileVerdict::Suspect(FileExtent::default())),
        }
    }

    /// Returns `None` if no schema of the table has one of `field_ids`.
    fn find_paths(&self, field_ids: &[i32]) -> Option<Vec<Field>> {
        let find_path = |id: &i32| self.table.schema.find_leaf_path(*id).ok();
        field_ids.iter().map(find_path).collect()
    }
}

fn excludes_values(entry: &ManifestEntry, paths: &[Field], ranges: &[ValueRange]) -> bool {
    let mut columns = paths.iter().zip(ranges);
    columns.any(|(path, range)| entry.bounds.excludes_values(get_leaf(path), range))
}
