//! Purges a generation that is not published yet, and so has no replicas that would.
//!
//! Once a purge is due, the running step ends early, and leaves its remaining files to later steps.
//! The next one records the table's deletes and ends early too. If a delete takes too long, its data
//! files are removed instead, and indexed again later. A step without tasks then merges all deltas
//! into new ones, after which every older object of the build is garbage.
//!
//! A file that takes longer than the interval between purges would never be indexed. So a build that
//! completes no batch pins one poll of the table for a while, and the served generation pauses. The
//! deadline of a delete starts only when a version shows it, so the later deletes need no purge yet.

use std::time::Duration;

use lakeseek_metadata::FileIdSet;
use lakeseek_source::{DiffOptions, FileTask, FileTracker, TableReader, TrackerChange};
use tokio::time::Instant;

use crate::error::Result;
use crate::leader::build_state::BuildState;
use crate::leader::table_poll::TablePoll;
use crate::step::StepPlan;
use crate::step::purging::PurgePlan;
use crate::tasks::merge::PurgeFloor;

/// As for the replicas, this leaves time for the merge and for garbage collection.
const PURGES_PER_DEADLINE: u32 = 4;
const MIN_DELETE_TIMEOUT: Duration = Duration::from_secs(5);
/// Batches shrink by this factor after each purge interval in which none was completed, and double
/// after any other.
const BATCH_COST_RATIO: u64 = 16;
/// With it, every batch has one task.
const MAX_BATCH_COST_DIVISOR: u64 = 4096;

/// Commits wait for a pin and for the step after it, and must still be served within 3 minutes.
const MAX_PAUSING_PIN_DURATION: Duration = Duration::from_secs(60);

/// Returns the time over which a worker may spread a batch, which must end between two purges.
pub(crate) fn compute_max_request_duration(purge_deadline: Duration) -> Duration {
    purge_deadline / PURGES_PER_DEADLINE / 4
}

/// Returns how long a purge waits for the deletes of an interrupted step.
pub(crate) fn compute_delete_timeout(purge_deadline: Duration) -> Duration {
    (purge_deadline / 8).max(MIN_DELETE_TIMEOUT)
}

impl StepPlan {
    /// Returns whether the build may need a purge after this step or the next one. `tracker` is the
    /// one before this step.
    pub async fn may_hold_removed_values(
        &self,
        tracker: &FileTracker,
        reader: &TableReader,
        poll: &TablePoll,
    ) -> Result<bool> {
        if self.removes_values || self.context.schema != poll.table.schema {
            return Ok(true);
        }
        if self.snapshot == poll.get_snapshot() {
            return Ok(false);
        }
        // Only a diff shows whether later commits have removed rows, whatever their summaries say.
        let mut tracker = tracker.clone();
        tracker.apply(&TrackerChange::decode(&self.tracker_change)?)?;
        let options = DiffOptions {
            key: self.context.definition.key,
            next_file_id: self.added_file_ids.end,
            max_new_file_count: 0,
        };
        let change = tracker.diff(reader, &poll.table, options).await;
        Ok(!change.is_ok_and(|change| {
            change.removed_file_ids.is_empty() && change.tasks.iter().all(FileTask::is_new_file)
        }))
    }
}

impl BuildState {
    pub fn plan_purge(&self) -> PurgePlan {
        let floor = PurgeFloor {
            live_files: FileIdSet(&self.added_files.0 - &self.removed_files.0),
            first_covered_file_id: self.covering.first_file_id,
            live_columns: self
                .definition
                .find_live_columns(&self.schema, &self.covering),
            cleared_columns: self.definition.list_retired_columns(),
        };
        PurgePlan::new(self.deltas.clone(), floor)
    }

    /// Estimates how many data files of the polled snapshot are not indexed yet.
    pub fn count_remaining_files(&self, poll: &TablePoll) -> u64 {
        let snapshot = poll.table.snapshot.as_ref();
        let table_count = snapshot.and_then(|snapshot| snapshot.total_data_file_count);
        let untracked_count =
            table_count.map_or(0, |count| count.saturating_sub(self.totals.file_count));
        untracked_count + self.pending_files.0.len()
    }
}

/// Whether a build stays at one snapshot, so that no purge interrupts a slow file.
enum Pin {
    None,
    /// No batch was completed in the last interval, and batches cannot shrink further.
    Due,
    Active {
        poll: Box<TablePoll>,
        ends_at: Instant,
    },
}

/// The timers of one build.
pub(crate) struct PurgeSchedule {
    /// `None` in a resumed build that this leader has not purged.
    purged_at: Option<Instant>,
    /// Whether a file has been indexed since then. Otherwise purges are half as frequent.
    has_indexed_files: bool,
    progressed_at: Instant,
    earlier_idle_time: Duration,
    /// The table's files that the build lacked at its last purge.
    remaining_file_count: u64,
    /// Whether that number has once failed to fall, which has the same effect.
    is_behind: bool,
    /// As in `split_into_batches`. A purge discards the running batches, so they must end between two.
    pub batch_cost_divisor: u64,
    /// Whether the last interrupted step had the table's snapshot of that time, and so all its deletes.
    pub has_latest_deletes: bool,
    pin: Pin,
    /// The pins since a file was last indexed.
    pin_count: u32,
}

impl PurgeSchedule {
    pub fn new(is_resumed: bool) -> Self {
        Self {
            purged_at: (!is_resumed).then(Instant::now),
            has_indexed_files: is_resumed,
            progressed_at: Instant::now(),
            earlier_idle_time: Duration::ZERO,
            remaining_file_count: u64::MAX,
            is_behind: false,
            batch_cost_divisor: 1,
            has_latest_deletes: false,
            pin: Pin::None,
            pin_count: 0,
        }
    }

    pub fn is_due(&self, purge_deadline: Duration) -> bool {
        let factor = if self.is_behind || !self.has_indexed_files {
            2
        } else {
            1
        };
        let interval = purge_deadline / PURGES_PER_DEADLINE * factor;
        // A pinned build is purged of all that a version can have shown, before it starts a slow file.
        self.get_pinned_poll().is_some()
            || self.purged_at.is_none_or(|time| time.elapsed() >= interval)
    }

    /// Returns the poll that the build follows in place of later ones. No other build may be published.
    pub fn get_pinned_poll(&self) -> Option<&TablePoll> {
        match &self.pin {
            // A build that fails before `update_pin` must not pause the served generation for longer.
            Pin::Active { poll, ends_at } => (Instant::now() < *ends_at).then_some(poll),
            Pin::None | Pin::Due => None,
        }
    }

    /// Starts or ends a pin. `latest_poll` must not precede the snapshot of any version. Returns the
    /// duration of a pin that starts, which is short if it `pauses_commits` of a served generation.
    pub fn update_pin(
        &mut self,
        latest_poll: &TablePoll,
        purge_deadline: Duration,
        pauses_commits: bool,
    ) -> Option<Duration> {
        match &self.pin {
            Pin::None => {}
            Pin::Due => {
                let duration = match pauses_commits {
                    true => MAX_PAUSING_PIN_DURATION,
                    false => {
                        purge_deadline.max(MAX_PAUSING_PIN_DURATION) * (1 << self.pin_count.min(8))
                    }
                };
                let (poll, ends_at) = (Box::new(latest_poll.clone()), Instant::now() + duration);
                (self.pin, self.pin_count) = (Pin::Active { poll, ends_at }, self.pin_count + 1);
                return Some(duration);
            }
            Pin::Active { poll, ends_at } => {
                if Instant::now() >= *ends_at
                    || poll.table.schema != latest_poll.table.schema
                    || !latest_poll
                        .passage
                        .continues_position(poll.passage.position)
                {
                    self.end_pin();
                }
            }
        }
        None
    }

    pub fn end_pin(&mut self) {
        self.pin = Pin::None;
    }

    /// Returns whether a failing build must be given up, because it cannot be purged in time.
    pub fn is_overdue(&self, purge_deadline: Duration) -> bool {
        self.earlier_idle_time + self.progressed_at.elapsed() >= purge_deadline / 2
    }

    /// Counts `idle_time` from before this leader resumed the build.
    pub fn backdate_progress(&mut self, idle_time: Duration) {
        self.earlier_idle_time = idle_time;
    }

    pub fn record_indexed_files(&mut self) {
        (self.has_indexed_files, self.progressed_at) = (true, Instant::now());
        (self.earlier_idle_time, self.pin_count) = (Duration::ZERO, 0);
    }

    pub fn record_purge(&mut self, remaining_file_count: u64) {
        self.batch_cost_divisor = match self.has_indexed_files {
            true => self.batch_cost_divisor.div_ceil(2),
            false => (self.batch_cost_divisor * BATCH_COST_RATIO).min(MAX_BATCH_COST_DIVISOR),
        };
        if self.batch_cost_divisor == MAX_BATCH_COST_DIVISOR && matches!(self.pin, Pin::None) {
            self.pin = Pin::Due;
        }
        self.has_latest_deletes = false;
        self.is_behind |= remaining_file_count >= self.remaining_file_count;
        self.remaining_file_count = remaining_file_count;
        (self.has_indexed_files, self.progressed_at) = (false, Instant::now());
        (self.purged_at, self.earlier_idle_time) = (Some(self.progressed_at), Duration::ZERO);
    }

    /// Starts the next interval after a diff has shown that there is nothing to purge.
    pub fn skip_purge(&mut self) {
        (self.purged_at, self.has_indexed_files) = (Some(Instant::now()), false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_shrink_only_while_none_is_completed() {
        let mut schedule = PurgeSchedule::new(false);
        for (has_progress, expected) in [(true, 1), (false, 16), (false, 256), (true, 128)] {
            if has_progress {
                schedule.record_indexed_files();
            }
            schedule.record_purge(1);
            assert_eq!(schedule.batch_cost_divisor, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn purges_get_rarer_only_while_the_build_falls_behind() {
        let deadline = Duration::from_secs(40);
        let mut schedule = PurgeSchedule::new(false);
        for (remaining_file_count, interval_seconds) in
            [(900, 10), (899, 10), (899, 20), (899, 20), (5, 20)]
        {
            schedule.record_purge(remaining_file_count);
            schedule.record_indexed_files();
            tokio::time::advance(Duration::from_secs(interval_seconds - 1)).await;
            assert!(!schedule.is_due(deadline));
            tokio::time::advance(Duration::from_secs(1)).await;
            assert!(schedule.is_due(deadline));
        }
    }
}
