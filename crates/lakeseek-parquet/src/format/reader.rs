//! A bounds-checked cursor over bytes, and variable-length integers.

use lakeseek_types::varint::decode_zigzag;

use crate::error::{DecodeError, Result, decode_error};

#[derive(Clone)]
pub struct ByteReader<'a> {
    pub remaining: &'a [u8],
}

impl<'a> ByteReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    #[inline(always)]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        let Some((bytes, remaining)) = self.remaining.split_at_checked(length) else {
            return Err(DecodeError::Truncated);
        };
        self.remaining = remaining;
        Ok(bytes)
    }

    #[inline(always)]
    pub fn read_byte(&mut self) -> Result<u8> {
        Ok(self.read_bytes(1)?[0])
    }

    /// Reads an unsigned integer of `length` bytes, at most 4.
    #[inline(always)]
    pub fn read_little_endian(&mut self, length: usize) -> Result<usize> {
        Ok(self
            .read_bytes(length)?
            .iter()
            .rfold(0, |value, &byte| value << 8 | usize::from(byte)))
    }

    /// Advances by `length` bytes, or to the end if fewer remain.
    #[inline]
    pub fn skip_up_to(&mut self, length: usize) {
        self.remaining = self.remaining.get(length..).unwrap_or_default();
    }

    /// Unlike [`lakeseek_types::varint::read_varint`], distinguishes truncated from corrupt input.
    #[inline(always)]
    pub fn read_varint(&mut self) -> Result<u64> {
        let mut value = 0;
        for index in 0..10 {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(make_range_error())
    }

    #[inline(always)]
    pub fn read_zigzag(&mut self) -> Result<i64> {
        Ok(decode_zigzag(self.read_varint()?))
    }

    /// Reads a varint below 2^32, so that products with bit widths cannot overflow.
    #[inline(always)]
    pub fn read_count(&mut self) -> Result<usize> {
        let count = u32::try_from(self.read_varint()?).map_err(|_| make_range_error())?;
        Ok(count as usize)
    }

    /// Reads a zigzag varint that must fit in `T`.
    #[inline(always)]
    pub fn read_integer<T: TryFrom<i64>>(&mut self) -> Result<T> {
        T::try_from(self.read_zigzag()?).map_err(|_| make_range_error())
    }
}

#[cold]
fn make_range_error() -> DecodeError {
    decode_error!(Corrupt, "a variable-length integer is out of range")
}
