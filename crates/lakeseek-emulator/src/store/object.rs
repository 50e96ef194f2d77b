//! One version of an object.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{SystemTime, UNIX_EPOCH};

use md5::{Digest, Md5};

/// A larger object keeps its file open and is not hashed.
const MAX_SMALL_OBJECT_BYTES: u64 = 256 * 1024;

pub(crate) struct Object {
    pub size: u64,
    /// Quoted. The MD5 of a small object, as on S3; otherwise derived from the modification time
    /// and size, in the form of a multipart ETag. Both are the same after a restart.
    pub etag: String,
    pub modified: SystemTime,
    /// `modified` as an HTTP date.
    pub last_modified_header: String,
    pub(super) file_path: PathBuf,
    cached_file: OnceLock<Arc<File>>,
}

impl Object {
    pub(super) fn from_file(file_path: &Path) -> io::Result<Self> {
        let metadata = fs::metadata(file_path)?;
        let size = metadata.len();
        let modified = metadata.modified()?.max(UNIX_EPOCH);
        let etag = if size <= MAX_SMALL_OBJECT_BYTES {
            format!("\"{:x}\"", Md5::digest(fs::read(file_path)?))
        } else {
            let modified_ns = modified
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default()
                .as_nanos();
            format!("\"{modified_ns:016x}{size:016x}-1\"")
        };
        Ok(Self {
            size,
            etag,
            modified,
            last_modified_header: httpdate::fmt_http_date(modified),
            file_path: file_path.to_owned(),
            cached_file: OnceLock::new(),
        })
    }

    /// Whether the value of an `If-Match` or `If-None-Match` header matches this object.
    pub fn matches_etag(&self, header: &str) -> bool {
        header
            .split(',')
            .map(str::trim)
            .any(|etag| etag == "*" || etag.trim_matches('"') == self.etag.trim_matches('"'))
    }

    /// The caller must hold the path's lock, so that `file_path` is still this version.
    pub(super) fn open_file(&self) -> io::Result<Arc<File>> {
        if let Some(file) = self.cached_file.get() {
            return Ok(file.clone());
        }
        let file = Arc::new(File::open(&self.file_path)?);
        if self.size > MAX_SMALL_OBJECT_BYTES {
            self.cached_file.get_or_init(|| file.clone());
        }
        Ok(file)
    }
}
