//! Accepts connections, and drains them at shutdown.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use http::header::CONNECTION;
use http::{HeaderMap, HeaderValue, Request};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use lakeseek_runtime::{absorb_self_wakes, box_future, poll_with_prefetch, read_round_trip_time};
use lakeseek_storage::DescriptorUse;
use prometheus::{IntCounter, IntGauge, register_int_counter, register_int_gauge};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;

use super::SharedApi;
use super::connection::{Activity, ConnectionSet, GuardedStream, HeadCounter, MAX_HEAD_BYTES};
use super::oversized_head::{RefusalFilter, build_oversized_head_error};
use super::request_id::RequestId;
use super::tls::accept_tls_stream;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

static CONNECTIONS: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!("lakeseek_http_connections", "Open client connections")
        .expect("the metric name is unique")
});
static HANDSHAKE_FAILURES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "lakeseek_tls_handshake_failures_total",
        "Client connections that ended during the TLS handshake"
    )
    .expect("the metric name is unique")
});

/// What the requests of one connection share.
struct Client {
    api: SharedApi,
    activity: Arc<Activity>,
    round_trip: Duration,
}

/// Serves until `stop` completes and the requests in progress have been answered.
pub async fn serve_connections(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    api: SharedApi,
    stop: impl Future<Output = ()>,
) {
    let context = api.load().context.clone();
    let connections = Arc::<ConnectionSet>::default();
    tokio::select! {
        () = accept_connections(listener, tls, api, &connections) => {}
        () = connections.run_idle_checks() => {}
        () = stop => {}
    }
    let drain_timeout = context.config.drain_timeout;
    if timeout(drain_timeout, connections.drain_connections())
        .await
        .is_err()
    {
        tracing::warn!(?drain_timeout, "requests were still in progress");
    }
}

async fn accept_connections(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    api: SharedApi,
    connections: &Arc<ConnectionSet>,
) {
    let context = api.load().context.clone();
    let max_descriptor_count = DescriptorUse::Clients.get_share() as u64;
    let get_max_count = || {
        let api = api.load();
        u64::from(api.config.limits.max_connections.get())
            .min(api.memory_plan.max_connection_count)
            .min(max_descriptor_count) as usize
    };
    loop {
        let stream = match accept_stream(&listener).await {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let slot = connections.acquire_slot(get_max_count).await;
        let client = Client {
            api: api.clone(),
            activity: slot.activity.clone(),
            round_trip: read_round_trip_time(&stream),
        };
        let stream = GuardedStream::new(stream, slot.activity.clone(), &context.memory);
        let tls = tls.clone();
        tokio::spawn(async move {
            CONNECTIONS.inc();
            let serve = pin!(async {
                match tls {
                    None => serve_stream(stream, client).await,
                    Some(tls) => Box::pin(serve_tls_stream(stream, tls, client)).await,
                }
            });
            tokio::select! {
                biased;
                () = absorb_self_wakes(serve) => {}
                () = slot.activity.wait_for_eviction() => {}
            }
            CONNECTIONS.dec();
        });
    }
}

async fn accept_stream(listener: &TcpListener) -> io::Result<TcpStream> {
    let (stream, _) = listener.accept().await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

async fn serve_tls_stream(stream: GuardedStream<TcpStream>, tls: TlsAcceptor, client: Client) {
    let is_ejected = || client.api.load().health.is_ejected();
    match timeout(
        HANDSHAKE_TIMEOUT,
        accept_tls_stream(&tls, stream, is_ejected),
    )
    .await
    {
        Ok(Ok(stream)) => serve_stream(stream, client).await,
        _ => HANDSHAKE_FAILURES.inc(),
    }
}

async fn serve_stream<S>(stream: S, client: Client)
where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
{
    let Client {
        api,
        activity,
        round_trip,
    } = client;
    let head_counter = HeadCounter::new(activity.clone(), &api.load().context.memory);
    let (api, activity, mut stream) = (&api, &*activity, RefusalFilter::new(stream, head_counter));
    let open_time = Instant::now();
    let service = service_fn(move |request: Request<Incoming>| {
        let (shared, api) = (api, api.load_full());
        activity.start_request();
        let is_lookup = request.uri().path().starts_with("/v1/indexes/");
        async move {
            let mut response =
                poll_with_prefetch(pin!(api.handle_request(shared, request, round_trip))).await;
            if api.drain.record_response(is_lookup, open_time) || activity.has_long_head() {
                response
                    .headers_mut()
                    .insert(CONNECTION, HeaderValue::from_static("close"));
            }
            activity.start_idle_time();
            Ok::<_, Infallible>(response)
        }
    });
    let result = {
        let mut connection = pin!(
            http1::Builder::new()
                .header_read_timeout(None)
                .max_buf_size(MAX_HEAD_BYTES)
                .writev(true)
                .serve_connection(TokioIo::new(&mut stream), service)
        );
        tokio::select! {
            biased;
            result = &mut connection => result,
            () = activity.wait_for_drain() => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        }
    };
    if stream.has_oversized_head {
        let request_id = RequestId::from_headers(&HeaderMap::new());
        let response = api
            .load()
            .finish_response(Err(build_oversized_head_error()), request_id);
        if let Err(error) = box_future(|| stream.send_refusal(response)).await {
            tracing::debug!(%error, "a client connection with an oversized head failed");
        }
    } else if let Err(error) = result {
        tracing::debug!(%error, "a client connection failed");
    }
}
