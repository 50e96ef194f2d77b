//! The settings and services that indexing needs.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lakeseek_cluster::Cluster;
use lakeseek_index::RunOptions;
use lakeseek_parquet::{ExcessPolicy, PageBudget};
use lakeseek_replica::IndexingPriority;
use lakeseek_runtime::{MemoryBudget, exit_on_panic};
use lakeseek_source::TableReader;
use lakeseek_storage::Storage;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

/// The memory of one batch: its reads, its sort buffers, one finished segment, and fragmentation.
pub const SLOT_MEMORY_BYTES: u64 = 384 << 20;
/// A row exists as decoded, as encoded, in its entry, in the builder, and twice while it is written.
const ROW_COPY_COUNT: u64 = 6;
/// The lowest `limits.max_memory` has room for this many bytes of pages, beyond its indexing part.
const MIN_ROW_GROUP_LIMIT_BYTES: u64 = 64 << 20;
/// Beside its pages, a scan needs the program's 96 MiB, 28 MiB of prefetched blocks, and a decoded
/// batch of up to 16 MiB with its projection.
const SCAN_OVERHEAD_BYTES: u64 = 160 << 20;

pub struct IndexerContext {
    pub index_store: String,
    pub purge_deadline: Duration,
    pub run_options: RunOptions,
    pub memory: MemoryBudget,
    pub thresholds: Thresholds,
    pub cluster: Cluster,
    pub storage: Storage,
    /// Exists, and is locked against other processes.
    pub data_directory: PathBuf,
    /// The low-priority runtime. Its `spawn_blocking` threads have low priority too.
    pub background: Handle,
    pub indexing_priority: IndexingPriority,
    /// Stops all work.
    pub shutdown: CancellationToken,
}

impl IndexerContext {
    /// Runs `task` on the background runtime until shutdown.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.background.spawn(exit_on_panic(
            self.shutdown.clone().run_until_cancelled_owned(task),
        ));
    }

    /// Returns the directory for the checkpoints of `index_name` that are too large for memory.
    pub(crate) fn build_checkpoint_directory(&self, index_name: &str) -> PathBuf {
        self.data_directory.join("checkpoints").join(index_name)
    }

    /// Makes `reader` count the pages of deletes against the current memory limit.
    pub(crate) fn limit_page_memory(&self, mut reader: TableReader) -> TableReader {
        let (thresholds, memory) = (self.thresholds, self.memory.clone());
        let compute_budget = move || thresholds.fit_budget(&memory).page_budget;
        reader.page_budget_source = Some(Arc::new(compute_budget));
        reader
    }
}

/// The sizes at which indexing splits or checkpoints its work. They affect no answer.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// Bounds the leader's memory, at about 500 bytes for each task.
    pub max_step_file_count: usize,
    /// Smaller steps are cheaper to repeat than to store.
    pub min_durable_cost_bytes: u64,
    /// A smaller step overlaps with the next only if it stalls. Its own early scans are discarded after
    /// a further commit, because its version would delay that commit by more than they save.
    pub min_overlapping_cost_bytes: u64,
    /// Smaller live-file changes stay in the manifest.
    pub min_live_file_change_bytes: usize,
    /// The file tracker's log holds at least this many changes before a checkpoint replaces it.
    pub min_changes_per_checkpoint: u64,
    pub max_run_buffer_bytes: usize,
    pub max_builder_bytes: usize,
    /// A file is unreadable if decoding the scanned columns of one row takes more memory.
    pub max_row_bytes: usize,
    /// Set from the memory budget. A file is unreadable if the pages of one row group exceed it.
    pub page_budget: Option<PageBudget>,
    /// A step with more bytes of deltas moves its included values to value objects.
    pub max_inline_step_bytes: u64,
    /// How much a step indexes again, for each slot. Commits wait for it.
    pub reindexed_bytes_per_slot: u64,
}

impl Thresholds {
    /// Reduces the buffers if `memory` cannot hold a whole batch.
    pub(crate) fn fit_budget(self, memory: &MemoryBudget) -> Self {
        let slot_bytes = memory
            .get_guaranteed_reservation()
            .clamp(SLOT_MEMORY_BYTES / 8, SLOT_MEMORY_BYTES);
        let scale =
            |byte_count: usize| (byte_count as u64 * slot_bytes / SLOT_MEMORY_BYTES) as usize;
        Self {
            max_run_buffer_bytes: scale(self.max_run_buffer_bytes),
            max_builder_bytes: scale(self.max_builder_bytes),
            max_row_bytes: self
                .max_row_bytes
                .min((memory.get_max_reservation() / ROW_COPY_COUNT) as usize),
            page_budget: Some(PageBudget {
                shared_bytes: memory.get_max_reservation() / 4,
                max_row_group_bytes: (memory.get_total_bytes() / 2).max(MIN_ROW_GROUP_LIMIT_BYTES),
                max_process_bytes: memory.get_limit_bytes().saturating_sub(SCAN_OVERHEAD_BYTES),
                excess_policy: ExcessPolicy::Wait,
            }),
            ..self
        }
    }
}

impl Default for Thresholds {
    fn default() -> Self {
        Self {
            max_step_file_count: 100_000,
            min_durable_cost_bytes: 1 << 30,
            min_overlapping_cost_bytes: 128 << 20,
            min_live_file_change_bytes: 16 << 10,
            min_changes_per_checkpoint: 32,
            max_run_buffer_bytes: 96 << 20,
            max_builder_bytes: 64 << 20,
            max_row_bytes: usize::MAX,
            page_budget: None,
            max_inline_step_bytes: 32 << 20,
            reindexed_bytes_per_slot: 512 << 20,
        }
    }
}
