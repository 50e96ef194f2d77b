//! Accepts connections, and drains them at shutdown.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use tokio::net::TcpListener;

use super::Api;

/// Longer than the idle timeout of common load balancers, which should close first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Serves until `stop` completes and the requests in progress have been answered.
pub async fn serve_connections(
    listener: TcpListener,
    api: Arc<Api>,
    stop: impl Future<Output = ()>,
) {
    let graceful = GracefulShutdown::new();
    tokio::select! {
        () = accept_connections(listener, api, &graceful) => {}
        () = stop => {}
    }
    if tokio::time::timeout(DRAIN_TIMEOUT, graceful.shutdown())
        .await
        .is_err()
    {
        tracing::warn!("requests were still in progress after {DRAIN_TIMEOUT:?}");
    }
}

async fn accept_connections(listener: TcpListener, api: Arc<Api>, graceful: &GracefulShutdown) {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .writev(true);
    loop {
        let stream = match listener
            .accept()
            .await
            .and_then(|(stream, _)| stream.set_nodelay(true).map(|()| stream))
        {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let api = api.clone();
        let service = service_fn(move |request| {
            let api = api.clone();
            async move { Ok::<_, Infallible>(api.handle_request(request).await) }
        });
        tokio::spawn(graceful.watch(builder.serve_connection(TokioIo::new(stream), service)));
    }
}
