//! The leader's write access to one index: allocates numbers, and publishes builds as versions.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::FutureExt;
use lakeseek_cluster::{BootTime, Publisher};
use lakeseek_metadata::{
    FileIdSet, IndexPaths, LiveFileChanges, TrackerLog, VersionManifest, write_object,
};
use lakeseek_replica::{VersionSize, preload_version};
use lakeseek_source::{FileTracker, TableReader};
use lakeseek_storage::Storage;
use lakeseek_types::{FileId, Version};
use prometheus::{HistogramVec, exponential_buckets, register_histogram_vec};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::config::MAX_SHARD_COUNT;
use crate::error::Result;
use crate::leader::build_state::BuildState;
use crate::leader::tracker_store::{TrackerCopies, TrackerStore};
use crate::node::StartedIndexes;
use crate::position_copies::PositionCopies;
use crate::status::{get_unix_time_ms, report_loading_replicas};
use crate::step::StepPlan;
use crate::tasks::dispatch::Dispatcher;
use crate::{IndexHandle, IndexerContext};

const MIN_SHARD_COUNT: u64 = 4;
const SHARDS_PER_SERVING_NODE: u64 = 4;
const MAX_SHARD_BYTES: u64 = 512 << 20;
/// Included values count at this fraction, which bounds the time to merge one shard's runs.
const VALUE_BYTES_DIVISOR: u64 = 32;
/// Every node reads every manifest and every checkpoint. A checkpoint replaces live-file changes
/// that exceed the previous checkpoint's size divided by this.
const CHECKPOINT_TO_CHANGE_RATIO: usize = 128;
const MAX_LISTED_ANCESTORS: usize = 32;
/// The index is reported as blocked once a version has waited this long for its replicas.
const REPORTED_PRELOAD_DURATION: Duration = Duration::from_secs(60);
/// An index's first version of up to this size loads during its activation wait. A larger one would
/// still be loading when the merges of active shards start to compete with it.
const MAX_CONCURRENT_PRELOAD_BYTES: u64 = 2 << 30;

static PUBLICATION_SECONDS: LazyLock<HistogramVec> = LazyLock::new(|| {
    register_histogram_vec!(
        "lakeseek_publication_duration_seconds",
        "Time from the catalog poll that found a snapshot until its version is active",
        &["index"],
        exponential_buckets(1.0, 1.5, 14).expect("the bucket parameters are valid")
    )
    .expect("the metric is registered once")
});

pub(crate) struct IndexWriter {
    pub context: Arc<IndexerContext>,
    pub index: IndexHandle,
    pub started_indexes: StartedIndexes,
    pub dispatcher: Arc<Dispatcher>,
    pub storage: Storage,
    pub table_reader: TableReader,
    pub paths: IndexPaths,
    /// The newest version that clients are known to have seen. It outlives the loss of its objects.
    pub served: Option<Arc<VersionManifest>>,
    pub position_copies: Arc<PositionCopies>,
    pub tracker_copies: TrackerCopies,
    /// The version of a lost head that the first version continues.
    inherited_version: Option<Version>,
    publisher: Publisher,
    /// The numbers that this writer has allocated, apart from gaps.
    own_versions: Range<Version>,
    next_file_id: FileId,
    temporary_directory: PathBuf,
}

impl IndexWriter {
    /// Fences all earlier writers.
    pub async fn open(
        context: Arc<IndexerContext>,
        index: IndexHandle,
        started_indexes: StartedIndexes,
        dispatcher: Arc<Dispatcher>,
        tracker_copies: TrackerCopies,
        epoch: u64,
    ) -> Result<Self> {
        let name = &index.config.name;
        let mut publisher = context.cluster.open_publisher(name, epoch).await?;
        let (version, file_ids) = publisher.allocate(0).await?;
        let storage = context.storage.with_verified_reads();
        let temporary_directory = context.build_checkpoint_directory(name);
        // The directory exists only if a checkpoint was too large for memory.
        lakeseek_replica::remove_temporary_files(&temporary_directory);
        let head = publisher.get_state();
        let paths = IndexPaths::new(&context.index_store, name, head.incarnation);
        Ok(Self {
            position_copies: PositionCopies::new(&storage, &paths).into(),
            paths,
            table_reader: context.limit_page_memory(TableReader::new(storage.clone())),
            served: index.versions.get_last_active(),
            tracker_copies,
            inherited_version: index.versions.get_inherited_version(&head),
            own_versions: version..version + 1,
            next_file_id: file_ids.end,
            context,
            index,
            started_indexes,
            dispatcher,
            storage,
            publisher,
            temporary_directory,
        })
    }

    pub fn get_active_version(&self) -> Option<Version> {
        self.publisher.get_state().active
    }

    pub fn has_pending_version(&self) -> bool {
        self.publisher.get_state().pending.is_some()
    }

    /// Returns the version that the next one of its generation continues.
    pub fn get_base_version(&self) -> Option<Version> {
        self.get_active_version().or(self.inherited_version)
    }

    /// Lower numbers were allocated by heads that have been lost.
    pub fn get_first_sequence(&self) -> u64 {
        self.publisher.get_state().first_sequence
    }

    /// Returns whether the head has published no version of its own, as after the loss of another.
    pub fn has_replacement_head(&self) -> bool {
        self.get_active_version() <= Some(self.get_first_sequence())
    }

    pub fn is_head_replaced(&self) -> bool {
        let head = self.context.cluster.open_head(&self.index.config.name);
        head.get_latest()
            .is_some_and(|head| head.first_sequence > self.get_first_sequence())
    }

    pub fn retain_tracker(&self, log: &TrackerLog, tracker: &FileTracker) {
        let served = self.served.as_ref().map(|served| &served.tracker_log);
        self.tracker_copies.insert(log, tracker, served);
    }

    /// Every number that this or a later writer allocates from now on is higher.
    pub fn get_last_version(&self) -> Version {
        self.own_versions.end - 1
    }

    /// Returns where the next allocation starts, unless a lost reply makes it skip ids.
    pub fn get_next_file_id(&self) -> FileId {
        self.next_file_id
    }

    pub async fn allocate_version(&mut self, file_count: u64) -> Result<(Version, Range<FileId>)> {
        let (version, file_ids) = self.publisher.allocate(file_count).await?;
        (self.own_versions.end, self.next_file_id) = (version + 1, file_ids.end);
        Ok((version, file_ids))
    }

    /// Returns the version of a step that adds `file_ids`, or `None` if other ids were allocated.
    pub async fn allocate_step(&mut self, file_ids: &Range<FileId>) -> Result<Option<Version>> {
        let (version, allocated_ids) = self.allocate_version(file_ids.end - file_ids.start).await?;
        Ok((allocated_ids == *file_ids).then_some(version))
    }

    /// Returns the version that publishes a build whose last step is `plan`.
    pub async fn reserve_publication_version(&mut self, plan: &StepPlan) -> Result<Version> {
        let mut version = *(plan.publication_version.get()).unwrap_or(&plan.context.version);
        if !self.own_versions.contains(&version) {
            // The leader that planned the step may have written a manifest with its number.
            (version, _) = self.allocate_version(0).await?;
        }
        Ok(*plan.publication_version.get_or_init(|| version))
    }

    /// Reports that `version` reflects a catalog read, which can end this node's hold on the index.
    pub fn record_catalog_read(&self, version: Version, started_at: BootTime) {
        let head = self.context.cluster.open_head(&self.index.config.name);
        head.record_catalog_read(version, started_at);
    }

    /// Returns how long the oldest commit that the active version lacks may have waited.
    pub fn get_lag(&self) -> Duration {
        self.context
            .cluster
            .open_head(&self.index.config.name)
            .estimate_lag()
    }

    pub async fn check_fence(&mut self) -> Result<()> {
        Ok(self.publisher.check_fence().await?)
    }

    /// Call it before writing an object that only a version number names. If this leader was paused
    /// through a restore of the index store, its successor may have issued that number again.
    pub async fn check_publisher(&self) -> Result<()> {
        Ok(self.publisher.check_ownership().await?)
    }

    pub fn open_tracker_store(&self, generation: Version) -> TrackerStore<'_> {
        TrackerStore {
            storage: &self.storage,
            temporary_directory: &self.temporary_directory,

            paths: self.paths.generation(generation),
        }
    }

    /// Returns the shard bits that the cluster and the size of `build` call for.
    pub fn choose_shard_bits(&self, build: &BuildState) -> u8 {
        let members = self.context.cluster.subscribe_members().borrow().clone();
        let serving_node_count = members.iter().filter(|node| node.roles.serve).count();
        let min_shard_count = self
            .index
            .config
            .min_shard_count
            .map_or(MIN_SHARD_COUNT, u64::from);
        compute_shard_bits(
            build.totals.estimated_index_bytes
                + build.covering.included.estimated_bytes / VALUE_BYTES_DIVISOR,
            serving_node_count as u64,
            min_shard_count,
        )
    }

    /// Publishes `build`, whose last step was `plan`, and resets it to continue the new version.
    pub async fn publish_build(&mut self, build: &mut BuildState, plan: &StepPlan) -> Result<()> {
        let version = self.reserve_publication_version(plan).await?;
        self.check_publisher().await?;
        let manifest = self.build_manifest(build, plan, version).await?;
        write_object(&self.storage, &self.paths.manifest_url(version), &manifest).await?;
        let name = &self.index.config.name;
        let delta_bytes: u64 = manifest
            .deltas
            .iter()
            .map(|delta| delta.info.size_bytes)
            .sum();
        let size = VersionSize {
            shard_bits: manifest.shard_bits,
            delta_bytes,
        };
        if let Some(polled_at) = plan.polled_at {
            self.record_catalog_read(version, polled_at);
        }
        let is_first_version = self.served.is_none() && self.get_active_version().is_none();
        let copy = plan.delta_copy.lock().clone();
        let restoration = copy
            .filter(|copy| manifest.deltas.contains(&copy.delta))
            .map(|copy| {
                let task =
                    copy.maintain_object(self.context.storage.clone(), plan.context.paths.clone());
                AbortOnDropHandle::new(tokio::spawn(task))
            });
        let (cluster, mut next_report_at) = (
            &self.context.cluster,
            Instant::now() + REPORTED_PRELOAD_DURATION,
        );
        let report_wait = |unloaded_count| {
            if manifest.parent.is_some() && unloaded_count > 0 && Instant::now() >= next_report_at {
                next_report_at = Instant::now() + Duration::from_secs(5);
                report_loading_replicas(cluster, name, unloaded_count);
            }
        };
        let preload = async {
            let is_loaded = preload_version(cluster, name, version, size, report_wait).await;
            if is_loaded && let Some(restoration) = &restoration {
                restoration.abort();
            }
        };
        let publish = self.publisher.publish(version, plan.polled_at_unix_ms);
        if is_first_version && delta_bytes <= MAX_CONCURRENT_PRELOAD_BYTES {
            // No older version could answer meanwhile, and a node is not ready until it has loaded.
            tokio::try_join!(publish, preload.map(Ok))?;
        } else {
            preload.await;
            publish.await?;
        }
        drop(restoration);

        let duration_ms = get_unix_time_ms().saturating_sub(plan.polled_at_unix_ms);
        PUBLICATION_SECONDS
            .with_label_values(&[name])
            .observe(duration_ms as f64 / 1e3);
        let (snapshot_id, file_count) = (
            plan.snapshot.map(|snapshot| snapshot.id),
            manifest.totals.file_count,
        );
        if manifest.parent.is_none() {
            tracing::info!(
                index = name,
                version,
                snapshot_id,
                file_count,
                "published the first version of a generation"
            );
        } else {
            tracing::debug!(
                index = name,
                version,
                snapshot_id,
                file_count,
                duration_ms,
                "published a version"
            );
        }
        let known_count = self
            .served
            .as_ref()
            .map_or(0, |served| served.unreadable_files.len());
        if let Some(file) = manifest.unreadable_files.get(known_count) {
            tracing::warn!(
                index = name,
                count = manifest.unreadable_files.len(),
                error = file.message,
                "files are unreadable; lookups that need them are refused"
            );
        }
        let stored_build_url = build.get_url(self);
        *build = BuildState::from_parent(&manifest);
        self.served = Some(Arc::new(manifest));
        if plan.is_durable {
            self.delete_build(&stored_build_url).await;
        }
        Ok(())
    }

    /// A failure leaves the object to garbage collection, and must not stop indexing.
    pub async fn delete_build(&self, url: &str) {
        if let Err(error) = self.storage.delete(url).await {
            tracing::debug!(index = self.index.config.name, %error, "cannot delete a stored build");
        }
    }

    async fn build_manifest(
        &self,
        build: &BuildState,
        plan: &StepPlan,
        version: Version,
    ) -> Result<VersionManifest> {
        let parent_state = match build.parent {
            Some(parent) => Some(self.index.versions.load(parent).await?),
            None => None,
        };
        let parent = parent_state.as_ref().map(|state| &*state.manifest);
        let mut live_file_changes = parent
            .map(|parent| parent.live_file_changes.clone())
            .unwrap_or_default();
        live_file_changes.record_change(&build.added_files.0, &build.removed_files.0);
        let inherited = parent_state
            .as_ref()
            .map(|state| state.live_files.clone())
            .unwrap_or_default();
        let max_change_bytes = (inherited.checkpoint_bytes() / CHECKPOINT_TO_CHANGE_RATIO)
            .max(self.context.thresholds.min_live_file_change_bytes);
        if live_file_changes.size_bytes() > max_change_bytes {
            let mut live_files =
                FileIdSet((inherited.to_treemap() | &build.added_files.0) - &build.removed_files.0);
            live_files.0.optimize();
            write_object(
                &self.storage,
                &plan.context.paths.live_files_url(version),
                &live_files,
            )
            .await?;
            live_file_changes = LiveFileChanges::from_checkpoint(version);
        }
        Ok(VersionManifest {
            version,
            parent: build.parent,
            earlier_ancestors: parent
                .into_iter()
                .flat_map(VersionManifest::iter_ancestors)
                .take(MAX_LISTED_ANCESTORS)
                .collect(),
            nonce: Some(lakeseek_runtime::random()),
            ancestor_nonces: parent
                .into_iter()
                .flat_map(|parent| parent.iter_nonces().map(|(_, nonce)| nonce))
                .take(1 + MAX_LISTED_ANCESTORS)
                .collect(),
            generation: build.generation,
            table_uuid: build.table_uuid.clone(),
            snapshot: plan.snapshot,
            commit_hash: (plan.commit_hash).or_else(|| {
                parent
                    .filter(|it| it.snapshot == plan.snapshot)?
                    .commit_hash
            }),
            ledger: plan.ledger,
            schema: plan.context.schema.clone(),
            column_comments: plan.column_comments.clone(),
            definition: build.definition.clone(),
            shard_bits: self
                .choose_shard_bits(build)
                .max(parent.map_or(0, |parent| parent.shard_bits)),
            deltas: build.deltas.clone(),
            live_file_changes,
            tracker_log: build.tracker_log.clone(),
            totals: build.totals,
            covering: build.covering.clone(),
            unclustered_files: build.unclustered_files.clone(),
            unreadable_files: build.unreadable_files.as_slice().into(),
            reindexing: build.reindexing.clone(),
            bucket_view: build.bucket_view,
            vended_hash: self.index.source.table_source.get_vended_hash(),
        })
    }
}

/// Returns the base-2 logarithm of the shard count that a leader chooses.
pub fn compute_shard_bits(index_bytes: u64, serving_node_count: u64, min_shard_count: u64) -> u8 {
    let shard_count = index_bytes
        .div_ceil(MAX_SHARD_BYTES)
        .max(serving_node_count * SHARDS_PER_SERVING_NODE);
    shard_count
        .max(min_shard_count)
        .min(MAX_SHARD_COUNT.into())
        .next_power_of_two()
        .ilog2() as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_count_follows_size_nodes_and_configuration() {
        assert_eq!(compute_shard_bits(0, 0, 4), 2);
        assert_eq!(compute_shard_bits(0, 12, 4), 6);
        assert_eq!(compute_shard_bits(100 << 30, 3, 4), 8);
        assert_eq!(compute_shard_bits(0, 3, 1024), 10);
        assert_eq!(compute_shard_bits(u64::MAX, 3, 4), 16);
    }
}
