//! Indexing errors.

use lakeseek_cluster::ClusterError;
use lakeseek_index::IndexError;
use lakeseek_metadata::{SourceError, VersionError};
use lakeseek_parquet::ScanError;
use lakeseek_source::{LoadFailure, TableError};
use lakeseek_storage::StorageError;
pub use lakeseek_types::wire::ROLLBACK;
use lakeseek_types::wire::{BlockedStatus, READ_RESTRICTED};
use serde::{Deserialize, Serialize};

pub(crate) const ACCESS_DENIED: &str = "access_denied";
pub const CATALOG_UNAVAILABLE: &str = "catalog_unavailable";
pub(crate) const CONFIGURATION_MISMATCH: &str = "configuration_mismatch";
pub(crate) const INDEXING_FAILED: &str = "indexing_failed";

pub(crate) type Result<T, E = IndexingError> = std::result::Result<T, E>;

/// Why an index is not advancing. The leader retries after every one of these.
#[derive(Debug, thiserror::Error)]
pub enum IndexingError {
    #[error("{0}")]
    Rollback(String),
    #[error("another process changed the ledger after the table was checked; try again")]
    LedgerChanged,
    #[error(
        "the index store has no ledger of this index's table. Run `lakeseek format --config FILE` \
         to serve the table as it is now, with any rows that a rollback has brought back"
    )]
    MissingLedger,
    #[error(
        "{cause}, so the catalog may have been restored together with the index store. Waiting for \
         up to {timeout:?} for {node_count} stopped nodes, whose disks show whether a later \
         snapshot was served"
    )]
    AbsentNodes {
        cause: String,
        node_count: usize,
        timeout: std::time::Duration,
    },
    #[error("{0}")]
    InvalidDefinition(String),
    #[error("{0}")]
    AmbiguousColumn(String),
    #[error(transparent)]
    Source(#[from] SourceError),
    #[error(
        "node {node_url} loads another state of the table than the leader {leader_url}, from the \
         same address. One of them reads a copy of the catalog; correct or stop that node"
    )]
    SourceConflict {
        leader_url: String,
        node_url: String,
    },
    #[error(
        "included_columns would copy about {percent}% of the table's bytes; max_included_percent is \
         {max_percent}. Sort the table by the key, include fewer columns, or raise max_included_percent"
    )]
    IncludedBudget { percent: u64, max_percent: f64 },
    #[error("an object of the unpublished build is damaged: {0}")]
    DamagedBuild(TaskError),
    #[error(transparent)]
    Task(#[from] TaskError),
    #[error(transparent)]
    Table(#[from] TableError),
    #[error(transparent)]
    Version(#[from] VersionError),
    #[error(transparent)]
    Segment(#[from] IndexError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error("an indexing task ended abnormally: {0}")]
    Join(#[from] tokio::task::JoinError),
    #[error("cannot use a temporary file in {directory}: {cause}")]
    TemporaryFile {
        directory: String,
        cause: std::io::Error,
    },
}

impl From<StorageError> for IndexingError {
    fn from(error: StorageError) -> Self {
        Self::Version(error.into())
    }
}

impl IndexingError {
    /// Returns whether only an operator, or a change to the table, can end the error.
    pub(crate) fn is_blocking(&self) -> bool {
        matches!(
            self,
            Self::Rollback(_)
                | Self::MissingLedger
                | Self::InvalidDefinition(_)
                | Self::AmbiguousColumn(_)
        ) || self.get_blocking_file().is_some()
            || self.is_read_restricted()
            || self.is_access_denied()
            || self.is_source_mismatch()
    }

    /// Returns whether the leader's own access to the index store or its disk has failed, so that
    /// another node may succeed. Even status 503 can come from this node's proxy or endpoint. Tasks
    /// are tried on several nodes.
    pub(crate) fn is_leader_failure(&self) -> bool {
        match self {
            Self::Version(error) | Self::Source(SourceError::Store(error)) => matches!(
                error,
                VersionError::Storage(_) | VersionError::Corrupt { .. }
            ),
            Self::Cluster(error) => matches!(error, ClusterError::Store { .. }),
            Self::Segment(error) => matches!(error, IndexError::Corrupt(_) | IndexError::Io(_)),
            error => matches!(error, Self::TemporaryFile { .. }),
        }
    }

    pub(crate) fn is_source_mismatch(&self) -> bool {
        matches!(self, Self::Source(SourceError::Mismatch(_)))
    }

    fn is_access_denied(&self) -> bool {
        matches!(self, Self::Table(error) if error.get_load_failure() == Some(LoadFailure::AccessDenied))
    }

    fn is_read_restricted(&self) -> bool {
        matches!(self, Self::Table(error)
            if error.get_load_failure() == Some(LoadFailure::ReadRestricted))
    }

    pub(crate) fn get_blocking_file(&self) -> Option<&str> {
        match self {
            Self::Task(error) => error.blocking_file.as_deref(),
            Self::Table(error) => error.blocking_file(),
            _ => None,
        }
    }

    /// Returns whether an index object is missing or corrupt.
    pub(crate) fn is_index_damage(&self) -> bool {
        matches!(self, Self::Version(error) if error.get_damaged_url().is_some())
    }

    pub(crate) fn to_blocked_status(&self) -> BlockedStatus {
        let file = self.get_blocking_file().map(String::from);
        let reason = match self {
            Self::Rollback(_) => ROLLBACK,
            Self::MissingLedger => "unformatted",
            Self::InvalidDefinition(_) | Self::AmbiguousColumn(_) => "invalid_definition",
            Self::SourceConflict { .. } => "source_conflict",
            _ if self.is_source_mismatch() => CONFIGURATION_MISMATCH,
            _ if self.is_access_denied() => ACCESS_DENIED,
            _ if self.is_read_restricted() => READ_RESTRICTED,
            Self::Table(TableError::Catalog { .. }) => CATALOG_UNAVAILABLE,
            _ if file.is_some() => "unindexable_snapshot",
            _ => INDEXING_FAILED,
        };
        BlockedStatus {
            reason: reason.into(),
            message: lakeseek_types::redaction::redact_urls(&self.to_string()),
            file,
        }
    }
}

/// The failure of a batch of tasks, in a form that crosses the network.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct TaskError {
    pub(crate) message: String,
    /// The file of the table, or the damaged input of a merge, that caused the failure. `None` if a
    /// retry may succeed.
    pub(crate) blocking_file: Option<String>,
    /// Whether the store reported that file as missing or denied, which a fault of the store or of
    /// the credentials can also cause.
    pub(crate) may_be_transient: bool,
}

impl TaskError {
    pub(crate) fn transient(cause: impl ToString) -> Self {
        Self {
            message: cause.to_string(),
            blocking_file: None,
            may_be_transient: false,
        }
    }

    pub(crate) fn in_file(path: &str, cause: impl std::fmt::Display) -> Self {
        Self {
            message: format!("cannot index {path}: {cause}"),
            blocking_file: Some(path.into()),
            may_be_transient: false,
        }
    }
}

impl From<TableError> for TaskError {
    fn from(error: TableError) -> Self {
        Self {
            message: error.to_string(),
            blocking_file: error.get_unreadable_file().map(String::from),
            may_be_transient: error
                .get_storage_error()
                .is_some_and(|(_, error)| !error.is_archived()),
        }
    }
}

impl From<ScanError> for TaskError {
    fn from(error: ScanError) -> Self {
        TableError::from(error).into()
    }
}
