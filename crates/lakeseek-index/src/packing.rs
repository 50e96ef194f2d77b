//! Bit-packs a list of integers whose length the reader knows.
//!
//! ```text
//! packed = minimum:difference(0) divisor:varint (bit_width:u8 bits)*
//! ```
//!
//! It holds `(value - minimum) / divisor` in groups of 32, so an outlier widens one group. A divisor
//! of 0 means that all values are equal, and no group follows.

use crate::codec::{Decoder, Encoder};
use crate::error::{IndexError, Result, ensure_valid};

const GROUP_LENGTH: usize = 32;

/// What packing a list takes.
pub(crate) struct Packing {
    minimum: i64,
    divisor: u64,
    pub size_bytes: usize,
}

impl Packing {
    pub fn plan(values: &[i64]) -> Self {
        let minimum = values.iter().copied().min().unwrap_or(0);
        let mut divisor = 0;
        for value in values {
            divisor = compute_gcd(value.abs_diff(minimum), divisor);
            if divisor == 1 {
                break;
            }
        }
        let mut packing = Self {
            minimum,
            divisor,
            size_bytes: 0,
        };
        if divisor > 0 {
            let measure = |group: &[i64]| 1 + (group.len() * packing.count_bits(group)).div_ceil(8);
            packing.size_bytes = values.chunks(GROUP_LENGTH).map(measure).sum();
        }
        packing
    }

    fn count_bits(&self, group: &[i64]) -> usize {
        let maximum = group.iter().copied().max().unwrap_or(self.minimum);
        (u64::BITS - (maximum.abs_diff(self.minimum) / self.divisor).leading_zeros()) as usize
    }

    pub fn write(&self, values: &[i64], output: &mut Vec<u8>) {
        output.write_difference(self.minimum as u64, 0);
        output.write_varint(self.divisor);
        if self.divisor == 0 {
            return;
        }
        for group in values.chunks(GROUP_LENGTH) {
            let bit_width = self.count_bits(group);
            output.push(bit_width as u8);
            let (mut pending, mut pending_bits) = (0_u128, 0);
            for value in group {
                let mut offset = value.abs_diff(self.minimum);
                if self.divisor > 1 {
                    offset /= self.divisor;
                }
                pending |= u128::from(offset) << pending_bits;
                pending_bits += bit_width;
                if pending_bits >= 64 {
                    output.extend_from_slice(&(pending as u64).to_le_bytes());
                    (pending, pending_bits) = (pending >> 64, pending_bits - 64);
                }
            }
            output.extend_from_slice(&pending.to_le_bytes()[..pending_bits.div_ceil(8)]);
        }
    }
}

fn compute_gcd(mut left: u64, mut right: u64) -> u64 {
    while right != 0 {
        (left, right) = (right, left % right);
    }
    left
}

/// Appends `count` integers to `values`.
pub(crate) fn read_packed(input: &mut Decoder, count: usize, values: &mut Vec<i64>) -> Result<()> {
    let (minimum, divisor) = (input.read_difference(0)? as i64, input.read_varint()?);
    let start = values.len();
    values.resize(start + count, minimum);
    if divisor == 0 {
        return Ok(());
    }
    // The padding lets every value be loaded as a whole word.
    let mut padded = [0; GROUP_LENGTH * 8 + 16];
    for group in values[start..].chunks_mut(GROUP_LENGTH) {
        let bit_width = usize::from(input.read_u8()?);
        ensure_valid(bit_width <= 64, "bit width exceeds 64")?;
        let (bits, rest) = input
            .0
            .split_at_checked((group.len() * bit_width).div_ceil(8))
            .ok_or(IndexError::Corrupt("truncated integers"))?;
        padded[..bits.len()].copy_from_slice(bits);
        input.0 = rest;
        let mask = ((1_u128 << bit_width) - 1) as u64;
        for (index, value) in group.iter_mut().enumerate() {
            let first_bit = index * bit_width;
            let word = padded[first_bit / 8 % 256..].first_chunk();
            let word = u128::from_le_bytes(*word.expect("the buffer is padded"));
            let offset = (word >> (first_bit % 8)) as u64 & mask;
            *value = minimum.wrapping_add_unsigned(offset.wrapping_mul(divisor));
        }
    }
    Ok(())
}
