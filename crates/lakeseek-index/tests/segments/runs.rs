//! Long histories through conversions, deletes and merges, checked against a list of their rows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_index::{
    FORMAT_VERSION, FileCache, Floor, LiveColumns, MergeOptions, PageLimit, ProbeLimits,
    ProbeOutput, ProbeQuery, ProbeTarget, RunOptions, Segment, SegmentBuilder, merge_in_memory,
    merge_segments, probe_segments,
};
use lakeseek_types::{
    ByteRange, Entry, FileId, KeyDelete, Location, OrderBounds, OrderRange, RowDelete, RowSet,
    SmallRowGroup, Sum, Sums,
};
use rand::prelude::*;
use roaring::RoaringTreemap;

use crate::workloads::*;

/// A file id and a row position.
type RowId = (FileId, u64);

/// The rows of `create_key(0)`.
struct History {
    rng: SmallRng,
    /// The order value of each live row.
    rows: BTreeMap<RowId, Option<i64>>,
    files: Vec<FileContent>,
    live_files: RoaringTreemap,
    version: u64,
    has_sums: bool,
}

#[derive(Default)]
struct FileContent {
    bytes: Vec<u8>,
    groups: Vec<SmallRowGroup>,
}

fn create_options(row_groups_per_range: u8) -> Option<RunOptions> {
    Some(RunOptions {
        row_groups_per_range,
    })
}

/// Returns the sums of a column that has each row's position.
fn sum_positions(rows: &RowSet) -> Bytes {
    let column = arrow::array::Int64Array::from_iter_values(rows.iter().map(|row| row as i64));
    let (row_count, mut sums) = (column.len(), Sums::default());
    sums.add_rows(&[Arc::new(column)], 0..row_count).unwrap();
    sums.encode()
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            has_sums: rng.random(),
            rng,
            rows: BTreeMap::new(),
            files: Vec::new(),
            live_files: RoaringTreemap::new(),
            version: 0,
        }
    }

    /// Each file has its own mix of ties, pauses, unsorted or null values, and irregular row groups.
    fn add_file(&mut self, builder: &mut SegmentBuilder) {
        let (file_id, rng) = (self.files.len() as u64, &mut self.rng);
        builder.add_file(Arc::new(create_file(file_id)));
        self.live_files.insert(file_id);
        let mut choose_probability = || *[0.0, 0.0, 0.0, 0.01, 0.3].choose(rng).unwrap();
        let [ties, pauses, disorder, padding, layouts] = [(); 5].map(|()| choose_probability());
        let nulls = *[0.0, 0.0, 0.0, 0.0, 0.002, 1.0].choose(rng).unwrap();
        let max_step = *[1, 40, 100_000, 1 << 40].choose(rng).unwrap();
        let mut value = *[i64::MIN, -300 * max_step, 0, i64::MAX - 600 * max_step]
            .choose(rng)
            .unwrap();
        let (mut content, mut first_row) = (FileContent::default(), rng.random_range(0..3) << 33);
        let group_count = *[1, 5, 6, 9, 40, 300].choose(rng).unwrap();
        for group_index in 0..group_count {
            let bytes = &mut content.bytes;
            bytes.resize(bytes.len() + usize::from(rng.random_bool(padding)), 0);
            let offset = bytes.len();
            bytes.extend((0..rng.random_range(1..20)).map(|_| rng.random::<u8>()));
            let group = SmallRowGroup {
                first_row,
                row_count: rng.random_range(2..6),
                range: ByteRange::from_bytes(offset as u64, &bytes[offset..]).unwrap(),
                chunk_ranges: vec![9; usize::from(rng.random_bool(layouts))].into(),
            };
            let is_shared = group_index == 0 || rng.random_bool(disorder / 10.0);
            let rows = first_row + u64::from(is_shared)..first_row + group.row_count;
            first_row = rows.end;
            let mut entry = Entry::new(file_id, Location::RowGroup(group.clone()));
            for row in rows.clone() {
                let step =
                    rng.random_range(1..=max_step) << (20 * u8::from(rng.random_bool(pauses)));
                value = value.saturating_add(step * i64::from(!rng.random_bool(ties)));
                let offset = 5 * max_step * i64::from(rng.random_bool(disorder / 10.0));
                let value = (!rng.random_bool(nulls)).then_some(value.saturating_sub(offset));
                entry.order_bounds.insert(value);
                self.rows.insert((file_id, row), value);
            }
            entry.rows = rows.into();
            if self.has_sums {
                entry.sums = sum_positions(&entry.rows);
            }
            builder.add_entry(create_key(0), &entry);
            content.groups.push(group);
        }
        self.files.push(content);
    }

    fn commit_version(&mut self, runs: Option<RunOptions>) -> Segment {
        let mut builder = SegmentBuilder::new(runs);
        self.version += 1;
        let row = self.rows.keys().choose(&mut self.rng).copied();
        match (self.rng.random_range(0..10), row) {
            (0..4, _) | (_, None) => self.add_file(&mut builder),
            (4, Some((file_id, _))) => {
                self.live_files.remove(file_id);
                self.rows.retain(|row, _| row.0 != file_id);
            }
            (5, Some((file_id, _))) => {
                let delete = KeyDelete {
                    version: self.version,
                    sequence_number: 2,
                    file_id_limit: file_id,
                    partition_values: None,
                };
                builder.add_key_delete(&create_key(0), delete);
                self.rows.retain(|row, _| row.0 >= file_id);
            }
            (_, Some((file_id, row))) => {
                let rows = row..row + [1, 7, 500].choose(&mut self.rng).unwrap();
                self.rows
                    .retain(|row, _| row.0 != file_id || !rows.contains(&row.1));
                let (version, rows) = (self.version, rows.into());
                builder.add_row_delete(
                    &create_key(0),
                    RowDelete {
                        version,
                        file_id,
                        rows,
                    },
                );
            }
        }
        Segment::from_bytes(builder.finish().unwrap().0).unwrap()
    }

    fn get_floor(&self, is_full_merge: bool) -> Floor<'_> {
        Floor {
            version: self.version,
            live_files: &self.live_files,
            first_covered_file_id: 0,
            live_columns: LiveColumns::ALL,
            is_full_merge,
        }
    }

    fn probe(&self, segments: &[Segment], range: OrderRange, target: ProbeTarget) -> ProbeOutput {
        let query = ProbeQuery {
            target: &target,
            key: &create_key(0),
            range,
            version: self.version,
            live_files: &self.live_files,
            limits: ProbeLimits::NONE,
        };
        probe_segments(segments, &FileCache::new(1 << 20), query).unwrap()
    }

    fn choose_value(&mut self) -> Option<i64> {
        let value = (*self.rows.values().choose(&mut self.rng)?)?;
        let value = value.saturating_add(self.rng.random_range(-1..=1));
        self.rng.random::<bool>().then_some(value)
    }

    /// Returns the rows of `output`, each of whose entries must describe its file.
    fn check_entries(&self, output: &ProbeOutput) -> BTreeSet<RowId> {
        let mut rows = BTreeSet::new();
        for entry in output.hits.iter().map(|hit| &hit.entry) {
            let mut exact_bounds = OrderBounds::EMPTY;
            for row in entry.rows.iter() {
                assert!(rows.insert((entry.file_id, row)) && entry.location.contains_row(row));
                exact_bounds.insert(self.rows[&(entry.file_id, row)]);
            }
            assert_eq!(entry.order_bounds.union(exact_bounds), entry.order_bounds);
            assert!(!entry.has_exact_bounds || entry.order_bounds == exact_bounds);
            let Location::RowGroup(actual) = &entry.location else {
                panic!("{entry:?} is read by page");
            };
            let has_sums = self.has_sums && entry.rows.row_count() == actual.row_count;
            if has_sums || !entry.sums.is_empty() {
                assert_eq!(entry.sums, sum_positions(&entry.rows));
            }
            let file = &self.files[entry.file_id as usize];
            let is_in_range = |group: &&SmallRowGroup| entry.location.contains_row(group.first_row);
            let groups = Vec::from_iter(file.groups.iter().filter(is_in_range));
            let (offset, end) = (groups[0].range.offset, groups[groups.len() - 1].range.end());
            let bytes = &file.bytes[offset as usize..end as usize];
            assert_eq!(Some(actual.range), ByteRange::from_bytes(offset, bytes));
            match actual.list_row_groups() {
                None => assert_eq!(groups, [actual]),
                Some(row_counts) => {
                    assert!(row_counts.eq(groups.iter().map(|group| group.row_count)));
                    assert!(groups.iter().all(|group| group.chunk_ranges.is_empty()));
                    let lengths = groups.iter().map(|group| group.range.length);
                    assert_eq!(lengths.sum::<u32>(), actual.range.length);
                }
            }
        }
        rows
    }

    fn check_probes(&mut self, segments: &[Segment]) {
        let (from, to) = (self.choose_value(), self.choose_value());
        let range = OrderRange { from, to };
        let limit = PageLimit {
            row_count: *[1, 4, 30, 700].choose(&mut self.rng).unwrap(),
            is_descending: self.rng.random(),
            after: self.choose_value(),
        };
        let mut matches = Vec::from_iter(self.rows.iter().filter(|row| range.contains(*row.1)));
        let whole = self.probe(segments, range, ProbeTarget::Entries);
        let rows = self.check_entries(&whole);
        assert!(matches.iter().all(|(row, _)| rows.contains(row)));

        let page = self.probe(segments, range, ProbeTarget::Page(limit));
        assert_eq!(page.digest_rows(), whole.digest_rows());
        assert_eq!(page.hits.len() + page.skipped.entry_count, whole.hits.len());
        let to_rank = |value: &Option<i64>| match (value, limit.is_descending) {
            (None, _) => (true, 0),
            (Some(value), true) => (false, !value),
            (Some(value), false) => (false, *value),
        };
        matches
            .retain(|(_, value)| limit.after.is_none() || to_rank(value) > to_rank(&limit.after));
        matches.sort_by_key(|(_, value)| to_rank(value));
        let last_rank = matches
            .get(limit.row_count as usize - 1)
            .map(|row| to_rank(row.1));
        let (rows, mut lacks_later_row) = (self.check_entries(&page), false);
        for (_, value) in matches.iter().filter(|(row, _)| !rows.contains(row)) {
            assert!(last_rank.is_some_and(|last_rank| to_rank(value) > last_rank));
            lacks_later_row = true;
        }
        assert_eq!(page.skipped.has_later_rows, lacks_later_row);
    }
}

/// Returns a segment with runs and deletes of `create_key(0)`, and its live files.
pub fn build_random_runs(seed: u64) -> (Bytes, RoaringTreemap) {
    let (mut history, runs) = (History::new(seed), create_options(1 + seed as u8 % 2));
    let deltas = Vec::from_iter((0..8).map(|_| history.commit_version(runs)));
    let mut bytes = Vec::new();
    merge_segments(&deltas, MergeOptions::default(), &mut bytes).unwrap();
    (bytes.into(), history.live_files)
}

fn run_history(seed: u64) {
    let (mut history, mut rng) = (History::new(seed), SmallRng::seed_from_u64(!seed));
    let (mut segments, first_run_version) = (Vec::new(), rng.random_range(0..6));
    for version in 0..10 {
        let runs = create_options(rng.random_range(1..4)).filter(|_| version >= first_run_version);
        segments.push(history.commit_version(runs));
        (0..4).for_each(|_| history.check_probes(&segments));
        let list_hits = |it: &[Segment]| history.probe(it, OrderRange::ALL, ProbeTarget::Entries);
        let earlier = list_hits(&segments);
        let inputs = segments.split_off(rng.random_range(0..=segments.len()));
        let options = MergeOptions {
            floor: rng
                .random::<bool>()
                .then(|| history.get_floor(segments.is_empty())),
            runs,
            ..MergeOptions::default()
        };
        segments.push(merge_in_memory(&inputs, options).unwrap());
        let later = list_hits(&segments);
        assert_eq!(later.digest_rows(), earlier.digest_rows());
        let has_runs = |input: &Segment| input.info().format_version == FORMAT_VERSION;
        if runs.is_none() || inputs.iter().all(has_runs) {
            assert_eq!(later.hits, earlier.hits);
        }
        assert_eq!(has_runs(&segments[segments.len() - 1]), runs.is_some());
        (0..4).for_each(|_| history.check_probes(&segments));
    }
}

proptest::proptest! {
    #[test]
    fn probes_and_pages_match_the_rows_through_conversions_deletes_and_merges(seed: u64) {
        run_history(seed);
    }
}

fn build_long_history(group_count: u64, runs: Option<RunOptions>) -> (History, Segment) {
    let (mut history, mut builder) = (History::new(0), SegmentBuilder::new(runs));
    history.live_files.insert(0);
    add_long_history(&mut builder, &mut history.rng, 0, 0, group_count, |entry| {
        if group_count < 100 {
            entry.sums = sum_positions(&entry.rows);
        }
    });
    let segment = Segment::from_bytes(builder.finish().unwrap().0).unwrap();
    (history, segment)
}

#[test]
fn a_row_group_of_a_long_history_takes_seven_bytes_whether_built_or_converted() {
    let (_, original) = build_long_history(850, None);
    for (row_groups_per_range, max_bytes) in [(1, 7.0), (2, 3.7)] {
        let runs = create_options(row_groups_per_range);
        let (_, built) = build_long_history(850, runs);
        let size_bytes = built.info().size_bytes;
        assert!(size_bytes as f64 <= max_bytes * 850.0, "{size_bytes}");
        let options = MergeOptions {
            runs,
            ..MergeOptions::default()
        };
        let converted = merge_in_memory(std::slice::from_ref(&original), options).unwrap();
        assert_eq!(converted.info(), built.info());
    }
}

#[test]
fn a_page_of_a_long_history_lists_only_the_row_groups_that_it_needs() {
    let (history, segment) = build_long_history(850, create_options(1));
    let list_groups = |row_count, is_descending| {
        let limit = PageLimit {
            row_count,
            is_descending,
            after: None,
        };
        let segments = std::slice::from_ref(&segment);
        let output = history.probe(segments, OrderRange::ALL, ProbeTarget::Page(limit));
        assert!(output.skipped.has_later_rows);
        let first_rows = output.hits.iter().map(|hit| hit.entry.location.first_row());
        Vec::from_iter(first_rows.map(|row| row / GROUP_ROW_COUNT))
    };
    assert_eq!(list_groups(300, true), [0, 849]);
    assert_eq!(list_groups(2 * GROUP_ROW_COUNT, true), [0, 848, 849]);
    assert_eq!(list_groups(2 * GROUP_ROW_COUNT + 1, false), [0, 1, 2, 849]);
}

#[test]
fn a_merge_clears_the_dropped_columns_of_runs() {
    let (history, segment) = build_long_history(20, create_options(1));
    let live_columns = LiveColumns {
        lacks_order_column: true,
        sum_positions: vec![(1, vec![1])],
        covering_layouts: None,
    };
    let options = MergeOptions {
        floor: Some(Floor {
            live_columns: &live_columns,
            ..history.get_floor(true)
        }),
        ..MergeOptions::default()
    };
    let merged = merge_in_memory(&[segment], options).unwrap();
    let hits = history
        .probe(&[merged], OrderRange::ALL, ProbeTarget::Entries)
        .hits;
    let rows: Vec<Range<u64>> = hits
        .iter()
        .flat_map(|hit| hit.entry.rows.runs().to_vec())
        .collect();
    let expected_rows = (0..20).map(|index| index * GROUP_ROW_COUNT..(index + 1) * GROUP_ROW_COUNT);
    assert_eq!(rows, Vec::from_iter(expected_rows));
    for hit in hits {
        assert_eq!(hit.entry.order_bounds, OrderBounds::ALL_NULL);
        assert_eq!(Sums::decode(&hit.entry.sums).unwrap().get(0), Sum::Null);
    }
}

#[test]
fn an_open_segment_holds_under_20_bytes_for_a_long_history_and_its_file() {
    const KEY_COUNT: u64 = 500;
    let (mut builder, mut rng) = (
        SegmentBuilder::new(create_options(1)),
        SmallRng::seed_from_u64(0),
    );
    for index in 0..KEY_COUNT {
        add_long_history(&mut builder, &mut rng, index, index, 850, |_| {});
    }
    let (bytes, mut segment) = (builder.finish().unwrap().0, None);
    let allocations =
        allocation_counter::measure(|| segment = Segment::from_bytes(bytes.clone()).ok());
    assert!(segment.is_some());
    assert!(
        allocations.bytes_current < 20 * KEY_COUNT as i64,
        "{allocations:?}"
    );
}
