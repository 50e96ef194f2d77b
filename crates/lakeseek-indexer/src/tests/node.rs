//! A node in a simulated world that indexes and serves a test table.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use bytesize::ByteSize;
use lakeseek_cluster::HeadWatcher;
use lakeseek_metadata::{SourceWatcher, VersionLog, VersionState};
use lakeseek_query::{
    Content, IndexBinding, IndexService, LookupError, Operation, Outcome, Query, QueryEngine,
    QueryLimits, QuerySettings, RequestLimits,
};
use lakeseek_replica::{Prober, ReplicaContext, ReplicaService};
use lakeseek_runtime::{Consumer, MemoryBudget, MemoryShares};
use lakeseek_test_support::executor::ProcessState;
use lakeseek_test_support::wait_until;
use lakeseek_test_support::world::Process;
use lakeseek_types::wire::{BlockedStatus, KeyText, LookupRequest};
use lakeseek_types::{Key, NodeInfo, OrderRange, Version};

use super::table::{INDEX_NAME, KEY_COUNT, Row, SnapshotModel, TestConfig, TestTable};
use crate::{IndexHandle, IndexerContext, Indexing, IndexingStatus};

const LIMITS: RequestLimits = RequestLimits {
    max_key_size: ByteSize::kib(1),
    max_batch_keys: 1,
    max_response_size: ByteSize::mib(64),
    max_read_memory: ByteSize::mib(512),
};

pub struct TestNode {
    pub context: Arc<IndexerContext>,
    pub head: HeadWatcher,
    pub prober: Arc<Prober>,
    pub process: Process,
    service: IndexService,
    engine: Arc<QueryEngine>,
}

impl TestNode {
    /// Starts a node with the table's current `config`.
    pub async fn start(table: &TestTable, id: usize, roles: &str) -> Self {
        let process = Process::with_exact_clock(table.world.clone(), id);
        Self::start_process(table, process, roles).await
    }

    pub fn start_process(
        table: &TestTable,
        process: Process,
        roles: &str,
    ) -> impl Future<Output = Self> + use<> {
        let info = process.describe_node(process.node as u64, roles.parse().unwrap());
        Self::start_services(
            table.config.clone(),
            table.get_data_directory(process.node),
            info,
            process,
        )
    }

    async fn start_services(
        config: TestConfig,
        data_directory: PathBuf,
        info: NodeInfo,
        process: Process,
    ) -> Self {
        let storage = process.open_storage();
        let memory = MemoryBudget::new(MemoryShares {
            limit_bytes: 3 << 30,
            total_bytes: 3 << 30,
            max_lookup_bytes: 2 << 30,
            max_indexing_bytes: 2 << 30,
        });
        let context = Arc::new(IndexerContext {
            index_store: config.index_store.clone(),
            purge_deadline: config.purge_deadline.unwrap_or(Duration::from_secs(16)),
            run_options: Default::default(),
            memory: memory.with_consumer(Consumer::Indexing),
            thresholds: crate::Thresholds {
                max_step_file_count: 8,
                min_durable_cost_bytes: 2 << 20,
                min_overlapping_cost_bytes: config.min_overlapping_cost_bytes.unwrap_or(1 << 20),
                min_live_file_change_bytes: 64,
                min_changes_per_checkpoint: 2,
                max_run_buffer_bytes: 1 << 20,
                max_builder_bytes: 16 << 10,
                max_row_bytes: usize::MAX,
                page_budget: None,
                max_inline_step_bytes: 2 << 10,
                reindexed_bytes_per_slot: config.reindexed_bytes_per_slot.unwrap_or(128 << 10),
            },
            cluster: process.join_cluster(info).await,
            storage: storage.clone(),
            data_directory,
            background: tokio::runtime::Handle::current(),
            indexing_priority: Default::default(),
            shutdown: Default::default(),
        });
        let replicas = ReplicaService::start(Arc::new(ReplicaContext {
            index_names: vec![INDEX_NAME.into()],
            index_store: config.index_store.clone(),
            purge_deadline: context.purge_deadline,
            replica_count: 3,
            rereplication_delay: Duration::from_mins(5),
            run_options: context.run_options,
            cluster: context.cluster.clone(),
            storage: context.storage.clone(),
            memory: context.memory.clone(),
            cache_bytes: 1 << 27,
            data_directory: context.data_directory.clone(),
            background: context.background.clone(),
            indexing_priority: context.indexing_priority.clone(),
            shutdown: context.shutdown.clone(),
        }));
        let head = context.cluster.open_head(INDEX_NAME);
        let versions = VersionLog::start(
            storage.clone(),
            &config.index_store,
            INDEX_NAME,
            head.clone(),
            &lakeseek_index::FileCache::new(1 << 24),
            context.shutdown.clone(),
        );
        let prober = replicas.open_index(INDEX_NAME, versions.clone());
        let index = &config.indexes[0];
        let definition = config.build_definition();
        let source = super::table::open_source(&storage);
        let source = SourceWatcher::start(
            &definition,
            source,
            versions.clone(),
            context.cluster.clone(),
            &context.data_directory,
            context.shutdown.clone(),
        );
        let binding = IndexBinding::new(definition.clone(), source.clone());
        let handle = IndexHandle {
            file_records: Arc::default(),
            config: index.clone(),
            definition,
            source,
            versions: versions.clone(),
            absent_nodes: Arc::default(),
        };
        Indexing::start(context.clone()).start_index(context.clone(), handle, prober.clone());
        let settings = QuerySettings {
            reader: Default::default(),
            stale_after: Duration::from_secs(180),
            limits: QueryLimits::new(LIMITS),
            memory,
        };
        let engine = QueryEngine::start(settings, storage, context.background.clone());
        Self {
            engine: engine.clone(),
            service: IndexService::new(engine, head.clone(), versions, prober.clone(), binding),
            context,
            head,
            prober,
            process,
        }
    }

    /// Returns the answer's version and snapshot id, and its rows.
    pub async fn look_up(
        &self,
        key: i64,
    ) -> Result<((Version, Option<i64>), Vec<Row>), LookupError> {
        let request = LookupRequest {
            key: Some(KeyText(key.to_string().into())),
            ..Default::default()
        };
        let query = Query::new(Operation::Rows, request, &self.engine.settings)?;
        let answer = self.service.answer_query::<()>(&query, &|_| None).await?;
        let Outcome::Computed(result) = answer.outcome else {
            unreachable!("nothing is cached")
        };
        let Content::Rows { pages, .. } = self.service.finish_lookup(&query, result, Ok).await?
        else {
            unreachable!("the query asks for rows")
        };
        let [keys, times] = [0, 1].map(|column| {
            pages[0]
                .rows
                .column(column)
                .as_primitive::<Int64Type>()
                .values()
                .to_vec()
        });
        let snapshot_id = answer.snapshot.snapshot_id.map(|id| id.parse().unwrap());
        Ok((
            (answer.snapshot.version, snapshot_id),
            keys.into_iter().zip(times).collect(),
        ))
    }

    pub fn get_active_state(&self) -> Option<Arc<VersionState>> {
        self.service.versions.subscribe().borrow().active.clone()
    }

    pub async fn wait_for_state(
        &self,
        description: &str,
        condition: impl Fn(&VersionState) -> bool,
    ) -> Arc<VersionState> {
        let listed = self.service.versions.subscribe();
        wait_until(description, async || {
            listed.borrow().active.as_deref().is_some_and(&condition)
        })
        .await;
        listed.borrow().active.clone().unwrap()
    }

    /// Waits until the snapshot of `model` is active, and checks that every key has exactly its rows.
    pub async fn check_snapshot(&self, model: &SnapshotModel) -> Arc<VersionState> {
        let has_snapshot = |state: &VersionState| {
            state.manifest.snapshot.map(|snapshot| snapshot.id) == model.snapshot_id
        };
        let state = self
            .wait_for_state("the snapshot is active", has_snapshot)
            .await;
        for key in 0..KEY_COUNT {
            let hits = self
                .prober
                .probe(&state, &Key::from_i64(key), OrderRange::ALL)
                .await
                .unwrap();
            let mut actual: Vec<_> = hits
                .iter()
                .flat_map(|hit| {
                    hit.entry
                        .rows
                        .iter()
                        .map(|position| (&*hit.file.path, position))
                })
                .collect();
            actual.sort_unstable();
            let mut expected = Vec::new();
            for (path, rows) in &model.rows {
                let positions = (0..)
                    .zip(rows)
                    .filter(|(_, row)| row.is_some_and(|(row_key, _)| row_key == key));
                expected.extend(positions.map(|(position, _)| (path.as_str(), position)));
            }
            assert_eq!(actual, expected, "key {key}");
        }
        assert_eq!(state.live_files.to_treemap().len(), model.rows.len() as u64);
        state
    }

    pub fn is_blocked_by(&self, reason: &str) -> bool {
        let blocked = IndexingStatus::from_head(&self.head).blocked;
        blocked.is_some_and(|blocked| blocked.reason == reason)
    }

    pub async fn wait_until_blocked(&self, reason: &str) -> BlockedStatus {
        let description = format!("indexing is blocked by {reason}");
        wait_until(&description, async || self.is_blocked_by(reason)).await;
        IndexingStatus::from_head(&self.head).blocked.unwrap()
    }

    pub async fn wait_until_unblocked(&self) {
        wait_until("indexing is not blocked", async || {
            IndexingStatus::from_head(&self.head).blocked.is_none()
        })
        .await;
    }

    /// Stops the node without a handover, as a crash does.
    pub fn stop(&self) {
        self.process.set_state(ProcessState::Killed);
        self.context.shutdown.cancel();
        self.context.cluster.stop();
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.stop();
    }
}
