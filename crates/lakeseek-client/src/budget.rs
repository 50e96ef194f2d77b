//! Bounds the attempts beyond the first by the answers that the cluster gives.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// An answer earns one token.
const TOKENS_PER_OPTIONAL_ATTEMPT: i64 = 10;
const INITIAL_TOKENS: i64 = 20 * TOKENS_PER_OPTIONAL_ATTEMPT;
/// Covers the requests that are in flight on a node when it pauses.
const MAX_TOKENS: i64 = 100 * TOKENS_PER_OPTIONAL_ATTEMPT;
/// The store counts as throttling for this long after a node has refused a lookup for that reason.
const THROTTLING_TIME: Duration = Duration::from_secs(3);

/// What an attempt costs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AttemptKind {
    /// The first, or one after a connection failure or a rate limit.
    Free,
    /// One after a failure or a long silence. It costs one token, and can overdraw the budget. So a
    /// broken node costs no answer, and a cluster that answers nothing gets no retries.
    Failover,
    /// One that load or lag can cause, on all nodes at once. These are limited to a tenth of the answers.
    Optional,
}

pub(crate) struct RetryBudget {
    tokens: AtomicI64,
    throttled_until: Mutex<Option<Instant>>,
}

impl RetryBudget {
    pub fn new() -> Self {
        Self {
            tokens: INITIAL_TOKENS.into(),
            throttled_until: Mutex::default(),
        }
    }

    pub fn record_throttling(&self) {
        *self.throttled_until.lock() = Some(Instant::now() + THROTTLING_TIME);
    }

    pub fn is_store_throttling(&self) -> bool {
        *self.throttled_until.lock() > Some(Instant::now())
    }

    pub fn record_answer(&self) {
        if self.tokens.load(Relaxed) < MAX_TOKENS {
            self.tokens.fetch_add(1, Relaxed);
        }
    }

    /// Returns whether the attempt may be made, and charges it if so.
    pub fn admit_attempt(&self, kind: AttemptKind) -> bool {
        let (cost, min_tokens) = match kind {
            AttemptKind::Free => return true,
            AttemptKind::Failover => (1, -MAX_TOKENS),
            AttemptKind::Optional => (TOKENS_PER_OPTIONAL_ATTEMPT, 0),
        };
        let subtract_cost = |tokens: i64| Some(tokens - cost).filter(|left| *left >= min_tokens);
        self.tokens
            .fetch_update(Relaxed, Relaxed, subtract_cost)
            .is_ok()
    }
}
