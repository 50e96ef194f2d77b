//! The one mutable object of a ledger. It has no value of the table.

use std::collections::BTreeMap;
use std::fmt;

use lakeseek_ledger::Cursor;
use lakeseek_metadata::{LedgerId, LedgerPosition, SnapshotRef, SourceAddress, StoredFormat};
use lakeseek_source::TableState;
use lakeseek_types::Version;
use serde::{Deserialize, Serialize};

use crate::status::get_unix_time_ms;

/// Bounds the root of a table that is dropped and created again on a schedule.
const MAX_RETIRED_TABLE_COUNT: usize = 1024;
/// Bounds the root of a table whose `metadata_location` changes with every commit.
const MAX_ADDRESS_COUNT: usize = 64;

/// Names a checkpoint or a change object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ObjectName {
    /// The revision of the only root that may introduce the object.
    pub revision: u64,
    /// Random, because two leaders can prepare the same revision.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HoldCause {
    /// The label of the cause in metrics and in the runbook.
    pub code: String,
    message: String,
}

impl HoldCause {
    pub(super) fn new(code: &str, message: impl ToString) -> Self {
        Self {
            code: code.into(),
            message: message.to_string(),
        }
    }

    pub(super) fn for_stricter_setting() -> Self {
        let message = "the index has followed the table with weaker rollback settings than it has \
                       now, so it may serve removed rows";
        Self::new("stricter_setting", message)
    }

    pub(super) fn for_replaced_source() -> Self {
        let message = "the index returns to a table that another one had replaced as its source, \
                       so removed rows may return";
        Self::new("replaced_table", message)
    }
}

/// Why no index of a ledger follows the table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LedgerHold {
    /// The last replay failed. The hold ends if a later one passes.
    Replay(HoldCause),
    /// No replay can rule out the cause, so only an acceptance ends the hold.
    Permanent(HoldCause),
}

impl LedgerHold {
    pub fn get_cause(&self) -> &HoldCause {
        let (Self::Replay(cause) | Self::Permanent(cause)) = self;
        cause
    }
}

impl fmt::Display for LedgerHold {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cause = &self.get_cause().message;
        write!(
            formatter,
            "{cause}; later commits, including deletes, are not indexed meanwhile; review \
             `lakeseek accept-rollback --dry-run`, repeat the table's earlier deletes of the \
             listed keys for the rows that they had removed, then run `lakeseek accept-rollback`"
        )
    }
}

/// The state of a ledger when another table replaced its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Departure {
    pub snapshot: Option<SnapshotRef>,
    pub was_held: bool,
}

/// The parts of a table's metadata that change with every commit on any ref, and every rollback.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HistoryEnd {
    table_id: String,
    snapshot_id: Option<i64>,
    last_sequence_number: Option<i64>,
    pub last_log_timestamp_ms: Option<i64>,
}

impl From<&TableState> for HistoryEnd {
    fn from(table: &TableState) -> Self {
        Self {
            table_id: table.table_uuid.clone(),
            snapshot_id: table.snapshot.as_ref().map(|commit| commit.snapshot_id),
            last_sequence_number: table.last_sequence_number,
            last_log_timestamp_ms: table.snapshot_log.last().map(|entry| entry.timestamp_ms),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LedgerRoot {
    /// The branch or tag.
    pub reference: String,
    pub requires_proof_of_descent: bool,
    /// See [`LedgerPosition::epoch`]. A converted or reserved ledger starts with 0, because no
    /// operator has waived anything.
    pub epoch: u64,
    /// The highest epoch of a veto that caused a hold. The next acceptance exceeds it.
    pub vetoed_epoch: u64,
    pub revision: u64,
    /// `None` in a reserved ledger, which starts from the table at its first replay.
    pub cursor: Option<Cursor>,
    /// The last cursor of this table and epoch that the table's history did not show, because it
    /// had expired, was rolled back or got another time.
    pub detached_snapshot: Option<SnapshotRef>,
    /// The earlier values of `cursor.table_id`, oldest first.
    pub retired_table_ids: Vec<String>,
    /// When the last of those was replaced, or 0.
    pub retired_at_unix_ms: u64,
    /// The last state of the table that passed.
    pub checked_history: Option<HistoryEnd>,
    pub hold: Option<LedgerHold>,
    pub checkpoint: Option<ObjectName>,
    /// The changes since `checkpoint`, oldest first.
    pub changes: Vec<ObjectName>,
    /// For each index that has used the ledger, the last revision that advanced the cursor while
    /// that index was not configured, or 0. Its versions from before that revision are outdated.
    pub min_revisions: BTreeMap<String, u64>,
    /// For each index, the last version without a position whose served record was converted.
    pub converted_versions: BTreeMap<String, Version>,
    /// The hashes of the addresses at which the table was loaded, oldest first. They lead an index
    /// without a link to this ledger. Empty if release 0.4.0 wrote the root.
    #[serde(default)]
    pub address_hashes: Vec<LedgerId>,
    /// The ledger of which this one started as a copy.
    #[serde(default)]
    pub original_id: Option<LedgerId>,
    /// By the id of a replaced table, which may get another index under another name.
    #[serde(default)]
    pub departures: BTreeMap<String, Departure>,
}

impl StoredFormat for LedgerRoot {
    const MAGIC: [u8; 4] = *b"LSLR";
    const FORMAT_VERSION: u8 = 1;
}

impl LedgerRoot {
    /// Waives every position so far. The wall clock orders the epochs of a lost ledger and its successor.
    pub fn start_epoch(&mut self) {
        self.epoch = get_unix_time_ms().max(self.epoch.max(self.vetoed_epoch) + 1);
        (self.hold, self.detached_snapshot) = (None, None);
    }

    pub fn require_acceptance(&mut self, cause: HoldCause) {
        if !self.has_permanent_hold() {
            self.hold = Some(LedgerHold::Permanent(cause));
        }
    }

    pub fn has_permanent_hold(&self) -> bool {
        matches!(self.hold, Some(LedgerHold::Permanent(_)))
    }

    pub fn set_cursor(&mut self, cursor: &Cursor) {
        let retired = &mut self.retired_table_ids;
        let previous = self.cursor.replace(cursor.clone());
        if let Some(previous) = previous.filter(|it| it.table_id != cursor.table_id) {
            retired.push(previous.table_id);
            (self.retired_at_unix_ms, self.detached_snapshot) = (get_unix_time_ms(), None);
        }
        retired.retain(|table_id| *table_id != cursor.table_id);
        retired.drain(..retired.len().saturating_sub(MAX_RETIRED_TABLE_COUNT));
    }

    pub fn get_snapshot(&self) -> Option<SnapshotRef> {
        Some(self.cursor.as_ref()?.snapshot?.into())
    }

    pub fn has_table(&self, table: &TableState) -> bool {
        let cursor = self.cursor.as_ref();
        cursor.is_some_and(|cursor| cursor.table_id == table.table_uuid)
            && self.reference == table.reference
    }

    /// Returns whether the ledger `id` was created for `address`, or has loaded its table there.
    pub fn has_address(&self, id: LedgerId, address: &SourceAddress) -> bool {
        let hash = LedgerId::new(address, true);
        self.address_hashes.contains(&hash) || id == hash || id == LedgerId::new(address, false)
    }

    /// Returns whether release 0.4.0 was the last to write the root.
    pub fn needs_audit(&self) -> bool {
        self.cursor.is_some() && self.address_hashes.is_empty()
    }

    /// Call it before the cursor may move to another table.
    pub fn record_departure(&mut self) {
        let Some(cursor) = &self.cursor else { return };
        let departure = Departure {
            snapshot: self.get_snapshot(),
            was_held: self.hold.is_some(),
        };
        (self.departures).retain(|table_id, _| self.retired_table_ids.contains(table_id));
        self.departures.insert(cursor.table_id.clone(), departure);
    }

    pub fn record_address(&mut self, address: &SourceAddress) {
        let (hashes, hash) = (&mut self.address_hashes, LedgerId::new(address, true));
        if !hashes.contains(&hash) {
            hashes.push(hash);
            hashes.drain(..hashes.len().saturating_sub(MAX_ADDRESS_COUNT));
        }
    }

    /// Orders the ledgers of one table and ref by their progress.
    pub fn get_progress(&self) -> (u64, Option<(i64, i64)>) {
        (self.epoch, self.cursor.as_ref().and_then(get_commit_order))
    }

    pub fn to_position(&self, ledger_id: LedgerId) -> LedgerPosition {
        let table_id = self.cursor.as_ref().map_or("", |cursor| &cursor.table_id);
        LedgerPosition {
            ledger_id,
            epoch: self.epoch,
            revision: self.revision,
            table_hash: LedgerPosition::hash_table(table_id, &self.reference),
            snapshot: self.get_snapshot(),
        }
    }

    /// Returns the snapshot of `served` if it is later than the cursor, and not waived. The ledger has
    /// then not passed it.
    pub fn find_upcoming_snapshot(&self, served: &LedgerPosition) -> Option<SnapshotRef> {
        let own = self.to_position(served.ledger_id);
        let is_comparable = served.epoch >= own.epoch && served.table_hash == own.table_hash;
        let snapshot = served.snapshot.filter(|_| is_comparable)?;
        (own.snapshot.is_none_or(|cursor| is_later(snapshot, cursor))).then_some(snapshot)
    }

    /// Returns whether the ledger, whose cursor is at `table`, has passed or waived `served`.
    pub fn covers_position(
        &self,
        ledger_id: LedgerId,
        served: &LedgerPosition,
        table: &TableState,
    ) -> bool {
        let own = self.to_position(ledger_id);
        if served.epoch < own.epoch {
            return true;
        }
        if served.epoch > own.epoch && served.ledger_id == ledger_id {
            return false;
        }
        if served.table_hash != own.table_hash {
            let mut retired = self.retired_table_ids.iter();
            return served.ledger_id != ledger_id
                || retired.any(|id| {
                    LedgerPosition::hash_table(id, &self.reference) == served.table_hash
                });
        }
        let is_behind = own.is_behind(served);
        let Some(served) = served.snapshot else {
            return true;
        };
        let was_passed = |detached| detached == served || is_later(detached, served);
        // A history that spans `served` without it is that of a rollback or a restored catalog.
        // A copy of a log also changes its times, but leaves no veto that is ahead of the ledger.
        table.has_ancestor(served.id) && !(is_behind && has_other_time(table, served))
            || self.detached_snapshot.is_some_and(was_passed)
            || is_history_later(table, served)
    }
}

fn is_later(snapshot: SnapshotRef, other: SnapshotRef) -> bool {
    match other.sequence_number {
        0 if snapshot.sequence_number == 0 => snapshot.timestamp_ms > other.timestamp_ms,
        number => snapshot.sequence_number > number,
    }
}

/// Returns whether the history of `table` has the id of `snapshot` with another timestamp.
pub(super) fn has_other_time(table: &TableState, snapshot: SnapshotRef) -> bool {
    let mut commits = table.iter_history();
    commits.any(|it| it.snapshot_id == snapshot.id && it.timestamp_ms != snapshot.timestamp_ms)
}

pub(super) fn is_history_later(table: &TableState, served: SnapshotRef) -> bool {
    (table.iter_history()).all(|commit| is_later(commit.into(), served))
}

pub(super) fn get_commit_order(cursor: &Cursor) -> Option<(i64, i64)> {
    let snapshot = cursor.snapshot?;
    Some((snapshot.sequence_number, snapshot.timestamp_ms))
}
