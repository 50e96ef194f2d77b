//! The segment format of the lakeseek index, with probing and merging.
//!
//! A segment is an immutable multimap from keys to entries and deletes. Deltas and merged segments
//! have the same format, described in this crate's README. Keys are sorted by *position*, the
//! bit-reversed bucket hash, so every shard at every shard count is one contiguous run of blocks.
//!
//! The crate is synchronous and reads only through [`SegmentSource`].

#![forbid(unsafe_code)]

mod blocks;
mod builder;
mod codec;
mod entry_codec;
mod error;
mod file_cache;
mod file_table;
mod filter;
pub mod included;
mod key_merger;
mod key_records;
mod live_columns;
mod merge;
mod metadata;
mod packing;
mod page_selection;
mod paged_writer;
mod parts;
mod position;
mod probe;
mod probe_meter;
mod purge;
pub mod resident;
mod run;
mod run_copy;
mod run_formation;
mod segment;
mod shared_directory;
mod source;
mod writer;

pub use builder::SegmentBuilder;
pub use error::{IndexError, Result};
pub use file_cache::FileCache;
pub use file_table::{decode_directory, encode_pages};
pub use live_columns::{LiveColumns, LiveLayout};
pub use merge::{
    Floor, MergeOptions, combine_segments, merge_in_memory, merge_segments, select_merge_start,
};
pub use metadata::{FORMAT_VERSION, SegmentInfo, SegmentRef};
pub use page_selection::{PageLimit, SkippedRows};
pub use paged_writer::{PagedEntry, PagedSegmentWriter};
pub use parts::PartMerge;
pub use position::{PositionRange, compute_position};
pub use probe::{LiveFileSet, ProbeOutput, ProbeQuery, ProbeTarget, probe_segments, sort_hits};
pub use probe_meter::ProbeLimits;
pub use purge::PendingDeletes;
pub use run_copy::StoredRun;
pub use run_formation::{MAX_ROW_GROUPS_PER_RANGE, RunOptions};
pub use segment::{Segment, SlicePlan};
pub use shared_directory::{build_backup_key, build_directory_key};
pub use source::{ProbedFile, SegmentSource, evict_pages};
