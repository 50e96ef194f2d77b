//! One shard on this node: the state that probes read, and the task that maintains it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use lakeseek_index::included::ValueBlock;
use lakeseek_index::{
    FileCache, IndexError, PositionRange, ProbeOutput, ProbeQuery, Segment, probe_segments,
};
use lakeseek_metadata::{GenerationPaths, VersionLog, VersionState};
use lakeseek_runtime::{RetryPolicy, box_future};
use lakeseek_types::{Shard, Version};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};

use crate::damage::RepairOrder;
use crate::disk::ShardDirectory;
use crate::error::{ProbeError, ReplicaError};
use crate::manifest::{ResolvedManifest, ShardStore, StoredShardCounts};
use crate::merger::Merger;
use crate::metrics::METRICS;
use crate::prober::ProbeAttempt;
use crate::service::NodeResources;
use crate::tail::follow_versions;

/// The timer rounds each up to a whole millisecond. The first allows for a local SSD's read.
const DISK_POLL_DELAYS: [Duration; 3] = [
    Duration::from_micros(200),
    Duration::from_micros(200),
    Duration::from_millis(1),
];

/// Local copies of the segments of a shard manifest.
pub(crate) struct Base {
    pub resolved: ResolvedManifest,
    pub segments: Vec<Segment>,
}

/// The content of a shard for the versions from its base's floor to `version`.
pub(crate) struct ShardState {
    pub base: Arc<Base>,
    pub version: Arc<VersionState>,
    /// The base's segments, then the tail's.
    pub segments: Vec<Segment>,
    nonblocking_segments: Vec<Segment>,
    /// The version and the tail, on the same base, that this state extends. If `version` is abandoned,
    /// they may be the only copy of lost deltas.
    pub previous_tail: Option<(Version, Vec<Segment>)>,
}

impl ShardState {
    pub fn new(base: Arc<Base>, version: Arc<VersionState>, tail: &[Segment]) -> Self {
        let segments = [&base.segments, tail].concat();
        Self {
            nonblocking_segments: segments.iter().map(Segment::to_nonblocking).collect(),
            base,
            version,
            segments,
            previous_tail: None,
        }
    }

    /// A lower version need not be an ancestor: the replacement of a lost head may not know it.
    pub fn covers_version(&self, version: Version) -> bool {
        let (floor, manifest) = (self.base.resolved.manifest.floor, &self.version.manifest);
        version == floor || version > floor && manifest.is_or_names_ancestor(version)
    }

    /// Blocks for two rounds of disk reads, however many entries match: with the key blocks
    /// cached, a non-blocking probe starts the reads of all missing file records at once.
    fn probe_from_disk(
        &self,
        cache: &FileCache,
        query: ProbeQuery,
    ) -> lakeseek_index::Result<ProbeOutput> {
        for segment in &self.segments {
            segment.load_key_block(query.key)?;
        }
        match probe_segments(&self.nonblocking_segments, cache, query) {
            Err(IndexError::NotFetched) => probe_segments(&self.segments, cache, query),
            result => result,
        }
    }

    /// Returns how many segments a probe reads at most.
    pub fn count_probed_segments(&self) -> usize {
        self.segments.len() - self.base.resolved.manifest.count_extra_parts()
    }

    pub fn tail(&self) -> &[Segment] {
        &self.segments[self.base.segments.len()..]
    }
}

pub(crate) fn list_sizes(segments: &[Segment]) -> Vec<u64> {
    segments
        .iter()
        .map(|segment| segment.info().size_bytes)
        .collect()
}

/// What the supervisor asks of a shard.
#[derive(Clone, Default)]
pub(crate) struct Assignment {
    /// The version to load.
    pub target: Option<Arc<VersionState>>,
    /// The active version, if it has this shard.
    pub active: Option<Arc<VersionState>>,
    /// This node's index among the shard's replicas; `None` if the shard is being released.
    pub rank: Option<usize>,
    /// The shard's other replicas.
    pub peer_addresses: Vec<String>,
    /// Whether another node reports the shard as loaded.
    pub is_loaded_elsewhere: bool,
    /// The contiguous run of this node's shards that includes this one.
    pub adjacent_positions: Option<PositionRange>,
    /// The number of this node's shards of the index, if replicas announce their commits. Polls are
    /// then spaced for the node as a whole.
    pub polled_shard_count: usize,
}

pub(crate) struct LocalShard {
    pub resources: Arc<NodeResources>,
    pub index_name: String,
    pub log: Arc<VersionLog>,
    pub paths: GenerationPaths,
    pub shard: Shard,
    pub directory: ShardDirectory,
    pub stored_counts: Arc<StoredShardCounts>,
    pub assignment: watch::Sender<Assignment>,
    pub base: watch::Sender<Option<Arc<Base>>>,
    pub state: ArcSwapOption<ShardState>,
    pub signals: Signals,
}

#[derive(Default)]
pub(crate) struct Signals {
    pub state_changed: Notify,
    /// Makes the merger read the manifest now.
    pub refresh_requested: Notify,
    /// Whether another replica has announced a commit since the merger began its current work.
    pub is_superseded: watch::Sender<bool>,
    /// Value blocks that a lookup could not read.
    pub suspect_blocks: parking_lot::Mutex<Vec<ValueBlock>>,
    pub repair_order: parking_lot::Mutex<RepairOrder>,
    corruption_detected: Notify,
    /// Whether maintenance has failed several times in a row, as it does on a full disk.
    pub has_failed: AtomicBool,
    /// When maintenance last failed again for a damaged object or the local disk.
    pub stuck_at: parking_lot::Mutex<Option<tokio::time::Instant>>,
}

impl LocalShard {
    pub fn store(&self) -> ShardStore<'_> {
        ShardStore {
            storage: &self.resources.storage,
            paths: &self.paths,
            shard: self.shard,
        }
    }

    /// Wakes the shard's tasks only if a version has changed.
    pub fn set_assignment(&self, next: Assignment) {
        let list_versions = |assignment: &Assignment| {
            [&assignment.target, &assignment.active].map(|state| state.as_ref().map(Arc::as_ptr))
        };
        self.assignment.send_if_modified(|assignment| {
            let previous = std::mem::replace(assignment, next);
            list_versions(&previous) != list_versions(assignment)
        });
    }

    /// Returns the time until the next run of routine work that a node with few shards does every
    /// `interval`.
    pub fn choose_poll_delay(&self, interval: Duration) -> Duration {
        let shard_count = self.assignment.borrow().polled_shard_count;
        self.resources
            .timings
            .stretch_interval(interval, shard_count)
    }

    /// Returns whether only versions with more shards are active or pending.
    pub fn is_split(&self) -> bool {
        let assignment = self.assignment.borrow();
        let target = assignment.target.as_ref();
        assignment.rank.is_none()
            && assignment.active.is_none()
            && target.is_some_and(|state| state.manifest.shard_bits > self.shard.bits)
    }

    pub fn covers_version(&self, version: Version) -> bool {
        self.state
            .load()
            .as_ref()
            .is_some_and(|state| state.covers_version(version))
    }

    pub async fn wait_for_version(&self, version: Version) {
        loop {
            let changed = self.signals.state_changed.notified();
            if self.covers_version(version) {
                return;
            }
            changed.await;
        }
    }

    /// Returns `None` to decline. A disk read delays no other lookup.
    pub async fn probe(
        &self,
        attempt: ProbeAttempt<'_>,
    ) -> Option<Result<ProbeOutput, ProbeError>> {
        let (version, query, memory) = (attempt.state, attempt.query, attempt.memory);
        let state = self
            .state
            .load_full()
            .filter(|state| state.covers_version(version.manifest.version))
            .filter(|state| {
                !state
                    .base
                    .resolved
                    .manifest
                    .has_open_gap(&version.manifest, query)
            })?;
        let _timer = METRICS.local_probe_seconds.start_timer();
        METRICS.record_probed_segments(state.count_probed_segments());
        let result = if memory.is_reserved() {
            let probe =
                move |cache: &_, query: ProbeQuery| probe_segments(&state.segments, cache, query);
            let background = &self.resources.context.background;
            box_future(|| memory.run_blocking_probe(background, version, query, probe)).await
        } else {
            match probe_segments(
                &state.nonblocking_segments,
                &version.lineage.file_cache,
                query,
            ) {
                Err(IndexError::NotFetched) => {
                    box_future(|| self.probe_after_miss(state, attempt)).await
                }
                result => result,
            }
        };
        match result {
            Ok(output) => Some(Ok(output)),
            Err(IndexError::ExceedsMemory { required_bytes }) => {
                Some(Err(ProbeError::ExceedsMemory { required_bytes }))
            }
            Err(IndexError::Cancelled) => None,
            Err(cause) => {
                self.discard_cache(&self.directory.convert_error(cause));
                None
            }
        }
    }

    /// Waits for the disk reads that a non-blocking probe has started.
    ///
    /// A thread that blocks answers soonest, but costs four context switches. So a busy node first
    /// tries again after timer ticks, which its thread handles between other lookups.
    async fn probe_after_miss(
        &self,
        state: Arc<ShardState>,
        attempt: ProbeAttempt<'_>,
    ) -> lakeseek_index::Result<ProbeOutput> {
        METRICS.disk_probes.inc();
        let (version, query) = (attempt.state, attempt.query);
        if self.resources.pressure.is_serving_busy() {
            for delay in DISK_POLL_DELAYS {
                tokio::time::sleep(delay).await;
                match probe_segments(
                    &state.nonblocking_segments,
                    &version.lineage.file_cache,
                    query,
                ) {
                    Err(IndexError::NotFetched) => {}
                    result => return result,
                }
            }
        }
        let probe = move |cache: &_, query: ProbeQuery| state.probe_from_disk(cache, query);
        attempt
            .memory
            .run_blocking_probe(&Handle::current(), version, query, probe)
            .await
    }

    pub fn discard_cache(&self, error: &ReplicaError) {
        if self.state.swap(None).is_some() {
            tracing::warn!(shard = %self.shard, %error, "downloading the shard again");
            METRICS.cache_corruptions.inc();
            self.signals.corruption_detected.notify_one();
        }
    }

    /// Maintains the shard until the future is dropped.
    pub async fn run(self: Arc<Self>) {
        loop {
            tokio::select! {
                () = follow_versions(&self) => {}
                () = Merger::new(&self).run() => {}
                () = self.signals.corruption_detected.notified() => {}
            }
            self.state.store(None);
            self.base.send_replace(None);
            self.directory.retain_segments(&[]);
            tokio::time::sleep(RetryPolicy::BACKGROUND.get_delay(1)).await;
        }
    }
}
