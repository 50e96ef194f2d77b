//! Refusals, classified by the client's next action.

use std::fmt::Display;
use std::time::Duration;

use arrow::error::ArrowError;
use lakeseek_replica::ProbeError;
use lakeseek_source::SchemaError;
use lakeseek_storage::StorageError;
use lakeseek_types::UnsupportedColumnType;
use serde::{Deserialize, Serialize};

/// The `code` of a refusal.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    BadRequest,
    Unauthenticated,
    Forbidden,
    NotFound,
    UnknownIndex,
    MethodNotAllowed,
    HistoryChanged,
    RequestTooLarge,
    KeyTooLong,
    BatchTooLarge,
    ResponseTooLarge,
    RateLimited,
    SumOverflow,
    TooManyGroups,
    TooManyReads,
    AmbiguousJoin,
    JoinTooLarge,
    UnsupportedColumn,
    UnreadableFile,
    NotReady,
    AuthUnavailable,
    VersionUnavailable,
    LagExceeded,
    IndexUnavailable,
    StorageUnavailable,
    DataMismatch,
    Overloaded,
    Timeout,
}

impl ErrorCode {
    #[cold]
    #[inline(never)]
    pub fn with_message(self, message: impl Display) -> LookupError {
        LookupError {
            code: self,
            message: format!("{message:#}"),
            retry_after: None,
            is_shedding: false,
            is_object_missing: false,
            is_probe_outdated: false,
            has_lost_values: false,
        }
    }
}

/// A refusal. The message never contains a key or a row's values.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct LookupError {
    pub code: ErrorCode,
    pub message: String,
    /// How long a retry would be refused, if that is known.
    pub retry_after: Option<Duration>,
    /// Whether the cause is the rate of all lookups, so that clients should send fewer. With
    /// `StorageUnavailable`, the limit is the store's, and every node would refuse alike.
    pub is_shedding: bool,
    /// Whether a data file or index object is gone, so that no retry at this version can succeed.
    pub(crate) is_object_missing: bool,
    /// Whether a merge may have replaced what a probe returned.
    pub(crate) is_probe_outdated: bool,
    /// Whether included values may be missing or corrupt. The data files still have them.
    pub(crate) has_lost_values: bool,
}

impl LookupError {
    pub(crate) fn is_data_file_missing(&self) -> bool {
        let is_value_object = self.is_probe_outdated || self.has_lost_values;
        self.code == ErrorCode::StorageUnavailable && self.is_object_missing && !is_value_object
    }
}

pub(crate) type Result<T, E = LookupError> = std::result::Result<T, E>;

impl From<StorageError> for LookupError {
    fn from(error: StorageError) -> Self {
        if error.is_archived() {
            return ErrorCode::UnreadableFile.with_message(error);
        }
        Self {
            is_object_missing: error.is_missing(),
            is_shedding: error.is_throttled(),
            ..ErrorCode::StorageUnavailable.with_message(error)
        }
    }
}

impl From<ProbeError> for LookupError {
    fn from(error: ProbeError) -> Self {
        Self {
            is_object_missing: match &error {
                ProbeError::VersionRetired { .. } => true,
                ProbeError::ExceedsMemory { .. } | ProbeError::OpenGap => false,
                ProbeError::Unavailable(cause) => cause.get_damaged_url().is_some(),
            },
            has_lost_values: matches!(error, ProbeError::OpenGap),
            ..ErrorCode::IndexUnavailable.with_message(error)
        }
    }
}

impl From<SchemaError> for LookupError {
    fn from(error: SchemaError) -> Self {
        let advice = match error {
            SchemaError::UnsupportedType { .. } => "; use columns to select the others",
            _ => "",
        };
        ErrorCode::UnsupportedColumn.with_message(format_args!("{error}{advice}"))
    }
}

impl From<UnsupportedColumnType> for LookupError {
    fn from(error: UnsupportedColumnType) -> Self {
        ErrorCode::UnsupportedColumn.with_message(error)
    }
}

impl From<ArrowError> for LookupError {
    fn from(error: ArrowError) -> Self {
        ErrorCode::DataMismatch.with_message(error)
    }
}
