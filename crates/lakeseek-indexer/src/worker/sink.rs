//! Collects a batch's records into segments of bounded size.

use std::sync::Arc;

use bytes::Bytes;
use lakeseek_index::included::{FinishedObject, RewriteOptions, ValueRewriter};
use lakeseek_index::{
    IndexError, RunOptions, Segment, SegmentBuilder, SegmentInfo, SegmentRef, combine_segments,
};
use lakeseek_metadata::{CoveredFiles, FileIdSet, GenerationPaths, PageDirectories, write_object};
use lakeseek_replica::VALUE_OBJECT_BYTES;
use lakeseek_source::ValueRange;
use lakeseek_storage::Storage;
use lakeseek_types::{FileId, Shard};
use parking_lot::Mutex;

use super::file::ScanPlan;
use super::run_buffer::RunBuffer;
use crate::Thresholds;
use crate::error::TaskError;
use crate::tasks::batch::{BatchOutput, Fingerprints, IncludedOutput, TaskContext, WithheldKeys};

const MAX_INLINE_SEGMENT_BYTES: usize = 1 << 20;
/// A merge holds all inline rows of a key, so those of a larger key go to value objects at once.
const MAX_INLINE_KEY_BYTES: usize = 512 << 10;

/// Returns `segment` without inline rows, and the value objects that are named after `name`.
fn write_value_objects(
    segment: Bytes,
    name: &str,
) -> Result<(Bytes, SegmentInfo, Vec<FinishedObject>), IndexError> {
    let options = RewriteOptions {
        segment_name: name.into(),
        object_bytes: VALUE_OBJECT_BYTES,
        ..RewriteOptions::default()
    };
    let (mut output, mut objects) = (Vec::new(), Vec::new());
    let mut rewriter = ValueRewriter::new(Segment::from_bytes(segment)?, options, &mut output)?;
    while let Some(batch) = Some(rewriter.read_batch()?).filter(|batch| !batch.is_empty()) {
        objects.extend(rewriter.write_batch(batch, &[], None)?);
    }
    let (info, last_objects) = rewriter.finish()?;
    objects.extend(last_objects);
    Ok((output.into(), info, objects))
}

/// Shared by the concurrent tasks of one batch. A task that fails because of a file may leave
/// records of its file id behind. After any other error, the batch must be discarded.
pub(super) struct RecordSink<'a> {
    pub context: &'a TaskContext,
    pub thresholds: Thresholds,
    /// Whether a row group with keys of all shards stores its page directory in only one.
    pub shares_directories: bool,
    /// Whether small row groups get column boundaries.
    pub finds_boundaries: bool,
    pub withheld_keys: WithheldKeys,
    /// Locked while a row group that is large or has included values is decoded and written, so that
    /// a batch holds one at a time.
    pub run_buffer: tokio::sync::Mutex<RunBuffer>,
    /// The plan for the last file, which usually suits the next one.
    pub scan_plan: Mutex<Option<Arc<ScanPlan>>>,
    pub included: Mutex<IncludedOutput>,
    pub unclustered_files: Mutex<FileIdSet>,
    pub fingerprints: Mutex<Fingerprints>,
    pub unverified_files: Mutex<FileIdSet>,
    pub key_shards: Mutex<Vec<(FileId, Shard)>>,
    pub value_ranges: Mutex<Vec<(FileId, [ValueRange; 2])>>,
    storage: &'a Storage,
    builder: Mutex<SegmentBuilder>,
    deltas: Mutex<Vec<SegmentRef>>,
    covered_files: Mutex<CoveredFiles>,
}

impl<'a> RecordSink<'a> {
    pub fn new(
        storage: &'a Storage,
        context: &'a TaskContext,
        thresholds: Thresholds,
        runs: Option<RunOptions>,
    ) -> Self {
        let has_included_columns = context.definition.included_columns.is_some();
        Self {
            context,
            thresholds,
            shares_directories: has_included_columns,
            // Blocks of included values repeat a row group's location for each row.
            finds_boundaries: !has_included_columns,
            withheld_keys: WithheldKeys::new(),
            storage,
            run_buffer: Default::default(),
            scan_plan: Mutex::default(),
            included: Mutex::default(),
            builder: Mutex::new(SegmentBuilder::new(runs)),
            deltas: Mutex::default(),
            covered_files: Mutex::default(),
            unclustered_files: Mutex::default(),
            fingerprints: Mutex::default(),
            unverified_files: Mutex::default(),
            key_shards: Mutex::default(),
            value_ranges: Mutex::default(),
        }
    }

    /// Calls `add_delete` for each of `deletes`.
    pub async fn write_deletes<T>(
        &self,
        deletes: impl IntoIterator<Item = T>,
        mut add_delete: impl FnMut(&mut SegmentBuilder, T),
    ) -> Result<(), TaskError> {
        let mut deletes = deletes.into_iter();
        self.write_records(|builder| {
            deletes
                .next()
                .map(|delete| add_delete(builder, delete))
                .is_some()
        })
        .await
    }

    /// Calls `add_records` until it returns false. Each call may get a new builder.
    pub async fn write_records(
        &self,
        mut add_records: impl FnMut(&mut SegmentBuilder) -> bool,
    ) -> Result<(), TaskError> {
        let mut has_records = true;
        while has_records {
            let segments = {
                let mut builder = self.builder.lock();
                has_records = add_records(&mut builder);
                (builder.memory_bytes() >= self.thresholds.max_builder_bytes).then(|| {
                    Ok::<_, IndexError>((self.take_large_keys(&mut builder)?, builder.finish()?))
                })
            };
            if let Some(segments) = segments {
                let (large_keys, segment) = segments.map_err(TaskError::transient)?;
                self.store_large_keys(large_keys).await?;
                if !segment.1.is_empty() {
                    self.store_segment(segment).await?;
                }
            }
        }
        Ok(())
    }

    fn take_large_keys(&self, builder: &mut SegmentBuilder) -> Result<Vec<Bytes>, IndexError> {
        match self.context.definition.included_columns {
            Some(_) => builder.take_large_keys(MAX_INLINE_KEY_BYTES, VALUE_OBJECT_BYTES),
            None => Ok(Vec::new()),
        }
    }

    /// Stores each of `segments` as a delta whose included values are in value objects.
    async fn store_large_keys(&self, segments: Vec<Bytes>) -> Result<(), TaskError> {
        for segment in segments {
            let name = GenerationPaths::generate_delta_name(self.context.version);
            let (bytes, info, objects) =
                write_value_objects(segment, &name).map_err(TaskError::transient)?;
            let contents = objects
                .into_iter()
                .map(|object| (object.name, object.bytes));
            for (name, bytes) in contents.chain([(name.clone(), bytes)]) {
                let url = self.context.paths.object_url(&name);
                self.storage
                    .put(&url, bytes)
                    .await
                    .map_err(TaskError::transient)?;
            }
            self.deltas.lock().push(SegmentRef { name, info });
        }
        Ok(())
    }

    pub async fn store_directories(
        &self,
        file_id: FileId,
        directories: &PageDirectories,
    ) -> Result<(), TaskError> {
        let url = self.context.paths.page_directories_url(file_id);
        write_object(self.storage, &url, directories)
            .await
            .map_err(TaskError::transient)
    }

    pub fn record_covering_bytes(&self, file_id: FileId, byte_count: u64) {
        if byte_count > 0 {
            self.covered_files.lock().insert(file_id, byte_count);
        }
    }

    pub async fn finish(self) -> Result<BatchOutput, TaskError> {
        let large_keys = self.take_large_keys(&mut self.builder.lock());
        self.store_large_keys(large_keys.map_err(TaskError::transient)?)
            .await?;
        let segments = [
            std::mem::take(&mut *self.run_buffer.lock().await).drain_segment(),
            std::mem::take(&mut *self.builder.lock()).finish(),
        ];
        let mut small_segments = Vec::new();
        for segment in segments {
            match segment.map_err(TaskError::transient)? {
                (_, info) if info.is_empty() => {}
                (bytes, _) if bytes.len() <= MAX_INLINE_SEGMENT_BYTES => small_segments.push(bytes),
                segment => self.store_segment(segment).await?,
            }
        }
        Ok(BatchOutput {
            inline_segment: match small_segments.len() {
                0 | 1 => small_segments.pop(),
                _ => Some(
                    combine_segments(small_segments)
                        .map_err(TaskError::transient)?
                        .0,
                ),
            },
            deltas: self.deltas.into_inner(),
            covered_files: self.covered_files.into_inner(),
            included: self.included.into_inner(),
            unclustered_files: self.unclustered_files.into_inner(),
            fingerprints: self.fingerprints.into_inner(),
            unverified_files: self.unverified_files.into_inner(),
            key_shards: self.key_shards.into_inner(),
            value_ranges: self.value_ranges.into_inner(),
            failures: Vec::new(),
        })
    }

    pub async fn store_segment(&self, segment: (Bytes, SegmentInfo)) -> Result<(), TaskError> {
        let delta = self
            .context
            .store_delta(self.storage, segment)
            .await
            .map_err(TaskError::transient)?;
        self.deltas.lock().push(delta);
        Ok(())
    }
}
