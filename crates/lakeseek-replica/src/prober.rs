//! Finds a key's entries at exactly one version: locally, else on a replica, else in the index store.

use std::iter::successors;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::future::{Either, poll_immediate};
use lakeseek_index::included::{ColumnSearch, KeyCounts, ValueBlock};
use lakeseek_index::{IndexError, ProbeLimits, ProbeOutput, ProbeQuery, ProbeTarget};
use lakeseek_metadata::{VersionError, VersionLog, VersionState};
use lakeseek_runtime::{RetryPolicy, box_future};
use lakeseek_storage::{HedgeCause, run_hedged};
use lakeseek_types::wire::SegmentStatus;
use lakeseek_types::{Key, NodeInfo, OrderRange, ProbeHit, ReplicaIndexes, Shard, Version};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use crate::disk::{count_cached_records, open_cached_segment, visit_cached_files};
use crate::error::{ProbeError, ReplicaError};
use crate::hedge_budget::HedgeBudget;
use crate::local_shard::{LocalShard, ShardState, list_sizes};
use crate::metrics::METRICS;
use crate::placement::Placement;
use crate::preload::PreloadChannel;
use crate::probe_memory::ProbeMemory;
use crate::remote::{MAX_HEDGE_DELAY, RoundTripEstimate, probe_replicas};
use crate::remote_cache::RemoteProbeCache;
use crate::repair::{BlockReport, request_version_restore};
use crate::replica_latencies::ReplicaLatencies;
use crate::service::NodeResources;

/// How long a local probe may wait for the disk before a replica is asked as well. It allows for two
/// rounds of reads from a network volume.
const DISK_HEDGE_DELAY: Duration = Duration::from_millis(4);
/// How long replicas may take to reply before the index store is probed as well.
const STORE_FALLBACK_DELAY: Duration = Duration::from_millis(200);
/// The same while the replicas are unreachable. It lets their first reply end that state.
const UNREACHABLE_FALLBACK_DELAY: Duration = Duration::from_millis(5);
/// After this long without a reply, the index store is probed whatever the budget of hedges. It
/// leaves the second replica time after the timeout of the first.
const REPLICAS_TIMEOUT: Duration = Duration::from_millis(2500);
/// A new node may not know the replicas for this long, which covers an election.
const STARTUP_PERIOD: Duration = Duration::from_secs(10);

/// The shards of one index, wherever they are.
pub struct Prober {
    pub(crate) resources: Arc<NodeResources>,
    pub(crate) index_name: String,
    pub(crate) log: Arc<VersionLog>,
    pub(crate) placement: ArcSwap<Placement>,
    pub(crate) preload: PreloadChannel,
    pub(crate) round_trip: RoundTripEstimate,
    pub(crate) replica_hedges: HedgeBudget,
    pub(crate) replica_latencies: ReplicaLatencies,
    disk_hedges: HedgeBudget,
    store_hedges: HedgeBudget,
    started_at: Instant,
    /// Lets one lookup at a time ask other nodes to restore a version.
    restore_lock: tokio::sync::Mutex<()>,
    pub(crate) remote_cache: RemoteProbeCache,
}

impl Prober {
    pub fn get_version_log(&self) -> &VersionLog {
        &self.log
    }

    pub(crate) fn new(
        resources: Arc<NodeResources>,
        index_name: &str,
        log: Arc<VersionLog>,
    ) -> Self {
        Self {
            resources,
            index_name: index_name.into(),
            log,
            placement: ArcSwap::default(),
            preload: PreloadChannel::default(),
            round_trip: RoundTripEstimate::default(),
            replica_hedges: HedgeBudget::new(),
            replica_latencies: ReplicaLatencies::default(),
            disk_hedges: HedgeBudget::new(),
            store_hedges: HedgeBudget::new(),
            started_at: Instant::now(),
            restore_lock: Default::default(),
            remote_cache: RemoteProbeCache::new(),
        }
    }

    /// Loads `version`. If its objects are damaged, a node that has loaded it restores them first.
    pub async fn load_version(&self, version: Version) -> Result<Arc<VersionState>, VersionError> {
        match self.log.load(version).await {
            Err(error) if error.get_damaged_url().is_some() => {}
            result => return result,
        }
        let cluster = &self.resources.context.cluster;
        match self.restore_lock.try_lock() {
            Ok(_guard) => {
                request_version_restore(cluster, &self.index_name, version).await;
            }
            Err(_) => drop(self.restore_lock.lock().await),
        }
        self.log.load(version).await
    }

    /// Returns the entries of `key` that overlap `range`, at exactly `state`'s version, with no
    /// bound on their memory. The index must not have included columns.
    pub async fn probe(
        &self,
        state: &VersionState,
        key: &Key,
        range: OrderRange,
    ) -> Result<Vec<ProbeHit>, ProbeError> {
        let memory = ProbeMemory::from_inline_bytes(u64::MAX);
        let attempt = ProbeAttempt::new(state, key, range, ProbeTarget::ENTRIES, &memory);
        Ok(self.run_attempt(attempt).await?.hits)
    }

    /// Call it on the serving runtime, with a timeout.
    pub async fn run_attempt(&self, attempt: ProbeAttempt<'_>) -> Result<ProbeOutput, ProbeError> {
        let local_result = {
            let mut local_probe = pin!(self.probe_local(attempt));
            match poll_immediate(&mut local_probe).await {
                Some(result) => result,
                None => tokio::select! {
                    biased;
                    result = local_probe => result,
                    Some(result) = box_future(|| self.hedge_disk_probe(attempt)) => Some(result),
                },
            }
        };
        if let Some(result) = local_result {
            return result;
        }
        box_future(|| {
            self.remote_cache
                .get_or_probe(attempt, self.probe_remote(attempt))
        })
        .await
    }

    /// Asks the other replicas once the local probe is slow, and the budget allows it.
    async fn hedge_disk_probe(
        &self,
        attempt: ProbeAttempt<'_>,
    ) -> Option<Result<ProbeOutput, ProbeError>> {
        self.disk_hedges.record_probe();
        let mut delay = attempt.choose_hedge_delay(DISK_HEDGE_DELAY);
        sleep(delay).await;
        while !self.disk_hedges.try_spend() {
            sleep(delay).await;
            delay *= 2;
        }
        METRICS.probe_hedges.inc();
        let start = Instant::now();
        let result = probe_replicas(self, attempt).await?;
        METRICS.replica_probes.inc();
        if start.elapsed() <= MAX_HEDGE_DELAY {
            self.disk_hedges.refund_hedge();
        }
        Some(result)
    }

    /// Reports `blocks` of `key` that a lookup found missing or corrupt. A replica of their shard
    /// reloads the manifest, reads them again, and reports lasting damage.
    pub fn request_verification(&self, state: &VersionState, key: &Key, blocks: Vec<ValueBlock>) {
        if let Some(local) = self.find_local_shard(state, key) {
            return local.suspect_blocks(blocks);
        }
        let shard = Shard::from_key(key, state.manifest.shard_bits);
        let placement = self.placement.load();
        let replicas = placement.list_replicas(shard);
        if let Some(index) = replicas.choose(&mut lakeseek_runtime::Random) {
            let address = placement.members[*index].rpc_address.clone();
            let rpc = self.resources.context.cluster.rpc().clone();
            let report = BlockReport {
                index_name: self.index_name.clone(),
                generation: state.into(),
                shard,
                blocks,
            };
            tokio::spawn(report.send_to(rpc, address));
        }
    }

    /// Probes the shard's stored manifest, after a probe has returned a deleted value object.
    pub async fn probe_current_manifest(
        &self,
        attempt: ProbeAttempt<'_>,
    ) -> Result<ProbeOutput, ProbeError> {
        let shard = Shard::from_key(attempt.query.key, attempt.state.manifest.shard_bits);
        self.resources
            .store_prober
            .forget_view(attempt.state, shard);
        self.probe_store(attempt).await
    }

    /// Returns `None` unless this node holds the key's shard at the attempt's version.
    pub(crate) async fn probe_local(
        &self,
        attempt: ProbeAttempt<'_>,
    ) -> Option<Result<ProbeOutput, ProbeError>> {
        self.find_local_shard(attempt.state, attempt.query.key)?
            .probe(attempt)
            .await
            .inspect(|_| METRICS.local_probes.inc())
    }

    async fn probe_store(&self, attempt: ProbeAttempt<'_>) -> Result<ProbeOutput, ProbeError> {
        let (prober, background) = (
            &self.resources.store_prober,
            &self.resources.context.background,
        );
        let output = prober.probe(&self.log, attempt, background).await;
        output.inspect(|_| METRICS.store_probes.inc())
    }

    fn find_local_shard(&self, state: &VersionState, key: &Key) -> Option<Arc<LocalShard>> {
        let placement = self.placement.load();
        let shard = Shard::from_key(key, state.manifest.shard_bits);
        // During a split, the shard's ancestor may be loaded before the shard is.
        successors(Some(shard), |shard| shard.parent())
            .filter_map(|shard| placement.local_shards.get(&(state.into(), shard)))
            .find(|local| local.covers_version(state.manifest.version))
            .cloned()
    }

    /// Returns the `members` to which clients should send lookups, for each range of keys. The ranges
    /// are defined like shards, and can be larger.
    pub fn list_routes(&self, members: &[NodeInfo]) -> Option<Vec<Vec<usize>>> {
        let placement = self.placement.load();
        let find_member = |index: usize| {
            let id = placement.members[index].id;
            members.binary_search_by_key(&id, |node| node.id).ok()
        };
        let convert_route =
            |route: ReplicaIndexes| route.into_iter().filter_map(find_member).collect();
        Some(
            placement
                .list_routes()?
                .into_iter()
                .map(convert_route)
                .collect(),
        )
    }

    /// A starting node that finds the index store damaged waits until it knows a replica.
    async fn probe_remote(&self, attempt: ProbeAttempt<'_>) -> Result<ProbeOutput, ProbeError> {
        let mut failure_count = 0;
        loop {
            match self.probe_replicas_or_store(attempt).await {
                Err(ProbeError::Unavailable(error))
                    if error.get_damaged_url().is_some()
                        && self.started_at.elapsed() < STARTUP_PERIOD => {}
                result => return result,
            }
            failure_count += 1;
            sleep(RetryPolicy::URGENT.get_delay(failure_count)).await;
            if let Some(result) = self.probe_local(attempt).await {
                return result;
            }
        }
    }

    async fn probe_replicas_or_store(
        &self,
        attempt: ProbeAttempt<'_>,
    ) -> Result<ProbeOutput, ProbeError> {
        let from_replicas = Either::Left(async {
            let replicas_timeout = attempt.choose_hedge_delay(REPLICAS_TIMEOUT);
            let result = tokio::time::timeout(replicas_timeout, probe_replicas(self, attempt));
            let result = result.await.ok().flatten().ok_or(None)?;
            METRICS.replica_probes.inc();
            Ok(result)
        });
        let mut from_store = Some(Either::Right(async {
            match self.probe_store(attempt).await {
                Err(error) if !matches!(error, ProbeError::ExceedsMemory { .. }) => {
                    Err(Some(error))
                }
                result => Ok(result),
            }
        }));
        let are_unreachable = &self.round_trip.are_replicas_unreachable;
        let delay = attempt.choose_hedge_delay(match are_unreachable.load(Relaxed) {
            true => UNREACHABLE_FALLBACK_DELAY,
            false => STORE_FALLBACK_DELAY,
        });
        self.store_hedges.record_probe();
        let reply_count = self.round_trip.get_sample_count();
        let start_store_probe = |cause| {
            // Overloaded replicas still answer some probes. If none does, they are unreachable.
            let is_unreachable = self.round_trip.get_sample_count() == reply_count;
            if is_unreachable && cause == HedgeCause::Delay && delay == STORE_FALLBACK_DELAY {
                are_unreachable.store(true, Relaxed);
            }
            from_store.take_if(|_| {
                cause == HedgeCause::Failure || is_unreachable || self.store_hedges.try_spend()
            })
        };
        run_hedged(from_replicas, delay, start_store_probe)
            .await
            .map_err(|error| error.expect("the probe of the index store starts last"))?
    }

    /// Returns whether this node has caught up with its shards since it started. It stays true when
    /// placement changes, which happens on all nodes at once and is covered by remote probes.
    pub fn is_loaded(&self) -> bool {
        self.placement.load().has_caught_up
    }

    /// Unlike `!is_loaded()`, it is false once each missing shard has failed to load. Lookups then
    /// use other replicas or the index store.
    pub fn is_loading(&self) -> bool {
        self.placement.load().is_loading()
    }

    /// Returns the state of each local shard that is loaded.
    fn list_shard_states(&self) -> Vec<Arc<ShardState>> {
        let placement = self.placement.load();
        placement
            .local_shards
            .values()
            .filter_map(|local| local.state.load_full())
            .collect()
    }

    pub fn get_segment_status(&self) -> SegmentStatus {
        let (placement, node) = (self.placement.load(), self.resources.context.cluster.node());
        let mut status = SegmentStatus {
            lagging_shard_count: placement.list_lagging_shards().unwrap_or_default().len() as u64,
            retained_shard_count: placement.count_retained_shards(node) as u64,
            ..SegmentStatus::default()
        };
        for state in self.list_shard_states() {
            status.local_shard_count += 1;
            status.segment_count += state.segments.len() as u64;
            status.max_segments_per_shard = status
                .max_segments_per_shard
                .max(state.count_probed_segments() as u64);
            let value_sizes = state
                .base
                .segments
                .iter()
                .map(|segment| segment.info().value_bytes);
            status.value_bytes += value_sizes.sum::<u64>();
            status.segment_bytes += list_sizes(&state.segments).iter().sum::<u64>();
        }
        status
    }

    /// Returns how many entries and deletes of `key`, live or not, are in this node's tails and in
    /// any of its cached segment files. It blocks on disk reads.
    pub fn count_local_copies(&self, key: &Key) -> Result<usize, ReplicaError> {
        let directory = self.resources.cache_directory.join(&self.index_name);
        let count_records = || {
            let (mut base_count, mut tail_count) = (0, 0);
            for state in self.list_shard_states() {
                for segment in &state.base.segments {
                    base_count += segment.count_records(key)?;
                }
                for segment in state.tail() {
                    tail_count += segment.count_records(key)?;
                }
            }
            // An open segment is also in the directory, unless its file has been deleted.
            Ok(tail_count + base_count.max(count_cached_records(&directory, key)?))
        };
        count_records().map_err(|cause: IndexError| ReplicaError::from_cache(&directory, cause))
    }

    /// Like [`Self::count_local_copies`], for values of another column than the key. It reads every
    /// segment in full.
    pub fn count_column_copies(&self, search: &ColumnSearch) -> Result<KeyCounts, ReplicaError> {
        let directory = self.resources.cache_directory.join(&self.index_name);
        let count_copies = || {
            let (mut counts, mut file_counts) = (KeyCounts::new(), KeyCounts::new());
            for state in self.list_shard_states() {
                for segment in &state.segments {
                    search.search_segment(segment, &mut counts)?;
                }
            }
            visit_cached_files(&directory, &mut |path| {
                let mut delays = RetryPolicy::CONFLICT.list_delays();
                loop {
                    match open_cached_segment(path) {
                        Ok(Some(segment)) => {
                            return search.search_segment(&segment, &mut file_counts);
                        }
                        Ok(None) => return Ok(()),
                        Err(error) => std::thread::sleep(delays.next().ok_or(error)?),
                    }
                }
            })?;
            // Most segments are both open and in the directory.
            file_counts.append(&mut counts);
            Ok(file_counts)
        };
        count_copies().map_err(|cause: IndexError| ReplicaError::from_cache(&directory, cause))
    }
}

/// A probe at exactly `state`'s version, within `memory`.
#[derive(Clone, Copy)]
pub struct ProbeAttempt<'a> {
    pub(crate) state: &'a VersionState,
    pub(crate) query: ProbeQuery<'a>,
    pub(crate) memory: &'a ProbeMemory,
}

impl<'a> ProbeAttempt<'a> {
    pub fn new(
        state: &'a VersionState,
        key: &'a Key,
        range: OrderRange,
        target: &'a ProbeTarget,
        memory: &'a ProbeMemory,
    ) -> Self {
        let query = ProbeQuery {
            target,
            key,
            range,
            version: state.manifest.version,
            live_files: &state.live_files,
            limits: ProbeLimits {
                max_bytes: memory.max_bytes,
                is_cancelled: None,
            },
        };
        Self {
            state,
            query,
            memory,
        }
    }

    /// A large probe has memory for one output, so it only fails over.
    pub(crate) fn choose_hedge_delay(self, small_probe_delay: Duration) -> Duration {
        match self.memory.is_reserved() {
            true => Duration::MAX,
            false => small_probe_delay,
        }
    }
}
