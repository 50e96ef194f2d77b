//! The live changes of the virtual table, with the commit numbers of [`ChangeSchedule`].
//!
//! Appends visit the buckets in rotation, and each adds one hour. Rewrites follow half a rotation
//! later, so half of the buckets have an appended file, also in the base table. Erasures visit the
//! buckets in rotation too, so the erased listeners of a bucket are those of its first cohorts.
//! Each kind of change is numbered from 0, and change `n` belongs to bucket `n % bucket_count`.

use std::ops::Range;

use super::{VirtualListener, VirtualTable};
use crate::model::{ChangeSchedule, CommitKind, CommitNumber};

/// Of 420 million listeners, this is 5% a year.
const MAX_ERASURES_PER_COMMIT: u64 = 40;
/// A table of at least this many cohorts has listeners to erase for this many commits.
const MIN_ERASURE_COMMIT_COUNT: u64 = 120;

impl VirtualTable {
    /// Returns the numbers of the changes that `commit` makes. Their kind is that of `commit`.
    pub fn list_changes(&self, commit: CommitNumber) -> Range<u64> {
        let Some(kind) = CommitKind::from_commit(commit) else {
            return 0..0;
        };
        self.count_changes(kind, commit - 1)..self.count_changes(kind, commit)
    }

    /// Counts the changes of `kind` up to and including `commit`.
    pub fn count_changes(&self, kind: CommitKind, commit: CommitNumber) -> u64 {
        let bucket_count = u64::from(self.bucket_count);
        // A rotation takes an hour, unless a tick would then have no append.
        let rotation_ticks = bucket_count.min(ChangeSchedule::TICKS_PER_HOUR);
        let rotated_count = kind.count_ticks(commit) * bucket_count / rotation_ticks;
        match kind {
            CommitKind::Append => rotated_count + bucket_count / 2,
            CommitKind::Rewrite => rotated_count,
            CommitKind::Erasure => {
                let commit_count = ChangeSchedule::count_erasure_commits(commit);
                (commit_count * self.get_erasures_per_commit()).min(self.count_cohorts())
            }
            CommitKind::Replacement | CommitKind::Bulk => 0,
        }
    }

    pub fn get_erasures_per_commit(&self) -> u64 {
        (self.count_cohorts() / MIN_ERASURE_COMMIT_COUNT).clamp(1, MAX_ERASURES_PER_COMMIT)
    }

    /// Returns the bucket of change `number`, and how many earlier changes of that kind it had.
    pub fn locate_change(&self, number: u64) -> (u32, u32) {
        let bucket_count = u64::from(self.bucket_count);
        (
            (number % bucket_count) as u32,
            (number / bucket_count) as u32,
        )
    }

    pub fn get_erased_listener(&self, erasure_number: u64) -> VirtualListener {
        let (bucket, cohort) = self.locate_change(erasure_number);
        VirtualListener {
            bucket,
            cohort,
            slot: self.erasable_slot,
        }
    }

    /// Counts the recent hours that `bucket` has at `commit`.
    pub fn count_hours(&self, bucket: u32, commit: CommitNumber) -> u32 {
        self.initial_hour_count + self.count_bucket_changes(CommitKind::Append, bucket, commit)
    }

    pub fn count_erased_cohorts(&self, bucket: u32, commit: CommitNumber) -> u32 {
        self.count_bucket_changes(CommitKind::Erasure, bucket, commit)
    }

    pub(super) fn has_rows(&self, listener: VirtualListener, commit: CommitNumber) -> bool {
        let is_erased = listener.slot == self.erasable_slot
            && listener.cohort < self.count_erased_cohorts(listener.bucket, commit);
        listener.slot != VirtualListener::ABSENT_SLOT && !is_erased
    }

    fn count_bucket_changes(&self, kind: CommitKind, bucket: u32, commit: CommitNumber) -> u32 {
        let count = self.count_changes(kind, commit);
        count
            .saturating_sub(bucket.into())
            .div_ceil(self.bucket_count.into()) as u32
    }
}
