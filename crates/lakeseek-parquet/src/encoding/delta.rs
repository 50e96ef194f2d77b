//! The `DELTA_BINARY_PACKED` encoding.

use std::ops::Range;

use super::read_bits;
use crate::error::{DecodeError, Result, ensure_valid};
use crate::format::reader::ByteReader;

/// Decodes with wrapping 64-bit arithmetic, whose low half is also right for 32-bit columns.
#[derive(Clone)]
pub struct DeltaDecoder<'a> {
    reader: ByteReader<'a>,
    miniblocks_per_block: usize,
    values_per_miniblock: usize,
    /// The number of deltas after the current miniblock.
    pending_count: usize,
    /// The bit widths of the current block's remaining miniblocks.
    pending_bit_widths: ByteReader<'a>,
    min_delta: i64,
    miniblock: &'a [u8],
    bit_width: usize,
    /// The indexes within `miniblock` that have not been consumed.
    unread: Range<usize>,
    last_value: i64,
}

impl<'a> DeltaDecoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let block_size = reader.read_count()?;
        let miniblocks_per_block = reader.read_count()?;
        ensure_valid!(
            block_size > 0 && block_size.is_multiple_of(miniblocks_per_block * 8),
            "a delta block of {block_size} values cannot have {miniblocks_per_block} miniblocks"
        );
        let value_count = reader.read_count()?;
        // The header's first value is presented as a miniblock with one delta of zero.
        Ok(Self {
            last_value: reader.read_zigzag()?,
            reader,
            miniblocks_per_block,
            values_per_miniblock: block_size / miniblocks_per_block,
            pending_count: value_count.saturating_sub(1),
            pending_bit_widths: ByteReader::new(&[]),
            min_delta: 0,
            miniblock: bytes,
            bit_width: 0,
            unread: 0..value_count.min(1),
        })
    }

    #[inline]
    fn start_miniblock(&mut self) -> Result<()> {
        if self.pending_bit_widths.remaining.is_empty() {
            self.min_delta = self.reader.read_zigzag()?;
            self.pending_bit_widths =
                ByteReader::new(self.reader.read_bytes(self.miniblocks_per_block)?);
        }
        let bit_width = usize::from(self.pending_bit_widths.read_byte()?);
        ensure_valid!(bit_width <= 64, "delta bit width {bit_width} exceeds 64");
        let count = self.pending_count.min(self.values_per_miniblock);
        if count == 0 || count * bit_width > self.reader.remaining.len() * 8 {
            return Err(DecodeError::Truncated);
        }
        self.pending_count -= count;
        (self.miniblock, self.bit_width, self.unread) =
            (self.reader.remaining, bit_width, 0..count);
        self.reader
            .skip_up_to(self.values_per_miniblock / 8 * bit_width);
        Ok(())
    }

    /// Passes the next `count` values to `visit`.
    #[inline]
    pub fn read_values(&mut self, mut count: usize, mut visit: impl FnMut(i64)) -> Result<()> {
        while count > 0 {
            if self.unread.is_empty() {
                self.start_miniblock()?;
            }
            let indexes = self.unread.start..self.unread.end.min(self.unread.start + count);
            self.unread.start = indexes.end;
            count -= indexes.len();
            let Self {
                miniblock,
                bit_width,
                min_delta,
                mut last_value,
                ..
            } = *self;
            for index in indexes {
                let delta = min_delta.wrapping_add_unsigned(read_bits(
                    miniblock,
                    index * bit_width,
                    bit_width,
                ));
                last_value = last_value.wrapping_add(delta);
                visit(last_value);
            }
            self.last_value = last_value;
        }
        Ok(())
    }

    /// Reads the next value as a byte length. A negative length exceeds any page.
    #[inline]
    pub fn read_length(&mut self) -> Result<usize> {
        self.read_values(1, drop)?;
        Ok(self.last_value as u32 as usize)
    }

    /// Returns the bytes that follow the encoded values.
    pub fn find_trailing_bytes(&self) -> Result<&'a [u8]> {
        let mut decoder = self.clone();
        while decoder.pending_count > 0 {
            decoder.start_miniblock()?;
        }
        Ok(decoder.reader.remaining)
    }
}
