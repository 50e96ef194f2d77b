//! Groups the rows of a row group by key.
//!
//! A key usually gets one entry per row group. Where its rows are many and sorted by the order
//! column, they are cut at that column's page boundaries, so that a time range prunes pages.
//!
//! Runs of equal keys are collected and then sorted by key hash. In an unsorted file every row is a
//! run, and a hash table of the keys would miss the CPU caches twice per row.

use std::hash::BuildHasher;
use std::iter::Peekable;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, Int64Array, RecordBatch};
use arrow::compute::partition;
use bytes::Bytes;
use lakeseek_types::{
    Entry, FileId, Key, KeyColumn, Location, OrderBounds, RowSet, read_order_values,
};
use roaring::RoaringTreemap;

use crate::covering::Sums;

/// An entry with fewer rows is not cut, which bounds the index bytes per row.
const MIN_SPLIT_ROW_COUNT: u64 = 256;
/// Bounds memory to about 40 MB. Past it, a key gets several entries in one row group.
const MAX_RUN_COUNT: usize = 500_000;
const RUN_INDEX_BITS: u32 = 24;

/// Consecutive live rows of one key in one page.
struct Run {
    /// A hash of the key, followed by the run's index in file order. Keys with equal hashes
    /// interleave, which only gives them more entries.
    sort_key: u64,
    key: Key,
    rows: Range<u64>,
    order_bounds: OrderBounds,
}

/// The rows of one future entry.
pub(super) struct KeyRows {
    rows: RowSet,
    row_count: u64,
    order_bounds: OrderBounds,
    sums: Sums,
}

impl KeyRows {
    fn new() -> Self {
        Self {
            rows: RowSet::default(),
            row_count: 0,
            order_bounds: OrderBounds::EMPTY,
            sums: Sums::default(),
        }
    }

    /// Returns whether `run` needs a new entry.
    #[inline]
    fn should_split(&self, run: &Run, page_starts: &[u64]) -> bool {
        let bounds = &run.order_bounds;
        let find_page = |row: u64| page_starts.partition_point(|start| *start <= row);
        self.row_count >= MIN_SPLIT_ROW_COUNT
            && bounds.has_values()
            && (bounds.min >= self.order_bounds.max || bounds.max <= self.order_bounds.min)
            && (self.rows.runs().last())
                .is_some_and(|last| find_page(last.end - 1) < find_page(run.rows.start))
    }

    #[inline]
    fn add_run(&mut self, run: &Run, run_sums: &[Sums]) {
        self.rows.push_run(run.rows.clone());
        self.row_count += run.rows.end - run.rows.start;
        self.order_bounds = self.order_bounds.union(run.order_bounds);
        if let Some(sums) = run_sums.get(run.sort_key as usize % (1 << RUN_INDEX_BITS)) {
            self.sums.add_sums(sums);
        }
    }

    #[inline]
    pub fn into_entry(self, file_id: FileId, location: &Location) -> Entry {
        Entry {
            file_id,
            rows: self.rows,
            location: location.clone(),
            order_bounds: self.order_bounds,
            has_exact_bounds: true,
            sums: self.sums.encode(),
            covering_rows: Bytes::new(),
        }
    }
}

/// Accumulates the batches of one file, in file order.
pub(super) struct RowGrouper<'a> {
    has_order_column: bool,
    deleted: Peekable<roaring::treemap::Iter<'a>>,
    /// The file position of the next batch's first row.
    next_row: u64,
    page_starts: Vec<u64>,
    /// The index in `page_starts` of the first page after the last added row.
    next_page: usize,
    runs: Vec<Run>,
    /// The sums of each run in file order; empty without sum columns.
    run_sums: Vec<Sums>,
}

impl<'a> RowGrouper<'a> {
    pub fn new(has_order_column: bool, deleted: &'a RoaringTreemap) -> Self {
        Self {
            has_order_column,
            deleted: deleted.iter().peekable(),
            next_row: 0,
            page_starts: Vec::new(),
            next_page: 0,
            runs: Vec::new(),
            run_sums: Vec::new(),
        }
    }

    /// `page_starts` are the ascending file positions at which entries may be cut.
    pub fn start_row_group(&mut self, first_row: u64, page_starts: Vec<u64>) {
        (self.next_row, self.page_starts, self.next_page) = (first_row, page_starts, 0);
    }

    /// Adds `batch`, which holds the key column, the order column if any, and the sum columns.
    pub fn add_batch(&mut self, batch: &RecordBatch) -> anyhow::Result<()> {
        let keys = KeyColumn::new(batch.column(0))?;
        let order_values = self
            .has_order_column
            .then(|| read_order_values(batch.column(1)))
            .transpose()?;
        let sum_columns = &batch.columns()[1 + usize::from(self.has_order_column)..];
        let runs = partition(&batch.columns()[..1])?.ranges();
        self.runs.reserve(runs.len());
        for mut run in runs {
            let Some(key) = keys.get(run.start) else {
                continue;
            };
            while let Some(rows) = self.take_live_rows(&mut run) {
                let bounds = order_values
                    .as_ref()
                    .map_or(OrderBounds::ALL_NULL, |values| {
                        compute_bounds(values, rows.clone())
                    });
                self.add_run(&key, rows, bounds, sum_columns)?;
            }
        }
        self.next_row += batch.num_rows() as u64;
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.runs.len() + self.run_sums.len() >= MAX_RUN_COUNT
    }

    pub fn drain_groups(&mut self) -> impl Iterator<Item = (Key, KeyRows)> {
        assert!(
            self.runs.len() <= 1 << RUN_INDEX_BITS,
            "a full grouper must be drained"
        );
        self.runs.sort_unstable_by_key(|run| run.sort_key);
        let (page_starts, run_sums) = (&self.page_starts, std::mem::take(&mut self.run_sums));
        let mut runs = std::mem::take(&mut self.runs).into_iter();
        std::iter::from_fn(move || {
            let (first, mut group) = (runs.next()?, KeyRows::new());
            group.add_run(&first, &run_sums);
            while let Some(run) = runs.as_slice().first()
                && (run.sort_key ^ first.sort_key) >> RUN_INDEX_BITS == 0
                && run.key == first.key
                && !group.should_split(run, page_starts)
            {
                group.add_run(run, &run_sums);
                runs.next();
            }
            Some((first.key, group))
        })
    }

    /// Removes from `run`, a range of the current batch, its leading deleted rows and then the rows
    /// up to the next deleted row or page boundary. Returns the latter.
    fn take_live_rows(&mut self, run: &mut Range<usize>) -> Option<Range<usize>> {
        let (mut start, mut end) = (
            self.next_row + run.start as u64,
            self.next_row + run.end as u64,
        );
        while start < end
            && let Some(deleted) = self.deleted.next_if(|deleted| *deleted <= start)
        {
            start += u64::from(deleted == start);
        }
        if start == end {
            return None;
        }
        while self
            .page_starts
            .get(self.next_page)
            .is_some_and(|page_start| *page_start <= start)
        {
            self.next_page += 1;
        }
        for limit in [self.deleted.peek(), self.page_starts.get(self.next_page)]
            .into_iter()
            .flatten()
        {
            end = end.min(*limit);
        }
        run.start = (end - self.next_row) as usize;
        Some((start - self.next_row) as usize..run.start)
    }

    fn add_run(
        &mut self,
        key: &Key,
        rows: Range<usize>,
        bounds: OrderBounds,
        sum_columns: &[ArrayRef],
    ) -> anyhow::Result<()> {
        let key_hash = foldhash::quality::FixedState::default().hash_one(key.as_bytes());
        self.runs.push(Run {
            sort_key: key_hash << RUN_INDEX_BITS | self.runs.len() as u64,
            key: Key::from_bytes(key.as_bytes()),
            rows: self.next_row + rows.start as u64..self.next_row + rows.end as u64,
            order_bounds: bounds,
        });
        if !sum_columns.is_empty() {
            let mut sums = Sums::default();
            sums.add_rows(sum_columns, rows)?;
            self.run_sums.push(sums);
        }
        Ok(())
    }
}

fn compute_bounds(values: &Int64Array, rows: Range<usize>) -> OrderBounds {
    let mut bounds = OrderBounds::EMPTY;
    if values.null_count() == 0 {
        values.values()[rows]
            .iter()
            .for_each(|value| bounds.insert(Some(*value)));
    } else {
        rows.for_each(|row| bounds.insert(values.is_valid(row).then(|| values.value(row))));
    }
    bounds
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::collection::{btree_set, vec};
    use proptest::option::weighted;
    use proptest::prelude::*;

    use super::*;
    use crate::covering::Sum;

    type Row = (Option<i64>, Option<i64>);

    /// Groups `(key, order value)` rows, with the order column as the sum column too.
    fn group_rows(
        rows: &[Row],
        deleted: &RoaringTreemap,
        page_row_count: usize,
        batch_row_count: usize,
    ) -> Vec<(Key, KeyRows)> {
        let mut grouper = RowGrouper::new(true, deleted);
        grouper.start_row_group(0, (0..rows.len() as u64).step_by(page_row_count).collect());
        for chunk in rows.chunks(batch_row_count) {
            let keys: ArrayRef = Arc::new(Int64Array::from_iter(chunk.iter().map(|row| row.0)));
            let values: ArrayRef = Arc::new(Int64Array::from_iter(chunk.iter().map(|row| row.1)));
            let batch = RecordBatch::try_from_iter([
                ("key", keys),
                ("order", values.clone()),
                ("sum", values),
            ]);
            grouper.add_batch(&batch.unwrap()).unwrap();
        }
        grouper.drain_groups().collect()
    }

    #[test]
    fn only_long_sorted_runs_are_cut_at_page_boundaries() {
        let list_first_rows = |compute_order: fn(i64) -> i64| {
            let rows: Vec<Row> = (0..1000)
                .map(|row| (Some(1), Some(compute_order(row))))
                .collect();
            let groups = group_rows(&rows, &RoaringTreemap::new(), 100, 170);
            Vec::from_iter(groups.iter().map(|(_, group)| group.rows.runs()[0].start))
        };
        assert_eq!(list_first_rows(|row| row), [0, 300, 600, 900]);
        assert_eq!(list_first_rows(|row| -row), [0, 300, 600, 900]);
        assert_eq!(list_first_rows(|row| row * 37 % 101), [0]);
    }

    proptest! {
        #[test]
        fn groups_partition_the_live_rows_with_exact_bounds_and_sums(
            runs in vec((weighted(0.9, 0..4_i64), 1..200_usize), 1..20),
            deleted in btree_set(0..1500_u64, 0..600),
            page_row_count in 1..400_usize,
            batch_row_count in 1..500_usize,
        ) {
            let keys = runs.into_iter().flat_map(|(key, length)| std::iter::repeat_n(key, length));
            let rows: Vec<Row> = keys.zip((0..).map(|row| (row % 97 != 0).then_some(row))).collect();
            let deleted: RoaringTreemap = deleted.into_iter().collect();
            let mut positions = Vec::new();
            for (key, group) in group_rows(&rows, &deleted, page_row_count, batch_row_count) {
                let (mut bounds, mut sum) = (OrderBounds::EMPTY, 0);
                for position in group.rows.iter() {
                    let (row_key, value) = rows[position as usize];
                    prop_assert_eq!(row_key.map(Key::from_i64), Some(key.clone()));
                    bounds.insert(value);
                    sum += i128::from(value.unwrap_or(0));
                    positions.push(position);
                }
                prop_assert_eq!(group.order_bounds, bounds);
                prop_assert_eq!(group.sums.get(0), if bounds.has_values() { Sum::Exact(sum) } else { Sum::Null });
            }
            positions.sort_unstable();
            let is_live = |position: &u64| rows[*position as usize].0.is_some() && !deleted.contains(*position);
            prop_assert_eq!(positions, Vec::from_iter((0..rows.len() as u64).filter(is_live)));
        }
    }
}
