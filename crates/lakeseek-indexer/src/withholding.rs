//! Purges the rows that an unreadable delete file may remove.
//!
//! After a quarter of `purge_deadline`, its data files are indexed again without those rows. The
//! failed tasks are still retried. Once none is left, the files are indexed again in full.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use lakeseek_cluster::FormatLevel;
use lakeseek_metadata::{FileIdSet, MissingWork, UnreadableFile};
use lakeseek_table::{FileExtent, FileTask, Retries, TableChange, TaskId};
use lakeseek_types::FileId;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::IndexerContext;
use crate::status::get_unix_time_ms;

/// Leaves time to index the files again, to merge the shards, and to collect garbage.
const DEADLINE_DIVISOR: u32 = 4;

/// For new files, the bounds of the keys whose rows are not indexed.
pub(crate) type WithheldKeys = HashMap<FileId, Vec<FileExtent>>;

/// What one step withholds.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WithholdingPlan {
    pub keys: WithheldKeys,
    /// They replace the `MissingWork::WithheldRows` of the same paths.
    records: HashMap<Arc<str>, UnreadableFile>,
}

impl WithholdingPlan {
    pub fn apply_to(&self, files: &mut Vec<UnreadableFile>) {
        files.retain(|file| !(file.is_withholding() && self.records.contains_key(&file.path)));
        files.extend(self.records.values().cloned());
    }
}

pub(crate) struct WithholdingPlanner<'a> {
    /// By path, the failed deletes whose rows must not be in the index.
    overdue: HashMap<&'a Arc<str>, &'a UnreadableFile>,
    /// By path, the `MissingWork::WithheldRows`.
    records: HashMap<&'a Arc<str>, &'a UnreadableFile>,
    /// The files with withheld rows whose deletes no longer fail.
    released_ids: RoaringTreemap,
}

impl<'a> WithholdingPlanner<'a> {
    pub fn new(context: &IndexerContext, files: &'a [UnreadableFile]) -> Self {
        let records = files.iter().filter(|file| file.is_withholding());
        let records: HashMap<_, _> = records.map(|file| (&file.path, file)).collect();
        let mut failures = find_failed_deletes(files);
        let mut released_ids = RoaringTreemap::new();
        for (path, record) in &records {
            if let MissingWork::WithheldRows { file_ids, .. } = &record.missing_work
                && !failures.contains_key(path)
            {
                released_ids |= &file_ids.0;
            }
        }
        // A task reports only one of its unreadable delete files.
        released_ids -= collect_unresolved_ids(files);
        let delay_ms = (context.purge_deadline / DEADLINE_DIVISOR).as_millis() as u64;
        let cutoff_unix_ms = get_unix_time_ms().saturating_sub(delay_ms);
        let is_supported = context.cluster.get_format_level() >= FormatLevel::V0_3;
        failures.retain(|path, file| {
            records.contains_key(path)
                || is_supported && file.is_confirmed && file.first_failure_unix_ms <= cutoff_unix_ms
        });
        Self {
            overdue: failures,
            records,
            released_ids,
        }
    }

    pub fn has_work(&self) -> bool {
        !self.released_ids.is_empty() || self.iter_new_paths().next().is_some()
    }

    fn iter_new_paths(&self) -> impl Iterator<Item = &Arc<str>> {
        (self.overdue.keys().copied()).filter(|path| !self.records.contains_key(path))
    }

    pub fn select_files(&self, retries: &mut Retries) {
        retries.unindexed_files.extend(&self.released_ids);
        retries.pinned_files.extend(&self.released_ids);
        retries.overdue_paths = self.iter_new_paths().cloned().collect();
    }

    pub fn plan_change(&self, change: &TableChange) -> WithholdingPlan {
        let mut plan = WithholdingPlan::default();
        for (&path, &failure) in &self.overdue {
            let missing_work = match self.records.get(path) {
                Some(record) => record.missing_work.clone(),
                None => MissingWork::WithheldRows {
                    file_ids: FileIdSet::default(),
                    extent: None,
                },
            };
            let record = UnreadableFile {
                missing_work,
                ..failure.clone()
            };
            plan.records.insert(path.clone(), record);
        }
        for task in &change.tasks {
            let &FileTask::IndexFile { file_id, ref scan } = task else {
                continue;
            };
            for delete in &scan.deletes {
                let Some(MissingWork::WithheldRows { file_ids, extent }) =
                    (plan.records.get_mut(&delete.path)).map(|record| &mut record.missing_work)
                else {
                    continue;
                };
                let withheld = match &self.overdue[&delete.path].missing_work {
                    MissingWork::KeyDeletes { extent, .. } if extent.has_key_bounds() => {
                        Some(extent)
                    }
                    _ => change.extents.get(&TaskId::DataFile(file_id)),
                };
                let withheld = withheld.cloned().unwrap_or_default();
                file_ids.0.insert(file_id);
                (extent.get_or_insert_with(|| withheld.clone())).add_extent(&withheld);
                plan.keys.entry(file_id).or_default().push(withheld);
            }
        }
        plan
    }
}

fn find_failed_deletes(files: &[UnreadableFile]) -> HashMap<&Arc<str>, &UnreadableFile> {
    use MissingWork::{KeyDeletes, RowDeletes, SharedRowDeletes};
    let failures = files.iter().filter(|file| {
        matches!(
            file.missing_work,
            KeyDeletes { .. } | RowDeletes { .. } | SharedRowDeletes { .. }
        )
    });
    failures.map(|file| (&file.path, file)).collect()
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
