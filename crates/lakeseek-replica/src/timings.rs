//! The intervals of shard maintenance.

use std::time::Duration;

/// A node with more shards of an index polls each less often, and so sends no more requests.
const MAX_FREQUENTLY_POLLED_SHARDS: usize = 32;
/// The merges of one purge can wait for two publications, whatever the deadline.
const PUBLICATION_ALLOWANCE: Duration = Duration::from_millis(4500);

/// Scaled so that a deleted entry leaves every object, disk and cache within `purge_deadline`, even
/// if the first two replicas of its shard fail to merge.
#[derive(Clone, Copy)]
pub(crate) struct Timings {
    /// How often a changed shard commits its tail. Each commit costs two PUTs and a LIST, and a
    /// restart reads the deltas since the last one.
    pub flush_interval: Duration,
    /// How often a shard commits an empty tail, which only lets deltas be deleted. The versions of
    /// this time fit the cache of manifests.
    pub empty_flush_interval: Duration,
    /// How often a changed shard is purged.
    pub purge_interval: Duration,
    /// After how long a version that is not purged counts as overdue.
    pub purge_alert_delay: Duration,
    /// How often a shard without commits looks for objects that interrupted work left behind.
    pub collection_interval: Duration,
    pub manifest_poll_interval: Duration,
    /// Bounds [`Self::stretch_interval`].
    max_poll_interval: Duration,
    /// How often a changed shard looks for due work. A purge takes several such checks.
    pub check_interval: Duration,
    /// How often a shard that has merged every version looks for due work.
    pub idle_check_interval: Duration,
    /// How long a superseded version or segment stays readable for requests in flight.
    pub retirement_delay: Duration,
    /// How long a superseded value object stays readable for replicas that list it.
    pub value_retirement_delay: Duration,
    /// How long a node keeps a shard that is no longer placed on it.
    pub release_delay: Duration,
    /// How long segments are kept that cannot be maintained, and so may hold erased keys.
    pub abandonment_delay: Duration,
    /// How long after the first failure of a delete its rows are left to an indexer, which starts
    /// after a quarter of the deadline. The rest is for the merge and the collection.
    pub withholding_delay: Duration,
    /// How long an object without a copy must stay unreadable before its records count as lost.
    pub loss_confirmation_delay: Duration,
}

impl Timings {
    pub fn new(purge_deadline: Duration) -> Self {
        let scale = |divisor: u32, max_seconds| {
            (purge_deadline / divisor)
                .clamp(Duration::from_millis(250), Duration::from_secs(max_seconds))
        };
        Self {
            flush_interval: scale(8, 120),
            empty_flush_interval: scale(8, 600),
            purge_interval: purge_deadline / 4,
            purge_alert_delay: purge_deadline / 4 * 3,
            collection_interval: scale(8, 1800),
            manifest_poll_interval: scale(16, 30),
            max_poll_interval: purge_deadline / 16,
            check_interval: scale(32, 1),
            idle_check_interval: scale(256, 15),
            retirement_delay: scale(16, 5),
            value_retirement_delay: scale(6, 90),
            release_delay: scale(8, 60),
            abandonment_delay: purge_deadline / 2,
            withholding_delay: (purge_deadline / 2).saturating_sub(PUBLICATION_ALLOWANCE),
            loss_confirmation_delay: scale(8, 10),
        }
    }

    /// Returns a delay for work that is due every `interval` on a node with few shards. For a larger
    /// `shard_count` it is longer, and random, so that the shards spread out.
    pub fn stretch_interval(&self, interval: Duration, shard_count: usize) -> Duration {
        let factor = shard_count as f64 / MAX_FREQUENTLY_POLLED_SHARDS as f64;
        // The mean delay is `factor` times `interval`.
        let max_delay = interval
            .mul_f64((2.0 * factor - 1.0).max(1.0))
            .min(self.max_poll_interval);
        match max_delay > interval {
            true => lakeseek_runtime::random_range(interval..max_delay),
            false => interval,
        }
    }
}
