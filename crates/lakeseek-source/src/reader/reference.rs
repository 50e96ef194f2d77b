//! Scans data files with the `parquet` crate's own reader, as a reference for the lookup decoder.

use std::ops::{ControlFlow, Range};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use lakeseek_runtime::MemoryBudget;
use lakeseek_types::{Key, KeySpec};
use parquet::arrow::arrow_reader::RowSelection;
use roaring::RoaringTreemap;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::TableReader;
use super::reference_file::ReferenceFile;
use crate::{FileScan, TableError, TableSchema};

impl TableReader {
    /// Returns a reader whose reference scans reserve the memory of each row group from `budget`.
    pub fn with_reference_budget(self, budget: MemoryBudget) -> Self {
        Self {
            reference_budget: Some(budget),
            ..self
        }
    }

    /// Streams the live rows of one file whose non-null key satisfies `is_selected`.
    pub async fn scan_with_reference_reader(
        &self,
        schema: &TableSchema,
        scan: &FileScan,
        field_ids: &[i32],
        key: KeySpec,
        is_selected: impl Fn(&Key) -> bool + Send + Sync + 'static,
    ) -> Result<BoxStream<'static, Result<RecordBatch, TableError>>, TableError> {
        let filter = Some((key, is_selected));
        self.scan_reference_rows(schema, scan, field_ids, filter)
            .await
    }

    /// Streams all live rows of one file.
    pub async fn scan_all_with_reference_reader(
        &self,
        schema: &TableSchema,
        scan: &FileScan,
        field_ids: &[i32],
    ) -> Result<BoxStream<'static, Result<RecordBatch, TableError>>, TableError> {
        let filter = None::<(KeySpec, fn(&Key) -> bool)>;
        self.scan_reference_rows(schema, scan, field_ids, filter)
            .await
    }

    async fn scan_reference_rows(
        &self,
        schema: &TableSchema,
        scan: &FileScan,
        field_ids: &[i32],
        key_filter: Option<(KeySpec, impl Fn(&Key) -> bool + Send + Sync + 'static)>,
    ) -> Result<BoxStream<'static, Result<RecordBatch, TableError>>, TableError> {
        let deleted = self.load_deleted_positions(schema, scan).await?;
        let partition = scan.file.partition_values.clone();
        let (schema, field_ids, budget) = (
            schema.clone(),
            field_ids.to_vec(),
            self.reference_budget.clone(),
        );
        Ok(
            self.run_on_thread(&scan.file.path, move |file, send_batch| {
                let plan = file.plan_columns(&schema, &field_ids, &partition)?;
                let key_filter = match key_filter {
                    Some((key, is_selected)) => Some((
                        file.plan_columns(&schema, key.field_ids(), &partition)?,
                        is_selected,
                    )),
                    None => None,
                };
                let groups = file.list_row_groups();
                file.plan_reads(&groups, &plan.mask);
                for group in &groups {
                    let _memory = budget
                        .as_ref()
                        .map(|budget| file.reserve_memory(budget, group, &plan.mask));
                    let mut rows = select_live_rows(&deleted, &group.positions);
                    if let Some((key_plan, is_selected)) = &key_filter {
                        let mut matches = Vec::new();
                        file.visit_keys(group, key_plan, Some(rows.clone()), |key| {
                            matches.push(key.is_some_and(|key| is_selected(&key)));
                        })?;
                        rows = rows.and_then(&RowSelection::from_filters(&[matches.into()]));
                    }
                    let send_batch = |batch| Ok(send_batch(batch));
                    if file
                        .visit_batches(group, &plan, Some(rows), send_batch)?
                        .is_break()
                    {
                        break;
                    }
                }
                Ok(())
            }),
        )
    }

    /// Streams what `read_file` passes to its callback, which breaks once the stream is
    /// dropped. A pool's thread could deadlock, because reads of local files need another.
    pub fn run_on_thread<T: Send + 'static>(
        &self,
        path: &Arc<str>,
        read_file: impl FnOnce(&ReferenceFile, &dyn Fn(T) -> ControlFlow<()>) -> Result<(), TableError>
        + Send
        + 'static,
    ) -> BoxStream<'static, Result<T, TableError>> {
        let (runtime, storage, path) = (Handle::current(), self.storage.clone(), path.clone());
        let (sender, mut receiver) = mpsc::channel(1);
        std::thread::spawn(move || {
            let result = catch_unwind(AssertUnwindSafe(|| {
                let file = ReferenceFile::open(runtime, storage, path.clone())?;
                read_file(&file, &|item| match sender.blocking_send(Ok(item)) {
                    Ok(()) => ControlFlow::Continue(()),
                    Err(_) => ControlFlow::Break(()),
                })
            }));
            // Without an error, the stream would end as if the file had no more rows.
            if let Err(error) =
                result.unwrap_or_else(|_| Err(TableError::corrupt(&path, "its reader panicked")))
            {
                let _ = sender.blocking_send(Err(error));
            }
        });
        stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()
    }
}

fn select_live_rows(deleted: &RoaringTreemap, positions: &Range<u64>) -> RowSelection {
    let row_count = (positions.end - positions.start) as usize;
    let mut deleted_positions = deleted.iter();
    deleted_positions.advance_to(positions.start);
    let ends = deleted_positions
        .take_while(|position| *position < positions.end)
        .map(|position| (position - positions.start) as usize)
        .chain([row_count]);
    let ranges = ends.scan(0, |start, end| Some(std::mem::replace(start, end + 1)..end));
    RowSelection::from_consecutive_ranges(ranges, row_count)
}
