//! Remembers the delete files that a batch cannot read, and indexes data files without them.

use std::collections::HashMap;

use lakeseek_table::{FileScan, FileTask, TableReader};
use lakeseek_types::FileId;
use parking_lot::Mutex;
use roaring::RoaringTreemap;

use crate::batch::TaskContext;
use crate::error::TaskError;
use crate::failures::TaskFailure;

/// Each one repeats the matching of a data file's other deletes. With more, the data file fails.
pub(super) const MAX_OMITTED_DELETE_COUNT: usize = 16;

pub(super) struct DeleteFailures {
    /// By the path of the delete file, which can apply to every task of the batch.
    errors: Mutex<HashMap<String, TaskError>>,
    max_omitted_count: usize,
}

impl DeleteFailures {
    pub fn new(max_omitted_count: usize) -> Self {
        Self {
            errors: Mutex::default(),
            max_omitted_count,
        }
    }

    /// Runs `read` unless one of the deletes of `scan` has failed before, and records such a failure.
    pub async fn read_deletes<T>(
        &self,
        scan: &FileScan,
        read: impl Future<Output = Result<T, impl Into<TaskError>>>,
    ) -> Result<T, TaskError> {
        if let Some(error) = self.find_error(scan) {
            return Err(error);
        }
        read.await.map_err(Into::into).inspect_err(|error| {
            if let Some(index) = find_failed_delete(scan, error) {
                (self.errors.lock()).insert(scan.deletes[index].path.to_string(), error.clone());
            }
        })
    }

    fn find_error(&self, scan: &FileScan) -> Option<TaskError> {
        let errors = self.errors.lock();
        (scan.deletes.iter()).find_map(|delete| errors.get(&*delete.path).cloned())
    }

    /// Returns the rows that the readable deletes of `scan` remove, and a failure for each of up to
    /// `max_omitted_count` others, as if it had been committed after the file was indexed.
    pub async fn load_readable_deletes(
        &self,
        reader: &TableReader,
        context: &TaskContext,
        file_id: FileId,
        mut scan: FileScan,
    ) -> Result<(RoaringTreemap, Vec<TaskFailure>), TaskError> {
        let mut failures = Vec::new();
        loop {
            let load = reader.load_deleted_positions(&context.schema, &scan);
            let error = match self.read_deletes(&scan, load).await {
                Ok(positions) => return Ok((positions, failures)),
                Err(error) => error,
            };
            let file = match find_failed_delete(&scan, &error) {
                Some(index) if failures.len() < self.max_omitted_count => {
                    scan.deletes.remove(index)
                }
                _ => return Err(error),
            };
            let task = match file.equality_field_ids() == Some(&[context.definition.key_field_id]) {
                true => FileTask::LoadKeyDeletes {
                    file,
                    file_id_limit: file_id + 1,
                },
                false => FileTask::ResolveDeletes {
                    file_id,
                    deletes: scan.clone().into(),
                },
            };
            failures.push(TaskFailure::from_error(task, error)?);
        }
    }
}

fn find_failed_delete(scan: &FileScan, error: &TaskError) -> Option<usize> {
    let path = error.blocking_file.as_deref()?;
    scan.deletes.iter().position(|delete| *delete.path == *path)
}
