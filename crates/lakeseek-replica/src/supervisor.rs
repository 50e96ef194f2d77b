//! Starts and stops the local shards of one index as versions and membership change.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::FormatLevel;
use lakeseek_metadata::{ListedVersions, VersionState};
use lakeseek_runtime::exit_on_panic;
use lakeseek_types::{Shard, Version};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::disk::{ShardDirectory, retain_children};
use crate::local_shard::{Assignment, LocalShard};
use crate::manifest::{StoredShardCounts, list_ancestors};
use crate::metrics::METRICS;
use crate::own_files::{format_generation_name, is_generation_directory};
use crate::placement::{GenerationId, LoadedRanges, Placement, join_shards};
use crate::prober::Prober;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A shard that has lacked the active version for this long loses its traffic.
const MAX_REPORTED_LAG: Duration = Duration::from_secs(3);
/// A new node that no coordinator gives a share within this time answers without one.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);

struct ShardTask {
    _handle: AbortOnDropHandle<()>,
    /// When the shard last had a rank, and so was purged of erased keys.
    last_ranked: Instant,
    /// When the shard was last assigned or retained.
    last_needed: Instant,
    /// When the shard last had the active version.
    last_current: Option<Instant>,
    /// The oldest version that awaits a purge, and when it was first seen as active.
    unpurged: Option<(Version, Instant)>,
}

struct Supervisor {
    prober: Arc<Prober>,
    index_directory: PathBuf,
    placement: Placement,
    tasks: HashMap<(GenerationId, Shard), ShardTask>,
    stored_counts: Arc<StoredShardCounts>,
    next_sweep: Instant,
    started_at: Instant,
}

pub(crate) async fn supervise_shards(prober: Arc<Prober>) {
    let resources = &prober.resources;
    let (mut members, mut versions) = (
        resources.context.cluster.subscribe_members(),
        prober.log.subscribe(),
    );
    let mut preloads = prober.preload.request.subscribe();
    let mut views = resources.placement_exchange.view.subscribe();
    let mut supervisor = Supervisor {
        prober: prober.clone(),
        index_directory: resources.cache_directory.join(&prober.index_name),
        placement: Placement::default(),
        tasks: HashMap::new(),
        stored_counts: Arc::default(),
        next_sweep: Instant::now() + resources.timings.release_delay,
        started_at: Instant::now(),
    };
    drop(views.wait_for(Option::is_some).await);
    loop {
        let ListedVersions {
            active,
            pending,
            inherited,
        } = versions.borrow_and_update().clone();
        // The shards of a lost head stay loaded, because the next version continues them.
        let active = active.or(inherited);
        let preload = preloads
            .borrow_and_update()
            .clone()
            .filter(|preload| Instant::now() < preload.expires_at)
            .map(|preload| preload.state);
        let preloaded_version = preload.as_ref().map(|state| state.manifest.version);
        let preload = preload
            .filter(|_| preloaded_version > active.as_ref().map(|state| state.manifest.version));
        let targets: Vec<_> = [active.clone(), pending, preload]
            .into_iter()
            .flatten()
            .collect();
        let view = views.borrow_and_update().clone().unwrap_or_default();
        let cluster_state = (members.borrow_and_update().clone(), view);

        let placement = &mut supervisor.placement;
        placement.place_shards(&prober.index_name, cluster_state, active, &targets);
        placement.is_placed |= placement.has_share_of(resources.context.cluster.node())
            || supervisor.started_at.elapsed() >= PLACEMENT_TIMEOUT;
        supervisor.start_shards(&targets);
        supervisor.assign_shards(&targets);
        let placement = &mut supervisor.placement;
        placement.has_caught_up |= placement.is_placed
            && placement
                .list_lagging_shards()
                .is_some_and(|shards| shards.is_empty());
        prober
            .placement
            .store(Arc::new(supervisor.placement.clone()));
        prober
            .preload
            .started_version
            .send_replace(preloaded_version);
        supervisor.sweep_directories(!targets.is_empty());
        supervisor.report_loaded_ranges();
        supervisor.update_metrics();
        prober.remote_cache.clear();
        tokio::select! {
            Ok(()) = members.changed() => {}
            Ok(()) = views.changed() => {}
            Ok(()) = versions.changed() => {}
            Ok(()) = preloads.changed() => {}
            () = sleep(CHECK_INTERVAL) => {}
        }
    }
}

impl Supervisor {
    fn start_shards(&mut self, targets: &[Arc<VersionState>]) {
        for state in targets {
            let node = self.prober.resources.context.cluster.node();
            for shard in self
                .placement
                .list_own_shards(state.manifest.shard_bits, node)
            {
                self.start_shard(state, shard);
            }
        }
    }

    fn start_shard(&mut self, state: &VersionState, shard: Shard) {
        let id = GenerationId::from(state);
        self.tasks.entry((id, shard)).or_insert_with(|| {
            let generation_directory = self.index_directory.join(format_generation_name(id));
            let local = Arc::new(LocalShard {
                resources: self.prober.resources.clone(),
                index_name: self.prober.index_name.clone(),
                log: self.prober.log.clone(),
                paths: state.paths.clone(),
                shard,
                directory: ShardDirectory::new(
                    &generation_directory,
                    shard,
                    self.prober.resources.persists_segments,
                    self.prober.resources.pressure.clone(),
                ),
                stored_counts: self.stored_counts.clone(),
                assignment: Default::default(),
                base: Default::default(),
                state: Default::default(),
                signals: Default::default(),
            });
            self.placement
                .local_shards
                .insert((id, shard), local.clone());
            ShardTask {
                _handle: AbortOnDropHandle::new(tokio::spawn(exit_on_panic(local.run()))),
                last_ranked: Instant::now(),
                last_needed: Instant::now(),
                last_current: None,
                unpurged: None,
            }
        });
    }

    /// Updates every shard's assignment. Stops those that have not been needed for the release delay,
    /// in which clients and peers learn of their successors.
    fn assign_shards(&mut self, targets: &[Arc<VersionState>]) {
        let (placement, resources) = (&self.placement, &self.prober.resources);
        let (node, timings) = (resources.context.cluster.node(), resources.timings);
        let lagging_shards = placement.list_lagging_shards().unwrap_or_default();
        let lagging_ancestors = lagging_shards
            .iter()
            .flat_map(|local| list_ancestors(local.shard));
        let lagging_ancestors = HashSet::<_>::from_iter(lagging_ancestors);
        let runs = join_shards(self.tasks.keys().map(|(_, shard)| *shard));
        let has_announcements = resources.context.cluster.get_format_level() >= FormatLevel::V0_4;
        let polled_shard_count = self.tasks.len() * usize::from(has_announcements);
        self.tasks.retain(|key, task| {
            let local = &placement.local_shards[key];
            let has_shard = |state: &Arc<VersionState>| {
                state.paths == local.paths && state.manifest.shard_bits == local.shard.bits
            };
            let active = placement
                .active
                .as_ref()
                .filter(|state| state.paths == local.paths);
            let (is_listed, has_copy) =
                (targets.iter().any(has_shard), local.state.load().is_some());
            let is_retained = has_copy
                && active.is_some()
                && (placement.awaits_successor(local.shard, node)
                    || lagging_ancestors.contains(&local.shard));
            let holders = Vec::from_iter(placement.list_holders(local.shard));
            let is_held =
                is_listed && (is_retained || placement.find_rank(local.shard, node).is_some());
            let rank = is_held.then(|| holders.iter().take_while(|it| it.id != node.id).count());
            local.set_assignment(Assignment {
                target: targets
                    .iter()
                    .filter(|state| state.paths == local.paths)
                    .max_by_key(|state| state.manifest.version)
                    .cloned(),
                active: active.cloned().filter(has_shard),
                rank,
                peer_addresses: holders
                    .iter()
                    .filter(|holder| holder.id != node.id)
                    .map(|holder| holder.rpc_address.clone())
                    .collect(),
                adjacent_positions: runs
                    .iter()
                    .copied()
                    .find(|run| run.contains_range(local.shard.into())),
                polled_shard_count,
                is_loaded_elsewhere: placement.is_loaded_elsewhere(local.shard, node),
            });
            let now = Instant::now();
            if is_held {
                task.last_ranked = now;
            }
            // Nothing purges a shard that has been split.
            if is_held || is_retained && now < task.last_ranked + timings.abandonment_delay {
                task.last_needed = now;
            }
            if active.is_some_and(|active| local.covers_version(active.manifest.version)) {
                task.last_current = Some(now);
            }
            let base = local.base.borrow().clone().filter(|_| is_held);
            let purged_version = base.map(|base| base.resolved.manifest.purged_version);
            let awaits_purge = |(version, _): &(Version, _)| {
                purged_version.is_some_and(|purged| purged < *version)
            };
            let latest = active.map(|active| (active.manifest.version, now));
            task.unpurged = task.unpurged.into_iter().chain(latest).find(awaits_purge);
            let has_moved_unloaded = is_listed && !is_held && !has_copy;
            !has_moved_unloaded && now < task.last_needed + timings.release_delay
        });
        self.placement
            .local_shards
            .retain(|key, _| self.tasks.contains_key(key));
    }

    fn report_loaded_ranges(&self) {
        let loaded = self.placement.active.as_deref().map(|active| {
            let generation = GenerationId::from(active);
            let shards = self.tasks.iter().filter(|((id, _), task)| {
                *id == generation
                    && task
                        .last_current
                        .is_some_and(|time| time.elapsed() < MAX_REPORTED_LAG)
            });
            let ranges = join_shards(shards.map(|((_, shard), _)| *shard));
            LoadedRanges { generation, ranges }
        });
        let loaded = loaded.filter(|loaded| !loaded.ranges.is_empty());
        let exchange = &self.prober.resources.placement_exchange;
        exchange.set_loaded_ranges(&self.prober.index_name, loaded);
    }

    /// Removes the cached segments of shards that are not running. Without a version or membership
    /// it is not known yet which shards this node needs, so an earlier run's are kept for a while.
    fn sweep_directories(&mut self, has_version: bool) {
        let resources = &self.prober.resources;
        let node_id = resources.context.cluster.node().id;
        let is_placed = has_version && self.placement.members.iter().any(|node| node.id == node_id);
        if Instant::now() < self.next_sweep {
            return;
        }
        // The marker's age includes the earlier runs in which the node was never placed.
        let marker_path = self.index_directory.join("unplaced");
        if is_placed {
            let _ = std::fs::remove_dir(&marker_path);
        } else {
            let _ = std::fs::create_dir(&marker_path);
            let marked_at = marker_path
                .metadata()
                .and_then(|metadata| metadata.modified());
            let now = std::time::SystemTime::from(lakeseek_runtime::get_wall_time());
            let age = marked_at
                .ok()
                .and_then(|time| now.duration_since(time).ok())
                .unwrap_or_default();
            if age.max(self.started_at.elapsed()) < resources.timings.abandonment_delay {
                return;
            }
        }
        self.next_sweep = Instant::now() + resources.timings.release_delay;
        let is_used = |path: &Path| {
            self.placement
                .local_shards
                .values()
                .any(|local| local.directory.path.starts_with(path))
        };
        retain_children(&self.index_directory, |generation_directory| {
            if !is_generation_directory(generation_directory) {
                return true;
            }
            retain_children(generation_directory, is_used);
            is_used(generation_directory)
        });
    }

    fn update_metrics(&self) {
        let (labels, status) = ([&self.prober.index_name], self.prober.get_segment_status());
        let alert_delay = self.prober.resources.timings.purge_alert_delay;
        let unpurged = self.tasks.values().filter_map(|task| task.unpurged);
        let overdue_count = unpurged
            .filter(|(_, since)| since.elapsed() >= alert_delay)
            .count();
        for (gauge, value) in [
            (&METRICS.overdue_shards, overdue_count as u64),
            (&METRICS.segment_bytes, status.segment_bytes),
            (&METRICS.lagging_shards, status.lagging_shard_count),
            (&METRICS.retained_shards, status.retained_shard_count),
        ] {
            gauge.with_label_values(&labels).set(value as i64);
        }
    }
}
