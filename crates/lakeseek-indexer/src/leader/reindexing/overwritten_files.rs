//! Searches the files that release 0.4.0, or an earlier one, has indexed for overwritten ones.
//!
//! The search takes one HEAD request for each file, and reads the sort columns of those that are
//! newer than their commits. The step that indexes a suspect again refuses it. No lookup waits.

use std::time::Duration;

use futures::{StreamExt, stream};
use lakeseek_source::manifest::ManifestEntry;
use lakeseek_source::overwrites::{CommitTimes, TIME_COMPARISON_CONCURRENCY, contradicts_bounds};
use lakeseek_source::{Retries, TableError};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::ReindexingPlanner;
use super::inspection::list_first_ids;
use crate::error::Result;
use crate::step::ReindexingProgress;

/// These bound the search of one step, during which no commit is indexed.
const MAX_SEARCHED_FILE_COUNT: usize = 10_000;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_READS: usize = 8;

enum Verdict {
    Intact,
    Overwritten,
    /// It is newer than its commit, and unreadable.
    Unchecked,
    /// Its comparison takes longer than `SEARCH_TIMEOUT`, so a worker makes it.
    Deferred,
}

impl ReindexingPlanner<'_> {
    /// Adds the next part of the search to `progress`, unless that advances a repair pass.
    pub async fn select_overwritten_files(
        &self,
        progress: &mut ReindexingProgress,
        retries: &mut Retries,
    ) -> Result<()> {
        if matches!(progress, ReindexingProgress::None) {
            *progress = ReindexingProgress::Audit(self.state.reindexing.audit.clone());
        }
        let (ReindexingProgress::Audit(audit)
        | ReindexingProgress::Repair {
            audit: Some(audit), ..
        }) = progress
        else {
            return Ok(());
        };
        let range =
            (audit.overwrite_search_ids.clone()).unwrap_or(0..self.writer.get_next_file_id());
        let (file_ids, mut next_file_id) =
            list_first_ids(self.tracker, &range, MAX_SEARCHED_FILE_COUNT);
        let (definition, reader) = (&self.state.definition, &self.writer.table_reader);
        let mut field_ids = vec![definition.key.get_leading_id()];
        field_ids.extend(definition.order_field_id);
        let entries = (self.tracker).find_entries(reader, self.table, &file_ids, &field_ids);
        let entries = entries.await?;

        let times = &CommitTimes::new(reader.storage.clone());
        let permits = &Semaphore::new(MAX_CONCURRENT_READS);
        let checks = Vec::from_iter(entries.iter().map(|(_, entry, manifest)| async move {
            let (path, snapshot_id) = (&entry.file.path, entry.snapshot_id);
            match (times.is_newer_than_commit(self.table, path, snapshot_id, manifest)).await {
                Ok(true) => self.check_newer_file(entry, permits).await,
                Ok(false) => Ok(Verdict::Intact),
                Err(error) => self.classify_error(error),
            }
        }));
        let mut verdicts = stream::iter(checks).buffered(TIME_COMPARISON_CONCURRENCY);
        let deadline = Instant::now() + SEARCH_TIMEOUT;
        let (mut suspects, mut overwritten_ids, mut unchecked_ids) = (vec![], vec![], vec![]);
        for (index, (file_id, entry, _)) in entries.iter().enumerate() {
            let verdict = match timeout_at(deadline, verdicts.next()).await {
                Ok(Some(Ok(verdict))) => verdict,
                Ok(Some(Err(error))) if index == 0 => return Err(error.into()),
                Err(_) if index == 0 => Verdict::Deferred,
                _ => {
                    next_file_id = *file_id;
                    break;
                }
            };
            match verdict {
                Verdict::Intact => continue,
                Verdict::Unchecked => {
                    unchecked_ids.push(*file_id);
                    continue;
                }
                Verdict::Overwritten => overwritten_ids.push(*file_id),
                Verdict::Deferred => {}
            }
            suspects.push((*file_id, Some(entry.file.clone())));
        }
        drop(verdicts);

        let (suspect_ids, first_excess_id) = self.select_within_budget(suspects.into_iter());
        let unreadable = self.select_readable_files(suspect_ids, retries).await?;
        unchecked_ids.extend(unreadable.iter().map(|file| file.file_id));
        overwritten_ids.retain(|id| retries.unindexed_files.contains(id));
        retries.overwritten_files.extend(overwritten_ids);
        audit.add_unchecked_files(unchecked_ids);
        audit.overwrite_search_ids = Some(first_excess_id.unwrap_or(next_file_id)..range.end);
        Ok(())
    }

    async fn check_newer_file(
        &self,
        entry: &ManifestEntry,
        permits: &Semaphore,
    ) -> Result<Verdict, TableError> {
        let _permit = permits.acquire().await;
        let definition = &self.state.definition;
        let columns = (definition.key, definition.order_field_id);
        match contradicts_bounds(&self.writer.table_reader, self.table, entry, columns).await {
            Ok(true) => Ok(Verdict::Overwritten),
            Ok(false) => Ok(Verdict::Intact),
            Err(error) => self.classify_error(error),
        }
    }

    /// Archiving a file can make it newer, so that needs another sign: the index has read wrong bounds.
    fn classify_error(&self, error: TableError) -> Result<Verdict, TableError> {
        match error.get_unreadable_file() {
            None => Err(error),
            Some(_) if self.state.reindexing.has_wrong_bounds => Ok(Verdict::Unchecked),
            Some(_) => Ok(Verdict::Intact),
        }
    }
}
