//! Calls between nodes: binary frames multiplexed over lazily opened, mutually authenticated TLS
//! connections.
//!
//! A call is sent at most once. Dropping its future abandons the reply but does not cancel the
//! handler. Methods 0-15 belong to this crate, and 16-31 to latency-sensitive callers. Methods from
//! [`FIRST_BULK_METHOD`] use a second connection, so that a large message never delays a probe.

mod client;
mod frame;
mod identity;
pub mod methods;
mod packet_loss;
mod server;

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use futures::future::BoxFuture;
use lakeseek_storage::Storage;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use client::TcpTransport;
pub(crate) use identity::Identity;
pub(crate) use server::accept_connections;

use crate::ClusterError;
use crate::runtime::{SystemRuntime, TaskGroup};
use crate::store::IndexStore;

pub const FIRST_BULK_METHOD: u8 = 32;
pub const MAX_PAYLOAD_BYTES: usize = 256 << 20;

pub(crate) const HEARTBEAT_METHOD: u8 = 1;
// 2 is retired: it relayed heads in an earlier encoding.
pub(crate) const FORWARD_HEARTBEAT_METHOD: u8 = 3;
pub(crate) const HEARTBEAT_BATCH_METHOD: u8 = 4;
pub(crate) const LAST_SEEN_METHOD: u8 = 5;
/// Release 0.3.2 calls it in place of [`HEAD_METHOD`], until its cluster has reached format level 5.
pub(crate) const LEASE_METHOD: u8 = 6;
// 7 and 8 are retired. Release 0.3.2 counts a node without 7 as informed of a new indexer, and ends
// no hold by the reports of indexers if one lacks 8.
pub(crate) const CHALLENGE_METHOD: u8 = 9;
pub(crate) const SYNC_AGES_METHOD: u8 = 10;
pub(crate) const HEAD_METHOD: u8 = 11;
pub(crate) const REQUEST_GRANT_METHOD: u8 = 12;
pub(crate) const CHECK_GRANT_METHOD: u8 = 13;
pub(crate) const CHECK_ADDRESS_METHOD: u8 = 14;
pub(crate) const VOTE_METHOD: u8 = 15;
/// An earlier release rejects it, and keeps the grants.
pub(crate) const RETURN_GRANTS_METHOD: u8 = 30;
/// Needs [`crate::FormatLevel::V0_5`].
pub(crate) const CONFIRM_HEAD_METHOD: u8 = 31;

#[derive(Clone, Debug, thiserror::Error)]
pub enum RpcError {
    #[error("call to {address} timed out after {timeout:?}")]
    Timeout { address: String, timeout: Duration },
    /// The connection could not be opened or was lost. The handler may have run.
    #[error("cannot reach {address}: {cause}")]
    Unreachable { address: String, cause: String },
    #[error("{address} rejected the call: {message}")]
    Rejected { address: String, message: String },
}

/// A handler's payload or error message.
pub type Reply = Result<Bytes, String>;

type Handler = Box<dyn Fn(Bytes) -> BoxFuture<'static, Reply> + Send + Sync>;

/// Delivers requests to the [`Router`] of another node.
pub trait Transport: Send + Sync {
    /// The outer error is the cause of a connection failure.
    fn send(
        &self,
        address: &str,
        method: u8,
        request: Bytes,
    ) -> BoxFuture<'static, Result<Reply, String>>;

    fn estimate_loss_share(&self) -> f64 {
        0.0
    }
}

/// One node's handlers, by method.
pub struct Router {
    handlers: [ArcSwapOption<Handler>; 256],
}

impl Default for Router {
    fn default() -> Self {
        Self {
            handlers: std::array::from_fn(|_| ArcSwapOption::empty()),
        }
    }
}

impl Router {
    pub async fn dispatch(&self, method: u8, request: Bytes) -> Reply {
        match self.handlers[usize::from(method)].load_full() {
            Some(handler) => handler(request).await.and_then(check_payload_size),
            None => Err(format!(
                "method {method} has no handler on this node, which is starting, lacks the role, or \
                 runs another release ({})",
                env!("CARGO_PKG_VERSION")
            )),
        }
    }
}

fn check_payload_size(payload: Bytes) -> Reply {
    if payload.len() > MAX_PAYLOAD_BYTES {
        return Err(format!(
            "payload of {} bytes exceeds the limit of {MAX_PAYLOAD_BYTES}",
            payload.len()
        ));
    }
    Ok(payload)
}

/// A node's RPC endpoint. It is cheap to clone and usable from any runtime; connections and
/// handlers run on the runtime that started the cluster.
#[derive(Clone)]
pub struct Rpc {
    pub(crate) local_address: Arc<str>,
    pub(crate) router: Arc<Router>,
    pub(crate) transport: Arc<dyn Transport>,
}

impl Rpc {
    /// Returns an endpoint that calls the nodes of `index_store_url` without joining their cluster.
    pub async fn connect(storage: Storage, index_store_url: &str) -> Result<Self, ClusterError> {
        let tasks = TaskGroup::new(Arc::new(SystemRuntime(tokio::runtime::Handle::current())));
        let store = Arc::new(IndexStore {
            storage,
            root_url: index_store_url.to_owned(),
        });
        let identity = Identity::start(store, None, &tasks).await?;
        Ok(Self::from_identity(identity, tasks))
    }

    /// Returns an endpoint that has connections of its own, and no handlers.
    pub(crate) fn from_identity(identity: Arc<Identity>, tasks: TaskGroup) -> Self {
        Self {
            local_address: "".into(),
            router: Arc::default(),
            transport: Arc::new(TcpTransport::new(identity, tasks)),
        }
    }

    /// A call to this node's own address runs the handler in the caller's task.
    pub async fn call(
        &self,
        address: &str,
        method: u8,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, RpcError> {
        let exchange = async {
            match check_payload_size(request) {
                Ok(request) if address == &*self.local_address => {
                    Ok(self.router.dispatch(method, request).await)
                }
                Ok(request) => self.transport.send(address, method, request).await,
                Err(message) => Ok(Err(message)),
            }
        };
        match tokio::time::timeout(timeout, exchange).await {
            Ok(Ok(Ok(reply))) => Ok(reply),
            Ok(Ok(Err(message))) => Err(RpcError::Rejected {
                address: address.into(),
                message,
            }),
            Ok(Err(cause)) => Err(RpcError::Unreachable {
                address: address.into(),
                cause,
            }),
            Err(_) => Err(RpcError::Timeout {
                address: address.into(),
                timeout,
            }),
        }
    }

    /// Returns the share of recent calls in which this node, and not one peer, has lost a packet.
    pub fn estimate_loss_share(&self) -> f64 {
        self.transport.estimate_loss_share()
    }

    /// Sets the handler of `method`. Each request is a task on the serving runtime, so a handler
    /// must move heavy work elsewhere.
    pub fn register<H, F>(&self, method: u8, handler: H)
    where
        H: Fn(Bytes) -> F + Send + Sync + 'static,
        F: Future<Output = Reply> + Send + 'static,
    {
        let handler: Handler = Box::new(move |request| Box::pin(handler(request)));
        self.router.handlers[usize::from(method)].store(Some(Arc::new(handler)));
    }

    /// Like [`Self::call`], with postcard-encoded messages.
    pub async fn call_typed<Request: Serialize, Response: DeserializeOwned>(
        &self,
        address: &str,
        method: u8,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, RpcError> {
        let reject = |message| RpcError::Rejected {
            address: address.into(),
            message,
        };
        let request = encode_message(request).map_err(reject)?;
        decode_message(&self.call(address, method, request, timeout).await?).map_err(reject)
    }

    /// Like [`Self::register`], with postcard-encoded messages.
    pub fn register_typed<Request, Response, H, F>(&self, method: u8, handler: H)
    where
        Request: DeserializeOwned,
        Response: Serialize,
        H: Fn(Request) -> F + Send + Sync + 'static,
        F: Future<Output = Result<Response, String>> + Send + 'static,
    {
        self.register(method, move |request| {
            let response = decode_message(&request).map(&handler);
            async move { encode_message(&response?.await?) }
        });
    }

    /// Drops all handlers, which often hold a reference to this endpoint.
    pub(crate) fn clear_handlers(&self) {
        for handler in &self.router.handlers {
            handler.store(None);
        }
    }
}

fn encode_message<T: Serialize>(message: &T) -> Reply {
    postcard::to_stdvec(message)
        .map(Bytes::from)
        .map_err(|error| format!("cannot encode the message: {error}"))
}

fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    postcard::from_bytes(bytes).map_err(|error| {
        format!(
            "release {} cannot decode the message ({error}); its sender uses another protocol, so \
             run the same release on all nodes",
            env!("CARGO_PKG_VERSION")
        )
    })
}
