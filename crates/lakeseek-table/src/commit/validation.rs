//! Checks a change against the snapshot on which it is about to be committed.

use std::collections::HashSet;

use futures::TryStreamExt;
use iceberg::metadata_columns::RESERVED_FIELD_ID_DELETE_FILE_PATH;
use iceberg::spec::{
    DataContentType, DataFile, Datum, ManifestContentType, ManifestEntryRef, ManifestFile,
    TableMetadata,
};

use super::manifest_store::ManifestStore;
use super::{CommitError, FileContent, SnapshotChange};

/// A manifest entry with the id of its partition spec.
type SpecEntry = (i32, ManifestEntryRef);

/// Validates `change` against the parent snapshot's `manifests`, and returns the paths of the
/// manifests that list a removed file. An append reads no manifest.
pub(super) async fn validate_change(
    store: &ManifestStore,
    metadata: &TableMetadata,
    manifests: &[ManifestFile],
    change: &SnapshotChange,
) -> Result<HashSet<String>, CommitError> {
    check_no_rollback(metadata, change)?;
    let removed_paths: HashSet<&str> = change.removed_paths.iter().map(String::as_str).collect();
    let mut missing_paths = removed_paths.clone();
    missing_paths.extend(list_referenced_paths(change));
    let mut affected_manifests = HashSet::new();
    if missing_paths.is_empty() {
        return Ok(affected_manifests);
    }

    let mut removed_data = Vec::new();
    let mut unread_deletes = Vec::new();
    let mut reads = store.read_manifests(manifests.to_vec());
    while let Some((manifest, entries)) = reads.try_next().await? {
        for entry in entries.iter().filter(|entry| entry.is_alive()) {
            missing_paths.remove(entry.file_path());
            let is_data = manifest.content == ManifestContentType::Data;
            if removed_paths.contains(entry.file_path()) {
                affected_manifests.insert(manifest.manifest_path.clone());
                removed_data.extend(is_data.then(|| (manifest.partition_spec_id, entry.clone())));
            }
            if !is_data
                && change
                    .read_sequence_number
                    .is_some_and(|read| entry.sequence_number > Some(read))
            {
                unread_deletes.push((manifest.partition_spec_id, entry.clone()));
            }
        }
    }
    if let Some(path) = missing_paths.into_iter().next() {
        return Err(CommitError::FileNotLive(path.to_owned()));
    }
    check_unread_deletes(metadata, change, &unread_deletes, &removed_data)?;
    Ok(affected_manifests)
}

/// Fails if the snapshot that the writer read is no longer an ancestor of the current one, since
/// the writer may have applied deletes that were rolled back.
fn check_no_rollback(metadata: &TableMetadata, change: &SnapshotChange) -> Result<(), CommitError> {
    let Some(read_sequence_number) = change.read_sequence_number else {
        return Ok(());
    };
    let ancestors = std::iter::successors(metadata.current_snapshot(), |snapshot| {
        metadata.snapshot_by_id(snapshot.parent_snapshot_id()?)
    });
    let mut sequence_numbers = ancestors
        .take(metadata.snapshots().len())
        .map(|snapshot| snapshot.sequence_number());
    match sequence_numbers.find(|&number| number <= read_sequence_number) {
        Some(number) if number < read_sequence_number => Err(CommitError::RolledBack {
            read_sequence_number,
        }),
        _ => Ok(()),
    }
}

/// The data files to which the change's position deletes refer, except those that it adds.
fn list_referenced_paths(change: &SnapshotChange) -> HashSet<&str> {
    let mut paths = HashSet::new();
    for file in &change.added_files {
        if let FileContent::PositionDeletes { data_paths } = &file.content {
            paths.extend(data_paths.iter().map(String::as_str));
        }
    }
    for file in &change.added_files {
        paths.remove(file.path.as_str());
    }
    paths
}

/// Fails if a delete file that the writer did not read applies to a removed data file and may not
/// apply to the files that replace it.
fn check_unread_deletes(
    metadata: &TableMetadata,
    change: &SnapshotChange,
    unread_deletes: &[SpecEntry],
    removed_data: &[SpecEntry],
) -> Result<(), CommitError> {
    let added_spec_ids = change
        .added_files
        .iter()
        .map(|file| file.resolve_spec_id(metadata))
        .collect::<Result<HashSet<i32>, _>>()?;
    for (delete_spec_id, delete) in unread_deletes {
        let is_equality = delete.content_type() == DataContentType::EqualityDeletes;
        let is_global = is_equality
            && metadata
                .partition_spec_by_id(*delete_spec_id)
                .is_some_and(|spec| spec.is_unpartitioned());
        let covers_added_files = is_global
            || added_spec_ids
                .iter()
                .all(|spec_id| spec_id == delete_spec_id);
        if is_equality && change.is_rewrite && covers_added_files {
            continue;
        }
        let conflict = removed_data.iter().find(|(spec_id, data)| {
            let shares_partition = spec_id == delete_spec_id
                && data.data_file.partition() == delete.data_file.partition();
            is_global || (shares_partition && may_refer_to(&delete.data_file, data.file_path()))
        });
        if let Some((_, data)) = conflict {
            return Err(CommitError::ConcurrentDelete {
                data_path: data.file_path().to_owned(),
                delete_path: delete.file_path().to_owned(),
            });
        }
    }
    Ok(())
}

fn may_refer_to(delete_file: &DataFile, data_path: &str) -> bool {
    if let Some(referenced_path) = delete_file.referenced_data_file() {
        return referenced_path == data_path;
    }
    let data_path = Datum::string(data_path);
    let lower = delete_file
        .lower_bounds()
        .get(&RESERVED_FIELD_ID_DELETE_FILE_PATH);
    let upper = delete_file
        .upper_bounds()
        .get(&RESERVED_FIELD_ID_DELETE_FILE_PATH);
    lower.is_none_or(|lower| *lower <= data_path) && upper.is_none_or(|upper| *upper >= data_path)
}
