//! What the indexes of a table share about the bytes of its files.
//!
//! Refusals are stored beside the ledgers, because no rebuild can derive them again once the metadata
//! with the time of a commit has expired. Only the leader writes them, before it completes a step.

use lakeseek_metadata::{StoredFormat, read_intact_object, write_object};
use lakeseek_source::{FileTracker, RefusedFiles};
use lakeseek_storage::{Storage, join_url};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::error::Result;
use crate::leader::tracker_store::{TrackerCopies, WeakTrackerCopies};

/// Two indexes of one leader must not overwrite each other's additions.
static WRITE_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// What the leader of one index knows, for the other indexes on its node.
#[derive(Default)]
pub struct SharedFileRecords {
    pub(crate) refused_files: Mutex<RefusedFiles>,
    trackers: Mutex<WeakTrackerCopies>,
}

impl SharedFileRecords {
    pub(crate) fn share_trackers(&self, trackers: &TrackerCopies) {
        *self.trackers.lock() = trackers.downgrade();
    }

    pub(crate) fn find_latest_tracker(&self) -> Option<FileTracker> {
        self.trackers.lock().find_latest_tracker()
    }
}

#[derive(Serialize, Deserialize)]
struct StoredRefusals {
    refused_files: RefusedFiles,
}

impl StoredFormat for StoredRefusals {
    const MAGIC: [u8; 4] = *b"LSRF";
    const FORMAT_VERSION: u8 = 1;
}

/// The stored refusals of one table.
pub(crate) struct RefusalStore<'a> {
    storage: &'a Storage,
    url: String,
}

impl<'a> RefusalStore<'a> {
    pub fn new(storage: &'a Storage, index_store: &str, table_uuid: &str) -> Self {
        let name = format!("ledgers/{:032x}.refusals", xxh3_128(table_uuid.as_bytes()));
        let url = join_url(index_store, &name);
        Self { storage, url }
    }

    pub async fn read_files(&self) -> Result<RefusedFiles> {
        let stored = read_intact_object::<StoredRefusals>(self.storage, &self.url).await?;
        Ok(stored.map(|it| it.refused_files).unwrap_or_default())
    }

    pub async fn add_files(&self, files: &RefusedFiles) -> Result<()> {
        let _lock = WRITE_LOCK.lock().await;
        let mut refused_files = self.read_files().await?;
        let stored_count = refused_files.count_files();
        refused_files.merge_files(files);
        if refused_files.count_files() > stored_count {
            write_object(self.storage, &self.url, &StoredRefusals { refused_files }).await?;
        }
        Ok(())
    }
}
