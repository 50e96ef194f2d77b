//! Repeats requests that get no reply, as on a connection whose packets are silently dropped.
//!
//! The HTTP client's own timeout must allow for the largest transfer, so it is too long to keep
//! indexing within its lag bound.

use std::time::Duration;

/// The timeouts of successive attempts, without the transfer time. The last attempt has none.
const BASE_TIMEOUTS: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(15)];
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
