//! The division of the archive into files.
//!
//! A file has one *part* of the rows of [`VirtualTable::cohorts_per_file`] adjacent cohorts of a
//! bucket. The files are numbered by those cohorts, then by bucket, then by part.

use std::ops::Range;

use super::{VirtualListener, VirtualTable};
use crate::model::TimeRange;

/// The rows that `slots` have in `period`.
#[derive(Clone, Debug, PartialEq)]
pub struct ArchivePart {
    pub slots: Range<usize>,
    pub period: TimeRange,
    /// The rows of a cohort before each of `slots`, and then all of them.
    row_offsets: Vec<u64>,
}

impl ArchivePart {
    pub(super) fn new(table: &VirtualTable, slots: Range<usize>, period: TimeRange) -> Self {
        let mut row_offsets = vec![0];
        for slot in slots.clone() {
            let rows = table.get_archive_series(slot).find_rows(period);
            row_offsets.push(row_offsets[slot - slots.start] + rows.end - rows.start);
        }
        Self {
            slots,
            period,
            row_offsets,
        }
    }

    /// Counts the rows of `cohort_count` cohorts, and those of the next one before `end_slot`.
    pub fn count_rows_before(&self, cohort_count: u32, end_slot: usize) -> u64 {
        u64::from(cohort_count) * self.row_offsets[self.slots.len()]
            + self.row_offsets[end_slot - self.slots.start]
    }
}

impl VirtualTable {
    pub fn count_archive_files(&self) -> u64 {
        self.count_cohorts() / u64::from(self.cohorts_per_file) * self.archive_parts.len() as u64
    }

    /// Iterates over the numbers of the archive files that can have rows of `listener`.
    pub fn iter_archive_numbers(&self, listener: VirtualListener) -> impl Iterator<Item = u64> {
        let group = u64::from(listener.cohort / self.cohorts_per_file);
        let first_number = (group * u64::from(self.bucket_count) + u64::from(listener.bucket))
            * self.archive_parts.len() as u64;
        let parts = (first_number..).zip(&self.archive_parts);
        parts
            .filter_map(move |(number, part)| part.slots.contains(&listener.slot).then_some(number))
    }

    /// Returns the bucket, the first cohort and the index in `archive_parts` of the file `number`.
    pub fn locate_archive_file(&self, number: u64) -> (u32, u32, usize) {
        let part_count = self.archive_parts.len() as u64;
        let (group, bucket_count) = (number / part_count, u64::from(self.bucket_count));
        (
            (group % bucket_count) as u32,
            (group / bucket_count) as u32 * self.cohorts_per_file,
            (number % part_count) as usize,
        )
    }
}
