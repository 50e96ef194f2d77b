//! The errors of table writers.

use lakeseek_iceberg::catalog::CatalogError;
use lakeseek_source::TableError;
use lakeseek_storage::StorageError;

use crate::writer::WriteError;

#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    #[error("invalid table change: {0}")]
    InvalidChange(String),
    #[error("cannot commit to table {table}: {feature} is not supported")]
    Unsupported { table: String, feature: String },
    #[error("table {table} has no branch named {branch:?}; a tag cannot be written")]
    UnknownBranch { table: String, branch: String },
    #[error("the commit was stopped: {0}")]
    Guard(GuardError),
    #[error("{0}")]
    RetiredAddress(GuardError),
    /// Plan the change again from the current snapshot.
    #[error("file {0} is not live in the current snapshot, or was added again after it was read")]
    FileNotLive(String),
    /// Plan the change again from the current snapshot.
    #[error("snapshot {read_snapshot_id}, which was read, is not a listed ancestor of the branch")]
    RolledBack { read_snapshot_id: i64 },
    /// Read and write the rows again.
    #[error(
        "the schema, name mapping, partition spec or format version changed after rows were read"
    )]
    DefinitionChanged,
    /// Plan the change again from the current snapshot.
    #[error("delete file {delete_path} was committed after data file {data_path} was read")]
    ConcurrentDelete {
        data_path: String,
        delete_path: String,
    },
    /// Plan the change again from the current snapshot.
    #[error("data file {0} got row ids after it was read")]
    RowIdsAssigned(String),
    /// The branch has received these rows, which later commits may have deleted.
    #[error("snapshot {snapshot_id} has already appended the same rows from the same input")]
    Repeated { snapshot_id: i64 },
    /// The branch may have received all, some or none of these rows.
    #[error("{0}")]
    PossiblyRepeated(String),
    #[error("every attempt to commit to table {0} conflicted with other commits")]
    TooManyConflicts(String),
    /// The snapshot may be committed, now or later. Keep its files, and do not repeat the change.
    #[error(
        "it is unknown whether snapshot {snapshot_id} was committed to table {table}: {reason}; check the table before you repeat the change"
    )]
    OutcomeUnknown {
        table: String,
        snapshot_id: i64,
        reason: String,
    },
    #[error("cannot parse {path}: {source}")]
    InvalidManifest {
        path: String,
        source: Box<dyn std::error::Error + Send + Sync>,
    },
    #[error("manifest {path} is not supported for writing: {reason}")]
    UnsupportedManifest { path: String, reason: String },
    #[error("cannot build table metadata: {0}")]
    Metadata(#[from] iceberg::Error),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error("cannot read the table's history: {0}")]
    History(Box<lakeseek_source::TableError>),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Table(TableError),
    #[error(transparent)]
    Write(#[from] WriteError),
}

pub type GuardError = Box<dyn std::error::Error + Send + Sync>;

impl From<TableError> for CommitError {
    fn from(error: TableError) -> Self {
        match error {
            TableError::Storage { source, .. } => Self::Storage(*source),
            error => Self::Table(error),
        }
    }
}
