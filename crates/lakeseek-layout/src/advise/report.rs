//! The advisor's report, and the conversion of reads to latency, CPU time and dollars.

use std::time::Duration;

use lakeseek_storage::{LookupShape, ReaderConfig, predict_latency};
use serde::Serialize;

use super::Recipes;
use super::index_size::KeyShape;
use super::layouts::{KeyCost, Layout};
use super::periods::DAYS_PER_MONTH;
use super::store_latency::Bandwidth;
use crate::configuration::{RowGroupShape, ShortPartitions};
use crate::optimize::{
    DEFAULT_DAILY_REWRITE_PERCENT, DOLLARS_PER_CORE_SECOND, DOLLARS_PER_GET,
    estimate_rewrite_dollars,
};

/// The CPU time of a serving node apart from decoding, without TLS. The cost of a request is from
/// `journal/design/range-read-client.md`.
const CPU_SECONDS_PER_LOOKUP: f64 = 80e-6;
const CPU_SECONDS_PER_GET: f64 = 35e-6;
const CPU_SECONDS_PER_BYTE: f64 = 0.3e-9;
const DOLLARS_PER_BYTE_MONTH: f64 = 0.023 / (1_u64 << 30) as f64;
const SMALL_READ_BYTES: usize = 16 << 10;
/// Multiples of `latency_target`: 60, 65 and 70 ms by default.
const COMPARED_TARGET_RATIOS: [f64; 3] = [1.0, 65.0 / 60.0, 70.0 / 60.0];
const PROBED_READ_COUNTS: [usize; 8] = [1, 2, 3, 4, 8, 16, 32, 64];

#[derive(Clone, Debug, Serialize)]
pub struct Advice {
    pub store: StoreReport,
    pub table: TableReport,
    pub recommendation: Recommendation,
    pub current: LayoutReport,
    /// The shared layout: after one of `recipes`, and before later appends.
    pub ordinary_writer: LayoutReport,
    /// The shared layout in partitions of a month, if the table has shorter ones.
    pub monthly: Option<LayoutReport>,
    /// The serving layout: after `lakeseek optimize --repartition`.
    pub optimized: LayoutReport,
    /// The serving layout in one tier, kept by `lakeseek optimize --one-read`.
    pub one_read: OneReadReport,
    /// Set if the lookups' columns are named.
    pub included: Option<IncludedReport>,
    /// The shared layout, by ascending row group size.
    pub row_group_sizes: Vec<RowGroupReport>,
    /// The size that `ordinary_writer` and `recipes` use.
    pub row_group_bytes: usize,
    pub recipes: Recipes,
}

/// The ways to change the table, from the least to the most effect on other jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Recommendation {
    Keep,
    /// The layout is right, but appends await a merge.
    Merge,
    Shared,
    Monthly,
    Serving,
}

/// Returns the first of `ways` that meets the target without wasting CPU time, or else the fastest.
pub(super) fn choose_recommendation(
    store: &StoreReport,
    ways: &[(Recommendation, &LayoutReport)],
) -> Recommendation {
    /// For the error of a prediction, and for a store on which no layout meets the target.
    const LATENCY_TOLERANCE: f64 = 1.1;
    const UNREACHABLE_TOLERANCE: f64 = 1.5;
    /// A way is skipped if its lookups read this many times the bytes of the shared layout, and over 1 MB.
    const MAX_BYTES_RATIO: f64 = 4.0;
    const NEGLIGIBLE_BYTES: f64 = 1e6;
    let max_p99_ms = match store.is_target_reachable {
        true => LATENCY_TOLERANCE * store.latency_target_ms,
        false => UNREACHABLE_TOLERANCE * store.best_p99_ms,
    };
    let shared = ways.iter().find(|(way, _)| *way == Recommendation::Shared);
    let shared_bytes = shared.map_or(f64::INFINITY, |(_, layout)| layout.bytes_per_lookup);
    let max_bytes = NEGLIGIBLE_BYTES.max(MAX_BYTES_RATIO * shared_bytes);
    ways.iter()
        .find(|(way, layout)| {
            layout.p99_ms <= max_p99_ms
                && layout.newest_window.as_ref().is_none_or(|window| {
                    *way != Recommendation::Keep || window.p99_ms <= max_p99_ms
                })
                && layout.bytes_per_lookup <= max_bytes
        })
        .or_else(|| {
            ways.iter()
                .min_by(|left, right| left.1.p99_ms.total_cmp(&right.1.p99_ms))
        })
        .map_or(Recommendation::Keep, |(way, _)| *way)
}

/// Returns the largest of `sizes` whose p99 meets the target, or is about the lowest if none does.
pub(super) fn choose_row_group_bytes(sizes: &[(usize, f64)], target_ms: f64) -> Option<usize> {
    const TOLERANCE: f64 = 1.05;
    let best_ms = sizes.iter().map(|&(_, p99_ms)| p99_ms).reduce(f64::min)?;
    let max_ms = if best_ms <= target_ms {
        target_ms
    } else {
        TOLERANCE * best_ms
    };
    let timely = sizes.iter().filter(|&&(_, p99_ms)| p99_ms <= max_ms);
    timely.map(|&(size_bytes, _)| size_bytes).max()
}

#[derive(Clone, Debug, Serialize)]
pub struct OneReadReport {
    pub lookups: LayoutReport,
    pub daily_rewrite_percent: f64,
    pub rewrite_dollars_per_month: f64,
    /// The budget for the appends of one period, and its three copies on the nodes' disks if it is full.
    pub covering_rows_percent: f64,
    pub max_ssd_dollars_per_month: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct IncludedReport {
    pub lookups: LayoutReport,
    /// The copy of the columns in the index store.
    pub value_bytes: u64,
    pub percent_of_table: f64,
    pub storage_dollars_per_month: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct RowGroupReport {
    pub size_bytes: usize,
    pub reads_per_lookup: f64,
    pub bytes_per_lookup: f64,
    /// Of a whole history.
    pub p99_ms: f64,
    pub row_groups_per_period: f64,
}

impl RowGroupReport {
    pub(super) fn new(shape: RowGroupShape, layout: &LayoutReport) -> Self {
        Self {
            size_bytes: shape.size_bytes,
            reads_per_lookup: layout.reads_per_lookup,
            bytes_per_lookup: layout.bytes_per_lookup,
            p99_ms: layout.p99_ms,
            row_groups_per_period: layout.row_groups_per_period,
        }
    }
}

/// The cost of a whole history with one value of `latency_target`.
#[derive(Clone, Debug, Serialize)]
pub struct TargetReport {
    pub latency_target_ms: f64,
    pub gets_per_lookup: f64,
    pub dollars_per_million: f64,
}

/// A lookup of 92 days.
#[derive(Clone, Debug, Serialize)]
pub struct WindowReport {
    pub reads_per_lookup: f64,
    pub dollars_per_million: f64,
    pub p99_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct StoreReport {
    pub latency_target_ms: f64,
    /// Whether a lookup of one small read meets the target.
    pub is_target_reachable: bool,
    /// The most small reads per lookup that meet the target, of the counts tried up to 64.
    pub max_reads_within_target: usize,
    /// The predicted p99 of a lookup of one small read, with hedging.
    pub best_p99_ms: f64,
    pub timed_read_count: usize,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    /// Of one request, and of 16 at once. Null if the files are too small to time a transfer.
    pub request_megabytes_per_second: Option<f64>,
    pub burst_megabytes_per_second: Option<f64>,
}

impl StoreReport {
    /// Returns whether `max_reads_within_target` is a limit, and not the highest count tried.
    pub fn has_read_limit(&self) -> bool {
        PROBED_READ_COUNTS.last() != Some(&self.max_reads_within_target)
    }
}

/// Row counts include deleted rows, which lookups also read.
#[derive(Clone, Debug, Serialize)]
pub struct TableReport {
    pub file_count: u64,
    pub size_bytes: u64,
    pub row_count: u64,
    /// The partitions that can hold rows of one key.
    pub partition_count: usize,
    pub short_partitions: Option<ShortPartitions>,
    pub is_key_uuid: bool,
    pub sampled_file_count: usize,
    pub sampled_key_count: usize,
    /// The scanned share of the files that can hold a sampled key. Below 1, figures are extrapolated.
    pub sampled_history_share: f64,
    pub rows_per_key: f64,
    pub files_per_key: f64,
    /// In the newest 92 days: the files beyond one for each partition or time tier.
    pub unmerged_files_per_key: f64,
}

/// Means per lookup, unless the name says otherwise.
#[derive(Clone, Debug, Serialize)]
pub struct LayoutReport {
    /// Reads and bytes exclude hedges; GETs, CPU time and dollars include them.
    pub reads_per_lookup: f64,
    pub bytes_per_lookup: f64,
    pub gets_per_lookup: f64,
    pub cpu_ms_per_lookup: f64,
    pub p99_ms: f64,
    pub dollars_per_million: f64,
    /// For the configured target, and two looser ones.
    pub latency_targets: Vec<TargetReport>,
    pub table_bytes: u64,
    /// One copy, without included columns or covering rows.
    pub index_bytes: u64,
    pub storage_dollars_per_month: f64,
    pub window: Option<WindowReport>,
    /// The newest 92 days: as they are in the current layout, and in the others under frequent
    /// appends that `lakeseek optimize --interval` merges.
    pub newest_window: Option<WindowReport>,
    /// The bytes of a query on one of the current partitions, relative to the current layout.
    pub period_bytes_ratio: f64,
    /// The row groups of that query. DuckDB sends a GET for each.
    pub row_groups_per_period: f64,
    /// The bytes of a full scan, relative to the current layout.
    pub scan_bytes_ratio: f64,
    /// DuckDB's CPU time for a two-column aggregate, relative to the current layout.
    pub aggregate_time_ratio: f64,
}

pub(super) struct Predictor<'a> {
    pub config: &'a ReaderConfig,
    /// Ascending. Predictions are `None` if it is empty.
    pub latencies: &'a [Duration],
    pub bandwidth: Option<Bandwidth>,
    pub table_bytes: u64,
    pub row_count: f64,
    pub rows_per_key: f64,
    /// The mean row count of the current partitions, with all buckets of the key together.
    pub period_rows: f64,
}

struct LookupCost {
    mean: KeyCost,
    get_count: f64,
    cpu_seconds: f64,
    p99_ms: f64,
    dollars_per_million: f64,
}

fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

fn estimate_request_seconds(read_count: f64, read_bytes: f64) -> f64 {
    read_count * CPU_SECONDS_PER_GET + read_bytes * CPU_SECONDS_PER_BYTE
}

impl Predictor<'_> {
    pub fn describe_store(&self) -> Option<StoreReport> {
        let predict_p99 = |read_count: usize| {
            let read_bytes = (read_count * SMALL_READ_BYTES) as f64;
            let cpu_seconds =
                CPU_SECONDS_PER_LOOKUP + estimate_request_seconds(read_count as f64, read_bytes);
            let shape = LookupShape {
                read_count,
                max_read_bytes: SMALL_READ_BYTES as u64,
                transfer_time: None,
                cpu_time: Duration::from_secs_f64(cpu_seconds),
            };
            predict_latency(self.config, self.latencies, &[shape]).map(|prediction| prediction.p99)
        };
        let meets_target = |&count: &usize| {
            predict_p99(count).is_some_and(|p99| p99 <= self.config.latency_target)
        };
        let max_reads = PROBED_READ_COUNTS
            .into_iter()
            .take_while(meets_target)
            .last();
        let get_percentile = |percent: usize| {
            self.latencies
                .get(self.latencies.len() * percent / 100)
                .copied()
                .map(to_milliseconds)
        };
        let to_rate = |seconds_per_byte: f64| 1e-6 / seconds_per_byte.max(1e-11);
        Some(StoreReport {
            request_megabytes_per_second: self
                .bandwidth
                .map(|item| to_rate(item.request_seconds_per_byte)),
            burst_megabytes_per_second: self
                .bandwidth
                .map(|item| to_rate(item.burst_seconds_per_byte)),
            latency_target_ms: to_milliseconds(self.config.latency_target),
            is_target_reachable: max_reads.is_some(),
            max_reads_within_target: max_reads.unwrap_or(0),
            best_p99_ms: to_milliseconds(predict_p99(1)?),
            timed_read_count: self.latencies.len(),
            read_p50_ms: get_percentile(50)?,
            read_p99_ms: get_percentile(99)?,
        })
    }

    pub fn predict_included(&self, layout: &Layout, table_share: f64) -> Option<IncludedReport> {
        let value_bytes = table_share * self.table_bytes as f64;
        Some(IncludedReport {
            lookups: self.predict_layout(layout, 0.0)?,
            value_bytes: value_bytes as u64,
            percent_of_table: 100.0 * table_share,
            storage_dollars_per_month: value_bytes * DOLLARS_PER_BYTE_MONTH,
        })
    }

    pub fn predict_one_read(&self, layout: &Layout) -> Option<OneReadReport> {
        const COVERING_ROWS_PERCENT: f64 = 2.0;
        const SSD_DOLLARS_PER_BYTE_MONTH: f64 = 0.08e-9;
        let lookups = self.predict_layout(layout, 0.0)?;
        let bytes_per_percent = lookups.table_bytes as f64 / 100.0;
        let monthly_bytes = DAYS_PER_MONTH * DEFAULT_DAILY_REWRITE_PERCENT * bytes_per_percent;
        Some(OneReadReport {
            lookups,
            daily_rewrite_percent: DEFAULT_DAILY_REWRITE_PERCENT,
            rewrite_dollars_per_month: estimate_rewrite_dollars(monthly_bytes),
            covering_rows_percent: COVERING_ROWS_PERCENT,
            max_ssd_dollars_per_month: 3.0
                * COVERING_ROWS_PERCENT
                * bytes_per_percent
                * SSD_DOLLARS_PER_BYTE_MONTH,
        })
    }

    /// Returns how long a lookup waits for bytes after its last response has started.
    fn estimate_transfer_time(&self, key: KeyCost) -> Option<Duration> {
        /// The bytes of a lookup with its duplicates, some of which are cancelled.
        const DUPLICATION_RATIO: f64 = 1.5;
        let bandwidth = self.bandwidth?;
        // The responses do not start at once, so the network has this much of a lead.
        let spread = *self.latencies.get(self.latencies.len() / 2)? - *self.latencies.first()?;
        let burst_seconds = DUPLICATION_RATIO * key.read_bytes * bandwidth.burst_seconds_per_byte;
        let request_seconds = key.max_read_bytes as f64 * bandwidth.request_seconds_per_byte;
        Some(Duration::from_secs_f64(
            request_seconds.max(burst_seconds - spread.as_secs_f64()),
        ))
    }

    /// Predicts lookups of `keys`, of which it returns the mean.
    fn predict_lookups(&self, layout: &Layout, keys: &[KeyCost]) -> Option<LookupCost> {
        let estimate_cpu_seconds = |key: KeyCost, requests_per_read: f64| {
            CPU_SECONDS_PER_LOOKUP
                + estimate_request_seconds(key.read_count, key.read_bytes) * requests_per_read
                + key.read_bytes * layout.decode_seconds_per_byte
        };
        let shapes = keys.iter().map(|&key| LookupShape {
            read_count: (key.read_count.round() as usize).max(1),
            max_read_bytes: key.max_read_bytes,
            transfer_time: self.estimate_transfer_time(key),
            cpu_time: Duration::from_secs_f64(estimate_cpu_seconds(key, 1.0)),
        });
        let prediction = predict_latency(self.config, self.latencies, &Vec::from_iter(shapes))?;
        let compute_mean = |get_value: fn(&KeyCost) -> f64| {
            keys.iter().map(get_value).sum::<f64>() / keys.len() as f64
        };
        let mean = KeyCost {
            read_count: compute_mean(|key| key.read_count),
            read_bytes: compute_mean(|key| key.read_bytes),
            max_read_bytes: 0,
        };
        let get_count = mean.read_count * prediction.requests_per_read;
        let cpu_seconds = estimate_cpu_seconds(mean, prediction.requests_per_read);
        Some(LookupCost {
            mean,
            get_count,
            cpu_seconds,
            p99_ms: to_milliseconds(prediction.p99),
            dollars_per_million: 1e6
                * (get_count * DOLLARS_PER_GET + cpu_seconds * DOLLARS_PER_CORE_SECOND),
        })
    }

    /// Predicts lookups of `share` of the files of `layout`, and of `further_count` more.
    pub fn predict_window(
        &self,
        layout: &Layout,
        share: f64,
        further_count: f64,
    ) -> Option<WindowReport> {
        let keys = layout
            .keys
            .iter()
            .map(|key| key.scale_reads(share).add_reads(further_count));
        let cost = self.predict_lookups(layout, &Vec::from_iter(keys))?;
        Some(WindowReport {
            reads_per_lookup: cost.mean.read_count,
            dollars_per_million: cost.dollars_per_million,
            p99_ms: cost.p99_ms,
        })
    }

    /// Predicts whole histories with `ratio` times the configured target.
    fn predict_target(&self, layout: &Layout, ratio: f64) -> Option<TargetReport> {
        let config = &ReaderConfig {
            latency_target: self.config.latency_target.mul_f64(ratio),
            ..*self.config
        };
        let cost = Predictor { config, ..*self }.predict_lookups(layout, &layout.keys)?;
        Some(TargetReport {
            latency_target_ms: to_milliseconds(config.latency_target),
            gets_per_lookup: cost.get_count,
            dollars_per_million: cost.dollars_per_million,
        })
    }

    /// `unmerged_count` is the mean number of runs that await a merge under frequent appends.
    pub fn predict_layout(&self, layout: &Layout, unmerged_count: f64) -> Option<LayoutReport> {
        let cost = self.predict_lookups(layout, &layout.keys)?;
        let predict_window =
            |further_count| self.predict_window(layout, layout.window_share?, further_count);
        let window = predict_window(0.0);
        let latency_targets =
            COMPARED_TARGET_RATIOS.map(|ratio| self.predict_target(layout, ratio));
        let table_bytes = self.table_bytes as f64 * layout.storage_ratio;
        let key_count = self.row_count / self.rows_per_key;
        let key_shape = KeyShape {
            file_count: layout.files_per_key,
            row_group_count: self.rows_per_key / layout.rows_per_group,
            table_bytes: table_bytes / key_count,
        };
        Some(LayoutReport {
            reads_per_lookup: cost.mean.read_count,
            bytes_per_lookup: cost.mean.read_bytes,
            gets_per_lookup: cost.get_count,
            cpu_ms_per_lookup: cost.cpu_seconds * 1e3,
            p99_ms: cost.p99_ms,
            dollars_per_million: cost.dollars_per_million,
            latency_targets: latency_targets.into_iter().collect::<Option<_>>()?,
            table_bytes: table_bytes as u64,
            index_bytes: (key_count * key_shape.estimate_index_bytes()) as u64,
            storage_dollars_per_month: table_bytes * DOLLARS_PER_BYTE_MONTH,
            newest_window: match unmerged_count > 0.0 {
                true => predict_window(unmerged_count),
                false => window.clone(),
            },
            window,
            period_bytes_ratio: layout.period_row_ratio * layout.storage_ratio,
            row_groups_per_period: layout.period_row_ratio * self.period_rows
                / layout.rows_per_group,
            scan_bytes_ratio: layout.storage_ratio,
            aggregate_time_ratio: layout.aggregate_time_ratio,
        })
    }
}
