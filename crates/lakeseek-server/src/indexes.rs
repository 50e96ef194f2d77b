//! Starts, restarts and stops the services of single indexes, without touching the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use lakeseek_indexer::checks::run_catalog_checks;
use lakeseek_indexer::{IndexConfig, IndexHandle, Indexing};
use lakeseek_metadata::{SourceWatcher, VersionLog};
use lakeseek_query::{IndexBinding, IndexService, QueryEngine};
use lakeseek_replica::{Prober, ReplicaService};
use lakeseek_runtime::exit_on_panic;
use lakeseek_source::{LoadFailure, TableError, TableSource, TableState};
use tokio::time::Instant;
use tokio_util::sync::DropGuard;

use crate::Config;
use crate::config::MemoryPlan;
use crate::context::NodeContext;
use crate::http::Api;
use crate::joins::ResidentSet;
use crate::vending::{VendedAccess, start_vending};

/// An index as request handlers see it.
#[derive(Clone)]
pub struct ServedIndex {
    pub service: Arc<IndexService>,
    pub source: Arc<SourceWatcher>,
    /// False until this node has the credentials that the index's catalog vends.
    pub has_credentials: Arc<AtomicBool>,
    pub started_at: Instant,
}

/// The part of starting an index that is asynchronous.
pub struct PreparedIndex {
    config: IndexConfig,
    source: Arc<dyn TableSource>,
    vends_credentials: bool,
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
    vended_accesses: BTreeMap<String, Arc<VendedAccess>>,
    residents: ResidentSet,
}

impl IndexSet {
    pub fn start(context: Arc<NodeContext>, engine: Arc<QueryEngine>, plan: &MemoryPlan) -> Self {
        let indexer_context = context.build_indexer_context(context.shutdown.clone());
        Self {
            replicas: ReplicaService::start(
                context.build_replica_context(plan.segment_cache_bytes),
            ),
            indexing: Indexing::start(indexer_context),
            context,
            engine,
            open_indexes: BTreeMap::new(),
            task_guards: BTreeMap::new(),
            vended_accesses: BTreeMap::new(),
            residents: ResidentSet::default(),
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
            shutdown.clone(),
        );
        let binding = IndexBinding::new(definition.clone(), source.clone());
        let handle = IndexHandle {
            file_records: Arc::default(),
            config: index.config,
            definition,
            versions: versions.clone(),
            source: source.clone(),
            absent_nodes: Arc::default(),
        };
        let (checks, watcher) = (
            run_catalog_checks(head.clone(), handle.clone()),
            source.clone(),
        );
        let checks = async move { tokio::join!(checks, watcher.resolve_own_address()) };
        context.background.spawn(exit_on_panic(
            shutdown.clone().run_until_cancelled_owned(checks),
        ));
        let previous_access = self.vended_accesses.remove(&name);
        let mut has_credentials = Arc::new(AtomicBool::new(true));
        if index.vends_credentials {
            let access = start_vending(context, &handle, previous_access, shutdown.clone());
            has_credentials = access.has_credentials.clone();
            self.vended_accesses.insert(name, access);
        }
        self.indexing.start_index(
            context.build_indexer_context(shutdown),
            handle,
            prober.clone(),
        );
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
            started_at: Instant::now(),
        }
    }

    /// Connects the joins of `api`, whose indexes have all been started.
    pub fn start_joins(&mut self, api: &Api) {
        (self.residents).apply_config(&self.context, &api.config, &api.memory_plan, &api.indexes);
    }

    pub async fn stop_index(&mut self, name: &str) {
        self.task_guards.remove(name);
        self.vended_accesses.remove(name);
        self.indexing.remove_index(name);
        self.replicas.close_index(name).await;
        self.open_indexes.remove(name);
        self.context.cluster.open_head(name).suspend();
    }
}

/// Contacts no catalog. If its settings are unusable, each load of the table reports that.
pub async fn prepare_index(
    context: &NodeContext,
    config: &Config,
    index: &IndexConfig,
) -> PreparedIndex {
    let catalog = index
        .catalog
        .as_ref()
        .and_then(|name| config.catalogs.get(name));
    let source = config.open_table_source(index, &context.storage).await;
    PreparedIndex {
        config: index.clone(),
        vends_credentials: source.is_ok() && catalog.is_some_and(|it| it.vends_credentials()),
        source: source.unwrap_or_else(|error| {
            Arc::new(UnusableSource {
                table: index.describe_table().unwrap_or_default(),
                cause: format!("{error:#}"),
            })
        }),
    }
}

struct UnusableSource {
    table: String,
    cause: String,
}

#[async_trait::async_trait]
impl TableSource for UnusableSource {
    async fn load(&self) -> Result<Arc<TableState>, TableError> {
        Err(TableError::Catalog {
            table: self.table.clone(),
            kind: LoadFailure::Misconfigured,
            source: self.cause.clone().into(),
        })
    }

    fn get_resolved_address(&self, _: &str) -> Option<String> {
        None
    }
}
