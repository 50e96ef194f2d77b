//! Limits the requests in flight to a node that is shedding load.
//!
//! A refusal costs a node's network nearly as much as an answer. Each one shrinks the window by a
//! request, and each answer grows it by a tenth, so the node refuses about one request for every ten
//! that it answers, however many the application makes.

use std::collections::HashSet;
use std::time::Duration;

use lakeseek_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The window is lifted this long after the last refusal.
const LIFETIME: Duration = Duration::from_secs(1);
const MIN_SIZE: f64 = 2.0;
const GROWTH_PER_ANSWER: f64 = 0.1;
/// Leaves room for the usual bursts, so that a single refusal causes no others.
const MAX_SIZE_PER_REQUEST_IN_FLIGHT: f64 = 1.25;

#[derive(Default)]
pub(crate) struct SendWindow(Mutex<Option<WindowState>>);

struct WindowState {
    size: f64,
    expiry: Instant,
    /// A load balancer's URL leads to several nodes.
    shedding_node_ids: HashSet<Option<NodeId>>,
}

impl SendWindow {
    /// Returns `None` if there is no limit.
    pub fn get_size(&self) -> Option<f64> {
        let mut window = self.0.lock();
        window.take_if(|state| state.expiry <= Instant::now());
        window.as_ref().map(|state| state.size)
    }

    pub fn record_refusal(&self, node_id: Option<NodeId>, in_flight_count: u64) {
        let max_size = MIN_SIZE + MAX_SIZE_PER_REQUEST_IN_FLIGHT * in_flight_count as f64;
        let size = self.get_size().map_or(max_size, |size| size - 1.0);
        let mut window = self.0.lock();
        let mut shedding_node_ids = window
            .take()
            .map(|state| state.shedding_node_ids)
            .unwrap_or_default();
        shedding_node_ids.insert(node_id);
        *window = Some(WindowState {
            size: size.clamp(MIN_SIZE, max_size),
            expiry: Instant::now() + LIFETIME,
            shedding_node_ids,
        });
    }

    /// An answer from a node that has shed nothing lifts the window.
    pub fn record_answer(&self, node_id: Option<NodeId>) {
        let mut window = self.0.lock();
        window.take_if(|state| !state.shedding_node_ids.contains(&node_id));
        if let Some(state) = &mut *window {
            state.size += GROWTH_PER_ANSWER;
        }
    }
}
