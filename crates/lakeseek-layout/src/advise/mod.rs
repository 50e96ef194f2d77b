//! The layout advisor. It only reads the table.
//!
//! [`files`] chooses a sample of data files, [`store_latency`] times reads of them, and [`sample`]
//! scans them for the byte ranges that lookups of sampled keys would read. [`layouts`] derives the
//! reads of the same keys in other layouts from trial encodings of sampled rows. [`report`] turns
//! reads into latency and cost with the server's hedge planner.
//!
//! Every prediction is for a uniformly chosen key, with all of its rows or those of 92 days.

mod delta_lake;
mod files;
mod index_size;
mod large_columns;
mod layouts;
mod lookups;
mod periods;
mod recipes;
mod report;
mod sample;
mod store_latency;

use std::collections::BTreeMap;

use lakeseek_source::TableState;
use lakeseek_storage::{ReaderConfig, Storage};

pub use self::delta_lake::DeltaLakeRecipes;
use self::layouts::LayoutModel;
use self::lookups::LookupModel;
pub use self::recipes::{Recipes, SparkAdvice, SparkRecipes};
pub use self::report::{
    Advice, IncludedReport, LayoutReport, OneReadReport, Recommendation, RowGroupReport,
    StoreReport, TableReport, TargetReport, WindowReport,
};
use self::report::{Predictor, choose_recommendation, choose_row_group_bytes};
use crate::clustering::{SHARED_ROW_GROUP_BYTES, SHARED_ROW_GROUP_PROPERTY};
use crate::commit::TableWriter;
use crate::configuration::{RowGroupShape, ShortPartitions, TableConfiguration};
use crate::error::{LayoutError, Result};
use crate::optimize::{
    DEFAULT_TIER_COUNT, MAX_RUN_COUNT, SortColumns, choose_bucket_count, is_key_uuid,
};
use crate::writer::WriterOptions;
use crate::{ClusteringOptions, Layout};

/// The shared layout is compared at these sizes, besides the chosen one. Those above the default are
/// only shown, because they also divide the lookups that a core can answer.
const COMPARED_ROW_GROUP_KIB: [usize; 6] = [32, 64, 112, 256, 450, 1_024];
/// The mean number of further runs under continuous merging; see `journal/design/upkeep.md`.
const SHARED_UNMERGED_COUNT: f64 = 3.0;
const SERVING_UNMERGED_COUNT: f64 = 1.5;

#[derive(Clone, Debug)]
pub struct AdviseOptions {
    /// The catalog and table names that the recipes use.
    pub catalog_name: String,
    pub table_name: String,
    /// Set for a Delta Lake table, which has no buckets, and which lakeseek does not write.
    pub delta_location: Option<String>,
    /// The key and order columns, and the serving layout.
    pub writer: WriterOptions,
    /// Replaces the shared layout's row group size.
    pub shared_row_group_bytes: Option<usize>,
    /// The columns that lookups select, which are priced as included columns. Empty for all.
    pub columns: Vec<String>,
    pub reader: ReaderConfig,
    /// About this many bytes of data files are scanned.
    pub sample_bytes: u64,
    /// How many cold reads are timed. At least 1.
    pub timed_read_count: usize,
    /// The limit on the scans of sampled files.
    pub memory_bytes: u64,
    /// From [`crate::optimize::describe_upsert_risk`].
    pub upsert_risk: Option<String>,
}

/// Samples `table`, and predicts the cost of lookups in its layout and in the recommended ones.
pub async fn advise_table(
    storage: &Storage,
    table: &TableState,
    options: &AdviseOptions,
) -> Result<Advice> {
    let mut lookups = LookupModel::new(&table.schema, &options.writer, &options.columns)?;
    let create_empty_error = || {
        let name = &options.table_name;
        LayoutError::InvalidOptions(format!("table {name} has no row with a key to sample"))
    };
    let files = files::choose_files(storage, table, &lookups, options.sample_bytes, None).await?;
    (lookups.reader, lookups.file_count) = (options.reader.clone(), files.partition_count as u64);
    // Timed first, because the scan may bring the files into the store's caches.
    let latencies =
        store_latency::time_cold_reads(storage, &files.timed_files, options.timed_read_count)
            .await?;
    let bandwidth = store_latency::measure_bandwidth(storage, &files.timed_files).await?;
    let sample = sample::scan_files(
        storage,
        &table.schema,
        &lookups,
        &files,
        options.memory_bytes,
    )
    .await?;
    if sample.keys.is_empty() {
        return Err(create_empty_error());
    }
    let model = LayoutModel::new(&files, &sample, &table.schema, &options.writer, &lookups)?;
    let predictor = Predictor {
        config: &options.reader,
        latencies: &latencies,
        bandwidth,
        table_bytes: files.totals.size_bytes,
        row_count: files.totals.record_count as f64,
        rows_per_key: model.estimate_rows_per_key(),
        period_rows: files.totals.record_count as f64 / files.partition_count as f64,
    };
    let predict_layout = |layout, unmerged_count| {
        predictor
            .predict_layout(&layout, unmerged_count)
            .ok_or_else(create_empty_error)
    };
    let predict_shared = async |shape, count_per_month| {
        let layout = model.predict_shared_layout(shape, count_per_month).await?;
        predict_layout(layout, SHARED_UNMERGED_COUNT)
    };

    let mut current = predict_layout(model.describe_current_layout(), 0.0)?;
    let newest = sample_newest_window(storage, table, options, &lookups, (&files, &model)).await?;
    let further_count = match &newest {
        Some((_, count)) => *count,
        None => model.estimate_further_files_per_key(),
    };
    let further_tier_count = files.bucket_count.map_or(0, |_| DEFAULT_TIER_COUNT - 1);
    let unmerged_count = match newest {
        // The newest period is in one tier.
        Some(_) => further_count,
        None => (further_count - further_tier_count as f64).max(0.0),
    };
    current.newest_window =
        newest.and_then(|(layout, _)| predictor.predict_window(&layout, 1.0, 0.0));

    // By the requested size, which wide rows enlarge.
    let mut sizes = BTreeMap::new();
    let compared_sizes = COMPARED_ROW_GROUP_KIB.into_iter().map(|kib| kib << 10);
    for size_bytes in compared_sizes.chain(options.shared_row_group_bytes) {
        let shape = model.measure_row_group(size_bytes)?;
        sizes.insert(size_bytes, (shape, predict_shared(shape, None).await?));
    }
    let candidates = sizes.range(..=SHARED_ROW_GROUP_BYTES);
    let candidates = candidates.map(|(&size_bytes, (_, layout))| (size_bytes, layout.p99_ms));
    let target_ms = options.reader.latency_target.as_secs_f64() * 1e3;
    let chosen_bytes = options
        .shared_row_group_bytes
        .or_else(|| choose_row_group_bytes(&Vec::from_iter(candidates), target_ms));
    let (row_group, shared) = sizes[&chosen_bytes.unwrap_or(SHARED_ROW_GROUP_BYTES)].clone();
    let mut row_group_sizes = Vec::from_iter(
        sizes
            .values()
            .map(|(shape, layout)| RowGroupReport::new(*shape, layout)),
    );
    row_group_sizes.dedup_by_key(|report| report.size_bytes);

    let short_partitions = ShortPartitions::find(table);
    let monthly = match &short_partitions {
        Some(partitions) => {
            Some(predict_shared(row_group, Some(partitions.count_per_month)).await?)
        }
        None => None,
    };
    let serving = model.predict_serving_layout(DEFAULT_TIER_COUNT).await?;
    let included = model.predict_included_layout(serving.decode_seconds_per_byte);
    let serving = predict_layout(serving, SERVING_UNMERGED_COUNT)?;
    let one_read = predictor.predict_one_read(&model.predict_serving_layout(1).await?);
    let one_read = one_read.ok_or_else(create_empty_error)?;

    let store = predictor.describe_store().ok_or_else(create_empty_error)?;
    let mut ways = vec![
        (Recommendation::Keep, &current),
        (Recommendation::Shared, &shared),
    ];
    ways.extend(
        monthly
            .iter()
            .map(|layout| (Recommendation::Monthly, layout)),
    );
    ways.extend(
        options
            .delta_location
            .is_none()
            .then_some((Recommendation::Serving, &serving)),
    );
    let configuration = TableConfiguration {
        layout: Layout::Shared,
        row_group,
        is_measured: true,
    };
    let bucket_count = files
        .bucket_count
        .unwrap_or_else(|| choose_bucket_count(files.totals.size_bytes));
    let is_configured = table
        .layout_properties
        .contains_key(SHARED_ROW_GROUP_PROPERTY);
    let recommendation = match choose_recommendation(&store, &ways) {
        way if unmerged_count < MAX_RUN_COUNT as f64 || options.delta_location.is_some() => way,
        Recommendation::Keep => Recommendation::Merge,
        _ if is_configured || files.bucket_count.is_some() => Recommendation::Merge,
        way => way,
    };
    Ok(Advice {
        recommendation,
        one_read,
        row_group_bytes: row_group.size_bytes,
        store,
        recipes: Recipes::new(options, table, &configuration, bucket_count),
        table: TableReport {
            file_count: files.totals.data_file_count,
            size_bytes: files.totals.size_bytes,
            row_count: files.totals.record_count,
            partition_count: files.partition_count,
            short_partitions,
            is_key_uuid: is_key_uuid(
                table,
                SortColumns::find(&table.schema, &options.writer)?.key,
            ),
            sampled_file_count: files.scanned_files.len(),
            sampled_key_count: sample.keys.len(),
            sampled_history_share: files.history_share,
            rows_per_key: model.estimate_rows_per_key(),
            files_per_key: model.estimate_files_per_key(),
            unmerged_files_per_key: unmerged_count,
        },
        current,
        ordinary_writer: shared,
        monthly,
        optimized: serving,
        included: predictor
            .predict_included(&included, model.estimate_included_share())
            .filter(|_| !options.columns.is_empty()),
        row_group_sizes,
    })
}

/// Returns the current layout of the files that the newest 92 days are in, and their mean number per
/// key beyond one in each partition. `model` is that of `files`, which represent the whole table.
async fn sample_newest_window(
    storage: &Storage,
    table: &TableState,
    options: &AdviseOptions,
    lookups: &LookupModel,
    (files, model): (&files::FileSample, &LayoutModel<'_>),
) -> Result<Option<(layouts::Layout, f64)>> {
    let describe = |model: &LayoutModel| {
        Some((
            model.describe_current_layout(),
            model.estimate_further_files_per_key(),
        ))
    };
    let Some((newest_value, units_per_day)) = files.newest_value.zip(lookups.units_per_day) else {
        return Ok(None);
    };
    let start = newest_value.saturating_sub(periods::WINDOW_DAYS as i64 * units_per_day);
    let newest_files = files::choose_files(
        storage,
        table,
        lookups,
        options.sample_bytes / 2,
        Some(start),
    )
    .await?;
    if newest_files.totals.data_file_count == files.totals.data_file_count {
        return Ok(describe(model));
    }
    let lookups = LookupModel {
        file_count: newest_files.partition_count as u64,
        ..lookups.clone()
    };
    let sample = sample::scan_files(
        storage,
        &table.schema,
        &lookups,
        &newest_files,
        options.memory_bytes,
    )
    .await?;
    if sample.keys.is_empty() {
        return Ok(None);
    }
    Ok(describe(&LayoutModel::new(
        &newest_files,
        &sample,
        &table.schema,
        &options.writer,
        &lookups,
    )?))
}

/// Samples the rows of `table`, and returns the configuration with which other engines write the
/// layout of `options`.
pub async fn measure_configuration(
    table: &TableWriter,
    options: &ClusteringOptions,
) -> Result<TableConfiguration> {
    const SAMPLE_BYTES: u64 = 64 << 20;
    const MIN_MEMORY_BYTES: u64 = 256 << 20;
    /// For a table without rows.
    const ASSUMED_VALUE_BYTES: usize = 4;
    const ASSUMED_FOOTER_BYTES_PER_COLUMN: usize = 128;
    let (state, storage) = (table.parse_state()?, table.storage());
    let writer = options.apply_table_settings(table.metadata())?.writer;
    let lookups = LookupModel::new(&state.schema, &writer, &[])?;
    let files = files::choose_files(storage, &state, &lookups, SAMPLE_BYTES, None).await?;
    let sample = sample::scan_files(
        storage,
        &state.schema,
        &lookups,
        &files,
        options.memory_bytes.max(MIN_MEMORY_BYTES),
    )
    .await?;
    let is_measured = !sample.keys.is_empty();
    let row_group = if is_measured {
        LayoutModel::new(&files, &sample, &state.schema, &writer, &lookups)?
            .measure_row_group(writer.row_group_bytes)?
    } else {
        let column_count = state.schema.fields.len();
        RowGroupShape {
            row_count: writer
                .row_group_bytes
                .div_ceil(ASSUMED_VALUE_BYTES * column_count),
            size_bytes: writer.row_group_bytes,
            footer_bytes: ASSUMED_FOOTER_BYTES_PER_COLUMN * column_count,
        }
    };
    Ok(TableConfiguration {
        layout: options.choose_layout(table.metadata()),
        row_group,
        is_measured,
    })
}
