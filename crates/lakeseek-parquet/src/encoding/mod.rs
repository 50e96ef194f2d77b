//! Decoders for Parquet's level and value encodings that materialize only selected values.

mod binary;
mod delta;
pub mod hybrid;
pub mod levels;
mod primitive;
pub mod values;

use std::ops::Range;

pub use binary::BinaryValues;

/// Ascending disjoint ranges of the levels or values in one page.
pub type IndexRanges = smallvec::SmallVec<[Range<usize>; 4]>;

/// Appends `range`, merging it with an adjacent predecessor.
#[inline]
pub fn push_range(ranges: &mut IndexRanges, range: Range<usize>) {
    match ranges.last_mut() {
        _ if range.is_empty() => {}
        Some(last) if last.end == range.start => last.end = range.end,
        _ => ranges.push(range),
    }
}

/// Converts ascending ranges to pairs of a count to skip and a count to read.
#[inline]
fn iterate_steps(ranges: &[Range<usize>]) -> impl Iterator<Item = (usize, usize)> {
    let mut end = 0;
    ranges.iter().map(move |range| {
        (
            range.start - std::mem::replace(&mut end, range.end),
            range.len(),
        )
    })
}

/// Returns value `index` of a little-endian bit-packed array. Bits past `bytes` are zero.
#[inline(always)]
fn unpack_value(bytes: &[u8], bit_width: usize, index: usize) -> u64 {
    let (offset, shift) = (index * bit_width / 8, index * bit_width % 8);
    match bytes.get(offset..offset + 8).and_then(<[u8]>::first_chunk) {
        Some(&word) if bit_width <= 56 => {
            (u64::from_le_bytes(word) >> shift) & ((1 << bit_width) - 1)
        }
        _ => unpack_padded(bytes.get(offset..).unwrap_or_default(), bit_width, shift),
    }
}

#[cold]
fn unpack_padded(bytes: &[u8], bit_width: usize, shift: usize) -> u64 {
    let word = bytes
        .iter()
        .take(9)
        .rfold(0, |word, &byte| word << 8 | u128::from(byte));
    ((word >> shift) & ((1 << bit_width) - 1)) as u64
}
