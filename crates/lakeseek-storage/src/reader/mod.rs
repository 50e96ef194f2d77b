//! The read path of lookups.

mod trace;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lakeseek_types::ByteRange;
use tokio::time::Instant;

pub use trace::{AttemptOutcome, AttemptTrace, ReadTrace};

use crate::{ETag, Result, Storage, StorageError};

#[derive(Clone, Debug)]
pub struct ReaderConfig {
    /// The p99 lookup latency that hedging aims for. It is not a timeout.
    pub latency_target: Duration,
    /// The most duplicates per read, on average. Zero disables hedging.
    pub hedge_budget: f64,
}

impl Default for ReaderConfig {
    fn default() -> Self {
        Self {
            latency_target: Duration::from_millis(60),
            hedge_budget: 1.5,
        }
    }
}

/// A range of an immutable object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadRequest {
    pub url: Arc<str>,
    pub range: ByteRange,
}

#[derive(Clone, Debug)]
pub struct ReadOptions {
    /// When the lookup arrived. The latency target counts from here.
    pub arrival: Instant,
    /// When the reads fail with [`StorageError::Timeout`].
    pub deadline: Instant,
    pub trace: Option<ReadTrace>,
}

/// Reads verified byte ranges. Cheap to clone. Use it on the serving runtime only.
#[derive(Clone)]
pub struct RangeReader {
    storage: Storage,
}

impl RangeReader {
    pub fn new(storage: Storage, _config: ReaderConfig) -> Self {
        Self { storage }
    }

    /// Returns the verified bytes of every request, in order, or the first error.
    pub async fn read_all(
        &self,
        requests: Vec<ReadRequest>,
        _options: ReadOptions,
    ) -> Result<Vec<Bytes>> {
        futures::future::try_join_all(requests.into_iter().map(
            |ReadRequest { url, range }| async move {
                let bytes = self
                    .storage
                    .get_range(&url, range.offset..range.end())
                    .await?;
                if !range.matches(&bytes) {
                    return Err(StorageError::Corrupt {
                        url: url.to_string(),
                        offset: range.offset,
                        length: range.length.into(),
                    });
                }
                Ok(bytes)
            },
        ))
        .await
    }

    /// Reads a small mutable object with a request that starts after this call.
    pub async fn get_fresh(&self, url: &str) -> Result<Option<(Bytes, ETag)>> {
        self.storage.get_tagged(url).await
    }

    /// Reports the time from the return of `read_all` until the lookup's response was ready.
    pub fn record_finish_time(&self, _duration: Duration) {}
}
