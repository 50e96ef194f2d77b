//! The live changes, as a pure function of the seed and the commit number.
//!
//! Time advances in ticks of one commit interval. Each tick has one commit number for each kind of
//! change, and most ticks use only the one for appends. A snapshot id encodes its commit number, so
//! the id in an answer is all that the oracle needs.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::{
    BASE_PERIOD, Listener, MICROS_PER_DAY, Partitioning, Population, Random, ReplaceSnapshots,
    Series, Stream, TimeRange, VirtualTable,
};

const LISTENERS_PER_APPENDED_FILE: usize = 25;
const ROWS_PER_APPENDED_LISTENER: u64 = 20;
const LISTENERS_PER_DELETE: u64 = 10;
/// The hot listener of a delete is one of this many hottest, so that its rows are surely cached.
const DELETED_HOT_RANK_LIMIT: u64 = 10;
const TICKS_PER_DELETE: u64 = 12;
const TICKS_PER_BULK_FILE: u64 = 12;
const TICKS_PER_REPLACEMENT: u64 = 2;
/// Deletes and rewrites begin early, so that short runs include them.
const FIRST_DELETE_TICK: u64 = 1;
const FIRST_REWRITE_TICK: u64 = 2;
const FIRST_BULK_TICK: u64 = 6;
const COMMITS_PER_TICK: u64 = 5;
/// Bounds the work that an unexpected snapshot id can cause: 12 days of 5-second ticks.
const COMMIT_NUMBER_LIMIT: u64 = 1 << 20;

/// The position of a snapshot in the table's history. The base table is 0.
pub type CommitNumber = u64;

/// The time of an event for each commit, in milliseconds since the Unix epoch.
pub type CommitTimes = BTreeMap<CommitNumber, i64>;

/// What a commit number is used for. The numbers of a tick have these kinds in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CommitKind {
    Append,
    Erasure,
    Replacement,
    Rewrite,
    Bulk,
}

impl CommitKind {
    const ALL: [Self; COMMITS_PER_TICK as usize] = [
        Self::Append,
        Self::Erasure,
        Self::Replacement,
        Self::Rewrite,
        Self::Bulk,
    ];

    /// Returns `None` for the base table.
    pub fn from_commit(commit: CommitNumber) -> Option<Self> {
        Some(Self::ALL[(commit.checked_sub(1)? % COMMITS_PER_TICK) as usize])
    }

    /// Counts the ticks whose number of this kind is at most `commit`.
    pub fn count_ticks(self, commit: CommitNumber) -> u64 {
        commit
            .saturating_sub(self as u64)
            .div_ceil(COMMITS_PER_TICK)
    }
}

/// The rates of the live changes. Hourly rates assume ticks of 5 seconds.
#[derive(Clone, Debug, PartialEq)]
pub struct ChangeSpec {
    pub files_per_hour: u64,
    /// Replaces those files with one per tick, with an hour's row of each of the first listeners.
    pub hourly_listener_count: Option<u64>,
    pub rewritten_fraction_per_hour: f64,
    /// Makes half of the erasures equality deletes, which PyIceberg cannot read.
    pub uses_equality_deletes: bool,
    /// Replaces all rows of [`Listener::FEATURED`] every second tick.
    pub replaces_featured_listener: bool,
    /// The listeners in the bulk file that is replaced every minute; 0 for no such file.
    pub bulk_listener_count: usize,
}

impl ChangeSpec {
    /// Returns the rows of the small files that are appended in a day.
    pub fn count_daily_rows(&self) -> u64 {
        24 * self.files_per_hour * LISTENERS_PER_APPENDED_FILE as u64 * ROWS_PER_APPENDED_LISTENER
    }
}

/// A data file to add.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedFile {
    pub partition: i32,
    /// One series per listener, in ascending order of id.
    pub contents: Vec<(Listener, Series)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeleteKind {
    Position,
    /// An equality delete on `listener_id`. The deletion's range is [`TimeRange::ALL`].
    Equality,
}

/// Removes the rows of `listener` in `range` that earlier commits added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deletion {
    pub listener: Listener,
    pub range: TimeRange,
    pub kind: DeleteKind,
}

/// What one commit does.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    Rows {
        deletions: Vec<Deletion>,
        files: Vec<PlannedFile>,
    },
    /// Rewrites base files, given as `(bucket, tier index)`, with their deletes applied.
    Rewrite(Vec<(u32, usize)>),
    /// Replaces the previous bulk file with [`ChangeSchedule::plan_bulk_file`] of this ordinal.
    Bulk(u64),
}

/// Maps commit numbers to changes and to snapshot ids.
#[derive(Clone, Debug)]
pub struct ChangeSchedule {
    pub population: Population,
    pub spec: ChangeSpec,
    /// Set if an optimizer also commits to the table.
    pub replace_snapshots: Option<Arc<ReplaceSnapshots>>,
    /// If set, it defines the rows and the changes, in place of `population` and `spec`.
    pub virtual_table: Option<Arc<VirtualTable>>,
    /// Whether the nodes read a Delta Lake log, whose versions are the commit numbers.
    pub has_delta_log: bool,
}

impl ChangeSchedule {
    /// The commit interval at which the hourly rates hold.
    pub const TICK: Duration = Duration::from_secs(5);
    pub const TICKS_PER_HOUR: u64 = 3_600 / Self::TICK.as_secs();
    /// Later ticks have no snapshot ids.
    pub const TICK_LIMIT: u64 = (COMMIT_NUMBER_LIMIT - 1) / COMMITS_PER_TICK;

    /// Returns the commit numbers of `tick`. The first tick is 0.
    pub fn list_commits(tick: u64) -> Range<CommitNumber> {
        1 + tick * COMMITS_PER_TICK..1 + (tick + 1) * COMMITS_PER_TICK
    }

    /// Counts the erasure commits up to and including `commit`.
    pub fn count_erasure_commits(commit: CommitNumber) -> u64 {
        let tick_count = CommitKind::Erasure.count_ticks(commit);
        tick_count
            .saturating_sub(FIRST_DELETE_TICK)
            .div_ceil(TICKS_PER_DELETE)
    }

    /// Returns a positive id with random high bits and the commit number in the low bits.
    pub fn get_snapshot_id(&self, commit: CommitNumber) -> i64 {
        let bits = Random::new(self.population.seed, Stream::SnapshotId, commit).sample_bits();
        ((bits >> 1) / COMMIT_NUMBER_LIMIT * COMMIT_NUMBER_LIMIT + commit) as i64
    }

    /// The inverse of [`Self::get_snapshot_id`], extended to the known snapshots of an optimizer.
    pub fn find_commit(&self, snapshot_id: i64) -> Option<CommitNumber> {
        if self.has_delta_log {
            return snapshot_id.try_into().ok();
        }
        let commit = snapshot_id as u64 % COMMIT_NUMBER_LIMIT;
        (self.get_snapshot_id(commit) == snapshot_id)
            .then_some(commit)
            .or_else(|| self.replace_snapshots.as_ref()?.find_commit(snapshot_id))
    }

    /// Returns `None` for the base table and for commit numbers that are not used.
    pub fn plan_change(&self, commit: CommitNumber) -> Option<Change> {
        let tick = commit.checked_sub(1)? / COMMITS_PER_TICK;
        let mut random = Random::new(self.population.seed, Stream::Commit, commit);
        match CommitKind::from_commit(commit)? {
            CommitKind::Append if self.is_hourly_append(commit) => {
                Some(self.plan_hourly_append(tick))
            }
            CommitKind::Append => self.plan_append(tick, &mut random),
            CommitKind::Erasure => (tick % TICKS_PER_DELETE == FIRST_DELETE_TICK)
                .then(|| self.plan_delete(&mut random)),
            CommitKind::Replacement => (self.spec.replaces_featured_listener
                && tick % TICKS_PER_REPLACEMENT == 1)
                .then(|| self.plan_replacement(&mut random)),
            CommitKind::Rewrite => self.plan_rewrite(tick),
            CommitKind::Bulk => (self.spec.bulk_listener_count > 0
                && tick % TICKS_PER_BULK_FILE == FIRST_BULK_TICK)
                .then_some(Change::Bulk(tick / TICKS_PER_BULK_FILE)),
        }
    }

    pub fn is_hourly_append(&self, commit: CommitNumber) -> bool {
        self.spec.hourly_listener_count.is_some() && commit % COMMITS_PER_TICK == 1
    }

    /// Returns what the hourly appends up to `commit` add to `listener`, with their commits.
    pub fn list_hourly_series(
        &self,
        listener: Listener,
        commit: CommitNumber,
    ) -> impl Iterator<Item = (CommitNumber, Series)> {
        let is_appended = Some(listener.0) < self.spec.hourly_listener_count;
        let base = is_appended.then(|| self.population.get_series(listener));
        base.into_iter().flat_map(move |base| {
            (0..commit.div_ceil(COMMITS_PER_TICK))
                .map(move |tick| (Self::list_commits(tick).start, build_hour(base, tick)))
        })
    }

    fn plan_hourly_append(&self, tick: u64) -> Change {
        let listener_count = self.spec.hourly_listener_count.unwrap_or(0);
        let start = build_hour(self.population.get_series(Listener(0)), tick)
            .period
            .start;
        let file = self.plan_file(
            self.population.get_partition(0, start),
            (0..).map(Listener),
            listener_count as usize,
            |series| build_hour(series, tick),
        );
        Change::Rows {
            deletions: Vec::new(),
            files: vec![file],
        }
    }

    /// Returns a file of listeners that are never looked up.
    pub fn plan_bulk_file(&self, ordinal: u64) -> PlannedFile {
        let population = &self.population;
        let bucket = (ordinal % u64::from(population.bucket_count)) as i32;
        let candidates = (Listener::BULK_START + (ordinal << 32)..).map(Listener);
        self.plan_file(
            bucket,
            candidates,
            self.spec.bulk_listener_count,
            |series| series,
        )
    }

    /// Fills a file with the first `listener_count` distinct candidates that fit `partition`.
    fn plan_file(
        &self,
        partition: i32,
        candidates: impl Iterator<Item = Listener>,
        listener_count: usize,
        adapt_series: impl Fn(Series) -> Series,
    ) -> PlannedFile {
        let mut selected = HashSet::new();
        let is_bucketed = self.population.partitioning == Partitioning::Bucket;
        let mut contents: Vec<_> = candidates
            .filter(|&listener| {
                !is_bucketed || self.population.get_bucket(listener) as i32 == partition
            })
            .filter(|&listener| selected.insert(listener))
            .take(listener_count)
            .map(|listener| (listener, adapt_series(self.population.get_series(listener))))
            .collect();
        contents.sort_by_key(|(_, series)| series.listener_id);
        PlannedFile {
            partition,
            contents,
        }
    }

    fn sample_listener(&self, random: &mut Random) -> Listener {
        Listener(random.sample_below(self.population.listener_count))
    }

    fn plan_append(&self, tick: u64, random: &mut Random) -> Option<Change> {
        let count_files_before = |tick| tick * self.spec.files_per_hour / Self::TICKS_PER_HOUR;
        let tick_micros = Self::TICK.as_micros() as i64;
        let start = BASE_PERIOD.end + tick as i64 * tick_micros;
        let period = TimeRange {
            start,
            end: start + tick_micros,
        };
        let files: Vec<PlannedFile> = (count_files_before(tick)..count_files_before(tick + 1))
            .map(|_| self.plan_appended_file(period, random))
            .collect();
        (!files.is_empty()).then_some(Change::Rows {
            deletions: Vec::new(),
            files,
        })
    }

    fn plan_appended_file(&self, period: TimeRange, random: &mut Random) -> PlannedFile {
        let file_seed = random.sample_bits();
        let first_listener = self.sample_listener(random);
        // The limit ends the search in a bucket that has too few listeners.
        let candidate_limit =
            8 * LISTENERS_PER_APPENDED_FILE * self.population.bucket_count as usize;
        let candidates = std::iter::once(first_listener)
            .chain(std::iter::repeat_with(|| self.sample_listener(random)))
            .take(candidate_limit);
        let bucket = self.population.get_bucket(first_listener);
        let partition = self.population.get_partition(bucket, period.start);
        self.plan_file(
            partition,
            candidates,
            LISTENERS_PER_APPENDED_FILE,
            |series| Series {
                seed: series.seed ^ file_seed,
                row_count: ROWS_PER_APPENDED_LISTENER,
                period,
                ..series
            },
        )
    }

    /// Erases nine listeners, and 92 days of a hot one. Erasing the hot listeners entirely would
    /// turn the hot traffic into empty answers in a long run.
    fn plan_delete(&self, random: &mut Random) -> Change {
        let hot_rank_limit = DELETED_HOT_RANK_LIMIT.min(self.population.listener_count);
        let mut deletions = vec![Deletion {
            listener: Listener(random.sample_below(hot_rank_limit)),
            range: self
                .population
                .get_period()
                .sample_window(92 * MICROS_PER_DAY, random),
            kind: DeleteKind::Position,
        }];
        deletions.extend((1..LISTENERS_PER_DELETE).map(|index| Deletion {
            listener: self.sample_listener(random),
            range: TimeRange::ALL,
            kind: if self.spec.uses_equality_deletes && index % 2 == 1 {
                DeleteKind::Equality
            } else {
                DeleteKind::Position
            },
        }));
        Change::Rows {
            deletions,
            files: Vec::new(),
        }
    }

    fn plan_replacement(&self, random: &mut Random) -> Change {
        let listener = Listener::FEATURED;
        let series = Series {
            seed: random.sample_bits(),
            ..self.population.get_series(listener)
        };
        Change::Rows {
            deletions: vec![Deletion {
                listener,
                range: TimeRange::ALL,
                kind: DeleteKind::Position,
            }],
            files: vec![PlannedFile {
                partition: self.population.get_bucket(listener) as i32,
                contents: vec![(listener, series)],
            }],
        }
    }

    /// A cursor moves through the table's bytes at the rewrite rate, by bucket and from the newest
    /// tier to the oldest. A file is rewritten in the tick in which the cursor reaches its start.
    fn plan_rewrite(&self, tick: u64) -> Option<Change> {
        let elapsed_ticks = tick.checked_sub(FIRST_REWRITE_TICK)?;
        let bucket_count = self.population.bucket_count;
        let buckets_per_tick = self.spec.rewritten_fraction_per_hour * f64::from(bucket_count)
            / Self::TICKS_PER_HOUR as f64;
        let cursor =
            elapsed_ticks as f64 * buckets_per_tick..(elapsed_ticks + 1) as f64 * buckets_per_tick;
        let period = self.population.get_period();
        let mut files = Vec::new();
        for bucket_ordinal in cursor.start as u32..=cursor.end as u32 {
            for (tier_index, tier) in self.population.tiers.iter().enumerate() {
                let tier_offset =
                    (period.end - tier.end) as f64 / period.get_length_micros() as f64;
                let file = (bucket_ordinal % bucket_count, tier_index);
                if cursor.contains(&(f64::from(bucket_ordinal) + tier_offset))
                    && !files.contains(&file)
                {
                    files.push(file);
                }
            }
        }
        (!files.is_empty()).then_some(Change::Rewrite(files))
    }
}

/// Returns the one row of the listener of `base` in the hour that `tick` appends.
fn build_hour(base: Series, tick: u64) -> Series {
    const MICROS_PER_HOUR: i64 = MICROS_PER_DAY / 24;
    let start = BASE_PERIOD.end + tick as i64 * MICROS_PER_HOUR;
    Series {
        seed: Random::new(base.seed, Stream::Commit, tick).sample_bits(),
        row_count: 1,
        period: TimeRange {
            start,
            end: start + MICROS_PER_HOUR,
        },
        ..base
    }
}
