//! Selects the rows of a page by their order values, before the other columns are decoded.
//!
//! The row groups that share a range are sorted against each other, so the values of one can show
//! that the page needs none of those before or after it.

use arrow::array::ArrayRef;
use arrow::error::ArrowError;
use lakeseek_parquet::{KeptRows, RowFilter};
use lakeseek_types::wire::Order;
use lakeseek_types::{OrderBounds, read_order_values};

use crate::paging::PageRequest;

pub(crate) struct PageFilter<'a> {
    pub page: PageRequest,
    /// The order column, among the stored ones.
    pub column: usize,
    /// Those of each part's entry.
    pub bounds: &'a [OrderBounds],
}

impl RowFilter for PageFilter<'_> {
    fn get_column(&self) -> usize {
        self.column
    }

    fn estimate_position(&self, part_index: usize) -> f64 {
        let (bounds, page) = (self.bounds[part_index], self.page);
        let (first, last) = page.get_value_limits().into_inner();
        let [first, last] =
            [first.max(bounds.min.into()), last.min(bounds.max.into())].map(|value| value as f64);
        let value = match (page.get_countable_limit(), page.order) {
            (None, _) => first.midpoint(last),
            (Some(_), Order::Asc) => first,
            (Some(_), Order::Desc) => last,
        };
        (value - bounds.min as f64) / (bounds.max as f64 - bounds.min as f64)
    }

    fn keep_rows(&self, part_index: usize, values: &ArrayRef) -> Result<KeptRows, ArrowError> {
        let values =
            read_order_values(values).map_err(|error| ArrowError::ExternalError(error.into()))?;
        let page = self.page.narrow_to_limit(&values);
        // Bounds with nulls also stand for row groups that are sorted by another column.
        let has_nulls = self.bounds[part_index].has_nulls;
        let may_match = |min, max| {
            has_nulls
                || page.overlaps(&OrderBounds {
                    min,
                    max,
                    has_nulls,
                })
        };
        Ok(KeptRows {
            mask: page.build_mask(&values),
            needs_earlier_groups: may_match(i64::MIN, values.value(0)),
            needs_later_groups: may_match(values.value(values.len() - 1), i64::MAX),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, RecordBatch};
    use lakeseek_types::OrderRange;
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;

    use super::*;

    /// Returns the order values of the page that `values` give, and its cursor's value.
    fn cut_page(page: PageRequest, values: &[Option<i64>]) -> (RecordBatch, Option<i64>) {
        let values = Int64Array::from_iter(values.iter().filter(|value| page.contains(**value)));
        let rows = RecordBatch::try_from_iter([("value", Arc::new(values.clone()) as _)]).unwrap();
        let page = page.cut_page(&rows, &values, false).unwrap();
        (page.rows, page.continues_after)
    }

    fn generate_value() -> impl Strategy<Value = i64> {
        prop_oneof![8 => -9..9_i64, 1 => Just(i64::MIN), 1 => Just(i64::MAX)]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]
        #[test]
        fn omitted_rows_and_row_groups_change_no_page(
            mut values in vec(option::weighted(0.97, generate_value()), 12),
            [from, to, after] in [(); 3].map(|()| option::weighted(0.4, generate_value())),
            limit in option::of(1..5_u64),
            (is_descending, is_reversed) in any::<(bool, bool)>(),
        ) {
            let order = if is_descending { Order::Desc } else { Order::Asc };
            let page = PageRequest { range: OrderRange { from, to }, order, after, limit, has_filter: false };
            let mut bounds = OrderBounds::EMPTY;
            values.iter().for_each(|value| bounds.insert(*value));
            if !bounds.has_nulls {
                values.sort();
            }
            if is_reversed {
                values[3..9].reverse();
            }
            let array: ArrayRef = Arc::new(Int64Array::from(values[3..9].to_vec()));
            let kept = PageFilter { page, column: 0, bounds: &[bounds] }.keep_rows(0, &array).unwrap();
            let is_kept = |row: usize| match row {
                ..3 => kept.needs_earlier_groups,
                9.. => kept.needs_later_groups,
                _ => kept.mask.value(row - 3),
            };
            prop_assert!((3..9).all(|row| !is_kept(row) || page.contains(values[row])));
            let kept_values = Vec::from_iter((0..12).filter(|row| is_kept(*row)).map(|row| values[row]));
            prop_assert_eq!(cut_page(page, &kept_values), cut_page(page, &values));
        }
    }

    #[test]
    fn a_page_within_one_row_group_needs_no_other() {
        let values: ArrayRef = Arc::new(Int64Array::from_iter_values(100..200));
        let (min, max, has_nulls) = (0, 299, false);
        for (from, to, limit, expected_count) in [(120, 130, None, 10), (0, 190, Some(5), 6)] {
            let page = PageRequest {
                range: OrderRange {
                    from: Some(from),
                    to: Some(to),
                },
                order: Order::Desc,
                after: None,
                limit,
                has_filter: false,
            };
            let bounds = &[OrderBounds {
                min,
                max,
                has_nulls,
            }];
            let filter = PageFilter {
                page,
                column: 0,
                bounds,
            };
            assert_eq!((3.0 * filter.estimate_position(0)) as usize, 1);
            let kept = filter.keep_rows(0, &values).unwrap();
            assert_eq!(kept.mask.count_set_bits(), expected_count);
            assert!(!kept.needs_earlier_groups && !kept.needs_later_groups);
        }
    }
}
