//! The services of a node, from which each subsystem gets the part that it needs.

use std::path::PathBuf;
use std::sync::Arc;

use lakeseek_cluster::Cluster;
use lakeseek_indexer::{IndexerContext, Thresholds};
use lakeseek_metadata::FileCache;
use lakeseek_replica::{IndexingPriority, ReplicaContext};
use lakeseek_runtime::{Consumer, MemoryBudget};
use lakeseek_storage::Storage;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::Config;
use crate::cluster_record::RecordWatcher;

pub struct NodeContext {
    /// As it was at the start. `Api::config` has the sections that a reload applies.
    pub config: Config,
    /// As lookups see it.
    pub memory: MemoryBudget,
    /// Its capacity is shared by all indexes.
    pub file_cache: FileCache,
    /// Keeps separate connections for each runtime that uses it.
    pub storage: Storage,
    pub cluster: Cluster,
    pub cluster_record: Arc<RecordWatcher>,
    /// Exists, and is locked against other processes. It holds only caches and the node id.
    pub data_directory: PathBuf,
    /// The low-priority runtime. Its `spawn_blocking` threads have low priority too.
    pub background: Handle,
    pub indexing_priority: IndexingPriority,
    /// Cancelled after the node has drained.
    pub shutdown: CancellationToken,
}

impl NodeContext {
    pub fn build_replica_context(&self, cache_bytes: u64) -> Arc<ReplicaContext> {
        let indexes = &self.config.indexes;
        Arc::new(ReplicaContext {
            index_names: indexes.iter().map(|index| index.name.clone()).collect(),
            index_store: self.config.index_store.clone(),
            purge_deadline: self.config.purge_deadline,
            replica_count: self.config.replica_count,
            rereplication_delay: self.config.rereplication_delay,
            run_options: self.config.get_run_options(),
            cluster: self.cluster.clone(),
            storage: self.storage.clone(),
            memory: self.memory.clone(),
            cache_bytes,
            data_directory: self.data_directory.clone(),
            background: self.background.clone(),
            indexing_priority: self.indexing_priority.clone(),
            shutdown: self.shutdown.clone(),
        })
    }

    pub fn build_indexer_context(&self, shutdown: CancellationToken) -> Arc<IndexerContext> {
        Arc::new(IndexerContext {
            index_store: self.config.index_store.clone(),
            purge_deadline: self.config.purge_deadline,
            run_options: self.config.get_run_options(),
            thresholds: Thresholds::default(),
            memory: self.memory.with_consumer(Consumer::Indexing),
            cluster: self.cluster.clone(),
            storage: self.storage.clone(),
            data_directory: self.data_directory.clone(),
            background: self.background.clone(),
            indexing_priority: self.indexing_priority.clone(),
            shutdown,
        })
    }
}
