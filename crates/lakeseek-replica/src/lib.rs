//! Shard replicas: loading, merging, garbage collection and probing.
//!
//! A shard's content at version V is its *base*, the merged segments that its manifest lists, plus
//! its *tail*, the shard's slices of the deltas after the base up to V. Everything on a node is a
//! cache of the index store, and a probe either answers for exactly the requested version or
//! declines, so crashes, pauses and bad disks cost only time.
//!
//! On the background runtime, `supervisor` starts two loops for each shard placed on this node:
//! `merger` maintains the base, and `tail` maintains the tail. They publish immutable states,
//! which `prober` reads without locks on the serving runtime.

#![forbid(unsafe_code)]

mod announcement;
mod collector;
mod context;
mod damage;
mod disk;
mod downloader;
mod error;
mod fetcher;
mod file_records;
mod garbage;
mod hedge_budget;
mod indexing_priority;
mod layout_sample;
mod local_shard;
mod manifest;
mod merger;
mod metrics;
mod own_files;
mod peer_reads;
mod placement;
mod preload;
mod pressure;
mod probe_memory;
mod prober;
mod publication_wait;
mod remote;
mod remote_cache;
mod repair;
mod replica_latencies;
mod resident;
mod segment_file;
mod service;
mod store_probe;
mod store_probe_limit;
mod supervisor;
mod tail;
mod temporary_directory;
#[cfg(test)]
mod tests;
mod timings;
mod values;

pub use collector::{Collection, Roots, delete_objects, get_object_age};
pub use context::{ReplicaContext, select_run_options};
pub use disk::{WRITE_BUFFER_BYTES, create_unlinked_file};
pub use error::{ProbeError, ReplicaError};
pub use fetcher::SegmentFetcher;
pub use file_records::visit_file_records;
pub use indexing_priority::IndexingPriority;
pub use manifest::read_gaps;
pub use metrics::count_local_probes;
pub use own_files::remove_temporary_files;
pub use preload::preload_version;
pub use probe_memory::{MAX_INLINE_PROBE_BYTES, ProbeMemory};
pub use prober::{ProbeAttempt, Prober};
pub use publication_wait::VersionSize;
pub use repair::request_version_restore;
pub use service::ReplicaService;
pub use temporary_directory::TemporaryDirectory;
pub use values::{OwnedFloor, VALUE_OBJECT_BYTES, ValueStore};

/// With `MAX_TAIL_SEGMENTS`, bounds the segments that a local probe touches at 8. A tail may exceed
/// its limit by as many segments as the base lacks.
const MAX_BASE_SEGMENTS: usize = 5;
const MAX_TAIL_SEGMENTS: usize = 3;
/// A tail of this size is committed without waiting for the flush interval.
const MAX_TAIL_BYTES: u64 = 16 << 20;
/// A segment joins a merge unless it is more than this many times as large as all newer ones.
const TIER_SIZE_RATIO: u64 = 3;
