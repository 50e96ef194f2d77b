//! Reads and writes objects that use the metadata envelope.

use std::collections::HashSet;
use std::error::Error;

use lakeseek_runtime::RetryPolicy;
use lakeseek_storage::{PutCondition, PutOutcome, Storage, StorageError};
use lakeseek_types::FormatError;
use xxhash_rust::xxh3::xxh3_128;

use crate::{StoredFormat, VersionError};

/// Reads and verifies the object at `url`. `Corrupt` means that it is corrupt in the store: several
/// reads returned the same bytes. Callers replace such an object.
pub async fn read_object<T: StoredFormat>(storage: &Storage, url: &str) -> Result<T, VersionError> {
    let (mut hashes, mut last_error) = (HashSet::new(), None);
    for delay in RetryPolicy::CORRUPT_READ.list_attempt_delays() {
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let bytes = storage.get(url).await?;
        match T::decode(url, &bytes) {
            Err(error @ FormatError::Corrupt { .. }) => last_error = Some(error),
            result => return Ok(result?),
        }
        hashes.insert(xxh3_128(&bytes));
    }
    // A fault can also change the same offset of every reply, or cut it there.
    let size = storage.get_size(url).await?;
    let first_half = storage.get_range(url, 0..size / 2).await?;
    let bytes = [first_half, storage.get_range(url, size / 2..size).await?].concat();
    hashes.insert(xxh3_128(&bytes));
    match last_error {
        Some(error) if hashes.len() == 1 => Err(error.into()),
        _ => T::decode(url, &bytes).map_err(|_| {
            let cause =
                Box::<dyn Error + Send + Sync>::from("its replies are corrupted in transit");
            let (url, cause) = (url.into(), cause.into());
            StorageError::Unavailable { url, cause }.into()
        }),
    }
}

/// Like [`read_object`], but returns `None` if the object is missing or corrupt.
pub async fn read_intact_object<T: StoredFormat>(
    storage: &Storage,
    url: &str,
) -> Result<Option<T>, VersionError> {
    match read_object(storage, url).await {
        Err(error) if error.get_damaged_url().is_some() => Ok(None),
        result => result.map(Some),
    }
}

pub async fn write_object<T: StoredFormat>(
    storage: &Storage,
    url: &str,
    value: &T,
) -> Result<(), VersionError> {
    Ok(storage.put(url, value.encode()).await?)
}

/// Applies `change` to the object at `url` by a conditional write, and returns the new content with
/// the last result of `change`. A missing or corrupt object is `None`, which is never written.
pub(crate) async fn update_object<T: StoredFormat + Clone + PartialEq, Output>(
    storage: &Storage,
    url: &str,
    mut change: impl FnMut(&mut Option<T>) -> Output,
) -> Result<(Option<T>, Output), VersionError> {
    for delay in RetryPolicy::CONFLICT.list_attempt_delays() {
        tokio::time::sleep(delay).await;
        let (stored, condition) = match storage.get_tagged(url).await? {
            None => (None, PutCondition::Absent),
            Some((bytes, etag)) => {
                let stored = match T::decode(url, &bytes) {
                    // The reply may have been damaged in transit.
                    Err(FormatError::Corrupt { .. }) => read_intact_object(storage, url).await?,
                    result => Some(result?),
                };
                (stored, PutCondition::Matches(etag))
            }
        };
        let mut value = stored.clone();
        let output = change(&mut value);
        let Some(changed) = value.as_ref().filter(|_| value != stored) else {
            return Ok((value, output));
        };
        if storage.put_if(url, changed.encode(), condition).await? != PutOutcome::Conflict {
            return Ok((value, output));
        }
    }
    Err(VersionError::WriteConflict { url: url.into() })
}
