//! Decides whether a lookup whose data file is gone waits for the next version.
//!
//! A table can delete the files of the served snapshot before their replacements are indexed. A file
//! that was lost, in contrast, is still listed by a catalog read that began after it was found missing.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use lakeseek_cluster::Freshness;
use lakeseek_types::wire::REPLICAS_LOADING;
use parking_lot::Mutex;
use tokio::time::Instant;

const MAX_FILE_COUNT: usize = 4096;

/// By the hash of the error that names it, when each file was first found missing.
#[derive(Default)]
pub(crate) struct MissingFiles(Mutex<HashMap<u64, Instant>>);

impl MissingFiles {
    /// Returns whether a later version may replace the file that `error` reports as missing, at a
    /// version with `freshness`.
    pub fn may_be_replaced(&self, error: &str, freshness: &Freshness) -> bool {
        let (now, mut files) = (Instant::now(), self.0.lock());
        if files.len() >= MAX_FILE_COUNT {
            files.clear();
        }
        let hash = FixedState::default().hash_one(error);
        let missing_time = now - *files.entry(hash).or_insert(now);
        let lag = Duration::from_millis(freshness.lag_ms);
        let reason = freshness.stale_reason.as_deref();
        let is_advancing = reason.is_none_or(|reason| reason == REPLICAS_LOADING);
        is_advancing && lag >= missing_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_file_is_awaited_until_a_later_catalog_read_still_lists_it() {
        let files = MissingFiles::default();
        let may_be_replaced = |error, lag_ms, reason: Option<&str>| {
            let stale_reason = reason.map(Into::into);
            let freshness = Freshness {
                lag_ms,
                stale_reason,
            };
            files.may_be_replaced(error, &freshness)
        };
        assert!(may_be_replaced("a", 500, None));
        tokio::time::advance(Duration::from_secs(2)).await;
        assert!(may_be_replaced("a", 2_500, None) && may_be_replaced("b", 500, None));
        assert!(!may_be_replaced("a", 500, None));
        assert!(!may_be_replaced("a", 2_500, Some("rollback")));
        assert!(may_be_replaced("a", 60_000, None));
    }
}
