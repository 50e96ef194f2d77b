//! Keeps included values within their budget, and plans the search for erased ones.

use std::sync::Arc;

use futures::future::join_all;
use lakeseek_metadata::{IndexDefinition, VersionManifest};
use lakeseek_parquet::{FileScanner, StorageSource};
use lakeseek_source::{
    DataFile, DiffOptions, FileTask, FileTracker, TableChange, TableError, TableReader,
    TableSchema, TableState,
};
use lakeseek_storage::Storage;

use crate::IndexConfig;
use crate::error::{IndexingError, Result};
use crate::leader::build_state::BuildState;
use crate::leader::publication::IndexWriter;
use crate::tasks::batch::sum_added_bytes;
use crate::tasks::value_size::estimate_value_bytes;

/// The size of included values is estimated from a sample of this many files.
const MAX_LISTED_FILE_COUNT: usize = 10_000;
const SAMPLED_FILE_COUNT: u64 = 16;
/// If a step removes more than the table's files divided by this, scanning them costs more than
/// rewriting every value object.
const MAX_REMOVED_SHARE_DIVISOR: u64 = 2;

/// Fails if a sample of the files of `tasks` shows that the included values exceed their budget.
pub(crate) async fn check_budget(
    storage: &Storage,
    config: &IndexConfig,
    schema: &Arc<TableSchema>,
    definition: &IndexDefinition,
    tasks: &[FileTask],
) -> Result<()> {
    let share =
        sample_share_by_measure(storage, schema, definition, tasks, |file| file.size_bytes).await;
    let percent = 100.0 * share.unwrap_or(0.0);
    if percent <= config.max_included_percent {
        return Ok(());
    }
    Err(IndexingError::IncludedBudget {
        percent: percent.ceil() as u64,
        max_percent: config.max_included_percent,
    })
}

/// Returns the tasks of up to `MAX_LISTED_FILE_COUNT` files of `table`, from which to sample.
pub(crate) async fn list_sample_tasks(
    reader: &TableReader,
    table: &TableState,
    definition: &IndexDefinition,
) -> Result<Vec<FileTask>, TableError> {
    let options = DiffOptions {
        key: definition.key,
        next_file_id: 0,
        max_new_file_count: MAX_LISTED_FILE_COUNT,
    };
    let tracker = FileTracker::default();
    Ok(tracker.diff(reader, table, options).await?.tasks)
}

/// Estimates the included values' share of the bytes of `tasks`, unless no sampled file is readable.
/// It samples by rows, because a file's size depends on whether it still has a dropped column.
pub(crate) async fn sample_value_share(
    storage: &Storage,
    schema: &Arc<TableSchema>,
    definition: &IndexDefinition,
    tasks: &[FileTask],
) -> Option<f64> {
    sample_share_by_measure(storage, schema, definition, tasks, |file| file.record_count).await
}

/// The estimate is exact if each file's values are proportional to its `get_measure`.
async fn sample_share_by_measure(
    storage: &Storage,
    schema: &Arc<TableSchema>,
    definition: &IndexDefinition,
    tasks: &[FileTask],
    get_measure: fn(&DataFile) -> u64,
) -> Option<f64> {
    let files = Vec::from_iter(tasks.iter().filter_map(|task| match task {
        FileTask::IndexFile { scan, .. } => Some((&scan.file, get_measure(&scan.file).max(1))),
        _ => None,
    }));
    let total_measure = files
        .iter()
        .fold(0, |sum, (_, measure)| measure.saturating_add(sum));
    let total_bytes = sum_added_bytes(tasks).max(1);
    // A file is sampled once for each multiple of the interval that lies within its measure.
    let interval = total_measure.div_ceil(SAMPLED_FILE_COUNT).max(1);
    let (mut samples, mut offset) = (Vec::new(), 0_u64);
    for (file, measure) in files {
        let start = offset;
        offset = offset.saturating_add(measure);
        let weight = offset.div_ceil(interval) - start.div_ceil(interval);
        // The file's share of the bytes, divided by its chance of being sampled.
        let scale =
            (file.size_bytes as f64 / total_bytes as f64) / (measure as f64 / total_measure as f64);
        let get_share = move |scanner: FileScanner| {
            let scanner = scanner.with_raw_values();
            let value_bytes = estimate_value_bytes(&scanner, schema, definition).ok()?;
            Some(scale * value_bytes as f64 / scanner.size_bytes() as f64)
        };
        samples.extend((weight > 0).then_some(async move {
            let source = StorageSource::new(storage, &file.path);
            let share = FileScanner::inspect_footer(source, Some(file.size_bytes), get_share).await;
            Some((weight as f64, share.ok()??))
        }));
    }
    // The step reports an unreadable file, and measures the others again.
    let shares = Vec::from_iter(join_all(samples).await.into_iter().flatten());
    let total_weight: f64 = shares.iter().map(|(weight, _)| weight).sum();
    let weighted_sum: f64 = shares.iter().map(|(weight, share)| weight * share).sum();
    (total_weight > 0.0).then(|| weighted_sum / total_weight)
}

/// Keeps the included columns of `definition` within their budget. They return once the budget or
/// the list is changed.
///
/// A list that one of `earlier` found too large is cut to the columns that `served` stores. Those
/// go too if their own values have outgrown the budget.
pub(crate) fn exclude_oversized_columns<'a>(
    definition: &mut IndexDefinition,
    served: Option<&VersionManifest>,
    earlier: impl Iterator<Item = &'a IndexDefinition>,
    config: &IndexConfig,
) {
    let is_excessive = |percent: &u64| *percent as f64 > config.max_included_percent;
    let has_same_list = |other: &IndexDefinition| {
        other.configured.included_columns == definition.configured.included_columns
    };
    let served = served.filter(|served| served.definition.included_columns.is_some());
    let served_excess = served
        .map(|served| {
            let value_bytes = served.covering.included.estimated_bytes;
            value_bytes.saturating_mul(100) / served.totals.table_bytes.max(1)
        })
        .filter(is_excessive);
    let estimates = earlier.filter(|other| has_same_list(other));
    let percent = served_excess
        .filter(|_| served.is_some_and(|served| has_same_list(&served.definition)))
        .or(estimates
            .filter_map(|other| other.excluded_percent)
            .find(is_excessive));
    definition.excluded_percent = percent;
    if percent.is_some() {
        let in_budget = served.filter(|_| served_excess.is_none());
        definition.included_columns =
            definition
                .included_columns
                .take()
                .zip(in_budget)
                .map(|(mut columns, served)| {
                    columns.retain(|column| {
                        served
                            .definition
                            .iter_included_ids()
                            .any(|id| Some(id) == column.field_id)
                    });
                    columns
                });
    }
}

/// Adds a task for each file that `change` removes from `tracker`. If it adds none, replicas must
/// assume that any key has lost rows.
pub(crate) async fn plan_removal_scans(
    writer: &IndexWriter,
    tracker: &FileTracker,
    build: &BuildState,
    table: &TableState,
    change: &mut TableChange,
) -> Result<()> {
    let file_ids =
        &Vec::from_iter(build.select_indexed_files(change.removed_file_ids.iter().collect()));
    if file_ids.is_empty() || file_ids.len() > writer.context.thresholds.max_step_file_count {
        return Ok(());
    }
    // Under another name mapping, a scan can find other keys than those that were indexed.
    let served_schema = writer.served.iter().map(|served| &served.schema);
    if served_schema.chain([&build.schema]).any(|schema| {
        *schema != table.schema && (schema.has_name_mapping() || table.schema.has_name_mapping())
    }) {
        return Ok(());
    }
    let files = tracker
        .find_files(&writer.table_reader, table, file_ids)
        .await?;
    let files = files.unwrap_or_default();
    let sizes = files.iter().map(|(_, file)| file.size_bytes);
    if sizes.fold(0, u64::saturating_add)
        <= tracker.get_totals().size_bytes / MAX_REMOVED_SHARE_DIVISOR
        // A scan would store the keys of deleted rows, which may have been purged.
        && !tracker.has_deletes_of(files.iter().map(|(_, file)| file))
    {
        let to_task = |(file_id, file)| FileTask::ScanRemovedFile { file_id, file };
        change.tasks.extend(files.into_iter().map(to_task));
    }
    Ok(())
}
