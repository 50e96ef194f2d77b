//! Keeps files that have expired during a step out of a version's unreadable files.

use std::collections::HashSet;
use std::sync::Arc;

use lakeseek_metadata::{MissingWork, UnreadableFile};
use lakeseek_source::{DiffOptions, FileTracker};

use super::Build;
use crate::error::{Result, TaskError};
use crate::leader::publication::IndexWriter;
use crate::step::StepPlan;

impl Build {
    /// Fails if the build has an unreadable file that the served version lacks, and that the table has
    /// dropped. Its version would refuse lookups, although a later snapshot does not need that file.
    ///
    /// A table drops a file before it deletes it, so only a load after the failed read can tell.
    pub async fn check_expired_files(&self, writer: &IndexWriter, plan: &StepPlan) -> Result<()> {
        // A version of the served snapshot repairs it, or refuses what it had answered wrongly.
        let served = writer.served.as_ref();
        let Some(served) = served.filter(|served| served.snapshot != plan.snapshot) else {
            return Ok(());
        };
        let known_paths =
            HashSet::<_>::from_iter(served.unreadable_files.iter().map(|it| &it.path));
        let is_new = |file: &&UnreadableFile| !known_paths.contains(&file.path);
        let new_files = Vec::from_iter(self.state.unreadable_files.iter().filter(is_new));
        if new_files.is_empty() {
            return Ok(());
        }
        let mut table = writer.index.source.table_source.load().await?;
        if self.state.bucket_view.is_some() {
            Arc::make_mut(&mut table).bucket_view = self.state.bucket_view;
        }
        let options = DiffOptions {
            key: self.state.definition.key,
            next_file_id: writer.get_next_file_id(),
            max_new_file_count: writer.context.thresholds.max_step_file_count,
        };
        let diff = self.tracker.diff(&writer.table_reader, &table, options);
        let (change, mut tracker) = (diff.await?, self.tracker.clone());
        tracker.apply(&change.tracker_change)?;
        let dropped_paths = &list_delete_paths(&self.tracker) - &list_delete_paths(&tracker);
        let is_removed = |file_id| change.removed_file_ids.binary_search(&file_id).is_ok();
        let is_dropped = |file: &&UnreadableFile| {
            dropped_paths.contains(&*file.path)
                || match &file.missing_work {
                    MissingWork::Rows { file_id, .. } | MissingWork::RowDeletes { file_id } => {
                        is_removed(*file_id)
                    }
                    MissingWork::SharedRowDeletes { file_ids } => file_ids.0.iter().all(is_removed),
                    MissingWork::KeyDeletes { file, .. } => !tracker.has_delete_file(file),
                    MissingWork::LostRecords { .. } | MissingWork::WithheldRows { .. } => false,
                }
        };
        let Some(file) = new_files.into_iter().find(is_dropped) else {
            return Ok(());
        };
        writer.index.versions.request_poll();
        let cause = "a file left the table before it was indexed; if that recurs, keep snapshots for longer";
        Err(TaskError::transient(format!("{cause}: {}", file.message)).into())
    }
}

fn list_delete_paths(tracker: &FileTracker) -> HashSet<&str> {
    HashSet::from_iter(tracker.iter_position_deletes().map(|file| &*file.path))
}
