//! A request rate limit per directory prefix, by the generic cell rate algorithm.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::time::Duration;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// An idle prefix admits this much time's worth of requests at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Throttle {
    /// By prefix hash, the uptime up to which admitted requests have used the rate.
    reserved_until: Mutex<HashMap<u64, Duration>>,
}

impl Throttle {
    pub fn admit_request(
        &self,
        path: &str,
        requests_per_second: NonZeroU32,
        uptime: Duration,
    ) -> bool {
        let (prefix, _) = path.rsplit_once('/').unwrap_or_default();
        let mut prefixes = self.reserved_until.lock();
        let reserved_until = prefixes.entry(xxh3_64(prefix.as_bytes())).or_default();
        let reservation =
            uptime.max(*reserved_until) + Duration::from_secs(1) / requests_per_second.get();
        let is_admitted = reservation <= uptime + BURST_DURATION;
        if is_admitted {
            *reserved_until = reservation;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_each_prefix_separately() {
        let throttle = Throttle::default();
        let rate = NonZeroU32::new(100).unwrap();
        let count_admitted = |path, uptime_ms| {
            (0..1000)
                .filter(|_| throttle.admit_request(path, rate, Duration::from_millis(uptime_ms)))
                .count()
        };
        assert_eq!(count_admitted("lake/a/1", 0), 100);
        assert_eq!(count_admitted("lake/a/2", 500), 50);
        assert_eq!(count_admitted("lake/b/1", 500), 100);
    }
}
