//! Repeats requests that get no reply, as on a connection whose packets are silently dropped.
//!
//! The HTTP client's own timeout must allow for the largest transfer, so it is too long to keep
//! indexing within its lag bound.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use object_store::{GetResult, GetResultPayload, collect_bytes};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Result, StorageError};

/// The timeouts of successive attempts, without the transfer time. The third attempt has none,
/// so that a slow store can answer it, but further attempts with the second timeout run beside it.
const BASE_TIMEOUTS: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(15)];
const MAX_BODY_PAUSE: Duration = Duration::from_secs(15);
const MIN_BYTES_PER_SECOND: u64 = 1 << 19;
/// A request is overdue after this time plus its transfer time. It has then been repeated.
const BASE_OVERDUE_TIMEOUT: Duration = Duration::from_secs(10);

/// The URL of each request that is overdue and still awaited, and since when. Oldest first.
#[derive(Default)]
pub(crate) struct OverdueRequests(Mutex<Vec<Weak<(String, Instant)>>>);

impl OverdueRequests {
    /// Runs `request`, which transfers `byte_count` bytes of `url`.
    pub async fn track_request<F: Future>(
        &self,
        url: &str,
        byte_count: u64,
        request: F,
    ) -> F::Output {
        let mut request = pin!(request);
        let timeout = BASE_OVERDUE_TIMEOUT + estimate_transfer_time(byte_count);
        if let Ok(output) = tokio::time::timeout(timeout, &mut request).await {
            return output;
        }
        let entry = Arc::new((url.to_owned(), Instant::now()));
        {
            let mut entries = self.0.lock();
            entries.retain(|entry| entry.strong_count() > 0);
            entries.push(Arc::downgrade(&entry));
        }
        request.await
    }

    /// Runs [`retry_if_stalled`] as one request.
    pub async fn send_idempotent_request<F: Future>(
        &self,
        url: &str,
        byte_count: u64,
        send_request: impl Fn() -> F,
    ) -> F::Output {
        let request = Box::pin(retry_if_stalled(byte_count, send_request));
        self.track_request(url, byte_count, request).await
    }

    pub fn find_oldest_request(&self, url_prefix: &str) -> Option<(String, Instant)> {
        let entries = self.0.lock();
        let mut requests = entries.iter().filter_map(Weak::upgrade);
        let oldest = requests.find(|request| request.0.starts_with(url_prefix));
        oldest.map(Arc::unwrap_or_clone)
    }
}

fn estimate_transfer_time(byte_count: u64) -> Duration {
    Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND)
}

/// Runs an idempotent request that transfers `byte_count` bytes.
pub(crate) async fn retry_if_stalled<F: Future>(
    byte_count: u64,
    send_request: impl Fn() -> F,
) -> F::Output {
    let transfer_time = estimate_transfer_time(byte_count);
    for base_timeout in BASE_TIMEOUTS {
        let timeout = base_timeout + transfer_time;
        match tokio::time::timeout(timeout, send_request()).await {
            Ok(output) => return output,
            Err(_) => tracing::debug!(?timeout, "repeating a stalled storage request"),
        }
    }
    // Otherwise a request that a long partition dropped would outlast it by the client's timeout.
    let repeat_request = async {
        let timeout = BASE_TIMEOUTS[1] + transfer_time;
        tokio::time::sleep(timeout).await;
        loop {
            if let Ok(output) = tokio::time::timeout(timeout, Box::pin(send_request())).await {
                return output;
            }
        }
    };
    tokio::select! {
        biased;
        output = send_request() => output,
        output = repeat_request => output,
    }
}

/// Fails if no byte arrives for [`MAX_BODY_PAUSE`].
pub(crate) async fn receive_body(url: &str, response: GetResult) -> Result<Bytes> {
    let convert_error = |error| StorageError::from_object_store(url, error);
    let length = response.range.end - response.range.start;
    let GetResultPayload::Stream(chunks) = response.payload else {
        return response.bytes().await.map_err(convert_error);
    };
    let chunks = stream::try_unfold(chunks, |mut chunks| async move {
        let chunk = tokio::time::timeout(MAX_BODY_PAUSE, chunks.try_next()).await;
        let chunk = chunk.map_err(|_| StorageError::unavailable(url, "the response stalled"))?;
        Ok(chunk.map_err(convert_error)?.map(|chunk| (chunk, chunks)))
    });
    collect_bytes(Box::pin(chunks), Some(length)).await
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    const CLIENT_TIMEOUT: Duration = Duration::from_secs(120);

    #[tokio::test(start_paused = true)]
    async fn a_request_ends_soon_after_a_partition_that_dropped_its_packets() {
        for outage_seconds in [3, 18, 20, 45, 100] {
            let healed_at = Instant::now() + Duration::from_secs(outage_seconds);
            let send_request = || async {
                let is_delivered = Instant::now() >= healed_at;
                sleep(CLIENT_TIMEOUT * u32::from(!is_delivered)).await;
                is_delivered
            };
            assert!(retry_if_stalled(0, send_request).await, "{outage_seconds}");
            assert!(healed_at.elapsed() <= BASE_TIMEOUTS[1], "{outage_seconds}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_is_overdue_after_its_transfer_time_and_until_it_is_dropped() {
        let (requests, started_at) = (OverdueRequests::default(), Instant::now());
        let stall = requests.track_request("a/b", 5 * MIN_BYTES_PER_SECOND, sleep(CLIENT_TIMEOUT));
        let mut stall = Box::pin(stall);
        timeout(Duration::from_secs(20), &mut stall)
            .await
            .unwrap_err();
        let expected = ("a/b".into(), started_at + Duration::from_secs(15));
        assert_eq!(requests.find_oldest_request("a/"), Some(expected));
        assert_eq!(requests.find_oldest_request("b/"), None);
        drop(stall);
        assert_eq!(requests.find_oldest_request("a/"), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slower_than_every_timeout_still_answers() {
        let started_at = Instant::now();
        retry_if_stalled(0, || sleep(CLIENT_TIMEOUT)).await;
        let expected = BASE_TIMEOUTS.iter().sum::<Duration>() + CLIENT_TIMEOUT;
        assert_eq!(started_at.elapsed(), expected);
    }
}
