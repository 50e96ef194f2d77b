//! Decides when a leader that can renew its term has failed at an index for too long.
//!
//! It counts the outcome of the real work, and sends no probe, so the operation, the prefix and the
//! size that a fault affects do not matter. It cannot tell whether all nodes share the fault. So a
//! leader keeps trying for as long as the index had already lagged, which doubles with each term.

use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::HeadWatcher;
use lakeseek_types::Version;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::IndexerContext;
use crate::error::IndexingError;

const MIN_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FAILURE_TIMEOUT: Duration = Duration::from_mins(5);
/// Exceeds the HTTP client's timeout. Errors that are further apart are unrelated.
const MAX_FAILURE_GAP: Duration = Duration::from_secs(150);

/// Errors between which the index has not advanced.
struct FailureSeries {
    active_version: Option<Version>,
    first_at: Instant,
    last_at: Instant,
    last_message: String,
}

/// The failures of one index in one term.
pub(crate) struct TermFailures {
    context: Arc<IndexerContext>,
    head: HeadWatcher,
    poll_interval: Duration,
    started_at: Instant,
    series: Mutex<Option<FailureSeries>>,
}

impl TermFailures {
    pub fn new(context: Arc<IndexerContext>, head: HeadWatcher, poll_interval: Duration) -> Self {
        Self {
            context,
            head,
            poll_interval,
            started_at: Instant::now(),
            series: Mutex::default(),
        }
    }

    pub fn record_error(&self, error: &IndexingError) {
        if !error.is_leader_failure() {
            return;
        }
        let (mut series, now) = (self.series.lock(), Instant::now());
        let previous = series.take().filter(|series| self.is_current(series));
        *series = Some(FailureSeries {
            active_version: self.get_active_version(),
            first_at: previous.map_or(now, |series| series.first_at),
            last_at: now,
            last_message: error.to_string(),
        });
    }

    /// Returns the cause if another node should lead.
    pub fn find_lasting_failure(&self) -> Option<String> {
        if let Some(series) = &*self.series.lock()
            && self.is_current(series)
            && self.exceeds_timeout(series.first_at, series.last_at)
        {
            return Some(series.last_message.clone());
        }
        let storage = &self.context.storage;
        let (url, overdue_at) = storage.find_overdue_request(&self.context.index_store)?;
        self.exceeds_timeout(overdue_at.max(self.started_at), Instant::now())
            .then(|| format!("the request for {url} has no reply"))
    }

    fn is_current(&self, series: &FailureSeries) -> bool {
        series.active_version == self.get_active_version()
            && series.last_at.elapsed() < MAX_FAILURE_GAP
            && series.first_at.elapsed() <= self.head.get_observed_lag()
    }

    /// Returns false if the active version reflects a catalog read after `first_at`.
    fn exceeds_timeout(&self, first_at: Instant, last_at: Instant) -> bool {
        let initial_lag = self.head.get_observed_lag().checked_sub(first_at.elapsed());
        initial_lag.is_some_and(|lag| {
            let timeout = lag.saturating_sub(self.poll_interval);
            last_at - first_at >= timeout.clamp(MIN_FAILURE_TIMEOUT, MAX_FAILURE_TIMEOUT)
        })
    }

    fn get_active_version(&self) -> Option<Version> {
        self.head.get_latest()?.active
    }
}
