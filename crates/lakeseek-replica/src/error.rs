//! Errors of loading, merging and probing shards.

use std::path::{Path, PathBuf};

use lakeseek_index::IndexError;
use lakeseek_metadata::VersionError;
use lakeseek_runtime::RetryPolicy;
use lakeseek_storage::StorageError;
use lakeseek_types::Version;

pub(crate) type Result<T, E = ReplicaError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error(transparent)]
    Store(#[from] VersionError),
    #[error("cannot read segment {url}: {cause}")]
    Segment { url: String, cause: IndexError },
    #[error("cannot use the segment cache at {}: {cause}", path.display())]
    Cache { path: PathBuf, cause: IndexError },
    #[error("another replica has committed the shard")]
    Superseded,
    #[error("a merge task ended early: {0}")]
    Task(#[from] tokio::task::JoinError),
}

impl From<StorageError> for ReplicaError {
    fn from(error: StorageError) -> Self {
        Self::Store(error.into())
    }
}

impl ReplicaError {
    pub(crate) fn from_segment(url: &str, cause: IndexError) -> Self {
        Self::Segment {
            url: url.into(),
            cause,
        }
    }

    pub(crate) fn from_cache(path: &Path, cause: impl Into<IndexError>) -> Self {
        Self::Cache {
            path: path.into(),
            cause: cause.into(),
        }
    }

    /// Attributes an I/O error to the copy below `path`, and any other to the object at `url`.
    pub(crate) fn from_download(url: &str, path: &Path, cause: IndexError) -> Self {
        match cause {
            IndexError::Io(_) => Self::from_cache(path, cause),
            _ => Self::from_segment(url, cause),
        }
    }

    /// Returns the URL of the index object, if the cause is that it is missing or corrupt.
    pub fn get_damaged_url(&self) -> Option<&str> {
        match self {
            Self::Store(error) => error.get_damaged_url(),
            Self::Segment {
                url,
                cause: IndexError::Corrupt(_) | IndexError::CorruptValues(_),
            } => Some(url),
            _ => None,
        }
    }

    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Store(error) if error.is_not_found())
    }

    /// Returns whether a local copy of a segment failed verification.
    pub(crate) fn is_cache_corrupt(&self) -> bool {
        matches!(self, Self::Cache { cause, .. } if !matches!(cause, IndexError::Io(_)))
    }
}

/// Repeats `read` while its bytes fail verification.
pub(crate) async fn retry_corrupt_read<T, F: Future<Output = Result<T>>>(
    read: impl Fn() -> F,
) -> Result<T> {
    let is_corrupt = |error: &_| {
        matches!(
            error,
            ReplicaError::Segment { .. } | ReplicaError::Store(VersionError::Corrupt { .. })
        )
    };
    RetryPolicy::CORRUPT_READ.run(read, is_corrupt).await
}

/// Why a probe has no answer, by the caller's next action.
#[derive(Debug, thiserror::Error)]
pub enum ProbeError {
    /// Probe a newer version.
    #[error("version {version} is below the shard's floor {floor}")]
    VersionRetired { version: Version, floor: Version },
    /// Probe again with more memory.
    #[error("the probe needs at least {required_bytes} bytes of memory")]
    ExceedsMemory { required_bytes: u64 },
    /// Refuse the lookup.
    #[error("the index has lost records of this key, and is indexing their data files again")]
    OpenGap,
    /// Refuse the lookup.
    #[error("no replica answered, and probing the index store failed: {0}")]
    Unavailable(#[from] ReplicaError),
}
