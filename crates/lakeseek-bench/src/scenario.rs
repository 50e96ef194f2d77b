//! The named workloads: a table, its live changes and its traffic.

use std::sync::Arc;
use std::time::Duration;

use crate::load::TrafficMix;
use crate::model::{
    BASE_PERIOD, ChangeSchedule, ChangeSpec, Column, MICROS_PER_DAY, Partitioning, Population,
    TimeRange, VirtualTable,
};
use crate::table::{FileLayout, SHARED_ROW_GROUP_BYTES, TABLE_DIRECTORY};

/// The latency within which 99% of lookups must be answered.
pub const LATENCY_TARGET: Duration = Duration::from_millis(60);

const MEAN_ROW_COUNT: u64 = 300;
const CLUSTERED_BYTES_PER_ROW: u64 = 31;
const LONG_HISTORY_ROW_COUNT: u64 = 21_000_000 / CLUSTERED_BYTES_PER_ROW;
const DEFAULT_TOTAL_ROW_COUNT: u64 = 1_000_000 * MEAN_ROW_COUNT;
const MAX_DEFAULT_BUCKET_COUNT: u64 = 256;
/// At about 23.5 bytes each, these fill the index to 6 GiB.
const COLD_INDEX_PADDING_KEYS: u64 = 270_000_000;
/// The listeners that `hourly` looks up. Each has a row in every append.
const HOURLY_LISTENER_COUNT: u64 = 5_000;
const HOURLY_OPTIMIZER_COUNT: usize = 4;
/// The optimizer of `one-read` merges a bucket after appends of this share, which the index covers.
const ONE_READ_APPENDED_FRACTION: f64 = 0.0125;
const DEFAULT_VIRTUAL_TABLE_SIZE: bytesize::ByteSize = bytesize::ByteSize::tb(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// Clustered in three time tiers, with live changes and mixed traffic
    Main,
    /// Clustered in 8 partitions; uniform keys, full history
    Yearly,
    /// Clustered in 30 partitions; uniform keys, full history
    #[value(name = "fanout-30")]
    #[serde(rename = "fanout-30")]
    Fanout30,
    /// 21 MB per key; a time window and 4 columns return about 300 rows
    LongHistory,
    /// As `yearly`, with a writer's default row groups, pages and dictionaries
    Stock,
    /// The table of `stock`; a 92-day window with 4 columns
    StockWindow,
    /// Two years in month partitions, as Spark writes the shared layout; live changes; mostly windows
    Monthly,
    /// `monthly`, while an hour's sorted rows every 5 s fill a new month and four optimizers merge them
    Hourly,
    /// A year in day partitions, in arrival order, with a 1 KiB payload; lookups of 4 included columns
    Unsorted,
    /// `main` with one time tier, and appended rows covered on the nodes
    OneRead,
    /// The table of `main` with an index on track_id; tracks of about 300 plays, 3 columns
    SecondKey,
    /// `main` with its index padded to 6 GiB, on one node with 1 GiB of memory and 3,000 IOPS
    ColdIndex,
    /// `main` on 12 nodes, with half the traffic on one key that is replaced every 10 s
    HotKey,
    /// `main` with --overload
    Overload,
    /// `main` for an hour, plus a large file of other keys every minute
    Ingest,
    /// Index an existing table, then check a sample of lookups
    Backfill,
    /// A virtual table of --table-size with 21 MB per key, hourly appends and rewrites, and rate limits
    Ravel,
}

/// The options that determine the table and its changes. Every part of a distributed run must be
/// given the same values.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadOptions {
    #[arg(value_enum, help_heading = None)]
    pub scenario: Scenario,
    /// Size of the table of `ravel`, which scales its keys, files and write rates [default: 2TB]
    #[arg(long, value_name = "SIZE")]
    pub table_size: Option<bytesize::ByteSize>,
    /// Give `ravel` month partitions and the shared layout, instead of buckets and the serving layout
    #[arg(long = "month-partitions")]
    pub has_month_partitions: bool,
    /// Listeners in the base table [default: 1000000; 442 for long-history; 250000 for unsorted; 200000 for second-key]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    pub listeners: Option<u64>,
    /// Mean rows per listener [default: 300; 677419 for long-history; 707070 for ravel]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    pub rows_per_listener: Option<u64>,
    /// Buckets of the table, or files per time partition [default: grows with the table, up to 256 except for ravel]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=65_536))]
    pub buckets: Option<u32>,
    /// Row group size of clustered files, or of `monthly` [default: that of `lakeseek write`; 111KiB for monthly]
    #[arg(long, value_name = "SIZE")]
    pub row_group_size: Option<bytesize::ByteSize>,
    /// Percentage of lookups that read a full history; the others read a window with 4 columns [default: the scenario's]
    #[arg(long, value_parser = clap::value_parser!(u64).range(0..=100))]
    pub full_history_percent: Option<u64>,
    /// Determines all rows and live changes
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Appended files per hour [default: 40000 in scenarios with live changes, otherwise 0]
    #[arg(long)]
    pub files_per_hour: Option<u64>,
    /// Percentage of the base table rewritten per hour [default: 5 in scenarios with live changes]
    #[arg(long, value_parser = clap::value_parser!(u32).range(0..=72_000))]
    pub rewrite_percent_per_hour: Option<u32>,
    /// Erase half of the deleted listeners with equality deletes, which PyIceberg cannot read
    #[arg(long)]
    pub equality_deletes: bool,
    /// Serve the same files and commits as a Delta Lake table, with deletion vectors
    #[arg(long, conflicts_with_all = ["equality_deletes", "optimize_interval"])]
    pub delta_lake: bool,
    /// Age at which snapshots expire and their files are deleted
    #[arg(long, value_parser = humantime::parse_duration, default_value = "2m")]
    pub retention: Duration,
    /// Size of the file that `ingest` replaces every minute
    #[arg(long, default_value = "450MB")]
    pub bulk_file_size: bytesize::ByteSize,
    /// Keys of one row each that are never looked up [default: 270000000 for cold-index, otherwise 0]
    #[arg(long, value_parser = clap::value_parser!(u64).range(..1 << 40))]
    pub padding_keys: Option<u64>,
    /// Run `lakeseek optimize` this often beside the live writer. Its GETs count, its CPU does not [default: 1s for hourly]
    #[arg(long, value_parser = humantime::parse_duration, conflicts_with = "part")]
    pub optimize_interval: Option<Duration>,
}

/// A scenario with every default resolved.
#[derive(Clone, Debug)]
pub struct Workload {
    pub schedule: ChangeSchedule,
    pub layout: FileLayout,
    pub traffic: TrafficMix,
    pub has_live_changes: bool,
    pub optimize_interval: Option<Duration>,
    /// The default arguments of each optimizer, and their number.
    pub optimize_arguments: Vec<String>,
    pub optimizer_count: usize,
    pub retention: Duration,
    /// The node settings that the scenario names.
    pub settings: toml::Table,
    /// The share of the table's bytes that lookups read, to which the caches are sized.
    pub queried_fraction: f64,
    pub padding_keys_per_bucket: u64,
}

impl Workload {
    /// Returns the rows of the base table.
    pub fn count_rows(&self) -> u64 {
        let population = &self.schedule.population;
        match &self.schedule.virtual_table {
            Some(table) => table.count_rows(),
            None => {
                population.count_rows()
                    + self.padding_keys_per_bucket * u64::from(population.bucket_count)
            }
        }
    }
}

impl WorkloadOptions {
    /// Returns the default options of `scenario` for a table of `listener_count` listeners.
    pub fn new(scenario: Scenario, listener_count: u64) -> Self {
        Self {
            scenario,
            table_size: None,
            has_month_partitions: false,
            listeners: Some(listener_count),
            rows_per_listener: None,
            buckets: None,
            row_group_size: None,
            full_history_percent: None,
            seed: 1,
            files_per_hour: None,
            rewrite_percent_per_hour: None,
            equality_deletes: false,
            delta_lake: false,
            retention: Duration::from_secs(120),
            bulk_file_size: bytesize::ByteSize::mb(450),
            padding_keys: None,
            optimize_interval: None,
        }
    }

    /// Fails if an option does not apply to the scenario.
    fn validate(&self) -> anyhow::Result<()> {
        let is_virtual = self.scenario == Scenario::Ravel;
        anyhow::ensure!(
            is_virtual || self.table_size.is_none(),
            "--table-size applies only to ravel"
        );
        anyhow::ensure!(
            is_virtual || !self.has_month_partitions,
            "--month-partitions applies only to ravel"
        );
        for (option, is_set) in [
            ("--listeners", self.listeners.is_some()),
            ("--row-group-size", self.row_group_size.is_some()),
            (
                "--full-history-percent",
                self.full_history_percent.is_some(),
            ),
            ("--files-per-hour", self.files_per_hour.is_some()),
            (
                "--rewrite-percent-per-hour",
                self.rewrite_percent_per_hour.is_some(),
            ),
            ("--equality-deletes", self.equality_deletes),
            ("--delta-lake", self.delta_lake),
            ("--padding-keys", self.padding_keys.is_some()),
            ("--optimize-interval", self.optimize_interval.is_some()),
        ] {
            anyhow::ensure!(
                !(is_virtual && is_set),
                "{option} does not apply to ravel, which has --table-size"
            );
        }
        anyhow::ensure!(
            self.build_population().partitioning == Partitioning::Bucket
                || (!self.equality_deletes && self.padding_keys.is_none()),
            "--equality-deletes and --padding-keys need a scenario whose table is bucketed"
        );
        anyhow::ensure!(
            self.scenario != Scenario::Hourly || !self.delta_lake,
            "--delta-lake does not apply to hourly, whose optimizers write only Iceberg"
        );
        anyhow::ensure!(
            self.scenario != Scenario::Hourly || self.files_per_hour.is_none(),
            "--files-per-hour does not apply to hourly"
        );
        anyhow::ensure!(
            self.full_history_percent.is_none() || self.scenario != Scenario::SecondKey,
            "--full-history-percent does not apply to second-key, which has no windows"
        );
        Ok(())
    }

    /// Returns the arguments with which `lakeseek emulator` computes the scenario's files.
    pub fn list_emulator_arguments(&self) -> Vec<String> {
        let values = [
            ("virtual-table", Some(self.get_table_bytes())),
            ("rows-per-listener", self.rows_per_listener),
            ("table-buckets", self.buckets.map(u64::from)),
            ("seed", Some(self.seed)),
        ];
        let arguments = values
            .into_iter()
            .filter(|_| self.scenario == Scenario::Ravel);
        arguments
            .filter_map(|(name, value)| Some(format!("--{name}={}", value?)))
            .chain(
                self.has_month_partitions
                    .then(|| "--month-partitions".into()),
            )
            .collect()
    }

    fn get_table_bytes(&self) -> u64 {
        self.table_size
            .unwrap_or(DEFAULT_VIRTUAL_TABLE_SIZE)
            .as_u64()
    }

    /// Fails if an option does not apply to the scenario, or is outside its limits.
    pub fn build_workload(&self) -> anyhow::Result<Workload> {
        use Scenario::*;
        self.validate()?;
        let virtual_table = (self.scenario == Ravel)
            .then(|| {
                VirtualTable::new(
                    self.get_table_bytes(),
                    self.rows_per_listener,
                    self.buckets,
                    self.seed,
                    self.has_month_partitions,
                )
            })
            .transpose()?;
        let is_live = matches!(
            self.scenario,
            Main | HotKey
                | Overload
                | Ingest
                | Monthly
                | Hourly
                | Unsorted
                | OneRead
                | SecondKey
                | ColdIndex
                | Ravel
        );
        let files_per_hour = self
            .files_per_hour
            .unwrap_or(if is_live { 40_000 } else { 0 });
        let rewrite_percent = self
            .rewrite_percent_per_hour
            .unwrap_or(if is_live { 5 } else { 0 });
        let mut population = self.build_population();
        if let Some(table) = &virtual_table {
            population.listener_count = table.count_listeners();
            population.bucket_count = table.bucket_count;
            population.partitioning = table.partitioning;
        }
        let listener_bytes = population.mean_row_count * CLUSTERED_BYTES_PER_ROW;
        let hourly_listener_count =
            (self.scenario == Hourly).then(|| population.listener_count.min(HOURLY_LISTENER_COUNT));
        let optimize_interval = self
            .optimize_interval
            .or((self.scenario == Hourly).then_some(Duration::from_secs(1)));
        let spec = ChangeSpec {
            files_per_hour,
            hourly_listener_count,
            rewritten_fraction_per_hour: f64::from(rewrite_percent) / 100.0,
            uses_equality_deletes: self.equality_deletes,
            replaces_featured_listener: self.scenario == HotKey,
            bulk_listener_count: match self.scenario {
                Ingest => self.bulk_file_size.as_u64().div_ceil(listener_bytes) as usize,
                _ => 0,
            },
        };
        let row_group_bytes = self.row_group_size.map(|size| size.as_u64() as usize);
        Ok(Workload {
            layout: match self.scenario {
                Stock | StockWindow => FileLayout::Stock,
                Monthly | Hourly => FileLayout::Shared {
                    row_group_bytes: row_group_bytes.unwrap_or(SHARED_ROW_GROUP_BYTES),
                },
                Unsorted => FileLayout::Unsorted,
                _ => FileLayout::Clustered { row_group_bytes },
            },
            settings: self.build_settings(),
            queried_fraction: match self.scenario {
                Unsorted => 0.2,
                SecondKey => 0.05,
                _ => 1.0,
            },
            padding_keys_per_bucket: self
                .padding_keys
                .unwrap_or(if self.scenario == ColdIndex {
                    COLD_INDEX_PADDING_KEYS
                } else {
                    0
                })
                .div_ceil(population.bucket_count.into()),
            traffic: TrafficMix {
                hourly_listener_count,
                ..self.build_traffic(population.mean_row_count)
            },
            has_live_changes: is_live || files_per_hour > 0 || rewrite_percent > 0,
            retention: self.retention,
            optimize_interval,
            optimize_arguments: match self.scenario {
                OneRead => {
                    let row_count = population.listener_count * population.mean_row_count;
                    let daily_fraction = spec.count_daily_rows() as f64 / row_count as f64;
                    let percent = (100.0 * daily_fraction / ONE_READ_APPENDED_FRACTION).max(5.0);
                    vec![
                        "--one-read".into(),
                        format!("--daily-rewrite-percent={percent:.0}"),
                    ]
                }
                _ => Vec::new(),
            },
            optimizer_count: match self.scenario {
                Hourly => HOURLY_OPTIMIZER_COUNT,
                _ => 1,
            },
            schedule: ChangeSchedule {
                population,
                spec,
                replace_snapshots: optimize_interval.map(|_| Default::default()),
                virtual_table: virtual_table.map(Arc::new),
                has_delta_log: self.delta_lake,
            },
        })
    }

    fn build_settings(&self) -> toml::Table {
        use Scenario::*;
        let mut settings = match self.scenario {
            Unsorted => {
                toml::toml! { index.included_columns = ["track_id", "artist_id", "ms_played"] }
            }
            SecondKey => toml::toml! { index.key_column = "track_id" },
            OneRead => toml::toml! { index.covering_rows_percent = 2 },
            _ => toml::Table::new(),
        };
        if self.delta_lake {
            let index = settings.entry("index").or_insert(toml::Table::new().into());
            let index = index.as_table_mut().expect("`index` is a table");
            index.insert(
                "delta_location".into(),
                format!("s3://{TABLE_DIRECTORY}").into(),
            );
        }
        settings
    }

    fn build_population(&self) -> Population {
        use Scenario::*;
        let is_long_history = self.scenario == LongHistory;
        let default_row_count = if is_long_history {
            LONG_HISTORY_ROW_COUNT
        } else {
            MEAN_ROW_COUNT
        };
        let mean_row_count = self.rows_per_listener.unwrap_or(default_row_count);
        let listener_count = self.listeners.unwrap_or(match self.scenario {
            Unsorted => 250_000,
            SecondKey => 200_000,
            _ => DEFAULT_TOTAL_ROW_COUNT / default_row_count,
        });
        let partitioning = match self.scenario {
            Monthly | Hourly => Partitioning::Month,
            Unsorted => Partitioning::Day,
            _ => Partitioning::Bucket,
        };
        let (rows_per_bucket, min_bucket_count) = match self.scenario {
            // Stock files must be large enough for full pages and dictionaries: about 2 million rows.
            Stock | StockWindow => (15_000_000, 2),
            Monthly | Hourly => (40_000_000, 2),
            Unsorted => (300_000_000, 1),
            _ => (1_200_000, 2),
        };
        let default_bucket_count = (listener_count.saturating_mul(mean_row_count)
            / rows_per_bucket)
            .clamp(min_bucket_count, MAX_DEFAULT_BUCKET_COUNT)
            .next_power_of_two();
        let tiers = match self.scenario {
            Yearly | Stock | StockWindow => (2019..2027)
                .map(|year| TimeRange::from_years(year, year + 1))
                .collect(),
            Fanout30 => BASE_PERIOD.split_evenly(30),
            Monthly | Hourly => TimeRange::from_years(2025, 2027).split_by_month(),
            Unsorted => TimeRange::from_years(2026, 2027).split_evenly(365),
            OneRead => vec![BASE_PERIOD],
            _ => [(2019, 2025), (2025, 2026), (2026, 2027)]
                .map(|(start_year, end_year)| TimeRange::from_years(start_year, end_year))
                .into(),
        };
        Population {
            seed: self.seed,
            listener_count,
            mean_row_count,
            row_count_sigma: if is_long_history { 0.0 } else { 1.0 },
            featured_row_count: (self.scenario == Scenario::HotKey).then_some(MEAN_ROW_COUNT),
            partitioning,
            bucket_count: self.buckets.unwrap_or(default_bucket_count as u32),
            tiers,
        }
    }

    fn build_traffic(&self, mean_row_count: u64) -> TrafficMix {
        let uniform = TrafficMix {
            featured_percent: 0,
            hot_percent: 0,
            absent_percent: 0,
            window_percent: 0,
            window_micros: 92 * MICROS_PER_DAY,
            history_columns: &Column::ALL,
            is_by_track: false,
            hourly_listener_count: None,
        };
        let mixed = TrafficMix {
            hot_percent: 20,
            absent_percent: 2,
            window_percent: 30,
            ..uniform
        };
        let mut traffic = match self.scenario {
            Scenario::Yearly | Scenario::Fanout30 | Scenario::Stock => uniform,
            Scenario::StockWindow => TrafficMix {
                window_percent: 100,
                ..uniform
            },
            Scenario::Monthly | Scenario::Hourly | Scenario::Ravel => TrafficMix {
                window_percent: 80,
                ..mixed
            },
            Scenario::Unsorted => TrafficMix {
                history_columns: &Column::NARROW,
                ..mixed
            },
            Scenario::SecondKey => TrafficMix {
                history_columns: &Column::BY_TRACK,
                is_by_track: true,
                ..uniform
            },
            Scenario::LongHistory => {
                let row_count = mean_row_count.max(MEAN_ROW_COUNT) as i64;
                TrafficMix {
                    window_percent: 100,
                    window_micros: BASE_PERIOD.get_length_micros() / row_count
                        * MEAN_ROW_COUNT as i64,
                    ..uniform
                }
            }
            Scenario::HotKey => TrafficMix {
                featured_percent: 50,
                ..mixed
            },
            Scenario::Main
            | Scenario::OneRead
            | Scenario::ColdIndex
            | Scenario::Overload
            | Scenario::Ingest
            | Scenario::Backfill => mixed,
        };
        if let Some(percent) = self.full_history_percent {
            traffic.window_percent = 100 - percent;
        }
        traffic
    }
}
