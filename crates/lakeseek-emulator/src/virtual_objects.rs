//! Objects whose bytes are computed for each read, so that a store can be larger than any disk.
//!
//! A virtual object exists until it is deleted. It cannot be written, and no listing includes it.

use std::collections::HashSet;
use std::fmt::Debug;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_128;

use crate::store::{ObjectHeaders, StoreError};

/// The immutable content of one path.
pub trait VirtualObject: Send + Sync {
    fn get_size(&self) -> u64;

    fn get_modified_time(&self) -> SystemTime;

    /// Fills `output` with the bytes from `offset`. The range is within the object.
    fn read_bytes(&self, offset: u64, output: &mut [u8]);
}

/// Defines which paths (`BUCKET/KEY`) are virtual objects, and their contents.
pub trait VirtualObjectSource: Debug + Send + Sync {
    fn contains_path(&self, path: &str) -> bool;

    /// Whether `open_object(path)` is slow, and so must not run on a serving thread.
    fn needs_preparation(&self, path: &str) -> bool;

    /// `path` has passed [`Self::contains_path`].
    fn open_object(&self, path: &str) -> io::Result<Arc<dyn VirtualObject>>;
}

/// As after a multipart upload, the ETag of a virtual object is not the MD5 of its content.
pub fn format_virtual_etag(path: &str) -> String {
    format!("\"{:032x}-1\"", xxh3_128(path.as_bytes()))
}

/// The objects of a source that have not been deleted.
pub(crate) struct VirtualObjects {
    pub source: Arc<dyn VirtualObjectSource>,
    deleted_path_hashes: RwLock<HashSet<u128>>,
}

impl VirtualObjects {
    pub fn new(source: Arc<dyn VirtualObjectSource>) -> Self {
        Self {
            source,
            deleted_path_hashes: RwLock::default(),
        }
    }

    pub fn open_object(
        &self,
        path: &str,
    ) -> Result<(ObjectHeaders, Arc<dyn VirtualObject>), StoreError> {
        let path_hash = xxh3_128(path.as_bytes());
        if self.deleted_path_hashes.read().contains(&path_hash) {
            return Err(StoreError::NoSuchKey(path.to_owned()));
        }
        let object = self.source.open_object(path)?;
        let etag = format_virtual_etag(path);
        let headers = ObjectHeaders::new(object.get_size(), etag, object.get_modified_time());
        Ok((headers, object))
    }

    pub fn delete_object(&self, path: &str) {
        let path_hash = xxh3_128(path.as_bytes());
        self.deleted_path_hashes.write().insert(path_hash);
    }
}
