//! Client settings.

use std::time::Duration;

/// Just above the service's default for `timeout_ms`.
pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(6);

/// Not `Debug`, because it holds a token.
#[derive(Clone)]
pub struct ClientConfig {
    /// Base URLs of some nodes, or of a load balancer.
    pub urls: Vec<String>,
    pub bearer_token: Option<String>,
    /// PEM certificates to trust instead of the system's roots.
    pub ca_certificates_pem: Option<Vec<u8>>,
    /// Bounds one page, retries included, unless the request sets `timeout_ms`.
    pub timeout: Duration,
    /// The least time before a request is also sent to another node. The delay grows with the
    /// observed latency.
    pub min_hedge_delay: Duration,
    /// The most requests for one page. 1 disables failover and hedging.
    pub max_attempts: usize,
    /// The most connections to one URL, besides one for health checks. Further requests wait.
    pub max_connections_per_node: usize,
    /// Whether to discover the nodes. Turn it off if only `urls` are reachable.
    pub routing: bool,
    /// The `--zone` of the nodes that are nearest to this process. They get its lookups while they
    /// are healthy and not busy.
    pub zone: Option<String>,
}

impl ClientConfig {
    pub fn new(urls: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            bearer_token: None,
            ca_certificates_pem: None,
            timeout: DEFAULT_TIMEOUT,
            min_hedge_delay: Duration::from_millis(50),
            max_attempts: 8,
            max_connections_per_node: 256,
            routing: true,
            zone: None,
        }
    }
}
