//! Batches of tasks: the messages between the leader and workers, and how tasks are grouped.

use std::collections::{BTreeMap, HashMap};
use std::ops::{AddAssign, Range};
use std::sync::Arc;

use bytes::Bytes;
use lakeseek_cluster::rpc::methods::RUN_BATCH_METHOD;
use lakeseek_index::{SegmentInfo, SegmentRef};
use lakeseek_metadata::{CoveredFiles, FileIdSet, GenerationPaths, IndexDefinition};
use lakeseek_source::{FileExtent, FileFingerprint, FileScan, FileTask, TableSchema, ValueRange};
use lakeseek_storage::{Storage, StorageError};
use lakeseek_types::{FileId, Shard, Version};
use serde::{Deserialize, Serialize};

use crate::tasks::context_encoding::WorkerContext;
use crate::tasks::covering::CoveringPlan;
use crate::tasks::dispatch::{WorkerRequest, deserialize_later_field};
use crate::tasks::failure::TaskFailure;

/// The fixed cost of a task, in bytes of Parquet that take as long to index.
pub(crate) const TASK_OVERHEAD_BYTES: u64 = 256 << 10;
/// The cost of a row in the same unit, which dominates in narrow tables.
const ROW_COST_BYTES: u64 = 16;
/// The cost of applying one delete file to one data file. It limits a batch to 2^20 of those.
const DELETE_COST_BYTES: u64 = 1 << 10;
/// Below this, another batch would add a request and a segment without saving time.
const MIN_BATCH_COST_BYTES: u64 = 8 << 20;
/// Above this, a slot gets more batches, which evens out the workers' loads and the progress.
const LARGE_BATCH_COST_BYTES: u64 = 512 << 20;
/// The last batches shrink to this, so that the workers finish at about the same time.
const MIN_FINAL_BATCH_COST_BYTES: u64 = 128 << 20;
/// Bounds the work that is repeated when a worker fails.
const MAX_BATCH_COST_BYTES: u64 = 1 << 30;

pub(crate) type Fingerprints = BTreeMap<FileId, FileFingerprint>;
/// By data file, the bounds of the keys whose rows are not indexed.
pub(crate) type WithheldKeys = HashMap<FileId, Vec<FileExtent>>;

/// What all tasks of a step share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TaskContext {
    #[serde(rename = "layout")]
    pub paths: GenerationPaths,
    /// Names the step's objects and dates its deletes. It is at most the version that publishes them.
    pub version: Version,
    pub schema: Arc<TableSchema>,
    pub definition: IndexDefinition,
    pub covering: CoveringPlan,
}

impl TaskContext {
    /// Writes `segment` as a new delta of the step.
    pub async fn store_delta(
        &self,
        storage: &Storage,
        segment: (Bytes, SegmentInfo),
    ) -> Result<SegmentRef, StorageError> {
        let (bytes, info) = segment;
        let name = GenerationPaths::generate_spread_delta_name(self.version, &info);
        storage.put(&self.paths.object_url(&name), bytes).await?;
        Ok(SegmentRef { name, info })
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct BatchRequest {
    #[serde(with = "WorkerContext")]
    pub context: TaskContext,
    #[serde(with = "crate::tasks::task_encoding")]
    pub tasks: Vec<FileTask>,
    /// Of the indexed files that `tasks` read again.
    pub fingerprints: Fingerprints,
    /// The files whose task has failed before. The `Option` is only part of the wire format.
    pub retried_file_ids: Option<FileIdSet>,
    pub withheld_keys: WithheldKeys,
    pub history: FileHistory,
}

/// What earlier versions hold of the files of a batch.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FileHistory {
    /// As `TableChange::previous_ids`.
    pub previous_ids: HashMap<FileId, FileId>,
    pub delete_base: Option<DeleteBase>,
    /// Replaces `delete_base` if earlier steps of the build have added files.
    #[serde(deserialize_with = "deserialize_later_field")]
    pub build_base: Option<BuildBase>,
}

/// A version that has every row to which the deletes of a step can apply.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct DeleteBase {
    pub version: Version,
    /// As `TableChange::ids_with_earlier_deletes`.
    pub file_ids: FileIdSet,
}

/// The objects of an unpublished build that have every row to which the deletes of a step can apply.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct BuildBase {
    pub parent: Option<Version>,
    /// The records that earlier steps have added to `parent`.
    pub deltas: Arc<[SegmentRef]>,
    /// As `TableChange::ids_with_earlier_deletes`.
    pub file_ids: FileIdSet,
}

impl WorkerRequest for BatchRequest {
    const METHOD: u8 = RUN_BATCH_METHOD;
    const IS_SCAN: bool = true;
    type Output = BatchOutput;

    fn estimate_cost_bytes(&self) -> u64 {
        estimate_cost_bytes(&self.tasks)
    }

    fn estimate_transfer_bytes(&self) -> u64 {
        estimate_transfer_bytes(&self.tasks)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BatchOutput {
    /// Segments that the worker has stored.
    pub deltas: Vec<SegmentRef>,
    /// A segment too small for an object of its own, which the leader combines with others.
    pub inline_segment: Option<Bytes>,
    pub failures: Vec<TaskFailure>,
    pub covered_files: CoveredFiles,
    pub unclustered_files: FileIdSet,
    pub included: IncludedOutput,
    /// The smallest shard with all keys of each indexed file.
    pub key_shards: Vec<(FileId, Shard)>,
    pub fingerprints: Fingerprints,
    /// See `BuildState::unverified_files`.
    pub unverified_files: FileIdSet,
    /// The keys and the order values of each indexed file. A leader of release 0.3.2 stops decoding
    /// before this field.
    pub value_ranges: Vec<(FileId, [ValueRange; 2])>,
}

/// What some tasks found out about included values.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct IncludedOutput {
    /// Estimates, for the files that were indexed and the removed ones that were scanned.
    pub added_bytes: u64,
    pub removed_bytes: u64,
    pub scanned_file_count: u64,
}

impl AddAssign for IncludedOutput {
    fn add_assign(&mut self, other: Self) {
        self.added_bytes = self.added_bytes.saturating_add(other.added_bytes);
        self.removed_bytes = self.removed_bytes.saturating_add(other.removed_bytes);
        self.scanned_file_count += other.scanned_file_count;
    }
}

/// Returns the size of the data files that `tasks` add to the index.
pub(crate) fn sum_added_bytes(tasks: &[FileTask]) -> u64 {
    let get_size = |task: &FileTask| match task {
        FileTask::IndexFile { scan, .. } => scan.file.size_bytes,
        _ => 0,
    };
    tasks.iter().map(get_size).fold(0, u64::saturating_add)
}

pub(crate) fn estimate_scan_cost_bytes(size_bytes: u64, row_count: u64) -> u64 {
    row_count
        .saturating_mul(ROW_COST_BYTES)
        .saturating_add(size_bytes)
}

/// Estimates how much of the table `tasks` read.
pub(crate) fn estimate_transfer_bytes(tasks: &[FileTask]) -> u64 {
    let estimate_task = |task: &FileTask| match task {
        FileTask::IndexFile {
            scan: FileScan { file, .. },
            ..
        }
        | FileTask::ScanRemovedFile { file, .. } => file.size_bytes,
        _ => estimate_cost_bytes(std::slice::from_ref(task)),
    };
    tasks.iter().map(estimate_task).fold(0, u64::saturating_add)
}

/// Estimates the work of `tasks`, in bytes of Parquet.
pub(crate) fn estimate_cost_bytes(tasks: &[FileTask]) -> u64 {
    let estimate_task = |task: &FileTask| match task {
        FileTask::IndexFile {
            scan: FileScan { file, .. },
            ..
        }
        | FileTask::ScanRemovedFile { file, .. } => {
            estimate_scan_cost_bytes(file.size_bytes, file.record_count)
        }
        FileTask::ResolveDeletes { deletes, .. } => deletes.scan.file.size_bytes / 8,
        FileTask::LoadKeyDeletes { file, .. } => file.record_count.saturating_mul(64),
    };
    let delete_count: usize = tasks.iter().map(|task| task.get_deletes().len()).sum();
    let overhead =
        TASK_OVERHEAD_BYTES * tasks.len() as u64 + DELETE_COST_BYTES * delete_count as u64;
    tasks
        .iter()
        .map(estimate_task)
        .fold(overhead, u64::saturating_add)
}

/// Cuts `tasks` into runs of similar cost, usually several for each of `slot_count` worker slots.
/// Neighbouring tasks stay together, because they tend to share delete files and shards.
/// `cost_divisor` divides the usual cost of a batch.
pub(crate) fn split_into_batches(
    tasks: &[FileTask],
    slot_count: usize,
    cost_divisor: u64,
) -> Vec<Range<usize>> {
    let (mut remaining_cost, slot_count) = (estimate_cost_bytes(tasks), slot_count.max(1) as u64);
    let slot_cost = remaining_cost / slot_count;
    let target_cost = LARGE_BATCH_COST_BYTES
        .clamp(slot_cost / 32, slot_cost / 2)
        .clamp(MIN_BATCH_COST_BYTES, MAX_BATCH_COST_BYTES);
    let mut batches = Vec::new();
    let (mut start, mut cost) = (0, 0_u64);
    for end in 1..=tasks.len() {
        cost = cost.saturating_add(estimate_cost_bytes(&tasks[end - 1..end]));
        let final_cost = (remaining_cost / slot_count / 2).max(MIN_FINAL_BATCH_COST_BYTES);
        if cost >= target_cost.min(final_cost) / cost_divisor || end == tasks.len() {
            remaining_cost = remaining_cost.saturating_sub(cost);
            batches.push(start..end);
            (start, cost) = (end, 0);
        }
    }
    batches
}

/// Appends the batches of those `tasks` that follow the last of `batches`.
pub(crate) fn extend_batches(
    batches: &mut Vec<Range<usize>>,
    tasks: &[FileTask],
    slot_count: usize,
    cost_divisor: u64,
) {
    let offset = batches.last().map_or(0, |batch| batch.end);
    let added = split_into_batches(&tasks[offset..], slot_count, cost_divisor).into_iter();
    batches.extend(added.map(|batch| batch.start + offset..batch.end + offset));
}
