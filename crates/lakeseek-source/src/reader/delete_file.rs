//! Reads the columns of position and equality delete files, in the Parquet or the Avro format.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::error::ArrowError;
use futures::stream::{self, BoxStream, StreamExt};
use lakeseek_parquet::{DecodeError, OtherFormat, PageBudget, ScanError};

use super::TableReader;
use super::avro_file::stream_avro_columns;
use super::parquet_file::ParquetFile;
use crate::schema::extract_leaf;
use crate::{DeleteFile, Field, FieldIds, FieldType, TableError, TableSchema};

/// Batches of the primitive fields of a delete file.
pub(super) type LeafBatches = BoxStream<'static, Result<Vec<ArrayRef>, TableError>>;

impl TableReader {
    /// Streams the primitive fields at the ends of `paths`. Fails if the file lacks one of them,
    /// because a substitute would delete the wrong rows.
    pub(super) async fn read_delete_columns(
        &self,
        schema: &TableSchema,
        file: &DeleteFile,
        paths: &[Field],
        page_budget: Option<PageBudget>,
    ) -> Result<LeafBatches, TableError> {
        let parquet_file = match ParquetFile::open_deletes(&self.storage, file).await {
            Err(TableError::Parquet(ScanError::Decode {
                cause: DecodeError::NotParquet(OtherFormat::Avro),
                ..
            })) => return stream_avro_columns(&self.storage, file, paths).await,
            result => result?,
        };
        let mut paths = paths.to_vec();
        paths.iter_mut().for_each(require_path);
        let batches = parquet_file.read_fields(schema, &paths, FieldIds::Omit, |_| true)?;
        let batches = batches.with_page_budget(page_budget);
        let state = (batches, file.path.clone());
        let stream = stream::try_unfold(state, |(mut batches, path)| async move {
            let Some((_, batch)) = batches.next_batch().await? else {
                return Ok(None);
            };
            let leaves =
                extract_leaves(&batch).map_err(|error| TableError::schema(&path, error))?;
            Ok(Some((leaves, (batches, path))))
        });
        Ok(stream.boxed())
    }
}

fn require_path(path: &mut Field) {
    (path.is_required, path.initial_default) = (true, None);
    if let FieldType::Struct(children) = &mut path.field_type {
        children.iter_mut().for_each(require_path);
    }
}

/// Returns the primitive at the end of each column's path, null wherever an enclosing struct is.
pub(super) fn extract_leaves(batch: &RecordBatch) -> Result<Vec<ArrayRef>, ArrowError> {
    batch.columns().iter().map(extract_leaf).collect()
}
