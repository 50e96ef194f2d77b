//! Builds Arrow arrays directly from the values of top-level primitive columns.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, BooleanArray, FixedSizeBinaryArray, PrimitiveArray, StringArray,
    downcast_primitive,
};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};

use super::leaf::LeafData;
use crate::encoding::values::Values;
use crate::encoding::{BinaryValues, pack_bits};
use crate::error::{DecodeError, Result, decode_error, ensure_valid};

/// Returns whether [`build_array`] handles `data_type`. All of Iceberg's primitive types qualify.
pub fn is_supported(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(
        data_type,
        Boolean
            | Int32
            | Int64
            | UInt32
            | UInt64
            | Float32
            | Float64
            | Date32
            | Time32(_)
            | Time64(_)
            | Timestamp(..)
            | Decimal128(..)
            | Utf8
            | Binary
            | FixedSizeBinary(1..)
    )
}

pub fn build_array(data_type: &DataType, leaf: LeafData) -> Result<ArrayRef> {
    let levels = leaf.definition_levels;
    let nulls = (leaf.values.len() < levels.len()).then(|| NullBuffer::new(pack_bits(levels)));
    if let DataType::Decimal128(..) = data_type {
        return build_primitive(data_type, convert_decimals(leaf.values)?, nulls);
    }
    match leaf.values {
        Values::Bits32(values) => build_primitive(data_type, values, nulls),
        Values::Bits64(values) => build_primitive(data_type, values, nulls),
        Values::Binary(values) => build_binary(data_type, values, nulls),
        Values::Boolean(values) => {
            let values = pack_bits(&insert_null_slots(values, 1, nulls.as_ref()));
            Ok(Arc::new(BooleanArray::new(values, nulls)))
        }
    }
}

/// Inserts `slot_length` default items into `values` for each null row.
fn insert_null_slots<T: Copy + Default>(
    values: Vec<T>,
    slot_length: usize,
    nulls: Option<&NullBuffer>,
) -> Vec<T> {
    let Some(nulls) = nulls else { return values };
    let (mut slots, mut offset) = (vec![T::default(); nulls.len() * slot_length], 0);
    for (start, end) in nulls.valid_slices() {
        let length = (end - start) * slot_length;
        slots[start * slot_length..][..length].copy_from_slice(&values[offset..][..length]);
        offset += length;
    }
    slots
}

/// Inserts an empty value for each null row.
fn insert_null_offsets(offsets: Vec<i32>, nulls: Option<&NullBuffer>) -> Vec<i32> {
    let Some(nulls) = nulls else { return offsets };
    let (mut row_offsets, mut value_index) = (Vec::with_capacity(nulls.len() + 1), 0);
    for (start, end) in nulls.valid_slices() {
        row_offsets.resize(start, offsets[value_index]);
        row_offsets.extend_from_slice(&offsets[value_index..][..end - start]);
        value_index += end - start;
    }
    row_offsets.resize(nulls.len() + 1, offsets[value_index]);
    row_offsets
}

fn build_primitive<T: ArrowNativeType>(
    data_type: &DataType,
    values: Vec<T>,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    if data_type.primitive_width() != Some(size_of::<T>()) {
        return Err(make_type_error(data_type));
    }
    wrap_primitive(
        data_type,
        Buffer::from_vec(insert_null_slots(values, 1, nulls.as_ref())),
        nulls,
    )
}

fn wrap_primitive(
    data_type: &DataType,
    values: Buffer,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    macro_rules! wrap {
        ($arrow_type:ty) => {
            Ok(Arc::new(
                PrimitiveArray::<$arrow_type>::try_new(values.into(), nulls)?
                    .with_data_type(data_type.clone()),
            ))
        };
    }
    downcast_primitive! {
        data_type => (wrap),
        _ => Err(make_type_error(data_type)),
    }
}

fn build_binary(
    data_type: &DataType,
    values: BinaryValues,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    if let &DataType::FixedSizeBinary(length) = data_type {
        let data = insert_null_slots(values.data, length as usize, nulls.as_ref());
        return Ok(Arc::new(FixedSizeBinaryArray::try_new(
            length,
            data.into(),
            nulls,
        )?));
    }
    let offsets = OffsetBuffer::new(insert_null_offsets(values.offsets, nulls.as_ref()).into());
    let array = BinaryArray::try_new(offsets, values.data.into(), nulls)?;
    match data_type {
        DataType::Binary => Ok(Arc::new(array)),
        DataType::Utf8 if array.values().is_ascii() => {
            let (offsets, data, nulls) = array.into_parts();
            // SAFETY: `BinaryArray::try_new` checked the offsets and nulls, and every part of
            // ASCII data is valid UTF-8.
            Ok(Arc::new(unsafe {
                StringArray::new_unchecked(offsets, data, nulls)
            }))
        }
        DataType::Utf8 => Ok(Arc::new(StringArray::try_from_binary(array)?)),
        _ => Err(make_type_error(data_type)),
    }
}

fn convert_decimals(values: Values) -> Result<Vec<i128>> {
    match values {
        Values::Bits32(values) => Ok(values.into_iter().map(i128::from).collect()),
        Values::Bits64(values) => Ok(values.into_iter().map(i128::from).collect()),
        Values::Binary(values) => values.iter().map(parse_decimal).collect(),
        Values::Boolean(_) => Err(decode_error!(
            Corrupt,
            "a decimal column is stored as BOOLEAN"
        )),
    }
}

/// Parses a big-endian two's complement integer.
fn parse_decimal(bytes: &[u8]) -> Result<i128> {
    let length = bytes.len();
    ensure_valid!(length <= 16, "a decimal of {length} bytes exceeds 128 bits");
    let sign_bits = bytes.first().map_or(0, |&byte| i128::from(byte as i8 >> 7));
    Ok(bytes
        .iter()
        .fold(sign_bits, |value, &byte| value << 8 | i128::from(byte)))
}

#[cold]
fn make_type_error(data_type: &DataType) -> DecodeError {
    decode_error!(
        Corrupt,
        "the physical type of a column cannot hold {data_type}"
    )
}
