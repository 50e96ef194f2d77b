//! Recognizes a manifest list that is truncated between two Avro blocks, and so is still well-formed.

use super::{FileTracker, TableChange};
use crate::table::ManifestSource;
use crate::{Snapshot, TableError, TableState};

impl FileTracker {
    /// Fails if appends leave fewer files than their summary states. Writers get those totals wrong,
    /// so one counts only if it was right for the tracked snapshot, or if files have disappeared.
    pub(super) fn check_file_counts(
        &self,
        state: &TableState,
        change: &TableChange,
    ) -> Result<(), TableError> {
        let (Some(tracked), Some(current)) = (self.header.snapshot, &state.snapshot) else {
            return Ok(());
        };
        let ManifestSource::List(path) = &current.manifests else {
            return Ok(());
        };
        if !change.is_complete
            || state.bucket_view.is_some()
            || tracked.snapshot_id == current.snapshot_id
            || !state.has_only_appends(Some(tracked.snapshot_id), Some(current.snapshot_id))
        {
            return Ok(());
        }
        let mut next = self.clone();
        next.apply(&change.tracker_change)?;
        let [previous, actual] = [self, &next]
            .map(Self::get_totals)
            .map(|totals| [totals.data_file_count, totals.delete_file_count]);
        let get_counts = |snapshot: &Snapshot| {
            [
                snapshot.total_data_file_count,
                snapshot.total_delete_file_count,
            ]
        };
        let previously_stated = state
            .find_snapshot(tracked.snapshot_id)
            .map(get_counts)
            .unwrap_or_default();
        let is_short = |kind: usize| {
            Some(actual[kind]) < get_counts(current)[kind]
                && (previously_stated[kind] == Some(previous[kind])
                    || actual[kind] < previous[kind])
        };
        match (0..actual.len()).any(is_short) {
            true => Err(TableError::corrupt(
                path,
                "it has fewer files than the snapshot's summary states",
            )),
            false => Ok(()),
        }
    }
}
