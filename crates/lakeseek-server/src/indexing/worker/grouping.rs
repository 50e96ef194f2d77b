//! Groups the rows of a row group by key.
//!
//! A key usually gets one entry per row group. Where its rows are many and sorted by the order
//! column, they are cut at that column's page boundaries, so that a time range prunes pages.

use std::collections::HashMap;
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
/// Bounds memory to about 50 MB. Past it, a key gets several entries in one row group.
const MAX_MEMORY_BYTES: usize = 48 << 20;
const GROUP_MEMORY_BYTES: usize = 2 * size_of::<Key>() + size_of::<KeyRows>();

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

    /// Returns whether rows with `bounds`, in the page that starts at `page_start`, need a new entry.
    fn should_split(&self, page_start: u64, bounds: &OrderBounds) -> bool {
        self.row_count >= MIN_SPLIT_ROW_COUNT
            && self
                .rows
                .runs()
                .last()
                .is_some_and(|run| run.end <= page_start)
            && bounds.has_values()
            && (bounds.min >= self.order_bounds.max || bounds.max <= self.order_bounds.min)
    }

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
    page_start: u64,
    later_page_starts: Peekable<std::vec::IntoIter<u64>>,
    groups: Vec<(Key, KeyRows)>,
    /// The index in `groups` of each key's last group.
    open_groups: HashMap<Key, usize, foldhash::fast::RandomState>,
    run_count: usize,
}

impl<'a> RowGrouper<'a> {
    pub fn new(has_order_column: bool, deleted: &'a RoaringTreemap) -> Self {
        Self {
            has_order_column,
            deleted: deleted.iter().peekable(),
            next_row: 0,
            page_start: 0,
            later_page_starts: Vec::new().into_iter().peekable(),
            groups: Vec::new(),
            open_groups: HashMap::default(),
            run_count: 0,
        }
    }

    /// `page_starts` are the ascending file positions at which entries may be cut.
    pub fn start_row_group(&mut self, first_row: u64, page_starts: Vec<u64>) {
        (self.next_row, self.page_start) = (first_row, first_row);
        self.later_page_starts = page_starts.into_iter().peekable();
    }

    /// Adds `batch`, which holds the key column, the order column if any, and the sum columns.
    pub fn add_batch(&mut self, batch: &RecordBatch) -> anyhow::Result<()> {
        let keys = KeyColumn::new(batch.column(0))?;
        let order_values = self
            .has_order_column
            .then(|| read_order_values(batch.column(1)))
            .transpose()?;
        let sum_columns = &batch.columns()[1 + usize::from(self.has_order_column)..];
        for mut run in partition(&batch.columns()[..1])?.ranges() {
            let Some(key) = keys.get(run.start) else {
                continue;
            };
            while let Some(rows) = self.take_live_rows(&mut run) {
                let bounds = order_values
                    .as_ref()
                    .map_or(OrderBounds::ALL_NULL, |values| {
                        compute_bounds(values, rows.clone())
                    });
                self.add_rows(&key, rows, bounds, sum_columns)?;
            }
        }
        self.next_row += batch.num_rows() as u64;
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.groups.len() * GROUP_MEMORY_BYTES + self.run_count * size_of::<Range<u64>>()
            >= MAX_MEMORY_BYTES
    }

    pub fn drain_groups(&mut self) -> std::vec::Drain<'_, (Key, KeyRows)> {
        self.open_groups.clear();
        self.run_count = 0;
        self.groups.drain(..)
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
        while let Some(page_start) = self
            .later_page_starts
            .next_if(|page_start| *page_start <= start)
        {
            self.page_start = page_start;
        }
        for limit in [self.deleted.peek(), self.later_page_starts.peek()]
            .into_iter()
            .flatten()
        {
            end = end.min(*limit);
        }
        run.start = (end - self.next_row) as usize;
        Some((start - self.next_row) as usize..run.start)
    }

    fn add_rows(
        &mut self,
        key: &Key,
        rows: Range<usize>,
        bounds: OrderBounds,
        sum_columns: &[ArrayRef],
    ) -> anyhow::Result<()> {
        let new_index = self.groups.len();
        let group_index = self.open_groups.entry(key.clone()).or_insert(new_index);
        if self
            .groups
            .get(*group_index)
            .is_none_or(|(_, group)| group.should_split(self.page_start, &bounds))
        {
            *group_index = new_index;
            self.groups.push((key.clone(), KeyRows::new()));
        }
        let (_, group) = &mut self.groups[*group_index];
        group
            .rows
            .push_run(self.next_row + rows.start as u64..self.next_row + rows.end as u64);
        group.row_count += rows.len() as u64;
        group.order_bounds = group.order_bounds.union(bounds);
        self.run_count += 1;
        Ok(group.sums.add_rows(sum_columns, rows)?)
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
