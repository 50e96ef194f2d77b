//! Finds the files of a partition that form one run because their key ranges are disjoint.
//!
//! Other engines' file names say nothing about runs. With range distribution, one Spark job writes
//! many files to a partition, and a key is in only one of them, or in two adjacent ones.

use std::collections::BTreeSet;

use lakeseek_source::{LiveFile, Scalar};

use super::tiers::Run;
use crate::clustering::parse_file_name;

/// Bounds the time for a partition of many overlapping files, which is merged in any case.
const MAX_COMBINED_RUN_COUNT: usize = 64;

type KeyRange = (Scalar, Scalar);

/// The keys that the files of a run can hold. Consecutive files share a range, so that there is a
/// gap only where another writer replaced a file.
pub(super) struct KeyRanges {
    /// `None` if a file has no key bounds.
    ranges: Option<Vec<KeyRange>>,
    last_file_index: Option<usize>,
    sequence_number: i64,
}

impl KeyRanges {
    pub fn new(file: &LiveFile) -> Self {
        Self {
            ranges: file
                .key_bounds
                .as_deref()
                .map(|bounds| vec![bounds.clone()]),
            last_file_index: parse_file_name(&file.scan.file.path).map(|(_, index)| index),
            sequence_number: file.scan.file.sequence_number,
        }
    }

    /// Adds the ranges of a further file of the same run.
    pub fn add_file(&mut self, file: Self) {
        let is_next = self.last_file_index.map(|index| index + 1) == file.last_file_index;
        self.last_file_index = file.last_file_index;
        self.ranges = self
            .ranges
            .take()
            .zip(file.ranges)
            .map(|(mut ranges, mut added)| {
                if is_next && let Some((lower, _)) = ranges.pop() {
                    added[0].0 = lower;
                }
                ranges.append(&mut added);
                ranges
            });
    }
}

/// Ranges that share only one bound do not overlap, unless each is that one key.
fn overlaps_any(ranges: &BTreeSet<&KeyRange>, range: &KeyRange) -> bool {
    let previous = ranges.range::<&KeyRange, _>(..range).next_back();
    let next = ranges.range::<&KeyRange, _>(range..).next();
    let mut neighbors = previous.into_iter().chain(next);
    neighbors.any(|&other| other == range || (other.0 < range.1 && range.0 < other.1))
}

/// Combines the runs whose ranges do not overlap. A run that needs a rewrite stays alone.
///
/// The oldest runs come first, so that a compaction's files stay together and appends form others.
pub(super) fn combine_disjoint_runs<'a, F>(
    mut runs: Vec<Run<&'a F>>,
    get_ranges: impl Fn(&'a F) -> &'a KeyRanges,
) -> Vec<Run<Vec<&'a F>>> {
    runs.sort_by_key(|run| {
        let ranges = get_ranges(run.files);
        (ranges.sequence_number, &ranges.ranges)
    });
    let (mut combined, mut single) = (Vec::<(Run<Vec<_>>, BTreeSet<_>)>::new(), Vec::new());
    for run in runs {
        let ranges = get_ranges(run.files)
            .ranges
            .as_ref()
            .filter(|_| !run.needs_rewrite);
        let run = run.map_files(|files| vec![files]);
        let Some(ranges) = ranges else {
            single.push(run);
            continue;
        };
        let has_capacity = combined.len() < MAX_COMBINED_RUN_COUNT;
        let mut candidates = combined.iter_mut();
        match candidates.find(|(_, used)| !ranges.iter().any(|range| overlaps_any(used, range))) {
            Some((target, used)) => {
                used.extend(ranges);
                target.add_rows(&run);
                target.files.extend(run.files);
            }
            None if has_capacity => combined.push((run, ranges.iter().collect())),
            None => single.push(run),
        }
    }
    combined
        .into_iter()
        .map(|(run, _)| run)
        .chain(single)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_ranges(
        sequence_number: i64,
        file_index: Option<usize>,
        lower: i64,
        upper: i64,
    ) -> KeyRanges {
        KeyRanges {
            ranges: Some(vec![(Scalar::Long(lower), Scalar::Long(upper))]),
            last_file_index: file_index,
            sequence_number,
        }
    }

    /// Returns how many of `runs` each combined run has.
    fn count_members(runs: &[KeyRanges]) -> Vec<u64> {
        let runs = runs.iter().map(|files| Run {
            files,
            row_count: 1,
            order_bounds: None,
            needs_rewrite: false,
        });
        let combined = combine_disjoint_runs(runs.collect(), |ranges| ranges);
        combined.iter().map(|run| run.row_count).collect()
    }

    #[test]
    fn a_compaction_and_each_append_form_one_run() {
        let appends = [(3, 0, 99), (2, 0, 45), (2, 46, 100)];
        let compacted = (0..10).rev().map(|index| (1, 10 * index, 10 * index + 10));
        let files = appends.into_iter().chain(compacted);
        let runs = Vec::from_iter(files.map(|(sequence_number, lower, upper)| {
            build_ranges(sequence_number, None, lower, upper)
        }));
        assert_eq!(count_members(&runs), [10, 2, 1]);
    }

    #[test]
    fn files_of_one_key_overlap_each_other_and_an_enclosing_range() {
        let runs = [(7, 7), (7, 7), (0, 9), (9, 9)]
            .map(|(lower, upper)| build_ranges(1, None, lower, upper));
        assert_eq!(count_members(&runs), [2, 1, 1]);
    }

    #[test]
    fn only_the_gap_of_a_replaced_file_admits_another_file() {
        for (indexes, expected) in [([0, 1], vec![1, 1]), ([0, 2], vec![2])] {
            let mut run = build_ranges(1, Some(indexes[0]), 0, 9);
            run.add_file(build_ranges(1, Some(indexes[1]), 20, 29));
            assert_eq!(
                count_members(&[run, build_ranges(2, None, 10, 19)]),
                expected
            );
        }
    }
}
