//! Primitive encodings: LEB128 varints, zigzag differences and length-prefixed bytes.

use std::num::NonZeroU64;
use std::ops::Range;

use lakeseek_types::varint::{encode_zigzag, read_varint, write_varint};

use crate::error::{IndexError, Result, ensure_valid};

const TRUNCATED: &str = "truncated record";
const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;
/// The value bits of an 8-byte varint.
const WORD_PAYLOAD_BITS: u32 = 56;

/// Moves each 7 bits of a 56-bit `value` into a byte.
#[inline(always)]
fn spread_payload(value: u64) -> u64 {
    let halves = value & 0x0fff_ffff | (value & 0x00ff_ffff_f000_0000) << 4;
    let quarters = halves & 0x0000_3fff_0000_3fff | (halves & 0x0fff_c000_0fff_c000) << 2;
    quarters & 0x007f_007f_007f_007f | (quarters & 0x3f80_3f80_3f80_3f80) << 1
}

/// The inverse of `spread_payload`. It ignores continuation bits.
#[inline(always)]
fn gather_payload(word: u64) -> u64 {
    let quarters = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let halves = quarters & 0x0000_3fff_0000_3fff | (quarters & 0x3fff_0000_3fff_0000) >> 2;
    halves & 0x0fff_ffff | (halves & 0x0fff_ffff_0000_0000) >> 4
}

/// Maps a wrapping difference to a small number if its magnitude is small.
#[inline(always)]
pub(crate) fn encode_difference(value: u64, base: u64) -> u64 {
    encode_zigzag(value.wrapping_sub(base) as i64)
}

#[inline(always)]
pub(crate) fn decode_difference(encoded: u64, base: u64) -> u64 {
    base.wrapping_add((encoded >> 1) ^ (encoded & 1).wrapping_neg())
}

/// Returns the range that `subslice` occupies in `buffer`, which must contain it.
#[inline(always)]
pub(crate) fn find_subslice_range(buffer: &[u8], subslice: &[u8]) -> Range<usize> {
    let start = subslice.as_ptr().addr() - buffer.as_ptr().addr();
    start..start + subslice.len()
}

pub(crate) trait Encoder {
    fn write_varint(&mut self, value: u64);
    /// Writes the 65-bit number `value << 1 | flag` as a varint.
    fn write_flagged(&mut self, value: u64, flag: bool);
    fn write_difference(&mut self, value: u64, base: u64);
    fn write_u32(&mut self, value: u32);
    fn write_bytes(&mut self, bytes: &[u8]);
    /// Appends `source[range]`, without a call of `memcpy` if it is short.
    fn copy_range(&mut self, source: &[u8], range: Range<usize>);
}

impl Encoder for Vec<u8> {
    #[inline(always)]
    fn write_varint(&mut self, value: u64) {
        if value >> WORD_PAYLOAD_BITS != 0 {
            return write_varint(self, value);
        }
        let length = (value | 1).ilog2() as usize / 7 + 1;
        let word = spread_payload(value) | CONTINUATION_BITS >> 8 >> (64 - 8 * length);
        let end = self.len() + length;
        self.extend_from_slice(&word.to_le_bytes());
        self.truncate(end);
    }

    #[inline(always)]
    fn write_flagged(&mut self, value: u64, flag: bool) {
        if value >> 63 == 0 {
            return self.write_varint(value << 1 | u64::from(flag));
        }
        self.push((value as u8) << 1 | u8::from(flag) | 0x80);
        write_varint(self, value >> 6);
    }

    #[inline(always)]
    fn write_difference(&mut self, value: u64, base: u64) {
        self.write_varint(encode_difference(value, base));
    }

    #[inline(always)]
    fn write_u32(&mut self, value: u32) {
        self.extend_from_slice(&value.to_le_bytes());
    }

    #[inline(always)]
    fn write_bytes(&mut self, bytes: &[u8]) {
        write_varint(self, bytes.len() as u64);
        self.extend_from_slice(bytes);
    }

    #[inline(always)]
    fn copy_range(&mut self, source: &[u8], range: Range<usize>) {
        let end = self.len() + range.len();
        match source[range.start..].first_chunk::<64>() {
            Some(chunk) if range.len() <= chunk.len() => self.extend_from_slice(chunk),
            _ => return self.extend_from_slice(&source[range]),
        }
        self.truncate(end);
    }
}

/// A cursor over the bytes that remain to be decoded.
pub(crate) struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline(always)]
    fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let Some((array, rest)) = self.0.split_first_chunk() else {
            return Err(IndexError::Corrupt(TRUNCATED));
        };
        self.0 = rest;
        Ok(*array)
    }

    #[inline(always)]
    pub fn read_u8(&mut self) -> Result<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    #[inline(always)]
    pub fn read_u32(&mut self) -> Result<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    pub fn read_u64(&mut self) -> Result<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    #[inline(always)]
    pub fn read_varint(&mut self) -> Result<u64> {
        match self.read_short_varint() {
            Some(value) => Ok(value),
            None => self.read_varint_bytewise(),
        }
    }

    /// Decodes a varint within the next 8 bytes without a branch on its length.
    #[inline(always)]
    fn read_short_varint(&mut self) -> Option<u64> {
        let word = u64::from_le_bytes(*self.0.first_chunk()?);
        let final_bits = NonZeroU64::new(!word & CONTINUATION_BITS)?;
        self.0 = &self.0[final_bits.trailing_zeros() as usize / 8 + 1..];
        Some(gather_payload(
            word & (final_bits.get() ^ (final_bits.get() - 1)),
        ))
    }

    #[inline(always)]
    fn read_varint_bytewise(&mut self) -> Result<u64> {
        match read_varint(&mut self.0) {
            Some(value) => Ok(value),
            None => Err(IndexError::Corrupt("unterminated varint")),
        }
    }

    #[inline(always)]
    pub fn read_varint_u32(&mut self) -> Result<u32> {
        u32::try_from(self.read_varint()?)
            .map_err(|_| IndexError::Corrupt("varint exceeds 32 bits"))
    }

    #[inline(always)]
    pub fn read_flagged(&mut self) -> Result<(u64, bool)> {
        if let Some(value) = self.read_short_varint() {
            return Ok((value >> 1, value & 1 == 1));
        }
        let first_byte = self.read_u8()?;
        let high_bits = if first_byte < 0x80 {
            0
        } else {
            self.read_varint_bytewise()?
        };
        Ok((
            high_bits << 6 | u64::from(first_byte >> 1 & 0x3f),
            first_byte & 1 == 1,
        ))
    }

    #[inline(always)]
    pub fn read_difference(&mut self, base: u64) -> Result<u64> {
        Ok(decode_difference(self.read_varint()?, base))
    }

    /// Reads the length of a list whose items take at least one byte each.
    #[inline(always)]
    pub fn read_length(&mut self) -> Result<usize> {
        let length = self.read_varint_bytewise()?;
        ensure_valid(length <= self.0.len() as u64, TRUNCATED)?;
        Ok(length as usize)
    }

    #[inline(always)]
    pub fn read_bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.read_length()?;
        let (bytes, rest) = self.0.split_at(length);
        self.0 = rest;
        Ok(bytes)
    }

    /// Copies the bytes, so that a cached value does not retain its whole block.
    pub fn read_owned_bytes(&mut self) -> Result<bytes::Bytes> {
        self.read_bytes().map(bytes::Bytes::copy_from_slice)
    }

    pub fn read_list<T>(
        &mut self,
        mut read_item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let length = self.read_length()?;
        let mut items = Vec::with_capacity(length);
        for _ in 0..length {
            items.push(read_item(self)?);
        }
        Ok(items)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn primitives_round_trip(value: u64, shift in 0..64_u32, base: u64, flag: bool) {
            let value = value >> shift;
            let mut buffer = Vec::new();
            buffer.write_varint(value);
            buffer.write_flagged(value, flag);
            buffer.write_difference(value, base);
            assert_eq!(read_varint(&mut &buffer[..]), Some(value));
            let mut decoder = Decoder(&buffer);
            assert_eq!(decoder.read_varint().unwrap(), value);
            assert_eq!(decoder.read_flagged().unwrap(), (value, flag));
            assert_eq!(decoder.read_difference(base).unwrap(), value);
            assert!(decoder.is_empty());
        }
    }
}
