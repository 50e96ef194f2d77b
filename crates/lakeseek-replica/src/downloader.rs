//! Downloads whole segments, in large parts unless its storage is paced.
//!
//! A peer's copy would cost traffic between zones, and that peer's CPU just when it has most lookups.
//! The store's request limit is no reason for it: a paced download makes 80 requests a second.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_index::SegmentInfo;
use lakeseek_storage::{DescriptorUse, Storage};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::error::{ReplicaError, Result};
use crate::fetcher::read_segment_range;
use crate::segment_file::TransferDescriptors;

const PART_BYTES: u64 = 8 << 20;
/// For all segments together. With `PART_BYTES`, it bounds their memory.
const MAX_CONCURRENT_PARTS: usize = 8;
const MAX_CONCURRENT_PARTS_PER_SEGMENT: usize = 4;

/// It has requests of its own, so that the deltas of a new version never wait for a large part.
pub(crate) struct Downloader {
    storage: Storage,
    pub part_permits: Semaphore,
    pub descriptors: TransferDescriptors,
}

impl Downloader {
    pub fn new(storage: Storage) -> Self {
        Self {
            storage,
            part_permits: Semaphore::new(MAX_CONCURRENT_PARTS),
            descriptors: TransferDescriptors::new(DescriptorUse::SegmentDownloads),
        }
    }

    /// Copies the segment at `url` to `file`, which is in `directory`. It verifies no checksum.
    pub async fn download_segment(
        &self,
        url: &str,
        info: &SegmentInfo,
        file: &Arc<File>,
        directory: &Path,
    ) -> Result<()> {
        let copy_part = |offset: u64| async move {
            let range = offset..info.size_bytes.min(offset + PART_BYTES);
            let _permit = self.part_permits.acquire().await;
            let bytes = read_segment_range(&self.storage, url, info, range).await?;
            let file = file.clone();
            let result = spawn_blocking(move || file.write_all_at(&bytes, offset)).await?;
            result.map_err(|cause| ReplicaError::from_cache(directory, cause))
        };
        stream::iter((0..info.size_bytes).step_by(PART_BYTES as usize))
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_PARTS_PER_SEGMENT, copy_part)
            .await
    }
}
