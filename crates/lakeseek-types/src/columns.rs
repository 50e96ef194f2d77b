//! Reads keys and order values from Arrow arrays of the table's output types.

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, Decimal128Array, FixedSizeBinaryArray, Int64Array,
    StringArray, StructArray,
};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{
    DataType, Date32Type, Int32Type, Int64Type, Time64MicrosecondType, TimeUnit,
    TimestampMicrosecondType, TimestampNanosecondType,
};
use arrow::error::ArrowError;

use crate::{Key, PerKeyPart};

/// An array whose type cannot be a key or order column.
#[derive(Debug, thiserror::Error)]
#[error(
    "a column of type {} cannot be the {setting}",
    describe_type(data_type)
)]
pub struct UnsupportedColumnType {
    pub(crate) data_type: DataType,
    pub(crate) setting: &'static str,
}

/// Returns the name that tables have for `data_type`.
fn describe_type(data_type: &DataType) -> String {
    match data_type {
        DataType::Utf8 => "string".into(),
        DataType::Float32 => "float".into(),
        DataType::Float64 => "double".into(),
        DataType::Decimal128(..) => "decimal".into(),
        DataType::FixedSizeBinary(_) => "fixed or uuid".into(),
        DataType::Time64(_) => "time".into(),
        DataType::Timestamp(..) => "timestamp".into(),
        DataType::Struct(_) => "struct".into(),
        DataType::List(_) => "list".into(),
        DataType::Map(..) => "map".into(),
        other => other.to_string().to_lowercase(),
    }
}

/// A view of one array for each part of a key. A row with a null part has no key.
pub struct KeyColumns<'a>(PerKeyPart<KeyColumn<'a>>);

impl<'a> KeyColumns<'a> {
    pub fn new(
        arrays: impl IntoIterator<Item = &'a ArrayRef>,
    ) -> Result<Self, UnsupportedColumnType> {
        let mut parts = PerKeyPart::new();
        for array in arrays {
            parts.push(KeyColumn::new(array)?);
        }
        Ok(Self(parts))
    }

    pub fn parts(&self) -> &[KeyColumn<'a>] {
        &self.0
    }

    #[inline]
    pub fn get(&self, row: usize) -> Option<Key> {
        match &self.0[..] {
            [column] => column.get(row),
            _ => self.encode_key(row, &mut Vec::new()).map(Key::from_bytes),
        }
    }

    /// Like `get`, but replaces the contents of `buffer` instead of allocating.
    #[inline]
    pub fn encode_key<'b>(&self, row: usize, buffer: &'b mut Vec<u8>) -> Option<&'b [u8]> {
        buffer.clear();
        for (index, column) in self.0.iter().enumerate() {
            let is_last = index + 1 == self.0.len();
            column.visit_value(row, |part| Key::write_part(buffer, part, is_last))?;
        }
        Some(buffer)
    }

    /// Returns whether every row holds `key`.
    pub fn contains_only(&self, key: &Key) -> bool {
        key.split_parts(self.0.len()).is_some_and(|parts| {
            (self.0.iter().zip(parts)).all(|(column, part)| column.contains_only(part))
        })
    }
}

/// A view of an array as keys of one part.
pub enum KeyColumn<'a> {
    Integer(Int64Array),
    String(&'a StringArray),
    Binary(&'a BinaryArray),
    Fixed(&'a FixedSizeBinaryArray),
    Decimal(&'a Decimal128Array),
}

impl<'a> KeyColumn<'a> {
    pub fn new(array: &'a dyn Array) -> Result<Self, UnsupportedColumnType> {
        Ok(match array.data_type() {
            DataType::Int32 | DataType::Int64 | DataType::Date32 => {
                Self::Integer(read_order_values(array)?)
            }
            DataType::Utf8 => Self::String(array.as_string()),
            DataType::Binary => Self::Binary(array.as_binary()),
            DataType::FixedSizeBinary(_) => Self::Fixed(array.as_fixed_size_binary()),
            DataType::Decimal128(..) => Self::Decimal(array.as_primitive()),
            other => {
                return Err(UnsupportedColumnType {
                    data_type: other.clone(),
                    setting: "key_column",
                });
            }
        })
    }

    /// Returns the key at `row`, or `None` if it is null.
    #[inline]
    pub fn get(&self, row: usize) -> Option<Key> {
        self.visit_value(row, Key::from_bytes)
    }

    /// Passes the canonical form of the value at `row` to `visit`, unless it is null.
    #[inline(always)]
    fn visit_value<T>(&self, row: usize, visit: impl FnOnce(&[u8]) -> T) -> Option<T> {
        match self {
            Self::Integer(array) => array
                .is_valid(row)
                .then(|| visit(&array.value(row).to_le_bytes())),
            Self::String(array) => array
                .is_valid(row)
                .then(|| visit(array.value(row).as_bytes())),
            Self::Binary(array) => array.is_valid(row).then(|| visit(array.value(row))),
            Self::Fixed(array) => array.is_valid(row).then(|| visit(array.value(row))),
            Self::Decimal(array) => array
                .is_valid(row)
                .then(|| visit(Key::from_decimal(array.value(row)).as_bytes())),
        }
    }

    /// Returns whether every row holds the value whose canonical form is `bytes`.
    fn contains_only(&self, bytes: &[u8]) -> bool {
        let expected = Some(bytes);
        match self {
            Self::Integer(array) => {
                let expected = bytes.try_into().ok().map(i64::from_le_bytes);
                array.null_count() == 0
                    && array.values().iter().all(|value| Some(*value) == expected)
            }
            Self::String(array) => array
                .iter()
                .all(|value| value.map(str::as_bytes) == expected),
            Self::Binary(array) => array.iter().all(|value| value == expected),
            Self::Fixed(array) => array.iter().all(|value| value == expected),
            Self::Decimal(array) => array.iter().all(|value| {
                value.is_some_and(|value| Key::from_decimal(value).as_bytes() == bytes)
            }),
        }
    }
}

/// Returns member `index` of the struct array `parent`, null wherever the struct is.
pub fn select_member(parent: &StructArray, index: usize) -> Result<ArrayRef, ArrowError> {
    match parent.null_count() {
        0 => Ok(parent.column(index).clone()),
        _ => nullif(parent.column(index), &is_null(parent)?),
    }
}

/// Returns an int, long, date, time or timestamp array as `i64` values in the column's own unit.
pub fn read_order_values(array: &dyn Array) -> Result<Int64Array, UnsupportedColumnType> {
    Ok(match array.data_type() {
        DataType::Int32 => array.as_primitive::<Int32Type>().unary(i64::from),
        DataType::Date32 => array.as_primitive::<Date32Type>().unary(i64::from),
        DataType::Int64 => array.as_primitive::<Int64Type>().clone(),
        DataType::Time64(TimeUnit::Microsecond) => array
            .as_primitive::<Time64MicrosecondType>()
            .reinterpret_cast(),
        DataType::Timestamp(TimeUnit::Microsecond, _) => array
            .as_primitive::<TimestampMicrosecondType>()
            .reinterpret_cast(),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => array
            .as_primitive::<TimestampNanosecondType>()
            .reinterpret_cast(),
        other => {
            return Err(UnsupportedColumnType {
                data_type: other.clone(),
                setting: "order_column",
            });
        }
    })
}
