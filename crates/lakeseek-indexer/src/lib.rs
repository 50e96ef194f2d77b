//! Keeps each index in step with its table.
//!
//! The `leader` runs one session per index. Once the `ledger` has passed a snapshot, it turns the diff
//! into a `step`, whose `tasks` run in batches on the `worker` of every node with the index role. A
//! build accumulates steps until they add up to a whole snapshot, and is then published as a version.
//! Everything written before that is unreferenced, so a crash at any point leaves only garbage.
//!
//! Imports follow the work: `leader` uses `step`, which uses `tasks`, and `worker` uses only `tasks`.

// Proving that the future of a simulated lookup is `Send` walks the whole probe path.
#![cfg_attr(test, recursion_limit = "256")]

mod checkpoints;
pub mod checks;
mod config;
mod context;
mod definition;
mod error;
mod file_records;
mod index_records;
mod leader;
mod ledger;
mod node;
mod position_copies;
mod sort_columns;
mod status;
mod step;
mod tasks;
#[cfg(test)]
mod tests;
mod worker;

use std::sync::Arc;

pub use config::{IndexConfig, MAX_SHARD_COUNT, RollbackPolicy};
pub use context::{IndexerContext, SLOT_MEMORY_BYTES, Thresholds};
pub use error::{CATALOG_UNAVAILABLE, IndexingError, ROLLBACK};
pub use file_records::SharedFileRecords;
pub use index_records::StoredIndexes;
pub use leader::build_state::decode_planned_snapshot;
pub use leader::publication::compute_shard_bits;
pub use ledger::{IndexLedger, LedgerPresence, PendingRollback};
pub use node::Indexing;
pub use sort_columns::resolve_column_names;
pub use status::IndexingStatus;
pub use worker::SingleFileIndexer;

use lakeseek_metadata::{ConfiguredDefinition, SourceWatcher, VersionLog};

/// One configured index on one node.
#[derive(Clone)]
pub struct IndexHandle {
    pub config: IndexConfig,
    pub definition: ConfiguredDefinition,
    pub versions: Arc<VersionLog>,
    pub source: Arc<SourceWatcher>,
    pub absent_nodes: Arc<checks::AbsentNodeCheck>,
    pub file_records: Arc<SharedFileRecords>,
}
