//! Remembers the delete files that a batch cannot read, and indexes data files without them.

use std::collections::HashMap;
use std::sync::Arc;

use lakeseek_source::{DeleteFile, DeleteGroup, FileScan, FileTask, TableReader};
use lakeseek_types::FileId;
use parking_lot::Mutex;
use roaring::RoaringTreemap;

use crate::error::TaskError;
use crate::tasks::batch::TaskContext;
use crate::tasks::failure::TaskFailure;

#[derive(Default)]
pub(super) struct DeleteFailures {
    /// By the path of the delete file, which can apply to every task of the batch.
    errors: Mutex<HashMap<String, TaskError>>,
    /// The deletes on the key column that files were indexed without, each with an id above theirs.
    omitted_key_deletes: Mutex<HashMap<Arc<DeleteFile>, FileId>>,
}

impl DeleteFailures {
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
                self.errors
                    .lock()
                    .insert(scan.deletes[index].path.to_string(), error.clone());
            }
        })
    }

    fn find_error(&self, scan: &FileScan) -> Option<TaskError> {
        let errors = self.errors.lock();
        scan.deletes
            .iter()
            .find_map(|delete| errors.get(&*delete.path).cloned())
    }

    /// Removes the unreadable deletes from `scan`, as if they had been committed after the file was
    /// indexed. Returns the rows that the others and `groups` remove, and a failure if row deletes
    /// are missing.
    pub async fn load_readable_deletes(
        &self,
        reader: &TableReader,
        context: &TaskContext,
        file_id: FileId,
        scan: &mut FileScan,
        groups: &[Arc<DeleteGroup>],
    ) -> Result<(RoaringTreemap, Option<TaskFailure>), TaskError> {
        let search = reader.match_delete_groups(&context.schema, scan, groups);
        let (group_positions, mut row_error) = (Box::pin(search).await?, None);
        let positions = loop {
            let load = reader.load_deleted_positions(&context.schema, scan);
            match self.read_deletes(scan, load).await {
                Err(error) if find_failed_delete(scan, &error).is_some() => {}
                result => break result? | group_positions,
            }
            let errors = self.errors.lock();
            for file in scan
                .deletes
                .extract_if(.., |file| errors.contains_key(&*file.path))
            {
                if file.is_key_delete(context.definition.key) {
                    let mut omitted = self.omitted_key_deletes.lock();
                    let file_id_limit = omitted.entry(file).or_default();
                    *file_id_limit = (file_id + 1).max(*file_id_limit);
                } else {
                    row_error = Some(errors[&*file.path].clone());
                }
            }
        };
        let build_failure = |error| {
            let deletes = scan.clone().into();
            TaskFailure::from_error(FileTask::ResolveDeletes { file_id, deletes }, error)
        };
        Ok((positions, row_error.map(build_failure).transpose()?))
    }

    /// Returns a failure for each delete on the key column that `load_readable_deletes` has removed.
    pub fn take_key_failures(&self) -> Result<Vec<TaskFailure>, TaskError> {
        let errors = self.errors.lock();
        let build_failure = |(file, file_id_limit): (Arc<DeleteFile>, _)| {
            let error = errors[&*file.path].clone();
            TaskFailure::from_error(
                FileTask::LoadKeyDeletes {
                    file,
                    file_id_limit,
                },
                error,
            )
        };
        self.omitted_key_deletes
            .lock()
            .drain()
            .map(build_failure)
            .collect()
    }
}

fn find_failed_delete(scan: &FileScan, error: &TaskError) -> Option<usize> {
    let path = error.blocking_file.as_deref()?;
    scan.deletes.iter().position(|delete| *delete.path == *path)
}
