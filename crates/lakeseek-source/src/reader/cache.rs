//! A cache of parsed delete files, because one delete file often applies to many data files.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

use crate::TableError;

pub(super) const CAPACITY_BYTES: u64 = 64 << 20;
/// Equality deletes hold erased keys, which must not stay in memory on an idle node.
pub(super) const TIME_TO_LIVE: Duration = Duration::from_secs(60);

#[derive(Clone)]
struct SizeWeighter;

impl<K, V> Weighter<K, (V, usize)> for SizeWeighter {
    fn weight(&self, _key: &K, (_, size_bytes): &(V, usize)) -> u64 {
        *size_bytes as u64 + 1024
    }
}

pub(super) struct DeleteCache<K, V>(Arc<Cache<K, (Arc<V>, usize), SizeWeighter>>);

impl<K, V> DeleteCache<K, V>
where
    K: Clone + Eq + Hash + Send + Sync + 'static,
    V: Send + Sync + 'static,
{
    pub fn new() -> Self {
        // An item must fit in one shard.
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(1024)
            .weight_capacity(CAPACITY_BYTES)
            .build();
        let options = options.expect("both capacities are set");
        Self(Arc::new(Cache::with_options(
            options,
            SizeWeighter,
            DefaultHashBuilder::default(),
            DefaultLifecycle::default(),
        )))
    }

    /// `load` gives a value and its size in bytes. Concurrent calls for one key share it.
    pub async fn get_or_load(
        &self,
        key: K,
        load: impl Future<Output = Result<(V, usize), TableError>>,
    ) -> Result<Arc<V>, TableError> {
        let guard = match self.0.get_value_or_guard_async(&key).await {
            Ok((value, _)) => return Ok(value),
            Err(guard) => guard,
        };
        let (value, size_bytes) = load.await?;
        let value = Arc::new(value);
        if guard.insert((value.clone(), size_bytes)).is_ok() {
            let cache = Arc::downgrade(&self.0);
            tokio::spawn(async move {
                tokio::time::sleep(TIME_TO_LIVE).await;
                if let Some(cache) = cache.upgrade() {
                    cache.remove(&key);
                }
            });
        }
        Ok(value)
    }
}
