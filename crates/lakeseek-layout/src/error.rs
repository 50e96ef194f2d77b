//! Errors of the clustered table writer and the optimizer.

use std::path::PathBuf;

use crate::commit::CommitError;

/// Messages name files and columns, never row values.
#[derive(Debug, thiserror::Error)]
pub enum LayoutError {
    #[error("{0}")]
    InvalidOptions(String),
    #[error("cannot write table {table}: {feature} is not supported")]
    Unsupported { table: String, feature: String },
    #[error("refusing to {action} without --force. {}", risks.join(" "))]
    BreaksWriters { action: String, risks: Vec<String> },
    #[error("input column {column:?} {reason}")]
    InvalidInput { column: String, reason: String },
    #[error(
        "{url} {evidence}. Such files can hold deleted or uncommitted rows and outdated columns, and can be a part of the table only. Read an Iceberg table with --from-table, export another table with an engine that reads its format, or add --raw-files to append every row that the files store"
    )]
    InputInTable { url: String, evidence: String },
    #[error("{0} changed while it was read; nothing was appended")]
    InputChanged(String),
    #[error("cannot use a temporary file in {}: {source}", directory.display())]
    TemporaryFile {
        directory: PathBuf,
        source: std::io::Error,
    },
    #[error("sorting needs more than {max_bytes} bytes of temporary files; raise --max-group-size")]
    DiskLimit { max_bytes: u64 },
    #[error(
        "optimizing needs more than {max_bytes} bytes of memory even on one thread, probably for a large row group; raise --memory"
    )]
    MemoryLimit { max_bytes: u64 },
    #[error(
        "{path} has row groups of {row_group_bytes} bytes; --memory must be about four times that"
    )]
    RowGroupTooLarge { path: String, row_group_bytes: u64 },
    #[error("the lease {url} expired and another process revoked it; run the command again")]
    LeaseRevoked { url: String },
    #[error(
        "the job's lease was not renewed within --lease-duration ({0:?}), so its files may have been deleted; run the command again"
    )]
    LeaseExpired(std::time::Duration),
    #[error("every conditional write to the lease {url} conflicted")]
    LeaseConflict { url: String },
    #[error(
        "the store of {url} ignores If-Match; writing a table needs a store that enforces conditional writes"
    )]
    ConditionsNotEnforced { url: String },
    #[error(transparent)]
    InvalidJobRecord(#[from] lakeseek_types::FormatError),
    #[error(
        "the values of the {row_count} rows in the new files differ from their inputs; they were not committed"
    )]
    RowValueMismatch { row_count: u64 },
    #[error("a new file was not committed, because it cannot be read back: {0}")]
    UnreadableOutput(lakeseek_source::TableError),
    #[error(
        "the new files hold {written_count} rows, expected {expected_count}; they were not committed"
    )]
    RowCountMismatch {
        written_count: u64,
        expected_count: u64,
    },
    #[error(
        "other writers replaced files of table {table} during each of {pass_count} passes; the finished rewrites are committed"
    )]
    TooManyConflicts { table: String, pass_count: u32 },
    #[error("{0} was not rewritten, and may still hold deleted rows; run the command again")]
    FileNotRewritten(String),
    #[error("cannot sample {path}: {source}")]
    Sampling {
        path: String,
        source: lakeseek_parquet::SourceError,
    },
    #[error("interrupted")]
    Cancelled,
    #[error(transparent)]
    Commit(#[from] CommitError),
    #[error(transparent)]
    Table(#[from] lakeseek_source::TableError),
    #[error(transparent)]
    Schema(#[from] lakeseek_source::SchemaError),
    #[error(transparent)]
    Storage(#[from] lakeseek_storage::StorageError),
    #[error(transparent)]
    Scan(#[from] lakeseek_parquet::ScanError),
    #[error(transparent)]
    Write(#[from] crate::writer::WriteError),
    #[error("a time is too distant from 1970 for the 32 bits of partition field {0:?}")]
    PartitionOverflow(String),
    #[error("cannot sort rows: {0}")]
    Arrow(#[from] arrow::error::ArrowError),
    #[error("cannot apply the partition spec: {0}")]
    Partition(#[from] iceberg::Error),
    #[error("a worker task did not finish: {0}")]
    Worker(#[from] tokio::task::JoinError),
}

pub(crate) type Result<T, E = LayoutError> = std::result::Result<T, E>;

impl LayoutError {
    /// Returns whether a retry with the same options and table must fail too.
    pub fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::InvalidOptions(_)
                | Self::Unsupported { .. }
                | Self::BreaksWriters { .. }
                | Self::MemoryLimit { .. }
                | Self::ConditionsNotEnforced { .. }
                | Self::InvalidInput { .. }
                | Self::Schema(_)
                | Self::Table(lakeseek_source::TableError::Unsupported { .. })
                | Self::Commit(
                    CommitError::Unsupported { .. }
                        | CommitError::InvalidChange(_)
                        | CommitError::RetiredAddress(_)
                )
        )
    }

    pub(crate) fn from_missing_column(name: &str) -> Self {
        Self::InvalidOptions(format!(
            "the table has no column {name:?} to use as key_column or order_column"
        ))
    }

    pub(crate) fn from_unsupported_feature(table: &str, feature: String) -> Self {
        Self::Unsupported {
            table: table.to_owned(),
            feature,
        }
    }
}
