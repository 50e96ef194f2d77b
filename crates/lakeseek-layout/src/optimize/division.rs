//! Divides each large partition into key ranges, and assigns those to shards.
//!
//! An interval of key positions is halved at its roundest binary number until its files are small
//! enough. So boundaries only get added as a partition grows, and processes that plan from different
//! snapshots agree on them without communicating. Where they disagree on a range's shard, a commit
//! conflicts or the range waits for the next run.
//!
//! A file that *spans* several ranges is first split at their boundaries.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_source::LiveFile;
use xxhash_rust::xxh3::xxh3_64;

use crate::clustering::{
    KeyDivision, KeyOrder, MAX_HASH_POSITION, convert_bounds, parse_hash_positions, parse_run_id,
};

type Positions = RangeInclusive<u128>;

/// What a manifest entry says about a file's keys.
struct FileKeys {
    values: Option<Positions>,
    /// The low bits of `values` that the bounds do not resolve.
    unresolved_bit_count: u32,
    hashes: Option<(u32, u32)>,
    is_clustered_output: bool,
}

impl FileKeys {
    fn new(file: &LiveFile) -> Self {
        let bounds = file.key_bounds.as_deref().and_then(convert_bounds);
        let run_id = parse_run_id(&file.scan.file.path);
        let hashes = run_id.and_then(parse_hash_positions);
        Self {
            unresolved_bit_count: bounds.as_ref().map_or(128, |(_, count)| *count),
            values: bounds.map(|(values, _)| values),
            hashes: hashes.map(|hashes| (*hashes.start() as u32, *hashes.end() as u32)),
            is_clustered_output: run_id.is_some(),
        }
    }

    /// Returns `None` if the file may have any key.
    fn get_positions(&self, order: KeyOrder) -> Option<Positions> {
        match order {
            KeyOrder::Hash => self.hashes.map(|(first, last)| first.into()..=last.into()),
            // A split puts null keys in the first range, where they may form a file without bounds.
            KeyOrder::Value => self
                .values
                .clone()
                .or(self.is_clustered_output.then_some(0..=0)),
        }
    }

    /// Bounds are of no use if they are absent, or truncated within a prefix that all keys share.
    fn needs_hashes(&self) -> bool {
        let is_one_prefix = |values: &Positions| values.start() == values.end();
        self.hashes.is_some() || self.values.as_ref().is_none_or(is_one_prefix)
    }
}

/// Returns the sequence number by which a file's split is due. The output of an earlier split is as
/// urgent as its inputs were.
pub(super) fn get_split_sequence_number(file: &LiveFile) -> i64 {
    match parse_run_id(&file.scan.file.path) {
        Some(_) => 0,
        None => file.scan.file.sequence_number,
    }
}

struct SurveyedFile {
    keys: FileKeys,
    path_hash: u64,
    size_bytes: u64,
    row_count: u64,
    split_sequence_number: i64,
}

#[derive(Default)]
struct SurveyedPartition {
    files: Vec<SurveyedFile>,
    /// `files` has those whose path hash has this many leading zeros.
    sampling_bit_count: u32,
}

/// The files of the lowest large partitions, from one scan of the manifests.
pub(super) struct Survey {
    partitions: BTreeMap<Bytes, SurveyedPartition>,
    file_count: usize,
    max_file_count: usize,
    /// The first partition that did not fit.
    end: Option<Bytes>,
}

impl Survey {
    pub fn new(memory_bytes: u64) -> Self {
        const MIN_FILE_COUNT: usize = 1 << 14;
        Self {
            partitions: BTreeMap::new(),
            file_count: 0,
            max_file_count: (memory_bytes as usize / 8 / size_of::<SurveyedFile>())
                .max(MIN_FILE_COUNT),
            end: None,
        }
    }

    pub fn add_file(&mut self, file: &LiveFile) {
        let (keys, split_sequence_number) = (FileKeys::new(file), get_split_sequence_number(file));
        let file = &file.scan.file;
        if self
            .end
            .as_ref()
            .is_some_and(|end| file.partition_values >= *end)
        {
            return;
        }
        let partition = self.partitions.entry(file.partition_values.clone());
        let (partition, path_hash) = (partition.or_default(), xxh3_64(file.path.as_bytes()));
        if path_hash.leading_zeros() < partition.sampling_bit_count {
            return;
        }
        partition.files.push(SurveyedFile {
            split_sequence_number,
            keys,
            path_hash,
            size_bytes: file.size_bytes,
            row_count: file.record_count,
        });
        self.file_count += 1;
        if self.file_count > self.max_file_count {
            self.evict_files();
        }
    }

    /// Evicts the last partition, or half of the files of the only one.
    fn evict_files(&mut self) {
        let Some((values, mut partition)) = self.partitions.pop_last() else {
            return;
        };
        self.file_count -= partition.files.len();
        if !self.partitions.is_empty() {
            self.end = Some(values);
            return;
        }
        partition.sampling_bit_count += 1;
        let bit_count = partition.sampling_bit_count;
        partition
            .files
            .retain(|file| file.path_hash.leading_zeros() >= bit_count);
        self.file_count = partition.files.len();
        self.partitions.insert(values, partition);
    }

    pub fn divide_partitions(self, max_range_bytes: u64, shard_count: u32) -> Divisions {
        let divide = |(values, partition)| {
            let divided = DividedPartition::new(&partition, max_range_bytes, shard_count)?;
            Some((values, divided))
        };
        Divisions {
            partitions: self.partitions.into_iter().filter_map(divide).collect(),
            end: self.end,
        }
    }
}

/// The partitions that have several key ranges.
#[derive(Default)]
pub(super) struct Divisions {
    pub partitions: BTreeMap<Bytes, DividedPartition>,
    /// Large partitions from this one on were not surveyed.
    pub end: Option<Bytes>,
}

pub(super) struct DividedPartition {
    pub division: Arc<KeyDivision>,
    /// For each range, its shard relative to that of the partition.
    pub shard_offsets: Vec<u32>,
    /// For each range, the lowest [`get_split_sequence_number`] of the files that span it and are
    /// not isolated, or else `i64::MAX`.
    pub oldest_spanning_numbers: Vec<i64>,
    /// The path hashes of the files that span ranges and overlap no other file.
    isolated_paths: HashSet<u64>,
}

impl DividedPartition {
    /// Returns `None` if one range suffices, or the keys permit no more.
    fn new(partition: &SurveyedPartition, max_range_bytes: u64, shard_count: u32) -> Option<Self> {
        let files = &partition.files;
        let (order, extent) = choose_order(files)?;
        let get_positions =
            |file: &SurveyedFile| file.keys.get_positions(order).unwrap_or(extent.clone());
        let scale = f64::from(partition.sampling_bit_count).exp2();
        let intervals = files.iter().map(|file| Interval {
            positions: get_positions(file),
            size_bytes: file.size_bytes as f64 * scale,
            row_count: file.row_count as f64,
        });
        let unresolved_counts = files.iter().map(|file| file.keys.unresolved_bit_count);
        let mut bisection = Bisection {
            max_range_bytes: max_range_bytes as f64,
            min_bit: match order {
                KeyOrder::Value => unresolved_counts.min()?,
                KeyOrder::Hash => 0,
            },
            boundaries: Vec::new(),
            row_counts: Vec::new(),
        };
        bisection.add_ranges(intervals.collect());
        if bisection.boundaries.is_empty() {
            return None;
        }
        let mut divided = Self {
            shard_offsets: assign_shards(&bisection.row_counts, shard_count),
            oldest_spanning_numbers: vec![i64::MAX; bisection.row_counts.len()],
            division: Arc::new(KeyDivision {
                order,
                boundaries: bisection.boundaries,
            }),
            isolated_paths: HashSet::new(),
        };
        let mut files = Vec::from_iter(files.iter().map(|file| (get_positions(file), file)));
        files.sort_by_key(|(positions, _)| (*positions.start(), *positions.end()));
        divided.classify_spanning_files(&files);
        Some(divided)
    }

    /// `files` ascend by their first position. Files that share only one position do not overlap.
    fn classify_spanning_files(&mut self, files: &[(Positions, &SurveyedFile)]) {
        let (mut covered_end, mut oldest_numbers) = (0, HashMap::new());
        for (index, (positions, file)) in files.iter().enumerate() {
            let overlaps_next = files
                .get(index + 1)
                .is_some_and(|(next, _)| next.start() < positions.end());
            let is_isolated = *positions.start() >= covered_end && !overlaps_next;
            covered_end = covered_end.max(*positions.end());
            let ranges = self.convert_positions(positions);
            if ranges.start() == ranges.end() {
                continue;
            }
            if is_isolated {
                self.isolated_paths.insert(file.path_hash);
            } else {
                let oldest = oldest_numbers.entry(ranges).or_insert(i64::MAX);
                *oldest = file.split_sequence_number.min(*oldest);
            }
        }
        for (ranges, number) in oldest_numbers {
            for oldest in &mut self.oldest_spanning_numbers[ranges] {
                *oldest = number.min(*oldest);
            }
        }
    }

    fn convert_positions(&self, positions: &Positions) -> RangeInclusive<usize> {
        self.division.find_range(*positions.start())..=self.division.find_range(*positions.end())
    }

    /// Returns the indexes of the ranges that `file` may have keys of.
    pub fn find_ranges(&self, file: &LiveFile) -> RangeInclusive<usize> {
        let positions = FileKeys::new(file).get_positions(self.division.order);
        self.convert_positions(&positions.unwrap_or(0..=u128::MAX))
    }

    /// Returns whether `file` spans ranges, but has no key that another file may have.
    pub fn is_isolated(&self, file: &LiveFile) -> bool {
        let path_hash = xxh3_64(file.scan.file.path.as_bytes());
        self.isolated_paths.contains(&path_hash)
    }
}

/// Returns the order that suits most of the bytes, and the positions of all keys in it.
fn choose_order(files: &[SurveyedFile]) -> Option<(KeyOrder, Positions)> {
    let sum_bytes = |needs_hashes: bool| -> u64 {
        let files = files.iter();
        let files = files.filter(|file| file.keys.needs_hashes() == needs_hashes);
        files.map(|file| file.size_bytes).sum()
    };
    if sum_bytes(true) > sum_bytes(false) {
        return Some((KeyOrder::Hash, 0..=MAX_HASH_POSITION));
    }
    let bounds = files.iter().filter_map(|file| file.keys.values.as_ref());
    Some((KeyOrder::Value, find_extent(bounds)?))
}

fn find_extent<'a>(intervals: impl Iterator<Item = &'a Positions>) -> Option<Positions> {
    intervals
        .cloned()
        .reduce(|left, right| *left.start().min(right.start())..=*left.end().max(right.end()))
}

/// Rows that are assumed to be spread evenly over their positions. Where they are not, a split
/// yields files with narrower bounds, and so a better division.
struct Interval {
    positions: Positions,
    size_bytes: f64,
    row_count: f64,
}

impl Interval {
    /// Returns the part within `positions`, if there is one.
    fn clip(&self, positions: &Positions) -> Option<Self> {
        let count_positions = |range: &Positions| (range.end() - range.start()) as f64 + 1.0;
        let first = *self.positions.start().max(positions.start());
        let last = *self.positions.end().min(positions.end());
        (first <= last).then(|| {
            let share = count_positions(&(first..=last)) / count_positions(&self.positions);
            Self {
                positions: first..=last,
                size_bytes: self.size_bytes * share,
                row_count: self.row_count * share,
            }
        })
    }
}

struct Bisection {
    max_range_bytes: f64,
    /// A boundary has at least this many trailing zeros.
    min_bit: u32,
    boundaries: Vec<u128>,
    /// Of each range.
    row_counts: Vec<f64>,
}

impl Bisection {
    /// Appends the ranges of `intervals`, which follow those so far.
    fn add_ranges(&mut self, intervals: Vec<Interval>) {
        let extent = find_extent(intervals.iter().map(|interval| &interval.positions));
        let (first, last) = extent.unwrap_or(0..=0).into_inner();
        let size_bytes: f64 = intervals.iter().map(|interval| interval.size_bytes).sum();
        let bit = (first ^ last).checked_ilog2();
        let Some(bit) = bit.filter(|&bit| bit >= self.min_bit && size_bytes > self.max_range_bytes)
        else {
            let row_counts = intervals.iter().map(|interval| interval.row_count);
            return self.row_counts.push(row_counts.sum());
        };
        let boundary = last >> bit << bit;
        let [lower, upper] =
            [first..=boundary - 1, boundary..=last].map(|half| clip_intervals(&intervals, &half));
        drop(intervals);
        self.add_ranges(lower);
        self.boundaries.push(boundary);
        self.add_ranges(upper);
    }
}

/// Intervals that fill `positions` become one, so that wide files are not copied into every range.
fn clip_intervals(intervals: &[Interval], positions: &Positions) -> Vec<Interval> {
    let clipped = intervals.iter().filter_map(|item| item.clip(positions));
    let (full, mut clipped): (Vec<_>, Vec<_>) =
        clipped.partition(|interval| interval.positions == *positions);
    clipped.extend(full.into_iter().reduce(|total, interval| Interval {
        size_bytes: total.size_bytes + interval.size_bytes,
        row_count: total.row_count + interval.row_count,
        ..total
    }));
    clipped
}

/// Gives each shard consecutive ranges with about equally many rows. Merges do not change the rows
/// of a range, so the result is the same before and after those of another process.
fn assign_shards(row_counts: &[f64], shard_count: u32) -> Vec<u32> {
    let total: f64 = row_counts.iter().sum();
    let largest = row_counts.iter().copied().fold(1.0, f64::max);
    // With more shards than ranges, the middle of a range would lie on the border of two.
    let used_count = (total / largest).round().clamp(1.0, shard_count.into());
    let mut end = 0.0;
    let assign_shard = |row_count: &f64| {
        end += row_count;
        (((end - row_count / 2.0) / total * used_count) as u32).min(used_count as u32 - 1)
    };
    row_counts.iter().map(assign_shard).collect()
}

#[cfg(test)]
mod tests {
    use lakeseek_source::Scalar;

    use super::super::window::tests::build_file;
    use super::*;

    const RANGE_BYTES: u64 = 1_000;

    fn build_bounded_file(name: usize, bounds: (Scalar, Scalar), size_bytes: u64) -> LiveFile {
        let mut file = build_file();
        file.key_bounds = Some(Box::new(bounds));
        file.scan.file.path = name.to_string().into();
        (file.scan.file.size_bytes, file.scan.file.record_count) = (size_bytes, size_bytes);
        file
    }

    /// Returns one run of `file_count` files of 100 bytes, whose keys start at `get_key(index)`.
    fn build_run(file_count: usize, get_key: impl Fn(usize) -> i64) -> Vec<LiveFile> {
        let build = |index| {
            let bounds = (get_key(index), get_key(index + 1) - 1);
            build_bounded_file(index, (Scalar::Long(bounds.0), Scalar::Long(bounds.1)), 100)
        };
        (0..file_count).map(build).collect()
    }

    fn divide_files(files: &[LiveFile], max_range_bytes: u64) -> DividedPartition {
        let mut survey = Survey::new(0);
        files.iter().for_each(|file| survey.add_file(file));
        let mut divisions = survey.divide_partitions(max_range_bytes, 8);
        divisions.partitions.pop_first().unwrap().1
    }

    #[test]
    fn ranges_are_bounded_and_shards_balanced_for_uneven_keys() {
        let distributions: [fn(usize) -> i64; 3] = [
            |index| (index as i64 - 300) << 40,
            |index| (index as i64).pow(5),
            |index| index as i64 * 10 + if index > 990 { 1 << 62 } else { 0 },
        ];
        for get_key in distributions {
            let files = build_run(1_000, get_key);
            let divided = divide_files(&files, RANGE_BYTES);
            let mut range_bytes = vec![0; divided.shard_offsets.len()];
            let mut shard_file_counts = [0; 8];
            for file in &files {
                let (first, last) = divided.find_ranges(file).into_inner();
                range_bytes[first] += 100 * u64::from(first == last);
                shard_file_counts[divided.shard_offsets[first] as usize] += 1;
                assert_eq!(divided.is_isolated(file), first != last);
            }
            assert!(range_bytes.iter().all(|&size| size <= RANGE_BYTES));
            assert!(
                shard_file_counts
                    .iter()
                    .all(|count| (110..140).contains(count))
            );
            assert_eq!(
                divided.oldest_spanning_numbers.iter().min(),
                Some(&i64::MAX)
            );
        }
    }

    #[test]
    fn growth_only_adds_boundaries() {
        let mut files = build_run(100, |index| index as i64 * 1_000);
        let before = divide_files(&files, RANGE_BYTES);
        let bounds = (Scalar::Long(-5), Scalar::Long(150_000));
        files.push(build_bounded_file(100, bounds, 9_000));
        let after = divide_files(&files, RANGE_BYTES);
        let boundaries = &after.division.boundaries;
        assert!(before.division.boundaries.len() < boundaries.len());
        assert!(
            before
                .division
                .boundaries
                .iter()
                .all(|item| boundaries.contains(item))
        );
        assert_eq!(after.oldest_spanning_numbers.iter().max(), Some(&1));
    }

    #[test]
    fn truncated_bounds_divide_only_as_far_as_they_resolve() {
        let build = |lower: &str, upper: &str| {
            let bounds = (Scalar::Bytes(lower.into()), Scalar::Bytes(upper.into()));
            [build_bounded_file(0, bounds, 100_000)]
        };
        let divided = divide_files(&build("ka", "ke"), RANGE_BYTES);
        assert_eq!(divided.division.order, KeyOrder::Value);
        assert_eq!(divided.division.boundaries.len(), 3);
        assert_eq!(divided.find_ranges(&build("kb", "kc")[0]), 1..=1);
        let divided = divide_files(&build("ravel:listener:0", "ravel:listener:1"), RANGE_BYTES);
        assert_eq!(divided.division.order, KeyOrder::Hash);
        assert_eq!(divided.division.boundaries.len(), 127);
    }

    #[test]
    fn a_partition_with_too_many_files_is_sampled() {
        let files = build_run(1 << 17, |index| index as i64 * 8);
        let divided = divide_files(&files, 600_000);
        assert_eq!(divided.shard_offsets.len(), 32);
    }
}
