//! Starts, restarts and stops the services of single indexes, without touching the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use lakeseek_indexer::checks::run_catalog_checks;
use lakeseek_indexer::{IndexConfig, IndexHandle, Indexing, open_table_source};
use lakeseek_metadata::{SourceWatcher, VersionLog};
use lakeseek_query::{IndexBinding, IndexService, QueryEngine};
use lakeseek_replica::{Prober, ReplicaService};
use lakeseek_runtime::exit_on_panic;
use lakeseek_table::TableSource;
use tokio_util::sync::DropGuard;

use crate::Config;
use crate::config::MemoryPlan;
use crate::context::NodeContext;
use crate::vending::{open_vending_source, start_vending};

/// An index as request handlers see it.
#[derive(Clone)]
pub struct ServedIndex {
    pub service: Arc<IndexService>,
    pub source: Arc<SourceWatcher>,
    /// False until this node has the credentials that the index's catalog vends.
    pub has_credentials: Arc<AtomicBool>,
}

/// The part of starting an index that can fail.
pub struct PreparedIndex {
    config: IndexConfig,
    source: TableSource,
    vending_source: Option<TableSource>,
    is_upgraded_member: bool,
}

/// What follows the index store, and so outlasts a change of the index's settings.
struct OpenIndex {
    versions: Arc<VersionLog>,
    prober: Arc<Prober>,
    _log_guard: DropGuard,
}

pub struct IndexSet {
    context: Arc<NodeContext>,
    engine: Arc<QueryEngine>,
    replicas: Arc<ReplicaService>,
    indexing: Indexing,
    open_indexes: BTreeMap<String, OpenIndex>,
    /// By index, what stops the tasks that depend on its settings.
    task_guards: BTreeMap<String, DropGuard>,
}

impl IndexSet {
    pub fn start(context: Arc<NodeContext>, engine: Arc<QueryEngine>, plan: &MemoryPlan) -> Self {
        let indexer_context =
            context.build_indexer_context(&context.config, context.shutdown.clone());
        Self {
            replicas: ReplicaService::start(
                context.build_replica_context(plan.segment_cache_bytes),
            ),
            indexing: Indexing::start(indexer_context),
            context,
            engine,
            open_indexes: BTreeMap::new(),
            task_guards: BTreeMap::new(),
        }
    }

    /// Resizes the memory budget, and the caches and slots of all indexes.
    pub fn apply_memory_plan(&self, plan: &MemoryPlan) {
        self.context.memory.set_shares(plan.shares);
        self.context.file_cache.set_capacity(plan.file_cache_bytes);
        self.replicas.set_cache_capacity(plan.segment_cache_bytes);
        self.indexing.update_slots();
    }

    /// Starts `index`, which replaces any of its name.
    pub fn start_index(&mut self, config: &Config, index: PreparedIndex) -> ServedIndex {
        let (context, name) = (&self.context, index.config.name.clone());
        let shutdown = context.shutdown.child_token();
        self.task_guards
            .insert(name.clone(), shutdown.clone().drop_guard());
        let head = context.cluster.open_head(&name);
        head.resume();
        let OpenIndex {
            versions, prober, ..
        } = self.open_indexes.entry(name.clone()).or_insert_with(|| {
            let (storage, shutdown) = (context.storage.clone(), context.shutdown.child_token());
            let versions = VersionLog::start(
                storage,
                &config.index_store,
                &name,
                head.clone(),
                &context.file_cache,
                shutdown.clone(),
            );
            OpenIndex {
                prober: self.replicas.open_index(&name, versions.clone()),
                versions,
                _log_guard: shutdown.drop_guard(),
            }
        });
        let definition = config.build_configured_definition(&index.config);
        let source = SourceWatcher::start(
            &definition,
            index.source.clone(),
            versions.clone(),
            context.cluster.clone(),
            &context.data_directory,
            index.is_upgraded_member,
            shutdown.clone(),
        );
        let binding = IndexBinding::new(definition.clone(), source.clone());
        let handle = IndexHandle {
            config: index.config,
            definition,
            versions: versions.clone(),
            source: source.clone(),
        };
        let checks = run_catalog_checks(index.source, head.clone(), handle.clone());
        context.background.spawn(exit_on_panic(
            shutdown.clone().run_until_cancelled_owned(checks),
        ));
        let has_credentials =
            start_vending(context, &handle, index.vending_source, shutdown.clone());
        self.indexing
            .start_index(context.build_indexer_context(config, shutdown), handle);
        let service = IndexService::new(
            self.engine.clone(),
            head,
            versions.clone(),
            prober.clone(),
            binding,
        );
        ServedIndex {
            service: Arc::new(service),
            source,
            has_credentials,
        }
    }

    pub async fn stop_index(&mut self, name: &str) {
        self.task_guards.remove(name);
        self.indexing.remove_index(name);
        self.replicas.close_index(name).await;
        self.open_indexes.remove(name);
        self.context.cluster.open_head(name).suspend();
    }
}

/// Contacts no catalog. `is_upgraded_member` is whether release 0.1.0 ran here with these settings.
pub async fn prepare_index(
    context: &NodeContext,
    config: &Config,
    index: &IndexConfig,
    is_upgraded_member: bool,
) -> anyhow::Result<PreparedIndex> {
    let storage = context.storage.with_verified_reads();
    Ok(PreparedIndex {
        is_upgraded_member,
        config: index.clone(),
        source: open_table_source(&config.catalogs, index, storage).await?,
        vending_source: open_vending_source(config, index, &context.storage).await?,
    })
}
