//! Errors of reading and writing version objects.

use lakeseek_storage::StorageError;
use lakeseek_types::Version;

#[derive(Clone, Debug, thiserror::Error)]
pub enum VersionError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("{url} is corrupt: {reason}")]
    Corrupt { url: String, reason: String },
    #[error("{url} has format version {found}; this release reads version {expected}")]
    UnsupportedFormat {
        url: String,
        found: u8,
        expected: u8,
    },
    #[error("version {ancestor} is not an ancestor of version {version}")]
    NotAncestor { ancestor: Version, version: Version },
    #[error("the node is shutting down")]
    ShuttingDown,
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
