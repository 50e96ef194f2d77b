//! Sends the model's queries through the Rust client, with its default routing and failover, or
//! through a round-robin client.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use chrono::{DateTime, SecondsFormat};
use futures::future::try_join_all;
use lakeseek_client::{Client, ClientConfig, ClientError, Format};
use lakeseek_types::wire::{Columns, KeyText, LookupRequest, Order, headers};

use super::round_robin::RoundRobinClient;
use super::zones::NodeZones;
use crate::deployment::{INDEX_NAME, ListenerTokens};
use crate::model::Column;
use crate::oracle::{Query, ResponseFormat};

/// The service's default `timeout_ms`.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Divided among the configured URLs. It leaves file descriptors for the table writer, which runs
/// in the same process.
const CONNECTION_LIMIT: usize = 8_192;

/// A successful response with an undecoded body.
pub struct Answer {
    pub snapshot_id: Option<i64>,
    pub is_stale: bool,
    pub stale_reason: Option<String>,
    pub is_cache_hit: bool,
    pub node_url: Arc<str>,
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ClientKind {
    /// The project's Rust client, one for each zone
    Rust,
    /// Plain HTTP, in rotation over the nodes whose /ready passes a health check
    RoundRobin,
}

/// How a load generator sends its lookups.
pub struct TransportSpec {
    /// Names the nodes to contact first. The Rust client discovers the others.
    pub config: ClientConfig,
    pub kind: ClientKind,
    pub format: ResponseFormat,
    /// The clients are spread evenly over this many zones of the nodes.
    pub zone_count: usize,
    /// Replaces the token of `config`. Only for the round-robin client.
    pub listener_tokens: Option<ListenerTokens>,
    pub timeout_ms: Option<u64>,
}

enum Clients {
    RustByZone(Vec<Client>),
    RoundRobin(RoundRobinClient),
}

pub struct Transport {
    clients: Clients,
    spec: TransportSpec,
    pub zones: NodeZones,
}

impl Transport {
    pub async fn connect(spec: TransportSpec) -> Result<Self> {
        let config = &spec.config;
        let zones = NodeZones::fetch(config, spec.zone_count).await?;
        let connect_client = async |zone| {
            let url_count = spec.zone_count * config.urls.len().max(1);
            let client = Client::new(ClientConfig {
                max_connections_per_node: CONNECTION_LIMIT.div_ceil(url_count),
                zone: zones.get_name(zone),
                ..config.clone()
            })?;
            client
                .refresh_topology()
                .await
                .context("cannot discover the cluster's nodes")?;
            anyhow::Ok(client)
        };
        Ok(Self {
            clients: match spec.kind {
                ClientKind::Rust => Clients::RustByZone(
                    try_join_all((0..spec.zone_count).map(connect_client)).await?,
                ),
                ClientKind::RoundRobin => Clients::RoundRobin(RoundRobinClient::start(config)?),
            },
            zones,
            spec,
        })
    }

    /// Returns false once the round-robin client's health check has removed the node at `url`.
    pub fn is_in_rotation(&self, url: &str) -> bool {
        match &self.clients {
            Clients::RustByZone(_) => true,
            Clients::RoundRobin(client) => client.is_in_rotation(url),
        }
    }

    /// Sends `query` from a random zone. Returns the answer and whether it crossed zones, or a code
    /// for the refusal or failure.
    pub async fn send_lookup(&self, key: String, query: &Query) -> Result<(Answer, bool), String> {
        let (zone, format) = (
            rand::random_range(0..self.spec.zone_count),
            self.spec.format,
        );
        let token = (self.spec.listener_tokens.as_ref()).map(|tokens| tokens.get_token(&key));
        let token = token.transpose().map_err(|error| error.to_string())?;
        let request = LookupRequest {
            timeout_ms: self.spec.timeout_ms,
            ..build_request(key, query)
        };
        let answer = match &self.clients {
            Clients::RustByZone(clients) => get_page(&clients[zone], &request, format).await?,
            Clients::RoundRobin(client) => {
                let path = format!("/v1/indexes/{INDEX_NAME}/rows");
                client
                    .send_lookup(&path, &request, format, token.as_deref())
                    .await?
            }
        };
        let is_cross_zone = self.zones.record_answer(&answer.node_url, zone);
        Ok((answer, is_cross_zone))
    }
}

async fn get_page(
    client: &Client,
    request: &LookupRequest,
    format: ResponseFormat,
) -> Result<Answer, String> {
    let format = match format {
        ResponseFormat::Arrow => Format::Arrow,
        ResponseFormat::Json => Format::Json,
    };
    match client.get_page(INDEX_NAME, request, format).await {
        Ok(response) => Ok(Answer {
            snapshot_id: response
                .snapshot
                .snapshot_id
                .and_then(|text| text.parse().ok()),
            is_stale: response.snapshot.stale,
            stale_reason: response.snapshot.stale_reason,
            is_cache_hit: response
                .headers
                .get(headers::CACHE)
                .is_some_and(|value| value == "hit"),
            node_url: response.node_url,
            body: response.body,
        }),
        Err(ClientError::Refused { code, .. }) => Err(code),
        Err(ClientError::Timeout(_)) => Err("client_timeout".into()),
        Err(ClientError::Unreachable { .. }) => Err("unreachable".into()),
        Err(error) => Err(error.to_string()),
    }
}

pub fn build_request(key: String, query: &Query) -> LookupRequest {
    // The bounds of an unlimited range are outside the calendar, and so are omitted.
    let format_bound = |micros| {
        DateTime::from_timestamp_micros(micros)
            .map(|time| time.to_rfc3339_opts(SecondsFormat::Micros, true))
    };
    let names = query
        .columns
        .iter()
        .map(|column| column.get_name().to_owned());
    LookupRequest {
        key: Some(KeyText(key.into())),
        from: format_bound(query.range.start),
        to: format_bound(query.range.end),
        columns: (query.columns != Column::ALL).then(|| Columns::List(names.collect())),
        order: query.newest_row_count.map(|_| Order::Desc),
        limit: query.newest_row_count.map(|count| count as u64),
        ..LookupRequest::default()
    }
}
