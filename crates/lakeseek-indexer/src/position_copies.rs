//! Copies the positions of live position delete files and deletion vectors to the index store.
//!
//! A purge needs them if a delete file has become unreadable. A copy has no value of the table.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use lakeseek_metadata::{FileIdSet, IndexPaths, StoredFormat, read_intact_object, write_object};
use lakeseek_replica::delete_objects;
use lakeseek_source::{
    DeleteFile, DeleteId, FileTracker, PositionSource, PositionsByFile, TableError, TableReader,
    TrackerChange,
};
use lakeseek_storage::Storage;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::error::{IndexingError, Result};

/// An object ends with the delete at which it reaches this size.
const TARGET_OBJECT_BYTES: usize = 128 << 10;
/// The encoded size of a path hash and a `DeleteId`.
const ENTRY_OVERHEAD_BYTES: usize = 32;
const READ_CONCURRENCY: usize = 32;

/// The keys of each inner map are the path hashes of data files.
#[derive(Default, Serialize, Deserialize)]
struct CopyObject {
    deletes: BTreeMap<DeleteId, BTreeMap<u128, FileIdSet>>,
}

impl StoredFormat for CopyObject {
    const MAGIC: [u8; 4] = *b"LSPC";
    const FORMAT_VERSION: u8 = 1;
}

#[derive(Default)]
struct ObjectDirectory {
    /// A damaged object has no ids.
    ids_by_url: BTreeMap<Arc<str>, Vec<DeleteId>>,
    urls_by_id: HashMap<DeleteId, Arc<str>>,
    /// The objects that had no live delete in the last `synchronize_copies`.
    unused_urls: BTreeSet<Arc<str>>,
}

impl ObjectDirectory {
    fn insert_object(&mut self, url: Arc<str>, ids: Vec<DeleteId>) {
        self.urls_by_id
            .extend(ids.iter().map(|id| (*id, url.clone())));
        self.ids_by_url.insert(url, ids);
    }

    fn remove_objects(&mut self, urls: &BTreeSet<Arc<str>>) {
        self.urls_by_id.clear();
        for (url, ids) in std::mem::take(&mut self.ids_by_url) {
            if !urls.contains(&url) {
                self.insert_object(url, ids);
            }
        }
    }
}

pub(crate) struct PositionCopies {
    storage: Storage,
    directory_url: String,
    directory: Mutex<ObjectDirectory>,
    first_listing: OnceCell<()>,
}

impl PositionCopies {
    pub fn new(storage: &Storage, paths: &IndexPaths) -> Self {
        Self {
            storage: storage.clone(),
            directory_url: format!("{}/positions", paths.index_url()),
            directory: Mutex::default(),
            first_listing: OnceCell::new(),
        }
    }

    /// Copies the readable deletes that the encoded `change` adds to `tracker`, or all
    /// missing ones if `has_retries`. A failure must not
    /// delay their indexing, so it is only logged, and the next synchronization repeats the copy.
    pub async fn copy_deletes(
        self: Arc<Self>,
        reader: TableReader,
        tracker: FileTracker,
        change: Bytes,
        has_retries: bool,
    ) {
        let copy = async {
            let mut next = tracker.clone();
            next.apply(&TrackerChange::decode(&change)?)?;
            if !has_retries {
                next = next.select_new_manifests(&tracker);
            }
            self.write_missing_copies(&reader, &next).await
        };
        if let Err(error) = copy.await {
            tracing::warn!(%error, "cannot copy deleted positions; it will be retried");
        }
    }

    /// Starts a task that makes the copies match `tracker`, and ends `interval` later. No served or
    /// unpublished version may have other deletes than `tracker`.
    pub fn start_synchronization(
        self: Arc<Self>,
        reader: TableReader,
        tracker: FileTracker,
        interval: Duration,
    ) -> AbortOnDropHandle<()> {
        AbortOnDropHandle::new(tokio::spawn(async move {
            if let Err(error) = self.synchronize_copies(&reader, tracker).await {
                tracing::warn!(%error, "cannot update the copies of deleted positions; it will be retried");
            }
            sleep(interval).await;
        }))
    }

    /// Deletes an object only if two calls find it unused, because a step may have written it for
    /// the successor of `tracker`.
    async fn synchronize_copies(&self, reader: &TableReader, tracker: FileTracker) -> Result<()> {
        let live_ids =
            HashSet::<_>::from_iter(tracker.iter_position_deletes().map(|it| it.to_id()));
        let is_empty = live_ids.is_empty() && self.directory.lock().ids_by_url.is_empty();
        if !self.first_listing.initialized() {
            self.load_directory().await?;
        } else if !is_empty {
            self.refresh_directory().await?;
        }
        self.write_missing_copies(reader, &tracker).await?;
        let garbage_urls = {
            let mut directory = self.directory.lock();
            let mut unused_urls = BTreeSet::from_iter(directory.ids_by_url.keys().cloned());
            for url in live_ids
                .iter()
                .filter_map(|id| directory.urls_by_id.get(id))
            {
                unused_urls.remove(url);
            }
            let garbage_urls = &unused_urls & &directory.unused_urls;
            directory.unused_urls = unused_urls;
            directory.remove_objects(&garbage_urls);
            garbage_urls.iter().map(ToString::to_string).collect()
        };
        Ok(delete_objects(&self.storage, garbage_urls).await?)
    }

    async fn load_directory(&self) -> Result<()> {
        let listing = self
            .first_listing
            .get_or_try_init(|| self.refresh_directory());
        listing.await.copied()
    }

    async fn refresh_directory(&self) -> Result<()> {
        let known_urls = BTreeSet::from_iter(self.directory.lock().ids_by_url.keys().cloned());
        let objects = self.storage.list(&self.directory_url).await?;
        let stored_urls = BTreeSet::from_iter(objects.into_iter().map(|object| object.url.into()));
        let read_ids = |url: Arc<str>| async move {
            let ids = self.read_copies(&url).await?.deletes.into_keys().collect();
            Ok::<_, IndexingError>((url, ids))
        };
        let reads = Vec::from_iter((&stored_urls - &known_urls).into_iter().map(read_ids));
        let mut results = stream::iter(reads).buffered(READ_CONCURRENCY);
        while let Some((url, ids)) = results.try_next().await? {
            self.directory.lock().insert_object(url, ids);
        }
        self.directory
            .lock()
            .remove_objects(&(&known_urls - &stored_urls));
        Ok(())
    }

    async fn read_copies(&self, url: &str) -> Result<CopyObject> {
        let object = read_intact_object(&self.storage, url).await?;
        Ok(object.unwrap_or_default())
    }

    fn find_url(&self, id: &DeleteId) -> Option<Arc<str>> {
        self.directory.lock().urls_by_id.get(id).cloned()
    }

    async fn write_missing_copies(
        &self,
        reader: &TableReader,
        tracker: &FileTracker,
    ) -> Result<()> {
        let mut deletes = Vec::from_iter(tracker.iter_position_deletes().cloned());
        if !deletes.is_empty() {
            self.load_directory().await?;
        }
        deletes.retain(|delete| self.find_url(&delete.to_id()).is_none());
        let read_positions = |delete: Arc<DeleteFile>| {
            let reader = reader.clone();
            async move { (delete.to_id(), reader.load_all_positions(&delete).await) }
        };
        let mut results = stream::iter(deletes)
            .map(read_positions)
            .buffered(READ_CONCURRENCY)
            .boxed();
        let (mut object, mut size_bytes) = (CopyObject::default(), 0);
        while let Some((id, result)) = results.next().await {
            // The tasks of an unreadable delete report it.
            let Ok(positions) = result else { continue };
            let copy = object.deletes.entry(id).or_default();
            for (path_hash, mut positions) in Arc::unwrap_or_clone(positions) {
                positions.optimize();
                size_bytes += positions.serialized_size() + ENTRY_OVERHEAD_BYTES;
                copy.insert(path_hash, FileIdSet(positions));
            }
            if size_bytes >= TARGET_OBJECT_BYTES {
                self.write_copies(std::mem::take(&mut object)).await?;
                size_bytes = 0;
            }
        }
        self.write_copies(object).await
    }

    async fn write_copies(&self, object: CopyObject) -> Result<()> {
        if !object.deletes.is_empty() {
            let name: u64 = lakeseek_runtime::random();
            let url = format!("{}/{name:016x}", self.directory_url);
            write_object(&self.storage, &url, &object).await?;
            self.directory
                .lock()
                .insert_object(url.into(), object.deletes.into_keys().collect());
        }
        Ok(())
    }

    async fn read_copy(&self, id: DeleteId) -> Result<Option<PositionsByFile>> {
        self.load_directory().await?;
        let Some(url) = self.find_url(&id) else {
            return Ok(None);
        };
        let copy = self.read_copies(&url).await?.deletes.remove(&id);
        Ok(copy.map(|copy| copy.into_iter().map(|(hash, set)| (hash, set.0)).collect()))
    }
}

impl PositionSource for PositionCopies {
    fn load_copy(
        &self,
        id: DeleteId,
    ) -> BoxFuture<'_, Result<Option<PositionsByFile>, TableError>> {
        let convert_error = |error: IndexingError| TableError::PositionCopy(error.into());
        self.read_copy(id).map_err(convert_error).boxed()
    }
}
