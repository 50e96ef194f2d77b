//! The settings and services that replicas need.

use std::path::PathBuf;
use std::time::Duration;

use lakeseek_cluster::{Cluster, FormatLevel};
use lakeseek_index::RunOptions;
use lakeseek_metadata::IndexDefinition;
use lakeseek_runtime::MemoryBudget;
use lakeseek_storage::Storage;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::{IndexingPriority, Prober};

pub struct ReplicaContext {
    /// The segments of other indexes are deleted from the disk.
    pub index_names: Vec<String>,
    pub index_store: String,
    pub purge_deadline: Duration,
    pub replica_count: usize,
    /// How long the ranges of a node that has left wait for its return.
    pub rereplication_delay: Duration,
    pub run_options: RunOptions,
    pub cluster: Cluster,
    pub storage: Storage,
    /// As lookups see it.
    pub memory: MemoryBudget,
    /// For what is cached of segments in the index store.
    pub cache_bytes: u64,
    /// Exists, and is locked against other processes.
    pub data_directory: PathBuf,
    /// The low-priority runtime. Its `spawn_blocking` threads have low priority too.
    pub background: Handle,
    pub indexing_priority: IndexingPriority,
    /// Stops all work.
    pub shutdown: CancellationToken,
}

/// Returns `options` if new segments of an index with `definition` have runs. Blocks of included
/// values locate their rows by row group, so such an index has none.
pub fn select_run_options(
    options: RunOptions,
    cluster: &Cluster,
    definition: &IndexDefinition,
) -> Option<RunOptions> {
    let is_readable = cluster.get_format_level() >= FormatLevel::V0_4;
    (is_readable && definition.included_columns.is_none()).then_some(options)
}

impl ReplicaContext {
    pub(crate) fn select_run_options(&self, definition: &IndexDefinition) -> Option<RunOptions> {
        select_run_options(self.run_options, &self.cluster, definition)
    }
}

impl Prober {
    /// Returns whether every member answers a probe of a page.
    pub fn has_page_probes(&self) -> bool {
        self.resources.context.cluster.get_format_level() >= FormatLevel::V0_4
    }
}
