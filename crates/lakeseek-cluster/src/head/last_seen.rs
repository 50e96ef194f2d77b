//! The heads that can reject a stored one.
//!
//! Every node keeps what it last saw in one file on its disk, and tells it to peers that ask. A
//! stored head that does not descend from one of those is replaced.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_runtime::RetryPolicy;
use lakeseek_storage::Storage;
use lakeseek_types::{StoredFormat, Version};
use serde::{Deserialize, Serialize};

use super::protocol::Head;
use super::watcher::{HeadTracker, HeadWatcher};
use crate::store::{IndexStore, Record};
use crate::{ClusterError, Store};

/// What one node knows that outlives the index store.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct LastSeen {
    /// The heads from which no other known one descends; several if a restore forked the history.
    pub heads: Vec<Head>,
    /// The caller's record of what a version serves.
    pub served: Option<(Version, Bytes)>,
}

impl LastSeen {
    fn merge(&mut self, other: Self) {
        for head in other.heads {
            if !self.heads.iter().any(|known| known.descends_from(&head)) {
                self.heads.retain(|known| !head.descends_from(known));
                self.heads.push(head);
            }
        }
        let get_version =
            |served: &Option<(Version, Bytes)>| served.as_ref().map(|served| served.0);
        if get_version(&other.served) > get_version(&self.served) {
            self.served = other.served;
        }
    }
}

impl From<Head> for LastSeen {
    fn from(head: Head) -> Self {
        Self {
            heads: vec![head],
            served: None,
        }
    }
}

impl StoredFormat for LastSeen {
    const MAGIC: [u8; 4] = *b"LSLS";
    const FORMAT_VERSION: u8 = 2;
}

impl Record for LastSeen {
    type Json = Head;
}

impl HeadWatcher {
    /// Makes the head count as restored if it still has `incarnation`, so that it is replaced.
    pub fn reject_incarnation(&self, incarnation: u64) {
        if let Some(head) = self
            .0
            .get_head()
            .filter(|head| head.incarnation == incarnation)
        {
            self.0.reject_head(head);
        }
    }

    /// Keeps `record` on this node's disk, unless a higher version has one.
    pub fn record_served(&self, version: Version, record: Bytes) {
        self.0.last_seen.send_modify(|last_seen| {
            last_seen.served.take_if(|(known, _)| *known <= version);
            last_seen.served.get_or_insert((version, record));
        });
    }

    /// Returns the newest record of [`Self::record_served`] that this node or its disk has.
    pub async fn get_served(&self) -> Option<(Version, Bytes)> {
        self.0.disk_loaded.cancelled().await;
        self.0.last_seen.borrow().served.clone()
    }

    /// Reads the records of [`Self::record_served`] that `data_directory` has for indexes of this
    /// name, whatever their index store. If it has none, reads those of all other names.
    pub async fn read_served_of_all_stores(
        &self,
        storage: &Storage,
        data_directory: &Path,
    ) -> Result<Vec<Bytes>, ClusterError> {
        let root_url = format!("{}/heads", data_directory.display());
        let objects = storage
            .list(&root_url)
            .await
            .map_err(|error| ClusterError::from_store(&root_url, error.to_string()))?;
        let (path_start, mut records) = (root_url.len() + 1, Vec::new());
        let disk: Arc<dyn Store> = Arc::new(IndexStore {
            storage: storage.clone(),
            root_url,
        });
        let (own, others): (Vec<_>, Vec<_>) =
            (objects.iter()).partition(|object| object.url.ends_with(&self.0.path));
        for objects in [own, others] {
            for object in objects
                .iter()
                .filter(|object| object.url.ends_with("/head"))
            {
                let copy = disk
                    .read_record::<LastSeen>(&object.url[path_start..])
                    .await?;
                let served = copy.into_parts().0.and_then(|last_seen| last_seen.served);
                records.extend(served.map(|(_, record)| record));
            }
            if !records.is_empty() {
                break;
            }
        }
        Ok(records)
    }
}

impl HeadTracker {
    /// Returns the heads from which the stored one must descend.
    pub fn list_known_heads(&self) -> Vec<Head> {
        self.get_last_seen().heads
    }

    pub fn get_last_seen(&self) -> LastSeen {
        let mut last_seen = self.last_seen.borrow().clone();
        if let Some(head) = self.get_head() {
            last_seen.merge(head.into());
        }
        last_seen
    }

    /// Takes a peer's heads. Its served record must not replace this node's, because a record with
    /// a higher version can have been written without knowledge of a lower one.
    pub fn record_last_seen(&self, LastSeen { heads, .. }: LastSeen) {
        self.merge_last_seen(LastSeen {
            heads,
            served: None,
        });
    }

    /// Makes `head` and its descendants count as restored.
    pub fn reject_head(&self, mut head: Head) {
        // Only a replacement descends from both of two heads that have different tokens.
        head.fencing_token = !head.fencing_token;
        self.record_last_seen(head.into());
        self.repair_requested.notify_one();
    }

    fn merge_last_seen(&self, other: LastSeen) {
        // Only a new served record needs a write of its own; heads follow the listed versions.
        self.last_seen.send_if_modified(|last_seen| {
            let previous = last_seen.served.clone();
            last_seen.merge(other);
            last_seen.served != previous
        });
    }

    /// Must complete before the first observation is recorded.
    pub async fn load_last_seen(&self) {
        if let Some(disk) = &self.context.disk {
            match disk
                .read_record(&self.path)
                .await
                .map(|copy| copy.into_parts())
            {
                Ok((Some(last_seen), _)) => self.merge_last_seen(last_seen),
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "cannot read the last-seen record"),
            }
        }
        self.disk_loaded.cancel();
    }

    /// Replaces the record on `disk` whenever the listed versions or the served record change.
    pub async fn store_last_seen(self: Arc<Self>, disk: Arc<dyn Store>) {
        let (mut states, mut records) = (self.versions.subscribe(), self.last_seen.subscribe());
        loop {
            if let Err(error) = self.write_last_seen(&disk).await {
                tracing::warn!(%error, "cannot write the last-seen record; retrying");
                let _ = RetryPolicy::URGENT
                    .run(|| self.write_last_seen(&disk), |_| true)
                    .await;
            }
            tokio::select! {
                biased;
                _ = states.changed() => {}
                _ = records.changed() => {}
            }
        }
    }

    async fn write_last_seen(&self, disk: &Arc<dyn Store>) -> Result<(), ClusterError> {
        let (stored, etag) = disk.read_record(&self.path).await?.into_parts();
        // The read at the start may have failed, and what it missed must not be overwritten.
        if let Some(stored) = stored {
            self.merge_last_seen(stored);
        }
        let last_seen = self.get_last_seen();
        let written = disk.write_record(&self.path, &last_seen, etag).await?;
        written
            .map(drop)
            .ok_or_else(|| ClusterError::from_store(&self.path, "the conditional write conflicted"))
    }
}
