//! Storage errors, classified by the caller's next action.

use std::error::Error;
use std::io;
use std::sync::Arc;

use crate::error_response::ErrorResponse;

pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// Why a store refused a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RejectionKind {
    /// The identity is unknown, or lacks a permission.
    Denied,
    /// The object is in an archive storage class.
    Archived,
    /// The bucket does not exist at this endpoint, which proves nothing about the object.
    MissingBucket,
    /// The range ends after the object.
    OutOfRange,
    /// The store lacks the operation.
    Unsupported,
    /// For example another region, or a disabled encryption key.
    Other,
}

/// Cloneable, because concurrent reads of one range share a result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StorageError {
    #[error("{url} does not exist")]
    NotFound { url: String },
    #[error("invalid storage URL {url:?}: {reason}")]
    InvalidUrl { url: String, reason: String },
    #[error("invalid storage configuration: {reason}")]
    InvalidConfig { reason: String },
    /// The store refused the request, and will refuse a retry.
    #[error("{}", describe_rejection(url, *kind, reason))]
    Rejected {
        url: String,
        kind: RejectionKind,
        reason: String,
    },
    #[error("the {length} bytes at offset {offset} of {url} differ from those that were indexed")]
    Corrupt {
        url: String,
        offset: u64,
        length: u64,
    },
    #[error("the request for {url} timed out")]
    Timeout { url: String },
    /// No request was sent.
    #[error("the store throttles the reads of the prefix of {url}; send fewer lookups")]
    Throttled { url: String },
    /// A retry may succeed. After a write, the outcome is unknown.
    #[error("the request for {url} failed: {cause}")]
    Unavailable {
        url: String,
        cause: Arc<dyn Error + Send + Sync>,
    },
}

fn describe_rejection(url: &str, kind: RejectionKind, reason: &str) -> String {
    match kind {
        RejectionKind::Archived => {
            format!("{url} is archived ({reason}), and must be restored to be read")
        }
        _ => format!("the store rejected the request for {url}: {reason}"),
    }
}

fn find_cause<'a, T: Error + 'static>(error: &'a (dyn Error + 'static)) -> Option<&'a T> {
    std::iter::successors(Some(error), |&error| error.source()).find_map(|it| it.downcast_ref())
}

impl StorageError {
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::NotFound { .. })
    }

    /// Returns whether the object or its whole bucket is absent at this endpoint.
    pub fn is_missing(&self) -> bool {
        self.is_not_found() || self.get_rejection() == Some(RejectionKind::MissingBucket)
    }

    /// Returns whether the object is in an archive storage class, and must be restored to be read.
    pub fn is_archived(&self) -> bool {
        self.get_rejection() == Some(RejectionKind::Archived)
    }

    /// Returns whether the store has asked for a lower request rate.
    pub fn is_throttled(&self) -> bool {
        match self {
            Self::Throttled { .. } => true,
            Self::Unavailable { cause, .. } => {
                find_cause(&**cause).is_some_and(ErrorResponse::is_throttled)
            }
            _ => false,
        }
    }

    pub fn get_rejection(&self) -> Option<RejectionKind> {
        match self {
            Self::Rejected { kind, .. } => Some(*kind),
            _ => None,
        }
    }

    pub(crate) fn rejected(url: &str, kind: RejectionKind, reason: impl ToString) -> Self {
        Self::Rejected {
            url: url.into(),
            kind,
            reason: reason.to_string(),
        }
    }

    #[cold]
    pub(crate) fn unavailable(url: &str, cause: impl Into<Box<dyn Error + Send + Sync>>) -> Self {
        Self::Unavailable {
            url: url.into(),
            cause: Arc::from(cause.into()),
        }
    }

    pub(crate) fn invalid_url(url: &str, reason: impl ToString) -> Self {
        Self::InvalidUrl {
            url: url.into(),
            reason: reason.to_string(),
        }
    }

    pub(crate) fn invalid_config(reason: impl ToString) -> Self {
        Self::InvalidConfig {
            reason: reason.to_string(),
        }
    }

    /// `error` is that of a local file.
    pub(crate) fn from_io(url: &str, error: io::Error) -> Self {
        Self::classify_file_error(url, &error).unwrap_or_else(|| Self::unavailable(url, error))
    }

    /// Returns `None` if a retry may succeed.
    fn classify_file_error(url: &str, error: &io::Error) -> Option<Self> {
        use io::ErrorKind::{
            InvalidFilename, IsADirectory, NotADirectory, NotFound, PermissionDenied,
        };
        Some(match error.kind() {
            NotFound => Self::NotFound { url: url.into() },
            PermissionDenied => Self::rejected(url, RejectionKind::Denied, error),
            InvalidFilename | IsADirectory | NotADirectory => {
                Self::rejected(url, RejectionKind::Other, error)
            }
            _ => return None,
        })
    }

    pub(crate) fn from_object_store(url: &str, error: object_store::Error) -> Self {
        let classified = match &error {
            object_store::Error::NotFound { .. } => Some(Self::NotFound { url: url.into() }),
            object_store::Error::Generic {
                store: "LocalFileSystem",
                ..
            } => find_cause(&error).and_then(|cause| Self::classify_file_error(url, cause)),
            _ => find_cause::<ErrorResponse>(&error).map(|it| it.to_failure(url).error),
        };
        classified.unwrap_or_else(|| Self::unavailable(url, error))
    }
}
