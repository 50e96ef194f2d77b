//! How far each recent version is behind the catalog. Only this module's results depend on
//! differences between wall clocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_types::Version;
use serde::{Deserialize, Serialize};

const RETAINED_VERSION_COUNT: usize = 64;

/// What the leader knows about the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexProgress {
    /// The active version that the report describes.
    pub version: Option<Version>,
    /// `version` reflects every commit before this time: the start of the catalog poll.
    pub synced_at_unix_ms: u64,
    /// Set when indexing is blocked, for example "rollback".
    pub stale_reason: Option<Arc<str>>,
    /// Opaque and small: backfill progress and the like, for status pages.
    pub detail: Bytes,
}

/// The staleness fields of an answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Freshness {
    pub lag_ms: u64,
    pub stale_reason: Option<Arc<str>>,
}

#[derive(Clone, Default)]
pub(super) struct ProgressHistory {
    pub report: Option<IndexProgress>,
    /// Kept by version, because a lookup can finish after a newer version has been reported.
    synced_at_unix_ms: BTreeMap<Version, u64>,
}

impl ProgressHistory {
    pub fn record_version(&mut self, version: Version, synced_at_unix_ms: u64) {
        self.synced_at_unix_ms
            .entry(version)
            .or_insert(synced_at_unix_ms);
        if self.synced_at_unix_ms.len() > RETAINED_VERSION_COUNT {
            self.synced_at_unix_ms.pop_first();
        }
    }

    pub fn record_report(&mut self, report: &IndexProgress) {
        if let Some(version) = report.version {
            // The last report wins, not the highest time, so a corrected clock takes effect.
            self.synced_at_unix_ms.remove(&version);
            self.record_version(version, report.synced_at_unix_ms);
        }
        self.report = Some(report.clone());
    }

    pub fn get_freshness(&self, version: Version, now_unix_ms: u64) -> Freshness {
        let newest = self.synced_at_unix_ms.range(..=version).next_back();
        Freshness {
            lag_ms: now_unix_ms.saturating_sub(newest.map_or(0, |(_, time)| *time)),
            stale_reason: self
                .report
                .as_ref()
                .and_then(|report| report.stale_reason.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_about_a_newer_version_does_not_reduce_the_lag_of_an_older_one() {
        let mut history = ProgressHistory::default();
        history.record_version(5, 1_000);
        history.record_report(&IndexProgress {
            version: Some(7),
            synced_at_unix_ms: 9_000,
            ..IndexProgress::default()
        });
        history.record_version(7, 4_000);
        let lags = [5, 7, 8].map(|version| history.get_freshness(version, 10_000).lag_ms);
        assert_eq!(lags, [9_000, 1_000, 1_000]);
    }
}
