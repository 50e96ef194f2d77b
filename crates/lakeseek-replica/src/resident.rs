//! What a node needs to hold all rows of an index in memory: their inventory, from the segments in
//! the index store, and a way to delay each publication until it has loaded them.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_index::SegmentRef;
use lakeseek_index::resident::RowInventory;
use lakeseek_metadata::VersionState;
use lakeseek_storage::Storage;
use lakeseek_types::{Key, Shard, Version};
use tokio::task::spawn_blocking;

use crate::error::{ProbeError, ReplicaError, Result, retry_corrupt_read};
use crate::fetcher::{SegmentFetcher, choose_suffix_offset, read_segment_range};
use crate::manifest::ShardStore;
use crate::prober::Prober;

const PART_BYTES: u64 = 1 << 20;
const PART_CONCURRENCY: usize = 8;
/// Merges keep a replaced version or segment readable only for `retirement_delay`, and some shard of a
/// large cluster always merges. So all manifests, and then all small segments, must be read that soon.
const SEGMENT_CONCURRENCY: usize = 128;
const MIN_BATCH_BYTES: u64 = 8 << 20;

/// A segment, with the indexes of the shards whose records are valid in it. `None` is all.
type SegmentScope = (SegmentRef, Option<HashSet<u32>>);

impl Prober {
    /// Makes the leader wait for this node before it publishes a version after `loaded_version`, for
    /// as long as reads of [`Self::count_as_progress`] succeed. `None` ends that.
    pub fn await_resident_version(&self, loaded_version: Option<Version>) {
        self.preload.resident_version.send_replace(loaded_version);
    }

    /// Returns a handle whose reads show the leader that this node is advancing.
    pub fn count_as_progress(&self, storage: &Storage) -> Storage {
        storage.with_range_read_counter(self.resources.delta_read_count.clone())
    }

    /// Streams the versions that the leader asks this node to load, from the last one on.
    pub fn stream_preloads(&self) -> impl futures::Stream<Item = Arc<VersionState>> + use<> {
        let mut requests = self.preload.request.subscribe();
        requests.mark_changed();
        stream::unfold(requests, async |mut requests| {
            loop {
                requests.changed().await.ok()?;
                let target = requests.borrow_and_update().clone();
                if let Some(target) = target {
                    return Some((target.state, requests));
                }
            }
        })
    }

    /// Adds the records of `state` to `inventory`: all of them, or those after `base_version`.
    pub async fn collect_rows(
        &self,
        state: &Arc<VersionState>,
        base_version: Option<Version>,
        mut inventory: RowInventory,
    ) -> Result<RowInventory, ProbeError> {
        let storage = &self.count_as_progress(&self.log.storage);
        let scopes = match base_version {
            Some(version) => {
                let deltas = self.log.list_deltas(state, version, Shard::from_hash(0, 0));
                let deltas = deltas.await.map_err(ReplicaError::from)?;
                deltas.into_iter().map(|delta| (delta, None)).collect()
            }
            None => self.list_all_segments(state).await?,
        };
        let fetcher = &SegmentFetcher::new(storage.clone(), 0);
        let open_segment = async |(SegmentRef { name, info }, shards): SegmentScope| {
            let url = state.paths.object_url(&name);
            let remote = fetcher.fetch_suffix(&url, &info, info.file_table_offset);
            let (remote, shards) = (remote.await?, Arc::new(shards));
            let parts = remote.create_view().0.split_key_blocks(PART_BYTES);
            let to_part = move |part| Result::<_>::Ok((remote.clone(), shards.clone(), part));
            Result::<_>::Ok(stream::iter(parts).map(to_part))
        };
        // A whole batch is read before its records are added, which can take seconds.
        let open_batch = async |batch: Vec<SegmentScope>| {
            let segments = stream::iter(batch).map(&open_segment);
            let segments = segments.buffer_unordered(SEGMENT_CONCURRENCY).boxed();
            Result::<_>::Ok(stream::iter(segments.try_collect::<Vec<_>>().await?).flatten())
        };
        // The rows that `max_bytes` is for are loaded only afterwards.
        let max_batch_bytes = MIN_BATCH_BYTES.max(inventory.get_max_bytes() / 2);
        let parts = stream::iter(split_into_batches(scopes, max_batch_bytes))
            .then(open_batch)
            .try_flatten()
            .map_ok(|(remote, shards, (blocks, range))| async move {
                let read = retry_corrupt_read(|| async {
                    let (segment, source) = remote.create_view();
                    if !remote.has_offset(range.start) {
                        let read =
                            read_segment_range(storage, &remote.url, segment.info(), range.clone());
                        source.add_extent(range.start, read.await?);
                    }
                    let result = segment.verify_checksums(range.clone());
                    result.map_err(|cause| ReplicaError::from_segment(&remote.url, cause))?;
                    Ok(segment)
                });
                Ok((read.await?, remote.url.clone(), shards, blocks))
            })
            .try_buffered(PART_CONCURRENCY);
        let mut parts = parts.boxed();
        while let Some((segment, url, shards, blocks)) = parts.try_next().await? {
            let state = state.clone();
            let add_blocks = move || {
                let is_selected = |key: &[u8]| {
                    shards.as_ref().as_ref().is_none_or(|indexes| {
                        let shard =
                            Shard::from_hash(Key::hash_bytes(key), state.manifest.shard_bits);
                        indexes.contains(&shard.index)
                    })
                };
                let result = inventory.add_blocks(&segment, blocks, &state.live_files, is_selected);
                result.map(|()| inventory)
            };
            let result = spawn_blocking(add_blocks).await;
            inventory = result
                .map_err(ReplicaError::from)?
                .map_err(|cause| match cause {
                    lakeseek_index::IndexError::ExceedsMemory { required_bytes } => {
                        ProbeError::ExceedsMemory { required_bytes }
                    }
                    cause => ReplicaError::from_segment(&url, cause).into(),
                })?;
        }
        Ok(inventory)
    }

    /// A delta is valid only for the shards that have not merged it.
    async fn list_all_segments(
        &self,
        state: &VersionState,
    ) -> Result<Vec<SegmentScope>, ProbeError> {
        let list_segments = async |shard| {
            let store = ShardStore {
                storage: &self.log.storage,
                paths: &state.paths,
                shard,
            };
            let manifest = store.resolve_manifest().await?.manifest;
            let (version, floor) = (state.manifest.version, manifest.floor);
            if version < floor {
                return Err(ProbeError::VersionRetired { version, floor });
            }
            if !(manifest.gaps.iter()).all(|gap| state.manifest.reindexing.has_closed_gap(gap)) {
                return Err(ProbeError::OpenGap);
            }
            let deltas = self.log.list_tail_deltas(state, &manifest, shard).await;
            Ok((
                shard,
                [manifest.segments, deltas.map_err(ReplicaError::from)?].concat(),
            ))
        };
        let shards = stream::iter(Shard::list_all(state.manifest.shard_bits));
        let mut lists = shards
            .map(list_segments)
            .buffer_unordered(SEGMENT_CONCURRENCY)
            .boxed();
        let mut scopes = BTreeMap::<_, SegmentScope>::new();
        while let Some((shard, segments)) = lists.try_next().await? {
            for segment in segments.into_iter().filter(|it| it.info.overlaps(shard)) {
                let scope = scopes
                    .entry(segment.name.clone())
                    .or_insert((segment, None));
                scope.1.get_or_insert_default().insert(shard.index);
            }
        }
        Ok(scopes.into_values().collect())
    }
}

/// Groups `scopes` so that the suffixes of a batch take about `max_batch_bytes`. Small segments come
/// first, because merges replace them most often.
fn split_into_batches(
    mut scopes: Vec<SegmentScope>,
    max_batch_bytes: u64,
) -> Vec<Vec<SegmentScope>> {
    scopes.sort_by_key(|(segment, _)| segment.info.size_bytes);
    let (mut batches, mut batch_bytes) = (vec![Vec::new()], 0);
    for scope in scopes {
        if batch_bytes >= max_batch_bytes {
            batches.push(Vec::new());
            batch_bytes = 0;
        }
        let info = &scope.0.info;
        batch_bytes += info.size_bytes - choose_suffix_offset(info, info.file_table_offset);
        batches.last_mut().expect("it is not empty").push(scope);
    }
    batches
}
