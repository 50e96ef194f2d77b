//! Gives a step's new files the fingerprints that other generations and indexes have of them.

use std::sync::Arc;

use lakeseek_metadata::{GenerationPaths, VersionManifest, build_indexes_url};
use lakeseek_source::{FileTracker, TableChange};

use super::Build;
use crate::IndexHandle;
use crate::error::Result;
use crate::index_records::read_version;
use crate::leader::publication::IndexWriter;
use crate::leader::tracker_store::TrackerStore;

/// A version of another index, with the paths of its generation.
pub(super) type OtherVersion = (GenerationPaths, Arc<VersionManifest>);

impl Build {
    /// Keeps `other_trackers` while the generation has no version.
    pub(super) async fn update_other_trackers(&mut self, writer: &IndexWriter) -> Result<()> {
        if self.state.parent.is_some() {
            self.other_trackers = None;
        } else if self.other_trackers.is_none() {
            let mut trackers = Vec::new();
            for version in load_other_versions(writer, &self.state.table_uuid).await? {
                trackers.extend(load_other_tracker(writer, &version).await?);
            }
            self.other_trackers = Some(trackers);
        }
        Ok(())
    }

    pub(super) async fn inherit_fingerprints(
        &self,
        writer: &IndexWriter,
        change: &mut TableChange,
    ) -> Result<()> {
        let (table_uuid, mut trackers) = (&self.state.table_uuid, Vec::new());
        if let Some(served) = &writer.served
            && served.table_uuid == *table_uuid
            && served.generation != self.state.generation
        {
            trackers.extend(find_served_tracker(writer, served).await?);
        }
        trackers.extend(self.other_trackers.iter().flatten().cloned());
        // The indexes of one reference read a file within seconds, but another can reach it much later.
        let mut indexes = list_other_indexes(writer, table_uuid);
        indexes.retain(|it| it.definition.reference != writer.index.definition.reference);
        trackers.extend((indexes.iter()).filter_map(|it| it.file_records.find_latest_tracker()));
        let (file_ids, change) = (&change.added_file_ids, &mut change.tracker_change);
        for tracker in trackers {
            change.inherit_fingerprints(&tracker, file_ids);
        }
        let refused_files = writer.index.file_records.refused_files.lock();
        change.discard_refused_fingerprints(&refused_files, |id| file_ids.contains(id));
        Ok(())
    }
}

/// Lists the other indexes whose last active version, if this node knows one, is of `table_uuid`.
pub(super) fn list_other_indexes(writer: &IndexWriter, table_uuid: &str) -> Vec<IndexHandle> {
    let started_indexes = writer.started_indexes.lock();
    let indexes = started_indexes.values().map(|it| &it.1).filter(|index| {
        let active = index.versions.get_last_active();
        index.config.name != writer.index.config.name
            && active.is_none_or(|active| active.table_uuid == table_uuid)
    });
    indexes.cloned().collect()
}

/// Returns the active versions of the other indexes of the table `table_uuid`, except the damaged
/// ones. Includes those that are stored but no longer configured, as after a rename.
pub(super) async fn load_other_versions(
    writer: &IndexWriter,
    table_uuid: &str,
) -> Result<Vec<OtherVersion>> {
    let mut versions = Vec::new();
    for index in list_other_indexes(writer, table_uuid) {
        match load_active_version(writer, &index).await {
            Err(error) if error.is_index_damage() => {}
            version => versions.extend(version?),
        }
    }
    let (storage, index_store) = (&writer.storage, &writer.context.index_store);
    for name in (storage.list_subdirectories(&build_indexes_url(index_store))).await? {
        if !writer.started_indexes.lock().contains_key(&name)
            && let Some((paths, manifest)) =
                read_version(storage, index_store, &name, table_uuid).await
        {
            versions.push((paths.generation(manifest.generation), manifest.into()));
        }
    }
    versions.retain(|(_, manifest)| manifest.table_uuid == table_uuid);
    Ok(versions)
}

async fn load_active_version(
    writer: &IndexWriter,
    index: &IndexHandle,
) -> Result<Option<OtherVersion>> {
    let head = writer.context.cluster.open_head(&index.config.name);
    let Some(version) = head.get_latest().and_then(|head| head.active) else {
        return Ok(None);
    };
    let state = index.versions.load(version).await?;
    Ok(Some((state.paths.clone(), state.manifest.clone())))
}

/// Returns `None` if the tracker of `served` is lost.
pub(super) async fn find_served_tracker(
    writer: &IndexWriter,
    served: &Arc<VersionManifest>,
) -> Result<Option<FileTracker>> {
    if let Some(tracker) = writer.tracker_copies.get(&served.tracker_log) {
        return Ok(Some(tracker));
    }
    load_other_tracker(
        writer,
        &(writer.paths.generation(served.generation), served.clone()),
    )
    .await
}

/// Returns `None` if the tracker is damaged.
pub(super) async fn load_other_tracker(
    writer: &IndexWriter,
    (paths, manifest): &OtherVersion,
) -> Result<Option<FileTracker>> {
    let store = TrackerStore {
        paths: paths.clone(),
        ..writer.open_tracker_store(manifest.generation)
    };
    match store.load_tracker(&manifest.tracker_log).await {
        Err(error) if error.is_index_damage() => Ok(None),
        tracker => tracker.map(Some),
    }
}
