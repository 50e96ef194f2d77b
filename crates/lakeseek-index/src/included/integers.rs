//! Encodes a list of integers whose length the reader knows, in the smallest of three forms.
//!
//! ```text
//! integers = 0 packed                                   the values
//!          | 1 first:difference(0) packed               the differences of successive values
//!          | 2 count:varint integers packed             a sorted dictionary, and indexes into it
//! ```
//!
//! `packed` is described in `packing`. An empty list takes no bytes.

use crate::codec::{Decoder, Encoder};
use crate::error::{IndexError, Result, ensure_valid};
use crate::packing::{Packing, read_packed};

const PLAIN: u8 = 0;
const DIFFERENCES: u8 = 1;
const DICTIONARY: u8 = 2;
/// Values of fewer bits gain too little from a dictionary to be worth sorting.
const MIN_DICTIONARY_BITS: usize = 12;

pub(super) fn write_integers(values: &[i64], output: &mut Vec<u8>) {
    write_smallest(values, true, output);
}

fn write_smallest(values: &[i64], allows_dictionary: bool, output: &mut Vec<u8>) {
    let Some(&first) = values.first() else {
        return;
    };
    let plain = Packing::plan(values);
    let differences = Vec::from_iter(values.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])));
    let differenced = Packing::plan(&differences);
    let start = output.len();
    if differenced.size_bytes + size_of::<i64>() < plain.size_bytes {
        output.push(DIFFERENCES);
        output.write_difference(first as u64, 0);
        differenced.write(&differences, output);
    } else {
        output.push(PLAIN);
        plain.write(values, output);
    }
    let end = output.len();
    if !allows_dictionary || (end - start) * 8 < MIN_DICTIONARY_BITS * values.len() {
        return;
    }
    let mut entries = values.to_vec();
    entries.sort_unstable();
    entries.dedup();
    if entries.len() > values.len() * 7 / 8 {
        return;
    }
    let find_index = |value: &i64| entries.partition_point(|entry| entry < value) as i64;
    let indexes = Vec::from_iter(values.iter().map(find_index));
    output.push(DICTIONARY);
    output.write_varint(entries.len() as u64);
    write_smallest(&entries, false, output);
    Packing::plan(&indexes).write(&indexes, output);
    if output.len() - end < end - start {
        output.drain(start..end);
    } else {
        output.truncate(end);
    }
}

/// Replaces the content of `values` by `count` integers.
pub(super) fn read_integers(
    input: &mut Decoder,
    count: usize,
    values: &mut Vec<i64>,
) -> Result<()> {
    values.clear();
    if count == 0 {
        return Ok(());
    }
    match input.read_u8()? {
        PLAIN => read_packed(input, count, values)?,
        DIFFERENCES => {
            values.push(input.read_difference(0)? as i64);
            read_packed(input, count - 1, values)?;
            let mut sum = 0_i64;
            for value in values {
                sum = sum.wrapping_add(*value);
                *value = sum;
            }
        }
        DICTIONARY => {
            let (entry_count, mut entries) = (input.read_varint()? as usize, Vec::new());
            ensure_valid(entry_count < count, "oversized dictionary")?;
            read_integers(input, entry_count, &mut entries)?;
            read_packed(input, count, values)?;
            for value in values {
                *value = *entries
                    .get(*value as usize)
                    .ok_or(IndexError::Corrupt("dictionary index out of range"))?;
            }
        }
        _ => return Err(IndexError::Corrupt("unknown integer encoding")),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn integers_round_trip(
            pool in vec(any::<i64>(), 1..200),
            choices in vec(any::<prop::sample::Index>(), 0..200),
            shift in 0..64_u32,
            factor in prop_oneof![Just(1_i64), 0..2_000_i64],
            is_sorted: bool,
        ) {
            let choose = |index: &prop::sample::Index| (index.get(&pool) >> shift).wrapping_mul(factor);
            let mut expected = Vec::from_iter(choices.iter().map(choose));
            if is_sorted {
                expected.sort_unstable();
            }
            let (mut bytes, mut actual) = (Vec::new(), vec![7]);
            write_integers(&expected, &mut bytes);
            let mut input = Decoder(&bytes);
            read_integers(&mut input, expected.len(), &mut actual).unwrap();
            prop_assert!(input.is_empty());
            prop_assert_eq!(actual, expected);
        }
    }
}
