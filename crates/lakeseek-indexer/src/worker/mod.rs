//! Runs batches of indexing tasks for the leader, on the background runtime.
//!
//! A batch is one tokio task, so it uses one core. Its files are read concurrently.

mod clustering;
mod comparison;
mod covering;
mod delete_failures;
mod delete_filter;
mod file;
pub(crate) mod fingerprint;
mod grouping;
mod key_shard;
mod merge;
mod removal;
mod run_buffer;
mod run_sorter;
mod single_file;
mod sink;
mod stored_entries;
mod withheld_rows;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, OnceLock};

use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use lakeseek_cluster::Cluster;
use lakeseek_index::{RunOptions, SegmentRef};
use lakeseek_metadata::{FileIdSet, find_read_usage};
use lakeseek_parquet::{FileScanner, StorageSource};
use lakeseek_replica::{IndexingPriority, ReplicaError, select_run_options};
use lakeseek_runtime::{MemoryBudget, Reservation};
use lakeseek_source::{
    DeleteGroup, FileFingerprint, FileScan, FileTask, NewDeletes, TableReader,
    estimate_delete_memory,
};
use lakeseek_storage::{ReadPurpose, Storage, TransferFlow};
use lakeseek_types::{FileId, RowDelete};
use parking_lot::Mutex;
use prometheus::{IntCounter, register_int_counter};
use roaring::RoaringTreemap;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use self::comparison::{Comparison, ComparisonScope, FileComparer};
use self::delete_failures::DeleteFailures;
use self::delete_filter::DeleteFilter;
use self::fingerprint::{
    UNMATCHABLE_FINGERPRINT, build_change_error, check_fingerprint, read_etag_checksum,
};
pub use self::single_file::SingleFileIndexer;
use self::sink::RecordSink;
use self::stored_entries::{OpenIndexes, StoredEntries, find_open_index, is_index_outage};
use self::withheld_rows::find_withheld_rows;
use crate::error::TaskError;
use crate::position_copies::PositionCopies;
use crate::tasks::batch::{BatchOutput, BatchRequest, Fingerprints, estimate_cost_bytes};
use crate::tasks::dispatch::{TimedRequest, WorkerRequest};
use crate::tasks::failure::TaskFailure;
use crate::tasks::merge::{MergeRequest, PurgeFloor, PurgeRequest};
use crate::tasks::workers::{WORKER_STATUS_KEY, WorkerStatus};
use crate::{IndexerContext, SLOT_MEMORY_BYTES, Thresholds};

/// The memory of a batch of the smallest files.
const MIN_BATCH_MEMORY_BYTES: u64 = 8 << 20;
/// Bounds the tasks in progress in one batch: each counts its memory in MiB, and at least 1.
const MAX_CONCURRENT_MIB: u32 = 96;
/// A larger file is streamed through this much memory. Several are read at once, because one alone
/// would leave the core idle during its footer reads and slow responses.
const MAX_TASK_MIB: u64 = 32;
/// This many reads of large files saturate a core. Each further one would only hold a buffer.
const MAX_LARGE_READS_PER_CORE: usize = 48;
/// Reads of smaller files are bound by latency, and limited only by `MAX_CONCURRENT_MIB`.
const MIN_LARGE_FILE_BYTES: u64 = 2 << 20;
const MAX_CONCURRENT_COMPARISONS: usize = 16;
/// The indexes of equality deletes get this part of the memory limit, at 20 bytes for each record.
const GROUP_INDEX_DIVISOR: u64 = 16;

static INDEXED_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "lakeseek_indexed_bytes_total",
        "Bytes of data files that this node has indexed"
    )
    .expect("the metric is registered once")
});
static INDEXED_FILES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "lakeseek_indexed_files_total",
        "Data files that this node has indexed"
    )
    .expect("the metric is registered once")
});

pub(crate) struct Worker {
    /// Verifies its reads, because data files have no checksums.
    storage: Storage,
    index_storage: Storage,
    table_reader: TableReader,
    temporary_directory: PathBuf,
    thresholds: Thresholds,
    run_options: RunOptions,
    /// A new memory limit replaces them, and batches in progress keep the previous ones.
    slots: Mutex<Slots>,
    core_count: usize,
    memory: MemoryBudget,
    cluster: Cluster,
    pub indexes: OpenIndexes,
    /// Bounds the memory of the probes of [`FileComparer`].
    comparison_permits: Semaphore,
    priority: IndexingPriority,
}

/// What the tasks of one batch share beside their sink.
struct BatchState<'a> {
    /// Shares the batch's rate of transfers.
    table_reader: TableReader,
    delete_failures: DeleteFailures,
    delete_filter: DeleteFilter<'a>,
    fingerprints: &'a Fingerprints,
    retried_file_ids: Option<&'a FileIdSet>,
    previous_ids: &'a HashMap<FileId, FileId>,
    position_copies: OnceLock<Arc<PositionCopies>>,
}

struct Slots {
    /// How many batches of a backfill the node runs at once.
    count: u8,
    permits: Arc<Semaphore>,
}

impl Slots {
    fn new(count: u8) -> Self {
        // Slots that the leader does not plan with let a small commit pass a running backfill.
        let permits = Arc::new(Semaphore::new(2 * usize::from(count)));
        Self { count, permits }
    }
}

impl Worker {
    /// Starts accepting requests.
    pub fn register(context: &IndexerContext) -> Arc<Self> {
        let index_storage = context.storage.with_hedged_reads();
        let storage = index_storage.with_verified_reads();
        let mut table_reader = context.limit_page_memory(TableReader::new(storage.clone()));
        table_reader.waits_for_page_budget = true;
        let worker = Arc::new(Self {
            table_reader,
            storage,
            index_storage,
            temporary_directory: context.data_directory.join("merges"),
            thresholds: context.thresholds,
            run_options: context.run_options,
            slots: Mutex::new(Slots::new(0)),
            core_count: context.background.metrics().num_workers(),
            memory: context.memory.clone(),
            cluster: context.cluster.clone(),
            indexes: Mutex::default(),
            comparison_permits: Semaphore::new(MAX_CONCURRENT_COMPARISONS),
            priority: context.indexing_priority.clone(),
        });
        worker.update_slots();
        context.spawn_task(worker.clone().announce_load());
        worker.register_handler(context, Self::run_batch);
        worker.register_handler(context, |worker, request, flow| {
            worker.run_merge(request, None, flow)
        });
        worker.register_handler(context, |worker, PurgeRequest { merge, floor }, flow| {
            worker.run_merge(merge, Some(floor), flow)
        });
        worker
    }

    /// Derives the slots from the memory budget, and announces them to the leader.
    pub fn update_slots(&self) {
        // The extra slots keep the cores busy while batches wait for their first and last reads.
        let useful_count = self.core_count as u64 * 3 / 2 + 2;
        let allowed_count = self.memory.get_max_reservation() / SLOT_MEMORY_BYTES;
        let count = useful_count.min(allowed_count).clamp(1, u8::MAX.into()) as u8;
        let mut slots = self.slots.lock();
        if slots.count != count {
            *slots = Slots::new(count);
        }
        let status = WorkerStatus {
            slot_count: count,
            load: *self.storage.get_pacer().subscribe_load().borrow(),
        };
        self.cluster.set_status(WORKER_STATUS_KEY, status.encode());
    }

    async fn announce_load(self: Arc<Self>) {
        let mut load = self.storage.get_pacer().subscribe_load();
        loop {
            self.update_slots();
            // `self.storage` keeps the sender.
            let _ = load.changed().await;
        }
    }

    fn register_handler<R, F>(
        self: &Arc<Self>,
        context: &IndexerContext,
        handler: fn(Arc<Self>, R, Arc<TransferFlow>) -> F,
    ) where
        R: WorkerRequest,
        F: Future<Output = Result<R::Output, TaskError>> + Send + 'static,
    {
        let (worker, background) = (self.clone(), context.background.clone());
        context.cluster.rpc().register_typed(
            R::METHOD,
            move |TimedRequest::<R> { request, duration }| {
                let (worker, permits) = (worker.clone(), worker.slots.lock().permits.clone());
                let task = AbortOnDropHandle::new(background.spawn(async move {
                    let _slot = permits.acquire().await;
                    let byte_count = request.estimate_transfer_bytes();
                    let pacer = worker.storage.get_pacer();
                    let duration = duration.unwrap_or_default();
                    let flow = pacer.start_timed_flow(byte_count, duration, R::IS_DEFERRABLE);
                    handler(worker, request, flow).await
                }));
                async move { task.await.map_err(|error| error.to_string()) }
            },
        );
    }

    async fn reserve_memory(&self, byte_count: u64) -> Reservation {
        let max_bytes = SLOT_MEMORY_BYTES.min(self.memory.get_guaranteed_reservation());
        self.memory.reserve(byte_count.min(max_bytes)).await
    }

    async fn run_merge(
        self: Arc<Self>,
        request: MergeRequest,
        purge: Option<PurgeFloor>,
        flow: Arc<TransferFlow>,
    ) -> Result<Option<SegmentRef>, TaskError> {
        let memory = self.reserve_memory(SLOT_MEMORY_BYTES).await;
        merge::merge_deltas(
            &self.index_storage.with_pacing(flow),
            &self.temporary_directory,
            request,
            purge,
            memory.get_byte_count(),
        )
        .await
        .map_err(|error| {
            let directory = self.temporary_directory.display();
            let damaged_url = error.downcast_ref().and_then(ReplicaError::get_damaged_url);
            TaskError {
                blocking_file: damaged_url.map(String::from),
                ..TaskError::transient(format!("cannot merge deltas in {directory}: {error}"))
            }
        })
    }

    async fn run_batch(
        self: Arc<Self>,
        request: BatchRequest,
        flow: Arc<TransferFlow>,
    ) -> Result<BatchOutput, TaskError> {
        let cost_bytes = estimate_cost_bytes(&request.tasks).min(SLOT_MEMORY_BYTES);
        let delete_bytes: u64 = request.tasks.iter().map(estimate_delete_memory).sum();
        let _memory = self
            .reserve_memory(MIN_BATCH_MEMORY_BYTES + 3 * cost_bytes + delete_bytes)
            .await;
        let thresholds = self.thresholds.fit_budget(&self.memory);
        let _priority = self.priority.pause_merges();
        let runs = select_run_options(self.run_options, &self.cluster, &request.context.definition);
        let mut sink = RecordSink::new(&self.storage, &request.context, thresholds, runs);
        sink.withheld_keys = request.withheld_keys;
        let concurrent_mib = (self.memory.get_max_reservation() >> 20)
            .clamp(MAX_TASK_MIB, MAX_CONCURRENT_MIB.into());
        let budget = Semaphore::new(concurrent_mib as usize);
        let usage = find_read_usage(request.context.paths.url(), ReadPurpose::Indexing);
        let mut table_reader = self.table_reader.clone();
        table_reader.storage = table_reader.storage.with_pacing(flow.clone());
        table_reader.max_group_index_bytes = self.memory.get_limit_bytes() / GROUP_INDEX_DIVISOR;
        let file_storage = &self.storage.with_usage(usage).with_pacing(flow);
        let slot_count = usize::from(self.slots.lock().count);
        let large_file_storage =
            &file_storage.with_read_limit(MAX_LARGE_READS_PER_CORE * self.core_count / slot_count);
        let batch = &BatchState {
            table_reader,
            delete_failures: DeleteFailures::default(),
            delete_filter: DeleteFilter::new(
                &self.indexes,
                &self.index_storage,
                &request.context.paths,
                &request.history,
            ),
            fingerprints: &request.fingerprints,
            retried_file_ids: request.retried_file_ids.as_ref(),
            previous_ids: &request.history.previous_ids,
            position_copies: OnceLock::new(),
        };
        let run_within_budget = |task: FileTask| {
            let (worker, sink, budget) = (&self, &sink, &budget);
            async move {
                let memory_bytes = match &task {
                    FileTask::IndexFile { scan, .. } => scan.file.size_bytes,
                    _ => estimate_cost_bytes(std::slice::from_ref(&task)),
                };
                let total_bytes = memory_bytes.saturating_add(estimate_delete_memory(&task));
                let _permits = budget
                    .acquire_many(total_bytes.div_ceil(1 << 20).clamp(1, MAX_TASK_MIB) as u32)
                    .await;
                let storage = match memory_bytes {
                    MIN_LARGE_FILE_BYTES.. => large_file_storage,
                    _ => file_storage,
                };
                let result = worker.run_task(&task, storage, sink, batch).await;
                result.or_else(|error| TaskFailure::from_error(task, error).map(Some))
            }
        };
        let outcomes = stream::iter(request.tasks)
            .map(run_within_budget)
            .buffer_unordered(MAX_CONCURRENT_MIB as usize);
        let failures: Vec<_> = outcomes.try_collect().await?;
        let mut output = sink.finish().await?;
        output.failures = batch.delete_failures.take_key_failures()?;
        output.failures.extend(failures.into_iter().flatten());
        Ok(output)
    }

    /// Returns a failure if the task has omitted row deletes.
    async fn run_task(
        &self,
        task: &FileTask,
        storage: &Storage,
        sink: &RecordSink<'_>,
        batch: &BatchState<'_>,
    ) -> Result<Option<TaskFailure>, TaskError> {
        let fingerprints = batch.fingerprints;
        let check_file =
            |file_id, file| check_fingerprint(storage, file, fingerprints.get(file_id).copied());
        let result = match task {
            FileTask::IndexFile {
                file_id,
                scan,
                delete_groups,
            } => {
                check_file(file_id, &scan.file).await?;
                let (mut scan, mut groups) = (scan.clone(), &delete_groups[..]);
                // A comparison with the index needs the list of all deletes.
                if batch.previous_ids.contains_key(file_id) {
                    for group in std::mem::take(&mut groups) {
                        scan.deletes
                            .extend_from_slice(group.select_deletes(&scan.file));
                    }
                }
                return self
                    .index_file(*file_id, &scan, groups, storage, sink, batch)
                    .await;
            }
            FileTask::ResolveDeletes { file_id, deletes } => {
                let resolution = async {
                    let file = &deletes.scan.file;
                    match batch
                        .retried_file_ids
                        .filter(|_| !fingerprints.contains_key(file_id))
                    {
                        Some(retried_ids) => {
                            let is_retry = retried_ids.0.contains(*file_id);
                            let scope = ComparisonScope::DeletedRows;
                            let comparison =
                                self.compare_file(*file_id, deletes, storage, sink, scope);
                            match comparison.boxed().await? {
                                Ok(Comparison::Changed) => return Err(build_change_error(file)),
                                Ok(Comparison::Unchanged(fingerprint)) if !is_retry => sink
                                    .fingerprints
                                    .lock()
                                    .extend(fingerprint.map(|it| (*file_id, it))),
                                Err(error) if is_retry => {
                                    let cause =
                                        format!("cannot compare it with the index: {error}");
                                    return Err(TaskError::in_file(&file.path, cause));
                                }
                                // A damaged index must not delay deletes, and resolving all deletes
                                // of a retry would store erased keys again.
                                _ => {
                                    sink.unverified_files.lock().0.insert(*file_id);
                                    return Ok(());
                                }
                            }
                        }
                        None => check_file(file_id, file).await?,
                    }
                    resolve_deletes(*file_id, deletes, sink, batch).await
                };
                batch
                    .delete_failures
                    .read_deletes(&deletes.scan, resolution)
                    .await
            }
            // The file may have changed, so it does not count as scanned.
            FileTask::ScanRemovedFile { file_id, .. } if !fingerprints.contains_key(file_id) => {
                Ok(())
            }
            FileTask::ScanRemovedFile { file_id, file } => {
                let scan = |()| removal::write_removed_rows(file, storage, sink);
                match check_file(file_id, file).and_then(scan).await {
                    // The file is expired, changed or unreadable. It does not count as scanned.
                    Err(error) if error.blocking_file.is_some() => Ok(()),
                    result => result,
                }
            }
            FileTask::LoadKeyDeletes {
                file,
                file_id_limit,
            } => {
                let context = sink.context;
                let mut batches = batch
                    .table_reader
                    .load_key_deletes(&context.schema, context.definition.key, file)
                    .await?;
                let delete = file.to_key_delete(context.version, *file_id_limit);
                while let Some(keys) = batches.try_next().await? {
                    let deletes = keys.into_iter().zip(std::iter::repeat(())).collect();
                    let deletes = batch.delete_filter.select_deletes(None, deletes).await;
                    sink.write_deletes(deletes, |builder, (key, ())| {
                        builder.add_key_delete(&key, delete.clone())
                    })
                    .await?;
                }
                Ok(())
            }
        };
        result.map(|()| None)
    }

    /// The inner result is an error if the index is unreadable.
    async fn compare_file(
        &self,
        file_id: FileId,
        deletes: &NewDeletes,
        storage: &Storage,
        sink: &RecordSink<'_>,
        scope: ComparisonScope,
    ) -> Result<anyhow::Result<Comparison>, TaskError> {
        let context = sink.context;
        let _permit = self.comparison_permits.acquire().await;
        let comparison = async {
            let (cluster, indexes, reader) = (&self.cluster, &self.indexes, &self.table_reader);
            let opening = StoredEntries::open(
                &self.index_storage,
                cluster,
                indexes,
                &context.paths,
                file_id,
            );
            let Some(entries) = opening.await? else {
                return Ok(Comparison::Inconclusive);
            };
            let comparer = FileComparer {
                storage,
                reader,
                context,
                entries,
                deletes,
                withheld_extents: sink.withheld_keys.get(&file_id).map_or(&[], Vec::as_slice),
            };
            comparer.compare_file(scope).await
        };
        match comparison.await.map_err(anyhow::Error::downcast) {
            Err(Ok(error)) => Err(error),
            Err(Err(error)) => Ok(Err(error)),
            Ok(comparison) => Ok(Ok(comparison)),
        }
    }

    async fn load_copied_positions(
        &self,
        scan: &FileScan,
        sink: &RecordSink<'_>,
        batch: &BatchState<'_>,
    ) -> anyhow::Result<RoaringTreemap> {
        let name = sink.context.paths.find_index_name().unwrap_or_default();
        let (versions, _) = find_open_index(&self.indexes, name)?;
        let copies = batch.position_copies.get_or_init(|| {
            PositionCopies::new(&self.index_storage, &versions.build_paths(0)).into()
        });
        let reader = self
            .table_reader
            .clone()
            .with_position_copies(copies.clone());
        Ok(reader.load_positions_or_copies(scan).await?)
    }

    async fn index_file(
        &self,
        file_id: FileId,
        scan: &FileScan,
        delete_groups: &[Arc<DeleteGroup>],
        storage: &Storage,
        sink: &RecordSink<'_>,
        batch: &BatchState<'_>,
    ) -> Result<Option<TaskFailure>, TaskError> {
        let mut readable_scan = scan.clone();
        let source = StorageSource::new(storage, &scan.file.path);
        let (etag_checksum, scanner, deleted) = tokio::join!(
            read_etag_checksum(storage, &scan.file),
            FileScanner::open(source, Some(scan.file.size_bytes)),
            batch.delete_failures.load_readable_deletes(
                &batch.table_reader,
                sink.context,
                file_id,
                &mut readable_scan,
                delete_groups
            )
        );
        let scanner = scanner?;
        scan.file.check_size(scanner.size_bytes())?;
        if sink.context.schema.allows_legacy_calendar() {
            Box::pin(file::check_calendar(&scanner, &scan.file, sink)).await?;
        }
        let scanner = scanner.with_raw_values();
        if deleted.is_err() {
            // A mistyped key or order column takes precedence, because it invalidates the bounds.
            file::check_columns(&scanner, &scan.file, sink)?;
        }
        let (mut deleted, failure) = deleted?;
        if let Some(&previous_id) = batch.previous_ids.get(&file_id) {
            let scope = match readable_scan.deletes.len() == scan.deletes.len() {
                true => ComparisonScope::AllRows,
                false => {
                    // Without the copies, a row group whose rows are deleted counts as changed.
                    let load = self.load_copied_positions(scan, sink, batch);
                    ComparisonScope::UnknownDeletes(load.boxed().await.unwrap_or_default())
                }
            };
            let deletes = &readable_scan.into();
            let comparison = self.compare_file(previous_id, deletes, storage, sink, scope);
            match comparison.boxed().await? {
                Ok(Comparison::Changed) => {
                    sink.fingerprints
                        .lock()
                        .insert(file_id, UNMATCHABLE_FINGERPRINT);
                    return Err(build_change_error(&scan.file));
                }
                Err(error) if is_index_outage(&error) => {
                    let message =
                        format!("cannot compare {} with the index: {error}", scan.file.path);
                    return Err(TaskError::transient(message));
                }
                // The index has no checksums of the rows that were not compared, or has lost them.
                _ => {}
            }
        }
        if let Some(extents) = sink.withheld_keys.get(&file_id) {
            deleted |= Box::pin(find_withheld_rows(
                &batch.table_reader,
                sink.context,
                &scan.file,
                extents,
            ))
            .await?;
        }
        let content_checksum =
            file::write_entries(&scanner, file_id, &scan.file, &deleted, sink).await?;
        let fingerprint = FileFingerprint {
            content_checksum,
            etag_checksum,
        };
        sink.fingerprints.lock().insert(file_id, fingerprint);
        INDEXED_FILES.inc();
        INDEXED_BYTES.inc_by(scanner.size_bytes());
        Ok(failure)
    }
}

async fn resolve_deletes(
    file_id: FileId,
    deletes: &NewDeletes,
    sink: &RecordSink<'_>,
    batch: &BatchState<'_>,
) -> Result<(), TaskError> {
    let context = sink.context;
    let mut batches = batch
        .table_reader
        .resolve_row_deletes(&context.schema, context.definition.key, deletes)
        .await?;
    while let Some(rows_by_key) = batches.try_next().await? {
        let selection = batch
            .delete_filter
            .select_deletes(Some(file_id), Vec::from_iter(rows_by_key));
        sink.write_deletes(selection.await, |builder, (key, rows)| {
            let version = context.version;
            builder.add_row_delete(
                &key,
                RowDelete {
                    version,
                    file_id,
                    rows,
                },
            )
        })
        .await?;
    }
    Ok(())
}
