//! Finds a page's checkpoints by decoding all of it.

use std::ops::Range;

use parquet::basic::Type as PhysicalType;

use crate::checkpoints::{PageCheckpoints, Slice};
use crate::compression::{Block, Codec, PageBuffer};
use crate::encoding::hybrid::HybridDecoder;
use crate::encoding::levels::DataPage;
use crate::error::{DecodeError, Result};
use crate::format::page::{Encoding, Page, PageKind};
use crate::format::reader::ByteReader;
use crate::schema::Leaf;

/// A checkpoint takes about 20 bytes, so this keeps checkpoints within 0.15% of their page.
const MIN_SLICE_BYTES: usize = 16 << 10;
/// A [`RowMap`] takes 6 bytes per level, and a page of a few bytes can have millions of levels.
const MAX_MAPPED_LEVEL_COUNT: u32 = 4 << 20;

/// Reused memory.
#[derive(Default)]
pub struct PageSlicer {
    pub buffer: PageBuffer,
    definition_levels: Vec<u8>,
}

/// Walks the values of a page, from one offset at which decoding can start to the next.
#[derive(Clone, Copy)]
struct Boundary {
    value_index: usize,
    offset: usize,
}

#[derive(Clone, Copy)]
enum ValueLayout {
    Fixed { width: usize },
    LengthPrefixed,
    Indices { bit_width: u8 },
}

impl ValueLayout {
    /// Returns a later boundary: the last one up to `limit`, or else the next one.
    #[inline(always)]
    fn advance(self, values: &[u8], start: Boundary, limit: usize) -> Result<Boundary> {
        let bytes = values.get(start.offset..).unwrap_or_default();
        let (value_count, length) = match self {
            Self::Fixed { width } => {
                let count = (limit.saturating_sub(start.offset) / width).max(1);
                (count, count * width)
            }
            Self::LengthPrefixed => (1, 4 + ByteReader::new(bytes).read_little_endian(4)?),
            Self::Indices { bit_width } => {
                HybridDecoder::new(bytes, bit_width.into())?.measure_run()?
            }
        };
        Ok(Boundary {
            value_index: start.value_index + value_count,
            offset: start.offset + length,
        })
    }
}

impl PageSlicer {
    /// Returns the checkpoints of `page`, which is stored as `bytes`. They list dictionary entries
    /// if `lists_entries` is set. `None` means that the page should be read whole.
    pub fn slice_page(
        &mut self,
        page: &Page,
        bytes: &[u8],
        leaf: &Leaf,
        codec: Codec,
        lists_entries: bool,
    ) -> Result<Option<PageCheckpoints>> {
        let header = &page.header;
        let is_dictionary = header.kind == PageKind::Dictionary;
        let has_indices = !is_dictionary && header.uses_dictionary();
        let lists_entries = lists_entries && has_indices;
        let plain_layout =
            get_plain_layout(leaf).filter(|_| is_dictionary || header.encoding == Encoding::PLAIN);
        self.buffer.reset();
        let mut data_page = DataPage::open(page, codec, &mut self.buffer)?;
        let is_sliced = (has_indices || plain_layout.is_some())
            && bytes.len() >= 2 * MIN_SLICE_BYTES
            && data_page.data.exceeds_slice_threshold();
        let has_excessive_levels = !is_dictionary
            && leaf.max_repetition_level > 0
            && header.value_count > MAX_MAPPED_LEVEL_COUNT;
        if !is_sliced && !lists_entries || has_excessive_levels {
            return Ok(None);
        }
        let blocks = match is_sliced {
            true => data_page.data.decompress_blocks()?,
            false => Vec::new(),
        };
        let rows = match is_dictionary {
            true => RowMap::from_count(header.value_count as usize),
            false => RowMap::read(
                &mut data_page,
                header.value_count as usize,
                leaf,
                &mut self.definition_levels,
            )?,
        };
        let data = &mut data_page.data;
        let bit_width = match has_indices && rows.value_count > 0 {
            true => Some(data.take_prefix(1)?[0]),
            false => None,
        };
        let Some(layout) = bit_width
            .map(|bit_width| ValueLayout::Indices { bit_width })
            .or(plain_layout)
        else {
            return Ok(Some(PageCheckpoints::from_entries(0..0)));
        };
        let (values_offset, header_bytes) =
            (data.get_start(), bytes.len() - data.get_input_length());
        let values = data.get_all()?;
        let (mut slices, value_ends) = cut_slices(&blocks, values, values_offset, layout, &rows)?;

        let (mut hasher, mut input_start) = (crc32fast::Hasher::new(), 0);
        let slice_count = slices.len();
        for (index, slice) in slices.iter_mut().enumerate().filter(|_| slice_count > 1) {
            let is_last = index + 1 == slice_count;
            let input_end = if is_last {
                bytes.len()
            } else {
                header_bytes + slice.input_end as usize
            };
            hasher.update(&bytes[input_start..input_end]);
            (slice.input_end, slice.checksum, input_start) =
                (input_end as u32, hasher.clone().finalize(), input_end);
        }
        if let Some(bit_width) = bit_width {
            let (mut decoder, mut value_start) = (HybridDecoder::new(values, bit_width.into())?, 0);
            for (slice, value_end) in slices.iter_mut().zip(value_ends) {
                slice.entries = match lists_entries {
                    true => find_entries(&mut decoder, value_end - value_start)?,
                    false => 0..1,
                };
                value_start = value_end;
            }
        }
        Ok(Some(PageCheckpoints {
            needs_levels: rows.value_rows.is_some(),
            is_uncompressed: header.is_uncompressed,
            bit_width,
            slices,
        }))
    }
}

fn get_plain_layout(leaf: &Leaf) -> Option<ValueLayout> {
    match leaf.physical_type {
        PhysicalType::BOOLEAN => None,
        PhysicalType::BYTE_ARRAY => Some(ValueLayout::LengthPrefixed),
        _ => leaf
            .get_value_width()
            .filter(|&width| width > 0)
            .map(|width| ValueLayout::Fixed { width }),
    }
}

/// Joins `blocks` into slices, the first of which holds all that precedes `values_offset`. Returns
/// them, with input offsets that lack the page header, and the index after each one's last value.
fn cut_slices(
    blocks: &[Block],
    values: &[u8],
    values_offset: usize,
    layout: ValueLayout,
    rows: &RowMap,
) -> Result<(Vec<Slice>, Vec<usize>)> {
    let (mut slices, mut value_ends) = (Vec::new(), Vec::new());
    let mut slice = Slice {
        is_independent: true,
        ..Slice::default()
    };
    let mut before = Boundary {
        value_index: 0,
        offset: 0,
    };
    let (mut after, mut input_start) = (before, 0);
    let input_length = blocks.last().map_or(0, |block| block.input_end);
    for block in blocks {
        slice.is_independent &= block.is_independent;
        let offset = block.output_end.saturating_sub(values_offset);
        if block.input_end < input_start + MIN_SLICE_BYTES || block.input_end == input_length {
            continue;
        }
        while after.offset < offset && after.value_index < rows.value_count {
            (before, after) = (after, layout.advance(values, after, offset)?);
        }
        if after.offset == offset {
            before = after;
        }
        if offset == 0 || after.value_index >= rows.value_count {
            continue;
        }
        let end_row = rows.get_row(before.value_index);
        let next_slice = Slice {
            start_row: end_row.max(rows.get_row(after.value_index.max(1) - 1) + 1),
            first_value: after.value_index as u32,
            first_value_offset: u32::try_from(after.offset - offset)
                .map_err(|_| DecodeError::Truncated)?,
            is_independent: true,
            ..Slice::default()
        };
        slices.push(Slice {
            input_end: block.input_end as u32,
            output_end: block.output_end as u32,
            end_row,
            ..std::mem::replace(&mut slice, next_slice)
        });
        value_ends.push(before.value_index);
        input_start = block.input_end;
    }
    if !slices.is_empty() {
        (slice.output_end, slice.end_row) =
            ((values_offset + values.len()) as u32, rows.row_count as u32);
    }
    slices.push(slice);
    value_ends.push(rows.value_count);
    Ok((slices, value_ends))
}

/// Returns the smallest range that contains the next `count` indices.
fn find_entries(decoder: &mut HybridDecoder, count: usize) -> Result<Range<u32>> {
    let (min, max) = decoder.find_bounds(count)?;
    Ok(if min <= max {
        min..max.saturating_add(1)
    } else {
        0..0
    })
}

/// Maps the non-null values of a page to its rows.
struct RowMap {
    row_count: usize,
    value_count: usize,
    /// The row of each value; `None` if every row has exactly one.
    value_rows: Option<Vec<u32>>,
}

impl RowMap {
    fn from_count(count: usize) -> Self {
        Self {
            row_count: count,
            value_count: count,
            value_rows: None,
        }
    }

    /// Consumes the levels of `page`. If it starts within a row, the rows have no meaning.
    fn read(
        page: &mut DataPage,
        level_count: usize,
        leaf: &Leaf,
        levels: &mut Vec<u8>,
    ) -> Result<Self> {
        let repetition_levels = match leaf.max_repetition_level {
            0 => None,
            max_level => Some(page.read_repetition_levels(max_level)?),
        };
        let max_level = leaf.max_definition_level;
        if max_level == 0 {
            return Ok(Self::from_count(level_count));
        }
        levels.clear();
        let values = page.read_definition_levels(
            max_level,
            std::slice::from_ref(&(0..level_count)),
            levels,
        )?;
        let value_count = values.last().map_or(0, |range| range.end);
        if value_count == level_count && repetition_levels.is_none() {
            return Ok(Self::from_count(level_count));
        }
        let (mut value_rows, mut row_count) = (Vec::with_capacity(value_count), 0_u32);
        for (index, &level) in levels.iter().enumerate() {
            row_count += u32::from(
                index == 0
                    || repetition_levels
                        .as_ref()
                        .is_none_or(|levels| levels[index] == 0),
            );
            if level == max_level {
                value_rows.push(row_count - 1);
            }
        }
        Ok(Self {
            row_count: row_count as usize,
            value_count,
            value_rows: Some(value_rows),
        })
    }

    fn get_row(&self, value_index: usize) -> u32 {
        self.value_rows
            .as_ref()
            .map_or(value_index as u32, |rows| rows[value_index])
    }
}
