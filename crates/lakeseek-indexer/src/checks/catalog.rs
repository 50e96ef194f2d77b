//! Reads the catalog while an index is held, so that a node can start without a leader or a peer.

use std::time::Duration;

use lakeseek_cluster::{BootTime, HeadWatcher};
use lakeseek_metadata::{ListedVersions, VersionManifest};
use lakeseek_runtime::RetryPolicy;
use lakeseek_table::TableState;
use tokio::time::{sleep, timeout};

use crate::IndexHandle;
use crate::rollback::find_logged_rollback;

/// Bounds one read, and the wait for a version that reflects it.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);

/// A read counts only if this node's source is the index's: a copy of the table, or another reference, may be
/// as old as a backup.
pub async fn run_catalog_checks(head: HeadWatcher, index: IndexHandle) {
    let (mut holds, mut heads) = (head.subscribe_hold(), head.subscribe());
    let mut failure_count = 0;
    // A read counts only if it begins after the first head has arrived.
    while holds.wait_for(|is_held| *is_held).await.is_ok()
        && heads
            .wait_for(|head| head.is_some_and(|head| head.active.is_some()))
            .await
            .is_ok()
    {
        let attempt = async {
            if failure_count == 0 {
                sleep(head.get_check_delay()).await;
            }
            let _ = timeout(ATTEMPT_TIMEOUT, check_catalog(&head, &index)).await;
            sleep(RetryPolicy::BACKGROUND.get_delay(failure_count + 1)).await;
        };
        failure_count = tokio::select! {
            biased;
            _ = holds.wait_for(|is_held| !is_held) => 0,
            () = attempt => failure_count + 1,
        };
    }
}

async fn check_catalog(head: &HeadWatcher, index: &IndexHandle) {
    let started_at = BootTime::now();
    let table = match index.source.table_source.load().await {
        Ok(table) => table,
        Err(error) => return tracing::debug!(%error, "cannot compare the head with the catalog"),
    };
    let is_current = |listed: &ListedVersions| {
        listed
            .active
            .as_ref()
            .is_some_and(|active| reflects_table(&active.manifest, &table))
    };
    let mut listed = index.versions.subscribe();
    let active = (listed.wait_for(is_current).await.ok()).and_then(|listed| listed.active.clone());
    if let Some(active) = active
        && index.source.check_version(&active.manifest).await.is_ok()
        && index.source.check_loaded_table().is_ok()
        // A backup also matches a table that was rolled back to it. The leader then decides.
        && find_logged_rollback(&table, Some(&(&*active.manifest).into())).is_none()
    {
        head.record_catalog_read(active.manifest.version, started_at);
    }
}

fn reflects_table(manifest: &VersionManifest, table: &TableState) -> bool {
    manifest.table_uuid == table.table_uuid
        && manifest.snapshot == table.snapshot.as_ref().map(Into::into)
        && manifest.schema == table.schema
}
