//! Reads data files and applies delete files: the worker's side of `FileTask`, and exact scans.

mod avro_file;
mod cache;
mod delete_file;
mod deletion_vector;
mod equality;
mod group_index;
mod key_set;
mod page_source;
mod parquet_file;
mod position;
mod reference;
pub mod reference_file;
mod row_group_filter;
mod selected_rows;
mod spellings;
mod statistics;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use lakeseek_parquet::{ExcessPolicy, PageBudget};
use lakeseek_runtime::MemoryBudget;
use lakeseek_storage::Storage;
use lakeseek_types::{Key, KeyColumns, KeySpec, RowSet};
use roaring::RoaringTreemap;

use cache::DeleteCache;
use equality::EqualityDeletes;
pub use equality::estimate_delete_memory;
use group_index::GroupIndexCache;
pub use key_set::{KeySet, SearchedKeys};
use parquet_file::ParquetFile;
pub use position::{PositionSource, PositionsByFile, VECTOR_PATH_HASH};
pub use selected_rows::RowSelection;

use crate::{
    DataFile, DeleteFile, DeleteId, Field, FieldIds, FileScan, NewDeletes, SchemaError, TableError,
    TableSchema,
};

const LOAD_CONCURRENCY: usize = 16;
/// A batch of deleted rows by key ends after about this many rows.
const MAX_GROUPED_ROW_COUNT: usize = 128 << 10;
/// A delete file with fewer bytes of keys is read once.
const MAX_KEPT_KEY_BYTES: usize = 8 << 20;

/// The key includes the equality columns, whose types can change.
type EqualityCache = DeleteCache<(DeleteFile, Vec<Field>), Option<EqualityDeletes>>;
type BatchStream<T> = BoxStream<'static, Result<T, TableError>>;

/// Reads the files of a table, and caches parsed delete files. Cheap to clone.
#[derive(Clone)]
pub struct TableReader {
    pub storage: Storage,
    position_cache: Arc<DeleteCache<DeleteFile, PositionsByFile>>,
    equality_cache: Arc<EqualityCache>,
    group_indexes: Arc<GroupIndexCache>,
    /// Bounds the indexes of [`Self::match_delete_groups`] together.
    pub max_group_index_bytes: u64,
    pub reference_budget: Option<MemoryBudget>,
    position_copies: Option<Arc<dyn PositionSource>>,
    copy_cache: Arc<DeleteCache<DeleteId, PositionsByFile>>,
    /// Gives the current budget for the pages of delete files, and of the columns that equality
    /// deletes compare. A file is unreadable if one of its row groups exceeds `max_process_bytes`.
    pub page_budget_source: Option<Arc<dyn Fn() -> Option<PageBudget> + Send + Sync>>,
    /// Whether those reads wait for each other. The caller must then poll each of them to its end.
    pub waits_for_page_budget: bool,
}

impl TableReader {
    pub fn new(storage: Storage) -> Self {
        Self {
            storage: storage.with_verified_reads(),
            position_cache: DeleteCache::new().into(),
            equality_cache: DeleteCache::new().into(),
            group_indexes: Arc::default(),
            max_group_index_bytes: cache::CAPACITY_BYTES,
            reference_budget: None,
            position_copies: None,
            copy_cache: DeleteCache::new().into(),
            page_budget_source: None,
            waits_for_page_budget: false,
        }
    }

    fn get_page_budget(&self, waiting_policy: ExcessPolicy) -> Option<PageBudget> {
        Some(PageBudget {
            excess_policy: match self.waits_for_page_budget {
                true => waiting_policy,
                false => ExcessPolicy::Proceed,
            },
            // A delete is refused only if its pages exceed `max_process_bytes`.
            max_row_group_bytes: u64::MAX,
            ..self.page_budget_source.as_ref()?()?
        })
    }

    /// Returns the file positions that `scan.deletes` remove.
    pub async fn load_deleted_positions(
        &self,
        schema: &TableSchema,
        scan: &FileScan,
    ) -> Result<RoaringTreemap, TableError> {
        let (by_position, by_value) = futures::try_join!(
            self.load_positions(&scan.file, &scan.deletes),
            Box::pin(self.match_equality_deletes(schema, &scan.file, &scan.deletes)),
        )?;
        let deleted = by_position | by_value;
        let is_compared = |field_id| {
            let mut lists = scan
                .deletes
                .iter()
                .filter_map(|file| file.equality_field_ids());
            lists.any(|field_ids| field_ids.contains(&field_id))
        };
        let Some(former) = schema.restore_former_names(is_compared) else {
            return Ok(deleted);
        };
        match Box::pin(self.match_equality_deletes(&former, &scan.file, &scan.deletes)).await {
            Ok(positions) if !positions.is_subset(&deleted) => Err(TableError::schema(
                &scan.file.path,
                SchemaError::RestoredRows,
            )),
            // A file with columns of both names was written after the change.
            Ok(_) | Err(TableError::Schema { .. }) => Ok(deleted),
            Err(error) => Err(error),
        }
    }

    /// Streams the newly deleted file positions by key. Null keys are omitted. A key may be in several
    /// batches, and a position that an earlier delete removed may be returned again.
    pub async fn resolve_row_deletes(
        &self,
        schema: &TableSchema,
        key: KeySpec,
        deletes: &NewDeletes,
    ) -> Result<BatchStream<BTreeMap<Key, RowSet>>, TableError> {
        let positions = self.load_new_positions(schema, deletes).await?;
        self.group_rows_by_key(schema, key, &deletes.scan.file, positions)
            .await
    }

    /// Returns the positions of [`Self::resolve_row_deletes`], and those of rows without a key.
    pub async fn load_new_positions(
        &self,
        schema: &TableSchema,
        deletes: &NewDeletes,
    ) -> Result<RoaringTreemap, TableError> {
        let mut positions = self.load_deleted_positions(schema, &deletes.scan).await?;
        match self
            .load_positions(&deletes.scan.file, &deletes.replaced_deletes)
            .await
        {
            // They may have expired since the diff.
            Err(error) if error.get_unreadable_file().is_some() => {}
            known_positions => positions -= known_positions?,
        }
        for run in deletes.known_positions.runs() {
            positions.remove_range(run.clone());
        }
        Ok(positions)
    }

    /// Streams the non-null keys of an equality delete file. A key may be in several batches.
    pub async fn load_key_deletes(
        &self,
        schema: &TableSchema,
        key: KeySpec,
        file: &DeleteFile,
    ) -> Result<BatchStream<BTreeSet<Key>>, TableError> {
        let mut fields = select_fields(schema, key.field_ids(), &file.path)?;
        for field in &mut fields {
            if let Some(path) = schema.find_member_path(field.id) {
                *field = path;
            }
        }
        // An unreadable file must yield no key. So a large one is read twice.
        let page_budget = self.get_page_budget(ExcessPolicy::Wait);
        let read_keys = || self.read_delete_columns(schema, file, &fields, page_budget);
        let mut batches = read_keys().await?;
        let (mut kept_batches, mut size_bytes) = (Vec::new(), 0);
        while let Some(columns) = batches.try_next().await? {
            size_bytes += columns
                .iter()
                .map(|it| it.get_array_memory_size())
                .sum::<usize>();
            kept_batches.extend((size_bytes <= MAX_KEPT_KEY_BYTES).then_some(Ok(columns)));
        }
        let batches = match size_bytes <= MAX_KEPT_KEY_BYTES {
            true => stream::iter(kept_batches).boxed(),
            false => read_keys().await?,
        };
        let path = file.path.clone();
        let list_keys = move |columns: Result<Vec<ArrayRef>, TableError>| {
            let arrays = columns?;
            let keys =
                KeyColumns::new(&arrays).map_err(|error| TableError::schema(&path, error))?;
            Ok((0..arrays[0].len())
                .filter_map(|row| keys.get(row))
                .collect())
        };
        Ok(batches.map(list_keys).boxed())
    }

    /// Streams the live rows of one file in file order.
    pub async fn scan_file(
        &self,
        schema: &TableSchema,
        scan: &FileScan,
        field_ids: &[i32],
        id_metadata: FieldIds,
    ) -> Result<BoxStream<'static, Result<RecordBatch, TableError>>, TableError> {
        let file = &scan.file;
        let fields = select_fields(schema, field_ids, &file.path)?;
        let (parquet_file, deleted) = futures::try_join!(
            ParquetFile::open_data(&self.storage, file),
            self.load_deleted_positions(schema, scan)
        )?;
        file.check_size(parquet_file.scanner.size_bytes())?;
        // A rewrite numbers rows, and assigns row ids, by the manifest's counts.
        let (row_count, record_count) = (parquet_file.scanner.row_count(), file.record_count);
        if id_metadata == FieldIds::Include && row_count != record_count {
            let reason =
                format!("it has {row_count} rows, but its manifest entry records {record_count}");
            return Err(TableError::corrupt(&file.path, reason));
        }
        let batches = parquet_file.read_fields(schema, &fields, id_metadata, |_| true)?;
        let stream = stream::try_unfold(
            (batches, deleted, file.path.clone()),
            |(mut batches, deleted, path)| async move {
                let Some((first_position, batch)) = batches.next_batch().await? else {
                    return Ok(None);
                };
                let mut is_live = vec![true; batch.num_rows()];
                for position in iter_range(
                    &deleted,
                    first_position..first_position + batch.num_rows() as u64,
                ) {
                    is_live[(position - first_position) as usize] = false;
                }
                let batch = filter_record_batch(&batch, &BooleanArray::from(is_live))
                    .map_err(|error| TableError::schema(&path, error))?;
                Ok(Some((batch, (batches, deleted, path))))
            },
        );
        Ok(stream.boxed())
    }

    /// Reads the key columns of the row groups that contain `positions`.
    pub async fn group_rows_by_key(
        &self,
        schema: &TableSchema,
        key: KeySpec,
        file: &DataFile,
        positions: RoaringTreemap,
    ) -> Result<BatchStream<BTreeMap<Key, RowSet>>, TableError> {
        if positions.is_empty() {
            return Ok(stream::empty().boxed());
        }
        let fields = select_fields(schema, key.field_ids(), &file.path)?;
        let parquet_file = ParquetFile::open_data(&self.storage, file).await?;
        let batches = parquet_file.read_fields(schema, &fields, FieldIds::Omit, |rows| {
            iter_range(&positions, rows).next().is_some()
        })?;
        let state = (batches, positions, file.path.clone());
        let stream = stream::try_unfold(state, |(mut batches, positions, path)| async move {
            let mut rows_by_key = BTreeMap::<Key, RowSet>::new();
            let mut row_count = 0;
            while row_count < MAX_GROUPED_ROW_COUNT
                && let Some((first_position, batch)) = batches.next_batch().await?
            {
                let keys = KeyColumns::new(batch.columns())
                    .map_err(|error| TableError::schema(&path, error))?;
                let end = first_position + batch.num_rows() as u64;
                for position in iter_range(&positions, first_position..end) {
                    if let Some(key) = keys.get((position - first_position) as usize) {
                        rows_by_key
                            .entry(key)
                            .or_default()
                            .push_run(position..position + 1);
                        row_count += 1;
                    }
                }
            }
            Ok((row_count > 0).then_some((rows_by_key, (batches, positions, path))))
        });
        Ok(stream.boxed())
    }
}

fn select_fields(
    schema: &TableSchema,
    field_ids: &[i32],
    path: &str,
) -> Result<Vec<Field>, TableError> {
    schema
        .select_fields(field_ids)
        .map_err(|error| TableError::schema(path, error))
}

fn iter_range(positions: &RoaringTreemap, range: Range<u64>) -> impl Iterator<Item = u64> {
    let mut iterator = positions.iter();
    iterator.advance_to(range.start);
    iterator.take_while(move |position| *position < range.end)
}

/// Runs a bounded number of `futures` at a time, and yields their outputs in order.
pub fn run_concurrently<'a, F>(
    futures: impl Iterator<Item = F> + Send + 'a,
) -> BoxStream<'a, F::Output>
where
    F: Future<Output: Send> + Send + 'a,
{
    stream::iter(futures).buffered(LOAD_CONCURRENCY).boxed()
}
