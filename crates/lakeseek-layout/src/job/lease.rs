//! Writes a job's lease, and checks that the table's store can support one.

use lakeseek_runtime::RetryPolicy;
use lakeseek_storage::{PutCondition, PutOutcome, RejectionKind, Storage, StorageError};
use lakeseek_types::StoredFormat;

use super::records::{JobLease, read_record};
use crate::error::{LayoutError, Result};

/// Applies `update` atomically unless the lease is absent or revoked, and returns the stored lease.
pub(super) async fn update_lease(
    storage: &Storage,
    url: &str,
    update: impl Fn(&mut JobLease),
) -> Result<Option<JobLease>> {
    let mut failure_delays = RetryPolicy::TRANSIENT.list_delays();
    for conflict_delay in RetryPolicy::CONFLICT.list_delays() {
        let Some((stored, etag)) = read_record::<JobLease>(storage, url).await? else {
            return Ok(None);
        };
        let mut lease = stored.clone();
        update(&mut lease);
        if stored.is_revoked || lease == stored {
            return Ok(Some(stored));
        }
        let delay = match storage
            .put_if(url, lease.encode(), PutCondition::Matches(etag))
            .await
        {
            Ok(PutOutcome::Written(_)) => return Ok(Some(lease)),
            Ok(PutOutcome::Conflict) => conflict_delay,
            Err(error) => failure_delays.next().ok_or(error)?,
        };
        tokio::time::sleep(delay).await;
    }
    Err(LayoutError::LeaseConflict {
        url: url.to_owned(),
    })
}

/// Fails unless the store refuses a write of `lease`, which is stored at `url`, under a false
/// condition. Otherwise a paused job could overwrite its revocation, and commit deleted files.
pub(super) async fn check_conditional_writes(
    storage: &Storage,
    url: &str,
    lease: &JobLease,
) -> Result<()> {
    let condition = PutCondition::Matches(storage.build_mismatched_tag(url)?);
    let write = || storage.put_if(url, lease.encode(), condition.clone());
    let is_transient = |error: &_| !is_unsupported(error);
    match RetryPolicy::TRANSIENT.run(write, is_transient).await {
        Ok(PutOutcome::Conflict) => Ok(()),
        Err(error) if error.get_rejection() != Some(RejectionKind::Unsupported) => {
            Err(error.into())
        }
        _ => Err(LayoutError::ConditionsNotEnforced { url: url.into() }),
    }
}

/// Returns whether the store lacks an operation, or never permits it to this process.
pub(super) fn is_unsupported(error: &StorageError) -> bool {
    matches!(
        error.get_rejection(),
        Some(RejectionKind::Denied | RejectionKind::Unsupported)
    )
}
