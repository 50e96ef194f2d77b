//! Probes a stored segment for many keys, with few and concurrent reads.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_index::included::KeyCounts;
use lakeseek_index::{IndexError, Segment, SegmentSource};
use lakeseek_storage::Storage;
use lakeseek_types::Key;
use tokio::runtime::Handle;

/// A shorter gap between the blocks of two keys is read through.
const MAX_GAP_BYTES: u64 = 128 << 10;
/// One block can exceed it.
const MAX_READ_BYTES: u64 = 512 << 10;
const READ_CONCURRENCY: usize = 8;

/// Reads from the index store on a blocking thread.
#[derive(Clone)]
pub(super) struct ObjectSource {
    pub storage: Storage,
    pub url: String,
}

impl ObjectSource {
    async fn get_range(&self, range: Range<u64>) -> lakeseek_index::Result<Bytes> {
        let bytes = self.storage.get_range(&self.url, range).await;
        Ok(bytes.map_err(std::io::Error::other)?)
    }

    /// Counts the records of each of `keys` in `segment`, which is this object. Blocks the thread.
    pub fn count_records(
        &self,
        segment: &Segment,
        keys: &BTreeSet<Key>,
    ) -> lakeseek_index::Result<KeyCounts> {
        let mut reads = stream::iter(plan_reads(segment, keys))
            .map(async |(range, keys)| {
                let (start, bytes) = (range.start, self.get_range(range).await?);
                Ok::<_, IndexError>((FetchedRange { start, bytes }, keys))
            })
            .buffer_unordered(READ_CONCURRENCY);
        let mut counts = KeyCounts::new();
        while let Some((source, keys)) = Handle::current().block_on(reads.try_next())? {
            let segment = segment.with_source(Arc::new(source));
            for key in keys {
                let count = segment.count_records(key)?;
                counts.extend((count > 0).then(|| (key.clone(), count)));
            }
        }
        Ok(counts)
    }
}

impl SegmentSource for ObjectSource {
    fn read_range(&self, range: Range<u64>) -> lakeseek_index::Result<Bytes> {
        Handle::current().block_on(self.get_range(range))
    }
}

/// Returns byte ranges of `segment`, each with the `keys` whose blocks it contains.
fn plan_reads<'a>(segment: &Segment, keys: &'a BTreeSet<Key>) -> Vec<(Range<u64>, Vec<&'a Key>)> {
    let find_block = |key| Some((segment.find_key_block_range(key)?, key));
    let mut blocks = Vec::from_iter(keys.iter().filter_map(find_block));
    blocks.sort_unstable_by_key(|(range, _)| range.start);
    let mut reads: Vec<(Range<u64>, Vec<_>)> = Vec::new();
    for (block, key) in blocks {
        match reads.last_mut() {
            Some((range, keys))
                if block.end == range.end
                    || block.start <= range.end + MAX_GAP_BYTES
                        && block.end <= range.start + MAX_READ_BYTES =>
            {
                range.end = block.end;
                keys.push(key);
            }
            _ => reads.push((block, vec![key])),
        }
    }
    reads
}

/// The bytes of a segment from the offset `start` on.
struct FetchedRange {
    start: u64,
    bytes: Bytes,
}

impl SegmentSource for FetchedRange {
    fn read_range(&self, range: Range<u64>) -> lakeseek_index::Result<Bytes> {
        let start = range.start.checked_sub(self.start);
        let start = start.ok_or(IndexError::NotFetched)?;
        self.bytes.read_range(start..range.end - self.start)
    }
}
