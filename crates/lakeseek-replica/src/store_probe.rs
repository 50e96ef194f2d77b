//! Probes a shard directly in the index store, when no replica answers: slower, still exact.
//!
//! With the shard's metadata cached, a probe takes one round of reads for key blocks, and up to two
//! more for uncached file records and page directories.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use lakeseek_index::{
    IndexError, MergeOptions, ProbeOutput, ProbeQuery, Segment, SegmentRef, compute_position,
    merge_in_memory, probe_segments,
};
use lakeseek_metadata::{
    GenerationPaths, SMALL_SEGMENT_BYTES, ShardManifest, VersionLog, VersionState,
};
use lakeseek_storage::Storage;
use lakeseek_types::{Key, Shard, Version};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use crate::error::{ProbeError, ReplicaError, Result, retry_corrupt_read};
use crate::fetcher::{PartialSource, RemoteSegment, SegmentFetcher};
use crate::manifest::ShardStore;
use crate::metrics::METRICS;
use crate::prober::ProbeAttempt;
use crate::store_probe_limit::StoreProbeLimit;

/// Missing ranges closer than this are read with one request.
const MAX_GAP_BYTES: u64 = 64 << 10;

/// The segments that hold one shard at one version.
struct ShardView {
    manifest: ShardManifest,
    /// The shard's part of all small segments.
    in_memory: Segment,
    /// Without the parts of the oldest segment, of which each probe opens only one.
    large_segments: Vec<RemoteSegment>,
}

type ViewKey = (GenerationPaths, Shard, Version);

#[derive(Clone)]
struct ViewWeighter;

impl Weighter<ViewKey, Arc<ShardView>> for ViewWeighter {
    fn weight(&self, key: &ViewKey, view: &Arc<ShardView>) -> u64 {
        key.0.url().len() as u64
            + view.in_memory.info().size_bytes
            + view
                .large_segments
                .iter()
                .map(RemoteSegment::memory_bytes)
                .sum::<u64>()
    }
}

pub(crate) struct StoreProber {
    fetcher: SegmentFetcher,
    views: Cache<ViewKey, Arc<ShardView>, ViewWeighter>,
    limit: StoreProbeLimit,
}

impl StoreProber {
    pub fn new(storage: Storage, cache_bytes: u64) -> Self {
        Self {
            fetcher: SegmentFetcher::new(storage, cache_bytes / 2),
            views: Cache::with_weighter(32, cache_bytes / 2, ViewWeighter),
            limit: StoreProbeLimit::new(),
        }
    }

    pub fn set_cache_capacity(&self, cache_bytes: u64) {
        self.fetcher.set_cache_capacity(cache_bytes / 2);
        self.views.set_capacity(cache_bytes / 2);
    }

    pub fn clear_caches(&self) {
        self.views.clear();
        self.fetcher.clear_cache();
    }

    /// Makes the next probe of `shard` read its manifest.
    pub fn forget_view(&self, state: &VersionState, shard: Shard) {
        self.views
            .remove(&(state.paths.clone(), shard, state.manifest.version));
    }

    pub async fn probe(
        &self,
        log: &Arc<VersionLog>,
        attempt: ProbeAttempt<'_>,
        background: &Handle,
    ) -> Result<ProbeOutput, ProbeError> {
        let ProbeAttempt { state, query, .. } = attempt;
        let _permit = self.limit.acquire_permit().await;
        let shard = Shard::from_key(query.key, state.manifest.shard_bits);
        let store = ShardStore {
            storage: &self.fetcher.storage,
            paths: &state.paths,
            shard,
        };
        let view_key = (state.paths.clone(), shard, query.version);
        let attempt_probe = || async {
            let view = self
                .views
                .get_or_insert_async(&view_key, self.resolve_view(store, log, state))
                .await?;
            if view.manifest.has_open_gap(&state.manifest, attempt.query) {
                return Err(ProbeError::OpenGap);
            }
            let mut remotes = Vec::from_iter(&view.large_segments);
            let part = Box::pin(self.open_part(&state.paths, &view.manifest, query.key)).await?;
            remotes.extend(&part);
            retry_corrupt_read(|| probe_view(store, &view, &remotes, attempt, background)).await?
        };
        match attempt_probe().await {
            // A merge may have replaced the view's objects.
            Err(ProbeError::Unavailable(error)) if error.get_damaged_url().is_some() => {
                self.views.remove(&view_key);
                attempt_probe().await
            }
            result => result,
        }
    }

    /// Returns the one of [`list_parts`] that can hold `key`.
    async fn open_part(
        &self,
        paths: &GenerationPaths,
        manifest: &ShardManifest,
        key: &Key,
    ) -> Result<Option<RemoteSegment>> {
        let position = compute_position(key.as_bytes());
        let has_position =
            |it: &&SegmentRef| (it.info.first_position..=it.info.last_position).contains(&position);
        let Some(SegmentRef { name, info }) = list_parts(manifest).iter().find(has_position) else {
            return Ok(None);
        };
        let url = paths.object_url(name);
        let part = self.fetcher.fetch_suffix(&url, info, info.metadata_offset);
        part.await.map(Some)
    }

    async fn resolve_view(
        &self,
        store: ShardStore<'_>,
        log: &Arc<VersionLog>,
        state: &VersionState,
    ) -> Result<Arc<ShardView>, ProbeError> {
        let manifest = store.resolve_manifest().await?.manifest;
        if state.manifest.version < manifest.floor {
            return Err(ProbeError::VersionRetired {
                version: state.manifest.version,
                floor: manifest.floor,
            });
        }
        Ok(Arc::new(self.open_view(store, manifest, log, state).await?))
    }

    async fn open_view(
        &self,
        store: ShardStore<'_>,
        manifest: ShardManifest,
        log: &Arc<VersionLog>,
        state: &VersionState,
    ) -> Result<ShardView> {
        let mut segments = [
            manifest.segments[list_parts(&manifest).len()..].to_vec(),
            log.list_tail_deltas(state, &manifest, store.shard).await?,
        ]
        .concat();
        segments.retain(|segment| segment.info.overlaps(store.shard));
        let (mut small_segments, mut large_segments) = (Vec::new(), Vec::new());
        for batch in segments.chunks(self.limit.get_max_open_count()) {
            let opened = try_join_all(batch.iter().map(|segment| async {
                self.fetcher
                    .fetch_suffix(
                        &store.paths.object_url(&segment.name),
                        &segment.info,
                        segment.info.metadata_offset,
                    )
                    .await
            }));
            for (remote, segment) in opened.await?.into_iter().zip(batch) {
                match segment.info.size_bytes {
                    0..=SMALL_SEGMENT_BYTES => small_segments.push(remote.create_view().0),
                    _ => large_segments.push(remote),
                }
            }
        }
        let options = MergeOptions {
            shard: Some(store.shard),
            ..MergeOptions::default()
        };
        let merged = spawn_blocking(move || merge_in_memory(&small_segments, options)).await?;
        let in_memory =
            merged.map_err(|cause| ReplicaError::from_segment(&store.directory_url(), cause))?;
        Ok(ShardView {
            manifest,
            in_memory,
            large_segments,
        })
    }
}

/// Returns the parts of the oldest segment, if it has several.
fn list_parts(manifest: &ShardManifest) -> &[SegmentRef] {
    match manifest.part_count {
        1 => &[],
        part_count => &manifest.segments[..part_count],
    }
}

/// Repeats the probe, each time after fetching the ranges that it lacked.
async fn probe_view(
    store: ShardStore<'_>,
    view: &ShardView,
    remotes: &[&RemoteSegment],
    attempt: ProbeAttempt<'_>,
    background: &Handle,
) -> Result<Result<ProbeOutput, ProbeError>> {
    let (state, query, memory) = (attempt.state, attempt.query, attempt.memory);
    let (mut segments, sources): (Vec<_>, Vec<_>) =
        remotes.iter().map(|remote| remote.create_view()).unzip();
    segments.push(view.in_memory.clone());
    METRICS.record_probed_segments(segments.len());
    loop {
        let result = if memory.is_reserved() {
            let segments = segments.clone();
            let probe = move |cache: &_, query: ProbeQuery| probe_segments(&segments, cache, query);
            memory
                .run_blocking_probe(background, state, query, probe)
                .await
        } else {
            probe_segments(&segments, &state.lineage.file_cache, query)
        };
        match result {
            Ok(output) => return Ok(Ok(output)),
            Err(IndexError::NotFetched) => {}
            Err(IndexError::ExceedsMemory { required_bytes }) => {
                return Ok(Err(ProbeError::ExceedsMemory { required_bytes }));
            }
            Err(cause) => return Err(ReplicaError::from_segment(&store.directory_url(), cause)),
        }
        let fetches = remotes.iter().zip(&sources).map(|(remote, source)| {
            fetch_ranges(
                store.storage,
                &remote.url,
                source,
                source.take_missing_ranges(),
            )
        });
        try_join_all(fetches).await?;
    }
}

impl SegmentFetcher {
    /// Returns false only if the stored `segment` has no record of `key`, live or not. It reads no
    /// key block above `max_block_bytes`.
    pub async fn may_have_key(
        &self,
        paths: &GenerationPaths,
        SegmentRef { name, info }: &SegmentRef,
        key: &Key,
        max_block_bytes: u64,
    ) -> Result<bool> {
        let position = compute_position(key.as_bytes());
        if info.is_empty() || !(info.first_position..=info.last_position).contains(&position) {
            return Ok(false);
        }
        let url = paths.object_url(name);
        let remote = self.fetch_suffix(&url, info, info.metadata_offset).await?;
        let (segment, source) = remote.create_view();
        loop {
            match segment.count_records(key) {
                Ok(record_count) => return Ok(record_count > 0),
                Err(IndexError::NotFetched) => {}
                Err(cause) => return Err(ReplicaError::from_segment(&url, cause)),
            }
            let ranges = source.take_missing_ranges();
            if ranges.iter().any(|it| it.end - it.start > max_block_bytes) {
                return Ok(true);
            }
            fetch_ranges(&self.storage, &url, &source, ranges).await?;
        }
    }
}

async fn fetch_ranges(
    storage: &Storage,
    url: &str,
    source: &PartialSource,
    mut ranges: Vec<Range<u64>>,
) -> Result<()> {
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_near = next.start <= previous.end + MAX_GAP_BYTES;
        if is_near {
            previous.end = previous.end.max(next.end);
        }
        is_near
    });
    let fetch_range = |range: Range<u64>| async move {
        storage
            .get_range(url, range.clone())
            .await
            .map(|bytes| source.add_extent(range.start, bytes))
    };
    try_join_all(ranges.into_iter().map(fetch_range)).await?;
    Ok(())
}
