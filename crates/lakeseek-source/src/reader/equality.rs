//! Loads equality delete files and finds the rows that they match.
//!
//! Both sides are projected to the table's types and compared in Arrow's row format, in which a
//! null equals a null.
//!
//! Memory does not depend on the size of either side. Small delete files are cached, and joined with
//! the data file in groups. A large one is streamed once for each chunk of the data file's rows.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arrow::row::{RowConverter, Rows, SortField};
use futures::TryStreamExt;
use lakeseek_parquet::ExcessPolicy::{Wait, WaitNested};
use lakeseek_parquet::PageBudget;
use roaring::RoaringTreemap;

use super::delete_file::extract_leaves;
use super::parquet_file::{ParquetFile, ProjectedBatches};
use super::row_group_filter::{RowGroupFilter, find_excluded_row_groups};
use super::{TableReader, run_concurrently};
use crate::schema::get_leaf;
use crate::{DataFile, DeleteFile, Field, FieldIds, FileTask, TableError, TableSchema};

/// The records of the delete files that are in memory together.
const MAX_GROUP_RECORD_COUNT: u64 = 200_000;
/// A file whose records take more, beyond `MIN_LARGE_FILE_BYTES`, is large despite their number.
const MAX_BYTES_PER_RECORD: u64 = 256;
const MIN_LARGE_FILE_BYTES: u64 = 64 << 10;
/// The memory of a chunk of data rows, with its hash table.
const MAX_CHUNK_BYTES: u64 = 48 << 20;
const HASH_ENTRY_BYTES: usize = 40;

/// Returns about how much memory matching the deletes of `task` against its data file takes. Those of
/// its groups count, because they may not fit in an index.
pub fn estimate_delete_memory(task: &FileTask) -> u64 {
    let equality_deletes = task
        .get_deletes()
        .iter()
        .filter(|delete| delete.equality_field_ids().is_some());
    let record_counts = equality_deletes.map(|delete| delete.record_count);
    let group_counts = task
        .get_delete_groups()
        .iter()
        .map(|it| it.get_record_count());
    let record_count = record_counts
        .chain(group_counts)
        .fold(0, u64::saturating_add);
    record_count.min(MAX_GROUP_RECORD_COUNT) * MAX_BYTES_PER_RECORD
}

/// The contents of one small equality delete file.
pub(super) struct EqualityDeletes {
    rows: Rows,
    /// One per equality column.
    filters: Vec<RowGroupFilter>,
}

impl TableReader {
    /// Returns the rows of `file` that the equality deletes in `deletes` remove.
    pub(super) async fn match_equality_deletes(
        &self,
        schema: &TableSchema,
        file: &DataFile,
        deletes: &[Arc<DeleteFile>],
    ) -> Result<RoaringTreemap, TableError> {
        let mut by_field_ids = BTreeMap::<_, Vec<_>>::new();
        for delete in deletes {
            if let Some(field_ids) = delete.equality_field_ids() {
                by_field_ids
                    .entry(field_ids)
                    .or_default()
                    .push(delete.as_ref());
            }
        }
        let mut positions = RoaringTreemap::new();
        for (field_ids, deletes) in by_field_ids {
            let mut paths = Vec::new();
            for field_id in field_ids {
                paths.push(self.resolve_path(schema, deletes[0], *field_id).await?);
            }
            let (mut large_deletes, mut remaining): (Vec<_>, Vec<_>) = deletes
                .into_iter()
                .partition(|delete| delete.record_count > MAX_GROUP_RECORD_COUNT);
            while !remaining.is_empty() {
                let group = take_group(&mut remaining);
                let loads = group
                    .iter()
                    .map(|delete| self.load_equality_file(schema, &paths, delete));
                let files: Vec<_> = run_concurrently(loads).try_collect().await?;
                let mut loaded = Vec::new();
                for (delete, contents) in group.iter().zip(&files) {
                    match &**contents {
                        Some(contents) => loaded.push(contents),
                        None => large_deletes.push(delete),
                    }
                }
                if !loaded.is_empty() {
                    positions |= self.match_rows(schema, &paths, file, &loaded).await?;
                }
            }
            if !large_deletes.is_empty() {
                positions |= self
                    .match_large_files(schema, &paths, file, &large_deletes)
                    .await?;
            }
        }
        Ok(positions)
    }

    /// A delete applies even if its column was dropped, and the schemas that had it were removed.
    async fn resolve_path(
        &self,
        schema: &TableSchema,
        delete: &DeleteFile,
        field_id: i32,
    ) -> Result<Field, TableError> {
        let error = match schema.find_leaf_path(field_id) {
            Ok(path) => return Ok(path),
            Err(error) => TableError::schema(&delete.path, error),
        };
        let file = ParquetFile::open_deletes(&self.storage, delete).await?;
        let path = schema.find_stored_path(file.scanner.arrow_schema().fields(), field_id);
        path.ok_or(error)
    }

    /// Returns `None` if the file is large.
    async fn load_equality_file(
        &self,
        schema: &TableSchema,
        paths: &[Field],
        delete: &DeleteFile,
    ) -> Result<Arc<Option<EqualityDeletes>>, TableError> {
        let load = Box::pin(self.read_equality_file(schema, paths, delete));
        self.equality_cache
            .get_or_load((delete.clone(), paths.to_vec()), load)
            .await
    }

    async fn read_equality_file(
        &self,
        schema: &TableSchema,
        paths: &[Field],
        delete: &DeleteFile,
    ) -> Result<(Option<EqualityDeletes>, usize), TableError> {
        let converter = build_converter(&delete.path, paths)?;
        let mut rows = converter.empty_rows(0, 0);
        let mut filters: Vec<_> = paths
            .iter()
            .map(|path| RowGroupFilter::new(get_leaf(path)))
            .collect();
        let max_bytes = MIN_LARGE_FILE_BYTES + MAX_BYTES_PER_RECORD * delete.record_count;
        let mut size_bytes = 0;
        let mut batches = self
            .read_delete_columns(schema, delete, paths, self.get_page_budget(Wait))
            .await?;
        while let Some(leaves) = batches.try_next().await? {
            converter
                .append(&mut rows, &leaves)
                .map_err(|error| TableError::schema(&delete.path, error))?;
            size_bytes = 2 * rows.size() + rows.num_rows() * filters.len() * size_of::<Vec<u8>>();
            if size_bytes as u64 > max_bytes {
                return Ok((None, 0));
            }
            for (filter, leaf) in filters.iter_mut().zip(&leaves) {
                filter.insert_values(leaf);
            }
        }
        Ok((Some(EqualityDeletes { rows, filters }), size_bytes))
    }

    async fn match_large_files(
        &self,
        schema: &TableSchema,
        paths: &[Field],
        file: &DataFile,
        deletes: &[&DeleteFile],
    ) -> Result<RoaringTreemap, TableError> {
        let parquet_file = ParquetFile::open_data(&self.storage, file).await?;
        let batches = parquet_file.read_fields(schema, paths, FieldIds::Omit, |_| true)?;
        let mut batches = batches.with_page_budget(self.get_page_budget(Wait));
        let converter = build_converter(&file.path, paths)?;
        let nested_budget = self.get_page_budget(WaitNested);
        let max_bytes = nested_budget.map_or(u64::MAX, |budget| budget.max_process_bytes);
        let mut positions = RoaringTreemap::new();
        loop {
            let (chunk, chunk_bytes) =
                read_chunk(&mut batches, &converter, &file.path, max_bytes).await?;
            if chunk.is_empty() {
                return Ok(positions);
            }
            let held_bytes = chunk_bytes + batches.get_reserved_bytes();
            let page_budget = nested_budget.map(|budget| PageBudget {
                max_process_bytes: max_bytes.saturating_sub(held_bytes),
                ..budget
            });
            let data_rows = chunk.iter().flat_map(|(_, rows)| rows);
            let mut is_deleted: HashMap<_, _> = data_rows.map(|row| (row.data(), false)).collect();
            for delete in deletes {
                let read = self.read_delete_columns(schema, delete, paths, page_budget);
                let mut batches = read.await?;
                while let Some(leaves) = batches.try_next().await? {
                    let rows = converter.convert_columns(&leaves);
                    for row in &rows.map_err(|error| TableError::schema(&delete.path, error))? {
                        if let Some(flag) = is_deleted.get_mut::<[u8]>(row.data()) {
                            *flag = true;
                        }
                    }
                }
            }
            for (first_position, rows) in &chunk {
                let matches = (*first_position..)
                    .zip(rows)
                    .filter(|(_, row)| is_deleted[row.data()]);
                positions.extend(matches.map(|(position, _)| position));
            }
        }
    }

    async fn match_rows(
        &self,
        schema: &TableSchema,
        paths: &[Field],
        file: &DataFile,
        deletes: &[&EqualityDeletes],
    ) -> Result<RoaringTreemap, TableError> {
        let parquet_file = ParquetFile::open_data(&self.storage, file).await?;
        let mut excluded_starts = BTreeSet::new();
        if file.is_written_by_lakeseek() {
            let leaves = parquet_file.find_stored_leaves(schema, paths)?;
            excluded_starts = find_excluded_row_groups(&parquet_file.scanner, |group| {
                deletes.iter().any(|delete| {
                    let mut filters = delete.filters.iter().zip(&leaves);
                    filters.all(|(filter, leaf_index)| filter.may_match(group, *leaf_index))
                })
            })
            .await?;
        }
        let batches = parquet_file.read_fields(schema, paths, FieldIds::Omit, |rows| {
            !excluded_starts.contains(&rows.start)
        })?;
        let mut batches = batches.with_page_budget(self.get_page_budget(Wait));
        let converter = build_converter(&file.path, paths)?;
        let mut deleted_rows: Option<HashSet<&[u8]>> = None;
        let mut positions = RoaringTreemap::new();
        while let Some((first_position, batch)) = batches.next_batch().await? {
            let deleted_rows = deleted_rows.get_or_insert_with(|| {
                deletes
                    .iter()
                    .flat_map(|delete| &delete.rows)
                    .map(|row| row.data())
                    .collect()
            });
            let rows = extract_leaves(&batch).and_then(|leaves| converter.convert_columns(&leaves));
            let rows = rows.map_err(|error| TableError::schema(&file.path, error))?;
            positions.extend(
                (first_position..)
                    .zip(&rows)
                    .filter(|(_, row)| deleted_rows.contains(row.data()))
                    .map(|(position, _)| position),
            );
        }
        Ok(positions)
    }
}

/// Removes at least one file from the end of `deletes`, and as many as fit in memory together.
fn take_group<'a>(deletes: &mut Vec<&'a DeleteFile>) -> Vec<&'a DeleteFile> {
    let mut record_count = 0;
    let last_excluded = deletes.iter().rposition(|delete| {
        record_count += delete.record_count;
        record_count > MAX_GROUP_RECORD_COUNT
    });
    deletes.split_off(last_excluded.map_or(0, |index| index + 1))
}

/// Returns the next batches with their first positions, or none at the end of the file, and their
/// size in bytes. They take about half of what the pages of `batches` leave of `max_bytes`, at most.
async fn read_chunk(
    batches: &mut ProjectedBatches,
    converter: &RowConverter,
    path: &str,
    max_bytes: u64,
) -> Result<(Vec<(u64, Rows)>, u64), TableError> {
    let (mut chunk, mut size_bytes) = (Vec::new(), 0);
    while let Some((first_position, batch)) = batches.next_batch().await? {
        let rows = extract_leaves(&batch).and_then(|leaves| converter.convert_columns(&leaves));
        let rows = rows.map_err(|error| TableError::schema(path, error))?;
        size_bytes += (rows.size() + rows.num_rows() * HASH_ENTRY_BYTES) as u64;
        chunk.push((first_position, rows));
        let free_bytes = max_bytes.saturating_sub(batches.get_reserved_bytes());
        if size_bytes >= MAX_CHUNK_BYTES.min(free_bytes / 2) {
            break;
        }
    }
    Ok((chunk, size_bytes))
}

/// The encoding of primitives depends only on their types, so rows of two converters compare equal.
pub(super) fn build_converter(
    file_path: &str,
    paths: &[Field],
) -> Result<RowConverter, TableError> {
    let fields: Result<_, _> = paths
        .iter()
        .map(|path| {
            get_leaf(path)
                .to_arrow_type(FieldIds::Omit)
                .map(SortField::new)
        })
        .collect();
    fields
        .and_then(|fields| Ok(RowConverter::new(fields)?))
        .map_err(|error| TableError::schema(file_path, error))
}
