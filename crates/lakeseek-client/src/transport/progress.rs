//! Keeps the attempts of one request from downloading a large answer at the same time.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Copies of a smaller body do not delay each other much.
pub(crate) const MIN_TRACKED_BODY_BYTES: u64 = 256 << 10;
/// A body that has had no data for this long counts as stalled.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);

/// When a large body last received data.
#[derive(Default)]
pub(crate) struct BodyProgress(Mutex<Option<Instant>>);

impl BodyProgress {
    pub fn record_data(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// Returns when the arriving body counts as stalled, if one is arriving.
    pub fn get_stall_time(&self) -> Option<Instant> {
        Some((*self.0.lock())? + STALL_TIMEOUT).filter(|time| *time > Instant::now())
    }

    /// Waits until no other body is arriving.
    pub async fn start_body(&self) {
        while let Some(time) = self.get_stall_time() {
            sleep_until(time).await;
        }
        self.record_data();
    }
}
