//! Finds the data files that a snapshot adds and removes, and the indexed ones whose deletes change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use lakeseek_types::FileId;

use super::delete_index::DeleteIndex;
use super::diff::{DiffContext, Retries};
use super::state::{DataManifest, FileIdentity, TrackedFile, TrackedManifest};
use super::unmatched::UnmatchedFiles;
use crate::TableError;
use crate::manifest::{ManifestEntry, ManifestFile};

/// The deletes whose addition or removal requires work on indexed files.
pub(super) struct ChangedDeletes<'a> {
    pub added: DeleteIndex<'a>,
    pub removed: DeleteIndex<'a>,
}

impl ChangedDeletes<'_> {
    fn affect_entry(&self, entry: &ManifestEntry) -> bool {
        self.removed.has_deletes(&entry.file) || self.added.has_deletes(&entry.file)
    }
}

/// An indexed file that stays in the table while its deletes change, or whose task is retried.
pub(super) struct AffectedFile {
    pub manifest_id: u128,
    pub tracked: TrackedFile,
    pub entry: ManifestEntry,
}

pub(super) struct DataDiff {
    pub new_manifests: BTreeMap<u128, Arc<DataManifest>>,
    /// Has the ids of `added_file_ids`, in order.
    pub added: Vec<ManifestEntry>,
    pub added_file_ids: Range<FileId>,
    pub removed_file_ids: Vec<FileId>,
    pub affected: Vec<AffectedFile>,
    /// Whether every manifest of the snapshot is tracked afterwards.
    pub is_complete: bool,
}

impl DataDiff {
    pub async fn compute(
        context: &DiffContext<'_>,
        deletes: &ChangedDeletes<'_>,
    ) -> Result<Self, TableError> {
        let mut unseen = Vec::new();
        let mut affected = Vec::new();
        for manifest in context
            .manifests
            .iter()
            .filter(|manifest| !manifest.holds_deletes)
        {
            match context
                .find_tracked_manifest(manifest.id)
                .and_then(TrackedManifest::as_data)
            {
                None => unseen.push(manifest.clone()),
                Some(tracked)
                    if deletes.added.may_apply_to(tracked)
                        || deletes.removed.may_apply_to(tracked)
                        || context.retries.has_file_in(tracked) =>
                {
                    affected.push(manifest.clone())
                }
                Some(_) => {}
            }
        }
        let next_file_id = context.options.next_file_id;
        let mut diff = Self {
            new_manifests: BTreeMap::new(),
            added: Vec::new(),
            added_file_ids: next_file_id..next_file_id,
            removed_file_ids: Vec::new(),
            affected: Vec::new(),
            is_complete: false,
        };
        diff.read_unseen_manifests(context, deletes, unseen).await?;
        diff.read_affected_manifests(context, deletes, affected)
            .await?;
        Ok(diff)
    }

    async fn read_unseen_manifests(
        &mut self,
        context: &DiffContext<'_>,
        deletes: &ChangedDeletes<'_>,
        mut manifests: Vec<ManifestFile>,
    ) -> Result<(), TableError> {
        let removed_ids = context.removed_manifest_ids.iter();
        let mut unmatched = UnmatchedFiles::new(
            removed_ids.filter_map(|id| context.tracker.get_data_manifest(*id)),
        );
        // Manifests that may carry indexed files come first and are read even past the limit.
        // Leaving such a file for a later diff would be correct, but would index it again.
        let is_only_additions = |manifest: &ManifestFile| manifest.existing_file_count == Some(0);
        manifests.sort_by_key(is_only_additions);
        let manifest_count = manifests.len();
        let mut loaded = context.state.stream_manifests(
            &context.reader.storage,
            manifests,
            context.list_bounded_field_ids(),
        );
        while let Some((manifest, entries)) = loaded.try_next().await? {
            let identities: Vec<_> = entries.iter().map(FileIdentity::from_entry).collect();
            let files: Vec<_> = identities
                .iter()
                .map(|identity| unmatched.take_file(*identity))
                .collect();
            let is_past_limit = self.added.len() >= context.options.max_new_file_count.max(1);
            if !is_past_limit || entries.is_empty() || files.iter().any(Option::is_some) {
                self.track_manifest(
                    manifest.id,
                    entries,
                    identities.into_iter().zip(files),
                    deletes,
                    context.retries,
                );
            } else if unmatched.is_empty() || is_only_additions(&manifest) {
                break;
            }
        }
        self.is_complete = self.new_manifests.len() == manifest_count;
        self.removed_file_ids = unmatched.into_file_ids();
        Ok(())
    }

    /// `matches` has each entry's identity, with its tracked file if it is already indexed.
    fn track_manifest(
        &mut self,
        manifest_id: u128,
        entries: Vec<ManifestEntry>,
        matches: impl Iterator<Item = (FileIdentity, Option<TrackedFile>)>,
        deletes: &ChangedDeletes<'_>,
        retries: &Retries,
    ) {
        let (files, is_new): (Vec<_>, Vec<_>) = matches
            .map(|(identity, tracked)| {
                let allocate_file = || TrackedFile::new(identity, self.allocate_file_id());
                (tracked.unwrap_or_else(allocate_file), tracked.is_none())
            })
            .unzip();
        self.new_manifests.insert(
            manifest_id,
            DataManifest::new(&entries, files.clone()).into(),
        );
        for ((entry, tracked), is_new) in entries.into_iter().zip(files).zip(is_new) {
            if is_new {
                self.added.push(entry);
            } else if retries.has_file(tracked.id) || deletes.affect_entry(&entry) {
                self.affected.push(AffectedFile {
                    manifest_id,
                    tracked,
                    entry,
                });
            }
        }
    }

    /// The tracker keeps no paths or bounds, so it reads known manifests again to get them.
    async fn read_affected_manifests(
        &mut self,
        context: &DiffContext<'_>,
        deletes: &ChangedDeletes<'_>,
        manifests: Vec<ManifestFile>,
    ) -> Result<(), TableError> {
        let mut loaded = context.state.stream_manifests(
            &context.reader.storage,
            manifests,
            context.list_bounded_field_ids(),
        );
        while let Some((manifest, entries)) = loaded.try_next().await? {
            let tracked_manifest = context
                .tracker
                .get_data_manifest(manifest.id)
                .expect("the manifest is tracked");
            let (files, has_retries) = (
                &tracked_manifest.files,
                context.retries.has_file_in(tracked_manifest),
            );
            // A file that is listed twice has one identity and two ids.
            let mut matched_ids = BTreeSet::new();
            for entry in entries {
                let has_changed_deletes = deletes.affect_entry(&entry);
                if !has_changed_deletes && !has_retries {
                    continue;
                }
                let identity = FileIdentity::from_entry(&entry);
                let tracked = files[files.partition_point(|file| file.identity < identity)..]
                    .iter()
                    .take_while(|file| file.identity == identity)
                    .find(|file| matched_ids.insert(file.id))
                    .ok_or_else(|| {
                        TableError::corrupt(&manifest.path, "it has changed since it was indexed")
                    })?;
                if has_changed_deletes || context.retries.has_file(tracked.id) {
                    self.affected.push(AffectedFile {
                        manifest_id: manifest.id,
                        tracked: *tracked,
                        entry,
                    });
                }
            }
        }
        Ok(())
    }

    /// Removes `file` from the index and adds it under a new id, which keeps its fingerprint
    /// unless that is of overwritten bytes.
    pub fn reindex_file(&mut self, context: &DiffContext<'_>, file: AffectedFile) {
        let new_id = self.allocate_file_id();
        let manifest = self
            .new_manifests
            .entry(file.manifest_id)
            .or_insert_with(|| {
                context
                    .tracker
                    .get_data_manifest(file.manifest_id)
                    .expect("the manifest is new or tracked")
                    .clone()
            });
        let files = &mut Arc::make_mut(manifest).files;
        let start = files.partition_point(|other| other.identity < file.tracked.identity);
        *files[start..]
            .iter_mut()
            .find(|other| **other == file.tracked)
            .expect("the file is in its manifest") =
            match context.retries.overwritten_files.contains(&file.tracked.id) {
                true => TrackedFile::new(file.tracked.identity, new_id),
                false => TrackedFile {
                    id: new_id,
                    ..file.tracked
                },
            };
        self.removed_file_ids.push(file.tracked.id);
        self.added.push(file.entry);
    }

    fn allocate_file_id(&mut self) -> FileId {
        self.added_file_ids.end += 1;
        self.added_file_ids.end - 1
    }
}
