//! Repeats requests that get no reply, as on a connection whose packets are silently dropped.
//!
//! The HTTP client's own timeout must allow for the largest transfer, so it is too long to keep
//! indexing within its lag bound.

use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use object_store::{GetResult, GetResultPayload, collect_bytes};

use crate::{Result, StorageError};

/// The timeouts of successive attempts, without the transfer time. The last attempt has none.
const BASE_TIMEOUTS: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(15)];
const MAX_BODY_PAUSE: Duration = Duration::from_secs(15);
const MIN_BYTES_PER_SECOND: u64 = 1 << 19;

/// Runs an idempotent request that transfers `byte_count` bytes.
pub(crate) async fn retry_if_stalled<F: Future>(
    byte_count: u64,
    send_request: impl Fn() -> F,
) -> F::Output {
    let transfer_time = Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND);
    for base_timeout in BASE_TIMEOUTS {
        let timeout = base_timeout + transfer_time;
        match tokio::time::timeout(timeout, send_request()).await {
            Ok(output) => return output,
            Err(_) => tracing::debug!(?timeout, "repeating a stalled storage request"),
        }
    }
    send_request().await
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
