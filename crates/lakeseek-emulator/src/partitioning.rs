//! Divides one store between several emulators, the *peers*, each of which accepts every request.
//!
//! Each object has one owner, which executes all requests for it, so reads and conditional writes
//! are as consistent as in one emulator. The hash of the path selects the owner of an object under
//! the partitioned prefix. The first peer owns all other objects, and the catalog. Every peer
//! computes the virtual objects itself, and so is told of their deletion.

use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use http::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::forwarding::EmulatorClient;
use crate::request::Request;
use crate::response::Response;
use crate::s3::{self, BatchDeletion, DeletionFailure, ListedItem, ListingQuery, S3Error};
use crate::server::State;
use crate::{EmulatorError, catalog};

/// An emulator's part of a store that is divided between several.
#[derive(Clone, Debug)]
pub struct Partitioning {
    /// The objects whose `BUCKET/KEY` starts with this are spread over all peers.
    pub prefix: String,
    /// Every peer has the same list, in the same order.
    pub peer_urls: Vec<String>,
    /// The index of this emulator in `peer_urls`.
    pub peer_index: usize,
}

/// Returns the index of the peer that owns `path`, which is under the partitioned prefix.
pub fn find_partition_owner(path: &str, peer_count: usize) -> usize {
    (xxh3_64(path.as_bytes()) % peer_count as u64) as usize
}

pub(crate) struct Peers {
    prefix: String,
    clients: Vec<EmulatorClient>,
    own_index: usize,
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
            prefix: partitioning.prefix.clone(),
            clients: urls.map(|url| EmulatorClient::new(url)).collect(),
            own_index: peer_index,
        })
    }

    fn find_owner(&self, path: &str) -> usize {
        if path.starts_with(catalog::PATH_PREFIX) || !path.starts_with(&self.prefix) {
            return 0;
        }
        find_partition_owner(path, self.clients.len())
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
            Method::DELETE if is_virtual => self.broadcast_request(request).await,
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
        match self.find_owner(&request.path) {
            owner if owner == self.own_index => Ok(None),
            owner => self.clients[owner].forward_request(request).await.map(Some),
        }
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
        let calls = self
            .clients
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
