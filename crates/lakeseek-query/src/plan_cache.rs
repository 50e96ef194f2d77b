//! A cache of plans that all indexes of a node share, bounded in bytes.

use std::hash::Hash;
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// Gives few shards, so that one can hold the plan of a wide table.
const ESTIMATED_PLAN_COUNT: usize = 128;

pub(crate) struct PlanCache<K, P>(Cache<K, (Arc<P>, usize), ByteWeighter>);

#[derive(Clone)]
struct ByteWeighter;

impl<K, P> Weighter<K, (Arc<P>, usize)> for ByteWeighter {
    fn weight(&self, _: &K, (_, byte_count): &(Arc<P>, usize)) -> u64 {
        *byte_count as u64
    }
}

impl<K: Eq + Hash, P> PlanCache<K, P> {
    pub fn new(max_bytes: u64) -> Self {
        Self(Cache::with_weighter(
            ESTIMATED_PLAN_COUNT,
            max_bytes,
            ByteWeighter,
        ))
    }

    pub fn get(&self, key: &K) -> Option<Arc<P>> {
        Some(self.0.get(key)?.0)
    }

    pub fn insert(&self, key: K, plan: Arc<P>, byte_count: usize) {
        self.0.insert(key, (plan, byte_count));
    }
}
