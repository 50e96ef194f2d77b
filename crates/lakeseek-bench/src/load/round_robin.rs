//! Plain HTTP behind a load balancer: rotates over the nodes that pass a health check.
//!
//! It neither routes by key nor hedges, and repeats a request only if it could not connect.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use lakeseek_client::ClientConfig;
use lakeseek_types::wire::{ARROW_CONTENT_TYPE, ErrorResponse, LookupRequest, headers};
use reqwest::header::{ACCEPT, AUTHORIZATION, HeaderMap};
use tokio::time::MissedTickBehavior;
use tokio_util::task::AbortOnDropHandle;

use super::transport::{Answer, REQUEST_TIMEOUT};
use crate::oracle::ResponseFormat;

/// Also the timeout of one check.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A node is removed after this many failed checks in a row, and returns with the first success.
const MAX_FAILED_CHECK_COUNT: u32 = 2;
/// Lets the service's refusal arrive before the client gives up.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

struct Backend {
    url: Arc<str>,
    is_healthy: Arc<AtomicBool>,
    _health_check: AbortOnDropHandle<()>,
}

pub struct RoundRobinClient {
    http_client: reqwest::Client,
    backends: Vec<Backend>,
    next_index: AtomicUsize,
}

/// Returns a client with the certificates and the token of `config`.
pub fn build_http_client(config: &ClientConfig) -> Result<reqwest::Client> {
    let mut default_headers = HeaderMap::new();
    if let Some(token) = &config.bearer_token {
        default_headers.insert(AUTHORIZATION, format!("Bearer {token}").parse()?);
    }
    let mut builder = reqwest::Client::builder()
        .no_proxy()
        .default_headers(default_headers);
    if let Some(pem) = &config.ca_certificates_pem {
        builder = builder.tls_certs_only(reqwest::Certificate::from_pem_bundle(pem)?);
    }
    Ok(builder.timeout(REQUEST_TIMEOUT + TIMEOUT_MARGIN).build()?)
}

impl RoundRobinClient {
    pub fn start(config: &ClientConfig) -> Result<Self> {
        let http_client = build_http_client(config)?;
        let start_backend = |url: &String| {
            let url: Arc<str> = url.trim_end_matches('/').into();
            let is_healthy = Arc::new(AtomicBool::new(true));
            let check = check_health(http_client.clone(), url.clone(), is_healthy.clone());
            Backend {
                url,
                is_healthy,
                _health_check: AbortOnDropHandle::new(tokio::spawn(check)),
            }
        };
        Ok(Self {
            backends: config.urls.iter().map(start_backend).collect(),
            http_client,
            next_index: AtomicUsize::new(0),
        })
    }

    pub fn is_in_rotation(&self, url: &str) -> bool {
        self.backends
            .iter()
            .any(|backend| *backend.url == *url && backend.is_healthy.load(Ordering::Relaxed))
    }

    /// Posts `request` to `path`. `bearer_token` replaces the configured token. Returns the answer,
    /// or a code for the refusal or failure.
    pub async fn send_lookup(
        &self,
        path: &str,
        request: &LookupRequest,
        format: ResponseFormat,
        bearer_token: Option<&str>,
    ) -> Result<Answer, String> {
        let accepted_type = match format {
            ResponseFormat::Arrow => ARROW_CONTENT_TYPE,
            ResponseFormat::Json => "application/json",
        };
        let mut backends = Vec::from_iter(&self.backends);
        backends.retain(|backend| backend.is_healthy.load(Ordering::Relaxed));
        let first_index = self.next_index.fetch_add(1, Ordering::Relaxed) % backends.len().max(1);
        backends.rotate_left(first_index);
        for backend in backends {
            let mut builder = self.http_client.post(format!("{}{path}", backend.url));
            if let Some(token) = bearer_token {
                builder = builder.bearer_auth(token);
            }
            if let Some(timeout_ms) = request.timeout_ms {
                builder = builder.timeout(Duration::from_millis(timeout_ms) + TIMEOUT_MARGIN);
            }
            match builder
                .header(ACCEPT, accepted_type)
                .json(request)
                .send()
                .await
            {
                Ok(response) => return read_answer(backend.url.clone(), response).await,
                Err(error) if error.is_connect() => {}
                Err(error) => return Err(classify_error(&error)),
            }
        }
        Err("unreachable".into())
    }
}

async fn read_answer(
    node_url: Arc<str>,
    mut response: reqwest::Response,
) -> Result<Answer, String> {
    let (status, response_headers) = (response.status(), std::mem::take(response.headers_mut()));
    let body = response
        .bytes()
        .await
        .map_err(|error| classify_error(&error))?;
    if !status.is_success() {
        let refusal = serde_json::from_slice::<ErrorResponse>(&body);
        return Err(refusal.map_or_else(
            |_| format!("status_{}", status.as_u16()),
            |refusal| refusal.error.code,
        ));
    }
    let get_header = |name| response_headers.get(name)?.to_str().ok();
    Ok(Answer {
        snapshot_id: get_header(headers::SNAPSHOT_ID).and_then(|text| text.parse().ok()),
        is_stale: get_header(headers::STALE) == Some("true"),
        stale_reason: get_header(headers::STALE_REASON).map(str::to_owned),
        is_cache_hit: get_header(headers::CACHE) == Some("hit"),
        node_url,
        body,
    })
}

fn classify_error(error: &reqwest::Error) -> String {
    if error.is_timeout() {
        "client_timeout"
    } else {
        "connection_closed"
    }
    .into()
}

async fn check_health(http_client: reqwest::Client, url: Arc<str>, is_healthy: Arc<AtomicBool>) {
    let mut interval = tokio::time::interval(HEALTH_CHECK_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut failed_count = 0;
    loop {
        interval.tick().await;
        let request = http_client
            .get(format!("{url}/ready"))
            .timeout(HEALTH_CHECK_INTERVAL);
        let is_ready = request
            .send()
            .await
            .is_ok_and(|response| response.status().is_success());
        failed_count = if is_ready { 0 } else { failed_count + 1 };
        is_healthy.store(failed_count < MAX_FAILED_CHECK_COUNT, Ordering::Relaxed);
    }
}
