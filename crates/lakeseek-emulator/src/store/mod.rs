//! A strongly consistent object store on a local directory, with its index in memory.
//!
//! A write renames a complete file into position and never modifies an existing file. So readers
//! keep the version that they opened, hard-linked input files are safe, and killing the process
//! loses no acknowledged write. Files are not synced, so a power loss can.

mod object;
mod paths;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Bound;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::SystemTime;

use parking_lot::{Mutex, RwLock};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

use crate::replication::ReplicationLog;
use crate::virtual_objects::VirtualObjects;
pub(crate) use object::{Object, ObjectHeaders, format_etag, hash_file};
use paths::{StorePaths, is_valid_bucket_name};

const PATH_LOCK_COUNT: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub(crate) enum StoreError {
    #[error(
        "a bucket name starts with a letter or digit and has at most 63 letters, digits, dots, hyphens or underscores"
    )]
    InvalidBucketName,
    #[error("bucket {0:?} does not exist")]
    NoSuchBucket(String),
    #[error("bucket {0:?} is not empty")]
    BucketNotEmpty(String),
    #[error("object {0:?} does not exist")]
    NoSuchKey(String),
    #[error("a precondition on the object's ETag does not hold")]
    PreconditionFailed,
    #[error("object {0:?} is virtual, and supports only reads and unconditional deletion")]
    VirtualObject(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What must be true of the current object for a write or deletion to proceed.
#[derive(Clone, Copy)]
pub(crate) enum Precondition<'a> {
    None,
    Absent,
    Matches(&'a str),
}

impl Precondition<'_> {
    fn check(self, path: &str, current: Option<&Object>) -> Result<(), StoreError> {
        match (self, current) {
            (Self::Absent, Some(_)) => Err(StoreError::PreconditionFailed),
            (Self::Matches(_), None) => Err(StoreError::NoSuchKey(path.to_owned())),
            (Self::Matches(etag), Some(object)) if !object.headers.matches_etag(etag) => {
                Err(StoreError::PreconditionFailed)
            }
            _ => Ok(()),
        }
    }
}

pub(crate) struct Store {
    paths: StorePaths,
    buckets: RwLock<BTreeSet<String>>,
    /// By `BUCKET/KEY`. Never locked during I/O.
    objects: RwLock<BTreeMap<String, Arc<Object>>>,
    /// Striped by path. They keep an object's file and its entry in `objects` consistent.
    path_locks: Vec<RwLock<()>>,
    pub replication_log: Option<ReplicationLog>,
    pub virtual_objects: Option<VirtualObjects>,
}

/// Hashes `files` on all cores.
fn load_objects(
    paths: &StorePaths,
    files: &[(String, PathBuf)],
) -> io::Result<BTreeMap<String, Arc<Object>>> {
    let (next_index, objects) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
    let load_remaining_files = || {
        while let Some((path, file)) = files.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            let etag = fs::read_to_string(paths.resolve_etag_file(file)?).ok();
            let object = Arc::new(Object::from_file(file, etag)?);
            objects.lock().insert(path.clone(), object);
        }
        io::Result::Ok(())
    };
    let thread_count = thread::available_parallelism()?.get().min(files.len());
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(load_remaining_files)));
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })?;
    Ok(objects.into_inner())
}

impl Store {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let paths = StorePaths::create(directory)?;
        let buckets = paths.scan_buckets()?;
        let objects = load_objects(&paths, &paths.scan_objects(&buckets)?)?;
        Ok(Self {
            paths,
            buckets: RwLock::new(buckets.into_iter().collect()),
            objects: RwLock::new(objects),
            path_locks: (0..PATH_LOCK_COUNT).map(|_| RwLock::new(())).collect(),
            replication_log: None,
            virtual_objects: None,
        })
    }

    /// Shares the existing and future objects under `prefix` with replicas.
    pub fn start_replication_log(&mut self, prefix: &str) {
        let log = ReplicationLog::new(prefix.to_owned());
        for (path, object) in self.objects.get_mut() {
            log.prepare_write(path);
            log.share_object(path, object);
        }
        self.replication_log = Some(log);
    }

    /// The path for a file of the emulator's own state, outside every bucket.
    pub fn resolve_internal_file(&self, name: &str) -> PathBuf {
        self.paths.internal_directory.join(name)
    }

    pub fn list_buckets(&self) -> Vec<String> {
        self.buckets.read().iter().cloned().collect()
    }

    /// Fails unless the bucket of `path` (`BUCKET` or `BUCKET/KEY`) exists.
    pub fn check_bucket(&self, path: &str) -> Result<(), StoreError> {
        let bucket = path.split('/').next().unwrap_or_default();
        if !self.buckets.read_recursive().contains(bucket) {
            return Err(StoreError::NoSuchBucket(bucket.to_owned()));
        }
        Ok(())
    }

    pub fn create_bucket(&self, bucket: &str) -> Result<(), StoreError> {
        if !is_valid_bucket_name(bucket) {
            return Err(StoreError::InvalidBucketName);
        }
        let mut buckets = self.buckets.write();
        fs::create_dir_all(self.paths.root.join(bucket))?;
        buckets.insert(bucket.to_owned());
        Ok(())
    }

    pub fn delete_bucket(&self, bucket: &str) -> Result<(), StoreError> {
        self.check_bucket(bucket)?;
        let mut buckets = self.buckets.write();
        let prefix = format!("{bucket}/");
        if self.find_next_object(&prefix, "").is_some() {
            return Err(StoreError::BucketNotEmpty(bucket.to_owned()));
        }
        fs::remove_dir_all(self.paths.root.join(bucket))?;
        buckets.remove(bucket);
        Ok(())
    }

    /// Returns the first object whose path starts with `prefix` and is greater than `after`.
    pub fn find_next_object(&self, prefix: &str, after: &str) -> Option<(String, Arc<Object>)> {
        let start = if after < prefix {
            Bound::Included(prefix)
        } else {
            Bound::Excluded(after)
        };
        let objects = self.objects.read();
        let (path, object) = objects.range::<str, _>((start, Bound::Unbounded)).next()?;
        path.starts_with(prefix)
            .then(|| (path.clone(), object.clone()))
    }

    /// Returns the virtual objects if `path` is or was one of them.
    pub fn select_virtual_objects(&self, path: &str) -> Option<&VirtualObjects> {
        let objects = self.virtual_objects.as_ref()?;
        objects.source.contains_path(path).then_some(objects)
    }

    pub fn is_virtual(&self, path: &str) -> bool {
        self.select_virtual_objects(path).is_some()
    }

    /// Opens a stored object.
    pub fn open_object(&self, path: &str) -> Result<(Arc<Object>, Arc<File>), StoreError> {
        let path_guard = self.get_path_lock(path).read();
        if let Some(object) = self.get_object(path) {
            match object.open_file() {
                // Another program deleted the file.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                file => return Ok((object, file?)),
            }
        }
        drop(path_guard);
        self.check_bucket(path)?;
        Err(StoreError::NoSuchKey(path.to_owned()))
    }

    /// Creates a file that starts with `bytes`, for [`Self::commit_object`].
    pub fn stage_file(&self, bytes: &[u8]) -> io::Result<NamedTempFile> {
        let mut file = NamedTempFile::new_in(&self.paths.staging_directory)?;
        file.write_all(bytes)?;
        Ok(file)
    }

    /// Like [`Self::stage_file`], but links to the staged file at `path` instead of copying it.
    pub fn stage_link(&self, path: &Path) -> io::Result<NamedTempFile> {
        tempfile::Builder::new().make_in(&self.paths.staging_directory, |link_path| {
            fs::hard_link(path, link_path)?;
            File::open(link_path)
        })
    }

    /// Atomically checks `precondition` and makes `staged` the content of `path`. Without a
    /// `multipart_etag`, the ETag is the MD5 of `staged`.
    pub fn commit_object(
        &self,
        path: &str,
        staged: NamedTempFile,
        multipart_etag: Option<String>,
        precondition: Precondition<'_>,
    ) -> Result<Arc<Object>, StoreError> {
        // The kernel's own timestamps are too coarse to identify a version.
        staged.as_file().set_modified(SystemTime::now())?;
        if let Some(etag) = &multipart_etag {
            fs::write(self.paths.resolve_etag_file(staged.path())?, etag)?;
        }
        let mut object = Object::from_file(staged.path(), multipart_etag)?;
        self.modify_path(path, precondition, |current| {
            object.file_path = match current {
                Some(current) if fs::rename(staged.path(), &current.file_path).is_ok() => {
                    current.file_path.clone()
                }
                _ => self.paths.install_file(staged.path(), path)?,
            };
            let object = Arc::new(object);
            self.objects.write().insert(path.to_owned(), object.clone());
            if let Some(log) = &self.replication_log {
                log.share_object(path, &object);
            }
            Ok(object)
        })
    }

    /// Changes an object's modification time.
    pub fn set_modified_time(
        &self,
        path: &str,
        modified: SystemTime,
    ) -> Result<Arc<Object>, StoreError> {
        self.modify_path(path, Precondition::None, |current| {
            let current = current.ok_or(io::ErrorKind::NotFound)?;
            current.open_file()?.set_modified(modified)?;
            let object = Arc::new(Object::from_file(
                &current.file_path,
                Some(current.headers.etag.clone()),
            )?);
            self.objects.write().insert(path.to_owned(), object.clone());
            Ok(object)
        })
    }

    /// Deleting an absent object succeeds.
    pub fn delete_object(
        &self,
        path: &str,
        precondition: Precondition<'_>,
    ) -> Result<(), StoreError> {
        if let (Some(objects), Precondition::None) =
            (self.select_virtual_objects(path), precondition)
        {
            objects.delete_object(path);
            return Ok(());
        }
        self.modify_path(path, precondition, |current| {
            if let Some(current) = current.filter(|current| current.file_path.exists()) {
                fs::remove_file(&current.file_path)?;
            }
            self.objects.write().remove(path);
            Ok(())
        })
    }

    /// Calls `modify` with the current object, with exclusive access to `path`.
    fn modify_path<T>(
        &self,
        path: &str,
        precondition: Precondition<'_>,
        modify: impl FnOnce(Option<&Object>) -> io::Result<T>,
    ) -> Result<T, StoreError> {
        if self.is_virtual(path) {
            return Err(StoreError::VirtualObject(path.to_owned()));
        }
        if let Some(log) = &self.replication_log {
            log.prepare_write(path);
        }
        let _bucket_guard = self.buckets.read();
        self.check_bucket(path)?;
        let path_guard = self.get_path_lock(path).write();
        let current = self.get_object(path);
        precondition.check(path, current.as_deref())?;
        // Freeing a large file is slow. Keeping it open defers that until the path is unlocked.
        let _previous_file = current.as_ref().map(|object| object.open_file());
        let result = modify(current.as_deref());
        drop(path_guard);
        Ok(result?)
    }

    fn get_object(&self, path: &str) -> Option<Arc<Object>> {
        self.objects.read().get(path).cloned()
    }

    fn get_path_lock(&self, path: &str) -> &RwLock<()> {
        &self.path_locks[xxh3_64(path.as_bytes()) as usize % PATH_LOCK_COUNT]
    }
}
