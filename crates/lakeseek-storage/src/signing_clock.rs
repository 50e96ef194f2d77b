//! The time in AWS signatures: the local clock, until a service reports that it is wrong.

use std::sync::atomic::{AtomicI64, Ordering};

use chrono::{DateTime, TimeDelta, Utc};

/// There is one for the process, because the error is that of the machine's clock.
static OFFSET_SECONDS: AtomicI64 = AtomicI64::new(0);

pub(crate) fn get_time() -> DateTime<Utc> {
    lakeseek_runtime::get_wall_time() + TimeDelta::seconds(OFFSET_SECONDS.load(Ordering::Relaxed))
}

pub(crate) fn is_corrected() -> bool {
    OFFSET_SECONDS.load(Ordering::Relaxed) != 0
}

/// Services other than S3 report skew only in the message, under the code of any wrong signature.
pub(crate) fn reports_skew(error_body: &str) -> bool {
    error_body.contains("Signature expired") || error_body.contains("Signature not yet current")
}

pub(crate) fn set_time(server_time: DateTime<Utc>) {
    let offset_seconds = (server_time - lakeseek_runtime::get_wall_time()).num_seconds();
    if (OFFSET_SECONDS.swap(offset_seconds, Ordering::Relaxed) - offset_seconds).abs() > 60 {
        tracing::warn!(
            offset_seconds,
            "the local clock differs from the store's; signing requests with the store's time"
        );
    }
}
