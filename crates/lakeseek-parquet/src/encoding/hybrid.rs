//! The hybrid of run-length encoding and bit packing, used for levels and dictionary indices.

use std::ops::Range;

use arrow::util::bit_chunk_iterator::UnalignedBitChunk;
use lakeseek_types::varint::write_varint;

use super::{iterate_steps, read_bits};
use crate::error::{Result, ensure_valid};
use crate::format::reader::ByteReader;

/// The most values allocated ahead of decoding, since a corrupt page can state any count.
const MAX_STEP_VALUES: usize = 4096;
const FILL_GROUP_VALUES: usize = 32;

#[derive(Clone, Copy)]
enum Run<'a> {
    Repeated(u32),
    Packed(&'a [u8]),
}

pub struct HybridDecoder<'a> {
    reader: ByteReader<'a>,
    bit_width: usize,
    run: Run<'a>,
    /// The indexes within `run` that have not been consumed.
    unread: Range<usize>,
}

impl<'a> HybridDecoder<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], bit_width: usize) -> Result<Self> {
        ensure_valid!(bit_width <= 32, "bit width {bit_width} exceeds 32");
        Ok(Self {
            reader: ByteReader::new(bytes),
            bit_width,
            run: Run::Repeated(0),
            unread: 0..0,
        })
    }

    #[inline(always)]
    fn start_run(&mut self) -> Result<()> {
        let header = self.reader.read_count()?;
        let count = header >> 1;
        if header & 1 == 0 {
            self.run =
                Run::Repeated(self.reader.read_little_endian(self.bit_width.div_ceil(8))? as u32);
            self.unread = 0..count;
            return Ok(());
        }
        let (bytes, length) = (self.reader.remaining, count * self.bit_width);
        // Some writers omit the padding of the last group of eight values.
        let value_count = if length <= bytes.len() {
            count * 8
        } else {
            bytes.len() * 8 / self.bit_width
        };
        self.reader.skip_up_to(length);
        (self.run, self.unread) = (Run::Packed(bytes), 0..value_count);
        Ok(())
    }

    /// Returns the value count and the byte length of the first run.
    #[inline]
    pub fn measure_run(mut self) -> Result<(usize, usize)> {
        let length = self.reader.remaining.len();
        self.start_run()?;
        Ok((self.unread.len(), length - self.reader.remaining.len()))
    }

    /// Consumes `count` values, passing each run and the indexes consumed from it to `visit`.
    #[inline(always)]
    fn consume(
        &mut self,
        mut count: usize,
        mut visit: impl FnMut(Run<'a>, Range<usize>),
    ) -> Result<()> {
        while count > 0 {
            if self.unread.is_empty() {
                self.start_run()?;
            }
            let indexes = self.unread.start..self.unread.end.min(self.unread.start + count);
            self.unread.start = indexes.end;
            count -= indexes.len();
            visit(self.run, indexes);
        }
        Ok(())
    }

    /// Consumes `count` values and returns how many of them equal `expected`.
    #[inline]
    pub fn count_equal(&mut self, count: usize, expected: u32) -> Result<usize> {
        let (bit_width, mut equal_count) = (self.bit_width, 0);
        self.consume(count, |run, indexes| {
            equal_count += match run {
                Run::Repeated(value) => usize::from(value == expected) * indexes.len(),
                Run::Packed(bytes) if (bit_width, expected) == (1, 1) => {
                    UnalignedBitChunk::new(bytes, indexes.start, indexes.len()).count_ones()
                }
                Run::Packed(bytes) => indexes
                    .filter(|&index| {
                        read_bits(bytes, index * bit_width, bit_width) as u32 == expected
                    })
                    .count(),
            }
        })?;
        Ok(equal_count)
    }

    /// Consumes `count` values, and passes `visit` each value with how often it repeats.
    #[inline]
    pub fn visit_runs(&mut self, count: usize, mut visit: impl FnMut(u32, usize)) -> Result<()> {
        let bit_width = self.bit_width;
        self.consume(count, |run, indexes| match run {
            Run::Repeated(_) if indexes.is_empty() => {}
            Run::Repeated(value) => visit(value, indexes.len()),
            Run::Packed(bytes) => indexes
                .for_each(|index| visit(read_bits(bytes, index * bit_width, bit_width) as u32, 1)),
        })
    }

    /// Consumes `count` values and returns the lowest and the highest, or `(u32::MAX, 0)` for none.
    pub fn find_bounds(&mut self, count: usize) -> Result<(u32, u32)> {
        let (bit_width, mut min, mut max) = (self.bit_width, u32::MAX, 0);
        let mask = (1_u64 << bit_width) - 1;
        self.consume(count, |run, mut indexes| {
            let mut add_value = |value: u32| (min, max) = (min.min(value), max.max(value));
            match run {
                Run::Repeated(value) => indexes.take(1).for_each(|_| add_value(value)),
                Run::Packed(bytes) => {
                    // One load holds two values of up to 28 bits.
                    while indexes.len() >= 2 && bit_width <= 28 {
                        let word = read_bits(bytes, indexes.start * bit_width, 2 * bit_width);
                        add_value((word & mask) as u32);
                        add_value((word >> bit_width) as u32);
                        indexes.start += 2;
                    }
                    indexes.for_each(|index| {
                        add_value(read_bits(bytes, index * bit_width, bit_width) as u32)
                    });
                }
            }
        })?;
        Ok((min, max))
    }

    /// Appends the next `count` values to `output`.
    #[inline]
    pub fn read_values<T: Copy>(
        &mut self,
        mut count: usize,
        output: &mut Vec<T>,
        convert: impl Fn(u32) -> T,
    ) -> Result<()> {
        let bit_width = self.bit_width;
        while count > 0 {
            let (mut offset, step_count) = (output.len(), count.min(MAX_STEP_VALUES));
            output.resize(offset + step_count + FILL_GROUP_VALUES, convert(0));
            let slots = output.as_mut_slice();
            self.consume(step_count, |run, indexes| {
                let run_length = indexes.len();
                write_run(run, bit_width, indexes, &mut slots[offset..], &convert);
                offset += run_length;
            })?;
            output.truncate(offset);
            count -= step_count;
        }
        Ok(())
    }

    /// Appends the values at `ranges` to `output`. Skipping costs one step per run.
    #[inline]
    pub fn read_ranges<T: Copy>(
        mut self,
        ranges: &[Range<usize>],
        output: &mut Vec<T>,
        convert: impl Fn(u32) -> T,
    ) -> Result<()> {
        for (skip_count, read_count) in iterate_steps(ranges) {
            self.consume(skip_count, |_, _| {})?;
            self.read_values(read_count, output, &convert)?;
        }
        Ok(())
    }
}

/// Writes the values at `indexes` in whole groups, because runs are short and a loop per value
/// ends in a mispredicted branch. `output` has [`FILL_GROUP_VALUES`] slots to spare.
#[inline(always)]
fn write_run<T: Copy>(
    run: Run,
    bit_width: usize,
    indexes: Range<usize>,
    output: &mut [T],
    convert: impl Fn(u32) -> T,
) {
    match run {
        Run::Repeated(value) => {
            let groups = &mut output.as_chunks_mut().0[..indexes.len().div_ceil(FILL_GROUP_VALUES)];
            groups.fill([convert(value); FILL_GROUP_VALUES]);
        }
        Run::Packed(bytes) if bit_width <= 7 => {
            unpack_groups::<8, T>(bytes, bit_width, indexes, output, convert)
        }
        Run::Packed(bytes) if bit_width <= 14 => {
            unpack_groups::<4, T>(bytes, bit_width, indexes, output, convert)
        }
        Run::Packed(bytes) => unpack_groups::<1, T>(bytes, bit_width, indexes, output, convert),
    }
}

/// Unpacks `GROUP_SIZE` values from each 64-bit load.
#[inline(always)]
fn unpack_groups<const GROUP_SIZE: usize, T>(
    bytes: &[u8],
    bit_width: usize,
    indexes: Range<usize>,
    output: &mut [T],
    convert: impl Fn(u32) -> T,
) {
    let groups = &mut output.as_chunks_mut::<GROUP_SIZE>().0[..indexes.len().div_ceil(GROUP_SIZE)];
    let (mask, mut bit_offset) = ((1 << bit_width) - 1, indexes.start * bit_width);
    for group in groups {
        let mut word = read_bits(bytes, bit_offset, GROUP_SIZE * bit_width);
        bit_offset += GROUP_SIZE * bit_width;
        for slot in group {
            *slot = convert((word & mask) as u32);
            word >>= bit_width;
        }
    }
}

/// Appends `levels` as repeated runs, which are the same for all bit widths from 1 to 8.
pub fn encode_levels(levels: &[u8], output: &mut Vec<u8>) {
    for run in levels.chunk_by(u8::eq) {
        write_varint(output, (run.len() as u64) << 1);
        output.push(run[0]);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn bounds_are_those_of_the_decoded_values(
            bit_width in 1..=32_usize,
            packed in vec(any::<u8>(), 128),
            counts in vec(0..12_usize, 3),
        ) {
            // Five repetitions of 1, then four groups of eight packed values.
            let bytes = [&[10, 1][..], &vec![0; (bit_width - 1) / 8], &[9], &packed].concat();
            let open_decoder = || HybridDecoder::new(&bytes, bit_width).unwrap();
            let (mut decoder, mut reference) = (open_decoder(), open_decoder());
            for count in counts {
                let mut values = Vec::new();
                reference.read_values(count, &mut values, |value| value).unwrap();
                let add_value = |(min, max): (u32, u32), value| (min.min(value), max.max(value));
                let expected = values.into_iter().fold((u32::MAX, 0), add_value);
                prop_assert_eq!(decoder.find_bounds(count).unwrap(), expected);
            }
        }
    }
}
