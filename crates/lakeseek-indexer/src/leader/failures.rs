//! Decides when a failed task becomes an unreadable file of a version, and when it is retried.
//!
//! A first failure may be transient, or come from a snapshot that expired during a long step. So it
//! holds back the version, and the next step repeats the task against the current snapshot. A second
//! failure confirms it if the file is archived or its bytes are at fault. A file that the store
//! reports as missing or denied must keep failing for a while, with the table's manifests readable.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use lakeseek_metadata::{FileIdSet, MissingWork, UnreadableFile};
use lakeseek_source::{FileExtent, FileTask, FileTracker, Retries, TaskId};
use tokio::time::Instant;

use crate::error::TaskError;
use crate::leader::build_state::BuildState;
use crate::step::StepPlan;
use crate::step::withholding::{collect_unresolved_ids, remove_finished_records};
use crate::tasks::failure::TaskFailure;

const CONFIRMATION_DELAY_MS: u64 = 30_000;
/// Lets versions be published even if every commit adds another unreadable file, which the table keeps.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(90);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);
/// Bounds the version manifest, which every node reads at every commit.
const MAX_UNREADABLE_FILE_COUNT: usize = 10_000;

impl BuildState {
    /// Updates the unreadable files after the step `plan`, which resulted in `tracker`.
    pub(crate) fn record_failures(
        &mut self,
        plan: &StepPlan,
        failures: Vec<TaskFailure>,
        tracker: &FileTracker,
        trusts_bounds: bool,
    ) {
        if failures.is_empty() && self.unreadable_files.is_empty() {
            self.reindexing.trusts_bounds = trusts_bounds;
            return;
        }
        let failed_ids: HashSet<_> = failures
            .iter()
            .map(|failure| failure.task.get_id())
            .collect();
        let previous = self.unreadable_files.clone();
        plan.withholding.apply_to(&mut self.unreadable_files);
        let is_missing =
            |task_id| !plan.retried_tasks.contains(&task_id) || failed_ids.contains(&task_id);
        let is_in_table = |file_id| !plan.removed_file_ids.0.contains(file_id);
        self.unreadable_files
            .retain_mut(|file| match &mut file.missing_work {
                MissingWork::Rows { file_id, .. } | MissingWork::RowDeletes { file_id } => {
                    is_in_table(*file_id) && is_missing(TaskId::DataFile(*file_id))
                }
                MissingWork::SharedRowDeletes { file_ids } => {
                    let ids = file_ids.0.iter().filter(|id| is_in_table(*id));
                    // A retry that fails adds its file again.
                    file_ids.0 = ids
                        .filter(|id| !plan.retried_tasks.contains(&TaskId::DataFile(*id)))
                        .collect();
                    !file_ids.0.is_empty()
                }
                MissingWork::KeyDeletes { file, .. } => {
                    tracker.has_delete_file(file) && is_missing(TaskId::KeyDeletes(file.clone()))
                }
                MissingWork::LostRecords { file_id, .. } => is_in_table(*file_id),
                MissingWork::WithheldRows {
                    file_ids, groups, ..
                } => {
                    file_ids.0 -= &plan.removed_file_ids.0;
                    if let Some(groups) = groups {
                        groups.retain_mut(|(ids, _)| {
                            ids.0 &= &file_ids.0;
                            !ids.0.is_empty()
                        });
                    }
                    true
                }
            });
        self.add_failures(failures, &plan.extents, &previous, plan.polled_at_unix_ms);
        self.reindexing.trusts_bounds = trusts_bounds;
        for file in &mut self.unreadable_files {
            let context = &plan.context;
            file.discard_unreliable_bounds(&context.schema, &context.definition, &self.reindexing);
        }
        remove_finished_records(&mut self.unreadable_files);
    }

    /// `previous` holds the unreadable files before the step that had `failures`.
    pub(crate) fn add_failures(
        &mut self,
        failures: Vec<TaskFailure>,
        extents: &HashMap<TaskId, FileExtent>,
        previous: &[UnreadableFile],
        step_unix_ms: u64,
    ) {
        // A task reports only one of its unreadable delete files, which must not restart its time.
        let mut unresolved_since = HashMap::<_, u64>::new();
        for file in previous {
            for file_id in collect_unresolved_ids([file]) {
                let time = unresolved_since
                    .entry(TaskId::DataFile(file_id))
                    .or_insert(u64::MAX);
                *time = file.first_failure_unix_ms.min(*time);
            }
        }
        let previous: HashMap<_, _> = previous.iter().map(|file| (&file.path, file)).collect();
        let files = &mut self.unreadable_files;
        let mut indexes: HashMap<_, _> = files
            .iter()
            .zip(0..)
            .filter_map(|(file, index)| Some((get_task_id(&file.missing_work)?, index)))
            .collect();
        for failure in failures {
            let task_id = failure.task.get_id();
            let mut extent = extents.get(&task_id).cloned().unwrap_or_default();
            let earlier = previous.get(&failure.path);
            // A retry that cannot open the file must not restore its mistyped bounds. Those that
            // were only distrusted return once `trust_recorded_bounds` is set.
            if let Some(MissingWork::Rows { extent: known, .. }) =
                earlier.map(|file| &file.missing_work)
                && failure.path == *failure.task.path()
                && self.reindexing.trusts_bounds
            {
                extent.add_extent(known);
            }
            let file = UnreadableFile {
                data_extent: matches!(failure.task, FileTask::ResolveDeletes { .. })
                    .then(|| extent.clone()),
                missing_work: failure.describe_missing_work(extent),
                first_failure_unix_ms: earlier
                    .map_or(step_unix_ms, |file| file.first_failure_unix_ms)
                    .min(*unresolved_since.get(&task_id).unwrap_or(&u64::MAX)),
                is_confirmed: earlier.is_some_and(|file| {
                    file.is_confirmed
                        || !failure.may_be_transient
                        || step_unix_ms >= file.first_failure_unix_ms + CONFIRMATION_DELAY_MS
                }),
                path: failure.path,
                message: failure.message,
            };
            if let MissingWork::Rows { file_id, .. } = file.missing_work {
                self.removed_files.0.insert(file_id);
            }
            match indexes.get(&task_id) {
                Some(&index) => {
                    let missing_work =
                        merge_missing_work(files[index].missing_work.clone(), file.missing_work);
                    files[index] = UnreadableFile {
                        missing_work,
                        ..file
                    };
                }
                None => {
                    indexes.insert(task_id, files.len());
                    files.push(file);
                }
            }
        }
    }

    /// Keeps one record for each delete file whose row deletes are missing, however many data files
    /// it may apply to.
    pub(crate) fn share_row_deletes(&mut self) {
        let mut shared = BTreeMap::<_, (UnreadableFile, FileIdSet)>::new();
        self.unreadable_files.retain(|file| {
            let file_ids = match &file.missing_work {
                MissingWork::RowDeletes { file_id } => [*file_id].into(),
                MissingWork::SharedRowDeletes { file_ids } => file_ids.0.clone(),
                _ => return true,
            };
            let entry = shared.entry(file.path.clone());
            let (record, all_ids) = entry.or_insert_with(|| (file.clone(), FileIdSet::default()));
            let extents = record.data_extent.take().zip(file.data_extent.as_ref());
            record.data_extent = extents.map(|(mut extent, other)| {
                extent.add_extent(other);
                extent
            });
            record.is_confirmed |= file.is_confirmed;
            record.first_failure_unix_ms =
                file.first_failure_unix_ms.min(record.first_failure_unix_ms);
            all_ids.0 |= file_ids;
            false
        });
        for (record, mut file_ids) in shared.into_values() {
            file_ids.0.optimize();
            let missing_work = MissingWork::SharedRowDeletes { file_ids };
            self.unreadable_files.push(UnreadableFile {
                missing_work,
                ..record
            });
        }
    }
}

/// Returns the task that is to do `work`, if there is exactly one.
fn get_task_id(work: &MissingWork) -> Option<TaskId> {
    match work {
        MissingWork::Rows { file_id, .. } | MissingWork::RowDeletes { file_id } => {
            Some(TaskId::DataFile(*file_id))
        }
        MissingWork::KeyDeletes { file, .. } => Some(TaskId::KeyDeletes(file.clone())),
        MissingWork::SharedRowDeletes { .. }
        | MissingWork::LostRecords { .. }
        | MissingWork::WithheldRows { .. } => None,
    }
}

/// Combines two failures of one task. For a data file, the earlier covers at least the same work.
fn merge_missing_work(mut earlier: MissingWork, later: MissingWork) -> MissingWork {
    if let MissingWork::KeyDeletes {
        file_id_limit,
        extent,
        ..
    } = &mut earlier
        && let MissingWork::KeyDeletes {
            file_id_limit: later_limit,
            extent: later_extent,
            ..
        } = later
    {
        *file_id_limit = later_limit.max(*file_id_limit);
        if !extent.has_key_bounds() {
            *extent = later_extent;
        }
    }
    earlier
}

/// The timers of one build. A new leader starts with a retry of every file.
#[derive(Default)]
pub(crate) struct RetrySchedule {
    held_since: Option<Instant>,
    retried_at: Option<Instant>,
    delay: Duration,
    /// Whether the last complete step had too many unreadable files.
    is_over_limit: bool,
}

impl RetrySchedule {
    pub fn is_due(&self, files: &[UnreadableFile]) -> bool {
        !files.is_empty() && self.has_elapsed()
    }

    pub fn has_elapsed(&self) -> bool {
        (self.retried_at).is_none_or(|time| time.elapsed() >= self.delay)
    }

    pub fn record_retry(&mut self) {
        self.retried_at = Some(Instant::now());
        self.delay = (2 * self.delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    }

    /// Selects the work that the next step repeats. Fails while too many files are unreadable,
    /// unless a retry is due, because no step could be published.
    pub fn select_retries(&mut self, files: &[UnreadableFile]) -> Result<Retries, TaskError> {
        let is_due = self.is_due(files);
        if is_due {
            self.record_retry();
        } else if self.is_over_limit {
            check_file_count(files)?;
        }
        let mut retries = Retries::default();
        for file in files.iter().filter(|file| is_due || !file.is_confirmed) {
            match &file.missing_work {
                MissingWork::Rows { file_id, .. } => {
                    retries.pinned_files.insert(*file_id);
                    retries.unindexed_files.insert(*file_id)
                }
                MissingWork::RowDeletes { file_id } => retries.unresolved_files.insert(*file_id),
                MissingWork::KeyDeletes { file, .. } => retries.key_deletes.insert(file.clone()),
                MissingWork::LostRecords { file_id, .. } => retries.lost_files.insert(*file_id),
                MissingWork::SharedRowDeletes { file_ids } => {
                    retries.unresolved_files.extend(&file_ids.0);
                    continue;
                }
                MissingWork::WithheldRows { .. } => continue,
            };
        }
        Ok(retries)
    }

    /// Fails unless a version may be published with `files`, which are then all confirmed.
    pub fn confirm_files(&mut self, files: &mut [UnreadableFile]) -> Result<(), TaskError> {
        if let Some(file) = files.iter().find(|file| !file.is_confirmed) {
            // A new defect does not inherit the long delay of an old one.
            self.delay = Duration::ZERO;
            if self.held_since.get_or_insert_with(Instant::now).elapsed() < MAX_HOLD_DURATION {
                return Err(TaskError::transient(&file.message));
            }
        }
        self.held_since = None;
        files.iter_mut().for_each(|file| file.is_confirmed = true);
        let result = check_file_count(files);
        self.is_over_limit = result.is_err();
        result
    }
}

fn check_file_count(files: &[UnreadableFile]) -> Result<(), TaskError> {
    let count = files.iter().filter(|file| !file.is_withholding()).count();
    match files.first() {
        Some(file) if count > MAX_UNREADABLE_FILE_COUNT => Err(TaskError {
            message: format!(
                "{count} files are unreadable, above the limit of {MAX_UNREADABLE_FILE_COUNT}; the first: {}",
                file.message
            ),
            blocking_file: Some(file.path.to_string()),
            may_be_transient: false,
        }),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_files(count: u64, is_confirmed: bool) -> Vec<UnreadableFile> {
        let build_file = |file_id| UnreadableFile {
            path: "file".into(),
            message: "access denied".into(),
            missing_work: MissingWork::RowDeletes { file_id },
            first_failure_unix_ms: 0,
            data_extent: None,
            is_confirmed,
        };
        (0..count).map(build_file).collect()
    }

    #[test]
    fn an_unconfirmed_failure_holds_the_version_for_a_bounded_time() {
        let (mut schedule, mut files) = (RetrySchedule::default(), build_files(1, false));
        assert!(schedule.confirm_files(&mut files).is_err());
        schedule.held_since = schedule.held_since.map(|time| time - MAX_HOLD_DURATION);
        assert!(schedule.confirm_files(&mut files).is_ok() && files[0].is_confirmed);
    }

    #[test]
    fn too_many_unreadable_files_block_the_snapshot() {
        let mut files = build_files(MAX_UNREADABLE_FILE_COUNT as u64 + 1, true);
        let mut schedule = RetrySchedule::default();
        assert!(schedule.confirm_files(&mut files[1..]).is_ok());
        let error = schedule.confirm_files(&mut files).unwrap_err();
        assert_eq!(error.blocking_file.as_deref(), Some("file"));
    }
}
