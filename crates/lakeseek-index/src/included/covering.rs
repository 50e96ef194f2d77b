//! Covering rows: all columns of an entry's rows, as the columns of a block inside the entry.
//!
//! ```text
//! covering_rows = 4 layout_id:u64 is_whole_file_schema:u8 column:bytes...
//! ```
//!
//! The layout tells which field each column is. Formats 1 and 2, of release 0.1.0, are ignored.

use arrow::array::{ArrayRef, new_null_array};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use bytes::Bytes;
use lakeseek_types::{Entry, RowSet};

use super::arrays::{EncodedRows, build_array};
use super::block::{BlockEncoder, MAX_BLOCK_ROW_COUNT, read_column};
use super::rows::{Cell, InlineRows, RowBuffer};
use crate::LiveLayout;
use crate::codec::{Decoder, Encoder};
use crate::error::{IndexError, Result, ensure_valid};

const FORMAT: u8 = 4;
const HEADER_BYTES: usize = 10;
/// Repeated values take no space, so only this bounds the decoded size.
const MAX_DECODED_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoveringHeader {
    pub layout_id: u64,
    /// Whether each column of the file has the id of a field of the layout, so that no field that is
    /// added later can match one.
    pub is_whole_file_schema: bool,
}

impl CoveringHeader {
    /// Returns `None` unless `entry` has covering rows.
    #[inline]
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        Self::parse(&entry.covering_rows)
    }

    #[inline]
    pub(crate) fn parse(covering_rows: &[u8]) -> Option<Self> {
        match *covering_rows.first_chunk::<HEADER_BYTES>()? {
            [FORMAT, layout_id @ .., flag] => Some(Self {
                layout_id: u64::from_le_bytes(layout_id),
                is_whole_file_schema: flag != 0,
            }),
            _ => None,
        }
    }
}

/// Returns `covering_rows`, which have `layout`, without the values of its lost columns.
pub(crate) fn clear_covering_columns(covering_rows: &[u8], layout: &LiveLayout) -> Result<Bytes> {
    let mut output = vec![FORMAT];
    output.extend(layout.cleared_id.to_le_bytes());
    output.push(covering_rows[HEADER_BYTES - 1]);
    for (column_index, column) in split_covering_columns(covering_rows).enumerate() {
        let column = column?;
        let is_lost = layout.lost_columns.contains(&column_index);
        output.write_bytes(if is_lost { &[] } else { column });
    }
    Ok(output.into())
}

/// `covering_rows` must have a [`CoveringHeader`].
pub(super) fn split_covering_columns(covering_rows: &[u8]) -> impl Iterator<Item = Result<&[u8]>> {
    let mut input = Decoder(&covering_rows[HEADER_BYTES..]);
    std::iter::from_fn(move || (!input.is_empty()).then(|| input.read_bytes()))
}

/// Decodes `column` of `entry` into the arena of `buffer`.
pub(super) fn read_covering_column(
    entry: &Entry,
    column: &[u8],
    buffer: &mut RowBuffer,
) -> Result<Vec<Cell>> {
    let (row_count, mut cells) = (entry.rows.row_count() as usize, Vec::new());
    ensure_valid(row_count <= MAX_BLOCK_ROW_COUNT, "too many covering rows")?;
    read_column(
        column,
        row_count,
        &mut cells,
        &mut buffer.arena,
        &mut Vec::new(),
    )?;
    Ok(cells)
}

/// Encodes the entries of one file.
pub struct CoveringEncoder {
    header: CoveringHeader,
    rows: EncodedRows,
    encoder: BlockEncoder,
    buffer: RowBuffer,
}

impl CoveringEncoder {
    /// `rows` are all rows of the file.
    pub fn new(header: CoveringHeader, rows: EncodedRows) -> Self {
        Self {
            header,
            rows,
            // Decompressing would take longer than the rest of decoding an entry.
            encoder: BlockEncoder::default(),
            buffer: RowBuffer::default(),
        }
    }

    /// Returns `None` if the rows at `positions` are too many or too large.
    pub fn encode_rows(&mut self, positions: &RowSet) -> Option<Bytes> {
        let row_bytes = positions.iter().map(|row| self.rows.get_row(row).len());
        if positions.row_count() > MAX_BLOCK_ROW_COUNT as u64
            || row_bytes.sum::<usize>() > MAX_DECODED_BYTES
        {
            return None;
        }
        let inline_rows = InlineRows {
            file_id: 0,
            rows: positions.clone(),
            values: self.rows.pack_rows(positions),
        };
        let buffer = &mut self.buffer;
        buffer.clear();
        buffer.add_inline_rows(&inline_rows).ok()?;
        let (mut output, mut column) = (vec![FORMAT], Vec::new());
        output.extend(self.header.layout_id.to_le_bytes());
        output.push(self.header.is_whole_file_schema.into());
        for cells in &buffer.columns {
            column.clear();
            let values = cells.iter().map(|cell| buffer.get_value(*cell));
            self.encoder.write_column(values, &mut column).ok()?;
            output.write_bytes(&column);
        }
        Some(output.into())
    }
}

/// Decodes the rows of several entries with one layout together, a column at a time.
pub struct CoveringDecoder<'a> {
    row_counts: Vec<usize>,
    /// The encoded columns of each entry in turn.
    columns: Vec<&'a [u8]>,
    buffer: RowBuffer,
    integers: Vec<i64>,
}

impl<'a> CoveringDecoder<'a> {
    /// Each of `entries` has a [`CoveringHeader`], whose layout has `column_count` columns.
    pub fn new(
        entries: impl ExactSizeIterator<Item = &'a Entry>,
        column_count: usize,
    ) -> Result<Self> {
        let mut row_counts = Vec::with_capacity(entries.len());
        let mut columns = Vec::with_capacity(entries.len() * column_count);
        for entry in entries {
            let mut input = Decoder(&entry.covering_rows[HEADER_BYTES..]);
            for _ in 0..column_count {
                columns.push(input.read_bytes()?);
            }
            let row_count = entry.rows.row_count() as usize;
            let is_valid = input.is_empty() && row_count <= MAX_BLOCK_ROW_COUNT;
            ensure_valid(is_valid, "covering rows do not match their layout")?;
            row_counts.push(row_count);
        }
        Ok(Self {
            row_counts,
            columns,
            buffer: RowBuffer::default(),
            integers: Vec::new(),
        })
    }

    pub fn count_rows(&self) -> usize {
        self.row_counts.iter().sum()
    }

    /// Returns the values of the layout's column at `column_index`, or nulls for `None`.
    pub fn build_array(
        &mut self,
        column_index: Option<usize>,
        data_type: &DataType,
    ) -> Result<ArrayRef, ArrowError> {
        let Some(column_index) = column_index else {
            return Ok(new_null_array(data_type, self.count_rows()));
        };
        let column_count = self.columns.len() / self.row_counts.len();
        let mut cells = Vec::with_capacity(self.count_rows());
        let arena = &mut self.buffer.arena;
        arena.clear();
        for (columns, row_count) in self.columns.chunks(column_count).zip(&self.row_counts) {
            read_column(
                columns[column_index],
                *row_count,
                &mut cells,
                arena,
                &mut self.integers,
            )
            .map_err(|error: IndexError| ArrowError::ExternalError(error.into()))?;
        }
        let values = Vec::from_iter(cells.iter().map(|cell| self.buffer.get_value(*cell)));
        build_array(&values, data_type)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::StringArray;
    use lakeseek_types::{Location, SmallRowGroup};
    use proptest::collection::vec;
    use proptest::option::weighted;
    use proptest::prelude::*;

    use super::*;

    const HEADER: CoveringHeader = CoveringHeader {
        layout_id: 7,
        is_whole_file_schema: true,
    };

    /// Returns the entries of `values`, of up to 20 rows each.
    fn encode_entries(values: &ArrayRef) -> Vec<Entry> {
        let (mut rows, row_count) = (EncodedRows::default(), values.len() as u64);
        rows.add_rows(&[Some(values)], values.len()).unwrap();
        let mut encoder = CoveringEncoder::new(HEADER, rows);
        let build_entry = |start: u64| {
            let rows = RowSet::from(start..row_count.min(start + 20));
            Entry {
                covering_rows: encoder.encode_rows(&rows).unwrap(),
                rows,
                ..Entry::new(0, Location::RowGroup(SmallRowGroup::default()))
            }
        };
        (0..row_count).step_by(20).map(build_entry).collect()
    }

    #[test]
    fn a_common_prefix_is_stored_once() {
        let texts = (0..20).map(|number| format!("a-prefix-of-twenty-b{number:02}"));
        let entries = encode_entries(&(Arc::new(StringArray::from_iter_values(texts)) as _));
        assert!(entries[0].covering_rows.len() < 100);
    }

    proptest! {
        #[test]
        fn entries_decode_together_and_corruption_does_not_panic(
            texts in vec(weighted(0.9, "é[aé]{0,3}"), 1..70),
            (index, byte) in any::<(prop::sample::Index, u8)>(),
        ) {
            let values: ArrayRef = Arc::new(StringArray::from(texts));
            let mut entries = encode_entries(&values);
            let decode_entries = |entries: &[Entry]| {
                let mut decoder = CoveringDecoder::new(entries.iter(), 1).ok()?;
                decoder.build_array(Some(0), &DataType::Utf8).ok()
            };
            prop_assert_eq!(CoveringHeader::from_entry(&entries[0]), Some(HEADER));
            prop_assert_eq!(&decode_entries(&entries).unwrap(), &values);
            let mut bytes = entries[0].covering_rows.to_vec();
            *index.get_mut(&mut bytes[HEADER_BYTES..]) = byte;
            entries[0].covering_rows = bytes.into();
            prop_assert!(decode_entries(&entries).is_none_or(|array| array.len() == values.len()));
        }
    }
}
