//! Builds Arrow arrays directly from the values of top-level primitive columns.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, BooleanArray, FixedSizeBinaryArray, PrimitiveArray, StringArray,
    downcast_primitive,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};

use super::leaf::LeafData;
use crate::encoding::BinaryValues;
use crate::encoding::values::Values;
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
    let nulls = (leaf.values.len() < levels.len()).then(|| {
        NullBuffer::new(BooleanBuffer::collect_bool(levels.len(), |index| {
            levels[index] > 0
        }))
    });
    if let DataType::Decimal128(..) = data_type {
        return build_primitive(data_type, convert_decimals(leaf.values)?, levels, nulls);
    }
    match leaf.values {
        Values::Bits32(values) => build_primitive(data_type, values, levels, nulls),
        Values::Bits64(values) => build_primitive(data_type, values, levels, nulls),
        Values::Binary(values) => build_binary(data_type, values, levels, nulls),
        Values::Boolean(mut values) => {
            insert_null_slots(&mut values, levels);
            let values = BooleanBuffer::collect_bool(values.len(), |index| values[index]);
            Ok(Arc::new(BooleanArray::new(values, nulls)))
        }
    }
}

/// Moves each non-null value to its row's index, and fills the other rows with the default.
fn insert_null_slots<T: Copy + Default>(values: &mut Vec<T>, levels: &[u8]) {
    let mut value_count = values.len();
    if value_count >= levels.len() {
        return;
    }
    values.resize(levels.len(), T::default());
    for (index, &level) in levels.iter().enumerate().rev() {
        value_count -= usize::from(level);
        values[index] = if level > 0 {
            values[value_count]
        } else {
            T::default()
        };
    }
}

/// Inserts an empty value for each null row.
fn insert_null_offsets(offsets: &mut Vec<i32>, levels: &[u8]) {
    let mut value_count = offsets.len() - 1;
    offsets.resize(levels.len() + 1, 0);
    for (index, &level) in levels.iter().enumerate().rev() {
        offsets[index + 1] = offsets[value_count];
        value_count -= usize::from(level);
    }
}

fn build_primitive<T: ArrowNativeType>(
    data_type: &DataType,
    mut values: Vec<T>,
    levels: &[u8],
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    if data_type.primitive_width() != Some(size_of::<T>()) {
        return Err(make_type_error(data_type));
    }
    insert_null_slots(&mut values, levels);
    wrap_primitive(data_type, Buffer::from_vec(values), nulls)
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
    mut values: BinaryValues,
    levels: &[u8],
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    if nulls.is_some() {
        insert_null_offsets(&mut values.offsets, levels);
    }
    if let &DataType::FixedSizeBinary(length) = data_type {
        let data = match nulls {
            Some(_) => pad_values(&values, length as usize),
            None => values.data,
        };
        return Ok(Arc::new(FixedSizeBinaryArray::try_new(
            length,
            data.into(),
            nulls,
        )?));
    }
    let (offsets, data) = (OffsetBuffer::new(values.offsets.into()), values.data.into());
    match data_type {
        DataType::Utf8 => Ok(Arc::new(StringArray::try_new(offsets, data, nulls)?)),
        DataType::Binary => Ok(Arc::new(BinaryArray::try_new(offsets, data, nulls)?)),
        _ => Err(make_type_error(data_type)),
    }
}

/// Concatenates `values`, replacing empty ones by `length` zeros.
fn pad_values(values: &BinaryValues, length: usize) -> Vec<u8> {
    let mut data = vec![0; (values.offsets.len() - 1) * length];
    for (slot, value) in data.chunks_mut(length).zip(values.iter()) {
        slot[..value.len()].copy_from_slice(value);
    }
    data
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
