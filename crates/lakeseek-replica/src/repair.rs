//! Finds lost or corrupt objects of a shard, and asks the nodes that hold a copy to replace them.
//!
//! A replica repairs a shard by merging its whole copy into one new segment, and committing that
//! under a new sequence number. This replaces the manifest, the segments and the shard's part of the
//! deltas at once. The merge verifies every block and drops deleted entries, and no object is
//! written again under its old name. Only a copy of the active version is used, so a repair cannot
//! undo a purge.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_cluster::Cluster;
use lakeseek_cluster::rpc::Rpc;
use lakeseek_cluster::rpc::methods::{
    ANNOUNCE_DAMAGE_METHOD, REPAIR_SHARD_METHOD, REPORT_BLOCKS_METHOD, RESTORE_VERSION_METHOD,
};
use lakeseek_index::included::ValueBlock;
use lakeseek_index::{Segment, SegmentInfo, SegmentRef};
use lakeseek_metadata::{GenerationPaths, VersionError};
use lakeseek_types::{Shard, Version};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::error::{ReplicaError, Result, retry_corrupt_read};
use crate::fetcher::{PartialSource, read_segment_range};
use crate::local_shard::{Base, LocalShard};
use crate::manifest::{ResolvedManifest, ShardStore};
use crate::placement::GenerationId;
use crate::service::ReplicaService;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RESTORE_TIMEOUT: Duration = Duration::from_secs(10);
/// Every node that runs has loaded the active version, so a few are enough to ask.
const RESTORE_PEER_COUNT: usize = 8;
/// How much of each segment one check reads.
const WINDOW_BYTES: u64 = 256 << 10;
const WINDOW_CONCURRENCY: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RepairRequest {
    pub index_name: String,
    pub paths: GenerationPaths,
    pub shard: Shard,
    /// The sequence number of the manifest to replace; 0 if there is no valid one.
    pub sequence: u64,
    /// A copy of an earlier version does not help.
    pub min_version: Version,
}

/// Value blocks that a lookup on a node without their shard could not read.
#[derive(Serialize, Deserialize)]
pub(crate) struct BlockReport {
    pub index_name: String,
    pub generation: GenerationId,
    pub shard: Shard,
    pub blocks: Vec<ValueBlock>,
}

impl BlockReport {
    /// After a failure, the next lookup reports the blocks again.
    pub async fn send_to(self, rpc: Rpc, address: String) {
        let call = rpc.call_typed(&address, REPORT_BLOCKS_METHOD, &self, CALL_TIMEOUT);
        call.await.unwrap_or(());
    }
}

impl LocalShard {
    pub fn suspect_blocks(&self, blocks: Vec<ValueBlock>) {
        *self.signals.suspect_blocks.lock() = blocks;
        self.signals.refresh_requested.notify_one();
    }

    /// Returns whether this node has a copy from which it will repair the shard.
    pub fn accept_repair(&self, request: &RepairRequest) -> bool {
        let state = self.state.load();
        let version = state.as_ref().map(|state| state.version.manifest.version);
        let assignment = self.assignment.borrow().clone();
        // A copy of a version that the index does not continue can never be committed.
        let is_continued = assignment
            .target
            .zip(version)
            .is_some_and(|(target, version)| target.manifest.is_or_names_ancestor(version));
        let active_version = assignment.active.map(|active| active.manifest.version);
        let has_copy = is_continued
            && version >= active_version.max(Some(request.min_version))
            && assignment.rank.is_some();
        if has_copy {
            let mut order = self.signals.repair_order.lock();
            (order.sequence, order.is_shard_lost) = (Some(request.sequence), false);
            self.signals.refresh_requested.notify_one();
        }
        has_copy
    }

    /// Returns whether another replica has accepted `request`.
    pub async fn request_repair(&self, request: &RepairRequest) -> bool {
        let addresses = self.assignment.borrow().peer_addresses.clone();
        let rpc = self.resources.context.cluster.rpc();
        let calls = addresses
            .iter()
            .map(|address| rpc.call_typed(address, REPAIR_SHARD_METHOD, request, CALL_TIMEOUT));
        let replies = join_all(calls).await;
        replies.into_iter().any(|reply| reply.unwrap_or(false))
    }

    /// Makes the leader read the stored report now. After a failure, its next poll finds it.
    pub async fn announce_damage_report(&self) {
        let cluster = &self.resources.context.cluster;
        if let Some(leader) = cluster.get_leader() {
            let (address, name) = (&leader.node.rpc_address, &self.index_name);
            let call =
                cluster
                    .rpc()
                    .call_typed(address, ANNOUNCE_DAMAGE_METHOD, name, CALL_TIMEOUT);
            call.await.unwrap_or(());
        }
    }

    /// Fails if `resolved` is behind this node's copy. Floors only rise, so a manifest is then lost.
    pub fn check_floor(&self, resolved: &ResolvedManifest) -> Result<()> {
        let state = self.state.load();
        let known_floor = state
            .as_ref()
            .map_or(0, |state| state.base.resolved.manifest.floor);
        if resolved.manifest.floor >= known_floor || self.assignment.borrow().rank.is_none() {
            return Ok(());
        }
        Err(ReplicaError::Store(VersionError::Corrupt {
            url: self.store().manifest_url(),
            reason: format!("it is missing, or older than floor {known_floor}"),
        }))
    }
}

pub(crate) async fn handle_repair(
    service: Arc<ReplicaService>,
    request: Bytes,
) -> anyhow::Result<Vec<u8>> {
    let request: RepairRequest = postcard::from_bytes(&request)?;
    let prober = service.get_prober(&request.index_name)?;
    let placement = prober.placement.load_full();
    let is_accepted = placement.local_shards.values().any(|local| {
        local.paths.is_same_generation(&request.paths)
            && local.shard == request.shard
            && local.accept_repair(&request)
    });
    Ok(postcard::to_stdvec(&is_accepted)?)
}

pub(crate) async fn handle_block_report(
    service: Arc<ReplicaService>,
    request: Bytes,
) -> anyhow::Result<Bytes> {
    let report: BlockReport = postcard::from_bytes(&request)?;
    let placement = service
        .get_prober(&report.index_name)?
        .placement
        .load_full();
    if let Some(local) = placement
        .local_shards
        .get(&(report.generation, report.shard))
    {
        local.suspect_blocks(report.blocks);
    }
    Ok(Bytes::new())
}

pub(crate) async fn handle_damage_announcement(
    service: Arc<ReplicaService>,
    request: Bytes,
) -> anyhow::Result<Bytes> {
    let prober = service.get_prober(postcard::from_bytes(&request)?)?;
    prober.log.damage_announced.notify_one();
    Ok(Bytes::new())
}

pub(crate) async fn handle_restore(
    service: Arc<ReplicaService>,
    request: Bytes,
) -> anyhow::Result<Vec<u8>> {
    let (index_name, version): (String, Version) = postcard::from_bytes(&request)?;
    let log = &service.get_prober(&index_name)?.log;
    Ok(postcard::to_stdvec(&log.restore_version(version).await?)?)
}

/// Asks other nodes in turn to restore the manifest and the live set of `version`, until one has.
/// Returns whether one has.
pub async fn request_version_restore(
    cluster: &Cluster,
    index_name: &str,
    version: Version,
) -> bool {
    let members = cluster.subscribe_members().borrow().clone();
    let peers = members.iter().filter(|node| node.id != cluster.node().id);
    for peer in peers.choose_multiple(&mut lakeseek_runtime::Random, RESTORE_PEER_COUNT) {
        let (address, request) = (&peer.rpc_address, &(index_name, version));
        let rpc = cluster.rpc();
        let call = rpc.call_typed(address, RESTORE_VERSION_METHOD, request, RESTORE_TIMEOUT);
        if call.await.unwrap_or(false) {
            return true;
        }
    }
    false
}

/// Notices damage to stored segments, which nothing else reads while replicas have copies.
pub(crate) struct SegmentVerifier {
    /// Selects the part of each segment that is read next.
    round: u64,
    /// By URL, for the segments that one round does not cover.
    etags: HashMap<String, Option<String>>,
}

impl SegmentVerifier {
    pub fn new() -> Self {
        Self {
            round: lakeseek_runtime::random::<u32>().into(),
            etags: HashMap::new(),
        }
    }

    /// Records the ETags of the segments that are new in `base`.
    pub async fn record_etags(&mut self, store: ShardStore<'_>, base: &Base) -> Result<()> {
        let manifest = &base.resolved.manifest;
        let segments = manifest.segments.iter();
        let is_partly_read =
            |it: &&SegmentRef| manifest.part_count > 1 || count_windows(&it.info) > 1;
        let urls = segments
            .filter(is_partly_read)
            .map(|it| store.paths.object_url(&it.name));
        let urls = HashSet::<_>::from_iter(urls);
        self.etags.retain(|url, _| urls.contains(url));
        if self.etags.len() < urls.len() {
            let mut listed = list_etags(store).await?;
            for url in urls {
                let etag = listed.remove(&url);
                self.etags.entry(url).or_insert(etag);
            }
        }
        Ok(())
    }

    /// Checks a window of each segment, so that successive rounds cover all bytes. The parts of the
    /// oldest segment take turns. A segment that has been overwritten is checked whole.
    pub async fn run_round(&mut self, store: ShardStore<'_>, base: &Base) -> Result<()> {
        let mut listed = match self.etags.is_empty() {
            true => HashMap::new(),
            false => list_etags(store).await?,
        };
        let manifest = &base.resolved.manifest;
        let part_count = manifest.part_count as u64;
        for ((segment, copy), index) in manifest.segments.iter().zip(&base.segments).zip(0..) {
            let verify =
                |round| retry_corrupt_read(move || verify_window(store, segment, copy, round));
            if index >= part_count {
                verify(self.round).await?;
            } else if index == self.round % part_count {
                verify(self.round / part_count).await?;
            }
            let url = store.paths.object_url(&segment.name);
            let etag = listed.remove(&url);
            if let Some(known_etag) = self.etags.get_mut(&url).filter(|known| **known != etag) {
                let rounds = stream::iter(0..count_windows(&segment.info)).map(Ok);
                rounds
                    .try_for_each_concurrent(WINDOW_CONCURRENCY, verify)
                    .await?;
                *known_etag = etag;
            }
        }
        self.round += 1;
        Ok(())
    }
}

/// Returns the ETags of the shard's objects, by URL.
async fn list_etags(store: ShardStore<'_>) -> Result<HashMap<String, String>> {
    let objects = store
        .storage
        .list(&store.directory_url())
        .await?
        .into_iter();
    Ok(objects.filter_map(|it| Some((it.url, it.etag?))).collect())
}

/// Windows overlap by half, so that a block on the edge of one is inside the next.
fn count_windows(info: &SegmentInfo) -> u64 {
    info.metadata_offset.div_ceil(WINDOW_BYTES / 2).max(1)
}

async fn verify_window(
    store: ShardStore<'_>,
    SegmentRef { name, info }: &SegmentRef,
    copy: &Segment,
    round: u64,
) -> Result<()> {
    let start = round % count_windows(info) * (WINDOW_BYTES / 2);
    let has_metadata = start + WINDOW_BYTES >= info.metadata_offset;
    let range = start..match has_metadata {
        true => info.size_bytes,
        false => start + WINDOW_BYTES,
    };
    let url = store.paths.object_url(name);
    let bytes = read_segment_range(store.storage, &url, info, range.clone()).await?;
    let source = Arc::new(PartialSource::default());
    source.add_extent(start, bytes);
    let stored = match has_metadata {
        true => Segment::open(source, info),
        false => Ok(copy.with_source(source)),
    };
    stored
        .and_then(|stored| stored.verify_checksums(range))
        .map_err(|cause| ReplicaError::from_segment(&url, cause))
}
