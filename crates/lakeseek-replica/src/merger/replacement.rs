//! Replaces the stored manifest of a damaged shard: by this node's copy, or by a gap.

use std::sync::Arc;

use lakeseek_metadata::{DamageReport, Gap, ShardManifest, VersionError, VersionState};
use lakeseek_types::Version;
use tokio::time::{Instant, timeout};

use super::{ACTIVATION_TIMEOUT, MergeKind, Merger};
use crate::error::Result;
use crate::local_shard::ShardState;
use crate::manifest::ResolvedManifest;
use crate::metrics::METRICS;

impl Merger<'_> {
    pub(super) async fn run_requested_repair(&mut self) -> Result<()> {
        let (sequence, is_shard_lost, has_lost_values) = {
            let mut order = self.shard.signals.repair_order.lock();
            (
                order.sequence.take(),
                std::mem::take(&mut order.is_shard_lost),
                order.has_lost_values,
            )
        };
        match sequence.filter(|_| self.get_merger_rank().is_some()) {
            Some(sequence) if is_shard_lost => self.replace_by_gap(sequence).await,
            Some(sequence) => {
                let result = self.replace_by_copy(sequence, has_lost_values).await;
                // Damage counts only for the current manifest, and repeated orders prevent its poll.
                if result
                    .as_ref()
                    .is_err_and(|error| error.get_damaged_url().is_some())
                    && let Ok(current) = self.shard.store().resolve_manifest().await
                    && current.manifest.sequence == sequence
                {
                    self.attempted = Some(current);
                }
                result
            }
            None => Ok(()),
        }
    }

    /// Returns the highest floor that a repair at `version` may replace.
    fn get_max_floor(&self, version: Version) -> Version {
        version.max(self.shard.signals.repair_order.lock().unpublished_floor)
    }

    /// Replaces the manifest with `sequence` by a full merge of this node's copy.
    async fn replace_by_copy(&mut self, sequence: u64, has_lost_values: bool) -> Result<()> {
        let shard = self.shard;
        let is_current = self.is_copy_current().await?;
        let known_floor = shard
            .base
            .borrow()
            .as_ref()
            .map(|base| base.resolved.manifest.floor);
        let state = shard.state.load_full();
        let Some(state) = state.filter(|state| {
            is_current && Some(self.get_max_floor(state.version.manifest.version)) >= known_floor
        }) else {
            return Ok(());
        };
        let (known, version) = (
            &state.base.resolved.manifest,
            state.version.manifest.version,
        );
        let kind = match has_lost_values {
            true => MergeKind::Salvage,
            // The value objects of a superseded manifest may be garbage already.
            false if known.sequence != sequence => MergeKind::Copy,
            false => MergeKind::Full,
        };
        if self.wait_until_active(&state, kind).await?
            && let Some(previous) = shard
                .store()
                .prepare_repair(known, self.get_max_floor(version), sequence)
                .await?
            && self.merge_and_commit(state, kind, previous).await?
        {
            METRICS.repairs.inc();
            tracing::warn!(
                index = shard.index_name,
                shard = %shard.shard,
                "an object of the shard was lost or corrupt; replaced it from this node's copy"
            );
        }
        Ok(())
    }

    /// Replaces the manifest with `sequence` by one without segments. The shard then follows later
    /// versions again, and its remaining objects and the earlier deltas become garbage.
    async fn replace_by_gap(&mut self, sequence: u64) -> Result<()> {
        let (shard, store) = (self.shard, self.shard.store());
        let Some(active) = self.read_active_version().await? else {
            return Ok(());
        };
        let floor = active.manifest.version;
        let Some(previous) = store
            .prepare_repair(
                &ShardManifest::default(),
                self.get_max_floor(floor),
                sequence,
            )
            .await?
        else {
            return Ok(());
        };
        let now_unix_ms = lakeseek_runtime::get_wall_time().timestamp_millis();
        let gap = Gap {
            positions: shard.shard.into(),
            file_id_limit: active.live_files.get_id_limit(),
            has_entries: false,
            extents: None,
        };
        let manifest = ShardManifest {
            sequence: floor.max(previous.manifest.sequence + 1),
            floor,
            floor_nonce: active.manifest.nonce,
            committed_at_unix_ms: now_unix_ms,
            purged_version: floor,
            purged_at_unix_ms: now_unix_ms,
            cleared_column_count: active.manifest.definition.list_retired_columns().len(),
            gaps: Vec::from_iter((gap.file_id_limit > 0).then_some(gap)),
            ..ShardManifest::default()
        };
        if let Some(committed) = store.commit_manifest(&previous, manifest).await? {
            shard.announce_commit();
            self.adopt_manifest(committed, &[]).await?;
            self.collect_segments().await?;
        }
        Ok(())
    }

    /// Returns the version that the stored head names as active, if it is of the shard's generation.
    async fn read_active_version(&self) -> Result<Option<Arc<VersionState>>> {
        let shard = self.shard;
        let Some(version) = shard.log.confirm_head().await.and_then(|head| head.active) else {
            return Ok(None);
        };
        match shard.log.load(version).await {
            Err(error @ VersionError::Storage(_)) if error.is_not_found() => Ok(None),
            state => Ok(Some(state?).filter(|state| state.paths == shard.paths)),
        }
    }

    /// Returns whether this node's copy has every delete that the index has published. The copy of a
    /// node that was paused holds values that the index store has purged since.
    async fn is_copy_current(&mut self) -> Result<bool> {
        let started_at = Instant::now();
        let Some(active) = self.read_active_version().await? else {
            // The head is lost too, so the shard's manifest is the only evidence.
            return Ok(self.is_recently_confirmed());
        };
        let wait = self.shard.wait_for_version(active.manifest.version);
        let is_current = timeout(ACTIVATION_TIMEOUT / 10, wait).await.is_ok();
        if is_current {
            (self.confirmed_at, self.unconfirmed_since) = (Some(started_at), None);
        }
        Ok(is_current)
    }

    fn is_recently_confirmed(&self) -> bool {
        self.confirmed_at
            .is_some_and(|time| time.elapsed() < self.purge_interval)
    }

    /// Returns whether a merge of `state` that replaces `previous` may be uploaded: no restore has
    /// lost its version, and no delete that it lacks has been purged, or the delete is so recent that
    /// it is purged again in time.
    pub(super) async fn confirm_merge(
        &mut self,
        state: &ShardState,
        previous: &ResolvedManifest,
    ) -> Result<bool> {
        let version = state.version.manifest.version;
        if !self.shard.log.is_in_stored_history(version).await? {
            return Ok(false);
        }
        if self.is_recently_confirmed() {
            return Ok(true);
        }
        // A manifest that is absent now may have been purged and then lost.
        match *previous == state.base.resolved && !previous.is_inherited() {
            true => Ok(self.shard.store().resolve_manifest().await? == *previous),
            false => self.is_copy_current().await,
        }
    }

    /// Asks the leader to close the gaps that the loaded version does not know yet.
    pub(super) async fn report_gaps(&self, manifest: &ShardManifest) {
        let shard = self.shard;
        let Some(active) = shard.assignment.borrow().active.clone() else {
            return;
        };
        let reindexing = &active.manifest.reindexing;
        if !manifest
            .gaps
            .iter()
            .all(|gap| reindexing.has_scheduled_gap(gap))
        {
            let report = DamageReport {
                url: shard.store().manifest_url(),
                is_gap: true,
            };
            shard.log.report_damage(&shard.paths, &report).await;
            shard.announce_damage_report().await;
        }
    }
}
