//! Where a scanner gets a file's bytes.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use lakeseek_storage::Storage;

use crate::error::{ScanError, SourceError, WithPath};

/// Random access to one immutable file.
#[async_trait]
pub trait ByteSource: Send + Sync + 'static {
    /// Names the file in errors.
    fn path(&self) -> &str;

    async fn get_size(&self) -> Result<u64, SourceError>;

    async fn read_range(&self, range: Range<u64>) -> Result<Bytes, SourceError>;
}

/// A file in object storage or on the local file system.
///
/// Reads are verified: most files have no page checksums, and a bit flipped in a key would leave
/// that key out of the index.
#[derive(Clone)]
pub struct StorageSource {
    storage: Storage,
    url: String,
}

impl StorageSource {
    pub fn new(storage: &Storage, url: impl AsRef<str>) -> Self {
        Self {
            storage: storage.with_verified_reads(),
            url: url.as_ref().to_owned(),
        }
    }
}

#[async_trait]
impl ByteSource for StorageSource {
    fn path(&self) -> &str {
        &self.url
    }

    async fn get_size(&self) -> Result<u64, SourceError> {
        Ok(self.storage.get_size(&self.url).await?)
    }

    async fn read_range(&self, range: Range<u64>) -> Result<Bytes, SourceError> {
        Ok(self.storage.get_range(&self.url, range).await?)
    }
}

/// A file that is already in memory.
#[async_trait]
impl ByteSource for Bytes {
    fn path(&self) -> &str {
        "<memory>"
    }

    async fn get_size(&self) -> Result<u64, SourceError> {
        Ok(self.len() as u64)
    }

    async fn read_range(&self, range: Range<u64>) -> Result<Bytes, SourceError> {
        match self.get(range.start as usize..range.end as usize) {
            Some(bytes) => Ok(self.slice_ref(bytes)),
            None => Err(format!("range {range:?} exceeds {} bytes", self.len()).into()),
        }
    }
}

/// Reads `range` and checks the length of the result.
pub async fn read_exact(source: &dyn ByteSource, range: Range<u64>) -> Result<Bytes, ScanError> {
    if range.is_empty() {
        return Ok(Bytes::new());
    }
    let result = match source.read_range(range.clone()).await {
        Ok(bytes) if bytes.len() as u64 != range.end - range.start => {
            Err(format!("range {range:?} returned {} bytes", bytes.len()).into())
        }
        result => result,
    };
    result.with_path(source.path())
}
