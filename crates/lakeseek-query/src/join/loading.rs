//! Builds the resident table of one version, from that of an earlier one if possible.
//!
//! The index says which rows are live, and where they are, with checksums. So a load needs no catalog,
//! and reads only the deltas since the earlier version and the rows that they add.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use arrow::datatypes::DataType;
use bytes::Bytes;
use bytesize::ByteSize;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lakeseek_index::resident::{DeletedRows, GroupRows, ResidentTable, RowBatch, RowInventory};
use lakeseek_index::{IndexError, LiveFileSet};
use lakeseek_metadata::{VersionState, find_read_usage};
use lakeseek_parquet::{DecodeError, FileSchema, GrowthBudget, RowDecoder, decode_with_budget};
use lakeseek_replica::{ProbeError, Prober};
use lakeseek_runtime::{MemoryBudget, RetryPolicy};
use lakeseek_source::{Field, FieldIds, Projection, TableSchema};
use lakeseek_storage::{ReadPurpose, Storage};
use lakeseek_types::{ByteRange, FileId, FileRecord, Location, RowSet};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::error::{ErrorCode, LookupError, Result};

/// The decoded size of one piece of work.
const PIECE_BYTES: u64 = 4 << 20;
const PIECE_CONCURRENCY: usize = 8;
/// Ranges closer than this are read with one request.
const MAX_GAP_BYTES: u64 = 64 << 10;
/// Each insertion copies the buckets that it touches, so rows are collected up to this fraction of the
/// size limit first.
const STAGING_DIVISOR: u64 = 8;

/// The rows of one version of a joined index.
pub(crate) struct ResidentVersion {
    pub state: Arc<VersionState>,
    pub table: ResidentTable,
    /// The resident columns. The key comes first.
    pub fields: Vec<Field>,
    pub key_type: DataType,
    /// The files whose entries were skipped, and that may yet become live.
    future_file_ids: BTreeSet<FileId>,
}

impl ResidentVersion {
    pub fn has_same_rows(&self, other: &Self) -> bool {
        self.table.get_digest() == other.table.get_digest() && self.fields == other.fields
    }

    /// Returns false if `state` cannot follow from this version by its deltas and live files.
    pub fn may_precede(&self, state: &VersionState) -> bool {
        let own = &self.state;
        own.manifest.version < state.manifest.version
            && (own.lineage.id, own.schema_fingerprint)
                == (state.lineage.id, state.schema_fingerprint)
            && !(self.future_file_ids.iter()).any(|id| state.live_files.contains(*id))
    }
}

/// Runs on the background runtime.
pub(super) struct Loader<'a> {
    pub prober: &'a Prober,
    pub storage: &'a Storage,
    pub memory: &'a MemoryBudget,
    /// `None` is all readable columns.
    pub columns: Option<&'a BTreeSet<String>>,
    pub max_bytes: u64,
    pub allocated_bytes: &'a Arc<AtomicU64>,
}

/// How to decode the resident columns of one file.
struct FileDecoder {
    file: Arc<FileRecord>,
    decoder: RowDecoder,
    projection: Projection,
}

/// Rows of one file that are read and decoded together.
struct Piece {
    decoder: Arc<FileDecoder>,
    parts: Vec<(Location, RowSet)>,
    decoded_bytes: u64,
    buffer_bytes: u64,
}

impl Loader<'_> {
    /// `base`, if any, [may precede](ResidentVersion::may_precede) `state`.
    pub async fn load_version(
        &self,
        state: &Arc<VersionState>,
        base: Option<&ResidentVersion>,
    ) -> Result<ResidentVersion> {
        let (schema, definition) = (&state.manifest.schema, &state.manifest.definition);
        if definition.included_columns.is_some() {
            return Err(ErrorCode::IndexUnavailable
                .with_message("it has included columns until it has been rebuilt without them"));
        }
        let key_field = (definition.key.get_single_id()).and_then(|id| schema.find_by_id(id));
        let fields = select_fields(schema, key_field, self.columns)?;
        let key_type = fields[0].to_arrow(FieldIds::Omit)?.data_type().clone();
        let collect_rows = |base: Option<&ResidentVersion>| {
            let (version, key_type) = (state.manifest.version, key_type.clone());
            let inventory = RowInventory::new(version, key_type, self.max_bytes);
            let base_version = base.map(|base| base.state.manifest.version);
            self.prober.collect_rows(state, base_version, inventory)
        };
        let (base, result) = match collect_rows(base).await {
            // The deltas have been merged and deleted, or `base` was abandoned. Deltas can also have
            // far more records than the table has rows.
            Err(error) if base.is_some() && !is_transient(&error) => {
                (None, collect_rows(None).await)
            }
            result => (base, result),
        };
        let mut inventory = result.map_err(|error| match error {
            ProbeError::ExceedsMemory { .. } => build_size_error(self.max_bytes),
            error => ErrorCode::IndexUnavailable.with_message(error),
        })?;
        let mut future_file_ids = std::mem::take(&mut inventory.skipped_file_ids);
        future_file_ids.extend(base.iter().flat_map(|base| &base.future_file_ids));
        let future_file_ids = future_file_ids.split_off(&state.live_files.get_id_limit());
        let mut table = base.map_or_else(
            || ResidentTable::new(self.allocated_bytes.clone()),
            |base| base.table.clone(),
        );
        let live_files = state.live_files.clone();
        let (table, groups, deleted) = run_blocking(move || {
            let (groups, deleted) = inventory.finish();
            table.remove_rows(&deleted, &live_files)?;
            table.reserve_rows(groups.iter().map(|group| group.positions.len()).sum())?;
            Ok::<_, IndexError>((table, groups, Arc::new(deleted)))
        })
        .await?
        .map_err(|_| build_size_error(self.max_bytes))?;
        let field_ids = Vec::from_iter(fields.iter().map(|field| field.id));
        let pieces = plan_pieces(state, &field_ids, groups);
        Ok(ResidentVersion {
            table: self.insert_pieces(state, table, pieces, deleted).await?,
            state: state.clone(),
            fields,
            key_type,
            future_file_ids,
        })
    }

    async fn insert_pieces(
        &self,
        state: &VersionState,
        mut table: ResidentTable,
        pieces: impl Iterator<Item = Result<Piece>> + Send,
        deleted: Arc<DeletedRows>,
    ) -> Result<ResidentTable> {
        let usage = find_read_usage(state.paths.url(), ReadPurpose::Indexing);
        let storage = self
            .prober
            .count_as_progress(&self.storage.with_usage(usage));
        let max_bytes = self.max_bytes;
        // As tasks, they continue during an insertion.
        let start_piece = |piece: Piece| {
            let (storage, memory, deleted) =
                (storage.clone(), self.memory.clone(), deleted.clone());
            let task = tokio::spawn(piece.load_rows(storage, memory, deleted, max_bytes));
            let task = AbortOnDropHandle::new(task);
            async { task.await.map_err(build_task_error)? }
        };
        let mut batches = stream::iter(pieces)
            .map_ok(start_piece)
            .try_buffer_unordered(PIECE_CONCURRENCY)
            .boxed()
            .fuse();
        loop {
            let (mut staged, mut staged_bytes) = (Vec::new(), 0);
            while staged_bytes <= max_bytes / STAGING_DIVISOR
                && let Some(batch) = batches.try_next().await?
            {
                staged_bytes += batch.count_memory_bytes();
                staged.push(batch);
            }
            if table.count_bytes() > max_bytes {
                return Err(build_size_error(max_bytes));
            }
            if staged.is_empty() {
                return Ok(table);
            }
            let insertion = run_blocking(move || table.insert_rows(&staged).map(|()| table));
            table = insertion.await?.map_err(|_| build_size_error(max_bytes))?;
        }
    }
}

/// Returns `key_field`, then the other readable columns that are among `names`, if there are any.
pub(super) fn select_fields(
    schema: &TableSchema,
    key_field: Option<&Field>,
    names: Option<&BTreeSet<String>>,
) -> Result<Vec<Field>> {
    let key_field = key_field.ok_or_else(|| {
        ErrorCode::UnsupportedColumn.with_message("the joined key is not one top-level column")
    })?;
    let readable_ids = schema.list_readable_field_ids();
    let others = schema.fields.iter().filter(|field| {
        field.id != key_field.id
            && readable_ids.contains(&field.id)
            && names.is_none_or(|names| names.contains(&field.name))
    });
    Ok([key_field].into_iter().chain(others).cloned().collect())
}

/// Returns whether the store has failed, so that reading other objects would not help.
fn is_transient(error: &ProbeError) -> bool {
    use lakeseek_metadata::VersionError;
    use lakeseek_replica::ReplicaError;
    match error {
        ProbeError::Unavailable(ReplicaError::Store(VersionError::NotAncestor { .. })) => false,
        ProbeError::Unavailable(cause) => cause.get_damaged_url().is_none(),
        _ => false,
    }
}

/// `groups` are sorted by file.
fn plan_pieces(
    state: &VersionState,
    field_ids: &[i32],
    groups: Vec<GroupRows>,
) -> impl Iterator<Item = Result<Piece>> + Send {
    let (mut groups, mut last_decoder) = (groups.into_iter().peekable(), None::<Arc<FileDecoder>>);
    std::iter::from_fn(move || {
        let file = groups.peek()?.file.clone();
        let decoder = match last_decoder.take_if(|it| it.file.file_id == file.file_id) {
            Some(decoder) => decoder,
            None => match FileDecoder::new(state, field_ids, file) {
                Ok(decoder) => Arc::new(decoder),
                Err(error) => return Some(Err(error)),
            },
        };
        let mut piece = Piece {
            decoder: last_decoder.insert(decoder).clone(),
            parts: Vec::new(),
            decoded_bytes: 0,
            buffer_bytes: 0,
        };
        while piece.decoded_bytes < PIECE_BYTES
            && let Some(group) = groups.peek_mut()
            && group.file.file_id == piece.decoder.file.file_id
        {
            piece.take_rows(group);
            groups.next_if(|group| group.positions.is_empty());
        }
        Some(Ok(piece))
    })
}

impl FileDecoder {
    fn new(state: &VersionState, field_ids: &[i32], file: Arc<FileRecord>) -> Result<Self> {
        let plan_decoding = || {
            let file_schema = FileSchema::parse(&file.physical_schema)?.with_raw_values();
            let schema = &state.manifest.schema;
            let projection = schema.plan_projection(&file_schema.arrow_schema(), field_ids)?;
            anyhow::Ok((file_schema.select(projection.source_columns())?, projection))
        };
        let (decoder, projection) = plan_decoding().map_err(|it| build_file_error(&file, it))?;
        Ok(Self {
            file,
            decoder,
            projection,
        })
    }
}

impl Piece {
    /// Moves leading rows of `group`, for up to about `PIECE_BYTES`, into this piece.
    fn take_rows(&mut self, group: &mut GroupRows) {
        let (decoder, location) = (&self.decoder.decoder, &group.location);
        let mut all_rows = RowSet::default();
        all_rows.push_run(location.first_row()..location.first_row() + location.row_count());
        let size = decoder.estimate_decoded_size(location, &all_rows);
        // An encoded row takes memory even if all its values are constants.
        let row_bytes = size.batch_bytes / location.row_count().max(1) + 32;
        let (row_count, mut rows) = (PIECE_BYTES.div_ceil(row_bytes), RowSet::default());
        for position in group.positions.iter().take(row_count as usize) {
            rows.push_run(position..position + 1);
        }
        let end_position = rows.runs().last().map_or(0, |run| run.end);
        group.positions.remove_range(..end_position);
        // Few rows of a large row group still take whole pages.
        let ranges = decoder.list_ranges(location, &rows);
        let read_bytes: u64 = ranges.iter().map(|range| u64::from(range.length)).sum();
        self.decoded_bytes += read_bytes.max(rows.row_count() * row_bytes);
        self.buffer_bytes = self.buffer_bytes.max(size.buffer_bytes);
        self.parts.push((location.clone(), rows));
    }

    async fn load_rows(
        self,
        storage: Storage,
        memory: MemoryBudget,
        deleted: Arc<DeletedRows>,
        max_bytes: u64,
    ) -> Result<RowBatch> {
        let FileDecoder { file, decoder, .. } = &*self.decoder;
        // The bytes as read, decoded, projected and encoded.
        let reservation = memory
            .reserve(4 * self.decoded_bytes + self.buffer_bytes)
            .await;
        let list_ranges = |(location, rows): &(_, _)| decoder.list_ranges(location, rows);
        let ranges = Vec::from_iter(self.parts.iter().map(list_ranges));
        let is_retryable = |error: &LookupError| !error.is_object_missing;
        let read = || read_ranges(&storage, &file.path, &ranges);
        let buffers = RetryPolicy::TRANSIENT.run(read, is_retryable).await?;
        let budget = Arc::new(RemainingBytes(AtomicUsize::new(max_bytes as usize)));
        run_blocking(move || {
            let _reservation = reservation;
            let result = decode_with_budget(budget, || self.decode_rows(&buffers, &deleted));
            result.map_err(|error| match error.downcast_ref() {
                Some(DecodeError::OverBudget) => build_size_error(max_bytes),
                _ => build_file_error(&self.decoder.file, error),
            })
        })
        .await?
    }

    fn decode_rows(
        &self,
        buffers: &[Vec<Bytes>],
        deleted: &DeletedRows,
    ) -> anyhow::Result<RowBatch> {
        let FileDecoder {
            file,
            decoder,
            projection,
        } = &*self.decoder;
        let mut batch = RowBatch::new(file.clone());
        for ((location, rows), buffers) in std::iter::zip(&self.parts, buffers) {
            let stored = decoder.decode(location, rows, buffers)?;
            let projected = projection.apply(&stored, &file.partition_values)?;
            anyhow::ensure!(
                projected.column(0).null_count() == 0,
                "a row that the index lists has a null key"
            );
            batch.add_rows(&projected, rows, deleted)?;
        }
        Ok(batch.finish())
    }
}

struct RemainingBytes(AtomicUsize);

impl GrowthBudget for RemainingBytes {
    fn try_add_bytes(&self, byte_count: usize) -> bool {
        let subtract = |remaining: usize| remaining.checked_sub(byte_count);
        self.0.fetch_update(Relaxed, Relaxed, subtract).is_ok()
    }
}

/// Returns the verified bytes of each range.
async fn read_ranges(
    storage: &Storage,
    path: &str,
    ranges: &[Vec<ByteRange>],
) -> Result<Vec<Vec<Bytes>>> {
    let mut requests = Vec::from_iter(ranges.iter().flatten().map(|it| it.offset..it.end()));
    requests.sort_unstable_by_key(|request| request.start);
    requests.dedup_by(|next: &mut Range<u64>, merged| {
        let is_near = next.start <= merged.end + MAX_GAP_BYTES;
        if is_near {
            merged.end = merged.end.max(next.end);
        }
        is_near
    });
    let reads = requests
        .iter()
        .map(|it| storage.get_range(path, it.clone()));
    let replies = try_join_all(reads).await?;
    let extract_range = |range: &ByteRange| {
        let index = requests.partition_point(|request| request.start <= range.offset) - 1;
        let start = (range.offset - requests[index].start) as usize;
        let bytes = replies[index].get(start..start + range.length as usize);
        let bytes = bytes.filter(|bytes| range.matches(bytes)).ok_or_else(|| {
            ErrorCode::DataMismatch.with_message(format_args!(
                "{path}: the bytes at offset {} have changed since they were indexed",
                range.offset
            ))
        })?;
        Ok(replies[index].slice_ref(bytes))
    };
    let extract_part = |part: &Vec<ByteRange>| part.iter().map(extract_range).collect();
    ranges.iter().map(extract_part).collect()
}

async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    spawn_blocking(work).await.map_err(build_task_error)
}

fn build_task_error(error: tokio::task::JoinError) -> LookupError {
    ErrorCode::IndexUnavailable.with_message(format_args!("a task of its load ended: {error}"))
}

fn build_file_error(file: &FileRecord, error: anyhow::Error) -> LookupError {
    ErrorCode::UnreadableFile.with_message(format_args!("{}: {error}", file.path))
}

pub(super) fn build_size_error(max_bytes: u64) -> LookupError {
    ErrorCode::JoinTooLarge.with_message(format_args!(
        "its rows take more than its max_resident_size ({}); raise that, or list fewer columns in \
         [[indexes.joins]]",
        ByteSize(max_bytes)
    ))
}
