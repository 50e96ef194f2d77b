//! Finds data files that were overwritten before this index first read them.
//!
//! [`lakeseek_source::overwrites`] has the rule.

use std::collections::HashSet;
use std::sync::Arc;

use futures::TryStreamExt;
use lakeseek_metadata::{UnreadableFile, VersionState};
use lakeseek_source::overwrites::{BOUNDS_MISMATCH_CAUSE, CommitTimes};
use lakeseek_source::reader::run_concurrently;
use lakeseek_source::{FileTask, FileTracker, TableError, TableState};

use crate::IndexHandle;
use crate::error::{Result, TaskError};
use crate::leader::build_state::BuildState;
use crate::leader::publication::IndexWriter;
use crate::leader::tracker_store::TrackerStore;
use crate::step::{StepOutput, StepPlan};
use crate::tasks::failure::TaskFailure;

/// Returns the active versions of the other indexes of the table `table_uuid`, except the damaged ones.
async fn load_other_versions(
    writer: &IndexWriter,
    table_uuid: &str,
) -> Result<Vec<Arc<VersionState>>> {
    let mut indexes = Vec::from_iter(
        writer
            .started_indexes
            .lock()
            .values()
            .map(|it| it.1.clone()),
    );
    indexes.retain(|index| {
        let active = index.versions.get_last_active();
        index.config.name != writer.index.config.name
            && active.is_none_or(|active| active.table_uuid == table_uuid)
    });
    let mut versions = Vec::new();
    for index in indexes {
        match load_active_version(writer, &index).await {
            Err(error) if error.is_index_damage() => {}
            version => versions.extend(version?),
        }
    }
    versions.retain(|version| version.manifest.table_uuid == table_uuid);
    Ok(versions)
}

async fn load_active_version(
    writer: &IndexWriter,
    index: &IndexHandle,
) -> Result<Option<Arc<VersionState>>> {
    let head = writer.context.cluster.open_head(&index.config.name);
    let Some(version) = head.get_latest().and_then(|head| head.active) else {
        return Ok(None);
    };
    Ok(Some(index.versions.load(version).await?))
}

/// Returns the trackers of the other indexes of the table `table_uuid`, except the damaged ones.
pub(super) async fn load_other_trackers(
    writer: &IndexWriter,
    table_uuid: &str,
) -> Result<Vec<FileTracker>> {
    let mut trackers = Vec::new();
    for state in load_other_versions(writer, table_uuid).await? {
        let store = TrackerStore {
            paths: state.paths.clone(),
            ..writer.open_tracker_store(state.manifest.generation)
        };
        match store.load_tracker(&state.manifest.tracker_log).await {
            Err(error) if error.is_index_damage() => {}
            tracker => trackers.push(tracker?),
        }
    }
    Ok(trackers)
}

/// Returns the files that the build `state` has refused as overwritten. The first build of a
/// generation inherits those of the served generation and of the table's other indexes.
pub(super) async fn load_overwritten_paths(
    writer: &IndexWriter,
    state: &BuildState,
) -> Result<HashSet<Arc<str>>> {
    let mut paths = collect_overwritten_paths(&state.unreadable_files);
    if state.parent.is_some() {
        return Ok(paths);
    }
    if let Some(served) = &writer.served
        && served.table_uuid == state.table_uuid
    {
        paths.extend(collect_overwritten_paths(&served.unreadable_files));
    }
    for version in load_other_versions(writer, &state.table_uuid).await? {
        paths.extend(collect_overwritten_paths(
            &version.manifest.unreadable_files,
        ));
    }
    Ok(paths)
}

/// Keeps the refusal of each file of `known_paths` whose read has failed for another cause. The
/// cause comes first, because a stored message can be truncated.
pub(super) fn preserve_refusals(known_paths: &HashSet<Arc<str>>, failures: &mut [TaskFailure]) {
    for failure in failures {
        if let FileTask::IndexFile { scan, .. } = &failure.task
            && known_paths.contains(&scan.file.path)
        {
            // The error may name one of the file's delete files instead.
            failure.path = scan.file.path.clone();
            let (path, message) = (&failure.path, &failure.message);
            failure.message =
                format!("{path}: {BOUNDS_MISMATCH_CAUSE}; its last read failed: {message}");
        }
    }
}

/// Returns the files that were refused for their bounds and their time. They stay refused while they
/// contradict their bounds, also after the metadata with the time of their commit is deleted.
pub(crate) fn collect_overwritten_paths(files: &[UnreadableFile]) -> HashSet<Arc<str>> {
    let files = files.iter();
    let overwritten = files.filter(|file| file.message.contains(BOUNDS_MISMATCH_CAUSE));
    overwritten.map(|file| file.path.clone()).collect()
}

/// Turns each file of `output` that contradicts its bounds, and is newer than its commit, into a
/// failure. `tracker` has the files of `plan`.
pub(super) async fn reject_overwritten_files(
    writer: &IndexWriter,
    table: &TableState,
    tracker: &FileTracker,
    known_paths: &HashSet<Arc<str>>,
    plan: &StepPlan,
    output: &mut StepOutput,
) -> Result<()> {
    let file_ids = Vec::from_iter(&output.out_of_bounds_files.0);
    let planned = plan.snapshot.and_then(|it| table.find_snapshot(it.id));
    let planned = planned.map(|snapshot| table.at_snapshot(snapshot));
    let reader = &writer.table_reader;
    let entries = tracker.find_entries(reader, planned.as_ref().unwrap_or(table), &file_ids);
    let (entries, times) = (entries.await?, &CommitTimes::new(reader.storage.clone()));
    let checks = Vec::from_iter(
        entries
            .into_iter()
            .map(|(file_id, entry, manifest)| async move {
                if known_paths.contains(&entry.file.path) {
                    return Ok(Some(file_id));
                }
                let is_newer = times.is_newer_than_commit(
                    table,
                    &entry.file.path,
                    entry.snapshot_id,
                    &manifest,
                );
                Ok::<_, TableError>(is_newer.await?.then_some(file_id))
            }),
    );
    let results: Vec<_> = run_concurrently(checks.into_iter()).try_collect().await?;
    let overwritten_ids = Vec::from_iter(results.into_iter().flatten());
    output.has_wrong_bounds = overwritten_ids.len() < file_ids.len();
    for task in &plan.tasks {
        if let FileTask::IndexFile { file_id, scan, .. } = task
            && overwritten_ids.binary_search(file_id).is_ok()
        {
            let error = TaskError::in_file(&scan.file.path, BOUNDS_MISMATCH_CAUSE);
            output
                .failures
                .push(TaskFailure::from_error(task.clone(), error)?);
            output.fingerprints.remove(file_id);
        }
    }
    Ok(())
}
