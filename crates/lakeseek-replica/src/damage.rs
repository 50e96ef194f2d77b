//! Decides what a failure of shard maintenance means: a retry, a repair from a copy, or a loss.
//!
//! Objects are deleted only after the shard's manifest has changed, so an object that is missing
//! under an unchanged manifest is damaged. Giving up its records costs a scan of data files, so that
//! waits until the damage has lasted, no replica has offered a copy, and a listing agrees.

use std::sync::atomic::Ordering;
use std::time::Duration;

use lakeseek_index::included::get_segment_name;
use lakeseek_runtime::RetryPolicy;
use lakeseek_types::Version;
use tokio::time::{Instant, sleep};

use crate::error::ReplicaError;
use crate::local_shard::LocalShard;
use crate::manifest::ResolvedManifest;
use crate::metrics::METRICS;
use crate::repair::RepairRequest;

/// Gives a node that was paused the time to learn that its shard or generation is obsolete.
const MIN_FAILURES_BEFORE_LOSS: u32 = 4;
/// How long the offer of a copy counts. Its replica may have to repair many shards.
const REPAIR_TIMEOUT: Duration = Duration::from_mins(15);
/// Exceeds the longest delay between two attempts.
const STUCK_PERIOD: Duration = Duration::from_secs(10);
const MIN_VALUE_LOSS_DELAY: Duration = Duration::from_secs(1);
/// A low estimate for one core.
const INDEXED_BYTES_PER_MS: u64 = 50_000;

/// The consecutive failures of one maintenance loop.
#[derive(Default)]
pub(crate) struct Failures {
    count: u32,
    /// Since when every attempt has met a damaged object.
    damaged_since: Option<Instant>,
    copy_offered_at: Option<Instant>,
}

/// What the merger is asked to do about a damaged shard.
#[derive(Default)]
pub(crate) struct RepairOrder {
    /// The sequence number of the stored manifest to replace.
    pub sequence: Option<u64>,
    /// Whether the replacement is empty, because no node has a copy.
    pub is_shard_lost: bool,
    /// A floor that was above the active version, and that the replacement may therefore lower.
    pub unpublished_floor: Version,
    /// Whether the replacement does without the value blocks that cannot be read.
    pub has_lost_values: bool,
    /// When a value object of the current base first failed. Attempts that need none can succeed
    /// in between.
    pub values_damaged_since: Option<Instant>,
}

impl LocalShard {
    /// Returns whether loading fails for another cause than a slow or overloaded index store.
    pub fn is_stuck(&self) -> bool {
        let stuck_at = *self.signals.stuck_at.lock();
        stuck_at.is_some_and(|time| time.elapsed() < STUCK_PERIOD)
    }

    /// Handles the failure of an attempt that was based on `attempted`, then waits before the retry.
    pub async fn handle_failure(
        &self,
        error: ReplicaError,
        attempted: Option<&ResolvedManifest>,
        failures: &mut Failures,
    ) {
        failures.count += 1;
        let is_lasting =
            error.get_damaged_url().is_some() || matches!(error, ReplicaError::Cache { .. });
        if is_lasting && failures.count > 1 {
            *self.signals.stuck_at.lock() = Some(Instant::now());
        }
        let damaged_since = failures.damaged_since.take();
        // With a short `purge_deadline`, a repair must start before its copy is abandoned.
        let mut max_delay = self.resources.timings.retirement_delay;
        if error.is_cache_corrupt() {
            self.discard_cache(&error);
        } else if let Some(url) = error.get_damaged_url() {
            let is_confirmed = match self.store().resolve_manifest().await {
                Ok(current) => Some(&current) == attempted,
                Err(manifest_error) => manifest_error.get_damaged_url().is_some(),
            };
            if is_confirmed && self.assignment.borrow().rank.is_some() {
                failures.damaged_since = damaged_since.or(Some(Instant::now()));
                self.handle_damage(url, error.is_not_found(), attempted, failures)
                    .await;
                // Lookups are refused until the loss is confirmed and repaired.
                let loss_delay = self.compute_value_loss_delay();
                let values_damaged_since = self.signals.repair_order.lock().values_damaged_since;
                if values_damaged_since.is_some_and(|since| since.elapsed() < 2 * loss_delay) {
                    max_delay = max_delay.min(loss_delay / 10);
                }
            }
            self.signals.refresh_requested.notify_one();
        }
        let failure_count = failures.count;
        if failure_count > 1 && failure_count.is_power_of_two() {
            self.signals.has_failed.store(true, Ordering::Relaxed);
            tracing::warn!(shard = %self.shard, %error, failure_count, "shard maintenance failed; retrying");
        }
        METRICS.maintenance_errors.inc();
        sleep(
            RetryPolicy::BACKGROUND
                .get_delay(failure_count)
                .min(max_delay),
        )
        .await;
    }

    /// Has a replica replace the object at `url`, or gives up its records if none has a copy.
    async fn handle_damage(
        &self,
        url: &str,
        is_missing: bool,
        attempted: Option<&ResolvedManifest>,
        failures: &mut Failures,
    ) {
        let (sequence, floor) = attempted.map_or((0, 0), |resolved| {
            (resolved.manifest.sequence, resolved.manifest.floor)
        });
        let is_in_base = url.starts_with(&self.paths.shards_url());
        let request = RepairRequest {
            index_name: self.index_name.clone(),
            paths: self.paths.clone(),
            shard: self.shard,
            sequence,
            min_version: floor + u64::from(!is_in_base),
        };
        let is_persistent = failures.count >= MIN_FAILURES_BEFORE_LOSS;
        // No node holds value objects.
        let is_value_object = get_segment_name(url).is_some();
        let is_overdue = failures
            .damaged_since
            .is_some_and(|since| since.elapsed() >= REPAIR_TIMEOUT);
        if !is_value_object && !is_overdue {
            let mut has_copy = self.accept_repair(&request);
            if !has_copy || is_persistent {
                has_copy |= self.request_repair(&request).await;
            }
            if has_copy {
                failures.copy_offered_at = Some(Instant::now());
                return;
            }
        }
        let mut delay = self.resources.timings.loss_confirmation_delay;
        let since = if is_value_object {
            delay = self.compute_value_loss_delay();
            let mut order = self.signals.repair_order.lock();
            Some(*order.values_damaged_since.get_or_insert_with(Instant::now))
        } else {
            failures
                .damaged_since
                .max(failures.copy_offered_at)
                .filter(|_| is_persistent)
        };
        if since.is_none_or(|since| since.elapsed() < delay)
            || is_missing && !self.is_absent_from_listing(url).await
        {
            return;
        }
        tracing::error!(
            index = self.index_name,
            url,
            "an index object is missing or corrupt, and no node has a copy"
        );
        let mut order = self.signals.repair_order.lock();
        order.sequence = Some(sequence);
        order.is_shard_lost |= !is_value_object;
        order.has_lost_values |= is_value_object;
    }

    /// Returns how long a value object must stay unreadable to count as lost. Waiting refuses the same
    /// lookups as a needless repair does, so it lasts no longer than indexing the table would.
    fn compute_value_loss_delay(&self) -> Duration {
        let state = self.state.load();
        let table_bytes = state
            .as_ref()
            .map_or(u64::MAX, |state| state.version.manifest.totals.table_bytes);
        Duration::from_millis(table_bytes / INDEXED_BYTES_PER_MS)
            .max(MIN_VALUE_LOSS_DELAY)
            .min(self.resources.timings.loss_confirmation_delay)
    }

    async fn is_absent_from_listing(&self, url: &str) -> bool {
        let directory_url = url.rsplit_once('/').map_or(url, |(directory, _)| directory);
        let objects = self.resources.storage.list(directory_url).await;
        objects.is_ok_and(|objects| objects.iter().all(|object| object.url != url))
    }
}
