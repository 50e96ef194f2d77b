//! Groups the rows of a row group by key.
//!
//! A key usually gets one entry per row group. Where its rows are many and sorted by the order
//! column, they are cut at that column's page boundaries, so that a time range prunes pages.
//!
//! Runs of equal keys are collected and then sorted into the order of a segment. In an unsorted file
//! every row is a run, and a hash table of the keys would miss the CPU caches twice per row.

use std::iter::Peekable;
use std::ops::Range;

use anyhow::Context;
use arrow::array::{Array, ArrayRef, Int64Array, RecordBatch};
use arrow::compute::partition;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use lakeseek_types::{Entry, KeyColumn, KeyColumns, OrderBounds, Sums, read_order_values};
use roaring::RoaringTreemap;

use super::run_sorter::{MAX_RUN_ROW_COUNT, Run, RunSorter, SortedPartition};

/// An entry with fewer rows is not cut, which bounds the index bytes per row.
const MIN_SPLIT_ROW_COUNT: u64 = 256;
/// The approximate memory of one column's sum.
const SUM_BYTES: usize = 56;

/// Returns the ranges of equal keys. Returns `None` for one integer column without nulls, whose
/// values are cheaper to compare in each pass.
pub(super) fn find_key_runs(keys: &[ArrayRef]) -> Result<Option<Vec<Range<usize>>>, ArrowError> {
    let is_integer = matches!(
        keys[0].data_type(),
        DataType::Int32 | DataType::Int64 | DataType::Date32
    );
    match keys.len() == 1 && is_integer && keys[0].null_count() == 0 {
        true => Ok(None),
        false => Ok(Some(partition(keys)?.ranges())),
    }
}

/// Splits the batches of one file into runs, in file order.
pub(super) struct RowGrouper<'a> {
    key_part_count: usize,
    has_order_column: bool,
    deleted: Peekable<roaring::treemap::Iter<'a>>,
    /// The file positions of the first rows of the row group and of the next batch.
    first_row: u64,
    next_row: u64,
    page_starts: Vec<u64>,
    /// The index in `page_starts` of the first page after the last added row.
    next_page: usize,
    /// The sums of each run, indexed by its label; empty without sum columns.
    run_sums: Vec<Sums>,
    sum_column_count: usize,
}

impl<'a> RowGrouper<'a> {
    pub fn new(key_part_count: usize, has_order_column: bool, deleted: &'a RoaringTreemap) -> Self {
        Self {
            key_part_count,
            has_order_column,
            deleted: deleted.iter().peekable(),
            first_row: 0,
            next_row: 0,
            page_starts: Vec::new(),
            next_page: 0,
            run_sums: Vec::new(),
            sum_column_count: 0,
        }
    }

    /// `page_starts` are the ascending file positions at which entries may be cut.
    pub fn start_row_group(&mut self, first_row: u64, page_starts: Vec<u64>) {
        (self.first_row, self.next_row) = (first_row, first_row);
        (self.page_starts, self.next_page) = (page_starts, 0);
    }

    /// Adds the runs of `batch`, which holds the key columns, the order column if any, and the sum columns.
    /// `key_runs` is the result of [`find_key_runs`].
    pub fn add_batch(
        &mut self,
        sorter: &mut RunSorter,
        batch: &RecordBatch,
        key_runs: Option<Vec<Range<usize>>>,
    ) -> anyhow::Result<()> {
        let (key_arrays, other_arrays) = batch.columns().split_at(self.key_part_count);
        let keys = KeyColumns::new(key_arrays)?;
        let order_values = self
            .has_order_column
            .then(|| read_order_values(&other_arrays[0]))
            .transpose()?;
        let sum_columns = &other_arrays[usize::from(self.has_order_column)..];
        self.sum_column_count = sum_columns.len();
        let columns = (order_values.as_ref(), sum_columns);
        match (keys.parts(), key_runs) {
            ([KeyColumn::Integer(keys)], None) => {
                let mut start = 0;
                for run in keys.values().chunk_by(i64::eq) {
                    self.add_rows(
                        sorter,
                        &run[0].to_le_bytes(),
                        start..start + run.len(),
                        columns,
                    )?;
                    start += run.len();
                }
            }
            (_, key_runs) => {
                let mut buffer = Vec::new();
                for rows in key_runs.context("the key runs are missing")? {
                    if let Some(key) = keys.encode_key(rows.start, &mut buffer) {
                        self.add_rows(sorter, key, rows, columns)?;
                    }
                }
            }
        }
        self.next_row += batch.num_rows() as u64;
        Ok(())
    }

    /// Adds `run`, a range of the current batch in which every row has `key`.
    #[inline(always)]
    fn add_rows(
        &mut self,
        sorter: &mut RunSorter,
        key: &[u8],
        mut run: Range<usize>,
        (order_values, sum_columns): (Option<&Int64Array>, &[ArrayRef]),
    ) -> anyhow::Result<()> {
        while let Some(rows) = self.take_live_rows(&mut run) {
            let bounds = match order_values {
                Some(values) => compute_bounds(values, rows.clone()),
                None => OrderBounds::ALL_NULL,
            };
            let row_offset = u32::try_from(self.next_row - self.first_row + rows.start as u64)?;
            if !sum_columns.is_empty() {
                let mut sums = Sums::default();
                sums.add_rows(sum_columns, rows.clone())?;
                sorter.label = self.run_sums.len() as u32;
                self.run_sums.push(sums);
            }
            sorter.add_run(key, row_offset, rows.len() as u16, bounds);
        }
        Ok(())
    }

    /// The approximate memory of the sums of the runs that have not been drained.
    pub fn memory_bytes(&self) -> usize {
        self.run_sums.len() * self.sum_column_count * SUM_BYTES
    }

    /// Removes some keys of the current row group from `sorter`, or returns false once it is empty.
    /// Each of their entries is passed to `add_entry` in `entry`, whose rows, order bounds and sums
    /// are overwritten.
    pub fn drain_entries(
        &mut self,
        sorter: &mut RunSorter,
        entry: &mut Entry,
        mut add_entry: impl FnMut(&[u8], &mut Entry),
    ) -> bool {
        let Some(partition) = sorter.take_partition() else {
            self.run_sums = Vec::new();
            return false;
        };
        for (key, mut runs) in partition.iter_keys() {
            while !runs.is_empty() {
                let initial_runs = runs;
                entry.rows.clear();
                entry.order_bounds = take_entry(
                    &partition,
                    &mut runs,
                    self.first_row,
                    &self.page_starts,
                    |_| true,
                    |rows| entry.rows.push_run(rows),
                );
                if !self.run_sums.is_empty() {
                    let mut sums = Sums::default();
                    for run in &initial_runs[..initial_runs.len() - runs.len()] {
                        sums.add_sums(&self.run_sums[run.label as usize]);
                    }
                    entry.sums = sums.encode();
                }
                add_entry(key, entry);
            }
        }
        true
    }

    /// Removes from `run`, a range of the current batch, its leading deleted rows and then the rows
    /// up to the next deleted row or page boundary. Returns the latter.
    #[inline(always)]
    fn take_live_rows(&mut self, run: &mut Range<usize>) -> Option<Range<usize>> {
        if run.start == run.end {
            return None;
        }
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
        end = end
            .min(start + MAX_RUN_ROW_COUNT)
            .min(*self.deleted.peek().unwrap_or(&end))
            .min(*self.page_starts.get(self.next_page).unwrap_or(&end));
        run.start = (end - self.next_row) as usize;
        Some((start - self.next_row) as usize..run.start)
    }
}

/// Removes the leading `runs` that make one entry, and returns their order bounds. Passes their
/// rows to `push_rows`, with adjacent ones joined.
#[inline(always)]
pub(super) fn take_entry(
    partition: &SortedPartition,
    runs: &mut &[Run],
    first_row: u64,
    page_starts: &[u64],
    is_in_row_group: impl Fn(&Run) -> bool,
    mut push_rows: impl FnMut(Range<u64>),
) -> OrderBounds {
    let find_page = |row: u64| page_starts.partition_point(|start| *start <= row);
    let (mut last_rows, mut entry_bounds) = (
        runs[0].get_rows(first_row),
        partition.get_order_bounds(&runs[0]),
    );
    let mut row_count = last_rows.end - last_rows.start;
    *runs = &runs[1..];
    while let [run, remaining @ ..] = *runs
        && is_in_row_group(run)
    {
        let (mut rows, bounds) = (run.get_rows(first_row), partition.get_order_bounds(run));
        if row_count >= MIN_SPLIT_ROW_COUNT
            && bounds.has_values()
            && (bounds.min >= entry_bounds.max || bounds.max <= entry_bounds.min)
            && find_page(last_rows.end - 1) < find_page(rows.start)
        {
            break;
        }
        row_count += rows.end - rows.start;
        if last_rows.end == rows.start {
            rows.start = last_rows.start;
        } else {
            push_rows(last_rows);
        }
        (last_rows, entry_bounds, *runs) = (rows, entry_bounds.union(bounds), remaining);
    }
    push_rows(last_rows);
    entry_bounds
}

#[inline(always)]
fn compute_bounds(values: &Int64Array, rows: Range<usize>) -> OrderBounds {
    let mut bounds = OrderBounds::EMPTY;
    if values.null_count() == 0 && rows.len() == 1 {
        bounds.insert(Some(values.value(rows.start)));
    } else if values.null_count() == 0 {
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

    use lakeseek_types::{Key, Location, PagedRowGroup, Sum};
    use proptest::collection::{btree_set, vec};
    use proptest::option::weighted;
    use proptest::prelude::*;

    use super::*;

    type Row = (Option<i64>, Option<i64>);

    /// Groups `(key, order value)` rows, with the order column as the sum column too.
    fn group_rows(
        rows: &[Row],
        deleted: &RoaringTreemap,
        page_row_count: usize,
        batch_row_count: usize,
    ) -> Vec<(Key, Entry)> {
        let mut grouper = RowGrouper::new(1, true, deleted);
        grouper.start_row_group(0, (0..rows.len() as u64).step_by(page_row_count).collect());
        let mut sorter = RunSorter::default();
        sorter.set_row_count(rows.len() as u64);
        for chunk in rows.chunks(batch_row_count) {
            let keys: ArrayRef = Arc::new(Int64Array::from_iter(chunk.iter().map(|row| row.0)));
            let values: ArrayRef = Arc::new(Int64Array::from_iter(chunk.iter().map(|row| row.1)));
            let batch = RecordBatch::try_from_iter([
                ("key", keys),
                ("order", values.clone()),
                ("sum", values),
            ]);
            let batch = batch.unwrap();
            let key_runs = find_key_runs(&batch.columns()[..1]).unwrap();
            grouper.add_batch(&mut sorter, &batch, key_runs).unwrap();
        }
        let mut entry = Entry::new(
            0,
            Location::Pages(Arc::new(PagedRowGroup {
                first_row: 0,
                row_count: rows.len() as u64,
                columns: Vec::new(),
            })),
        );
        let mut groups = Vec::new();
        while grouper.drain_entries(&mut sorter, &mut entry, |key, entry| {
            groups.push((Key::from_bytes(key), entry.clone()))
        }) {}
        groups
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
                prop_assert_eq!(Sums::decode(&group.sums).unwrap().get(0), if bounds.has_values() { Sum::Exact(sum) } else { Sum::Null });
            }
            positions.sort_unstable();
            let is_live = |position: &u64| rows[*position as usize].0.is_some() && !deleted.contains(*position);
            prop_assert_eq!(positions, Vec::from_iter((0..rows.len() as u64).filter(is_live)));
        }
    }
}
