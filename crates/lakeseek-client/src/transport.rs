//! One HTTP exchange with one node, on pooled connections.

mod pool;
pub(crate) mod progress;

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, HOST, IF_NONE_MATCH};
use http::uri::Authority;
use http::{HeaderValue, Method, Request, Response, Uri};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::client::conn::http1;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use lakeseek_types::wire::ARROW_CONTENT_TYPE;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tower_service::Service;

use self::pool::ConnectionPool;
use self::progress::{BodyProgress, MIN_TRACKED_BODY_BYTES};
use crate::{ClientConfig, ClientError, Format, Result};

/// Needs no token, and gets none, because the server may not be the expected one.
pub(crate) const HEALTH_PATH: &str = "/health";
/// A request that is cancelled after it was sent keeps its connection if it ends within this time.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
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
    /// The `ETag` of the answer that the client has. Status 304 confirms it.
    pub known_tag: Option<HeaderValue>,
}

impl ApiRequest {
    pub fn get(path: impl Into<String>, timeout: Duration) -> Self {
        Self {
            path: path.into(),
            body: None,
            format: Format::Json,
            timeout,
            known_tag: None,
        }
    }
}

/// The settings that the connections to all nodes share.
pub(crate) struct Transport {
    connector: HttpsConnector<HttpConnector>,
    authorization: Option<HeaderValue>,
    max_connections_per_node: usize,
    #[cfg(test)]
    pub simulated_network: Option<SimulatedNetwork>,
}

/// Answers a request to a URL in place of the connections.
#[cfg(test)]
pub(crate) type SimulatedNetwork =
    Box<dyn Fn(&str, &ApiRequest) -> BoxFuture<'static, Response<Bytes>> + Send + Sync>;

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
            #[cfg(test)]
            simulated_network: None,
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
        if let Some(tag) = &request.known_tag {
            builder = builder.header(IF_NONE_MATCH, tag);
        }
        if let Some(authorization) = &self.authorization
            && request.path != HEALTH_PATH
        {
            builder = builder.header(AUTHORIZATION, authorization);
        }
        builder.body(Full::new(request.body.clone().unwrap_or_default()))
    }
}

/// Sends requests to one URL.
pub(crate) struct Endpoint {
    url: Arc<str>,
    transport: Arc<Transport>,
    permits: Arc<Semaphore>,
    pool: Arc<ConnectionPool<Connection>>,
}

/// A request that has a connection. If it is dropped early, a task finishes it.
struct Exchange {
    future: Option<BoxFuture<'static, Result<Reply, BoxError>>>,
    permit: Option<OwnedSemaphorePermit>,
}

enum Reply {
    Complete(Response<Bytes>),
    /// Its body is not read yet. A cancelled request closes the connection instead.
    Large(Response<Incoming>, Connection),
    /// The server had closed the idle connection.
    Unsent(Request<Full<Bytes>>),
}

impl Drop for Exchange {
    fn drop(&mut self) {
        if let Some(future) = self.future.take()
            && let Ok(runtime) = Handle::try_current()
        {
            let permit = self.permit.take();
            runtime.spawn(async move { drop((timeout(DRAIN_TIMEOUT, future).await, permit)) });
        }
    }
}

impl Endpoint {
    pub fn new(url: Arc<str>, transport: Arc<Transport>) -> Self {
        let (connector, base_url) = (transport.connector.clone(), url.clone());
        let open_connection = move || {
            let (mut connector, uri) = (connector.clone(), Uri::try_from(&*base_url));
            let handshake = async move {
                let (connection, driver) = http1::handshake(connector.call(uri?).await?).await?;
                tokio::spawn(driver);
                Ok(connection)
            };
            handshake.boxed()
        };
        Self {
            url,
            permits: Arc::new(Semaphore::new(transport.max_connections_per_node)),
            transport,
            pool: ConnectionPool::new(Box::new(open_connection)),
        }
    }

    /// Waits until `request` may use a connection. Behind a standing queue, every request would be sent
    /// just before its timeout and then be cancelled, so the wait ends earlier.
    pub async fn acquire_permit(
        &self,
        request: &ApiRequest,
    ) -> Result<Option<OwnedSemaphorePermit>> {
        // A health check that waited behind slow requests would make the node seem unresponsive.
        if request.path == HEALTH_PATH {
            return Ok(None);
        }
        let permit = timeout(
            request.timeout * 3 / 4,
            self.permits.clone().acquire_owned(),
        )
        .await;
        permit.map(Result::ok).map_err(|_| {
            ClientError::not_sent(format!(
                "max_connections_per_node are in use for {}",
                self.url
            ))
        })
    }

    /// Returns a complete response of any status.
    pub async fn send_request(
        &self,
        request: &ApiRequest,
        progress: &BodyProgress,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Result<Response<Bytes>> {
        #[cfg(test)]
        if let Some(send_request) = &self.transport.simulated_network {
            return Ok(tokio::spawn(send_request(&self.url, request))
                .await
                .unwrap());
        }
        self.exchange_messages(request, progress, permit)
            .await
            .map_err(|error| {
                let mut cause: &dyn Error = &*error;
                while let Some(source) = cause.source() {
                    cause = source;
                }
                ClientError::Unreachable {
                    url: self.url.to_string(),
                    reason: cause.to_string(),
                }
            })
    }

    async fn exchange_messages(
        &self,
        request: &ApiRequest,
        progress: &BodyProgress,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Result<Response<Bytes>, BoxError> {
        let uri = Uri::try_from([&self.url, request.path.as_str()].concat())?;
        let mut message = self.transport.build_request(&uri, request)?;
        let mut exchange = Exchange {
            future: None,
            permit,
        };
        let (response, connection) = loop {
            let is_urgent = request.path == HEALTH_PATH;
            let (connection, was_used) = self.pool.acquire_connection(is_urgent).await?;
            let future = receive_reply(self.pool.clone(), connection, message).boxed();
            let reply = exchange.future.insert(future).await;
            exchange.future = None;
            match reply? {
                Reply::Complete(response) => return Ok(response),
                Reply::Large(response, connection) => break (response, connection),
                Reply::Unsent(unsent) if was_used => message = unsent,
                Reply::Unsent(_) => return Err("the server closed the connection".into()),
            }
        };
        let (parts, body) = response.into_parts();
        Box::pin(progress.start_body()).await;
        let body = body.inspect_frame(|_| progress.record_data());
        let body = body.collect().await?.to_bytes();
        self.pool.release_connection(connection);
        Ok(Response::from_parts(parts, body))
    }

    pub fn close_idle_connections(&self) {
        self.pool.close_idle_connections();
    }
}

/// Returns `connection` to `pool` if the reply is complete.
async fn receive_reply(
    pool: Arc<ConnectionPool<Connection>>,
    mut connection: Connection,
    message: Request<Full<Bytes>>,
) -> Result<Reply, BoxError> {
    if connection.ready().await.is_err() {
        return Ok(Reply::Unsent(message));
    }
    let response = match connection.try_send_request(message).await {
        Ok(response) => response,
        Err(mut error) => {
            return Ok(Reply::Unsent(
                error.take_message().ok_or(error.into_error())?,
            ));
        }
    };
    let byte_count = response.body().size_hint().exact().unwrap_or(u64::MAX);
    if byte_count >= MIN_TRACKED_BODY_BYTES && response.status().is_success() {
        return Ok(Reply::Large(response, connection));
    }
    let (parts, body) = response.into_parts();
    let body = body.collect().await?.to_bytes();
    pool.release_connection(connection);
    Ok(Reply::Complete(Response::from_parts(parts, body)))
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
        let endpoint = Endpoint::new(url.into(), Transport::new(&config).unwrap().into());
        let (request, start) = (ApiRequest::get("/", Duration::from_secs(4)), Instant::now());
        let _first = endpoint.acquire_permit(&request).await.unwrap();
        let error = endpoint.acquire_permit(&request).await.unwrap_err();
        assert_eq!(error.code(), Some("overloaded"));
        assert_eq!(start.elapsed(), Duration::from_secs(3));
    }
}
