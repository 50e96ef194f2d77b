//! Why a ledger does not advance.

use serde::{Deserialize, Serialize};

/// Ends the message of [`Hold::CopiedRows`], which the ledger stores as a required acceptance.
pub(crate) const COPIED_ROWS_CAUSE: &str =
    "rewrites a data file, and has copied rows of it that were deleted";

/// A message states the cause. The caller adds how the hold ends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Hold {
    #[error("the table was rolled back to a state before snapshot {cursor_id}")]
    RolledBack { cursor_id: i64 },
    #[error(
        "the table was rolled back from snapshot {cursor_id}, and snapshot {snapshot_id} builds on \
         a state that has removed rows"
    )]
    Forked { cursor_id: i64, snapshot_id: i64 },
    #[error(
        "the table's log was restored or rewritten, and its snapshot {cursor_id} has other files than it had"
    )]
    ReusedSnapshotId { cursor_id: i64 },
    #[error("the catalog names table {table_id}, which another table had replaced")]
    ReplacedTable { table_id: String },
    #[error("snapshot {snapshot_id} adds a data file again that had been removed")]
    ReaddedFile { snapshot_id: i64 },
    #[error(
        "snapshot {snapshot_id} adds a data file that was last modified before the record of \
         removed files begins, so it may have been removed earlier"
    )]
    OldFile { snapshot_id: i64 },
    #[error("snapshot {snapshot_id} drops a delete that still removes rows of a live data file")]
    DroppedDelete { snapshot_id: i64 },
    #[error("snapshot {snapshot_id} adds a data file again without the deletes that applied to it")]
    ReaddedWithoutDeletes { snapshot_id: i64 },
    #[error("it is unknown whether snapshot {snapshot_id} restores removed rows: {reason}")]
    UnreadableEvidence { snapshot_id: i64, reason: String },
    /// The message omits `snapshot_id`, which changes with every expiry. The leader stores each new
    /// message, and an acceptance starts again after each such write.
    #[error("some commits were not checked, and may have restored removed rows: {reason}")]
    Gap { snapshot_id: i64, reason: String },
    #[error("{reason}")]
    AcceptanceRequired { reason: String },
    #[error("snapshot {snapshot_id} {COPIED_ROWS_CAUSE}")]
    CopiedRows { snapshot_id: i64 },
}

impl Hold {
    /// Returns the label of the cause in metrics.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::RolledBack { .. } | Self::Forked { .. } | Self::ReusedSnapshotId { .. } => {
                "rolled_back"
            }
            Self::ReplacedTable { .. } => "replaced_table",
            Self::ReaddedFile { .. } | Self::ReaddedWithoutDeletes { .. } => "readded_file",
            Self::OldFile { .. } => "old_file",
            Self::DroppedDelete { .. } => "dropped_delete",
            Self::UnreadableEvidence { .. } => "unreadable_evidence",
            Self::Gap { .. } => "gap",
            Self::CopiedRows { .. } => "copied_rows",
            Self::AcceptanceRequired { reason } if reason.ends_with(COPIED_ROWS_CAUSE) => {
                "copied_rows"
            }
            Self::AcceptanceRequired { .. } => "acceptance_required",
        }
    }
}
