//! Finds data files that were overwritten before this index first read them.
//!
//! [`lakeseek_source::overwrites`] has the rule. Its verdicts belong to a file's bytes, and not to an
//! index: bytes that one index of a table has refused are refused by all, and bytes that an index has
//! accepted stay accepted for its sort columns.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_metadata::VersionManifest;
use lakeseek_source::manifest::ManifestEntry;
use lakeseek_source::overwrites::{
    BOUNDS_MISMATCH_CAUSE, CommitTimes, TIME_COMPARISON_CONCURRENCY,
};
use lakeseek_source::{FileTask, FileTracker, RefusedFiles, TableError, TableState, TrackerChange};
use lakeseek_types::FileId;

use super::Build;
use super::other_indexes::{
    find_served_tracker, list_other_indexes, load_other_tracker, load_other_versions,
};
use crate::error::{Result, TaskError};
use crate::file_records::RefusalStore;
use crate::leader::build_state::BuildState;
use crate::leader::publication::IndexWriter;
use crate::step::{StepOutput, StepPlan};
use crate::tasks::failure::TaskFailure;

/// Loads the stored refusals of the table `table_uuid`, and shares this index's records on its node.
pub(super) async fn open_file_records(writer: &IndexWriter, table_uuid: &str) -> Result<()> {
    let store = RefusalStore::new(&writer.storage, &writer.context.index_store, table_uuid);
    let (stored, records) = (store.read_files().await?, &writer.index.file_records);
    records.refused_files.lock().merge_files(&stored);
    records.share_trackers(&writer.tracker_copies);
    Ok(())
}

/// Returns the refusals of all indexes of the table `table_uuid`, and keeps them beyond those indexes.
fn collect_refusals(writer: &IndexWriter, table_uuid: &str) -> RefusedFiles {
    let mut files = RefusedFiles::default();
    for index in list_other_indexes(writer, table_uuid) {
        files.merge_files(&index.file_records.refused_files.lock());
    }
    let mut own_files = writer.index.file_records.refused_files.lock();
    own_files.merge_files(&files);
    own_files.clone()
}

/// Returns those of `paths` whose fingerprints in `manifest` are of bytes that its index has checked.
pub(crate) fn select_accepted_paths(
    manifest: &VersionManifest,
    paths: impl Iterator<Item = Arc<str>>,
) -> HashSet<Arc<str>> {
    let audit = &manifest.reindexing.audit;
    if !audit.has_searched_overwrites() || audit.has_unchecked_files() {
        return HashSet::new();
    }
    let mut paths = HashSet::from_iter(paths);
    // An unreadable file can have the fingerprint of an index with other sort columns.
    for file in manifest.unreadable_files.iter() {
        paths.remove(&file.path);
    }
    paths
}

impl Build {
    /// Returns whether the next step would search for overwritten files, or refuse one.
    pub fn has_overwrite_work(&self, writer: &IndexWriter) -> bool {
        self.is_overwrite_search_due() || !self.list_refused_ids(writer).is_empty()
    }

    pub(super) fn is_overwrite_search_due(&self) -> bool {
        !self.state.reindexing.audit.has_searched_overwrites()
            && self.state.pending_files.0.is_empty()
            && self.overwrite_search_schedule.has_elapsed()
    }

    /// Lists the indexed files whose bytes another index of the table has refused.
    pub(super) fn list_refused_ids(&self, writer: &IndexWriter) -> BTreeSet<FileId> {
        let refusals = collect_refusals(writer, &self.state.table_uuid);
        if self.applied_refusal_count.load(Relaxed) == refusals.count_files() {
            return BTreeSet::new();
        }
        let file_ids = self.tracker.list_refused_ids(&refusals);
        if file_ids.is_empty() {
            (self.applied_refusal_count).store(refusals.count_files(), Relaxed);
        }
        file_ids
    }

    /// Turns each overwritten file of `output` into a failure. `change` is that of `plan`, with the
    /// fingerprints of `output`.
    pub(super) async fn reject_overwritten_files(
        &self,
        writer: &IndexWriter,
        table: &TableState,
        plan: &StepPlan,
        change: &mut TrackerChange,
        output: &mut StepOutput,
    ) -> Result<()> {
        let table_uuid = &self.state.table_uuid;
        let mut refusals = collect_refusals(writer, table_uuid);
        if !output.out_of_bounds_files.0.is_empty() {
            let mut tracker = self.tracker.clone();
            tracker.apply(change)?;
            let file_ids = Vec::from_iter(&output.out_of_bounds_files.0);
            let search = list_newer_files(writer, table, &tracker, plan, &file_ids, &refusals);
            let mut files = search.await?;
            self.remove_accepted_files(writer, plan, &mut files).await?;
            for (file_id, entry) in &files {
                if let Some(fingerprint) = output.fingerprints.get(file_id) {
                    refusals.insert_file(
                        &entry.file,
                        entry.snapshot_id,
                        fingerprint.content_checksum,
                    );
                }
            }
            if !files.is_empty() {
                let store =
                    RefusalStore::new(&writer.storage, &writer.context.index_store, table_uuid);
                store.add_files(&refusals).await?;
                (writer.index.file_records.refused_files.lock()).merge_files(&refusals);
            }
        }
        let is_read =
            |id: &FileId| plan.added_file_ids.contains(id) && output.fingerprints.contains_key(id);
        let file_ids = change.discard_refused_fingerprints(&refusals, is_read);
        for task in plan.tasks.iter().take_while(|_| !file_ids.is_empty()) {
            if let FileTask::IndexFile { file_id, scan, .. } = task
                && file_ids.contains(file_id)
            {
                let error = TaskError::in_file(&scan.file.path, BOUNDS_MISMATCH_CAUSE);
                (output.failures).push(TaskFailure::from_error(task.clone(), error)?);
                output.out_of_bounds_files.0.remove(*file_id);
                output.has_wrong_bounds = !output.out_of_bounds_files.0.is_empty();
            }
        }
        Ok(())
    }

    /// Removes those of `files` that have the bytes that an index with the same sort columns serves.
    async fn remove_accepted_files(
        &self,
        writer: &IndexWriter,
        plan: &StepPlan,
        files: &mut Vec<(FileId, ManifestEntry)>,
    ) -> Result<()> {
        // The worker has compared a file with its fingerprint in `plan`.
        if !files.iter().any(|it| plan.fingerprints.contains_key(&it.0)) {
            return Ok(());
        }
        let BuildState {
            definition,
            table_uuid,
            ..
        } = &self.state;
        let has_same_columns = |manifest: &VersionManifest| {
            manifest.table_uuid == *table_uuid
                && manifest.definition.key == definition.key
                && manifest.definition.order_field_id == definition.order_field_id
        };
        let mut remove_files = |manifest: &VersionManifest, tracker: Option<FileTracker>| {
            let entries = files.iter().map(|(_, it)| (&it.file, it.snapshot_id));
            let fingerprints = tracker.unwrap_or_default().find_live_fingerprints(entries);
            let paths = select_accepted_paths(manifest, fingerprints.keys().cloned());
            files.retain(|(file_id, ManifestEntry { file, .. })| {
                !paths.contains(&file.path)
                    || plan.fingerprints.get(file_id).map(|it| it.content_checksum)
                        != Some(fingerprints[&file.path].content_checksum)
            });
        };
        if let Some(served) = writer.served.as_ref().filter(|it| has_same_columns(it)) {
            remove_files(served, find_served_tracker(writer, served).await?);
        }
        if self.state.parent.is_none() {
            for version in load_other_versions(writer, table_uuid).await? {
                if has_same_columns(&version.1) {
                    remove_files(&version.1, load_other_tracker(writer, &version).await?);
                }
            }
        }
        Ok(())
    }
}

/// Lists those of the ascending `file_ids` that are newer than their commits, or once were.
/// `tracker` has the files of `plan`.
async fn list_newer_files(
    writer: &IndexWriter,
    table: &TableState,
    tracker: &FileTracker,
    plan: &StepPlan,
    file_ids: &[FileId],
    refusals: &RefusedFiles,
) -> Result<Vec<(FileId, ManifestEntry)>> {
    let planned = plan.snapshot.and_then(|it| table.find_snapshot(it.id));
    let planned = planned.map(|snapshot| table.at_snapshot(snapshot));
    let reader = &writer.table_reader;
    let entries = tracker.find_entries(reader, planned.as_ref().unwrap_or(table), file_ids, &[]);
    let (entries, times) = (entries.await?, &CommitTimes::new(reader.storage.clone()));
    let checks = entries
        .into_iter()
        .map(|(file_id, entry, manifest)| async move {
            let (path, snapshot_id) = (&entry.file.path, entry.snapshot_id);
            let is_newer = refusals.has_file(&entry.file, snapshot_id)
                || (times.is_newer_than_commit(table, path, snapshot_id, &manifest)).await?;
            Ok::<_, TableError>(is_newer.then_some((file_id, entry)))
        });
    let checks = stream::iter(Vec::from_iter(checks));
    let files: Vec<_> = (checks.buffer_unordered(TIME_COMPARISON_CONCURRENCY))
        .try_collect()
        .await?;
    Ok(files.into_iter().flatten().collect())
}
