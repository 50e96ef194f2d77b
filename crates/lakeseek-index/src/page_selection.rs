//! Omits the ranges of runs that a page with a row limit cannot need, mostly without decoding them.
//!
//! Bounds are compared as *ranks*, which ascend in page order.

use std::ops::Range;
use std::sync::Arc;

use lakeseek_types::{FileId, FileRecord, OrderBounds, OrderRange, ProbeHit};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::error::Result;
use crate::probe::ProbeOutput;
use crate::probe_meter::ProbeMeter;
use crate::run::Run;

/// The first `row_count` rows after the order value `after`, and all that share the last one's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageLimit {
    pub row_count: u64,
    pub is_descending: bool,
    pub after: Option<i64>,
}

/// The entries that overlap a probe's range, but hold no row of its page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedRows {
    pub entry_count: usize,
    /// Whether one of them has a row for a later page.
    pub has_later_rows: bool,
    digest: u128,
}

impl ProbeOutput {
    /// Identifies the rows of all entries, skipped ones included, however those divide the rows.
    pub fn digest_rows(&self) -> u128 {
        let digests = self.hits.iter().map(|hit| {
            let (seed, rows) = (hash_file(&hit.file), hit.entry.rows.runs().iter());
            let digests = rows.map(|rows| digest_rows(seed, rows));
            digests.fold(0, u128::wrapping_add)
        });
        digests.fold(self.skipped.digest, u128::wrapping_add)
    }
}

/// The path counts, because a restored index can issue a file id again.
fn hash_file(file: &FileRecord) -> u64 {
    xxh3_64_with_seed(file.path.as_bytes(), file.file_id)
}

/// The digests of adjacent rows add up to that of their union.
fn digest_rows(file_hash: u64, rows: &Range<u64>) -> u128 {
    let hash_row = |row: u64| xxh3_128_with_seed(&row.to_le_bytes(), file_hash);
    hash_row(rows.end).wrapping_sub(hash_row(rows.start))
}

pub(crate) struct PageSelector<'a> {
    limit: PageLimit,
    range: OrderRange,
    hits: &'a mut Vec<ProbeHit>,
    meter: &'a ProbeMeter<'a>,
    /// For each hit outside the runs, its file, the row at which it ends in page order, and a number
    /// of matching rows up to there. Sorted.
    entry_ends: Vec<(FileId, u64, u64)>,
    /// The same for the last run.
    last_run_end: Option<(FileId, u64, u64)>,
    /// The hits have `limit.row_count` matching rows up to this rank.
    last_rank: Option<i64>,
    skipped: SkippedRows,
}

impl<'a> PageSelector<'a> {
    /// `hits` are the entries outside the runs.
    pub fn new(
        limit: PageLimit,
        range: OrderRange,
        hits: &'a mut Vec<ProbeHit>,
        meter: &'a ProbeMeter<'a>,
    ) -> Self {
        Self {
            limit,
            range,
            hits,
            meter,
            entry_ends: Vec::new(),
            last_run_end: None,
            last_rank: None,
            skipped: SkippedRows::default(),
        }
    }

    /// Adds the hits that the page may need. No row of `runs` is deleted.
    pub fn add_runs(mut self, mut runs: Vec<(Arc<FileRecord>, Run)>) -> Result<SkippedRows> {
        if runs.is_empty() {
            return Ok(self.skipped);
        }
        self.count_entry_rows();
        runs.sort_by_key(|(_, run)| self.convert_to_ranks(&run.order_bounds).0);
        for (file, run) in &runs {
            self.add_run(file, run)?;
        }
        Ok(self.skipped)
    }

    /// Sets `entry_ends` and `last_rank` from the hits.
    fn count_entry_rows(&mut self) {
        let entries = self.hits.iter().map(|hit| &hit.entry);
        let mut entries =
            Vec::from_iter(entries.filter(|entry| self.matches_all(&entry.order_bounds)));
        entries.sort_by_key(|entry| self.convert_to_ranks(&entry.order_bounds).1);
        let mut row_count = 0;
        for entry in entries {
            let runs = entry.rows.runs();
            let end_row = self
                .order_ends(&(runs[0].start..runs[runs.len() - 1].end))
                .1;
            row_count += entry.rows.row_count();
            // With widened bounds, the other entries may have later rows than this one.
            let preceding_count = match entry.has_exact_bounds {
                true => row_count,
                false => entry.rows.row_count(),
            };
            self.entry_ends
                .push((entry.file_id, end_row, preceding_count));
            if row_count >= self.limit.row_count && self.last_rank.is_none() {
                self.last_rank = Some(self.convert_to_ranks(&entry.order_bounds).1);
            }
        }
        self.entry_ends.sort_unstable();
    }

    fn add_run(&mut self, file: &Arc<FileRecord>, run: &Run) -> Result<()> {
        let (file_hash, (start_row, end_row)) = (hash_file(file), self.order_ends(&run.rows));
        let mut row_count = self.count_preceding_rows(run.file_id, start_row);
        let is_after_page = run.is_rounded() && row_count >= self.limit.row_count;
        if self.range.covers(&run.order_bounds) && self.can_skip(&run.order_bounds, is_after_page) {
            self.skip_rows(file_hash, &run.rows, run.range_count);
            self.last_run_end = Some((run.file_id, end_row, row_count));
            return Ok(());
        }
        let mut decoded = run.decode()?;
        if self.limit.is_descending {
            decoded.ranges.reverse();
        }
        let (mut skipped_rows, mut skipped_count) = (0..0, 0);
        for range in &decoded.ranges {
            let bounds = &range.order_bounds;
            if !self.range.overlaps(bounds) {
                continue;
            }
            // Rounded bounds overlap those of their neighbors, but the values do not.
            if self.can_skip(
                bounds,
                run.is_rounded() && row_count >= self.limit.row_count,
            ) {
                if range.rows.end == skipped_rows.start {
                    skipped_rows.start = range.rows.start;
                } else if range.rows.start == skipped_rows.end {
                    skipped_rows.end = range.rows.end;
                } else {
                    let rows = std::mem::replace(&mut skipped_rows, range.rows.clone());
                    self.skip_rows(file_hash, &rows, 0);
                }
                skipped_count += 1;
                continue;
            }
            if self.matches_all(bounds) {
                row_count += range.rows.end - range.rows.start;
                if row_count >= self.limit.row_count {
                    self.lower_last_rank(bounds);
                }
            }
            let (file, entry) = (file.clone(), decoded.build_entry(range));
            self.meter
                .charge_bytes(size_of::<ProbeHit>() + entry.count_heap_bytes())?;
            self.hits.push(ProbeHit { file, entry });
        }
        self.skip_rows(file_hash, &skipped_rows, skipped_count);
        self.last_run_end = Some((run.file_id, end_row, row_count));
        Ok(())
    }

    /// Returns a number of matching rows in hits that a run which starts at `start_row` follows.
    fn count_preceding_rows(&self, file_id: FileId, start_row: u64) -> u64 {
        let index = self
            .entry_ends
            .partition_point(|end| (end.0, end.1) < (file_id, start_row));
        let mut ends = self.last_run_end.iter().chain(self.entry_ends.get(index));
        ends.find(|end| (end.0, end.1) == (file_id, start_row))
            .map_or(0, |end| end.2)
    }

    /// Returns whether the rows within `bounds` precede or follow the page, and records the latter.
    fn can_skip(&mut self, bounds: &OrderBounds, follows_full_page: bool) -> bool {
        if bounds.has_nulls {
            return false;
        }
        let (first_rank, last_rank) = self.convert_to_ranks(bounds);
        if !self.follows_previous_page(last_rank) {
            return true;
        }
        let is_later = follows_full_page || self.last_rank.is_some_and(|rank| first_rank > rank);
        // A range that may have no matching row is read, so that the last page has no cursor.
        self.skipped.has_later_rows |= is_later && self.matches_all(bounds);
        is_later && self.skipped.has_later_rows
    }

    fn skip_rows(&mut self, file_hash: u64, rows: &Range<u64>, entry_count: usize) {
        let skipped = &mut self.skipped;
        skipped.digest = skipped.digest.wrapping_add(digest_rows(file_hash, rows));
        skipped.entry_count += entry_count;
    }

    fn lower_last_rank(&mut self, bounds: &OrderBounds) {
        let rank = self.convert_to_ranks(bounds).1;
        self.last_rank = Some(self.last_rank.map_or(rank, |known| known.min(rank)));
    }

    /// Returns whether every row within `bounds` has a value in the range, after the previous page.
    fn matches_all(&self, bounds: &OrderBounds) -> bool {
        !bounds.has_nulls
            && self.range.covers(bounds)
            && self.follows_previous_page(self.convert_to_ranks(bounds).0)
    }

    fn follows_previous_page(&self, rank: i64) -> bool {
        let to_rank = |value: i64| {
            if self.limit.is_descending {
                !value
            } else {
                value
            }
        };
        self.limit.after.is_none_or(|after| rank > to_rank(after))
    }

    /// Returns the first and the last rank.
    fn convert_to_ranks(&self, bounds: &OrderBounds) -> (i64, i64) {
        match self.limit.is_descending {
            true => (!bounds.max, !bounds.min),
            false => (bounds.min, bounds.max),
        }
    }

    /// Returns the two ends of `rows` in page order.
    fn order_ends(&self, rows: &Range<u64>) -> (u64, u64) {
        match self.limit.is_descending {
            true => (rows.end, rows.start),
            false => (rows.start, rows.end),
        }
    }
}
