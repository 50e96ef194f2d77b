//! Recent results of remote probes.
//!
//! Clients spread a hot key over many nodes. Without this cache, each of their lookups would still
//! be a call to one of the shard's three replicas. A result is for exactly one version, so it never
//! becomes wrong. The supervisor empties the cache every second, which also purges deleted keys.

use std::sync::Arc;

use arc_swap::ArcSwap;
use futures::TryFutureExt;
use lakeseek_index::{PageLimit, ProbeOutput, ProbeTarget};
use lakeseek_types::{Key, OrderRange, ProbeHit, Version};
use quick_cache::sync::Cache;

use crate::error::ProbeError;
use crate::placement::GenerationId;
use crate::prober::ProbeAttempt;

const MAX_RESULT_COUNT: usize = 128;
const MAX_RESULT_BYTES: u64 = 256 << 10;

/// The flag is set for probes of included values.
type CacheKey = (
    GenerationId,
    Version,
    Key,
    OrderRange,
    Option<PageLimit>,
    bool,
);
type Results = Cache<CacheKey, Arc<ProbeOutput>>;

/// Replaced rather than cleared, so that a background thread never holds its locks.
pub(crate) struct RemoteProbeCache(ArcSwap<Results>);

impl RemoteProbeCache {
    pub fn new() -> Self {
        Self(ArcSwap::from_pointee(Cache::new(MAX_RESULT_COUNT)))
    }

    /// Returns the hits of the key's whole history or of `range`, and runs `probe` if neither is
    /// known. Concurrent calls share one probe, so slow replicas do not get more calls.
    pub async fn get_or_probe(
        &self,
        attempt: ProbeAttempt<'_>,
        probe: impl Future<Output = Result<ProbeOutput, ProbeError>>,
    ) -> Result<ProbeOutput, ProbeError> {
        let ProbeAttempt { state, query, .. } = attempt;
        if attempt.memory.is_reserved()
            || matches!(query.target, ProbeTarget::Rows(_) | ProbeTarget::Directory)
        {
            return probe.await;
        }
        let is_for_values = matches!(query.target, ProbeTarget::Values);
        let results = self.0.load_full();
        let build_cache_key = |range, limit| {
            (
                state.into(),
                query.version,
                query.key.clone(),
                range,
                limit,
                is_for_values,
            )
        };
        // With included columns, a range also selects the rows within an entry.
        if state.manifest.definition.included_columns.is_none()
            && let Some(output) = results.get(&build_cache_key(OrderRange::ALL, None))
        {
            let overlaps_range = |hit: &&ProbeHit| query.range.overlaps(&hit.entry.order_bounds);
            return Ok(ProbeOutput {
                hits: output.hits.iter().filter(overlaps_range).cloned().collect(),
                memory_bytes: output.memory_bytes,
                ..ProbeOutput::default()
            });
        }
        let limit = match query.target {
            ProbeTarget::Page(limit) => Some(*limit),
            _ => None,
        };
        let cache_key = build_cache_key(query.range, limit);
        let output = results
            .get_or_insert_async(&cache_key, probe.map_ok(Arc::new))
            .await?;
        if output.memory_bytes > MAX_RESULT_BYTES {
            results.remove(&cache_key);
        }
        Ok(Arc::unwrap_or_clone(output))
    }

    pub fn clear(&self) {
        self.0.store(Arc::new(Cache::new(MAX_RESULT_COUNT)));
    }
}
