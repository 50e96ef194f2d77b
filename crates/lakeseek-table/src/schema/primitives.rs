//! Conversions from the primitive types that files store to the table's types.

use arrow::array::{Array, ArrayRef, AsArray, make_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow::error::ArrowError;

/// A type promotion, or a change of representation.
#[derive(Clone, Copy, Debug)]
pub(super) enum PrimitiveConversion {
    Cast,
    /// Changes the unit of a date, time or timestamp. Time zone labels never change a value.
    Rescale {
        from_nanoseconds: i64,
        to_nanoseconds: i64,
    },
}

impl PrimitiveConversion {
    /// Returns `None` if `stored` is not a representation of `expected`.
    pub fn plan(stored: &DataType, expected: &DataType) -> Option<Self> {
        use DataType::*;
        let is_castable = match (stored, expected) {
            (Date32 | Timestamp(..), Timestamp(..)) | (Time32(_) | Time64(_), Time64(_)) => {
                return Some(Self::Rescale {
                    from_nanoseconds: get_unit_nanoseconds(stored),
                    to_nanoseconds: get_unit_nanoseconds(expected),
                });
            }
            (Dictionary(_, values), _) => matches!(Self::plan(values, expected), Some(Self::Cast)),
            (Float16 | Float32, Float32 | Float64) => true,
            (
                Decimal32(_, scale)
                | Decimal64(_, scale)
                | Decimal128(_, scale)
                | Decimal256(_, scale),
                Decimal128(_, expected_scale),
            ) => scale == expected_scale,
            (Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView, Utf8 | Binary) => {
                true
            }
            (FixedSizeBinary(_), Binary) | (Binary, FixedSizeBinary(_)) => true,
            _ => stored.is_integer() && expected.is_integer(),
        };
        is_castable.then_some(Self::Cast)
    }

    /// The error may quote a value, so callers must not pass it on.
    pub fn apply(self, array: &dyn Array, expected: &DataType) -> Result<ArrayRef, ArrowError> {
        let Self::Rescale {
            from_nanoseconds,
            to_nanoseconds,
        } = self
        else {
            return cast_exactly(array, expected);
        };
        if from_nanoseconds == to_nanoseconds {
            return relabel_array(array, expected);
        }
        let values = cast_exactly(array, &DataType::Int64)?;
        let values = values.as_primitive::<Int64Type>();
        let rescaled = if from_nanoseconds < to_nanoseconds {
            let divisor = to_nanoseconds / from_nanoseconds;
            values.unary::<_, Int64Type>(|value| value.div_euclid(divisor))
        } else {
            let factor = from_nanoseconds / to_nanoseconds;
            values.try_unary(|value| {
                value
                    .checked_mul(factor)
                    .ok_or_else(|| ArrowError::ArithmeticOverflow(expected.to_string()))
            })?
        };
        relabel_array(&rescaled, expected)
    }
}

fn get_unit_nanoseconds(data_type: &DataType) -> i64 {
    let (DataType::Timestamp(unit, _) | DataType::Time32(unit) | DataType::Time64(unit)) =
        data_type
    else {
        return 86_400_000_000_000;
    };
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    }
}

/// Casts, and fails where the default cast would produce a null.
pub(super) fn cast_exactly(
    array: &dyn Array,
    data_type: &DataType,
) -> Result<ArrayRef, ArrowError> {
    cast_with_options(
        array,
        data_type,
        &CastOptions {
            safe: false,
            ..CastOptions::default()
        },
    )
}

/// Gives `array` another type with the same memory layout.
pub(super) fn relabel_array(
    array: &dyn Array,
    data_type: &DataType,
) -> Result<ArrayRef, ArrowError> {
    Ok(make_array(
        array
            .to_data()
            .into_builder()
            .data_type(data_type.clone())
            .build()?,
    ))
}
