//! The range of the values that were read from a column, against which statistics are checked.

use arrow::array::{Array, AsArray};
use arrow::compute::kernels::aggregate;
use arrow::datatypes::{DataType, Decimal128Type};
use lakeseek_types::read_order_values;

use crate::Scalar;

/// The default is the range of no values.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct ValueRange {
    /// The lowest and the highest value. `None` for the types whose bounds are never used.
    pub bounds: Option<(Scalar, Scalar)>,
    pub has_nulls: bool,
}

impl ValueRange {
    /// `array` has the Arrow type of its table column.
    pub fn add_values(&mut self, array: &dyn Array) {
        self.add_range(&Self {
            bounds: compute_bounds(array),
            has_nulls: array.logical_null_count() > 0,
        });
    }

    pub fn add_range(&mut self, other: &Self) {
        self.has_nulls |= other.has_nulls;
        let bounds = self.bounds.take().into_iter().chain(other.bounds.clone());
        self.bounds = bounds.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
    }

    /// Returns whether the inclusive `bounds` allow every non-null value. `None` allows all.
    pub fn is_within(&self, bounds: Option<&(Scalar, Scalar)>) -> bool {
        let ranges = self.bounds.as_ref().zip(bounds);
        ranges.is_none_or(|((min, max), (lower, upper))| {
            lower <= min && (max <= upper || upper.is_prefix_of(max))
        })
    }
}

fn compute_bounds(array: &dyn Array) -> Option<(Scalar, Scalar)> {
    let convert_bytes =
        |bounds: [Option<&[u8]>; 2]| bounds.map(|it| Some(Scalar::Bytes(it?.into())));
    let [min, max] = match array.data_type() {
        DataType::Utf8 => {
            let array = array.as_string::<i32>();
            let bounds = [aggregate::min_string(array), aggregate::max_string(array)];
            convert_bytes(bounds.map(|bound| bound.map(str::as_bytes)))
        }
        DataType::Binary => {
            let array = array.as_binary::<i32>();
            convert_bytes([aggregate::min_binary(array), aggregate::max_binary(array)])
        }
        DataType::FixedSizeBinary(_) => {
            let array = array.as_fixed_size_binary();
            let min = aggregate::min_fixed_size_binary(array);
            convert_bytes([min, aggregate::max_fixed_size_binary(array)])
        }
        DataType::Decimal128(..) => {
            let array = array.as_primitive::<Decimal128Type>();
            [aggregate::min(array), aggregate::max(array)].map(|bound| bound.map(Scalar::Decimal))
        }
        _ => {
            let array = read_order_values(array).ok()?;
            // Checking the order is several times faster than both aggregates.
            let bounds = match &array.values()[..] {
                values @ [min, .., max] if array.null_count() == 0 && values.is_sorted() => {
                    [Some(*min), Some(*max)]
                }
                _ => [aggregate::min(&array), aggregate::max(&array)],
            };
            bounds.map(|bound| bound.map(Scalar::Long))
        }
    };
    min.zip(max)
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int32Array, StringArray};

    use super::*;

    #[test]
    fn a_range_spans_all_arrays_and_an_upper_bound_is_a_prefix() {
        let mut integers = ValueRange::default();
        integers.add_values(&Int32Array::from(vec![Some(3), None]));
        integers.add_values(&Int32Array::from(vec![-1, 2]));
        assert!(integers.has_nulls);
        assert_eq!(integers.bounds, Some((Scalar::Long(-1), Scalar::Long(3))));

        let mut strings = ValueRange::default();
        strings.add_values(&StringArray::from(vec!["b", "ice", "iceberg"]));
        for (lower, upper, expected) in [("b", "ice", true), ("b", "icd", false), ("c", "j", false)]
        {
            let bounds = (Scalar::Bytes(lower.into()), Scalar::Bytes(upper.into()));
            assert_eq!(
                strings.is_within(Some(&bounds)),
                expected,
                "{lower} {upper}"
            );
        }
    }
}
