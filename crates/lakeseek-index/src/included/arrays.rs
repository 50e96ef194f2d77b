//! Converts between Arrow arrays of the table's output types and values.
//!
//! Booleans, integers, dates and times are integers. So is a floating-point number, as the bits of
//! a double. A decimal is its shortest two's complement. A struct, list or map is a byte string of
//! its members, elements, or pairs.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, FixedSizeBinaryArray, ListArray, MapArray,
    NullArray, PrimitiveArray, StringArray, StructArray,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Fields, Float32Type, Float64Type,
    Int32Type, Int64Type, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
    TimestampNanosecondType,
};
use arrow::error::ArrowError;
use bytes::Bytes;
use lakeseek_types::{Key, RowSet, encode_included_rows, read_order_values};

use super::rows::{RowBuffer, Value};
use crate::codec::Decoder;

type Result<T> = std::result::Result<T, ArrowError>;
/// Appends the value of a row.
type ValueWriter<'a> = Box<dyn Fn(usize, &mut Vec<u8>) + 'a>;

/// Consecutive rows of a file, in the inline encoding.
#[derive(Default)]
pub struct EncodedRows {
    first_position: u64,
    data: Vec<u8>,
    ends: Vec<usize>,
}

impl EncodedRows {
    /// Removes all rows. The next one has `position`.
    pub fn restart_at(&mut self, position: u64) {
        self.first_position = position;
        self.data.clear();
        self.ends.clear();
    }

    pub fn end_position(&self) -> u64 {
        self.first_position + self.ends.len() as u64
    }

    /// `columns` are the order column, then the included ones. `None` gives null values.
    pub fn add_rows(&mut self, columns: &[Option<&ArrayRef>], row_count: usize) -> Result<()> {
        let nulls = NullArray::new(row_count);
        let writers: Vec<_> = columns
            .iter()
            .map(|column| build_writer(column.map_or(&nulls as &dyn Array, AsRef::as_ref)))
            .collect::<Result<_>>()?;
        for row in 0..row_count {
            writers.iter().for_each(|write| write(row, &mut self.data));
            self.ends.push(self.data.len());
        }
        Ok(())
    }

    pub fn get_row(&self, position: u64) -> &[u8] {
        let index = (position - self.first_position) as usize;
        &self.data[index.checked_sub(1).map_or(0, |last| self.ends[last])..self.ends[index]]
    }

    /// Returns the `covering_rows` of an entry with `rows`.
    pub fn pack_rows(&self, rows: &RowSet) -> Bytes {
        encode_included_rows(rows.iter().map(|position| self.get_row(position)))
    }

    pub fn memory_bytes(&self) -> usize {
        self.data.len() + size_of_val(&self.ends[..])
    }
}

fn build_writer<'a>(array: &'a dyn Array) -> Result<ValueWriter<'a>> {
    fn write_integer<'a>(get: impl Fn(usize) -> i64 + 'a) -> ValueWriter<'a> {
        Box::new(move |row, output| Value::Integer(get(row)).write(output))
    }
    fn write_bytes<'a, B: AsRef<[u8]>>(get: impl Fn(usize) -> B + 'a) -> ValueWriter<'a> {
        Box::new(move |row, output| Value::Bytes(get(row).as_ref()).write(output))
    }
    fn write_items<'a>(offsets: &'a [i32], items: &'a dyn Array) -> Result<ValueWriter<'a>> {
        let write_item = build_writer(items)?;
        Ok(write_bytes(move |row| {
            let mut bytes = Vec::new();
            (offsets[row]..offsets[row + 1]).for_each(|item| write_item(item as usize, &mut bytes));
            bytes
        }))
    }

    let write_valid = match array.data_type() {
        DataType::Null => return Ok(Box::new(|_, output| Value::Null.write(output))),
        DataType::Boolean => write_integer(|row| array.as_boolean().value(row).into()),
        DataType::Float32 => {
            let array = array.as_primitive::<Float32Type>();
            write_integer(|row| f64::from(array.value(row)).to_bits() as i64)
        }
        DataType::Float64 => {
            let array = array.as_primitive::<Float64Type>();
            write_integer(|row| array.value(row).to_bits() as i64)
        }
        DataType::Decimal128(..) => {
            let array = array.as_primitive::<Decimal128Type>();
            write_bytes(|row| Key::from_decimal(array.value(row)))
        }
        DataType::Utf8 => {
            let array = array.as_string::<i32>();
            write_bytes(|row| array.value(row))
        }
        DataType::Binary => write_bytes(|row| array.as_binary::<i32>().value(row)),
        DataType::FixedSizeBinary(_) => write_bytes(|row| array.as_fixed_size_binary().value(row)),
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            write_items(list.offsets(), list.values())?
        }
        DataType::Map(..) => write_items(array.as_map().offsets(), array.as_map().entries())?,
        DataType::Struct(_) => {
            let members: Vec<_> = array
                .as_struct()
                .columns()
                .iter()
                .map(|member| build_writer(member))
                .collect::<Result<_>>()?;
            write_bytes(move |row| {
                let mut bytes = Vec::new();
                members.iter().for_each(|write| write(row, &mut bytes));
                bytes
            })
        }
        _ => {
            let integers = read_order_values(array).map_err(|_| build_error(array.data_type()))?;
            write_integer(move |row| integers.value(row))
        }
    };
    let Some(nulls) = array.nulls() else {
        return Ok(write_valid);
    };
    Ok(Box::new(move |row, output| match nulls.is_valid(row) {
        true => write_valid(row, output),
        false => Value::Null.write(output),
    }))
}

fn build_error(data_type: &DataType) -> ArrowError {
    ArrowError::InvalidArgumentError(format!("an included value is not of type {data_type}"))
}

impl RowBuffer {
    /// Returns the values of `rows` in the included column at `column_index`, or for `None` their
    /// order values.
    pub fn build_array(
        &self,
        column_index: Option<usize>,
        rows: &[usize],
        data_type: &DataType,
    ) -> Result<ArrayRef> {
        let cells = self.columns.get(column_index.map_or(0, |index| index + 1));
        let cells = cells.map_or(&[][..], Vec::as_slice);
        if cells.len() != self.row_count() && !rows.is_empty() {
            return Err(build_error(data_type));
        }
        let values = Vec::from_iter(rows.iter().map(|row| self.get_value(cells[*row])));
        build_array(&values, data_type)
    }
}

/// Returns `row_count` copies of `key`.
pub fn build_key_array(key: &Key, row_count: usize, data_type: &DataType) -> Result<ArrayRef> {
    let value = Value::from_key(key.as_bytes(), data_type);
    build_array(&vec![value; row_count], data_type)
}

pub(crate) fn build_array(values: &[Value], data_type: &DataType) -> Result<ArrayRef> {
    let holds_integers = data_type.is_primitive() && !matches!(data_type, DataType::Decimal128(..))
        || *data_type == DataType::Boolean;
    let (mut integer_count, mut null_count) = (0, 0);
    for value in values {
        integer_count += usize::from(matches!(value, Value::Integer(_)));
        null_count += usize::from(matches!(value, Value::Null));
    }
    if integer_count != usize::from(holds_integers) * (values.len() - null_count) {
        return Err(build_error(data_type));
    }
    let is_valid = |row: usize| !matches!(values[row], Value::Null);
    let nulls = (null_count > 0)
        .then(|| NullBuffer::new(BooleanBuffer::collect_bool(values.len(), is_valid)));
    let column = Column {
        values,
        data_type,
        nulls,
    };
    let to_double = |value: Value| f64::from_bits(get_integer(value) as u64);
    let to_int = |value: Value| get_integer(value) as i32;
    Ok(match data_type {
        DataType::Null => Arc::new(NullArray::new(values.len())),
        DataType::Boolean => {
            let is_true = |row: usize| get_integer(values[row]) != 0;
            let bits = BooleanBuffer::collect_bool(values.len(), is_true);
            Arc::new(BooleanArray::new(bits, column.nulls))
        }
        DataType::Int32 => column.build_primitive::<Int32Type>(to_int),
        DataType::Date32 => column.build_primitive::<Date32Type>(to_int),
        DataType::Int64 => column.build_primitive::<Int64Type>(get_integer),
        DataType::Time64(TimeUnit::Microsecond) => {
            column.build_primitive::<Time64MicrosecondType>(get_integer)
        }
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            column.build_primitive::<TimestampMicrosecondType>(get_integer)
        }
        DataType::Timestamp(TimeUnit::Nanosecond, _) => {
            column.build_primitive::<TimestampNanosecondType>(get_integer)
        }
        DataType::Float32 => column.build_primitive::<Float32Type>(|value| to_double(value) as f32),
        DataType::Float64 => column.build_primitive::<Float64Type>(to_double),
        DataType::Decimal128(..) => column.build_primitive::<Decimal128Type>(get_decimal),
        DataType::Utf8 => Arc::new(StringArray::try_from_binary(column.build_binary()?)?),
        DataType::Binary => Arc::new(column.build_binary()?),
        DataType::FixedSizeBinary(length) => {
            let items = (0..values.len()).map(|row| is_valid(row).then(|| get_bytes(values[row])));
            let array = FixedSizeBinaryArray::try_from_sparse_iter_with_size(items, *length)?;
            Arc::new(array)
        }
        DataType::Struct(fields) => column.build_struct(fields)?,
        DataType::List(field) => {
            let (offsets, items) = column.build_items(field.data_type())?;
            let list = ListArray::try_new(field.clone(), offsets, items, column.nulls)?;
            Arc::new(list)
        }
        DataType::Map(field, is_sorted) => {
            let (offsets, pairs) = column.build_items(field.data_type())?;
            let (field, pairs) = (field.clone(), pairs.as_struct().clone());
            let map = MapArray::try_new(field, offsets, pairs, column.nulls, *is_sorted)?;
            Arc::new(map)
        }
        _ => return Err(build_error(data_type)),
    })
}

#[inline]
fn get_integer(value: Value) -> i64 {
    value.to_integer().unwrap_or(0)
}

#[inline]
fn get_bytes(value: Value<'_>) -> &[u8] {
    match value {
        Value::Bytes(bytes) => bytes,
        _ => &[],
    }
}

fn get_decimal(value: Value) -> i128 {
    let bytes = get_bytes(value);
    let sign = -i128::from(bytes.first().is_some_and(|byte| *byte >= 0x80));
    bytes
        .iter()
        .fold(sign, |number, byte| number << 8 | i128::from(*byte))
}

/// Values that are all null or of the kind that `data_type` needs.
struct Column<'a> {
    values: &'a [Value<'a>],
    data_type: &'a DataType,
    nulls: Option<NullBuffer>,
}

impl<'a> Column<'a> {
    fn build_primitive<T: ArrowPrimitiveType>(
        self,
        convert: impl Fn(Value) -> T::Native,
    ) -> ArrayRef {
        let numbers = Vec::from_iter(self.values.iter().copied().map(convert));
        let array = PrimitiveArray::<T>::new(numbers.into(), self.nulls);
        Arc::new(array.with_data_type(self.data_type.clone()))
    }

    fn build_binary(self) -> Result<BinaryArray> {
        let strings = self.values.iter().copied().map(get_bytes);
        let total_length = strings.clone().map(<[u8]>::len).sum();
        i32::try_from(total_length).map_err(|_| ArrowError::OffsetOverflowError(total_length))?;
        let offsets = OffsetBuffer::from_lengths(strings.clone().map(<[u8]>::len));
        let mut data = Vec::with_capacity(total_length);
        strings.for_each(|string| data.extend_from_slice(string));
        BinaryArray::try_new(offsets, data.into(), self.nulls)
    }

    fn read_value(&self, input: &mut Decoder<'a>) -> Result<Value<'a>> {
        Value::read(input).map_err(|_| build_error(self.data_type))
    }

    fn build_struct(self, fields: &Fields) -> Result<ArrayRef> {
        let mut members = vec![Vec::with_capacity(self.values.len()); fields.len()];
        for value in self.values {
            let mut input = Decoder(get_bytes(*value));
            for member in &mut members {
                member.push(match value {
                    Value::Null => Value::Null,
                    _ => self.read_value(&mut input)?,
                });
            }
        }
        let arrays = members
            .iter()
            .zip(fields)
            .map(|(member, field)| build_array(member, field.data_type()))
            .collect::<Result<_>>()?;
        let (fields, length) = (fields.clone(), self.values.len());
        let array = StructArray::try_new_with_length(fields, arrays, self.nulls, length)?;
        Ok(Arc::new(array))
    }

    fn build_items(&self, item_type: &DataType) -> Result<(OffsetBuffer<i32>, ArrayRef)> {
        let (mut items, mut offsets) = (Vec::new(), vec![0]);
        for value in self.values {
            let mut input = Decoder(get_bytes(*value));
            while !input.is_empty() {
                items.push(self.read_value(&mut input)?);
            }
            let end = i32::try_from(items.len());
            offsets.push(end.map_err(|_| ArrowError::OffsetOverflowError(items.len()))?);
        }
        let offsets = OffsetBuffer::new(offsets.into());
        Ok((offsets, build_array(&items, item_type)?))
    }
}
