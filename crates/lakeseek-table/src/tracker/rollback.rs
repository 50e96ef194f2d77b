//! Detects rollbacks, and the rows that following one would bring back.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use lakeseek_storage::Storage;
use serde::{Deserialize, Serialize};

use crate::catalog::read_metadata_file;
use crate::manifest::ManifestEntry;
use crate::{DeleteFile, FileScan, Snapshot, TableState};

const MAX_RECOVERED_METADATA_FILES: usize = 256;

/// What following a snapshot that does not descend from the indexed one would mean.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rollback {
    /// Whether the snapshot was committed after the indexed one.
    pub has_new_commit: bool,
    /// Files in which removed rows may return.
    pub revived_files: Vec<RevivedFile>,
}

impl Rollback {
    /// Returns whether the change can be published without an operator's consent.
    pub fn can_resume(&self) -> bool {
        self.has_new_commit && self.revived_files.is_empty()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevivedFile {
    /// The file, with the deletes that apply to it in the new snapshot.
    pub scan: FileScan,
    /// The deletes that no longer apply. Empty if the whole file returns, or if it is a rewrite of
    /// files in which rows returned.
    pub dropped_deletes: Vec<Arc<DeleteFile>>,
}

/// Orders a snapshot among the commits of its table, even after it has expired.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SnapshotPosition {
    snapshot_id: i64,
    sequence_number: i64,
    timestamp_ms: i64,
}

impl SnapshotPosition {
    pub fn from_snapshot(snapshot: &Snapshot) -> Self {
        Self {
            snapshot_id: snapshot.snapshot_id,
            sequence_number: snapshot.sequence_number,
            timestamp_ms: snapshot.timestamp_ms,
        }
    }

    /// Timestamps decide only in format version 1, where all sequence numbers are zero.
    fn precedes(self, snapshot: &Snapshot) -> bool {
        (self.sequence_number, self.timestamp_ms)
            < (snapshot.sequence_number, snapshot.timestamp_ms)
    }
}

/// Returns `state` with the expired ancestors back to `indexed`, as far as earlier metadata files
/// still list them. Without ancestry, a rollback followed by a compaction leaves no trace.
pub(super) async fn recover_history<'a>(
    storage: &Storage,
    state: &'a TableState,
    indexed: Option<SnapshotPosition>,
) -> Cow<'a, TableState> {
    let mut state = Cow::Borrowed(state);
    for _ in 0..MAX_RECOVERED_METADATA_FILES {
        let divergence = indexed.and_then(|indexed| Divergence::detect(indexed, &state));
        if divergence.is_none_or(|divergence| divergence.is_certain()) {
            break;
        }
        let Some(path) = state.to_mut().previous_metadata_locations.pop() else {
            break;
        };
        // Tables may delete these files, so an unreadable one must not stop indexing.
        let file = read_metadata_file(storage, &path).await;
        if !file.is_ok_and(|file| state.to_mut().extend_history(&path, &file.metadata).is_ok()) {
            tracing::debug!(path, "cannot read an earlier metadata file");
        }
    }
    state
}

/// The history of a snapshot that is not known to descend from the indexed one.
pub(super) struct Divergence<'a> {
    indexed: SnapshotPosition,
    /// The snapshot and its ancestors that are newer than the indexed one, by id.
    new_commits: HashMap<i64, &'a Snapshot>,
    /// The newest ancestor that is older than the indexed snapshot: the target of the rollback.
    fork: Option<&'a Snapshot>,
}

impl<'a> Divergence<'a> {
    pub fn detect(indexed: SnapshotPosition, state: &'a TableState) -> Option<Self> {
        let id = indexed.snapshot_id;
        if state
            .iter_history()
            .any(|snapshot| snapshot.snapshot_id == id || snapshot.parent_snapshot_id == Some(id))
        {
            return None;
        }
        let new_commits = state
            .iter_history()
            .take_while(|snapshot| indexed.precedes(snapshot));
        Some(Self {
            indexed,
            new_commits: new_commits
                .map(|snapshot| (snapshot.snapshot_id, snapshot))
                .collect(),
            fork: state
                .iter_history()
                .find(|snapshot| !indexed.precedes(snapshot)),
        })
    }

    /// If false, the history has expired or was replaced, and only revived files show a rollback.
    pub fn is_certain(&self) -> bool {
        self.fork.is_some() || self.new_commits.is_empty()
    }

    /// Returns whether a file that the index lacks was added no later than the indexed snapshot,
    /// which means that it had been removed.
    pub fn is_revived(&self, entry: &ManifestEntry) -> bool {
        if self.is_certain() {
            return self.find_commit(entry).is_none();
        }
        let indexed = self.indexed.sequence_number;
        indexed > 0
            && entry
                .file_sequence_number
                .is_some_and(|added| added <= indexed)
    }

    /// Returns whether a new commit that can copy rows from older files added the file.
    pub fn is_rewritten(&self, entry: &ManifestEntry) -> bool {
        self.find_commit(entry)
            .is_some_and(|commit| !commit.is_append)
    }

    /// Returns the table as it was just after the rollback, if a later commit may have rewritten it.
    pub fn build_rewritten_fork_state(&self, state: &TableState) -> Option<TableState> {
        let fork = self
            .fork
            .filter(|_| self.new_commits.values().any(|commit| !commit.is_append))?;
        Some(TableState {
            snapshot: Some(fork.clone()),
            ancestors: Vec::new(),
            ..state.clone()
        })
    }

    pub fn into_rollback(self, revived_files: Vec<RevivedFile>) -> Option<Rollback> {
        (self.is_certain() || !revived_files.is_empty()).then_some(Rollback {
            has_new_commit: !self.new_commits.is_empty(),
            revived_files,
        })
    }

    fn find_commit(&self, entry: &ManifestEntry) -> Option<&Snapshot> {
        self.new_commits.get(&entry.snapshot_id?).copied()
    }
}
