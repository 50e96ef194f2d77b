//! Which entries a page needs, and which of their rows it holds. Null order values sort last.

use std::ops::RangeInclusive;

use arrow::array::{Array, Int64Array, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take_record_batch;
use arrow::error::ArrowError;
use lakeseek_index::PageLimit;
use lakeseek_types::wire::Order;
use lakeseek_types::{Entry, OrderBounds, OrderRange};

/// The rows of a key that one request asks for.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct PageRequest {
    pub range: OrderRange,
    pub order: Order,
    /// The order value that ended the previous page.
    pub after: Option<i64>,
    pub limit: Option<u64>,
    /// Whether rows in `range` can fail a filter.
    pub has_filter: bool,
}

pub(crate) struct Page {
    pub rows: RecordBatch,
    /// The last row's order value, if more rows follow.
    pub continues_after: Option<i64>,
}

impl PageRequest {
    /// Maps an order value to a number that ascends in page order.
    pub fn to_rank(self, value: i64) -> i64 {
        match self.order {
            Order::Asc => value,
            Order::Desc => !value,
        }
    }

    pub fn to_first_and_last(self, bounds: &OrderBounds) -> (i64, i64) {
        match self.order {
            Order::Asc => (bounds.min, bounds.max),
            Order::Desc => (bounds.max, bounds.min),
        }
    }

    /// Returns the request for all pages together.
    pub fn to_whole_range(self) -> Self {
        Self {
            after: None,
            limit: None,
            ..self
        }
    }

    /// Returns the request for all earlier pages together.
    pub fn to_earlier_pages(self) -> Self {
        let earlier_range = match self.order {
            Order::Asc => OrderRange {
                from: Some(i64::MIN),
                to: self.after.and_then(|after| after.checked_add(1)),
            },
            Order::Desc => OrderRange {
                from: self.after,
                to: None,
            },
        };
        Self {
            range: self.range.intersect(earlier_range),
            ..self.to_whole_range()
        }
    }

    /// Returns the request whose range has only this page, which ends at `last_value`.
    pub fn to_page_range(self, last_value: i64) -> Self {
        let mut page = Self {
            after: Some(last_value),
            ..self
        }
        .to_earlier_pages();
        page.range = page.range.intersect(match self.order {
            Order::Asc => OrderRange {
                from: self.after.map(|after| after.saturating_add(1)),
                to: None,
            },
            Order::Desc => OrderRange {
                from: None,
                to: self.after,
            },
        });
        page
    }

    fn follows_previous_page(&self, value: i64) -> bool {
        self.after
            .is_none_or(|after| self.to_rank(value) > self.to_rank(after))
    }

    /// Returns `limit`, if counts of the rows in `range` can prove that a page is full.
    pub fn get_countable_limit(&self) -> Option<u64> {
        self.limit.filter(|_| !self.has_filter)
    }

    /// Returns what a probe needs to omit the entries of other pages.
    pub fn to_page_limit(self) -> Option<PageLimit> {
        Some(PageLimit {
            row_count: self.get_countable_limit()?,
            is_descending: self.order == Order::Desc,
            after: self.after,
        })
    }

    pub fn contains(&self, value: Option<i64>) -> bool {
        self.range.contains(value) && value.is_none_or(|value| self.follows_previous_page(value))
    }

    /// Returns the order values that match, apart from null.
    pub fn get_value_limits(&self) -> RangeInclusive<i128> {
        let min = self.range.from.unwrap_or(i64::MIN).into();
        let max = self
            .range
            .to
            .map_or(i64::MAX.into(), |to| i128::from(to) - 1);
        match (self.after.map(i128::from), self.order) {
            (Some(after), Order::Asc) => (after + 1).max(min)..=max,
            (Some(after), Order::Desc) => min..=max.min(after - 1),
            (None, _) => min..=max,
        }
    }

    /// Returns a request that omits rows of later pages, if `values` alone fill this page. It keeps
    /// the first later value, which shows that the page needs a cursor.
    pub fn narrow_to_limit(self, values: &Int64Array) -> Self {
        let limit = self.get_countable_limit().unwrap_or(u64::MAX);
        if values.len() as u64 <= limit || values.null_count() > 0 {
            return self;
        }
        let limits = self.get_value_limits();
        let matches = (values.values().iter()).filter(|value| limits.contains(&(**value).into()));
        let mut ranks = Vec::with_capacity(values.len());
        ranks.extend(matches.map(|value| self.to_rank(*value)));
        if ranks.len() as u64 <= limit {
            return self;
        }
        let (_, last_rank, later_ranks) = ranks.select_nth_unstable(limit as usize - 1);
        let next_rank = later_ranks.iter().filter(|rank| **rank > *last_rank).min();
        // `to_rank` is its own inverse.
        next_rank.map_or(self, |rank| self.to_page_range(self.to_rank(*rank)))
    }

    /// Returns whether each row matches, given its order value.
    pub fn build_mask(&self, values: &Int64Array) -> BooleanBuffer {
        // A value matches if it is between two bounds, which takes one comparison and no branch.
        let (min, max) = self.get_value_limits().into_inner();
        let (numbers, span) = (&values.values()[..], u64::try_from(max - min));
        let mask = match span {
            Ok(span) => BooleanBuffer::collect_bool(numbers.len(), |row| {
                numbers[row].wrapping_sub(min as i64) as u64 <= span
            }),
            Err(_) => BooleanBuffer::new_unset(numbers.len()),
        };
        match values.nulls() {
            Some(nulls) if self.contains(None) => &mask | &!nulls.inner(),
            Some(nulls) => &mask & nulls.inner(),
            None => mask,
        }
    }

    /// Returns whether every row within `bounds` matches.
    pub fn covers(&self, bounds: &OrderBounds) -> bool {
        self.range.covers(bounds)
            && (!bounds.has_values()
                || self.follows_previous_page(self.to_first_and_last(bounds).0))
    }

    pub fn overlaps(&self, bounds: &OrderBounds) -> bool {
        self.range.overlaps(bounds)
            && (bounds.has_nulls || self.follows_previous_page(self.to_first_and_last(bounds).1))
    }

    /// Returns the indexes of the entries to read, and whether an omitted one has rows for a later page.
    pub fn select_entries<'a>(
        &self,
        entries: impl Iterator<Item = &'a Entry> + Clone,
    ) -> (Vec<usize>, bool) {
        let last_rank = self.bound_last_rank(entries.clone());
        let (mut indexes, mut has_later_rows) = (Vec::new(), false);
        for (index, entry) in entries
            .enumerate()
            .filter(|(_, entry)| self.overlaps(&entry.order_bounds))
        {
            let first = self.to_first_and_last(&entry.order_bounds).0;
            // An entry that might hold no matching row is read, so that the last page has no cursor.
            let has_match = self.covers(&entry.order_bounds)
                || entry.has_exact_bounds && self.contains(Some(first));
            if has_match && last_rank.is_some_and(|last_rank| self.to_rank(first) > last_rank) {
                has_later_rows = true;
            } else {
                indexes.push(index);
            }
        }
        (indexes, has_later_rows)
    }

    /// Returns a rank by which the entries' counts prove that `limit` rows have matched.
    fn bound_last_rank<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Option<i64> {
        let limit = self.get_countable_limit()?;
        let mut ends: Vec<_> = entries
            .filter(|entry| !entry.order_bounds.has_nulls && self.covers(&entry.order_bounds))
            .map(|entry| {
                (
                    self.to_rank(self.to_first_and_last(&entry.order_bounds).1),
                    entry.rows.row_count(),
                )
            })
            .collect();
        ends.sort_unstable();
        let mut total_count = 0;
        ends.into_iter().find_map(|(rank, row_count)| {
            total_count += row_count;
            (total_count >= limit).then_some(rank)
        })
    }

    /// Sorts `rows`, which all match, by their order `values`, and ends the page between two values.
    pub fn cut_page(
        &self,
        rows: &RecordBatch,
        values: &Int64Array,
        has_later_rows: bool,
    ) -> Result<Page, ArrowError> {
        let row_count = rows.num_rows();
        let get_value = |row: usize| values.is_valid(row).then(|| values.value(row));
        let is_sorted = values.null_count() == 0
            && values
                .values()
                .is_sorted_by_key(|value| self.to_rank(*value));
        let permutation = (!is_sorted).then(|| {
            let mut indexes: Vec<u32> = (0..row_count as u32).collect();
            let numbers = &values.values()[..];
            match values.null_count() {
                0 => indexes.sort_by_key(|row| self.to_rank(numbers[*row as usize])),
                _ => indexes.sort_by_key(|row| {
                    get_value(*row as usize).map_or((true, 0), |value| (false, self.to_rank(value)))
                }),
            }
            indexes
        });
        let get_sorted_value = |row: usize| {
            get_value(
                permutation
                    .as_ref()
                    .map_or(row, |indexes| indexes[row] as usize),
            )
        };
        let mut end = self
            .limit
            .map_or(row_count, |limit| row_count.min(limit as usize));
        while end < row_count && get_sorted_value(end) == get_sorted_value(end - 1) {
            end += 1;
        }
        let continues_after = end
            .checked_sub(1)
            .filter(|_| end < row_count || has_later_rows)
            .and_then(get_sorted_value);
        let rows = match permutation {
            Some(indexes) => take_record_batch(rows, &UInt32Array::from(indexes).slice(0, end))?,
            None if end == row_count => rows.clone(),
            None => rows.slice(0, end),
        };
        Ok(Page {
            rows,
            continues_after,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use lakeseek_types::{Location, PagedRowGroup, read_order_values};
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;

    use super::*;

    fn build_entry(values: &[Option<i64>], has_exact_bounds: bool) -> Entry {
        let mut order_bounds = OrderBounds::EMPTY;
        values.iter().for_each(|value| order_bounds.insert(*value));
        if !has_exact_bounds {
            order_bounds.insert(Some(10));
        }
        Entry {
            file_id: 0,
            rows: (0..values.len() as u64).into(),
            location: Location::Pages(Arc::new(PagedRowGroup {
                first_row: 0,
                row_count: 0,
                columns: Vec::new(),
            })),
            order_bounds,
            has_exact_bounds,
            sums: Bytes::new(),
            covering_rows: Bytes::new(),
        }
    }

    fn generate_value() -> impl Strategy<Value = Option<i64>> {
        option::of(prop_oneof![-3..3_i64, Just(i64::MIN), Just(i64::MAX)])
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3_000))]
        #[test]
        fn a_mask_has_the_values_that_the_request_contains(
            values in vec(generate_value(), 0..70),
            (from, to, after) in (generate_value(), generate_value(), generate_value()),
            is_descending: bool,
        ) {
            let order = if is_descending { Order::Desc } else { Order::Asc };
            let request = PageRequest { range: OrderRange { from, to }, order, after, limit: None, has_filter: false };
            let expected: BooleanBuffer = values.iter().map(|value| request.contains(*value)).collect();
            prop_assert_eq!(request.build_mask(&values.into()), expected);
        }

        #[test]
        fn pages_hold_every_matching_row_once_in_order(
            files in vec((vec(option::weighted(0.9, 0..20_i64), 1..4), any::<bool>()), 0..8),
            (from, to) in (option::of(0..12_i64), option::of(8..20_i64)),
            is_descending: bool,
            limit in 1..5_u64,
        ) {
            let entries: Vec<_> = files.iter().map(|(values, is_exact)| build_entry(values, *is_exact)).collect();
            let order = if is_descending { Order::Desc } else { Order::Asc };
            let mut request = PageRequest { range: OrderRange { from, to }, order, after: None, limit: Some(limit), has_filter: false };
            let mut expected: Vec<_> = files.iter().flat_map(|file| file.0.clone()).filter(|value| request.range.contains(*value)).collect();
            expected.sort_by_key(|value| value.map_or(100, |value| if is_descending { -value } else { value }));
            let mut actual = Vec::new();
            loop {
                let (indexes, has_later_rows) = request.select_entries(entries.iter());
                let values: Int64Array = indexes.iter().flat_map(|index| files[*index].0.clone()).filter(|value| request.contains(*value)).collect();
                let rows = RecordBatch::try_from_iter([("value", Arc::new(values.clone()) as _)]).unwrap();
                let page = request.cut_page(&rows, &values, has_later_rows).unwrap();
                prop_assert!(request.after.is_none() || page.rows.num_rows() > 0);
                actual.extend(&read_order_values(page.rows.column(0)).unwrap());
                request.after = page.continues_after;
                if request.after.is_none() {
                    break;
                }
                prop_assert!(page.rows.num_rows() as u64 >= limit);
            }
            prop_assert_eq!(actual, expected);
        }
    }
}
