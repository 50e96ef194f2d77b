//! The stored records of a job: JSON objects that start with `"format_version": "1"`.

use bytes::Bytes;
use chrono::{DateTime, Utc};
use lakeseek_storage::{ETag, Storage};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::{LayoutError, Result};

#[derive(Serialize, Deserialize)]
#[serde(tag = "format_version")]
enum Versioned<T> {
    #[serde(rename = "1")]
    V1(T),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Lease {
    pub table_uuid: uuid::Uuid,
    pub branch: String,
    /// No earlier snapshot can use the job's files.
    pub start_sequence_number: i64,
    pub expires_at: DateTime<Utc>,
    pub is_revoked: bool,
    pub last_attempt: Option<CommitAttempt>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct CommitAttempt {
    pub parent_snapshot_id: Option<i64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Intent {
    pub paths: Vec<String>,
}

pub(super) fn encode_record(record: &impl Serialize) -> Bytes {
    serde_json::to_vec(&Versioned::V1(record))
        .expect("records are structs with string keys")
        .into()
}

pub(super) async fn read_record<T: DeserializeOwned>(
    storage: &Storage,
    url: &str,
) -> Result<Option<(T, ETag)>> {
    let Some((bytes, etag)) = storage.get_tagged(url).await? else {
        return Ok(None);
    };
    match serde_json::from_slice(&bytes) {
        Ok(Versioned::V1(record)) => Ok(Some((record, etag))),
        Err(source) => Err(LayoutError::InvalidJobRecord {
            url: url.to_owned(),
            source,
        }),
    }
}
