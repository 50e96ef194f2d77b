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

/// The initial capacity per value.
const TYPICAL_VALUE_BYTES: usize = 24;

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
            data: Vec::with_capacity(capacity * TYPICAL_VALUE_BYTES),
            fixed_length,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.offsets
            .windows(2)
            .map(|bounds| &self.data[bounds[0] as usize..bounds[1] as usize])
    }

    #[inline(always)]
    fn push(&mut self, value: &[u8]) -> Result<()> {
        let Ok(end) = i32::try_from(self.data.len() + value.len()) else {
            return Err(decode_error!(
                Unsupported,
                "more than 2 GiB of values in one column of a batch"
            ));
        };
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
            (Encoding::PLAIN, Some(length)) => ranges
                .iter()
                .try_for_each(|range| self.gather_fixed(data, length, range.end, range.clone())),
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
        mut indices: impl Iterator<Item = usize>,
    ) -> Result<()> {
        let bytes = data.get_prefix(used_count * length)?;
        indices.try_for_each(|index| self.push(&bytes[index * length..][..length]))
    }

    /// Appends the dictionary entries at `indices`, which are all below `used_count`.
    /// `entry_offsets` holds the entry boundaries that earlier calls found in `data`.
    pub(super) fn gather_entries(
        &mut self,
        data: &mut PageData,
        entry_offsets: &mut Vec<u32>,
        used_count: usize,
        mut indices: impl Iterator<Item = usize>,
    ) -> Result<()> {
        if let Some(length) = self.fixed_length {
            return self.gather_fixed(data, length, used_count, indices);
        }
        if entry_offsets.is_empty() {
            entry_offsets.push(0);
        }
        let known_count = entry_offsets.len() - 1;
        let offset = entry_offsets[known_count] as usize;
        let end = walk_plain_values(
            data,
            offset,
            used_count.saturating_sub(known_count),
            |_, end| {
                entry_offsets.push(end as u32);
                Ok(())
            },
        )?;
        let bytes = data.get_prefix(end)?;
        indices.try_for_each(|index| {
            self.push(&bytes[entry_offsets[index] as usize + 4..entry_offsets[index + 1] as usize])
        })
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
