//! Scans data files as an indexer does, and records what lookups of sampled keys would read.
//!
//! The sampled keys are those with the lowest hashes, so every file samples the same keys.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{partition, take_record_batch};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use lakeseek_parquet::{ByteSource, FileScanner, RowDecoder, StorageSource};
use lakeseek_source::{DataFile, TableSchema};
use lakeseek_storage::Storage;
use lakeseek_types::{KeyColumns, Location, RowSet};
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64;

use super::files::{FileSample, KeyFilter};
use super::large_columns::ScanPlan;
use super::lookups::LookupModel;
use crate::clustering::MemoryPool;
use crate::column_path::{self, find_paths};
use crate::error::{LayoutError, Result};

const SAMPLED_KEY_COUNT: usize = 4_096;
const CONCURRENT_SCANS: usize = 8;
/// The limits of the rows that are kept for trial encodings. The bytes are compressed bytes.
const TRIAL_ROW_COUNT: f64 = 200_000.0;
const TRIAL_BYTES: f64 = 8e6;
/// Decoding is timed for about this many keys, spread over at most as many files.
const TIMED_DECODE_COUNT: usize = 64;
/// Timing in a file ends after this long, with its reads.
const MAX_TIMING_DURATION: Duration = Duration::from_secs(1);
/// For a sample whose pages are too large to time.
const TYPICAL_DECODE_SECONDS_PER_BYTE: f64 = 1.5e-9;

type KeyHash = u64;

/// What a lookup of one key reads from the scanned files.
#[derive(Clone, Copy, Default)]
pub(super) struct KeyReads {
    pub file_count: u64,
    pub partition_count: u64,
    /// The hash of the partition of the last file.
    last_partition: Option<u64>,
    pub row_count: u64,
    pub read_count: u64,
    pub read_bytes: u64,
    pub max_read_bytes: u64,
}

/// The CPU time of decoding some lookups, and the bytes that they read.
#[derive(Clone, Copy, Default)]
pub(super) struct DecodeTiming {
    duration: Duration,
    read_bytes: u64,
}

impl DecodeTiming {
    pub fn compute_seconds_per_byte(self) -> f64 {
        match self.read_bytes {
            0 => TYPICAL_DECODE_SECONDS_PER_BYTE,
            read_bytes => self.duration.as_secs_f64() / read_bytes as f64,
        }
    }
}

#[derive(Default)]
pub(super) struct Sample {
    pub keys: BTreeMap<KeyHash, KeyReads>,
    /// Some rows, in the table's current schema. Keys have all their scanned rows, unless those
    /// exceed the limits. Each batch has the hash of its partition.
    pub rows: Vec<(u64, RecordBatch)>,
    pub scanned_row_count: u64,
    pub scanned_row_group_count: u64,
    pub scanned_bytes: u64,
    /// The stored size of [`LookupModel::value_field_ids`].
    pub scanned_value_bytes: u64,
    pub decode_timing: DecodeTiming,
}

impl Sample {
    fn add_sample(&mut self, other: Self) {
        for (hash, reads) in other.keys {
            if let Some(total) = find_sampled_item(&mut self.keys, hash) {
                total.file_count += reads.file_count;
                total.partition_count += u64::from(total.last_partition != reads.last_partition);
                total.last_partition = reads.last_partition;
                total.row_count += reads.row_count;
                total.read_count += reads.read_count;
                total.read_bytes += reads.read_bytes;
                total.max_read_bytes = total.max_read_bytes.max(reads.max_read_bytes);
            }
        }
        self.rows.extend(other.rows);
        self.scanned_row_count += other.scanned_row_count;
        self.scanned_row_group_count += other.scanned_row_group_count;
        self.scanned_bytes += other.scanned_bytes;
        self.scanned_value_bytes += other.scanned_value_bytes;
        self.decode_timing.duration += other.decode_timing.duration;
        self.decode_timing.read_bytes += other.decode_timing.read_bytes;
    }
}

/// Returns the item of `hash`, inserting it if `hash` is among the lowest so far.
fn find_sampled_item<T: Default>(
    items: &mut BTreeMap<KeyHash, T>,
    hash: KeyHash,
) -> Option<&mut T> {
    if items.len() == SAMPLED_KEY_COUNT {
        if items.last_key_value().is_some_and(|(&last, _)| last < hash) {
            return None;
        }
        if !items.contains_key(&hash) {
            items.pop_last();
        }
    }
    Some(items.entry(hash).or_default())
}

/// How to sample one file.
#[derive(Clone)]
pub(super) struct FileSampler {
    schema: Arc<TableSchema>,
    lookups: LookupModel,
    key_filter: Arc<KeyFilter>,
    /// The share of keys whose rows are kept.
    kept_share: f64,
    timed_decode_count: usize,
    memory: MemoryPool,
}

pub(super) async fn scan_files(
    storage: &Storage,
    schema: &Arc<TableSchema>,
    lookups: &LookupModel,
    files: &FileSample,
    memory_bytes: u64,
) -> Result<Sample> {
    let sum_files = |get_value: fn(&DataFile) -> u64| -> f64 {
        files
            .scanned_files
            .iter()
            .map(|file| get_value(file) as f64)
            .sum()
    };
    let sampler = FileSampler {
        key_filter: Arc::new(files.key_filter.clone()),
        kept_share: f64::min(
            TRIAL_ROW_COUNT / sum_files(|file| file.record_count),
            TRIAL_BYTES / sum_files(|file| file.size_bytes),
        ),
        memory: MemoryPool::new(memory_bytes),
        ..FileSampler::new(schema, lookups)
    };
    let start_scan = |(file_index, file): (usize, &DataFile)| {
        let sampler = FileSampler {
            timed_decode_count: TIMED_DECODE_COUNT
                .saturating_sub(file_index)
                .div_ceil(files.scanned_files.len()),
            ..sampler.clone()
        };
        let (source, file) = (StorageSource::new(storage, &file.path), file.clone());
        AbortOnDropHandle::new(tokio::spawn(async move {
            sampler.scan_file(source, &file).await
        }))
    };
    let scans = stream::iter(files.scanned_files.iter().enumerate()).map(start_scan);
    let (mut scans, mut sample) = (scans.buffered(CONCURRENT_SCANS), Sample::default());
    while let Some(file_sample) = scans.next().await {
        sample.add_sample(file_sample??);
    }
    Ok(sample)
}

/// The rows of each sampled key in each row group of a file.
type Entries = BTreeMap<KeyHash, Vec<(Location, RowSet)>>;

impl FileSampler {
    /// Returns a sampler of all keys that keeps few rows.
    pub fn new(schema: &Arc<TableSchema>, lookups: &LookupModel) -> Self {
        Self {
            schema: schema.clone(),
            lookups: lookups.clone(),
            key_filter: Arc::default(),
            kept_share: 0.0,
            timed_decode_count: TIMED_DECODE_COUNT,
            memory: MemoryPool::new(u64::MAX),
        }
    }

    pub async fn scan_file(
        &self,
        source: impl ByteSource + Clone,
        file: &DataFile,
    ) -> Result<Sample> {
        let scanner = FileScanner::open(source.clone(), Some(file.size_bytes)).await?;
        let plan = ScanPlan::new(&scanner, &self.schema, self.lookups.key, &self.memory)?;
        let _memory = self.memory.reserve_bytes(plan.memory_bytes).await;
        let projection = self
            .schema
            .plan_projection(&scanner.arrow_schema(), &plan.field_ids)?;
        let key_names = self
            .schema
            .find_key_names(self.lookups.key)
            .unwrap_or_default();
        let key_paths = find_paths(
            projection.output_schema(),
            key_names.iter().map(String::as_str),
        );
        let key_paths = key_paths.map_err(LayoutError::from_missing_column)?;
        let mut collector = RowCollector::new(self.kept_share, scanner.row_count());
        let mut entries = Entries::new();
        let mut scan = scanner.scan(projection.source_columns())?;
        while let Some(group) = scan.next_row_group().await? {
            let mut first_row = group.location.first_row();
            for batch in group.batches {
                let batch = projection.apply(&batch?, &file.partition_values)?;
                let runs = self.list_key_runs(&column_path::read_columns(&key_paths, &batch)?)?;
                collector.add_batch(&batch, &runs)?;
                for run in runs.iter().filter(|run| run.is_accepted) {
                    add_run(&mut entries, run, &group.location, first_row);
                }
                first_row += batch.num_rows() as u64;
            }
        }
        let convert_error = |source| LayoutError::Sampling {
            path: file.path.to_string(),
            source,
        };
        // A node sends no request for the key column, unless it is the only one.
        let values = self
            .schema
            .plan_projection(&scanner.arrow_schema(), &self.lookups.value_field_ids)?;
        let read_columns = match values.source_columns() {
            [] => projection.source_columns(),
            columns => columns,
        };
        let decoder = scanner.file_schema().select(read_columns);
        let decoder = decoder.map_err(|error| convert_error(error.into()))?;
        // The index also has the order value of a single row.
        let mut field_ids = self.lookups.value_field_ids.clone();
        field_ids.retain(|&field_id| Some(field_id) != self.lookups.order_field_id);
        let others = self
            .schema
            .plan_projection(&scanner.arrow_schema(), &field_ids)?;
        let single_row_decoder = scanner.file_schema().select(others.source_columns());
        let single_row_decoder = single_row_decoder.map_err(|error| convert_error(error.into()))?;
        let select_decoder = |rows: &RowSet| match rows.row_count() {
            1 if self.lookups.order_field_id.is_some() => &single_row_decoder,
            _ => &decoder,
        };
        let partition = xxh3_64(&file.partition_values);
        let describe_key = |entries: &Vec<_>| KeyReads {
            last_partition: Some(partition),
            ..count_reads(&self.lookups, select_decoder, entries)
        };
        let timed_count = if plan.is_complete() {
            self.timed_decode_count
        } else {
            0
        };
        let timed_keys: Vec<_> = entries.values().take(timed_count).collect();
        let kept_rows = collector.into_batches().into_iter();
        let kept_rows =
            kept_rows.map(|rows| Ok((partition, plan.complete_rows(&self.schema, rows)?)));
        Ok(Sample {
            decode_timing: time_decoding(&self.lookups, &source, &decoder, &timed_keys)
                .await
                .map_err(convert_error)?,
            keys: entries
                .iter()
                .map(|(&hash, entries)| (hash, describe_key(entries)))
                .collect(),
            rows: kept_rows.collect::<Result<_>>()?,
            scanned_row_count: scanner.row_count(),
            scanned_row_group_count: scanner.row_groups().len() as u64,
            scanned_bytes: scanner.size_bytes(),
            scanned_value_bytes: sum_column_bytes(&scanner, values.source_columns()),
        })
    }

    fn list_key_runs(&self, key_columns: &[ArrayRef]) -> Result<Vec<KeyRun>> {
        let keys = KeyColumns::new(key_columns)
            .map_err(|error| LayoutError::InvalidOptions(error.to_string()))?;
        let runs = partition(key_columns)?.ranges().into_iter();
        let describe_run = |rows: std::ops::Range<usize>| {
            let key = keys.get(rows.start)?;
            let bucketed_part = keys.parts()[self.key_filter.part_index].get(rows.start)?;
            Some(KeyRun {
                hash: xxh3_64(key.as_bytes()),
                is_accepted: self.key_filter.contains(&bucketed_part),
                rows,
            })
        };
        Ok(runs.filter_map(describe_run).collect())
    }
}

fn sum_column_bytes(scanner: &FileScanner, columns: &[usize]) -> u64 {
    let leaf_ranges = scanner.file_schema().list_leaf_ranges();
    let leaves = Vec::from_iter(
        columns
            .iter()
            .flat_map(|&column| leaf_ranges[column].clone()),
    );
    let groups = scanner.row_groups().iter();
    let chunks = groups.flat_map(|group| leaves.iter().map(|&leaf| &group.chunks[leaf]));
    chunks.map(|chunk| chunk.end - chunk.start).sum()
}

/// Consecutive rows of a batch that have the same non-null key.
struct KeyRun {
    hash: KeyHash,
    is_accepted: bool,
    rows: std::ops::Range<usize>,
}

/// `first_row` is the file position of the run's batch.
fn add_run(entries: &mut Entries, run: &KeyRun, location: &Location, first_row: u64) {
    let Some(key_entries) = find_sampled_item(entries, run.hash) else {
        return;
    };
    let positions = first_row + run.rows.start as u64..first_row + run.rows.end as u64;
    match key_entries.last_mut() {
        Some((last, rows)) if last.first_row() == location.first_row() => rows.push_run(positions),
        _ => key_entries.push((location.clone(), positions.into())),
    }
}

/// Keeps the rows of a share of a file's keys. If the file has too few keys for that, it keeps the
/// same share of leading rows.
struct RowCollector {
    max_hash: KeyHash,
    expected_row_count: usize,
    by_key: (Vec<RecordBatch>, usize),
    leading: (Vec<RecordBatch>, usize),
}

impl RowCollector {
    fn new(share: f64, file_row_count: u64) -> Self {
        Self {
            max_hash: (KeyHash::MAX as f64 * share) as KeyHash,
            expected_row_count: (file_row_count as f64 * share.min(1.0)).ceil() as usize,
            by_key: Default::default(),
            leading: Default::default(),
        }
    }

    fn add_batch(&mut self, batch: &RecordBatch, runs: &[KeyRun]) -> Result<()> {
        for ((batches, row_count), max_hash, max_row_count) in [
            (&mut self.by_key, self.max_hash, 2 * self.expected_row_count),
            (&mut self.leading, KeyHash::MAX, self.expected_row_count),
        ] {
            let rows = runs
                .iter()
                .filter(|run| run.hash <= max_hash)
                .flat_map(|run| run.rows.clone());
            let indices: Vec<_> = rows
                .take(max_row_count - *row_count)
                .map(|row| row as u32)
                .collect();
            if !indices.is_empty() {
                *row_count += indices.len();
                batches.push(take_record_batch(batch, &UInt32Array::from(indices))?);
            }
        }
        Ok(())
    }

    fn into_batches(self) -> Vec<RecordBatch> {
        if 4 * self.by_key.1 >= self.leading.1 {
            self.by_key.0
        } else {
            self.leading.0
        }
    }
}

fn count_reads<'a>(
    lookups: &LookupModel,
    select_decoder: impl Fn(&RowSet) -> &'a RowDecoder,
    entries: &[(Location, RowSet)],
) -> KeyReads {
    let ranges = entries
        .iter()
        .flat_map(|(location, rows)| select_decoder(rows).list_ranges(location, rows));
    let lengths = lookups.list_read_lengths(ranges);
    KeyReads {
        file_count: 1,
        partition_count: 1,
        last_partition: None,
        row_count: entries.iter().map(|(_, rows)| rows.row_count()).sum(),
        read_count: lengths.len() as u64,
        read_bytes: lengths.iter().sum(),
        max_read_bytes: lengths.into_iter().max().unwrap_or(0),
    }
}

/// Decodes the first row groups of each key, twice, and counts the faster time.
async fn time_decoding(
    lookups: &LookupModel,
    source: &impl ByteSource,
    decoder: &RowDecoder,
    keys: &[&Vec<(Location, RowSet)>],
) -> Result<DecodeTiming, lakeseek_parquet::SourceError> {
    let (mut timing, start_time) = (DecodeTiming::default(), Instant::now());
    for entries in keys {
        if start_time.elapsed() > MAX_TIMING_DURATION {
            break;
        }
        let entries = &entries[..entries.len().min(2)];
        for (location, rows) in entries {
            let ranges = decoder.list_ranges(location, rows).into_iter();
            let buffers =
                try_join_all(ranges.map(|range| source.read_range(range.offset..range.end())))
                    .await?;
            let time_once = || {
                let start = Instant::now();
                decoder
                    .decode(location, rows, &buffers)
                    .map(|_| start.elapsed())
            };
            timing.duration += time_once()?.min(time_once()?);
        }
        timing.read_bytes += count_reads(lookups, |_| decoder, entries).read_bytes;
    }
    Ok(timing)
}
