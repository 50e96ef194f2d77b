//! Lets the leader have replicas load a version before it publishes it. This affects speed only.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lakeseek_types::Version;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use super::service::ReplicaService;
use crate::context::NodeContext;
use crate::versions::VersionState;

pub(super) const PRELOAD_METHOD: u8 = 17;
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);
/// How long after the leader's wait a node keeps a version that `head` does not list.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The least time that other nodes get after every shard has one loaded replica.
const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct PreloadRequest<'a> {
    index_name: &'a str,
    version: Version,
    timeout: Duration,
}

#[derive(Clone)]
pub(super) struct PreloadTarget {
    pub state: Arc<VersionState>,
    pub expires_at: Instant,
}

/// The channel between the RPC handler and the supervisor.
#[derive(Default)]
pub(super) struct PreloadChannel {
    pub request: watch::Sender<Option<PreloadTarget>>,
    /// The requested version whose shards the supervisor has started.
    pub started_version: watch::Sender<Option<Version>>,
}

/// Asks every serving node to load `version`, and waits for at most `timeout`.
///
/// Once every shard is loaded somewhere, the remaining nodes get as long again as that took, so an
/// unresponsive node delays a small version only briefly.
pub async fn preload_version(
    context: &NodeContext,
    index_name: &str,
    version: Version,
    timeout: Duration,
) {
    let start = Instant::now();
    let request = postcard::to_stdvec(&PreloadRequest {
        index_name,
        version,
        timeout,
    });
    let request = Bytes::from(request.expect("writing to a Vec cannot fail"));
    let members = context.cluster.members().borrow().clone();
    let mut calls: FuturesUnordered<_> = members
        .iter()
        .filter(|node| node.roles.serve)
        .map(|node| {
            context
                .cluster
                .rpc()
                .call(&node.rpc_address, PRELOAD_METHOD, request.clone(), timeout)
        })
        .collect();
    let mut loaded_shards = HashSet::new();
    while let Some(response) = calls.next().await {
        if let Ok(bytes) = response
            && let Ok(response) = postcard::from_bytes::<PreloadResponse>(&bytes)
        {
            loaded_shards.extend(response.loaded_shards);
            if loaded_shards.len() >= response.shard_count {
                break;
            }
        }
    }
    let straggler_timeout = start.elapsed().max(MIN_STRAGGLER_TIMEOUT);
    if tokio::time::timeout(straggler_timeout, calls.count())
        .await
        .is_err()
    {
        tracing::debug!(
            index = index_name,
            version,
            "not every node has loaded the version"
        );
    }
}

#[derive(Serialize, Deserialize)]
struct PreloadResponse {
    shard_count: usize,
    loaded_shards: Vec<u32>,
}

pub(super) async fn handle_preload(
    service: Arc<ReplicaService>,
    request: Bytes,
) -> anyhow::Result<Vec<u8>> {
    let PreloadRequest {
        index_name,
        version,
        timeout,
    } = postcard::from_bytes(&request)?;
    let (prober, timeout) = (service.get_prober(index_name)?, timeout.min(MAX_TIMEOUT));
    let load = async {
        let state = prober.log.load(version).await?;
        let expires_at = Instant::now() + timeout + PUBLICATION_TIMEOUT;
        prober.preload.request.send_replace(Some(PreloadTarget {
            state: state.clone(),
            expires_at,
        }));
        prober
            .preload
            .started_version
            .subscribe()
            .wait_for(|started| *started == Some(version))
            .await?;
        let mut loaded_shards = Vec::new();
        for local in prober.placement.load_full().list_assigned_shards(&state) {
            local.wait_for_version(version).await;
            loaded_shards.push(local.shard.index);
        }
        Ok(postcard::to_stdvec(&PreloadResponse {
            shard_count: 1 << state.manifest.shard_bits,
            loaded_shards,
        })?)
    };
    tokio::time::timeout(timeout, load).await?
}
