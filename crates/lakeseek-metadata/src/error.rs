//! Errors of reading and writing version objects.

use lakeseek_storage::StorageError;
use lakeseek_types::{FormatError, Version};

#[derive(Clone, Debug, thiserror::Error)]
pub enum VersionError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("{url} is corrupt: {reason}")]
    Corrupt { url: String, reason: String },
    #[error(transparent)]
    UnsupportedFormat(FormatError),
    #[error("every conditional write of {url} met a concurrent change")]
    WriteConflict { url: String },
    #[error("version {ancestor} is not an ancestor of version {version}")]
    NotAncestor { ancestor: Version, version: Version },
    #[error("two versions have the number {version}, so the index store was restored")]
    RepeatedVersion { version: Version },
    #[error("the node is shutting down")]
    ShuttingDown,
}

impl From<FormatError> for VersionError {
    fn from(error: FormatError) -> Self {
        match error {
            FormatError::Corrupt { url, reason } => Self::Corrupt { url, reason },
            FormatError::UnsupportedVersion { .. } => Self::UnsupportedFormat(error),
        }
    }
}

impl VersionError {
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Storage(error) if error.is_not_found())
    }

    /// Returns the URL of the object if it is missing or corrupt.
    pub fn get_damaged_url(&self) -> Option<&str> {
        match self {
            Self::Storage(StorageError::NotFound { url }) | Self::Corrupt { url, .. } => Some(url),
            _ => None,
        }
    }
}
