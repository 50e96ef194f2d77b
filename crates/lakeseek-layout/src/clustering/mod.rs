//! Turns rows in any order into uploaded, clustered data files, within a memory limit.
//!
//! In the first phase, each worker fills a buffer, sorts it by partition, key and order column, and
//! spills one segment per partition. In the second, each worker merges the segments of one partition
//! into Parquet files. With a [`KeyDivision`], each key range counts as a partition. Temporary files have no name, so a killed process leaves none.
//!
//! Each row carries an *origin*: a number of the caller's choice, by which it can be found later.

mod division;
mod layout;
mod memory;
mod merge;
mod options;
mod output;
mod partitioner;
mod settings;
mod sort;
mod spill;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use arrow::datatypes::{DataType, Field as ArrowField, Schema, SchemaRef};
use futures::TryStreamExt;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use lakeseek_source::format_file_name;
pub(crate) use lakeseek_source::parse_file_name;
use lakeseek_source::{FieldType, TableSchema};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::column_path::ColumnPath;
use crate::commit::{FileContent, NewFile};
use crate::error::Result;
use crate::job::Job;
pub(crate) use division::{
    KeyDivision, KeyOrder, MAX_HASH_POSITION, convert_bounds, parse_hash_positions,
};
pub use layout::Layout;
pub(crate) use layout::{SHARED_ROW_GROUP_BYTES, SHARED_ROW_GROUP_PROPERTY};
pub(crate) use memory::{MemoryPool, estimate_footer_bytes, estimate_read_bytes};
pub(crate) use options::DEFAULT_FILE_BYTES;
pub use options::{ClusteringOptions, Progress};
pub(crate) use output::OutputFile;
pub(crate) use partitioner::Partitioner;
use partitioner::TargetPartition;
pub(crate) use settings::{CODEC_PROPERTY, TARGET_FILE_SIZE_PROPERTY};
pub(crate) use sort::encode_sort_keys;
use spill::{Segment, SpillFile, SpillSpace};

/// A smaller buffer would spill too many segments to merge.
const MIN_BUFFER_BYTES: usize = 16 << 20;

/// Batches from [`Clusterer::attach_origins`]. One worker reads one source.
pub(crate) type RowSource = BoxStream<'static, Result<RecordBatch>>;

pub(crate) struct SortInput {
    pub rows: RowSource,
    /// An upper estimate of the decoded rows.
    pub decoded_bytes: u64,
    /// The memory that reading them takes.
    pub read_bytes: u64,
}

/// The workers, the memory and the target layout that concurrent sorts share.
pub(crate) struct Clusterer {
    options: ClusteringOptions,
    file_schema: SchemaRef,
    /// `file_schema`, followed by the origin column.
    sort_schema: SchemaRef,
    /// Of the key columns and the order column.
    sort_paths: Vec<ColumnPath>,
    sorted_field_ids: Vec<i32>,
    partitioner: Partitioner,
    /// A permit is held while rows are in memory.
    workers: Semaphore,
    pub memory: MemoryPool,
    spill_space: Arc<SpillSpace>,
    progress: Arc<Progress>,
}

impl Clusterer {
    /// Checks the options, so that a mistake is reported before anything is written. They are the
    /// result of [`ClusteringOptions::apply_table_settings`].
    pub fn new(
        options: ClusteringOptions,
        file_schema: SchemaRef,
        partitioner: Partitioner,
        progress: Arc<Progress>,
    ) -> Result<Arc<Self>> {
        let sort_paths = options.find_sort_paths(&file_schema)?;
        spill::create_temporary_file(&options.temporary_directory)?;
        let mut fields = file_schema.fields().to_vec();
        fields.push(Arc::new(ArrowField::new(
            "_origin",
            DataType::UInt64,
            false,
        )));
        Ok(Arc::new(Self {
            sorted_field_ids: sort_paths
                .iter()
                .map_while(ColumnPath::get_field_id)
                .collect(),
            sort_paths,
            sort_schema: Arc::new(Schema::new(fields)),
            file_schema,
            partitioner,
            workers: Semaphore::new(options.get_worker_count()),
            memory: MemoryPool::new(options.memory_bytes),
            spill_space: SpillSpace::new(&options.temporary_directory),
            options,
            progress,
        }))
    }

    /// Builds a batch whose rows have consecutive origins. `columns` must match the file schema.
    pub fn attach_origins(
        &self,
        mut columns: Vec<ArrayRef>,
        first_origin: u64,
    ) -> Result<RecordBatch> {
        let row_count = columns.first().map_or(0, |column| column.len() as u64);
        columns.push(Arc::new(UInt64Array::from_iter_values(
            first_origin..first_origin + row_count,
        )));
        Ok(RecordBatch::try_new(self.sort_schema.clone(), columns)?)
    }

    /// Makes a write fail with `LayoutError::DiskLimit` if the spill files would exceed `max_bytes`.
    pub fn limit_spilled_bytes(&self, max_bytes: u64) {
        self.spill_space.set_limit(max_bytes);
    }

    /// Writes all rows of `sources` as one sorted run per partition and range of `division`.
    pub async fn write_run(
        self: &Arc<Self>,
        job: &Arc<Job>,
        sources: Vec<SortInput>,
        division: Option<Arc<KeyDivision>>,
    ) -> Result<Vec<OutputFile>> {
        let spill = SpillFile::create(&self.spill_space)?;
        let sorts = sources.into_iter().map(|source| {
            self.clone()
                .sort_source(source, spill.clone(), division.clone())
        });
        let mut partitions = BTreeMap::new();
        for (partition, segment) in spawn_all(sorts.collect()).await? {
            let entry = partitions.entry((partition.sort_key.clone(), partition.range_index));
            entry.or_insert((partition, Vec::new())).1.push(segment);
        }
        drop(spill);

        let origins = SpillFile::create(&self.spill_space)?;
        let writes = partitions.into_values().map(|(partition, segments)| {
            // Partitions can share a directory, so each has its own run id.
            let run_id = division
                .as_ref()
                .map_or_else(uuid::Uuid::new_v4, |division| {
                    division.generate_run_id(partition.range_index)
                });
            self.clone()
                .write_partition(job.clone(), partition, run_id, segments, origins.clone())
        });
        spawn_all(writes.collect()).await
    }

    async fn sort_source(
        self: Arc<Self>,
        mut source: SortInput,
        spill: Arc<SpillFile>,
        division: Option<Arc<KeyDivision>>,
    ) -> Result<Vec<(TargetPartition, Segment)>> {
        let _permit = self.workers.acquire().await;
        // A large row group takes its memory from the buffer.
        let free_bytes = self
            .memory
            .get_capacity_bytes()
            .saturating_sub(source.read_bytes);
        let max_bytes = self.options.get_buffer_bytes();
        let buffer_bytes =
            (free_bytes as usize / 3).clamp(max_bytes.min(MIN_BUFFER_BYTES), max_bytes);
        // The buffer, a concatenated copy and the sort keys.
        let sort_bytes = 3 * source.decoded_bytes.min(buffer_bytes as u64);
        let _memory = self
            .memory
            .reserve_bytes(source.read_bytes + sort_bytes)
            .await;
        let mut segments = Vec::new();
        let mut is_exhausted = false;
        while !is_exhausted {
            let (mut buffer, mut buffered_bytes) = (Vec::new(), 0);
            while buffered_bytes < buffer_bytes {
                let Some(batch) = source.rows.try_next().await? else {
                    is_exhausted = true;
                    break;
                };
                self.progress
                    .read_row_count
                    .fetch_add(batch.num_rows() as u64, Ordering::Relaxed);
                buffered_bytes += sort::estimate_buffered_bytes(&batch);
                buffer.push(batch);
            }
            let (clusterer, spill, division) = (self.clone(), spill.clone(), division.clone());
            let sort = move || clusterer.sort_and_spill(buffer, &spill, division.as_deref());
            segments.extend(spawn_blocking(sort).await??);
        }
        Ok(segments)
    }

    async fn write_partition(
        self: Arc<Self>,
        job: Arc<Job>,
        partition: TargetPartition,
        run_id: uuid::Uuid,
        segments: Vec<Segment>,
        origins: Arc<SpillFile>,
    ) -> Result<Vec<OutputFile>> {
        let _permit = self.workers.acquire().await;
        let file_bytes = segments.iter().map(Segment::sum_stored_bytes).sum::<u64>();
        let write_bytes =
            memory::estimate_write_bytes(file_bytes.min(self.options.get_target_file_bytes()));
        let merge_bytes = (segments.len() * sort::BLOCK_BYTES).min(self.options.get_buffer_bytes());
        let _memory = self
            .memory
            .reserve_bytes(write_bytes + merge_bytes as u64)
            .await;
        let clusterer = self.clone();
        let mut encoder =
            spawn_blocking(move || output::RunEncoder::new(clusterer, segments, origins)).await??;
        let mut outputs = Vec::new();
        while !encoder.is_finished() {
            let encoded;
            (encoded, encoder) =
                spawn_blocking(move || (encoder.encode_next_file(), encoder)).await?;
            let encoded = encoded?;
            let settings = &self.partitioner.settings;
            let file_name = format_file_name(run_id, outputs.len());
            let path = settings.generate_location(&partition.directory, &file_name);
            job.upload_file(&path, encoded.file).await?;
            outputs.push(OutputFile {
                file: NewFile {
                    partition: partition.values.clone(),
                    partition_spec_id: Some(self.partitioner.spec_id),
                    sort_order_id: settings
                        .find_sort_order_id(&self.sorted_field_ids, &encoded.summary),
                    ..NewFile::new(path, FileContent::Data, encoded.summary)
                },
                origins: encoded.origins,
            });
        }
        Ok(outputs)
    }
}

/// Leaves out the columns of type `unknown`, which data files must not store.
pub(crate) fn select_stored_fields(schema: &TableSchema) -> TableSchema {
    let mut schema = schema.clone();
    schema
        .fields
        .retain(|field| field.field_type != FieldType::Unknown);
    schema
}

pub(crate) fn parse_run_id(path: &str) -> Option<&str> {
    parse_file_name(path).map(|(run_id, _)| run_id)
}

/// Runs `tasks` in parallel and concatenates their results. An error aborts the other tasks.
async fn spawn_all<T: Send + 'static>(
    tasks: Vec<impl Future<Output = Result<Vec<T>>> + Send + 'static>,
) -> Result<Vec<T>> {
    let mut joins = Vec::new();
    for task in tasks {
        let handle = AbortOnDropHandle::new(tokio::spawn(task));
        joins.push(async { handle.await? });
    }
    Ok(try_join_all(joins).await?.into_iter().flatten().collect())
}
