//! Collects a batch's records into segments of bounded size.

use std::sync::Arc;

use bytes::Bytes;
use lakeseek_index::{SegmentBuilder, SegmentInfo, SegmentRef};
use lakeseek_storage::{Storage, StorageError};
use lakeseek_types::{FileId, FileRecord};
use parking_lot::Mutex;

use crate::covering::CoveredFiles;
use crate::indexing::batch::{BatchOutput, TaskContext};
use crate::indexing::error::TaskError;
use crate::versions::GenerationLayout;

const MAX_BUILDER_BYTES: usize = if cfg!(test) { 16 << 10 } else { 64 << 20 };
const MAX_INLINE_SEGMENT_BYTES: usize = 1 << 20;

/// Writes `segment` as a new delta of the step.
pub async fn store_delta(
    storage: &Storage,
    context: &TaskContext,
    segment: (Bytes, SegmentInfo),
) -> Result<SegmentRef, StorageError> {
    let (bytes, info) = segment;
    let name = GenerationLayout::generate_delta_name(context.version);
    storage
        .put(&context.layout.object_url(&name), bytes)
        .await?;
    Ok(SegmentRef { name, info })
}

/// Shared by the concurrent tasks of one batch. After an error, the batch must be discarded.
pub(super) struct RecordSink<'a> {
    pub context: &'a TaskContext,
    /// Held while a large row group is grouped, so that a batch has one large buffer at a time.
    pub grouping_lock: tokio::sync::Mutex<()>,
    storage: &'a Storage,
    builder: Mutex<SegmentBuilder>,
    deltas: Mutex<Vec<SegmentRef>>,
    covered_files: Mutex<CoveredFiles>,
}

impl<'a> RecordSink<'a> {
    pub fn new(storage: &'a Storage, context: &'a TaskContext) -> Self {
        Self {
            context,
            storage,
            grouping_lock: Default::default(),
            builder: Mutex::default(),
            deltas: Mutex::default(),
            covered_files: Mutex::default(),
        }
    }

    /// Calls `add_record` for each of `records`. `file` is the file that they are entries of.
    pub async fn write_records<T>(
        &self,
        file: Option<&Arc<FileRecord>>,
        records: impl IntoIterator<Item = T>,
        mut add_record: impl FnMut(&mut SegmentBuilder, T),
    ) -> Result<(), TaskError> {
        let mut records = records.into_iter().peekable();
        while records.peek().is_some() {
            let full_builder = {
                let mut builder = self.builder.lock();
                if let Some(file) = file {
                    builder.add_file(file.clone());
                }
                let is_full = records.any(|record| {
                    add_record(&mut builder, record);
                    builder.memory_bytes() >= MAX_BUILDER_BYTES
                });
                is_full.then(|| std::mem::take(&mut *builder))
            };
            if let Some(builder) = full_builder {
                self.store_segment(builder.finish().map_err(TaskError::transient)?)
                    .await?;
            }
        }
        Ok(())
    }

    pub fn record_covering_bytes(&self, file_id: FileId, byte_count: u64) {
        if byte_count > 0 {
            self.covered_files.lock().insert(file_id, byte_count);
        }
    }

    pub async fn finish(self) -> Result<BatchOutput, TaskError> {
        let mut output = BatchOutput::default();
        let builder = std::mem::take(&mut *self.builder.lock());
        if !builder.is_empty() {
            let (bytes, info) = builder.finish().map_err(TaskError::transient)?;
            if bytes.len() <= MAX_INLINE_SEGMENT_BYTES {
                output.inline_segment = Some(bytes);
            } else {
                self.store_segment((bytes, info)).await?;
            }
        }
        output.deltas = self.deltas.into_inner();
        output.covered_files = self.covered_files.into_inner();
        Ok(output)
    }

    async fn store_segment(&self, segment: (Bytes, SegmentInfo)) -> Result<(), TaskError> {
        let delta = store_delta(self.storage, self.context, segment)
            .await
            .map_err(TaskError::transient)?;
        self.deltas.lock().push(delta);
        Ok(())
    }
}
