//! Lets the leader have replicas load a version before it publishes it.
//!
//! In a large cluster, the leader calls each forwarder, which calls the members of its group. It
//! then polls the progress of the nodes that need longer.

use std::collections::BTreeMap;
use std::iter::successors;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, select_all};
use futures::{FutureExt, Stream, StreamExt};
use lakeseek_cluster::rpc::Rpc;
use lakeseek_cluster::rpc::methods::{GROUP_PRELOAD_METHOD, PRELOAD_METHOD, REPORT_LOAD_METHOD};
use lakeseek_cluster::topology::select_forwarder;
use lakeseek_cluster::{Cluster, FormatLevel};
use lakeseek_metadata::{VersionError, VersionState};
use lakeseek_types::{Shard, Version};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::prober::Prober;
use crate::publication_wait::{Decision, LoadReport, PublicationWait, VersionSize};
use crate::service::ReplicaService;

/// Most versions load within this time, with one request for each group.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// The leader itself calls the members of a group that have not replied within this time.
const GROUP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);
/// How long after the leader's wait a node keeps a version that `head` does not list.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct PreloadRequest<'a> {
    index_name: &'a str,
    version: Version,
    timeout: Duration,
}

#[derive(Clone)]
pub(crate) struct PreloadTarget {
    pub state: Arc<VersionState>,
    pub expires_at: Instant,
}

/// The channel between the RPC handler and the supervisor.
#[derive(Default)]
pub(crate) struct PreloadChannel {
    pub request: watch::Sender<Option<PreloadTarget>>,
    /// The requested version whose shards the supervisor has started.
    pub started_version: watch::Sender<Option<Version>>,
    /// The newest version that the node holds in memory, if the index is resident and advancing.
    pub resident_version: watch::Sender<Option<Version>>,
    /// Lets one report at a time read a manifest.
    request_lock: Arc<Mutex<()>>,
    /// The first version that a leader has requested since this node last read a requested one.
    unread_version: parking_lot::Mutex<Option<Version>>,
}

impl PreloadChannel {
    fn find_started_state(&self, version: Version) -> Option<Arc<VersionState>> {
        let state = self.request.borrow().as_ref()?.state.clone();
        let is_started = *self.started_version.borrow() == Some(version);
        (is_started && state.manifest.version == version).then_some(state)
    }
}

enum LoadEvent {
    /// The reply to the first request, or `None` if the node needs longer or has failed.
    Preloaded(Option<Bytes>),
    Reported(Option<LoadReport>),
}

/// Asks every serving node to load `version`, and waits as [`PublicationWait`] decides. Meanwhile it
/// passes the number of shards without a loaded replica to `report_wait`. Returns whether every node
/// has loaded the version.
pub async fn preload_version(
    cluster: &Cluster,
    index_name: &str,
    version: Version,
    size: VersionSize,
    mut report_wait: impl FnMut(usize),
) -> bool {
    let (rpc, started_at) = (cluster.rpc(), Instant::now());
    // A node of release 0.3.2 answers only the first request.
    let timeout = match cluster.get_format_level() >= FormatLevel::V0_4 {
        true => PRELOAD_TIMEOUT,
        false => PRELOAD_TIMEOUT + REPORT_TIMEOUT + size.estimate_load_time(),
    };
    let request = postcard::to_stdvec(&PreloadRequest {
        index_name,
        version,
        timeout,
    });
    let request = &Bytes::from(request.expect("writing to a Vec cannot fail"));
    let members = cluster.subscribe_members().borrow().clone();
    let nodes = Vec::from_iter(members.iter().filter(|node| node.roles.serve));
    let mut groups = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (node_index, node) in nodes.iter().enumerate() {
        let group = groups.entry(select_forwarder(&members, node.id));
        let (node_indexes, addresses) = group.or_default();
        node_indexes.push(node_index);
        addresses.push(node.rpc_address.clone());
    }
    let mut events = select_all(groups.iter().map(|(forwarder, (node_indexes, addresses))| {
        let replies = call_group(rpc, *forwarder, addresses, request, started_at + timeout);
        let to_event = |(index, reply)| (node_indexes[index], LoadEvent::Preloaded(reply));
        replies.flatten_stream().map(to_event).boxed()
    }));
    let mut wait = PublicationWait::new(size, nodes.len(), timeout + REPORT_TIMEOUT, started_at);
    while let Decision::WaitUntil(deadline) = wait.decide(Instant::now())
        && let Ok(Some((node_index, event))) = timeout_at(deadline, events.next()).await
    {
        let mut delay = Duration::ZERO;
        match event {
            LoadEvent::Preloaded(reply) => {
                let response = reply.and_then(|bytes| postcard::from_bytes(&bytes).ok());
                if let Some(PreloadResponse { loaded_shards, .. }) = response {
                    let report = LoadReport::from_completion(loaded_shards);
                    wait.record_report(node_index, report, Instant::now());
                }
            }
            LoadEvent::Reported(Some(report)) => {
                wait.record_report(node_index, report, Instant::now());
                report_wait(wait.count_unloaded_shards());
            }
            LoadEvent::Reported(None) => {
                wait.record_failure(node_index);
                delay = REPORT_INTERVAL;
            }
        }
        if !wait.is_node_loaded(node_index) {
            let report = request_report(rpc, &nodes[node_index].rpc_address, request, delay);
            let event = report.map(move |report| (node_index, LoadEvent::Reported(report)));
            events.push(event.into_stream().boxed());
        }
    }
    let is_loaded = (0..nodes.len()).all(|node_index| wait.is_node_loaded(node_index));
    if !is_loaded {
        tracing::debug!(
            index = index_name,
            version,
            unloaded_shard_count = wait.count_unloaded_shards(),
            "not every node has loaded the version"
        );
    }
    is_loaded
}

async fn request_report(
    rpc: &Rpc,
    address: &str,
    request: &Bytes,
    delay: Duration,
) -> Option<LoadReport> {
    sleep(delay).await;
    let call = rpc.call(address, REPORT_LOAD_METHOD, request.clone(), REPORT_TIMEOUT);
    postcard::from_bytes(&call.await.ok()?).ok()
}

/// Streams each index into `addresses` with that node's reply, or `None` if it has none by `deadline`.
async fn call_group<'a>(
    rpc: &'a Rpc,
    forwarder: Option<&str>,
    addresses: &'a [String],
    request: &'a Bytes,
    deadline: Instant,
) -> impl Stream<Item = (usize, Option<Bytes>)> + 'a {
    let mut replies: Vec<Option<Bytes>> = Vec::new();
    if let Some(forwarder) = forwarder {
        let message = (addresses, request);
        let timeout = (deadline - Instant::now()).min(2 * GROUP_TIMEOUT);
        let call = rpc.call_typed(forwarder, GROUP_PRELOAD_METHOD, &message, timeout);
        replies = call.await.unwrap_or_default();
    }
    replies.resize(addresses.len(), None);
    let calls = FuturesUnordered::new();
    for (index, (address, mut reply)) in addresses.iter().zip(replies).enumerate() {
        calls.push(async move {
            if reply.is_none() && Instant::now() < deadline {
                reply = call_node(rpc, address, request, deadline - Instant::now()).await;
            }
            (index, reply)
        });
    }
    calls
}

async fn call_node(rpc: &Rpc, address: &str, request: &Bytes, timeout: Duration) -> Option<Bytes> {
    let call = rpc.call(address, PRELOAD_METHOD, request.clone(), timeout);
    call.await.ok()
}

pub(crate) fn register_group_preload(rpc: &Rpc) {
    let endpoint = rpc.clone();
    rpc.register_typed(
        GROUP_PRELOAD_METHOD,
        move |(addresses, request): (Vec<String>, Bytes)| {
            let rpc = endpoint.clone();
            async move {
                let calls = addresses
                    .iter()
                    .map(|address| call_node(&rpc, address, &request, GROUP_TIMEOUT));
                Ok(join_all(calls).await)
            }
        },
    );
}

#[derive(Serialize, Deserialize)]
struct PreloadResponse {
    shard_count: usize,
    loaded_shards: Vec<u32>,
}

pub(crate) async fn handle_preload(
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
        request_preload(&prober, version, timeout).await?;
        let state = wait_until_loaded(&prober, version).await?;
        Ok(postcard::to_stdvec(&PreloadResponse {
            shard_count: 1 << state.manifest.shard_bits,
            loaded_shards: build_report(&prober, version).loaded_shards,
        })?)
    };
    tokio::time::timeout(timeout, load).await?
}

/// Replies once the version is loaded, or after `REPORT_INTERVAL`.
pub(crate) async fn handle_load_report(
    service: Arc<ReplicaService>,
    request: Bytes,
) -> anyhow::Result<Vec<u8>> {
    let PreloadRequest {
        index_name,
        version,
        ..
    } = postcard::from_bytes(&request)?;
    let prober = service.get_prober(index_name)?;
    // Reading the version's manifest can outlast this request.
    if let Ok(guard) = prober.preload.request_lock.clone().try_lock_owned() {
        let prober = prober.clone();
        tokio::spawn(async move {
            let _guard = guard;
            if let Err(error) = request_preload(&prober, version, REPORT_TIMEOUT).await {
                tracing::debug!(version, %error, "cannot read the version to preload");
            }
        });
    }
    let report_at = Instant::now() + REPORT_INTERVAL;
    if !matches!(
        timeout_at(report_at, wait_until_loaded(&prober, version)).await,
        Ok(Ok(_))
    ) {
        sleep_until(report_at).await;
    }
    Ok(postcard::to_stdvec(&build_report(&prober, version))?)
}

/// Makes the supervisor load `version`, and keep it for the leader's `timeout` and the publication.
async fn request_preload(
    prober: &Prober,
    version: Version,
    timeout: Duration,
) -> Result<(), VersionError> {
    prober.preload.unread_version.lock().get_or_insert(version);
    let state = prober.log.load(version).await?;
    prober.preload.unread_version.lock().take();
    let expires_at = Instant::now() + timeout + PUBLICATION_TIMEOUT;
    prober.preload.request.send_if_modified(|target| {
        let is_renewal = (target.as_ref())
            .is_some_and(|it| Arc::ptr_eq(&it.state, &state) && Instant::now() < it.expires_at);
        *target = Some(PreloadTarget { state, expires_at });
        !is_renewal
    });
    Ok(())
}

async fn wait_until_loaded(prober: &Prober, version: Version) -> anyhow::Result<Arc<VersionState>> {
    let mut started = prober.preload.started_version.subscribe();
    started
        .wait_for(|started| *started == Some(version))
        .await?;
    let state = prober.preload.find_started_state(version);
    let state = state.context("another version has replaced the preloaded one")?;
    let placement = prober.placement.load_full();
    let shards = [
        placement.list_assigned_shards(&state),
        placement.list_serving_parents(&state),
    ];
    drop(placement);
    for local in shards.concat() {
        local.wait_for_version(version).await;
    }
    let mut resident = prober.preload.resident_version.subscribe();
    let is_loaded = |loaded: &Option<Version>| loaded.is_none_or(|loaded| loaded >= version);
    resident.wait_for(is_loaded).await?;
    Ok(state)
}

fn build_report(prober: &Prober, version: Version) -> LoadReport {
    let started = prober.preload.find_started_state(version);
    let placement = prober.placement.load();
    let mut report = LoadReport {
        read_count: prober.resources.delta_read_count.load(Ordering::Relaxed),
        is_complete: started.is_some(),
        ..LoadReport::default()
    };
    // The leader has moved past a version that this node could not read, so the node lacks the
    // active one, although it may not have seen the head say so.
    if (prober.preload.unread_version.lock()).is_some_and(|unread| unread < version) {
        return report;
    }
    // Until the node has read the manifest, it assumes that its shards stay the same.
    let Some(state) = started.as_ref().or(placement.active.as_ref()) else {
        report.loading_shards.push(Shard::from_hash(0, 0));
        return report;
    };
    // No replica has the active version in a new generation, so all of them are awaited.
    let active = placement.active.as_ref();
    let active = active.filter(|active| active.paths == state.paths);
    for local in placement.list_assigned_shards(state) {
        // During a split, probes use an ancestor of the shard until the shard is loaded.
        let covers_version = |version| {
            successors(Some(local.shard), |shard| shard.parent())
                .filter_map(|shard| placement.local_shards.get(&((&**state).into(), shard)))
                .any(|local| local.covers_version(version))
        };
        if started.is_some() && covers_version(version) {
            report.loaded_shards.push(local.shard.index);
            continue;
        }
        report.is_complete = false;
        if !local.is_stuck() && active.is_none_or(|it| covers_version(it.manifest.version)) {
            report.loading_shards.push(local.shard);
        }
    }
    for parent in placement.list_serving_parents(state) {
        if started.is_some() && parent.covers_version(version) {
            let child_indexes = parent.shard.index..1 << state.manifest.shard_bits;
            report
                .loaded_shards
                .extend(child_indexes.step_by(1 << parent.shard.bits));
        } else {
            report.is_complete = false;
            report
                .loading_shards
                .extend((!parent.is_stuck()).then_some(parent.shard));
        }
    }
    // A node that lacks the rows of a resident index would refuse its joins.
    if (prober.preload.resident_version.borrow()).is_some_and(|loaded| loaded < version) {
        (report.is_complete, report.loaded_shards) = (false, Vec::new());
        report.loading_shards.push(Shard::from_hash(0, 0));
    }
    report.loaded_shards.sort_unstable();
    report.loaded_shards.dedup();
    report
}

#[cfg(test)]
mod tests {
    use lakeseek_test_support::world::{Process, World};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_member_of_a_group_is_called_with_or_without_its_forwarder() {
        let process = Process::new(World::start(0), 1);
        let info = process.describe_node(1, "serve".parse().unwrap());
        let cluster = process.join_cluster(info).await;
        let (rpc, request) = (cluster.rpc(), Bytes::from("request"));
        rpc.register(PRELOAD_METHOD, |request| async { Ok(request) });
        let addresses = vec![cluster.node().rpc_address.clone(); 32];
        let (forwarder, deadline) = (Some(&*addresses[0]), Instant::now() + MAX_TIMEOUT);
        let expected = BTreeMap::from_iter((0..32).map(|index| (index, Some(request.clone()))));
        let replies = call_group(rpc, forwarder, &addresses, &request, deadline).await;
        assert_eq!(replies.collect::<BTreeMap<_, _>>().await, expected);

        register_group_preload(rpc);
        let replies = call_group(rpc, forwarder, &addresses, &request, deadline).await;
        rpc.register(PRELOAD_METHOD, |_| async { Err("a direct call".into()) });
        assert_eq!(replies.collect::<BTreeMap<_, _>>().await, expected);
    }
}
