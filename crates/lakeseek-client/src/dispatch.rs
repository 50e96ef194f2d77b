//! The state that all requests of one client share: topology, mean latency and the retry budget.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::future::join_all;
use http::StatusCode;
use http::header::ETAG;
use lakeseek_types::outliers::OutcomeCounts;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::attempts::{AttemptGroup, NodeResponse};
use crate::budget::RetryBudget;
use crate::node::Node;
use crate::random::draw_index;
use crate::response::decode_json;
use crate::routing::{KeyFrequencies, RoutingTable};
use crate::transport::{ApiRequest, Transport};
use crate::{ClientConfig, Result};

const TOPOLOGY_REFRESH_INTERVAL_MS: u64 = 3000;
/// A node that has left is probably restarting, and the next may follow as soon as it is back. So for
/// this long, the topology is refreshed at a shorter interval.
const RESTART_PERIOD_MS: u64 = 10_000;
const RESTART_REFRESH_INTERVAL_MS: u64 = 300;
/// Each refresh checks one idle node, and one more for this many answers. A failover to another zone
/// then finds open connections, and current utilizations.
const ANSWERS_PER_KEEPALIVE: usize = 50;

pub(crate) struct Dispatcher {
    pub config: ClientConfig,
    pub routing_table: ArcSwap<RoutingTable>,
    transport: Arc<Transport>,
    frequencies: KeyFrequencies,
    created_at: Instant,
    next_refresh_ms: AtomicU64,
    restart_period_end_ms: AtomicU64,
    mean_latency_us: AtomicU64,
    /// Since the last refresh.
    answer_count: AtomicUsize,
    pub budget: RetryBudget,
    /// Of the routed lookups to all nodes.
    pub outcome_counts: Mutex<OutcomeCounts>,
}

impl Dispatcher {
    pub fn new(config: ClientConfig) -> Result<Self> {
        let transport = Transport::new(&config)?;
        Ok(Self::with_transport(config, transport))
    }

    pub fn with_transport(config: ClientConfig, transport: Transport) -> Self {
        let transport = Arc::new(transport);
        Self {
            routing_table: ArcSwap::from_pointee(RoutingTable::new(&config.urls, &transport)),
            transport,
            frequencies: KeyFrequencies::new(),
            created_at: Instant::now(),
            next_refresh_ms: 0.into(),
            restart_period_end_ms: 0.into(),
            mean_latency_us: 0.into(),
            answer_count: 0.into(),
            budget: RetryBudget::new(),
            outcome_counts: Mutex::default(),
            config,
        }
    }

    /// Returns the first successful response from any node.
    pub async fn send_request(&self, request: &ApiRequest) -> Result<NodeResponse> {
        AttemptGroup::run_attempts(self, request, &[]).await
    }

    /// Like `send_request`, but prefers the key's nodes, and keeps the topology current.
    pub async fn send_lookup(
        self: &Arc<Self>,
        request: &ApiRequest,
        index: &str,
        key_parts: Option<&[String]>,
    ) -> Result<NodeResponse> {
        let now_ms = self.created_at.elapsed().as_millis() as u64;
        let interval_ms = match now_ms < self.restart_period_end_ms.load(Relaxed) {
            true => RESTART_REFRESH_INTERVAL_MS,
            false => TOPOLOGY_REFRESH_INTERVAL_MS,
        };
        let advance = |due_ms| (due_ms <= now_ms).then_some(now_ms + interval_ms);
        let update = self.next_refresh_ms.fetch_update(Relaxed, Relaxed, advance);
        if self.config.routing && update.is_ok() {
            let dispatcher = self.clone();
            // After a failure, the previous topology stays in use.
            tokio::spawn(async move { dispatcher.refresh_topology().await });
        }
        let preferred_nodes = key_parts.and_then(|key| {
            let table = self.routing_table.load();
            table.list_preferred_nodes(index, key, &self.frequencies)
        });
        AttemptGroup::run_attempts(self, request, &preferred_nodes.unwrap_or_default()).await
    }

    /// Refreshes the topology, and waits for a health check of every unavailable node.
    pub async fn discover_nodes(&self) -> Result<()> {
        let table = self.refresh_topology().await?;
        let nodes = table.serving_nodes.iter().cloned();
        let unavailable_nodes = nodes.filter(|node| !node.is_available());
        join_all(unavailable_nodes.map(|node| node.check_health())).await;
        Ok(())
    }

    async fn refresh_topology(&self) -> Result<Arc<RoutingTable>> {
        let request = ApiRequest {
            known_tag: self.routing_table.load().tag.clone(),
            ..ApiRequest::get("/v1/topology", self.config.timeout)
        };
        // The configured URLs define the cluster.
        let mut seed_nodes = self.routing_table.load().seed_nodes.clone();
        let offset = draw_index(seed_nodes.len());
        seed_nodes.rotate_left(offset);
        let response = AttemptGroup::run_attempts(self, &request, &seed_nodes).await?;
        let mut table = self.routing_table.load_full();
        if response.response.status() != StatusCode::NOT_MODIFIED {
            let (topology, own_zone) = (decode_json(response.body())?, self.config.zone.as_deref());
            let mut next_table = table.apply_topology(topology, own_zone, &self.transport);
            next_table.tag = response.response.headers().get(ETAG).cloned();
            if next_table.serving_nodes.len() < table.serving_nodes.len() {
                let now_ms = self.created_at.elapsed().as_millis() as u64;
                (self.restart_period_end_ms).store(now_ms + RESTART_PERIOD_MS, Relaxed);
                (self.next_refresh_ms).store(now_ms + RESTART_REFRESH_INTERVAL_MS, Relaxed);
            }
            table = Arc::new(next_table);
            self.routing_table.store(table.clone());
        }
        table.sample_available_nodes();
        let keepalive_count = 1 + self.answer_count.swap(0, Relaxed) / ANSWERS_PER_KEEPALIVE;
        let idle_nodes = table
            .serving_nodes
            .iter()
            .filter(|node| node.needs_keepalive());
        idle_nodes
            .take(keepalive_count)
            .for_each(Node::start_health_check);
        Ok(table)
    }

    pub fn get_mean_latency(&self) -> Duration {
        Duration::from_micros(self.mean_latency_us.load(Relaxed))
    }

    pub fn get_hedge_delay(&self) -> Duration {
        (self.get_mean_latency() * 3 / 2)
            .min(self.config.timeout / 10)
            .max(self.config.min_hedge_delay)
    }

    pub fn record_success(&self, latency: Duration) {
        let mean_us = (self.mean_latency_us.load(Relaxed) * 15 + latency.as_micros() as u64) / 16;
        self.mean_latency_us.store(mean_us, Relaxed);
        self.answer_count.fetch_add(1, Relaxed);
        self.budget.record_answer();
    }
}
