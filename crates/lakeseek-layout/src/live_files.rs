//! The sizes of a table's data files that their manifest entries may omit.

use lakeseek_parquet::{FileScanner, StorageSource};
use lakeseek_source::LiveFile;
use lakeseek_storage::Storage;

use crate::clustering::parse_run_id;
use crate::error::Result;

/// Reads the footer only if the manifest does not record the count. It includes deleted rows.
pub(crate) async fn read_row_count(storage: &Storage, file: &LiveFile) -> Result<u64> {
    match (file.scan.file.record_count, file.first_row_id) {
        (0, None) => {
            let source = StorageSource::new(storage, &file.scan.file.path);
            Ok(Box::pin(FileScanner::open(source, None)).await?.row_count())
        }
        (record_count, _) => Ok(record_count),
    }
}

/// A clustered file has small row groups. Another one without split offsets may have only one.
pub(crate) fn estimate_row_group_bytes(file: &LiveFile) -> u64 {
    match parse_run_id(&file.scan.file.path) {
        Some(_) => 0,
        None => file.scan.file.size_bytes / u64::from(file.row_group_count.max(1)),
    }
}
