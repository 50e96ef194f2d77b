//! The part of the replica subsystem that all indexes of a node share.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, LazyLock};

use arc_swap::ArcSwap;
use bytes::Bytes;
use futures::FutureExt;
use lakeseek_cluster::rpc::methods::{
    ANNOUNCE_COMMIT_METHOD, ANNOUNCE_DAMAGE_METHOD, EXCHANGE_PLACEMENT_METHOD, PRELOAD_METHOD,
    PROBE_METHOD, READ_VALUES_METHOD, REPAIR_SHARD_METHOD, REPORT_BLOCKS_METHOD,
    REPORT_LOAD_METHOD, RESTORE_VERSION_METHOD,
};
use lakeseek_metadata::VersionLog;
use lakeseek_runtime::exit_on_panic;
use lakeseek_storage::{DescriptorUse, Storage, TransferFlow};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::ReplicaContext;
use crate::announcement::handle_commit_announcement;
use crate::collector::collect_as_replica;
use crate::downloader::Downloader;
use crate::fetcher::SegmentFetcher;
use crate::metrics::METRICS;
use crate::own_files::remove_cached_index;
use crate::peer_reads::handle_value_read;
use crate::placement::{PlacementExchange, handle_exchange};
use crate::preload::{handle_load_report, handle_preload, register_group_preload};
use crate::pressure::Pressure;
use crate::prober::Prober;
use crate::remote::handle_probe;
use crate::repair::{
    handle_block_report, handle_damage_announcement, handle_repair, handle_restore,
};
use crate::segment_file::TransferDescriptors;
use crate::store_probe::StoreProber;
use crate::supervisor::supervise_shards;
use crate::temporary_directory::is_temporary;
use crate::timings::Timings;

/// Each batch of delta slices holds some tens of MiB in memory.
const MAX_CONCURRENT_SLICE_BATCHES: usize = 4;
const MAX_CONCURRENT_FIRST_LOADS: usize = 4;
/// All nodes load a new version at the same moment, and each read in flight needs a connection.
const MAX_CONCURRENT_READS: usize = 8;
const MAX_CONCURRENT_MERGES: usize = 2;
/// Every shard is due for its conversion at once. If all waited for a merge permit, they would delay
/// flushes and purges, and be outdated when their turn came.
const MAX_PENDING_CONVERSIONS: usize = 4;

pub(crate) struct NodeResources {
    pub context: Arc<ReplicaContext>,
    pub timings: Timings,
    pub cache_directory: PathBuf,
    /// Whether cached segments get names, and so outlast the process.
    pub persists_segments: bool,
    /// For all shard maintenance but deltas and downloads. It applies `MAX_CONCURRENT_READS`.
    pub storage: Storage,
    pub background_fetcher: SegmentFetcher,
    /// Counts the successful reads of `background_fetcher`, which shows the leader that loading advances.
    pub delta_read_count: Arc<AtomicU64>,
    pub store_prober: StoreProber,
    pub pressure: Pressure,
    /// Of `storage`, `background_fetcher` and `downloader`, so that none waits for another.
    transfer_flows: [Arc<TransferFlow>; 3],
    pub placement_exchange: PlacementExchange,
    pub slice_permits: Semaphore,
    pub first_load_permits: Semaphore,
    pub downloader: Downloader,
    pub merge_permits: Semaphore,
    /// A merge reserves them before it releases its permit.
    pub upload_descriptors: TransferDescriptors,
    pub conversion_permits: Semaphore,
}

/// Holds this node's shards of all indexes, and answers other nodes' requests for them.
pub struct ReplicaService {
    pub(crate) resources: Arc<NodeResources>,
    probers: ArcSwap<HashMap<String, Arc<Prober>>>,
    /// By index, the tasks that maintain its shards.
    index_tasks: Mutex<HashMap<String, JoinSet<Option<()>>>>,
}

impl ReplicaService {
    /// Registers the RPC handlers. Call it on the serving runtime. All work stops when `context.shutdown` is cancelled.
    pub fn start(context: Arc<ReplicaContext>) -> Arc<Self> {
        LazyLock::force(&METRICS);
        let transfer_flows = std::array::from_fn(|_| context.storage.get_pacer().create_flow());
        let [storage, delta_storage, download_storage] =
            (transfer_flows.clone()).map(|flow| context.storage.with_pacing(flow));
        let storage = storage.with_read_limit(MAX_CONCURRENT_READS);
        let delta_read_count = Arc::<AtomicU64>::default();
        // A new version must not wait behind the manifest reads of thousands of shards.
        let delta_storage = delta_storage
            .with_read_limit(MAX_CONCURRENT_READS)
            .with_range_read_counter(delta_read_count.clone());
        let resources = Arc::new(NodeResources {
            timings: Timings::new(context.purge_deadline),
            cache_directory: context.data_directory.join("segments"),
            persists_segments: !is_temporary(&context.data_directory),
            background_fetcher: SegmentFetcher::new(delta_storage, context.cache_bytes / 3),
            delta_read_count,
            storage,
            store_prober: StoreProber::new(context.storage.clone(), context.cache_bytes / 3 * 2),
            downloader: Downloader::new(download_storage),
            pressure: Pressure::default(),
            transfer_flows,
            placement_exchange: PlacementExchange::default(),
            slice_permits: Semaphore::new(MAX_CONCURRENT_SLICE_BATCHES),
            first_load_permits: Semaphore::new(MAX_CONCURRENT_FIRST_LOADS),
            merge_permits: Semaphore::new(MAX_CONCURRENT_MERGES),
            upload_descriptors: TransferDescriptors::new(DescriptorUse::SegmentUploads),
            conversion_permits: Semaphore::new(MAX_PENDING_CONVERSIONS),
            context,
        });
        let service = Arc::new(Self {
            resources,
            probers: ArcSwap::default(),
            index_tasks: Mutex::default(),
        });
        service.register_handler(PROBE_METHOD, handle_probe);
        service.register_handler(PRELOAD_METHOD, handle_preload);
        service.register_handler(REPORT_LOAD_METHOD, handle_load_report);
        service.register_handler(REPAIR_SHARD_METHOD, handle_repair);
        service.register_handler(READ_VALUES_METHOD, handle_value_read);
        service.register_handler(RESTORE_VERSION_METHOD, handle_restore);
        service.register_handler(ANNOUNCE_DAMAGE_METHOD, handle_damage_announcement);
        service.register_handler(REPORT_BLOCKS_METHOD, handle_block_report);
        service.register_handler(EXCHANGE_PLACEMENT_METHOD, handle_exchange);
        service.register_handler(ANNOUNCE_COMMIT_METHOD, handle_commit_announcement);
        register_group_preload(service.resources.context.cluster.rpc());
        let resources = service.resources.clone();
        service
            .spawn_task(async move { resources.placement_exchange.run(&resources.context).await });
        service.spawn_task(service.clone().expire_caches());
        service.spawn_task(service.clone().sample_load(Handle::current()));
        service
    }

    /// Replaces `ReplicaContext::cache_bytes`.
    pub fn set_cache_capacity(&self, cache_bytes: u64) {
        let resources = &self.resources;
        resources
            .background_fetcher
            .set_cache_capacity(cache_bytes / 3);
        resources
            .store_prober
            .set_cache_capacity(cache_bytes / 3 * 2);
    }

    /// Starts following the index, and loading the shards that are placed on this node.
    pub fn open_index(&self, index_name: &str, log: Arc<VersionLog>) -> Arc<Prober> {
        let prober = Arc::new(Prober::new(self.resources.clone(), index_name, log));
        self.probers.rcu(|probers| {
            let mut probers = HashMap::clone(probers);
            probers.insert(index_name.into(), prober.clone());
            probers
        });
        let (context, mut tasks) = (&self.resources.context, JoinSet::new());
        for task in [
            supervise_shards(prober.clone()).boxed(),
            collect_as_replica(prober.clone()).boxed(),
            expire_file_records(prober.clone()).boxed(),
        ] {
            let task = context.shutdown.clone().run_until_cancelled_owned(task);
            tasks.spawn_on(exit_on_panic(task), &context.background);
        }
        self.index_tasks.lock().insert(index_name.into(), tasks);
        prober
    }

    /// Stops following the index, and deletes its cached segments.
    pub async fn close_index(&self, index_name: &str) {
        let tasks = self.index_tasks.lock().remove(index_name);
        tasks.unwrap_or_default().shutdown().await;
        self.resources
            .placement_exchange
            .set_loaded_ranges(index_name, None);
        self.probers.rcu(|probers| {
            let mut probers = HashMap::clone(probers);
            probers.remove(index_name);
            probers
        });
        let directory = self.resources.cache_directory.join(index_name);
        let background = &self.resources.context.background;
        let _ = background
            .spawn_blocking(move || {
                remove_cached_index(&directory);
                // It may have had no generation left. This fails unless it is empty.
                let _ = std::fs::remove_dir(&directory);
            })
            .await;
    }

    pub(crate) fn get_prober(&self, index_name: &str) -> anyhow::Result<Arc<Prober>> {
        self.probers
            .load()
            .get(index_name)
            .cloned()
            .ok_or_else(|| anyhow::anyhow!("index {index_name:?} is not open"))
    }

    /// The handler holds a weak reference, because the service owns the RPC endpoint.
    fn register_handler<T, F>(self: &Arc<Self>, method: u8, handler: fn(Arc<Self>, Bytes) -> F)
    where
        T: Into<Bytes> + 'static,
        F: Future<Output = anyhow::Result<T>> + Send + 'static,
    {
        let service = Arc::downgrade(self);
        self.resources
            .context
            .cluster
            .rpc()
            .register(method, move |request| {
                let service = service.upgrade();
                async move {
                    let service = service.ok_or("the node is shutting down")?;
                    handler(service, request)
                        .await
                        .map(T::into)
                        .map_err(|error| error.to_string())
                }
            });
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let context = &self.resources.context;
        context.background.spawn(exit_on_panic(
            context.shutdown.clone().run_until_cancelled_owned(task),
        ));
    }

    async fn sample_load(self: Arc<Self>, serving: Handle) {
        let list_statuses = || {
            let probers = self.probers.load();
            Vec::from_iter(probers.values().map(|prober| prober.get_segment_status()))
        };
        let flows = &self.resources.transfer_flows;
        let (pressure, timings) = (self.resources.pressure.clone(), self.resources.timings);
        pressure
            .sample_load(serving, timings.purge_interval, flows, list_statuses)
            .await;
    }

    /// Removes keys that no shard maintenance would: those of unconfigured indexes and fetch caches.
    async fn expire_caches(self: Arc<Self>) {
        let resources = &self.resources;
        self.remove_unconfigured_indexes(&resources.context.index_names);
        loop {
            tokio::time::sleep(resources.timings.flush_interval).await;
            resources.background_fetcher.clear_cache();
            resources.store_prober.clear_caches();
            // A merge can outlast `close_index`, and write another file.
            self.remove_unconfigured_indexes(&[]);
        }
    }

    fn remove_unconfigured_indexes(&self, unopened_names: &[String]) {
        let entries = std::fs::read_dir(&self.resources.cache_directory);
        for entry in entries.into_iter().flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            if !unopened_names.contains(&name) && !self.probers.load().contains_key(&name) {
                remove_cached_index(&entry.path());
            }
        }
    }
}

/// The path and partition values of a file are its key if the table is partitioned by the key.
async fn expire_file_records(prober: Arc<Prober>) {
    loop {
        tokio::time::sleep(prober.resources.timings.purge_interval).await;
        let Some(active) = prober.placement.load().active.clone() else {
            continue;
        };
        active.lineage.file_cache.clear_file_records();
    }
}
