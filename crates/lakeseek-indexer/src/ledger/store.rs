//! Stores a ledger as a root, a checkpoint, and the changes since that checkpoint.
//!
//! Only the root is ever replaced, and only by a write that is conditional on the root from which
//! it was computed. So two leaders, or a leader and `accept-rollback`, cannot lose each other's
//! progress. The other objects are written first, under names that no other attempt uses.

use std::path::PathBuf;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_ledger::{Ledger, LedgerChange};
use lakeseek_metadata::{
    LedgerId, StoredFormat, VersionError, read_intact_object, read_object, write_object,
};
use lakeseek_replica::delete_objects;
use lakeseek_source::PathHash;
use lakeseek_storage::{ETag, PutCondition, PutOutcome, Storage, join_url};
use lakeseek_types::FormatError;
use serde::{Deserialize, Serialize};

use super::root::{LedgerRoot, ObjectName};
use crate::checkpoints::{CheckpointStore, convert_decode_error, sample_object};
use crate::error::{IndexingError, Result};

const MIN_CHANGES_PER_CHECKPOINT: u64 = 32;
const MAX_CHANGES_PER_CHECKPOINT: u64 = 1024;
/// Checkpoints get rarer as they grow, so that their cost per change stays near this size.
const CHECKPOINT_BYTES_PER_CHANGE: u64 = 256 << 10;
/// A checkpoint is due when the changes exceed `Ledger::compute_max_change_bytes`. If it fails, the
/// changes may grow to this multiple.
const MAX_CHANGE_RATIO: u64 = 2;
const READ_CONCURRENCY: usize = 64;

/// The encoded `LedgerChange`s of one revision. It has several if earlier writes failed.
#[derive(Default, Serialize, Deserialize)]
struct ChangeObject {
    changes: Vec<Bytes>,
}

impl StoredFormat for ChangeObject {
    const MAGIC: [u8; 4] = *b"LSLC";
    const FORMAT_VERSION: u8 = 1;
}

/// The last dry run of `accept-rollback`.
#[derive(Serialize, Deserialize)]
pub(super) struct Review {
    /// Of the ledger. An acceptance ends it, and so outdates the review.
    pub epoch: u64,
    /// The dry run compared the table's snapshot `table_snapshot_id` with this one.
    pub served_snapshot_id: Option<i64>,
    pub table_snapshot_id: Option<i64>,
}

impl StoredFormat for Review {
    const MAGIC: [u8; 4] = *b"LSLV";
    const FORMAT_VERSION: u8 = 1;
}

/// The root as the index store has it.
#[derive(Clone, Default, PartialEq)]
pub(super) struct StoredRoot {
    /// `None` if the object is missing or corrupt.
    pub root: Option<LedgerRoot>,
    /// `None` if the object is missing.
    etag: Option<ETag>,
}

/// A ledger in memory, with the progress that is not stored yet.
#[derive(Default)]
pub(super) struct LedgerState {
    pub root: LedgerRoot,
    /// `None` if the ledger is missing or reserved, or if an object that `root` names is damaged.
    pub ledger: Option<Ledger>,
    /// The condition of the next write.
    pub stored: StoredRoot,
    unsaved: ChangeObject,
    /// Of the stored and unsaved changes since the checkpoint.
    change_bytes: u64,
    /// The data files that the unsaved changes remove.
    pub unsaved_removals: Vec<PathHash>,
    pub needs_checkpoint: bool,
    /// Whether the id was generated for an index that has a ledger of another table or address.
    pub is_new: bool,
    /// Whether release 0.4.0 wrote the root, and no index has been attached since.
    pub needs_audit: bool,
}

impl LedgerState {
    /// Replaces the ledger by one to which no change leads.
    pub fn replace_ledger(&mut self, mut ledger: Ledger) {
        ledger.take_change();
        self.root.set_cursor(ledger.get_cursor());
        self.root.checked_history = None;
        (self.ledger, self.needs_checkpoint) = (Some(ledger), true);
    }

    /// Continues `other`, which is stored under `original_id`.
    pub fn copy_from(&mut self, original_id: LedgerId, other: Self) {
        self.needs_audit = other.needs_audit;
        self.root = LedgerRoot {
            revision: other.root.revision.max(self.root.revision),
            min_revisions: std::mem::take(&mut self.root.min_revisions),
            address_hashes: Vec::new(),
            original_id: Some(original_id),
            ..other.root
        };
        (self.ledger, self.needs_checkpoint) = (other.ledger, true);
    }

    /// Moves the progress of `self.ledger` to the root and the unsaved changes.
    pub fn record_progress(&mut self) {
        if let Some(ledger) = &mut self.ledger
            && let Some(change) = ledger.take_change()
        {
            self.root.set_cursor(ledger.get_cursor());
            self.unsaved_removals.extend(change.list_removed_paths());
            self.needs_checkpoint |= change.is_discarded();
            if !self.needs_checkpoint {
                let bytes = change.encode();
                self.change_bytes += bytes.len() as u64;
                self.needs_checkpoint =
                    self.change_bytes > MAX_CHANGE_RATIO * ledger.compute_max_change_bytes();
                self.unsaved.changes.push(bytes.into());
            }
            if self.needs_checkpoint {
                self.unsaved = ChangeObject::default();
            }
        }
    }

    /// Returns whether the stored ledger may start from the table.
    pub fn is_reserved(&self) -> bool {
        self.stored.root.is_some() && self.root.cursor.is_none()
    }

    pub fn has_unsaved_cursor(&self) -> bool {
        let stored = self.stored.root.as_ref();
        stored.is_none_or(|stored| stored.cursor != self.root.cursor)
    }

    fn is_saved(&self) -> bool {
        self.stored.root.as_ref() == Some(&self.root)
            && self.unsaved.changes.is_empty()
            && !self.needs_checkpoint
    }
}

#[derive(Clone)]
pub(super) struct LedgerStore {
    pub id: LedgerId,
    storage: Storage,
    directory_url: String,
    temporary_directory: PathBuf,
}

impl LedgerStore {
    pub fn new(
        storage: &Storage,
        index_store: &str,
        id: LedgerId,
        temporary_directory: PathBuf,
    ) -> Self {
        Self {
            id,
            storage: storage.clone(),
            directory_url: join_url(&build_ledgers_url(index_store), &id.to_string()),
            temporary_directory,
        }
    }

    pub async fn read_root(&self) -> Result<StoredRoot> {
        let url = self.build_root_url();
        let Some((bytes, etag)) = self.storage.get_tagged(&url).await? else {
            return Ok(StoredRoot::default());
        };
        let root = match LedgerRoot::decode(&url, &bytes) {
            // The reply may have been damaged in transit.
            Err(FormatError::Corrupt { .. }) => read_intact_object(&self.storage, &url).await?,
            result => Some(result.map_err(VersionError::from)?),
        };
        let etag = Some(etag);
        Ok(StoredRoot { root, etag })
    }

    /// Loads the ledger of `stored`, or of a later root if a checkpoint has replaced its objects.
    pub async fn load_state(&self, mut stored: StoredRoot) -> Result<LedgerState> {
        loop {
            let root = stored.root.clone().unwrap_or_default();
            let mut change_bytes = 0;
            let ledger = match self.load_ledger(&root, &mut change_bytes).await {
                Err(error) if error.is_index_damage() => {
                    let latest = self.read_root().await?;
                    if std::mem::replace(&mut stored, latest) != stored {
                        continue;
                    }
                    tracing::warn!(%error, "an object of the ledger is damaged");
                    None
                }
                result => result?,
            };
            return Ok(LedgerState {
                needs_audit: root.needs_audit(),
                root,
                ledger,
                stored,
                change_bytes,
                ..LedgerState::default()
            });
        }
    }

    /// Adds the size of the changes to `change_bytes`.
    async fn load_ledger(
        &self,
        root: &LedgerRoot,
        change_bytes: &mut u64,
    ) -> Result<Option<Ledger>> {
        let Some(checkpoint) = root.checkpoint else {
            return Ok(None);
        };
        let mut ledger = self.read_checkpoint(checkpoint).await?;
        let mut objects = stream::iter(root.changes.clone())
            .map(|name| async move {
                let url = self.build_object_url(name, "change");
                let object = read_object::<ChangeObject>(&self.storage, &url).await;
                object.map(|object| (url, object))
            })
            .buffered(READ_CONCURRENCY);
        while let Some((url, object)) = objects.try_next().await? {
            for bytes in object.changes {
                *change_bytes += bytes.len() as u64;
                LedgerChange::decode(&bytes)
                    .and_then(|change| ledger.apply(&change))
                    .map_err(|error| convert_decode_error(&url, error))?;
            }
        }
        Ok(Some(ledger))
    }

    async fn read_checkpoint(&self, name: ObjectName) -> Result<Ledger> {
        let url = self.build_object_url(name, "checkpoint");
        self.open_checkpoints()
            .read_checkpoint(&url, |reader| Ledger::read_checkpoint(reader))
            .await
    }

    /// Stores the unsaved progress of `state`, which keeps it after a failure or a
    /// cancellation. Fails with `LedgerChanged` unless `state.stored` is still the stored root.
    pub async fn save_state(&self, state: &mut LedgerState) -> Result<()> {
        state.record_progress();
        if state.is_saved() {
            return Ok(());
        }
        let mut root = state.root.clone();
        root.revision += 1;
        let name = ObjectName {
            revision: root.revision,
            nonce: lakeseek_runtime::random(),
        };
        if self.write_due_checkpoint(state, name).await? {
            (root.checkpoint, root.changes) = (Some(name), Vec::new());
        } else if !state.unsaved.changes.is_empty() {
            let url = self.build_object_url(name, "change");
            write_object(&self.storage, &url, &state.unsaved).await?;
            root.changes.push(name);
        }
        let etag = state.stored.etag.clone();
        let condition = etag.map_or(PutCondition::Absent, PutCondition::Matches);
        let url = self.build_root_url();
        let PutOutcome::Written(etag) = self.storage.put_if(&url, root.encode(), condition).await?
        else {
            return Err(IndexingError::LedgerChanged);
        };
        state.stored = StoredRoot {
            root: Some(root.clone()),
            etag: Some(etag),
        };
        state.unsaved_removals.clear();
        if root.changes.is_empty() {
            state.change_bytes = 0;
        }
        (state.root, state.unsaved, state.needs_checkpoint) = (root, Default::default(), false);
        Ok(())
    }

    /// Returns whether it has written a checkpoint of `state`.
    async fn write_due_checkpoint(&self, state: &LedgerState, name: ObjectName) -> Result<bool> {
        let Some(ledger) = &state.ledger else {
            return Ok(false);
        };
        let size_bytes = ledger.estimate_size_bytes();
        let max_change_count = (size_bytes / CHECKPOINT_BYTES_PER_CHANGE)
            .clamp(MIN_CHANGES_PER_CHECKPOINT, MAX_CHANGES_PER_CHECKPOINT);
        let is_due = state.root.changes.len() as u64 >= max_change_count
            || state.change_bytes > ledger.compute_max_change_bytes();
        if !state.needs_checkpoint && !is_due {
            return Ok(false);
        }
        let (url, ledger) = (self.build_object_url(name, "checkpoint"), ledger.clone());
        let write = self
            .open_checkpoints()
            .write_checkpoint(&url, size_bytes, move |writer| {
                ledger.write_checkpoint(writer)
            });
        match write.await {
            Err(error) if !state.needs_checkpoint => {
                tracing::warn!(%error, "cannot checkpoint the ledger; extending its change log");
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    /// Fails with index damage if one object of `root`, chosen at random, is missing or corrupt.
    pub async fn verify_object(&self, root: &LedgerRoot) -> Result<()> {
        let index = lakeseek_runtime::random_range(0..=root.changes.len());
        if let Some(name) = root.changes.get(index) {
            let url = self.build_object_url(*name, "change");
            read_object::<ChangeObject>(&self.storage, &url).await?;
        } else if let Some(name) = root.checkpoint
            && sample_object(&self.storage, &self.build_object_url(name, "checkpoint")).await?
        {
            self.read_checkpoint(name).await?;
        }
        Ok(())
    }

    /// Deletes the objects that neither `root`, which was stored, nor a successor can name. Returns
    /// whether every object of `root` exists.
    pub async fn collect_garbage(&self, root: &LedgerRoot) -> Result<bool> {
        let checkpoint = root.checkpoint.iter().map(|name| (name, "checkpoint"));
        let names = checkpoint.chain(root.changes.iter().map(|name| (name, "change")));
        let live_urls =
            Vec::from_iter(names.map(|(name, kind)| self.build_object_url(*name, kind)));
        let objects = self.storage.list(&self.directory_url).await?;
        let (kept_urls, mut garbage_urls): (Vec<_>, Vec<_>) = objects
            .into_iter()
            .map(|object| object.url)
            .partition(|url| live_urls.contains(url));
        garbage_urls.retain(|url| parse_revision(url).is_some_and(|it| it <= root.revision));
        delete_objects(&self.storage, garbage_urls).await?;
        Ok(kept_urls.len() == live_urls.len())
    }

    /// Deletes the root last, so that the next attempt finds what a failure has left.
    pub async fn delete_ledger(&self) -> Result<()> {
        let objects = self.storage.list(&self.directory_url).await?;
        let urls = objects.into_iter().map(|object| object.url);
        let urls =
            urls.filter(|url| parse_revision(url).is_some() || *url == self.build_review_url());
        let urls = Vec::from_iter(urls);
        delete_objects(&self.storage, urls).await?;
        Ok(self.storage.delete(&self.build_root_url()).await?)
    }

    fn open_checkpoints(&self) -> CheckpointStore<'_> {
        CheckpointStore {
            storage: &self.storage,
            temporary_directory: &self.temporary_directory,
        }
    }

    pub fn build_review_url(&self) -> String {
        join_url(&self.directory_url, "review")
    }

    fn build_root_url(&self) -> String {
        join_url(&self.directory_url, "root")
    }

    fn build_object_url(&self, ObjectName { revision, nonce }: ObjectName, kind: &str) -> String {
        format!("{}/{revision}-{nonce:016x}.{kind}", self.directory_url)
    }
}

/// Returns the parent of every ledger's directory.
pub(super) fn build_ledgers_url(index_store: &str) -> String {
    join_url(index_store, "ledgers")
}

/// Returns `None` for the root, and for an object that no ledger wrote.
fn parse_revision(url: &str) -> Option<u64> {
    let name = url.rsplit('/').next()?;
    let stem = name
        .strip_suffix(".checkpoint")
        .or_else(|| name.strip_suffix(".change"))?;
    stem.split_once('-')?.0.parse().ok()
}
