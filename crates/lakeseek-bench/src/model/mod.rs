//! The logical contents of the Ravel table, as pure functions of a seed.
//!
//! Nothing here performs I/O or knows about files. The table writer and the oracle both derive
//! their rows from this model, so they agree without communicating, even on separate machines.

mod changes;
mod history;
mod play;
mod population;
mod random;
mod replacements;
mod series;
mod time_range;
mod virtual_table;

pub use changes::{
    Change, ChangeSchedule, ChangeSpec, CommitKind, CommitNumber, CommitTimes, DeleteKind,
    Deletion, PlannedFile,
};
pub use history::History;
pub use play::{Column, Play, TextBuffer, Value, get_artist_number};
pub use population::{Listener, Partitioning, Population};
pub use random::{Random, Stream, mix_bits};
pub use replacements::ReplaceSnapshots;
pub use series::Series;
pub use time_range::{BASE_PERIOD, MICROS_PER_DAY, TimeRange};
pub use virtual_table::{
    ARCHIVE_PART_COUNT, SLOT_COUNT, VirtualListener, VirtualTable, compute_duration_mask,
};
