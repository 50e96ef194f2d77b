//! Completes a ledger's record of removed files where its own replay has not seen the removals.

use lakeseek_source::TableError;

use crate::Ledger;
use crate::creation::list_ancestor_paths;
use crate::files::FileUpdate;
use crate::history::{History, Parent, TableHistory, catch_unreadable};
use crate::known_paths::REMOVAL_RECORD_MARKER;
use crate::plan::load_history_since;

impl Ledger {
    /// Release 0.4.0 recorded a path only at its addition, and evicted it even if it was live. This
    /// records the live paths that are missing, and the removals that the table's history shows.
    pub(crate) async fn complete_known_paths(
        &mut self,
        table: &dyn TableHistory,
    ) -> Result<(), TableError> {
        let known_paths = &self.known_paths;
        if !known_paths.has_reached_eviction() || known_paths.contains(REMOVAL_RECORD_MARKER) {
            return Ok(());
        }
        let mut live_paths = Vec::from_iter(self.files.iter_files().map(|file| file.path_hash));
        live_paths.sort_unstable();
        let mut paths = match self.header.cursor.snapshot {
            Some(cursor) if self.header.cursor.table_id == table.get_head().table_id => {
                list_ancestor_paths(table, cursor, &self.files).await?
            }
            _ => Vec::new(),
        };
        paths.retain(|hash| live_paths.binary_search(hash).is_err());
        known_paths.retain_unknown(&mut live_paths);
        paths.extend(live_paths.into_iter().chain([REMOVAL_RECORD_MARKER]));
        self.record_step(self.header.clone(), FileUpdate::default(), paths);
        Ok(())
    }

    /// The last commits of a replaced table may never have been checked, so any file that is older
    /// than its successor may be one of theirs. This finds the watermark that covers them. It applies
    /// once the first state of the successor has passed, whose files can precede its creation.
    pub(crate) async fn load_creation_watermark(
        &mut self,
        table: &dyn TableHistory,
    ) -> Result<(), TableError> {
        let (head, cursor) = (table.get_head(), &self.header.cursor);
        if self.retired_table_ids.is_empty() || self.creation_watermark_ms.is_some() {
            return Ok(());
        }
        let has_commit = cursor.snapshot.is_some();
        let history = match has_commit {
            true => table.load_history(&|_| true).await?,
            false => load_history_since(table, &self.header, &head).await?,
        };
        let ancestors = head
            .snapshot
            .map(|it| history.iter_ancestors(it.snapshot_id));
        let oldest = ancestors.and_then(Iterator::last);
        let has_first_commit =
            oldest.is_some_and(|it| it.parent == Parent::Root || it.position.sequence_number == 1);
        let mut times_ms = Vec::new();
        // Otherwise the oldest object, and so the watermark, would advance with every expiry.
        if has_first_commit || !has_commit {
            let paths = oldest.into_iter();
            let paths = paths.flat_map(|it| it.list_path.iter().chain([&it.metadata_path]));
            for path in Vec::from_iter(paths.chain([&head.oldest_metadata_path])) {
                let time_ms = table.get_file_reader().get_modified_time_ms(path).await;
                times_ms.extend(catch_unreadable(time_ms)?);
            }
        }
        // ClickHouse's `OPTIMIZE` creates a table with several commits, which keep their timestamps.
        let may_precede_creation = |history: &History| {
            let mut commits = history.snapshots.values().map(|it| it.position);
            commits
                .any(|it| it.sequence_number == 2 && Some(&it.timestamp_ms) < times_ms.iter().min())
        };
        let is_sufficient = |history: &History| !history.has_earlier_files;
        self.creation_sequence_number = match !has_commit && may_precede_creation(&history) {
            true => table.load_history(&is_sufficient).await?,
            false => history,
        }
        .creation_sequence_number;
        // A store's times can be whole seconds, so the successor's first files can have that time.
        self.creation_watermark_ms = Some(times_ms.into_iter().min().map(|time_ms| time_ms - 1));
        if has_commit {
            self.apply_creation_watermark();
        }
        Ok(())
    }

    pub(crate) fn apply_creation_watermark(&mut self) {
        let cursor = self.header.cursor.snapshot;
        if cursor.is_some_and(|it| it.sequence_number < self.creation_sequence_number) {
            return;
        }
        let watermark_ms = self.creation_watermark_ms.flatten();
        self.update_header(|header| header.watermark_ms = header.watermark_ms.max(watermark_ms));
    }
}

#[cfg(test)]
mod tests;
