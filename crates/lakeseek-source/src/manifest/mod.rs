//! A manifest is an immutable list of files that the snapshots of a table share. So a comparison
//! of two snapshots reads only the manifests that differ.
//!
//! Iceberg stores its manifests. A format with a log of commits derives them.

mod bounds;
mod partition_type;

use std::any::Any;
use std::sync::Arc;

pub use bounds::{FileBounds, decode_value};
use lakeseek_storage::Storage;
pub use partition_type::find_partition_type;

use crate::{DataFile, DeleteFile, DeleteKind, TableError};

/// How many manifests, and how many files of each, a check of permissions tries.
pub const MAX_CHECKED_FILE_COUNT: usize = 4;

/// One manifest of a snapshot. A derived one needs only `id`, `holds_deletes` and `content`.
#[derive(Clone, Debug, Default)]
pub struct ManifestFile {
    /// Unique within a snapshot. Equal ids imply equal entries.
    pub id: u128,
    pub path: String,
    pub size_bytes: i64,
    pub holds_deletes: bool,
    /// Absent for inline manifests, whose Avro header has it.
    pub spec_id: Option<i64>,
    pub sequence_number: i64,
    pub added_snapshot_id: Option<i64>,
    pub added_file_count: Option<i64>,
    pub existing_file_count: Option<i64>,
    pub deleted_file_count: Option<i64>,
    pub first_row_id: Option<i64>,
    /// Whether a read of the manifest also returns the entries that record a removal.
    pub includes_removed_entries: bool,
    /// What the format needs to read a derived manifest, which has no file.
    pub content: Option<Arc<dyn Any + Send + Sync>>,
}

impl ManifestFile {
    /// Panics unless the format that has listed this manifest gave it a `T`.
    pub fn get_content<T: Any>(&self) -> &T {
        let content = self.content.as_ref().and_then(|it| it.downcast_ref());
        content.expect("a format reads only the manifests that it has listed")
    }

    /// Returns a lower bound, because format version 1 can omit either count.
    pub fn count_live_entries(&self) -> i64 {
        self.added_file_count
            .unwrap_or(0)
            .saturating_add(self.existing_file_count.unwrap_or(0))
    }
}

/// A live data or delete file.
#[derive(Debug)]
pub struct ManifestEntry {
    pub file: DataFile,
    /// The snapshot that added the file.
    pub snapshot_id: Option<i64>,
    /// The sequence number of that snapshot. Older writers omit it.
    pub file_sequence_number: Option<i64>,
    pub bounds: FileBounds,
    pub is_unpartitioned: bool,
    /// `None` for a data file.
    pub delete_kind: Option<DeleteKind>,
    /// The `referenced_data_file` of a position delete file or deletion vector. Equal bounds of
    /// `file_path` are no substitute, because they can describe just one row group.
    pub referenced_path: Option<String>,
    pub first_row_id: Option<i64>,
    /// The number of split offsets.
    pub row_group_count: u32,
    /// See `ManifestFile::includes_removed_entries`.
    pub is_removed: bool,
    /// When the file was written, by its writer's clock. Only Delta Lake records it.
    pub recorded_time_ms: Option<i64>,
}

impl ManifestEntry {
    /// Describes a live data file of which nothing else is recorded.
    pub fn new(file: DataFile) -> Self {
        Self {
            file,
            snapshot_id: None,
            file_sequence_number: None,
            bounds: FileBounds::default(),
            is_unpartitioned: false,
            delete_kind: None,
            referenced_path: None,
            first_row_id: None,
            row_group_count: 0,
            is_removed: false,
            recorded_time_ms: None,
        }
    }

    /// Returns `None` for a data file.
    pub fn to_delete_file(&self) -> Option<DeleteFile> {
        let kind = self.delete_kind.clone()?;
        Some(DeleteFile {
            path: self.file.path.clone(),
            record_count: self.file.record_count,
            sequence_number: self.file.sequence_number,
            partition_values: self.file.partition_values.clone(),
            is_global: self.is_unpartitioned && matches!(kind, DeleteKind::Equality { .. }),
            kind,
        })
    }
}

/// Reads one byte of the first `paths`, and returns whether one of them proves access. The first
/// unreadable file's error goes to `first_error`, so that a few of them do not fail a check.
pub async fn probe_file_access(
    storage: &Storage,
    paths: Vec<Arc<str>>,
    first_error: &mut Option<TableError>,
) -> Result<bool, TableError> {
    for path in paths.into_iter().take(MAX_CHECKED_FILE_COUNT) {
        let error = match storage.get_range(&path, 0..1).await {
            Err(error) if !error.is_archived() => TableError::storage(&path, error),
            // The store reveals an object's storage class only to those who may read it.
            _ => return Ok(true),
        };
        if error.get_unreadable_file().is_none() {
            return Err(error);
        }
        first_error.get_or_insert(error);
    }
    Ok(false)
}
