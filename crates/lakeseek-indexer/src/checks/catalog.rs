//! Reads the catalog while an index is held, so that a node can start without a leader or a peer.

use std::time::Duration;

use lakeseek_cluster::{BootTime, HeadWatcher};
use lakeseek_metadata::VersionManifest;
use lakeseek_runtime::RetryPolicy;
use lakeseek_source::TableState;
use tokio::time::{sleep, timeout};

use crate::{IndexHandle, IndexLedger};

/// Bounds one read, and the wait for a version that reflects it.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
const PUBLICATION_POLL_INTERVAL: Duration = Duration::from_millis(250);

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
            if let Ok(Err(error)) = timeout(ATTEMPT_TIMEOUT, check_catalog(&head, &index)).await {
                tracing::debug!(%error, "cannot compare the head with the catalog");
            }
            sleep(RetryPolicy::BACKGROUND.get_delay(failure_count + 1)).await;
        };
        failure_count = tokio::select! {
            biased;
            _ = holds.wait_for(|is_held| !is_held) => 0,
            () = attempt => failure_count + 1,
        };
    }
}

async fn check_catalog(head: &HeadWatcher, index: &IndexHandle) -> anyhow::Result<()> {
    let started_at = BootTime::now();
    let first = index.source.table_source.load().await?;
    let started_at = started_at.saturating_sub(index.source.table_source.get_proof_age());
    let mut listed = index.versions.subscribe();
    listed.mark_changed();
    let (manifest, table) = loop {
        listed.changed().await?;
        let Some(active) = listed.borrow_and_update().active.clone() else {
            continue;
        };
        let manifest = active.manifest.clone();
        if reflects_table(&manifest, &first) {
            break (manifest, first);
        }
        index.versions.request_poll();
        // Under frequent commits, the leader skips most snapshots.
        if let Some(snapshot) = manifest.snapshot
            && manifest.table_uuid == first.table_uuid
            && !first.has_ancestor(snapshot.id)
            && first
                .snapshot_log
                .iter()
                .all(|entry| entry.snapshot_id != snapshot.id)
        {
            let second = index.source.table_source.load().await?;
            if is_committed_between(snapshot.id, &first, &second) {
                break (manifest, second);
            }
        }
    };
    index.source.check_version(&manifest).await?;
    index.source.check_loaded_table()?;
    // A backup also matches a table that was rolled back to it.
    let (versions, source) = (&index.versions, &*index.source.table_source);
    let (storage, index_store) = (&versions.storage, &versions.index_store_url);
    let ledger = IndexLedger::new(storage, index_store, &index.definition, &index.config);
    // A leader would turn these into a hold before it advances the ledger.
    let vetoes = Box::pin(index.collect_vetoes(head, &ledger)).await?;
    let is_vetoed = |veto| manifest.ledger.is_some_and(|it| it.is_behind(veto));
    if vetoes.iter().any(is_vetoed) || !Box::pin(ledger.is_table_passed(&table, source)).await? {
        return Ok(());
    }
    while index.needs_new_version(head, manifest.version).await {
        versions.request_poll();
        sleep(PUBLICATION_POLL_INTERVAL).await;
    }
    head.record_catalog_read(manifest.version, started_at);
    Ok(())
}

/// Returns whether the history of `second` has `snapshot_id`, and the snapshot of `first` before it.
fn is_committed_between(snapshot_id: i64, first: &TableState, second: &TableState) -> bool {
    let first_id = first.snapshot.as_ref().map(|commit| commit.snapshot_id);
    second
        .iter_history()
        .skip_while(|commit| commit.snapshot_id != snapshot_id)
        .any(|commit| commit.parent_snapshot_id == first_id)
}

fn reflects_table(manifest: &VersionManifest, table: &TableState) -> bool {
    manifest.table_uuid == table.table_uuid
        && manifest.snapshot == table.snapshot.as_ref().map(Into::into)
        && manifest.schema == table.schema
}
