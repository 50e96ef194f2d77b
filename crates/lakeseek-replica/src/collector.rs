//! Deletes the manifests, deltas, checkpoints, generations and incarnations that nothing needs.
//!
//! The leader knows its unpublished builds, so it can delete all garbage. The replicas of the first
//! shard delete what the active version alone shows to be garbage, so that erased keys leave the
//! index store even if no indexer works.
//!
//! An object is deleted only when two successive passes find it unreferenced, which gives readers
//! of the previous state one interval to finish. Each pass reads `head` first, so the listing of
//! the earlier pass preceded anything that was written for a later `head`.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_cluster::read_head;
use lakeseek_index::LiveFileSet;
use lakeseek_index::included::get_segment_name;
use lakeseek_metadata::{IndexPaths, LiveFiles, ObjectKind, VersionLog, VersionState};
use lakeseek_storage::{ObjectInfo, Storage, StorageError};
use lakeseek_types::Version;
use tokio::time::{Instant, sleep};

use crate::manifest::ShardFloors;
use crate::metrics::METRICS;
use crate::prober::Prober;

const DELETE_CONCURRENCY: usize = 32;

/// What must be kept.
#[derive(Default)]
pub struct Roots {
    /// Objects with a higher number belong to work that started after the roots were collected.
    last_version: Version,
    generations: HashSet<Version>,
    /// The steps of unpublished builds.
    step_versions: HashSet<Version>,
    /// Later generations may be unpublished builds that the collector does not know.
    last_generation: Option<Version>,
    /// Shards of a higher count belong to a split that a restore has undone. Only the leader knows
    /// that no split is being published.
    pub max_shard_count: Option<u32>,
    urls: HashSet<String>,
    /// The versions that `head` lists, the active one last.
    versions: Vec<(Arc<VersionLog>, Arc<VersionState>)>,
    /// The generation and the files of the active version.
    active_files: Option<(Version, LiveFiles)>,
}

/// The outcome of [`Roots::collect_garbage`].
#[derive(Default)]
pub struct Collection {
    /// Unreferenced, but not deleted yet. Each has its modification time, because some URLs are reused.
    remaining_objects: HashSet<(String, i64)>,
    floors: ShardFloors,
    /// Of all listed objects.
    pub size_bytes: u64,
}

impl Collection {
    pub fn count_failure() {
        METRICS.failed_deletions.inc();
    }
}

impl Roots {
    pub fn new(last_version: Version) -> Self {
        Self {
            last_version,
            ..Self::default()
        }
    }

    pub fn add_build(&mut self, generation: Version, steps: impl Iterator<Item = Version>) {
        self.generations.insert(generation);
        self.step_versions.extend(steps);
    }

    pub fn add_url(&mut self, url: String) {
        self.urls.insert(url);
    }

    /// Adds what is needed to load `state` and to bring every shard up to it.
    pub fn add_active_version(&mut self, log: Arc<VersionLog>, state: Arc<VersionState>) {
        self.versions.push((log, state));
    }

    /// Adds the objects of `state`, and those of its ancestors after `merged_version`.
    async fn add_version_objects(
        &mut self,
        paths: &IndexPaths,
        log: &Arc<VersionLog>,
        state: &VersionState,
        merged_version: Version,
    ) -> anyhow::Result<()> {
        let unmerged = log.list_manifests(state, merged_version).await?;
        let (generation, tracker_log) = (&state.paths, &state.manifest.tracker_log);
        self.generations.insert(state.manifest.generation);
        self.active_files = Some((state.manifest.generation, state.live_files.clone()));
        let urls = &mut self.urls;
        urls.insert(paths.manifest_url(merged_version));
        let deltas = unmerged.iter().flat_map(|manifest| &manifest.deltas);
        urls.extend(deltas.map(|delta| generation.object_url(&delta.name)));
        for manifest in unmerged.iter().chain([&state.manifest]) {
            urls.insert(paths.manifest_url(manifest.version));
            let checkpoint = manifest.live_file_changes.checkpoint;
            urls.extend(checkpoint.map(|version| generation.live_files_url(version)));
        }
        let (checkpoint, changes) = (tracker_log.checkpoint, tracker_log.changes.iter());
        urls.extend(checkpoint.map(|version| generation.tracker_checkpoint_url(version)));
        urls.extend(changes.map(|version| generation.tracker_change_url(*version)));
        Ok(())
    }

    /// Deletes the garbage that the `previous` pass has found too.
    pub async fn collect_garbage(
        mut self,
        storage: &Storage,
        paths: &IndexPaths,
        previous: &Collection,
    ) -> anyhow::Result<Collection> {
        let objects = storage.list(paths.index_url()).await?;
        let mut floors = ShardFloors::default();
        for (log, state) in std::mem::take(&mut self.versions) {
            let merged_version =
                floors.read_merged_version(&previous.floors, storage, &state, &objects);
            let merged_version = merged_version.await?.min(state.manifest.version);
            self.add_version_objects(paths, &log, &state, merged_version)
                .await?;
        }
        let size_bytes = objects.iter().map(|object| object.size).sum();
        let (confirmed, remaining_objects): (HashSet<_>, _) = objects
            .into_iter()
            .map(|object| (object.url, object.last_modified.timestamp_micros()))
            .filter(|(url, _)| {
                paths
                    .classify_url(url)
                    .is_some_and(|kind| self.is_garbage(url, kind))
            })
            .partition(|object| previous.remaining_objects.contains(object));
        delete_objects(storage, confirmed.into_iter().map(|(url, _)| url).collect()).await?;
        Ok(Collection {
            remaining_objects,
            floors,
            size_bytes,
        })
    }

    fn is_garbage(&self, url: &str, kind: ObjectKind) -> bool {
        match kind {
            ObjectKind::OtherIncarnation => true,
            ObjectKind::Build => self.last_generation.is_none() && !self.urls.contains(url),
            ObjectKind::Shard {
                generation,
                shard_count,
            } if self.generations.contains(&generation) => self
                .max_shard_count
                .is_some_and(|max_count| shard_count > max_count),
            // Higher file ids can belong to an unpublished step.
            ObjectKind::PageDirectories {
                generation,
                file_id,
            } if self.generations.contains(&generation) => {
                self.active_files.as_ref().is_some_and(|(active, files)| {
                    *active == generation
                        && file_id < files.get_id_limit()
                        && !files.contains(file_id)
                })
            }
            _ if self
                .last_generation
                .is_some_and(|last| get_generation(kind) > Some(last)) =>
            {
                false
            }
            ObjectKind::Manifest { version } | ObjectKind::Versioned { version, .. } => {
                version <= self.last_version
                    && !self.step_versions.contains(&version)
                    && !self.urls.contains(get_segment_name(url).unwrap_or(url))
            }
            ObjectKind::Shard { generation, .. }
            | ObjectKind::PageDirectories { generation, .. }
            | ObjectKind::Unversioned { generation } => {
                generation <= self.last_version && !self.generations.contains(&generation)
            }
        }
    }
}

pub async fn delete_objects(storage: &Storage, urls: Vec<String>) -> Result<(), StorageError> {
    let delete_object = |url: String| async move { storage.delete(&url).await };
    stream::iter(urls)
        .map(Ok)
        .try_for_each_concurrent(DELETE_CONCURRENCY, delete_object)
        .await
        .inspect_err(|_| Collection::count_failure())
}

/// Returns the time since `object` was written. Unlike a timer, it outlasts restarts.
pub fn get_object_age(object: &ObjectInfo) -> Duration {
    (lakeseek_runtime::get_wall_time() - object.last_modified)
        .to_std()
        .unwrap_or_default()
}

/// Collects garbage whenever this node is a replica of the first shard.
pub(crate) async fn collect_as_replica(prober: Arc<Prober>) {
    let (timings, mut previous) = (prober.resources.timings, Collection::default());
    let (started_at, mut indexer_seen_at) = (Instant::now(), None);
    loop {
        sleep(timings.collection_interval).await;
        let placement = prober.placement.load_full();
        if placement.members.iter().any(|node| node.roles.index) {
            indexer_seen_at = Some(Instant::now());
        }
        let mut shards = placement.local_shards.values();
        if !shards.any(|local| local.shard.index == 0) {
            continue;
        }
        let pass = async {
            // A build holds the keys that were erased since it began, and only an indexer can end it.
            let absence = match indexer_seen_at {
                Some(time) => Instant::elapsed(&time),
                None => read_idle_time(&prober).await?.max(started_at.elapsed()),
            };
            run_replica_pass(&prober, absence < timings.abandonment_delay, &previous).await
        };
        match pass.await {
            Ok(collection) => previous = collection,
            Err(error) => {
                Collection::count_failure();
                tracing::warn!(index = prober.index_name, %error, "garbage collection failed; it will be retried");
            }
        }
    }
}

/// Returns for how long no indexer has continued a build. A leader writes `head` at least every 30 s.
/// Without one, so does each new coordinator, and only the objects of the build show that time.
async fn read_idle_time(prober: &Prober) -> Result<Duration, StorageError> {
    let Some(state) = prober.log.subscribe().borrow().active.clone() else {
        return Ok(Duration::ZERO);
    };
    let paths = prober.log.build_paths(state.incarnation);
    let head_url = format!("{}/head", paths.index_url());
    let has_leader = prober.resources.context.cluster.get_leader().is_some();
    let shows_activity = |object: &&ObjectInfo| match paths.classify_url(&object.url) {
        _ if has_leader => object.url == head_url,
        Some(ObjectKind::Build) => true,
        kind => kind.and_then(get_generation) > Some(state.manifest.generation),
    };
    let objects = prober.resources.storage.list(paths.index_url()).await?;
    let ages = objects.iter().filter(shows_activity).map(get_object_age);
    Ok(ages.min().unwrap_or_default())
}

fn get_generation(kind: ObjectKind) -> Option<Version> {
    match kind {
        ObjectKind::Shard { generation, .. }
        | ObjectKind::PageDirectories { generation, .. }
        | ObjectKind::Versioned { generation, .. }
        | ObjectKind::Unversioned { generation } => Some(generation),
        ObjectKind::OtherIncarnation | ObjectKind::Manifest { .. } | ObjectKind::Build => None,
    }
}

async fn run_replica_pass(
    prober: &Prober,
    keeps_builds: bool,
    previous: &Collection,
) -> anyhow::Result<Collection> {
    let storage = &prober.resources.storage;
    let (index_store, name) = (&prober.resources.context.index_store, &prober.index_name);
    // The read has a timeout, so it must not queue behind the shards' reads.
    let head = read_head(&prober.resources.context.storage, index_store, name).await?;
    let Some((incarnation, version)) = head.and_then(|head| Some((head.incarnation, head.active?)))
    else {
        return Ok(Collection::default());
    };
    let state = prober.log.load(version).await?;
    if state.incarnation != incarnation {
        return Ok(Collection::default());
    }
    // Every step of an unpublished commit has a higher number than the active version.
    let mut roots = Roots::new(version);
    roots.last_generation = keeps_builds.then_some(state.manifest.generation);
    let paths = IndexPaths::new(index_store, name, incarnation);
    // It stays pending while the store refuses writes, and may start a generation.
    if let Some(version) = head.and_then(|head| head.pending) {
        let pending = prober.log.load(version).await?;
        roots.add_active_version(prober.log.clone(), pending);
    }
    roots.add_active_version(prober.log.clone(), state);
    roots.collect_garbage(storage, &paths, previous).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_keeps_a_later_generation_until_it_is_abandoned() {
        let mut roots = Roots::new(20);
        roots.add_build(5, [].into_iter());
        let is_garbage = |roots: &Roots, generation, version| {
            roots.is_garbage(
                "delta",
                ObjectKind::Versioned {
                    generation,
                    version,
                },
            )
        };
        for last_generation in [Some(5), None] {
            roots.last_generation = last_generation;
            assert!(is_garbage(&roots, 1, 2) && is_garbage(&roots, 5, 20));
            assert!(!is_garbage(&roots, 5, 21) && !is_garbage(&roots, 10, 21));
            assert_eq!(is_garbage(&roots, 10, 11), last_generation.is_none());
        }
    }
}
