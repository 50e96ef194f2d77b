//! Encodes short lists whose length the reader knows. An empty list takes no bytes.
//!
//! - Integers: the zigzag varint minimum, a bit width, and each value minus the minimum, bit-packed.
//! - Byte strings: their common prefix with a varint length, then the suffix lengths and the suffix
//!   bytes, both as integers.
//! - Values: a varint dictionary size. If it is zero, the values follow. Otherwise the dictionary's
//!   entries follow, and then the bit-packed indices.

use std::collections::HashMap;
use std::hash::Hash;

use lakeseek_types::varint::write_varint;
use smallvec::SmallVec;

use super::MAX_VALUE_BYTES;
use crate::encoding::read_bits;
use crate::error::{Result, decode_error, ensure_valid};
use crate::format::reader::ByteReader;

pub(super) type ByteString = SmallVec<[u8; 48]>;

/// A type whose non-empty lists have an encoding.
pub(super) trait Packable: Clone + Eq + Hash {
    fn write_list(items: &[Self], output: &mut Vec<u8>);

    fn read_list(reader: &mut ByteReader, count: usize) -> Result<Vec<Self>>;
}

impl Packable for i64 {
    fn write_list(items: &[Self], output: &mut Vec<u8>) {
        write_integers(items, output);
    }

    fn read_list(reader: &mut ByteReader, count: usize) -> Result<Vec<Self>> {
        Ok(read_integers(reader, count)?.collect())
    }
}

impl Packable for ByteString {
    fn write_list(items: &[Self], output: &mut Vec<u8>) {
        let count_shared_bytes = |item: &Self| {
            std::iter::zip(item, &items[0])
                .take_while(|(left, right)| left == right)
                .count()
        };
        let prefix_length = items.iter().map(count_shared_bytes).min().unwrap_or(0);
        write_varint(output, prefix_length as u64);
        output.extend_from_slice(&items[0][..prefix_length]);
        let suffixes = || items.iter().map(|item| &item[prefix_length..]);
        write_integers(
            &Vec::from_iter(suffixes().map(|suffix| suffix.len() as i64)),
            output,
        );
        write_integers(
            &Vec::from_iter(suffixes().flatten().map(|&byte| i64::from(byte))),
            output,
        );
    }

    fn read_list(reader: &mut ByteReader, count: usize) -> Result<Vec<Self>> {
        let prefix = reader.read_binary()?;
        let lengths = read_integers(reader, count)?.map(|length| length as usize);
        let suffix_bytes = lengths.clone().fold(0, usize::saturating_add);
        ensure_valid!(
            suffix_bytes.saturating_add(count * prefix.len()) <= MAX_VALUE_BYTES,
            "packed byte strings exceed {MAX_VALUE_BYTES} bytes"
        );
        let mut bytes = read_integers(reader, suffix_bytes)?.map(|byte| byte as u8);
        let read_item = |length| {
            let mut item = Self::from(prefix);
            item.extend(bytes.by_ref().take(length));
            item
        };
        Ok(lengths.map(read_item).collect())
    }
}

/// Uses a dictionary if that is smaller.
pub(super) fn write_values<T: Packable>(values: &[T], output: &mut Vec<u8>) {
    if values.is_empty() {
        return;
    }
    let (mut entries, mut entry_indexes) = (Vec::new(), HashMap::new());
    let find_index = |value| {
        *entry_indexes.entry(value).or_insert_with(|| {
            entries.push(T::clone(value));
            entries.len() as u64 - 1
        })
    };
    let indices: Vec<_> = values.iter().map(find_index).collect();
    let (mut direct, mut indexed) = (vec![0], Vec::new());
    T::write_list(values, &mut direct);
    write_varint(&mut indexed, entries.len() as u64);
    T::write_list(&entries, &mut indexed);
    write_bit_stream(indices, count_bits(entries.len() as u64 - 1), &mut indexed);
    output.extend(std::cmp::min_by_key(direct, indexed, Vec::len));
}

/// Passes each of `count` values to `consume`.
pub(super) fn read_values<T: Packable>(
    reader: &mut ByteReader,
    count: usize,
    mut consume: impl FnMut(&T) -> Result<()>,
) -> Result<()> {
    if count == 0 {
        return Ok(());
    }
    let entry_count = reader.read_count()?;
    if entry_count == 0 {
        return T::read_list(reader, count)?.iter().try_for_each(consume);
    }
    ensure_valid!(
        entry_count <= count,
        "{count} packed values have {entry_count} dictionary entries"
    );
    let entries = T::read_list(reader, entry_count)?;
    read_bit_stream(reader, count, count_bits(entry_count as u64 - 1))?.try_for_each(|index| {
        consume(entries.get(index as usize).ok_or_else(|| {
            decode_error!(
                Corrupt,
                "a packed index exceeds the dictionary's {entry_count} entries"
            )
        })?)
    })
}

pub(super) fn write_integers(values: &[i64], output: &mut Vec<u8>) {
    let Some(&minimum) = values.iter().min() else {
        return;
    };
    let offsets = values.iter().map(|value| value.abs_diff(minimum));
    let bit_width = count_bits(offsets.clone().fold(0, u64::max));
    write_varint(output, (minimum << 1 ^ minimum >> 63) as u64);
    output.push(bit_width as u8);
    write_bit_stream(offsets, bit_width, output);
}

pub(super) fn read_integers<'a>(
    reader: &mut ByteReader<'a>,
    count: usize,
) -> Result<impl Iterator<Item = i64> + Clone + use<'a>> {
    let (minimum, bit_width) = match count {
        0 => (0, 0),
        _ => (reader.read_zigzag()?, reader.read_byte()?),
    };
    ensure_valid!(bit_width <= 64, "packed integers have {bit_width} bits");
    let offsets = read_bit_stream(reader, count, bit_width.into())?;
    Ok(offsets.map(move |offset| minimum.wrapping_add_unsigned(offset)))
}

fn count_bits(max_value: u64) -> usize {
    (u64::BITS - max_value.leading_zeros()) as usize
}

fn write_bit_stream(values: impl IntoIterator<Item = u64>, bit_width: usize, output: &mut Vec<u8>) {
    let (mut pending, mut pending_bits) = (0_u128, 0);
    for value in values {
        pending |= u128::from(value) << pending_bits;
        pending_bits += bit_width;
        output.extend_from_slice(&pending.to_le_bytes()[..pending_bits / 8]);
        pending >>= pending_bits / 8 * 8;
        pending_bits %= 8;
    }
    output.extend((pending_bits > 0).then_some(pending as u8));
}

fn read_bit_stream<'a>(
    reader: &mut ByteReader<'a>,
    count: usize,
    bit_width: usize,
) -> Result<impl Iterator<Item = u64> + Clone + use<'a>> {
    // Includes the bytes after the stream, so that its last values also take whole-word loads.
    let bytes = reader.remaining;
    reader.read_bytes((count * bit_width).div_ceil(8))?;
    Ok((0..count).map(move |index| read_bits(bytes, index * bit_width, bit_width)))
}
