//! Finds the column chunks of a small row group.
//!
//! A row group has no chunk ranges if the chunks are contiguous, in schema order, and end
//! with their last value, and no column is repeated: then value counts in page headers give the
//! boundaries. Otherwise it has two varints per leaf: the chunk's offset in the range, and its
//! length. The physical schema's format version covers this encoding.

use std::ops::Range;

use bytes::Bytes;
use lakeseek_types::SmallRowGroup;
use lakeseek_types::varint::write_varint;
use smallvec::SmallVec;

use crate::column_span::ColumnSpan;
use crate::error::{DecodeError, Result, ensure_valid};
use crate::format::page::{Page, parse_pages};
use crate::format::reader::ByteReader;
use crate::schema::Leaf;

/// Parsed pages of a row group's leaf columns, added in leaf order.
pub struct LeafPages<'a> {
    pub pages: Vec<Page<'a>>,
    /// Leaf `i` has `pages[bounds[i]..bounds[i + 1]]`.
    bounds: SmallVec<[usize; 32]>,
}

impl<'a> LeafPages<'a> {
    pub fn with_capacity(leaf_count: usize) -> Self {
        Self {
            pages: Vec::with_capacity(2 * leaf_count),
            bounds: smallvec::smallvec![0],
        }
    }

    /// Assigns the pages added since the last call to the next leaf.
    pub fn finish_leaf(&mut self) {
        self.bounds.push(self.pages.len());
    }

    pub fn get_pages(&self, leaf_index: usize) -> &[Page<'a>] {
        &self.pages[self.bounds[leaf_index]..self.bounds[leaf_index + 1]]
    }

    /// Parses the page headers of `span.leaves` in the `bytes` of `span`. Earlier leaves get no pages.
    pub fn parse(group: &SmallRowGroup, span: &ColumnSpan, bytes: &'a [u8]) -> Result<Self> {
        let mut parsed = Self::with_capacity(span.leaves.len());
        let mut reader = ByteReader::new(bytes);
        let mut ranges = ByteReader::new(group.split_layout().1);
        let has_ranges = !ranges.remaining.is_empty();
        for _ in 0..span.leaves.start {
            if has_ranges {
                let (_offset, _length) = (ranges.read_count()?, ranges.read_count()?);
            }
            parsed.finish_leaf();
        }
        let span_offset = (span.range.offset - group.range.offset) as usize;
        for _ in span.leaves.clone() {
            if !has_ranges {
                parsed.parse_flat_chunk(&mut reader, group.first_row, group.row_count)?;
            } else {
                let (offset, length) = (ranges.read_count()?, ranges.read_count()?);
                let chunk = offset
                    .checked_sub(span_offset)
                    .and_then(|start| bytes.get(start..start + length))
                    .ok_or(DecodeError::Truncated)?;
                parse_pages(chunk, Some(group.first_row), &mut parsed.pages)?;
            }
            parsed.finish_leaf();
        }
        Ok(parsed)
    }

    /// Parses the first `leaf_count` leaves of the row group of `rows`, which has no chunk ranges.
    pub fn parse_flat(
        reader: &mut ByteReader<'a>,
        rows: Range<u64>,
        leaf_count: usize,
    ) -> Result<Self> {
        let mut parsed = Self::with_capacity(leaf_count);
        for _ in 0..leaf_count {
            parsed.parse_flat_chunk(reader, rows.start, rows.end - rows.start)?;
            parsed.finish_leaf();
        }
        Ok(parsed)
    }

    #[inline]
    fn parse_flat_chunk(
        &mut self,
        reader: &mut ByteReader<'a>,
        first_row: u64,
        group_row_count: u64,
    ) -> Result<()> {
        let (mut first_row, mut row_count) = (Some(first_row), 0);
        while row_count < group_row_count {
            let page = Page {
                first_row: first_row.take(),
                ..Page::parse(reader)?
            };
            row_count += count_levels(&page);
            self.pages.push(page);
        }
        Ok(())
    }

    /// Checks the writer's page checksums, and the row count of leaves that are not repeated.
    pub fn verify(&self, leaves: &[Leaf], row_count: u64) -> Result<()> {
        for (leaf_index, leaf) in leaves.iter().enumerate() {
            if leaf.max_repetition_level == 0 {
                check_row_count(
                    self.get_pages(leaf_index).iter().map(count_levels).sum(),
                    row_count,
                )?;
            }
        }
        self.pages.iter().try_for_each(Page::verify_checksum)
    }

    /// Returns whether an empty `chunk_ranges` gives these same pages.
    pub fn are_chunk_ranges_implicit(&self, leaves: &[Leaf], chunks: &[Range<u64>]) -> bool {
        chunks.windows(2).all(|pair| pair[0].end == pair[1].start)
            && leaves.iter().enumerate().all(|(leaf_index, leaf)| {
                let last_page = self.get_pages(leaf_index).last();
                leaf.max_repetition_level == 0
                    && last_page.is_some_and(|page| page.header.has_data())
            })
    }
}

fn count_levels(page: &Page) -> u64 {
    u64::from(page.header.has_data()) * u64::from(page.header.value_count)
}

pub fn check_row_count(actual_count: u64, expected_count: u64) -> Result<()> {
    ensure_valid!(
        actual_count == expected_count,
        "a column chunk has {actual_count} rows, but its row group has {expected_count}"
    );
    Ok(())
}

/// Encodes the explicit ranges of `chunks` in a range that starts at `range_offset`.
pub fn encode_chunk_ranges(chunks: &[Range<u64>], range_offset: u64) -> Bytes {
    let mut ranges = Vec::with_capacity(6 * chunks.len());
    for chunk in chunks {
        write_varint(&mut ranges, chunk.start - range_offset);
        write_varint(&mut ranges, chunk.end - chunk.start);
    }
    ranges.into()
}
