//! Finds the rows of a new file that its step withholds.

use futures::TryStreamExt;
use lakeseek_source::{DataFile, FieldIds, FileExtent, FileScan, TableReader};
use lakeseek_types::{Key, KeyColumns, KeySpec};
use roaring::RoaringTreemap;

use crate::error::TaskError;
use crate::tasks::batch::TaskContext;

pub(super) fn is_withheld(extents: &[FileExtent], spec: KeySpec, key: &Key) -> bool {
    extents
        .iter()
        .any(|extent| extent.may_contain_key(spec, key))
}

/// Returns the positions of the keys that one of `extents` may contain.
pub(super) async fn find_withheld_rows(
    reader: &TableReader,
    context: &TaskContext,
    file: &DataFile,
    extents: &[FileExtent],
) -> Result<RoaringTreemap, TaskError> {
    let scan = FileScan {
        file: file.clone(),
        deletes: Vec::new(),
    };
    let spec = context.definition.key;
    let mut batches = reader
        .scan_file(&context.schema, &scan, spec.field_ids(), FieldIds::Omit)
        .await?;
    let (mut positions, mut first_position) = (RoaringTreemap::new(), 0);
    while let Some(batch) = batches.try_next().await? {
        let keys = KeyColumns::new(batch.columns())
            .map_err(|error| TaskError::in_file(&file.path, anyhow::Error::from(error)))?;
        let rows = (0..batch.num_rows()).filter(|row| {
            keys.get(*row)
                .is_some_and(|key| is_withheld(extents, spec, &key))
        });
        positions.extend(rows.map(|row| first_position + row as u64));
        first_position += batch.num_rows() as u64;
    }
    Ok(positions)
}
