//! An answer whose headers are parsed and whose rows are not.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamDecoder;
use arrow::record_batch::RecordBatch;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use http::header::RETRY_AFTER;
use http::{HeaderMap, Response};
use lakeseek_types::wire::{ErrorResponse, SnapshotInfo, headers};
use serde::de::DeserializeOwned;

use crate::attempts::NodeResponse;
use crate::{ClientError, Result};

/// The encoding of rows in a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Arrow,
    Json,
}

/// A complete answer with an undecoded body.
#[derive(Clone, Debug)]
pub struct RawResponse {
    pub snapshot: SnapshotInfo,
    pub row_count: u64,
    pub next_cursor: Option<String>,
    /// The base URL that answered.
    pub node_url: Arc<str>,
    pub headers: HeaderMap,
    pub body: Bytes,
    /// Set for a batch lookup, which has one record batch per key.
    pub(crate) key_count: Option<usize>,
}

impl RawResponse {
    pub(crate) fn parse(NodeResponse { node_url, response }: NodeResponse) -> Result<Self> {
        let (parts, body) = response.into_parts();
        let map = parts.headers;
        let snapshot = SnapshotInfo {
            snapshot_id: parse_header(&map, headers::SNAPSHOT_ID)?,
            snapshot_timestamp: parse_header(&map, headers::SNAPSHOT_TIMESTAMP_MS)?
                .and_then(DateTime::from_timestamp_millis),
            // Nodes of an earlier release do not send this header.
            schema_id: parse_header(&map, headers::SCHEMA_ID)?.unwrap_or_default(),
            version: require_header(&map, headers::VERSION)?,
            stale: require_header(&map, headers::STALE)?,
            stale_reason: parse_header(&map, headers::STALE_REASON)?,
            lag_ms: require_header(&map, headers::LAG_MS)?,
            joined_snapshots: (map.get(headers::JOINED_SNAPSHOTS))
                .map_or(Ok(Vec::new()), |value| decode_json(value.as_bytes()))?,
        };
        Ok(Self {
            snapshot,
            row_count: require_header(&map, headers::ROW_COUNT)?,
            next_cursor: parse_header(&map, headers::NEXT_CURSOR)?,
            node_url,
            headers: map,
            body,
            key_count: None,
        })
    }

    /// Decodes a [`Format::Arrow`] body, without copying aligned buffers.
    pub fn decode_arrow(&self) -> Result<(SchemaRef, Vec<RecordBatch>)> {
        let mut decoder = StreamDecoder::new();
        let mut buffer = Buffer::from(self.body.clone());
        let mut batches = Vec::new();
        while !buffer.is_empty() {
            batches.extend(
                decoder
                    .decode(&mut buffer)
                    .map_err(ClientError::invalid_response)?,
            );
        }
        decoder.finish().map_err(ClientError::invalid_response)?;
        if let Some(key_count) = self.key_count.filter(|count| *count != batches.len()) {
            return Err(ClientError::invalid_response(format!(
                "expected {key_count} record batches, found {}",
                batches.len()
            )));
        }
        let row_count: u64 = batches.iter().map(|batch| batch.num_rows() as u64).sum();
        match decoder.schema() {
            Some(schema) if row_count == self.row_count => Ok((schema, batches)),
            _ => Err(ClientError::invalid_response(format!(
                "expected an Arrow schema and {} rows, found {row_count} rows",
                self.row_count
            ))),
        }
    }

    /// Decodes a [`Format::Json`] body.
    pub fn decode_json<T: DeserializeOwned>(&self) -> Result<T> {
        decode_json(&self.body)
    }
}

pub(crate) fn decode_json<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(ClientError::invalid_response)
}

pub(crate) fn parse_refusal(url: &str, response: &Response<Bytes>) -> ClientError {
    let status = response.status();
    let (code, message) = match serde_json::from_slice(response.body()) {
        Ok(ErrorResponse { error }) => (error.code, error.message),
        // A proxy's error page.
        Err(_) => ("http_error".into(), format!("{url} answered {status}")),
    };
    ClientError::Refused {
        status: status.as_u16(),
        code,
        message,
    }
}

/// Accepts seconds or a date. Returns `None` for a header that is absent or malformed.
pub(crate) fn parse_retry_after(map: &HeaderMap) -> Option<Duration> {
    let text = map.get(RETRY_AFTER)?.to_str().ok()?;
    text.parse().map(Duration::from_secs).ok().or_else(|| {
        let time = DateTime::parse_from_rfc2822(text).ok()?;
        Some((time.to_utc() - Utc::now()).to_std().unwrap_or_default())
    })
}

pub(crate) fn parse_header<T: FromStr>(map: &HeaderMap, name: &str) -> Result<Option<T>> {
    map.get(name)
        .map(|value| {
            value
                .to_str()
                .ok()
                .and_then(|text| text.parse().ok())
                .ok_or_else(|| {
                    ClientError::invalid_response(format!("header {name} has the value {value:?}"))
                })
        })
        .transpose()
}

pub(crate) fn require_header<T: FromStr>(map: &HeaderMap, name: &str) -> Result<T> {
    parse_header(map, name)?
        .ok_or_else(|| ClientError::invalid_response(format!("header {name} is missing")))
}
