//! Reads parts of segments from the index store.
//!
//! A node's shards are adjacent in every delta, so they share their reads: a delta costs one request
//! for its metadata, and one for each contiguous run of shards or `MAX_SHARED_PART_BYTES` of it.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::try_join_all;
use lakeseek_index::{
    IndexError, PositionRange, Segment, SegmentInfo, SegmentRef, SegmentSource, SlicePlan,
};
use lakeseek_metadata::{GenerationPaths, SMALL_SEGMENT_BYTES, find_read_usage};
use lakeseek_storage::{ReadPurpose, Storage};
use lakeseek_types::Shard;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::disk::create_unlinked_file;
use crate::error::{ReplicaError, Result, retry_corrupt_read};
use crate::manifest::list_ancestors;
use crate::segment_file::open_segment_file;

/// A larger slice of a large segment goes to an unlinked file.
const MAX_IN_MEMORY_SLICE_BYTES: u64 = 256 << 10;
/// Bounds a read for several shards, and the file table and metadata that they share.
const MAX_SHARED_PART_BYTES: u64 = 1 << 20;
/// With `PART_BYTES`, bounds the memory of a fetcher's downloads.
const MAX_CONCURRENT_PARTS: usize = 16;
const PART_BYTES: u64 = 4 << 20;

/// Some byte ranges of a segment. It records the requests that it cannot serve.
#[derive(Default)]
pub(crate) struct PartialSource {
    /// Offsets with the bytes that start there.
    extents: Mutex<Vec<(u64, Bytes)>>,
    missing_ranges: Mutex<Vec<Range<u64>>>,
}

impl PartialSource {
    pub fn add_extent(&self, offset: u64, bytes: Bytes) {
        self.extents.lock().push((offset, bytes));
    }

    pub fn take_missing_ranges(&self) -> Vec<Range<u64>> {
        std::mem::take(&mut self.missing_ranges.lock())
    }
}

impl SegmentSource for PartialSource {
    fn read_range(&self, range: Range<u64>) -> lakeseek_index::Result<Bytes> {
        for (offset, bytes) in self.extents.lock().iter() {
            if *offset <= range.start && range.end - offset <= bytes.len() as u64 {
                return bytes.read_range(range.start - offset..range.end - offset);
            }
        }
        self.missing_ranges.lock().push(range);
        Err(IndexError::NotFetched)
    }
}

/// A segment in the index store, of which a suffix that includes the metadata is in memory.
#[derive(Clone)]
pub(crate) struct RemoteSegment {
    pub url: Arc<str>,
    segment: Segment,
    suffix_offset: u64,
    suffix: Bytes,
    /// The size of the key blocks that `segment` can read besides those in `suffix`.
    part_bytes: u64,
}

impl RemoteSegment {
    /// The metadata counts twice, because it is also held in decoded form.
    pub fn memory_bytes(&self) -> u64 {
        let info = self.segment.info();
        (self.suffix.len() + self.url.len()) as u64 + self.part_bytes + info.size_bytes
            - info.metadata_offset
    }

    /// Returns whether the bytes from `offset` on are in memory.
    pub fn has_offset(&self, offset: u64) -> bool {
        self.suffix_offset <= offset
    }

    /// Returns a view of the segment, with a source of its own to add more ranges to.
    pub fn create_view(&self) -> (Segment, Arc<PartialSource>) {
        let source = Arc::new(PartialSource::default());
        source.add_extent(self.suffix_offset, self.suffix.clone());
        (self.segment.with_source(source.clone()), source)
    }
}

#[derive(Clone)]
struct PartWeighter;

/// The URL of a segment, and the bytes of one read.
type PartKey = (String, Range<u64>);

impl Weighter<PartKey, RemoteSegment> for PartWeighter {
    fn weight(&self, (url, _): &PartKey, remote: &RemoteSegment) -> u64 {
        url.len() as u64 + remote.memory_bytes()
    }
}

/// Returns where [`SegmentFetcher::fetch_suffix`] starts to read for `offset`.
pub(crate) fn choose_suffix_offset(info: &SegmentInfo, offset: u64) -> u64 {
    match info.size_bytes <= SMALL_SEGMENT_BYTES {
        true => 0,
        false => offset,
    }
}

/// Fetches and caches verified parts of segments. Each runtime has its own fetcher.
pub struct SegmentFetcher {
    pub storage: Storage,
    parts: Cache<PartKey, RemoteSegment, PartWeighter>,
    part_permits: Semaphore,
    /// How many more bytes of large slices stay in memory instead of going to files.
    slice_budget_bytes: AtomicU64,
}

impl SegmentFetcher {
    pub fn new(storage: Storage, cache_bytes: u64) -> Self {
        // A low item estimate gives one cache partition, so a single suffix may be large.
        Self {
            storage,
            parts: Cache::with_weighter(32, cache_bytes, PartWeighter),
            part_permits: Semaphore::new(MAX_CONCURRENT_PARTS),
            slice_budget_bytes: AtomicU64::new(0),
        }
    }

    /// Keeps large slices in memory until they total `budget_bytes`, which is never replenished.
    pub fn with_slice_budget(mut self, budget_bytes: u64) -> Self {
        self.slice_budget_bytes = budget_bytes.into();
        self
    }

    /// Returns a handle that counts its reads for the index of the segment at `url`.
    fn get_storage(&self, url: &str) -> Storage {
        self.storage
            .with_usage(find_read_usage(url, ReadPurpose::Segments))
    }

    pub fn set_cache_capacity(&self, cache_bytes: u64) {
        self.parts.set_capacity(cache_bytes);
    }

    /// Cached bytes hold keys, so they must not stay longer than `purge_deadline`.
    pub fn clear_cache(&self) {
        self.parts.clear();
    }

    /// Fetches a small segment whole, and a large one from `offset` to its end.
    pub(crate) async fn fetch_suffix(
        &self,
        url: &str,
        info: &SegmentInfo,
        offset: u64,
    ) -> Result<RemoteSegment> {
        let suffix_offset = choose_suffix_offset(info, offset);
        let read = retry_corrupt_read(|| async {
            let range = suffix_offset..info.size_bytes;
            let suffix = read_segment_range(&self.get_storage(url), url, info, range).await?;
            let source = PartialSource::default();
            source.add_extent(suffix_offset, suffix.clone());
            let segment = Segment::open(Arc::new(source), info)
                .and_then(|segment| {
                    segment
                        .verify_checksums(suffix_offset..info.size_bytes)
                        .map(|()| segment)
                })
                .map_err(|cause| ReplicaError::from_segment(url, cause))?;
            Ok(RemoteSegment {
                url: url.into(),
                segment,
                suffix_offset,
                suffix,
                part_bytes: 0,
            })
        });
        self.parts
            .get_or_insert_async(&(url.to_owned(), suffix_offset..info.size_bytes), read)
            .await
    }

    /// Fetches and verifies all that a merge of `deltas` restricted to `shard` reads. Other shards
    /// within `shared_positions` get their slices from the same requests.
    pub async fn fetch_slices(
        &self,
        paths: &GenerationPaths,
        deltas: &[SegmentRef],
        shard: Shard,
        shared_positions: Option<PositionRange>,
        temporary_directory: &Path,
    ) -> Result<Vec<Segment>> {
        try_join_all(deltas.iter().map(|SegmentRef { name, info }| async {
            let url = paths.object_url(name);
            match is_large_slice(info, shard, shared_positions.is_some()) {
                true => {
                    self.download_slice(&url, info, shard, temporary_directory)
                        .await
                }
                false => self.fetch_slice(url, info, shard, shared_positions).await,
            }
        }))
        .await
    }

    /// Returns a segment with all records that the one at `url` has for `shard`. It is in an unlinked
    /// file unless it fits in `slice_budget_bytes`.
    async fn download_slice(
        &self,
        url: &str,
        info: &SegmentInfo,
        shard: Shard,
        directory: &Path,
    ) -> Result<Segment> {
        let convert_error = |cause| ReplicaError::from_download(url, directory, cause);
        let plan = {
            let _permit = self.part_permits.acquire().await;
            let remote = self.fetch_suffix(url, info, info.metadata_offset).await?;
            remote.segment.plan_slice(shard).map_err(convert_error)?
        };
        let reserve_bytes = |budget: u64| budget.checked_sub(plan.info.size_bytes);
        if self
            .slice_budget_bytes
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, reserve_bytes)
            .is_ok()
        {
            return retry_corrupt_read(|| self.download_to_memory(url, &plan)).await;
        }
        let create_file = || -> lakeseek_index::Result<(Arc<File>, Segment)> {
            let file = Arc::new(create_unlinked_file(directory)?);
            file.write_all_at(&plan.metadata, plan.info.metadata_offset)?;
            Ok((
                file.clone(),
                open_segment_file(file, &plan.info, Arc::default())?,
            ))
        };
        let (file, slice) = create_file().map_err(convert_error)?;
        let copy_part = |(offset, range)| {
            let file = file.clone();
            async move {
                let _permit = self.part_permits.acquire().await;
                let bytes = self.get_storage(url).get_range(url, range).await?;
                let write = spawn_blocking(move || Ok(file.write_all_at(&bytes, offset)?));
                write.await?.map_err(convert_error)
            }
        };
        retry_corrupt_read(|| async {
            try_join_all(split_into_parts(&plan.ranges).into_iter().map(copy_part)).await?;
            let slice = slice.clone();
            let verify =
                spawn_blocking(move || slice.verify_checksums(0..u64::MAX).map(|()| slice));
            verify.await?.map_err(convert_error)
        })
        .await
    }

    async fn download_to_memory(&self, url: &str, plan: &SlicePlan) -> Result<Segment> {
        let _permit = self.part_permits.acquire().await;
        let [key_range, file_table_range] = plan.ranges.clone();
        let storage = self.get_storage(url);
        let (key_blocks, file_table) = tokio::try_join!(
            storage.get_range(url, key_range),
            storage.get_range(url, file_table_range)
        )?;
        let source = PartialSource::default();
        source.add_extent(0, key_blocks);
        source.add_extent(plan.info.file_table_offset, file_table);
        source.add_extent(plan.info.metadata_offset, plan.metadata.clone().into());
        Segment::open(Arc::new(source), &plan.info)
            .and_then(|slice| slice.verify_checksums(0..u64::MAX).map(|()| slice))
            .map_err(|cause| ReplicaError::from_segment(url, cause))
    }

    /// Returns a view of the segment at `url`, with the blocks that `shard` needs in memory.
    async fn fetch_slice(
        &self,
        url: String,
        info: &SegmentInfo,
        shard: Shard,
        shared_positions: Option<PositionRange>,
    ) -> Result<Segment> {
        let remote = self
            .fetch_suffix(&url, info, info.file_table_offset)
            .await?;
        if remote.suffix_offset == 0 {
            return Ok(remote.segment);
        }
        let range = select_part(&remote.segment, shard, shared_positions);
        let read = retry_corrupt_read(|| async {
            let (segment, source) = remote.create_view();
            let storage = self.get_storage(&url);
            source.add_extent(range.start, storage.get_range(&url, range.clone()).await?);
            segment
                .verify_checksums(range.clone())
                .map_err(|cause| ReplicaError::from_segment(&url, cause))?;
            Ok(RemoteSegment {
                segment,
                part_bytes: range.end - range.start,
                ..remote.clone()
            })
        });
        let part = match shared_positions {
            Some(_) => {
                self.parts
                    .get_or_insert_async(&(url.clone(), range.clone()), read)
                    .await
            }
            None => read.await,
        };
        Ok(part?.segment)
    }
}

/// Returns the key blocks of `shard`, extended to as many shards within `shared_positions` as fit a
/// part. All of those select the same bytes.
fn select_part(
    segment: &Segment,
    shard: Shard,
    shared_positions: Option<PositionRange>,
) -> Range<u64> {
    let positions = shared_positions.filter(|positions| positions.contains_range(shard.into()));
    let ancestors = list_ancestors(shard).into_iter();
    ancestors
        .map_while(|ancestor| Some(segment.get_key_range(positions?.intersect(ancestor.into()))))
        .take_while(|range| range.end - range.start <= MAX_SHARED_PART_BYTES)
        .last()
        .unwrap_or_else(|| segment.get_shard_range(shard))
}

/// Returns whether `fetch_slices` may store the slice in a file.
fn is_large_slice(info: &SegmentInfo, shard: Shard, is_shared: bool) -> bool {
    let suffix_bytes = info.size_bytes - info.file_table_offset;
    let shared_bytes = suffix_bytes.min(MAX_SHARED_PART_BYTES) * u64::from(is_shared);
    info.size_bytes > SMALL_SEGMENT_BYTES
        && info.estimate_slice_bytes(shard) - shared_bytes > MAX_IN_MEMORY_SLICE_BYTES
}

/// Reads `range` of the segment at `url`. An object that is too short for it is corrupt.
pub(crate) async fn read_segment_range(
    storage: &Storage,
    url: &str,
    info: &SegmentInfo,
    range: Range<u64>,
) -> Result<Bytes> {
    match storage.get_range(url, range).await {
        Err(error) if !error.is_not_found() && storage.get_size(url).await? != info.size_bytes => {
            let cause = IndexError::Corrupt("size does not match the manifest");
            Err(ReplicaError::from_segment(url, cause))
        }
        result => Ok(result?),
    }
}

/// Returns the parts of `ranges`, each with its offset in their concatenation.
fn split_into_parts(ranges: &[Range<u64>]) -> Vec<(u64, Range<u64>)> {
    let (mut parts, mut offset) = (Vec::new(), 0);
    for range in ranges {
        for start in range.clone().step_by(PART_BYTES as usize) {
            let end = range.end.min(start + PART_BYTES);
            parts.push((offset, start..end));
            offset += end - start;
        }
    }
    parts
}
