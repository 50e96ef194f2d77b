//! Where rows lie in a Parquet file: all that a decoder needs in place of the footer.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::varint::{read_varint, write_varint};

/// Added to the length that precedes column boundaries. No chunk offset is this large, so a reader
/// that does not know them fails.
const BOUNDARIES_MARKER: u64 = 1 << 32;
/// The same for the row counts of a range that spans several row groups.
const ROW_GROUPS_MARKER: u64 = 1 << 33;

/// Bytes of a data file, with the CRC-32 that they had when the file was indexed.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ByteRange {
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

impl ByteRange {
    /// Describes `bytes`, found at `offset`. Returns `None` for 4 GiB or more.
    pub fn from_bytes(offset: u64, bytes: &[u8]) -> Option<Self> {
        Some(Self {
            offset,
            length: bytes.len().try_into().ok()?,
            checksum: crc32fast::hash(bytes),
        })
    }

    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }

    /// Returns whether `bytes` has this range's length and checksum.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        Self::from_bytes(self.offset, bytes) == Some(*self)
    }
}

/// The byte ranges of one row group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Location {
    /// Read with one request.
    RowGroup(SmallRowGroup),
    /// Read by page. Shared by many keys; identified by file id and `first_row`.
    Pages(Arc<PagedRowGroup>),
}

impl Location {
    /// The file position of the row group's first row.
    pub fn first_row(&self) -> u64 {
        match self {
            Self::RowGroup(group) => group.first_row,
            Self::Pages(group) => group.first_row,
        }
    }

    pub fn row_count(&self) -> u64 {
        match self {
            Self::RowGroup(group) => group.row_count,
            Self::Pages(group) => group.row_count,
        }
    }

    /// Returns whether this only stands for a page directory that another shard stores.
    #[inline]
    pub fn is_stub(&self) -> bool {
        matches!(self, Self::Pages(group) if group.columns.is_empty())
    }

    /// Returns whether the file position `row` is in the row group.
    pub fn contains_row(&self, row: u64) -> bool {
        row.checked_sub(self.first_row())
            .is_some_and(|offset| offset < self.row_count())
    }

    pub fn count_heap_bytes(&self) -> usize {
        let measure_column = |column: &ColumnPages| {
            size_of_val(column) + size_of_val(&column.pages[..]) + column.checkpoints.len()
        };
        match self {
            Self::RowGroup(group) => group.chunk_ranges.len(),
            Self::Pages(group) => group.columns.iter().map(measure_column).sum(),
        }
    }
}

/// A row group whose column chunks all lie in one range, or several adjacent ones that have neither
/// chunk ranges nor column boundaries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SmallRowGroup {
    /// A file position.
    pub first_row: u64,
    pub row_count: u64,
    pub range: ByteRange,
    /// The ranges of the column chunks, unless walking the page headers finds them. Column
    /// boundaries, at which a read can start or end, may precede them. `lakeseek-parquet` encodes both.
    pub chunk_ranges: Bytes,
}

impl SmallRowGroup {
    /// Returns the column boundaries and the chunk ranges. Either may be empty.
    #[inline]
    pub fn split_layout(&self) -> (&[u8], &[u8]) {
        let mut input = &self.chunk_ranges[..];
        read_varint(&mut input)
            .and_then(|value| value.checked_sub(BOUNDARIES_MARKER))
            .and_then(|length| input.split_at_checked(length as usize))
            .unwrap_or((&[], &self.chunk_ranges))
    }

    /// Makes the range span adjacent row groups with `row_counts`.
    pub fn set_row_groups(&mut self, row_counts: impl Iterator<Item = u64>) {
        let mut layout = Vec::new();
        write_varint(&mut layout, ROW_GROUPS_MARKER);
        row_counts.for_each(|row_count| write_varint(&mut layout, row_count));
        self.chunk_ranges = layout.into();
    }

    /// Returns the row count of each row group, if the range spans several.
    #[inline]
    pub fn list_row_groups(&self) -> Option<impl Iterator<Item = u64>> {
        let mut input = &self.chunk_ranges[..];
        (read_varint(&mut input)? == ROW_GROUPS_MARKER)
            .then(|| std::iter::from_fn(move || read_varint(&mut input)))
    }

    /// Replaces the column boundaries. Without any, the row group is read whole.
    pub fn set_boundaries(&mut self, boundaries: &[u8]) {
        let mut marker = Vec::new();
        if !boundaries.is_empty() {
            write_varint(&mut marker, BOUNDARIES_MARKER + boundaries.len() as u64);
        }
        self.chunk_ranges = [&marker, boundaries, self.split_layout().1].concat().into();
    }

    #[inline]
    pub fn count_boundary_bytes(&self) -> u64 {
        (self.chunk_ranges.len() - self.split_layout().1.len()) as u64
    }
}

/// The page directory of a row group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PagedRowGroup {
    /// A file position.
    pub first_row: u64,
    pub row_count: u64,
    /// One item per leaf column, in the file's order.
    pub columns: Vec<ColumnPages>,
}

/// The pages of one column chunk. Ranges include page headers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnPages {
    pub dictionary: Option<ByteRange>,
    /// How many trailing items of `pages` do not use `dictionary`, because the writer fell back to
    /// another encoding.
    pub fallback_run_count: u64,
    /// In row order; the row counts add up to the row group's.
    pub pages: Vec<PageRun>,
    /// The estimated size of all values in memory. Zero if `buffer_bytes` is.
    pub decoded_bytes: u64,
    /// The uncompressed size of the dictionary and the largest page; zero if it was not recorded.
    pub buffer_bytes: u64,
    /// Where reads of large pages can start and end, encoded by `lakeseek-parquet`; or empty.
    pub checkpoints: Bytes,
}

/// One or more consecutive data pages that start and end at row boundaries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageRun {
    pub range: ByteRange,
    pub row_count: u64,
}
