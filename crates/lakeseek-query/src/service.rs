//! Lookups on one index.

use std::sync::Arc;
use std::time::Duration;

use chrono::DateTime;
use futures::FutureExt;
use lakeseek_cluster::{BootTime, Phase, VersionChoice};
use lakeseek_metadata::{ConfiguredDefinition, VersionState};
use lakeseek_runtime::box_future;
use lakeseek_types::Version;
use lakeseek_types::wire::{ACCESS_REVOKED, READ_RESTRICTED, SnapshotInfo};
use tokio::time::timeout_at;

use crate::error::{ErrorCode, LookupError, Result};
use crate::explain::build_explain;
use crate::join::{QueryJoins, execute_with_joins};
use crate::result::{Answer, AnswerKeys, Content, FindCached, LookupResult, Outcome};
use crate::stage::Stage;
use crate::version_choice::{confirm_version, execute_at_active_version};
use crate::{IndexService, Query};

impl IndexService {
    /// Answers `query` exactly, for a version that was active after it arrived, or refuses.
    pub async fn answer_query<T: Clone + Send + Sync>(
        &self,
        query: &Query,
        find_cached: FindCached<'_, T>,
    ) -> Result<Answer<T>> {
        let engine = &self.engine;
        let admission = &engine.fetcher.admission;
        let mut is_late = false;
        if self.head.get_phase() != Phase::Serving {
            box_future(|| self.wait_until_serving(query)).await?;
            is_late = query.arrival.elapsed() > engine.settings.reader.latency_target;
        }
        let mut min_version = query.request.min_version;
        if let Some(snapshot_id) = query.request.min_snapshot_id {
            let version = box_future(|| self.wait_for_snapshot(query, snapshot_id)).await?;
            min_version = min_version.max(Some(version));
        }
        if let Some(min_version) = min_version {
            box_future(|| self.wait_for_version(query, min_version)).await?;
        }
        let flow = self.get_flow(query);
        let permit = if is_late {
            let wait = admission
                .admit_late_lookup(flow, query.arrival, query.deadline)
                .map(Ok);
            box_future(|| {
                query.limit_to_deadline(ErrorCode::Overloaded, "waiting behind others", wait)
            })
            .await?
        } else {
            admission.admit_lookup(flow, query.deadline).await?
        };
        query.permit.get_or_init(|| permit);
        query.timeline.end_stage(Stage::Queue);
        let choice = match self.head.choose_version() {
            VersionChoice::Leased(version)
            | VersionChoice::ConfirmAfter(version)
            | VersionChoice::ConfirmDuring(version)
                if Some(version) < min_version =>
            {
                VersionChoice::Unknown
            }
            choice => choice,
        };
        let execute = || execute_at_active_version(self, query, choice, find_cached);
        let joins = QueryJoins::new(&self.joins.load(), query, &engine.settings.limits);
        let joins = joins.map(|joins| query.joins.get_or_init(|| joins));
        let result = match joins {
            None => execute().await,
            Some(joins) => box_future(|| execute_with_joins(query, joins, execute)).await,
        };
        let (state, execution) =
            result.map_err(|error| admission.attribute_error(query.deadline, error))?;
        query.timeline.end_stage(Stage::Confirm);
        let lookup = &execution.lookup;
        let read_end = match &execution.outcome {
            Outcome::Computed(result) if result.has_decoded_rows() => result.report.read_end,
            _ => {
                engine.fetcher.reader.record_lookup_without_reads();
                lookup.probe_end
            }
        };
        let mut snapshot = self.describe_snapshot(&state);
        if let Some(joins) = joins {
            snapshot.add_joined_snapshots(joins.describe_snapshots()?);
        }
        check_freshness(query, &snapshot, min_version)?;
        let is_confirmed = !matches!(choice, VersionChoice::Leased(_));
        let explain = query
            .is_explained()
            .then(|| build_explain(query, &state, lookup, read_end, is_confirmed));
        Ok(Answer {
            snapshot,
            fingerprint: lookup.fingerprint,
            keys: AnswerKeys(execution.lookup),
            outcome: execution.outcome,
            explain,
        })
    }

    /// Runs `encode` on the content of `result`, at the priority that its size calls for. Hedging
    /// reserves the time that this takes.
    pub async fn finish_lookup<T: Send + 'static>(
        &self,
        query: &Query,
        result: LookupResult,
        encode: impl FnOnce(Content) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (fetcher, report) = (&self.engine.fetcher, result.report);
        let output = fetcher
            .run_at_priority(query, report.priority, || encode(result.content))
            .await;
        if report.entry_count > 0 {
            fetcher.record_answer(query, report);
        }
        output
    }

    /// Returns a version that was active after this call began. Waits while there is none.
    pub async fn load_active_state(&self) -> Result<Arc<VersionState>> {
        let version = match self.head.choose_version() {
            VersionChoice::Leased(version) => version,
            _ => self.confirm_version(BootTime::now()).await?,
        };
        let state = self.load_state(version).await?;
        self.binding
            .check_version(&self.versions, &state.manifest)
            .await?;
        Ok(state)
    }

    /// Returns why this node refuses the last active version, if that has other settings or columns.
    pub async fn explain_mismatch(&self) -> Option<LookupError> {
        let manifest = self.versions.get_last_active()?;
        if let Some(error) = self.versions.gate.find_column_conflict(&manifest) {
            return Some(ErrorCode::NotReady.with_message(error));
        }
        self.binding.check_settings(&manifest).await.err()
    }

    /// Returns whether `query` may use a join whose active version this node lacks.
    pub fn lacks_joined_version(&self, query: &Query) -> bool {
        let joins = self.joins.load();
        (joins.iter())
            .any(|join| join.is_named_in(&query.request) && join.resident.is_unavailable())
    }

    /// Returns this node's settings.
    pub fn get_configured_definition(&self) -> &ConfiguredDefinition {
        &self.binding.configured
    }

    pub fn describe_snapshot(&self, state: &VersionState) -> SnapshotInfo {
        let manifest = &state.manifest;
        let freshness = self.head.get_freshness(manifest.version);
        let is_lagging = Duration::from_millis(freshness.lag_ms) > self.engine.settings.stale_after;
        let stale_reason = freshness
            .stale_reason
            .as_deref()
            .or(is_lagging.then_some("lag"))
            .map(str::to_owned);
        SnapshotInfo {
            snapshot_id: manifest.snapshot.map(|snapshot| snapshot.id.to_string()),
            snapshot_timestamp: manifest
                .snapshot
                .and_then(|snapshot| DateTime::from_timestamp_millis(snapshot.timestamp_ms)),
            schema_id: manifest.schema.schema_id,
            version: manifest.version,
            stale: stale_reason.is_some(),
            stale_reason,
            lag_ms: freshness.lag_ms,
            joined_snapshots: Vec::new(),
        }
    }

    /// A lookup takes no capacity and reads no data while it is likely to be refused.
    async fn wait_until_serving(&self, query: &Query) -> Result<Version> {
        match self.head.choose_version() {
            VersionChoice::Leased(version) => Ok(version),
            _ if self.head.is_held() => self.wait_for_start_check(query).await,
            _ => confirm_version(self, query).await,
        }
    }

    async fn wait_for_start_check(&self, query: &Query) -> Result<Version> {
        // A node with other settings than the index may never pass the check.
        if let Ok(Some(error)) = timeout_at(query.deadline, self.explain_mismatch()).await {
            return Err(error);
        }
        let confirmation = self.confirm_version(query.arrival_boot_time);
        query
            .limit_to_deadline(ErrorCode::NotReady, "reading the head", confirmation)
            .await
            .map_err(|error| self.explain_hold().unwrap_or(error))
    }

    /// Returns the refusal of an index whose head cannot be read, or has not passed the start check.
    pub fn explain_hold(&self) -> Option<LookupError> {
        let error = self.head.get_hold_error()?;
        Some(match self.versions.get_format_error() {
            Some(format_error) => ErrorCode::NotReady.with_message(format_error),
            None => ErrorCode::NotReady.with_message(error),
        })
    }

    async fn wait_for_snapshot(&self, query: &Query, snapshot_id: i64) -> Result<Version> {
        let waiter = &self.binding.snapshot_waiter;
        let wait = waiter.wait_for_snapshot(&self.versions, snapshot_id);
        timeout_at(query.deadline, wait).await.unwrap_or_else(|_| {
            let served = self.versions.get_last_active().and_then(|it| it.snapshot);
            let served = served.map_or("none".into(), |snapshot| snapshot.id.to_string());
            Err(ErrorCode::VersionUnavailable.with_message(format_args!(
                "min_snapshot_id is {snapshot_id}, but the served snapshot was still {served} when \
                 timeout_ms ended; a commit usually takes 3 to 30 s to be indexed"
            )))
        })
    }

    async fn wait_for_version(&self, query: &Query, min_version: Version) -> Result<()> {
        let mut heads = self.head.subscribe();
        let wait = async {
            let result = heads
                .wait_for(|head| head.and_then(|head| head.active) >= Some(min_version))
                .await;
            result
                .map(drop)
                .map_err(|error| ErrorCode::VersionUnavailable.with_message(error))
        };
        query
            .limit_to_deadline(
                ErrorCode::VersionUnavailable,
                "waiting for min_version",
                wait,
            )
            .await
    }
}

pub(crate) fn check_access(snapshot: &SnapshotInfo) -> Result<()> {
    if snapshot.stale_reason.as_deref() == Some(READ_RESTRICTED) {
        return Err(ErrorCode::Forbidden.with_message(
            "the catalog restricts reads of this table, and lakeseek cannot enforce the restriction",
        ));
    }
    if snapshot.stale_reason.as_deref() == Some(ACCESS_REVOKED) {
        return Err(ErrorCode::Forbidden.with_message(
            "the catalog has denied lakeseek access to this table for over an hour",
        ));
    }
    Ok(())
}

fn check_freshness(
    query: &Query,
    snapshot: &SnapshotInfo,
    min_version: Option<Version>,
) -> Result<()> {
    check_access(snapshot)?;
    if Some(snapshot.version) < min_version {
        return Err(ErrorCode::VersionUnavailable.with_message(format_args!(
            "the active version, {}, is below min_version or min_snapshot_id",
            snapshot.version
        )));
    }
    match query.request.max_lag_ms {
        Some(max_lag_ms) if snapshot.lag_ms > max_lag_ms => Err(ErrorCode::LagExceeded
            .with_message(format_args!(
                "lag_ms is {}; max_lag_ms is {max_lag_ms}",
                snapshot.lag_ms
            ))),
        _ => Ok(()),
    }
}
