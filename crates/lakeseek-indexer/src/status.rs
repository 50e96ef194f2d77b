//! What the leader tells every node about an index: its progress and what blocks it.

use lakeseek_cluster::{Cluster, HeadWatcher, IndexProgress};
use lakeseek_types::wire::{
    ACCESS_REVOKED, BlockedStatus, IndexingProgress, READ_RESTRICTED, REPLICAS_LOADING,
};
use serde::{Deserialize, Serialize};

use crate::error::{ACCESS_DENIED, INDEXING_FAILED, IndexingError, ROLLBACK};

/// Errors that a retry may end are reported only after this many in a row.
const MIN_REPORTED_FAILURE_COUNT: u32 = 3;
/// Lookups are refused once the catalog has denied access for this long. That leaves time to correct
/// a failed rotation of credentials.
const MAX_DENIAL_DURATION_MS: u64 = 3_600_000;

/// The leader's last report on an index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexingStatus {
    pub progress: Option<IndexingProgress>,
    pub blocked: Option<BlockedStatus>,
    /// The kind of the ledger's hold, such as `dropped_delete`. `blocked` has its message.
    pub hold_cause: Option<String>,
    /// The age at which the table's settings let snapshots expire.
    pub snapshot_retention_seconds: Option<u64>,
    /// The catalog's first denial of access since the table was last loaded.
    pub denied_at_unix_ms: Option<u64>,
}

impl IndexingStatus {
    /// Returns the default until a report has reached this node.
    pub fn from_head(head: &HeadWatcher) -> Self {
        head.get_progress()
            .and_then(|progress| serde_json::from_slice(&progress.detail).ok())
            .unwrap_or_default()
    }
}

#[derive(Default)]
pub(crate) struct StatusReport {
    pub status: IndexingStatus,
    pub consecutive_failure_count: u32,
}

impl StatusReport {
    /// Keeps a hold, restriction or denial that an earlier session reported, in case the catalog is down now.
    pub fn resume(head: &HeadWatcher) -> Self {
        let status = IndexingStatus::from_head(head);
        let mut report = Self::default();
        report.status.denied_at_unix_ms = status.denied_at_unix_ms;
        report.status.hold_cause = status.hold_cause;
        report.status.blocked = status
            .blocked
            .filter(|blocked| is_about_access(blocked) || blocked.reason == ROLLBACK);
        report
    }

    /// Only a successful load of the table ends a restriction or denial.
    pub fn record_load(&mut self, index: &str) {
        self.status.denied_at_unix_ms = None;
        if self.status.blocked.as_ref().is_some_and(is_about_access) {
            self.record_success(index);
        }
    }

    /// Returns the status that `error` leads to.
    fn classify_failure(&mut self, error: &IndexingError, unix_time_ms: u64) -> BlockedStatus {
        let mut blocked = error.to_blocked_status();
        if blocked.reason == ACCESS_DENIED {
            let denied_at = *self.status.denied_at_unix_ms.get_or_insert(unix_time_ms);
            let refuses_lookups = self
                .status
                .blocked
                .as_ref()
                .is_some_and(|last| [READ_RESTRICTED, ACCESS_REVOKED].contains(&&*last.reason));
            if refuses_lookups || unix_time_ms >= denied_at + MAX_DENIAL_DURATION_MS {
                blocked.reason = ACCESS_REVOKED.into();
            }
        }
        blocked
    }

    pub fn record_success(&mut self, index: &str) {
        self.consecutive_failure_count = 0;
        if self.status.blocked.take().is_some() {
            tracing::info!(index, "indexing has resumed");
        }
    }

    /// Logs `error` when it starts to block the index, not at every retry.
    pub fn record_failure(&mut self, index: &str, error: &IndexingError) {
        self.consecutive_failure_count = self.consecutive_failure_count.saturating_add(1);
        let is_reported = error.is_blocking()
            || self.consecutive_failure_count >= MIN_REPORTED_FAILURE_COUNT
                && self
                    .status
                    .blocked
                    .as_ref()
                    .is_none_or(|blocked| blocked.reason != ROLLBACK);
        let blocked = self.classify_failure(error, get_unix_time_ms());
        let is_reported = is_reported
            && (is_about_access(&blocked)
                || !self.status.blocked.as_ref().is_some_and(is_about_access));
        let is_new = self
            .status
            .blocked
            .as_ref()
            .is_none_or(|last| (&last.reason, &last.file) != (&blocked.reason, &blocked.file));
        // A new leader starts with the hold of the previous one.
        if is_reported && (is_new || self.consecutive_failure_count == 1) {
            tracing::warn!(index, reason = blocked.reason, %error, "indexing is blocked");
        } else {
            tracing::debug!(index, %error, "indexing failed; retrying");
        }
        if is_reported {
            self.status
                .hold_cause
                .take_if(|_| blocked.reason != ROLLBACK);
            self.status.blocked = Some(blocked);
        }
    }

    pub fn to_progress(&self) -> IndexProgress {
        IndexProgress {
            stale_reason: self
                .status
                .blocked
                .as_ref()
                .map(|blocked| blocked.reason.as_str().into()),
            detail: serde_json::to_vec(&self.status)
                .expect("the status is serializable")
                .into(),
            ..IndexProgress::default()
        }
    }
}

/// Reports the index as blocked once `failure_count` sessions in a row have ended with an error,
/// as they do if `head` cannot be written. The next session's first report ends that.
pub(crate) fn report_failed_sessions(
    cluster: &Cluster,
    index: &str,
    failure_count: u32,
    message: &str,
) {
    let status = IndexingStatus::from_head(&cluster.open_head(index));
    if failure_count >= MIN_REPORTED_FAILURE_COUNT && status.blocked.is_none() {
        let mut report = StatusReport {
            status,
            ..StatusReport::default()
        };
        report.status.blocked = Some(BlockedStatus {
            reason: INDEXING_FAILED.into(),
            message: message.into(),
            file: None,
        });
        cluster.report_progress(index, report.to_progress());
    }
}

/// Reports that a version waits for its replicas. The session's next report ends that.
pub(crate) fn report_loading_replicas(cluster: &Cluster, index: &str, unloaded_count: usize) {
    let mut report = StatusReport {
        status: IndexingStatus::from_head(&cluster.open_head(index)),
        ..StatusReport::default()
    };
    let blocked = &mut report.status.blocked;
    if blocked.is_none() {
        tracing::warn!(index, unloaded_count, "replicas are slow to load a version");
    }
    if blocked
        .as_ref()
        .is_none_or(|it| it.reason == REPLICAS_LOADING)
    {
        *blocked = Some(BlockedStatus {
            reason: REPLICAS_LOADING.into(),
            message: format!(
                "the next version waits for replicas to load {unloaded_count} of its shards; the \
                 index store may be throttling them"
            ),
            file: None,
        });
        cluster.report_progress(index, report.to_progress());
    }
}

fn is_about_access(blocked: &BlockedStatus) -> bool {
    [READ_RESTRICTED, ACCESS_DENIED, ACCESS_REVOKED].contains(&blocked.reason.as_str())
}

pub(crate) fn get_unix_time_ms() -> u64 {
    lakeseek_runtime::get_wall_time()
        .timestamp_millis()
        .try_into()
        .unwrap_or(0)
}
