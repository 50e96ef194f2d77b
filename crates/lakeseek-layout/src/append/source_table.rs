//! Reads the current rows of an Iceberg table as the input of an append.

use std::sync::atomic::Ordering;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::{TryFutureExt, TryStreamExt};
use lakeseek_iceberg::catalog::Catalog;
use lakeseek_source::overwrites::OverwriteCheck;
use lakeseek_source::{BoundColumns, FieldIds, LiveFile, TableReader, TableState};
use lakeseek_storage::Storage;

use super::ClusteredAppend;
use crate::clustering::{estimate_read_bytes, select_stored_fields};
use crate::commit::CommitError;
use crate::error::{LayoutError, Result};
use crate::live_files::{estimate_row_group_bytes, read_row_count};
use crate::optimize::SortColumns;

/// The branch `main` of a table, as its catalog showed it at one time.
pub struct SourceTable {
    storage: Storage,
    state: TableState,
    arrow_schema: SchemaRef,
}

impl SourceTable {
    /// Loads the table `name` (`NAMESPACE.TABLE`). Fails if a column's type cannot be written.
    pub async fn open(catalog: &Catalog, name: &str) -> Result<Self> {
        let loaded = catalog
            .reload_table(name)
            .await
            .map_err(CommitError::from)?;
        let state =
            lakeseek_iceberg::parse_table_state(&loaded.metadata_location, &loaded.metadata, None)?;
        Ok(Self {
            storage: catalog.storage().clone(),
            arrow_schema: select_stored_fields(&state.schema).build_writer_schema()?,
            state,
        })
    }

    pub fn uuid(&self) -> &str {
        &self.state.table_uuid
    }

    pub fn arrow_schema(&self) -> SchemaRef {
        self.arrow_schema.clone()
    }
}

impl ClusteredAppend<'_> {
    /// Adds the live rows of `source`, with its deletes, column names and defaults applied.
    pub async fn add_table(&mut self, source: &SourceTable) -> Result<()> {
        self.converter
            .convert_batch(&RecordBatch::new_empty(source.arrow_schema()))?;
        let (reader, mut files) = (TableReader::new(source.storage.clone()), Vec::new());
        let add_file = |_: &str, file: LiveFile| files.push(file);
        lakeseek_source::visit_files(&reader, &source.state, BoundColumns::default(), add_file)
            .await?;
        let inputs = Vec::from_iter(&files);
        let columns = SortColumns::find(&source.state.schema, &self.options.writer).ok();
        let load = OverwriteCheck::load(
            reader.clone(),
            source.state.clone(),
            columns.map(|columns| (columns.key, columns.order_field_id)),
            self.options.index_records.clone(),
            &inputs,
        );
        let check = Box::pin(load).await;
        Box::pin(check.check_files(&inputs)).await?;
        self.table_inputs.push((check, files.clone()));
        for mut file in files {
            let row_count = read_row_count(&source.storage, &file).await?;
            file.scan.file.record_count = row_count;
            let live_row_count = row_count.saturating_sub(file.estimated_deleted_count);
            self.progress
                .planned_row_count
                .fetch_add(live_row_count, Ordering::Relaxed);
            let read_bytes =
                estimate_read_bytes(file.scan.file.size_bytes, estimate_row_group_bytes(&file));
            let (reader, schema) = (reader.clone(), source.state.schema.clone());
            let batches = async move {
                let field_ids = select_stored_fields(&schema).field_ids();
                let scan = reader.prepare_scan(&schema, &file.scan).await?;
                (reader.scan_file(&schema, &scan, &field_ids, FieldIds::Include)).await
            };
            let batches = batches.try_flatten_stream().map_err(LayoutError::from);
            self.add_source(batches, read_bytes);
        }
        Ok(())
    }
}
