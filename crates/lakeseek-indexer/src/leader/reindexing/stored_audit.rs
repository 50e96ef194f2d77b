//! Shares the progress of the audit of a generation between nodes, and keeps it across restarts.
//!
//! Each node adds its progress to one object. That holds only verdicts that stay true, so a write
//! needs no condition: one that is lost, or a lost object, costs only reads.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use lakeseek_metadata::{FileIdSet, StoredFormat, VersionState, read_intact_object, write_object};
use lakeseek_source::{AuditProgress, FileTracker};
use lakeseek_storage::Storage;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

const MIN_EXCHANGE_INTERVAL: Duration = Duration::from_secs(2);
/// A longer interval is this multiple of the last exchange's duration.
const EXCHANGE_INTERVAL_FACTOR: u32 = 10;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);

/// An [`AuditProgress`], and what its verdicts depend on.
#[derive(Serialize, Deserialize)]
struct StoredAudit {
    schema_fingerprint: u64,
    /// See `AuditProgress::retain_manifests`.
    manifest_digests: Vec<u64>,
    checked_files: BTreeMap<i32, FileIdSet>,
    checked_deletes: BTreeSet<u64>,
}

impl StoredFormat for StoredAudit {
    const MAGIC: [u8; 4] = *b"LSAU";
    const FORMAT_VERSION: u8 = 1;
}

/// `progress` belongs to `state`, whose files `tracker` has.
pub(super) struct AuditStore<'a> {
    pub storage: &'a Storage,
    pub state: &'a VersionState,
    pub tracker: &'a FileTracker,
    pub progress: &'a Mutex<AuditProgress>,
}

impl AuditStore<'_> {
    pub async fn exchange_periodically(&self) -> Infallible {
        let mut interval = MIN_EXCHANGE_INTERVAL;
        loop {
            sleep(interval).await;
            let started_at = Instant::now();
            self.exchange_progress().await;
            interval = MIN_EXCHANGE_INTERVAL.max(EXCHANGE_INTERVAL_FACTOR * started_at.elapsed());
        }
    }

    /// Adds the stored progress to `progress`, and stores the result if it has more.
    pub async fn exchange_progress(&self) {
        let result = timeout(EXCHANGE_TIMEOUT, self.merge_and_store()).await;
        if let Err(error) = result.unwrap_or_else(|error| Err(error.into())) {
            let index = self.state.paths.find_index_name();
            tracing::debug!(index, %error, "cannot share the progress of the audit with other nodes");
        }
    }

    async fn merge_and_store(&self) -> anyhow::Result<()> {
        let (url, schema_fingerprint) = (
            self.state.paths.audit_progress_url(),
            self.state.schema_fingerprint,
        );
        let object = read_intact_object::<StoredAudit>(self.storage, &url).await?;
        let mut stored = AuditProgress::default();
        if let Some(object) = object.filter(|it| it.schema_fingerprint == schema_fingerprint) {
            let files = object.checked_files.into_iter();
            stored.checked_files = files.map(|(field_id, ids)| (field_id, ids.0)).collect();
            stored.checked_deletes = object.checked_deletes;
            stored.retain_manifests(self.tracker, &object.manifest_digests);
        }
        self.progress.lock().merge_progress(&stored);
        let (mut merged, manifest_digests) = (
            self.progress.lock().clone(),
            self.tracker.list_manifest_digests(),
        );
        merged.retain_manifests(self.tracker, &manifest_digests);
        if merged == stored {
            return Ok(());
        }
        let files = merged.checked_files.into_iter();
        let object = StoredAudit {
            schema_fingerprint,
            manifest_digests,
            checked_files: files
                .map(|(field_id, ids)| (field_id, FileIdSet(ids)))
                .collect(),
            checked_deletes: merged.checked_deletes,
        };
        Ok(write_object(self.storage, &url, &object).await?)
    }
}
