//! The small mutable objects of the index store, and their encoding.
//!
//! An object is one line of JSON, `{"format":1,"record":...}`, followed by a line with that line's
//! CRC-32 in hexadecimal. An unknown format is an error, never corruption, so that an old binary
//! does not replace the objects of a newer one.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use lakeseek_storage::{ETag, PutCondition, PutOutcome, Storage, join_url};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use crate::ClusterError;

const FORMAT_VERSION: u32 = 1;
const CORRUPTION_REREAD_COUNT: u32 = 5;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// A linearizable store. Paths are relative to the root of the index store.
#[async_trait]
pub trait Store: Send + Sync {
    /// Returns the object and its ETag. The read must not share an earlier request.
    async fn read(&self, path: &str) -> Result<Option<(Bytes, ETag)>, String>;

    /// Writes if the object has the ETag `expected`, or is absent when that is `None`. Returns
    /// the new ETag, or `None` on a conflict. After an error,
    /// the write may have happened or may still happen.
    async fn write_if(
        &self,
        path: &str,
        bytes: Bytes,
        expected: Option<ETag>,
    ) -> Result<Option<ETag>, String>;
}

pub(crate) struct IndexStore {
    pub storage: Storage,
    pub root_url: String,
}

#[async_trait]
impl Store for IndexStore {
    async fn read(&self, path: &str) -> Result<Option<(Bytes, ETag)>, String> {
        let result = self
            .storage
            .get_tagged(&join_url(&self.root_url, path))
            .await;
        result.map_err(|error| error.to_string())
    }

    async fn write_if(
        &self,
        path: &str,
        bytes: Bytes,
        expected: Option<ETag>,
    ) -> Result<Option<ETag>, String> {
        let precondition = expected.map_or(PutCondition::Absent, PutCondition::Matches);
        match self
            .storage
            .put_if(&join_url(&self.root_url, path), bytes, precondition)
            .await
        {
            Ok(PutOutcome::Written(etag)) => Ok(Some(etag)),
            Ok(PutOutcome::Conflict) => Ok(None),
            Err(error) => Err(error.to_string()),
        }
    }
}

/// The result of reading a record.
pub(crate) enum Stored<T> {
    Missing,
    Corrupt(Bytes, ETag),
    Valid(T, ETag),
}

impl<T> Stored<T> {
    pub fn into_parts(self) -> (Option<T>, Option<ETag>) {
        match self {
            Self::Missing => (None, None),
            Self::Corrupt(_, etag) => (None, Some(etag)),
            Self::Valid(record, etag) => (Some(record), Some(etag)),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format: u32,
    record: T,
}

impl dyn Store {
    pub(crate) async fn read_record<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<Stored<T>, ClusterError> {
        let Some((bytes, etag)) = run_request(path, self.read(path)).await? else {
            return Ok(Stored::Missing);
        };
        match decode_record(&bytes).map_err(|cause| ClusterError::from_store(path, cause))? {
            Some(record) => Ok(Stored::Valid(record, etag)),
            None => Ok(Stored::Corrupt(bytes, etag)),
        }
    }

    /// Reads a record that the caller replaces if it is missing or corrupt. Corruption counts only
    /// if repeated reads return the same bytes; otherwise it happened in transit.
    pub(crate) async fn read_verified_record<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<(Option<T>, Option<ETag>), ClusterError> {
        let (bytes, etag) = match self.read_record(path).await? {
            Stored::Corrupt(bytes, etag) => (bytes, etag),
            stored => return Ok(stored.into_parts()),
        };
        for attempt in 0..CORRUPTION_REREAD_COUNT {
            tokio::time::sleep(Duration::from_millis(50 << attempt)).await;
            match self.read_record(path).await? {
                Stored::Corrupt(reread, _) if reread == bytes => {}
                Stored::Corrupt(..) => {
                    return Err(ClusterError::from_store(
                        path,
                        "the checksum does not match",
                    ));
                }
                stored => return Ok(stored.into_parts()),
            }
        }
        Ok((None, Some(etag)))
    }

    /// Returns the new ETag, or `None` if the precondition failed.
    pub(crate) async fn write_record<T: Serialize + Sync>(
        &self,
        path: &str,
        record: &T,
        expected: Option<ETag>,
    ) -> Result<Option<ETag>, ClusterError> {
        run_request(path, self.write_if(path, encode_record(record), expected)).await
    }
}

async fn run_request<T>(
    path: &str,
    request: impl Future<Output = Result<T, String>>,
) -> Result<T, ClusterError> {
    tokio::time::timeout(REQUEST_TIMEOUT, request)
        .await
        .unwrap_or_else(|_| Err(format!("no reply within {REQUEST_TIMEOUT:?}")))
        .map_err(|cause| ClusterError::from_store(path, cause))
}

fn format_trailer(body: &[u8]) -> String {
    format!("\n{:08x}\n", crc32fast::hash(body))
}

fn encode_record<T: Serialize>(record: &T) -> Bytes {
    let envelope = Envelope {
        format: FORMAT_VERSION,
        record,
    };
    let body = serde_json::to_string(&envelope).expect("records have only string map keys");
    let trailer = format_trailer(body.as_bytes());
    (body + &trailer).into()
}

/// Returns `None` if the checksum does not match.
fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<T>, String> {
    let (body, trailer) = bytes.split_at(bytes.len().saturating_sub(format_trailer(&[]).len()));
    if trailer != format_trailer(body).as_bytes() {
        return Ok(None);
    }
    let header: Envelope<IgnoredAny> =
        serde_json::from_slice(body).map_err(|error| error.to_string())?;
    if header.format != FORMAT_VERSION {
        return Err(format!(
            "format {} is not supported; this build reads format {FORMAT_VERSION}",
            header.format
        ));
    }
    let envelope: Envelope<T> = serde_json::from_slice(body).map_err(|error| error.to_string())?;
    Ok(Some(envelope.record))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_truncation_and_bit_flip_is_corruption() {
        let bytes = encode_record(&1234_u32);
        assert_eq!(decode_record(&bytes), Ok(Some(1234_u32)));
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode_record::<u32>(&flipped), Ok(None));
            assert_eq!(decode_record::<u32>(&bytes[..bit / 8]), Ok(None));
        }
    }

    #[test]
    fn newer_format_is_an_error_and_not_corruption() {
        let body = r#"{"format":2,"record":1}"#;
        let text = format!("{body}{}", format_trailer(body.as_bytes()));
        assert!(
            decode_record::<u32>(text.as_bytes())
                .unwrap_err()
                .contains("format 2")
        );
    }
}
