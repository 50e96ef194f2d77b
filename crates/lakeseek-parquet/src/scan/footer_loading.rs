//! Reads footers within a fixed amount of memory, however many files are opened at once.

use tokio::sync::{Semaphore, SemaphorePermit};

use super::prefetch::Block;
use super::source::{ByteSource, read_exact};
use crate::error::{Result, ScanError, WithPath};

/// A larger footer is read in parts of this size.
const FOOTER_PART_BYTES: u64 = 8 << 20;

/// The bytes of the footers that exceed their file's first read.
static PART_PERMITS: Semaphore = Semaphore::const_new(2 * FOOTER_PART_BYTES as usize);
/// The bytes of the first reads for which no caller has reserved memory.
static TAIL_PERMITS: Semaphore = Semaphore::const_new(16 << 20);

pub async fn reserve_tail(byte_count: u64) -> SemaphorePermit<'static> {
    let permit = TAIL_PERMITS.acquire_many(byte_count as u32).await;
    permit.expect("the semaphore is never closed")
}

/// Passes `visit` consecutive parts of the footer that starts at file offset `offset` and ends in
/// `tail`.
pub async fn read_footer_parts(
    source: &dyn ByteSource,
    tail: &Block,
    mut offset: u64,
    mut visit: impl FnMut(&[u8]) -> Result<()>,
) -> Result<(), ScanError> {
    let part_bytes = tail.offset.saturating_sub(offset).min(FOOTER_PART_BYTES);
    // Holding it between parts also bounds the number of partly parsed footers.
    let _permit = match part_bytes {
        0 => None,
        _ => Some(PART_PERMITS.acquire_many(part_bytes as u32).await),
    };
    while offset < tail.offset {
        let end = tail.offset.min(offset + part_bytes);
        visit(&read_exact(source, offset..end).await?).with_path(source.path())?;
        offset = end;
    }
    visit(&tail.bytes[(offset - tail.offset) as usize..]).with_path(source.path())
}
