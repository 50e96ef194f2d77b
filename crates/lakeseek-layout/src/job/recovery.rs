//! Deletes the files that a job wrote and can no longer commit.

use std::collections::{BTreeMap, HashSet};

use chrono::{TimeDelta, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_storage::Storage;
use lakeseek_table::commit::TableWriter;

use super::records::{Intent, Lease, read_record};
use super::{CONCURRENT_REQUESTS, LEASE_NAME, delete_objects, get_jobs_directory, update_lease};
use crate::error::Result;

/// Some stores accept `If-Match` on an absent object, so a revoked lease is kept for this long.
const REVOKED_LEASE_RETENTION: TimeDelta = TimeDelta::days(7);

/// Revokes the jobs whose lease has expired, and deletes their uncommitted files.
pub(crate) async fn recover_expired_jobs(table: &mut TableWriter) {
    let recovery = async {
        for (directory, intent_urls) in
            list_intents(table.storage(), &get_jobs_directory(table)).await?
        {
            recover_job(table, &directory, intent_urls).await?;
        }
        Result::<()>::Ok(())
    };
    if let Err(error) = recovery.await {
        tracing::warn!(%error, "cannot delete the files of an interrupted run");
    }
}

async fn recover_job(
    table: &mut TableWriter,
    directory: &str,
    intent_urls: Vec<String>,
) -> Result<()> {
    let lease_url = format!("{directory}/{LEASE_NAME}");
    let (now, table_uuid) = (Utc::now(), table.metadata().uuid());
    let revoke_if_expired = |lease: &mut Lease| {
        lease.is_revoked = lease.table_uuid == table_uuid && lease.expires_at <= now
    };
    let lease = update_lease(table.storage(), &lease_url, revoke_if_expired).await?;
    let Some(lease) = lease.filter(|lease| lease.is_revoked && lease.table_uuid == table_uuid)
    else {
        return Ok(());
    };
    if delete_orphans(table, &lease, intent_urls, HashSet::new()).await?
        && now - lease.expires_at > REVOKED_LEASE_RETENTION
    {
        table.storage().delete(&lease_url).await?;
    }
    Ok(())
}

/// Ends a job of this process, which will make no further commit attempt. `paths` are its
/// uncommitted uploads.
pub(super) async fn close_own_job(
    table: &mut TableWriter,
    directory: &str,
    paths: HashSet<String>,
) -> Result<()> {
    let lease_url = format!("{directory}/{LEASE_NAME}");
    let intent_urls: Vec<_> = list_intents(table.storage(), directory)
        .await?
        .into_values()
        .flatten()
        .collect();
    if !(intent_urls.is_empty() && paths.is_empty())
        && let Some(lease) =
            update_lease(table.storage(), &lease_url, |lease| lease.is_revoked = true).await?
        && !delete_orphans(table, &lease, intent_urls, paths).await?
    {
        return Ok(());
    }
    Ok(table.storage().delete(&lease_url).await?)
}

/// Returns the URLs of the intents below `directory`, by job directory.
async fn list_intents(storage: &Storage, directory: &str) -> Result<BTreeMap<String, Vec<String>>> {
    let mut jobs = BTreeMap::<_, Vec<_>>::new();
    for object in storage.list(directory).await? {
        if let Some((job_directory, name)) = object.url.rsplit_once('/') {
            let intent_urls = jobs.entry(job_directory.to_owned()).or_default();
            intent_urls.extend(
                u128::from_str_radix(name, 16)
                    .is_ok()
                    .then(|| object.url.clone()),
            );
        }
    }
    Ok(jobs)
}

/// Deletes the unreferenced files of a revoked job, and then its intents. Returns false, and
/// deletes nothing, while it is unknown whether the job committed them.
async fn delete_orphans(
    table: &mut TableWriter,
    lease: &Lease,
    intent_urls: Vec<String>,
    mut paths: HashSet<String>,
) -> Result<bool> {
    if intent_urls.is_empty() && paths.is_empty() {
        return Ok(true);
    }
    table.refresh().await?;
    if let Some(attempt) = lease.last_attempt {
        let head_id = table
            .get_branch_head(&lease.branch)
            .map(|snapshot| snapshot.snapshot_id());
        // Without garbage collection, another table may use files that this one has dropped.
        if attempt.parent_snapshot_id == head_id || !table.is_gc_enabled() {
            return Ok(false);
        }
    }
    let storage = table.storage();
    let reads = stream::iter(intent_urls.clone())
        .map(|url| async move { read_record::<Intent>(storage, &url).await });
    let intents: Vec<_> = reads
        .buffer_unordered(CONCURRENT_REQUESTS)
        .try_collect()
        .await?;
    paths.extend(
        intents
            .into_iter()
            .flatten()
            .flat_map(|(intent, _)| intent.paths),
    );
    table
        .retain_unreachable_paths(&mut paths, lease.start_sequence_number)
        .await?;
    let path_count = paths.len();
    delete_objects(storage, paths.into_iter().collect()).await?;
    delete_objects(storage, intent_urls).await?;
    tracing::info!(path_count, "deleted uncommitted files");
    Ok(true)
}
