//! One HTTP exchange with one node, on pooled connections.

pub(crate) mod progress;

use std::collections::VecDeque;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, HOST};
use http::uri::Authority;
use http::{HeaderValue, Method, Request, Response, Uri};
use http_body_util::{BodyExt, Full};
use hyper::body::Body;
use hyper::client::conn::http1;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use lakeseek_types::wire::ARROW_CONTENT_TYPE;
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use tower_service::Service;

use self::progress::{BodyProgress, MIN_TRACKED_BODY_BYTES};
use crate::{ClientConfig, ClientError, Format, Result};

/// Needs no token, and gets none, because the server may not be the expected one.
pub(crate) const HEALTH_PATH: &str = "/health";
/// Shorter than that of common load balancers, so that a request does not race with their close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(50);
const JSON_CONTENT_TYPE: &str = "application/json";

type Connection = http1::SendRequest<Full<Bytes>>;
type BoxError = Box<dyn Error + Send + Sync>;

/// A request that any node can answer, and that is safe to repeat.
pub(crate) struct ApiRequest {
    pub path: String,
    /// The JSON body of a POST, or `None` for a GET.
    pub body: Option<Bytes>,
    pub format: Format,
    pub timeout: Duration,
}

impl ApiRequest {
    pub fn get(path: impl Into<String>, timeout: Duration) -> Self {
        Self {
            path: path.into(),
            body: None,
            format: Format::Json,
            timeout,
        }
    }
}

/// The settings that the connections to all nodes share.
pub(crate) struct Transport {
    connector: HttpsConnector<HttpConnector>,
    authorization: Option<HeaderValue>,
    max_connections_per_node: usize,
}

impl Transport {
    pub fn new(config: &ClientConfig) -> Result<Self> {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        let mut authorization = config
            .bearer_token
            .as_ref()
            .map(|token| HeaderValue::try_from(format!("Bearer {token}")))
            .transpose()
            .map_err(|_| ClientError::invalid_argument("bearer_token has a control character"))?;
        if let Some(value) = &mut authorization {
            value.set_sensitive(true);
        }
        Ok(Self {
            connector: HttpsConnector::from((connector, build_tls_config(config)?)),
            authorization,
            max_connections_per_node: config.max_connections_per_node.min(Semaphore::MAX_PERMITS),
        })
    }

    fn build_request(&self, uri: &Uri, request: &ApiRequest) -> http::Result<Request<Full<Bytes>>> {
        let accepted_type = match request.format {
            Format::Arrow => ARROW_CONTENT_TYPE,
            Format::Json => JSON_CONTENT_TYPE,
        };
        let authority = uri.authority().map_or("", Authority::as_str);
        let mut builder = Request::get(uri.path())
            .header(HOST, authority.rsplit('@').next().unwrap_or_default())
            .header(ACCEPT, HeaderValue::from_static(accepted_type));
        if request.body.is_some() {
            builder = builder
                .method(Method::POST)
                .header(CONTENT_TYPE, HeaderValue::from_static(JSON_CONTENT_TYPE));
        }
        if let Some(authorization) = &self.authorization
            && request.path != HEALTH_PATH
        {
            builder = builder.header(AUTHORIZATION, authorization);
        }
        builder.body(Full::new(request.body.clone().unwrap_or_default()))
    }
}

/// The connections to one node.
///
/// The pool of `hyper_util` has no limit, and a limit on requests does not give it one: a request
/// that finds no idle connection opens another, even if it then takes one that has become idle.
pub(crate) struct ConnectionPool {
    transport: Arc<Transport>,
    permits: Semaphore,
    /// Each with the time of its last use, oldest first.
    idle_connections: Mutex<VecDeque<(Connection, Instant)>>,
}

impl ConnectionPool {
    pub fn new(transport: Arc<Transport>) -> Self {
        Self {
            permits: Semaphore::new(transport.max_connections_per_node),
            transport,
            idle_connections: Mutex::default(),
        }
    }

    /// Waits until `request` may use a connection. Behind a standing queue, every request would be sent
    /// just before its timeout and then be cancelled, so the wait ends earlier.
    pub async fn acquire_permit(
        &self,
        url: &str,
        request: &ApiRequest,
    ) -> Result<Option<SemaphorePermit<'_>>> {
        // A health check that waited behind slow requests would make the node seem unresponsive.
        if request.path == HEALTH_PATH {
            return Ok(None);
        }
        let permit = timeout(request.timeout * 3 / 4, self.permits.acquire()).await;
        permit.map(Result::ok).map_err(|_| {
            ClientError::not_sent(format!("max_connections_per_node are in use for {url}"))
        })
    }

    /// Returns a complete response of any status. Dropping the future closes its connection.
    pub async fn send_request(
        &self,
        url: &str,
        request: &ApiRequest,
        progress: &BodyProgress,
    ) -> Result<Response<Bytes>> {
        self.exchange_messages(url, request, progress)
            .await
            .map_err(|error| {
                let mut cause: &dyn Error = &*error;
                while let Some(source) = cause.source() {
                    cause = source;
                }
                ClientError::Unreachable {
                    url: url.into(),
                    reason: cause.to_string(),
                }
            })
    }

    async fn exchange_messages(
        &self,
        url: &str,
        request: &ApiRequest,
        progress: &BodyProgress,
    ) -> Result<Response<Bytes>, BoxError> {
        let uri = Uri::try_from([url, &request.path].concat())?;
        let mut message = self.transport.build_request(&uri, request)?;
        let (connection, response) = loop {
            let Some(mut connection) = self.take_idle_connection() else {
                // Boxed, because a TLS handshake's state would enlarge every request's future.
                let mut connection = Box::pin(self.open_connection(uri)).await?;
                let response = connection.send_request(message).await?;
                break (connection, response);
            };
            // The server may have closed an idle connection. An unsent message takes the next.
            if connection.ready().await.is_ok() {
                match connection.try_send_request(message).await {
                    Ok(response) => break (connection, response),
                    Err(mut error) => message = error.take_message().ok_or(error.into_error())?,
                }
            }
        };
        let (parts, body) = response.into_parts();
        let is_tracked = body.size_hint().exact().unwrap_or(u64::MAX) >= MIN_TRACKED_BODY_BYTES
            && parts.status.is_success();
        if is_tracked {
            Box::pin(progress.start_body()).await;
        }
        let record_data = |_: &_| {
            if is_tracked {
                progress.record_data();
            }
        };
        let body = body.inspect_frame(record_data).collect().await?.to_bytes();
        let mut idle_connections = self.idle_connections.lock();
        idle_connections.push_back((connection, Instant::now()));
        Ok(Response::from_parts(parts, body))
    }

    /// A firewall that has dropped one connection has probably dropped the others too.
    pub fn close_idle_connections(&self) {
        self.idle_connections.lock().clear();
    }

    fn take_idle_connection(&self) -> Option<Connection> {
        let mut connections = self.idle_connections.lock();
        while connections.front()?.1.elapsed() > IDLE_TIMEOUT {
            connections.pop_front();
        }
        connections.pop_back().map(|(connection, _)| connection)
    }

    async fn open_connection(&self, uri: Uri) -> Result<Connection, BoxError> {
        let stream = self.transport.connector.clone().call(uri).await?;
        let (connection, driver) = http1::handshake(stream).await?;
        tokio::spawn(driver);
        Ok(connection)
    }
}

fn build_tls_config(config: &ClientConfig) -> Result<rustls::ClientConfig> {
    let mut roots = rustls::RootCertStore::empty();
    if let Some(pem) = &config.ca_certificates_pem {
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem).map_while(Result::ok));
        if roots.is_empty() {
            return Err(ClientError::invalid_argument(
                "ca_certificates_pem has no certificate",
            ));
        }
    } else if config.urls.iter().any(|url| url.starts_with("https:")) {
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    Ok(rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .map_err(ClientError::invalid_argument)?
        .with_root_certificates(roots)
        .with_no_client_auth())
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_without_a_connection_is_refused_while_it_has_time_left() {
        let url = "http://127.0.0.1:1";
        let mut config = ClientConfig::new([url]);
        config.max_connections_per_node = 1;
        let pool = ConnectionPool::new(Transport::new(&config).unwrap().into());
        let (request, start) = (ApiRequest::get("/", Duration::from_secs(4)), Instant::now());
        let _first = pool.acquire_permit(url, &request).await.unwrap();
        let error = pool.acquire_permit(url, &request).await.unwrap_err();
        assert_eq!(error.code(), Some("overloaded"));
        assert_eq!(start.elapsed(), Duration::from_secs(3));
    }
}
