//! Value encodings of variable-length and fixed-length byte arrays.

use std::ops::Range;

use super::delta::DeltaDecoder;
use super::iterate_steps;
use super::primitive::get_stream_length;
use super::values::make_encoding_error;
use crate::compression::PageData;
use crate::error::{Result, decode_error, ensure_valid};
use crate::format::page::Encoding;
use crate::format::reader::ByteReader;
use crate::growth::reserve_bytes;

/// The variable-length entries that have been found at the start of a dictionary.
#[derive(Default)]
pub struct EntryTable {
    /// The offset and length of each entry.
    bounds: Vec<(u32, u32)>,
    max_length: usize,
}

impl EntryTable {
    pub fn clear(&mut self) {
        self.bounds.clear();
        self.max_length = 0;
    }

    pub fn capacity_bytes(&self) -> usize {
        self.bounds.capacity() * size_of::<(u32, u32)>()
    }

    /// Finds at least `entry_count` entries and returns the offset after the last one found.
    #[inline(never)]
    fn extend_to(&mut self, data: &mut PageData, entry_count: usize) -> Result<usize> {
        let offset = self
            .bounds
            .last()
            .map_or(0, |(offset, length)| offset + length);
        let missing_count = entry_count.saturating_sub(self.bounds.len());
        walk_plain_values(data, offset as usize, missing_count, |value, end| {
            self.bounds
                .push(((end - value.len()) as u32, value.len() as u32));
            self.max_length = self.max_length.max(value.len());
            Ok(())
        })
    }
}

/// Byte arrays in Arrow's layout.
pub struct BinaryValues {
    /// Starts at zero, ascends, and ends at `data.len()`.
    pub offsets: Vec<i32>,
    pub data: Vec<u8>,
    fixed_length: Option<usize>,
}

impl BinaryValues {
    pub fn new(fixed_length: Option<usize>, capacity: usize) -> Self {
        let mut offsets = Vec::with_capacity(capacity + 1);
        offsets.push(0);
        Self {
            offsets,
            data: Vec::new(),
            fixed_length,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.offsets
            .windows(2)
            .map(|bounds| &self.data[bounds[0] as usize..bounds[1] as usize])
    }

    #[inline(always)]
    pub fn push(&mut self, value: &[u8]) -> Result<()> {
        let end = convert_offset(self.data.len() + value.len())?;
        reserve_bytes(&mut self.data, value.len())?;
        self.data.extend_from_slice(value);
        self.offsets.push(end);
        Ok(())
    }

    pub(super) fn read_encoded(
        &mut self,
        encoding: Encoding,
        data: &mut PageData,
        ranges: &[Range<usize>],
    ) -> Result<()> {
        match (encoding, self.fixed_length) {
            (Encoding::PLAIN, None) => self.read_plain(data, ranges),
            (Encoding::PLAIN, Some(length)) => {
                let used_count = ranges.last().map_or(0, |range| range.end);
                self.gather_fixed(data, length, used_count, ranges.iter().cloned().flatten())
            }
            (Encoding::DELTA_LENGTH_BYTE_ARRAY, None) => {
                self.read_delta_lengths(data.get_all()?, ranges)
            }
            (Encoding::DELTA_BYTE_ARRAY, _) => self.read_delta_prefixes(data.get_all()?, ranges),
            (Encoding::BYTE_STREAM_SPLIT, Some(length)) => {
                self.read_split_streams(data.get_all()?, length, ranges)
            }
            _ => Err(make_encoding_error(encoding)),
        }
    }

    fn read_plain(&mut self, data: &mut PageData, ranges: &[Range<usize>]) -> Result<()> {
        let mut offset = 0;
        for (skip_count, read_count) in iterate_steps(ranges) {
            offset = walk_plain_values(data, offset, skip_count, |_, _| Ok(()))?;
            offset = walk_plain_values(data, offset, read_count, |value, _| self.push(value))?;
        }
        Ok(())
    }

    fn read_delta_lengths(&mut self, bytes: &[u8], ranges: &[Range<usize>]) -> Result<()> {
        let mut decoder = DeltaLengthDecoder::new(bytes)?;
        for (skip_count, read_count) in iterate_steps(ranges) {
            (0..skip_count).try_for_each(|_| decoder.read_value().map(drop))?;
            (0..read_count).try_for_each(|_| self.push(decoder.read_value()?))?;
        }
        Ok(())
    }

    fn read_delta_prefixes(&mut self, bytes: &[u8], ranges: &[Range<usize>]) -> Result<()> {
        let mut prefix_lengths = DeltaDecoder::new(bytes)?;
        let mut suffixes = DeltaLengthDecoder::new(prefix_lengths.find_trailing_bytes()?)?;
        let mut value = Vec::new();
        for (skip_count, read_count) in iterate_steps(ranges) {
            for index in 0..skip_count + read_count {
                let prefix_length = prefix_lengths.read_length()?;
                ensure_valid!(
                    prefix_length <= value.len(),
                    "a prefix is longer than the previous value"
                );
                value.truncate(prefix_length);
                value.extend_from_slice(suffixes.read_value()?);
                ensure_valid!(
                    self.fixed_length.is_none_or(|length| length == value.len()),
                    "a value does not have the column's fixed length"
                );
                if index >= skip_count {
                    self.push(&value)?;
                }
            }
        }
        Ok(())
    }

    fn read_split_streams(
        &mut self,
        bytes: &[u8],
        length: usize,
        ranges: &[Range<usize>],
    ) -> Result<()> {
        let stream_length = get_stream_length(bytes, length, ranges)?;
        let mut value = Vec::new();
        ranges.iter().cloned().flatten().try_for_each(|index| {
            value.clear();
            value.extend((0..length).map(|stream| bytes[stream * stream_length + index]));
            self.push(&value)
        })
    }

    fn gather_fixed(
        &mut self,
        data: &mut PageData,
        length: usize,
        used_count: usize,
        mut indices: impl Iterator<Item = usize> + Clone,
    ) -> Result<()> {
        let byte_ranges = indices
            .clone()
            .map(|index| index * length..(index + 1) * length);
        let bytes = data.get_ranges(used_count * length, byte_ranges)?;
        indices.try_for_each(|index| self.push(&bytes[index * length..][..length]))
    }

    /// Appends the dictionary entries at `indices`, which are all below `used_count`.
    pub(super) fn gather_entries(
        &mut self,
        data: &mut PageData,
        entries: &mut EntryTable,
        used_count: usize,
        indices: impl ExactSizeIterator<Item = usize> + Clone,
    ) -> Result<()> {
        if let Some(length) = self.fixed_length {
            return self.gather_fixed(data, length, used_count, indices);
        }
        let end = entries.extend_to(data, used_count)?;
        let (bytes, max_length, bounds) = (
            data.get_padded_prefix(end)?,
            entries.max_length,
            &entries.bounds[..],
        );
        let mut values =
            indices.map(move |index| (bounds[index].0 as usize, bounds[index].1 as usize));
        match max_length {
            0..=16 => self.copy_blocks::<16>(bytes, max_length, values),
            17..=64 => self.copy_blocks::<64>(bytes, max_length, values),
            _ => values.try_for_each(|(offset, length)| self.push(&bytes[offset..offset + length])),
        }
    }

    /// Copies each value, an offset and a length in `bytes`, as a block whose excess the next
    /// value overwrites. That avoids a mispredicted branch on every length.
    #[inline(never)]
    fn copy_blocks<const BLOCK_BYTES: usize>(
        &mut self,
        bytes: &[u8],
        max_length: usize,
        values: impl ExactSizeIterator<Item = (usize, usize)>,
    ) -> Result<()> {
        let (first_index, mut end) = (self.offsets.len(), self.data.len());
        let max_end = end + values.len() * max_length;
        convert_offset(max_end)?;
        // The offsets have room for the rows of later row groups, which then need no reallocation.
        let value_count = (self.offsets.capacity() - first_index).max(values.len());
        reserve_bytes(&mut self.data, value_count * max_length + BLOCK_BYTES)?;
        self.data.resize(max_end + BLOCK_BYTES, 0);
        self.offsets.resize(first_index + values.len(), 0);
        let output = self.data.as_mut_slice();
        for ((offset, length), end_offset) in values.zip(&mut self.offsets[first_index..]) {
            match bytes.get(offset..offset + BLOCK_BYTES) {
                Some(block) => output[end..end + BLOCK_BYTES].copy_from_slice(block),
                None => copy_tail(&bytes[offset..], &mut output[end..]),
            }
            end += length;
            *end_offset = end as i32;
        }
        self.data.truncate(end);
        Ok(())
    }

    pub(super) fn encode_plain(&self, output: &mut Vec<u8>) {
        for value in self.iter() {
            if self.fixed_length.is_none() {
                output.extend((value.len() as u32).to_le_bytes());
            }
            output.extend_from_slice(value);
        }
    }
}

/// Out of line, so that the compiler cannot merge it with the copy of a constant size.
#[cold]
#[inline(never)]
fn copy_tail(tail: &[u8], output: &mut [u8]) {
    output[..tail.len()].copy_from_slice(tail);
}

#[inline]
fn convert_offset(offset: usize) -> Result<i32> {
    offset.try_into().map_err(|_| {
        decode_error!(
            Unsupported,
            "more than 2 GiB of values in one column of a batch"
        )
    })
}

/// Passes `count` length-prefixed values, with their end offsets, to `visit`. Returns the offset
/// after the last one.
#[inline(always)]
fn walk_plain_values(
    data: &mut PageData,
    mut offset: usize,
    mut count: usize,
    mut visit: impl FnMut(&[u8], usize) -> Result<()>,
) -> Result<usize> {
    while count > 0 {
        // Decompress at least one more value, then take all that are available.
        let first_length = data.read_length(offset)?;
        let mut available = &data.get_prefix(offset + 4 + first_length)?[offset..];
        while count > 0
            && let Some((&length, rest)) = available.split_first_chunk()
            && let Some((value, rest)) = rest.split_at_checked(u32::from_le_bytes(length) as usize)
        {
            (available, offset, count) = (rest, offset + 4 + value.len(), count - 1);
            visit(value, offset)?;
        }
    }
    Ok(offset)
}

/// The `DELTA_LENGTH_BYTE_ARRAY` encoding: all lengths, then all contents.
struct DeltaLengthDecoder<'a> {
    lengths: DeltaDecoder<'a>,
    contents: ByteReader<'a>,
}

impl<'a> DeltaLengthDecoder<'a> {
    fn new(bytes: &'a [u8]) -> Result<Self> {
        let lengths = DeltaDecoder::new(bytes)?;
        let contents = ByteReader::new(lengths.find_trailing_bytes()?);
        Ok(Self { lengths, contents })
    }

    #[inline]
    fn read_value(&mut self) -> Result<&'a [u8]> {
        self.contents.read_bytes(self.lengths.read_length()?)
    }
}
