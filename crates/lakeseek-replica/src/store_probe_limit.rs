//! Bounds a node's concurrent probes of the index store.
//!
//! A throttled store answers only after retries, so slow probes are the sign of an overload. The
//! limit then falls until probes have about as many reads in flight as the loading of shards.
//! Without that, they would starve the loading that ends their need, and the reads of the head.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

const MAX_PROBE_COUNT: u32 = 256;
const MIN_PROBE_COUNT: u32 = 4;
const MAX_OPEN_COUNT: u32 = 64;
const MIN_OPEN_COUNT: u32 = 4;
/// A healthy store rarely takes this long, even for the five rounds of a probe with empty caches.
const SLOW_PROBE_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct StoreProbeLimit {
    permits: Semaphore,
    /// How many permits a probe takes. A slow probe doubles it, and any other takes off a quarter.
    weight: AtomicU32,
}

/// Adjusts the limit when it is dropped, so a lookup that times out counts too.
pub(crate) struct StoreProbePermit<'a> {
    limit: &'a StoreProbeLimit,
    started_at: Instant,
    _permits: Option<SemaphorePermit<'a>>,
}

impl StoreProbeLimit {
    pub fn new() -> Self {
        Self {
            permits: Semaphore::new(MAX_PROBE_COUNT as usize),
            weight: AtomicU32::new(1),
        }
    }

    pub async fn acquire_permit(&self) -> StoreProbePermit<'_> {
        let permits = self
            .permits
            .acquire_many(self.weight.load(Ordering::Relaxed));
        StoreProbePermit {
            _permits: permits.await.ok(),
            limit: self,
            started_at: Instant::now(),
        }
    }

    /// Returns how many segments one probe may open at once.
    pub fn get_max_open_count(&self) -> usize {
        (MAX_OPEN_COUNT / self.weight.load(Ordering::Relaxed)).max(MIN_OPEN_COUNT) as usize
    }
}

impl Drop for StoreProbePermit<'_> {
    fn drop(&mut self) {
        let is_slow = self.started_at.elapsed() >= SLOW_PROBE_DURATION;
        let adjust_weight = |weight: u32| match is_slow {
            true => Some((2 * weight).min(MAX_PROBE_COUNT / MIN_PROBE_COUNT)),
            false => (weight > 1).then(|| weight * 3 / 4),
        };
        let weight = &self.limit.weight;
        let _ = weight.fetch_update(Ordering::Relaxed, Ordering::Relaxed, adjust_weight);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    fn acquire_all_permits(limit: &StoreProbeLimit) -> Vec<StoreProbePermit<'_>> {
        std::iter::from_fn(|| unconstrained(limit.acquire_permit()).now_or_never()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_probes_lower_the_limit_and_fast_ones_restore_it() {
        let limit = StoreProbeLimit::new();
        let permits = acquire_all_permits(&limit);
        assert_eq!((permits.len(), limit.get_max_open_count()), (256, 64));
        tokio::time::sleep(SLOW_PROBE_DURATION).await;
        drop(permits);
        assert_eq!(limit.get_max_open_count(), 4);
        assert_eq!(acquire_all_permits(&limit).len(), 4);
        for _ in 0..16 {
            drop(limit.acquire_permit().await);
        }
        assert_eq!(acquire_all_permits(&limit).len(), 256);
    }
}
