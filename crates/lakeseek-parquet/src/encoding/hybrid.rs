//! The hybrid of run-length encoding and bit packing, used for levels and dictionary indices.

use std::ops::Range;

use arrow::util::bit_chunk_iterator::UnalignedBitChunk;

use super::{iterate_steps, unpack_value};
use crate::error::{Result, ensure_valid};
use crate::format::reader::{ByteReader, write_varint};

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
            let bytes = self.reader.read_bytes(self.bit_width.div_ceil(8))?;
            self.run = Run::Repeated(
                bytes
                    .iter()
                    .rfold(0, |value, &byte| value << 8 | u32::from(byte)),
            );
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
                    .filter(|&index| unpack_value(bytes, bit_width, index) as u32 == expected)
                    .count(),
            }
        })?;
        Ok(equal_count)
    }

    /// Appends the next `count` values to `output`.
    #[inline]
    pub fn read_values<T: Copy>(
        &mut self,
        count: usize,
        output: &mut Vec<T>,
        convert: impl Fn(u32) -> T,
    ) -> Result<()> {
        let bit_width = self.bit_width;
        self.consume(count, |run, indexes| match run {
            Run::Repeated(value) => output.resize(output.len() + indexes.len(), convert(value)),
            Run::Packed(bytes) => output
                .extend(indexes.map(|index| convert(unpack_value(bytes, bit_width, index) as u32))),
        })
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

/// Appends `levels` as repeated runs, which are the same for all bit widths from 1 to 8.
pub fn encode_levels(levels: &[u8], output: &mut Vec<u8>) {
    for run in levels.chunk_by(u8::eq) {
        write_varint(output, (run.len() as u64) << 1);
        output.push(run[0]);
    }
}
