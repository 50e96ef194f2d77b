//! Removes table states in which other engines disagree about deleted rows.
//!
//! DuckDB 1.5.5 records its deletes by position under a wrong partition while a snapshot lists
//! manifests of several specs, even empty ones. Engines that match deletes by partition, such as
//! PyIceberg, ignore those deletes, and their next copy-on-write delete restores the rows.

use lakeseek_source::{DeleteFile, ListedScan};

use crate::commit::{SnapshotChange, TableWriter};
use crate::error::Result;
use crate::job::{Job, build_summary_properties};

/// Returns the deletes by position whose recorded partition is not that of their data file. The
/// optimizer repairs them by rewriting the data file without the deleted rows.
pub fn find_mispartitioned_deletes(scan: &ListedScan) -> impl Iterator<Item = &DeleteFile> {
    scan.ungrouped_deletes
        .iter()
        .map(|delete| &**delete)
        .filter(|delete| {
            delete.equality_field_ids().is_none()
                && delete.partition_values != scan.file.partition_values
        })
}

/// Commits a snapshot without the manifests of earlier specs that list only removed files.
///
/// The snapshot that removes the files must list them: other writers detect conflicts, and snapshot
/// expiry finds files, by those entries.
pub(super) async fn drop_empty_manifests(table: &mut TableWriter, job: &Job) -> Result<()> {
    if table.has_empty_manifest_of_earlier_spec().await? {
        let change = SnapshotChange {
            is_rewrite: true,
            summary_properties: build_summary_properties(),
            ..SnapshotChange::default()
        };
        job.commit(table, &change).await?;
    }
    Ok(())
}
