//! The listeners of the base table and its division into files.

use std::ops::Range;

use chrono::{DateTime, Datelike};

use super::series::LOG_TRACK_COUNT;
use super::{MICROS_PER_DAY, Random, Series, Stream, TimeRange};

const HOT_LISTENER_COUNT: u64 = 1_000;
const MAX_QUERIED_TRACK_ROW_COUNT: f64 = 1_200.0;

/// A listener's ordinal. The base table holds `0..listener_count`, and the lowest are the hot keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Listener(pub u64);

impl Listener {
    /// The hottest key; Rashida in the demo.
    pub const FEATURED: Self = Self(0);
    /// `ABSENT_START..BULK_START` never have rows.
    pub const ABSENT_START: u64 = 1 << 40;
    /// Listeners from here on appear only in bulk files, and are never looked up.
    pub const BULK_START: u64 = 1 << 41;
}

/// The table's one partition field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Partitioning {
    /// `bucket(bucket_count, listener_id)`
    Bucket,
    /// `month(played_at)`
    Month,
    /// `day(played_at)`
    Day,
}

impl Partitioning {
    /// Returns the Iceberg partition value of a row in `bucket` with `played_at`.
    pub fn get_partition(self, bucket: u32, played_at: i64) -> i32 {
        match self {
            Self::Bucket => bucket as i32,
            Self::Month => {
                let time = DateTime::from_timestamp_micros(played_at).unwrap_or_default();
                (time.year() - 1970) * 12 + time.month0() as i32
            }
            Self::Day => (played_at / MICROS_PER_DAY) as i32,
        }
    }
}

/// The parameters that determine every row of the base table, and the file that holds it.
#[derive(Clone, Debug, PartialEq)]
pub struct Population {
    pub seed: u64,
    pub listener_count: u64,
    /// Rows per listener are lognormal with this mean and `row_count_sigma`.
    pub mean_row_count: u64,
    pub row_count_sigma: f64,
    /// Overrides the row count of [`Listener::FEATURED`].
    pub featured_row_count: Option<u64>,
    pub partitioning: Partitioning,
    /// With time partitions, a bucket is a range of ids, as Spark's range distribution makes them.
    pub bucket_count: u32,
    /// Each bucket has one base file per tier. The tiers are adjacent and in ascending order.
    pub tiers: Vec<TimeRange>,
}

impl Population {
    /// Returns a random 64-bit id. Different listeners have different ids.
    pub fn get_listener_id(&self, listener: Listener) -> i64 {
        Random::new(self.seed, Stream::ListenerId, listener.0).sample_bits() as i64
    }

    pub fn get_bucket(&self, listener: Listener) -> u32 {
        let listener_id = self.get_listener_id(listener);
        if self.partitioning == Partitioning::Bucket {
            let key = lakeseek_types::Key::from_i64(listener_id);
            return (key.bucket_hash() & i32::MAX as u32) % self.bucket_count;
        }
        ((u128::from(listener_id.abs_diff(i64::MIN)) * u128::from(self.bucket_count)) >> 64) as u32
    }

    /// Returns the Iceberg partition value of a row in `bucket` with `played_at`.
    pub fn get_partition(&self, bucket: u32, played_at: i64) -> i32 {
        self.partitioning.get_partition(bucket, played_at)
    }

    /// Returns the period of the base table.
    pub fn get_period(&self) -> TimeRange {
        TimeRange {
            start: self.tiers[0].start,
            end: self.tiers[self.tiers.len() - 1].end,
        }
    }

    /// Returns the tracks with about 120 to 1,200 plays each, and so 300 on average.
    pub fn get_queried_tracks(&self) -> Range<u32> {
        let row_count = self.listener_count as f64 * self.mean_row_count as f64;
        let first_track =
            (row_count / LOG_TRACK_COUNT / MAX_QUERIED_TRACK_ROW_COUNT).clamp(1.0, 5e5) as u32;
        first_track..10 * first_track
    }

    pub fn count_rows(&self) -> u64 {
        (0..self.listener_count)
            .map(|number| self.get_series(Listener(number)).row_count)
            .sum()
    }

    pub fn get_hot_listener_count(&self) -> u64 {
        self.listener_count.min(HOT_LISTENER_COUNT)
    }

    /// Returns the rows that `listener` has if it belongs to the base table or to a bulk file.
    pub fn get_series(&self, listener: Listener) -> Series {
        let mut random = Random::new(self.seed, Stream::BaseSeries, listener.0);
        let sigma = self.row_count_sigma;
        let scale = libm::exp(sigma * random.sample_normal() - sigma * sigma / 2.0);
        let row_count = match self.featured_row_count {
            Some(row_count) if listener == Listener::FEATURED => row_count,
            _ => ((self.mean_row_count as f64 * scale).round() as u64).max(1),
        };
        Series {
            listener_id: self.get_listener_id(listener),
            seed: random.sample_bits(),
            row_count,
            period: self.get_period(),
        }
    }

    /// Returns `(bucket, tier index)` of every base file, oldest tier first.
    pub fn list_base_files(&self) -> impl Iterator<Item = (u32, usize)> {
        (0..self.tiers.len())
            .flat_map(|tier_index| (0..self.bucket_count).map(move |bucket| (bucket, tier_index)))
    }

    /// Returns the series of each bucket's listeners, in ascending order of id.
    pub fn group_by_bucket(&self) -> Vec<Vec<Series>> {
        let mut buckets = vec![Vec::new(); self.bucket_count as usize];
        for listener in (0..self.listener_count).map(Listener) {
            buckets[self.get_bucket(listener) as usize].push(self.get_series(listener));
        }
        for bucket in &mut buckets {
            bucket.sort_unstable_by_key(|series| series.listener_id);
        }
        buckets
    }
}
