//! One URL, its connections, and what the client has observed about it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use http::Response;
use lakeseek_types::NodeId;
use lakeseek_types::redaction::redact_secrets;
use lakeseek_types::wire::headers;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};

use crate::ejection::EjectionState;
use crate::random::draw_fraction;
use crate::response::parse_header;
use crate::transport::progress::BodyProgress;
use crate::transport::{ApiRequest, Endpoint, HEALTH_PATH, Transport};
use crate::window::SendWindow;
use crate::zone::Zone;
use crate::{ClientError, Result};

/// The timeout of a health check, and the least interval after one that failed.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The least interval between the health checks that wait for the end of a `lakeseek-node-state`.
const STATE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A node that joins or returns has to load the versions that it missed, and to open its connections.
const SLOW_START_DURATION: Duration = Duration::from_secs(2);
/// Above this utilization, the duplicate of a slow lookup would make others slow.
const MAX_HEDGE_UTILIZATION: f64 = 75.0;
/// A connection that has been idle for this long gets a health check, before its pool would close it.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// After this long without a response, another process may have a discovered node's address.
const IDENTITY_LIFETIME: Duration = Duration::from_secs(5);

pub(crate) struct Node {
    /// Without credentials, which this client does not send.
    pub url: Arc<str>,
    /// The id that the topology lists at `url`. `None` for a configured URL, which may be a load
    /// balancer.
    pub expected_id: Option<NodeId>,
    /// `None` unless the serving nodes are in several zones.
    pub zone: ArcSwapOption<Zone>,
    pub ejection: EjectionState,
    is_responsive: AtomicBool,
    /// Whether the last response had `lakeseek-node-state`.
    is_withdrawn: AtomicBool,
    pub in_flight_count: AtomicU64,
    response_count: AtomicU64,
    utilization_percent: AtomicU8,
    next_check_time: Mutex<Instant>,
    last_response_time: Mutex<Instant>,
    slow_start_time: Mutex<Option<Instant>>,
    window: SendWindow,
    endpoint: Endpoint,
}

/// The responses so far from a node, and from its zone.
#[derive(Clone, Copy, Default)]
pub(crate) struct ResponseCounts {
    node_count: u64,
    zone_count: Option<u64>,
}

/// Counts one request as in flight until it is dropped.
struct InFlightGuard<'a>(&'a Node);

impl Drop for InFlightGuard<'_> {
    fn drop(&mut self) {
        self.0.in_flight_count.fetch_sub(1, Relaxed);
    }
}

impl Node {
    /// A discovered address may belong to another cluster, so it starts as unavailable.
    pub fn new(url: &str, expected_id: Option<NodeId>, transport: &Arc<Transport>) -> Arc<Self> {
        let url: Arc<str> = redact_secrets(url.trim_end_matches('/')).into();
        Arc::new(Self {
            endpoint: Endpoint::new(url.clone(), transport.clone()),
            url,
            expected_id,
            zone: ArcSwapOption::empty(),
            ejection: EjectionState::new(),
            is_responsive: expected_id.is_none().into(),
            is_withdrawn: false.into(),
            in_flight_count: 0.into(),
            response_count: 0.into(),
            utilization_percent: 0.into(),
            next_check_time: Instant::now().into(),
            last_response_time: Instant::now().into(),
            slow_start_time: None.into(),
            window: SendWindow::default(),
        })
    }

    /// Returns a complete response of any status.
    pub async fn send_request(
        &self,
        request: &ApiRequest,
        progress: &BodyProgress,
    ) -> Result<Response<Bytes>> {
        self.in_flight_count.fetch_add(1, Relaxed);
        let _guard = InFlightGuard(self);
        let permit = self.endpoint.acquire_permit(request).await?;
        let is_idle = self.last_response_time.lock().elapsed() > IDENTITY_LIFETIME;
        if is_idle && self.expected_id.is_some() && request.path != HEALTH_PATH {
            let health_request = ApiRequest::get(HEALTH_PATH, request.timeout);
            Box::pin(self.send_to_expected_node(&health_request, progress, None)).await?;
        }
        let (response, node_id) = self
            .send_to_expected_node(request, progress, permit)
            .await?;
        self.response_count.fetch_add(1, Relaxed);
        if let Some(zone) = &*self.zone.load() {
            zone.record_response();
        }
        let has_state = response.headers().contains_key(headers::NODE_STATE);
        if self.is_withdrawn.swap(has_state, Relaxed) {
            self.begin_slow_start(Duration::ZERO);
        }
        if response.status().is_success() {
            self.is_responsive.store(true, Relaxed);
            self.window.record_answer(node_id);
        } else if let Some(cause) = response.headers().get(headers::SHEDDING)
            // The node itself limits the lookups of a throttled prefix, and only those.
            && cause != headers::SHEDDING_STORE
        {
            self.window
                .record_refusal(node_id, self.in_flight_count.load(Relaxed));
        }
        if let Ok(Some(percent)) = parse_header(response.headers(), headers::UTILIZATION) {
            self.utilization_percent
                .store(u8::min(percent, 100), Relaxed);
        }
        Ok(response)
    }

    /// Fails if another node answers. Nodes of release 0.2 name themselves only in `/health`.
    async fn send_to_expected_node(
        &self,
        request: &ApiRequest,
        progress: &BodyProgress,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Result<(Response<Bytes>, Option<NodeId>)> {
        let result = self.endpoint.send_request(request, progress, permit).await;
        let response = result.inspect_err(|_| {
            self.is_responsive.store(false, Relaxed);
            self.endpoint.close_idle_connections();
        })?;
        let node_id = parse_header::<NodeId>(response.headers(), headers::NODE_ID).unwrap_or(None);
        if let Some(expected_id) = self.expected_id
            && node_id != Some(expected_id)
            && (node_id.is_some() || request.path == HEALTH_PATH)
        {
            self.is_responsive.store(false, Relaxed);
            return Err(ClientError::Unreachable {
                url: self.url.to_string(),
                reason: format!("the address does not lead to node {expected_id}"),
            });
        }
        *self.last_response_time.lock() = Instant::now();
        Ok((response, node_id))
    }

    /// Returns whether the node has shed a request of this client in the last second.
    pub fn is_shedding(&self) -> bool {
        self.window.get_size().is_some()
    }

    pub fn is_window_full(&self) -> bool {
        let size = self.window.get_size();
        size.is_some_and(|size| self.in_flight_count.load(Relaxed) as f64 >= size)
    }

    /// The node gets no lookups for `delay`, and then its share gradually.
    pub fn begin_slow_start(&self, delay: Duration) {
        let mut start_time = self.slow_start_time.lock();
        *start_time = (*start_time).max(Some(Instant::now() + delay));
    }

    /// Returns whether a lookup should go elsewhere. In a slow start, the share of lookups for which
    /// it is false grows with the time.
    pub fn should_be_avoided(self: &Arc<Self>) -> bool {
        if self.is_withdrawn() {
            self.start_health_check();
            return true;
        }
        let is_starting = self.slow_start_time.lock().is_some_and(|time| {
            draw_fraction() >= time.elapsed().div_duration_f64(SLOW_START_DURATION)
        });
        is_starting || self.is_window_full() || self.ejection.should_sample_peer()
    }

    pub fn needs_keepalive(&self) -> bool {
        self.is_available() && self.last_response_time.lock().elapsed() > KEEPALIVE_INTERVAL
    }

    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn.load(Relaxed)
    }

    pub fn get_utilization(&self) -> f64 {
        self.utilization_percent.load(Relaxed).into()
    }

    /// Returns whether a duplicate of a slow lookup would find spare capacity.
    pub fn has_room(&self) -> bool {
        self.get_utilization() <= MAX_HEDGE_UTILIZATION
    }

    /// Returns whether the node is in the client's zone.
    pub fn is_local(&self) -> bool {
        self.zone.load().as_ref().is_some_and(|zone| zone.is_local)
    }

    pub fn is_zone_responsive(&self) -> bool {
        !self
            .zone
            .load()
            .as_ref()
            .is_some_and(|zone| zone.is_silent())
    }

    pub fn is_available(&self) -> bool {
        self.is_responsive.load(Relaxed) && self.is_zone_responsive()
    }

    /// Returns `is_available`, and starts a health check if that is false.
    pub fn check_availability(self: &Arc<Self>) -> bool {
        let is_available = self.is_available();
        if !is_available {
            self.start_health_check();
        }
        is_available
    }

    pub fn count_responses(&self) -> ResponseCounts {
        let zone = self.zone.load();
        ResponseCounts {
            node_count: self.response_count.load(Relaxed),
            zone_count: zone.as_ref().map(|zone| zone.count_responses()),
        }
    }

    /// Makes the node unavailable if it has sent nothing since `earlier`, and likewise its zone.
    pub fn detect_silence(&self, earlier: ResponseCounts) {
        let counts = self.count_responses();
        if counts.node_count != earlier.node_count {
            return;
        }
        self.is_responsive.store(false, Relaxed);
        if let Some(zone) = &*self.zone.load()
            && counts.zone_count == earlier.zone_count
        {
            zone.record_silence();
        }
    }

    /// Does nothing while a check is in progress, or soon after a failed one.
    pub fn start_health_check(self: &Arc<Self>) {
        let mut next_check_time = self.next_check_time.lock();
        if Instant::now() >= *next_check_time {
            *next_check_time = Instant::now() + HEALTH_CHECK_INTERVAL;
            tokio::spawn(self.clone().check_health());
        }
    }

    pub async fn check_health(self: Arc<Self>) {
        let request = ApiRequest::get(HEALTH_PATH, HEALTH_CHECK_INTERVAL);
        let (progress, response_count) =
            (BodyProgress::default(), self.response_count.load(Relaxed));
        let is_healthy =
            match timeout(request.timeout, self.send_request(&request, &progress)).await {
                Ok(result) => result.is_ok_and(|response| !response.status().is_server_error()),
                // A node that has answered others meanwhile is only slow, or this process is.
                Err(_) => self.response_count.load(Relaxed) != response_count,
            };
        if is_healthy {
            self.is_responsive.store(true, Relaxed);
            let delay = STATE_CHECK_INTERVAL * u32::from(self.is_withdrawn());
            *self.next_check_time.lock() = Instant::now() + delay;
            return;
        }
        self.is_responsive.store(false, Relaxed);
        self.endpoint.close_idle_connections();
        self.begin_slow_start(Duration::ZERO);
    }
}
