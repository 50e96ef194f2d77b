//! The result of a task that a file of the table has made fail.

use std::sync::Arc;

use lakeseek_metadata::{MissingWork, v1};
use lakeseek_source::{FileExtent, FileTask};
use lakeseek_types::BodyError;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::TaskError;

/// A task that failed because of the file at `path`.
#[derive(Serialize, Deserialize)]
pub(crate) struct TaskFailure {
    pub task: FileTask,
    pub path: Arc<str>,
    pub message: String,
    pub may_be_transient: bool,
}

impl TaskFailure {
    /// Returns `error` unless a file of the table caused it. The leader needs no deletes of `task`.
    pub fn from_error(mut task: FileTask, error: TaskError) -> Result<Self, TaskError> {
        let Some(path) = error.blocking_file else {
            return Err(error);
        };
        for deletes in task.get_delete_lists_mut() {
            *deletes = Vec::new();
        }
        Ok(Self {
            task,
            path: path.into(),
            message: error.message,
            may_be_transient: error.may_be_transient,
        })
    }

    /// Returns the tasks whose data file was missing, from an object of format version 1.
    pub fn from_deferred_tasks<Frozen: Serialize + DeserializeOwned>(
        version: u8,
        body: &[u8],
    ) -> Result<Vec<Self>, BodyError> {
        #[derive(Default, Deserialize)]
        struct Stored {
            deferred_tasks: Vec<FileTask>,
        }
        let stored: Option<Stored> = v1::upgrade_body::<Frozen, _>(version, body).transpose()?;
        let convert = |task: FileTask| Self {
            path: task.path().clone(),
            message: format!("{} does not exist", task.path()),
            may_be_transient: true,
            task,
        };
        Ok(stored
            .unwrap_or_default()
            .deferred_tasks
            .into_iter()
            .map(convert)
            .collect())
    }

    pub fn describe_missing_work(&self, extent: FileExtent) -> MissingWork {
        match &self.task {
            &FileTask::IndexFile { file_id, .. } | &FileTask::ScanRemovedFile { file_id, .. } => {
                MissingWork::Rows { file_id, extent }
            }
            &FileTask::ResolveDeletes { file_id, .. } => MissingWork::RowDeletes { file_id },
            FileTask::LoadKeyDeletes {
                file,
                file_id_limit,
            } => MissingWork::KeyDeletes {
                file: file.clone(),
                file_id_limit: *file_id_limit,
                extent,
            },
        }
    }
}
