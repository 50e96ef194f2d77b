//! Writes the manifests and the manifest list of a new snapshot.
//!
//! Small manifests are merged in size tiers. An entry is therefore rewritten at most four times
//! by appends, and the manifest list grows by at most one manifest per 2,048 files.

use std::collections::HashMap;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use iceberg::spec::{
    DataContentType, FormatVersion, ManifestContentType, ManifestEntry, ManifestEntryRef,
    ManifestFile, ManifestStatus, PartitionSpec, Snapshot, SnapshotRef, SnapshotSummaryCollector,
    Summary, TableMetadata,
};

use super::manifest_store::{ManifestKind, ManifestStore};
use super::row_lineage::assign_first_row_ids;
use super::validation::{Removals, validate_change};
use super::{CommitError, CommitGuard, SnapshotChange, TableWriter};

/// How many manifests of one size tier are merged into one.
const MERGE_FAN_IN: u32 = 8;
/// Manifests with this many live entries are not merged.
const FULL_MANIFEST_ENTRIES: u32 = 2048;
/// Bounds the cost of removing one file, which rewrites its manifest.
const MAX_MANIFEST_ENTRIES: usize = 4096;

/// The keys of each running total in a snapshot summary, of its increase and of its decrease.
const SUMMARY_TOTALS: [[&str; 3]; 6] = [
    ["total-data-files", "added-data-files", "deleted-data-files"],
    [
        "total-delete-files",
        "added-delete-files",
        "removed-delete-files",
    ],
    ["total-records", "added-records", "deleted-records"],
    ["total-files-size", "added-files-size", "removed-files-size"],
    [
        "total-position-deletes",
        "added-position-deletes",
        "removed-position-deletes",
    ],
    [
        "total-equality-deletes",
        "added-equality-deletes",
        "removed-equality-deletes",
    ],
];

type EntriesByKind = HashMap<ManifestKind, Vec<ManifestEntryRef>>;

/// A snapshot whose files are in storage, but which the catalog does not reference yet.
pub(super) struct StagedSnapshot {
    pub snapshot: Snapshot,
    pub written_paths: Vec<String>,
}

impl TableWriter {
    /// Stages `change` as a child of the branch's head.
    pub(super) async fn stage_snapshot(
        &self,
        change: &SnapshotChange,
        snapshot_id: i64,
        guard: Option<&dyn CommitGuard>,
    ) -> Result<StagedSnapshot, CommitError> {
        let (store, metadata) = (&self.manifests, &self.metadata);
        let parent = self.get_branch_head(&self.branch);
        let parent_id = parent.map(|parent| parent.snapshot_id());
        let (mut manifests, entries) = self.plan_manifests(parent, change, snapshot_id).await?;
        let chunks: Vec<(ManifestKind, &[ManifestEntryRef])> = entries
            .iter()
            .flat_map(|(&kind, entries)| {
                entries
                    .chunks(MAX_MANIFEST_ENTRIES)
                    .map(move |chunk| (kind, chunk))
            })
            .collect();

        // Some servers accept only these conventional names.
        let (directory, attempt_id) = (metadata.metadata_location()?, uuid::Uuid::new_v4());
        let list_path = format!("{directory}/snap-{snapshot_id}-0-{attempt_id}.avro");
        let mut written_paths: Vec<String> = (0..chunks.len())
            .map(|index| format!("{directory}/{attempt_id}-m{index}.avro"))
            .collect();
        written_paths.push(list_path.clone());
        if let Some(guard) = guard {
            guard
                .authorize_attempt(parent_id, &written_paths)
                .await
                .map_err(CommitError::Guard)?;
        }

        let mut writes = Vec::new();
        for ((kind, chunk), path) in chunks.into_iter().zip(&written_paths) {
            writes.push(store.write_manifest(metadata, snapshot_id, path.clone(), kind, chunk));
        }
        manifests.extend(try_join_all(writes).await?);
        // DuckDB aborts if a manifest whose spec has a void field follows one of the earlier spec.
        manifests.sort_by_key(|manifest| std::cmp::Reverse(manifest.partition_spec_id));
        // The snapshot log must stay sorted even if the previous writer's clock was ahead.
        let timestamp_ms = chrono::Utc::now()
            .timestamp_millis()
            .max(metadata.last_updated_ms());
        let builder = Snapshot::builder()
            .with_snapshot_id(snapshot_id)
            .with_parent_snapshot_id(parent_id)
            .with_sequence_number(metadata.next_sequence_number())
            .with_timestamp_ms(timestamp_ms)
            .with_manifest_list(list_path)
            .with_summary(summarize_change(metadata, parent, change, &entries))
            .with_schema_id(metadata.current_schema_id());
        let snapshot = if metadata.format_version() >= FormatVersion::V3 {
            let row_count = assign_first_row_ids(&mut manifests, metadata.next_row_id());
            builder
                .with_row_range(metadata.next_row_id(), row_count)
                .build()
        } else {
            builder.build()
        };
        store
            .write_list(metadata.format_version(), &snapshot, manifests)
            .await?;
        Ok(StagedSnapshot {
            snapshot,
            written_paths,
        })
    }

    /// Validates `change`, and returns the manifests to keep and the entries to write.
    async fn plan_manifests(
        &self,
        parent: Option<&SnapshotRef>,
        change: &SnapshotChange,
        snapshot_id: i64,
    ) -> Result<(Vec<ManifestFile>, EntriesByKind), CommitError> {
        let (store, metadata) = (&self.manifests, &self.metadata);
        let parent_manifests = match parent {
            Some(parent) => store.read_list(parent).await?,
            None => Arc::default(),
        };
        let removals = Removals::from_change(change);
        let mut rewritten_paths = validate_change(
            store,
            metadata,
            parent,
            &parent_manifests,
            change,
            &removals,
        )
        .await?;
        rewritten_paths.extend(select_manifests_to_merge(&parent_manifests));
        let (rewritten, kept): (Vec<_>, Vec<_>) = parent_manifests
            .iter()
            .filter(|manifest| count_live_entries(manifest) != Some(0))
            .cloned()
            // Counts are optional in version 1, but a list of a later version must have them.
            .partition(|manifest| {
                rewritten_paths.contains(&manifest.manifest_path)
                    || count_live_entries(manifest).is_none()
                    || manifest.added_rows_count.is_none()
            });
        let mut entries = carry_over_entries(store, rewritten, &removals, snapshot_id).await?;
        add_new_entries(&mut entries, metadata, change, snapshot_id)?;
        Ok((kept, entries))
    }
}

/// Returns `None` for a manifest whose counts are unknown.
fn count_live_entries(manifest: &ManifestFile) -> Option<u32> {
    manifest
        .added_files_count?
        .checked_add(manifest.existing_files_count?)
}

fn select_manifests_to_merge(manifests: &[ManifestFile]) -> Vec<String> {
    let mut tiers: HashMap<(ManifestKind, u32), Vec<String>> = HashMap::new();
    for manifest in manifests {
        if let Some(entry_count @ 1..FULL_MANIFEST_ENTRIES) = count_live_entries(manifest) {
            let tier = (manifest.into(), entry_count.ilog(MERGE_FAN_IN));
            tiers
                .entry(tier)
                .or_default()
                .push(manifest.manifest_path.clone());
        }
    }
    tiers
        .into_values()
        .filter(|paths| paths.len() >= MERGE_FAN_IN as usize)
        .flatten()
        .collect()
}

/// Returns the live entries of `manifests`, each marked as existing or as deleted.
async fn carry_over_entries(
    store: &ManifestStore,
    manifests: Vec<ManifestFile>,
    removals: &Removals<'_>,
    snapshot_id: i64,
) -> Result<EntriesByKind, CommitError> {
    let mut entries_by_kind = EntriesByKind::new();
    let mut reads = store.read_manifests(manifests);
    while let Some((manifest, entries)) = reads.try_next().await? {
        let output = entries_by_kind.entry((&manifest).into()).or_default();
        for mut entry in entries.iter().filter(|entry| entry.is_alive()).cloned() {
            if removals.contains(&entry.data_file) {
                let entry = Arc::make_mut(&mut entry);
                entry.status = ManifestStatus::Deleted;
                entry.snapshot_id = Some(snapshot_id);
            } else if entry.status == ManifestStatus::Added {
                Arc::make_mut(&mut entry).status = ManifestStatus::Existing;
            }
            output.push(entry);
        }
    }
    Ok(entries_by_kind)
}

fn add_new_entries(
    entries: &mut EntriesByKind,
    metadata: &TableMetadata,
    change: &SnapshotChange,
    snapshot_id: i64,
) -> Result<(), CommitError> {
    let file_sequence_number = Some(metadata.next_sequence_number());
    let rewrite_sequence_number = change.read_sequence_number.filter(|_| change.is_rewrite);
    for file in &change.added_files {
        let data_file = file.to_data_file(metadata)?;
        let (content, sequence_number) = match data_file.content_type() {
            DataContentType::Data => (
                ManifestContentType::Data,
                rewrite_sequence_number.or(file_sequence_number),
            ),
            _ => (ManifestContentType::Deletes, file_sequence_number),
        };
        let kind = ManifestKind {
            content,
            spec_id: file.resolve_spec_id(metadata)?,
        };
        entries
            .entry(kind)
            .or_default()
            .push(Arc::new(ManifestEntry {
                status: ManifestStatus::Added,
                snapshot_id: Some(snapshot_id),
                sequence_number,
                file_sequence_number,
                data_file,
            }));
    }
    Ok(())
}

fn summarize_change(
    metadata: &TableMetadata,
    parent: Option<&SnapshotRef>,
    change: &SnapshotChange,
    entries: &EntriesByKind,
) -> Summary {
    let mut collector = SnapshotSummaryCollector::default();
    // With the real spec, the collector formats partition values, and panics on some timestamps.
    let (schema, spec) = (
        metadata.current_schema(),
        Arc::new(PartitionSpec::unpartition_spec()),
    );
    for entry in entries.values().flatten() {
        match entry.status {
            ManifestStatus::Added => {
                collector.add_file(&entry.data_file, schema.clone(), spec.clone())
            }
            ManifestStatus::Deleted => {
                collector.remove_file(&entry.data_file, schema.clone(), spec.clone())
            }
            ManifestStatus::Existing => {}
        }
    }
    let mut properties = change.summary_properties.clone();
    properties.extend(collector.build());
    properties.remove("changed-partition-count");
    let get_count =
        |properties: &HashMap<String, String>, key: &str| properties.get(key)?.parse::<u64>().ok();
    for [total_key, added_key, removed_key] in SUMMARY_TOTALS {
        let previous_total = match parent {
            Some(parent) => get_count(&parent.summary().additional_properties, total_key),
            None => Some(0),
        };
        let [added, removed] =
            [added_key, removed_key].map(|key| get_count(&properties, key).unwrap_or(0));
        if let Some(total) =
            previous_total.and_then(|total| total.checked_add(added)?.checked_sub(removed))
        {
            properties.insert(total_key.to_owned(), total.to_string());
        }
    }
    Summary {
        operation: change.classify_operation(),
        additional_properties: properties,
    }
}
