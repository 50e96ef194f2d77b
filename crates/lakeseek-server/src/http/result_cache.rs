//! Encoded answers of repeated lookups, bounded in bytes.
//!
//! The key is a lookup's fingerprint, which every lookup computes from its own probe. A result
//! therefore survives commits that do not touch its key, and is unreachable after one that does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lakeseek_types::Key;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::encode::{Format, Output};

const TYPICAL_RESULT_BYTES: u64 = 32 << 10;
const ITEM_OVERHEAD_BYTES: u64 = 256;
const MIN_HISTORY_SLOTS: usize = 4_096;

#[derive(Clone)]
struct CachedResult {
    output: Output,
    /// Hashes of the lookup's keys, by which an erasure report finds the result.
    key_tags: Arc<[u64]>,
    index_tag: u64,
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
    /// Keeps the tags from identifying keys outside this process.
    tag_seed: u64,
}

impl ResultCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let item_count = (capacity_bytes / TYPICAL_RESULT_BYTES) as usize;
        Self {
            results: Cache::with_weighter(item_count, capacity_bytes, OutputWeighter),
            recent_misses: (0..(4 * item_count).max(MIN_HISTORY_SLOTS))
                .map(|_| AtomicU32::new(0))
                .collect(),
            tag_seed: lakeseek_runtime::random(),
        }
    }

    pub fn get(&self, fingerprint: u128, format: Format) -> Option<Output> {
        let result = self.results.get(&(fingerprint ^ format as u128))?;
        Some(result.output)
    }

    /// Counts the results that include `key`, whether still reachable or not.
    pub fn count_results(&self, index_name: &str, key: &Key) -> usize {
        let key_tag = self.hash_key(index_name, key);
        self.results
            .iter()
            .filter(|(_, result)| result.key_tags.contains(&key_tag))
            .count()
    }

    pub fn remove_results(&self, index_name: &str) {
        let index_tag = self.hash_index_name(index_name);
        self.results
            .retain(|_, result| result.index_tag != index_tag);
    }

    fn hash_index_name(&self, index_name: &str) -> u64 {
        xxh3_64_with_seed(index_name.as_bytes(), self.tag_seed)
    }

    fn hash_key(&self, index_name: &str, key: &Key) -> u64 {
        xxh3_64_with_seed(key.as_bytes(), self.hash_index_name(index_name))
    }

    pub fn record_miss<'a>(
        &self,
        fingerprint: u128,
        format: Format,
        output: &Output,
        index_name: &str,
        keys: impl IntoIterator<Item = &'a Key>,
    ) {
        let fingerprint = fingerprint ^ format as u128;
        let tag = (fingerprint >> 64) as u32;
        let slot = &self.recent_misses[fingerprint as usize % self.recent_misses.len()];
        let fits = (output.body.len() as u64) < self.results.shard_capacity();
        if fits && slot.swap(tag, Ordering::Relaxed) == tag {
            // The copy has no spare capacity, so its weight is its real size.
            let output = Output {
                body: Bytes::copy_from_slice(&output.body),
                ..output.clone()
            };
            let key_tags = keys
                .into_iter()
                .map(|key| self.hash_key(index_name, key))
                .collect();
            self.results.insert(
                fingerprint,
                CachedResult {
                    output,
                    key_tags,
                    index_tag: self.hash_index_name(index_name),
                },
            );
        }
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.results.set_capacity(capacity_bytes);
    }

    pub fn clear(&self) {
        self.results.clear();
    }

    /// Empties the cache often enough that unreachable results leave within `purge_deadline`.
    pub async fn run_purges(self: Arc<Self>, purge_deadline: Duration) {
        loop {
            tokio::time::sleep(purge_deadline / 4).await;
            self.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use lakeseek_types::KeyType;

    use super::*;

    #[test]
    fn a_scan_of_cold_keys_does_not_evict_a_hot_result() {
        let cache = ResultCache::new(1 << 20);
        let output = Output {
            body: vec![0; 10_000].into(),
            row_count: 1,
            next_cursor: None,
        };
        let build_fingerprint = |key: u32| xxhash_rust::xxh3::xxh3_128(&key.to_le_bytes());
        let keys = ["0", "1"].map(|text| KeyType::Long.parse_key(text).unwrap());
        for index in [0].into_iter().chain(0..10_000) {
            cache.record_miss(
                build_fingerprint(index),
                Format::Json,
                &output,
                "a",
                &keys[..1],
            );
        }
        assert!(cache.get(build_fingerprint(0), Format::Json).is_some());
        assert!(cache.get(build_fingerprint(0), Format::Arrow).is_none());
        assert_eq!(
            keys.each_ref().map(|key| cache.count_results("a", key)),
            [1, 0]
        );
        assert_eq!(cache.count_results("b", &keys[0]), 0);
    }
}
