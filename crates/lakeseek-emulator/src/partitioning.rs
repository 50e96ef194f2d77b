//! Divides one store between several emulators, the *peers*, each of which accepts every request.
//!
//! Each object has one owner, which executes all requests for it, so reads and conditional writes
//! are as consistent as in one emulator. The first peer owns the catalog. Every peer
//! computes the virtual objects itself, and so is told of their deletion.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use http::Method;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::forwarding::EmulatorClient;
use crate::request::Request;
use crate::response::Response;
use crate::s3::{self, BatchDeletion, DeletionFailure, ListedItem, ListingQuery, S3Error};
use crate::server::State;
use crate::{EmulatorError, Partitioning, catalog};

/// Marks a read to which the redirecting emulator has applied latency and limits.
pub(crate) const REDIRECTED_PARAMETER: &str = "x-emulator-redirected";
/// A smaller read is forwarded, which saves the client a connection.
const MIN_REDIRECTED_BYTES: u64 = 1 << 20;

pub(crate) struct Peers {
    pub partitioning: Partitioning,
    clients: Vec<EmulatorClient>,
    /// The virtual objects whose deletion no broadcast has confirmed.
    pending_deletions: Mutex<BTreeSet<String>>,
    broadcast_lock: tokio::sync::Mutex<()>,
}

impl Peers {
    pub fn new(partitioning: &Partitioning) -> Result<Self, EmulatorError> {
        let (peer_index, peer_count) = (partitioning.peer_index, partitioning.peer_urls.len());
        if peer_index >= peer_count {
            return Err(EmulatorError::InvalidPeerIndex {
                peer_index,
                peer_count,
            });
        }
        let urls = partitioning.peer_urls.iter();
        Ok(Self {
            partitioning: partitioning.clone(),
            clients: urls.map(|url| EmulatorClient::new(url)).collect(),
            pending_deletions: Mutex::default(),
            broadcast_lock: tokio::sync::Mutex::default(),
        })
    }

    fn find_owner(&self, path: &str) -> usize {
        self.partitioning.find_owner(path)
    }

    /// Returns the client of the owner of `path`, unless that is this emulator.
    fn find_other_owner(&self, path: &str) -> Option<&EmulatorClient> {
        let owner = self.find_owner(path);
        (owner != self.partitioning.peer_index).then(|| &self.clients[owner])
    }

    /// Returns a redirect to the owner, if `request` reads a large range of another peer's object.
    pub fn build_redirect(
        &self,
        state: &State,
        request: &Request,
        is_tls: bool,
    ) -> Option<Response> {
        let is_eligible = self.partitioning.redirects_large_reads
            && request.method == Method::GET
            && s3::count_requested_bytes(request)? >= MIN_REDIRECTED_BYTES
            && s3::is_object_read(request)
            && !state.store.is_virtual(&request.path)
            // A client sends no signature to the target of a redirect.
            && state.s3.credentials.read().is_empty();
        let owner = is_eligible.then(|| self.find_other_owner(&request.path))??;
        let authority = owner.get_url().trim_start_matches("http://");
        let (scheme, target) = (if is_tls { "https" } else { "http" }, request.get_target());
        let separator = if target.contains('?') { '&' } else { '?' };
        let location = format!("{scheme}://{authority}{target}{separator}{REDIRECTED_PARAMETER}");
        Some(Response::new(307).with_header("Location", location))
    }

    /// Returns `None` if this emulator executes `request` by itself.
    pub async fn route_request(
        &self,
        state: &Arc<State>,
        request: &Request,
    ) -> io::Result<Option<Response>> {
        let path = &request.path;
        let is_virtual = state.store.is_virtual(path);
        let is_bucket = request.split_path().1.is_empty();
        let result = match request.method {
            _ if path.starts_with(catalog::PATH_PREFIX) => return self.forward(request).await,
            Method::DELETE if is_virtual => match state.s3.handle_request(request) {
                response if response.status != 204 => Ok(response),
                response => self.broadcast_deletion(path).await.map(|()| response),
            },
            _ if is_virtual => return Ok(None),
            Method::PUT if is_bucket => self.broadcast_request(request).await,
            Method::DELETE if is_bucket => Err(build_unsupported_error("deletion of a bucket")),
            _ if is_bucket => match state.s3.parse_bucket_operation(request) {
                Some(s3::BucketOperation::List(query)) => self.list_objects(query, request).await,
                Some(s3::BucketOperation::Delete(deletion)) => {
                    self.delete_objects(state, deletion).await
                }
                None => return Ok(None),
            },
            _ => match s3::parse_copy_source(request) {
                Ok(Some(source)) if self.find_owner(&source) != self.find_owner(path) => {
                    Err(build_unsupported_error("a copy between two peers"))
                }
                _ => return self.forward(request).await,
            },
        };
        Ok(Some(result.unwrap_or_else(S3Error::into_response)))
    }

    async fn forward(&self, request: &Request) -> io::Result<Option<Response>> {
        match self.find_other_owner(&request.path) {
            Some(owner) => owner.forward_request(request).await.map(Some),
            None => Ok(None),
        }
    }

    /// Returns once every peer has deleted the virtual object `path`. Concurrent deletions share one
    /// request to each peer.
    async fn broadcast_deletion(&self, path: &str) -> Result<(), S3Error> {
        self.pending_deletions.lock().insert(path.to_owned());
        let _guard = self.broadcast_lock.lock().await;
        let paths = self.pending_deletions.lock().clone();
        if paths.contains(path) {
            let calls = self.clients.iter();
            let calls = calls.map(|peer| call_peer::<()>(peer, "peer/delete-virtual", &paths));
            try_join_all(calls).await?;
            (self.pending_deletions.lock()).retain(|path| !paths.contains(path));
        }
        Ok(())
    }

    /// Returns the response with the highest status, which is a failure if any peer failed.
    async fn broadcast_request(&self, request: &Request) -> Result<Response, S3Error> {
        let forwards = self
            .clients
            .iter()
            .map(|peer| peer.forward_request(request));
        let responses = try_join_all(forwards).await.map_err(build_peer_error)?;
        let worst = responses.into_iter().max_by_key(|response| response.status);
        Ok(worst.expect("`clients` includes this emulator"))
    }

    /// The first items of the store are among the first items of the peers.
    async fn list_objects(
        &self,
        query: ListingQuery,
        request: &Request,
    ) -> Result<Response, S3Error> {
        let owners = match self
            .partitioning
            .find_only_owner(&query.format_path_prefix())
        {
            Some(owner) => &self.clients[owner..=owner],
            None => &self.clients,
        };
        let calls = owners
            .iter()
            .map(|peer| call_peer(peer, "peer/list", &query));
        let pages: Vec<Vec<ListedItem>> = try_join_all(calls).await?;
        let mut items = Vec::from_iter(pages.into_iter().flatten());
        items.sort_by(|left, right| left.key.cmp(&right.key));
        items.dedup_by(|left, right| left.key == right.key);
        Ok(query.build_response(request, &items))
    }

    async fn delete_objects(
        &self,
        state: &State,
        deletion: BatchDeletion,
    ) -> Result<Response, S3Error> {
        let calls = self.clients.iter().enumerate().map(async |(index, peer)| {
            let part = deletion.select_paths(|path| {
                self.find_owner(path) == index || state.store.is_virtual(path)
            });
            match part {
                Some(part) => call_peer(peer, "peer/delete", &part).await,
                None => Ok(Vec::new()),
            }
        });
        let failures: Vec<Vec<DeletionFailure>> = try_join_all(calls).await?;
        Ok(deletion.build_response(&failures.concat()))
    }
}

async fn call_peer<T: DeserializeOwned>(
    peer: &EmulatorClient,
    resource: &str,
    body: &impl Serialize,
) -> Result<T, S3Error> {
    let call = async {
        let reply = peer
            .post_control(resource, serde_json::to_vec(body)?)
            .await?;
        Ok(serde_json::from_slice(&reply)?)
    };
    call.await.map_err(build_peer_error)
}

fn build_peer_error(error: io::Error) -> S3Error {
    S3Error::new(500, "InternalError", format!("a peer failed: {error}"))
}

fn build_unsupported_error(operation: &str) -> S3Error {
    let message = format!("a partitioned store does not implement {operation}");
    S3Error::new(501, "NotImplemented", message)
}
