//! Random access to the bytes of a segment.

use std::fs::File;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;

use crate::error::{IndexError, Result, ensure_valid};

/// The bytes of one segment. The reader verifies everything that a source returns.
pub trait SegmentSource: Send + Sync {
    /// Returns the bytes of `range`, which lies within the segment's size.
    fn read_range(&self, range: Range<u64>) -> Result<Bytes>;

    /// Like `read_range`, but may return `IndexError::NotFetched` instead of waiting for a disk.
    fn read_range_nonblocking(&self, range: Range<u64>) -> Result<Bytes> {
        self.read_range(range)
    }

    /// Starts reading `range` into the page cache, if the source has one.
    fn prefetch_range(&self, _range: Range<u64>) {}
}

/// Makes every read of a source a non-blocking one.
pub(crate) struct NonblockingSource(pub Arc<dyn SegmentSource>);

impl SegmentSource for NonblockingSource {
    fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        self.0.read_range_nonblocking(range)
    }

    fn prefetch_range(&self, range: Range<u64>) {
        self.0.prefetch_range(range);
    }
}

impl SegmentSource for Bytes {
    fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        ensure_valid(range.end <= self.len() as u64, "truncated object")?;
        Ok(self.slice(range.start as usize..range.end as usize))
    }
}

impl SegmentSource for File {
    fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        let mut buffer = vec![0; (range.end - range.start) as usize];
        match self.read_exact_at(&mut buffer, range.start) {
            Ok(()) => Ok(buffer.into()),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                Err(IndexError::Corrupt("truncated file"))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// A miss starts the disk read, so the misses of one probe overlap.
    #[cfg(target_os = "linux")]
    fn read_range_nonblocking(&self, range: Range<u64>) -> Result<Bytes> {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};

        let mut buffer = vec![0; (range.end - range.start) as usize];
        let slices = &mut [std::io::IoSliceMut::new(&mut buffer)];
        match preadv2(self, slices, range.start, ReadWriteFlags::NOWAIT) {
            Ok(length) if length == buffer.len() => Ok(buffer.into()),
            Ok(_) | Err(Errno::AGAIN) => {
                // Only some kernel versions start the read by themselves.
                advise_range(self, range, rustix::fs::Advice::WillNeed);
                Err(IndexError::NotFetched)
            }
            // Some file systems do not support the flag.
            Err(_) => self.read_range(range),
        }
    }
}

#[cfg(target_os = "linux")]
fn advise_range(file: &File, range: Range<u64>, advice: rustix::fs::Advice) {
    if let Some(length) = std::num::NonZero::new(range.end - range.start) {
        let _ = rustix::fs::fadvise(file, range.start, Some(length), advice);
    }
}

/// Drops the clean pages of `range` from the page cache, and starts writing the dirty ones.
pub fn evict_pages(file: &File, range: Range<u64>) {
    #[cfg(target_os = "linux")]
    advise_range(file, range, rustix::fs::Advice::DontNeed);
    #[cfg(not(target_os = "linux"))]
    let _ = (file, range);
}

/// A file that probes read, with the kernel's readahead off. The kernel takes a miss next to cached
/// pages for a scan, and the megabytes that it then reads evict the blocks of other keys.
pub struct ProbedFile {
    file: Arc<File>,
    /// While it is set, a scan evicts the pages that it has passed.
    is_cache_scarce: Arc<AtomicBool>,
}

impl ProbedFile {
    /// A read of this size belongs to a scan.
    const MIN_SCAN_BYTES: u64 = 32 << 10;
    const WINDOW_BYTES: u64 = 1 << 20;

    pub fn new(file: Arc<File>, is_cache_scarce: Arc<AtomicBool>) -> Self {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        Self {
            file,
            is_cache_scarce,
        }
    }
}

impl SegmentSource for ProbedFile {
    /// A scan that enters a window of `WINDOW_BYTES` starts reading the next one.
    fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.file.read_range(range.clone())?;
        let [first, last] = [range.start, range.end].map(|offset| offset / Self::WINDOW_BYTES);
        if range.end - range.start >= Self::MIN_SCAN_BYTES && first != last {
            let to_bytes = |windows: Range<u64>| {
                windows.start * Self::WINDOW_BYTES..windows.end * Self::WINDOW_BYTES
            };
            #[cfg(target_os = "linux")]
            advise_range(
                &self.file,
                to_bytes(last + 1..last + 2),
                rustix::fs::Advice::WillNeed,
            );
            if self.is_cache_scarce.load(Ordering::Relaxed) {
                evict_pages(&self.file, to_bytes(first..last));
            }
        }
        Ok(bytes)
    }

    fn read_range_nonblocking(&self, range: Range<u64>) -> Result<Bytes> {
        self.file.read_range_nonblocking(range)
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, range: Range<u64>) {
        advise_range(&self.file, range, rustix::fs::Advice::WillNeed);
    }
}
