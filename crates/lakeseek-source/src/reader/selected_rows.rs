//! Reads the rows of a data file at given positions, whether or not they are deleted.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::stream::{self, StreamExt};
use roaring::RoaringTreemap;

use super::parquet_file::ParquetFile;
use super::{BatchStream, TableReader, iter_range, select_fields};
use crate::{DataFile, FieldIds, TableError, TableSchema};

impl TableReader {
    /// Returns the count in the footer of `file`, whatever the table records.
    pub async fn read_row_count(&self, file: &DataFile) -> Result<u64, TableError> {
        let parquet_file = ParquetFile::open_data(&self.storage, file).await?;
        Ok(parquet_file.scanner.row_count())
    }

    /// Streams the rows at `positions` in file order, each batch with the positions of its rows. It
    /// reads only the row groups that contain one, and never holds all pages of a large one.
    pub async fn read_rows(
        &self,
        schema: &TableSchema,
        file: &DataFile,
        field_ids: &[i32],
        positions: RowSelection,
    ) -> Result<BatchStream<(Vec<u64>, RecordBatch)>, TableError> {
        let fields = select_fields(schema, field_ids, &file.path)?;
        let parquet_file = ParquetFile::open_data(&self.storage, file).await?;
        let positions = match positions {
            RowSelection::Only(positions) => positions,
            RowSelection::Except(excluded) => {
                let mut positions = RoaringTreemap::new();
                positions.insert_range(0..parquet_file.scanner.row_count());
                positions - excluded
            }
        };
        let projection = parquet_file.plan_projection(schema, &fields, FieldIds::Omit)?;
        let (positions, scanner) = (Arc::new(positions), &parquet_file.scanner);
        let needed = positions.clone();
        let is_needed = move |rows| iter_range(&needed, rows).next().is_some();
        let batches = scanner.read_in_windows(projection.source_columns(), is_needed)?;
        let state = (batches, projection, positions, file.clone());
        let stream = stream::try_unfold(
            state,
            |(mut batches, projection, positions, file)| async move {
                let Some((start, batch)) = batches.next_batch().await? else {
                    return Ok(None);
                };
                let batch = projection.apply(&batch, &file.partition_values);
                let batch = batch.map_err(|error| TableError::schema(&file.path, error))?;
                let range = start..start + batch.num_rows() as u64;
                let selected = Vec::from_iter(iter_range(&positions, range));
                let mut is_selected = vec![false; batch.num_rows()];
                for position in &selected {
                    is_selected[(position - start) as usize] = true;
                }
                let batch = filter_record_batch(&batch, &BooleanArray::from(is_selected))
                    .map_err(|error| TableError::schema(&file.path, error))?;
                Ok(Some((
                    (selected, batch),
                    (batches, projection, positions, file),
                )))
            },
        );
        Ok(stream.boxed())
    }
}

/// Positions of a data file.
#[derive(Clone, Debug)]
pub enum RowSelection {
    Only(RoaringTreemap),
    Except(RoaringTreemap),
}
