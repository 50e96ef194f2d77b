//! Inspects the files of an index in parts, for the leader's steps.

use std::collections::{BTreeMap, HashMap};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use lakeseek_metadata::{CoveringUsage, IndexDefinition, VersionLog};
use lakeseek_replica::visit_file_records;
use lakeseek_source::{
    FileTracker, InspectedFile, Inspection, InspectionCause, TableReader, TableSchema, TableState,
};
use lakeseek_storage::Storage;
use lakeseek_types::{FileId, Version};

use crate::error::{Result, TaskError};

/// Bounds the manifest entries in memory, of about 400 bytes each.
pub(crate) const MAX_INSPECTED_FILE_COUNT: usize = 50_000;

pub(crate) struct FileInspector<'a> {
    pub tracker: &'a FileTracker,
    pub reader: &'a TableReader,
    pub table: &'a TableState,
    pub inspection: Inspection<'a>,
    /// Its file records have the schemas of the files that were archived after they were indexed.
    pub stored_version: Option<(&'a Storage, &'a Arc<VersionLog>, Version)>,
}

impl FileInspector<'_> {
    /// Inspects up to `max_count` files, and removes their ids from the start of `range`.
    pub async fn inspect_next_files(
        &self,
        range: &mut Range<FileId>,
        max_count: usize,
    ) -> Result<Vec<InspectedFile>> {
        let (file_ids, end) = list_first_ids(self.tracker, range, max_count);
        range.start = end;
        self.inspect_files(&file_ids).await
    }

    /// `file_ids` ascend.
    pub async fn inspect_files(&self, file_ids: &[FileId]) -> Result<Vec<InspectedFile>> {
        let Self {
            tracker,
            reader,
            table,
            inspection,
            ..
        } = self;
        let mut schemas = HashMap::new();
        let mut files =
            Box::pin(tracker.inspect_files(reader, table, inspection, file_ids, &schemas)).await?;
        let unreadable = files.iter_mut().filter(|file| file.read_error.is_some());
        let mut unreadable = BTreeMap::from_iter(unreadable.map(|file| (file.file_id, file)));
        if let Some((storage, log, version)) =
            self.stored_version.filter(|_| !unreadable.is_empty())
        {
            let state = log.load(version).await?;
            let visit = visit_file_records(storage, log, &state, |record| {
                if unreadable.contains_key(&record.file_id) {
                    schemas.insert(record.path.clone(), record.physical_schema.to_vec());
                }
                match schemas.len() == unreadable.len() {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            });
            visit.await.map_err(TaskError::transient)?;
            let file_ids = Vec::from_iter(unreadable.keys().copied());
            for file in
                Box::pin(tracker.inspect_files(reader, table, inspection, &file_ids, &schemas))
                    .await?
            {
                if let Some(earlier) = unreadable.remove(&file.file_id) {
                    *earlier = file;
                }
            }
        }
        Ok(files)
    }
}

/// Describes the records that an index with `definition` and `covering` holds under `schema`.
pub(crate) fn build_inspection<'a>(
    cause: InspectionCause<'a>,
    definition: &'a IndexDefinition,
    covering: &CoveringUsage,
    schema: &TableSchema,
) -> Inspection<'a> {
    let mut stored_field_ids = definition.list_field_ids();
    stored_field_ids.extend(definition.iter_included_ids());
    if covering.sum_bytes() > 0 {
        stored_field_ids = schema.field_ids();
    }
    Inspection {
        cause,
        key: definition.key,
        order_field_id: definition.order_field_id,
        stored_field_ids,
    }
}

/// Returns the first tracked ids of `range`, ascending, and the end of the part that they fill.
pub(crate) fn list_first_ids(
    tracker: &FileTracker,
    range: &Range<FileId>,
    max_count: usize,
) -> (Vec<FileId>, FileId) {
    let mut file_ids = tracker.list_file_ids(range, max_count + 1);
    let end = file_ids.get(max_count).copied().unwrap_or(range.end);
    file_ids.truncate(max_count);
    (file_ids, end)
}
