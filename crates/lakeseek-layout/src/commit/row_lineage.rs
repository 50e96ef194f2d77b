//! Assigns and inherits the first row ids of format version 3.

use std::sync::Arc;

use iceberg::spec::{
    DataFile, DataFileBuilder, ManifestContentType, ManifestEntryRef, ManifestFile,
};

use super::CommitError;
use super::row_counts::UNKNOWN_COUNT;

/// Gives row ids from `next_row_id` to the data manifests that have none, and returns their count.
pub(super) fn assign_first_row_ids(manifests: &mut [ManifestFile], next_row_id: u64) -> u64 {
    let mut row_count = 0_u64;
    for manifest in manifests {
        if manifest.content == ManifestContentType::Data && manifest.first_row_id.is_none() {
            manifest.first_row_id = Some(next_row_id.saturating_add(row_count));
            // The manifest list writer rejects missing counts.
            row_count = [manifest.added_rows_count, manifest.existing_rows_count]
                .into_iter()
                .flatten()
                .fold(row_count, u64::saturating_add);
        }
    }
    row_count
}

/// Fills in the first row id of each live data file, so that it survives a move to a new manifest.
pub(super) fn inherit_first_row_ids(
    manifest: &ManifestFile,
    entries: &mut [ManifestEntryRef],
) -> Result<(), CommitError> {
    let (ManifestContentType::Data, Some(mut next_row_id)) =
        (manifest.content, manifest.first_row_id)
    else {
        return Ok(());
    };
    for entry in entries {
        if entry.is_alive() && entry.data_file.first_row_id().is_none() {
            if entry.record_count() == UNKNOWN_COUNT {
                return Err(CommitError::UnsupportedManifest {
                    path: manifest.manifest_path.clone(),
                    reason: "its row ids depend on a record_count of -1".into(),
                });
            }
            let file = copy_to_builder(&entry.data_file)
                .partition_spec_id(manifest.partition_spec_id)
                .first_row_id(Some(next_row_id as i64))
                .build()
                .map_err(|error| CommitError::InvalidChange(error.to_string()))?;
            next_row_id = next_row_id.saturating_add(file.record_count());
            Arc::make_mut(entry).data_file = file;
        }
    }
    Ok(())
}

/// `DataFile` has no setters.
pub(super) fn copy_to_builder(file: &DataFile) -> DataFileBuilder {
    let mut builder = DataFileBuilder::default();
    builder
        .content(file.content_type())
        .file_path(file.file_path().to_owned())
        .file_format(file.file_format())
        .partition(file.partition().clone())
        .record_count(file.record_count())
        .file_size_in_bytes(file.file_size_in_bytes())
        .column_sizes(file.column_sizes().clone())
        .value_counts(file.value_counts().clone())
        .null_value_counts(file.null_value_counts().clone())
        .nan_value_counts(file.nan_value_counts().clone())
        .lower_bounds(file.lower_bounds().clone())
        .upper_bounds(file.upper_bounds().clone())
        .equality_ids(file.equality_ids())
        .first_row_id(file.first_row_id())
        .referenced_data_file(file.referenced_data_file())
        .content_offset(file.content_offset())
        .content_size_in_bytes(file.content_size_in_bytes())
        .key_metadata(file.key_metadata().map(<[u8]>::to_vec))
        .split_offsets(file.split_offsets().map(<[i64]>::to_vec));
    if let Some(sort_order_id) = file.sort_order_id() {
        builder.sort_order_id(sort_order_id);
    }
    builder
}
