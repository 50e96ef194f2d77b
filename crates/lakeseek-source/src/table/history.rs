//! The commits of a table, including those that have expired.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::{Snapshot, SnapshotPosition};

/// Records that a snapshot became the current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogEntry {
    pub snapshot_id: i64,
    pub timestamp_ms: i64,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    /// By id. They are of any ref, and may have expired.
    pub snapshots: HashMap<i64, SnapshotInfo>,
    /// The states of the ref, oldest first, or nothing if the ref has no log. Expiry can remove the
    /// start of a log, or the entries of snapshots that `snapshots` lacks.
    pub log: Vec<LogEntry>,
    /// The state of the ref in each metadata file that was read, oldest first. A ref without a log has
    /// the time of the file in its entry, and any other has the last entry of its log.
    pub ref_states: Vec<LogEntry>,
    /// Whether a metadata file before those may exist.
    pub has_earlier_files: bool,
    /// For a ref without a log, the unexpired snapshots that are in the history of no ref, and that
    /// may remove rows or precede one that does.
    pub unreferenced_ids: HashSet<i64>,
    /// `snapshots` has every committed snapshot with a higher sequence number.
    pub complete_after: i64,
    /// The commits up to this sequence number are known to have been published together, when the
    /// table was created.
    pub creation_sequence_number: i64,
    /// Whether `log` starts with the first state of the ref.
    pub has_first_log_entry: bool,
    /// The number of earlier states of the table's metadata that were read.
    pub earlier_state_count: usize,
    /// A file of that metadata to which access was denied.
    pub denied_path: Option<String>,
}

impl History {
    /// Extends the history of a table without branches by the parent of its oldest snapshot.
    /// `commit_path` names an object that was written after the files of `snapshot`.
    pub fn add_parent(&mut self, snapshot: &Snapshot, commit_path: &str) -> &mut SnapshotInfo {
        self.complete_after = snapshot.sequence_number - 1;
        let info = SnapshotInfo {
            position: snapshot.to_position(),
            parent: snapshot.parent_snapshot_id.map_or(Parent::Root, Parent::Id),
            is_expired: false,
            stated_counts: None,
            is_append: false,
            list_path: Some(commit_path.into()),
            metadata_path: commit_path.into(),
        };
        self.snapshots.entry(snapshot.snapshot_id).or_insert(info)
    }

    /// Iterates over `snapshot_id` and its ancestors, as far as they are known.
    pub fn iter_ancestors(&self, snapshot_id: i64) -> impl Iterator<Item = &SnapshotInfo> {
        let find_parent = |child: &&SnapshotInfo| match child.parent {
            Parent::Id(id) => self.snapshots.get(&id),
            Parent::Root | Parent::Unknown => None,
        };
        // The limit ends a cycle of parent ids.
        std::iter::successors(self.snapshots.get(&snapshot_id), find_parent)
            .take(self.snapshots.len())
    }
}

/// A state of a ref that a metadata file has, and the catalog does not.
#[derive(Clone, Debug)]
pub struct LostCommit {
    pub snapshot: SnapshotPosition,
    /// Of the metadata file.
    pub path: String,
    /// Whether the commit may have removed rows, and a catalog has certainly had that file or its
    /// predecessor. Otherwise only a node that has served the commit can hold the index.
    pub is_veto: bool,
}

#[derive(Clone, Debug)]
pub struct SnapshotInfo {
    /// Its time is zero if unknown.
    pub position: SnapshotPosition,
    pub parent: Parent,
    /// Whether the current metadata lacks it.
    pub is_expired: bool,
    pub stated_counts: Option<StatedCounts>,
    /// Whether the writer states that the commit only adds files.
    pub is_append: bool,
    /// An object that was written after the snapshot's files, and before its commit.
    pub list_path: Option<String>,
    /// The oldest known metadata file that has the snapshot.
    pub metadata_path: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parent {
    /// The commit started from an empty table.
    Root,
    Id(i64),
    Unknown,
}

/// What a writer says about its commit, summed over data files and delete files. These counts can
/// contradict the files that remain of an expired commit, and never replace them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatedCounts {
    pub added_file_count: u64,
    pub removed_file_count: u64,
    pub total_file_count: u64,
}

impl From<&SnapshotPosition> for LogEntry {
    fn from(entry: &SnapshotPosition) -> Self {
        Self {
            snapshot_id: entry.snapshot_id,
            timestamp_ms: entry.timestamp_ms,
        }
    }
}
