//! Conversions from the primitive types that files store to the table's types.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, Int64Array, StringArray, make_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use lakeseek_parquet::{INT96_BYTES, decode_int96};

use super::NANOSECONDS_PER_DAY;

/// Why a value was not converted. It omits the cause, which may quote the value.
pub(super) enum ConversionError {
    Invalid,
    /// Only a conversion that changes the value exists.
    Inexact,
}

impl From<ArrowError> for ConversionError {
    fn from(_: ArrowError) -> Self {
        Self::Invalid
    }
}

/// A type promotion, or a change of representation.
#[derive(Clone, Copy, Debug)]
pub(super) enum PrimitiveConversion {
    Cast,
    DecodeUtf8,
    DecodeInt96,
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
            (Binary, Utf8) => return Some(Self::DecodeUtf8),
            (FixedSizeBinary(length), Timestamp(..)) if *length as usize == INT96_BYTES => {
                return Some(Self::DecodeInt96);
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

    /// Plans the changes of type that Delta Lake's type widening has, and Iceberg lacks.
    pub fn plan_widening(stored: &DataType, expected: &DataType) -> Option<Self> {
        use DataType::*;
        let is_widening = match (stored, expected) {
            (Int8 | Int16 | Int32, Float64) | (Int8 | Int16 | Int32 | Int64, Decimal128(..)) => {
                true
            }
            (
                Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale),
                Decimal128(_, expected_scale),
            ) => scale < expected_scale,
            _ => false,
        };
        is_widening.then_some(Self::Cast)
    }

    /// Unless `is_exact`, replaces invalid UTF-8 and rounds times down to the unit of `expected`.
    pub fn apply(
        self,
        array: &dyn Array,
        expected: &DataType,
        is_exact: bool,
    ) -> Result<ArrayRef, ConversionError> {
        let values = match self {
            Self::Cast => return Ok(cast_exactly(array, expected)?),
            Self::DecodeUtf8 => return Ok(Arc::new(decode_utf8(array.as_binary(), is_exact)?)),
            Self::DecodeInt96 => convert_int96(array, get_unit_nanoseconds(expected), is_exact)?,
            Self::Rescale {
                from_nanoseconds,
                to_nanoseconds,
            } if from_nanoseconds == to_nanoseconds => {
                return Ok(relabel_array(array, expected)?);
            }
            Self::Rescale {
                from_nanoseconds,
                to_nanoseconds,
            } => rescale_times(array, from_nanoseconds, to_nanoseconds, is_exact)?,
        };
        Ok(relabel_array(&values, expected)?)
    }
}

fn decode_utf8(array: &BinaryArray, is_exact: bool) -> Result<StringArray, ConversionError> {
    if array.values().is_ascii() {
        let (offsets, data, nulls) = array.clone().into_parts();
        // SAFETY: the parts come from a valid array, and every part of ASCII data is valid UTF-8.
        return Ok(unsafe { StringArray::new_unchecked(offsets, data, nulls) });
    }
    StringArray::try_from_binary(array.clone()).or_else(|_| match is_exact {
        true => Err(ConversionError::Inexact),
        false => Ok(array
            .iter()
            .map(|bytes| bytes.map(String::from_utf8_lossy))
            .collect()),
    })
}

fn convert_int96(
    array: &dyn Array,
    unit_nanoseconds: i64,
    is_exact: bool,
) -> Result<Int64Array, ConversionError> {
    let convert_value = |bytes: &[u8]| {
        let (microseconds, nanoseconds) =
            decode_int96(bytes.try_into().map_err(|_| ConversionError::Invalid)?);
        match unit_nanoseconds {
            1 => i64::try_from(i128::from(microseconds) * 1_000 + i128::from(nanoseconds))
                .map_err(|_| ConversionError::Invalid),
            _ if is_exact && nanoseconds != 0 => Err(ConversionError::Inexact),
            _ => Ok(microseconds),
        }
    };
    array
        .as_fixed_size_binary()
        .iter()
        .map(|bytes| bytes.map(convert_value).transpose())
        .collect()
}

fn rescale_times(
    array: &dyn Array,
    from_nanoseconds: i64,
    to_nanoseconds: i64,
    is_exact: bool,
) -> Result<Int64Array, ConversionError> {
    let values = cast_exactly(array, &DataType::Int64)?;
    let values = values.as_primitive::<Int64Type>();
    if from_nanoseconds > to_nanoseconds {
        let factor = from_nanoseconds / to_nanoseconds;
        return values.try_unary(|value| value.checked_mul(factor).ok_or(ConversionError::Invalid));
    }
    let divisor = to_nanoseconds / from_nanoseconds;
    values.try_unary(|value| match is_exact && value % divisor != 0 {
        true => Err(ConversionError::Inexact),
        false => Ok(value.div_euclid(divisor)),
    })
}

fn get_unit_nanoseconds(data_type: &DataType) -> i64 {
    let (DataType::Timestamp(unit, _) | DataType::Time32(unit) | DataType::Time64(unit)) =
        data_type
    else {
        return NANOSECONDS_PER_DAY;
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
