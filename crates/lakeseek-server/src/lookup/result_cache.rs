//! Encoded answers of repeated lookups, bounded in bytes.
//!
//! The key is a lookup's fingerprint, which every lookup computes from its own probe. A result
//! therefore survives commits that do not touch its key, and is unreachable after one that does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::Output;

const TYPICAL_RESULT_BYTES: u64 = 32 << 10;
const ITEM_OVERHEAD_BYTES: u64 = 256;
const MIN_HISTORY_SLOTS: usize = 4_096;

#[derive(Clone)]
struct CachedResult {
    output: Output,
    /// Hashes of the lookup's keys, by which an erasure report finds the result.
    key_tags: Arc<[u64]>,
}

#[derive(Clone)]
struct OutputWeighter;

impl Weighter<u128, CachedResult> for OutputWeighter {
    fn weight(&self, _: &u128, result: &CachedResult) -> u64 {
        (result.output.body.len() + size_of_val(&*result.key_tags)) as u64 + ITEM_OVERHEAD_BYTES
    }
}

pub struct ResultCache {
    results: Cache<u128, CachedResult, OutputWeighter>,
    /// Tags of recent misses. A result is stored on its second miss, so cold keys evict nothing.
    recent_misses: Vec<AtomicU32>,
}

impl ResultCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let item_count = (capacity_bytes / TYPICAL_RESULT_BYTES) as usize;
        Self {
            results: Cache::with_weighter(item_count, capacity_bytes, OutputWeighter),
            recent_misses: (0..(4 * item_count).max(MIN_HISTORY_SLOTS))
                .map(|_| AtomicU32::new(0))
                .collect(),
        }
    }

    pub(super) fn get(&self, fingerprint: u128) -> Option<Output> {
        self.results.get(&fingerprint).map(|result| result.output)
    }

    /// Counts the results that include the key with `key_tag`, whether still reachable or not.
    pub(super) fn count_results(&self, key_tag: u64) -> usize {
        (self.results.iter())
            .filter(|(_, result)| result.key_tags.contains(&key_tag))
            .count()
    }

    pub(super) fn record_miss(
        &self,
        fingerprint: u128,
        output: &Output,
        key_tags: impl Iterator<Item = u64>,
    ) {
        let tag = (fingerprint >> 64) as u32;
        let slot = &self.recent_misses[fingerprint as usize % self.recent_misses.len()];
        let fits = (output.body.len() as u64) < self.results.shard_capacity();
        if fits && slot.swap(tag, Ordering::Relaxed) == tag {
            // The copy has no spare capacity, so its weight is its real size.
            let output = Output {
                body: Bytes::copy_from_slice(&output.body),
                ..output.clone()
            };
            let key_tags = key_tags.collect();
            self.results
                .insert(fingerprint, CachedResult { output, key_tags });
        }
    }

    /// Empties the cache often enough that unreachable results leave within `purge_deadline`.
    pub async fn run_purges(self: Arc<Self>, purge_deadline: Duration) {
        loop {
            tokio::time::sleep(purge_deadline / 4).await;
            self.results.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_of_cold_keys_does_not_evict_a_hot_result() {
        let cache = ResultCache::new(1 << 20);
        let output = Output {
            body: vec![0; 10_000].into(),
            row_count: 1,
            next_cursor: None,
            read_end: tokio::time::Instant::now(),
        };
        let build_fingerprint = |key: u32| xxhash_rust::xxh3::xxh3_128(&key.to_le_bytes());
        cache.record_miss(build_fingerprint(0), &output, 0..1);
        (0..10_000).for_each(|key| cache.record_miss(build_fingerprint(key), &output, 0..1));
        assert!(cache.get(build_fingerprint(0)).is_some());
        assert_eq!((cache.count_results(0), cache.count_results(1)), (1, 0));
    }
}
