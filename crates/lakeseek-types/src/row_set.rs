//! Sets of row positions.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Row positions in a data file (0-based, as in position deletes), as ascending disjoint runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowSet(SmallVec<[Range<u64>; 1]>);

impl RowSet {
    /// Appends `run`.
    ///
    /// # Panics
    /// If `run` starts before the end of the last run.
    #[inline]
    pub fn push_run(&mut self, run: Range<u64>) {
        match self.0.last_mut() {
            _ if run.is_empty() => {}
            Some(last) if last.end == run.start => last.end = run.end,
            last => {
                assert!(
                    last.is_none_or(|last| last.end < run.start),
                    "row runs must ascend"
                );
                self.0.push(run);
            }
        }
    }

    /// Removes all rows, and keeps the memory.
    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
    }

    #[inline]
    pub fn runs(&self) -> &[Range<u64>] {
        &self.0
    }

    #[inline]
    pub fn row_count(&self) -> u64 {
        self.0.iter().map(|run| run.end - run.start).sum()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, row: u64) -> bool {
        let run_index = self.0.partition_point(|run| run.end <= row);
        self.0.get(run_index).is_some_and(|run| run.start <= row)
    }

    /// Returns whether any of `rows`, which are not empty, is in the set.
    pub fn overlaps(&self, rows: &Range<u64>) -> bool {
        let run_index = self.0.partition_point(|run| run.end <= rows.start);
        self.0
            .get(run_index)
            .is_some_and(|run| run.start < rows.end)
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> + '_ {
        self.0.iter().cloned().flatten()
    }

    /// Returns the rows that are not in `removed`.
    pub fn difference(&self, removed: &Self) -> Self {
        let mut result = Self::default();
        for run in &self.0 {
            let first_index = removed.0.partition_point(|gap| gap.end <= run.start);
            let mut start = run.start;
            for gap in removed.0[first_index..]
                .iter()
                .take_while(|gap| gap.start < run.end)
            {
                result.push_run(start..gap.start);
                start = gap.end;
            }
            result.push_run(start..run.end);
        }
        result
    }
}

impl From<Range<u64>> for RowSet {
    fn from(run: Range<u64>) -> Self {
        let mut rows = Self::default();
        rows.push_run(run);
        rows
    }
}

/// Collects strictly ascending positions.
impl FromIterator<u64> for RowSet {
    fn from_iter<I: IntoIterator<Item = u64>>(positions: I) -> Self {
        let mut rows = Self::default();
        for position in positions {
            rows.push_run(position..position + 1);
        }
        rows
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::btree_set;

    use super::*;

    proptest::proptest! {
        #[test]
        fn difference_matches_set_difference(left in btree_set(0..60_u64, 0..50), right in btree_set(0..60_u64, 0..50)) {
            let actual = RowSet::from_iter(left.clone()).difference(&RowSet::from_iter(right.clone()));
            assert_eq!(actual, left.difference(&right).copied().collect());
        }
    }
}
