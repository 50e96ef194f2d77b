//! Records a writer's uncommitted files, so that they can be deleted if it is killed.
//!
//! A job has the directory `DATA_DIRECTORY/_lakeseek-jobs/ID`, with a `lease` that it renews, and one
//! *intent* per upload or commit attempt. An intent lists paths. It is written before them and
//! deleted after their commit.
//!
//! Before each commit attempt, the job stores the attempt's parent snapshot in its lease with a
//! conditional write. Recovery revokes the lease in the same way. After that, only the recorded
//! attempt can still succeed, and only while the branch is at its parent. So a paused job never
//! commits files that were deleted, whatever the clocks say.

mod records;
mod recovery;

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lakeseek_storage::{PutCondition, PutOutcome, Storage};
use lakeseek_table::commit::{
    CommitGuard, CommittedSnapshot, EncodedFile, GuardError, NewFile, SnapshotChange, TableWriter,
};
use tokio_util::task::AbortOnDropHandle;

use crate::error::{LayoutError, Result};
use records::{CommitAttempt, Intent, Lease, encode_record, read_record};
pub(crate) use recovery::recover_expired_jobs;

const LEASE_NAME: &str = "lease";
const RENEWALS_PER_LEASE: u32 = 4;
const CONCURRENT_REQUESTS: usize = 32;

pub(crate) struct Job {
    storage: Storage,
    directory: String,
    lease_duration: Duration,
    /// Serializes this process's writes to the lease.
    lease_lock: tokio::sync::Mutex<()>,
    /// The intents of the attempts of the current commit.
    attempt_intent_urls: parking_lot::Mutex<Vec<String>>,
    /// Uploads that are not committed. Recovery may delete an intent before its upload arrives.
    uploaded_paths: parking_lot::Mutex<HashSet<String>>,
}

/// A job, and the task that renews its lease.
pub(crate) struct RunningJob {
    pub job: Arc<Job>,
    renewal: AbortOnDropHandle<()>,
}

impl RunningJob {
    pub async fn start(table: &TableWriter, lease_duration: Duration) -> Result<Self> {
        let job = Arc::new(Job {
            storage: table.storage().clone(),
            directory: format!("{}/{}", get_jobs_directory(table), uuid::Uuid::new_v4()),
            lease_duration,
            lease_lock: Default::default(),
            attempt_intent_urls: Default::default(),
            uploaded_paths: Default::default(),
        });
        let lease = Lease {
            table_uuid: table.metadata().uuid(),
            branch: table.branch().to_owned(),
            start_sequence_number: table.metadata().last_sequence_number(),
            expires_at: chrono::Utc::now() + lease_duration,
            is_revoked: false,
            last_attempt: None,
        };
        job.storage
            .put(&job.get_lease_url(), encode_record(&lease))
            .await?;
        let renewal = AbortOnDropHandle::new(tokio::spawn(job.clone().renew_periodically()));
        Ok(Self { job, renewal })
    }

    /// Deletes the job's uncommitted files and its records. A later run finishes what fails here.
    pub async fn finish(self, table: &mut TableWriter) {
        let Self { job, renewal } = self;
        let _lock = job.lease_lock.lock().await;
        drop(renewal);
        let paths = std::mem::take(&mut *job.uploaded_paths.lock());
        if let Err(error) = recovery::close_own_job(table, &job.directory, paths).await {
            tracing::warn!(%error, "cannot delete uncommitted files; a later run will delete them");
        }
    }
}

impl Job {
    pub async fn upload_file(&self, path: &str, file: File) -> Result<()> {
        self.record_upload(path).await?;
        Ok(self.storage.upload_open_file(path, file.into()).await?)
    }

    pub async fn upload_encoded_file(&self, path: String, file: EncodedFile) -> Result<NewFile> {
        self.record_upload(&path).await?;
        Ok(file.upload(&self.storage, path).await?)
    }

    /// Commits `change`, whose added files this job has uploaded.
    pub async fn commit(
        &self,
        table: &mut TableWriter,
        change: &SnapshotChange,
    ) -> Result<CommittedSnapshot> {
        let snapshot = table.commit_with_guard(change, Some(self)).await?;
        let mut intent_urls = std::mem::take(&mut *self.attempt_intent_urls.lock());
        for file in &change.added_files {
            self.uploaded_paths.lock().remove(&file.path);
            intent_urls.push(self.get_intent_url(&file.path));
        }
        if let Err(error) = delete_objects(&self.storage, intent_urls).await {
            tracing::warn!(%error, "cannot delete the intents of committed files");
        }
        Ok(snapshot)
    }

    fn get_lease_url(&self) -> String {
        format!("{}/{LEASE_NAME}", self.directory)
    }

    fn get_intent_url(&self, first_path: &str) -> String {
        format!(
            "{}/{:032x}",
            self.directory,
            xxhash_rust::xxh3::xxh3_128(first_path.as_bytes())
        )
    }

    async fn record_upload(&self, path: &str) -> Result<()> {
        self.uploaded_paths.lock().insert(path.to_owned());
        self.write_intent(vec![path.to_owned()]).await.map(drop)
    }

    async fn write_intent(&self, paths: Vec<String>) -> Result<String> {
        let url = self.get_intent_url(paths.first().map_or("", String::as_str));
        self.storage
            .put(&url, encode_record(&Intent { paths }))
            .await?;
        Ok(url)
    }

    async fn renew_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(self.lease_duration / RENEWALS_PER_LEASE).await;
            if let Err(error) = self.renew_lease(None).await {
                tracing::warn!(%error, "cannot renew the job's lease");
            }
        }
    }

    async fn renew_lease(&self, attempt: Option<CommitAttempt>) -> Result<()> {
        let _lock = self.lease_lock.lock().await;
        let url = self.get_lease_url();
        let lease = update_lease(&self.storage, &url, |lease| {
            lease.expires_at = chrono::Utc::now() + self.lease_duration;
            lease.last_attempt = attempt.or(lease.last_attempt);
        });
        match lease.await? {
            Some(lease) if !lease.is_revoked => Ok(()),
            _ => Err(LayoutError::LeaseRevoked { url }),
        }
    }
}

impl CommitGuard for Job {
    fn authorize_attempt<'a>(
        &'a self,
        parent_snapshot_id: Option<i64>,
        paths: &'a [String],
    ) -> BoxFuture<'a, Result<(), GuardError>> {
        async move {
            let attempt = CommitAttempt { parent_snapshot_id };
            let (intent_url, renewal) = tokio::join!(
                self.write_intent(paths.to_vec()),
                self.renew_lease(Some(attempt))
            );
            self.attempt_intent_urls.lock().push(intent_url?);
            Ok(renewal?)
        }
        .boxed()
    }
}

/// Identifies this program in snapshot summaries.
pub(crate) fn build_summary_properties() -> HashMap<String, String> {
    let properties = [
        ("engine-name", "lakeseek"),
        ("engine-version", env!("CARGO_PKG_VERSION")),
    ];
    properties
        .map(|(name, value)| (name.to_owned(), value.to_owned()))
        .into()
}

fn get_jobs_directory(table: &TableWriter) -> String {
    format!("{}/_lakeseek-jobs", table.get_data_directory())
}

/// Applies `update` atomically unless the lease is absent or revoked, and returns the stored lease.
async fn update_lease(
    storage: &Storage,
    url: &str,
    update: impl Fn(&mut Lease),
) -> Result<Option<Lease>> {
    const MAX_FAILED_WRITES: u32 = 5;
    const MAX_WRITES: u32 = 100;
    let mut failed_write_count = 0;
    for _ in 0..MAX_WRITES {
        let Some((stored, etag)) = read_record::<Lease>(storage, url).await? else {
            return Ok(None);
        };
        let mut lease = stored.clone();
        update(&mut lease);
        if stored.is_revoked || lease == stored {
            return Ok(Some(stored));
        }
        match storage
            .put_if(url, encode_record(&lease), PutCondition::Matches(etag))
            .await
        {
            Ok(PutOutcome::Written(_)) => return Ok(Some(lease)),
            Ok(PutOutcome::Conflict) => {}
            Err(error) if failed_write_count == MAX_FAILED_WRITES => return Err(error.into()),
            Err(_) => failed_write_count += 1,
        }
        tokio::time::sleep(Duration::from_millis(50 << failed_write_count)).await;
    }
    Err(LayoutError::LeaseConflict {
        url: url.to_owned(),
    })
}

async fn delete_objects(storage: &Storage, urls: Vec<String>) -> Result<()> {
    let deletions = stream::iter(urls).map(|url| async move { storage.delete(&url).await });
    Ok(deletions
        .buffer_unordered(CONCURRENT_REQUESTS)
        .try_collect()
        .await?)
}
