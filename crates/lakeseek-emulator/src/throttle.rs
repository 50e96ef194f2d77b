//! A request rate limit per directory prefix, by the generic cell rate algorithm.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// An idle prefix admits this much time's worth of requests at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// Replaces the profile's rate limit for the objects whose `BUCKET/KEY` starts with `prefix`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateLimit {
    pub prefix: String,
    /// For each directory, or for each partition if `partition_count` is set.
    pub gets_per_second: NonZeroU32,
    /// Hashes the directories to this many partitions, whose directories share one limit.
    pub partition_count: Option<NonZeroU32>,
    /// Applies only to the stored objects of a partitioned store's first peer, which enforces it
    /// on the clients of all peers together. Each peer needs the same rule.
    #[serde(default)]
    pub is_pooled: bool,
}

#[derive(Default)]
pub(crate) struct Throttle {
    /// The first limit whose prefix matches applies.
    pub limits: RwLock<Vec<RateLimit>>,
    /// By prefix hash and `is_pooled`, the uptime up to which admitted requests have used the rate.
    reserved_until: Mutex<HashMap<(u64, bool), Duration>>,
}

impl Throttle {
    pub fn has_pooled_limit(&self, path: &str) -> bool {
        let limits = self.limits.read();
        (limits.iter()).any(|limit| limit.is_pooled && path.starts_with(&limit.prefix))
    }

    /// Applies the limits with `is_pooled`, or the others. `default_rate` applies to each directory
    /// that none of them matches.
    pub fn admit_request(
        &self,
        path: &str,
        is_pooled: bool,
        default_rate: Option<NonZeroU32>,
        uptime: Duration,
    ) -> bool {
        let Some((partition, requests_per_second)) =
            self.find_partition(path, is_pooled, default_rate)
        else {
            return true;
        };
        let mut prefixes = self.reserved_until.lock();
        let reserved_until = prefixes.entry((partition, is_pooled)).or_default();
        let reservation =
            uptime.max(*reserved_until) + Duration::from_secs(1) / requests_per_second.get();
        let is_admitted = reservation <= uptime + BURST_DURATION;
        if is_admitted {
            *reserved_until = reservation;
        }
        is_admitted
    }

    /// Returns the hash that identifies the partition of `path`, and its rate.
    fn find_partition(
        &self,
        path: &str,
        is_pooled: bool,
        default_rate: Option<NonZeroU32>,
    ) -> Option<(u64, NonZeroU32)> {
        let hash_directory = || xxh3_64(path.rsplit_once('/').unwrap_or_default().0.as_bytes());
        let limits = self.limits.read();
        let Some(limit) = limits
            .iter()
            .find(|limit| limit.is_pooled == is_pooled && path.starts_with(&limit.prefix))
        else {
            return default_rate.map(|rate| (hash_directory(), rate));
        };
        let partition = match limit.partition_count {
            Some(count) => xxh3_64_with_seed(
                limit.prefix.as_bytes(),
                hash_directory() % u64::from(count.get()),
            ),
            None => hash_directory(),
        };
        Some((partition, limit.gets_per_second))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_each_prefix_separately() {
        let throttle = Throttle::default();
        let rate = NonZeroU32::new(100);
        let count_admitted = |path, uptime_ms| {
            (0..1000)
                .filter(|_| {
                    throttle.admit_request(path, false, rate, Duration::from_millis(uptime_ms))
                })
                .count()
        };
        assert_eq!(count_admitted("lake/a/1", 0), 100);
        assert_eq!(count_admitted("lake/a/2", 500), 50);
        assert_eq!(count_admitted("lake/b/1", 500), 100);
    }

    #[test]
    fn directories_share_the_partitions_of_a_limit() {
        let throttle = Throttle::default();
        throttle.limits.write().push(RateLimit {
            prefix: "index/".into(),
            gets_per_second: NonZeroU32::new(10).unwrap(),
            partition_count: NonZeroU32::new(4),
            is_pooled: false,
        });
        let count_admitted = |bucket: &str| {
            let paths = (0..1000).map(|number| format!("{bucket}/{number}/object"));
            paths
                .filter(|path| throttle.admit_request(path, false, None, Duration::ZERO))
                .count()
        };
        assert_eq!(count_admitted("index"), 40);
        assert_eq!(count_admitted("lake"), 1000);
    }
}
