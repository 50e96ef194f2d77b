//! The rows of the virtual table, in constant memory at any size.
//!
//! The listeners form *cohorts* of [`SLOT_COUNT`]. A listener's *slot* in its cohort determines its
//! activity and its rows, except for `listener_id` and `ms_played`, which depend on the listener.
//! So one encoding of each slot's rows serves every cohort, and no two listeners have equal rows.
//!
//! Rows are either in the *archive*, which never changes, or in one of the *recent hours*, which
//! are numbered from the end of the archive. Appends add further hours.

mod archive;
mod keys;
mod schedule;
#[cfg(test)]
mod tests;

use std::ops::Range;

use super::{
    BASE_PERIOD, CommitNumber, MICROS_PER_DAY, Partitioning, Play, Random, Series, Stream,
    TimeRange, mix_bits,
};
pub use archive::ArchivePart;
pub use keys::{VirtualListener, compute_duration_mask};

/// In the default table, a cohort's histories fill [`ARCHIVE_PART_COUNT`] files of about 450 MB.
pub const SLOT_COUNT: usize = 84;
pub const ARCHIVE_PART_COUNT: usize = 4;
/// The recent hours before the first append. A bucket's rows of these hours take about 450 MB.
const INITIAL_HOUR_COUNT: u32 = 140;
/// 21 MB per listener.
pub const DEFAULT_MEAN_ROW_COUNT: u64 = (21e6 / BYTES_PER_ROW) as u64;

/// Measured, footers included. Month partitions have 28.5.
const BYTES_PER_ROW: f64 = 29.7;
const MICROS_PER_HOUR: i64 = MICROS_PER_DAY / 24;
const DEFAULT_HOUR_COUNT: i64 = (BASE_PERIOD.end - BASE_PERIOD.start) / MICROS_PER_HOUR;
const MEAN_HOURLY_ROWS: f64 = DEFAULT_MEAN_ROW_COUNT as f64 / DEFAULT_HOUR_COUNT as f64;
/// Shorter histories have a quarter of their hours among the recent ones, and share their files.
const MIN_LONG_HISTORY_ROW_COUNT: u64 = 2_000;
const ARCHIVE_FILE_BYTES: f64 = 450e6;
/// Has the longest archive.
const CALENDAR: TimeRange = TimeRange::from_years(2010, 2027);
/// In a recent hour, a listener has a multiple of this many rows.
const SESSION_ROW_COUNT: u64 = 20;
const ACTIVITY_SIGMA: f64 = 1.0;
/// With 21 MB per listener, 9 PB are 40,000 buckets of this many cohorts.
const DEFAULT_COHORTS_PER_BUCKET: f64 = 127.5;
const MAX_COHORTS_PER_BUCKET: f64 = 1_000.0;
const MAX_BUCKET_COUNT: f64 = 65_536.0;
const MEAN_ROW_COUNT_RANGE: std::ops::RangeInclusive<u64> = 100..=2 * DEFAULT_MEAN_ROW_COUNT;

/// The parameters that determine every row, file and change of the virtual table.
#[derive(Clone, Debug, PartialEq)]
pub struct VirtualTable {
    pub seed: u64,
    pub bucket_count: u32,
    pub cohorts_per_bucket: u32,
    /// With months, the files have the shared layout, and a bucket is a range of ids.
    pub partitioning: Partitioning,
    /// Divides `cohorts_per_bucket`.
    pub cohorts_per_file: u32,
    pub archive_parts: Vec<ArchivePart>,
    /// The recent hours before the first append.
    pub initial_hour_count: u32,
    /// The only slot whose listeners are erased. It has the median activity.
    pub erasable_slot: usize,
    archive_hour_count: u64,
    /// The end of the archive.
    recent_start: i64,
    /// The mean rows per hour of each slot.
    hourly_rows: Vec<f64>,
}

impl VirtualTable {
    /// Returns the table whose size is nearest to `table_bytes`. A lower `mean_row_count` shortens
    /// the archive's period, and leaves the rows per hour as they are.
    pub fn new(
        table_bytes: u64,
        mean_row_count: Option<u64>,
        bucket_count: Option<u32>,
        seed: u64,
        has_month_partitions: bool,
    ) -> anyhow::Result<Self> {
        let mean_row_count = mean_row_count.unwrap_or(DEFAULT_MEAN_ROW_COUNT);
        anyhow::ensure!(
            MEAN_ROW_COUNT_RANGE.contains(&mean_row_count),
            "--rows-per-listener is {mean_row_count}, but a virtual table needs {MEAN_ROW_COUNT_RANGE:?}"
        );
        let partitioning = match has_month_partitions {
            true => Partitioning::Month,
            false => Partitioning::Bucket,
        };
        let cohort_row_count = SLOT_COUNT as f64 * mean_row_count as f64;
        let cohort_bytes = (cohort_row_count * BYTES_PER_ROW).round();
        let cohort_count = table_bytes as f64 / cohort_bytes;
        let default_bucket_count = (cohort_count / DEFAULT_COHORTS_PER_BUCKET).round().max(1.0);
        let bucket_count = bucket_count.map_or(default_bucket_count, f64::from);
        let cohorts_per_bucket = (cohort_count / bucket_count).round();
        anyhow::ensure!(
            bucket_count <= MAX_BUCKET_COUNT
                && (1.0..=MAX_COHORTS_PER_BUCKET).contains(&cohorts_per_bucket),
            "a virtual table of {table_bytes} bytes would have {bucket_count} buckets of \
             {cohorts_per_bucket} times {cohort_bytes} bytes, but it needs at most \
             {MAX_BUCKET_COUNT} buckets of 1 to {MAX_COHORTS_PER_BUCKET} times that"
        );
        let quantiles = list_hourly_rows();
        let (hourly_rows, slot_ranges) = assign_slots(&quantiles);
        let median = quantiles[SLOT_COUNT / 2];
        let hour_count = (mean_row_count as f64 / MEAN_HOURLY_ROWS).round() as u32;
        let is_long = mean_row_count >= MIN_LONG_HISTORY_ROW_COUNT;
        let initial_hour_count = if is_long {
            INITIAL_HOUR_COUNT
        } else {
            hour_count / 4
        };
        let mut table = Self {
            seed,
            bucket_count: bucket_count as u32,
            cohorts_per_bucket: cohorts_per_bucket as u32,
            partitioning,
            cohorts_per_file: 1,
            archive_parts: Vec::new(),
            initial_hour_count,
            erasable_slot: hourly_rows
                .iter()
                .take_while(|rows| **rows != median)
                .count(),
            archive_hour_count: (hour_count - initial_hour_count).into(),
            // A file of recent hours must stay within one month.
            recent_start: match has_month_partitions {
                true => BASE_PERIOD.end,
                false => BASE_PERIOD.end - i64::from(initial_hour_count) * MICROS_PER_HOUR,
            },
            hourly_rows,
        };
        let period = table.get_archive_period();
        let parts = match partitioning {
            Partitioning::Bucket if is_long => slot_ranges.map(|slots| (slots, period)).to_vec(),
            Partitioning::Bucket => vec![(0..SLOT_COUNT, period)],
            _ => (CALENDAR.split_by_month().into_iter())
                .filter(|month| month.end > period.start)
                .map(|month| {
                    (
                        0..SLOT_COUNT,
                        TimeRange {
                            start: month.start.max(period.start),
                            ..month
                        },
                    )
                })
                .collect(),
        };
        if has_month_partitions || !is_long {
            let bucket_bytes = cohorts_per_bucket * cohort_bytes / parts.len() as f64;
            let file_count = (bucket_bytes / ARCHIVE_FILE_BYTES)
                .round()
                .clamp(1.0, cohorts_per_bucket);
            table.cohorts_per_file = (cohorts_per_bucket / file_count).round() as u32;
            table.cohorts_per_bucket = table.cohorts_per_file * file_count as u32;
        }
        let build_part = |(slots, period)| ArchivePart::new(&table, slots, period);
        table.archive_parts = parts.into_iter().map(build_part).collect();
        anyhow::ensure!(
            !has_month_partitions || table.count_listeners() < 1 << 31,
            "a virtual table with month partitions has under 2^31 listeners, not {}",
            table.count_listeners()
        );
        Ok(table)
    }

    /// Returns whether each archive file has some whole histories of one cohort, as by default.
    pub fn has_files_by_slot(&self) -> bool {
        self.archive_parts[0].slots.len() < SLOT_COUNT
    }

    pub fn count_cohorts(&self) -> u64 {
        u64::from(self.bucket_count) * u64::from(self.cohorts_per_bucket)
    }

    pub fn count_listeners(&self) -> u64 {
        self.count_cohorts() * SLOT_COUNT as u64
    }

    /// Returns the rows of the archive and the initial hours.
    pub fn count_rows(&self) -> u64 {
        let count_slot_rows = |slot| {
            self.get_archive_series(slot).row_count
                + self.count_recent_rows(slot, &(0..self.initial_hour_count))
        };
        self.count_cohorts() * (0..SLOT_COUNT).map(count_slot_rows).sum::<u64>()
    }

    pub fn estimate_bytes(&self) -> u64 {
        (self.count_rows() as f64 * BYTES_PER_ROW) as u64
    }

    pub fn get_hourly_rows(&self, slot: usize) -> f64 {
        self.hourly_rows[slot]
    }

    pub fn get_archive_period(&self) -> TimeRange {
        TimeRange {
            start: self.recent_start - self.archive_hour_count as i64 * MICROS_PER_HOUR,
            end: self.recent_start,
        }
    }

    pub fn get_recent_period(&self, hours: &Range<u32>) -> TimeRange {
        TimeRange {
            start: self.recent_start + i64::from(hours.start) * MICROS_PER_HOUR,
            end: self.recent_start + i64::from(hours.end) * MICROS_PER_HOUR,
        }
    }

    /// As in every series of a slot, the rows have `slot` as their `listener_id`.
    pub fn get_archive_series(&self, slot: usize) -> Series {
        let row_count = self.hourly_rows[slot] * self.archive_hour_count as f64;
        Series {
            listener_id: slot as i64,
            seed: Random::new(self.seed, Stream::BaseSeries, slot as u64).sample_bits(),
            row_count: row_count.ceil() as u64,
            period: self.get_archive_period(),
        }
    }

    pub fn get_hour_series(&self, slot: usize, hour: u32) -> Series {
        let archive = self.get_archive_series(slot);
        Series {
            seed: Random::new(archive.seed, Stream::Commit, hour.into()).sample_bits(),
            row_count: self.count_recent_rows(slot, &(hour..hour + 1)),
            period: self.get_recent_period(&(hour..hour + 1)),
            ..archive
        }
    }

    pub fn count_recent_rows(&self, slot: usize, hours: &Range<u32>) -> u64 {
        let phase = Random::new(self.seed, Stream::Row, slot as u64).sample_fraction();
        let hourly_sessions = self.hourly_rows[slot] / SESSION_ROW_COUNT as f64;
        let count_sessions_before = |hour| (phase + f64::from(hour) * hourly_sessions) as u64;
        SESSION_ROW_COUNT * (count_sessions_before(hours.end) - count_sessions_before(hours.start))
    }

    /// Returns the newest `max_row_count` rows of `listener` in `range` at `commit`, newest first.
    pub fn list_plays(
        &self,
        listener: VirtualListener,
        range: TimeRange,
        max_row_count: usize,
        commit: CommitNumber,
    ) -> Vec<Play> {
        let id = self.get_listener_id(listener);
        self.iter_series(listener, range, commit)
            .flat_map(|series| series.generate_plays(range).rev())
            .take(max_row_count)
            .map(|mut play| {
                play.listener_id = id;
                play.ms_played ^= compute_duration_mask(id);
                play
            })
            .collect()
    }

    /// Returns the length of [`Self::list_plays`], without generating the rows.
    pub fn count_plays(
        &self,
        listener: VirtualListener,
        range: TimeRange,
        max_row_count: usize,
        commit: CommitNumber,
    ) -> usize {
        let mut row_count = 0;
        for series in self.iter_series(listener, range, commit) {
            row_count += series.find_rows(range).count();
            if row_count >= max_row_count {
                return max_row_count;
            }
        }
        row_count
    }

    /// Iterates over the series of `listener` that may overlap `range`, newest first.
    fn iter_series(
        &self,
        listener: VirtualListener,
        range: TimeRange,
        commit: CommitNumber,
    ) -> impl Iterator<Item = Series> {
        let find_hour = |time: i64| time.saturating_sub(self.recent_start).max(0) / MICROS_PER_HOUR;
        let hour_count = self.count_hours(listener.bucket, commit);
        let hours = find_hour(range.start)..(find_hour(range.end) + 1).min(hour_count.into());
        let series = self.has_rows(listener, commit).then(move || {
            hours
                .rev()
                .map(move |hour| self.get_hour_series(listener.slot, hour as u32))
                .chain([self.get_archive_series(listener.slot)])
        });
        series.into_iter().flatten()
    }
}

/// Returns evenly spaced quantiles of a lognormal distribution, in ascending order.
fn list_hourly_rows() -> Vec<f64> {
    let find_normal_quantile = |probability: f64| {
        let (mut low, mut high) = (-8.0, 8.0);
        for _ in 0..64 {
            let middle = (low + high) / 2.0;
            match libm::erfc(-middle / std::f64::consts::SQRT_2) / 2.0 < probability {
                true => low = middle,
                false => high = middle,
            }
        }
        low
    };
    let weights: Vec<f64> = (0..SLOT_COUNT)
        .map(|rank| find_normal_quantile((rank as f64 + 0.5) / SLOT_COUNT as f64))
        .map(|quantile| libm::exp(ACTIVITY_SIGMA * quantile))
        .collect();
    let scale = MEAN_HOURLY_ROWS * SLOT_COUNT as f64 / weights.iter().sum::<f64>();
    weights.iter().map(|weight| weight * scale).collect()
}

/// Divides `quantiles` into parts of nearly equal sum, each in random order. Returns the values by
/// slot, and the slots of each part.
fn assign_slots(quantiles: &[f64]) -> (Vec<f64>, [Range<usize>; ARCHIVE_PART_COUNT]) {
    let mut parts: [Vec<f64>; ARCHIVE_PART_COUNT] = Default::default();
    for &value in quantiles.iter().rev() {
        parts.sort_by(|left, right| left.iter().sum::<f64>().total_cmp(&right.iter().sum()));
        parts[0].push(value);
    }
    let mut values = Vec::new();
    let ranges = parts.map(|mut part| {
        part.sort_by_key(|value| mix_bits(value.to_bits()));
        values.extend(&part);
        values.len() - part.len()..values.len()
    });
    (values, ranges)
}
