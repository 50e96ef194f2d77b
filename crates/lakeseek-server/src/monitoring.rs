//! `/health`, `/ready` and `/metrics` for a process that is no node. They take no token.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Method, Request, Response, StatusCode};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use prometheus::{TEXT_FORMAT, TextEncoder};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

const MAX_CONNECTION_COUNT: usize = 64;
/// A connection carries one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Why the process is not ready, if it is not.
pub type Readiness = Result<(), &'static str>;

/// Serves until the runtime ends. Returns the address, whose port may have been 0.
pub async fn start_monitoring(
    address: SocketAddr,
    readiness: watch::Receiver<Readiness>,
) -> anyhow::Result<SocketAddr> {
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    let address = listener.local_addr()?;
    tokio::spawn(accept_connections(listener, readiness));
    Ok(address)
}

async fn accept_connections(listener: TcpListener, readiness: watch::Receiver<Readiness>) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let readiness = readiness.clone();
        let service = service_fn(move |request| {
            std::future::ready(Ok::<_, Infallible>(build_response(
                &request,
                *readiness.borrow(),
            )))
        });
        let mut builder = http1::Builder::new();
        let connection = builder
            .keep_alive(false)
            .serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move {
            let _ = timeout(CONNECTION_TIMEOUT, connection).await;
            drop(permit);
        });
    }
}

fn build_response<B>(request: &Request<B>, readiness: Readiness) -> Response<String> {
    let (status, body) = match (request.uri().path(), readiness) {
        _ if ![Method::GET, Method::HEAD].contains(request.method()) => {
            (StatusCode::METHOD_NOT_ALLOWED, "expected GET\n".into())
        }
        ("/health", _) => (StatusCode::OK, "ok\n".into()),
        ("/ready", Ok(())) => (StatusCode::OK, "ready\n".into()),
        ("/ready", Err(cause)) => (StatusCode::SERVICE_UNAVAILABLE, format!("{cause}\n")),
        ("/metrics", _) => match TextEncoder.encode_to_string(&prometheus::gather()) {
            Ok(text) => (StatusCode::OK, text),
            Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()),
        },
        _ => (
            StatusCode::NOT_FOUND,
            "expected /health, /ready or /metrics\n".into(),
        ),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    (response.headers_mut()).insert(CONTENT_TYPE, HeaderValue::from_static(TEXT_FORMAT));
    response
}
