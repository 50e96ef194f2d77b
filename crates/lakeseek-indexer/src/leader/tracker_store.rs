//! Stores the leader's file tracker as a checkpoint and the changes since.

use std::path::Path;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_metadata::{GenerationPaths, TrackerLog};
use lakeseek_source::{FileTracker, TrackerChange};
use lakeseek_storage::Storage;
use lakeseek_types::Version;
use parking_lot::Mutex;

use crate::checkpoints::{CheckpointStore, convert_decode_error, sample_object};
use crate::error::Result;

const MAX_CHANGES_PER_CHECKPOINT: u64 = 1024;
/// Checkpoints get rarer as they grow, so that their cost per commit stays near this many files.
const CHECKPOINT_FILES_PER_CHANGE: u64 = 10_000;
const READ_CONCURRENCY: usize = 64;
const CHECKPOINT_BYTES_PER_FILE: u64 = 32;

/// The trackers of the served version and of the latest step. They outlast a session, so that the
/// next one can do without lost objects.
#[derive(Clone, Default)]
pub(crate) struct TrackerCopies(Arc<Mutex<Vec<(TrackerLog, FileTracker)>>>);

/// Does not keep the trackers in memory.
#[derive(Default)]
pub(crate) struct WeakTrackerCopies(Weak<Mutex<Vec<(TrackerLog, FileTracker)>>>);

impl WeakTrackerCopies {
    pub fn find_latest_tracker(&self) -> Option<FileTracker> {
        Some(self.0.upgrade()?.lock().last()?.1.clone())
    }
}

impl TrackerCopies {
    pub fn downgrade(&self) -> WeakTrackerCopies {
        WeakTrackerCopies(Arc::downgrade(&self.0))
    }

    pub fn insert(&self, log: &TrackerLog, tracker: &FileTracker, served: Option<&TrackerLog>) {
        let mut copies = self.0.lock();
        copies.retain(|(other, _)| Some(other) == served && other != log);
        copies.push((log.clone(), tracker.clone()));
    }

    pub fn get(&self, log: &TrackerLog) -> Option<FileTracker> {
        let copies = self.0.lock();
        let copy = copies.iter().find(|(other, _)| other == log);
        copy.map(|(_, tracker)| tracker.clone())
    }
}

pub(crate) struct TrackerStore<'a> {
    pub storage: &'a Storage,
    pub paths: GenerationPaths,
    pub temporary_directory: &'a Path,
}

impl TrackerStore<'_> {
    pub async fn load_tracker(&self, log: &TrackerLog) -> Result<FileTracker> {
        let tracker = match log.checkpoint {
            Some(version) => {
                self.read_checkpoint(&self.paths.tracker_checkpoint_url(version))
                    .await?
            }
            None => FileTracker::default(),
        };
        self.apply_changes(tracker, &log.changes).await
    }

    /// Returns `tracker` after the stored changes of `versions`.
    pub async fn apply_changes(
        &self,
        mut tracker: FileTracker,
        versions: &[Version],
    ) -> Result<FileTracker> {
        let mut changes = stream::iter(versions.to_vec())
            .map(|version| async move {
                let url = self.paths.tracker_change_url(version);
                self.storage.get(&url).await.map(|bytes| (url, bytes))
            })
            .buffered(READ_CONCURRENCY);
        while let Some((url, bytes)) = changes.try_next().await? {
            TrackerChange::decode(&bytes)
                .and_then(|change| tracker.apply(&change))
                .map_err(|error| convert_decode_error(&url, error))?;
        }
        Ok(tracker)
    }

    /// Checks one object of `log`, chosen at random.
    pub async fn verify_object(&self, log: &TrackerLog) -> Result<()> {
        let index = lakeseek_runtime::random_range(0..=log.changes.len());
        if let Some(version) = log.changes.get(index) {
            let url = self.paths.tracker_change_url(*version);
            if sample_object(self.storage, &url).await? {
                TrackerChange::decode(&self.storage.get(&url).await?)
                    .map_err(|error| convert_decode_error(&url, error))?;
            }
        } else if let Some(version) = log.checkpoint {
            let url = self.paths.tracker_checkpoint_url(version);
            if sample_object(self.storage, &url).await? {
                self.read_checkpoint(&url).await?;
            }
        }
        Ok(())
    }

    /// Stores `change`, which led to `tracker`, and returns the log that includes it.
    pub async fn append_change(
        &self,
        log: &TrackerLog,
        version: Version,
        change: &Bytes,
        tracker: &FileTracker,
        needs_checkpoint: bool,
        min_change_count: u64,
    ) -> Result<TrackerLog> {
        let file_count = tracker.get_totals().data_file_count;
        let max_change_count = (file_count / CHECKPOINT_FILES_PER_CHANGE)
            .clamp(min_change_count, MAX_CHANGES_PER_CHECKPOINT);
        if needs_checkpoint || log.changes.len() as u64 >= max_change_count {
            let (url, tracker) = (self.paths.tracker_checkpoint_url(version), tracker.clone());
            let write = self.open_checkpoints().write_checkpoint(
                &url,
                file_count * CHECKPOINT_BYTES_PER_FILE,
                move |writer| tracker.write_checkpoint(writer),
            );
            match write.await {
                Ok(()) => {
                    return Ok(TrackerLog {
                        checkpoint: Some(version),
                        changes: Vec::new(),
                    });
                }
                Err(error) if needs_checkpoint => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "cannot checkpoint the file tracker; extending its change log")
                }
            }
        }
        self.storage
            .put(&self.paths.tracker_change_url(version), change.clone())
            .await?;
        let mut log = log.clone();
        log.changes.push(version);
        Ok(log)
    }

    async fn read_checkpoint(&self, url: &str) -> Result<FileTracker> {
        self.open_checkpoints()
            .read_checkpoint(url, |reader| FileTracker::read_checkpoint(reader))
            .await
    }

    fn open_checkpoints(&self) -> CheckpointStore<'_> {
        CheckpointStore {
            storage: self.storage,
            temporary_directory: self.temporary_directory,
        }
    }
}
