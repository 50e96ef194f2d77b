//! Primitive encodings: LEB128 varints, zigzag differences and length-prefixed bytes.

use lakeseek_types::varint::{read_varint, write_varint};

use crate::error::{IndexError, Result, ensure_valid};

const TRUNCATED: &str = "truncated record";

/// Maps a wrapping difference to a small number if its magnitude is small.
#[inline]
pub(crate) fn encode_difference(value: u64, base: u64) -> u64 {
    let difference = value.wrapping_sub(base) as i64;
    ((difference << 1) ^ (difference >> 63)) as u64
}

#[inline]
pub(crate) fn decode_difference(encoded: u64, base: u64) -> u64 {
    base.wrapping_add((encoded >> 1) ^ (encoded & 1).wrapping_neg())
}

/// Returns the range that `subslice` occupies in `buffer`, which must contain it.
#[inline]
pub(crate) fn find_subslice_range(buffer: &[u8], subslice: &[u8]) -> std::ops::Range<usize> {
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
}

impl Encoder for Vec<u8> {
    #[inline]
    fn write_varint(&mut self, value: u64) {
        write_varint(self, value);
    }

    #[inline]
    fn write_flagged(&mut self, value: u64, flag: bool) {
        let first_byte = (value as u8 & 0x3f) << 1 | u8::from(flag);
        if value < 0x40 {
            self.push(first_byte);
        } else {
            self.push(first_byte | 0x80);
            self.write_varint(value >> 6);
        }
    }

    #[inline]
    fn write_difference(&mut self, value: u64, base: u64) {
        self.write_varint(encode_difference(value, base));
    }

    #[inline]
    fn write_u32(&mut self, value: u32) {
        self.extend_from_slice(&value.to_le_bytes());
    }

    #[inline]
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.write_varint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }
}

/// A cursor over the bytes that remain to be decoded.
pub(crate) struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let Some((array, rest)) = self.0.split_first_chunk() else {
            return Err(IndexError::Corrupt(TRUNCATED));
        };
        self.0 = rest;
        Ok(*array)
    }

    #[inline]
    pub fn read_u8(&mut self) -> Result<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn read_u32(&mut self) -> Result<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    #[inline]
    pub fn read_varint(&mut self) -> Result<u64> {
        match read_varint(&mut self.0) {
            Some(value) => Ok(value),
            None => Err(IndexError::Corrupt("unterminated varint")),
        }
    }

    #[inline]
    pub fn read_varint_u32(&mut self) -> Result<u32> {
        u32::try_from(self.read_varint()?)
            .map_err(|_| IndexError::Corrupt("varint exceeds 32 bits"))
    }

    #[inline]
    pub fn read_flagged(&mut self) -> Result<(u64, bool)> {
        let first_byte = self.read_u8()?;
        let high_bits = if first_byte < 0x80 {
            0
        } else {
            self.read_varint()?
        };
        Ok((
            high_bits << 6 | u64::from(first_byte >> 1 & 0x3f),
            first_byte & 1 == 1,
        ))
    }

    #[inline]
    pub fn read_difference(&mut self, base: u64) -> Result<u64> {
        Ok(decode_difference(self.read_varint()?, base))
    }

    /// Reads the length of a list whose items take at least one byte each.
    #[inline]
    pub fn read_length(&mut self) -> Result<usize> {
        let length = self.read_varint()?;
        ensure_valid(length <= self.0.len() as u64, TRUNCATED)?;
        Ok(length as usize)
    }

    #[inline]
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
            let mut decoder = Decoder(&buffer);
            assert_eq!(decoder.read_varint().unwrap(), value);
            assert_eq!(decoder.read_flagged().unwrap(), (value, flag));
            assert_eq!(decoder.read_difference(base).unwrap(), value);
            assert!(decoder.is_empty());
        }
    }
}
