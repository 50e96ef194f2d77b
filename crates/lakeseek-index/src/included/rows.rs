//! Decoded rows, and their inline encoding.
//!
//! A value has no type but integer or byte string, so merges need no schema, and promoting a column
//! changes no stored value.
//!
//! ```text
//! row   = value*                  the order value, then one for each included column
//! value = 0 | 1 difference(0) | (length + 2):varint bytes
//! ```

use std::ops::Range;

use arrow::datatypes::DataType;
use bytes::Bytes;
use lakeseek_types::{Entry, FileId, Location, RowSet, iter_included_rows};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::block_only::write_location;
use crate::codec::{Decoder, Encoder};
use crate::error::{IndexError, Result, ensure_valid};

const NULL_TAG: u64 = 0;
const INTEGER_TAG: u64 = 1;
const FIRST_LENGTH_TAG: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Value<'a> {
    Null,
    Integer(i64),
    Bytes(&'a [u8]),
}

impl<'a> Value<'a> {
    /// `key` is the canonical form of a value of `data_type`.
    pub fn from_key(key: &'a [u8], data_type: &DataType) -> Self {
        match (data_type, key.try_into()) {
            (DataType::Int32 | DataType::Int64 | DataType::Date32, Ok(bytes)) => {
                Self::Integer(i64::from_le_bytes(bytes))
            }
            _ => Self::Bytes(key),
        }
    }

    #[inline]
    pub fn write(self, output: &mut Vec<u8>) {
        match self {
            Self::Null => output.push(NULL_TAG as u8),
            Self::Integer(value) => {
                output.push(INTEGER_TAG as u8);
                output.write_difference(value as u64, 0);
            }
            Self::Bytes(bytes) => {
                output.write_varint(bytes.len() as u64 + FIRST_LENGTH_TAG);
                output.extend_from_slice(bytes);
            }
        }
    }

    #[inline]
    pub fn read(input: &mut Decoder<'a>) -> Result<Self> {
        Ok(match input.read_varint()? {
            NULL_TAG => Self::Null,
            INTEGER_TAG => Self::Integer(input.read_difference(0)? as i64),
            tag => {
                let (bytes, rest) = input
                    .0
                    .split_at_checked((tag - FIRST_LENGTH_TAG) as usize)
                    .ok_or(IndexError::Corrupt("truncated value"))?;
                input.0 = rest;
                Self::Bytes(bytes)
            }
        })
    }

    #[inline]
    pub fn to_integer(self) -> Option<i64> {
        match self {
            Self::Integer(value) => Some(value),
            _ => None,
        }
    }
}

/// A [`Value`] whose bytes are in the arena of a [`RowBuffer`].
#[derive(Clone, Copy)]
pub(super) enum Cell {
    Null,
    Integer(i64),
    Bytes { start: usize, length: u32 },
}

/// The inline values of one entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InlineRows {
    pub file_id: FileId,
    pub rows: RowSet,
    /// As `Entry::covering_rows`.
    pub values: Bytes,
}

/// Returns the hash of an encoded row, which is equal for equal values in any file.
pub fn hash_row(row: &[u8]) -> u64 {
    xxh3_64(row)
}

/// Rows of one key, by column.
#[derive(Default)]
pub struct RowBuffer {
    pub file_ids: Vec<FileId>,
    pub positions: Vec<u64>,
    /// The order values, then the included columns. One that is not decoded is empty.
    pub(super) columns: Vec<Vec<Cell>>,
    /// Null for a row that has an entry in the segment. Empty if not decoded.
    pub(super) locations: Vec<Cell>,
    pub(super) arena: Vec<u8>,
    /// The ascending indexes of the included columns to decode; `None` for all.
    selection: Option<Vec<usize>>,
    omits_locations: bool,
}

impl RowBuffer {
    /// Returns a buffer that decodes only the order values and the included columns at `indexes`.
    pub fn with_columns(indexes: impl IntoIterator<Item = usize>) -> Self {
        Self {
            selection: Some(indexes.into_iter().collect()),
            omits_locations: true,
            ..Self::default()
        }
    }

    /// Returns a buffer that decodes only the order values and the locations.
    pub fn with_locations() -> Self {
        Self {
            selection: Some(Vec::new()),
            ..Self::default()
        }
    }

    pub fn count_memory_bytes(&self) -> usize {
        let cell_count = self.locations.len() + self.columns.iter().map(Vec::len).sum::<usize>();
        cell_count * size_of::<Cell>() + 2 * size_of_val(&self.positions[..]) + self.arena.len()
    }

    pub fn row_count(&self) -> usize {
        self.file_ids.len()
    }

    #[inline]
    pub fn get_order_value(&self, row: usize) -> Option<i64> {
        match self.columns[0][row] {
            Cell::Integer(value) => Some(value),
            _ => None,
        }
    }

    /// Returns the [`hash_row`] of `row`. Every column must be decoded.
    pub fn hash_row(&self, row: usize, scratch: &mut Vec<u8>) -> u64 {
        scratch.clear();
        for column in &self.columns {
            self.get_value(column[row]).write(scratch);
        }
        hash_row(scratch)
    }

    /// Sets every value at `column_indexes`, which count the order values as 0, to null.
    pub fn clear_columns(&mut self, column_indexes: &[usize]) {
        for index in column_indexes {
            if let Some(column) = self.columns.get_mut(*index) {
                column.fill(Cell::Null);
            }
        }
    }

    pub fn clear(&mut self) {
        self.file_ids.clear();
        self.positions.clear();
        self.locations.clear();
        self.arena.clear();
        self.columns.iter_mut().for_each(Vec::clear);
    }

    #[inline]
    pub(super) fn get_value(&self, cell: Cell) -> Value<'_> {
        match cell {
            Cell::Null => Value::Null,
            Cell::Integer(value) => Value::Integer(value),
            Cell::Bytes { start, length } => Value::Bytes(&self.arena[start..][..length as usize]),
        }
    }

    #[inline]
    fn store_value(&mut self, value: Value) -> Cell {
        match value {
            Value::Null => Cell::Null,
            Value::Integer(value) => Cell::Integer(value),
            Value::Bytes(bytes) => {
                let (start, length) = (self.arena.len(), bytes.len() as u32);
                self.arena.extend_from_slice(bytes);
                Cell::Bytes { start, length }
            }
        }
    }

    pub(super) fn decodes_locations(&self) -> bool {
        !self.omits_locations
    }

    /// `column_index` counts the order values as 0.
    pub(super) fn decodes_column(&self, column_index: usize) -> bool {
        self.selection
            .as_ref()
            .is_none_or(|indexes| column_index == 0 || indexes.contains(&(column_index - 1)))
    }

    /// All rows of a generation have the same number of columns.
    pub(super) fn set_column_count(&mut self, column_count: usize) -> Result<()> {
        if self.columns.is_empty() {
            self.columns.resize(column_count, Vec::new());
        }
        ensure_valid(
            column_count > 0 && column_count == self.columns.len(),
            "rows differ in their number of values",
        )
    }

    pub fn add_inline_rows(&mut self, inline: &InlineRows) -> Result<()> {
        self.add_rows(inline.file_id, &inline.rows, &inline.values, Cell::Null)
    }

    /// Adds the inline rows of `entry`. `location` is `None` if the segment keeps the entry.
    pub(super) fn add_entry(
        &mut self,
        entry: &Entry,
        location: Option<Option<&Location>>,
    ) -> Result<()> {
        let start = self.arena.len();
        let location = location.map_or(Cell::Null, |location| {
            write_location(location, &mut self.arena);
            let length = (self.arena.len() - start) as u32;
            Cell::Bytes { start, length }
        });
        self.add_rows(entry.file_id, &entry.rows, &entry.covering_rows, location)
    }

    fn add_rows(
        &mut self,
        file_id: FileId,
        positions: &RowSet,
        values: &[u8],
        location: Cell,
    ) -> Result<()> {
        let mut rows = iter_included_rows(values);
        for position in positions.runs().iter().flat_map(Range::clone) {
            let row = rows
                .next()
                .ok_or(IndexError::Corrupt("an entry lacks included values"))?;
            let (mut input, mut column_count) = (Decoder(row), 0);
            while !input.is_empty() {
                let value = Value::read(&mut input)?;
                if self.file_ids.is_empty() && self.columns.len() == column_count {
                    self.columns.push(Vec::new());
                }
                if column_count < self.columns.len() && self.decodes_column(column_count) {
                    let cell = self.store_value(value);
                    self.columns[column_count].push(cell);
                }
                column_count += 1;
            }
            self.set_column_count(column_count)?;
            self.file_ids.push(file_id);
            self.positions.push(position);
            if self.decodes_locations() {
                self.locations.push(location);
            }
        }
        Ok(())
    }

    /// Returns a buffer of `rows`, in their order. Every column must be decoded.
    pub(super) fn copy_rows(&self, rows: &[usize]) -> Self {
        let mut copy = Self {
            file_ids: rows.iter().map(|row| self.file_ids[*row]).collect(),
            positions: rows.iter().map(|row| self.positions[*row]).collect(),
            ..Self::default()
        };
        let mut copy_column = |cells: &Vec<Cell>| {
            Vec::from_iter(
                rows.iter()
                    .map(|row| copy.store_value(self.get_value(cells[*row]))),
            )
        };
        let columns = self.columns.iter().map(&mut copy_column).collect();
        (copy.locations, copy.columns) = (copy_column(&self.locations), columns);
        copy
    }

    /// Returns the number of bytes of the byte strings of `row`.
    pub(super) fn count_string_bytes(&self, row: usize) -> usize {
        let get_length = |column: &Vec<Cell>| match column[row] {
            Cell::Bytes { length, .. } => length as usize,
            _ => 0,
        };
        self.columns.iter().map(get_length).sum()
    }
}
