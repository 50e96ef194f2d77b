//! What the client has observed about one node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use http::HeaderMap;
use lakeseek_types::NodeId;
use lakeseek_types::wire::headers;

pub(crate) struct Node {
    pub url: String,
    /// The id that the topology lists at `url`; `None` if `url` is a configured one.
    pub expected_id: Option<NodeId>,
    in_flight_count: AtomicU64,
    response_count: AtomicU64,
    utilization_percent: AtomicU8,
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
    pub fn new(url: &str, expected_id: Option<NodeId>) -> Arc<Self> {
        Arc::new(Self {
            url: url.trim_end_matches('/').into(),
            expected_id,
            in_flight_count: AtomicU64::new(0),
            response_count: AtomicU64::new(0),
            utilization_percent: AtomicU8::new(0),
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

    /// Returns what the node reported in its last answer, or 0 before the first.
    pub fn utilization_percent(&self) -> u8 {
        self.utilization_percent.load(Relaxed)
    }

    pub fn record_utilization(&self, response_headers: &HeaderMap) {
        let value = response_headers.get(headers::UTILIZATION);
        if let Some(percent) = value.and_then(|value| value.to_str().ok()?.parse().ok()) {
            self.utilization_percent.store(percent, Relaxed);
        }
    }

    pub fn is_down(&self) -> bool {
        self.is_down.load(Relaxed)
    }

    /// Returns the previous value.
    pub fn set_down(&self, is_down: bool) -> bool {
        self.is_down.swap(is_down, Relaxed)
    }
}
