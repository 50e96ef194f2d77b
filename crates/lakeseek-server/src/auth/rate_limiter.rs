//! A lock-free rate limiter: the generic cell rate algorithm, with a burst of one second.

use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use quick_cache::sync::Cache;
use tokio::time::Instant;

use super::TokenDigest;

const SECOND_NS: u64 = 1_000_000_000;
const MAX_SUBJECT_COUNT: usize = 50_000;

/// One limit for each subject of a section: a fixed token, a claimed key or a `sub`.
pub(super) struct SubjectLimiters {
    pub rate_per_second: NonZeroU32,
    limiters: Cache<TokenDigest, Arc<RateLimiter>>,
}

impl SubjectLimiters {
    pub fn new(rate_per_second: NonZeroU32) -> Self {
        Self {
            rate_per_second,
            limiters: Cache::new(MAX_SUBJECT_COUNT),
        }
    }

    /// A refusal returns the time until `cost` is admitted, if it is within the burst.
    pub fn try_acquire(&self, subject: &TokenDigest, cost: u64) -> Result<(), Duration> {
        let create_limiter =
            || Ok::<_, Infallible>(Arc::new(RateLimiter::new(self.rate_per_second)));
        let Ok(limiter) = self.limiters.get_or_insert_with(subject, create_limiter);
        limiter.try_acquire_at(limiter.created_at.elapsed().as_nanos() as u64, cost)
    }
}

struct RateLimiter {
    rate_per_second: NonZeroU32,
    created_at: Instant,
    /// The time since `created_at` that the admitted requests would take at the permitted rate.
    used_until_ns: AtomicU64,
}

impl RateLimiter {
    pub fn new(rate_per_second: NonZeroU32) -> Self {
        Self {
            rate_per_second,
            created_at: Instant::now(),
            used_until_ns: AtomicU64::new(0),
        }
    }

    fn try_acquire_at(&self, now_ns: u64, cost: u64) -> Result<(), Duration> {
        let interval_ns = SECOND_NS / u64::from(self.rate_per_second.get());
        let max_used_until_ns = now_ns + SECOND_NS;
        let add_cost = |used_until_ns: u64| used_until_ns.max(now_ns) + cost * interval_ns;
        let advance = |used_until_ns| {
            Some(add_cost(used_until_ns)).filter(|end_ns| *end_ns <= max_used_until_ns)
        };
        self.used_until_ns
            .fetch_update(Relaxed, Relaxed, advance)
            .map(drop)
            .map_err(|used_until_ns| {
                Duration::from_nanos(add_cost(used_until_ns) - max_used_until_ns)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_one_burst_and_then_the_rate() {
        let limiter = RateLimiter::new(NonZeroU32::new(10).unwrap());
        let count_admitted = |now_ns| {
            (0..100)
                .filter(|_| limiter.try_acquire_at(now_ns, 1).is_ok())
                .count()
        };
        assert_eq!(count_admitted(0), 10);
        assert_eq!(count_admitted(SECOND_NS / 2), 5);
        assert_eq!(count_admitted(60 * SECOND_NS), 10);
        assert!(limiter.try_acquire_at(70 * SECOND_NS, 11).is_err());
        assert!(limiter.try_acquire_at(70 * SECOND_NS, 7).is_ok());
        assert_eq!(
            limiter.try_acquire_at(70 * SECOND_NS, 7),
            Err(Duration::from_millis(400))
        );
        assert_eq!(count_admitted(70 * SECOND_NS), 3);
        assert_eq!(count_admitted(75 * SECOND_NS), 10);
    }
}
