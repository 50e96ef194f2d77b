//! Loads a bounded part of a table's files for planning.
//!
//! Runs have a total order, given by [`RunKey`]. A window holds the lowest runs from a start key on,
//! and is filled by one scan of all manifests. The files of one run share an entry, so a table that
//! is mostly optimized fits in one window however many files it has. A window ends between two
//! scopes, unless one fills it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use iceberg::spec::PartitionSpec;
use lakeseek_source::{LiveFile, Partition, Scalar};
use lakeseek_types::KeySpec;
use xxhash_rust::xxh3::xxh3_64;

use super::division::Divisions;
use super::key_ranges::KeyRanges;
use super::repartition::find_bucket_field;
use super::tiers::{Run, combine_bounds};
use super::{OptimizeOptions, WorkShard, find_mispartitioned_deletes};
use crate::clustering::parse_run_id;

/// A clustered file is rewritten once deletes by position remove this share of its rows.
const MAX_DELETED_PERCENT: u64 = 20;
/// The same, by the number of delete files that readers of the file must load.
const MAX_DELETE_FILE_COUNT: usize = 100;
/// The same, by the rows of those delete files times the file's split offsets. Spark charges each
/// split for all of them, so at about 4 bytes a row this many make 16 tasks of one file.
const MAX_CHARGED_DELETE_ROWS: u64 = 512 << 20;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Scope {
    /// A file of an earlier partition spec, with the midpoint of its order bounds.
    EarlierSpec(Option<i64>),
    /// A part of an encoded partition of the target spec.
    Partition(Bytes, Part),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Part {
    /// The files that span several key ranges.
    Spanning,
    /// The files within the key range of this index. A partition that is not divided has one.
    Range(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum RunName {
    Path(Arc<str>),
    /// The run id of clustered files.
    Id(Arc<str>),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct RunKey {
    pub scope: Scope,
    pub name: RunName,
}

impl RunKey {
    /// Returns the lowest key of a partition.
    pub fn from_partition(partition_values: Bytes) -> Self {
        Self::from_scope(Scope::Partition(partition_values, Part::Spanning))
    }

    /// Returns the lowest key of `scope`.
    pub fn from_scope(scope: Scope) -> Self {
        Self {
            scope,
            name: RunName::Path(Arc::default()),
        }
    }
}

/// The lowest key.
impl Default for RunKey {
    fn default() -> Self {
        Self::from_scope(Scope::EarlierSpec(None))
    }
}

/// Assigns files to shards and to runs.
pub(super) struct RunClassifier<'a> {
    shard: WorkShard,
    /// Dropping deleted rows changes a division, which would give files to a shard that has ended.
    /// Only a run that may leave files to the next one can therefore share a partition.
    shares_partitions: bool,
    spec_id: i32,
    /// The index of the key's bucket among the partition fields, and the bucket count.
    bucket_field: Option<(usize, u32)>,
    divisions: &'a Divisions,
}

impl<'a> RunClassifier<'a> {
    pub fn new(
        spec: &PartitionSpec,
        key: KeySpec,
        options: &OptimizeOptions,
        divisions: &'a Divisions,
    ) -> Self {
        Self {
            shard: options.shard,
            shares_partitions: !options.rewrites_all,
            spec_id: spec.spec_id(),
            bucket_field: find_bucket_field(spec, key),
            divisions,
        }
    }

    /// Returns `None` for a file of another shard. The result depends only on the file and on the
    /// division of its partition, so processes that plan at different times do not overlap.
    pub fn compute_key(&self, file: &LiveFile) -> Option<RunKey> {
        let (path, partition_values) = (&file.scan.file.path, &file.scan.file.partition_values);
        let (scope, shard_key) = match self.compute_shard_key(partition_values) {
            Some(partition_key) => {
                let (part, shard_offset) = self.find_part(file);
                let shard_offset = if self.shares_partitions {
                    shard_offset
                } else {
                    Some(0)
                };
                let shard_key =
                    shard_offset.map(|offset| partition_key.wrapping_add(offset.into()));
                (Scope::Partition(partition_values.clone(), part), shard_key)
            }
            None => {
                let midpoint = file
                    .order_bounds
                    .map(|(lower, upper)| lower.midpoint(upper));
                (Scope::EarlierSpec(midpoint), None)
            }
        };
        // The files of one run stay together only within a range.
        let run_id =
            parse_run_id(path).filter(|_| matches!(scope, Scope::Partition(_, Part::Range(_))));
        let shard_key = shard_key.unwrap_or_else(|| xxh3_64(path.as_bytes()));
        if shard_key % u64::from(self.shard.count) != u64::from(self.shard.index) {
            return None;
        }
        let name = run_id.map_or_else(|| RunName::Path(path.clone()), |id| RunName::Id(id.into()));
        Some(RunKey { scope, name })
    }

    /// Returns the file's part of its partition, and its shard offset unless it is too wide for one.
    fn find_part(&self, file: &LiveFile) -> (Part, Option<u32>) {
        let partition_values = &file.scan.file.partition_values;
        let Some(partition) = self.divisions.partitions.get(partition_values) else {
            return (Part::Range(0), Some(0));
        };
        let ranges_per_shard = partition.shard_offsets.len() / self.shard.count as usize;
        match partition.find_ranges(file).into_inner() {
            (first, last) if last - first > ranges_per_shard / 2 => (Part::Spanning, None),
            // Neighbors that are split together are mostly merged by that already.
            (first, last) if first < last => (
                Part::Spanning,
                Some(partition.shard_offsets[first.midpoint(last)]),
            ),
            (index, _) => (Part::Range(index), Some(partition.shard_offsets[index])),
        }
    }

    /// Returns a number below 1 by which partitions are spread evenly.
    pub fn compute_phase(&self, partition_values: &[u8]) -> f64 {
        let shard_key = self.compute_shard_key(partition_values).unwrap_or(0);
        let key_count = self.bucket_field.map_or(1 << 31, |(_, count)| count);
        (shard_key % u64::from(key_count)) as f64 / f64::from(key_count)
    }

    /// Returns `None` unless this is a partition of the target spec.
    ///
    /// When PyIceberg retries a commit across a change of spec, it records the old spec's values
    /// under the new one. A file with an impossible bucket is rewritten, which repairs that.
    pub fn compute_shard_key(&self, partition_values: &[u8]) -> Option<u64> {
        let partition = Partition::decode(partition_values)
            .filter(|partition| partition.spec_id == self.spec_id)?;
        if let Some((index, count)) = self.bucket_field
            && let Scalar::Long(bucket) = partition.values.get(index)?.value
        {
            return Some(bucket.cast_unsigned()).filter(|bucket| *bucket < u64::from(count));
        }
        Some(xxh3_64(partition_values))
    }
}

/// One file of a run, which represents all of them.
pub(super) struct RunFiles {
    pub sample: LiveFile,
    pub file_count: usize,
    pub size_bytes: u64,
    /// The run is rewritten even outside the schedule of the one-read mode.
    pub is_urgent: bool,
    pub key_ranges: KeyRanges,
}

/// Sums over all live files, inside the window or not.
#[derive(Default)]
pub(super) struct TableTotals {
    pub file_count: u64,
    pub size_bytes: u64,
    pub row_count: u64,
    /// Of this shard only.
    pub earlier_spec_row_count: u64,
    pub has_equality_deletes: bool,
    /// By the hash of the encoded partition.
    partitions: HashMap<u64, PartitionTotals>,
}

#[derive(Default)]
struct PartitionTotals {
    size_bytes: u64,
    row_count: u64,
    order_bounds: Option<(i64, i64)>,
}

pub(super) struct Window {
    start: RunKey,
    /// The start of the next window, or `None` if this is the last.
    pub end: Option<RunKey>,
    max_run_count: usize,
    /// Boxed, because the map's nodes are half empty.
    pub runs: BTreeMap<RunKey, Box<Run<RunFiles>>>,
    pub totals: TableTotals,
}

impl Window {
    pub fn new(start: RunKey, end: Option<RunKey>, max_run_count: usize) -> Self {
        Self {
            start,
            end,
            max_run_count,
            runs: BTreeMap::new(),
            totals: TableTotals::default(),
        }
    }

    /// Call this for every live file, with its [`RunClassifier::compute_key`].
    pub fn add_file(&mut self, key: Option<RunKey>, file: LiveFile) {
        self.totals.add_file(key.as_ref(), &file);
        let is_in_range =
            |key: &RunKey| *key >= self.start && self.end.as_ref().is_none_or(|end| key < end);
        let Some(key) = key.filter(is_in_range) else {
            return;
        };
        let is_urgent = find_mispartitioned_deletes(&file.scan).next().is_some();
        let run = Run {
            row_count: file.scan.file.record_count,
            order_bounds: file.order_bounds,
            needs_rewrite: is_urgent || has_many_deletes(&file),
            files: RunFiles {
                key_ranges: KeyRanges::new(&file),
                size_bytes: file.scan.file.size_bytes,
                is_urgent,
                sample: file,
                file_count: 1,
            },
        };
        match self.runs.entry(key) {
            Entry::Occupied(mut entry) => {
                let total = entry.get_mut();
                total.add_rows(&run);
                total.files.file_count += 1;
                total.files.size_bytes += run.files.size_bytes;
                total.files.is_urgent |= is_urgent;
                total.files.key_ranges.add_file(run.files.key_ranges);
            }
            Entry::Vacant(entry) => _ = entry.insert(Box::new(run)),
        }
        if self.runs.len() > self.max_run_count {
            self.evict_last_run();
        }
    }

    /// Evicts the rest of the run's scope too, unless that would leave the window empty.
    fn evict_last_run(&mut self) {
        let Some((mut end, _)) = self.runs.pop_last() else {
            return;
        };
        let is_only_scope = self.runs.keys().next().map(|key| &key.scope) == Some(&end.scope);
        if matches!(end.scope, Scope::Partition(..)) && !is_only_scope {
            end = RunKey::from_scope(end.scope);
            self.runs.split_off(&end);
        }
        self.end = Some(end);
    }
}

impl TableTotals {
    fn add_file(&mut self, key: Option<&RunKey>, file: &LiveFile) {
        let row_count = file.scan.file.record_count;
        self.file_count += 1;
        self.size_bytes += file.scan.file.size_bytes;
        self.row_count += row_count;
        if key.is_some_and(|key| matches!(key.scope, Scope::EarlierSpec(_))) {
            self.earlier_spec_row_count += row_count;
        }
        self.has_equality_deletes |= file.scan.has_equality_deletes();
        let partition_hash = xxh3_64(&file.scan.file.partition_values);
        let partition = self.partitions.entry(partition_hash).or_default();
        partition.size_bytes += file.scan.file.size_bytes;
        partition.row_count += row_count;
        partition.order_bounds = combine_bounds(partition.order_bounds, file.order_bounds);
    }

    /// Returns the hashes of the partitions above `size_bytes`.
    pub fn list_larger_partitions(&self, size_bytes: u64) -> HashSet<u64> {
        let partitions = self.partitions.iter();
        let larger = partitions.filter(|(_, partition)| partition.size_bytes > size_bytes);
        larger.map(|(&hash, _)| hash).collect()
    }

    /// Returns the hashes of the partitions whose period has ended: later ones have about a day's
    /// rows, if this is a month. A few rows with a wrong time do not end it.
    pub fn list_closed_partitions(&self) -> HashSet<u64> {
        const MIN_LATER_FRACTION: u64 = 32;
        let list_bounded = || {
            let partitions = self.partitions.iter();
            partitions.filter_map(|(&hash, item)| Some((item.order_bounds?, item.row_count, hash)))
        };
        let mut later_row_counts = Vec::from_iter(list_bounded().map(|item| (item.0.0, item.1)));
        later_row_counts.sort_unstable();
        for index in (1..later_row_counts.len()).rev() {
            later_row_counts[index - 1].1 += later_row_counts[index].1;
        }
        let is_closed = |&((_, upper), row_count, _): &((i64, i64), u64, u64)| {
            let index = later_row_counts.partition_point(|&(lower, _)| lower <= upper);
            later_row_counts
                .get(index)
                .is_some_and(|&(_, count)| count >= row_count / MIN_LATER_FRACTION)
        };
        list_bounded()
            .filter(is_closed)
            .map(|item| item.2)
            .collect()
    }
}

fn has_many_deletes(file: &LiveFile) -> bool {
    let further_split_count = u64::from(file.row_group_count.saturating_sub(1));
    file.scan.count_deletes() >= MAX_DELETE_FILE_COUNT
        || further_split_count.saturating_mul(file.scan.count_delete_records())
            >= MAX_CHARGED_DELETE_ROWS
        || file.estimated_deleted_count.saturating_mul(100)
            >= file
                .scan
                .file
                .record_count
                .saturating_mul(MAX_DELETED_PERCENT)
}

#[cfg(test)]
pub(super) mod tests {
    use lakeseek_source::{DataFile, DeleteFile, DeleteKind};
    use rand::prelude::*;

    use super::*;

    pub fn build_file() -> LiveFile {
        let file = DataFile {
            path: Arc::default(),
            size_bytes: 1,
            record_count: 1,
            sequence_number: 1,
            partition_values: Bytes::new(),
        };
        LiveFile {
            scan: file.into(),
            key_bounds: None,
            order_bounds: None,
            first_row_id: None,
            snapshot_id: None,
            manifest: Arc::default(),
            row_group_count: 0,
            estimated_deleted_count: 0,
        }
    }

    #[test]
    fn large_deletes_cause_a_rewrite_only_of_a_file_with_many_splits() {
        let mut file = build_file();
        file.scan.ungrouped_deletes.push(Arc::new(DeleteFile {
            path: Arc::default(),
            record_count: 1_000_000,
            sequence_number: 2,
            partition_values: Bytes::new(),
            is_global: false,
            kind: DeleteKind::Position,
        }));
        for (row_group_count, expected) in [(0, false), (1, false), (100, false), (1_000, true)] {
            file.row_group_count = row_group_count;
            assert_eq!(has_many_deletes(&file), expected, "{row_group_count}");
        }
    }

    #[test]
    fn windows_hold_each_file_once_and_split_only_oversized_partitions() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let max_run_count = random.random_range(2..30);
            let mut sample_key = || RunKey {
                scope: Scope::Partition(vec![random.random_range(0..6)].into(), Part::Range(0)),
                name: RunName::Id(random.random_range(0..12).to_string().into()),
            };
            let keys: Vec<_> = (0..100).map(|_| sample_key()).collect();
            let mut expected = BTreeMap::<_, usize>::new();
            keys.iter()
                .for_each(|key| *expected.entry(key.clone()).or_default() += 1);

            let (mut start, mut actual) = (Some(RunKey::default()), Vec::new());
            while let Some(key) = start {
                let mut window = Window::new(key, None, max_run_count);
                keys.iter()
                    .for_each(|key| window.add_file(Some(key.clone()), build_file()));
                assert!((1..=max_run_count).contains(&window.runs.len()));
                for RunKey { scope, .. } in window.runs.keys() {
                    let is_in_scope = |key: &&RunKey| key.scope == *scope;
                    let run_count = expected.keys().filter(is_in_scope).count();
                    let is_complete = window.runs.keys().filter(is_in_scope).count() == run_count;
                    assert!(is_complete || run_count > max_run_count, "seed {seed}");
                }
                let runs = window.runs.into_iter();
                actual.extend(runs.map(|(key, run)| (key, run.files.file_count)));
                start = window.end;
            }
            assert_eq!(actual, Vec::from_iter(expected), "seed {seed}");
        }
    }
}
