//! Errors of catalog operations.

use std::path::PathBuf;

use lakeseek_storage::StorageError;

/// A failed catalog operation. No variant holds a password or token.
#[derive(Debug, thiserror::Error)]
pub enum CatalogError {
    #[error("invalid catalog configuration: {0}")]
    InvalidConfig(String),
    #[error("invalid table name {0:?}: expected NAMESPACE.TABLE")]
    InvalidTableName(String),
    #[error("table {table} does not exist in catalog {catalog:?}")]
    TableNotFound { catalog: String, table: String },
    #[error(
        "table {table} is registered under catalog name {actual:?}, not {configured:?}; set name = {actual:?} in the catalog's configuration"
    )]
    CatalogNameMismatch {
        table: String,
        configured: String,
        actual: String,
    },
    #[error("table {0} already exists")]
    TableAlreadyExists(String),
    #[error("cannot open SQLite catalog {path}: {source}")]
    SqliteFile {
        path: PathBuf,
        source: std::io::Error,
    },
    #[error("SQL catalog query failed: {0}")]
    Sql(#[from] sqlx::Error),
    #[error("REST catalog request failed: {0}")]
    Http(#[from] reqwest::Error),
    #[error("REST catalog returned status {status} for {path}: {message}")]
    Status {
        path: String,
        status: u16,
        message: String,
    },
    #[error("invalid table metadata at {location}: {reason}")]
    InvalidMetadata { location: String, reason: String },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl CatalogError {
    pub(crate) fn from_metadata_error(location: &str, reason: impl ToString) -> Self {
        Self::InvalidMetadata {
            location: location.to_owned(),
            reason: reason.to_string(),
        }
    }

    /// Whether repeating the operation can succeed. A commit that fails this way may have been
    /// applied.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Sql(_) | Self::Http(_) | Self::Storage(_) => true,
            Self::Status { status, .. } => matches!(status, 408 | 429 | 500..),
            _ => false,
        }
    }
}
