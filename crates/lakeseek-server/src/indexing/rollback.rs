//! An operator's consent to follow a rollback.
//!
//! The consent names the version that was active and the snapshot that the operator reviewed, so it
//! covers that snapshot's descendants but no later rollback.

use std::collections::BTreeSet;
use std::sync::Arc;

use lakeseek_cluster::read_head;
use lakeseek_storage::Storage;
use lakeseek_table::{DiffOptions, RevivedFile, TableReader, TableState};
use lakeseek_types::Version;
use serde::{Deserialize, Serialize};

use super::definition::open_table_source;
use super::error::{IndexingError, Result};
use super::publication::IndexWriter;
use super::tracker_store::TrackerStore;
use crate::config::{Config, IndexConfig};
use crate::versions::{
    IndexLayout, SnapshotRef, StoredFormat, VersionManifest, read_intact_object, write_object,
};

#[derive(Serialize, Deserialize)]
struct AcceptedRollback {
    active_version: Option<Version>,
    snapshot_id: Option<i64>,
}

impl StoredFormat for AcceptedRollback {
    const MAGIC: [u8; 4] = *b"LSAR";
    const FORMAT_VERSION: u8 = 1;
}

/// Records that a rollback would revive rows. Compaction and expiry can later erase the evidence
/// from the table while its files keep the rows.
#[derive(Serialize, Deserialize)]
struct RevivalMarker {
    served_version: Version,
}

impl StoredFormat for RevivalMarker {
    const MAGIC: [u8; 4] = *b"LSRM";
    const FORMAT_VERSION: u8 = 1;
}

/// Records that following the table could bring back rows that the served version lacks.
pub(super) async fn mark_revival(writer: &IndexWriter, served: &VersionManifest) -> Result<()> {
    let marker = RevivalMarker {
        served_version: served.version,
    };
    Ok(write_object(
        &writer.storage,
        &writer.layout.revival_marker_url(),
        &marker,
    )
    .await?)
}

/// Returns whether a revival was marked for `served`, and `table` has not returned to that history.
pub(super) async fn has_marked_revival(
    storage: &Storage,
    layout: &IndexLayout,
    table: &TableState,
    served: &VersionManifest,
) -> Result<bool> {
    if find_departed_snapshot(table, served).is_none() {
        return Ok(false);
    }
    let marker: Option<RevivalMarker> =
        read_intact_object(storage, &layout.revival_marker_url()).await?;
    Ok(marker.is_some_and(|marker| marker.served_version == served.version))
}

/// Judges by history alone whether `table` was rolled back from `served`, for a new generation,
/// which has no tracker of the served files.
pub(super) fn has_forked(table: &TableState, served: &VersionManifest) -> bool {
    let oldest = table.iter_history().last();
    find_departed_snapshot(table, served).is_some_and(|snapshot| {
        oldest.is_none_or(|oldest| oldest.timestamp_ms <= snapshot.timestamp_ms)
    })
}

/// Returns the snapshot of `served` if the history of the same table does not name it.
fn find_departed_snapshot(table: &TableState, served: &VersionManifest) -> Option<SnapshotRef> {
    let is_named = |id| {
        table
            .iter_history()
            .any(|known| known.snapshot_id == id || known.parent_snapshot_id == Some(id))
    };
    served
        .snapshot
        .filter(|snapshot| served.table_uuid == table.table_uuid && !is_named(snapshot.id))
}

/// Fails unless an operator has accepted the rollback that led to `table`.
pub(super) async fn require_consent(writer: &IndexWriter, table: &TableState) -> Result<()> {
    let accepted: Option<AcceptedRollback> =
        read_intact_object(&writer.storage, &writer.layout.accepted_rollback_url()).await?;
    let is_accepted = accepted.is_some_and(|accepted| {
        let is_reviewed = match accepted.snapshot_id {
            Some(id) => table
                .iter_history()
                .any(|snapshot| snapshot.snapshot_id == id),
            None => table.snapshot.is_none(),
        };
        is_reviewed && accepted.active_version == writer.get_active_version()
    });
    match writer.served.as_ref().and_then(|served| served.snapshot) {
        Some(snapshot) if !is_accepted => Err(IndexingError::Rollback {
            served_snapshot_id: snapshot.id,
        }),
        _ => Ok(()),
    }
}

/// A rollback that an index does not follow without consent.
pub struct PendingRollback {
    /// `None` if the active version's manifest is lost.
    served: Option<VersionManifest>,
    /// `None` if the file tracker is lost or the table's history has expired.
    revived_files: Option<Vec<RevivedFile>>,
    table: Arc<TableState>,
    active_version: Option<Version>,
    layout: IndexLayout,
    storage: Storage,
}

impl PendingRollback {
    /// Compares the table with the active version. It needs the stores, but no running node.
    pub async fn find(
        config: &Config,
        index: &IndexConfig,
        storage: &Storage,
    ) -> Result<Option<Self>> {
        let Some(head) = read_head(storage, &config.index_store, &index.name).await? else {
            return Ok(None);
        };
        let storage = storage.with_verified_reads();
        let table = open_table_source(config, index, storage.clone())
            .await?
            .load()
            .await?;
        let layout = IndexLayout::new(&config.index_store, &index.name, head.incarnation);
        let active_version = head.pending.or(head.active);
        let mut pending = Self {
            served: None,
            revived_files: None,
            table,
            active_version,
            layout,
            storage,
        };
        if let Some(version) = active_version {
            pending.served =
                read_intact_object(&pending.storage, &pending.layout.manifest_url(version)).await?;
        }
        let Some(served) = &pending.served else {
            return Ok(Some(pending));
        };
        if served.table_uuid != pending.table.table_uuid {
            return Ok(None);
        }
        pending.revived_files = match pending.find_revived_files(served).await {
            Err(error) if error.is_index_damage() => None,
            result => result?,
        };
        let is_rollback = pending.revived_files.is_some()
            || has_forked(&pending.table, served)
            || has_marked_revival(&pending.storage, &pending.layout, &pending.table, served)
                .await?;
        Ok(is_rollback.then_some(pending))
    }

    pub fn served_snapshot_id(&self) -> Option<i64> {
        Some(self.served.as_ref()?.snapshot?.id)
    }

    pub fn table_snapshot_id(&self) -> Option<i64> {
        Some(self.table.snapshot.as_ref()?.snapshot_id)
    }

    /// Lists the keys whose rows may return, as requests spell them. Returns `None` if the index
    /// objects or the snapshots that this needs no longer exist.
    pub async fn list_revived_keys(&self) -> Result<Option<Vec<String>>> {
        let Some((served, files)) = self.served.as_ref().zip(self.revived_files.as_ref()) else {
            return Ok(None);
        };
        let (reader, key_field_id) = (
            TableReader::new(self.storage.clone()),
            served.definition.key_field_id,
        );
        let mut keys = BTreeSet::new();
        for file in files {
            keys.extend(
                reader
                    .list_revived_keys(&self.table.schema, key_field_id, file)
                    .await?,
            );
        }
        let key_type = served
            .schema
            .find_by_id(key_field_id)
            .and_then(|field| field.key_type());
        let mut texts: Vec<_> = keys
            .iter()
            .filter_map(|key| key_type?.format_key(key))
            .collect();
        texts.sort_unstable();
        Ok(Some(texts))
    }

    /// Records the consent. The leader acts on it at its next attempt.
    pub async fn accept(&self) -> Result<()> {
        let accepted = AcceptedRollback {
            active_version: self.active_version,
            snapshot_id: self.table_snapshot_id(),
        };
        Ok(write_object(
            &self.storage,
            &self.layout.accepted_rollback_url(),
            &accepted,
        )
        .await?)
    }

    /// Returns `None` if the file tracker sees no rollback.
    async fn find_revived_files(
        &self,
        served: &VersionManifest,
    ) -> Result<Option<Vec<RevivedFile>>> {
        let store = TrackerStore {
            storage: &self.storage,
            layout: self.layout.generation(served.generation),
            temporary_directory: &std::env::temp_dir(),
        };
        let tracker = store.load_tracker(&served.tracker_log).await?;
        // No task of this diff runs, so any ids above the real ones will do.
        let options = DiffOptions {
            key_field_id: served.definition.key_field_id,
            next_file_id: 1 << 63,
            max_new_file_count: usize::MAX,
        };
        let change = tracker
            .diff(
                &TableReader::new(self.storage.clone()),
                &self.table,
                options,
            )
            .await?;
        Ok(change.rollback.map(|rollback| rollback.revived_files))
    }
}
