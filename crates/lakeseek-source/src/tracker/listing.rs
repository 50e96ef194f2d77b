//! Lists the data files of a snapshot in memory that does not grow with their number.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;
use lakeseek_types::KeySpec;

use super::FileTracker;
use super::delete_diff::DeleteDiff;
use super::delete_index::DeleteIndex;
use super::diff::{DiffContext, DiffOptions, Retries};
use super::retained::list_files;
use super::state::DeleteManifest;
use crate::manifest::ManifestFile;
use crate::{
    DeleteFile, DeleteGroups, FileScan, ListedScan, Scalar, TableError, TableReader, TableState,
};

/// A live data file, with the manifest fields that a rewrite needs.
#[derive(Clone, Debug)]
pub struct LiveFile {
    pub scan: ListedScan,
    /// The recorded bounds of [`BoundColumns::key_field_id`]. They may be truncated or wrong, so they
    /// serve only to plan work.
    pub key_bounds: Option<Box<(Scalar, Scalar)>>,
    /// As `key_bounds`, for [`BoundColumns::order_field_id`].
    pub order_bounds: Option<(i64, i64)>,
    pub first_row_id: Option<i64>,
    /// The snapshot that added the file.
    pub snapshot_id: Option<i64>,
    /// The manifest that lists the file.
    pub manifest: Arc<ManifestFile>,
    /// Zero if the manifest has no split offsets.
    pub row_group_count: u32,
    /// Assumes that a position delete file removes equally many rows from each file that it names.
    /// Equality deletes do not count.
    pub estimated_deleted_count: u64,
}

/// The columns whose bounds a [`LiveFile`] gets.
#[derive(Clone, Copy, Debug, Default)]
pub struct BoundColumns {
    pub key_field_id: Option<i32>,
    /// An int, long, date, time or timestamp column.
    pub order_field_id: Option<i32>,
}

/// Lists every live data file of the snapshot with the deletes that can remove its rows.
pub async fn plan_scan(
    reader: &TableReader,
    state: &TableState,
) -> Result<Vec<FileScan>, TableError> {
    let mut scans = Vec::new();
    visit_files(reader, state, BoundColumns::default(), |_, file| {
        scans.push(file.scan.to_file_scan())
    })
    .await?;
    Ok(scans)
}

/// Passes each live data file to `visit` with the path of its manifest, and returns the paths of
/// all data manifests.
///
/// The entries of all delete files, and those of a few data manifests, are in memory at a time.
pub async fn visit_files(
    reader: &TableReader,
    state: &TableState,
    columns: BoundColumns,
    visit: impl FnMut(&str, LiveFile),
) -> Result<HashSet<String>, TableError> {
    (FileLister::default().visit_files(reader, state, columns, |_| true, visit)).await
}

/// Lists several snapshots of one table with one schema, and reads each delete manifest once.
#[derive(Default)]
pub struct FileLister {
    /// By id, those of the last snapshot.
    delete_manifests: HashMap<u128, Arc<DeleteManifest>>,
}

impl FileLister {
    /// Like [`visit_files`], but reads only the data manifests that satisfy `is_selected`.
    pub async fn visit_files(
        &mut self,
        reader: &TableReader,
        state: &TableState,
        BoundColumns {
            key_field_id,
            order_field_id,
        }: BoundColumns,
        is_selected: impl Fn(&ManifestFile) -> bool,
        mut visit: impl FnMut(&str, LiveFile),
    ) -> Result<HashSet<String>, TableError> {
        let manifests = state.list_manifests(&reader.storage, state.snapshot.as_ref());
        let (delete_manifests, mut manifests): (Vec<_>, Vec<_>) =
            (manifests.await?.into_iter()).partition(|manifest| manifest.holds_deletes);
        let delete_manifests = (self.load_deletes(reader, state, delete_manifests)).await?;
        let mut deletes = Vec::from_iter(delete_manifests.iter().flat_map(|it| &it.deletes));
        let groups = DeleteGroups::extract_groups(&mut deletes, |delete| &delete.file);
        let index = DeleteIndex::new(deletes);
        let field_ids = Vec::from_iter(key_field_id.into_iter().chain(order_field_id));
        let key_field = key_field_id.and_then(|id| state.schema.find_column(id));
        let order_field = order_field_id.and_then(|id| state.schema.find_by_id(id));
        let manifest_paths = manifests.iter().map(|it| it.path.clone()).collect();
        manifests.retain(is_selected);

        let mut loads = state.stream_manifests(&reader.storage, manifests, field_ids);
        while let Some((manifest, entries)) = loads.try_next().await? {
            let manifest = Arc::new(manifest);
            for entry in entries {
                let deletes = index.find_deletes(&entry.file);
                let deleted_counts = deletes.iter().filter_map(|delete| {
                    delete
                        .file
                        .record_count
                        .checked_div(delete.target_hashes.len() as u64)
                });
                let file = LiveFile {
                    key_bounds: key_field
                        .as_deref()
                        .and_then(|field| entry.bounds.get_reliable_bounds(field))
                        .map(Box::new),
                    order_bounds: order_field
                        .and_then(|field| entry.bounds.get_integer_bounds(field)),
                    first_row_id: entry.first_row_id,
                    snapshot_id: entry.snapshot_id,
                    manifest: manifest.clone(),
                    row_group_count: entry.row_group_count,
                    estimated_deleted_count: deleted_counts.fold(0, u64::saturating_add),
                    scan: ListedScan {
                        ungrouped_deletes: list_files(&deletes),
                        delete_groups: groups.find_groups(&entry.file),
                        file: entry.file,
                    },
                };
                visit(&manifest.path, file);
            }
        }
        Ok(manifest_paths)
    }

    /// Iterates over the delete entries of the last listed snapshot, of which a path can have several.
    pub fn iter_deletes(&self) -> impl Iterator<Item = &Arc<DeleteFile>> {
        let deletes = self.delete_manifests.values().flat_map(|it| &it.deletes);
        deletes.map(|delete| &delete.file)
    }

    /// Returns the contents of `manifests`, and retains only those.
    async fn load_deletes(
        &mut self,
        reader: &TableReader,
        state: &TableState,
        mut manifests: Vec<ManifestFile>,
    ) -> Result<Vec<Arc<DeleteManifest>>, TableError> {
        let ids = Vec::from_iter(manifests.iter().map(|manifest| manifest.id));
        manifests.retain(|manifest| !self.delete_manifests.contains_key(&manifest.id));
        let context = DiffContext {
            tracker: &FileTracker::default(),
            reader,
            order_field_id: None,
            retries: &Retries::default(),
            state,
            // The options affect only data files.
            options: DiffOptions {
                key: KeySpec::default(),
                next_file_id: 0,
                max_new_file_count: 0,
            },
            manifests,
            removed_manifest_ids: Vec::new(),
        };
        (self.delete_manifests).extend(DeleteDiff::compute(&context).await?.new_manifests);
        let loaded = Vec::from_iter(ids.iter().map(|id| self.delete_manifests[id].clone()));
        self.delete_manifests = ids.into_iter().zip(loaded.iter().cloned()).collect();
        Ok(loaded)
    }
}
