//! Compares a tracker with a snapshot and plans the indexing tasks.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use lakeseek_types::{FileId, KeySpec};

use super::data_diff::{ChangedDeletes, DataDiff};
use super::delete_diff::DeleteDiff;
use super::delete_index::DeleteIndex;
use super::retained::{FileAction, RetainedFilePlanner, list_files};
use super::state::{DataManifest, TrackedDelete, TrackedManifest};
use super::{FileTracker, TrackerChange};
use crate::delete_group::DeleteGroups;
use crate::manifest::{FileBounds, ManifestEntry, ManifestFile};
use crate::reader::run_concurrently;
use crate::{
    DeleteFile, FileExtent, FileFingerprint, FileScan, FileTask, Snapshot, TableError, TableReader,
    TableState, TaskId,
};

/// Bounds the deletes in the `IndexFile` tasks of a diff with retries, at 8 bytes each.
const MAX_PLANNED_DELETE_COUNT: usize = 2_000_000;

#[derive(Clone, Copy, Debug)]
pub struct DiffOptions {
    pub key: KeySpec,
    /// New files get consecutive ids from this one, which must exceed every id given before.
    /// Equal inputs give equal ids.
    pub next_file_id: FileId,
    /// Bounds memory: once this many new files are found, the remaining manifests are left to the
    /// next diff.
    pub max_new_file_count: usize,
}

/// Work of earlier diffs that failed or is lost. A diff plans it again if its files are still in the table.
#[derive(Default)]
pub struct Retries {
    /// Each is removed, and indexed under a new id.
    pub unindexed_files: HashSet<FileId>,
    /// Each gets a `ResolveDeletes` task for all of its deletes.
    pub unresolved_files: HashSet<FileId>,
    pub key_deletes: HashSet<Arc<DeleteFile>>,
    /// Indexed files whose records a shard has lost. The diff ignores them: the caller moves the
    /// readable ones to `unindexed_files`.
    pub lost_files: HashSet<FileId>,
    /// Each is treated as if the table had rewritten it, so its unchanged files keep their ids.
    pub outdated_manifest_ids: HashSet<u128>,
    /// The paths of delete files whose targets and bounds are read again.
    pub mistargeted_deletes: HashSet<Arc<str>>,
    /// Whether `IndexFile` tasks may share equality deletes in groups, which release 0.4.0 rejects.
    pub groups_deletes: bool,
    /// The paths of the deletes that each task lists itself nonetheless.
    pub ungrouped_deletes: HashSet<Arc<str>>,
    /// The key bounds of some delete files, by path. Each file that one of them may remove rows from
    /// counts as unindexed and pinned.
    pub overdue_deletes: HashMap<Arc<str>, FileExtent>,
    /// Those of `unindexed_files` that are compared with their entries, if they have no fingerprint.
    pub pinned_files: HashSet<FileId>,
    /// Whether bounds exclude nothing, because those of some file were wrong. The extent of an
    /// `IndexFile` task keeps them, to be compared with the file's values.
    pub ignores_bounds: bool,
    /// Those of `unindexed_files` whose fingerprint is of overwritten bytes, and is discarded.
    pub overwritten_files: HashSet<FileId>,
}

impl Retries {
    pub fn contains(&self, task_id: &TaskId) -> bool {
        match task_id {
            TaskId::DataFile(file_id) => self.has_file(*file_id),
            TaskId::KeyDeletes(file) => self.key_deletes.contains(file),
        }
    }

    pub(super) fn has_file(&self, file_id: FileId) -> bool {
        self.unindexed_files.contains(&file_id) || self.unresolved_files.contains(&file_id)
    }

    pub(super) fn has_file_in(&self, manifest: &DataManifest) -> bool {
        !(self.unindexed_files.is_empty() && self.unresolved_files.is_empty())
            && manifest.files.iter().any(|file| self.has_file(file.id))
    }
}

/// The work that brings an index from a tracker's state to a snapshot.
pub struct TableChange {
    pub tasks: Vec<FileTask>,
    /// Of the files of the `IndexFile` and `ResolveDeletes` tasks,
    /// and of the new and retried deletes on the key columns.
    pub extents: HashMap<TaskId, FileExtent>,
    /// The ids of the `IndexFile` tasks. After `diff_with_retries` the last ones can lack a task, and
    /// must be among the `Retries::unindexed_files` of the next diff.
    pub added_file_ids: Range<FileId>,
    /// Ascending.
    pub removed_file_ids: Vec<FileId>,
    /// By new id, the previous id of each pinned file without a fingerprint.
    pub previous_ids: HashMap<FileId, FileId>,
    /// The files of the `ResolveDeletes` tasks that earlier deletes may have removed rows from.
    pub ids_with_earlier_deletes: Vec<FileId>,
    /// False if `max_new_file_count` was reached. The index then matches no snapshot and must not be
    /// published: run the tasks, apply the change and diff again, against this or a newer snapshot.
    pub is_complete: bool,
    pub tracker_change: TrackerChange,
}

impl FileTracker {
    /// Plans the work for `state` without changing the tracker. It is exact for any snapshot of the
    /// table, even one that does not descend from the indexed one.
    pub fn diff<'a>(
        &'a self,
        reader: &'a TableReader,
        state: &'a TableState,
        options: DiffOptions,
    ) -> BoxFuture<'a, Result<TableChange, TableError>> {
        async move {
            let context = self.load_context(reader, state, options).await?;
            context.plan_change(usize::MAX).await
        }
        .boxed()
    }

    /// Returns an incomplete change that leaves the tracker as it is.
    pub fn build_empty_change(&self) -> TableChange {
        TableChange {
            tasks: Vec::new(),
            extents: HashMap::new(),
            added_file_ids: 0..0,
            removed_file_ids: Vec::new(),
            previous_ids: HashMap::new(),
            ids_with_earlier_deletes: Vec::new(),
            is_complete: false,
            tracker_change: self.build_change(Vec::new(), BTreeMap::new(), self.header.snapshot),
        }
    }

    /// Like `diff`, and also plans `retries`. The extents bound the column `order_field_id`.
    pub async fn diff_with_retries(
        &self,
        reader: &TableReader,
        state: &TableState,
        options: DiffOptions,
        order_field_id: Option<i32>,
        retries: &Retries,
    ) -> Result<TableChange, TableError> {
        let mut context = self.load_context(reader, state, options).await?;
        context
            .removed_manifest_ids
            .extend(&retries.outdated_manifest_ids);
        context
            .removed_manifest_ids
            .extend(self.find_manifests_of_deletes(&retries.mistargeted_deletes));
        context.removed_manifest_ids.sort_unstable();
        context.removed_manifest_ids.dedup();
        DiffContext {
            order_field_id,
            retries,
            ..context
        }
        .plan_change(MAX_PLANNED_DELETE_COUNT)
        .boxed()
        .await
    }

    pub(super) async fn load_context<'a>(
        &'a self,
        reader: &'a TableReader,
        state: &'a TableState,
        options: DiffOptions,
    ) -> Result<DiffContext<'a>, TableError> {
        static NO_RETRIES: LazyLock<Retries> = LazyLock::new(Retries::default);
        let manifests = state
            .list_manifests(&reader.storage, state.snapshot.as_ref())
            .await?;
        let live_ids: HashSet<_> = manifests.iter().map(|manifest| manifest.id).collect();
        let removed_manifest_ids = self
            .manifests
            .keys()
            .copied()
            .filter(|id| !live_ids.contains(id))
            .collect();
        Ok(DiffContext {
            tracker: self,
            reader,
            state,
            options,
            order_field_id: None,
            retries: &NO_RETRIES,
            manifests,
            removed_manifest_ids,
        })
    }
}

pub(super) struct DiffContext<'a> {
    pub tracker: &'a FileTracker,
    pub reader: &'a TableReader,
    pub state: &'a TableState,
    pub options: DiffOptions,
    pub order_field_id: Option<i32>,
    pub retries: &'a Retries,
    /// The snapshot's manifest list.
    pub manifests: Vec<ManifestFile>,
    /// The tracked manifests that are not in it, or that are read again. Ascending.
    pub removed_manifest_ids: Vec<u128>,
}

/// The outputs of a diff that do not change the tracker.
#[derive(Default)]
struct TaskPlan {
    previous_ids: HashMap<FileId, FileId>,
    ids_with_earlier_deletes: Vec<FileId>,
    tasks: Vec<FileTask>,
    extents: HashMap<TaskId, FileExtent>,
}

impl DiffContext<'_> {
    pub fn find_tracked_manifest(&self, id: u128) -> Option<&TrackedManifest> {
        let is_outdated = self.removed_manifest_ids.binary_search(&id).is_ok();
        self.tracker.manifests.get(&id).filter(|_| !is_outdated)
    }

    async fn plan_change(&self, max_delete_count: usize) -> Result<TableChange, TableError> {
        let deletes = DeleteDiff::compute(self).await?;
        let overdue = &self.retries.overdue_deletes;
        let overdue_deletes = deletes
            .live_manifests
            .iter()
            .filter(|_| !overdue.is_empty())
            .flat_map(|manifest| &manifest.deletes)
            .filter(|delete| overdue.contains_key(&delete.file.path));
        let changed_deletes = ChangedDeletes {
            added: DeleteIndex::new(
                deletes
                    .added
                    .iter()
                    .filter(|delete| !delete.file.is_key_delete(self.options.key))
                    .chain(overdue_deletes),
            ),
            removed: DeleteIndex::new(&deletes.removed),
        };
        let mut data = DataDiff::compute(self, &changed_deletes).await?;

        let planner = self.build_planner(&deletes, &data);
        let mut plan = TaskPlan::default();
        for delete in self.list_key_deletes(&deletes) {
            let file = delete.file.clone();
            let extent = self.build_extent(&delete.bounds, &file.partition_values);
            plan.extents
                .insert(TaskId::KeyDeletes(file.clone()), extent);
            // New files need only the extent, in case they cannot read the delete.
            if self.tracker.manifests.is_empty() {
                continue;
            }
            plan.tasks.push(FileTask::LoadKeyDeletes {
                file,
                file_id_limit: self.options.next_file_id,
            });
        }
        self.plan_affected_files(&planner, &mut data, &mut plan)
            .await?;
        let (groups, ungrouped) = self.group_equality_deletes(&deletes, &data.added);
        let added = data
            .added_file_ids
            .clone()
            .zip(std::mem::take(&mut data.added));
        let mut delete_count = 0;
        for (file_id, entry) in added {
            if delete_count >= max_delete_count {
                break;
            }
            let (bounds, partition) = (&entry.bounds, &entry.file.partition_values);
            let extent =
                (self.state).build_extent(self.options.key, self.order_field_id, bounds, partition);
            plan.extents.insert(TaskId::DataFile(file_id), extent);
            let mut deletes = planner.current.find_position_deletes(&entry.file);
            deletes.extend(ungrouped.iter_equality_deletes(&entry.file));
            delete_count += deletes.len();
            plan.tasks.push(FileTask::IndexFile {
                file_id,
                delete_groups: groups.find_groups(&entry.file),
                scan: FileScan {
                    file: entry.file,
                    deletes: list_files(&deletes),
                },
            });
        }
        Ok(self.assemble_change(deletes, data, plan))
    }

    /// Returns the equality deletes that may apply to `added`: those in groups, and the others.
    fn group_equality_deletes<'a>(
        &self,
        deletes: &'a DeleteDiff,
        added: &[ManifestEntry],
    ) -> (DeleteGroups, DeleteIndex<'a>) {
        let oldest = added.iter().map(|it| it.file.sequence_number).min();
        let manifests = deletes.live_manifests.iter();
        let (mut groupable, others): (Vec<_>, Vec<_>) = manifests
            .flat_map(|manifest| manifest.iter_since(oldest.unwrap_or(i64::MAX)))
            .filter(|delete| delete.file.equality_field_ids().is_some())
            .partition(|delete| {
                self.retries.groups_deletes
                    && !self.retries.ungrouped_deletes.contains(&delete.file.path)
            });
        let groups = DeleteGroups::extract_groups(&mut groupable, |delete| &delete.file);
        (
            groups,
            DeleteIndex::new(others.into_iter().chain(groupable)),
        )
    }

    /// Indexes only the deletes that are new enough to apply to a file of the diff, which after an
    /// append is none.
    fn build_planner<'a>(
        &'a self,
        deletes: &'a DeleteDiff,
        data: &DataDiff,
    ) -> RetainedFilePlanner<'a> {
        let oldest_affected = data
            .affected
            .iter()
            .map(|file| file.entry.file.sequence_number)
            .fold(i64::MAX, i64::min);
        let oldest = data
            .added
            .iter()
            .map(|entry| entry.file.sequence_number)
            .fold(oldest_affected, i64::min);
        let previous_manifests = self
            .tracker
            .manifests
            .values()
            .filter_map(TrackedManifest::as_deletes);
        RetainedFilePlanner {
            reader: self.reader,
            previous: DeleteIndex::new(
                previous_manifests.flat_map(|manifest| manifest.iter_since(oldest_affected)),
            ),
            current: DeleteIndex::new(
                deletes
                    .live_manifests
                    .iter()
                    .flat_map(|manifest| manifest.iter_since(oldest)),
            ),
            added: DeleteIndex::new(&deletes.added),
            removed: DeleteIndex::new(&deletes.removed),
            key: self.options.key,
        }
    }

    /// Lists the equality deletes on the key columns that indexed files lack.
    fn list_key_deletes<'a>(&self, deletes: &'a DeleteDiff) -> Vec<&'a Arc<TrackedDelete>> {
        let mut listed: Vec<_> = deletes
            .added
            .iter()
            .filter(|delete| delete.file.is_key_delete(self.options.key))
            .filter(|delete| !self.retries.key_deletes.contains(&delete.file))
            .collect();
        if !self.retries.key_deletes.is_empty() {
            let live = deletes
                .live_manifests
                .iter()
                .flat_map(|manifest| &manifest.deletes);
            listed.extend(live.filter(|delete| self.retries.key_deletes.contains(&delete.file)));
        }
        listed
    }

    /// Lists the columns whose bounds make up extents.
    pub fn list_bounded_field_ids(&self) -> Vec<i32> {
        let mut field_ids = vec![self.options.key.get_leading_id()];
        field_ids.extend(self.order_field_id);
        field_ids
    }

    fn build_extent(&self, bounds: &FileBounds, partition_values: &[u8]) -> FileExtent {
        let mut extent = self.state.build_extent(
            self.options.key,
            self.order_field_id,
            bounds,
            partition_values,
        );
        if self.retries.ignores_bounds {
            extent.clear_bounds();
        }
        extent
    }

    async fn plan_affected_files(
        &self,
        planner: &RetainedFilePlanner<'_>,
        data: &mut DataDiff,
        plan: &mut TaskPlan,
    ) -> Result<(), TableError> {
        let entries = data.affected.iter().map(|file| &file.entry);
        let actions = run_concurrently(entries.map(|entry| planner.plan_action(entry)));
        let actions: Vec<_> = actions.try_collect().await?;
        let files = data.affected.drain(..).zip(actions);
        let overdue = &self.retries.overdue_deletes;
        let has_overdue_delete = |entry: &ManifestEntry| {
            let extent = self.build_extent(&entry.bounds, &entry.file.partition_values);
            planner
                .build_scan(entry)
                .deletes
                .iter()
                .filter_map(|delete| overdue.get(&delete.path))
                .any(|deleted| extent.intersect_keys(deleted).is_some())
        };
        let (unindexed, affected): (Vec<_>, Vec<_>) = files.partition(|(file, _)| {
            self.retries.unindexed_files.contains(&file.tracked.id)
                || !overdue.is_empty() && has_overdue_delete(&file.entry)
        });
        for (file, _) in unindexed {
            let id = file.tracked.id;
            let is_pinned = self.retries.pinned_files.contains(&id)
                || !self.retries.unindexed_files.contains(&id);
            if is_pinned && file.tracked.fingerprint == FileFingerprint::default() {
                plan.previous_ids.insert(data.added_file_ids.end, id);
            }
            data.reindex_file(self, file);
        }
        for (file, action) in affected {
            let (file_id, entry) = (file.tracked.id, &file.entry);
            let extent = self.build_extent(&entry.bounds, &entry.file.partition_values);
            plan.extents.insert(TaskId::DataFile(file_id), extent);
            if planner.previous.has_deletes(&entry.file) {
                plan.ids_with_earlier_deletes.push(file_id);
            }
            match action {
                FileAction::Keep | FileAction::ResolveDeletes(_)
                    if self.retries.unresolved_files.contains(&file_id) =>
                {
                    // Without a fingerprint, the worker must know which rows the index has.
                    let deletes = match file.tracked.fingerprint == Default::default() {
                        true => planner.build_scan(&file.entry).into(),
                        false => planner.list_row_deletes(&file.entry),
                    };
                    plan.tasks
                        .push(FileTask::ResolveDeletes { file_id, deletes })
                }
                FileAction::Keep => {}
                FileAction::ResolveDeletes(deletes) => plan
                    .tasks
                    .push(FileTask::ResolveDeletes { file_id, deletes }),
                FileAction::Reindex => data.reindex_file(self, file),
            }
        }
        Ok(())
    }

    fn assemble_change(
        &self,
        deletes: DeleteDiff,
        mut data: DataDiff,
        plan: TaskPlan,
    ) -> TableChange {
        let data_manifests = data
            .new_manifests
            .into_iter()
            .map(|(id, manifest)| (id, TrackedManifest::Data(manifest)));
        let delete_manifests = deletes
            .new_manifests
            .into_iter()
            .map(|(id, manifest)| (id, TrackedManifest::Deletes(manifest)));
        let snapshot = if data.is_complete {
            self.state.snapshot.as_ref().map(Snapshot::to_position)
        } else {
            self.tracker.header.snapshot
        };
        data.removed_file_ids.sort_unstable();
        TableChange {
            tasks: plan.tasks,
            extents: plan.extents,
            previous_ids: plan.previous_ids,
            ids_with_earlier_deletes: plan.ids_with_earlier_deletes,
            added_file_ids: data.added_file_ids,
            removed_file_ids: data.removed_file_ids,
            is_complete: data.is_complete,
            tracker_change: self.tracker.build_change(
                self.removed_manifest_ids.clone(),
                data_manifests.chain(delete_manifests).collect(),
                snapshot,
            ),
        }
    }
}
