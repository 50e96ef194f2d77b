//! Loads position delete files and deletion vectors.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use lakeseek_parquet::ExcessPolicy;
use roaring::RoaringTreemap;
use tokio_util::task::AbortOnDropHandle;

use super::deletion_vector::{parse_deletion_vector, parse_positions};
use super::{TableReader, run_concurrently};
use crate::files::hash_path;
use crate::{
    DataFile, DeleteFile, DeleteId, DeleteKind, Field, FieldType, FileScan, TableError, TableSchema,
};

/// The reserved field ids of the `file_path` and `pos` columns.
const DELETED_PATH_FIELD_ID: i32 = i32::MAX - 101;
const DELETED_POSITION_FIELD_ID: i32 = i32::MAX - 102;

/// Fewer consecutive positions are inserted one by one.
const MIN_RANGE_LENGTH: usize = 64;

/// A deletion vector does not name its data file. Its positions have this key.
pub const VECTOR_PATH_HASH: u128 = 0;

/// Deleted positions by the `hash_path` of their data file.
pub type PositionsByFile = BTreeMap<u128, RoaringTreemap>;

/// Keeps results of [`TableReader::load_all_positions`] beyond the expiry of their files.
pub trait PositionSource: Send + Sync {
    fn load_copy(&self, id: DeleteId)
    -> BoxFuture<'_, Result<Option<PositionsByFile>, TableError>>;
}

/// The rows that the readable deletes of a data file remove.
#[derive(Default)]
pub struct KnownPositions {
    pub positions: RoaringTreemap,
    /// The other deletes.
    pub failures: Vec<(Arc<DeleteFile>, TableError)>,
}

impl KnownPositions {
    fn add_result(
        &mut self,
        delete: &Arc<DeleteFile>,
        result: Result<RoaringTreemap, TableError>,
    ) -> Result<(), TableError> {
        match result {
            Err(error) if error.get_unreadable_file().is_some() => {
                self.failures.push((delete.clone(), error))
            }
            positions => self.positions |= positions?,
        }
        Ok(())
    }
}

/// The erasure of a clustered key deletes up to millions of consecutive rows.
fn insert_positions(deleted: &mut RoaringTreemap, positions: &[i64]) {
    let is_next = |left: &i64, right: &i64| *left >= 0 && left.checked_add(1) == Some(*right);
    for run in positions.chunk_by(is_next) {
        match run {
            [first, .., last] if run.len() >= MIN_RANGE_LENGTH => {
                deleted.insert_range(first.cast_unsigned()..=last.cast_unsigned());
            }
            _ => deleted.extend(run.iter().map(|position| position.cast_unsigned())),
        }
    }
}

fn pair_with_size(all: PositionsByFile) -> (PositionsByFile, usize) {
    let sizes = all
        .values()
        .map(|positions| positions.serialized_size() + 512);
    let size_bytes = sizes.sum();
    (all, size_bytes)
}

fn select_positions(all: &PositionsByFile, path_hash: u128) -> RoaringTreemap {
    let positions = all.get(&path_hash).or(all.get(&VECTOR_PATH_HASH));
    positions.cloned().unwrap_or_default()
}

impl TableReader {
    /// Only comparisons of deletes use `copies`. Scans never do.
    pub fn with_position_copies(self, copies: Arc<dyn PositionSource>) -> Self {
        Self {
            position_copies: Some(copies),
            ..self
        }
    }

    /// Like [`Self::load_positions`], but continues after an unreadable delete.
    pub async fn load_readable_positions(
        &self,
        file: &DataFile,
        deletes: &[Arc<DeleteFile>],
    ) -> Result<KnownPositions, TableError> {
        let mut results =
            run_concurrently(deletes.iter().map(|delete| async move {
                (delete, self.load_positions_from(file, delete).await)
            }));
        let mut known = KnownPositions::default();
        while let Some((delete, result)) = results.next().await {
            known.add_result(delete, result)?;
        }
        Ok(known)
    }

    /// Returns the rows that the position deletes of `scan`, or else their copies, are known to remove.
    pub async fn load_positions_or_copies(
        &self,
        scan: &FileScan,
    ) -> Result<RoaringTreemap, TableError> {
        let mut known = self
            .load_readable_positions(&scan.file, &scan.deletes)
            .await?;
        self.add_copied_positions(&scan.file, &mut known).await?;
        Ok(known.positions)
    }

    /// Replaces those of `known.failures` that have a copy by its positions.
    async fn add_copied_positions(
        &self,
        file: &DataFile,
        known: &mut KnownPositions,
    ) -> Result<(), TableError> {
        for (delete, error) in std::mem::take(&mut known.failures) {
            let copy = self.load_copy(&delete, error).await;
            known.add_result(
                &delete,
                copy.map(|all| select_positions(&all, hash_path(&file.path))),
            )?;
        }
        Ok(())
    }

    /// Fails with `read_error` if `delete` has no copy.
    async fn load_copy(
        &self,
        delete: &DeleteFile,
        read_error: TableError,
    ) -> Result<Arc<PositionsByFile>, TableError> {
        let (Some(copies), id) = (&self.position_copies, delete.to_id()) else {
            return Err(read_error);
        };
        let load = async {
            copies
                .load_copy(id)
                .await?
                .map(pair_with_size)
                .ok_or(read_error)
        };
        self.copy_cache.get_or_load(id, load).await
    }

    /// Like [`Self::load_all_positions`], but uses the copy of an unreadable delete.
    pub async fn load_positions_or_copy(
        &self,
        delete: &DeleteFile,
    ) -> Result<Arc<PositionsByFile>, TableError> {
        match self.load_all_positions(delete).await {
            Err(error) if error.get_unreadable_file().is_some() => {
                self.load_copy(delete, error).await
            }
            result => result,
        }
    }

    /// Returns the rows of `file` that the position deletes and deletion vectors in `deletes` remove.
    /// They may lie past the end of the file, because its `record_count` is not to be trusted.
    pub(crate) async fn load_positions(
        &self,
        file: &DataFile,
        deletes: &[Arc<DeleteFile>],
    ) -> Result<RoaringTreemap, TableError> {
        let mut loaded = run_concurrently(
            deletes
                .iter()
                .map(|delete| self.load_positions_from(file, delete)),
        );
        let mut positions = RoaringTreemap::new();
        while let Some(more) = loaded.try_next().await? {
            positions |= more;
        }
        Ok(positions)
    }

    async fn load_positions_from(
        &self,
        file: &DataFile,
        delete: &DeleteFile,
    ) -> Result<RoaringTreemap, TableError> {
        let all = self.load_all_positions(delete).await?;
        Ok(select_positions(&all, hash_path(&file.path)))
    }

    /// Returns no position for an equality delete.
    pub async fn load_all_positions(
        &self,
        delete: &DeleteFile,
    ) -> Result<Arc<PositionsByFile>, TableError> {
        let path = &delete.path;
        match delete.kind {
            DeleteKind::Equality { .. } => Ok(Arc::default()),
            DeleteKind::Position => self.load_position_file(delete).await,
            DeleteKind::InlineVector { ref bitmap } => {
                let positions = parse_positions(bitmap, delete.record_count)
                    .map_err(|reason| TableError::corrupt(path, reason))?;
                Ok(Arc::new([(VECTOR_PATH_HASH, positions)].into()))
            }
            DeleteKind::Vector { offset, length } => {
                let blob = self
                    .storage
                    .get_range(path, offset..offset.saturating_add(length))
                    .await;
                let blob = blob.map_err(|error| TableError::storage(path, error))?;
                let positions =
                    parse_deletion_vector(&blob, delete.record_count).map_err(|reason| {
                        TableError::corrupt(path, format!("at offset {offset}, {reason}"))
                    })?;
                Ok(Arc::new([(VECTOR_PATH_HASH, positions)].into()))
            }
        }
    }

    pub async fn load_position_file(
        &self,
        delete: &DeleteFile,
    ) -> Result<Arc<PositionsByFile>, TableError> {
        let load = async {
            // A task is polled even if the caller is not, so it may wait for memory.
            let (mut reader, delete) = (self.clone(), delete.clone());
            reader.waits_for_page_budget = true;
            let task = tokio::spawn(async move { reader.read_position_file(&delete).await });
            AbortOnDropHandle::new(task).await?
        };
        self.position_cache.get_or_load(delete.clone(), load).await
    }

    async fn read_position_file(
        &self,
        delete: &DeleteFile,
    ) -> Result<(PositionsByFile, usize), TableError> {
        let schema = TableSchema::with_mapped_names(vec![
            Field::required(DELETED_PATH_FIELD_ID, "file_path", FieldType::String),
            Field::required(DELETED_POSITION_FIELD_ID, "pos", FieldType::Long),
        ]);
        let mut by_file = PositionsByFile::new();
        let page_budget = self.get_page_budget(ExcessPolicy::Wait);
        let mut batches = self
            .read_delete_columns(&schema, delete, &schema.fields, page_budget)
            .await?;
        while let Some(columns) = batches.try_next().await? {
            if columns.iter().any(|column| column.null_count() > 0) {
                return Err(TableError::corrupt(
                    &delete.path,
                    "a file_path or pos is null",
                ));
            }
            let paths = columns[0].as_string::<i32>();
            let positions = columns[1].as_primitive::<Int64Type>().values();
            let runs = arrow::compute::partition(&columns[..1])
                .map_err(|error| TableError::schema(&delete.path, error))?;
            for run in runs.ranges() {
                let deleted = by_file
                    .entry(hash_path(paths.value(run.start)))
                    .or_default();
                insert_positions(deleted, &positions[run]);
            }
        }
        Ok(pair_with_size(by_file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_and_single_positions_give_the_same_set() {
        let boundary = 1 << 32;
        let ranges = [
            5..9,
            7..300,
            100..101,
            -70..70,
            boundary - 99..boundary + 99,
        ];
        let last_positions = i64::MAX - 99..=i64::MAX;
        let positions = ranges.into_iter().flatten().chain(last_positions);
        let positions = Vec::from_iter(positions.chain([i64::MIN, 3]));
        let mut deleted = RoaringTreemap::new();
        insert_positions(&mut deleted, &positions);
        let expected = positions.iter().map(|position| position.cast_unsigned());
        let expected = std::collections::BTreeSet::from_iter(expected);
        assert!(deleted.iter().eq(expected));
    }
}
