//! The state of a ledger, and the steps by which it changes.

use std::collections::BTreeSet;
use std::io;

use lakeseek_source::{PathHash, SnapshotPosition};
use serde::{Deserialize, Serialize};

use crate::files::{FileSet, FileUpdate};
use crate::history::LogEntry;
use crate::hold::COPIED_ROWS_CAUSE;
use crate::known_paths::KnownPaths;
use crate::missing_files::DeferredChecks;

/// Between a leader's clock and that of the table's store.
pub(crate) const MAX_CLOCK_SKEW_MS: i64 = 60 * 60 * 1000;

/// A small ledger may have this much of changes, so that it needs no checkpoint for each.
const CHANGE_LIMIT_FLOOR_BYTES: u64 = 8 << 20;
const STEP_HEADER_BYTES: u64 = 256;

/// Which checks apply. Later variants are weaker.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Policy {
    #[default]
    Strict,
    /// `require_proof_of_descent = false`.
    SkipGaps,
    /// `rollback_policy = "follow"`.
    Follow,
}

impl Policy {
    pub fn from_settings(follows_rollbacks: bool, requires_proof_of_descent: bool) -> Self {
        match (follows_rollbacks, requires_proof_of_descent) {
            (true, _) => Self::Follow,
            (false, false) => Self::SkipGaps,
            (false, true) => Self::Strict,
        }
    }
}

/// The last checked state of a table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    pub table_id: String,
    /// `None` before the table's first commit.
    pub snapshot: Option<SnapshotPosition>,
}

/// The part of a ledger that does not grow with the table.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub cursor: Cursor,
    /// The last replayed entry of the ref's log.
    pub log_entry: Option<LogEntry>,
    /// The commits of all refs up to this number are accounted for.
    pub last_sequence_number: i64,
    /// Of all cursors, and of the snapshots that existed beside them. It orders the commits of a table
    /// without sequence numbers.
    pub max_timestamp_ms: i64,
    /// A data file that was last modified until this time may be missing from the known paths.
    pub watermark_ms: Option<i64>,
    /// The weakest policy since the last acceptance.
    pub policy: Policy,
    /// Whether the last replay ended in a hold. No gap is skipped then, because it may hide the cause.
    pub is_held: bool,
    /// The reason of a hold that only an acceptance ends.
    pub required_acceptance: Option<String>,
    pub acceptance_count: u64,
}

impl Header {
    pub fn skips_gaps(&self) -> bool {
        self.policy == Policy::SkipGaps && !self.is_held
    }

    /// Returns whether the files and the known paths are those of a complete replay to the cursor.
    pub fn has_checked_cursor(&self) -> bool {
        let mut reasons = self.required_acceptance.iter();
        reasons.all(|reason| reason.ends_with(COPIED_ROWS_CAUSE))
    }

    pub fn move_cursor(&mut self, snapshot: SnapshotPosition) {
        self.cursor.snapshot = Some(snapshot);
        self.last_sequence_number = self.last_sequence_number.max(snapshot.sequence_number);
        self.max_timestamp_ms = self.max_timestamp_ms.max(snapshot.timestamp_ms);
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Step {
    header: Header,
    files: FileUpdate,
    new_paths: Vec<PathHash>,
    /// By the leader's clock.
    time_ms: i64,
}

/// The progress of a ledger between two calls of [`Ledger::take_change`].
#[derive(Clone, Serialize, Deserialize)]
pub struct LedgerChange {
    base_digest: u64,
    digest: u64,
    steps: Vec<Step>,
    #[serde(skip)]
    pub(crate) removed_paths: Vec<PathHash>,
    #[serde(skip)]
    size_bytes: u64,
    #[serde(skip)]
    is_discarded: bool,
}

impl LedgerChange {
    /// Returns whether the steps outgrew [`Ledger::compute_max_change_bytes`], and were dropped. Only a
    /// checkpoint can then store the progress.
    pub fn is_discarded(&self) -> bool {
        self.is_discarded
    }

    /// Lists the data files that have left the table, for a leader of release 0.3.2. A decoded
    /// change has none.
    pub fn list_removed_paths(&self) -> Vec<PathHash> {
        self.removed_paths.clone()
    }
}

/// What has been checked of one ref of one table. It takes 32 bytes for each live data file, 8 for
/// each removed one, and up to 2 for each deleted position. Clones share most of that.
#[derive(Clone, Default)]
pub struct Ledger {
    pub(crate) header: Header,
    pub(crate) digest: u64,
    /// Those of the cursor.
    pub(crate) files: FileSet,
    pub(crate) known_paths: KnownPaths,
    /// The tables that the cursor has left.
    pub(crate) retired_table_ids: BTreeSet<String>,
    /// Not stored. `None` until `load_creation_watermark` has looked for one.
    pub(crate) creation_watermark_ms: Option<Option<i64>>,
    /// Not stored. `creation_watermark_ms` applies once the cursor has reached this number.
    pub(crate) creation_sequence_number: i64,
    /// Not stored. A list that is known to have the groups of the cursor, or of an earlier one.
    pub(crate) cursor_list_path: Option<String>,
    /// Not stored. `None` outside a replay.
    pub(crate) deferred_checks: Option<Box<DeferredChecks>>,
    pub(crate) pending_change: Option<LedgerChange>,
}

impl Ledger {
    pub fn get_cursor(&self) -> &Cursor {
        &self.header.cursor
    }

    /// Returns a random number that identifies this state.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    pub fn is_retired(&self, table_id: &str) -> bool {
        self.retired_table_ids.contains(table_id)
    }

    /// Estimates the size of a checkpoint.
    pub fn estimate_size_bytes(&self) -> u64 {
        self.files.estimate_size_bytes() + 9 * self.known_paths.count_paths()
    }

    /// Returns the size above which changes are replaced by a checkpoint, in memory and in the store.
    pub fn compute_max_change_bytes(&self) -> u64 {
        self.estimate_size_bytes().max(CHANGE_LIMIT_FLOOR_BYTES)
    }

    /// Makes every later [`Self::advance`] hold with `reason`, until [`Self::accept`].
    pub fn require_acceptance(&mut self, reason: String) {
        self.update_header(|header| {
            header.required_acceptance.get_or_insert(reason);
        });
    }

    /// Returns what has changed since the last call. Store it before publishing the cursor.
    pub fn take_change(&mut self) -> Option<LedgerChange> {
        self.pending_change.take()
    }

    /// Fails, and changes nothing, if `change` was taken from a ledger in another state.
    pub fn apply(&mut self, change: &LedgerChange) -> io::Result<()> {
        if change.base_digest != self.digest {
            return Err(io::Error::other(format!(
                "the change applies to ledger state {:016x}, not {:016x}",
                change.base_digest, self.digest
            )));
        }
        change.steps.iter().for_each(|step| self.apply_step(step));
        self.digest = change.digest;
        Ok(())
    }

    pub(crate) fn update_header(&mut self, update: impl FnOnce(&mut Header)) {
        let mut header = self.header.clone();
        update(&mut header);
        if header != self.header {
            self.record_step(header, FileUpdate::default(), Vec::new());
        }
    }

    pub(crate) fn record_step(
        &mut self,
        header: Header,
        files: FileUpdate,
        new_paths: Vec<PathHash>,
    ) -> &mut LedgerChange {
        let step = Step {
            header,
            files,
            new_paths,
            time_ms: get_time_ms(),
        };
        self.apply_step(&step);
        let max_bytes = self.compute_max_change_bytes();
        let change = self.pending_change.get_or_insert(LedgerChange {
            base_digest: self.digest,
            digest: 0,
            steps: Vec::new(),
            removed_paths: Vec::new(),
            size_bytes: 0,
            is_discarded: false,
        });
        self.digest = lakeseek_runtime::random();
        change.digest = self.digest;
        change.size_bytes +=
            STEP_HEADER_BYTES + step.files.estimate_size_bytes() + 8 * step.new_paths.len() as u64;
        change.is_discarded |= change.size_bytes > max_bytes;
        match change.is_discarded {
            true => change.steps = Vec::new(),
            false => change.steps.push(step),
        }
        change
    }

    fn apply_step(&mut self, step: &Step) {
        let previous = std::mem::replace(&mut self.header, step.header.clone());
        if previous.cursor.table_id != step.header.cursor.table_id {
            self.retired_table_ids.insert(previous.cursor.table_id);
        }
        self.files.apply(&step.files);
        let paths = &mut self.known_paths;
        paths.insert_paths(step.new_paths.clone(), step.time_ms);
        let live_paths = self.files.iter_files().map(|file| file.path_hash);
        let evicted_until_ms = paths.evict_runs(live_paths, self.files.count_files(), step.time_ms);
        let watermark_ms = evicted_until_ms.map(|time_ms| time_ms + MAX_CLOCK_SKEW_MS);
        self.header.watermark_ms = self.header.watermark_ms.max(watermark_ms);
    }
}

pub(crate) fn get_time_ms() -> i64 {
    lakeseek_runtime::get_wall_time().timestamp_millis()
}
