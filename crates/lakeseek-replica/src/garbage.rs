//! Deletes merged segments and value objects that no manifest lists or can come to list.
//!
//! A commit keeps segments of the manifest that it replaces, and adds some that are named after its
//! own, higher sequence number. So once a manifest is stored, it has fenced every attempt with a
//! sequence number up to its own, and such a segment that it does not list is garbage forever. That
//! holds however long the collector pauses between reading the manifest and deleting. A value
//! object is named after the segment that first listed it, so the same holds for it.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use lakeseek_index::included::get_segment_name;
use lakeseek_index::{Segment, SegmentRef};
use lakeseek_storage::StorageError;
use tokio::time::Instant;

use crate::collector::{delete_objects, get_object_age};
use crate::error::Result;
use crate::local_shard::Base;
use crate::manifest::{ShardStore, list_ancestors, parse_segment_sequence};

/// Collects the garbage of one shard.
pub(crate) struct ShardCollector {
    /// Replicas have copies of segments, but read value objects until they learn of a commit.
    value_retirement_delay: Duration,
    /// An older value object gets no delay unless this process saw its retirement, so that restarts
    /// cannot postpone a purge.
    max_delayed_age: Duration,
    /// When each value object that is garbage may be deleted.
    deletion_times: HashMap<String, Instant>,
}

impl ShardCollector {
    pub fn new(value_retirement_delay: Duration, max_delayed_age: Duration) -> Self {
        Self {
            value_retirement_delay,
            max_delayed_age,
            deletion_times: HashMap::new(),
        }
    }

    /// Starts the delay of the value objects that `previous` lists and `base` does not. Every replica
    /// does so, or the delay would start again if the replica that committed `base` failed.
    pub fn retire_values(&mut self, store: ShardStore<'_>, previous: &Base, base: &Base) {
        let listed_names = HashSet::<_>::from_iter(list_value_names(base));
        let deletion_time = Instant::now() + self.value_retirement_delay;
        let retired_names = list_value_names(previous).filter(|name| !listed_names.contains(name));
        self.deletion_times
            .extend(retired_names.map(|name| (store.paths.object_url(name), deletion_time)));
    }

    /// Returns whether a pass would now delete a value object.
    pub fn is_due(&self) -> bool {
        let now = Instant::now();
        self.deletion_times.values().any(|time| *time <= now)
    }

    /// `base` must have been committed as the shard's own manifest. Fails if one of its objects is
    /// absent, so that a loss is noticed while replicas still hold copies.
    pub async fn collect_segments(&mut self, store: ShardStore<'_>, base: &Base) -> Result<()> {
        let manifest = &base.resolved.manifest;
        let objects = store.storage.list(&store.directory_url()).await?;
        let old_objects = objects
            .iter()
            .filter(|object| get_object_age(object) > self.max_delayed_age);
        let old_urls = HashSet::<_>::from_iter(old_objects.map(|object| object.url.clone()));
        let mut unreferenced_urls =
            HashSet::<_>::from_iter(objects.into_iter().map(|object| object.url));
        let segment_names = manifest.segments.iter().map(|segment| &*segment.name);
        for name in segment_names.chain(list_value_names(base)) {
            let url = store.paths.object_url(name);
            if !unreferenced_urls.remove(&url) {
                return Err(StorageError::NotFound { url }.into());
            }
        }
        unreferenced_urls.retain(|url| {
            parse_segment_sequence(url).is_some_and(|sequence| sequence <= manifest.sequence)
        });
        let (now, mut due_urls) = (Instant::now(), Vec::new());
        self.deletion_times
            .retain(|url, _| unreferenced_urls.contains(url));
        for url in unreferenced_urls {
            let deletion_time =
                now + self.value_retirement_delay * u32::from(!old_urls.contains(&url));
            if get_segment_name(&url).is_none()
                || *self
                    .deletion_times
                    .entry(url.clone())
                    .or_insert(deletion_time)
                    <= now
            {
                due_urls.push(url);
            }
        }
        delete_objects(store.storage, due_urls).await?;
        self.deletion_times.retain(|_, time| *time > now);
        Ok(())
    }
}

fn list_value_names(base: &Base) -> impl Iterator<Item = &str> {
    let objects = base.segments.iter().flat_map(Segment::value_objects);
    objects.map(|object| &*object.name)
}

/// Deletes `segment` and its new value objects. No commit of it may have been attempted.
pub(crate) async fn delete_uncommitted(store: ShardStore<'_>, segment: &SegmentRef) -> Result<()> {
    let (objects, prefix) = (
        store.storage.list(&store.directory_url()).await?,
        store.paths.object_url(&segment.name),
    );
    let urls = objects.into_iter().map(|object| object.url);
    let urls = urls.filter(|url| url.starts_with(&prefix)).collect();
    Ok(delete_objects(store.storage, urls).await?)
}

/// Deletes the objects of split shards that nothing inherits from any more. Of an ancestor's
/// descendants, the one with the same index does this.
pub(crate) async fn collect_ancestors(store: ShardStore<'_>) -> Result<()> {
    for shard in list_ancestors(store.shard) {
        if shard.index != store.shard.index {
            break;
        }
        let ancestor = ShardStore { shard, ..store };
        let objects = store.storage.list(&ancestor.directory_url()).await?;
        if objects.is_empty() || ancestor.read_lowest_floor(store.shard.bits).await? == 0 {
            continue;
        }
        // The manifest goes first, so that no stored manifest lists a deleted segment.
        store.storage.delete(&ancestor.manifest_url()).await?;
        for object in objects {
            store.storage.delete(&object.url).await?;
        }
    }
    Ok(())
}
