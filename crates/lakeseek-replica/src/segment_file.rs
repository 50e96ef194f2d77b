//! Keeps the segment files of a process readable within their share of its descriptors.
//!
//! A segment must outlast the name of its file, and some files never have one, so none can be opened
//! again. A file beyond the share is mapped instead, and each of its reads takes a page fault.

use std::fs::File;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use lakeseek_index::{ProbedFile, Result, Segment, SegmentInfo, SegmentSource};
use lakeseek_storage::DescriptorUse;
use tokio::sync::{Semaphore, SemaphorePermit};

static DESCRIPTOR_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(DescriptorUse::Segments.get_share()));

/// Bounds the files that stay open for their transfers. Thousands of shards can wait for a slow store.
pub(crate) struct TransferDescriptors {
    permits: Semaphore,
    share: usize,
}

impl TransferDescriptors {
    pub fn new(descriptor_use: DescriptorUse) -> Self {
        let share = descriptor_use.get_share();
        Self {
            permits: Semaphore::new(share),
            share,
        }
    }

    /// Waits for `count` descriptors, or for the whole share if that is less.
    pub async fn reserve_descriptors(&self, count: usize) -> Option<SemaphorePermit<'_>> {
        let count = count.min(self.share) as u32;
        self.permits.acquire_many(count).await.ok()
    }
}

/// Opens the segment in `file`. `is_cache_scarce` is that of [`ProbedFile`].
pub(crate) fn open_segment_file(
    file: Arc<File>,
    info: &SegmentInfo,
    is_cache_scarce: Arc<AtomicBool>,
) -> Result<Segment> {
    let permit = DESCRIPTOR_PERMITS.try_acquire().ok();
    #[cfg(target_os = "linux")]
    if permit.is_none()
        && let Some(source) = mapped::MappedSource::new(&file, info.size_bytes)
    {
        return Segment::open(Arc::new(source), info);
    }
    let source = OpenSource {
        file: ProbedFile::new(file, is_cache_scarce),
        _permit: permit,
    };
    Segment::open(Arc::new(source), info)
}

struct OpenSource {
    file: ProbedFile,
    /// `None` for a file beyond the share that cannot be mapped.
    _permit: Option<SemaphorePermit<'static>>,
}

impl SegmentSource for OpenSource {
    fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        self.file.read_range(range)
    }

    fn read_range_nonblocking(&self, range: Range<u64>) -> Result<Bytes> {
        self.file.read_range_nonblocking(range)
    }

    fn prefetch_range(&self, range: Range<u64>) {
        self.file.prefetch_range(range);
    }
}

#[cfg(target_os = "linux")]
mod mapped {
    use std::io::ErrorKind;

    use lakeseek_index::IndexError;
    use lakeseek_runtime::MappedFile;

    use super::*;

    /// Half of the default `vm.max_map_count`. The allocator needs mappings too.
    static MAPPING_PERMITS: Semaphore = Semaphore::const_new(32_768);
    /// A read of this size belongs to a scan, whose next read is as large.
    const MIN_SCAN_BYTES: u64 = 32 << 10;

    pub(super) struct MappedSource {
        file: MappedFile,
        _permit: SemaphorePermit<'static>,
    }

    impl MappedSource {
        pub fn new(file: &File, size_bytes: u64) -> Option<Self> {
            Some(Self {
                _permit: MAPPING_PERMITS.try_acquire().ok()?,
                file: MappedFile::new(file, size_bytes as usize).ok()?,
            })
        }
    }

    impl SegmentSource for MappedSource {
        fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
            let length = range.end - range.start;
            if length >= MIN_SCAN_BYTES {
                self.prefetch_range(range.start..range.end + length);
            }
            let mut buffer = vec![0; length as usize];
            match self.file.read_exact_at(&mut buffer, range.start as usize) {
                Ok(()) => Ok(buffer.into()),
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                    Err(IndexError::Corrupt("truncated or unreadable file"))
                }
                Err(error) => Err(error.into()),
            }
        }

        fn read_range_nonblocking(&self, range: Range<u64>) -> Result<Bytes> {
            if self
                .file
                .is_cached(range.start as usize..range.end as usize)
            {
                return self.read_range(range);
            }
            self.prefetch_range(range);
            Err(IndexError::NotFetched)
        }

        fn prefetch_range(&self, range: Range<u64>) {
            self.file
                .prefetch_range(range.start as usize..range.end as usize);
        }
    }
}
