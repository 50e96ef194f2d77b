//! What the client has observed about one node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

pub(crate) struct Node {
    pub url: String,
    in_flight_count: AtomicU64,
    response_count: AtomicU64,
    is_down: AtomicBool,
}

/// Counts one request as in flight until it is dropped.
pub(crate) struct InFlightGuard<'a>(&'a Node);

impl Drop for InFlightGuard<'_> {
    fn drop(&mut self) {
        self.0.in_flight_count.fetch_sub(1, Relaxed);
    }
}

impl Node {
    pub fn new(url: &str) -> Arc<Self> {
        Arc::new(Self {
            url: url.trim_end_matches('/').into(),
            in_flight_count: AtomicU64::new(0),
            response_count: AtomicU64::new(0),
            is_down: AtomicBool::new(false),
        })
    }

    pub fn start_request(&self) -> InFlightGuard<'_> {
        self.in_flight_count.fetch_add(1, Relaxed);
        InFlightGuard(self)
    }

    pub fn in_flight_count(&self) -> u64 {
        self.in_flight_count.load(Relaxed)
    }

    pub fn response_count(&self) -> u64 {
        self.response_count.load(Relaxed)
    }

    pub fn record_response(&self) {
        self.response_count.fetch_add(1, Relaxed);
    }

    pub fn is_down(&self) -> bool {
        self.is_down.load(Relaxed)
    }

    /// Returns the previous value.
    pub fn set_down(&self, is_down: bool) -> bool {
        self.is_down.swap(is_down, Relaxed)
    }
}
