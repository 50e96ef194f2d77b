//! Searches every segment, value object and version manifest of an index, whether or not a version still refers to it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_cluster::read_head;
use lakeseek_index::included::{
    ColumnSearch, KeyCounts, ValueObject, contains_block, get_segment_name,
};
use lakeseek_index::{IndexError, Segment};
use lakeseek_indexer::decode_planned_snapshot;
use lakeseek_source::{FileExtent, Snapshot};
use lakeseek_storage::{ObjectInfo, Storage};
use lakeseek_types::{FormatError, Key, Shard, StoredFormat, Version};
use quick_cache::sync::Cache;
use serde::Serialize;
use tokio::time::Instant;

use lakeseek_metadata::{
    IndexPaths, ObjectKind, VersionManifest, build_indexes_url, is_index_object, read_object,
};

use super::retention::{Retention, find_retention};
use super::segment_probes::ObjectSource;
use crate::progress::Progress;

const READ_CONCURRENCY: usize = 32;
/// These are read whole.
const VALUE_READ_CONCURRENCY: usize = 4;
const MAX_LISTINGS: usize = 20;
const PLAN_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The objects of one index in the index store.
pub struct StoredIndex {
    storage: Storage,
    paths: IndexPaths,
    indexes_url: String,
    manifests: Cache<Version, Arc<VersionManifest>>,
}

/// The records of one key in one object.
#[derive(Clone, Serialize)]
pub struct StoredCopies {
    pub url: String,
    pub record_count: usize,
}

/// The result of [`StoredIndex::find_copies`].
#[derive(Default)]
pub struct StoreSearch {
    pub copies: HashMap<Key, Vec<StoredCopies>>,
    /// What can hold keys, and was not searched.
    pub errors: Vec<String>,
}

impl StoreSearch {
    fn add_copies(&mut self, url: &str, counts: KeyCounts) {
        for (key, record_count) in counts {
            self.copies.entry(key).or_default().push(StoredCopies {
                url: url.into(),
                record_count,
            });
        }
    }
}

impl StoredIndex {
    pub async fn open(storage: &Storage, index_store: &str, name: &str) -> anyhow::Result<Self> {
        let head = read_head(storage, index_store, name).await?;
        let head = head.with_context(|| {
            format!("{index_store} has no index named {name:?}; `lakeseek serve` builds it")
        })?;
        Ok(Self {
            storage: storage.clone(),
            paths: IndexPaths::new(index_store, name, head.incarnation),
            indexes_url: build_indexes_url(index_store),
            manifests: Cache::new(64),
        })
    }

    /// Call it soon after `version` was served, because old manifests are collected.
    pub async fn load_manifest(&self, version: Version) -> anyhow::Result<Arc<VersionManifest>> {
        let url = self.paths.manifest_url(version);
        let read = async { Ok(Arc::new(read_object(&self.storage, &url).await?)) };
        self.manifests.get_or_insert_async(&version, read).await
    }

    /// Returns the names of all indexes that have records in the store, configured or not.
    pub async fn list_index_names(&self) -> anyhow::Result<BTreeSet<String>> {
        let objects = self.storage.list(&self.indexes_url).await?;
        let urls = objects
            .iter()
            .map(|object| &object.url)
            .filter(|url| has_records(url));
        Ok(urls
            .filter_map(|url| {
                Some(
                    url.strip_prefix(&self.indexes_url)?
                        .split('/')
                        .nth(1)?
                        .into(),
                )
            })
            .collect())
    }

    /// `version` must exist.
    pub async fn find_retention(&self, version: Version) -> Option<Retention> {
        find_retention(&self.storage, &self.paths.manifest_url(version)).await
    }

    /// Returns the keys of `shard` that have any record, live or not, in the generation of `version`.
    pub async fn list_keys(
        &self,
        version: &VersionManifest,
        shard: Shard,
    ) -> anyhow::Result<BTreeSet<Key>> {
        let paths = self.paths.generation(version.generation);
        let mut keys = BTreeSet::new();
        let read = move |segment: Segment, _: &ObjectSource| segment.list_keys(shard);
        let visits = self.visit_segments(paths.url(), &[], read, |_, found| keys.extend(found));
        // If a version needs such a segment, the lookups of the table's keys show it.
        for error in visits.await? {
            tracing::warn!(%error, "skipped a corrupt segment");
        }
        Ok(keys)
    }

    /// Waits up to `timeout` while an index that is not among `other_index_names` has a plan for a
    /// snapshot before `current`. Its workers can still store rows that the table has lost since.
    /// Returns an error for each such plan that remains. Without `current`, every plan is one.
    pub async fn await_earlier_plans(
        &self,
        current: Option<&Snapshot>,
        other_index_names: &[&str],
        timeout: Duration,
    ) -> anyhow::Result<Vec<String>> {
        let deadline = Instant::now() + current.map_or(Duration::ZERO, |_| timeout);
        let mut objects = self.storage.list(&self.indexes_url).await?;
        objects.retain(|object| {
            let path = &object.url[self.indexes_url.len()..];
            let name = path.split('/').nth(1).unwrap_or_default();
            is_commit_plan(path) && !other_index_names.contains(&name)
        });
        let mut errors = Vec::new();
        for ObjectInfo { url, .. } in objects {
            while self.is_earlier_plan(&url, current).await? {
                if Instant::now() >= deadline {
                    errors.push(format!(
                        "{url} is the plan of a commit that is not the table's newest, and was not \
                         published within --timeout"
                    ));
                    break;
                }
                tokio::time::sleep(PLAN_POLL_INTERVAL).await;
            }
        }
        Ok(errors)
    }

    async fn is_earlier_plan(&self, url: &str, current: Option<&Snapshot>) -> anyhow::Result<bool> {
        let bytes = match self.storage.get(url).await {
            Err(error) if error.is_not_found() => return Ok(false),
            result => result?,
        };
        let planned = match decode_planned_snapshot(url, &bytes) {
            Ok(None) => return Ok(false),
            result => result.ok().flatten(),
        };
        Ok(planned.zip(current).is_none_or(|(planned, current)| {
            planned.id != current.snapshot_id
                && (planned.sequence_number, planned.timestamp_ms)
                    <= (current.sequence_number, current.timestamp_ms)
        }))
    }

    /// Returns the objects that hold records of each of `keys`, in any generation or incarnation, and in
    /// any removed index: one that is neither this nor in `other_index_names`. Call
    /// [`Self::await_earlier_plans`] first.
    pub async fn find_copies(
        &self,
        keys: &[Key],
        other_index_names: &[&str],
    ) -> anyhow::Result<StoreSearch> {
        let list_staged_paths = || {
            self.storage
                .list_staged_files(&self.indexes_url, may_hold_keys)
        };
        let earlier_staged_paths = list_staged_paths().await?;
        let (mut found, mut listed_urls) = (StoreSearch::default(), HashSet::new());
        let keys = Arc::new(BTreeSet::from_iter(keys.iter().cloned()));
        let searched_keys = keys.clone();
        let read = move |segment: Segment, source: &ObjectSource| {
            let counts = source.count_records(&segment, &searched_keys)?;
            Ok((counts, segment.value_objects().to_vec()))
        };
        let collect = |url: String, (counts, objects): (KeyCounts, Vec<ValueObject>)| {
            // A segment has the address of every block in the objects of its own directory.
            let (directory_url, _) = url.rsplit_once('/').unwrap_or_default();
            for object in objects {
                let (_, file_name) = object.name.rsplit_once('/').unwrap_or_default();
                listed_urls.insert(format!("{directory_url}/{file_name}"));
            }
            found.add_copies(&url, counts);
        };
        let names = other_index_names.iter();
        let excluded: Vec<_> = names
            .map(|name| format!("{}/{name}/", self.indexes_url))
            .collect();
        let mut errors = self
            .visit_segments(&self.indexes_url, &excluded, read, collect)
            .await?;
        let is_excluded = |url: &str| excluded.iter().any(|prefix| url.starts_with(prefix));
        let visits = self.visit_objects(
            &self.indexes_url,
            |url| has_key_bounds(&url[self.indexes_url.len()..]) && !is_excluded(url),
            READ_CONCURRENCY,
            |object| self.search_bounds(object.url, &keys),
            |url, counts| found.add_copies(&url, counts),
        );
        errors.extend(visits.await?);
        let objects = self.storage.list(&self.indexes_url).await?;
        let mut urls = Vec::from_iter(objects.into_iter().map(|object| object.url));
        urls.retain(|url| !is_excluded(url));
        let build_urls = (urls.iter())
            .filter(|url| is_build_plan(url) && !is_commit_plan(&url[self.indexes_url.len()..]));
        errors.extend(build_urls.map(|url| format!("{url} is the plan of an unpublished build")));
        // A write that began during the search copies only what the search has seen.
        let mut staged_paths = list_staged_paths().await?;
        staged_paths.retain(|path| earlier_staged_paths.contains(path));
        errors.extend(
            staged_paths
                .iter()
                .map(|path| format!("{path} is an unfinished write")),
        );
        let unreferenced_urls = urls
            .into_iter()
            .filter(|url| get_segment_name(url).is_some() && !listed_urls.contains(url));
        let search =
            |bytes: &[u8]| count_keys(&keys, |key| contains_block(bytes, key).map(usize::from));
        let mut results = stream::iter(unreferenced_urls)
            .map(|url| self.search_value_object(url, search))
            .buffer_unordered(VALUE_READ_CONCURRENCY);
        while let Some(result) = results.try_next().await? {
            if let Some((url, counts)) = result {
                found.add_copies(&url, counts);
            }
        }
        Ok(StoreSearch { errors, ..found })
    }

    /// Adds the copies below `generation_url`, of an index by another key, to `found`.
    pub async fn find_column_copies(
        &self,
        generation_url: &str,
        search: &Arc<ColumnSearch>,
        found: &mut StoreSearch,
    ) -> anyhow::Result<()> {
        let mut collect = |url: String, counts| found.add_copies(&url, counts);
        let segment_search = search.clone();
        let read = move |segment: Segment, _: &ObjectSource| {
            let mut counts = KeyCounts::new();
            segment_search.search_segment(&segment, &mut counts)?;
            Ok(counts)
        };
        // Rows move only from segments to value objects, so segments are searched first.
        let visits = self.visit_segments(generation_url, &[], read, &mut collect);
        let mut errors = visits.await?;
        let search_bytes = |bytes: &[u8]| {
            let mut counts = KeyCounts::new();
            search.search_value_object(bytes, &mut counts)?;
            Ok(counts)
        };
        let visits = self.visit_objects(
            generation_url,
            |url| get_segment_name(url).is_some(),
            VALUE_READ_CONCURRENCY,
            |object| self.search_value_object(object.url, search_bytes),
            collect,
        );
        errors.extend(visits.await?);
        found.errors.extend(errors);
        Ok(())
    }

    /// Counts the key bounds that equal one of `keys`. Returns `None` if the object no longer exists.
    async fn search_bounds(
        &self,
        url: String,
        keys: &BTreeSet<Key>,
    ) -> anyhow::Result<Option<(String, KeyCounts)>> {
        let search = |bytes: &[u8]| {
            let (result, reason) = match is_build_plan(&url) {
                true => (
                    decode_planned_snapshot(&url, bytes).map(drop),
                    "a plan fails its verification",
                ),
                false => (
                    VersionManifest::decode(&url, bytes).map(drop),
                    "a version manifest fails its verification",
                ),
            };
            if let Err(FormatError::Corrupt { .. }) = result {
                return Err(IndexError::Corrupt(reason));
            }
            let mut counts = KeyCounts::new();
            for key in FileExtent::list_encoded_keys(bytes) {
                if keys.contains(&key) {
                    *counts.entry(key).or_default() += 1;
                }
            }
            Ok(counts)
        };
        self.search_value_object(url.clone(), search).await
    }

    /// Returns `None` if the object no longer exists.
    async fn search_value_object(
        &self,
        url: String,
        search: impl Fn(&[u8]) -> lakeseek_index::Result<KeyCounts>,
    ) -> anyhow::Result<Option<(String, KeyCounts)>> {
        let bytes = match self.storage.get(&url).await {
            Err(error) if error.is_not_found() => return Ok(None),
            result => result?,
        };
        let counts = search(&bytes).with_context(|| format!("cannot read {url}"))?;
        Ok(Some((url, counts)))
    }

    /// Applies `read` to each segment below `directory_url`. Returns the errors of corrupt ones.
    async fn visit_segments<T: Send + 'static>(
        &self,
        directory_url: &str,
        excluded_prefixes: &[String],
        read: impl FnOnce(Segment, &ObjectSource) -> lakeseek_index::Result<T> + Clone + Send + 'static,
        collect: impl FnMut(String, T),
    ) -> anyhow::Result<Vec<String>> {
        let is_selected = |url: &str| {
            url.ends_with(".seg")
                && !(excluded_prefixes.iter()).any(|prefix| url.starts_with(prefix))
        };
        let read = |object| self.read_segment(object, read.clone());
        self.visit_objects(directory_url, is_selected, READ_CONCURRENCY, read, collect)
            .await
    }

    /// Applies `read` to the selected objects below `directory_url`. A merge can move records into an
    /// object that a listing misses, so there are at least two listings, and another after any object
    /// disappears unread. Returns the errors of corrupt objects.
    async fn visit_objects<T, F: Future<Output = anyhow::Result<Option<(String, T)>>>>(
        &self,
        directory_url: &str,
        is_selected: impl Fn(&str) -> bool,
        concurrency: usize,
        read: impl Fn(ObjectInfo) -> F,
        mut collect: impl FnMut(String, T),
    ) -> anyhow::Result<Vec<String>> {
        let (mut visited, mut errors) = (HashSet::new(), Vec::new());
        for listing_index in 0..MAX_LISTINGS {
            let mut objects = self.storage.list(directory_url).await?;
            objects.retain(|object| is_selected(&object.url) && visited.insert(object.url.clone()));
            let progress = Progress::start(objects.len(), "index objects read");
            let failure = tokio_util::sync::CancellationToken::new();
            let objects = objects.into_iter().take_while(|_| !failure.is_cancelled());
            let mut results = stream::iter(objects)
                .map(&read)
                .buffer_unordered(concurrency);
            let mut is_complete = listing_index > 0;
            while let Some(result) = results.next().await {
                progress.add_count(1);
                match result {
                    Ok(Some((url, value))) => collect(url, value),
                    Ok(None) => is_complete = false,
                    Err(error) if matches!(error.downcast_ref(), Some(IndexError::Corrupt(_))) => {
                        errors.push(format!("{error:#}"));
                    }
                    Err(error) => {
                        // The threads of the reads in progress would panic without the runtime.
                        failure.cancel();
                        results.count().await;
                        return Err(error);
                    }
                }
            }
            if is_complete {
                return Ok(errors);
            }
        }
        bail!("objects under {directory_url} were replaced during each of {MAX_LISTINGS} listings")
    }

    /// Returns `None` if the object no longer exists.
    async fn read_segment<T: Send + 'static>(
        &self,
        object: ObjectInfo,
        read: impl FnOnce(Segment, &ObjectSource) -> lakeseek_index::Result<T> + Send + 'static,
    ) -> anyhow::Result<Option<(String, T)>> {
        let ObjectInfo { url, size, .. } = object;
        let source = Arc::new(ObjectSource {
            storage: self.storage.clone(),
            url: url.clone(),
        });
        let task = tokio::task::spawn_blocking(move || {
            read(Segment::from_source(source.clone(), size)?, &source)
        });
        match task.await? {
            Ok(value) => Ok(Some((url, value))),
            Err(error) => match self.storage.get_size(&url).await {
                Err(cause) if cause.is_not_found() => Ok(None),
                _ => Err(error).with_context(|| format!("cannot read {url}")),
            },
        }
    }
}

/// The generations of one index that have records in the index store.
#[derive(Default)]
pub struct StoredGenerations {
    pub active: Option<Arc<VersionManifest>>,
    /// The directory of the generation of `active`.
    pub active_url: String,
    /// Whether a replaced generation or incarnation has records.
    pub has_replaced: bool,
    pub has_unpublished: bool,
}

pub async fn list_generations(
    storage: &Storage,
    index_store: &str,
    name: &str,
) -> anyhow::Result<StoredGenerations> {
    let head = read_head(storage, index_store, name).await?;
    let (incarnation, version) = head.map_or((0, None), |head| (head.incarnation, head.active));
    let paths = IndexPaths::new(index_store, name, incarnation);
    let mut generations = StoredGenerations::default();
    if let Some(version) = version {
        let manifest: VersionManifest = read_object(storage, &paths.manifest_url(version)).await?;
        generations.active_url = paths.generation(manifest.generation).url().into();
        generations.active = Some(Arc::new(manifest));
    }
    let active_generation = generations.active.as_ref().map(|active| active.generation);
    let mut objects = storage.list(paths.index_url()).await?;
    objects.retain(|object| has_records(&object.url));
    for object in objects {
        match paths.classify_url(&object.url) {
            Some(ObjectKind::OtherIncarnation) => generations.has_replaced = true,
            Some(
                ObjectKind::Versioned { generation, .. }
                | ObjectKind::Shard { generation, .. }
                | ObjectKind::Unversioned { generation },
            ) => {
                generations.has_replaced |= Some(generation) < active_generation;
                generations.has_unpublished |= Some(generation) > active_generation;
            }
            _ => {}
        }
    }
    Ok(generations)
}

fn has_records(url: &str) -> bool {
    url.ends_with(".seg") || get_segment_name(url).is_some()
}

/// `path` is relative to the directory of all indexes. A version manifest is at
/// `/NAME/INCARNATION/versions/VERSION`.
fn has_key_bounds(path: &str) -> bool {
    path.split('/').nth(3) == Some("versions") || is_commit_plan(path)
}

fn is_build_plan(url: &str) -> bool {
    url.ends_with("/build")
}

/// Matches the plan that continues a published generation: `/NAME/INCARNATION/GENERATION/build`.
fn is_commit_plan(path: &str) -> bool {
    is_build_plan(path) && path.split('/').count() == 5
}

/// Only the objects below an incarnation can.
fn may_hold_keys(path: &str) -> bool {
    is_index_object(path) && path.matches('/').count() > 1
}

fn count_keys(
    keys: &BTreeSet<Key>,
    count_records: impl Fn(&Key) -> lakeseek_index::Result<usize>,
) -> lakeseek_index::Result<KeyCounts> {
    let counts = keys
        .iter()
        .map(|key| Ok((key.clone(), count_records(key)?)));
    counts
        .filter(|result| !matches!(result, Ok((_, 0))))
        .collect()
}
