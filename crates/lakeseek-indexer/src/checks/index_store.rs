//! Checks that the index store is writable and enforces conditional writes.
//!
//! Some S3-compatible stores accept `If-Match` and `If-None-Match` and ignore them. Two leaders
//! could then overwrite each other's versions, so the check makes writes that must fail.

use std::time::Duration;

use anyhow::anyhow;
use lakeseek_metadata::permissions::restrict_index_store;
use lakeseek_storage::{PutCondition, PutOutcome, RejectionKind, Storage, StorageError, join_url};
use tokio::time::timeout;

use super::{CheckError, retry_check};

const RETENTION_TIMEOUT: Duration = Duration::from_secs(3);
const REQUIREMENT: &str = "index_store needs a store that enforces conditional writes";

/// Writes and deletes one small object below `index_store_url`, and makes a local store private.
pub async fn check_index_store(storage: &Storage, index_store_url: &str) -> Result<(), CheckError> {
    restrict_index_store(storage.config(), index_store_url).map_err(CheckError::Misconfigured)?;
    retry_check(|| check_conditional_writes(storage, index_store_url)).await
}

async fn check_conditional_writes(
    storage: &Storage,
    index_store_url: &str,
) -> Result<(), CheckError> {
    // The outcome of a failed write is unknown, so each attempt has its own object.
    let name = format!("cluster/checks/{:032x}", lakeseek_runtime::random::<u128>());
    let url = join_url(index_store_url, &name);
    let ignored_header = find_ignored_header(storage, &url).await?;
    if let Ok(Ok(Some(setting))) = timeout(RETENTION_TIMEOUT, storage.read_retention(&url)).await {
        tracing::warn!(
            "the bucket of index_store has {setting}, so it keeps deleted index data and a copy of \
             cluster/leader for every second; see \"Deleted objects\" in docs/operating/storage.md"
        );
    }
    if let Err(error) = storage.delete(&url).await {
        tracing::warn!(%error, "cannot delete from the index store; garbage collection needs to");
    }
    ignored_header.map_or(Ok(()), |header| {
        Err(CheckError::Misconfigured(anyhow!(
            "the store of {index_store_url} ignores {header}; {REQUIREMENT}"
        )))
    })
}

async fn find_ignored_header(
    storage: &Storage,
    url: &str,
) -> Result<Option<&'static str>, CheckError> {
    let write_object = |content: &'static str, condition| async move {
        match storage.put_if(url, content.into(), condition).await {
            Ok(PutOutcome::Written(etag)) => Ok(Some(etag)),
            Ok(PutOutcome::Conflict) => Ok(None),
            Err(error) => Err(classify_error(error)),
        }
    };
    let build_refusal = |header| {
        CheckError::Unreachable(anyhow!(
            "the store refused a write of {url} whose {header} condition was true; {REQUIREMENT}"
        ))
    };
    let etag = write_object("1", PutCondition::Absent).await?;
    let first_version = PutCondition::Matches(etag.ok_or_else(|| build_refusal("If-None-Match"))?);
    write_object("2", first_version.clone())
        .await?
        .ok_or_else(|| build_refusal("If-Match"))?;
    let (overwritten, recreated) = tokio::try_join!(
        write_object("3", first_version),
        write_object("4", PutCondition::Absent)
    )?;
    Ok(recreated
        .map(|_| "If-None-Match")
        .or(overwritten.map(|_| "If-Match")))
}

fn classify_error(error: StorageError) -> CheckError {
    let hint = match &error {
        StorageError::NotFound { .. }
        | StorageError::Rejected {
            kind: RejectionKind::MissingBucket,
            ..
        } => "the bucket of index_store does not exist",
        StorageError::Rejected {
            kind: RejectionKind::Denied,
            ..
        } => "the store refuses the credentials, or they may not write below index_store",
        StorageError::InvalidUrl { .. } | StorageError::InvalidConfig { .. } => {
            "check index_store and [storage]"
        }
        StorageError::Rejected {
            kind: RejectionKind::Unsupported,
            ..
        } => REQUIREMENT,
        _ => {
            let hint = "check storage.endpoint, storage.region and the credentials";
            return CheckError::Unreachable(anyhow!(error).context(hint));
        }
    };
    CheckError::Misconfigured(anyhow!(error).context(hint))
}
