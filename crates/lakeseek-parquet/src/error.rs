//! Errors of scanning and decoding. Messages never contain column values.

use arrow::error::ArrowError;
use lakeseek_storage::StorageError;
use parquet::errors::ParquetError;

/// The error of a [`ByteSource`](crate::ByteSource).
pub type SourceError = Box<dyn std::error::Error + Send + Sync>;

pub(crate) type Result<T, E = DecodeError> = std::result::Result<T, E>;

/// Bytes could not be decoded. Retrying with the same input gives the same error.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("corrupt Parquet data: a structure extends past the end of its bytes")]
    Truncated,
    #[error("corrupt Parquet data: {0}")]
    Corrupt(Box<str>),
    #[error("unsupported Parquet feature: {0}")]
    Unsupported(Box<str>),
    #[error("it is {0}, not a Parquet file")]
    NotParquet(OtherFormat),
    /// The columns, rows, location or buffers do not belong together.
    #[error("invalid decode request: {0}")]
    InvalidRequest(Box<str>),
    /// Unlike the others, it depends on the caller's [`GrowthBudget`](crate::GrowthBudget).
    #[error("the decoded values exceed their memory budget")]
    OverBudget,
    /// See [`RowGroupScan::with_max_row_bytes`](crate::RowGroupScan::with_max_row_bytes).
    #[error(
        "decoding row {position} takes over {} MiB, which limits.max_memory allows one row; raise it",
        max_bytes >> 20
    )]
    RowTooLarge { position: u64, max_bytes: usize },
    /// See [`PageBudget`](crate::PageBudget).
    #[error(
        "indexing a row group takes at least {} MiB for its pages, and limits.max_memory allows {} MiB; \
         raise it, or write smaller pages and row groups",
        byte_count.div_ceil(1 << 20),
        max_bytes >> 20
    )]
    PagesTooLarge { byte_count: u64, max_bytes: u64 },
}

/// Another format that tables use.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum OtherFormat {
    #[error("an Avro file")]
    Avro,
    #[error("an ORC file")]
    Orc,
    #[error("an encrypted stream")]
    EncryptedStream,
}

impl OtherFormat {
    pub(crate) const MAGIC_BYTES: u64 = 4;

    pub(crate) fn detect(first_bytes: &[u8]) -> Option<Self> {
        match first_bytes {
            [b'O', b'b', b'j', 1, ..] => Some(Self::Avro),
            [b'O', b'R', b'C', ..] => Some(Self::Orc),
            [b'A', b'G', b'S', b'1', ..] => Some(Self::EncryptedStream),
            _ => None,
        }
    }
}

/// Builds a [`DecodeError`] variant from a format string.
macro_rules! decode_error {
    ($variant:ident, $($argument:tt)*) => {
        $crate::error::DecodeError::$variant(format!($($argument)*).into())
    };
}

/// Returns [`DecodeError::Corrupt`] unless the condition holds.
macro_rules! ensure_valid {
    ($condition:expr, $($argument:tt)*) => {
        if !$condition {
            return Err($crate::error::decode_error!(Corrupt, $($argument)*));
        }
    };
}

pub(crate) use {decode_error, ensure_valid};

impl From<ParquetError> for DecodeError {
    fn from(error: ParquetError) -> Self {
        decode_error!(Corrupt, "{error}")
    }
}

impl From<ArrowError> for DecodeError {
    fn from(error: ArrowError) -> Self {
        decode_error!(Corrupt, "{error}")
    }
}

/// A file could not be scanned.
#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    /// The source failed; a retry may succeed.
    #[error("cannot read {path}: {cause}")]
    Read { path: String, cause: SourceError },
    /// The file is corrupt or unsupported.
    #[error("cannot decode {path}: {cause}")]
    Decode { path: String, cause: DecodeError },
}

impl ScanError {
    pub fn path(&self) -> &str {
        let (Self::Read { path, .. } | Self::Decode { path, .. }) = self;
        path
    }

    pub fn get_storage_error(&self) -> Option<&StorageError> {
        match self {
            Self::Read { cause, .. } => cause.downcast_ref(),
            Self::Decode { .. } => None,
        }
    }

    /// Returns whether the file does not exist in storage.
    pub fn is_not_found(&self) -> bool {
        self.get_storage_error()
            .is_some_and(StorageError::is_not_found)
    }
}

/// Attaches the file's path to an error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &str) -> Result<T, ScanError>;
}

impl<T> WithPath<T> for Result<T, DecodeError> {
    fn with_path(self, path: &str) -> Result<T, ScanError> {
        self.map_err(|cause| ScanError::Decode {
            path: path.to_owned(),
            cause,
        })
    }
}

impl<T> WithPath<T> for Result<T, SourceError> {
    fn with_path(self, path: &str) -> Result<T, ScanError> {
        self.map_err(|cause| ScanError::Read {
            path: path.to_owned(),
            cause,
        })
    }
}
