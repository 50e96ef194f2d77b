//! Maintains a shard's base: adopts the manifests that others commit, and commits merges.
//!
//! The first replica merges. Each further replica waits one more flush interval before it does the
//! same, which covers a merger that is a cluster member but makes no progress. Concurrent mergers
//! are safe, because a commit is a conditional write; a lost or interrupted one leaves only an
//! unreferenced object for `garbage`.

mod first_load;
mod purge;
mod replacement;
mod unreadable_deletes;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_index::included::RewriteOptions;
use lakeseek_index::{
    FORMAT_VERSION, MergeOptions, PositionRange, RunOptions, Segment, SegmentRef,
    select_merge_start,
};
use lakeseek_metadata::{Gap, ShardManifest, VersionError};
use lakeseek_types::Shard;
use tokio::sync::SemaphorePermit;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use self::purge::hash_kept_values;
use crate::damage::Failures;
use crate::disk::MergedFile;
use crate::error::{ReplicaError, Result};
use crate::garbage::{ShardCollector, collect_ancestors, delete_uncommitted};
use crate::local_shard::{Base, LocalShard, ShardState, list_sizes};
use crate::manifest::ResolvedManifest;
use crate::metrics::METRICS;
use crate::peer_reads::ShardPeers;
use crate::repair::SegmentVerifier;
use crate::values::{OwnedFloor, ValueStore};
use crate::{MAX_BASE_SEGMENTS, MAX_TAIL_BYTES, TIER_SIZE_RATIO};

/// How long a merge waits for its version to become active.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Whatever their budget, a shard keeps this many bytes of inline rows, or its value bytes divided
/// by the ratio. Writing out fewer would rewrite the recent run too often.
const MIN_INLINE_BUDGET_BYTES: u64 = 1 << 20;
const VALUE_TO_INLINE_RATIO: u64 = 32;
/// A merge holds several copies of the inline rows of one key, so no budget lets those exceed this.
const MAX_INLINE_KEY_BYTES: u64 = 8 << 20;

/// From `Values` on, each kind does all that the previous one does.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum MergeKind {
    Tiered,
    /// Purges what is deleted, by rewriting only the segments that hold any of it.
    Purge,
    /// Merges all segments, and moves the included values of new rows to the shard's own objects.
    Values,
    /// Purges what is deleted or dropped, by merging all segments.
    Full,
    /// Rewrites every value object.
    Copy,
    /// Turns unreadable value blocks into gaps.
    Salvage,
}

pub(crate) struct Merger<'a> {
    shard: &'a LocalShard,
    /// The manifest that the current iteration works on.
    attempted: Option<ResolvedManifest>,
    next_poll: Instant,
    next_collection: Instant,
    collection_delay: Duration,
    collector: ShardCollector,
    next_verification: Instant,
    verifier: SegmentVerifier,
    merge_due_since: Option<Instant>,
    /// Since when the attempts to load the stored manifest and its segments have failed, with no
    /// other evidence that the copy is current.
    unconfirmed_since: Option<Instant>,
    /// When the shard's copy was last known to lack no purge.
    confirmed_at: Option<Instant>,
    conversion_permit: Option<SemaphorePermit<'a>>,
    started_at: Instant,
    /// Shortened at random, so that shards do not all merge at once.
    flush_interval: Duration,
    empty_flush_interval: Duration,
    purge_interval: Duration,
}

/// Returns once a read of the manifest has hung for `abandonment_delay`. Dropped packets delay the
/// failure of other work for minutes.
async fn wait_for_silent_store(shard: &LocalShard) {
    let timings = shard.resources.timings;
    loop {
        sleep(timings.collection_interval).await;
        let store = shard.store();
        if timeout(
            timings.abandonment_delay,
            Box::pin(store.resolve_manifest()),
        )
        .await
        .is_err()
        {
            return;
        }
    }
}

impl<'a> Merger<'a> {
    pub fn new(shard: &'a LocalShard) -> Self {
        let timings = shard.resources.timings;
        let jitter = lakeseek_runtime::random_range(0.7..1.0);
        Self {
            shard,
            attempted: None,
            next_poll: Instant::now(),
            next_collection: Instant::now() + timings.retirement_delay,
            collection_delay: timings.collection_interval,
            collector: ShardCollector::new(
                timings.value_retirement_delay,
                timings.abandonment_delay,
            ),
            next_verification: Instant::now() + timings.manifest_poll_interval,
            verifier: SegmentVerifier::new(),
            merge_due_since: None,
            unconfirmed_since: None,
            confirmed_at: None,
            conversion_permit: None,
            started_at: Instant::now(),
            flush_interval: timings.flush_interval.mul_f64(jitter),
            empty_flush_interval: timings.empty_flush_interval.mul_f64(jitter),
            purge_interval: timings.purge_interval.mul_f64(jitter),
        }
    }

    /// Returns if the base may have been outdated for so long that it must be discarded.
    pub async fn run(mut self) {
        let mut failures = Failures::default();
        loop {
            let outage = wait_for_silent_store(self.shard);
            let result = tokio::select! {
                biased;
                result = self.run_due_work() => result,
                () = outage => return,
            };
            self.conversion_permit = None;
            if let Err(ReplicaError::Superseded) = result {
                self.next_poll = Instant::now();
                continue;
            }
            if let Err(error) = result {
                self.shard
                    .handle_failure(error, self.attempted.as_ref(), &mut failures)
                    .await;
                let delay = self.shard.resources.timings.abandonment_delay;
                if self
                    .unconfirmed_since
                    .is_some_and(|since| since.elapsed() >= delay)
                {
                    return;
                }
                self.next_poll = Instant::now();
                continue;
            }
            failures = Failures::default();
            self.wait_for_work().await;
        }
    }

    async fn wait_for_work(&mut self) {
        let shard = self.shard;
        let state_change = shard.signals.state_changed.notified();
        let is_idle = shard.state.load().as_ref().is_some_and(|state| {
            let resolved = &state.base.resolved;
            !resolved.is_inherited() && resolved.manifest.floor == state.version.manifest.version
        });
        let idle_time = (shard.resources.timings.idle_check_interval * u32::from(is_idle))
            .min(self.next_poll - Instant::now());
        let next_check = join(
            timeout(idle_time, state_change),
            sleep(shard.resources.timings.check_interval),
        );
        tokio::select! {
            biased;
            () = shard.signals.refresh_requested.notified() => self.next_poll = Instant::now(),
            _ = next_check => {}
        }
    }

    async fn run_due_work(&mut self) -> Result<()> {
        // The children collect a split shard's manifest and deltas while its copy is still loaded.
        if self.shard.is_split() {
            return Ok(());
        }
        self.shard.signals.is_superseded.send_replace(false);
        self.run_requested_repair().await?;
        // The other replicas collect less often, in case the first one lacks the store.
        let is_collection_due = self.get_merger_rank().is_some_and(|rank| {
            self.next_collection + self.collection_delay * rank as u32 <= Instant::now()
        });
        // A merge or a collection fails on an outdated base, so the manifest is read first.
        if self.next_poll <= Instant::now()
            || self.plan_merge().is_some()
            || self.collector.is_due()
            || is_collection_due && self.confirmed_at.is_some()
        {
            self.attempted = None;
            self.unconfirmed_since.get_or_insert_with(Instant::now);
            let started_at = Instant::now();
            let (resolved, _permit) = self.poll_manifest().await?;
            self.attempted = Some(resolved.clone());
            self.shard.check_floor(&resolved)?;
            let is_inherited = resolved.is_inherited();
            self.adopt_manifest(resolved, &[]).await?;
            (self.unconfirmed_since, self.confirmed_at) =
                (None, Some(started_at).filter(|_| !is_inherited));
        }
        if let Some((state, kind)) = self.plan_merge()
            && self.wait_until_active(&state, kind).await?
        {
            let previous = state.base.resolved.clone();
            self.merge_and_commit(state, kind, previous).await?;
        }
        self.run_due_verification().await?;
        if (is_collection_due || self.collector.is_due())
            && self
                .attempted
                .as_ref()
                .is_some_and(|resolved| !resolved.is_inherited())
        {
            self.collect_segments().await?;
            collect_ancestors(self.shard.store()).await?;
            let interval = self.shard.resources.timings.collection_interval;
            self.collection_delay = self.shard.choose_poll_delay(interval);
            self.next_collection = Instant::now() + self.collection_delay;
        }
        self.verify_suspect_blocks().await
    }

    /// Fails for as long as a suspect block that the shard lists cannot be read.
    async fn verify_suspect_blocks(&self) -> Result<()> {
        let shard = self.shard;
        let (blocks, state) = (
            shard.signals.suspect_blocks.lock().clone(),
            shard.state.load_full(),
        );
        // A state that lags behind the base lists objects that are garbage, and not lost.
        let state = state.filter(|state| Some(&state.base.resolved) == self.attempted.as_ref());
        let segments = state.iter().flat_map(|state| &state.segments);
        for block in &blocks {
            let mut objects = segments.clone().flat_map(Segment::value_objects);
            if objects.any(|object| object.name == block.object_name) {
                self.open_value_store().verify_block(block).await?;
            }
        }
        shard
            .signals
            .suspect_blocks
            .lock()
            .retain(|block| !blocks.contains(block));
        Ok(())
    }

    fn open_value_store(&self) -> ValueStore<'a> {
        ValueStore {
            storage: &self.shard.resources.storage,
            paths: &self.shard.paths,
            local_directory: &self.shard.directory.path,
            peers: Some(ShardPeers(self.shard)),
            indexing_priority: &self.shard.resources.context.indexing_priority,
        }
    }

    async fn run_due_verification(&mut self) -> Result<()> {
        let is_first_replica = self.get_merger_rank() == Some(0);
        let Some(base) = self
            .shard
            .base
            .borrow()
            .clone()
            .filter(|_| is_first_replica)
        else {
            return Ok(());
        };
        self.verifier
            .record_etags(self.shard.store(), &base)
            .await?;
        if Instant::now() < self.next_verification {
            return Ok(());
        }
        self.verifier.run_round(self.shard.store(), &base).await?;
        self.next_verification = self.choose_next_poll();
        Ok(())
    }

    async fn collect_segments(&mut self) -> Result<()> {
        let Some(base) = self.shard.base.borrow().clone() else {
            return Ok(());
        };
        self.collector
            .collect_segments(self.shard.store(), &base)
            .await
    }

    /// Makes `resolved` the base, downloading the segments that are neither cached nor `merged`.
    async fn adopt_manifest(
        &mut self,
        resolved: ResolvedManifest,
        merged: &[(SegmentRef, Segment)],
    ) -> Result<()> {
        let shard = self.shard;
        self.attempted = Some(resolved.clone());
        self.report_gaps(&resolved.manifest).await;
        let previous = shard.base.borrow().clone();
        if previous
            .as_ref()
            .is_none_or(|base| base.resolved != resolved)
        {
            shard.directory.retain_segments(&resolved.manifest.segments);
            let open_segments: Vec<_> = previous
                .iter()
                .flat_map(|base| base.resolved.manifest.segments.iter().zip(&base.segments))
                .chain(merged.iter().map(|(reference, open)| (reference, open)))
                .collect();
            let parts = &resolved.manifest.segments[..resolved.manifest.part_count];
            let loads = Vec::from_iter(resolved.manifest.segments.iter().map(|segment| async {
                match open_segments.iter().find(|(known, _)| **known == *segment) {
                    Some((_, open)) => Ok(Segment::clone(open)),
                    None => {
                        shard
                            .directory
                            .select_kind(parts.contains(segment))
                            .load_segment(shard.store(), segment, &shard.resources.downloader)
                            .await
                    }
                }
            }));
            let segments = stream::iter(loads)
                .buffered(MAX_BASE_SEGMENTS)
                .try_collect()
                .await?;
            let base = Arc::new(Base { resolved, segments });
            if let Some(previous) = previous.filter(|_| !base.resolved.is_inherited()) {
                self.collector
                    .retire_values(shard.store(), &previous, &base);
            }
            shard.base.send_replace(Some(base));
            self.merge_due_since = None;
            let mut order = shard.signals.repair_order.lock();
            (order.has_lost_values, order.values_damaged_since) = (false, None);
        }
        self.next_poll = self.choose_next_poll();
        Ok(())
    }

    fn choose_next_poll(&self) -> Instant {
        let interval = self.shard.resources.timings.manifest_poll_interval;
        Instant::now() + self.shard.choose_poll_delay(interval)
    }

    fn get_merger_rank(&self) -> Option<usize> {
        let assignment = self.shard.assignment.borrow();
        assignment.rank.filter(|_| assignment.active.is_some())
    }

    /// Returns the merge that this node should run now.
    fn plan_merge(&mut self) -> Option<(Arc<ShardState>, MergeKind)> {
        let rank = self.get_merger_rank()?;
        let state = self
            .shard
            .state
            .load_full()
            .filter(|state| Some(&state.base.resolved) == self.attempted.as_ref())?;
        let permits = &self.shard.resources.conversion_permits;
        let permit = self.conversion_permit.take();
        if self.is_conversion_due(&state, rank) {
            self.conversion_permit = permit.or_else(|| permits.try_acquire().ok());
        }
        let kind = self.select_merge_kind(&state)?;
        let due_since = self.merge_due_since.get_or_insert_with(Instant::now);
        (due_since.elapsed() >= self.shard.resources.timings.flush_interval * rank as u32)
            .then_some((state, kind))
    }

    fn select_merge_kind(&self, state: &ShardState) -> Option<MergeKind> {
        let (manifest, version) = (
            &state.base.resolved.manifest,
            state.version.manifest.version,
        );
        // A timestamp from a clock that was far ahead counts as old too.
        let compute_age = |unix_ms| {
            Duration::from_millis(
                lakeseek_runtime::get_wall_time()
                    .timestamp_millis()
                    .abs_diff(unix_ms),
            )
        };
        // A purge cannot tell which lost rows reappear in the value objects of a delta, so it waits
        // a while for those to be merged.
        let has_delta_values = state
            .tail()
            .iter()
            .any(|segment| segment.info().value_bytes > 0);
        let purge_delay = match self.is_purge_urgent(state) {
            true => self.purge_interval / 4,
            false => self.purge_interval + self.purge_interval / 2 * u32::from(has_delta_values),
        };
        let is_purge_due = (version > manifest.purged_version || has_retired_values(state))
            && compute_age(manifest.purged_at_unix_ms) >= purge_delay;
        if is_purge_due && !self.can_purge_selectively(state)
            || self.conversion_permit.is_some()
            || self.find_overdue_gap(state).is_some()
            || state.base.resolved.is_inherited()
        {
            return Some(MergeKind::Full);
        }
        if is_purge_due {
            return Some(MergeKind::Purge);
        }
        if has_delta_values || exceeds_inline_budget(state, self.shard.shard) {
            return Some(MergeKind::Values);
        }
        let flush_interval = match state.tail().is_empty() {
            true => self.empty_flush_interval,
            false => self.flush_interval,
        };
        let is_flush_due = version > manifest.floor
            && compute_age(manifest.committed_at_unix_ms) >= flush_interval;
        (is_flush_due || list_sizes(state.tail()).iter().sum::<u64>() >= MAX_TAIL_BYTES)
            .then_some(MergeKind::Tiered)
    }

    fn select_run_options(&self, state: &ShardState) -> Option<RunOptions> {
        let definition = &state.version.manifest.definition;
        self.shard.resources.context.select_run_options(definition)
    }

    /// Returns whether the base has a segment from before runs, which a full merge converts. Later
    /// replicas leave that to the first one for a long time, because it has many shards to convert.
    fn is_conversion_due(&self, state: &ShardState, rank: usize) -> bool {
        let mut segments = state.base.segments.iter();
        segments.any(|segment| segment.info().format_version < FORMAT_VERSION)
            && self.select_run_options(state).is_some()
            && self.started_at.elapsed() >= self.purge_interval * rank as u32
    }

    /// Returns whether `state`'s version may become the floor: it is or has been active, and
    /// lookups of earlier versions have had time to finish their probes. A salvage is urgent, so
    /// it leaves those lookups to repeat theirs.
    async fn wait_until_active(&self, state: &ShardState, kind: MergeKind) -> Result<bool> {
        let version = state.version.manifest.version;
        let mut assignments = self.shard.assignment.subscribe();
        let wait = async {
            let assignment = assignments.wait_for(|assignment| {
                assignment
                    .active
                    .as_ref()
                    .is_none_or(|active| active.manifest.version >= version)
            });
            assignment.await.ok()?.active.clone()
        };
        let Ok(Some(active)) = timeout(ACTIVATION_TIMEOUT, wait).await else {
            return Ok(false);
        };
        match self.shard.log.list_manifests(&active, version).await {
            Err(VersionError::NotAncestor { .. }) => return Ok(false),
            result => result?,
        };
        if kind != MergeKind::Salvage {
            sleep(self.shard.resources.timings.retirement_delay).await;
        }
        Ok(true)
    }

    /// Returns whether the commit replaced `previous`, which lists the segments of `state`'s base.
    async fn merge_and_commit(
        &mut self,
        state: Arc<ShardState>,
        kind: MergeKind,
        previous: ResolvedManifest,
    ) -> Result<bool> {
        if !self.confirm_merge(&state, &previous).await? {
            return Ok(false);
        }
        let mut manifest = previous.manifest.clone();
        manifest.floor = state.version.manifest.version;
        manifest.floor_nonce = state.version.manifest.nonce;
        // Following the version keeps sequence numbers increasing even if the manifest was lost.
        manifest.sequence = manifest.floor.max(manifest.sequence + 1);
        manifest.committed_at_unix_ms = lakeseek_runtime::get_wall_time().timestamp_millis();
        let start = match kind {
            MergeKind::Tiered | MergeKind::Purge => select_tiered_start(&state),
            _ => 0,
        };
        let version = &state.version.manifest;
        manifest.gaps.retain(|gap| {
            gap.positions
                .overlaps(PositionRange::from(self.shard.shard))
                && !version.reindexing.has_closed_gap(gap)
        });
        let is_full = kind >= MergeKind::Full || start == 0 && !includes_values(&state);
        if is_full {
            manifest.cleared_column_count = version.definition.list_retired_columns().len();
            manifest.kept_values_hash = Some(hash_kept_values(&state));
        }
        if is_full || kind == MergeKind::Purge {
            (manifest.purged_version, manifest.purged_at_unix_ms) =
                (manifest.floor, manifest.committed_at_unix_ms);
        }
        manifest.segments.truncate(start);
        let mut input = state.clone();
        if kind >= MergeKind::Full
            && let Some(gap) = self.find_overdue_gap(&state)
        {
            input = self.add_gap_deletes(input, gap.clone()).await?;
            manifest.gaps.push(gap);
        }
        let mut merged = Vec::new();
        if kind == MergeKind::Purge && start > 0 {
            merged = self.purge_segments(&state, start, &mut manifest).await?;
        } else if start < state.segments.len() {
            merged = self
                .write_segments(input, kind, start, &mut manifest)
                .await?;
            let references = merged.iter().map(|(reference, _)| reference.clone());
            manifest.segments.extend(references);
        }
        if start == 0 {
            manifest.part_count = merged.len();
        }

        let store = self.shard.store();
        if !self.confirm_merge(&state, &previous).await? {
            for (reference, _) in &merged {
                delete_uncommitted(store, reference).await?;
            }
            return Ok(false);
        }
        let Some(committed) = store.commit_manifest(&previous, manifest).await? else {
            self.next_poll = Instant::now();
            return Ok(false);
        };
        METRICS.merges.inc();
        self.shard.announce_commit();
        let is_listed = |segment| committed.manifest.segments.contains(segment);
        let has_garbage = !previous.manifest.segments.iter().all(is_listed);
        self.adopt_manifest(committed, &merged).await?;
        if has_garbage {
            sleep(self.shard.resources.timings.retirement_delay).await;
            self.collect_segments().await?;
        }
        Ok(true)
    }

    /// Waits for this merge's turn, unless another replica commits meanwhile.
    async fn acquire_merge_permit(&self) -> Result<Option<SemaphorePermit<'a>>> {
        let mut is_superseded = self.shard.signals.is_superseded.subscribe();
        tokio::select! {
            biased;
            _ = is_superseded.wait_for(|value| *value) => Err(ReplicaError::Superseded),
            permit = self.shard.resources.merge_permits.acquire() => Ok(permit.ok()),
        }
    }

    /// Releases `merge_permit` once `file_count` outputs may stay open until their upload.
    async fn reserve_uploads(
        &self,
        file_count: usize,
        merge_permit: Option<SemaphorePermit<'a>>,
    ) -> Option<SemaphorePermit<'a>> {
        // The upload in progress has a second descriptor.
        let count = file_count + file_count.min(1);
        let descriptors = &self.shard.resources.upload_descriptors;
        let reservation = descriptors.reserve_descriptors(count).await;
        drop(merge_permit);
        reservation
    }

    /// Precedes each upload, whose commit would fail after another replica's.
    fn check_not_superseded(&self) -> Result<()> {
        match *self.shard.signals.is_superseded.borrow() {
            true => Err(ReplicaError::Superseded),
            false => Ok(()),
        }
    }

    /// Merges the segments from index `start` on, then uploads and caches the result or its parts.
    /// Adds what it loses to the gaps of `manifest`, which is to list the result.
    async fn write_segments(
        &self,
        state: Arc<ShardState>,
        kind: MergeKind,
        start: usize,
        manifest: &mut ShardManifest,
    ) -> Result<Vec<(SegmentRef, Segment)>> {
        let (store, directory) = (self.shard.store(), &self.shard.directory);
        let permit = self.acquire_merge_permit().await?;
        let floor = Arc::new(OwnedFloor::from_state(&state.version));
        let merge = {
            let (shard, directory, state) = (store.shard, directory.clone(), state.clone());
            let floor = floor.clone();
            let runs = self.select_run_options(&state);
            move || {
                // The oldest segment holds nearly every probed key, so a filter would only cost memory.
                let options = MergeOptions {
                    shard: Some(shard),
                    floor: Some(floor.as_floor(start == 0)),
                    has_filter: start > 0,
                    runs,
                };
                match start == 0 && runs.is_some() {
                    true => directory.merge_into_parts(&state.segments, options),
                    false => Ok(vec![
                        directory.merge_to_file(&state.segments[start..], options)?,
                    ]),
                }
            }
        };
        let mut files = spawn_blocking(merge).await??;
        let name = store.generate_segment_name(manifest.sequence);
        // A shard with included values has no parts.
        if let Some(merged) = files.pop_if(|_| start == 0 && includes_values(&state)) {
            self.check_not_superseded()?;
            let purged_version = state.base.resolved.manifest.purged_version;
            let usage = state.version.manifest.covering.included;
            let options = RewriteOptions {
                segment_name: name.clone(),
                shard_directory: Some(store.directory_name()),
                purges_keys: kind >= MergeKind::Full,
                purges_all: kind >= MergeKind::Copy
                    || kind == MergeKind::Full
                        && (usage.last_unscanned_removal_version > purged_version
                            || has_retired_values(&state)),
                cleared_columns: state.version.manifest.definition.list_retired_columns(),
                drops_damaged_blocks: kind == MergeKind::Salvage,
                object_bytes: ValueStore::choose_object_bytes(
                    self.shard.resources.context.memory.get_max_reservation(),
                ),
            };
            let values = self.open_value_store();
            let output = directory.create_output()?;
            let rewrite = values.rewrite_values(
                merged.segment,
                options,
                Some(floor),
                directory.create_writer(&output),
            );
            let (info, lost_blocks) = rewrite.await?;
            let file_id_limit = state.version.live_files.get_id_limit();
            let gaps = lost_blocks.iter().map(|lost| Gap {
                positions: lost.positions,
                file_id_limit,
                has_entries: !lost.has_block_only_rows,
                extents: None,
            });
            manifest.gaps.extend(gaps.filter(|_| file_id_limit > 0));
            files.push(directory.open_output(output, &info)?);
        }
        files.retain(|file| !file.segment.info().is_empty());
        let _descriptors = self.reserve_uploads(files.len(), permit).await;
        // Value objects are named after the first segment.
        let other_names = std::iter::repeat_with(|| store.generate_segment_name(manifest.sequence));
        let mut segments = Vec::new();
        for (file, name) in std::iter::zip(files, std::iter::once(name).chain(other_names)) {
            segments.push(self.upload_segment(file, name).await?);
        }
        Ok(segments)
    }

    /// Returns the stored segment, and its cached copy.
    async fn upload_segment(
        &self,
        merged: MergedFile,
        name: String,
    ) -> Result<(SegmentRef, Segment)> {
        self.check_not_superseded()?;
        let (store, directory) = (self.shard.store(), &self.shard.directory);
        let segment = SegmentRef {
            name,
            info: *merged.segment.info(),
        };
        let url = store.paths.object_url(&segment.name);
        directory
            .upload_segment(store.storage, &url, &merged)
            .await?;
        METRICS.merged_bytes.inc_by(segment.info.size_bytes);
        let cached = directory.store_segment(merged, &segment)?;
        Ok((segment, cached))
    }
}

/// Returns the index of the first segment to merge. The whole tail is always merged.
fn select_tiered_start(state: &ShardState) -> usize {
    let mut sizes = list_sizes(&state.base.segments);
    if state.tail().is_empty() {
        return sizes.len();
    }
    sizes.push(list_sizes(state.tail()).iter().sum());
    // Only a merge of another kind replaces a segment that lists value objects.
    let kept_count = usize::from(includes_values(state)).min(state.base.segments.len());
    // The parts of the oldest segment are merged all together, or not at all.
    let extra_count = state.base.resolved.manifest.count_extra_parts();
    sizes[0] += sizes.drain(1..1 + extra_count).sum::<u64>();
    let max_count = MAX_BASE_SEGMENTS - kept_count;
    match kept_count + select_merge_start(&sizes[kept_count..], max_count, TIER_SIZE_RATIO) {
        0 => 0,
        start => start + extra_count,
    }
}

fn includes_values(state: &ShardState) -> bool {
    state.version.manifest.definition.included_columns.is_some()
}

/// Returns whether the shard may hold values of a column that the table has dropped.
fn has_retired_values(state: &ShardState) -> bool {
    let retired_columns = state.version.manifest.definition.list_retired_columns();
    retired_columns.len() > state.base.resolved.manifest.cleared_column_count
}

/// The first segment of a base has no inline rows, and the others have little else.
fn exceeds_inline_budget(state: &ShardState, shard: Shard) -> bool {
    let (Some(first), true) = (state.base.segments.first(), includes_values(state)) else {
        return false;
    };
    let budget_bytes = (state.version.manifest.covering.included.max_inline_bytes >> shard.bits)
        .max(first.info().value_bytes / VALUE_TO_INLINE_RATIO)
        .max(MIN_INLINE_BUDGET_BYTES);
    let key_sizes = state.segments[1..]
        .iter()
        .map(Segment::measure_largest_key_block);
    list_sizes(&state.segments[1..]).iter().sum::<u64>() > budget_bytes
        || key_sizes.sum::<u64>() > MAX_INLINE_KEY_BYTES
}
