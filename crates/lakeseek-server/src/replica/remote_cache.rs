//! Recent results of remote probes.
//!
//! Clients spread a hot key over many nodes. Without this cache, each of their lookups would still
//! be a call to one of the shard's three replicas. A result is for exactly one version, so it never
//! becomes wrong. The supervisor empties the cache every second, which also purges deleted keys.

use std::sync::Arc;

use arc_swap::ArcSwap;
use lakeseek_types::{Key, OrderRange, ProbeHit, Version};
use quick_cache::sync::Cache;

use super::supervisor::GenerationId;
use crate::versions::VersionState;

const MAX_RESULT_COUNT: usize = 128;
const MAX_HITS_PER_RESULT: usize = 256;

type Results = Cache<(GenerationId, Version, Key, OrderRange), Arc<[ProbeHit]>>;

/// Replaced rather than cleared, so that a background thread never holds its locks.
pub(super) struct RemoteProbeCache(ArcSwap<Results>);

impl RemoteProbeCache {
    pub fn new() -> Self {
        Self(ArcSwap::from_pointee(Cache::new(MAX_RESULT_COUNT)))
    }

    /// Uses the result for `range`, or else that for the key's whole history.
    pub fn get_hits(
        &self,
        state: &VersionState,
        key: &Key,
        range: OrderRange,
    ) -> Option<Vec<ProbeHit>> {
        let results = self.0.load();
        let get_result =
            |range| results.get(&(state.into(), state.manifest.version, key.clone(), range));
        let hits = get_result(range).or_else(|| get_result(OrderRange::ALL))?;
        let overlaps_range = |hit: &&ProbeHit| range.overlaps(&hit.entry.order_bounds);
        Some(hits.iter().filter(overlaps_range).cloned().collect())
    }

    pub fn insert_hits(
        &self,
        state: &VersionState,
        key: &Key,
        range: OrderRange,
        hits: &[ProbeHit],
    ) {
        if hits.len() <= MAX_HITS_PER_RESULT {
            let cache_key = (state.into(), state.manifest.version, key.clone(), range);
            self.0.load().insert(cache_key, hits.into());
        }
    }

    pub fn clear(&self) {
        self.0.store(Arc::new(Cache::new(MAX_RESULT_COUNT)));
    }
}
