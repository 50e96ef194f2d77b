//! Estimates the progress of a build, for the index's status.

use std::sync::atomic::Ordering;

use lakeseek_types::wire::IndexingProgress;

use super::{Build, Phase};
use crate::leader::table_poll::TablePoll;
use crate::tasks::batch::sum_added_bytes;

impl Build {
    /// Returns the progress of the running step, or of the whole backfill that it is part of.
    pub fn estimate_progress(&self, poll: &TablePoll) -> Option<IndexingProgress> {
        let (mut indexed_bytes, mut completed_bytes, mut total_bytes) = (0, 0_u64, 0_u64);
        let (mut started_at, initial_bytes) = (self.opened_at, self.initial_table_bytes);
        let has_view = self.state.bucket_view.is_some();
        let is_backfill = self.state.parent.is_none() || has_view;
        if let (Some(plan), Phase::Running(running)) = (&self.state.plan, &self.phase) {
            indexed_bytes = running.counters.indexed_bytes.load(Ordering::Relaxed);
            let resumed_bytes = running.counters.resumed_bytes.load(Ordering::Relaxed);
            completed_bytes = resumed_bytes.saturating_add(indexed_bytes);
            total_bytes = sum_added_bytes(&plan.tasks);
            if !is_backfill {
                started_at = running.started_at;
            }
        } else if !has_view && (!is_backfill || !self.state.has_steps() || self.failure_count > 0) {
            return None;
        }
        if is_backfill {
            let table_bytes = poll
                .table
                .snapshot
                .as_ref()
                .and_then(|snapshot| snapshot.total_size_bytes);
            let earlier_step_bytes = self.state.totals.table_bytes.saturating_sub(initial_bytes);
            indexed_bytes = earlier_step_bytes.saturating_add(indexed_bytes);
            completed_bytes = completed_bytes.saturating_add(self.state.totals.table_bytes);
            total_bytes = total_bytes
                .saturating_add(self.state.totals.table_bytes)
                .max(table_bytes.unwrap_or(0));
        }
        let remaining_ratio =
            total_bytes.saturating_sub(completed_bytes) as f64 / indexed_bytes as f64;
        let remaining_seconds = started_at.elapsed().as_secs_f64() * remaining_ratio;
        Some(IndexingProgress {
            completed_bytes,
            total_bytes,
            // The scan rate does not predict the merging and loading that follow the scan.
            estimated_remaining_seconds: (completed_bytes < total_bytes
                && remaining_seconds.is_finite())
            .then(|| remaining_seconds.ceil() as u64),
        })
    }
}
