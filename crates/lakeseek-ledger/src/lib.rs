//! Checks each commit of a table before an index may publish it.
//!
//! A row is a data file and a position, and keeps its identity when it is rewritten. A [`Ledger`]
//! has the files and deletes of the last checked snapshot, and the hashes of all earlier paths.
//! [`Ledger::advance`] replays every commit since then, and stops with a [`Hold`] at the first one
//! that could restore a removed row, or whose evidence is missing.
//!
//! `plan` orders the commits, `commit` and `equality` read them, and `check` decides without I/O.
//! `copied_rows` and `catalog_commits` then look for deleted rows in the new files of one that passes.
//! [`StateHistory`] implements [`TableHistory`] for a table of any format.

mod catalog_commits;
mod check;
mod commit;
mod copied_rows;
mod creation;
mod encoding;
mod equality;
mod file_rows;
mod files;
mod history;
mod hold;
mod known_paths;
mod ledger;
mod missing_files;
mod plan;
mod prefetch;
mod relocation;
mod removal_record;
mod replay;
mod restored_keys;
mod restored_rows;
mod row_comparison;
mod row_search;
mod state_history;

pub use creation::ServedState;
pub use files::FileEntry;
pub use history::{
    FileReader, GroupId, GroupRef, Head, History, ListedFile, ListedKind, LogEntry, Origin, Parent,
    SnapshotFiles, SnapshotInfo, StatedCounts, TableFiles, TableHistory,
};
pub use hold::Hold;
pub use ledger::{Cursor, Ledger, LedgerChange, Policy};
pub use prefetch::PrefetchedEvidence;
pub use replay::ReplayEnd;
pub use restored_rows::{RestoredRows, RowDifference};
pub use row_search::{RowComparison, SearchResult};
pub use state_history::StateHistory;
