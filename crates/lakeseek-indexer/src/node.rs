//! Starts and stops one node's part of indexing.

use std::collections::BTreeMap;
use std::sync::Arc;

use lakeseek_metadata::build_indexes_url;
use lakeseek_replica::Prober;
use lakeseek_runtime::exit_on_panic;
use parking_lot::Mutex;

use crate::leader::agreement::{Agreement, Departures, build_status_key};
use crate::leader::leadership_transfer;
use crate::leader::poll_request;
use crate::leader::reindexing::run_local_audit;
use crate::leader::removed_indexes::collect_removed_indexes;
use crate::leader::source_comparison;
use crate::leader::term::lead_index;
use crate::ledger::{LedgerKeepers, delete_local_copies, maintain_veto};
use crate::sort_columns::served::ColumnRecorder;
use crate::tasks::dispatch::Dispatcher;
use crate::worker::Worker;
use crate::{IndexHandle, IndexerContext};

/// By name, each started index with its own context.
pub(crate) type StartedIndexes = Arc<Mutex<BTreeMap<String, (Arc<IndexerContext>, IndexHandle)>>>;

/// Every node has one, whatever its roles.
pub struct Indexing {
    context: Arc<IndexerContext>,
    indexes: StartedIndexes,
    departures: Arc<Departures>,
    ledgers: LedgerKeepers,
    /// `None` without the index role.
    dispatcher: Option<Arc<Dispatcher>>,
    worker: Option<Arc<Worker>>,
}

impl Indexing {
    pub fn start(context: Arc<IndexerContext>) -> Self {
        let (indexes, departures) = (StartedIndexes::default(), Arc::<Departures>::default());
        context.spawn_task(collect_removed_indexes(
            context.cluster.clone(),
            context.storage.clone(),
            build_indexes_url(&context.index_store),
            context.purge_deadline,
        ));
        let (storage, data_directory) = (context.storage.clone(), context.data_directory.clone());
        context.spawn_task(async move {
            if let Err(error) = delete_local_copies(&storage, &data_directory).await {
                tracing::warn!(%error, "cannot delete the local copies of release 0.3.2");
            }
        });
        source_comparison::register_handler(&context, indexes.clone());
        let is_indexer = context.cluster.node().roles.index;
        let worker = is_indexer.then(|| Worker::register(&context));
        let dispatcher = is_indexer.then(|| {
            let task = departures.clone().follow_members(context.cluster.clone());
            tokio::spawn(exit_on_panic(
                context.shutdown.clone().run_until_cancelled_owned(task),
            ));
            poll_request::register_handler(&context.cluster, indexes.clone());
            crate::sort_columns::served::register_handler(&context.cluster, indexes.clone());
            leadership_transfer::register_handler(&context, indexes.clone());
            let monitor =
                leadership_transfer::monitor_table_access(context.clone(), indexes.clone());
            context.spawn_task(monitor);
            Arc::new(Dispatcher::new(context.cluster.clone()))
        });
        Self {
            context,
            indexes,
            departures,
            ledgers: LedgerKeepers::default(),
            dispatcher,
            worker,
        }
    }

    /// Call it after the shares of the memory budget have changed.
    pub fn update_slots(&self) {
        if let Some(worker) = &self.worker {
            worker.update_slots();
        }
    }

    /// Announces the settings of `index` in place of any earlier ones, and follows its table until
    /// `context.shutdown` is cancelled.
    pub fn start_index(
        &self,
        context: Arc<IndexerContext>,
        index: IndexHandle,
        prober: Arc<Prober>,
    ) {
        let name = &index.config.name;
        if let Some(worker) = &self.worker {
            worker
                .indexes
                .lock()
                .insert(name.clone(), (index.versions.clone(), prober));
        }
        self.indexes
            .lock()
            .insert(name.clone(), (context.clone(), index.clone()));
        let (own_context, handle) = (context.clone(), index.clone());
        let maintain_gate = async move {
            // The veto opens the gate, which must have the recorded columns by then.
            let recorder = ColumnRecorder::open(own_context.clone(), handle.clone()).await;
            tokio::join!(
                maintain_veto(own_context, handle),
                recorder.record_versions()
            );
        };
        tokio::spawn(exit_on_panic(
            context
                .shutdown
                .clone()
                .run_until_cancelled_owned(maintain_gate),
        ));
        let (definition, departures) = (index.definition.clone(), self.departures.clone());
        let agreement = Arc::new(Agreement::announce(
            &context.cluster,
            name,
            definition,
            departures,
        ));
        let (cluster, versions) = (context.cluster.clone(), index.versions.clone());
        let forwarding = poll_request::forward_requests(cluster, name.clone(), versions);
        tokio::spawn(exit_on_panic(
            (context.shutdown.clone()).run_until_cancelled_owned(forwarding),
        ));
        let audit = run_local_audit(context.clone(), index.clone());
        tokio::spawn(exit_on_panic(
            context.shutdown.clone().run_until_cancelled_owned(audit),
        ));
        if let Some(dispatcher) = self.dispatcher.clone() {
            let (ledgers, indexes) = (self.ledgers.clone(), self.indexes.clone());
            let (own_context, handle) = (context.clone(), index.clone());
            let open_ledger = move || ledgers.open_session(&own_context, &handle, &indexes);
            context.spawn_task(lead_index(
                context.clone(),
                index,
                self.indexes.clone(),
                open_ledger,
                dispatcher,
                agreement,
            ));
        }
    }

    /// Withdraws the announcement. An index that no node announces is deleted later.
    pub fn remove_index(&self, name: &str) {
        self.indexes.lock().remove(name);
        if let Some(worker) = &self.worker {
            worker.indexes.lock().remove(name);
        }
        self.context.cluster.remove_status(&build_status_key(name));
    }
}
