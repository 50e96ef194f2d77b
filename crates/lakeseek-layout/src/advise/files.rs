//! Chooses the data files to sample.
//!
//! A key's reads are known exactly only if every file that can hold the key is scanned. So a table
//! that is bucketed by the key is first narrowed to some buckets, and the files that can hold their
//! keys are sampled at random only if they still exceed the byte budget. The manifests are scanned,
//! and only the chosen files are held.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bytes::Bytes;
use lakeseek_source::{
    BoundColumns, DataFile, LiveFile, Partition, Scalar, TableReader, TableState, TableTotals,
};
use lakeseek_storage::Storage;
use lakeseek_types::{Key, KeySpec};
use xxhash_rust::xxh3::xxh3_64;

use super::lookups::LookupModel;
use crate::error::Result;
use crate::optimize::choose_bucket_source;

/// The overlap of keys between files cannot be estimated from fewer.
const MIN_SCANNED_FILES: usize = 8;
const MAX_SCANNED_FILES: usize = 2_000;
const MAX_TIMED_FILES: usize = 1_000;

/// The keys that the sample represents.
#[derive(Clone, Default)]
pub(super) struct KeyFilter {
    /// The bucket count and the chosen buckets; `None` accepts every key.
    buckets: Option<(u32, BTreeSet<u32>)>,
    /// The index of the part that the buckets are of.
    pub part_index: usize,
}

impl KeyFilter {
    pub fn contains(&self, part: &Key) -> bool {
        let buckets = self.buckets.as_ref();
        buckets.is_none_or(|(count, chosen)| chosen.contains(&(part.bucket_hash() % count)))
    }
}

pub(super) struct FileSample {
    pub totals: TableTotals,
    /// Of the default partition spec, if it buckets the key.
    pub bucket_count: Option<u32>,
    pub timed_files: Vec<DataFile>,
    /// The files of a partition are adjacent.
    pub scanned_files: Vec<DataFile>,
    /// Without the fields whose source is the key.
    pub partition_count: usize,
    pub key_filter: KeyFilter,
    /// The scanned share of the files that can hold a key of `key_filter`.
    pub history_share: f64,
    /// The highest plausible value of the order column, if the manifests have its bounds.
    pub newest_value: Option<i64>,
}

/// A uniform sample of files: those with the lowest hashes of their paths.
#[derive(Default)]
struct FileReservoir {
    files: BTreeMap<u64, DataFile>,
    /// Of all files that were offered.
    file_count: usize,
    size_bytes: u64,
}

impl FileReservoir {
    fn add_file(&mut self, file: DataFile) {
        self.file_count += 1;
        self.size_bytes += file.size_bytes;
        self.files.insert(xxh3_64(file.path.as_bytes()), file);
        if self.files.len() > MAX_SCANNED_FILES {
            self.files.pop_last();
        }
    }

    fn count_files_within_budget(&self, sample_bytes: u64) -> usize {
        let count = self.file_count as f64 * sample_bytes as f64 / self.size_bytes as f64;
        (count as usize).clamp(MIN_SCANNED_FILES, MAX_SCANNED_FILES)
    }
}

/// With `min_value`, it ignores the files whose order values are all lower.
pub(super) async fn choose_files(
    storage: &Storage,
    table: &TableState,
    lookups: &LookupModel,
    sample_bytes: u64,
    min_value: Option<i64>,
) -> Result<FileSample> {
    let (reader, key_field_id) = (
        TableReader::new(storage.clone()),
        choose_bucket_source(table, lookups.key),
    );
    let visit_files = async |visit: &mut (dyn FnMut(LiveFile) + Send)| {
        let columns = BoundColumns {
            key_field_id: None,
            order_field_id: lookups.order_field_id,
        };
        let visit_included = |_: &str, file: LiveFile| {
            let is_older = file
                .order_bounds
                .is_some_and(|(_, upper)| Some(upper) < min_value);
            if file.scan.file.record_count > 0 && !is_older {
                visit(file);
            }
        };
        lakeseek_source::visit_files(&reader, table, columns, visit_included).await
    };
    let bucket_count =
        find_bucket_field(table, table.default_spec_id, key_field_id).map(|(_, count)| count);
    let find_bucket = |file: &DataFile| find_file_bucket(table, file, key_field_id, bucket_count?);
    let (mut candidates, mut record_count, mut newest_value) = (FileReservoir::default(), 0, None);
    let (mut partitions, mut buckets) = (HashSet::new(), BTreeSet::new());
    visit_files(&mut |file| {
        let bounds = file.order_bounds.into_iter().flat_map(<[i64; 2]>::from);
        let plausible_values = bounds.filter(|&value| lookups.is_plausible_time(value));
        newest_value = newest_value.max(plausible_values.max());
        let file = file.scan.file;
        record_count += file.record_count;
        partitions.insert(remove_key_fields(table, &file, lookups.key));
        buckets.extend(find_bucket(&file));
        candidates.add_file(file);
    })
    .await?;
    let totals = TableTotals {
        data_file_count: candidates.file_count as u64,
        size_bytes: candidates.size_bytes,
        record_count,
        ..TableTotals::default()
    };
    let timed_files = candidates
        .files
        .values()
        .take(MAX_TIMED_FILES)
        .cloned()
        .collect();

    let mut key_filter = KeyFilter::default();
    let chosen_count = buckets.len() * candidates.count_files_within_budget(sample_bytes)
        / candidates.file_count.max(1);
    if let Some(count) = bucket_count.filter(|_| chosen_count < buckets.len()) {
        let chosen: BTreeSet<_> = buckets.into_iter().take(chosen_count.max(1)).collect();
        candidates = FileReservoir::default();
        visit_files(&mut |file| {
            if find_bucket(&file.scan.file).is_none_or(|bucket| chosen.contains(&bucket)) {
                candidates.add_file(file.scan.file);
            }
        })
        .await?;
        key_filter.buckets = Some((count, chosen));
        key_filter.part_index = lookups.key.find_part(key_field_id).unwrap_or(0);
    }
    // Exact histories are worth a moderate excess over the budget.
    let generous_bytes = sample_bytes.saturating_add(sample_bytes / 4);
    let scanned_count = match candidates.count_files_within_budget(generous_bytes) {
        count if count >= candidates.file_count => count,
        _ => candidates.count_files_within_budget(sample_bytes),
    };
    let mut files = Vec::from_iter(candidates.files.into_values().take(scanned_count));
    files.sort_by(|left, right| left.partition_values.cmp(&right.partition_values));
    Ok(FileSample {
        totals,
        partition_count: partitions.len(),
        bucket_count,
        timed_files,
        key_filter,
        history_share: files.len() as f64 / candidates.file_count.max(1) as f64,
        scanned_files: files,
        newest_value,
    })
}

/// Returns the encoded partition of `file`, without the values that follow from the key.
fn remove_key_fields(table: &TableState, file: &DataFile, key: KeySpec) -> Option<Bytes> {
    let mut partition = Partition::decode(&file.partition_values)?;
    let mut fields = table.partition_specs.get(&partition.spec_id)?.iter();
    partition.values.retain(|_| {
        let source_id = fields.next().and_then(|field| field.source_id);
        source_id.is_none_or(|id| key.find_part(id).is_none())
    });
    Some(partition.encode())
}

/// Returns the index and the bucket count of the spec's field that buckets the key.
fn find_bucket_field(table: &TableState, spec_id: i32, key_field_id: i32) -> Option<(usize, u32)> {
    let fields = table.partition_specs.get(&spec_id)?.iter().enumerate();
    fields
        .filter(|(_, field)| field.source_id == Some(key_field_id))
        .find_map(|(index, field)| {
            let count = field.transform.strip_prefix("bucket[")?.strip_suffix(']')?;
            Some((index, count.parse().ok().filter(|&count| count > 0)?))
        })
}

/// Returns the bucket of `file`, if its spec has `bucket_count` buckets of the key.
fn find_file_bucket(
    table: &TableState,
    file: &DataFile,
    key_field_id: i32,
    bucket_count: u32,
) -> Option<u32> {
    let partition = Partition::decode(&file.partition_values)?;
    let (index, count) = find_bucket_field(table, partition.spec_id, key_field_id)?;
    match partition.values.get(index)?.value {
        Scalar::Long(bucket) if count == bucket_count => bucket.try_into().ok(),
        _ => None,
    }
}
