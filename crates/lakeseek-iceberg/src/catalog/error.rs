//! Errors of catalog operations.

use std::error::Error;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;

use lakeseek_source::{LoadFailure, TableError};
use lakeseek_storage::{RejectionKind, StorageError};

use super::unsupported::OtherFormat;

/// Glue returns these with status 400.
const TRANSIENT_GLUE_CODES: [&str; 3] = [
    "ThrottlingException",
    "OperationTimeoutException",
    "InternalServiceException",
];

const DENIED_GLUE_CODES: [&str; 4] = [
    "AccessDeniedException",
    "UnrecognizedClientException",
    "InvalidSignatureException",
    "ExpiredTokenException",
];
/// PostgreSQL's invalid authorization, invalid password and insufficient privilege.
const DENIED_SQL_STATES: [&str; 3] = ["28000", "28P01", "42501"];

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
    #[error("catalog request failed: {}", describe_http_error(.0))]
    Http(#[source] reqwest::Error),
    #[error(
        "the OAuth2 endpoint returned status {status}; check credential, scope and oauth2_server_uri"
    )]
    OAuth2 { status: u16 },
    #[error(
        "the catalog vended no credentials for {0}, and remote signing is not supported; remove vended_credentials to use this node's own"
    )]
    NoVendedCredentials(String),
    #[error("Glue {action} failed with {code} (status {status}): {message}")]
    Glue {
        action: &'static str,
        status: u16,
        code: String,
        message: String,
    },
    #[error("{0} is not an Iceberg table: {1}")]
    NotIceberg(String, OtherFormat),
    #[error("{0} is a view, not a table")]
    IsView(String),
    #[error(
        "{0} is neither a metadata file nor the directory of a Hadoop table, which has metadata/vN.metadata.json or a version-hint.text that names its metadata file; name a table that has a catalog through that catalog"
    )]
    NoMetadataFile(String),
    #[error(
        "{newer} is newer than the directory's current version {current}, so a catalog commits to this table; name the table through that catalog and run `lakeseek accept-source`, or delete that file if it is not the table's"
    )]
    NewerMetadataFile { current: String, newer: String },
    #[error(
        "the catalog's reply for table {table} has other field ids than {location}, and a commit could store them; write through the catalog that owns the table, such as one with type = \"glue\""
    )]
    RenumberedFields { table: String, location: String },
    #[error(
        "the catalog restricts reads of table {table} with {restriction}, which lakeseek cannot enforce"
    )]
    ReadRestricted { table: String, restriction: String },
    #[error("the catalog's Retry-After allows no request for another {retry_after:.0?}")]
    Throttled { retry_after: Duration },
    #[error("the catalog's reply for {path} is not the expected JSON")]
    MalformedReply { path: String },
    #[error(
        "repeated reads of the table's metadata all differed; the connection may corrupt data, so use TLS"
    )]
    InconsistentReplies,
    #[error("cannot confirm the commit: {}", .0.as_ref().map_or("the catalog accepted it, but does not show it".to_owned(), ToString::to_string))]
    UnconfirmedCommit(Option<Box<CatalogError>>),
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

impl From<reqwest::Error> for CatalogError {
    /// Removes the URL's query, in which a secret can have any name.
    fn from(mut error: reqwest::Error) -> Self {
        if let Some(url) = error.url_mut() {
            url.set_query(None);
        }
        Self::Http(error)
    }
}

impl CatalogError {
    /// Converts the failure to load `table`.
    pub(crate) fn into_table_error(self, table: &str) -> TableError {
        let kind = match self {
            Self::Storage(source) => return TableError::from_failed_load(table, source),
            Self::Throttled { .. } => LoadFailure::Throttled,
            Self::ReadRestricted { .. } => LoadFailure::ReadRestricted,
            _ if self.is_access_denied() => LoadFailure::AccessDenied,
            _ if self.is_transient() => LoadFailure::Transient,
            _ => LoadFailure::Misconfigured,
        };
        TableError::Catalog {
            table: table.into(),
            kind,
            source: self.into(),
        }
    }

    pub fn from_metadata_error(location: &str, reason: impl ToString) -> Self {
        Self::InvalidMetadata {
            location: location.to_owned(),
            reason: reason.to_string(),
        }
    }

    /// Whether repeating the operation can succeed. A commit that fails this way may have been
    /// applied.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Sql(_)
            | Self::Http(_)
            | Self::Storage(_)
            | Self::Throttled { .. }
            | Self::MalformedReply { .. }
            | Self::InconsistentReplies
            | Self::UnconfirmedCommit(_) => true,
            Self::Glue { code, .. } if TRANSIENT_GLUE_CODES.contains(&code.as_str()) => true,
            Self::Status { status, .. } | Self::OAuth2 { status } | Self::Glue { status, .. } => {
                matches!(status, 408 | 429 | 500..)
            }
            _ => false,
        }
    }

    /// Whether the catalog replied that it did not execute the request.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::TableNotFound { .. } | Self::Throttled { .. } | Self::OAuth2 { .. } => true,
            Self::Sql(error) => error.as_database_error().is_some(),
            Self::Glue { code, .. } if code == "OperationTimeoutException" => false,
            Self::Status { status, .. } | Self::Glue { status, .. } => {
                (400..499).contains(status) && *status != 408
            }
            _ => false,
        }
    }

    /// Whether the catalog replied that this identity is unknown, or may not do this.
    pub fn is_access_denied(&self) -> bool {
        match self {
            // RFC 6749 rejects a client or a grant with 400 or 401.
            Self::OAuth2 { status } => matches!(status, 400 | 401 | 403),
            Self::Glue { code, .. } if DENIED_GLUE_CODES.contains(&code.as_str()) => true,
            Self::Status { status, .. } | Self::Glue { status, .. } => {
                matches!(status, 401 | 403 | 419)
            }
            Self::NoVendedCredentials(_) => true,
            Self::Sql(error) => error
                .as_database_error()
                .and_then(|error| error.code())
                .is_some_and(|code| DENIED_SQL_STATES.contains(&&*code)),
            Self::SqliteFile { source, .. } => source.kind() == ErrorKind::PermissionDenied,
            Self::Storage(error) => error.get_rejection() == Some(RejectionKind::Denied),
            _ => false,
        }
    }

    /// Wraps the error of a load that follows a commit, so that it is not taken for a refusal.
    pub(super) fn into_unconfirmed_commit(self) -> Self {
        Self::UnconfirmedCommit(Some(self.into()))
    }

    pub(super) fn is_parse_error(&self) -> bool {
        matches!(
            self,
            Self::MalformedReply { .. } | Self::InvalidMetadata { .. }
        )
    }

    pub(super) fn may_mean_missing_namespace(&self) -> bool {
        match self {
            Self::Glue { code, .. } => code == "EntityNotFoundException",
            _ => matches!(self, Self::Status { status: 404, .. } | Self::Sql(_)),
        }
    }
}

/// Adds the root cause, such as an untrusted certificate, which the error's own message omits.
fn describe_http_error(error: &reqwest::Error) -> String {
    match std::iter::successors(error.source(), |cause| (*cause).source()).last() {
        Some(cause) => format!("{error}: {cause}"),
        None => error.to_string(),
    }
}
