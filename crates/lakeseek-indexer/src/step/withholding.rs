//! Purges the rows that an unreadable delete file may remove.
//!
//! After a quarter of `purge_deadline`, its data files are indexed again without those rows. The
//! failed tasks are still retried. Once none is left, the files are indexed again in full.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use lakeseek_metadata::{FileIdSet, MissingWork, UnreadableFile};
use lakeseek_source::{FileExtent, FileTask, Retries, TableChange, TaskId};
use lakeseek_types::FileId;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::IndexerContext;
use crate::status::get_unix_time_ms;
use crate::tasks::batch::WithheldKeys;

/// Leaves time to index the files again, to merge the shards, and to collect garbage.
const DEADLINE_DIVISOR: u32 = 4;
/// Bounds the groups of all records together, because every node reads them at every commit.
const MAX_GROUP_COUNT: usize = 4096;

/// What one step withholds.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WithholdingPlan {
    pub keys: WithheldKeys,
    /// As `TableChange::previous_ids`.
    #[serde(default)]
    pub previous_ids: HashMap<FileId, FileId>,
    /// They replace the `MissingWork::WithheldRows` of the same paths.
    records: HashMap<Arc<str>, UnreadableFile>,
}

impl WithholdingPlan {
    pub fn apply_to(&self, files: &mut Vec<UnreadableFile>) {
        files.retain(|file| !(file.is_withholding() && self.records.contains_key(&file.path)));
        files.extend(self.records.values().cloned());
    }
}

/// Some data files, and the bounds of their withheld rows.
type FileGroup = (FileIdSet, FileExtent);

pub(crate) struct WithholdingPlanner<'a> {
    /// By path, the failed deletes whose rows must not be in the index.
    overdue: HashMap<&'a Arc<str>, &'a UnreadableFile>,
    /// By path, the groups of each `MissingWork::WithheldRows`.
    records: HashMap<&'a Arc<str>, Vec<FileGroup>>,
    /// Those of `overdue` whose rows are still in the index.
    new_paths: Vec<&'a Arc<str>>,
    /// The files that are indexed again, to release their withheld rows or to withhold others.
    reindexed_ids: RoaringTreemap,
}

impl<'a> WithholdingPlanner<'a> {
    pub fn new(context: &IndexerContext, files: &'a [UnreadableFile]) -> Self {
        let mut overdue = find_failed_deletes(files);
        let (mut records, mut complete_paths) = (HashMap::new(), HashSet::new());
        let (mut released_ids, mut reindexed_ids) = (RoaringTreemap::new(), RoaringTreemap::new());
        for file in files {
            let MissingWork::WithheldRows {
                file_ids,
                extent,
                groups,
            } = &file.missing_work
            else {
                continue;
            };
            match groups {
                _ if !overdue.contains_key(&file.path) => released_ids |= &file_ids.0,
                Some(_) => _ = complete_paths.insert(&file.path),
                // Release 0.3.0 skipped files without a fingerprint, and listed unaffected ones.
                None => reindexed_ids |= &file_ids.0,
            }
            let build_only_group =
                || Vec::from_iter(extent.clone().map(|it| (file_ids.clone(), it)));
            records.insert(&file.path, groups.clone().unwrap_or_else(build_only_group));
        }
        // A task reports only one of its unreadable delete files.
        reindexed_ids |= released_ids - collect_unresolved_ids(files);
        let delay_ms = (context.purge_deadline / DEADLINE_DIVISOR).as_millis() as u64;
        let cutoff_unix_ms = get_unix_time_ms().saturating_sub(delay_ms);
        overdue.retain(|path, file| {
            records.contains_key(path)
                || file.is_confirmed && file.first_failure_unix_ms <= cutoff_unix_ms
        });
        let is_new = |path: &Arc<str>| overdue.contains_key(path) && !complete_paths.contains(path);
        // The path may be that of the data file, which then loses all of its entries.
        reindexed_ids |= collect_unresolved_ids(files.iter().filter(|file| is_new(&file.path)));
        Self {
            new_paths: overdue
                .keys()
                .copied()
                .filter(|path| is_new(path))
                .collect(),
            overdue,
            records,
            reindexed_ids,
        }
    }

    pub fn has_work(&self) -> bool {
        !(self.reindexed_ids.is_empty() && self.new_paths.is_empty())
    }

    pub fn select_files(&self, retries: &mut Retries) {
        retries.unindexed_files.extend(&self.reindexed_ids);
        retries.pinned_files.extend(&self.reindexed_ids);
        // `plan_change` searches only each task's own deletes.
        (retries.ungrouped_deletes).extend(self.overdue.keys().copied().cloned());
        for &path in &self.new_paths {
            retries
                .overdue_deletes
                .insert(path.clone(), get_delete_extent(self.overdue[path]));
        }
    }

    pub fn plan_change(mut self, change: &TableChange, retries: &Retries) -> WithholdingPlan {
        let mut plan = WithholdingPlan {
            previous_ids: change.previous_ids.clone(),
            ..WithholdingPlan::default()
        };
        // A comparison of these files with the index must expect no entries of their withheld keys.
        let task_ids = change.tasks.iter().filter_map(FileTask::get_file_id);
        let compared_ids =
            RoaringTreemap::from_iter(task_ids.chain(plan.previous_ids.values().copied()));
        for (file_ids, extent) in self.records.values().flatten() {
            for file_id in &file_ids.0 & &compared_ids {
                plan.keys.entry(file_id).or_default().push(extent.clone());
            }
        }
        for task in &change.tasks {
            let &FileTask::IndexFile {
                file_id, ref scan, ..
            } = task
            else {
                continue;
            };
            for failure in scan
                .deletes
                .iter()
                .filter_map(|file| self.overdue.get(&file.path))
            {
                let extent = change.extents.get(&TaskId::DataFile(file_id));
                let mut extent = extent.cloned().unwrap_or_default();
                if retries.ignores_bounds {
                    extent.clear_bounds();
                }
                if let Some(withheld) = extent.intersect_keys(&get_delete_extent(failure)) {
                    let groups = self.records.entry(&failure.path).or_default();
                    groups.push((FileIdSet([file_id].into()), withheld.clone()));
                    plan.keys.entry(file_id).or_default().push(withheld);
                }
            }
        }
        for (&path, &failure) in &self.overdue {
            let groups = self.records.remove(path).unwrap_or_default();
            let groups = merge_groups(groups, MAX_GROUP_COUNT.div_ceil(self.overdue.len()));
            let (file_ids, extent) = combine_groups(groups.iter().cloned()).unzip();
            let missing_work = MissingWork::WithheldRows {
                file_ids: file_ids.unwrap_or_default(),
                extent,
                groups: Some(groups),
            };
            let record = UnreadableFile {
                missing_work,
                ..failure.clone()
            };
            plan.records.insert(path.clone(), record);
        }
        plan
    }
}

/// Returns the bounds of the keys whose rows the failed delete may remove.
fn get_delete_extent(failure: &UnreadableFile) -> FileExtent {
    match &failure.missing_work {
        MissingWork::KeyDeletes { extent, .. } => extent.clone(),
        _ => FileExtent::default(),
    }
}

/// Merges the groups with equal extents, and then those with adjacent keys until `max_count` are left.
fn merge_groups(groups: Vec<FileGroup>, max_count: usize) -> Vec<FileGroup> {
    let mut by_extent = BTreeMap::<_, FileIdSet>::new();
    for (file_ids, extent) in groups {
        by_extent.entry(extent).or_default().0 |= file_ids.0;
    }
    let chunk_length = by_extent.len().div_ceil(max_count);
    let mut sorted = by_extent.into_iter().map(|(extent, ids)| (ids, extent));
    std::iter::from_fn(|| combine_groups(sorted.by_ref().take(chunk_length))).collect()
}

fn combine_groups(groups: impl Iterator<Item = FileGroup>) -> Option<FileGroup> {
    let mut combined = groups.reduce(|(file_ids, mut extent), other| {
        extent.add_extent(&other.1);
        (FileIdSet(file_ids.0 | other.0.0), extent)
    })?;
    combined.0.0.optimize();
    Some(combined)
}

fn find_failed_deletes(files: &[UnreadableFile]) -> HashMap<&Arc<str>, &UnreadableFile> {
    use MissingWork::{KeyDeletes, RowDeletes, SharedRowDeletes};
    let mut failures = HashMap::new();
    for file in files {
        match file.missing_work {
            // One file can fail both kinds of task, and only this record has its bounds.
            KeyDeletes { .. } => _ = failures.insert(&file.path, file),
            RowDeletes { .. } | SharedRowDeletes { .. } => {
                _ = failures.entry(&file.path).or_insert(file)
            }
            _ => {}
        }
    }
    failures
}

/// Returns the indexed files that lack row deletes because of `files`.
pub(crate) fn collect_unresolved_ids<'a>(
    files: impl IntoIterator<Item = &'a UnreadableFile>,
) -> RoaringTreemap {
    let mut ids = RoaringTreemap::new();
    for file in files {
        match &file.missing_work {
            MissingWork::RowDeletes { file_id } => _ = ids.insert(*file_id),
            MissingWork::SharedRowDeletes { file_ids } => ids |= &file_ids.0,
            _ => {}
        }
    }
    ids
}

/// Removes the records that have neither a file nor a failed delete left.
pub(crate) fn remove_finished_records(files: &mut Vec<UnreadableFile>) {
    let failed_paths: HashSet<_> = find_failed_deletes(files).into_keys().cloned().collect();
    files.retain(|file| match &file.missing_work {
        MissingWork::WithheldRows { file_ids, .. } => {
            !file_ids.0.is_empty() || failed_paths.contains(&file.path)
        }
        _ => true,
    });
}
