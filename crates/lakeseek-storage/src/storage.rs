//! General object operations, on `object_store`.
//!
//! Writes are atomic and durable. Every operation except [`Storage::put_if`] retries transient
//! failures a few times, and single requests are repeated if they stall. Callers that need a
//! bound on the time apply their own timeout.

use std::collections::HashSet;
use std::fmt;
use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::bulk_hedging::BulkHedger;
use crate::clients::{ErrorObserver, Retries, decode_listed_key, escape_key};
use crate::error_response::Failure;
use crate::http::HttpObject;
use crate::object_url::{ObjectUrl, RemoteObject, Service};
use crate::pacing::{TransferFlow, TransferPacer};
use crate::routes::Routes;
use crate::stall::{OverdueRequests, receive_body};
use crate::{ReadUsage, RejectionKind, Result, StorageConfig, StorageError, local};

const MAX_COMPARED_READS: usize = 5;
const MAX_BODY_ATTEMPTS: usize = 4;

/// Identifies the content of an object. Equal content may have an equal tag. For the conditional
/// writes of GCS, it is the object's generation.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ETag(pub String);

/// The state that an object must be in for [`Storage::put_if`] to write it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutCondition {
    Absent,
    Matches(ETag),
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum PutOutcome {
    Written(ETag),
    /// Nothing was written: the condition was false, or a concurrent write interfered. Read the
    /// object again; it may be unchanged or absent.
    Conflict,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ObjectInfo {
    /// Starts with the URL that was passed to [`Storage::list`].
    pub url: String,
    pub size: u64,
    pub last_modified: DateTime<Utc>,
    /// Changes with the content. It is not for [`Storage::put_if`].
    pub etag: Option<String>,
}

/// A handle to object storage. Cheap to clone, and usable from several runtimes.
#[derive(Clone)]
pub struct Storage {
    config: Arc<StorageConfig>,
    backend: Backend,
    compares_reads: bool,
    read_permits: Option<Arc<Semaphore>>,
    hedger: Option<Arc<BulkHedger>>,
    usage: Option<ReadUsage>,
    range_read_count: Option<Arc<AtomicU64>>,
    pacer: Arc<TransferPacer>,
    pub(crate) overdue: Arc<OverdueRequests>,
    pub(crate) flow: Option<Arc<TransferFlow>>,
}

#[derive(Clone)]
enum Backend {
    Standard(Arc<Routes>),
    #[cfg_attr(not(feature = "testing"), expect(dead_code))]
    Custom(Arc<dyn ObjectStore>),
}

impl fmt::Debug for Storage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("Storage")
            .field(&self.config)
            .finish()
    }
}

impl Storage {
    /// Validates `config`. Sends no request.
    pub fn new(config: StorageConfig) -> Result<Self> {
        let backend = Backend::Standard(Arc::new(Routes::new(&config)?));
        Ok(Self {
            config: Arc::new(config),
            backend,
            compares_reads: false,
            read_permits: None,
            hedger: None,
            usage: None,
            range_read_count: None,
            pacer: Arc::default(),
            overdue: Arc::default(),
            flow: None,
        })
    }

    /// Serves `s3://BUCKET/KEY` from the path `BUCKET/KEY` of `store`, for tests and simulations.
    #[cfg(feature = "testing")]
    pub fn with_object_store(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            config: Arc::default(),
            backend: Backend::Custom(store),
            compares_reads: false,
            read_permits: None,
            hedger: None,
            usage: None,
            range_read_count: None,
            pacer: Arc::default(),
            overdue: Arc::default(),
            flow: None,
        }
    }

    /// Returns an empty store that holds `s3://` objects in memory.
    #[cfg(feature = "testing")]
    pub fn in_memory() -> Self {
        Self::with_object_store(Arc::new(object_store::memory::InMemory::new()))
    }

    pub fn config(&self) -> &StorageConfig {
        &self.config
    }

    /// Returns a handle for objects that have no checksum of their own.
    ///
    /// Where the transport has no integrity check (an `http://` endpoint), `get`, `get_range` and
    /// `get_tagged` read twice, and again until two results are equal.
    pub fn with_verified_reads(&self) -> Self {
        Self {
            compares_reads: true,
            ..self.clone()
        }
    }

    /// Returns a handle that, together with its clones, has at most `max_read_count` GET and HEAD
    /// requests in flight. Further reads wait in order of arrival.
    pub fn with_read_limit(&self, max_read_count: usize) -> Self {
        Self {
            read_permits: Some(Arc::new(Semaphore::new(max_read_count))),
            ..self.clone()
        }
    }

    /// Returns a handle whose `get_range` duplicates unusually slow requests, at most 4% of all.
    pub fn with_hedged_reads(&self) -> Self {
        Self {
            hedger: Some(Arc::default()),
            ..self.clone()
        }
    }

    /// Returns a handle whose reads of remote objects are counted in `usage`.
    pub fn with_usage(&self, usage: ReadUsage) -> Self {
        Self {
            usage: Some(usage),
            ..self.clone()
        }
    }

    /// Returns a handle that increments `count` after each successful request of `get_range`.
    pub fn with_range_read_counter(&self, count: Arc<AtomicU64>) -> Self {
        Self {
            range_read_count: Some(count),
            ..self.clone()
        }
    }

    /// Returns the pacer that this handle shares with all of its clones.
    pub fn get_pacer(&self) -> &Arc<TransferPacer> {
        &self.pacer
    }

    /// Returns a handle whose `get_range` and uploads of files keep to the rate of `flow`.
    pub fn with_pacing(&self, flow: Arc<TransferFlow>) -> Self {
        Self {
            flow: Some(flow),
            ..self.clone()
        }
    }

    /// Among the requests of this handle and its clones for objects below `directory_url`, returns the
    /// URL of the one that has been overdue for longest, and since when. Lookups' reads are omitted.
    pub fn find_overdue_request(&self, directory_url: &str) -> Option<(String, Instant)> {
        self.overdue.find_oldest_request(&to_prefix(directory_url))
    }

    fn build_get_options(&self) -> GetOptions {
        let mut options = GetOptions::new();
        if let Some(usage) = &self.usage {
            options.extensions.insert(usage.clone());
        }
        options
    }

    async fn acquire_read_permit(&self) -> Option<SemaphorePermit<'_>> {
        self.read_permits.as_ref()?.acquire().await.ok()
    }

    pub async fn get(&self, url: &str) -> Result<Bytes> {
        self.compare_reads(url, || self.get_once(url)).await
    }

    /// Returns exactly the bytes of `range`. A range past the end of the object is an error.
    pub async fn get_range(&self, url: &str, range: Range<u64>) -> Result<Bytes> {
        if let Some(flow) = &self.flow {
            return self.get_paced_range(flow, url, range).await;
        }
        let read = self.compare_reads(url, || self.get_range_once(url, range.clone()));
        let bytes = read.await?;
        if let Some(count) = &self.range_read_count {
            count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(bytes)
    }

    async fn compare_reads<T: Hash, F: Future<Output = Result<T>>>(
        &self,
        url: &str,
        read_bytes: impl Fn() -> F,
    ) -> Result<T> {
        if !self.compares_reads || !self.needs_comparison(url)? {
            return read_bytes().await;
        }
        let compute_hash = |value: &T| {
            let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
            value.hash(&mut hasher);
            hasher.digest128()
        };
        let read_hash = async { read_bytes().await.map(|bytes| compute_hash(&bytes)) };
        let (first_hash, mut bytes) = futures::try_join!(read_hash, read_bytes())?;
        let mut hashes = HashSet::from([first_hash]);
        while hashes.insert(compute_hash(&bytes)) {
            if hashes.len() == MAX_COMPARED_READS {
                return Err(StorageError::unavailable(
                    url,
                    format!("{MAX_COMPARED_READS} reads returned different bytes"),
                ));
            }
            bytes = read_bytes().await?;
        }
        Ok(bytes)
    }

    /// Returns whether a read of `url` can be corrupted without notice.
    pub fn needs_comparison(&self, url: &str) -> Result<bool> {
        Ok(match (self.resolve_url(url)?, self.get_routes()) {
            (ObjectUrl::Remote(object), Some(routes)) => routes
                .find_clients(&object)
                .needs_comparison(object.service),
            _ => false,
        })
    }

    async fn get_once(&self, url: &str) -> Result<Bytes> {
        let (store, path) = self.resolve_store(url, Retries::Enabled)?;
        let _permit = self.acquire_read_permit().await;
        let response = self
            .overdue
            .send_idempotent_request(url, 0, || store.get_opts(&path, self.build_get_options()));
        receive_body(url, response.await.with_url(url)?).await
    }

    async fn get_range_once(&self, url: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let (_permit, length) = (self.acquire_read_permit().await, range.end - range.start);
        if let ObjectUrl::Local(path) = self.resolve_url(url)? {
            return local::read_range(url, path, range).await;
        }
        let (store, path) = self.resolve_store(url, Retries::Enabled)?;
        let options = self.build_get_options().with_range(Some(range.clone()));
        // The library retries a request, but not a response whose body is shorter than its range.
        let read_body = || async {
            for _ in 1..MAX_BODY_ATTEMPTS {
                if let Ok(bytes) = store.get_opts(&path, options.clone()).await?.bytes().await {
                    return Ok(bytes);
                }
            }
            store.get_opts(&path, options.clone()).await?.bytes().await
        };
        let send_request = || self.overdue.send_idempotent_request(url, length, read_body);
        let bytes = match &self.hedger {
            Some(hedger) => Box::pin(hedger.run_read(length, send_request)).await,
            None => send_request().await,
        }
        .with_url(url)?;
        if bytes.len() as u64 != length {
            let reason = format!("range {range:?} has only {} bytes", bytes.len());
            return Err(StorageError::rejected(
                url,
                RejectionKind::OutOfRange,
                reason,
            ));
        }
        Ok(bytes)
    }

    /// Sends one GET of a lookup, which schedules its own retries and hedges. Returns before the body.
    pub(crate) async fn send_range_request(
        &self,
        url: &str,
        range: Range<u64>,
    ) -> Result<GetResult, Failure> {
        let (store, path) = self.resolve_store(url, Retries::Disabled)?;
        let (mut options, observer) = (
            GetOptions::new().with_range(Some(range)),
            ErrorObserver::default(),
        );
        options.extensions.insert(observer.clone());
        let response = store.get_opts(&path, options).await;
        if let Some(error) = observer.0.get() {
            return Err(error.to_failure(url));
        }
        Ok(response.with_url(url)?)
    }

    pub async fn get_size(&self, url: &str) -> Result<u64> {
        Ok(self.get_metadata(url).await?.size)
    }

    pub async fn get_modified_time(&self, url: &str) -> Result<DateTime<Utc>> {
        Ok(self.get_metadata(url).await?.last_modified)
    }

    pub async fn get_object_info(&self, url: &str) -> Result<ObjectInfo> {
        let object = self.get_metadata(url).await?;
        Ok(ObjectInfo {
            url: url.into(),
            size: object.size,
            last_modified: object.last_modified,
            etag: object.e_tag,
        })
    }

    /// Returns `None` if the store reports none.
    pub async fn get_etag(&self, url: &str) -> Result<Option<ETag>> {
        Ok(self.get_metadata(url).await?.e_tag.map(ETag))
    }

    /// Returns the setting by which the bucket of the object `url` keeps deleted and
    /// replaced objects, such as "versioning". Listings do not show those objects.
    pub async fn read_retention(&self, url: &str) -> Result<Option<String>> {
        let (ObjectUrl::Remote(object), Some(routes)) = (self.resolve_url(url)?, self.get_routes())
        else {
            return Ok(None);
        };
        // On GCS every object has a version.
        if object.service != Service::Gcs {
            let version = match self.get_metadata(url).await {
                Err(error) if error.is_not_found() => None,
                result => result?.version,
            };
            if version.is_some_and(|version| version != "null") {
                return Ok(Some("versioning".into()));
            }
        }
        let clients = routes.find_clients(&object);
        clients.read_retention(url, &object).await
    }

    /// Returns the region that S3 reports for the bucket of `url`, if it reports one.
    pub async fn read_bucket_region(&self, url: &str) -> Result<Option<String>> {
        match (self.resolve_url(url)?, self.get_routes()) {
            (ObjectUrl::Remote(object), Some(routes)) if object.service == Service::S3 => {
                let clients = routes.find_clients(&object);
                clients.read_bucket_region(url, &object.bucket).await
            }
            _ => Ok(None),
        }
    }

    /// Returns the reads per second of the object `url` that leave the store room for its writes.
    pub fn get_max_read_rate(&self, url: &str) -> Option<u32> {
        match self.resolve_url(url) {
            // Azure's target is 3,000 requests a second for one blob.
            Ok(ObjectUrl::Remote(object)) if object.service == Service::Azure => Some(2_000),
            _ => None,
        }
    }

    /// Returns a tag that the store of `url` accepts as well-formed, and that no object has.
    pub fn build_mismatched_tag(&self, url: &str) -> Result<ETag> {
        Ok(ETag(match self.resolve_url(url)? {
            ObjectUrl::Remote(object) if object.service == Service::Gcs => "1".into(),
            ObjectUrl::Remote(object) if object.service == Service::Azure => "\"0x1\"".into(),
            _ => format!("\"{:032}\"", 0),
        }))
    }

    async fn get_metadata(&self, url: &str) -> Result<object_store::ObjectMeta> {
        let (store, path) = self.resolve_store(url, Retries::Enabled)?;
        let _permit = self.acquire_read_permit().await;
        let options = self.build_get_options().with_head(true);
        let response = self
            .overdue
            .send_idempotent_request(url, 0, || store.get_opts(&path, options.clone()))
            .await;
        // A HEAD response has no body, so only a GET tells a missing bucket from a missing object.
        if matches!(response, Err(object_store::Error::NotFound { .. }))
            && self.get_routes().is_some()
            && matches!(self.resolve_url(url)?, ObjectUrl::Remote(_))
        {
            let options = self.build_get_options().with_range(Some(0..1));
            let read = self
                .overdue
                .send_idempotent_request(url, 0, || store.get_opts(&path, options.clone()))
                .await;
            read.with_url(url)?;
        }
        Ok(response.with_url(url)?.meta)
    }

    /// Returns the object with the tag that [`Storage::put_if`] takes, or `None` if it is absent.
    pub async fn get_tagged(&self, url: &str) -> Result<Option<(Bytes, ETag)>> {
        self.compare_reads(url, || self.get_tagged_once(url, Retries::Enabled))
            .await
    }

    /// Like [`Storage::get_tagged`], but returns the first error, for a caller with its own retries.
    pub async fn get_tagged_without_retries(&self, url: &str) -> Result<Option<(Bytes, ETag)>> {
        self.compare_reads(url, || self.get_tagged_once(url, Retries::Disabled))
            .await
    }

    /// Reads the object once, or returns `None` if its tag is `etag`. Local files have no tag here,
    /// because their modification time can miss a write. The tag is not for [`Storage::put_if`].
    pub async fn get_if_changed(
        &self,
        url: &str,
        etag: Option<ETag>,
    ) -> Result<Option<(Bytes, Option<ETag>)>> {
        let (store, path) = self.resolve_store(url, Retries::Enabled)?;
        let is_local = self.is_local(url);
        let options = self
            .build_get_options()
            .with_if_none_match(etag.map(|ETag(etag)| etag));
        let _permit = self.acquire_read_permit().await;
        let response = match self
            .overdue
            .send_idempotent_request(url, 0, || store.get_opts(&path, options.clone()))
            .await
        {
            Err(object_store::Error::NotModified { .. }) => return Ok(None),
            result => result.with_url(url)?,
        };
        let etag = response.meta.e_tag.clone().filter(|_| !is_local).map(ETag);
        Ok(Some((receive_body(url, response).await?, etag)))
    }

    async fn get_tagged_once(&self, url: &str, retries: Retries) -> Result<Option<(Bytes, ETag)>> {
        let (store, path) = self.resolve_store(url, retries)?;
        let _permit = self.acquire_read_permit().await;
        let response = match self
            .overdue
            .send_idempotent_request(url, 0, || store.get_opts(&path, self.build_get_options()))
            .await
        {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            result => result.with_url(url)?,
        };
        let (etag, version) = (response.meta.e_tag.clone(), response.meta.version.clone());
        let bytes = receive_body(url, response).await?;
        let etag = match self.resolve_url(url)? {
            ObjectUrl::Local(_) => local::compute_etag(&bytes),
            ObjectUrl::Remote(object) => select_tag(url, object.service, etag, version)?,
        };
        Ok(Some((bytes, etag)))
    }

    pub async fn put(&self, url: &str, bytes: Bytes) -> Result<()> {
        let (store, path) = self.resolve_store(url, Retries::Enabled)?;
        self.overdue
            .send_idempotent_request(url, bytes.len() as u64, || {
                store.put(&path, bytes.clone().into())
            })
            .await
            .with_url(url)
            .map(drop)
    }

    /// Writes the object if `condition` holds. Repeats only a request that the store refused or throttled.
    ///
    /// After an error the outcome is unknown: the write may have happened, or may still happen.
    pub async fn put_if(
        &self,
        url: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<PutOutcome> {
        use object_store::Error::{AlreadyExists, NotFound, Precondition};
        let service = match self.resolve_url(url)? {
            ObjectUrl::Remote(object) => object.service,
            ObjectUrl::Local(path) => {
                let write_file = move || local::write_if(&path, &bytes, &condition);
                return tokio::task::spawn_blocking(write_file)
                    .await
                    .unwrap_or_else(|error| Err(error.into()))
                    .map_err(|error| StorageError::unavailable(url, error));
            }
        };
        let is_update = condition != PutCondition::Absent;
        let mode = match condition {
            PutCondition::Absent => PutMode::Create,
            PutCondition::Matches(ETag(tag)) => PutMode::Update(UpdateVersion {
                version: (service == Service::Gcs).then(|| tag.clone()),
                e_tag: Some(tag),
            }),
        };
        let (store, path) = self.resolve_store(url, Retries::Disabled)?;
        let byte_count = bytes.len() as u64;
        let request = store.put_opts(&path, bytes.into(), mode.into());
        match self.overdue.track_request(url, byte_count, request).await {
            Err(AlreadyExists { .. } | Precondition { .. }) => Ok(PutOutcome::Conflict),
            Err(NotFound { .. }) if is_update => Ok(PutOutcome::Conflict),
            result => {
                let written = result.with_url(url)?;
                select_tag(url, service, written.e_tag, written.version).map(PutOutcome::Written)
            }
        }
    }

    /// Lists all objects below `directory_url`, recursively, sorted by URL.
    ///
    /// Omits directory markers, whose keys end with `/`.
    pub async fn list(&self, directory_url: &str) -> Result<Vec<ObjectInfo>> {
        self.list_from(directory_url, None).await
    }

    /// As [`Self::list`], but may omit the names that do not sort after `offset`.
    pub async fn list_from(
        &self,
        directory_url: &str,
        offset: Option<&str>,
    ) -> Result<Vec<ObjectInfo>> {
        self.list_objects(directory_url, offset, None, true).await
    }

    /// As [`Self::list_from`], and may also omit the names that sort after `end`.
    pub async fn list_between(
        &self,
        directory_url: &str,
        offset: &str,
        end: &str,
    ) -> Result<Vec<ObjectInfo>> {
        self.list_objects(directory_url, Some(offset), Some(end), true)
            .await
    }

    /// Returns false if [`Self::list_from`] lists all of `directory_url`, whatever its offset.
    pub fn accepts_list_offset(&self, directory_url: &str) -> bool {
        match (self.resolve_url(directory_url), &self.backend) {
            // Directory buckets and Azurite take no offset.
            (Ok(ObjectUrl::Remote(object)), Backend::Standard(routes)) => {
                object.service != Service::Azure
                    && !routes.find_clients(&object).s3.is_express(&object.bucket)
            }
            _ => true,
        }
    }

    /// As [`Self::list`], but omits the objects of subdirectories.
    pub async fn list_children(&self, directory_url: &str) -> Result<Vec<ObjectInfo>> {
        self.list_objects(directory_url, None, None, false).await
    }

    /// Lists the names of the immediate subdirectories. A local one may be empty.
    pub async fn list_subdirectories(&self, directory_url: &str) -> Result<Vec<String>> {
        let (store, directory_path) = self.resolve_store(directory_url, Retries::Enabled)?;
        let listing = store.list_with_delimiter(Some(&directory_path)).await;
        let prefixes = listing.with_url(directory_url)?.common_prefixes;
        let names = prefixes.iter().filter_map(|prefix| prefix.filename());
        Ok(names.map(String::from).collect())
    }

    async fn list_objects(
        &self,
        directory_url: &str,
        offset: Option<&str>,
        end: Option<&str>,
        is_recursive: bool,
    ) -> Result<Vec<ObjectInfo>> {
        let (store, directory_path) = self.resolve_store(directory_url, Retries::Enabled)?;
        let offset = offset.filter(|_| self.accepts_list_offset(directory_url));
        let offset = offset.map(|name| directory_path.clone().join(name));
        let (prefix, has_encoded_keys) = match (self.resolve_url(directory_url)?, &self.backend) {
            (ObjectUrl::Remote(object), Backend::Standard(_)) => {
                (to_prefix(&object.key), object.service != Service::Azure)
            }
            _ => (to_prefix(directory_path.as_ref()), false),
        };
        let mut listing = match &offset {
            Some(offset) => store.list_with_offset(Some(&directory_path), offset),
            None if is_recursive => store.list(Some(&directory_path)),
            None => {
                let result = store.list_with_delimiter(Some(&directory_path)).await;
                Box::pin(futures::stream::iter(
                    result.with_url(directory_url)?.objects.into_iter().map(Ok),
                ))
            }
        };
        let mut objects = Vec::new();
        while let Some(object) = (self
            .overdue
            .track_request(directory_url, 0, listing.try_next()))
        .await
        .with_url(directory_url)?
        {
            let mut key = String::from(object.location);
            if has_encoded_keys {
                key = decode_listed_key(&key).ok_or_else(|| {
                    StorageError::unavailable(directory_url, "a listed key is malformed")
                })?;
            }
            // Only S3 and GCS encode keys, and their listings with an offset are sorted.
            let is_sorted = has_encoded_keys && offset.is_some();
            if is_sorted && end.is_some() && key.strip_prefix(&prefix) > end {
                break;
            }
            if let Some(relative_path) = key.strip_prefix(&prefix)
                && !key.ends_with('/')
            {
                objects.push(ObjectInfo {
                    url: to_prefix(directory_url) + relative_path,
                    size: object.size,
                    last_modified: object.last_modified,
                    etag: object.e_tag,
                });
            }
        }
        objects.sort_unstable_by(|left, right| left.url.cmp(&right.url));
        Ok(objects)
    }

    /// As [`Self::list`], with the comparison of [`Self::with_verified_reads`]. It is for a
    /// directory that does not change, in which a corrupted name would hide an object.
    pub async fn list_verified(&self, directory_url: &str) -> Result<Vec<ObjectInfo>> {
        let storage = self.with_verified_reads();
        storage
            .compare_reads(directory_url, || self.list(directory_url))
            .await
    }

    /// Deletes the object. Deleting an absent object succeeds.
    pub async fn delete(&self, url: &str) -> Result<()> {
        let (store, path) = self.resolve_store(url, Retries::Enabled)?;
        let result = match (self.resolve_url(url)?, self.get_routes()) {
            (ObjectUrl::Remote(object), Some(routes)) if object.service == Service::Azure => {
                routes.find_clients(&object).delete_blob(url, &object).await
            }
            _ => self
                .overdue
                .send_idempotent_request(url, 0, || store.delete(&path))
                .await
                .with_url(url),
        };
        match result {
            Err(error) if error.is_not_found() => Ok(()),
            result => result,
        }
    }

    /// Returns whether `url` names a local file, after path mappings.
    pub fn is_local(&self, url: &str) -> bool {
        matches!(self.resolve_url(url), Ok(ObjectUrl::Local(_)))
    }

    pub(crate) fn resolve_url(&self, url: &str) -> Result<ObjectUrl> {
        let mapped_url = self.config.map_url(url);
        let is_bare = url.starts_with('/') && mapped_url == url;
        let routes = self.get_routes().filter(|_| is_bare);
        match routes.and_then(|routes| routes.bare_keys.resolve_path(url)) {
            Some(object) => Ok(ObjectUrl::Remote(object)),
            None => ObjectUrl::parse(&mapped_url),
        }
    }

    /// Returns `None` if remote URLs are served by a custom `ObjectStore`.
    pub(crate) fn get_routes(&self) -> Option<&Routes> {
        match &self.backend {
            Backend::Standard(routes) => Some(routes),
            Backend::Custom(_) => None,
        }
    }

    /// Returns `None` if the minimal HTTP client cannot read `object`.
    pub(crate) fn resolve_http_object(&self, object: &RemoteObject) -> Result<Option<HttpObject>> {
        self.get_routes().map_or(Ok(None), |routes| {
            routes.find_clients(object).resolve_http_object(object)
        })
    }

    pub(crate) fn resolve_store(
        &self,
        url: &str,
        retries: Retries,
    ) -> Result<(Arc<dyn ObjectStore>, ObjectPath)> {
        let (store, path): (Arc<dyn ObjectStore>, _) = match (self.resolve_url(url)?, &self.backend)
        {
            (ObjectUrl::Local(path), _) => (
                Arc::new(LocalFileSystem::new().with_fsync(true)),
                ObjectPath::from_absolute_path(path),
            ),
            (ObjectUrl::Remote(object), Backend::Standard(routes)) => {
                let clients = routes.find_clients(&object);
                let key = match object.service {
                    Service::Azure => object.key,
                    _ => escape_key(&object.key)
                        .ok_or_else(|| StorageError::invalid_url(url, "the key contains U+FDD0"))?,
                };
                let client = clients.get_client(object.service, object.bucket, retries)?;
                (client, ObjectPath::parse(key))
            }
            (ObjectUrl::Remote(RemoteObject { bucket, key, .. }), Backend::Custom(store)) => {
                (store.clone(), ObjectPath::parse(format!("{bucket}/{key}")))
            }
        };
        Ok((
            store,
            path.map_err(|error| StorageError::invalid_url(url, error))?,
        ))
    }
}

/// Returns what the names below `directory` start with.
fn to_prefix(directory: &str) -> String {
    match directory {
        "" => String::new(),
        _ => format!("{}/", directory.strip_suffix('/').unwrap_or(directory)),
    }
}

/// Returns the value that the conditional writes of `service` compare.
fn select_tag(
    url: &str,
    service: Service,
    etag: Option<String>,
    version: Option<String>,
) -> Result<ETag> {
    let (tag, name) = match service {
        Service::Gcs => (version, "generation"),
        Service::S3 | Service::Azure => (etag, "ETag"),
    };
    tag.map(ETag)
        .ok_or_else(|| StorageError::unavailable(url, format!("the response has no {name}")))
}

trait WithUrl<T> {
    fn with_url(self, url: &str) -> Result<T>;
}

impl<T> WithUrl<T> for object_store::Result<T> {
    fn with_url(self, url: &str) -> Result<T> {
        self.map_err(|error| StorageError::from_object_store(url, error))
    }
}
