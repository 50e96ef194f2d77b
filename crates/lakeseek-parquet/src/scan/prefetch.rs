//! Reads a known sequence of ranges in large blocks, several at a time.
//!
//! Blocks are fetched by tasks on the current runtime, so that transfers overlap decoding.
//! Dropping the reader aborts them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use tokio_util::task::AbortOnDropHandle;

use super::source::{ByteSource, read_exact};
use crate::error::{ScanError, SourceError, WithPath, decode_error};

const BLOCK_BYTES: u64 = 4 << 20;
/// At 30 ms to the first byte and 80 MB/s per request, six requests deliver 300 MB/s.
const MAX_CONCURRENT_READS: usize = 6;
/// A shorter gap between ranges is read through, which is faster than another request.
const MAX_GAP_BYTES: u64 = 512 << 10;

/// Consecutive bytes of a file.
#[derive(Clone, Default)]
pub struct Block {
    pub offset: u64,
    pub bytes: Bytes,
}

impl Block {
    fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    /// Returns the part of `range` in this block, if the range starts in it.
    fn get_prefix(&self, range: &Range<u64>) -> Option<Bytes> {
        (self.offset..self.end()).contains(&range.start).then(|| {
            let end = range.end.min(self.end());
            self.bytes
                .slice((range.start - self.offset) as usize..(end - self.offset) as usize)
        })
    }
}

pub struct PrefetchReader {
    source: Arc<dyn ByteSource>,
    /// The file's last bytes, which were read with the footer.
    tail: Block,
    planned: VecDeque<Range<u64>>,
    in_flight: VecDeque<AbortOnDropHandle<Result<Block, ScanError>>>,
    loaded: VecDeque<Block>,
}

impl PrefetchReader {
    /// `ranges` must be in the order in which they will be read.
    pub fn new(
        source: Arc<dyn ByteSource>,
        tail: Block,
        ranges: impl Iterator<Item = Range<u64>>,
    ) -> Self {
        // The tail of a small file is the whole file.
        let (planned, loaded) = match tail.offset {
            0 => (VecDeque::new(), VecDeque::from([tail.clone()])),
            _ => (merge_ranges(ranges), VecDeque::new()),
        };
        Self {
            source,
            tail,
            planned,
            in_flight: VecDeque::new(),
            loaded,
        }
    }

    pub fn path(&self) -> &str {
        self.source.path()
    }

    /// Reads a part of a planned range, and releases the blocks planned before its start.
    pub async fn read(&mut self, range: Range<u64>) -> Result<Bytes, ScanError> {
        self.read_range(range, false).await
    }

    /// Like [`Self::read`], for a range that is not read again. The result is a copy that keeps no
    /// block alive, and each block but the last is released, so the range is in memory only once.
    pub async fn take(&mut self, range: Range<u64>) -> Result<Bytes, ScanError> {
        self.read_range(range, true).await
    }

    async fn read_range(
        &mut self,
        range: Range<u64>,
        releases_blocks: bool,
    ) -> Result<Bytes, ScanError> {
        let length = (range.end - range.start) as usize;
        let prefix = loop {
            match self.get_block(0).await?.get_prefix(&range) {
                Some(prefix) if prefix.len() == length && !releases_blocks => return Ok(prefix),
                Some(prefix) => break prefix,
                None => self.loaded.pop_front(),
            };
        };
        let (mut output, mut block_index) = (Vec::with_capacity(length), 0);
        output.put(prefix);
        while output.len() < length {
            match releases_blocks {
                true => drop(self.loaded.pop_front()),
                false => block_index += 1,
            }
            let remaining = range.start + output.len() as u64..range.end;
            match self.get_block(block_index).await?.get_prefix(&remaining) {
                Some(part) => output.put(part),
                None => return self.report_overlap(),
            }
        }
        Ok(output.into())
    }

    /// Returns `loaded[index]`, where `index` is at most `loaded.len()`.
    async fn get_block(&mut self, index: usize) -> Result<&Block, ScanError> {
        if index == self.loaded.len() {
            self.start_reads();
            let Some(task) = self.in_flight.pop_front() else {
                return self.report_overlap();
            };
            let block = task
                .await
                .map_err(SourceError::from)
                .with_path(self.path())??;
            self.loaded.push_back(block);
            self.start_reads();
        }
        Ok(&self.loaded[index])
    }

    fn start_reads(&mut self) {
        while self.in_flight.len() < MAX_CONCURRENT_READS
            && let Some(planned) = self.planned.front_mut()
        {
            let range = planned.start..planned.end.min(planned.start + BLOCK_BYTES);
            planned.start = range.end;
            if planned.is_empty() {
                self.planned.pop_front();
            }
            let (source, cached) = (self.source.clone(), self.tail.get_prefix(&range));
            self.in_flight
                .push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                    let offset = range.start;
                    let bytes = match cached {
                        Some(bytes) => bytes,
                        None => read_exact(source.as_ref(), range).await?,
                    };
                    Ok(Block { offset, bytes })
                })));
        }
    }

    /// Reads leave the plan only if the footer's ranges overlap.
    fn report_overlap<T>(&self) -> Result<T, ScanError> {
        Err(decode_error!(Corrupt, "column chunks overlap")).with_path(self.path())
    }
}

fn merge_ranges(ranges: impl Iterator<Item = Range<u64>>) -> VecDeque<Range<u64>> {
    let mut merged = VecDeque::<Range<u64>>::new();
    for range in ranges {
        match merged.back_mut() {
            Some(last) if (last.end..=last.end + MAX_GAP_BYTES).contains(&range.start) => {
                last.end = range.end
            }
            _ => merged.push_back(range),
        }
    }
    merged
}
