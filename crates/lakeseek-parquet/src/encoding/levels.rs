//! Repetition and definition levels of version 1 and version 2 data pages.

use std::borrow::Cow;
use std::ops::Range;

use super::hybrid::{HybridDecoder, encode_levels};
use super::{IndexRanges, iterate_steps, push_range};
use crate::compression::{Codec, PageBuffer, PageData};
use crate::error::{DecodeError, Result, decode_error, ensure_valid};
use crate::format::page::{Encoding, Page, PageKind};
use crate::format::reader::ByteReader;

/// Where one kind of level is stored.
#[derive(Clone, Copy)]
enum LevelSection<'a> {
    /// Version 1: at the start of the compressed data.
    Inline(Encoding),
    /// Version 2: uncompressed, before the data.
    Separate(&'a [u8]),
}

/// A page, which is read in order: repetition levels, definition levels, then `data`.
pub struct DataPage<'a> {
    repetition: LevelSection<'a>,
    definition: LevelSection<'a>,
    level_count: usize,
    pub data: PageData<'a>,
}

/// The checked repetition levels of a page, in the hybrid encoding.
pub struct RepetitionLevels<'a> {
    bytes: Cow<'a, [u8]>,
    bit_width: usize,
}

impl RepetitionLevels<'_> {
    /// Appends the levels at `ranges` to `levels`.
    pub fn read_ranges(&self, ranges: &[Range<usize>], levels: &mut Vec<u8>) -> Result<()> {
        HybridDecoder::new(&self.bytes, self.bit_width)?
            .read_ranges(ranges, levels, |level| level as u8)
    }
}

impl<'a> DataPage<'a> {
    /// Decompresses nothing yet.
    #[inline]
    pub fn open(page: &Page<'a>, codec: Codec, buffer: &'a mut PageBuffer) -> Result<Self> {
        let header = &page.header;
        let mut reader = ByteReader::new(page.body);
        let mut find_section = |encoding, length| match header.kind {
            PageKind::DataV2 => reader
                .read_bytes(length as usize)
                .map(LevelSection::Separate),
            _ => Ok(LevelSection::Inline(encoding)),
        };
        let repetition = find_section(header.repetition_encoding, header.repetition_bytes)?;
        let definition = find_section(header.definition_encoding, header.definition_bytes)?;
        let level_bytes = page.body.len() - reader.remaining.len();
        let Some(length) = (header.uncompressed_bytes as usize).checked_sub(level_bytes) else {
            return Err(DecodeError::Truncated);
        };
        let codec = if header.is_uncompressed {
            Codec::Uncompressed
        } else {
            codec
        };
        let data = buffer.open(codec, reader.remaining, length, page.extent);
        Ok(Self {
            repetition,
            definition,
            level_count: header.value_count as usize,
            data,
        })
    }

    /// Returns the levels of `section` in the hybrid encoding.
    #[inline]
    fn take_levels(
        &mut self,
        section: LevelSection<'a>,
        bit_width: usize,
    ) -> Result<Cow<'_, [u8]>> {
        match section {
            LevelSection::Separate(bytes) => Ok(bytes.into()),
            LevelSection::Inline(Encoding::RLE) => Ok(self.data.take_section()?.into()),
            LevelSection::Inline(Encoding::BIT_PACKED) => {
                let bytes = self
                    .data
                    .take_prefix((self.level_count * bit_width).div_ceil(8))?;
                Ok(convert_bit_packed(bytes, bit_width, self.level_count).into())
            }
            LevelSection::Inline(Encoding(id)) => {
                Err(decode_error!(Corrupt, "levels cannot have encoding {id}"))
            }
        }
    }

    /// Returns all repetition levels. `max_level` must be positive.
    pub fn read_repetition_levels(&mut self, max_level: u8) -> Result<Vec<u8>> {
        let (bit_width, level_count) = (get_bit_width(max_level), self.level_count);
        let bytes = self.take_levels(self.repetition, bit_width)?;
        let mut levels = Vec::new();
        HybridDecoder::new(&bytes, bit_width)?
            .read_values(level_count, &mut levels, |level| level as u8)?;
        check_levels(&levels, max_level)?;
        Ok(levels)
    }

    /// Passes `visit` each repetition level with how often it repeats, which takes no memory.
    /// `max_level` must be positive.
    #[inline]
    pub fn visit_repetition_runs(
        &mut self,
        max_level: u8,
        mut visit: impl FnMut(u8, usize),
    ) -> Result<RepetitionLevels<'_>> {
        let (bit_width, level_count) = (get_bit_width(max_level), self.level_count);
        let bytes = self.take_levels(self.repetition, bit_width)?;
        let mut highest_level = 0;
        HybridDecoder::new(&bytes, bit_width)?.visit_runs(level_count, |level, count| {
            highest_level = highest_level.max(level as u8);
            visit(level as u8, count);
        })?;
        check_levels(&[highest_level], max_level)?;
        Ok(RepetitionLevels { bytes, bit_width })
    }

    /// Appends the definition levels at `level_ranges` to `levels`, and returns the indexes of
    /// their non-null values. `max_level` must be positive.
    #[inline]
    pub fn read_definition_levels(
        &mut self,
        max_level: u8,
        level_ranges: &[Range<usize>],
        levels: &mut Vec<u8>,
    ) -> Result<IndexRanges> {
        let bit_width = get_bit_width(max_level);
        let bytes = self.take_levels(self.definition, bit_width)?;
        let mut decoder = HybridDecoder::new(&bytes, bit_width)?;
        let (mut value_ranges, mut value_end) = (IndexRanges::new(), 0);
        let page_offset = levels.len();
        for (skip_count, read_count) in iterate_steps(level_ranges) {
            let value_start = value_end + decoder.count_equal(skip_count, max_level.into())?;
            decoder.read_values(read_count, levels, |level| level as u8)?;
            let new_levels = &levels[levels.len() - read_count..];
            value_end = value_start + count_level(new_levels, max_level);
            push_range(&mut value_ranges, value_start..value_end);
        }
        check_levels(&levels[page_offset..], max_level)?;
        Ok(value_ranges)
    }
}

/// Counts in 8-bit lanes, which vectorizes eight times wider than `Iterator::count`.
#[inline]
pub fn count_level(levels: &[u8], expected: u8) -> usize {
    let count_chunk = |chunk: &[u8]| {
        chunk
            .iter()
            .map(|&level| u8::from(level == expected))
            .sum::<u8>()
    };
    levels.chunks(128).map(count_chunk).map(usize::from).sum()
}

fn get_bit_width(max_level: u8) -> usize {
    (u8::BITS - max_level.leading_zeros()) as usize
}

#[inline]
fn check_levels(levels: &[u8], max_level: u8) -> Result<()> {
    let level = levels.iter().copied().fold(0, u8::max);
    ensure_valid!(
        level <= max_level,
        "level {level} exceeds the column's maximum {max_level}"
    );
    Ok(())
}

/// Re-encodes the deprecated `BIT_PACKED` levels, which start at the most significant bit.
#[cold]
fn convert_bit_packed(bytes: &[u8], bit_width: usize, level_count: usize) -> Vec<u8> {
    let append_bit = |level: u8, bit: usize| level << 1 | bytes[bit / 8] >> (7 - bit % 8) & 1;
    let levels: Vec<u8> = (0..level_count)
        .map(|index| (index * bit_width..(index + 1) * bit_width).fold(0, append_bit))
        .collect();
    let mut encoded = Vec::new();
    encode_levels(&levels, &mut encoded);
    encoded
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bit_packed_levels_start_at_the_most_significant_bit() {
        let encoded = convert_bit_packed(&[0b0000_0101, 0b0011_1001, 0b0111_0111], 3, 8);
        let mut levels = Vec::new();
        HybridDecoder::new(&encoded, 3)
            .unwrap()
            .read_values(8, &mut levels, |level| level)
            .unwrap();
        assert_eq!(levels, [0, 1, 2, 3, 4, 5, 6, 7]);
    }
}
