//! An HTTP server with scripted answers.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use lakeseek_client::LookupRequest;
use lakeseek_client::wire::headers;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::RwLock;
use tokio::task::{JoinHandle, JoinSet};
use tokio_rustls::TlsAcceptor;

/// The id that every mock node reports.
pub const NODE_ID: u64 = 1;

type Reply = Response<Full<Bytes>>;

#[derive(Default)]
pub struct NodeState {
    /// Consumed in order. Afterwards, every lookup gets one row.
    pub replies: Mutex<Vec<Reply>>,
    /// Each lookup, with its `Authorization` header.
    pub lookups: Mutex<Vec<(LookupRequest, Option<http::HeaderValue>)>>,
    pub topology: Mutex<Value>,
    /// The node is paused while this is locked for writing.
    pub pause_lock: RwLock<()>,
}

pub struct MockNode {
    pub url: String,
    pub state: Arc<NodeState>,
    /// Aborting it closes the listener and all connections.
    pub task: JoinHandle<()>,
}

impl MockNode {
    pub async fn start(tls_acceptor: Option<TlsAcceptor>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let scheme = if tls_acceptor.is_some() {
            "https"
        } else {
            "http"
        };
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        let state = Arc::<NodeState>::default();
        let task = tokio::spawn(accept_connections(listener, tls_acceptor, state.clone()));
        Self { url, state, task }
    }

    pub fn count_lookups(&self) -> usize {
        self.state.lookups.lock().len()
    }
}

async fn accept_connections(
    listener: TcpListener,
    tls_acceptor: Option<TlsAcceptor>,
    state: Arc<NodeState>,
) {
    let mut connections = JoinSet::new();
    while let Ok((socket, _)) = listener.accept().await {
        let (state, tls_acceptor) = (state.clone(), tls_acceptor.clone());
        connections.spawn(async move {
            let service = service_fn(|request| answer_request(state.clone(), request));
            let server = http1::Builder::new();
            match tls_acceptor {
                Some(acceptor) => server
                    .serve_connection(TokioIo::new(acceptor.accept(socket).await.ok()?), service)
                    .await
                    .ok(),
                None => server
                    .serve_connection(TokioIo::new(socket), service)
                    .await
                    .ok(),
            }
        });
    }
}

async fn answer_request(
    state: Arc<NodeState>,
    request: Request<Incoming>,
) -> Result<Reply, Infallible> {
    let (parts, body) = request.into_parts();
    let body = body.collect().await.unwrap_or_default().to_bytes();
    if let Ok(lookup) = serde_json::from_slice(&body) {
        state
            .lookups
            .lock()
            .push((lookup, parts.headers.get("authorization").cloned()));
    }
    drop(state.pause_lock.read().await);
    let mut replies = state.replies.lock();
    Ok(match parts.method {
        http::Method::GET if parts.uri == "/health" => {
            assert!(!parts.headers.contains_key("authorization"));
            let builder = Response::builder().header(headers::NODE_ID, NODE_ID);
            builder.body("ok".into()).unwrap()
        }
        http::Method::GET => Response::new(state.topology.lock().to_string().into()),
        _ if replies.is_empty() => build_page(0, None),
        _ => replies.remove(0),
    })
}

/// Returns a page with one row, whose value is also the page's version.
pub fn build_page(value: u64, next_cursor: Option<&str>) -> Reply {
    let mut builder = Response::builder()
        .header(headers::VERSION, value)
        .header(headers::STALE, "false")
        .header(headers::LAG_MS, 0)
        .header(headers::ROW_COUNT, 1);
    if let Some(cursor) = next_cursor {
        builder = builder.header(headers::NEXT_CURSOR, cursor);
    }
    let body = json!({
        "version": value, "stale": false, "lag_ms": 0, "row_count": 1,
        "next_cursor": next_cursor, "rows": [{"value": value}],
    });
    builder.body(body.to_string().into()).unwrap()
}

pub fn build_refusal(status: u16, code: &str) -> Reply {
    let body = json!({"error": {"code": code, "message": "refused"}});
    Response::builder()
        .status(status)
        .body(body.to_string().into())
        .unwrap()
}
